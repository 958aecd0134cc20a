//! How long a scan waits for each store before it also rebuilds the bytes from four others.
//!
//! A read is late either because its store is slow, or because the links are full, which a rebuild makes worse.
//! Only a race tells which. So each race doubles the wait before the next, and one that the rebuild wins undoes that.

use std::sync::{Arc, Weak};
use std::time::Duration;

use lg_types::{HashMap, NodeId};
use parking_lot::Mutex;

const LEAST: Duration = Duration::from_millis(250);
pub(super) const MOST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct ScanPatience {
    stores: Mutex<HashMap<NodeId, Duration>>,
    shunned: Mutex<Vec<Weak<[NodeId]>>>,
}

impl ScanPatience {
    /// Whether a read that has `waited` so long should now be raced.
    pub fn runs_out(&self, store: NodeId, waited: Duration) -> bool {
        waited >= self.change(store, |patience| if waited >= patience { 2 * patience } else { patience })
    }

    pub fn answered(&self, store: NodeId, took: Duration) {
        self.change(store, |patience| (patience * 15 / 16).max(2 * took));
    }

    pub fn lost_to_rebuild(&self, store: NodeId, which_took: Duration) {
        self.change(store, |_| which_took);
    }

    pub fn shun(&self, stores: &Arc<[NodeId]>) {
        let mut shunned = self.shunned.lock();
        shunned.retain(|stores| stores.strong_count() > 0);
        shunned.push(Arc::downgrade(stores));
    }

    pub fn shuns(&self, store: NodeId) -> bool {
        self.shunned.lock().iter().filter_map(Weak::upgrade).any(|stores| stores.contains(&store))
    }

    /// Returns what it was before.
    fn change(&self, store: NodeId, change: impl FnOnce(Duration) -> Duration) -> Duration {
        let mut stores = self.stores.lock();
        let patience = stores.entry(store).or_insert(LEAST);
        std::mem::replace(patience, change(*patience).clamp(LEAST, MOST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_is_shunned_while_its_list_lives() {
        let (patience, stores) = (ScanPatience::default(), Arc::from([NodeId(1)]));
        patience.shun(&stores);
        assert!(patience.shuns(NodeId(1)) && !patience.shuns(NodeId(2)));
        drop(stores);
        assert!(!patience.shuns(NodeId(1)));
    }

    #[test]
    fn few_late_reads_are_raced_unless_the_rebuilds_win() {
        let (patience, store) = (ScanPatience::default(), NodeId(1));
        let raced = |waited| (0..100).filter(|_| patience.runs_out(store, waited)).count();
        assert_eq!([raced(LEAST / 2), raced(LEAST), raced(8 * LEAST)], [0, 1, 3]);
        patience.answered(store, 20 * LEAST);
        assert_eq!(raced(30 * LEAST), 0);
        patience.lost_to_rebuild(store, LEAST / 10);
        assert_eq!(raced(LEAST), 1);
    }
}
