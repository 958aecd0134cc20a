//! What a transaction does to a table that keeps its changes, where the definition at its commit does not show that.

use lg_catalog::{Catalog, Entry, Oid, Operation, Shape, Table};
use lg_txn::WritesSoFar;
use lg_types::TableId;

use super::{Draft, Editor};
use crate::feed::{Note, Written};

pub struct Step {
    table: Oid,
    action: Action,
}

enum Action {
    /// The table leaves this shape, in whose storage it has these writes.
    Reshape(Box<Shape>, WritesSoFar),
    Move {
        from: TableId,
        to: TableId,
        by: Mover,
    },
    /// One of its publications gets another name, or other operations.
    Republish,
    /// It leaves a publication that it has joined in this transaction.
    Withdraw,
    /// From an archive, while no slot could read it.
    Restore,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mover {
    Truncation,
    /// Its rows are saved ahead of the commit.
    Fill,
    /// Its rows are among the transaction's own.
    Writes,
}

impl Editor<'_> {
    fn note_step(&mut self, table: &Table, action: Action) {
        if let Some(draft) = self.session.transaction.draft.as_mut() {
            draft.steps.push(Step { table: table.oid, action });
        }
    }

    fn note_reshape(&mut self, table: &Table, shape: Shape) {
        self.note_step(table, Action::Reshape(shape.into(), self.session.txn.writes_so_far(table.id)));
    }

    /// Call before its edits become the draft's.
    pub(super) fn note_new_shapes(&mut self) {
        let Some(draft) = &self.session.transaction.draft else { return };
        let (before, after, mut left) = (draft.current.clone(), &self.catalog, Vec::new());
        for edit in before.edits(after) {
            if let [Some(old), Some(new)] = [edit.old, edit.new].map(|own| own.and_then(Entry::table))
                && !old.publications.is_empty()
                && old.id == new.id
                && let steps = draft.steps_of(old.oid, &self.session.txn)
                && (steps.has_written(old.id) || steps.lead_to(old.id))
                && let shape = old.shape(&before)
                && shape != (Shape { since: shape.since, ..new.shape(after) })
            {
                left.push((old.clone(), shape));
            }
        }
        left.into_iter().for_each(|(table, shape)| self.note_reshape(&table, shape));
    }

    pub(super) fn note_move(&mut self, old: &Table, new: &Table, by: Mover) {
        if new.feed.is_some() {
            // This statement may have changed its columns already.
            let written = self.before.entry(old.oid).and_then(Entry::table).filter(|own| own.id == old.id);
            self.note_reshape(
                old,
                written.map_or_else(|| old.shape(&self.catalog), |own| own.shape(&self.before)),
            );
            self.note_step(old, Action::Move { from: old.id, to: new.id, by });
        }
    }

    pub(super) fn note_republished(&mut self, table: &Table) {
        self.note_step(table, Action::Republish);
    }

    pub(super) fn note_withdrawn(&mut self, table: &Table) {
        self.note_step(table, Action::Withdraw);
    }

    pub(super) fn note_restored(&mut self, table: &Table) {
        self.note_step(table, Action::Restore);
    }
}

/// The steps of one table, in order.
pub struct Steps<'a> {
    /// As it was before the transaction.
    old: Option<&'a Table>,
    /// That which it has now.
    storage: Option<TableId>,
    all: Vec<&'a Action>,
    txn: &'a lg_txn::Session,
}

impl Draft {
    pub fn steps_of<'a>(&'a self, table: Oid, txn: &'a lg_txn::Session) -> Steps<'a> {
        let all = self.steps.iter().filter(|own| own.table == table).map(|own| &own.action).collect();
        let [old, new] = [&self.base, &self.current].map(|own| own.entry(table).and_then(Entry::table));
        Steps { old: old.map(|own| &**own), storage: new.map(|own| own.id), all, txn }
    }
}

impl Steps<'_> {
    fn has_written(&self, storage: TableId) -> bool {
        !self.txn.writes_so_far(storage).is_empty()
    }

    /// Each with the storage that it leaves, and that which it enters.
    fn moves(&self) -> impl DoubleEndedIterator<Item = (Mover, [TableId; 2])> {
        self.all.iter().filter_map(|own| match **own {
            Action::Move { from, to, by } => Some((by, [from, to])),
            _ => None,
        })
    }

    fn has_move(&self, mover: Mover) -> bool {
        self.moves().any(|(by, _)| by == mover)
    }

    /// If so, that storage has kept its changes from the start.
    pub(super) fn lead_to(&self, storage: TableId) -> bool {
        self.moves().next_back().is_some_and(|(_, [_, to])| to == storage)
    }

    pub fn republish(&self) -> bool {
        self.all.iter().any(|own| matches!(own, Action::Republish))
    }

    pub fn withdraw(&self) -> bool {
        self.all.iter().any(|own| matches!(own, Action::Withdraw))
    }

    /// Whether `table` has lost a column since one of the transaction's writes.
    pub fn drop_column_of(&self, table: &Table) -> bool {
        let has_more = |shape: &Shape| {
            shape
                .columns
                .iter()
                .zip(&table.columns)
                .any(|(then, now)| !then.hidden && now.hidden && !now.is_row_id())
        };
        self.all.iter().any(
            |own| matches!(own, Action::Reshape(shape, _) if shape.storage == table.id && has_more(shape)),
        )
    }

    /// Whether the transaction has written to the table, or has truncated it.
    pub fn change_rows(&self) -> bool {
        let moved = self.moves().flat_map(|(_, both)| both);
        let mut storage = self.old.map(|own| own.id).into_iter().chain(moved).chain(self.storage);
        self.has_move(Mover::Truncation) || storage.any(|id| self.has_written(id))
    }

    /// `None` if something was renamed between the writes to `storage`.
    /// `present` is the shape that it has now, if it is still in use.
    fn shape_of_writes(&self, storage: TableId, present: Option<Shape>) -> Option<Written> {
        let reshapes = self.all.iter().filter_map(|action| match action {
            Action::Reshape(shape, writes) if shape.storage == storage => Some((&**shape, writes)),
            _ => None,
        });
        let writes = self.txn.writes_so_far(storage);
        let mut written = Vec::from_iter(reshapes.chain(present.as_ref().map(|shape| (shape, &writes))));
        written.dedup_by_key(|(_, writes)| *writes);
        let (mut last, mut dropped) = (written.pop()?.0.clone(), Vec::new());
        for (shape, writes) in written.into_iter().rev() {
            if (&shape.schema, &shape.name) != (&last.schema, &last.name) {
                return None;
            }
            // A truncation or a copy needs only the table's name.
            for (at, column) in
                shape.columns.iter().enumerate().filter(|(_, own)| !own.hidden && !writes.is_empty())
            {
                if last.columns[at].hidden {
                    last.columns[at] = column.clone();
                    dropped.push(at);
                } else if last.columns[at].name != column.name {
                    return None;
                }
            }
        }
        Some(Written { shape: last, dropped })
    }

    /// For the storage that the table had before the transaction, if it has left writes there.
    fn shape_of_earlier_writes(&self) -> Option<Written> {
        let storage = self.old?.id;
        self.shape_of_writes(storage, None)
            .filter(|_| self.has_written(storage) && self.moves().next().is_some())
    }

    /// What a slot that sends only these operations would get wrong, if anything.
    pub fn unsendable(
        &self,
        catalog: &Catalog,
        new: &Table,
        sends: impl Fn(Operation) -> bool,
    ) -> Option<&'static str> {
        let leaves_writes = |(_, [from, _]): (Mover, [TableId; 2])| {
            self.has_written(from)
                && self.shape_of_earlier_writes().is_none_or(|own| own.shape.storage != from)
        };
        if self.all.is_empty() {
            None
        } else if self.all.iter().any(|own| matches!(own, Action::Restore)) {
            sends(Operation::Insert).then_some("The slot was made during the restore. Run that again.")
        } else if self.shape_of_writes(new.id, Some(new.shape(catalog))).is_none() {
            Some("They were made both before and after a change of name. Commit in between.")
        } else if self.has_move(Mover::Truncation) {
            let mut truncated = self.moves().rev().skip_while(|(by, _)| *by != Mover::Truncation);
            (!sends(Operation::Truncate) && truncated.any(leaves_writes))
                .then_some("A publication sends no truncations. Commit the earlier changes first.")
        } else if self.old.is_none() || sends(Operation::Truncate) && sends(Operation::Insert) {
            None
        } else if self.has_move(Mover::Writes) {
            Some(
                "A publication cannot send a copy. Alter the table in a transaction of its own, at READ COMMITTED.",
            )
        } else {
            self.moves()
                .any(leaves_writes)
                .then_some("A publication cannot send a copy. Commit the earlier changes first.")
        }
    }

    /// `present` is the shape of `new`.
    pub(super) fn note(&self, new: &Table, present: &Shape) -> Note {
        let (old, has_moved) = (self.old, self.lead_to(new.id));
        let is_unchecked = |own: &Table| !own.has_replica_identity() && self.has_written(own.id);
        Note {
            is_filled_ahead: old.is_none() && has_moved && self.has_move(Mover::Fill),
            joins: new.is_joining() && old.into_iter().chain([new]).any(is_unchecked),
            is_copy: old.is_some() && has_moved && !self.has_move(Mover::Truncation),
            ends_feeds: old.is_some_and(Table::has_feeds) && !new.has_feeds(),
            earlier: self.shape_of_earlier_writes().filter(|_| has_moved),
            shape: self.shape_of_writes(new.id, Some(present.clone())).filter(|own| own.shape != *present),
        }
    }
}
