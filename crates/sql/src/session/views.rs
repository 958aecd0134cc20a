//! Keeps a view as it is for the transactions that may save what they read through it.
//!
//! A view has no tablet, so a key of the catalog's table stands for it. A write shares that key until its transaction
//! ends, and a change to the view leases it. A plain query takes no lease, so its transaction does that at its commit.

use std::time::Duration;

use lg_catalog::Oid;
use lg_txn::{Locking, Wait};
use lg_types::{Error, Mode, Result, Span, SqlState, error};

use super::{Meanings, Session};
use crate::store::{self, Section};

/// For a commit, which nothing interrupts, and for a holder of explicit leases, which the change may be waiting for.
const BRIEFLY: Wait = Wait::For(Duration::from_secs(1));

impl Session {
    /// Call before a write reads the views among `meanings`.
    pub async fn hold_views(&mut self, meanings: &Meanings) -> Result<()> {
        match self.txn.leases.count() {
            _ if self.transaction.holds_catalog() => return Ok(()),
            0 => self.lease_views(meanings.views(), Mode::Shared, self.patience()).await?,
            _ => self.share_views_or_fail(meanings.views()).await?,
        }
        match self.confirm_views(Some(meanings)).await {
            // Its next try keeps the leases, so no further change can come first.
            Err(stale) if stale.state == SqlState::STALE_PLAN && self.transaction.follows_catalog() => {
                Err(error!(TABLE_LOCKED, "{}", stale.message))
            }
            confirmed => confirmed,
        }
    }

    /// Call before a commit that saves rows. A change that is under way may have looked for those already.
    pub(super) async fn hold_earlier_views(&mut self) -> Result<()> {
        if self.transaction.holds_catalog() {
            return Ok(());
        }
        self.share_views_or_fail(self.transaction.meanings.views()).await
    }

    async fn share_views_or_fail(&mut self, views: Vec<Oid>) -> Result<()> {
        if views.is_empty() {
            return Ok(());
        }
        self.txn.yield_in_next_wait();
        let as_conflict = |error: Error| match error.state {
            SqlState::LOCK_NOT_AVAILABLE | SqlState::DEADLOCK => error!(
                SERIALIZATION_FAILURE,
                "could not serialize access: a view that this transaction reads is being changed"
            ),
            _ => error,
        };
        self.lease_views(views, Mode::Shared, BRIEFLY).await.map_err(as_conflict)
    }

    pub async fn lease_views(&mut self, views: Vec<Oid>, mode: Mode, wait: Wait) -> Result<()> {
        if views.is_empty() {
            return Ok(());
        }
        let key = |oid| Span::Key(store::key_of(Section::Gates, &format!("view {oid:08x}")));
        let locking = Locking { wait, ..Locking::without_rows(mode) };
        self.txn.lock(store::TABLE, views.into_iter().map(key).collect(), locking).await.map(drop)
    }
}
