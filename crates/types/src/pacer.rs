//! Spaces work out in time.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub struct Pacer {
    free_at: Mutex<Option<Instant>>,
}

impl Pacer {
    /// Books the next free stretch of this `length`, and returns how long it is until that begins.
    pub fn book(&self, length: Duration) -> Duration {
        let (mut free_at, now) = (self.free_at.lock(), Instant::now());
        let start = free_at.map_or(now, |free_at| free_at.max(now));
        *free_at = Some(start + length);
        start - now
    }
}
