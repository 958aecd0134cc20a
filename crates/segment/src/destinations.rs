//! The stores that have taken shards which no manifest names yet. Control removes none of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_types::NodeId;
use parking_lot::Mutex;

use crate::Segments;

/// Where one job or load has sent shards. They count for as long as it is kept.
#[derive(Debug, Default)]
pub struct Destinations(Mutex<BTreeSet<NodeId>>);

impl Destinations {
    /// `choose` reads the map under the lock. So whoever has seen a later map, and then looks here, finds
    /// every store that an earlier map allowed.
    pub fn add(&self, choose: impl FnOnce() -> Option<NodeId>) -> Option<NodeId> {
        let mut stores = self.0.lock();
        choose().inspect(|store| _ = stores.insert(*store))
    }
}

impl Segments {
    pub fn begin_writing(&self) -> Arc<Destinations> {
        let (destinations, mut all) = (Arc::default(), self.destinations.lock());
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&destinations));
        destinations
    }

    pub fn writing_to(&self) -> BTreeSet<NodeId> {
        let all = self.destinations.lock();
        all.iter().filter_map(|job| job.upgrade()).flat_map(|job| job.0.lock().clone()).collect()
    }
}
