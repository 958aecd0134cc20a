//! Rows that were fetched for reads which had yet to run: by an acquire's grant, or for a whole pipeline at once.
//!
//! Such a read had arrived before the request left for its owner. So it may be answered as of then, with that answer's
//! authority. No later statement may.

use lg_txn::Table;
use lg_types::Key;
use lg_value::Row;

#[derive(Default)]
pub struct Granted {
    /// The statement after the running one has arrived.
    pub is_followed: bool,
    /// The last of `rows` is the running statement's.
    has_current: bool,
    /// One place for each statement, from the last to the next.
    rows: Vec<Option<Fetched>>,
}

/// A key with its row, or the absence of one.
type Fetched = (Table, Key, Option<Row>);

impl Granted {
    /// For the very next statements, in their order.
    pub fn keep(&mut self, rows: impl DoubleEndedIterator<Item = Fetched>) {
        (self.rows, self.has_current) = (rows.rev().map(Some).collect(), false);
    }

    /// Nothing is to be fetched for so many statements.
    pub fn pass_over(&mut self, count: usize) {
        (self.rows, self.has_current) = (vec![None; count], false);
    }

    pub fn covers_next(&self) -> bool {
        self.rows.len() > usize::from(self.has_current)
    }

    /// Call before each statement.
    pub fn advance(&mut self, is_followed: bool) {
        // One that has left its row was planned anew, and may have shown later writes than the others would.
        if self.has_current && self.rows.pop().flatten().is_some() {
            self.rows.clear();
        }
        (self.is_followed, self.has_current) = (is_followed, !self.rows.is_empty());
    }

    /// The key's row or its absence, if that was fetched for the running statement.
    pub fn take(&mut self, table: Table, key: &Key) -> Option<Option<Row>> {
        let fetched = self.rows.last_mut().filter(|_| self.has_current)?;
        fetched.take_if(|own| (own.0, &own.1) == (table, key)).map(|(.., row)| row)
    }
}
