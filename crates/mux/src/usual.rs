//! When an answer is late enough to ask another way.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// How long calls of one kind have lately taken, in microseconds. Load and distance slow them all, and so make few late.
#[derive(Default)]
pub struct Usual(AtomicU64);

impl Usual {
    pub fn usual(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }

    /// An answer is late once it has taken `slack` more than one and a half times the usual.
    pub fn patience(&self, slack: Duration) -> Duration {
        slack + Duration::from_micros(self.0.load(Relaxed) * 3 / 2)
    }

    /// One very late answer says little of the next, so it counts as only somewhat late.
    pub fn observe(&self, took: Duration, slack: Duration) {
        let took = took.min(2 * self.patience(slack)).as_micros() as u64;
        self.0.store((self.0.load(Relaxed) * 31 + took) / 32, Relaxed);
    }
}
