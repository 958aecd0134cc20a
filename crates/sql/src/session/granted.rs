//! Lets an acquire bring its row, for a read that is sent along with it.
//!
//! That read had arrived before the acquire left for its owner. So it may be answered as of the grant, with the
//! grant's authority. No later statement may.

use lg_txn::Table;
use lg_types::Key;
use lg_value::Row;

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

    /// The key's row or its absence, if the last grant brought that.
    pub fn take(&mut self, table: Table, key: &Key) -> Option<Option<Row>> {
        self.row.take().filter(|kept| (kept.table, &kept.key) == (table, key)).map(|kept| kept.row)
    }
}
