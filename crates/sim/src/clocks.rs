//! Wrong clocks, and the check that they cost nobody else's time.
//!
//! The history cannot show that: a cluster whose time has leapt ten years ahead keeps every promise for as
//! long as a seed lasts. So this reads the nodes' clocks.

use std::time::Duration;

use lg_types::{NodeId, Timestamp, YEAR};

use crate::check::Violation;
use crate::trace::NOW;
use crate::world::World;

/// Some day in 2027.
const START: Duration = Duration::from_secs(1_800_000_000);
/// The most that a fault, such as a cold start, may add to the cluster's time.
const LEAP_PER_FAULT: Duration = Duration::from_secs(25);

/// How wrong a machine's date is.
#[derive(Clone, Copy, Debug, Default)]
pub struct DateError {
    by: Duration,
    is_ahead: bool,
}

impl DateError {
    pub fn draw(rng: &mut fastrand::Rng) -> DateError {
        DateError { by: any_time(rng), is_ahead: rng.u8(..3) > 0 }
    }

    pub fn date(self) -> Duration {
        let date = START + NOW.get();
        if self.is_ahead { date + self.by } else { date.saturating_sub(self.by) }
    }
}

/// From a second to 200 years, and most often years.
pub fn any_time(rng: &mut fastrand::Rng) -> Duration {
    let longest = rng.choice([Duration::from_secs(100), YEAR, 30 * YEAR, 200 * YEAR]).unwrap_or_default();
    Duration::from_secs(rng.u64(1..longest.as_secs()))
}

/// What the cluster's time may be, apart from the time that has passed and the leaps of faults.
pub struct Expected {
    earliest: Timestamp,
    latest: Timestamp,
}

impl Expected {
    /// Up to two wrong dates among the founders change nothing. More may start the time anywhere that
    /// leaves plenty of tokens.
    pub fn at_founding(wrong_dates: usize) -> Expected {
        let (right, years) = (Timestamp::of_date(START), |years| Timestamp::MIN.plus(years * YEAR));
        match wrong_dates {
            0..=2 => Expected { earliest: right, latest: right },
            _ => Expected { earliest: years(0), latest: years(35) },
        }
    }

    pub fn allow_leap(&mut self, leap: Duration) {
        self.latest = self.latest.plus(leap);
    }

    pub fn check(&self, world: &mut World, faults: usize) -> Option<Violation> {
        // The end of a seed has restarts of its own.
        let latest = self.latest.plus(NOW.get() + LEAP_PER_FAULT * (faults as u32 + 2));
        let nodes = world.nodes();
        let wrong = |node: NodeId| {
            let time =
                world.process(node).filter(|process| process.has_joined())?.read(|host| host.clock.now());
            let by = time.since(latest).max(self.earliest.since(time));
            (!by.is_zero()).then(|| format!("the time of node {node} is out of bounds by {by:.0?}"))
        };
        nodes.into_iter().find_map(wrong).map(|what| Violation { checker: "clocks", what })
    }
}
