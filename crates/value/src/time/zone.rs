//! Time zones, and conversion between an instant and a wall clock's reading.

use std::fmt;

use lg_types::{Error, Result, error};

use super::flaw::Flaw;
use super::token::whole;
use super::tzdata::{Place, Tzdata};
use super::{DAY, SECOND, checked_timestamp, is_finite};
use crate::missing;

/// A value of the `TimeZone` setting. Displays as `SHOW` reports it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Zone {
    /// Seconds east of Greenwich.
    Fixed(i32),
    Named(Place),
}

/// Abbreviations name one offset all year, also where a zone has the same name. In hours.
pub(super) const ABBREVIATIONS: [(&str, i32); 23] = [
    ("ut", 0),
    ("uct", 0),
    ("zulu", 0),
    ("wet", 0),
    ("met", 1),
    ("hst", -10),
    ("utc", 0),
    ("z", 0),
    ("gmt", 0),
    ("est", -5),
    ("edt", -4),
    ("cst", -6),
    ("cdt", -5),
    ("mst", -7),
    ("mdt", -6),
    ("pst", -8),
    ("pdt", -7),
    ("bst", 1),
    ("cet", 1),
    ("cest", 2),
    ("eet", 2),
    ("eest", 3),
    ("jst", 9),
];

impl Default for Zone {
    fn default() -> Zone {
        Zone::Fixed(0)
    }
}

impl Zone {
    /// Reads the setting: a name, a number of hours east, or POSIX's `UTC+3`, which counts westwards.
    pub fn parse(name: &str) -> Result<Zone> {
        let tzdata = Tzdata::default();
        match name.parse::<f64>() {
            Ok(hours) if hours.abs() < 24.0 => Ok(Zone::Fixed((hours * 3600.0) as i32)),
            _ if name.eq_ignore_ascii_case("utc") => Ok(Zone::Fixed(0)),
            _ => tzdata.place(name).map(Zone::Named).map_or_else(|| Zone::find(name, tzdata), Ok),
        }
    }

    /// Reads a name that the session's own zone has no use for.
    pub(super) fn find(name: &str, tzdata: Tzdata) -> Result<Zone> {
        if let Some((_, hours)) = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)) {
            return Ok(Zone::Fixed(hours * 3600));
        }
        if missing::is_zone_abbreviation(name) {
            return Err(Error::unsupported(format_args!("the time zone abbreviation \"{name}\""))
                .with_detail("Give the offset, or a name such as Europe/Oslo."));
        }
        tzdata.place(name).map(Zone::Named).map_or_else(|| Zone::posix(name), Ok)
    }

    /// Gives each abbreviation in `text` its usual meaning, in a spelling that no session reads otherwise. Those of UTC need none.
    pub(crate) fn pinned(mut text: &str) -> String {
        let (mut pinned, whole) = (String::new(), text.trim_ascii());
        while let Some(start) = text.find(|c: char| c.is_ascii_alphabetic()) {
            let (before, rest) = text.split_at(start);
            let end = rest.find(|c: char| !c.is_ascii_alphanumeric() && !"/_+-".contains(c));
            let (word, after) = rest.split_at(end.unwrap_or(rest.len()));
            pinned += before;
            match ABBREVIATIONS.iter().find(|(known, hours)| known.eq_ignore_ascii_case(word) && *hours != 0)
            {
                Some((_, hours)) if word == whole => pinned += &format!("UTC{:+}", -hours),
                // In a time, only an offset can stand wherever an abbreviation can.
                Some((_, hours)) => pinned += &format!(" {hours:+03} "),
                None => pinned += word,
            }
            text = after;
        }
        pinned + text
    }

    /// `UTC+3` or `<+03>-3`, which count westwards.
    fn posix(name: &str) -> Result<Zone> {
        let signed = match name.strip_prefix('<').and_then(|quoted| quoted.split_once('>')) {
            Some((_, rest)) => rest,
            None => name.trim_start_matches(|c: char| c.is_ascii_alphabetic()),
        };
        let size = signed.strip_prefix(['+', '-']).unwrap_or(signed);
        let (offset, summer) =
            size.split_at(size.find(|c| !matches!(c, '0'..='9' | ':')).unwrap_or(size.len()));
        let hours =
            offset.split(':').next().and_then(|hours| hours.parse::<u8>().ok()).filter(|&hours| hours < 168);
        match (hours, parse_offset(offset), summer.chars().next()) {
            (Some(..16), Ok(seconds), None) => {
                Ok(Zone::Fixed(if signed.starts_with('-') { seconds } else { -seconds }))
            }
            (Some(16..), _, None) | (Some(_), _, Some('<' | 'a'..='z' | 'A'..='Z')) => {
                Err(Error::unsupported(format_args!("the POSIX time zone \"{name}\"")))
            }
            _ => Err(error!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" not recognized")),
        }
    }

    /// It has always had one offset.
    pub(crate) fn is_fixed(self) -> bool {
        self.offset(super::FIRST_DAY * DAY / 2) == self.offset(0)
    }

    /// Microseconds east of Greenwich at that instant.
    pub(crate) fn offset(self, instant: i64) -> i64 {
        let seconds = match self {
            Zone::Fixed(seconds) => seconds,
            Zone::Named(place) => place.offset(instant),
        };
        i64::from(seconds) * SECOND
    }

    pub fn to_local(self, instant: i64) -> i64 {
        if is_finite(instant) { instant + self.offset(instant) } else { instant }
    }

    /// As [`Zone::to_local`], for a reading that becomes a value.
    pub(crate) fn to_timestamp(self, instant: i64) -> Result<i64> {
        if is_finite(instant) { checked_timestamp(self.to_local(instant).into()) } else { Ok(instant) }
    }

    /// A reading that the clocks skipped takes the offset from before the change; a repeated one, from after.
    pub(crate) fn to_instant(self, local: i64) -> Result<i64> {
        if !is_finite(local) {
            return Ok(local);
        }
        let (before, after) = (self.offset(local - DAY), self.offset(local + DAY));
        let offset = if before == after || self.offset(local - after) == after { after } else { before };
        checked_timestamp((local - offset).into())
    }
}

/// Reads `5`, `0330` or `05:30:15` as seconds.
pub fn parse_offset(text: &str) -> Result<i32, Flaw> {
    let mut fields = text.splitn(3, ':').map(whole::<i32>);
    let mut next = || fields.next().unwrap_or(Ok(0));
    let (hours, minutes, seconds) = match next()? {
        packed if text.len() > 2 && !text.contains(':') => (packed / 100, packed % 100, 0),
        hours => (hours, next()?, next()?),
    };
    if hours < 16 && minutes < 60 && seconds < 60 {
        Ok(hours * 3600 + minutes * 60 + seconds)
    } else {
        Err(Flaw::Offset)
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let offset = |seconds: i32| super::format::Offset(i64::from(seconds) * SECOND);
        match *self {
            Zone::Named(zone) => f.write_str(zone.name()),
            Zone::Fixed(0) => f.write_str("UTC"),
            Zone::Fixed(seconds) => write!(f, "<{}>{}", offset(seconds), offset(-seconds)),
        }
    }
}
