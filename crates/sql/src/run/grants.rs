//! A statement that acquires or takes over leases must not return or save what their last holders have since overwritten.

use lg_types::Result;

use super::Execution;
use crate::driver::Executor;
use crate::program::{Body, Program};

impl Executor<'_> {
    /// Before the body at `place`: gives it a view to check its grants against, if it shows what was read before them.
    /// `planned` is what the keys that it may read are worked out from.
    pub(super) async fn view_before_grants(
        &mut self,
        program: &Program,
        place: usize,
        planned: &Execution,
        execution: &mut Execution,
    ) -> Result<()> {
        execution.shown = program.shown.get(place).cloned().unwrap_or_default();
        if !execution.shown.is_empty() && execution.seen.is_none() {
            let pipelines = Vec::from_iter(program.bodies().map(Body::source));
            execution.seen = Some(self.view_for(&pipelines, planned).await?);
        }
        Ok(())
    }

    /// Fails if its view hides a change to what it shows of a row that it was granted after its first `count`.
    pub(super) async fn check_shown(&mut self, count: usize, execution: &Execution) -> Result<()> {
        let Some(seen) = execution.seen.as_ref().filter(|_| !execution.shown.is_empty()) else {
            return Ok(());
        };
        if self.session.txn.leases.count_grants() != count {
            let catalog = self.session.catalog();
            execution.shown.iter().try_for_each(|shown| shown.check_same_in(&catalog))?;
        }
        let mut reads = seen.reads.clone();
        let shown = |table| execution.shown.iter().find(|shown| shown.table == table);
        reads.retain(|(table, _)| shown(table.id).is_some());
        let looks_alike =
            |table, old: &_, new: &_| shown(table).map_or(Ok(true), |own| own.looks_alike(old, new));
        Box::pin(self.session.txn.check_grants_after(count, &reads, &seen.snapshot, looks_alike)).await
    }
}
