//! At READ COMMITTED, a statement and the non-volatile functions that it calls read at one snapshot.
//!
//! A real snapshot of all tables asks every node. So a statement that only reads first tries a guess, and starts again with a
//! real one if it meets a newer row, scans, reads often, or is about to do something that it could not take back.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use lg_catalog::Catalog;
use lg_txn::{Isolation, Snapshot, Table, needs_real_snapshot};
use lg_types::{KeyRange, Result, error};

use super::Nesting;
use crate::driver::Executor;
use crate::program::Program;
use crate::session::Session;

/// A snapshot of all tables, with the catalog from just before it. The first read takes it, so calls that only
/// compute ask no other node.
#[derive(Clone, Default)]
pub struct SharedSnapshot(Arc<Shared>);

#[derive(Default)]
struct Shared {
    taken: OnceLock<(Snapshot, Arc<Catalog>)>,
    /// For a guess. Each statement that reads at one asks the stores too, so many would cost more than a real snapshot.
    statements_left: Option<AtomicUsize>,
}

impl SharedSnapshot {
    /// As [`lg_txn::Session::snapshot`].
    pub async fn for_reads(&self, reads: &[(Table, KeyRange)], session: &mut Session) -> Result<Snapshot> {
        let catalog = session.catalog();
        let (Shared { taken, statements_left }, gateway) = (&*self.0, &session.node.gateway);
        let (snapshot, earlier) = match (taken.get(), statements_left) {
            (_, Some(left)) if left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err() => {
                return Err(needs_real_snapshot());
            }
            (Some(taken), _) => taken,
            (None, Some(_)) => taken.get_or_init(|| (gateway.guess_snapshot(), catalog.clone())),
            (None, None) => {
                let snapshot = gateway.snapshot_of_everything().await?;
                taken.get_or_init(|| (snapshot, catalog.clone()))
            }
        };
        // A newer index or copy of a table has none of its rows at the snapshot.
        for (table, _) in reads {
            let layout = |catalog: &Catalog| catalog.table_in(table.id).map(|own| (own.id, own.version));
            if layout(earlier) != layout(&catalog) {
                return Err(error!(
                    SNAPSHOT_TOO_OLD,
                    "a table that a function reads was altered after the snapshot of its calling statement"
                ));
            }
        }
        session.txn.check_earlier_snapshot(reads, snapshot).await?;
        Ok(snapshot.clone())
    }
}

impl Nesting {
    pub fn has_callers_snapshot(&self) -> bool {
        self.snapshot.is_some()
    }

    /// Whether a statement further out has guessed the snapshot, and so must be the one to start again.
    pub fn reads_at_guess(&self) -> bool {
        self.snapshot.as_ref().is_some_and(|shared| shared.0.statements_left.is_some())
    }
}

impl Executor<'_> {
    pub(super) fn new_shared_snapshot(&self) -> SharedSnapshot {
        let statements_left =
            self.attempt.may_guess.then(|| self.session.node.control.map().nodes.len().into());
        SharedSnapshot(Arc::new(Shared { statements_left, ..Shared::default() }))
    }

    /// That of its caller, if `program` runs in a non-volatile function, or its scope's if such a function may use that.
    pub fn snapshot_to_share(&self, program: &Program) -> Option<SharedSnapshot> {
        let transaction = &self.session.transaction;
        let own = self.attempt.scope.as_ref().map(|scope| &scope.snapshot);
        let own = own.filter(|own| program.code.has_stable || own.0.taken.get().is_some());
        let shared = transaction.nesting.snapshot.as_ref().or(own);
        shared.filter(|_| transaction.isolation() == Isolation::ReadCommitted).cloned()
    }
}
