//! The stored side of a change to a table: making storage, retiring it, and passing over its rows.

use std::sync::Arc;

use lg_catalog::{Catalog, Column, FullName, Index, Table};
use lg_txn::{Isolation, Reading};
use lg_types::{Key, KeyRange, Mode, Result, Span, TableId};
use lg_value::{Expr, Layout};

use super::Editor;
use super::ahead::Guard;
use super::fill::Fill;
use super::reach::Reach;
use super::steps::Mover;
use crate::program::Writing;
use crate::run::{Arguments, Edit, Values, index};
use crate::session::needs_lease;
use crate::system::Vocabulary;

/// A table's latest rows, with the transaction's own writes, as its definition was when this began.
pub(super) struct Rows {
    scan: lg_txn::Scan,
    layout: Layout,
}

impl Rows {
    async fn next(&mut self) -> Result<Option<Vec<(Key, Values)>>> {
        let Some(page) = self.scan.next(usize::MAX).await? else { return Ok(None) };
        page.into_iter()
            .map(|(key, row)| Ok((key, self.layout.decode(&row)?)))
            .collect::<Result<_>>()
            .map(Some)
    }
}

fn everything() -> Vec<Span> {
    vec![Span::Range(KeyRange::default())]
}

impl Editor<'_> {
    async fn lease_whole(&mut self, id: TableId) -> Result<()> {
        let wait = self.session.patience();
        self.session.txn.lock_whole(lg_txn::Table::system(id), Mode::Exclusive, wait).await
    }

    /// Waits for the transactions that have leases in the table, and returns its definition to change.
    pub(super) async fn lease_table(&mut self, name: &FullName) -> Result<Table> {
        self.lease_table_for(name, Reach::Definition).await
    }

    pub(super) async fn lease_table_for(&mut self, name: &FullName, reach: Reach) -> Result<Table> {
        let table = self.lease_rows(name, reach, true).await?;
        // A new layout would put a table back in use whose indexes still list the rows that it has lost.
        self.session.txn.confirm_layout(lg_txn::Table::new(table.id, table.version)).await?;
        Ok(self.raise_version(table))
    }

    /// For a change that keeps none of the table's rows or index entries. So it may follow a loss.
    pub(super) async fn lease_table_to_renew(&mut self, name: &FullName) -> Result<Table> {
        let table = self.lease_rows(name, Reach::Leases, false).await?;
        Ok(self.raise_version(table))
    }

    /// For `REINDEX`. If that puts a table back in use after a loss, its foreign keys may have orphans.
    pub(super) async fn lease_table_to_reopen(&mut self, name: &FullName) -> Result<Table> {
        let table = self.lease_rows(name, Reach::Definition, false).await?;
        if self.session.txn.confirm_layout(lg_txn::Table::new(table.id, table.version)).await.is_ok() {
            return Ok(self.raise_version(table));
        }
        // If its tablets answer, it was the layout that they refused.
        self.session.txn.confirm_layout(lg_txn::Table::system(table.id)).await?;
        let children = self.catalog.references_to(table.oid).map(|(child, _)| Table::clone(child));
        for mut child in Vec::from_iter(children.chain([table.clone()])) {
            let keys =
                child.foreign_keys.iter_mut().filter(|key| [key.parent, child.oid].contains(&table.oid));
            keys.for_each(|key| key.rules.is_not_valid = true);
            self.catalog.put(child);
        }
        let table = Table::clone(self.catalog.table(name)?);
        Ok(self.raise_version(table))
    }

    /// With `is_in_use`, the grants also confirm its layout, which saves a round while writers wait.
    pub(super) async fn lease_rows(
        &mut self,
        name: &FullName,
        reach: Reach,
        is_in_use: bool,
    ) -> Result<Table> {
        if self.catalog.has_relation(name) && self.catalog.table(name).is_err() {
            return Err(lg_types::error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a table"));
        }
        let table = Table::clone(self.catalog.table(name)?);
        self.session.follow_catalog(&self.session.catalog())?;
        self.session.txn.leases.check_not_missed(table.id, None)?;
        self.session.txn.refuse_any_attached(table.id).await?;
        let storage = lg_txn::Table { id: table.id, version: is_in_use.then_some(table.version) };
        let (wait, txn) = (self.session.patience(), &mut self.session.txn);
        match reach {
            Reach::Definition => txn.lock_definition(storage, wait).await?,
            Reach::Leases => txn.lock_whole(storage, Mode::Exclusive, wait).await?,
        }
        Ok(table)
    }

    fn raise_version(&mut self, mut table: Table) -> Table {
        table.version += 1;
        self.set_layout_of(&table);
        table
    }

    fn set_layout_of(&mut self, table: &Table) {
        let require_lease = self.session.requires_lease(table);
        self.session.txn.set_layout(table.id, Layout { require_lease, ..table.layout() });
    }

    pub(super) fn put_table(&mut self, table: &Table) {
        self.set_layout_of(table);
        self.catalog.put(table.clone().with_live_comments());
    }

    /// It comes with a guard if the catalog is not leased yet.
    async fn create_storage(&mut self) -> Result<(TableId, Option<Guard>)> {
        let (node, draft) = (&self.session.node, &mut self.session.transaction.draft);
        let pid = self.session.activity.pid;
        let guard = if draft.is_none() { Some(Guard::take(node, pid).await?) } else { None };
        if let Some(draft) = draft.as_mut().filter(|draft| !draft.holds_catalog() && draft.guard.is_none()) {
            draft.guard = Some(Box::new(Guard::take(node, pid).await?));
        }
        let id = node.gateway.create_table().await?;
        draft.iter_mut().for_each(|draft| draft.created.push(id));
        self.keep_changes_from_start(id, None).await?;
        Ok((id, guard))
    }

    pub(super) async fn new_storage(&mut self, layout: Layout) -> Result<TableId> {
        let (id, _) = self.create_storage().await?;
        self.adopt(id, layout).await.map(|()| id)
    }

    async fn adopt(&mut self, id: TableId, layout: Layout) -> Result<()> {
        self.lease_whole(id).await?;
        self.session.txn.set_layout(id, layout);
        Ok(())
    }

    /// New storage for `table` or one of its indexes, which this statement will write and then
    /// [`Editor::finish_fills`].
    pub(super) async fn storage_to_fill(&mut self, table: &Table, of: Option<&Index>) -> Result<TableId> {
        if !self.session.transaction.may_fill() {
            return self.new_storage(index::layout_of(table, of)).await;
        }
        let fill = self.start_fill(table, of).await?;
        Ok(self.session.transaction.fills.push_mut(fill).id)
    }

    pub(super) async fn start_fill(&mut self, table: &Table, of: Option<&Index>) -> Result<Fill> {
        let kind = self.executor().load_kind(table, of);
        let (table, guard) = self.create_storage().await?;
        Fill::start(self.session.node.clone(), guard, lg_rows::LoadKind { table, ..kind }).await
    }

    /// Saves the rest of their rows, and only then leases the catalog.
    pub(super) async fn finish_fills(&mut self) -> Result<()> {
        let mut fills = std::mem::take(&mut self.session.transaction.fills);
        for fill in &mut fills {
            fill.finish().await?;
        }
        self.lease_catalog().await?;
        for mut fill in fills {
            if let Some((guard, draft)) = fill.guard.take().zip(self.session.transaction.draft.as_mut()) {
                draft.created.push(fill.id);
                guard.hand_over(draft.base.version).await?;
            }
            self.adopt(fill.id, fill.layout.clone()).await?;
            fill.confirm_whole().await?;
        }
        Ok(())
    }

    /// An index that is no longer kept up must refuse readers at once, though it is destroyed only later.
    pub(super) async fn retire_index(&mut self, table: &Table, position: usize) -> Result<()> {
        let (id, layout) = (table.indexes[position].id, index::layout(table, &table.indexes[position]));
        self.lease_whole(id).await?;
        self.session.txn.set_layout(id, Layout { version: layout.version + 1, ..layout });
        Ok(())
    }

    /// Moves a leased table and its indexes to empty storage. `old` is its definition as it is stored.
    pub(super) async fn replace_storage(&mut self, old: &Table, table: &mut Table) -> Result<()> {
        if self.session.requires_lease(table) {
            return Err(needs_lease(table).with_detail("To empty it, first RESET (require_lease)."));
        }
        self.replace_storage_to_fill(old, table, Mover::Truncation).await?;
        self.finish_fills().await
    }

    async fn replace_storage_to_fill(&mut self, old: &Table, table: &mut Table, by: Mover) -> Result<()> {
        self.session.transaction.deferred.check_none_for(old)?;
        self.session.portals.check_none_locks(old)?;
        // Explicit leases end with their storage, whatever the statement was expected to reach.
        self.lease_whole(old.id).await?;
        for position in 0..old.indexes.len() {
            self.retire_index(old, position).await?;
        }
        self.new_storage_for(table).await.map(|()| self.note_move(old, table, by))
    }

    pub(super) async fn new_storage_for(&mut self, table: &mut Table) -> Result<()> {
        table.id = self.storage_to_fill(table, None).await?;
        self.keep_changes_from_start(table.id, Some(table)).await?;
        for position in 0..table.indexes.len() {
            table.indexes[position].id = self.storage_to_fill(table, Some(&table.indexes[position])).await?;
        }
        Ok(())
    }

    async fn rows(&mut self, table: &Table) -> Result<Rows> {
        // A copy's date is compared with the transaction's snapshot. Undated, an idle tablet's rows look new.
        let is_dated = self.session.transaction.isolation() == Isolation::RepeatableRead;
        let storage = lg_txn::Table::system(table.id);
        let scan = self.session.txn.open_scan(storage, everything(), Reading::default(), is_dated).await?;
        Ok(Rows { scan, layout: table.layout() })
    }

    /// The columns at `computed` get new values.
    fn writing(&mut self, table: &Table, computed: &[(usize, Expr)]) -> Result<(Writing, Arguments)> {
        // A copy changes no row.
        let mut copy = Table { require_lease: false, foreign_keys: Vec::new(), ..table.clone() };
        // A cascade may copy the rows before it has come to these.
        copy.checks.retain(|check| !check.is_not_valid && check.condition.is_whole(&self.catalog));
        copy.indexes.retain(|index| self.can_compute(index));
        for column in copy.columns.iter_mut().filter(|column| !self.can_generate(table, column)) {
            column.generated = None;
        }
        // As in PostgreSQL, a stored value meets its domain only once. A NULL in a copy that 0.5.0 made may never have.
        for (at, column) in copy.columns.iter_mut().enumerate() {
            let is_kept =
                computed.iter().all(|(own, value)| *own != at || value.kind == lg_value::Kind::Column(at));
            if is_kept && self.had_same_domain(table, at) {
                column.domain = None;
            }
        }
        let copy = Arc::new(copy);
        let writing = Writing::of(Vocabulary::beside(&self.catalog), &copy)?;
        Ok((writing, Arguments::new(Vec::new(), self.session.context())))
    }

    /// Whether this statement has left the column its domain, and that its rules.
    fn had_same_domain(&self, table: &Table, position: usize) -> bool {
        let old = self.before.entry(table.oid).and_then(|own| own.table()?.columns.get(position));
        let rules = |catalog: &Catalog, column: &Column| {
            Vec::from_iter(catalog.domains(column.domain).map(|(_, own)| own.clone()))
        };
        old.is_some_and(|old| rules(&self.before, old) == rules(&self.catalog, &table.columns[position]))
    }

    /// Copies the rows of `old` to new storage for `table`. `computed` gives columns' values over the old row.
    pub(super) async fn rewrite(
        &mut self,
        old: &Table,
        table: &mut Table,
        computed: &[(usize, Expr)],
    ) -> Result<()> {
        self.check_may_compute(table.columns.iter().skip(old.columns.len()).flat_map(|own| &own.generated))?;
        // The expression may call for a sequence that this statement made.
        self.publish();
        let mover = if self.session.transaction.may_fill() { Mover::Fill } else { Mover::Writes };
        self.replace_storage_to_fill(old, table, mover).await?;
        let (mut rows, (mut writing, arguments)) = (self.rows(old).await?, self.writing(table, computed)?);
        // A value that is stored already is only converted.
        writing.generated.retain(|(position, _)| *position >= old.columns.len());
        let is_dropped = |at: &usize| table.columns[*at].hidden && !table.key.contains(at);
        let dropped: Vec<_> = (0..table.columns.len()).filter(is_dropped).collect();
        while let Some(page) = rows.next().await? {
            let mut edits = Vec::with_capacity(page.len());
            for (rows_left, (_, mut row)) in (1..=page.len()).rev().zip(page) {
                row.resize(table.columns.len(), lg_value::Value::Null);
                let mut values = Vec::with_capacity(computed.len());
                for (column, value) in computed {
                    values.push((
                        *column,
                        self.executor().evaluate(value, arguments.over(&row), rows_left).await?,
                    ));
                }
                values.into_iter().for_each(|(column, value)| row[column] = value);
                dropped.iter().for_each(|&column| row[column] = lg_value::Value::Null);
                writing.generate(&mut row, |_| true, &arguments.context)?;
                edits.push(Edit { old: None, new: Some(row) });
            }
            self.executor().write(&writing, &edits, &arguments).await?;
        }
        let copies = table.indexes.iter().map(|index| index.id).chain([table.id]);
        self.session.txn.note_copy(old.id, rows.scan.newest, copies);
        self.finish_fills().await
    }

    /// Gives the table's last index its entries.
    pub(super) async fn fill_index(&mut self, table: &Table) -> Result<()> {
        let (mut rows, (writing, arguments)) = (self.rows(table).await?, self.writing(table, &[])?);
        while let Some(page) = rows.next().await? {
            let edits: Vec<_> = page.into_iter().map(|(_, row)| Edit { old: None, new: Some(row) }).collect();
            self.executor().write_index(&writing, table.indexes.len() - 1, &edits, &arguments).await?;
        }
        self.finish_fills().await
    }

    /// Checks every row against the table's `NOT NULL` and `CHECK` constraints.
    pub(super) async fn validate(&mut self, table: &Table) -> Result<()> {
        let valid = table.checks.iter().filter(|own| !own.is_not_valid);
        self.check_may_compute(valid.map(|own| &own.condition))?;
        self.validate_except(table, &[]).await
    }

    /// A backup must restore, whoever may call its functions by now.
    pub(super) fn check_may_compute<'d>(
        &mut self,
        mut definitions: impl Iterator<Item = &'d lg_catalog::Definition>,
    ) -> Result<()> {
        if self.session.is_restoring()? {
            return Ok(());
        }
        definitions
            .try_for_each(|own| crate::resolve::check_may_compute(&self.catalog, &self.session.role, own))
    }

    pub(super) fn check_may_test_domains(&mut self, column: &lg_catalog::Column) -> Result<()> {
        let checks = Vec::from_iter(crate::resolve::domain_checks(&self.catalog, column).cloned());
        self.check_may_compute(checks.iter())
    }

    pub(super) async fn validate_except(
        &mut self,
        table: &Table,
        met: &[lg_value::Constraint],
    ) -> Result<()> {
        let (mut rows, (mut writing, arguments)) = (self.rows(table).await?, self.writing(table, &[])?);
        writing.constraints.retain(|own| !met.contains(own));
        while let Some(page) = rows.next().await? {
            page.iter().try_for_each(|(_, row)| self.executor().check(&writing, row, &arguments))?;
        }
        Ok(())
    }
}
