//! Remembers which row a unique value was last found in, which spares the next read the index.
//!
//! A hint is never trusted. A row that has the value proves that no other does, and any other outcome asks the index.

use std::hash::BuildHasher;

use lg_query::plan::BoundIndex;
use lg_types::Key;
use quick_cache::sync::Cache;

/// About 10 MiB.
const MAX_HINTS: usize = 1 << 17;
const MAX_KEY_BYTES: usize = 64;

/// By a hash of the index and the entry's key.
pub struct Hints(Cache<u64, Key>);

impl Default for Hints {
    fn default() -> Hints {
        Hints(Cache::new(MAX_HINTS))
    }
}

fn hash(index: &BoundIndex, entry: &Key) -> u64 {
    foldhash::quality::FixedState::default().hash_one((index.id, entry))
}

impl Hints {
    pub(super) fn get(&self, index: &BoundIndex, entry: &Key) -> Option<Key> {
        self.0.get(&hash(index, entry))
    }

    pub(super) fn set(&self, index: &BoundIndex, entry: &Key, row: Option<&Key>) {
        lg_memory::uncharged(|| match row.filter(|key| key.len() <= MAX_KEY_BYTES) {
            Some(row) => self.0.insert(hash(index, entry), row[..].into()),
            None => drop(self.0.remove(&hash(index, entry))),
        })
    }
}
