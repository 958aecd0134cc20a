//! How late a node has been for its own beats, and how much longer that should make everyone wait.
//!
//! From outside, a node that waits for a core looks like one that was stopped. But it was late before, and
//! says so in its beats, whereas a death or a pause comes out of the blue.

use std::time::Duration;

use tokio::time::Instant;

const PUNCTUAL: Duration = Duration::from_millis(5);
/// In the average, one long pause counts as only this.
const LATEST: Duration = Duration::from_millis(200);
/// A busy node's turns can take this long. More is a stall.
const BUSY: Duration = Duration::from_millis(40);
const REMEMBERED: Duration = Duration::from_secs(10);
/// The next stall may be this many times as long as those before.
const MARGIN: u32 = 8;
const MOST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Lateness {
    average: Duration,
    /// When each ended, and how long it was.
    stalls: Vec<(Instant, Duration)>,
    /// The longest that has lately stood on its link, which holds up its beats as a stall does.
    pub queue: Duration,
}

impl Lateness {
    pub fn woke(&mut self, late: Duration, now: Instant) {
        self.average = (self.average * 15 + late.saturating_sub(PUNCTUAL).min(LATEST)) / 16;
        self.stalls.retain(|(at, _)| now - *at < REMEMBERED);
        if late > BUSY {
            self.stalls.push((now, late - BUSY));
            self.stalls.sort_by_key(|(_, stall)| std::cmp::Reverse(*stall));
        }
    }

    /// What this node asks of others. The longest stall is left out, since one pause says nothing of the next.
    pub fn for_stalls(&self) -> Duration {
        let stall = self.stalls.get(1).map_or(Duration::ZERO, |(_, stall)| *stall);
        stall.max(self.queue).saturating_mul(MARGIN).min(MOST)
    }

    /// What it grants to others, who may share its machine.
    pub fn allowance(&self) -> Duration {
        self.for_stalls().max(self.average * 16)
    }
}
