//! How long a node may plan from its copy of the catalog after it has checked it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::{Duration, SystemTime};

use tokio::time::Instant;

/// From when a check began. It outlasts a takeover of the catalog's tablet.
pub const TRUST: Duration = Duration::from_secs(3);

/// A reading of two clocks, in milliseconds. The monotonic one stands still while its machine is suspended, and
/// the calendar can be set back, so each covers for the other.
#[derive(Clone, Copy)]
pub struct Moment([u64; 2]);

pub struct Trust {
    started: Instant,
    until: [AtomicU64; 2],
}

impl Trust {
    pub fn none() -> Trust {
        Trust { started: Instant::now(), until: Default::default() }
    }

    pub fn now(&self) -> Moment {
        let calendar = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Moment([self.started.elapsed(), calendar].map(|time| time.as_millis() as u64))
    }

    /// For a check that has succeeded.
    pub fn renew(&self, began: Moment) {
        for (until, began) in self.until.iter().zip(began.0) {
            until.store(began + TRUST.as_millis() as u64, Release);
        }
    }

    pub fn holds_at(&self, now: Moment) -> bool {
        self.until.iter().zip(now.0).all(|(until, now)| now < until.load(Acquire))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trust_ends_by_either_clock() {
        let trust = Trust::none();
        let began @ Moment([monotonic, calendar]) = trust.now();
        assert!(!trust.holds_at(began));
        trust.renew(began);
        assert!(trust.holds_at(Moment([monotonic + 2999, calendar + 2999])));
        assert!(!trust.holds_at(Moment([monotonic, calendar + 3000])), "after a suspend");
        assert!(!trust.holds_at(Moment([monotonic + 3000, calendar - 60_000])), "after a step back");
    }
}
