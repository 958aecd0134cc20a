//! Renews and revokes explicit leases, and asks their owners about them. None of this is undone by a rollback.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::task::Poll;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, poll};
use lg_mux::Lane;
use lg_tablet::protocol::{AreLive, FindLeases, LeaseRef, Op, Release, ReleaseLocal, Renew, Revoke, Window};
use lg_types::{Key, KeyRange, Result, Span, SqlState, TableId, Timestamp, Token, error, seldom};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::few::FewMap;
use crate::footprint::normalize;
use crate::gateway::TICK;
use crate::leases::lost;
use crate::once::Identity;
use crate::route::{Leg, Route};
use crate::{Session, Table};

#[derive(Clone, Debug)]
pub enum LeaseName {
    /// One of this connection's own.
    Token(Token),
    /// Any lease of this role, named by a key that it covers. For a prefix, give the span's start.
    Keyed(TableId, Key, Token),
}

impl LeaseName {
    pub fn token(&self) -> Token {
        let (LeaseName::Token(token) | LeaseName::Keyed(.., token)) = self;
        *token
    }
}

pub(crate) const NO_ROWS: Window = Window { max_rows: 0, reverse: false };

/// So many requests about one lease each are sent at a time.
pub(crate) const SIDE_BY_SIDE: usize = 256;

/// An owner grants or ends a request's leases in one step, while renewals wait. So a batch goes in parts of this many.
pub(crate) const PART: usize = 1024;

/// What the owners of some leases are to do, besides saying which are live.
#[derive(Clone, Copy)]
pub(crate) enum Errand {
    Nothing,
    Renew,
    /// See [`Release::due_since`]. Where the answer matters, use [`Session::release_counting`].
    Release(Option<Timestamp>),
}

/// The leases that each tablet was asked about, and those that were live.
pub(crate) type Answers<'a> = Vec<(Leg<'a, (Span, Token)>, Vec<(Token, Span)>)>;

/// Leases by table, each list in key order.
pub(crate) type ByTable = BTreeMap<TableId, Vec<(Span, Token)>>;

impl Session {
    /// Fails with `LEASE_LOST` if the lease has ended.
    pub async fn renew(&mut self, name: LeaseName) -> Result<()> {
        if self.leases.has_lost(name.token()) {
            return Err(lost(&[name.token()]));
        }
        let (table, span, token) = self.resolve(name)?;
        self.ask_about_one(table, span, token, Errand::Renew).await?.map(drop).ok_or_else(|| lost(&[token]))
    }

    /// Renews all attached leases and counts them; then fails with `LEASE_LOST` if any had ended.
    pub async fn renew_all(&mut self) -> Result<u64> {
        let all = self.all_attached();
        let (renewed, mut ended) = tokio::select! {
            biased;
            counted = self.renew_in_parts(&all) => counted?,
            never = self.repeat_renewals(&all) => match never {},
        };
        ended.splice(..0, self.leases.lost_tokens());
        if ended.is_empty() { Ok(renewed) } else { Err(lost(&ended)) }
    }

    /// Returns how many were live, and the others. Each part is a short step for the thread that all sessions share.
    async fn renew_in_parts(&self, all: &ByTable) -> Result<(u64, Vec<Token>)> {
        let (mut unsent, mut sent) = (Vec::new(), FuturesUnordered::new());
        for (&table, leases) in all {
            unsent.extend(leases.chunks(PART).map(|part| (table, part)));
        }
        let (mut renewed, mut ended, mut outcome) = (0, Vec::new(), Ok(()));
        loop {
            if let Some((table, part)) = unsent.pop() {
                sent.push(async move { (part, self.ask_about(table, part, Errand::Renew).await) });
            }
            let answer = if unsent.is_empty() { Poll::Ready(sent.next().await) } else { poll!(sent.next()) };
            match answer {
                Poll::Ready(Some((part, Ok(live)))) => {
                    renewed += live.len() as u64;
                    ended.extend(
                        part.iter().map(|&(_, token)| token).filter(|token| !live.contains_key(token)),
                    );
                }
                // The other parts are renewed all the same.
                Poll::Ready(Some((_, Err(error)))) => outcome = outcome.and(Err(error)),
                Poll::Ready(None) => break,
                Poll::Pending => {}
            }
            if self.leases.count() > PART {
                yield_now().await;
            }
        }
        ended.sort_unstable();
        outcome.map(|()| (renewed, ended))
    }

    /// The holder cannot renew again until its slowest owner has answered. Its leases at all the others
    /// would meanwhile run out, so the gateway renews those for it.
    async fn repeat_renewals(&self, all: &ByTable) -> Infallible {
        loop {
            sleep(2 * TICK).await;
            for (&table, leases) in all {
                let (route, mut rest) = (Route::reading(Table::system(table)), Some(KeyRange::default()));
                while let Some(within) = rest
                    && let Some(leg) = self.gateway.leg(route, leases, &within)
                {
                    let renew = Renew { leases: references(&leg), role: self.role.clone() };
                    self.gateway.tell(leg.tablet.table, &leg.tablet.range, Lane::Lease, &renew);
                    rest = leg.rest(&within, false);
                }
            }
        }
    }

    /// Ends every explicit lease that overlaps `span`, whoever holds it. `false` if there was none.
    pub async fn revoke(&mut self, table: TableId, span: Span) -> Result<bool> {
        let (route, spans) = (Route::reading(Table::system(table)), normalize(vec![span]));
        let find = |leg: &Leg<Span>| FindLeases { span: leg.spans().remove(0) };
        let found = self.gateway.each(route, &spans, find).await?;
        try_join_all(found.iter().map(|(_, leases)| self.revoke_leases(table, leases))).await?;
        Ok(found.iter().any(|(_, leases)| !leases.is_empty()))
    }

    pub(crate) async fn revoke_leases(&self, table: TableId, leases: &[(Token, Span)]) -> Result<()> {
        let revoke = async |part: &[(Token, Span)]| {
            let spans = normalize(part.iter().map(|(_, span)| span.clone()).collect());
            let revoke = Revoke { tokens: part.iter().map(|(token, _)| *token).collect() };
            self.gateway.each(acting_on(table, leases.len()), &spans, |_| revoke.clone()).await.map(drop)
        };
        try_join_all(Vec::from_iter(leases.chunks(PART).map(&revoke))).await.map(drop)
    }

    pub(crate) fn resolve(&self, name: LeaseName) -> Result<(TableId, Span, Token)> {
        match name {
            LeaseName::Keyed(table, key, token) => Ok((table, Span::Key(key), token)),
            LeaseName::Token(token) => match self.leases.get(token) {
                Some(lease) => Ok((lease.table, lease.span.clone(), token)),
                None => Err(error!(UNDEFINED_OBJECT, "this connection has no lease with token {token}")
                    .with_detail("Through a pool, or after reconnecting, name the table and key as well.")),
            },
        }
    }

    pub(crate) fn all_attached(&self) -> ByTable {
        let mut all = ByTable::new();
        for lease in self.leases.iter() {
            all.entry(lease.table).or_default().push((lease.span.clone(), lease.token));
        }
        all
    }

    /// The lease's whole span, if it was live. A range that is named by one of its keys may reach into other tablets.
    pub(crate) async fn ask_about_one(
        &self,
        table: TableId,
        named: Span,
        token: Token,
        errand: Errand,
    ) -> Result<Option<Span>> {
        let ask = async |span: Span| self.ask_about(table, &[(span, token)], errand).await;
        match ask(named.clone()).await?.remove(&token) {
            Some(whole) if whole != named => Ok(Box::pin(ask(whole)).await?.remove(&token)),
            live => Ok(live),
        }
    }

    /// The leases that were live at every one of their tablets, with their whole spans.
    pub(crate) async fn ask_about(
        &self,
        table: TableId,
        leases: &[(Span, Token)],
        errand: Errand,
    ) -> Result<FewMap<Token, Span>> {
        let route = Route::reading(Table::system(table));
        let renew = |leg: &Leg<_>| Renew { leases: references(leg), role: self.role.clone() };
        match errand {
            Errand::Nothing => self.live_among(route, leases, |leg| AreLive(renew(leg))).await,
            Errand::Renew => {
                let started = Instant::now();
                let answers =
                    self.gateway.renew_each(Route { lane: Lane::Lease, ..route }, leases, renew).await;
                self.gateway.host.meters.renewals.record(started.elapsed());
                self.live_in(route, answers)
            }
            Errand::Release(due_since) => {
                let (route, mut live) = (acting_on(table, leases.len()), FewMap::default());
                let parts =
                    Vec::from_iter(leases.chunks(PART).map(|part| self.release_part(route, part, due_since)));
                for part in Box::pin(try_join_all(parts)).await? {
                    live.extend(part.iter().map(|(token, span)| (*token, span.clone())));
                }
                Ok(live)
            }
        }
    }

    /// Releases `leases`, and counts those that were live. Of several calls at once, just one counts each.
    pub(crate) async fn release_counting(&self, table: TableId, leases: &[(Span, Token)]) -> Result<u64> {
        let route = acting_on(table, leases.len());
        if leases.len() <= PART {
            return self.count_part(route, leases).await;
        }
        let parts = Vec::from_iter(leases.chunks(PART).map(|part| self.count_part(route, part)));
        Ok(Box::pin(try_join_all(parts)).await?.into_iter().sum())
    }

    async fn count_part(&self, route: Route, leases: &[(Span, Token)]) -> Result<u64> {
        let identity = self.begin_release(route, leases).await?;
        let release = |leg: &Leg<_>| ReleaseLocal(self.release_request(&identity, leg, None));
        let (mut ended, mut spread) = (FewMap::default(), Vec::new());
        for (_, answer) in unless_dropped(self.gateway.each(route, leases, release).await)? {
            ended.extend(answer.ended);
            spread.extend(answer.spread.into_iter().map(|(token, span)| (span, token)));
        }
        // Tablets may have merged between two answers.
        spread.retain(|(_, token)| !ended.contains_key(token));
        spread.sort_unstable_by(|a, b| a.0.start().cmp(b.0.start()));
        spread.dedup();
        let counted =
            if spread.is_empty() { 0 } else { seldom(|| self.release_spread(route, &spread)).await? };
        Ok((ended.len() + counted) as u64)
    }

    /// For ranges that lie in several tablets. Two calls could each end one part first, and then find the other's
    /// ended. So they look before they end anything, and the range's first tablet decides between them.
    async fn release_spread(&self, route: Route, ranges: &[(Span, Token)]) -> Result<usize> {
        let route = Route { may_have_run: true, ..route };
        let are_live = |leg: &Leg<_>| AreLive(Renew { leases: references(leg), role: self.role.clone() });
        let live = self.live_among(route, ranges, are_live).await?;
        let whole = ranges.iter().filter(|(_, token)| live.contains_key(token));
        let starts = Vec::from_iter(whole.map(|(span, token)| (Span::Key(span.start().clone()), *token)));
        let counted = self.release_part(route, &starts, None).await?.len();
        self.release_part(route, ranges, None).await?;
        Ok(counted)
    }

    async fn release_part(
        &self,
        route: Route,
        leases: &[(Span, Token)],
        due_since: Option<Timestamp>,
    ) -> Result<FewMap<Token, Span>> {
        let identity = self.begin_release(route, leases).await?;
        self.live_among(route, leases, |leg| self.release_request(&identity, leg, due_since)).await
    }

    async fn begin_release(&self, route: Route, leases: &[(Span, Token)]) -> Result<Identity> {
        if self.gateway.has_unheard_tablets() {
            seldom(|| self.hear_owners(route.table.id, leases)).await?;
        }
        Ok(Identity::new(&self.gateway))
    }

    fn release_request(
        &self,
        identity: &Identity,
        leg: &Leg<(Span, Token)>,
        due_since: Option<Timestamp>,
    ) -> Release {
        Release { once: identity.once, leases: references(leg), role: self.role.clone(), due_since }
    }

    async fn hear_owners(&self, table: TableId, leases: &[(Span, Token)]) -> Result<()> {
        for (span, _) in leases {
            match self.gateway.hear_within(table, &span.to_range()).await {
                Err(dropped) if dropped.state == SqlState::STALE_PLAN => break,
                heard => heard?,
            }
        }
        Ok(())
    }

    async fn live_among<O: Op<Output = Vec<(Token, Span)>>>(
        &self,
        route: Route,
        leases: &[(Span, Token)],
        make: impl Fn(&Leg<(Span, Token)>) -> O,
    ) -> Result<FewMap<Token, Span>> {
        self.live_in(route, self.gateway.each(route, leases, make).await)
    }

    fn live_in(&self, route: Route, answers: Result<Answers<'_>>) -> Result<FewMap<Token, Span>> {
        let (mut live, mut ended) = (FewMap::default(), Vec::new());
        for (leg, answer) in unless_dropped(answers)? {
            let mut here = FewMap::default();
            here.extend(answer);
            for &(_, token) in leg.items {
                match here.remove(&token) {
                    Some(span) => drop(live.insert(token, span)),
                    None => ended.push(token),
                }
            }
        }
        for token in ended {
            // What is left of a range serves nobody, and its holder's renewals would keep others from it for good.
            if let Some(whole) = live.remove(&token) {
                self.gateway.tell(
                    route.table.id,
                    &whole.to_range(),
                    Lane::Commit,
                    &Revoke { tokens: vec![token] },
                );
            }
        }
        Ok(live)
    }
}

/// A table's leases end with it.
fn unless_dropped<T>(answers: Result<Vec<T>>) -> Result<Vec<T>> {
    match answers {
        Err(dropped) if dropped.state == SqlState::STALE_PLAN => Ok(Vec::new()),
        answers => answers,
    }
}

/// When one part fails, another may have acted.
fn acting_on(table: TableId, leases: usize) -> Route {
    Route { may_have_run: leases > PART, ..Route::acting(table) }
}

pub(crate) fn references(leg: &Leg<(Span, Token)>) -> Vec<LeaseRef> {
    let key = |span: &Span| span.start().max(&leg.covers.start).clone();
    leg.items.iter().map(|(span, token)| LeaseRef { key: key(span), token: *token }).collect()
}
