//! Writes dates and times in the ISO style, and writes and reads them by `to_char`'s patterns.

use std::fmt;

use lg_types::{Error, Result, error};

use super::{
    Civil, DAY, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, Zone, is_finite, is_finite_date, iso_week,
    out_of_range, timestamp_at, weekday,
};

fn infinity(negative: bool, out: &mut Vec<u8>) {
    out.extend_from_slice(if negative { b"-infinity" } else { b"infinity" });
}

fn padded(number: u64, width: usize, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    out.extend(std::iter::repeat_n(b'0', width.saturating_sub(digits.len())));
    out.extend_from_slice(digits.as_bytes());
}

fn year_of_era(year: i64) -> i64 {
    if year > 0 { year } else { 1 - year }
}

/// Writes the date, then `rest`, then the era if it is not ours.
fn dated(days: i64, out: &mut Vec<u8>, rest: impl FnOnce(&mut Vec<u8>)) {
    let date = Civil::from_days(days);
    padded(year_of_era(date.year) as u64, 4, out);
    for part in [date.month as u8, date.day as u8] {
        out.extend([b'-', b'0' + part / 10, b'0' + part % 10]);
    }
    rest(out);
    if date.year <= 0 {
        out.extend_from_slice(b" BC");
    }
}

pub fn date(days: i32, out: &mut Vec<u8>) {
    if is_finite_date(days) { dated(days.into(), out, |_| {}) } else { infinity(days < 0, out) }
}

pub fn time(micros: u64, out: &mut Vec<u8>) {
    let (seconds, fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    padded(seconds / 3600, 2, out);
    for part in [(seconds / 60 % 60) as u8, (seconds % 60) as u8] {
        out.extend([b':', b'0' + part / 10, b'0' + part % 10]);
    }
    if fraction != 0 {
        out.push(b'.');
        padded(fraction, 6, out);
        while out.pop_if(|last| *last == b'0').is_some() {}
    }
}

/// With `json`, in the form that XML Schema gives timestamps.
pub fn timestamp(micros: i64, zone: Option<Zone>, json: bool, out: &mut Vec<u8>) {
    if !is_finite(micros) {
        return infinity(micros < 0, out);
    }
    let offset = zone.map(|zone| zone.offset(micros));
    let local = micros + offset.unwrap_or(0);
    dated(local.div_euclid(DAY), out, |out| {
        out.push(if json { b'T' } else { b' ' });
        time(local.rem_euclid(DAY) as u64, out);
        match offset {
            None => {}
            Some(0) => out.extend_from_slice(b"+00"),
            Some(offset) => out.extend(Offset(offset).to_string().bytes()),
        }
        if json && offset.is_some_and(|offset| offset % HOUR == 0) {
            out.extend_from_slice(b":00");
        }
    });
}

/// Microseconds east of Greenwich: `+01`, `-03:30`.
pub struct Offset(pub i64);

impl fmt::Display for Offset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = self.0.abs();
        write!(f, "{}{:02}", if self.0 < 0 { '-' } else { '+' }, size / HOUR)?;
        for (unit, larger) in [(MINUTE, HOUR), (SECOND, MINUTE)] {
            if size % larger != 0 {
                write!(f, ":{:02}", size / unit % 60)?;
            }
        }
        Ok(())
    }
}

/// Longer patterns come before their prefixes.
const PATTERNS: [&str; 42] = [
    "HH24", "HH12", "HH", "MI", "SSSSS", "SSSS", "SS", "MS", "US", "AM", "PM", "AD", "BC", "YYYY", "YYY",
    "YY", "Y", "IYYY", "IYY", "IY", "IW", "IDDD", "ID", "I", "MONTH", "MON", "MM", "DAY", "DY", "DDD", "DD",
    "D", "WW", "W", "Q", "OF", "TZ", "CC", "J", "RM", "FF", "TH",
];

/// `to_char` of a wall clock's reading, `offset` microseconds east of Greenwich.
pub fn by_pattern(local: i64, offset: i64, mut pattern: &str) -> Result<String> {
    let (days, time) = (local.div_euclid(DAY), local.rem_euclid(DAY));
    let date = Civil::from_days(days);
    let (year, month, day) =
        (year_of_era(date.year), MONTHS[date.month as usize - 1], WEEKDAYS[weekday(days) as usize]);
    let mut out = String::new();
    while let Some(first) = pattern.chars().next() {
        if let Some(quoted) = pattern.strip_prefix('"') {
            let (text, rest) = quoted.split_once('"').unwrap_or((quoted, ""));
            out.push_str(text);
            pattern = rest;
            continue;
        }
        let unpadded = pattern.strip_prefix("FM").or(pattern.strip_prefix("fm"));
        let rest = unpadded.unwrap_or(pattern);
        let Some(name) = pattern_at(rest) else {
            out.push(first);
            pattern = &pattern[first.len_utf8()..];
            continue;
        };
        let written;
        (written, pattern) = rest.split_at(name.len());
        let fill = |width: usize| if unpadded.is_some() { 0 } else { width };
        let number = |value: i64, width| format!("{value:00$}", fill(width));
        let word = |word: &str, width| match written.as_bytes() {
            [b'a'..=b'z', ..] => format!("{:1$}", word.to_lowercase(), fill(width)),
            [_, b'A'..=b'Z', ..] => format!("{:1$}", word.to_uppercase(), fill(width)),
            _ => format!("{word:0$}", fill(width)),
        };
        let text = match name {
            "HH24" => number(time / HOUR, 2),
            "HH12" | "HH" => number((time / HOUR + 11) % 12 + 1, 2),
            "MI" => number(time / MINUTE % 60, 2),
            "SSSSS" | "SSSS" => number(time / SECOND, 0),
            "SS" => number(time / SECOND % 60, 2),
            "MS" => format!("{:03}", time % SECOND / 1000),
            "US" => format!("{:06}", time % SECOND),
            "AM" | "PM" => word(if time < 12 * HOUR { "AM" } else { "PM" }, 0),
            "AD" | "BC" => word(if date.year > 0 { "AD" } else { "BC" }, 0),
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
            "OF" => Offset(offset).to_string(),
            _ => return Err(Error::unsupported(format!("the to_char pattern {name}"))),
        };
        out.push_str(&text);
    }
    Ok(out)
}

/// The inverse of [`by_pattern`], for its numeric fields, month names and `AM`. Fields may lack their padding.
pub fn read_by_pattern(text: &str, mut pattern: &str) -> Result<i64> {
    let (mut date, mut time, mut half) = (Civil { year: 0, month: 1, day: 1 }, 0, None);
    let (bad, mut rest) = (|| error!(INVALID_DATETIME_FORMAT, "\"{text}\" does not fit its pattern"), text);
    while !rest.is_empty() && !pattern.is_empty() {
        pattern = pattern.trim_start_matches("FM");
        let Some(name) = pattern_at(pattern) else {
            let literal = pattern.chars().next().unwrap_or_default();
            pattern = pattern.strip_prefix(literal).unwrap_or(pattern);
            let skipped = |c: char| literal != '"' && (literal.is_alphanumeric() || !c.is_alphanumeric());
            rest = rest.strip_prefix(skipped).unwrap_or(rest);
            continue;
        };
        (pattern, rest) = (&pattern[name.len()..], rest.trim_start());
        let mut word = |words: &[&str], length: usize| {
            let spelt = |word: &str| word.len().min(length);
            let starts = |word: &&str| {
                rest.get(..spelt(word)).is_some_and(|start| start.eq_ignore_ascii_case(&word[..spelt(word)]))
            };
            let found = words.iter().position(starts).ok_or_else(bad)?;
            rest = &rest[spelt(words[found])..];
            Ok::<_, Error>(found as i64)
        };
        let (width, most, unit) = match name {
            "MONTH" | "MON" => {
                date.month = word(&MONTHS, if name == "MON" { 3 } else { 9 })? + 1;
                continue;
            }
            "AM" | "PM" => {
                half = Some(word(&["AM", "PM"], 2)?);
                continue;
            }
            "YYYY" => (4, 9999, 0),
            "YY" | "MM" | "DD" => (2, 99, 0),
            "HH24" => (2, 23, HOUR),
            "HH12" | "HH" => (2, 12, HOUR),
            "MI" => (2, 59, MINUTE),
            "SS" => (2, 59, SECOND),
            "MS" => (3, 999, 1000),
            "US" => (6, 999_999, 1),
            _ => return Err(Error::unsupported(format!("reading the pattern {name}"))),
        };
        let digits;
        (digits, rest) = rest.split_at(rest.bytes().take(width).take_while(u8::is_ascii_digit).count());
        match (name, digits.parse::<i64>().map_err(|_| bad())?) {
            (_, number) if number > most => return Err(out_of_range("date/time field value")),
            ("YYYY", year) => date.year = year,
            ("YY", year) => date.year = year + if year < 70 { 2000 } else { 1900 },
            ("MM", month) => date.month = month,
            ("DD", day) => date.day = day,
            ("HH12" | "HH", hour) => time += hour % 12 * HOUR,
            ("MS" | "US", fraction) => time += fraction * unit * 10i64.pow((width - digits.len()) as u32),
            (_, number) => time += number * unit,
        }
    }
    // As in PostgreSQL, what follows the pattern is passed over. The rest of a number is not.
    if rest.starts_with(|c: char| c.is_ascii_digit()) || !date.is_valid() {
        return Err(out_of_range("date/time field value"));
    }
    timestamp_at(date.days(), half.map_or(time, |half| time % (12 * HOUR) + half * 12 * HOUR))
}

fn pattern_at(text: &str) -> Option<&'static str> {
    PATTERNS
        .into_iter()
        .find(|name| text.get(..name.len()).is_some_and(|start| start.eq_ignore_ascii_case(name)))
}
