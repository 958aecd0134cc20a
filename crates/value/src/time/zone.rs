//! Time zones, and conversion between an instant and a wall clock's reading.

use std::fmt;

use chrono::{DateTime, Offset, TimeZone};
use chrono_tz::{TZ_VARIANTS, Tz};
use lg_types::{Result, error};
use serde::{Deserialize, Serialize};

use super::{Civil, DAY, SECOND, checked_timestamp, is_finite, weekday};

/// A value of the `TimeZone` setting. Displays as `SHOW` reports it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Zone {
    /// Seconds east of Greenwich.
    Fixed(i32),
    Named(#[serde(with = "by_name")] Tz),
}

/// Abbreviations name one offset all year, also where a zone has the same name. In hours.
const ABBREVIATIONS: [(&str, i32); 17] = [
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
        match name.parse::<f64>() {
            Ok(hours) if hours.abs() < 24.0 => Ok(Zone::Fixed((hours * 3600.0) as i32)),
            _ if name.eq_ignore_ascii_case("utc") => Ok(Zone::Fixed(0)),
            _ => Zone::named(name).map_or_else(|| Zone::find(name), Ok),
        }
    }

    /// Reads a zone as a timestamp or `AT TIME ZONE` names it.
    pub(crate) fn find(name: &str) -> Result<Zone> {
        let known = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
        let posix = || {
            let offset = name.rsplit('>').next()?.trim_start_matches(|c: char| c.is_ascii_alphabetic());
            Some(Zone::Fixed(-parse_offset(offset)?))
        };
        let zone =
            known.map(|(_, hours)| Zone::Fixed(hours * 3600)).or_else(|| Zone::named(name)).or_else(posix);
        zone.ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" not recognized"))
    }

    fn named(name: &str) -> Option<Zone> {
        let any_case = || TZ_VARIANTS.iter().find(|zone| zone.name().eq_ignore_ascii_case(name)).copied();
        name.parse().ok().or_else(any_case).map(Zone::Named)
    }

    /// Microseconds east of Greenwich at that instant.
    pub(crate) fn offset(self, instant: i64) -> i64 {
        let seconds = match self {
            Zone::Fixed(seconds) => seconds,
            Zone::Named(zone) => {
                let instant = DateTime::from_timestamp_micros(within_rules(instant)).unwrap_or_default();
                zone.offset_from_utc_datetime(&instant.naive_utc()).fix().local_minus_utc()
            }
        };
        i64::from(seconds) * SECOND
    }

    pub(crate) fn to_local(self, instant: i64) -> i64 {
        if is_finite(instant) { instant + self.offset(instant) } else { instant }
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

/// The zone tables end with 2099. A later instant is read in the last year that has the same calendar.
fn within_rules(instant: i64) -> i64 {
    let new_year = |year| Civil { year, month: 1, day: 1 }.days();
    let calendar = |year| (weekday(new_year(year)), weekday(new_year(year + 1)));
    let year = Civil::from_days(instant.div_euclid(DAY)).year;
    let twin = (year > 2099).then(|| (2060..2100).rfind(|&twin| calendar(twin) == calendar(year))).flatten();
    twin.map_or(instant, |twin| instant - (new_year(year) - new_year(twin)) * DAY)
}

/// Reads `+5`, `-0330` or `+05:30:15` as seconds.
pub fn parse_offset(text: &str) -> Option<i32> {
    let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
    let parts: Vec<&str> = match digits.len() {
        length @ (3 | 4) if !digits.contains(':') => {
            vec![digits.get(..length - 2)?, digits.get(length - 2..)?]
        }
        _ => digits.splitn(3, ':').collect(),
    };
    let mut seconds = 0;
    for (part, (unit, limit)) in parts.iter().zip([(3600, 16), (60, 60), (1, 60)]) {
        seconds += unit * i32::from(part.parse::<u8>().ok().filter(|&part| part < limit)?);
    }
    Some(if text.starts_with('-') { -seconds } else { seconds })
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

mod by_name {
    use chrono_tz::Tz;
    use serde::{Deserialize, Deserializer, Serializer, de};

    pub fn serialize<S: Serializer>(zone: &Tz, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(zone.name())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Tz, D::Error> {
        <&str>::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
