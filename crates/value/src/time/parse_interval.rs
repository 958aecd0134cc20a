//! Reads intervals: in words, as SQL writes them, or in ISO 8601.

use lg_types::{Error, Result};

use super::flaw::Flaw;
use super::interval::{infinite, unit, unit_size};
use super::token::{Token, clock, share, split_fraction, tokens, whole};
use super::{DAY, SECOND, out_of_range};
use crate::{Interval, Type};

impl Interval {
    /// `INTERVAL 'text' fields (precision)`, where `fields` is as in `day to hour`, or empty. The last field is the
    /// unit of a bare number, and smaller units are dropped.
    pub fn qualified(text: &str, fields: &str, precision: Option<u32>) -> Result<Interval> {
        let last = fields.rsplit(' ').next().and_then(unit).unwrap_or("second");
        let mut sum = Sum::default();
        let read = match text.trim_ascii().strip_prefix('P').filter(|iso| !iso.is_empty()) {
            Some(iso) => sum.read_iso(iso),
            None => sum.read_words(text, last, fields == "minute to second"),
        };
        let interval = read.and_then(|()| sum.finish()).map_err(|flaw| flaw.error(&Type::Interval, text))?;
        if last != "second" {
            return interval.truncated(last);
        }
        let (micros, step) = (i128::from(interval.micros), 10i128.pow(6 - precision.unwrap_or(6).min(6)));
        let rounded = (micros + micros.signum() * (step / 2)) / step * step;
        Interval::new(interval.months.into(), interval.days.into(), rounded)
    }

    /// As 0.1.0 read `1 day 1 day`.
    pub(crate) fn with_repeated_units(text: &str) -> Result<Interval, Flaw> {
        let mut sum = Sum { allows_repeats: true, ..Sum::default() };
        sum.read_words(text, "second", false).and_then(|()| sum.finish())
    }
}

/// An interval's fields while they are summed, wide enough not to overflow.
#[derive(Default)]
struct Sum {
    years: i128,
    months: i128,
    days: i128,
    micros: i128,
    /// Each unit may be given once.
    used: smallvec::SmallVec<[&'static str; 8]>,
    allows_repeats: bool,
}

impl Sum {
    fn claim(&mut self, units: &[&'static str]) -> Result<(), Flaw> {
        if !self.allows_repeats && units.iter().any(|unit| self.used.contains(unit)) {
            return Err(Flaw::Syntax);
        }
        self.used.extend_from_slice(units);
        Ok(())
    }

    /// A fraction of a year spills into months; of a month, week or day, into days and then time.
    fn add(&mut self, sign: i128, amount: &str, unit: &str) -> Result<(), Flaw> {
        let (count, fraction) = match split_fraction(amount)? {
            ("", fraction @ Some(_)) if amount != "." => (0, fraction),
            (digits, fraction) => (i128::from(whole::<u64>(digits)?), fraction),
        };
        let (months, days, micros) = unit_size(unit);
        let spilt_days = if months > 1 { 0.0 } else { fraction.unwrap_or(0.0) * (months * 30 + days) as f64 };
        let spilt_months = if months > 1 { share(fraction, months) } else { 0 };
        // PostgreSQL rounds half a microsecond towards zero here.
        let spilt_micros = fraction.unwrap_or(0.0) * micros as f64 + spilt_days.fract() * DAY as f64;
        self.years += sign * count * i128::from(months / 12);
        self.months += sign * (count * i128::from(months % 12) + i128::from(spilt_months));
        self.days += sign * (count * i128::from(days) + spilt_days as i128);
        self.micros += sign * (count * i128::from(micros) + (spilt_micros - 0.5).ceil() as i128);
        Ok(())
    }

    /// `P1Y2M3DT4H5M6S`, without its `P`.
    fn read_iso(&mut self, text: &str) -> Result<(), Flaw> {
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        for (part, letters, units) in [
            (date, "YMWD", &["year", "month", "week", "day"][..]),
            (time, "HMS", &["hour", "minute", "second"]),
        ] {
            for item in part.split_inclusive(|c| letters.contains(c)) {
                let amount = item.trim_end_matches(|c| letters.contains(c));
                let is_numeric = !amount.is_empty() && amount.chars().all(|c| "0123456789+-.:eE".contains(c));
                match letters.find(|letter| item.ends_with(letter)) {
                    Some(unit) if !amount.contains(['e', 'E']) => match amount.strip_prefix('-') {
                        Some(size) => self.add(-1, size, units[unit])?,
                        None => self.add(1, amount.strip_prefix('+').unwrap_or(amount), units[unit])?,
                    },
                    _ if is_numeric => {
                        let form =
                            "an ISO 8601 interval with an exponent, or without a letter after each number,";
                        return Err(Error::unsupported(form).into());
                    }
                    _ => return Err(Flaw::Syntax),
                }
            }
        }
        Ok(())
    }

    /// `1 year 2 mons -3 days 04:05:06 ago`, `10s`, `1-2`. It reads backwards, as a unit follows its amount.
    fn read_words(&mut self, text: &str, bare: &'static str, short_is_seconds: bool) -> Result<(), Flaw> {
        let mut tokens = tokens(text, |_| true)?;
        let ago = matches!(tokens.last(), Some(Token::Word(word)) if word.eq_ignore_ascii_case("ago"));
        tokens.truncate(tokens.len() - usize::from(ago));
        let (mut next_unit, mut awaits_amount) = (Some(bare).filter(|_| !ago), false);
        for token in tokens.into_iter().rev() {
            let (negative, text) = match token {
                Token::Signed { negative, text } => (negative, text),
                Token::Number(text) | Token::Clock(text) | Token::Joined(text) | Token::Word(text) => {
                    (false, text)
                }
            };
            let sign = if negative == ago { 1 } else { -1 };
            let awaited = std::mem::replace(&mut awaits_amount, matches!(token, Token::Word(_)));
            if text.eq_ignore_ascii_case("infinity") {
                return Err(infinite().into());
            } else if awaits_amount {
                let unit = unit(text).filter(|&unit| unit != "quarter" && !awaited);
                next_unit = Some(unit.ok_or(Flaw::Syntax)?);
            } else if text.contains(':') {
                self.claim(&["hour", "minute", "second", "millisecond", "microsecond"])?;
                // As in PostgreSQL, this replaces what a later fraction of a day has added.
                self.micros *= i128::from(self.allows_repeats);
                self.micros += sign * clock(text, short_is_seconds)?;
                next_unit = Some("day");
            } else if let Some((years, months)) = text.split_once('-') {
                let months = Some(whole::<u32>(months)?).filter(|&months| months < 12).ok_or(Flaw::Range)?;
                self.claim(&["month"])?;
                self.months += sign * (i128::from(whole::<u64>(years)?) * 12 + i128::from(months));
                next_unit = Some("month");
            } else {
                let unit = next_unit.ok_or(Flaw::Syntax)?;
                self.add(sign, text, unit)?;
                self.claim(&[unit])?;
                if unit == "second" && share(split_fraction(text)?.1, SECOND) != 0 {
                    self.claim(&["millisecond", "microsecond"])?;
                }
                next_unit = Some(if unit == "hour" { "day" } else { unit });
            }
        }
        if awaits_amount || self.used.is_empty() { Err(Flaw::Syntax) } else { Ok(()) }
    }

    fn finish(&self) -> Result<Interval, Flaw> {
        let field = |count: i128| i32::try_from(count).map(i64::from).map_err(|_| Flaw::Range);
        let interval = Interval {
            months: (12 * field(self.years)? + field(self.months)?)
                .try_into()
                .map_err(|_| out_of_range("interval"))?,
            days: self.days.try_into().map_err(|_| Flaw::Range)?,
            micros: self.micros.try_into().map_err(|_| Flaw::Range)?,
        };
        Ok(interval.finite()?)
    }
}
