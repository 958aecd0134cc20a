//! Intervals: months, days and microseconds, kept apart because their lengths vary.

use lg_types::{Error, Result, SqlState, error};

use super::parse::{Flaw, clock};
use super::{
    Civil, DAY, HOUR, MINUTE, SECOND, Zone, checked_timestamp, format, is_finite, out_of_range, timestamp_at,
};
use crate::{Interval, Type};

/// A unit of time, by its canonical name.
pub fn unit(word: &str) -> Option<&'static str> {
    const SPELLINGS: [&str; 13] = [
        "microsecond us usec usecs microseconds",
        "millisecond ms msec msecs milliseconds",
        "second s sec secs seconds",
        "minute m min mins minutes",
        "hour h hr hrs hours",
        "day d days",
        "week w weeks",
        "month mon mons months",
        "quarter qtr",
        "year y yr yrs years",
        "decade dec decs decades",
        "century c cent centuries",
        "millennium mil mils millennia millenniums",
    ];
    let found = SPELLINGS.iter().find(|names| names.split(' ').any(|name| name.eq_ignore_ascii_case(word)));
    found?.split(' ').next()
}

/// One of a canonical unit, as months, days and microseconds. Only one of the three is not zero.
pub fn unit_size(unit: &str) -> (i64, i64, i64) {
    match unit {
        "microsecond" => (0, 0, 1),
        "millisecond" => (0, 0, 1000),
        "second" => (0, 0, SECOND),
        "minute" => (0, 0, MINUTE),
        "hour" => (0, 0, HOUR),
        "day" => (0, 1, 0),
        "week" => (0, 7, 0),
        "month" => (1, 0, 0),
        "quarter" => (3, 0, 0),
        "year" => (12, 0, 0),
        "decade" => (120, 0, 0),
        "century" => (1200, 0, 0),
        _ => (12_000, 0, 0),
    }
}

/// An interval's fields while they are summed, wide enough not to overflow.
#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
}

impl Sum {
    /// A fraction of a year spills into months; of a month, week or day, into days and then time.
    fn add(&mut self, amount: &str, unit: &str) -> Result<(), Flaw> {
        let (whole, fraction) = amount.find('.').map_or((amount, ""), |point| amount.split_at(point));
        let value: f64 = amount.parse().map_err(|_| Flaw::Syntax)?;
        let whole =
            if value.abs() < 1.0 { 0 } else { i128::from(whole.parse::<i64>().map_err(|_| Flaw::Range)?) };
        let fraction = fraction.parse::<f64>().unwrap_or(0.0).copysign(value);
        let (months, days, micros) = unit_size(unit);
        self.months += whole * i128::from(months);
        self.days += whole * i128::from(days);
        self.micros += whole * i128::from(micros) + (fraction * micros as f64).round_ties_even() as i128;
        if months > 1 {
            self.months += (fraction * months as f64).round_ties_even() as i128;
        } else {
            let days = fraction * (months * 30 + days) as f64;
            self.days += days as i128;
            self.micros += (days.fract() * DAY as f64).round_ties_even() as i128;
        }
        Ok(())
    }

    /// `P1Y2M3DT4H5M6S`, without its `P`.
    fn read_iso(&mut self, text: &str) -> Result<(), Flaw> {
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        for (part, letters, units) in [
            (date, "YMWD", &["year", "month", "week", "day"][..]),
            (time, "HMS", &["hour", "minute", "second"]),
        ] {
            for item in part.split_inclusive(|c: char| c.is_ascii_uppercase()) {
                let unit = letters.find(|letter| item.ends_with(letter)).ok_or(Flaw::Syntax)?;
                let amount = &item[..item.len() - 1];
                self.add(
                    Some(amount).filter(|amount| amount.chars().all(is_numeric)).ok_or(Flaw::Syntax)?,
                    units[unit],
                )?;
            }
        }
        Ok(())
    }

    /// `1 year 2 mons -3 days 04:05:06 ago`, `10s`, `1-2`.
    fn read_words(&mut self, text: &str, bare_unit: &str) -> Result<(), Flaw> {
        let mut rest = text.trim_start_matches('@').trim_start();
        if rest.is_empty() {
            return Err(Flaw::Syntax);
        }
        while !rest.is_empty() {
            let (amount, after) = split_while(rest, |c| is_numeric(c) || c == ':');
            let (word, after) = split_while(after.trim_start(), |c| c.is_ascii_alphabetic());
            rest = after.trim_start_matches([' ', ',']);
            let (sign, size) = (
                if amount.starts_with('-') { -1 } else { 1 },
                amount.strip_prefix(['+', '-']).unwrap_or(amount),
            );
            let years_and_months =
                size.split_once('-').and_then(|(y, m)| y.parse::<u32>().ok().zip(m.parse::<u8>().ok()));
            match (word, years_and_months) {
                ("", _) if size.contains(':') => self.micros += sign * clock(size)?,
                ("", Some((years, months @ ..12))) => {
                    self.months += sign * (i128::from(years) * 12 + i128::from(months))
                }
                ("", _) if rest.is_empty() => self.add(amount, bare_unit)?,
                ("", _) if rest.split(' ').next().is_some_and(|next| next.contains(':')) => {
                    self.add(amount, "day")?
                }
                _ => self.add(amount, unit(word).filter(|&unit| unit != "quarter").ok_or(Flaw::Syntax)?)?,
            }
        }
        Ok(())
    }

    fn finish(self, sign: i128) -> Result<Interval> {
        let fields = || {
            Some(Interval {
                months: (sign * self.months).try_into().ok()?,
                days: (sign * self.days).try_into().ok()?,
                micros: (sign * self.micros).try_into().ok()?,
            })
        };
        fields().ok_or_else(|| out_of_range("interval"))
    }
}

fn is_numeric(c: char) -> bool {
    matches!(c, '0'..='9' | '+' | '-' | '.')
}

fn split_while(text: &str, test: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(|c| !test(c)).unwrap_or(text.len()))
}

impl Interval {
    /// A number without a unit counts `bare_unit`s, which are seconds unless SQL names another.
    pub fn parse(text: &str, bare_unit: &str) -> Result<Interval> {
        let trimmed = text.trim_ascii();
        if trimmed.trim_start_matches(['+', '-']).eq_ignore_ascii_case("infinity") {
            return Err(Error::unsupported("an infinite interval"));
        }
        let (words, sign) = trimmed.strip_suffix(" ago").map_or((trimmed, 1), |words| (words.trim_end(), -1));
        let mut sum = Sum::default();
        let read = match trimmed.strip_prefix('P').filter(|iso| !iso.is_empty()) {
            Some(iso) => sum.read_iso(iso),
            None => sum.read_words(words, unit(bare_unit).unwrap_or("second")),
        };
        match read.and_then(|()| sum.finish(sign).map_err(|_| Flaw::Range)) {
            Err(Flaw::Range) => {
                Err(Error::new(SqlState(*b"22015"), format!("interval field value out of range: \"{text}\"")))
            }
            other => other.map_err(|flaw| flaw.error(&Type::Interval, text)),
        }
    }

    pub(crate) fn write(self, out: &mut Vec<u8>) {
        let start = out.len();
        let mut after_negative = false;
        let mut begin = |negative: bool, out: &mut Vec<u8>| {
            out.extend((out.len() > start).then_some(b' '));
            out.extend(if negative { Some(b'-') } else { after_negative.then_some(b'+') });
            after_negative = negative;
        };
        for (count, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if count != 0 {
                begin(count < 0, out);
                out.extend(
                    format!("{} {unit}{}", count.unsigned_abs(), if count == 1 { "" } else { "s" }).bytes(),
                );
            }
        }
        if self.micros != 0 || out.len() == start {
            begin(self.micros < 0, out);
            format::time(self.micros.unsigned_abs(), out);
        }
    }

    pub(crate) fn new(months: i128, days: i128, micros: i128) -> Result<Interval> {
        Sum { months, days, micros }.finish(1)
    }

    /// Adds `other` times `sign`.
    pub fn plus(self, other: Interval, sign: i128) -> Result<Interval> {
        let sum = |a: i64, b: i64| i128::from(a) + sign * i128::from(b);
        let months = sum(self.months.into(), other.months.into());
        Interval::new(months, sum(self.days.into(), other.days.into()), sum(self.micros, other.micros))
    }

    pub fn negated(self) -> Result<Interval> {
        Interval::default().plus(self, -1)
    }

    /// Multiplies or divides each field. Fractions of months spill into days, and of days into time.
    pub fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Interval> {
        let to_micro = |x: f64| (x * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilt_days = to_micro(months.fract() * 30.0);
        let seconds = to_micro((days.fract() + spilt_days.fract()) * 86_400.0);
        let micros = (scale(self.micros as f64) + seconds % 86_400.0 * 1e6).round_ties_even();
        if !(months + days + micros).is_finite() {
            return Err(out_of_range("interval"));
        }
        let days = days.trunc() + spilt_days.trunc() + (seconds / 86_400.0).trunc();
        Interval::new(months as i128, days as i128, micros as i128)
    }

    /// Drops the units below a canonical `unit`. Days never count as months, nor hours as days.
    pub fn truncated(self, unit: &str) -> Result<Interval> {
        match unit_size(unit) {
            (0, 0, size) => Ok(Interval { micros: self.micros - self.micros % size, ..self }),
            (0, 1, _) => Ok(Interval { micros: 0, ..self }),
            (0, ..) => Err(error!(FEATURE_NOT_SUPPORTED, "unit \"{unit}\" not supported for type interval")),
            (size, ..) => {
                Ok(Interval { months: self.months - self.months % size as i32, days: 0, micros: 0 })
            }
        }
    }

    /// Adds this to a timestamp. Months and days move the wall clock of `zone`; the rest is elapsed time.
    pub fn after(self, mut timestamp: i64, zone: Zone) -> Result<i64> {
        if !is_finite(timestamp) {
            return Ok(timestamp);
        }
        for (months, days) in [(self.months, 0), (0, self.days)].into_iter().filter(|&step| step != (0, 0)) {
            let local = zone.to_local(timestamp);
            let day =
                Civil::from_days(local.div_euclid(DAY)).add_months(months.into()).days() + i64::from(days);
            timestamp = zone.to_instant(timestamp_at(day, local.rem_euclid(DAY))?)?;
        }
        checked_timestamp(i128::from(timestamp) + i128::from(self.micros))
    }
}
