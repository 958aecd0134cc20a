//! The clock that leases expire by.

use std::time::Duration;

use tokio::time::Instant;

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
