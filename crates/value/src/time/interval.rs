//! Intervals: months, days and microseconds, kept apart because their lengths vary.

use lg_types::{Error, Result, error};

use super::{
    Civil, DAY, HOUR, MINUTE, SECOND, Zone, checked_timestamp, format, is_finite, out_of_range, timestamp_at,
};
use crate::Interval;

/// A unit of time, by its canonical name.
pub fn unit(word: &str) -> Option<&'static str> {
    const SPELLINGS: [&str; 13] = [
        "microsecond us usec usecs usecond useconds microseconds",
        "millisecond ms msec msecs msecond mseconds milliseconds",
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

pub fn infinite() -> Error {
    Error::unsupported("an infinite interval")
}

impl Interval {
    /// Refuses the two extremes, which PostgreSQL takes for the infinities.
    pub(crate) fn finite(self) -> Result<Interval> {
        match (self.months, self.days, self.micros) {
            (i32::MIN, i32::MIN, i64::MIN) | (i32::MAX, i32::MAX, i64::MAX) => Err(infinite()),
            _ => Ok(self),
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

    pub(crate) fn iso_8601(self) -> String {
        let fields = |counts: &[(i64, char)]| -> String {
            counts
                .iter()
                .filter(|(count, _)| *count != 0)
                .map(|(count, unit)| format!("{count}{unit}"))
                .collect()
        };
        let (months, seconds) = (i64::from(self.months), self.micros % MINUTE);
        let date = fields(&[(months / 12, 'Y'), (months % 12, 'M'), (self.days.into(), 'D')]);
        let mut time = fields(&[(self.micros / HOUR, 'H'), (self.micros % HOUR / MINUTE, 'M')]);
        if seconds != 0 || date.is_empty() && time.is_empty() {
            time += &format!("{}S", seconds as f64 / SECOND as f64);
        }
        if time.is_empty() { format!("P{date}") } else { format!("P{date}T{time}") }
    }

    pub(crate) fn new(months: i128, days: i128, micros: i128) -> Result<Interval> {
        let fields = || {
            Interval {
                months: months.try_into().ok()?,
                days: days.try_into().ok()?,
                micros: micros.try_into().ok()?,
            }
            .finite()
            .ok()
        };
        fields().ok_or_else(|| out_of_range("interval"))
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
        if scale(1.0).is_infinite() && scale(0.0).is_nan() && self.span() != 0 {
            return Err(infinite());
        }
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
