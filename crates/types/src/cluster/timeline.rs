//! What the map says of the cluster's time, so that it outlasts any tablet's log.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::release::Version;

/// So long can leases be acquired without a leader. `accept-loss` leaps as far, which a restore's margin must cover.
const CEILING_LEAD: Duration = Duration::from_secs(30 * 60);
const RAISE_CEILING_EVERY: Duration = Duration::from_secs(5 * 60);
/// Forgetting a leap only makes what came before it seem older.
const LEAPS_KEPT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// No client is shown a higher token.
    pub ceiling: Option<Timestamp>,
    /// What restores and `accept-loss` have skipped, in order. It adds to no age.
    leaps: Vec<Range<Timestamp>>,
    pub archive: Option<ArchiveNote>,
}

/// The archive that the cluster's changes go to, for when the catalog has lost that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArchiveNote {
    pub id: String,
    /// Without its keys.
    pub location: String,
    pub retention: Duration,
    /// It has every commit up to this time, and may have a day's more.
    pub archived: Timestamp,
}

impl Timeline {
    pub const SINCE: Version = 5;

    /// How much of the time from `then` to `now` has really passed.
    pub fn between(&self, then: Timestamp, now: Timestamp) -> Duration {
        let later = self.leaps.iter().rev().take_while(|leap| leap.end > then);
        now.since(then).saturating_sub(later.map(|leap| leap.end.min(now).since(leap.start.max(then))).sum())
    }

    /// What the time was, `age` before `now`.
    pub fn before(&self, now: Timestamp, age: Duration) -> Timestamp {
        self.leaps.iter().rev().fold(now.minus(age), |then, leap| match then < leap.end {
            true => then.minus(leap.end.min(now).since(leap.start)),
            false => then,
        })
    }

    pub fn last_leap(&self) -> Option<&Range<Timestamp>> {
        self.leaps.last()
    }

    /// Returns how much more is skipped now.
    pub fn skip(&mut self, Range { start, end }: Range<Timestamp>) -> Duration {
        let start = self.last_leap().map_or(start, |last| start.max(last.end));
        if start < end {
            self.leaps.push(start..end);
            self.leaps.drain(..self.leaps.len().saturating_sub(LEAPS_KEPT));
            self.keep_ceiling_above(end);
        }
        end.since(start)
    }

    pub fn keep_ceiling_above(&mut self, now: Timestamp) {
        if self.ceiling < Some(now.plus(CEILING_LEAD - RAISE_CEILING_EVERY)) {
            self.ceiling = Some(now.plus(CEILING_LEAD));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leaps_add_to_no_age() {
        let (at, mut timeline) = (|time| Timestamp::MIN.plus(Duration::from_secs(time)), Timeline::default());
        let skipped = [(10, 100), (11, 100), (105, 200)].map(|(from, to)| timeline.skip(at(from)..at(to)));
        assert_eq!(skipped.map(|time| time.as_secs()), [90, 0, 95]);
        for (then, now, age) in
            [(2, 8, 6), (2, 50, 8), (2, 103, 11), (2, 201, 14), (101, 207, 11), (201, 207, 6)]
        {
            assert_eq!(timeline.between(at(then), at(now)).as_secs(), age);
            assert_eq!(timeline.before(at(now), Duration::from_secs(age)), at(then));
        }
    }
}
