//! What writers may have in flight, whatever the limit.
//!
//! Small messages pass outside the budget, and when they alone keep a queue, the limit falls to its floor. Copying a
//! moving tablet's log would then take seconds, and renewals wait for that. The link is known to carry what the small
//! messages do, so their rate says what is safe.

/// The reserve is what the small messages carry in this time, so it queues for no longer.
const IN_FLIGHT_MICROS: u64 = 30_000;
const MAX_IN_FLIGHT: u64 = 256 << 10;
/// It is for bursts, such as a move and the flush before it. Writers who are this far ahead of the small messages'
/// rate have only the limit, or a long load would keep a queue, and leave nothing to queries and repair.
const BURST_MICROS: u64 = 2_000_000;
/// After any load, the reserve is back within this time.
const MAX_DEBT_MICROS: u64 = 250_000;

#[derive(Default)]
pub(crate) struct Reserve {
    /// Of the small messages, in bytes a second.
    pub rate: u64,
    /// When all that writers were allowed would have left at that rate.
    repaid_at: u64,
}

impl Reserve {
    pub fn bytes(&self, now: u64) -> u64 {
        let bytes = (self.rate.saturating_mul(IN_FLIGHT_MICROS) / 1_000_000).min(MAX_IN_FLIGHT);
        if self.repaid_at < now + BURST_MICROS { bytes } else { 0 }
    }

    /// Notes what a writer was allowed.
    pub fn draw(&mut self, bytes: u64, now: u64) {
        let micros = bytes * 1_000_000 / self.rate.max(1);
        self.repaid_at = (self.repaid_at.max(now) + micros).min(now + BURST_MICROS + MAX_DEBT_MICROS);
    }
}
