//! Hides a statement's writes from its own reads, for one that has several. Leases still bring the latest rows.

use lg_types::{Key, TableId};

use crate::{Session, Unsaved};

impl Session {
    /// Starts or stops hiding the writes that follow. A rollback stops it too.
    pub fn hide_writes(&mut self, hides: bool) {
        self.txn.visible = hides
            .then(|| Box::new(self.txn.tables.iter().map(|(id, own)| (*id, own.writes.clone())).collect()));
    }

    pub fn hides_writes(&self) -> bool {
        self.txn.visible.is_some()
    }

    /// Those of [`Session::unsaved_writes`] that reads show.
    pub fn visible_writes(&self, table: TableId) -> Unsaved {
        match &self.txn.visible {
            Some(visible) => visible.get(&table).cloned().unwrap_or_default(),
            None => self.unsaved_writes(table),
        }
    }

    pub fn has_hidden_write(&self, table: TableId, key: &Key) -> bool {
        self.hides_writes() && self.has_written_since(table, key, &self.visible_writes(table))
    }

    pub fn has_written_since(&self, table: TableId, key: &Key, earlier: &Unsaved) -> bool {
        // A write may leave the same values. `earlier` keeps its rows alive, so no later one has their address.
        let address = |writes: &Unsaved| writes.get(key).map(|row| row.as_ref().map(|row| row.0.as_ptr()));
        address(&self.unsaved_writes(table)) != address(earlier)
    }
}
