//! Makes a statement that `LOCK TABLE` has overtaken start again.
//!
//! A write reads and draws from sequences before it asks for its leases. Whoever locks a table counts on its writers
//! doing both either before the lock or after it. So owners say when such a lock last ended, and the statement's first
//! grant in the table tells whether that was after it began. From then on its own lease keeps the lock out.

use lg_tablet::protocol::{Locked as Grant, table_was_locked};
use lg_types::{Result, TableId, Timestamp};

use crate::Session;

impl Session {
    /// The transaction has leased all of `table` for `LOCK TABLE`.
    pub fn note_table_lock(&mut self, table: TableId) {
        self.txn.footprint(table).locks_table = true;
    }

    /// The running statement relies on what it has read or drawn since `time`. Until this is `None` again, it fails
    /// with [`table_was_locked`] if it is overtaken. It keeps the leases that it was granted.
    pub fn rely_since(&mut self, time: Option<Timestamp>) {
        self.statement.relies_since = time;
    }

    /// Ask before `grant` is recorded, and fail only afterwards.
    pub(crate) fn check_not_overtaken(&self, table: TableId, grant: &Grant) -> Result<()> {
        let is_first =
            || self.txn.tables.get(&table).is_none_or(|own| own.keys.is_empty() && own.ranges.is_empty());
        let is_late = self.statement.relies_since.is_some_and(|since| grant.table_unlocked > since);
        if is_late && is_first() { Err(table_was_locked()) } else { Ok(()) }
    }
}
