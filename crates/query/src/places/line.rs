//! Decides which large shuffle starts next, and when (journal/queued-shuffles.md).

use std::collections::BTreeMap;
use std::time::Duration;

use lg_catalog::Oid;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// One shuffle leaves links idle while it starts and ends, and a second fills those gaps.
pub const OF_A_ROLE: usize = 2;
/// So that one role's shuffles hold up no other's.
const OF_ALL: usize = 2 * OF_A_ROLE;
/// A shuffle may run for hours, so one more starts beside those that have all run for this long.
pub const PATIENCE: Duration = Duration::from_secs(30);
/// Each further one waits twice as long, up to this many times. Or shuffles that are only slow would start faster than they end.
const DOUBLINGS: usize = 3;

#[derive(Default)]
pub struct Line {
    /// Each with its role and its start.
    running: BTreeMap<u64, (Oid, Instant)>,
    waiting: BTreeMap<u64, Waiter>,
}

struct Waiter {
    role: Oid,
    since: Instant,
    /// The later of that and its role's last start, so that roles are served in rotation.
    rank: Instant,
    start: oneshot::Sender<()>,
}

impl Line {
    /// The answer is its turn.
    pub fn add_waiter(&mut self, id: u64, role: Oid, since: Instant) -> oneshot::Receiver<()> {
        let (start, turn) = oneshot::channel();
        self.waiting.insert(id, Waiter { role, since, rank: since, start });
        turn
    }

    pub fn add_running(&mut self, id: u64, role: Oid, since: Instant) {
        self.running.insert(id, (role, since));
    }

    pub fn remove(&mut self, id: u64) {
        self.running.remove(&id);
        self.waiting.remove(&id);
    }

    /// Starts all that may.
    pub fn advance(&mut self, now: Instant) {
        while let Some(id) = self.next(now) {
            let Waiter { role, start, .. } = self.waiting.remove(&id).expect("it was waiting");
            self.add_running(id, role, now);
            self.waiting.values_mut().filter(|other| other.role == role).for_each(|other| other.rank = now);
            let _ = start.send(());
        }
    }

    fn next(&self, now: Instant) -> Option<u64> {
        let mut starts = BTreeMap::<Oid, Vec<Instant>>::new();
        self.running.values().for_each(|&(role, since)| starts.entry(role).or_default().push(since));
        starts.values_mut().for_each(|own| own.sort());
        // What a role runs past its limit costs the others nothing, since cores and memory go by role.
        let counted = Vec::from_iter(starts.values().flat_map(|own| own.iter().take(OF_A_ROLE)).copied());
        if !has_room(&counted, OF_ALL, now) {
            return None;
        }
        let may_start = |role| starts.get(&role).is_none_or(|own| has_room(own, OF_A_ROLE, now));
        let ready = self.waiting.iter().filter(|(_, waiter)| may_start(waiter.role));
        ready.min_by_key(|(_, waiter)| (waiter.rank, waiter.since)).map(|(&id, _)| id)
    }
}

/// Only the youngest counts. So beside endless shuffles, the one that ends is followed at once.
fn has_room(starts: &[Instant], limit: usize, now: Instant) -> bool {
    let Some(extra) = starts.len().checked_sub(limit) else { return true };
    starts.iter().all(|&start| now >= start + PATIENCE * (1 << extra.min(DOUBLINGS)))
}
