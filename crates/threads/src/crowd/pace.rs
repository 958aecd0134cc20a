//! How many members fit in a pass, going by the time that they have lately taken.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Larger batches are cheaper, but keep an urgent member waiting for longer.
const PASS: Duration = Duration::from_millis(2);
const FEWEST: u64 = 20;
const MOST: u64 = 128;
/// The mean is of about this many of the latest members.
const MEMORY: u64 = 1024;

#[derive(Default)]
pub(super) struct Pace {
    nanos_each: AtomicU64,
}

impl Pace {
    /// Of two threads that note a pass at once, one may not be counted.
    pub fn note(&self, members: usize, took: Duration) {
        let nanos = self.nanos_each.load(Relaxed) * MEMORY + took.as_nanos() as u64;
        self.nanos_each.store(nanos / (MEMORY + members as u64), Relaxed);
    }

    pub fn per_pass(&self) -> usize {
        (PASS.as_nanos() as u64 / self.nanos_each.load(Relaxed).max(1)).clamp(FEWEST, MOST) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_follows_its_members_cost_both_ways() {
        let pace = Pace::default();
        for (micros_each, fit) in [(10, 128), (45, 44), (5000, 20), (10, 128)] {
            (0..500).for_each(|_| pace.note(30, Duration::from_micros(30 * micros_each)));
            assert_eq!(pace.per_pass(), fit);
        }
    }
}
