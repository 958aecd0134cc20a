//! Lets an acquire bring its row, for a read that is sent along with it.
//!
//! That read had arrived before the acquire left for its owner. So it may be answered as of the grant, with the
//! grant's authority. No later statement may.

use lg_txn::{Isolation, Table};
use lg_types::Key;
use lg_value::Row;

use super::Session;

#[derive(Default)]
pub struct Granted {
    /// The statement after the running one has arrived.
    pub is_followed: bool,
    row: Option<Box<GrantedRow>>,
}

struct GrantedRow {
    table: Table,
    key: Key,
    row: Option<Row>,
    is_next: bool,
}

impl Granted {
    pub fn keep(&mut self, table: Table, key: Key, row: Option<Row>) {
        self.row = Some(Box::new(GrantedRow { table, key, row, is_next: false }));
    }

    /// Call before each statement.
    pub fn advance(&mut self, is_followed: bool) {
        self.is_followed = is_followed;
        self.row.take_if(|kept| std::mem::replace(&mut kept.is_next, true));
    }
}

impl Session {
    pub fn row_from_grant(&mut self, table: Table, key: &Key) -> Option<Option<Row>> {
        let kept = self.granted.row.take()?;
        let fits = (kept.table, &kept.key) == (table, key)
            && self.transaction.isolation() == Isolation::ReadCommitted;
        fits.then(|| self.txn.read_from_grant(table, key)).map(|()| kept.row)
    }
}
