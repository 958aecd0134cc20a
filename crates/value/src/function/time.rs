//! Functions of dates, times and intervals.

use std::time::{SystemTime, UNIX_EPOCH};

use bigdecimal::BigDecimal;
use lg_types::{Error, Result, error};

use super::{Call, Table};
use crate::arithmetic::division_by_zero;
use crate::time::interval::{unit, unit_size};
use crate::time::*;
use crate::{Interval, Type, Value, numeric};

pub const TABLE: Table = &[
    ("now() timestamptz; transaction_timestamp() timestamptz; current_timestamp() timestamptz", |c| {
        Ok(Value::Timestamp(c.context.now))
    }),
    ("localtimestamp() timestamp", |c| Ok(Value::Timestamp(local_now(c)))),
    ("current_date() date", |c| Ok(Value::Date(date_of(local_now(c))))),
    ("localtime() time", |c| Ok(Value::Time(local_now(c).rem_euclid(DAY)))),
    ("clock_timestamp() timestamptz volatile", |_| {
        Ok(Value::Timestamp(
            SystemTime::now().duration_since(UNIX_EPOCH).map_err(Error::internal)?.as_micros() as i64,
        ))
    }),
    ("round_time(T, int4) T", |c| c.args[0].clone().round_time(c.int(1)?.try_into().ok())),
    ("+(date, int4) date", |c| add_days(c.date(0)?, c.int(1)?)),
    ("+(int4, date) date", |c| add_days(c.date(1)?, c.int(0)?)),
    ("-(date, int4) date", |c| add_days(c.date(0)?, -c.int(1)?)),
    ("-(date, date) int4", |c| match (c.date(0)?, c.date(1)?) {
        (a, b) if is_finite_date(a) && is_finite_date(b) => Ok((i64::from(a) - i64::from(b)).into()),
        _ => Err(error!(DATETIME_OVERFLOW, "cannot subtract infinite dates")),
    }),
    ("+(date, time) timestamp", |c| moved(c, 0, Interval::new(0, 0, c.micros(1)?.into())?)),
    ("+(time, date) timestamp", |c| moved(c, 1, Interval::new(0, 0, c.micros(0)?.into())?)),
    (
        "+(date, interval) timestamp; +(time, interval) time; +(timestamp, interval) timestamp; +(timestamptz, interval) timestamptz",
        |c| moved(c, 0, c.interval(1)?),
    ),
    (
        "+(interval, date) timestamp; +(interval, time) time; +(interval, timestamp) timestamp; +(interval, timestamptz) timestamptz",
        |c| moved(c, 1, c.interval(0)?),
    ),
    (
        "-(date, interval) timestamp; -(time, interval) time; -(timestamp, interval) timestamp; -(timestamptz, interval) timestamptz",
        |c| moved(c, 0, c.interval(1)?.negated()?),
    ),
    ("-(time, time) interval", |c| Ok(Interval::new(0, 0, (c.micros(0)? - c.micros(1)?).into())?.into())),
    ("-(timestamp, timestamp) interval; -(timestamptz, timestamptz) interval", |c| {
        let micros = i128::from(finite(c.micros(0)?)?) - i128::from(finite(c.micros(1)?)?);
        Ok(Interval::new(0, micros / i128::from(DAY), micros % i128::from(DAY))?.into())
    }),
    ("+(interval, interval) interval", |c| Ok(c.interval(0)?.plus(c.interval(1)?, 1)?.into())),
    ("-(interval, interval) interval", |c| Ok(c.interval(0)?.plus(c.interval(1)?, -1)?.into())),
    ("-(interval) interval", |c| Ok(c.interval(0)?.negated()?.into())),
    ("*(interval, float8) interval", |c| times(c.interval(0)?, c.float(1)?)),
    ("*(float8, interval) interval", |c| times(c.interval(1)?, c.float(0)?)),
    ("/(interval, float8) interval", |c| match c.float(1)? {
        0.0 => Err(division_by_zero()),
        divisor => Ok(c.interval(0)?.scaled(|field| field / divisor)?.into()),
    }),
    (
        "justify_hours(interval) interval; justify_days(interval) interval; justify_interval(interval) interval",
        justify,
    ),
    ("age(timestamp, timestamp) interval; age(timestamptz, timestamptz) interval", |c| {
        age(local(c, 0)?, local(c, 1)?)
    }),
    ("age(timestamp) interval; age(timestamptz) interval", |c| {
        age(midnight(date_of(local_now(c)))?, local(c, 0)?)
    }),
    (
        "extract(text, date) numeric; extract(text, time) numeric; extract(text, timestamp) numeric; extract(text, timestamptz) numeric; extract(text, interval) numeric",
        |c| Ok(extract(c)?.into()),
    ),
    (
        "date_part(text, date) float8; date_part(text, time) float8; date_part(text, timestamp) float8; date_part(text, timestamptz) float8; date_part(text, interval) float8",
        |c| Ok(extract(c)?.and_then(|number| numeric::to_string(&number).parse::<f64>().ok()).into()),
    ),
    ("date_trunc(text, timestamp) timestamp; date_trunc(text, timestamptz) timestamptz", |c| {
        truncate(c, zone(c, 1))
    }),
    ("date_trunc(text, timestamptz, text) timestamptz", |c| truncate(c, named_zone(c, 2)?.zone())),
    ("date_trunc(text, interval) interval", |c| Ok(c.interval(1)?.truncated(known_unit(c)?)?.into())),
    (
        "date_bin(interval, timestamp, timestamp) timestamp; date_bin(interval, timestamptz, timestamptz) timestamptz",
        |c| {
            let (stride, at, origin) =
                (c.interval(0)?, i128::from(finite(c.micros(1)?)?), i128::from(finite(c.micros(2)?)?));
            match stride.span() {
                _ if stride.months != 0 => Err(Error::unsupported("binning by months or years")),
                span if span > i64::MAX.into() => Err(out_of_range("interval")),
                ..=0 => Err(error!(DATETIME_OVERFLOW, "stride must be greater than zero")),
                span => checked_timestamp(at - (at - origin).rem_euclid(span)).map(Value::Timestamp),
            }
        },
    ),
    ("timezone(text, timestamptz) timestamp", |c| {
        named_zone(c, 0)?.at(c.micros(1)?).to_timestamp(c.micros(1)?).map(Value::Timestamp)
    }),
    ("timezone(text, timestamp) timestamptz", |c| {
        named_zone(c, 0)?.to_instant(c.micros(1)?).map(Value::Timestamp)
    }),
    ("isfinite(date) bool", |c| Ok(is_finite_date(c.date(0)?).into())),
    ("isfinite(timestamp) bool; isfinite(timestamptz) bool", |c| Ok(is_finite(c.micros(0)?).into())),
    ("to_timestamp(float8) timestamptz", |c| match c.float(0)? {
        x if x.is_nan() => Err(out_of_range("timestamp")),
        x if x.is_infinite() => Ok(Value::Timestamp(x as i64)),
        // PostgreSQL counts from the year 2000, which decides how the last digit rounds.
        x => {
            let micros = ((x - 946_684_800.0) * 1e6).round_ties_even() as i128;
            checked_timestamp(micros.saturating_add(946_684_800_000_000)).map(Value::Timestamp)
        }
    }),
    ("to_char(timestamp, text) text; to_char(timestamptz, text) text", |c| {
        match (c.micros(0)?, c.text(1)?) {
            (at, pattern) if !is_finite(at) || pattern.is_empty() => Ok(Value::Null),
            (at, pattern) => pattern::write(local(c, 0)?, zone(c, 0).offset(at), pattern).map(Value::from),
        }
    }),
    ("to_date(text, text) date", |c| {
        pattern::read(c.text(0)?, c.text(1)?).map(|local| Value::Date(date_of(local)))
    }),
    ("to_timestamp(text, text) timestamptz", |c| {
        c.context.zone.to_instant(pattern::read(c.text(0)?, c.text(1)?)?).map(Value::Timestamp)
    }),
    ("make_date(int4, int4, int4) date", |c| checked_date(make_days(c)?).map(Value::Date)),
    ("make_time(int4, int4, float8) time", |c| make_time(c, 0).map(Value::Time)),
    ("make_timestamp(int4, int4, int4, int4, int4, float8) timestamp", |c| {
        timestamp_at(make_days(c)?, make_time(c, 3)?).map(Value::Timestamp)
    }),
    ("make_interval(int4, int4, int4, int4, int4, int4, float8) interval", |c| {
        let both =
            |i, factor: i128| Ok::<_, Error>(i128::from(c.int(i)?) * factor + i128::from(c.int(i + 1)?));
        let seconds =
            Interval::new(0, 0, SECOND.into())?.scaled(|field| field * c.float(6).unwrap_or_default())?;
        Ok(Interval::new(both(0, 12)?, both(2, 7)?, both(4, 60)? * i128::from(MINUTE))?
            .plus(seconds, 1)?
            .into())
    }),
];

fn local_now(call: &Call) -> i64 {
    call.context.zone.to_local(call.context.now)
}

/// The zone whose wall clock an argument is read on.
fn zone(call: &Call, index: usize) -> Zone {
    if *call.ty(index) == Type::TimestampTz { call.context.zone } else { Zone::default() }
}

fn named_zone(call: &Call, index: usize) -> Result<ZoneName> {
    ZoneName::find(call.text(index)?, call.context)
}

fn local(call: &Call, index: usize) -> Result<i64> {
    Ok(zone(call, index).to_local(call.micros(index)?))
}

fn finite(timestamp: i64) -> Result<i64> {
    if is_finite(timestamp) {
        Ok(timestamp)
    } else {
        Err(Error::unsupported("arithmetic on an infinite timestamp"))
    }
}

fn add_days(date: i32, days: i64) -> Result<Value> {
    Ok(Value::Date(if is_finite_date(date) { checked_date(i64::from(date) + days)? } else { date }))
}

fn moved(call: &Call, index: usize, by: Interval) -> Result<Value> {
    match *call.args[index] {
        Value::Time(micros) => Ok(Value::Time((micros + by.micros % DAY).rem_euclid(DAY))),
        Value::Date(days) => by.after(midnight(days)?, Zone::default()).map(Value::Timestamp),
        _ => by.after(call.micros(index)?, zone(call, index)).map(Value::Timestamp),
    }
}

fn times(interval: Interval, factor: f64) -> Result<Value> {
    Ok(interval.scaled(|field| field * factor)?.into())
}

fn justify(call: &Call) -> Result<Value> {
    let (interval, day) = (call.interval(0)?, i128::from(DAY));
    let kept = match call.name {
        "justify_hours" => Interval { months: interval.months, ..Interval::default() },
        "justify_days" => Interval { micros: interval.micros, ..Interval::default() },
        _ => Interval::default(),
    };
    let span = interval.span() - kept.span();
    let months = if call.name == "justify_hours" { 0 } else { span / day / 30 };
    Ok(Interval::new(months, span / day - months * 30, span % day)?.plus(kept, 1)?.into())
}

/// Subtracts field by field, borrowing days from the earlier date's month.
fn age(a: i64, b: i64) -> Result<Value> {
    let (late, early) = (finite(a)?.max(finite(b)?), a.min(b));
    let (to, from) = (Civil::from_days(late.div_euclid(DAY)), Civil::from_days(early.div_euclid(DAY)));
    let micros = late.rem_euclid(DAY) - early.rem_euclid(DAY);
    let days = to.day - from.day - i64::from(micros < 0);
    let months = (to.year - from.year) * 12 + to.month - from.month - i64::from(days < 0);
    let days = if days < 0 { days + from.month_length() } else { days };
    let age = Interval::new(months.into(), days.into(), micros.rem_euclid(DAY).into())?;
    Ok(if a < b { age.negated()? } else { age }.into())
}

fn make_days(call: &Call) -> Result<i64> {
    let year = call.int(0)?;
    let date = Civil { year: year + i64::from(year < 0), month: call.int(1)?, day: call.int(2)? };
    if year != 0 && date.is_valid() { Ok(date.days()) } else { Err(out_of_range("date field value")) }
}

fn make_time(call: &Call, first: usize) -> Result<i64> {
    let (hours, minutes, seconds) = (call.int(first)?, call.int(first + 1)?, call.float(first + 2)?);
    let valid = (0..=24).contains(&hours) && (0..60).contains(&minutes) && (0.0..=60.0).contains(&seconds);
    let time = valid.then(|| hours * HOUR + minutes * MINUTE + (seconds * 1e6).round_ties_even() as i64);
    time.filter(|&time| time <= DAY).ok_or_else(|| out_of_range("time field value"))
}

/// What PostgreSQL can extract besides the units of intervals.
#[rustfmt::skip]
const OTHER_FIELDS: [&str; 13] = [
    "epoch", "dow", "isodow", "doy", "isoyear", "timezone", "timezone_hour", "timezone_minute", "timezone_h",
    "timezone_m", "julian", "j", "jd",
];

fn known_unit(call: &Call) -> Result<&'static str> {
    let word = call.text(0)?;
    unit(word).ok_or_else(|| match OTHER_FIELDS.iter().any(|name| name.eq_ignore_ascii_case(word)) {
        true => unsupported_unit(call, word),
        false => error!(INVALID_PARAMETER_VALUE, "unit \"{word}\" not recognized for type {}", call.ty(1)),
    })
}

fn unsupported_unit(call: &Call, word: &str) -> Error {
    Error::unsupported(format!("unit \"{word}\" for type {}", call.ty(1)))
}

fn truncate(call: &Call, zone: Zone) -> Result<Value> {
    truncated(call.micros(1)?, unit_size(known_unit(call)?), zone).map(Value::Timestamp)
}

/// `date_trunc` for many timestamps.
pub fn truncation(word: &str, zone: Zone) -> Option<impl Fn(i64) -> Result<i64> + use<>> {
    let size = unit_size(unit(word)?);
    Some(move |at| truncated(at, size, zone))
}

fn truncated(at: i64, size: (i64, i64, i64), zone: Zone) -> Result<i64> {
    let local = zone.to_local(at);
    let days = local.div_euclid(DAY);
    let first_day = match size {
        _ if !is_finite(at) => return Ok(at),
        (0, 0, micros) => return checked_timestamp((at - local.rem_euclid(micros)).into()),
        (0, 1, _) => days,
        (0, ..) => days - weekday(days - 1),
        (months, ..) => {
            let date = Civil::from_days(days);
            // Centuries and millennia start with their year 1.
            let since_start = (date.year - i64::from(months > 120)) * 12 + date.month - 1;
            Civil { day: 1, ..date }.add_months(-since_start.rem_euclid(months)).days()
        }
    };
    zone.to_instant(timestamp_at(first_day, 0)?)
}

fn other_field(word: &str) -> Option<&'static str> {
    OTHER_FIELDS.into_iter().find(|name| name.eq_ignore_ascii_case(word))
}

/// `extract` for many local times, if the field is a small whole number. Dates have no time of day.
pub fn whole_field(word: &str, has_time: bool) -> Option<impl FnMut(i64) -> i32 + use<>> {
    let field = other_field(word).or_else(|| unit(word))?;
    let is_of_time = has_time && matches!(time_digits(field, 0), Some((_, 0)));
    // Neighbouring rows are often of one day.
    let mut last = (0, if is_of_time { 0 } else { date_field(field, 0)? });
    Some(move |local: i64| {
        if is_of_time {
            return time_digits(field, local.rem_euclid(DAY)).unwrap_or_default().0 as i32;
        } else if let days = local.div_euclid(DAY)
            && days != last.0
        {
            last = (days, date_field(field, days).unwrap_or_default());
        }
        last.1 as i32
    })
}

fn extract(call: &Call) -> Result<Option<BigDecimal>> {
    let word = call.text(0)?;
    let field = other_field(word).map_or_else(|| known_unit(call), Ok)?;
    let whole = |n: i64| BigDecimal::from(n);
    let of_date = |days| date_field(field, days).map(whole);
    let number = match (call.args[1], field) {
        (Value::Date(_), _) if call.name == "extract" && time_field(field, 0).is_some() => None,
        (Value::Date(i32::MIN | i32::MAX) | Value::Timestamp(i64::MIN | i64::MAX), _) => {
            let unbounded =
                ["epoch", "year", "isoyear", "decade", "century", "millennium", "julian", "j", "jd"]
                    .contains(&field);
            return if unbounded { Err(numeric::not_finite()) } else { Ok(None) };
        }
        (&Value::Date(days), "epoch") => Some(whole(i64::from(days) * 86_400)),
        (&Value::Date(days), _) if call.name == "extract" => of_date(days.into()),
        (&Value::Date(days), _) => of_date(days.into()).or_else(|| time_field(field, 0)),
        (&Value::Time(micros) | &Value::Timestamp(micros), "epoch") => {
            Some(BigDecimal::new(micros.into(), 6))
        }
        (&Value::Time(micros), _) => time_field(field, micros),
        (&Value::Timestamp(at), _) => match (zone(call, 1).offset(at), field, call.ty(1)) {
            (offset, "timezone", Type::TimestampTz) => Some(whole(offset / SECOND)),
            (offset, "timezone_hour", Type::TimestampTz) => Some(whole(offset / HOUR)),
            (offset, "timezone_minute", Type::TimestampTz) => Some(whole(offset / MINUTE % 60)),
            (offset, ..) => of_date((at + offset).div_euclid(DAY))
                .or_else(|| time_field(field, (at + offset).rem_euclid(DAY))),
        },
        _ => interval_field(field, call.interval(1)?),
    };
    number.map(Some).ok_or_else(|| unsupported_unit(call, word))
}

fn date_field(field: &str, days: i64) -> Option<i64> {
    let date = Civil::from_days(days);
    // There is no year 0, nor century 0.
    let numbered =
        |year: i64, size: i64| if year > 0 { (year + size - 1) / size } else { (year - size) / size };
    Some(match field {
        "year" => numbered(date.year, 1),
        "month" => date.month,
        "day" => date.day,
        "quarter" => (date.month - 1) / 3 + 1,
        "week" => iso_week(days).1,
        "isoyear" => numbered(iso_week(days).0, 1),
        "dow" => weekday(days),
        "isodow" => weekday(days - 1) + 1,
        "doy" => date.day_of_year(),
        "decade" => date.year.div_euclid(10),
        "century" => numbered(date.year, 100),
        "millennium" => numbered(date.year, 1000),
        _ => return None,
    })
}

fn time_field(field: &str, micros: i64) -> Option<BigDecimal> {
    time_digits(field, micros).map(|(digits, scale)| BigDecimal::new(digits.into(), scale))
}

/// With their scale.
fn time_digits(field: &str, micros: i64) -> Option<(i64, i64)> {
    Some(match field {
        "hour" => (micros / HOUR, 0),
        "minute" => (micros / MINUTE % 60, 0),
        "second" => (micros % MINUTE, 6),
        "millisecond" => (micros % MINUTE, 3),
        "microsecond" => (micros % MINUTE, 0),
        _ => return None,
    })
}

fn interval_field(field: &str, interval: Interval) -> Option<BigDecimal> {
    let Interval { months, days, micros } = interval;
    Some(match field {
        // A whole year counts 365.25 days here.
        "epoch" => {
            BigDecimal::new((interval.span() + i128::from(months / 12) * i128::from(DAY / 4 * 21)).into(), 6)
        }
        "day" => days.into(),
        "week" => (days / 7).into(),
        "month" => (months % 12).into(),
        "quarter" => (months % 12 / 3 + if months < 0 { -1 } else { 1 }).into(),
        "year" | "decade" | "century" | "millennium" => (i64::from(months) / unit_size(field).0).into(),
        _ => return time_field(field, micros),
    })
}
