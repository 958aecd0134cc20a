//! Has all nodes update or delete every row of a large key range, under one lease of it (docs/loading.md).

use lg_rows::Crew;
use lg_txn::{Isolation, Locking, Reading};
use lg_types::{Key, KeyRange, Result, Span, shrunk};
use lg_value::{Action, Change, ChangePlan, Expr, Kind, Update};

use super::rework::{Fate, Product};
use super::{Arguments, Execution, Loads, Shares};
use crate::driver::Executor;
use crate::program::{Modify, Stored};

/// A statement that has changed so many rows finds out how many its range has.
pub(super) fn sample_rows() -> usize {
    shrunk(8, 2) * super::modify::batch_rows()
}

impl Modify {
    pub(super) fn sets(&self, column: &usize) -> bool {
        self.set.iter().flatten().any(|(own, _)| own == column)
    }

    /// `None` if its session must see each row.
    fn fate(&self, Arguments { params, context, .. }: &Arguments) -> Option<Fate> {
        let Modify { writing, source, set, merge } = self;
        if writing.returning.is_some()
            || merge.is_some()
            || source.steps.len() > 1
            || self.may_move_published_values()
            || writing.triggers.is_some()
        {
            return None;
        }
        let Some(set) = set else { return Some(Fate::Deleted) };
        let table = &writing.stored.table;
        let mut keyed = table.key.iter().chain(table.foreign_keys.iter().flat_map(|key| &key.columns));
        let mut exprs = set.iter().map(|(_, value)| value).chain(writing.exprs());
        let asks_session = |expr: &Expr| expr.any(&mut |part| matches!(part.kind, Kind::External(_)));
        if keyed.any(|column| self.sets(column)) || !writing.generated.is_empty() || exprs.any(asks_session) {
            return None;
        }
        let plan = ChangePlan {
            table: table.name.to_string(),
            action: Action::Update(Update { filter: None, set: set.clone() }),
            constraints: writing.constraints.clone(),
            returning: Vec::new(),
            releases: false,
        };
        let (params, context) = (params.clone(), *context);
        Some(Fate::Updated(Change { plan: plan.into(), params, context, proposed: None }))
    }

    /// Each with the position of its index.
    fn products(&self) -> Vec<(Option<usize>, Product)> {
        let mut all = vec![(None, Product::Rows)];
        for (position, index) in self.writing.indexes.iter().enumerate() {
            let is_updated = index.columns_read.iter().any(|column| self.sets(column));
            if is_updated || self.set.is_none() {
                all.push((Some(position), Product::FreedEntries(index.clone())));
            }
            all.extend(is_updated.then(|| (Some(position), Product::FilledEntries(index.clone()))));
        }
        all
    }
}

impl Executor<'_> {
    /// Runs the whole statement and returns its count of rows, if it can and they are enough for a load. Its first
    /// [`sample_rows`] came to `writes` and `bytes`, of which none may have been buffered.
    pub(super) async fn sweep(
        &mut self,
        modify: &Modify,
        execution: &Execution,
        (writes, bytes): (usize, usize),
    ) -> Result<Option<u64>> {
        let (Some(fate), Some((range, locking))) =
            (modify.fate(&execution.arguments), self.range_to_sweep(modify, execution)?)
        else {
            return Ok(None);
        };
        let (stored, products, node) = (&modify.writing.stored, modify.products(), self.session.node.clone());
        let frees_keys = modify.set.is_none() || products.len() > 1;
        if frees_keys && self.session.catalog().is_referenced(&stored.table) {
            return Ok(None);
        }
        let snapshot = node.gateway.session("").snapshot(&[(stored.storage(), range.clone())]).await?;
        let crew = Crew::new(node.engine.storage.clone());
        let shares = Shares::of(&node.gateway, (stored.table.id, &range), &snapshot, &crew).await?;
        drop(snapshot);
        let samples = shrunk(shares.inner_rows, shares.rows) as usize / sample_rows();
        if !Loads::is_due_to_change(writes * samples, bytes * samples) {
            return Ok(None);
        }
        self.session.txn.lock(stored.storage(), vec![Span::Range(range.clone())], locking).await?;
        self.check_writes_in(stored, &range).await?;
        if modify.set.is_none() {
            self.note_deletions_by_load(&stored.table);
        }
        let mut loads = Loads::default();
        for (index, product) in &products {
            let replaces = !matches!(product, Product::FilledEntries(_));
            let loading = self.loading(&mut loads, &modify.writing, (*index, replaces), &range.start).await?;
            let keys = if index.is_some() { &KeyRange::default() } else { &range };
            self.session.txn.load_in(loading, keys).await?;
        }
        let snapshot = node.gateway.kept_snapshot(stored.table.id).await?;
        let sorters = products.into_iter().map(|(_, product)| product).zip(loads.sorters()).collect();
        let count = shares.rework(&snapshot, (&stored.layout, &fate), sorters).await;
        let count = count.map_err(|error| match &fate {
            Fate::Updated(change) => change.plan.name_broken(error),
            _ => error,
        })?;
        drop(snapshot);
        self.note_written(count as usize);
        self.finish_loads(loads).await.map(|()| Some(count))
    }

    /// [`Executor::check_write`] for each row of a range that it holds, in a table where it has no explicit lease.
    async fn check_writes_in(&mut self, stored: &Stored, range: &KeyRange) -> Result<()> {
        let declined = self.session.txn.leases.declined_in(stored.table.id, range);
        if declined.is_empty() {
            return Ok(());
        }
        let mut scan = self.session.txn.scan(stored.storage(), declined, Reading::default()).await?;
        scan.next(1).await?.iter().flatten().try_for_each(|(key, _)| self.check_write(&stored.table, key))
    }

    fn range_to_sweep(&self, modify: &Modify, execution: &Execution) -> Result<Option<(KeyRange, Locking)>> {
        let (table, txn) = (&modify.writing.stored.table, &self.session.txn);
        let Some((lookup, lock)) = modify.source.locked_lookup() else { return Ok(None) };
        // Tasks read the rows that are saved once it has the lease, and check no lease of a connection.
        let reads_latest = self.session.transaction.isolation() == Isolation::ReadCommitted
            && execution.seen.is_none()
            && !txn.hides_writes()
            && !txn.has_written_in(table.id);
        let is_unleased = !table.require_lease && !txn.leases.has_any_in(table.id);
        if !reads_latest || !is_unleased || lookup.access.index.is_some() || lookup.filter.is_some() {
            return Ok(None);
        }
        Ok(match &lookup.access.spans(&execution.arguments.over(&[]))?[..] {
            [Span::Range(range)] => {
                // The empty key stands for a lock on the table.
                let rows = range.intersect(&KeyRange { start: Key::default().next(), end: None });
                rows.map(|rows| (rows, Locking { fetch: false, ..self.locking(lock) }))
            }
            _ => None,
        })
    }
}
