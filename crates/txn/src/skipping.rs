//! `SKIP LOCKED` passes over rows that others hold, but waits for a lock on their table.
//!
//! To most tablets that looks like a lease on all of their rows. So they only say that they have met one, and the
//! table's first tablet, where such locks line up, tells which it is.

use lg_tablet::protocol::{IsTableLocked, Locked as Grant, Wait};
use lg_types::{Key, Mode, Result, Span, Timestamp};

use crate::route::Route;
use crate::{Session, Table};

impl Session {
    /// For the `grants` of requests that skip. Any lease among them must have been recorded.
    pub(crate) fn may_have_met_table_lock<'a>(
        &self,
        table: Table,
        mut grants: impl Iterator<Item = &'a Grant>,
    ) -> bool {
        // A lock that waits for this connection must not be waited for.
        !self.may_be_awaited_in(table.id)
            && grants.any(|grant| grant.page.rest.is_some())
            && !self.leases.has_any_in(table.id)
            && self.gateway.host.active_version() >= IsTableLocked::SINCE
    }

    /// Returns whether there has been such a lock after `since`. It is gone by then.
    pub(crate) async fn outwait_table_lock(
        &mut self,
        table: Table,
        mode: Mode,
        since: Timestamp,
    ) -> Result<bool> {
        let (txn, first) = (self.txn.holder(&self.gateway).id, [Span::Key(Key::default())]);
        let question = |_: &_| IsTableLocked { txn, mode, since };
        let (_, is_locked) = self.gateway.ask(Route::reading(table), first[0].start(), question).await?;
        if is_locked {
            self.turns(table, &first, mode, Wait::Forever).await_one().await?;
        }
        Ok(is_locked)
    }
}
