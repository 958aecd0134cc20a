//! `COPY FROM`, apart from its messages. Its rows are inserted like any others, or else loaded, a batch at a time.

use lg_syntax::ast::Name;
use lg_types::Result;
use lg_value::Value;

use super::{Executor, Host, Restart, Unit, Work, changed_definition};
use crate::program::{Code, Columns, Insert};
use crate::run::{Arguments, Count, Loads, Output, Values};
use crate::session::Block;
use crate::watch::Watch;

/// A `COPY` that has begun. Each time that it is driven, it inserts the rows that it has been given since.
pub struct Copying {
    pub insert: Insert,
    pub columns: Columns,
    pub arguments: Arguments,
    pub rows: Vec<Values>,
    pub loads: Option<Loads>,
    inserted: u64,
}

impl<H: Host> Work<H> for Copying {
    type Done = ();

    fn unit(&self) -> Unit {
        Unit::Rows
    }

    async fn attempt(&mut self, host: &mut H) -> Result<()> {
        let (mut executor, mut watch) = host.parts();
        if executor.attempt.follows.take() == Some(Restart::StalePlan) {
            self.insert = executor.plan_copy_again(&self.insert, &self.columns)?;
        }
        if executor.session.is_restoring()? {
            self.insert.writing.constraints.retain(|own| !matches!(own, lg_value::Constraint::Check { .. }));
        }
        let code = Code::in_copy(&self.insert, &executor.session.catalog());
        if !code.is_empty() && executor.attempt.scope.is_none() {
            // A load that has begun cannot be taken back.
            let goes_back = self.loads.is_none() || self.insert.writing.goes_by_rows();
            executor.open_scope_to_write(code, vec![self.insert.writing.stored.storage()], goes_back);
        }
        // Until the first rows have a lease the table may change, so those are kept.
        let rows = if executor.attempt.wrote {
            std::mem::take(&mut self.rows)
        } else {
            lg_memory::reserve(self.rows.iter().flatten().map(Value::bytes).sum())?;
            executor.rely_from(executor.session.node.host.clock.now());
            self.rows.clone()
        };
        // A load cannot be hidden from code that is not volatile.
        let loads = if code.has_stable { &mut None } else { &mut self.loads };
        let inserted = watch.over(executor.insert_given(&self.insert, rows, &self.arguments, loads)).await;
        executor.session.txn.rely_since(None);
        self.inserted += inserted?;
        self.rows.clear();
        if let Some(scope) = &mut executor.attempt.scope {
            // Another attempt would lack these rows, and fire the statement's triggers again.
            scope.give_up_way_back();
            executor.attempt.wrote = true;
        }
        Ok(())
    }
}

impl Executor<'_> {
    pub async fn begin_copy_in(&mut self, table: &Name, columns: &[String]) -> Result<Copying> {
        // A Sync that comes before the data ends nothing, so its connection commits it.
        self.begin(None, false)?;
        // Its rows cannot be asked for again, so it must not start from an old plan.
        self.session.node.store.refresh().await?;
        self.begin_write("COPY FROM").await?;
        self.session.fix_snapshot().await?;
        let (insert, columns) = self.plan_copy(table, columns)?;
        self.session.txn.tighten_table_lock(insert.writing.stored.storage()).await?;
        let arguments = Arguments::new(Vec::new(), self.session.context());
        Ok(Copying { insert, columns, arguments, rows: Vec::new(), loads: None, inserted: 0 })
    }

    /// All its rows have been inserted.
    pub async fn end_copy_in(&mut self, copying: Copying, watch: &mut Watch<'_>) -> Result<Output> {
        if let Some(loads) = copying.loads {
            watch.over(self.finish_loads(loads)).await?;
        }
        if let Some(triggers) = &copying.insert.writing.triggers {
            watch.over(self.after_write(triggers)).await?;
        }
        let output = Output::rows("COPY", Count::Affected(copying.inserted), Vec::new());
        self.end(None, &output, watch).await?;
        // A pipeline may go on, and a key that is taken is this statement's error.
        if self.session.transaction.block == Block::None && !self.session.in_script {
            watch.over(self.session.txn.lease_loads()).await?;
        }
        if self.attempt.is_first
            && !self.attempt.acted
            && let Some(insert) = copying.insert.closed(&self.session.catalog())
        {
            watch.over(Box::pin(self.session.renew_overtaken_snapshot(insert))).await?;
        }
        Ok(output)
    }

    fn plan_copy(&mut self, table: &Name, columns: &[String]) -> Result<(Insert, Columns)> {
        let catalog = self.session.catalog();
        self.session.follow_catalog(&catalog)?;
        self.attempt.catalog = Some(catalog);
        self.session.copy_from(table, columns)
    }

    /// Fails if its columns now mean something else.
    fn plan_copy_again(&mut self, old: &Insert, columns: &Columns) -> Result<Insert> {
        let table = Name::full(&old.writing.stored.table.name, &self.session.searched_catalog());
        let (new, new_columns) =
            self.plan_copy(&table, &Vec::from_iter(columns.iter().map(|(name, _)| name.clone())))?;
        // Without a list of columns, its data goes by their places.
        let places = |insert: &Insert| {
            let all = &insert.writing.stored.table.columns;
            Vec::from_iter(columns.iter().map(|(name, _)| all.iter().position(|own| own.name == *name)))
        };
        if new_columns == *columns && places(&new) == places(old) {
            Ok(new)
        } else {
            Err(changed_definition())
        }
    }
}
