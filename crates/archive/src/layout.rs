//! Where rounds, their changes and their folds lie. Each file's name begins with the time that it starts after.

use std::ops::Range;
use std::time::Duration;

use lg_types::Timestamp;

pub const HOURS: &str = "hours";
pub const ROUNDS: &str = "rounds";
pub const CHANGES: &str = "changes";
pub const FOLDS: &str = "folds";

/// Of the cluster's clock.
#[derive(Clone, Copy, PartialEq)]
pub enum Period {
    Minute,
    Hour,
}

impl Period {
    pub fn around(self, at: Timestamp) -> Range<Timestamp> {
        let length = Timestamp(0).plus(Duration::from_mins(if self == Period::Hour { 60 } else { 1 })).0;
        let start = at.0 - at.0 % length;
        Timestamp(start)..Timestamp(start.saturating_add(length))
    }

    /// The folder of its folds that start at `after`.
    pub(crate) fn folds(self, after: Timestamp) -> String {
        if self == Period::Hour { FOLDS.into() } else { in_hour(FOLDS, after) }
    }
}

pub fn hour_folder(at: Timestamp) -> String {
    format!("{HOURS}/{:016x}", Period::Hour.around(at).start.0)
}

pub(crate) fn in_hour(folder: &str, at: Timestamp) -> String {
    format!("{}/{folder}", hour_folder(at))
}

/// What the names of one writer's files of changes begin with.
pub(crate) fn stem(folder: &str, after: Timestamp, random: u64) -> String {
    format!("{folder}/{:016x}-{random:016x}", after.0)
}

/// That of the round, fold or hour which a file or folder belongs to.
pub fn start_of(path: &str) -> Option<Timestamp> {
    time(path.rsplit('/').next()?.get(..16)?)
}

fn time(digits: &str) -> Option<Timestamp> {
    u64::from_str_radix(digits, 16).ok().map(Timestamp)
}

/// The name of a round or a fold.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub after: Timestamp,
    /// Only a fold's name has this. A round's must be the same for all who try to write it.
    pub until: Option<Timestamp>,
}

impl Name {
    pub fn round(after: Timestamp) -> Name {
        Name { after, until: None }
    }

    pub fn parse(folder: &str, path: &str) -> Option<Name> {
        let until = path.strip_suffix(".json")?.rsplit('/').next()?.get(17..).and_then(time);
        Some(Name { after: start_of(path)?, until }).filter(|name| name.path(folder) == path)
    }

    pub fn path(self, folder: &str) -> String {
        match self.until {
            None => format!("{folder}/{:016x}.json", self.after.0),
            Some(until) => format!("{folder}/{:016x}-{:016x}.json", self.after.0, until.0),
        }
    }
}
