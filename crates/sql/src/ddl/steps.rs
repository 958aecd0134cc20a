//! What a transaction does to a table that keeps its changes, where the definition at its commit does not show that.

use lg_catalog::{Column, Oid, Operation, Table};
use lg_types::TableId;

use super::{Draft, Editor};
use crate::feed::Note;

pub struct Step {
    table: Oid,
    /// The table's, before the step.
    storage: TableId,
    action: Action,
}

enum Action {
    /// With `is_saved_shape`, all writes to the storage that it leaves have the shape from before the transaction.
    Move { to: TableId, by: Mover, is_saved_shape: bool },
    /// It follows writes.
    DropColumn(usize, Box<Column>),
    /// From an archive, by commits that no slot can send as one.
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
            draft.steps.push(Step { table: table.oid, storage: table.id, action });
        }
    }

    pub(super) fn note_move(&mut self, old: &Table, new: &Table, by: Mover) {
        let Some(base) = self.base.as_ref().filter(|_| new.feed.is_some()) else { return };
        let saved = base.entry(old.oid).and_then(|own| own.table()).map(|own| own.shape(base));
        let is_saved_shape = saved.is_some_and(|saved| {
            let shape = old.shape(&self.catalog);
            saved.storage == shape.storage && saved.columns == shape.columns
        });
        self.note_step(old, Action::Move { to: new.id, by, is_saved_shape });
    }

    /// Call while it still has its name.
    pub(super) fn note_dropped_column(&mut self, table: &Table, position: usize) {
        if table.feed.is_some() && has_written(&self.session.txn, table.id) {
            self.note_step(table, Action::DropColumn(position, table.columns[position].in_shape().into()));
        }
    }

    pub(super) fn note_restored(&mut self, table: &Table) {
        self.note_step(table, Action::Restore);
    }
}

fn has_written(txn: &lg_txn::Session, storage: TableId) -> bool {
    !txn.writes_so_far(storage).is_empty()
}

/// The steps of one table, in order.
pub struct Steps<'a> {
    all: Vec<&'a Step>,
    txn: &'a lg_txn::Session,
}

struct Move {
    by: Mover,
    to: TableId,
    /// The storage that it leaves has writes, and if so, whether a slot can read them.
    leaves_writes: Option<bool>,
}

impl Draft {
    pub fn steps_of<'a>(&'a self, table: Oid, txn: &'a lg_txn::Session) -> Steps<'a> {
        Steps { all: self.steps.iter().filter(|own| own.table == table).collect(), txn }
    }
}

impl Steps<'_> {
    fn moves(&self) -> impl DoubleEndedIterator<Item = Move> {
        self.all.iter().filter_map(|step| {
            let Action::Move { to, by, is_saved_shape } = step.action else { return None };
            Some(Move {
                by,
                to,
                leaves_writes: has_written(self.txn, step.storage).then_some(is_saved_shape),
            })
        })
    }

    fn has_move(&self, by: Mover) -> bool {
        self.moves().any(|own| own.by == by)
    }

    /// If so, that storage has kept its changes from the start.
    pub(super) fn lead_to(&self, storage: TableId) -> bool {
        self.moves().next_back().is_some_and(|last| last.to == storage)
    }

    /// Whether the transaction has written to the table, which began with `storage`, or has truncated it.
    pub fn change_rows(&self, storage: TableId) -> bool {
        self.has_move(Mover::Truncation)
            || self.moves().map(|own| own.to).chain([storage]).any(|id| has_written(self.txn, id))
    }

    /// What a slot that sends only these operations would get wrong, if anything.
    pub fn unsendable(&self, sends: impl Fn(Operation) -> bool) -> Option<&'static str> {
        let is_unread = |own: Move| own.leaves_writes == Some(false);
        if self.all.iter().any(|own| matches!(own.action, Action::Restore)) {
            sends(Operation::Insert)
                .then_some("Rows from an archive are not sent. Drop the slot, and copy again afterwards.")
        } else if self.has_move(Mover::Truncation) {
            let mut truncated = self.moves().rev().skip_while(|own| own.by != Mover::Truncation);
            (!sends(Operation::Truncate) && truncated.any(is_unread))
                .then_some("A publication sends no truncations. Commit the earlier changes first.")
        } else if sends(Operation::Truncate) && sends(Operation::Insert) {
            None
        } else if self.has_move(Mover::Writes) {
            Some(
                "A publication cannot send a copy. Alter the table in a transaction of its own, at READ COMMITTED.",
            )
        } else {
            self.moves()
                .any(is_unread)
                .then_some("A publication cannot send a copy. Commit the earlier changes first.")
        }
    }

    /// A new table's rows are then simply inserts.
    pub fn only_copy(&self) -> bool {
        self.all
            .iter()
            .all(|own| !matches!(own.action, Action::Restore | Action::Move { by: Mover::Truncation, .. }))
    }

    /// `old` is the table before the transaction.
    pub(super) fn note(&self, old: Option<&Table>, new: &Table) -> Note {
        let dropped = self.all.iter().filter_map(|step| match &step.action {
            Action::DropColumn(position, column) if step.storage == new.id => {
                Some((*position, (**column).clone()))
            }
            _ => None,
        });
        let has_moved = self.lead_to(new.id);
        Note {
            is_filled_ahead: old.is_none() && has_moved && self.has_move(Mover::Fill),
            joins: new.is_joining()
                && old
                    .into_iter()
                    .chain([new])
                    .any(|own| !own.has_replica_identity() && has_written(self.txn, own.id)),
            is_copy: old.is_some() && has_moved && !self.has_move(Mover::Truncation),
            has_earlier_writes: has_moved && self.moves().any(|own| own.leaves_writes == Some(true)),
            ends_feeds: old.is_some_and(Table::has_feeds) && !new.has_feeds(),
            dropped: dropped.collect(),
        }
    }
}
