//! When a busy owner or store lets work gather before its next batch.
//!
//! A round of requests, or a write, costs as much as dozens of updates in it. Batches that follow each other
//! closely stay small, so past [`BUSY_RATE`] they are spaced out. Below it, where delay would show, none waits.

use std::time::Duration;

use tokio::time::Instant;

/// Bytes of shards a second, which about 3,000 leased updates a node make.
const BUSY_RATE: u32 = 4 << 20;
/// From the start of one batch to the start of the next, before a timer rounds it up.
const LONGEST_WAIT: Duration = Duration::from_micros(1500);
/// A batch of this size is worth its cost, and waiting would only limit a bulk write.
const AMPLE_BYTES: usize = 64 << 10;

/// When the next batch may start, if one of `bytes` starts `now`.
pub fn next_batch(now: Instant, bytes: usize) -> Instant {
    let at_busy_rate = || Duration::from_secs(bytes as u64) / BUSY_RATE;
    if bytes < AMPLE_BYTES { now + at_busy_rate().min(LONGEST_WAIT) } else { now }
}
