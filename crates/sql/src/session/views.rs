//! Keeps a view as it is for the transactions that may save what they read through it.
//!
//! A view has no tablet, so two keys of the catalog's table stand for it: see [`Gate`]. A write shares both until its
//! transaction ends. A plain query takes no lease, so its transaction shares the inner one at its commit.

use std::time::Duration;

use lg_catalog::Oid;
use lg_txn::{Locking, Wait};
use lg_types::{Error, Mode, Result, Span, SqlState, error};

use super::{Meanings, Session};
use crate::store::{self, Section};

/// For a commit, which nothing interrupts, and for a holder of explicit leases, which the change may be waiting for.
const BRIEFLY: Wait = Wait::For(Duration::from_secs(1));

/// A change to a view closes these in turn.
#[derive(Clone, Copy)]
enum Gate {
    /// Closed by the statement that makes the change. Whoever that transaction then waits for may still come first.
    Outer,
    /// Closed before it reads rows or commits, from when on it would miss what others save from the old view.
    Inner,
}

impl Gate {
    /// All outer keys sort first, so nobody waits for one with an inner one from the same request.
    fn of(self, view: Oid) -> Span {
        Span::Key(store::key_of(Section::Gates, &format!("view {} {view:08x}", self as u8)))
    }
}

impl Session {
    /// Call before a write reads the views among `meanings`.
    pub async fn hold_views(&mut self, meanings: &Meanings) -> Result<()> {
        if self.transaction.holds_catalog() {
            return Ok(());
        }
        let (views, has_explicit) = (meanings.views(), self.txn.leases.count() > 0);
        let wait = if has_explicit { BRIEFLY } else { self.patience() };
        match self.share_views(&views, &[Gate::Outer, Gate::Inner], wait).await {
            Err(error) if error.state == SqlState::DEADLOCK => self.pass_changes_to(&views).await?,
            Err(error) if has_explicit => return Err(as_conflict(error)),
            shared => shared?,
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
        self.pass_changes_to(&self.transaction.meanings.views()).await
    }

    async fn pass_changes_to(&mut self, views: &[Oid]) -> Result<()> {
        self.share_views(views, &[Gate::Inner], BRIEFLY).await.map_err(as_conflict)
    }

    /// In a deadlock this fails, and not the change.
    async fn share_views(&mut self, views: &[Oid], gates: &[Gate], wait: Wait) -> Result<()> {
        let is_new = |&view: &Oid| !self.txn.holds(store::TABLE.id, &Gate::Inner.of(view), Mode::Shared);
        let views = Vec::from_iter(views.iter().copied().filter(is_new));
        if !views.is_empty() {
            self.txn.yield_in_next_wait();
        }
        self.lease_gates(&views, gates, Mode::Shared, wait).await
    }

    /// Waits for the transactions that have written from `views`, and makes later ones wait.
    pub async fn begin_change_to_views(&mut self, views: &[Oid]) -> Result<()> {
        self.lease_gates(views, &[Gate::Outer], Mode::Exclusive, self.patience()).await
    }

    pub fn is_changing_all(&self, views: &[Oid]) -> bool {
        views.iter().all(|&view| self.txn.holds(store::TABLE.id, &Gate::Outer.of(view), Mode::Exclusive))
    }

    /// Call before a transaction that has changed `views` reads rows or commits. It waits for those that have passed it.
    pub async fn close_views(&mut self, views: &[Oid]) -> Result<()> {
        self.lease_gates(views, &[Gate::Inner], Mode::Exclusive, self.patience()).await
    }

    async fn lease_gates(&mut self, views: &[Oid], gates: &[Gate], mode: Mode, wait: Wait) -> Result<()> {
        if views.is_empty() {
            return Ok(());
        }
        let keys = gates.iter().flat_map(|gate| views.iter().map(|&view| gate.of(view))).collect();
        self.txn.lock(store::TABLE, keys, Locking { wait, ..Locking::without_rows(mode) }).await.map(drop)
    }
}

fn as_conflict(error: Error) -> Error {
    match error.state {
        SqlState::LOCK_NOT_AVAILABLE | SqlState::DEADLOCK => error!(
            SERIALIZATION_FAILURE,
            "could not serialize access: a view that this transaction reads is being changed"
        ),
        _ => error,
    }
}
