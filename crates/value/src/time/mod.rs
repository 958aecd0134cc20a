//! Dates and times: the calendar here, and zones, intervals, reading and writing in submodules.

mod abbreviation;
mod context;
mod flaw;
pub mod format;
pub mod interval;
pub mod parse;
mod parse_interval;
pub mod pattern;
mod token;
mod tzdata;
mod zone;

use std::fmt;

use lg_types::{Error, Result, error};
use serde::{Deserialize, Serialize};

pub use abbreviation::ZoneName;
pub use context::Context;
pub use tzdata::Tzdata;
pub use zone::Zone;

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

/// 24 November 4714 BC, the start of PostgreSQL's calendar.
pub const FIRST_DAY: i64 = -2_440_588;
/// 31 December 5874897.
const LAST_DAY: i64 = 2_145_042_905;
/// Leaves room in 64 bits for any zone's offset. It is in the year 294246.
const LAST_TIMESTAMP: i64 = i64::MAX - 11 * DAY;

pub const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// How an interval is written. Both forms are always read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum IntervalStyle {
    /// `1 day 02:00:00`
    #[default]
    Postgres,
    /// `P1DT2H`
    Iso8601,
}

/// How a date such as `01/02/03` is read: the second half of `DateStyle`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum DateOrder {
    #[default]
    Mdy,
    Dmy,
    Ymd,
}

impl DateOrder {
    pub const ALL: [DateOrder; 3] = [DateOrder::Mdy, DateOrder::Dmy, DateOrder::Ymd];

    fn in_words(self) -> &'static str {
        ["month, day, year", "day, month, year", "year, month, day"][self as usize]
    }
}

impl fmt::Display for DateOrder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["MDY", "DMY", "YMD"][*self as usize])
    }
}

pub fn out_of_range(what: &str) -> Error {
    error!(DATETIME_OVERFLOW, "{what} out of range")
}

pub fn is_finite(timestamp: i64) -> bool {
    timestamp != i64::MIN && timestamp != i64::MAX
}

pub fn is_finite_date(days: i32) -> bool {
    days != i32::MIN && days != i32::MAX
}

pub fn checked_date(days: i64) -> Result<i32> {
    if (FIRST_DAY..=LAST_DAY).contains(&days) { Ok(days as i32) } else { Err(out_of_range("date")) }
}

pub fn checked_timestamp(micros: i128) -> Result<i64> {
    // PostgreSQL counts from 2000, so it goes on for 30 more years.
    const END_OF_294276: i128 = 9_224_318_016_000_000_000;
    match i64::try_from(micros) {
        Ok(micros) if (FIRST_DAY * DAY..=LAST_TIMESTAMP).contains(&micros) => Ok(micros),
        _ if (0..END_OF_294276).contains(&micros) => {
            Err(Error::unsupported("a timestamp after the year 294246"))
        }
        _ => Err(out_of_range("timestamp")),
    }
}

/// Below or above every timestamp, but short of the infinities.
pub fn beyond_timestamps(below: bool) -> i64 {
    if below { (FIRST_DAY - 2) * DAY } else { LAST_TIMESTAMP + 2 * DAY }
}

pub fn timestamp_at(days: i64, time: i64) -> Result<i64> {
    checked_timestamp(i128::from(days) * i128::from(DAY) + i128::from(time))
}

pub fn midnight(days: i32) -> Result<i64> {
    match days {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => timestamp_at(days.into(), 0),
    }
}

pub fn date_of(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => timestamp.div_euclid(DAY) as i32,
    }
}

/// Sunday is 0.
pub fn weekday(days: i64) -> i64 {
    (days + 4).rem_euclid(7)
}

/// The ISO year and week, which are those of the week's Thursday.
pub fn iso_week(days: i64) -> (i64, i64) {
    let thursday = Civil::from_days(days - weekday(days - 1) + 3);
    (thursday.year, (thursday.day_of_year() - 1) / 7 + 1)
}

/// A day of the Gregorian calendar, extended backwards. The year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

/// Days in 400 years, after which the calendar repeats.
const ERA: i64 = 146_097;
/// Days from 1 March of the year 0 to 1970. Years that start in March end with their leap day.
const EPOCH: i64 = 719_468;

impl Civil {
    pub fn from_days(days: i64) -> Civil {
        let (era, day) = ((days + EPOCH).div_euclid(ERA), (days + EPOCH).rem_euclid(ERA));
        let year = (day - day / 1460 + day / 36524 - day / 146_096) / 365;
        let day = day - (365 * year + year / 4 - year / 100);
        let month = (5 * day + 2) / 153;
        Civil {
            year: era * 400 + year + i64::from(month >= 10),
            month: (month + 2) % 12 + 1,
            day: day - (153 * month + 2) / 5 + 1,
        }
    }

    pub fn days(self) -> i64 {
        let year = self.year - i64::from(self.month <= 2);
        let (era, year) = (year.div_euclid(400), year.rem_euclid(400));
        let day = (153 * ((self.month + 9) % 12) + 2) / 5 + self.day - 1;
        era * ERA + year * 365 + year / 4 - year / 100 + day - EPOCH
    }

    pub fn is_valid(self) -> bool {
        (1..=12).contains(&self.month) && (1..=self.month_length()).contains(&self.day)
    }

    pub fn month_length(self) -> i64 {
        match self.month {
            2 => 28 + i64::from(self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0)),
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    pub fn day_of_year(self) -> i64 {
        self.days() - Civil { month: 1, day: 0, ..self }.days()
    }

    /// The same day of another month, or that month's last.
    pub fn add_months(self, months: i64) -> Civil {
        let total = self.year * 12 + self.month - 1 + months;
        let moved = Civil { year: total.div_euclid(12), month: total.rem_euclid(12) + 1, day: 1 };
        Civil { day: self.day.min(moved.month_length()), ..moved }
    }
}
