//! A tablet's side of a load.

use std::sync::Arc;

use lg_types::{Result, Timestamp};

use super::Loaded;
use super::loaded::{store_has_gone, takes_shards};
use crate::Rows;

impl Rows {
    /// Fails if it may not adopt `loaded`. A writer that was taken for dead has kept no store from being removed, and
    /// control may already have found that this tablet has no use for one that takes no shards.
    pub fn check_stores(&self, loaded: &Loaded) -> Result<()> {
        let map = self.storage.control.map();
        loaded
            .stores()
            .find(|&store| !takes_shards(&map, store))
            .map_or(Ok(()), |store| Err(store_has_gone(store)))
    }

    /// Adds rows as if they were put at `at`. It must have no row with any of their keys, nor an unflushed deletion of
    /// one, and must have flushed no write that is later.
    pub fn adopt(&mut self, loaded: &Loaded, at: Timestamp) {
        let Some(loaded) = loaded.within(&self.range) else { return };
        let mut next = self.current().clone();
        self.redundancy.doubt(loaded.stores());
        Arc::make_mut(&mut next.manifest.runs).push(loaded.run);
        next.manifest.newest = next.manifest.newest.max(at);
        self.advance(next);
        (self.adopted_at, self.heads, self.quiet_since) = (self.adopted_at.max(at), Default::default(), None);
    }
}
