//! Finds the writes of a transaction that get a [`Remark`].

use lg_types::{HashMap, HashSet, Key, Result, TableId};
use lg_value::{Remark, Row, Value};

use crate::Session;
use crate::session::{Transaction, Undo};

/// A unique index of a table.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct UniqueIndex {
    pub table: TableId,
    pub id: TableId,
    /// The column of an entry that has its row's key.
    pub row_key: usize,
}

#[derive(Default)]
pub(crate) struct Remarks {
    /// The row that a key's last deletion has replaced, if that was buffered or readers need it.
    pub transient: HashMap<(TableId, Key), Row>,
    /// Keys that may have been deleted before they were inserted.
    pub refilled: HashSet<(TableId, Key)>,
    /// The tables from which a load has deleted. A savepoint leaves these, since their other keys had no rows anyway.
    emptied: HashSet<TableId>,
    /// A savepoint leaves these, since a needless [`Remark::TakesValue`] does no harm.
    freed: HashMap<UniqueIndex, Freed>,
}

#[derive(Default)]
struct Freed {
    /// Each entry, with the key of the row that had it, unless several have.
    entries: HashMap<Key, Option<Key>>,
    /// A load has freed entries too, and any may be among those.
    by_load: bool,
}

impl Session {
    /// Call before deleting a row of a table that has a feed.
    pub fn note_deletion(&mut self, table: TableId, key: &Key) -> Result<()> {
        match self.txn.tables.get(&table).and_then(|own| own.writes.get(key)).cloned() {
            Some(Some(row)) => self.note_deleted_row(table, key, row),
            _ => Ok(()),
        }
    }

    /// Its deletion will carry it.
    pub fn note_deleted_row(&mut self, table: TableId, key: &Key, row: Row) -> Result<()> {
        let txn = &mut self.txn;
        txn.grow(key.len() + row.0.len())?;
        let before = txn.remarks.get_or_insert_default().transient.insert((table, key.clone()), row);
        txn.undo.iter_mut().for_each(|undo| undo.push(Undo::Transient(table, key.clone(), before.clone())));
        Ok(())
    }

    /// Call before inserting a row, if readers must not take that for an update.
    pub fn note_refill(&mut self, table: TableId, key: &Key) -> Result<()> {
        let txn = &mut self.txn;
        let is_deleted = txn.tables.get(&table).is_some_and(|own| own.writes.get(key) == Some(&None));
        if (is_deleted || txn.remarks.as_ref().is_some_and(|own| own.emptied.contains(&table)))
            && txn.remarks.get_or_insert_default().refilled.insert((table, key.clone()))
        {
            txn.undo.iter_mut().for_each(|undo| undo.push(Undo::Refill(table, key.clone())));
            txn.grow(key.len())?;
        }
        Ok(())
    }

    pub fn note_deletions_by_load(&mut self, table: TableId) {
        self.txn.remarks.get_or_insert_default().emptied.insert(table);
    }

    /// The row with the key `row` gives up this entry.
    pub fn note_freed_value(&mut self, index: UniqueIndex, entry: &Key, row: &Key) -> Result<()> {
        let had = self.freed(index).entries.entry(entry.clone()).or_insert_with(|| Some(row.clone()));
        had.take_if(|own| own != row);
        self.txn.grow(entry.len() + row.len())
    }

    pub fn note_values_freed_by_load(&mut self, index: UniqueIndex) {
        self.freed(index).by_load = true;
    }

    /// If so, no later row of the table may be loaded, since a load has no remarks.
    pub fn has_freed_by_load(&self, table: TableId) -> bool {
        self.txn.remarks.as_ref().is_some_and(|own| {
            own.emptied.contains(&table)
                || own.freed.iter().any(|(index, freed)| index.table == table && freed.by_load)
        })
    }

    fn freed(&mut self, index: UniqueIndex) -> &mut Freed {
        self.txn.remarks.get_or_insert_default().freed.entry(index).or_default()
    }
}

impl Transaction {
    /// Afterwards its writes are only fit to be sent.
    pub(crate) fn add_remarks(&mut self) -> Result<()> {
        let Some(remarks) = self.remarks.take() else { return Ok(()) };
        for (table, key) in &remarks.refilled {
            if let Some(own) = self.tables.get_mut(table)
                && let Some(Some(row)) = own.writes.get(key)
            {
                let row = Remark::Refills.on(row);
                own.writes.insert(key.clone(), Some(row));
            }
        }
        for (index, freed) in &remarks.freed {
            let Some(entries) = self.tables.get(&index.id).map(|own| own.writes.clone()) else { continue };
            for (entry, stored) in entries.iter().filter_map(|(key, row)| Some((key, row.as_ref()?))) {
                let giver = freed.entries.get(entry);
                if (freed.by_load || giver.is_some())
                    && let Some(Value::Bytes(taker)) = stored.get(index.row_key)?
                    && let taker = Key::from(&taker[..])
                    && (freed.by_load || giver != Some(&Some(taker.clone())))
                    && let Some(own) = self.tables.get_mut(&index.table)
                    && let Some(written @ Some(row)) = own.writes.get(&taker)
                    && Remark::of(written).is_none()
                {
                    let row = Remark::TakesValue.on(row);
                    own.writes.insert(taker, Some(row));
                }
            }
        }
        for ((table, key), row) in remarks.transient {
            if let Some(own) = self.tables.get_mut(&table).filter(|own| own.writes.get(&key) == Some(&None)) {
                let row = if remarks.refilled.contains(&(table, key.clone())) {
                    Remark::Refills.on(&row)
                } else {
                    row
                };
                own.writes.insert(key, Some(Remark::Transient.on(&row)));
            }
        }
        Ok(())
    }
}
