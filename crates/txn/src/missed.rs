//! Keeps a write that was sent behind an acquire from passing as an ordinary one, if that acquire came to nothing.
//!
//! Whatever arrives before the answer has left may count on the lease. Later, only a write that releases says that it does.
//! The keys of an acquire that failed are kept with the connection's lost ones.

use lg_types::{Error, Key, Result, Span, TableId, error};

use crate::Session;
use crate::lost::Lost;

#[derive(Default)]
pub(crate) struct Missed {
    /// One failed before all its keys were known, so it may have been for any row.
    pub any_key: bool,
    /// The keys of tries that gave NULL. That is no error, so they can still be read.
    pub declined: Lost,
    /// None has succeeded since.
    pub was_last: bool,
}

pub(crate) fn sent_behind() -> Error {
    error!(LEASE_LOST, "this statement was sent behind an acquire, which failed")
}

impl Session {
    /// Whether writes are refused because an acquire failed.
    pub fn has_missed_leases(&self) -> bool {
        let Missed { any_key, declined, .. } = &self.attached.missed;
        *any_key || !declined.is_empty() || self.attached.lost.has_missed()
    }

    /// Call before writing a table's row.
    pub fn check_not_missed(&self, table: TableId, key: &Key) -> Result<()> {
        let Missed { any_key, declined, .. } = &self.attached.missed;
        if !any_key && declined.is_empty() || self.acts_under_lease(table, key) {
            return Ok(());
        }
        if *any_key { Err(sent_behind()) } else { declined.check(table, &[Span::Key(key.clone())]) }
    }

    /// Call before emptying or changing all of a table.
    pub fn check_none_missed(&self, table: TableId) -> Result<()> {
        let Missed { any_key, declined, .. } = &self.attached.missed;
        if *any_key || declined.has_keys_in(table) { Err(sent_behind()) } else { Ok(()) }
    }

    /// Call before a write releases all leases.
    pub(crate) fn check_has_any_to_release(&self) -> Result<()> {
        let has_none = self.attached.len() == 0 && self.attached.lost.tokens().is_empty();
        if has_none && self.attached.missed.was_last { Err(sent_behind()) } else { Ok(()) }
    }

    /// Whatever the client sends from now on, it can have seen the answers so far.
    pub fn client_has_heard(&mut self) {
        self.attached.lost.forget_missed();
        self.attached.missed = Missed { was_last: self.attached.missed.was_last, ..Missed::default() };
    }
}
