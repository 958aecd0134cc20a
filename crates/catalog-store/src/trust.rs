//! How long a node may plan from its copy of the catalog after it has checked it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::{Duration, SystemTime};

use lg_types::{Clock, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

/// From when a check began. It outlasts a takeover of the catalog's tablet.
pub const TRUST: Duration = Duration::from_secs(3);

/// A reading of two clocks, in milliseconds. The monotonic one stands still while its machine is suspended, and
/// the calendar can be set back, so each covers for the other.
#[derive(Clone, Copy)]
pub struct Moment([u64; 2]);

/// The start of a check.
pub struct Check {
    began: Moment,
    endings: u64,
    /// The cluster's time at which the trust that it gives ends.
    expiry: Timestamp,
}

pub struct Trust {
    started: Instant,
    until: [AtomicU64; 2],
    /// By the cluster's time, which shows a pause that both other clocks missed. It stays when trust is ended.
    expiry: AtomicU64,
    /// How often it was ended. Held to write `until`.
    endings: Mutex<u64>,
}

impl Trust {
    pub fn none() -> Trust {
        Trust { started: Instant::now(), until: Default::default(), expiry: 0.into(), endings: Mutex::new(0) }
    }

    pub fn now(&self) -> Moment {
        let calendar = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Moment([self.started.elapsed(), calendar].map(|time| time.as_millis() as u64))
    }

    pub fn begin_check(&self, clock: &Clock) -> Check {
        let expiry = clock.reading_in(TRUST).unwrap_or(Timestamp::MAX);
        Check { began: self.now(), endings: *self.endings.lock(), expiry }
    }

    pub fn expiry(&self) -> Timestamp {
        Timestamp(self.expiry.load(Acquire))
    }

    /// For a check that has succeeded.
    pub fn renew(&self, check: Check) {
        let endings = self.endings.lock();
        if *endings == check.endings {
            self.expiry.store(check.expiry.0, Release);
            for (until, began) in self.until.iter().zip(check.began.0) {
                until.store(began + TRUST.as_millis() as u64, Release);
            }
        }
    }

    /// Also that of the checks that are under way.
    pub fn end(&self) {
        let mut endings = self.endings.lock();
        *endings += 1;
        self.until.iter().for_each(|until| until.store(0, Release));
    }

    pub fn holds_at(&self, now: Moment) -> bool {
        self.until.iter().zip(now.0).all(|(until, now)| now < until.load(Acquire))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clock() -> Clock {
        Clock::new(lg_types::NodeId(1))
    }

    #[test]
    fn trust_ends_by_either_clock() {
        let trust = Trust::none();
        let check = trust.begin_check(&clock());
        let began @ Moment([monotonic, calendar]) = check.began;
        assert!(!trust.holds_at(began));
        trust.renew(check);
        assert!(trust.holds_at(Moment([monotonic + 2999, calendar + 2999])));
        assert!(!trust.holds_at(Moment([monotonic, calendar + 3000])), "after a suspend");
        assert!(!trust.holds_at(Moment([monotonic + 3000, calendar - 60_000])), "after a step back");
    }

    #[test]
    fn a_check_that_began_before_its_end_gives_no_trust() {
        let trust = Trust::none();
        let (early, late) = (trust.begin_check(&clock()), trust.begin_check(&clock()));
        let began = late.began;
        trust.renew(early);
        trust.end();
        trust.renew(late);
        assert!(!trust.holds_at(began));
        trust.renew(trust.begin_check(&clock()));
        assert!(trust.holds_at(began));
    }
}
