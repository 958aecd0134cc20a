//! How many stalled tablets may be taken from each owner (journal/no-spiral.md).
//!
//! An overloaded owner stalls just as one that is cut off does. A takeover then adds a recovery and a new log to the
//! load, and stalls its next owner. So evictions must prove useful before more follow.

use std::time::Duration;

use lg_types::cluster::TabletInfo;
use lg_types::{HashMap, NodeId, TabletId};
use tokio::time::Instant;

/// So many of one owner's tablets may be on their way to others.
const AT_ONCE: usize = 16;
/// One that has not opened by then is stuck for another reason, and no longer counts.
const TAKEOVER_LIMIT: Duration = Duration::from_secs(15);
/// An owner that opens tablets reaches its stores, and is only behind. It loses one this often at most.
const FROM_BEHIND_EVERY: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Evictions(HashMap<NodeId, Owner>);

#[derive(Default)]
struct Owner {
    last_opened: Option<Instant>,
    last_evicted: Option<Instant>,
    under_way: Vec<(TabletId, Instant)>,
}

impl Evictions {
    /// Call it once for each epoch.
    pub fn has_opened(&mut self, tablet: &TabletInfo, now: Instant) {
        self.0.entry(tablet.owner.node).or_default().last_opened = Some(now);
    }

    pub fn forget_settled(&mut self, is_opening: impl Fn(TabletId) -> bool, now: Instant) {
        for owner in self.0.values_mut() {
            owner.under_way.retain(|&(tablet, at)| is_opening(tablet) && now - at < TAKEOVER_LIMIT);
        }
    }

    /// Whether to evict a tablet that has stalled for long enough. If so, that is counted.
    pub fn allow(&mut self, tablet: &TabletInfo, stalled_since: Instant, now: Instant) -> bool {
        let owner = self.0.entry(tablet.owner.node).or_default();
        let is_behind =
            owner.last_opened.is_some_and(|at| at > stalled_since && now - at < FROM_BEHIND_EVERY);
        let waited = now - owner.last_evicted.map_or(stalled_since, |at| at.max(stalled_since));
        let is_allowed = owner.under_way.len() < AT_ONCE && (!is_behind || waited >= FROM_BEHIND_EVERY);
        if is_allowed {
            owner.under_way.push((tablet.id, now));
            owner.last_evicted = Some(now);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests;
