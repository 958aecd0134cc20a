//! Who may act under an explicit lease: only its latest user, and only while it is live at all its tablets.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use lg_tablet::protocol::{Hold, Read, Use, Used};
use lg_types::{Error, Key, KeyRange, RequestId, Result, Span, SqlState, TableId, TabletId, Token};
use tokio::task::yield_now;

use crate::explicit::{Errand, NO_ROWS, SIDE_BY_SIDE, references};
use crate::footprint::clip;
use crate::leases::{Lease, State, lost};
use crate::once::Identity;
use crate::route::{Leg, Route, reaching};
use crate::{Gateway, Session, Table};

fn says_ended(error: &Error) -> bool {
    matches!(error.state, SqlState::LEASE_LOST | SqlState::STALE_PLAN)
}

/// A statement is dropped when it waits and its client has gone. The first wait brings news of the sockets, and the
/// second lets the connection act on it.
async fn notice_hang_up() {
    yield_now().await;
    yield_now().await;
}

impl Gateway {
    /// The tablet that has all of `span`, by a map that may be old. A tablet never changes its keys.
    pub(crate) fn sole_tablet(&self, table: TableId, span: &Span) -> Option<TabletId> {
        let tablet = self.atlas.tablet_at(table, span.start())?;
        tablet.range.covers(&span.to_range()).then_some(tablet.id)
    }
}

impl Session {
    /// Call before reading or locking `spans`, which are sorted. Their owners check the rest.
    pub(crate) async fn check_fences(&mut self, table: TableId, spans: &[Span]) -> Result<()> {
        if !self.leases.are_plain() {
            Box::pin(self.settle(table)).await?;
            self.leases.check_not_lost(table, spans)?;
            Box::pin(self.check_whole(table, spans)).await?;
        }
        Ok(())
    }

    /// [`Session::check_fences`] for a caller that is sure to read `spans` from their owner. Where their range lease
    /// lies in one tablet, that read checks all of it. Pass the result to [`Session::check_after_read`].
    pub(crate) async fn check_before_read(
        &mut self,
        table: TableId,
        spans: &[Span],
    ) -> Result<Option<TabletId>> {
        if self.leases.are_plain() {
            return Ok(None);
        }
        Box::pin(self.settle(table)).await?;
        match self.tablet_of_lease(table, spans) {
            Some(tablet) => self.leases.check_not_lost(table, spans).map(|()| Some(tablet)),
            None => self.check_fences(table, spans).await.map(|()| None),
        }
    }

    /// If the tablet has split, the read may have gone to one part.
    pub(crate) async fn check_after_read(
        &self,
        table: TableId,
        spans: &[Span],
        tablet: Option<TabletId>,
    ) -> Result<()> {
        if tablet.is_some() && tablet != self.tablet_of_lease(table, spans) {
            Box::pin(self.check_whole(table, spans)).await?;
        }
        Ok(())
    }

    /// If one lease has all of `spans`, and one tablet all of that.
    fn tablet_of_lease(&self, table: TableId, spans: &[Span]) -> Option<TabletId> {
        let ([span], true) = (spans, self.leases.beside.is_empty()) else { return None };
        let lease = self.leases.at(table, span.start()).filter(|lease| lease.span.covers(span))?;
        self.gateway.sole_tablet(table, &lease.span)
    }

    /// Each tablet ends its part of a range by itself. The map cannot say that there is just one, as it may be old.
    async fn check_whole(&self, table: TableId, spans: &[Span]) -> Result<()> {
        let leases = spans.iter().flat_map(|span| self.leases.overlapping(table, span));
        let mut ranges: Vec<_> = leases.filter(|lease| lease.is_range()).map(Lease::hold).collect();
        ranges.dedup();
        let is_met =
            |lease: &&Lease| lease.table == table && !reaching(spans, &lease.span.to_range()).is_empty();
        let beside = self.leases.beside.iter().filter(is_met).map(|lease| vec![lease.hold()]);
        let lists: Vec<_> = beside.chain([ranges]).collect();
        try_join_all(lists.iter().map(|holds| self.check_holds(table, holds))).await.map(drop)
    }

    /// `holds` are sorted and apart.
    pub(crate) async fn check_holds(&self, table: TableId, holds: &[Hold]) -> Result<()> {
        let check = |leg: &Leg<Hold>| Read {
            spans: Vec::new(),
            at: None,
            window: NO_ROWS,
            under: leg.items.iter().filter_map(|hold| clip(hold, &leg.covers)).collect(),
        };
        let answer = self.gateway.each(Route::reading(Table::system(table)), holds, check).await.map(drop);
        if answer.as_ref().is_err_and(|error| error.state == SqlState::LEASE_LOST) {
            // Asking every part ends what is left of a range, which its holder's next acquire would wait for.
            let ranges = holds.iter().filter(|hold| matches!(hold.span, Span::Range(_)));
            let ranges: Vec<_> = ranges.map(|hold| (hold.span.clone(), hold.token)).collect();
            let apart = self.gateway.session(&self.role);
            self.gateway.runtime.spawn(async move { apart.ask_about(table, &ranges, Errand::Nothing).await });
        }
        answer
    }

    /// Whether the transaction has read or written under the lease.
    pub fn has_acted_under(&self, lease: &Lease) -> bool {
        self.txn.hold(lease.table, lease.token).is_some()
    }

    /// Fails as a read under these leases would, for a caller that has its rows already. Released ones do not count.
    pub async fn check_live(&mut self, table: TableId, tokens: &BTreeSet<Token>) -> Result<()> {
        if let Some(&token) = tokens.iter().find(|&&token| self.leases.has_lost(token)) {
            return Err(lost(&[token]));
        }
        let kept = Vec::from_iter(tokens.iter().filter(|&&token| self.leases.keeps(token)));
        if kept.is_empty() {
            return Ok(());
        }
        self.settle(table).await?;
        let holds = kept.into_iter().filter_map(|&token| self.leases.in_use(token)).map(Lease::hold);
        let (mut attached, beside): (Vec<_>, Vec<_>) =
            holds.partition(|hold| self.leases.get(hold.token).is_some());
        attached.sort_by(|a, b| a.span.start().cmp(b.span.start()));
        let lists = beside.chunks(1).chain([&attached[..]]);
        match try_join_all(Vec::from_iter(lists.map(|holds| self.check_holds(table, holds)))).await {
            // Its storage is gone.
            Err(error) if error.state == SqlState::STALE_PLAN => {
                Err(lost(&Vec::from_iter(tokens.iter().copied())))
            }
            answers => answers.map(drop),
        }
    }

    /// Whether the lease is live, and has had no later user.
    pub(crate) async fn is_usable(&self, lease: &Lease) -> Result<bool> {
        match self.check_holds(lease.table, &[lease.hold()]).await {
            Err(error) if says_ended(&error) => Ok(false),
            answer => answer.map(|()| true),
        }
    }

    /// Makes this transaction act under the lease, in place of its earlier user.
    pub async fn use_lease(&mut self, table: TableId, key: Key, token: Token) -> Result<()> {
        if self.leases.has_lost(token) {
            return Err(lost(&[token]));
        }
        // What it has read and written so far is good only if no other user has come between.
        if let Some(hold) = self.txn.hold(table, token).filter(|hold| hold.span.contains(&key)) {
            return self.check_holds(table, std::slice::from_ref(hold)).await;
        }
        let was_lent = match self.leases.get(token) {
            Some(own) => !Box::pin(self.is_usable(own)).await?,
            None => false,
        };
        let (user, Used { span, mode, replaced }) = self.become_user(table, Span::Key(key), token).await?;
        let (sole_after, borrowed) =
            (replaced.unwrap_or(user), self.leases.get(token).is_none_or(|own| own.borrowed));
        let lease = Lease { table, span, mode, token, user, sole_after, borrowed, state: State::Settled };
        self.acted_under(Table::system(table), &[lease.hold()]);
        self.leases.taken_over(lease, was_lent);
        Ok(())
    }

    /// Becomes the user of the whole lease that covers `named`. An owner refuses an identity that is older than its
    /// user's, and that answer moves this node's clock past it.
    async fn become_user(&self, table: TableId, named: Span, token: Token) -> Result<(RequestId, Used)> {
        let route = Route::acting(table);
        if self.gateway.has_unheard_tablets() {
            // Only the lease's owners know which tablets the identity is for.
            Box::pin(self.ask_about_one(table, named.clone(), token, Errand::Nothing)).await?;
        }
        loop {
            let identity = Identity::new(&self.gateway);
            // A client that has hung up may have tried again elsewhere. If it hangs up after this, its retry has
            // the later identity.
            notice_hang_up().await;
            let whole = async {
                let (keys, used) = self.take_over(route, named.clone(), token, &identity).await?;
                if used.span != named && !keys.covers(&used.span.to_range()) {
                    self.take_over(route, used.span.clone(), token, &identity).await?;
                }
                Ok::<_, Error>((identity.once.id, used))
            };
            match whole.await {
                Err(error) if error.state == SqlState::CONTENDED => {}
                taken => return taken,
            }
        }
    }

    /// Makes `identity` the lease's user at each tablet of `span`. Returns the first one's keys, and its answer.
    async fn take_over(
        &self,
        route: Route,
        span: Span,
        token: Token,
        identity: &Identity,
    ) -> Result<(KeyRange, Used)> {
        let request = |leg: &Leg<_>| Use {
            once: identity.once,
            lease: references(leg).remove(0),
            role: self.role.clone(),
        };
        let named = [(span, token)];
        let (leg, used) = self.gateway.each(route, &named, request).await?.remove(0);
        Ok((leg.tablet.range.clone(), used))
    }

    /// Shuts out earlier writes that may still be on their way, by becoming their leases' next user. Otherwise one
    /// could land between a later read and its write, and be overwritten unseen.
    pub(crate) async fn settle(&mut self, table: TableId) -> Result<()> {
        // A transaction stays the user that it began as.
        let is_due = |lease: &&Lease| lease.table == table && self.txn.hold(table, lease.token).is_none();
        let due: Vec<_> = self.leases.unsettled().filter(is_due).cloned().collect();
        // If it fails, the statement that it is for has done nothing.
        let route = Route { acts: false, ..Route::acting(table) };
        for leases in due.chunks(SIDE_BY_SIDE) {
            let checks = leases.iter().map(|lease| async {
                Ok::<_, Error>(lease.state == State::Settling || self.is_usable(lease).await?)
            });
            let mut takers = Vec::new();
            for (lease, is_ours) in leases.iter().zip(try_join_all(checks).await?) {
                if is_ours {
                    self.leases.set_state(lease.token, State::Settling);
                    takers.push((lease, Identity::new(&self.gateway)));
                } else {
                    // One that has ended, or passed to another user, already refuses them.
                    self.leases.set_state(lease.token, State::Settled);
                }
            }
            let takings = takers
                .iter()
                .map(|(lease, identity)| self.take_over(route, lease.span.clone(), lease.token, identity));
            for (taken, (lease, identity)) in join_all(takings).await.into_iter().zip(takers) {
                match taken {
                    // With a later user, the lease refuses both those writes and this identity.
                    Err(error) if !says_ended(&error) && error.state != SqlState::CONTENDED => {
                        return Err(error);
                    }
                    _ => self.leases.attach(Lease {
                        user: identity.once.id,
                        state: State::Settled,
                        ..lease.clone()
                    }),
                }
            }
        }
        Ok(())
    }
}
