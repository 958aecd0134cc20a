//! Releases explicit leases: at once, or when the transaction that depends on them is over.
//!
//! A release also lifts the connection's fence from the keys. So one that is part of a write waits until that write is
//! saved, and is undone with it. Otherwise a stale holder's write, or its second try, would pass as an ordinary one.
//! One that comes before deferred triggers waits for those. Any other statement releases where it says so, and puts the fence back if it then fails.

use futures::future::join_all;
use lg_types::{Result, Span, TableId, Timestamp, Token, seldom};

use crate::explicit::{Errand, PART, SIDE_BY_SIDE};
use crate::outwait::{Outwait, is_outage};
use crate::{LeaseName, Session};

/// So many are released in one round, which is a short step for the thread that all sessions share.
const BATCH: usize = 8 * PART;

impl Session {
    /// Whether the lease was live.
    pub async fn release(&mut self, name: LeaseName) -> Result<bool> {
        if self.leases.has_lost(name.token()) {
            if self.leases.keeps_fences() {
                self.defer(name.token(), None);
            } else {
                self.leases.released(name.token());
            }
            return Ok(false);
        }
        let (table, named, token) = self.resolve(name)?;
        // A key that the lease does not cover names nothing, and must not lift its fence.
        let attached = self.leases.get(token).filter(|lease| lease.table == table).map(|lease| &lease.span);
        let held = self.txn.hold(table, token).map(|hold| &hold.span);
        let own = attached.or(held).filter(|whole| whole.covers(&named)).cloned();
        let span = own.clone().unwrap_or(named);
        if !self.must_defer(table, token) {
            let live = self.release_counting(table, &[(span, token)]).await?;
            if own.is_some() {
                self.leases.released(token);
            }
            return Ok(live > 0);
        }
        let live = seldom(|| self.ask_about_one(table, span, token, Errand::Nothing)).await?;
        let Some(whole) = own.or(live.clone()) else { return Ok(false) };
        Ok(self.defer(token, Some((table, whole))) && live.is_some())
    }

    /// Releases all attached leases, and counts those that were live.
    pub async fn release_all(&mut self) -> Result<u64> {
        let mut released = 0;
        if !self.leases.begin_release_all() {
            return Ok(0);
        } else if self.leases.statement_writes() {
            self.leases.check_has_any_to_release()?;
        }
        let all = self.all_attached();
        let batches = all.iter().flat_map(|(&table, all)| std::iter::repeat(table).zip(all.chunks(BATCH)));
        for (table, leases) in Vec::from_iter(batches) {
            let (later, now): (Vec<_>, Vec<_>) =
                leases.iter().cloned().partition(|&(_, token)| self.must_defer(table, token));
            if !later.is_empty() {
                let live = Box::pin(self.ask_about(table, &later, Errand::Nothing)).await?;
                for (span, token) in later {
                    released +=
                        u64::from(self.defer(token, Some((table, span))) && live.contains_key(&token));
                }
            }
            released += self.release_counting(table, &now).await?;
            now.into_iter().for_each(|(_, token)| self.leases.released(token));
        }
        if self.leases.keeps_fences() {
            self.leases.lost_tokens().into_iter().for_each(|token| _ = self.defer(token, None));
        } else {
            self.leases.refuse_nothing();
        }
        Ok(released)
    }

    fn must_defer(&self, table: TableId, token: Token) -> bool {
        self.leases.keeps_fences() || self.txn.hold(table, token).is_some()
    }

    /// `false` if the transaction has released the lease before.
    fn defer(&mut self, token: Token, lease: Option<(TableId, Span)>) -> bool {
        let is_new = self.leases.defer(token, lease);
        if is_new {
            self.txn.note_release(token);
        }
        is_new
    }

    /// The transaction is over, so nobody could act on a failure. Releases that meet an outage go on behind its back.
    pub(crate) async fn release_now_or_later(&self, leases: Vec<(TableId, Span, Token)>) {
        let left = self.release_each(leases, None).await;
        if !left.is_empty() {
            let (apart, now) = (self.gateway.session(&self.role), self.gateway.host.clock.now());
            self.gateway.runtime.spawn(async move { apart.release_despite_outages(left, Some(now)).await });
        }
    }

    /// Returns those that met an outage.
    async fn release_each(
        &self,
        leases: Vec<(TableId, Span, Token)>,
        due_since: Option<Timestamp>,
    ) -> Vec<(TableId, Span, Token)> {
        let mut left = Vec::new();
        for leases in leases.chunks(SIDE_BY_SIDE) {
            let releases = leases.iter().map(|lease @ (table, span, token)| async move {
                let answer =
                    self.ask_about_one(*table, span.clone(), *token, Errand::Release(due_since)).await;
                answer.is_err_and(|error| is_outage(&error)).then(|| lease.clone())
            });
            left.extend(Box::pin(join_all(releases)).await.into_iter().flatten());
        }
        left
    }

    /// It needs `due_since` if a client knows their tokens or names, and may have taken one up again meanwhile.
    pub(crate) async fn release_despite_outages(
        &self,
        mut leases: Vec<(TableId, Span, Token)>,
        due_since: Option<Timestamp>,
    ) {
        let mut outwait = Outwait::default();
        loop {
            leases = self.release_each(leases, due_since).await;
            if leases.is_empty() || !outwait.pause().await {
                return;
            }
        }
    }
}
