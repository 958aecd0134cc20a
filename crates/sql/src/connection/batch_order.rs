//! Owed leases are taken by table and key. A batch that waited in that order, and not its client's, could deadlock.

use lg_txn::{Claims, Rivals};
use lg_types::{Key, TableId};

/// Follows whether the keys that a batch has filled came in the order in which owed leases are taken.
#[derive(Default)]
pub struct BatchOrder {
    /// It began its transaction, so it can give back all that it has taken.
    may_restart: bool,
    /// Its statements lease their rows themselves, and owe only index entries.
    by_key: bool,
    last: Option<(Rivals, TableId, Key)>,
    /// It owes keys out of order, and so must not wait for them.
    pub is_broken: bool,
}

impl BatchOrder {
    pub fn new(may_restart: bool, by_key: bool) -> BatchOrder {
        BatchOrder { may_restart, by_key, ..BatchOrder::default() }
    }

    /// Notes the next write's claims, and says whether the leases that are owed must be taken first.
    pub fn must_take_before(&mut self, all: &[Claims]) -> bool {
        let has_rivals = |rivals| rivals == Rivals::ForValues || rivals == Rivals::ForRows && !self.by_key;
        let filled = all.iter().filter(|claims| has_rivals(claims.rivals)).flat_map(|claims| {
            let keys = claims.keys.iter().filter(|(_, vacant)| *vacant);
            keys.map(|(key, _)| (claims.rivals, claims.table.id, key))
        });
        let (Some(first), Some((rivals, table, key))) = (filled.clone().min(), filled.max()) else {
            return false;
        };
        let before = self.last.replace((rivals, table, key.clone()));
        let falls = before.is_some_and(|(rivals, table, key)| (rivals, table, &key) > first);
        self.is_broken |= falls && self.may_restart;
        falls && !self.may_restart
    }
}
