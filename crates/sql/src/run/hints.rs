//! Remembers which row a unique value was last found in, which spares the next read the index.
//!
//! A hint is never trusted. A row that has the value proves that no other does, and any other outcome asks the index.
//!
//! It also remembers the keys that have too many values to skip through, since finding that out takes many round trips.

use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use lg_query::plan::BoundIndex;
use lg_types::Key;
use quick_cache::sync::Cache;
use tokio::time::Instant;

/// About 10 MiB.
const MAX_HINTS: usize = 1 << 17;
const MAX_KEY_BYTES: usize = 64;
const MAX_WALKS: usize = 1024;
const SKIPS_AGAIN_AFTER: Duration = Duration::from_secs(60);

pub struct Hints {
    /// By a hash of the index and the entry's key.
    rows: Cache<u64, Key>,
    /// By a hash of a walk that skips: an allowance that it has outrun, and when.
    outrun: Cache<u64, (usize, Instant)>,
}

impl Default for Hints {
    fn default() -> Hints {
        Hints { rows: Cache::new(MAX_HINTS), outrun: Cache::new(MAX_WALKS) }
    }
}

pub(super) fn hash(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}

impl Hints {
    pub(super) fn has_outrun(&self, walk: u64, allowance: usize) -> bool {
        self.outrun.get(&walk).is_some_and(|(most, at)| allowance <= most && at.elapsed() < SKIPS_AGAIN_AFTER)
    }

    pub(super) fn note_outrun(&self, walk: u64, allowance: usize) {
        lg_memory::uncharged(|| self.outrun.insert(walk, (allowance, Instant::now())))
    }

    pub(super) fn get(&self, index: &BoundIndex, entry: &Key) -> Option<Key> {
        self.rows.get(&hash((index.id, entry)))
    }

    pub(super) fn set(&self, index: &BoundIndex, entry: &Key, row: Option<&Key>) {
        lg_memory::uncharged(|| match row.filter(|key| key.len() <= MAX_KEY_BYTES) {
            Some(row) => self.rows.insert(hash((index.id, entry)), row[..].into()),
            None => drop(self.rows.remove(&hash((index.id, entry)))),
        })
    }
}
