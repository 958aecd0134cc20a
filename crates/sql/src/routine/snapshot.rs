//! At READ COMMITTED, a statement and the non-volatile functions that it calls read at one snapshot.

use std::sync::{Arc, OnceLock};

use lg_catalog::Catalog;
use lg_txn::{Isolation, Snapshot, Table};
use lg_types::{KeyRange, Result, error};

use crate::driver::Executor;
use crate::program::Program;
use crate::session::Session;

/// A snapshot of all tables, with the catalog from just before it. The first read takes it, so calls that only
/// compute ask no other node.
#[derive(Clone, Default)]
pub struct SharedSnapshot(Arc<OnceLock<(Snapshot, Arc<Catalog>)>>);

impl SharedSnapshot {
    /// As [`lg_txn::Session::snapshot`].
    pub async fn for_reads(&self, reads: &[(Table, KeyRange)], session: &mut Session) -> Result<Snapshot> {
        let catalog = session.catalog();
        let (snapshot, earlier) = match self.0.get() {
            Some(taken) => taken,
            None => {
                let snapshot = session.node.gateway.snapshot_of_everything().await?;
                self.0.get_or_init(|| (snapshot, catalog.clone()))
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

impl Executor<'_> {
    /// That of its caller, if `program` runs in a non-volatile function, or a new one if it calls such a function.
    pub fn snapshot_to_share(&self, program: &Program) -> Option<SharedSnapshot> {
        let transaction = &self.session.transaction;
        let shared = transaction.nesting.snapshot.clone();
        shared
            .or_else(|| program.calls_stable_routines.then(SharedSnapshot::default))
            .filter(|_| transaction.isolation() == Isolation::ReadCommitted)
    }
}
