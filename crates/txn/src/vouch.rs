//! Keeps a transaction that has lost a lease from showing anything that disagrees with its locks (journal/answers-under-leases.md).
//!
//! A lease can be lost unnoticed. Whoever then writes its keys does so at a time above its token, and above the last time at
//! which its owner vouched for it. So an answer is safe if all the [`news`] behind it is no later than that. Otherwise the
//! owners vouch again first. Reads check nothing themselves: whoever shows their rows asks [`Session::must_vouch`].

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use futures::future::{Either, select, try_join_all};
use lg_mux::Lane;
use lg_tablet::protocol::{Hold, Op, Request, Vouch, VouchAll};
use lg_types::cluster::TabletInfo;
use lg_types::{Error, HashSet, KeyRange, Result, Span, SqlState, TableId, Timestamp, Token, TxnId};

use crate::footprint::{Footprint, normalize};
use crate::route::{Leg, Route};
use crate::{Gateway, Session, Table, news};

/// The classes of error that rows can cause: cardinality, values, constraints, limits and internal ones.
const ABOUT_DATA: [&str; 5] = ["21", "22", "23", "54", "XX"];

/// Some keys of a table, among which a transaction has leases. They lay in one tablet.
struct Part<'a> {
    table: TableId,
    leases: &'a Footprint,
    keys: KeyRange,
}

impl Session {
    /// Whether it must [vouch](Session::vouch) before its client is shown anything.
    pub fn must_vouch(&mut self) -> bool {
        let newest = news::newest();
        if !self.txn.tables.values().any(|own| own.is_behind(newest)) {
            news::forget();
            return false;
        }
        // The leases of mere loads promise the client nothing, and their commit takes them again.
        !self.txn.tables.values().all(Footprint::has_only_loads)
    }

    /// What to tell the client of a statement that failed with `error`: the loss of a lease, if that may be its cause.
    /// An error may stem from an old row too, which has since been replaced, and no commit follows to find that out.
    pub async fn cause_of(&mut self, error: Error) -> Error {
        if error.state == SqlState::SERIALIZATION_FAILURE {
            return self.txn.loss_of_entries().unwrap_or(error);
        } else if self.txn.tables.is_empty() || !ABOUT_DATA.contains(&error.state.class()) {
            return error;
        }
        Box::pin(self.vouch(&[])).await.err().unwrap_or(error)
    }

    /// Fails unless it still has every lease. Nobody else can write the storage that it has `created`.
    pub async fn vouch(&mut self, created: &[TableId]) -> Result<()> {
        let (txn, asked) = (self.txn.holder(&self.gateway).id, self.gateway.host.clock.now());
        let created = HashSet::from_iter(created);
        self.check_leases(txn, |table, _| !created.contains(&table)).await?;
        self.txn.tables.values_mut().for_each(|own| own.whole_at = own.whole_at.and(Some(asked)));
        Ok(())
    }

    /// Fails unless it still has every lease in the tables that `matter`.
    pub(crate) async fn check_leases(
        &self,
        txn: TxnId,
        matter: impl Fn(TableId, &Footprint) -> bool,
    ) -> Result<()> {
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for (&table, leases) in self.txn.tables.iter().filter(|(table, own)| matter(**table, own)) {
            for (part, tablet) in leases.parts(&self.gateway, table) {
                by_owner.entry(tablet.as_ref().map(|own| own.owner.node)).or_default().push((part, tablet));
            }
        }
        let checks = by_owner.into_values().map(|parts| self.gateway.vouch_at_owner(txn, parts));
        let outcome = try_join_all(Vec::from_iter(checks)).await;
        outcome.map(drop).map_err(|lost| self.txn.loss_of_entries().unwrap_or(lost))
    }
}

/// With its tablet, unless the map lacks its table.
type Located<'a> = (Part<'a>, Option<Arc<TabletInfo>>);

impl Gateway {
    /// One message, unless some of those tablets have moved or do not answer.
    async fn vouch_at_owner(&self, txn: TxnId, mut parts: Vec<Located<'_>>) -> Result<()> {
        if parts.len() > 1 && self.host.active_version() >= VouchAll::SINCE {
            let mut answers = self.vouch_together(txn, &parts).await.into_iter();
            parts.retain(|_| !answers.next().unwrap_or(false));
        }
        let singly = parts.iter().map(|(part, _)| part.vouch(self, txn, |vouch| vouch));
        try_join_all(Vec::from_iter(singly)).await.map(drop)
    }

    /// Which of `parts` were vouched for. Empty if their owner did not say.
    async fn vouch_together(&self, txn: TxnId, parts: &[Located<'_>]) -> Vec<bool> {
        let (Some((_, Some(first))), now) = (parts.first(), self.host.clock.now()) else { return Vec::new() };
        let request = |(part, tablet): &Located| {
            let tablet = tablet.as_ref().expect("it has an owner");
            Request::to(tablet, now, part.leases.vouch_in(txn, &tablet.range))
        };
        self.host.meters.owner_requests.add(1);
        let reply =
            self.net.call(first.owner.node, Lane::Commit, &VouchAll(parts.iter().map(request).collect()));
        match select(pin!(reply), self.atlas.superseded_or_slow(first)).await {
            Either::Left((Ok(vouched), _)) => vouched,
            _ => Vec::new(),
        }
    }
}

impl Part<'_> {
    /// Follows its keys through moves and splits.
    async fn vouch<O: Op>(&self, gateway: &Gateway, txn: TxnId, request: impl Fn(Vouch) -> O) -> Result<()> {
        let (route, keys) = (Route::reading(Table::system(self.table)), [Span::Range(self.keys.clone())]);
        let vouch = |leg: &Leg<Span>| request(self.leases.vouch_in(txn, &leg.tablet.range));
        gateway.each(route, &keys, vouch).await.map(drop)
    }
}

impl Footprint {
    /// It relies on a lease of this token from now on.
    pub(crate) fn rely_on(&mut self, token: Token) {
        self.whole_at = Some(self.whole_at.unwrap_or(Timestamp::MAX).min(Timestamp(token.0)));
    }

    /// Whether a write at `time` may have followed the loss of one of its leases.
    pub(crate) fn is_behind(&self, time: Timestamp) -> bool {
        self.whole_at.is_some_and(|whole_at| whole_at < time)
    }

    /// Has every tablet check its leases there.
    pub(crate) async fn vouch<O: Op>(
        &self,
        gateway: &Gateway,
        table: TableId,
        txn: TxnId,
        request: impl Fn(Vouch) -> O,
    ) -> Result<()> {
        let parts = self.parts(gateway, table);
        let checks = parts.iter().map(|(part, _)| part.vouch(gateway, txn, &request));
        try_join_all(Vec::from_iter(checks)).await.map(drop)
    }

    /// One for each tablet with a lease. Finding them takes no longer for many row leases, or in a larger table.
    fn parts(&self, gateway: &Gateway, table: TableId) -> Vec<Located<'_>> {
        let explicit = normalize(self.explicit.values().map(|hold| hold.span.clone()).collect());
        let (mut parts, mut rest) = (Vec::new(), Some(KeyRange::default()));
        while let Some(within) = rest
            && let Some(first) = self.first_leased_in(&within, &explicit)
        {
            // A table that the map lacks is looked for, and found to be dropped.
            let tablet = gateway.atlas.tablet_at(table, &first);
            let keys = KeyRange { start: first, end: tablet.as_ref().and_then(|own| own.range.end.clone()) };
            rest = keys.end.clone().map(|start| KeyRange { start, end: None });
            parts.push((Part { table, leases: self, keys }, tablet));
        }
        parts
    }

    fn vouch_in(&self, txn: TxnId, tablet: &KeyRange) -> Vouch {
        Vouch {
            txn,
            holds: self.remember_oldest(tablet).into_iter().chain(self.explicit_in(tablet)).collect(),
        }
    }

    fn remember_oldest(&self, tablet: &KeyRange) -> Option<Hold> {
        let mut known = self.oldest.lock();
        if !known.contains_key(tablet) {
            known.insert(tablet.clone(), self.oldest_in(tablet)?);
        }
        known.get(tablet).cloned()
    }
}
