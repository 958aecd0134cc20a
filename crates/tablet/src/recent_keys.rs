//! When something last happened to each key, for as many keys as are worth their memory.

use lg_types::{HashMap, Key, Timestamp};

const MAX_KEYS: usize = 4096;

#[derive(Default)]
pub struct RecentKeys {
    newer: HashMap<Key, Timestamp>,
    older: HashMap<Key, Timestamp>,
    /// It has forgotten nothing that happened after this.
    pub complete_after: Timestamp,
}

impl RecentKeys {
    pub fn after(time: Timestamp) -> RecentKeys {
        RecentKeys { complete_after: time, ..RecentKeys::default() }
    }

    pub fn note(&mut self, key: Key, time: Timestamp) {
        self.newer.insert(key, time);
        if self.newer.len() > MAX_KEYS {
            let forgotten = std::mem::replace(&mut self.older, std::mem::take(&mut self.newer));
            self.complete_after = forgotten.into_values().fold(self.complete_after, Ord::max);
        }
    }

    /// Nothing has happened after this.
    pub fn latest(&self) -> Timestamp {
        self.newer.values().chain(self.older.values()).copied().fold(self.complete_after, Ord::max)
    }

    pub fn last(&self, key: &Key) -> Option<Timestamp> {
        self.newer.get(key).or_else(|| self.older.get(key)).copied()
    }
}
