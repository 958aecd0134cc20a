//! Sends the rows of a large statement, and their index entries, down the bulk path (docs/loading.md).

use std::sync::Arc;

use lg_catalog::{FullName, Index, Table};
use lg_rows::{Load, LoadKind, RowNumber, Sorter};
use lg_txn::{Loading, Rivalry};
use lg_types::{Error, Key, Result, TableId, shrunk};
use lg_value::{Row, Value, key};

use super::published::published_unique;
use super::write::{Changes, duplicate};
use super::{Values, index};
use crate::driver::Executor;
use crate::program::Writing;
use crate::store::Section;

/// From either size on, an insert is a load. Index entries count as rows.
const LOAD_BYTES: usize = 16 << 20;

fn load_rows() -> usize {
    shrunk(100_000, 20)
}

/// An update or delete becomes one later, since it then keeps out the writers of rows between its own.
const TIMES_AS_MANY_TO_CHANGE: usize = 3;

/// For a table and each of its indexes, one that replaces and one that adds, as far as they have rows.
#[derive(Default)]
pub struct Loads {
    all: Vec<Loading>,
    /// The unique indexes from which it takes entries.
    frees_values: Vec<TableId>,
    /// The table, if it gets rows at new keys.
    fills: Option<TableId>,
    /// An error should say which row of the input is at fault.
    numbers_rows: bool,
}

impl Loads {
    pub fn of_lines() -> Loads {
        Loads { numbers_rows: true, ..Loads::default() }
    }

    pub fn gate(table: &FullName) -> Key {
        key::encode(&[Value::Int(Section::Gates as i64), Value::Text(table.to_string()), table.schema.into()])
    }

    /// In the order in which they began.
    pub(super) fn sorters(&mut self) -> impl Iterator<Item = &mut Sorter> {
        self.all.iter_mut().map(|loading| &mut loading.sorter)
    }

    pub fn is_due(table: &Table, rows: &[Values], bytes: usize) -> bool {
        bytes >= LOAD_BYTES || rows.len() * (1 + table.indexes.len()) >= load_rows()
    }

    pub fn is_due_to_change(writes: usize, bytes: usize) -> bool {
        bytes >= TIMES_AS_MANY_TO_CHANGE * LOAD_BYTES || writes >= TIMES_AS_MANY_TO_CHANGE * load_rows()
    }
}

impl Executor<'_> {
    /// For `table`, or else one of its indexes.
    pub fn load_kind(&mut self, table: &Table, of: Option<&Index>) -> LoadKind {
        let (id, name) = of.map_or((table.id, &table.name.local), |index| (index.id, &index.name));
        let (is_shown, context, catalog) =
            (self.may_show_rows(table), self.session.context(), self.session.catalog());
        let (layout, table, of) = (index::layout_of(table, of), table.clone(), of.cloned());
        let duplicate = move |row: &Row| {
            let mut error: Error =
                duplicate(&catalog, &table, of.as_ref(), row, &context).unwrap_or_else(|error| error);
            error.detail.take_if(|_| !is_shown);
            error
        };
        LoadKind {
            table: id,
            name: name.clone(),
            replaces: false,
            layout: Arc::new(layout),
            duplicate: Arc::new(duplicate),
        }
    }

    /// Leaves the changes to keys that the transaction has written before.
    pub(super) async fn load(
        &mut self,
        loads: &mut Loads,
        writing: &Writing,
        changes: &mut Changes,
    ) -> Result<()> {
        let (txn, mut all) = (&self.session.txn, Vec::new());
        let adds_rows = changes.moves.iter().any(|moves| moves.index.is_none() && !moves.filled.is_empty());
        if adds_rows && txn.has_freed_by_load(writing.stored.table.id) {
            return Ok(());
        }
        let in_place =
            changes.in_place.extract_if(.., |(key, _)| !txn.has_written(writing.stored.table.id, key));
        all.push((None, true, Vec::from_iter(in_place.map(|(key, row)| (key, Some(row), RowNumber::NONE)))));
        for moves in &mut changes.moves {
            let storage = writing.storage(moves.index).id;
            let may_clash = loads.numbers_rows
                && moves.index.is_none_or(|position| writing.stored.table.indexes[position].is_unique());
            let number = |edit| {
                if may_clash {
                    RowNumber::new(self.attempt.rows_before + edit as u64)
                } else {
                    RowNumber::NONE
                }
            };
            let freed = moves.freed.extract_if(.., |key| !txn.has_written(storage, key));
            all.push((moves.index, true, freed.map(|key| (key, None, RowNumber::NONE)).collect()));
            let filled = moves.filled.extract_if(.., |(key, ..)| !txn.has_written(storage, key));
            all.push((
                moves.index,
                false,
                filled.map(|(key, row, edit)| (key, Some(row), number(edit))).collect(),
            ));
        }
        changes.moves.retain(|moves| !moves.filled.is_empty() || !moves.freed.is_empty());
        all.retain(|(.., rows)| !rows.is_empty());
        for (index, replaces, rows) in all {
            if index.is_none() && rows[0].1.is_none() {
                self.note_deletions_by_load(&writing.stored.table);
            }
            let loading = self.loading(loads, writing, (index, replaces), &rows[0].0).await?;
            self.note_written(rows.len());
            let added = self.session.txn.load(loading, rows).await;
            self.blame_if_failed(&loading.sorter.load, added).await?;
        }
        Ok(())
    }

    /// Begins it if need be, with the key `first`.
    pub(super) async fn loading<'a>(
        &mut self,
        Loads { all: loads, frees_values, fills, .. }: &'a mut Loads,
        writing: &Writing,
        (index, replaces): (Option<usize>, bool),
        first: &Key,
    ) -> Result<&'a mut Loading> {
        let (table, storage) = (&writing.stored.table, writing.storage(index));
        let is_wanted =
            |own: &Loading| (own.sorter.load.table, own.sorter.load.replaces) == (storage.id, replaces);
        if let Some(position) = loads.iter().position(is_wanted) {
            return Ok(&mut loads[position]);
        }
        let kind =
            LoadKind { replaces, ..self.load_kind(table, index.map(|position| &table.indexes[position])) };
        frees_values.extend(
            index.filter(|&position| replaces && table.indexes[position].is_unique()).map(|_| storage.id),
        );
        if let Some(unique) = index.filter(|_| replaces).and_then(|at| published_unique(table, at)) {
            self.session.txn.note_values_freed_by_load(unique);
        }
        if index.is_none() && !replaces {
            *fills = Some(storage.id);
        }
        let load = Load::new(&self.session.node.engine.storage, kind);
        let rivalry =
            index.is_none().then(|| Rivalry { gate: Loads::gate(&table.name), anchor: first.clone() });
        let loading = self.session.txn.begin_load(load, storage, rivalry).await?;
        Ok(loads.push_mut(loading))
    }

    pub async fn finish_loads(
        &mut self,
        Loads { all: mut loads, frees_values, fills, .. }: Loads,
    ) -> Result<()> {
        // Keys are freed first, so that rows may trade places.
        loads.sort_by_key(|loading| !loading.sorter.load.replaces);
        for loading in loads {
            let (load, finished) = (loading.sorter.load.clone(), self.session.txn.finish_load(loading).await);
            self.blame_if_failed(&load, finished).await?;
            // Nobody can have heard of a lone statement before its commit has leased them.
            if load.replaces && frees_values.contains(&load.table) && !self.attempt.alone {
                self.session.txn.lease_freed_values(load.table).await?;
            }
        }
        fills.into_iter().for_each(|table| self.session.txn.note_loaded_keys(table));
        Ok(())
    }

    async fn blame_if_failed(&mut self, load: &Load, outcome: Result<()>) -> Result<()> {
        if outcome.is_err() {
            self.attempt.failed_row = load.culprit().await.unwrap_or_default();
        }
        outcome
    }
}
