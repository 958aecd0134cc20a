//! The owner's two slow clocks: the one that leases expire by, and the one that old versions do.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lg_types::Timestamp;
use tokio::time::Instant;

use crate::protocol::SNAPSHOT_TERM;

/// A tablet that is in use looks at the time at least this often.
pub const BUSY_TICK: Duration = Duration::from_millis(250);
pub const IDLE_TICK: Duration = Duration::from_secs(1);

/// How long a tablet has been able to serve. Holders cannot renew while it is paused or stuck, so that time
/// does not count against them.
pub struct Uptime {
    now: Duration,
    read_at: Instant,
}

impl Uptime {
    pub fn start() -> Uptime {
        Uptime { now: Duration::ZERO, read_at: Instant::now() }
    }

    pub fn advance(&mut self, serving: bool, expects_ticks: bool) {
        let instant = Instant::now();
        let gap = instant - std::mem::replace(&mut self.read_at, instant);
        let was_paused = expects_ticks && gap > 2 * BUSY_TICK;
        if serving && !was_paused {
            self.now += gap;
        }
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// Real time, as of the last [`Self::advance`].
    pub fn instant(&self) -> Instant {
        self.read_at
    }

    /// When `uptime` will come, if nothing stalls; or a tick from now, if that is sooner.
    pub fn instant_of(&self, uptime: Duration) -> Instant {
        self.read_at + uptime.saturating_sub(self.now).min(IDLE_TICK)
    }
}

/// Which snapshots must stay readable. Ages are in real time, since the hybrid clock may leap.
#[derive(Clone, Default)]
pub struct Snapshots {
    /// Older ones cannot be read at all.
    pub oldest: Timestamp,
    pins: BTreeMap<Timestamp, Instant>,
    readings: VecDeque<(Instant, Timestamp)>,
}

impl Snapshots {
    pub fn since(oldest: Timestamp) -> Snapshots {
        Snapshots { oldest, ..Snapshots::default() }
    }

    pub fn pin(&mut self, at: Timestamp, now: Instant) {
        self.pins.insert(at, now + SNAPSHOT_TERM);
    }

    /// The oldest snapshot that anyone may still read, once the tablet has been open for a whole term.
    pub fn horizon(&mut self, now: Instant, clock: Timestamp) -> Option<Timestamp> {
        self.pins.retain(|_, until| *until > now);
        self.readings.push_back((now + SNAPSHOT_TERM, clock));
        let aged = self.readings.partition_point(|(until, _)| *until <= now);
        let (_, horizon) = self.readings.drain(..aged).next_back()?;
        Some(self.pins.keys().next().map_or(horizon, |&pinned| pinned.min(horizon)))
    }
}
