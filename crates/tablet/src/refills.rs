//! The keys whose rows one transaction has deleted and inserted again. Their versions look like an update's, but a
//! waiter must not take the new row for the old.

use lg_lease::Holder;
use lg_types::{HashMap, Key, Timestamp};

const MAX_KEYS: usize = 4096;

#[derive(Default)]
pub struct Refills {
    /// Of writers that are undecided or unsaved.
    coming: Vec<(Holder, Vec<Key>)>,
    newer: HashMap<Key, Timestamp>,
    older: HashMap<Key, Timestamp>,
    /// When `older` was filled, and the same for those before it, which stands for every key.
    filled: [Timestamp; 2],
}

impl Refills {
    pub fn expect(&mut self, holder: Holder, keys: Vec<Key>) {
        self.coming.extend((!keys.is_empty()).then_some((holder, keys)));
    }

    /// The rows of `holder` are visible now, if they ever will be.
    pub fn end(&mut self, holder: Holder, now: impl Fn() -> Timestamp) {
        for (_, keys) in self.coming.extract_if(.., |(other, _)| *other == holder) {
            let now = now();
            self.newer.extend(keys.into_iter().map(|key| (key, now)));
            if self.newer.len() > MAX_KEYS {
                (self.older, self.filled) = (std::mem::take(&mut self.newer), [now, self.filled[0]]);
            }
        }
    }

    /// At or after the last refill of `key`.
    pub fn last(&self, key: &Key) -> Timestamp {
        self.newer.get(key).or_else(|| self.older.get(key)).copied().unwrap_or(self.filled[1])
    }
}
