//! The keys that one transaction has freed and given other rows. Their versions look like an update's, but a
//! waiter must not take the new row for the old.

use lg_lease::Holder;
use lg_types::{Key, Timestamp};

use crate::recent_keys::RecentKeys;

pub struct Refills {
    /// Of writers that are undecided or unsaved.
    coming: Vec<(Holder, Vec<Key>)>,
    pub visible: RecentKeys,
}

impl Refills {
    pub fn new(visible: RecentKeys) -> Refills {
        Refills { coming: Vec::new(), visible }
    }

    pub fn expects(&self, holder: Holder) -> bool {
        self.coming.iter().any(|(other, _)| *other == holder)
    }

    pub fn expect(&mut self, holder: Holder, keys: Vec<Key>) {
        self.coming.extend((!keys.is_empty()).then_some((holder, keys)));
    }

    /// The rows of `holder` are visible now, if they ever will be.
    pub fn end(&mut self, holder: Holder, now: impl Fn() -> Timestamp) {
        for (_, keys) in self.coming.extract_if(.., |(other, _)| *other == holder) {
            let now = now();
            for key in keys {
                if key.is_empty() { self.visible.complete_after = now } else { self.visible.note(key, now) }
            }
        }
    }
}
