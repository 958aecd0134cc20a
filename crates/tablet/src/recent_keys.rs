//! When something last happened to each key, for as many keys as are worth their memory.

use lg_types::{HashMap, Key, KeyRange, Timestamp};
use serde::{Deserialize, Serialize};

/// Requests wait while a handover is saved.
const MAX_PASSED_BYTES: usize = 16 << 10;

/// It has the last `KEYS` at least, and twice that at most.
#[derive(Default)]
pub struct RecentKeys<const KEYS: usize = 4096> {
    newer: HashMap<Key, Timestamp>,
    older: HashMap<Key, Timestamp>,
    /// It has forgotten nothing that happened after this.
    pub complete_after: Timestamp,
}

/// The part of [`RecentKeys`] that a tablet's heir gets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PassedKeys {
    complete_after: Timestamp,
    keys: Vec<(Timestamp, Key)>,
}

impl<const KEYS: usize> RecentKeys<KEYS> {
    pub fn note(&mut self, key: Key, time: Timestamp) {
        self.newer.insert(key, time);
        if self.newer.len() > KEYS {
            let forgotten = std::mem::replace(&mut self.older, std::mem::take(&mut self.newer));
            self.complete_after = forgotten.into_values().fold(self.complete_after, Ord::max);
        }
    }

    pub fn last(&self, key: &Key) -> Option<Timestamp> {
        self.newer.get(key).or_else(|| self.older.get(key)).copied()
    }

    /// Nothing has happened to `key` after this.
    pub fn bound(&self, key: &Key) -> Timestamp {
        self.last(key).unwrap_or_default().max(self.complete_after)
    }

    pub fn pass_on(&self, range: &KeyRange) -> PassedKeys {
        let older = self.older.iter().filter(|(key, _)| !self.newer.contains_key(*key));
        let inside = self.newer.iter().chain(older).filter(|(key, _)| range.contains(key));
        let mut all = Vec::from_iter(inside.map(|(key, &time)| (time, key)));
        all.sort_unstable();
        let (mut passed, mut bytes) = (PassedKeys::after(self.complete_after), 0);
        while let Some((time, key)) = all.pop() {
            bytes += key.len() + size_of_val(&time);
            if bytes > MAX_PASSED_BYTES {
                passed.complete_after = passed.complete_after.max(time);
                break;
            }
            passed.keys.push((time, key.clone()));
        }
        passed
    }
}

impl PassedKeys {
    pub fn after(complete_after: Timestamp) -> PassedKeys {
        PassedKeys { complete_after, keys: Vec::new() }
    }

    /// `other` has none of its keys.
    pub fn absorb(&mut self, other: PassedKeys) {
        self.complete_after = self.complete_after.max(other.complete_after);
        self.keys.extend(other.keys);
    }
}

impl<const KEYS: usize> From<PassedKeys> for RecentKeys<KEYS> {
    fn from(PassedKeys { complete_after, keys }: PassedKeys) -> Self {
        let older = keys.into_iter().map(|(time, key)| (key, time)).collect();
        RecentKeys { newer: HashMap::default(), older, complete_after }
    }
}
