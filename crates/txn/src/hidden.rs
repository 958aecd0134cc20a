//! Hides a statement's writes from its own reads, for one that has several. Leases still bring the latest rows.

use std::collections::BTreeSet;

use lg_types::{HashMap, HashSet, Key, Result, TableId};

use crate::load::find_among;
use crate::{Session, Unsaved};

/// What a transaction had written to one table at some time. The default is its start.
#[derive(Default, PartialEq)]
pub struct WritesSoFar {
    buffered: Unsaved,
    loads: usize,
}

impl WritesSoFar {
    pub fn is_empty(&self) -> bool {
        self.buffered.is_empty() && self.loads == 0
    }
}

/// What a transaction had written to all its tables at some time.
#[derive(Clone)]
pub struct AllWrites {
    buffered: Box<HashMap<TableId, Unsaved>>,
    /// The table of each load.
    loaded: Vec<TableId>,
}

impl AllWrites {
    /// Those that were buffered.
    pub fn of(&self, table: TableId) -> Unsaved {
        self.buffered.get(&table).cloned().unwrap_or_default()
    }
}

impl Session {
    /// Starts or stops hiding the writes that follow. A rollback stops it too.
    pub fn hide_writes(&mut self, hides: bool) {
        self.frame.visible = hides.then(|| self.all_writes().buffered);
    }

    pub fn all_writes(&self) -> AllWrites {
        let tables = || self.txn.tables.iter();
        AllWrites {
            buffered: Box::new(tables().map(|(id, own)| (*id, own.writes.clone())).collect()),
            loaded: tables().flat_map(|(id, own)| own.loads.iter().map(|_| *id)).collect(),
        }
    }

    pub fn has_loaded_since(&self, table: TableId, earlier: &AllWrites) -> bool {
        self.staged(table).len() > earlier.loaded.iter().filter(|own| **own == table).count()
    }

    /// As if it had begun to hide writes at `earlier`. A load cannot be hidden, so with any it does nothing.
    pub fn hide_writes_since(&mut self, earlier: AllWrites) {
        if !self.has_loads() {
            self.show_only(earlier);
        }
    }

    /// Hides the writes that were buffered after `earlier`.
    pub fn show_only(&mut self, earlier: AllWrites) {
        self.frame.visible = Some(earlier.buffered);
    }

    pub fn hides_writes(&self) -> bool {
        self.frame.visible.is_some()
    }

    /// Those of [`Session::unsaved_writes`] that reads show.
    pub fn visible_writes(&self, table: TableId) -> Unsaved {
        match &self.frame.visible {
            Some(visible) => visible.get(&table).cloned().unwrap_or_default(),
            None => self.unsaved_writes(table),
        }
    }

    pub fn has_hidden_write(&self, table: TableId, key: &Key) -> bool {
        self.hides_writes() && self.has_buffered_since(table, key, &self.visible_writes(table))
    }

    pub fn writes_so_far(&self, table: TableId) -> WritesSoFar {
        WritesSoFar { buffered: self.unsaved_writes(table), loads: self.staged(table).len() }
    }

    /// Those of `keys` that it has written since `earlier`, by a load or otherwise.
    pub async fn written_since(
        &self,
        table: TableId,
        keys: impl Iterator<Item = Key>,
        earlier: &WritesSoFar,
    ) -> Result<HashSet<Key>> {
        let later = self.staged(table).get(earlier.loads..).unwrap_or_default();
        let (loaded, mut rest) = find_among(later, BTreeSet::from_iter(keys).into_iter().collect()).await?;
        rest.retain(|key| self.has_buffered_since(table, key, &earlier.buffered));
        Ok(loaded.into_iter().map(|(key, _)| key).chain(rest).collect())
    }

    fn has_buffered_since(&self, table: TableId, key: &Key, earlier: &Unsaved) -> bool {
        // A write may leave the same values. `earlier` keeps its rows alive, so no later one has their address.
        let address = |writes: &Unsaved| writes.get(key).map(|row| row.as_ref().map(|row| row.0.as_ptr()));
        address(&self.unsaved_writes(table)) != address(earlier)
    }
}
