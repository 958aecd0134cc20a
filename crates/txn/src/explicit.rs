//! Renews, uses and ends explicit leases. None of this is undone by a rollback.

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::future::{join_all, try_join_all};
use lg_mux::Lane;
use lg_tablet::protocol::{FindLeases, LeaseRef, Op, Read, Release, Renew, Revoke, Use, Used, Window};
use lg_types::{Key, KeyRange, Result, Span, SqlState, TableId, Token, error};
use tokio::time::{Instant, sleep};

use crate::attached::Lease;
use crate::few::FewMap;
use crate::footprint::{clip, normalize};
use crate::gateway::TICK;
use crate::lost::{Heir, lost};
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
    fn token(&self) -> Token {
        let (LeaseName::Token(token) | LeaseName::Keyed(.., token)) = self;
        *token
    }
}

pub(crate) const NO_ROWS: Window = Window { max_rows: 0, reverse: false };

/// Leases by table, each list in key order.
type ByTable = BTreeMap<TableId, Vec<(Span, Token)>>;

impl Session {
    pub(crate) async fn is_live(&self, lease: &Lease) -> Result<bool> {
        let holds = [lease.hold()];
        let check = |leg: &Leg<_>| Read {
            spans: Vec::new(),
            at: None,
            window: NO_ROWS,
            under: clip(&holds[0], &leg.covers).into_iter().collect(),
        };
        match self.gateway.each(Route::reading(Table::system(lease.table)), &holds, check).await {
            Err(error) if matches!(error.state, SqlState::LEASE_LOST | SqlState::STALE_PLAN) => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    /// Fails with `LEASE_LOST` if the lease has ended.
    pub async fn renew(&mut self, name: LeaseName) -> Result<()> {
        if self.attached.lost.has(name.token()) {
            return Err(lost(&[name.token()]));
        }
        let (table, span, token) = self.resolve(name)?;
        let mut live = self.renew_in(table, &[(span.clone(), token)]).await?;
        if let Some(whole) = wider(&live, token, &span) {
            live = Box::pin(self.renew_in(table, &[(whole, token)])).await?;
        }
        if live.is_empty() { Err(lost(&[token])) } else { Ok(()) }
    }

    /// Renews all attached leases and counts them; then fails with `LEASE_LOST` if any had ended.
    pub async fn renew_all(&mut self) -> Result<u64> {
        let all = self.all_attached();
        let answers = tokio::select! {
            biased;
            answers = join_all(all.iter().map(|(table, leases)| self.renew_in(*table, leases))) => answers,
            never = self.repeat_renewals(&all) => match never {},
        };
        let (mut renewed, mut ended) = (0, Vec::from_iter(self.attached.lost.tokens()));
        for (leases, live) in all.values().zip(answers) {
            let live = live?;
            renewed += live.len() as u64;
            ended.extend(leases.iter().map(|&(_, token)| token).filter(|token| !live.contains_key(token)));
        }
        if ended.is_empty() { Ok(renewed) } else { Err(lost(&ended)) }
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

    /// Whether the lease was live. If the transaction acted under it, it ends when that does.
    pub async fn release(&mut self, name: LeaseName) -> Result<bool> {
        if self.attached.lost.has(name.token()) {
            self.attached.forget(name.token());
            return Ok(false);
        }
        let (table, span, token) = self.resolve(name)?;
        // A key that the lease does not cover names nothing, and must not lift its fence.
        let names = |lease: &&Lease| lease.table == table && lease.span.covers(&span);
        let is_attached = self.attached.get(token).filter(names).is_some();
        if let Some(lease) = self.in_use(token).filter(names).cloned() {
            self.txn.releases.push((lease.table, lease.span.clone(), token));
            return Box::pin(self.is_live(&lease)).await;
        }
        let identity = Identity::new(&self.gateway);
        let live = self.release_in(table, &[(span.clone(), token)], &identity).await?;
        if let Some(whole) = wider(&live, token, &span) {
            Box::pin(self.release_in(table, &[(whole, token)], &identity)).await?;
        }
        if is_attached {
            self.attached.forget(token);
        }
        Ok(!live.is_empty())
    }

    /// Releases all attached leases, and counts those that were live.
    pub async fn release_all(&mut self) -> Result<u64> {
        let mut released = 0;
        for (table, leases) in self.all_attached() {
            let (in_use, free): (Vec<_>, Vec<_>) =
                leases.into_iter().partition(|&(_, token)| self.in_use(token).is_some());
            for (_, token) in in_use {
                released += u64::from(self.release(LeaseName::Token(token)).await?);
            }
            released += self.release_in(table, &free, &Identity::new(&self.gateway)).await?.len() as u64;
            free.into_iter().for_each(|(_, token)| self.attached.forget(token));
        }
        self.attached.lost = Default::default();
        Ok(released)
    }

    /// Forgets the attached leases without ending them, as when a pool resets the connection.
    pub fn detach_all(&mut self) {
        self.attached = Default::default();
    }

    /// Whether the connection has an attached lease in `table`, live or not.
    pub fn is_attached_to(&self, table: TableId) -> bool {
        self.attached.overlapping(table, &Span::Range(KeyRange::default())).next().is_some()
            || self.attached.lost.has_keys_in(table)
    }

    /// Whether a write of this key would carry an explicit lease's token.
    pub fn acts_under_lease(&self, table: TableId, key: &Key) -> bool {
        self.attached.at(table, key).is_some()
    }

    /// Notes a read of `key` that was answered from its lease's grant.
    pub fn read_from_grant(&mut self, table: Table, key: &Key) {
        let under = self.attached.at(table.id, key).map(Lease::hold);
        self.acted_under(table, under.as_slice());
    }

    /// Call when other storage has taken the place of `table`, which has ended every lease there. The
    /// connection then refuses the keys of its attached leases in each of `heirs`.
    pub fn pass_leases_on(&mut self, table: TableId, heirs: &[Heir]) {
        self.attached.pass_on(table, heirs);
    }

    /// Makes this transaction act under the lease, in place of its earlier user.
    pub async fn use_lease(&mut self, table: TableId, key: Key, token: Token) -> Result<()> {
        if self.attached.lost.has(token) {
            return Err(lost(&[token]));
        }
        let identity = Identity::new(&self.gateway);
        let (keys, used) = self.take_over(table, Span::Key(key), token, &identity).await?;
        if !keys.covers(&used.span.to_range()) {
            self.take_over(table, used.span.clone(), token, &identity).await?;
        }
        let borrowed = self.attached.get(token).is_none_or(|lease| lease.borrowed);
        let lease =
            Lease { table, span: used.span, mode: used.mode, token, user: identity.once.id, borrowed };
        self.txn.borrowed.extend(borrowed.then_some(token));
        self.txn.leased_requests += 1;
        self.txn.footprint(table).explicit.insert(token, lease.hold());
        self.attached.insert(lease);
        Ok(())
    }

    /// Makes `identity` the lease's user at each tablet of `span`. Returns the first one's keys, and its answer.
    async fn take_over(
        &self,
        table: TableId,
        span: Span,
        token: Token,
        identity: &Identity,
    ) -> Result<(KeyRange, Used)> {
        let route = Route { saves: false, ..Route::saving(Table::system(table)) };
        let request = |leg: &Leg<_>| Use {
            once: identity.once,
            lease: references(leg).remove(0),
            role: self.role.clone(),
        };
        let named = [(span, token)];
        let (leg, used) = self.gateway.each(route, &named, request).await?.remove(0);
        Ok((leg.tablet.range.clone(), used))
    }

    /// Shuts out this connection's earlier writes of unknown outcome, by becoming their leases' next user.
    /// Otherwise one could land between a later read and its write, and be overwritten unseen.
    pub(crate) async fn settle(&mut self, table: TableId) -> Result<()> {
        for (&token, &begun) in self.attached.unsettled.clone().iter() {
            let Some(lease) = self.attached.get(token).filter(|lease| lease.table == table).cloned() else {
                continue;
            };
            // One that has ended, or passed to another user, already refuses them.
            if !begun && !self.is_live(&lease).await? {
                self.attached.unsettled.remove(&token);
                continue;
            }
            self.attached.unsettled.insert(token, true);
            let identity = Identity::new(&self.gateway);
            match self.take_over(table, lease.span.clone(), token, &identity).await {
                Err(error) if !matches!(error.state, SqlState::LEASE_LOST | SqlState::STALE_PLAN) => {
                    return Err(error);
                }
                _ => {}
            }
            self.attached.insert(Lease { user: identity.once.id, ..lease });
        }
        Ok(())
    }

    /// Ends every explicit lease that overlaps `span`, whoever holds it. `false` if there was none.
    pub async fn revoke(&mut self, table: TableId, span: Span) -> Result<bool> {
        let (route, spans) = (Route::reading(Table::system(table)), normalize(vec![span]));
        let find = |leg: &Leg<Span>| FindLeases { span: leg.spans().remove(0) };
        let found = self.gateway.each(route, &spans, find).await?;
        let revoke = async |leases: &[(Token, Span)]| {
            let spans = normalize(leases.iter().map(|(_, span)| span.clone()).collect());
            let revoke = Revoke { tokens: leases.iter().map(|(token, _)| *token).collect() };
            let route = Route { max_items: usize::MAX, ..route };
            self.gateway.each(route, &spans, |_| revoke.clone()).await.map(drop)
        };
        try_join_all(found.iter().map(|(_, leases)| revoke(leases))).await?;
        Ok(found.iter().any(|(_, leases)| !leases.is_empty()))
    }

    /// The transaction is over whatever comes of this, and a lease that stays behind expires.
    pub(crate) async fn release_deferred(&mut self, releases: Vec<(TableId, Span, Token)>) {
        for (table, span, token) in releases {
            let _ = Box::pin(self.release_in(table, &[(span, token)], &Identity::new(&self.gateway))).await;
        }
    }

    fn in_use(&self, token: Token) -> Option<&Lease> {
        let used = |lease: &&Lease| {
            self.txn.tables.get(&lease.table).is_some_and(|f| f.explicit.contains_key(&token))
        };
        self.attached.get(token).filter(used)
    }

    fn resolve(&self, name: LeaseName) -> Result<(TableId, Span, Token)> {
        match name {
            LeaseName::Keyed(table, key, token) => Ok((table, Span::Key(key), token)),
            LeaseName::Token(token) => match self.attached.get(token) {
                Some(lease) => Ok((lease.table, lease.span.clone(), token)),
                None => Err(error!(UNDEFINED_OBJECT, "this connection has no lease with token {token}")
                    .with_detail("Through a pool, or after reconnecting, name the table and key as well.")),
            },
        }
    }

    fn all_attached(&self) -> ByTable {
        let mut all = ByTable::new();
        for lease in self.attached.iter() {
            all.entry(lease.table).or_default().push((lease.span.clone(), lease.token));
        }
        all
    }

    pub(crate) async fn renew_in(
        &self,
        table: TableId,
        leases: &[(Span, Token)],
    ) -> Result<FewMap<Token, Span>> {
        let route = Route { lane: Lane::Lease, ..Route::reading(Table::system(table)) };
        let renew = |leg: &Leg<_>| Renew { leases: references(leg), role: self.role.clone() };
        let started = Instant::now();
        let live = self.live_among(route, leases, renew).await;
        self.gateway.host.meters.renewals.record(started.elapsed());
        live
    }

    pub(crate) async fn release_in(
        &self,
        table: TableId,
        leases: &[(Span, Token)],
        identity: &Identity,
    ) -> Result<FewMap<Token, Span>> {
        let route = Route { saves: false, ..Route::saving(Table::system(table)) };
        let release =
            |leg: &Leg<_>| Release { once: identity.once, leases: references(leg), role: self.role.clone() };
        self.live_among(route, leases, release).await
    }

    /// The leases that were live at every one of their tablets, with their whole spans.
    async fn live_among<O: Op<Output = Vec<(Token, Span)>>>(
        &self,
        route: Route,
        leases: &[(Span, Token)],
        make: impl Fn(&Leg<(Span, Token)>) -> O,
    ) -> Result<FewMap<Token, Span>> {
        let answers = match self.gateway.each(route, leases, make).await {
            Err(dropped) if dropped.state == SqlState::STALE_PLAN => Vec::new(),
            answers => answers?,
        };
        let (mut live, mut ended) = (FewMap::default(), Vec::new());
        for (leg, answer) in answers {
            let mut here = FewMap::default();
            here.extend(answer);
            for &(_, token) in leg.items {
                match here.remove(&token) {
                    Some(span) => drop(live.insert(token, span)),
                    None => ended.push(token),
                }
            }
        }
        ended.iter().for_each(|token| drop(live.remove(token)));
        Ok(live)
    }
}

/// A range that was named by one of its keys may reach into other tablets.
fn wider(live: &FewMap<Token, Span>, token: Token, named: &Span) -> Option<Span> {
    live.get(&token).filter(|whole| *whole != named).cloned()
}

fn references(leg: &Leg<(Span, Token)>) -> Vec<LeaseRef> {
    let key = |span: &Span| span.start().max(&leg.covers.start).clone();
    leg.items.iter().map(|(span, token)| LeaseRef { key: key(span), token: *token }).collect()
}
