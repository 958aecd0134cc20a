//! What users' code has really read for a client's statement. The rules for table locks, grants and cursors go by that too.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_catalog::{Catalog, Oid};
use lg_types::{Result, TableId, Timestamp, error};
use parking_lot::Mutex;

use crate::driver::Executor;
use crate::program::{Body, Program, Source};
use crate::run::{Arguments, Output};

/// By storage. All statements inside a client's share it.
#[derive(Clone, Default)]
pub struct Reads(Arc<Mutex<BTreeMap<TableId, Read>>>);

#[derive(Clone, Copy)]
pub struct Read {
    pub table: Oid,
    /// Each read of it has shown all that was written up to this time. Which keys they had is not kept.
    pub until: Timestamp,
    pub count: usize,
}

impl Reads {
    pub fn all(&self) -> BTreeMap<TableId, Read> {
        self.0.lock().clone()
    }
}

impl Executor<'_> {
    /// As [`Executor::run`], for a statement that may be inside another.
    pub async fn run_for_caller(
        &mut self,
        program: &Program,
        catalog: &Catalog,
        arguments: &Arguments,
    ) -> Result<Output> {
        self.await_sources_for_caller(program).await?;
        let began = self.session.node.host.clock.now();
        let output = self.run(program, arguments).await;
        // A handler can learn from its error too.
        self.note_reads_for_caller(program, catalog, began);
        output
    }

    /// If an outer statement writes, this one reads for it, and waits as that would.
    async fn await_sources_for_caller(&mut self, program: &Program) -> Result<()> {
        let nesting = &self.session.transaction.nesting;
        let Some(Reads(reads)) =
            nesting.reads.as_ref().filter(|_| nesting.is_for_write && !program.writes_rows())
        else {
            return Ok(());
        };
        let new =
            Vec::from_iter(program.sources.iter().copied().filter(|own| !reads.lock().contains_key(&own.id)));
        self.session.txn.await_sources(&new, self.session.patience()).await
    }

    /// It has read nothing before `began`.
    fn note_reads_for_caller(&mut self, program: &Program, catalog: &Catalog, began: Timestamp) {
        let Some(Reads(reads)) = &self.session.transaction.nesting.reads else { return };
        let until = self.session.txn.date_of_read(self.date_of_reads(began));
        // No lease keeps the rows that a write did not find.
        let searches = program.bodies().filter(|body| !matches!(body.source().source, Source::Values(_)));
        let searched = searches.filter_map(Body::writing).map(|own| own.stored.table.id);
        for storage in program.sources.iter().map(|own| own.id).chain(searched) {
            let Some(table) = catalog.table_in(storage) else { continue };
            let mut reads = reads.lock();
            let read = reads.entry(storage).or_insert(Read { table: table.oid, until, count: 0 });
            (read.until, read.count) = (read.until.min(until), read.count + 1);
        }
    }

    /// Fails if its code may have missed a write to a key that the client's statement has acquired or taken over.
    pub async fn check_reads_before_grants(&mut self) -> Result<()> {
        let has_grants =
            self.session.txn.leases.count_grants() > 0 && self.session.transaction.nesting.depth == 0;
        let Some(scope) = self.attempt.scope.as_ref().filter(|_| has_grants) else { return Ok(()) };
        let catalog = self.session.catalog();
        for (storage, Read { table, until, .. }) in scope.reads.all() {
            let Some(table) = catalog.entry(table).and_then(|own| own.table()) else { continue };
            // Rows that have been copied or removed since bear no date.
            let until = if table.id == storage { until } else { Timestamp::MIN };
            if self.session.txn.has_granted_write_after(table.id, until).await? {
                return Err(error!(
                    SERIALIZATION_FAILURE,
                    "could not serialize access: leased keys of \"{}\" were written after a function had read it",
                    table.name
                ));
            }
        }
        Ok(())
    }
}
