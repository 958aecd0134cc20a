//! What a write owes to the readers of a table's changes (docs/replication.md).

use lg_catalog::{Operation, Publication, Table};
use lg_txn::UniqueIndex;
use lg_types::{Key, Result, error};
use lg_value::{Remark, Row};

use super::Edit;
use crate::driver::Executor;
use crate::program::{Modify, Stored};

/// The index at `position`, if a subscriber must get its values in order.
pub(super) fn published_unique(table: &Table, position: usize) -> Option<UniqueIndex> {
    let index =
        table.indexes.get(position).filter(|own| !table.publications.is_empty() && own.is_unique())?;
    Some(UniqueIndex { table: table.id, id: index.id, row_key: index.keys.len() + 1 })
}

impl Modify {
    /// Whether a published unique value may pass from row to row, or a key with a spelling of its own may go. Only a buffered write can say so.
    pub(super) fn may_move_published_values(&self) -> bool {
        let table = &self.writing.stored.table;
        let is_set = |column: &usize| {
            self.sets(column)
                || table.columns[*column].generated.is_some()
                || self.writing.triggers.as_ref().is_some_and(|own| own.may_change_rows())
        };
        if table.publishes_deleted_rows()
            && (self.merge.is_some() || self.set.is_none() || table.key.iter().any(is_set))
        {
            return true;
        }
        self.writing.indexes.iter().enumerate().any(|(position, index)| {
            published_unique(table, position).is_some()
                && (self.merge.is_some()
                    || self.set.is_some() && index.columns_read.iter().chain(&table.key).any(is_set))
        })
    }
}

impl Executor<'_> {
    pub(super) fn note_deletion(&mut self, table: &Table, key: &Key) -> Result<()> {
        match table.feed.is_some() && self.session.node.host.active_version() >= Publication::SINCE {
            true => self.session.txn.note_deletion(table.id, key),
            false => Ok(()),
        }
    }

    pub(super) fn note_deleted_rows(&mut self, stored: &Stored, edits: &[Edit]) -> Result<()> {
        for Edit { old, new } in edits.iter().take_while(|_| stored.table.publishes_deleted_rows()) {
            if let Some((key, row)) = old
                && new.as_ref().is_none_or(|new| stored.layout.key_of(new) != *key)
            {
                self.session.txn.note_deleted_row(stored.table.id, key, Row::encode(row))?;
            }
        }
        Ok(())
    }

    /// Whether some publication would get wrong a deletion and an insert of one key that come as an update.
    fn tells_refills(&self, table: &Table) -> bool {
        let writes = [Operation::Insert, Operation::Update, Operation::Delete];
        let draft = self.session.transaction.draft.as_ref();
        !table.publications.is_empty()
            && self.session.node.host.active_version() >= Remark::REFILLS_SINCE
            && ((self.session.catalog().publications_of(table))
                .any(|(own, _)| !writes.iter().all(|write| own.operations.contains(write)))
                || draft.is_some_and(|own| own.steps_of(table.oid, &self.session.txn).drop_column_of(table)))
    }

    pub(super) fn note_inserts<'a>(
        &mut self,
        table: &Table,
        mut keys: impl Iterator<Item = &'a Key>,
    ) -> Result<()> {
        match self.tells_refills(table) {
            true => keys.try_for_each(|key| self.session.txn.note_refill(table.id, key)),
            false => Ok(()),
        }
    }

    /// A later insert of one of those keys may need a remark.
    pub(super) fn note_deletions_by_load(&mut self, table: &Table) {
        if self.tells_refills(table)
            || (0..table.indexes.len()).any(|at| published_unique(table, at).is_some())
        {
            self.session.txn.note_deletions_by_load(table.id);
        }
    }

    /// A subscriber finds the row of an update or a deletion by its primary key.
    pub(super) fn check_replica_identity(&self, table: &Table, edits: &[Edit]) -> Result<()> {
        if table.has_replica_identity() {
            return Ok(());
        }
        let catalog = self.session.catalog();
        for edit in edits.iter().filter(|edit| edit.old.is_some()) {
            let (operation, verb) = match edit.new {
                Some(_) => (Operation::Update, "update"),
                None => (Operation::Delete, "delete from"),
            };
            if catalog.publications_of(table).any(|(own, _)| own.operations.contains(&operation)) {
                return Err(error!(
                    NOT_IN_PREREQUISITE_STATE,
                    "cannot {verb} table \"{}\" because it does not have a replica identity and publishes {}s",
                    table.name,
                    operation.name()
                )
                .with_detail("Give it a primary key that has no generated column."));
            }
        }
        Ok(())
    }
}
