//! What a move, split or merge passes on of the writes that only look like updates. After a failure any write may be one.

use lg_lease::Holder;
use lg_types::{Key, KeyRange, Timestamp, TxnId};
use serde::{Deserialize, Serialize};

use crate::ledger::Ledger;
use crate::protocol::Page;
use crate::recent_keys::PassedKeys;
use crate::tablet::Tablet;

/// Each field is for the [`Tablet`]'s of that name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyHistory {
    pub rekeyed: Timestamp,
    pub rekeying: Vec<TxnId>,
    pub refills: PassedKeys,
    pub deletes: PassedKeys,
    pub key_writes: PassedKeys,
}

impl KeyHistory {
    pub fn unknown(ledger: &Ledger, now: Timestamp) -> KeyHistory {
        let [refills, deletes, key_writes] = [now; 3].map(PassedKeys::after);
        let rekeying = ledger.prepared.values().map(|open| open.txn).collect();
        KeyHistory { rekeyed: now, rekeying, refills, deletes, key_writes }
    }

    pub fn join(mut self, next: KeyHistory) -> KeyHistory {
        self.rekeyed = self.rekeyed.max(next.rekeyed);
        self.rekeying.extend(next.rekeying);
        self.refills.absorb(next.refills);
        self.deletes.absorb(next.deletes);
        self.key_writes.absorb(next.key_writes);
        self
    }
}

impl Tablet {
    /// Of a tablet that has stopped and settled.
    pub fn key_history(&self, range: &KeyRange) -> KeyHistory {
        let may_rekey = |holder| self.rekeying.contains(&holder) || self.refills.expects(holder);
        let undecided = self.ledger.prepared.values().map(|open| open.txn);
        KeyHistory {
            rekeyed: self.rekeyed,
            rekeying: undecided.filter(|&txn| may_rekey(Holder::Txn(txn))).collect(),
            refills: self.refills.visible.pass_on(range),
            deletes: self.deletes.pass_on(range),
            key_writes: self.key_writes.pass_on(range),
        }
    }

    /// At or after the time when the row that `page` has for `key` took the place of another.
    pub fn replaced_at(&self, key: &Key, page: &Page) -> Timestamp {
        let may_have_row = page.rest.is_some() || page.rows.binary_search_by(|(own, _)| own.cmp(key)).is_ok();
        self.replaced_by(key, may_have_row)
    }

    pub fn replaced_by(&self, key: &Key, may_have_row: bool) -> Timestamp {
        // Only the deletes after this are sure to be among the versions in memory.
        let forgotten = self.opened_at.max(self.rows.newest_forgotten());
        let earlier = if may_have_row { self.deletes.bound(key).min(forgotten) } else { Timestamp::MIN };
        earlier.max(self.rows.replaced_at(key)).max(self.refills.visible.bound(key))
    }
}
