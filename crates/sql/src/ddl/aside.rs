//! Lets a view's writers define things while a migration waits for them with the catalog in hand.
//!
//! Where that wait would fail as a deadlock, the migration gives up its lease on definitions, waits, takes the lease
//! again, and is carried over what was defined meanwhile.

use std::time::Duration;

use lg_catalog::{Catalog, Entry, Oid};
use lg_txn::{Isolation, Wait};
use lg_types::{Error, Result, SqlState};

use super::ahead::Guard;
use super::{Draft, Editor, Lease};
use crate::session::Session;
use crate::store;

/// A transaction that began with a `REVOKE` may hold the catalog's version itself.
const VERSION_PATIENCE: Wait = Wait::For(Duration::from_secs(5));

impl Editor<'_> {
    /// As [`Session::begin_change_to_views`]. Any edits that it has not published may be dropped.
    pub(super) async fn await_writers_of(&mut self, views: &[Oid]) -> Result<()> {
        if self.session.is_changing_all(views) || !may_step_aside(self.session) {
            return self.session.begin_change_to_views(views).await;
        }
        self.session.txn.yield_in_next_wait();
        match self.session.begin_change_to_views(views).await {
            Err(deadlock) if deadlock.state == SqlState::DEADLOCK => {
                Box::pin(step_aside(self.session)).await.map_err(|_| deadlock)?
            }
            waited => return waited,
        }
        self.session.begin_change_to_views(views).await?;
        let (wait, store) = (self.session.patience(), self.session.node.store.clone());
        store.lock_definitions(&mut self.session.txn, wait).await?;
        self.start_draft(store.refresh().await?, Lease::Definitions)
    }
}

/// What others grant meanwhile to a role that it has dropped could pass to a new one of that name.
fn may_step_aside(Session { transaction, txn, .. }: &Session) -> bool {
    let suits = |Draft { base, current, lease, .. }: &Draft| {
        *lease == Lease::Definitions
            && !base.edits(current).any(|edit| matches!((edit.old, edit.new), (Some(Entry::Role(_)), None)))
    };
    transaction.isolation() == Isolation::ReadCommitted
        && txn.may_give_up()
        && transaction.draft.as_ref().is_some_and(suits)
}

fn draft_of(session: &mut Session) -> Result<&mut Draft> {
    session.transaction.draft.as_mut().ok_or_else(|| Error::internal("a migration has lost its draft"))
}

async fn step_aside(session: &mut Session) -> Result<()> {
    let (node, pid) = (session.node.clone(), session.activity.pid);
    let (draft, mut side) = (draft_of(session)?, node.gateway.session(""));
    if draft.guard.is_none() {
        draft.guard = Some(Guard::take(&node, pid).await?.into());
    }
    // Others number their objects from the catalog's version, so that must pass the draft's own.
    let old = node.store.lock_version(&mut side, VERSION_PATIENCE).await?;
    let mut new = Catalog::clone(&old);
    new.version = old.version.max(draft.current.version) + 1;
    store::save(&mut side, &old, &new).await?;
    side.commit().await?;
    draft.lease = Lease::Aside;
    node.store.unlock_definitions(&mut session.txn).await
}
