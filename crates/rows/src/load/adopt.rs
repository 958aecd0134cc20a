//! A tablet's side of a load.

use std::sync::Arc;
use std::time::Duration;

use lg_types::{Key, Result, Timestamp};
use lg_value::Row;

use super::Loaded;
use super::loaded::{store_has_gone, takes_shards};
use crate::{Rows, Stamps};

/// Loads that run side by side tend to end within this time of each other.
const COMPANY: Duration = Duration::from_secs(30);
const MOST_RUNS: usize = 16;

impl Rows {
    /// Whether compaction should wait for more loads, rather than rewrite the tablet after each.
    pub(crate) fn awaits_more_loads(&self) -> bool {
        let is_recent = || self.storage.host.clock.now() < self.adopted_at.plus(COMPANY);
        self.expects_loads && self.current().manifest.runs.len() < MOST_RUNS && is_recent()
    }

    /// Whether a load may have put another row, or a deletion, over a version of this time.
    pub(crate) fn may_be_outdated(&self, key: &Key, at: Timestamp, row: &Option<Row>) -> bool {
        let loaded_at = if row.is_none() { self.adopted_at } else { self.overwritten_at };
        at < loaded_at && at < self.current().manifest.written_at(key)
    }

    /// Fails if it may not adopt `loaded`. A writer that was taken for dead has kept no store from being removed, and
    /// control may already have found that this tablet has no use for one that takes no shards.
    pub fn check_stores(&self, loaded: &Loaded) -> Result<()> {
        let map = self.storage.control.map();
        loaded
            .stores()
            .find(|&store| !takes_shards(&map, store))
            .map_or(Ok(()), |store| Err(store_has_gone(store)))
    }

    /// Adds rows as if they were put at `at`. It must have no unflushed write of any of their keys, and must have
    /// flushed no write that is later.
    pub fn adopt(&mut self, loaded: &Loaded, at: Timestamp) {
        let Some(loaded) = loaded.within(&self.range) else { return };
        if loaded.replaces {
            self.overwritten_at = self.overwritten_at.max(at);
        }
        let mut next = self.current().clone();
        self.redundancy.adopt(loaded.stores(), loaded.witness.as_ref(), &self.storage);
        if let Some(history) = next.manifest.history_mut() {
            history.add_load(self.range.clone(), loaded.run.clone(), at, loaded.replaces);
        }
        let files = loaded.run.0.iter().flat_map(|segment| segment.files.iter());
        self.stamp(&mut next.manifest, &Stamps::of(files.map(|file| (file.range(), at))));
        Arc::make_mut(&mut next.manifest.runs).push(loaded.run);
        self.advance(next);
        (self.adopted_at, self.heads, self.quiet_since) = (self.adopted_at.max(at), Default::default(), None);
    }
}
