//! The operators that lease and write rows. Only a session runs them, so they never travel.

use std::sync::Arc;

use lg_catalog::{Event, Table};
use lg_syntax::ast::IfTaken;
use lg_types::Mode;
use lg_value::{Constraint, Expr, Update};

use super::{BoundIndex, Column};

#[derive(Clone, Copy, Debug)]
pub struct RowLock {
    pub mode: Mode,
    pub if_taken: IfTaken,
    /// The query has `ORDER BY`, which clients rely on to keep clear of deadlocks.
    pub is_ordered: bool,
}

impl RowLock {
    pub const TO_WRITE: RowLock =
        RowLock { mode: Mode::Exclusive, if_taken: IfTaken::Wait, is_ordered: false };

    /// Only rows that a foreign key may refer to have their keys shared.
    pub fn to_delete(table: &Table, catalog: &lg_catalog::Catalog) -> RowLock {
        RowLock {
            mode: if catalog.is_referenced(table) { Mode::Total } else { Mode::Exclusive },
            ..RowLock::TO_WRITE
        }
    }

    /// Whether its rows must be leased in the order that they come in.
    pub fn keeps_order(self) -> bool {
        self.is_ordered && self.if_taken == IfTaken::Wait
    }
}

/// A scan whose rows are leased. Above the lock, its columns hold each row's latest values.
#[derive(Clone, Debug)]
pub struct Locked {
    /// Any one of the scan's columns.
    pub scan: Expr,
    pub lock: RowLock,
}

#[derive(Clone, Debug)]
pub struct Write {
    pub table: Arc<Table>,
    pub action: Action,
    /// Those that it could break, over the positions of the new row.
    pub constraints: Vec<Constraint>,
    /// The generated columns that it writes, likewise. `action` gives each NULL.
    pub generated: Vec<(usize, Expr)>,
    /// All of the table's.
    pub indexes: Vec<Arc<BoundIndex>>,
    pub triggers: Option<Arc<super::Triggers>>,
}

#[derive(Clone, Debug)]
pub enum Action {
    Insert {
        /// Each row of the input yields one row for each of these, which have an expression for every position.
        rows: Vec<Vec<Expr>>,
        on_conflict: Option<OnConflict>,
        /// The row that was written, with its columns' positions in the table.
        columns: Vec<(Column, usize)>,
    },
    /// Its input is a lock. Above it, the locked scan's columns hold the new row.
    Update(Vec<(usize, Expr)>),
    /// Its input is a lock.
    Delete,
    /// Each row of the input has a row of the `target` or NULLs, and takes the step whose place is its `choice`. Above
    /// it, the target's columns hold the new row.
    Merge { target: Vec<(Column, usize)>, lock: RowLock, choice: Expr, steps: Vec<MergeStep> },
}

#[derive(Clone, Debug)]
pub struct MergeStep {
    /// Then it sets every column.
    pub inserts: bool,
    /// `None` deletes.
    pub set: Option<Vec<(usize, Expr)>>,
}

impl MergeStep {
    pub fn event(&self) -> Event {
        match self.set {
            _ if self.inserts => Event::Insert,
            Some(_) => Event::Update,
            None => Event::Delete,
        }
    }
}

#[derive(Clone, Debug)]
pub struct OnConflict {
    /// Positions of unique indexes. `None` is the primary key.
    pub arbiters: Vec<Option<usize>>,
    /// Over the positions of the existing row, followed by those of `excluded`. `None` does nothing.
    pub update: Option<Update>,
}
