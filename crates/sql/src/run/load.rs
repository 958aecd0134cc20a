//! Sends the rows of a large `COPY` or `INSERT`, and their index entries, down the bulk path (docs/loading.md).

use std::sync::Arc;

use lg_catalog::{Index, Table};
use lg_rows::{Load, LoadKind};
use lg_txn::{Loading, Rivalry};
use lg_types::{Error, Key, Result};
use lg_value::{Row, Value, key};

use super::write::{Changes, duplicate};
use super::{Values, index};
use crate::driver::Executor;
use crate::program::Writing;
use crate::store::Section;

/// From either size on, an insert is a load. Index entries count as rows.
const LOAD_BYTES: usize = 16 << 20;
const LOAD_ROWS: usize = 100_000;

/// A table's load, and then one for each index. It is empty until the first rows come.
#[derive(Default)]
pub struct Loads(Vec<Loading>);

impl Loads {
    pub fn gate(table: &str) -> Key {
        key::encode(&[Value::Int(Section::Gates as i64), Value::Text(table.into())])
    }

    pub fn is_due(table: &Table, rows: &[Values], bytes: usize) -> bool {
        bytes >= LOAD_BYTES || rows.len() * (1 + table.indexes.len()) >= LOAD_ROWS
    }
}

impl Executor<'_> {
    /// For `table`, or else one of its indexes.
    pub fn load_kind(&mut self, table: &Table, of: Option<&Index>) -> LoadKind {
        let (id, name) = of.map_or((table.id, &table.name), |index| (index.id, &index.name));
        let (is_shown, context) = (self.may_show_rows(table), self.session.context());
        let (layout, table, of) = (index::layout_of(table, of), table.clone(), of.cloned());
        let duplicate = move |row: &Row| {
            let mut error: Error =
                duplicate(&table, of.as_ref(), row, &context).unwrap_or_else(|error| error);
            error.detail.take_if(|_| !is_shown);
            error
        };
        LoadKind { table: id, name: name.clone(), layout: Arc::new(layout), duplicate: Arc::new(duplicate) }
    }

    fn new_load(&mut self, table: &Table, of: Option<&Index>) -> Arc<Load> {
        Load::new(&self.session.node.engine.storage.clone(), self.load_kind(table, of))
    }

    async fn begin_loads(&mut self, writing: &Writing, anchor: Key) -> Result<Loads> {
        let table = &writing.stored.table;
        let (load, rivalry) =
            (self.new_load(table, None), Some(Rivalry { gate: Loads::gate(&table.name), anchor }));
        let mut loads = vec![self.session.txn.begin_load(load, writing.stored.storage(), rivalry).await?];
        for index in &table.indexes {
            let load = self.new_load(table, Some(index));
            loads.push(self.session.txn.begin_load(load, index::storage(index), None).await?);
        }
        Ok(Loads(loads))
    }

    /// `changes` only insert. It leaves those for keys that the transaction has written before.
    pub(super) async fn load(
        &mut self,
        loads: &mut Loads,
        writing: &Writing,
        changes: &mut Changes,
    ) -> Result<()> {
        if loads.0.is_empty()
            && let Some((first, ..)) = changes.moves.first().and_then(|moves| moves.filled.first())
        {
            *loads = self.begin_loads(writing, first.clone()).await?;
        }
        for moves in &mut changes.moves {
            let (txn, storage) = (&self.session.txn, writing.storage(moves.index).id);
            let new = moves.filled.extract_if(.., |(key, ..)| !txn.has_written(storage, key));
            let rows = Vec::from_iter(new.map(|(key, row, _)| (key, row)));
            self.note_written(rows.len());
            self.session.txn.load(&mut loads.0[moves.index.map_or(0, |position| 1 + position)], rows).await?;
        }
        changes.moves.retain(|moves| !moves.filled.is_empty());
        Ok(())
    }

    pub async fn finish_loads(&mut self, Loads(loads): Loads) -> Result<()> {
        for loading in loads {
            self.session.txn.finish_load(loading).await?;
        }
        Ok(())
    }
}
