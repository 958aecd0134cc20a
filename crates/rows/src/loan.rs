//! Keeps the few memtables that a long scan's parts name, while its tablet drops all the later ones.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lg_types::Timestamp;

use crate::memtable::Memtable;
use crate::{Rows, Storage};

#[derive(Clone, Default)]
pub struct Loans(Vec<Arc<Loan>>);

/// One for each memtable, however many snapshots borrow it.
pub(crate) struct Loan {
    storage: Arc<Storage>,
    memtable: Option<Arc<Memtable>>,
    bytes: u64,
}

/// Each memtable slows every lookup, so none is closed before it has this share of the node's limit.
const LEAST_SHARE: u64 = 64;

impl Rows {
    /// Keeps later writes out of the memtable that a scan at `at` names, or it might grow too large to lend.
    pub fn close_memtable_at(&mut self, at: Timestamp) {
        let active = self.active();
        if active.oldest <= at && active.memtable.bytes() > self.storage.config.memtable_bytes / LEAST_SHARE {
            self.start_memtable();
        }
    }

    /// Adds the flushed memtables that a scan at `at` may have been planned on. A node lends at most half
    /// of what its memtables may hold, so that writers always have the other half.
    pub fn lend(&self, at: Timestamp, loans: &mut Loans) {
        let Some(first) = self.states.iter().find(|state| state.replaced_at >= at) else { return };
        let flushed = self.memtables_at(first, at).filter(|own| own.number < self.current().unflushed);
        loans.absorb(Loans(flushed.filter_map(|own| Loan::of(&own.memtable, &self.storage)).collect()));
    }
}

impl Loans {
    pub fn absorb(&mut self, other: Loans) {
        for loan in other.0 {
            if !self.0.iter().any(|held| Arc::ptr_eq(held, &loan)) {
                self.0.push(loan);
            }
        }
    }
}

impl Loan {
    fn of(memtable: &Arc<Memtable>, storage: &Arc<Storage>) -> Option<Arc<Loan>> {
        let mut known = memtable.loan.lock();
        known.upgrade().or_else(|| {
            let (bytes, most) = (memtable.bytes(), storage.config.memtable_bytes / 2);
            let add = |lent| Some(lent + bytes).filter(|lent| *lent <= most);
            storage.lent_bytes.fetch_update(Relaxed, Relaxed, add).ok()?;
            let loan = Arc::new(Loan { storage: storage.clone(), memtable: Some(memtable.clone()), bytes });
            *known = Arc::downgrade(&loan);
            Some(loan)
        })
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.storage.lent_bytes.fetch_sub(self.bytes, Relaxed);
        self.storage.discard(self.memtable.take(), Duration::ZERO);
    }
}
