//! Writes and reads dates and times by the patterns of `to_char` and `to_timestamp`.

use lg_types::{Error, HashMap, Result, error};

use super::format::{Offset, year_of_era};
use super::{
    Civil, DAY, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, iso_week, out_of_range, timestamp_at, weekday,
};

/// All of PostgreSQL's, so that none is taken for text. Longer ones come before their prefixes.
#[rustfmt::skip]
const FIELDS: [&str; 54] = [
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "D", "FF1", "FF2", "FF3", "FF4", "FF5",
    "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW", "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH", "MON",
    "MS", "OF", "P.M.", "PM", "Q", "RM", "SSSSS", "SSSS", "SS", "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY",
    "YYY", "YY", "Y",
];

enum Piece<'a> {
    Field {
        name: &'static str,
        written: &'a str,
        padded: bool,
    },
    /// A space or punctuation, outside quotes.
    Separator(char),
    Text(char),
}

/// A field is in one case throughout. Only names of months and days may be capitalized.
fn field_at(text: &str) -> Option<&'static str> {
    FIELDS.into_iter().find(|name| {
        text.get(..name.len()).is_some_and(|start| {
            start.eq_ignore_ascii_case(name)
                && (start == *name
                    || !start.contains(char::is_uppercase)
                    || ["Day", "Dy", "Month", "Mon"].contains(&start))
        })
    })
}

fn pieces(mut pattern: &str) -> Result<Vec<Piece<'_>>> {
    let (mut pieces, mut quoted) = (Vec::new(), false);
    loop {
        lg_memory::check()?;
        let prefix =
            ["FM", "fm", "TM", "tm"].into_iter().find(|prefix| !quoted && pattern.starts_with(prefix));
        pattern = &pattern[prefix.map_or(0, str::len)..];
        if let Some(name) = field_at(pattern).filter(|_| !quoted) {
            let written;
            (written, pattern) = pattern.split_at(name.len());
            let suffix = ["TH", "th", "SP"].into_iter().find(|suffix| pattern.starts_with(suffix));
            if let Some(modifier) = suffix.or(prefix.filter(|prefix| prefix.eq_ignore_ascii_case("tm"))) {
                return Err(Error::unsupported(format!("the pattern modifier {modifier}")));
            }
            pieces.push(Piece::Field { name, written, padded: prefix.is_none() });
            continue;
        }
        let mut chars = pattern.chars();
        match chars.next() {
            None => return Ok(pieces),
            Some('"') => quoted = !quoted,
            Some(mut c) => {
                if c == '\\' && (quoted || chars.as_str().starts_with('"')) {
                    c = chars.next().unwrap_or(c);
                }
                pieces.push(if !quoted && is_separator(c) { Piece::Separator(c) } else { Piece::Text(c) });
            }
        }
        pattern = chars.as_str();
    }
}

fn is_separator(c: char) -> bool {
    c.is_ascii_punctuation() || c.is_ascii_whitespace()
}

/// `to_char` of a wall clock's reading, `offset` microseconds east of Greenwich.
pub fn write(local: i64, offset: i64, pattern: &str) -> Result<String> {
    let (days, time) = (local.div_euclid(DAY), local.rem_euclid(DAY));
    let date = Civil::from_days(days);
    let (year, month, day) =
        (year_of_era(date.year), MONTHS[date.month as usize - 1], WEEKDAYS[weekday(days) as usize]);
    let mut out = String::new();
    for piece in pieces(pattern)? {
        lg_memory::check()?;
        let (name, written, padded) = match piece {
            Piece::Field { name, written, padded } => (name, written, padded),
            Piece::Separator(c) | Piece::Text(c) => {
                out.push(c);
                continue;
            }
        };
        let fill = |width: usize| if padded { width } else { 0 };
        let number = |value: i64, width| format!("{value:00$}", fill(width));
        let word = |word: &str, width| match written.as_bytes() {
            [b'a'..=b'z', ..] => format!("{:1$}", word.to_lowercase(), fill(width)),
            [_, b'A'..=b'Z', ..] => format!("{:1$}", word.to_uppercase(), fill(width)),
            _ => format!("{word:0$}", fill(width)),
        };
        out += &match name {
            "HH24" => number(time / HOUR, 2),
            "HH12" | "HH" => number((time / HOUR + 11) % 12 + 1, 2),
            "MI" => number(time / MINUTE % 60, 2),
            "SSSSS" | "SSSS" => number(time / SECOND, 0),
            "SS" => number(time / SECOND % 60, 2),
            "MS" => format!("{:03}", time % SECOND / 1000),
            "US" => format!("{:06}", time % SECOND),
            "AM" | "PM" => word(if time < 12 * HOUR { "AM" } else { "PM" }, 0),
            "A.M." | "P.M." => word(if time < 12 * HOUR { "A.M." } else { "P.M." }, 0),
            "AD" | "BC" => word(if date.year > 0 { "AD" } else { "BC" }, 0),
            "A.D." | "B.C." => word(if date.year > 0 { "A.D." } else { "B.C." }, 0),
            "Y,YYY" => format!("{},{:03}", year / 1000, year % 1000),
            "YYYY" => number(year, 4),
            "YYY" | "YY" | "Y" => number(year % 10i64.pow(name.len() as u32), name.len()),
            "IYYY" => number(year_of_era(iso_week(days).0), 4),
            "IW" => number(iso_week(days).1, 2),
            "ID" => number(weekday(days - 1) + 1, 0),
            "MONTH" => word(month, 9),
            "MON" => word(&month[..3], 0),
            "MM" => number(date.month, 2),
            "DAY" => word(day, 9),
            "DY" => word(&day[..3], 0),
            "DDD" => number(date.day_of_year(), 3),
            "DD" => number(date.day, 2),
            "D" => number(weekday(days) + 1, 0),
            "WW" => number((date.day_of_year() - 1) / 7 + 1, 2),
            "W" => number((date.day - 1) / 7 + 1, 0),
            "Q" => number((date.month - 1) / 3 + 1, 0),
            "OF" if padded => Offset(offset - offset % MINUTE).to_string(),
            _ => return Err(Error::unsupported(format!("the to_char pattern {name}"))),
        };
    }
    Ok(out)
}

/// The inverse of [`write`], for numeric fields, month names and `AM`. As in PostgreSQL, either text may end first.
pub fn read(text: &str, pattern: &str) -> Result<i64> {
    let (pieces, mut input) = (pieces(pattern)?, Input { rest: text, spaces: 0 });
    let (mut found, mut twelve_hours) = (HashMap::default(), false);
    if !matches!(pieces.first(), Some(Piece::Field { .. })) {
        input.skip_spaces();
    }
    for (index, piece) in pieces.iter().enumerate() {
        let (name, padded) = match *piece {
            Piece::Field { name, padded, .. } => (name, padded),
            Piece::Separator(_) | Piece::Text(_) => {
                input.skip(matches!(piece, Piece::Separator(_)));
                continue;
            }
        };
        let (slot, width) = match name {
            "YYYY" | "YY" => ("year", name.len()),
            "MONTH" | "MON" | "MM" => ("month", 2),
            "HH24" | "HH12" | "HH" => ("hour", 2),
            "AM" | "PM" | "A.M." | "P.M." => ("half", 0),
            "DD" | "MI" | "SS" => (name, 2),
            "MS" => (name, 3),
            "US" => (name, 6),
            _ => return Err(Error::unsupported(format!("reading the pattern {name}"))),
        };
        if input.rest.is_empty() {
            continue;
        }
        input.skip_spaces();
        // Only a width can end a number that digits follow.
        let is_packed = padded && pieces.get(index + 1).is_some_and(starts_with_digit);
        let bad = |what| error!(INVALID_DATETIME_FORMAT, "\"{text}\" has {what} for \"{name}\"");
        let value = match name {
            "MONTH" => input.word(MONTHS).map(|index| index + 1),
            "MON" => input.word(MONTHS.map(|month| &month[..3])).map(|index| index + 1),
            "AM" | "PM" => input.word(["AM", "PM"]),
            "A.M." | "P.M." => input.word(["A.M.", "P.M."]),
            _ => input.number(is_packed.then_some(width))?.map(|(number, length)| match name {
                "YY" if length < 4 => near_2020(number),
                "MS" | "US" => number * 10i64.pow(width.saturating_sub(length) as u32),
                _ => number,
            }),
        };
        let value = value.ok_or_else(|| bad("no valid value"))?;
        if found.insert(slot, value).is_some_and(|earlier| earlier != 0 && earlier != value) {
            return Err(bad("conflicting values"));
        }
        twelve_hours |= slot == "half" || matches!(name, "HH12" | "HH");
        input.spaces = 0;
        input.skip_spaces();
    }
    assemble(|slot| found.get(slot).copied().unwrap_or(0), twelve_hours)
}

fn starts_with_digit(piece: &Piece) -> bool {
    match piece {
        Piece::Field { name, .. } => !["MONTH", "MON", "AM", "PM", "A.M.", "P.M."].contains(name),
        Piece::Separator(c) | Piece::Text(c) => c.is_ascii_digit(),
    }
}

fn near_2020(year: i64) -> i64 {
    match year {
        ..70 | 100..520 => year + 2000,
        70..100 => year + 1900,
        _ => year + 1000,
    }
}

/// A field that was not given is 0.
fn assemble(field: impl Fn(&str) -> i64, twelve_hours: bool) -> Result<i64> {
    let hour = match field("hour") {
        hour if !twelve_hours => hour,
        hour @ 1..=12 => hour % 12 + 12 * field("half"),
        hour => {
            return Err(error!(INVALID_DATETIME_FORMAT, "hour \"{hour}\" is invalid for the 12-hour clock"));
        }
    };
    let or_first = |slot| if field(slot) == 0 { 1 } else { field(slot) };
    let date = Civil {
        year: field("year") + i64::from(field("year") < 0),
        month: or_first("month"),
        day: or_first("DD"),
    };
    let parts = [
        (hour, 24, HOUR),
        (field("MI"), 60, MINUTE),
        (field("SS"), 60, SECOND),
        (field("MS") * 1000 + field("US"), SECOND, 1),
    ];
    if !date.is_valid() || parts.iter().any(|(count, limit, _)| !(0..*limit).contains(count)) {
        return Err(out_of_range("date/time field value"));
    }
    timestamp_at(date.days(), parts.iter().map(|(count, _, unit)| count * unit).sum())
}

struct Input<'a> {
    rest: &'a str,
    /// How many more spaces were skipped since the last field than the pattern has asked for.
    spaces: isize,
}

impl Input<'_> {
    fn skip_spaces(&mut self) {
        self.spaces += (self.rest.len() - self.rest.trim_ascii_start().len()) as isize;
        self.rest = self.rest.trim_ascii_start();
    }

    /// A separator in the pattern stands for any separator or none, and other text for any character.
    fn skip(&mut self, separator: bool) {
        match self.rest.strip_prefix(|c| if separator { is_separator(c) } else { self.spaces <= 0 }) {
            Some(rest) => self.rest = rest,
            None => self.spaces -= 1,
        }
    }

    fn word<const N: usize>(&mut self, words: [&str; N]) -> Option<i64> {
        let starts =
            |word: &&str| self.rest.get(..word.len()).is_some_and(|own| own.eq_ignore_ascii_case(word));
        let index = words.iter().position(starts)?;
        self.rest = &self.rest[words[index].len()..];
        Some(index as i64)
    }

    /// A number and its length, which must be `width` if that is given.
    fn number(&mut self, width: Option<usize>) -> Result<Option<(i64, usize)>> {
        let sign = usize::from(self.rest.starts_with(['+', '-']));
        let length = sign + self.rest[sign..].bytes().take_while(u8::is_ascii_digit).count();
        if length == sign || width.is_some_and(|width| length < width) {
            return Ok(None);
        }
        let digits;
        (digits, self.rest) = self.rest.split_at(width.unwrap_or(length));
        let number = digits.parse::<i32>().map_err(|_| out_of_range("date/time field value"))?;
        Ok(Some((number.into(), digits.len())))
    }
}
