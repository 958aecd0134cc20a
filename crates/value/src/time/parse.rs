//! Reads dates and times: ISO 8601, month names, and `month/day/year`.

use lg_types::{Error, Result, SqlState, error};

use super::zone::parse_offset;
use super::{Civil, Context, DAY, HOUR, MINUTE, MONTHS, SECOND, WEEKDAYS, Zone, checked_date, timestamp_at};
use crate::text::invalid;
use crate::{Type, Value};

/// Why a text is no date.
pub enum Flaw {
    Syntax,
    Range,
    Other(Error),
}

impl Flaw {
    pub fn error(self, ty: &Type, text: &str) -> Error {
        match self {
            Flaw::Syntax => Error { state: SqlState::INVALID_DATETIME_FORMAT, ..invalid(ty, text) },
            Flaw::Range => error!(DATETIME_OVERFLOW, "date/time field value out of range: \"{text}\""),
            Flaw::Other(error) => error,
        }
    }
}

impl From<Error> for Flaw {
    fn from(error: Error) -> Flaw {
        Flaw::Other(error)
    }
}

/// Its meaning depends on when it is read.
pub fn is_relative(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    ["now", "today", "tomorrow", "yesterday"].iter().any(|word| text.contains(word))
}

/// `ty` is a date, a time or either timestamp.
pub fn parse(text: &str, ty: &Type, context: &Context) -> Result<Value> {
    convert(text.trim_ascii(), ty, context).map_err(|flaw| flaw.error(ty, text))
}

fn convert(text: &str, ty: &Type, context: &Context) -> Result<Value, Flaw> {
    if text.strip_prefix(['+', '-']).unwrap_or(text).eq_ignore_ascii_case("infinity") {
        let negative = text.starts_with('-');
        return match ty {
            Type::Time => Err(Flaw::Syntax),
            Type::Date => Ok(Value::Date(if negative { i32::MIN } else { i32::MAX })),
            _ => Ok(Value::Timestamp(if negative { i64::MIN } else { i64::MAX })),
        };
    }
    let mut parts = Parts::default();
    for word in text.split([' ', ',', '\t', '\n', '\r']).filter(|word| !word.is_empty()) {
        parts.read(word, context)?;
    }
    if *ty == Type::Time {
        return parts.time.map(Value::Time).ok_or(Flaw::Syntax);
    }
    let local = |days| timestamp_at(days, parts.time.unwrap_or(0));
    Ok(match (ty, parts.days()?) {
        (Type::Date, days) => Value::Date(checked_date(days)?),
        (Type::Timestamp, days) => Value::Timestamp(local(days)?),
        (_, days) => Value::Timestamp(parts.zone.unwrap_or(context.zone).to_instant(local(days)?)?),
    })
}

#[derive(Default)]
struct Parts {
    /// The date's numbers in the order written, each with its count of digits.
    numbers: smallvec::SmallVec<[(i64, usize); 3]>,
    named_month: Option<i64>,
    named_day: Option<i64>,
    before_christ: bool,
    time: Option<i64>,
    zone: Option<Zone>,
}

fn set<T>(slot: &mut Option<T>, value: T) -> Result<(), Flaw> {
    if slot.replace(value).is_none() { Ok(()) } else { Err(Flaw::Syntax) }
}

fn number(digits: &str) -> Result<i64, Flaw> {
    if digits.is_empty() || !digits.bytes().all(|b| b.is_ascii_digit()) {
        return Err(Flaw::Syntax);
    }
    digits.parse::<u32>().map(i64::from).map_err(|_| Flaw::Range)
}

/// Finds a whole name, or its first three letters.
fn position(names: &[&str], word: &str) -> Option<usize> {
    names.iter().position(|name| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word))
}

/// Reads `H:M[:S[.F]]` or `M:S.F` as microseconds, with any number of hours.
pub fn clock(text: &str) -> Result<i128, Flaw> {
    let (whole, fraction) = text.find('.').map_or((text, ""), |point| text.split_at(point));
    let mut fields = whole.split(':').map(number);
    let (hours, minutes, seconds) = match (fields.next(), fields.next(), fields.next(), fields.next()) {
        (Some(hours), Some(minutes), Some(seconds), None) => (hours?, minutes?, seconds?),
        (Some(hours), Some(minutes), None, _) if fraction.is_empty() => (hours?, minutes?, 0),
        (Some(minutes), Some(seconds), None, _) => (0, minutes?, seconds?),
        _ => return Err(Flaw::Syntax),
    };
    let micros = match fraction {
        "" | "." => 0,
        _ if !fraction[1..].bytes().all(|b| b.is_ascii_digit()) => return Err(Flaw::Syntax),
        _ => (fraction.parse::<f64>().map_err(|_| Flaw::Syntax)? * 1e6).round_ties_even() as i64,
    };
    if minutes > 59 || seconds > 60 {
        return Err(Flaw::Range);
    }
    Ok(i128::from(hours) * i128::from(HOUR) + i128::from(minutes * MINUTE + seconds * SECOND + micros))
}

impl Parts {
    fn read(&mut self, word: &str, context: &Context) -> Result<(), Flaw> {
        match word.as_bytes()[0] {
            b'+' | b'-' => set(&mut self.zone, Zone::Fixed(parse_offset(word).ok_or(Flaw::Syntax)?)),
            b'0'..=b'9' => match word.split_once(['T', 't']).filter(|(date, _)| date.len() >= 8) {
                Some((date, time)) => self.read_date(date).and_then(|()| self.read_time(time, context)),
                None if word.contains(':') => self.read_time(word, context),
                None => self.read_date(word),
            },
            _ => self.read_name(word, context),
        }
    }

    fn read_date(&mut self, word: &str) -> Result<(), Flaw> {
        if let (8, Ok(packed)) = (word.len(), number(word)) {
            self.numbers.extend([(packed / 10_000, 4), (packed / 100 % 100, 2), (packed % 100, 2)]);
            return Ok(());
        }
        if word.contains('.') && word.split('.').next().is_some_and(|first| first.len() <= 2) {
            let ambiguous = "is ambiguous, as the day may come first: write it as year-month-day";
            return Err(error!(INVALID_DATETIME_FORMAT, "the date \"{word}\" {ambiguous}").into());
        }
        word.splitn(3, ['-', '/', '.']).try_for_each(|part| match number(part) {
            Ok(_) if self.numbers.len() == 3 => Err(Flaw::Syntax),
            Ok(value) => {
                self.numbers.push((value, part.len()));
                Ok(())
            }
            Err(flaw) => set(&mut self.named_month, position(&MONTHS, part).ok_or(flaw)? as i64 + 1),
        })
    }

    fn read_time(&mut self, word: &str, context: &Context) -> Result<(), Flaw> {
        let end = word.find(|c| !matches!(c, '0'..='9' | ':' | '.')).unwrap_or(word.len());
        let (digits, rest) = word.split_at(end);
        let time = match digits.len() >= 6 && !digits.contains(':') {
            true => clock(&format!("{}:{}:{}", &digits[..2], &digits[2..4], &digits[4..]))?,
            false => clock(digits)?,
        };
        set(&mut self.time, i64::try_from(time).ok().filter(|&time| time <= DAY).ok_or(Flaw::Range)?)?;
        if rest.is_empty() { Ok(()) } else { self.read(rest, context) }
    }

    fn read_name(&mut self, word: &str, context: &Context) -> Result<(), Flaw> {
        let now = context.zone.to_local(context.now);
        match word.to_ascii_lowercase().as_str() {
            "ad" | "t" | "at" => Ok(()),
            "bc" => {
                self.before_christ = true;
                Ok(())
            }
            half @ ("am" | "pm") => {
                let time = self.time.as_mut().ok_or(Flaw::Syntax)?;
                let hour = Some(*time).filter(|&time| time < 13 * HOUR).ok_or(Flaw::Range)?;
                *time = hour % (12 * HOUR) + if half == "pm" { 12 * HOUR } else { 0 };
                Ok(())
            }
            "epoch" => set(&mut self.named_day, 0).and(set(&mut self.zone, Zone::Fixed(0))),
            "today" => set(&mut self.named_day, now.div_euclid(DAY)),
            "tomorrow" => set(&mut self.named_day, now.div_euclid(DAY) + 1),
            "yesterday" => set(&mut self.named_day, now.div_euclid(DAY) - 1),
            "now" => {
                set(&mut self.named_day, now.div_euclid(DAY))?;
                set(&mut self.zone, Zone::Fixed(((now - context.now) / SECOND) as i32))?;
                set(&mut self.time, now.rem_euclid(DAY))
            }
            _ if position(&WEEKDAYS, word).is_some() => Ok(()),
            _ if word.split('-').next().is_some_and(|name| position(&MONTHS, name).is_some()) => {
                self.read_date(word)
            }
            _ => {
                let zone = Zone::find(word)
                    .map_err(|error| if word.contains('/') { error.into() } else { Flaw::Syntax });
                set(&mut self.zone, zone?)
            }
        }
    }

    fn days(&self) -> Result<i64, Flaw> {
        let ((year, digits), month, day) = match (self.named_day, self.named_month, &self.numbers[..]) {
            (Some(days), None, []) => return Ok(days),
            (None, None, &[year @ (_, 3..), month, day]) | (None, None, &[month, day, year]) => {
                (year, month.0, day.0)
            }
            (None, Some(month), &[year @ (_, 3..), day] | &[day, year]) => (year, month, day.0),
            _ => return Err(Flaw::Syntax),
        };
        let year = match year {
            1.. if self.before_christ => 1 - year,
            _ if digits <= 2 => year + if year < 70 { 2000 } else { 1900 },
            0 => return Err(Flaw::Range),
            _ => year,
        };
        Some(Civil { year, month, day }).filter(|date| date.is_valid()).map(Civil::days).ok_or(Flaw::Range)
    }
}
