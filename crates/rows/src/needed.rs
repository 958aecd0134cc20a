//! The segments that a tablet looks after: its own, and those that only snapshots still read.
//!
//! A shard that is rebuilt or moved gets its new store in every manifest. A scan that was planned earlier still
//! looks for it on the old one, which keeps it while it can, but may leave the cluster. The scan is then planned again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lg_segment::{Fingerprint, Segment, ShardRef};
use lg_types::cluster::ClusterMap;
use lg_types::{NodeId, Timestamp};

use crate::Rows;

/// By their first shards.
pub(crate) type Needed = BTreeMap<Fingerprint, Arc<Segment>>;

/// Where a shard used to be.
#[derive(Clone)]
pub(crate) struct Vacated {
    /// As it was then.
    pub segment: Arc<Segment>,
    pub position: usize,
    /// The first that names its new store.
    pub revision: u64,
    pub at: Timestamp,
    /// The old copy is damaged or gone.
    pub was_lost: bool,
    /// Neither a successor nor a quick scan will look there.
    pub is_settled: bool,
}

impl Vacated {
    pub fn place(&self) -> (NodeId, ShardRef) {
        (self.segment.stores[self.position], self.segment.shard(self.position))
    }
}

impl Rows {
    pub(crate) fn needed(&self) -> Arc<Needed> {
        self.tally().needed.clone()
    }

    /// From now on it also audits, repairs and moves the segments of just these `frozen` snapshots. They learn of
    /// any new stores here, and it returns the times of those that did.
    pub fn look_after<'a>(&mut self, frozen: impl Iterator<Item = &'a mut Rows>) -> Vec<Timestamp> {
        let (mut kept, mut changed) = (Needed::new(), Vec::new());
        for rows in frozen {
            let needed = self.needed();
            for segment in rows.manifest().segments() {
                let known = kept.entry(segment.fingerprint(0)).or_insert_with_key(|first| {
                    needed.get(first).cloned().unwrap_or_else(|| {
                        self.redundancy.take_on(segment, &rows.redundancy);
                        segment.clone()
                    })
                });
                if known.stores != segment.stores {
                    rows.replace_everywhere(known);
                    changed.push(rows.until);
                }
            }
        }
        if !kept.keys().eq(self.kept.keys()) {
            (self.kept, *self.tally.get_mut()) = (kept, None);
        }
        changed.dedup();
        changed
    }

    /// These of its shards have just been written.
    pub(crate) fn relocate(&mut self, segment: Segment, positions: &[usize], map: &ClusterMap) {
        let (last, at) = (self.states.len() - 1, self.storage.host.clock.now());
        self.states[last].manifest.revision += 1;
        if let Some(old) = self.needed().get(&segment.fingerprint(0)) {
            let revision = self.current().manifest.revision;
            for &position in positions.iter().filter(|&&nth| old.stores[nth] != segment.stores[nth]) {
                let was_lost = self.redundancy.is_lost(old, position);
                self.vacated.push(Vacated {
                    segment: old.clone(),
                    position,
                    revision,
                    at,
                    was_lost,
                    is_settled: false,
                });
            }
        }
        self.redundancy.repaired(&segment, positions, map);
        self.replace_everywhere(&Arc::new(segment));
    }

    fn replace_everywhere(&mut self, segment: &Arc<Segment>) {
        self.states.iter_mut().for_each(|state| state.manifest.replace(segment));
        self.kept.entry(segment.fingerprint(0)).and_modify(|old| *old = segment.clone());
        *self.tally.get_mut() = None;
    }

    /// Lets go of the old copies that no scan from `horizon` on looks for.
    pub(crate) fn release_vacated(&mut self, horizon: Timestamp) {
        let over = self.vacated.extract_if(.., |old| old.at < horizon && old.revision <= self.saved_revision);
        self.storage.segments.release_stores(Vec::from_iter(over).iter().map(|old| &*old.segment));
    }

    /// Those that may not leave yet.
    pub(crate) fn stores_of_old_copies(&self) -> impl Iterator<Item = NodeId> {
        self.vacated.iter().filter(|old| !old.is_settled).map(|old| old.place().0)
    }

    /// The stores of the segments that only snapshots read, and that lack too many shards to be moved.
    pub fn stores_of_broken_snapshots(&self, map: &ClusterMap) -> Vec<NodeId> {
        let stores: BTreeSet<_> = self.shortfall(map).stores_of_broken.iter().copied().collect();
        stores.into_iter().filter(|store| !self.is_stored_on(*store)).collect()
    }
}
