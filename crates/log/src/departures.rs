//! Sends an owner's requests to its stores in rounds while they queue on their way.
//!
//! Each request is a packet each way, and at a few hundred a second none finds another to join. On a machine that is
//! short of packets they are then most of the queue in which renewals wait. See journal/packets.md.

use std::time::Duration;

use tokio::time::Instant;

/// A shorter wait would gather next to nothing.
const SHORTEST: Duration = Duration::from_millis(1);
const LONGEST: Duration = Duration::from_millis(12);
/// An older queue is not believed, since an owner that only writes asks for no confirmations.
const REMEMBERED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Departures {
    /// See [`lg_mux::Net::round_trip`].
    pub round_trip: Duration,
    /// What confirmations lately took beyond that. They wait for no disk.
    queue: Duration,
    observed_at: Option<Instant>,
    next: Option<Instant>,
}

impl Departures {
    /// Takes the time of another node's confirmation. One very late answer counts as only somewhat late.
    pub fn observe(&mut self, took: Duration, now: Instant) {
        let queue = took.saturating_sub(self.round_trip).min(2 * (self.queue + SHORTEST));
        (self.queue, self.observed_at) = ((self.queue * 31 + queue) / 32, Some(now));
    }

    /// When small requests may leave, if that is not yet.
    pub fn next(&self, now: Instant) -> Option<Instant> {
        self.next.filter(|next| now < *next)
    }

    /// The next round follows after as long as requests queue, so on average it adds half to that wait.
    pub fn departed(&mut self, now: Instant) {
        let has_queue = self.queue >= SHORTEST && self.observed_at.is_some_and(|at| now < at + REMEMBERED);
        lg_types::trace::QUEUE.store(self.queue.as_micros() as u64, std::sync::atomic::Ordering::Relaxed);
        let gap = lg_types::trace::GAP.load(std::sync::atomic::Ordering::Relaxed) as u32;
        self.next = has_queue.then(|| now + (self.queue * gap / 100).min(LONGEST));
    }
}
