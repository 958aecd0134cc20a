//! What a search for deadlocks needs to know.
//!
//! A chain of waiters always ends at a holder. So searches go from holder to holder, and the waiters between
//! them, however many, are never listed.

use std::collections::{BTreeMap, BTreeSet};

use lg_types::{KeyRange, Mode, Span, Token, TxnId};

use super::line::{FIRST_ARRIVAL, Loose};
use super::{Claim, LockTable};
use crate::tree::Place;
use crate::{Holder, Term, WaitsFor};

impl LockTable {
    /// Whether [`Self::take_suspects`] has anything to look at.
    pub fn has_changed_waits(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Transactions that someone may have begun to wait for since the last call, or with `all`, at any time.
    /// Every new deadlock has one of them on it, here or at another tablet.
    pub fn take_suspects(&mut self, all: bool) -> Vec<TxnId> {
        let mut claims = std::mem::take(&mut self.changed);
        claims.retain(|&(place, id)| self.claims.get(id).is_some_and(|claim| claim.place == place));
        let (mut waiting, granted): (Vec<_>, Vec<_>) =
            claims.into_iter().map(|(_, id)| id).partition(|&id| self.claims[id].waiting.is_some());
        if all {
            let everything = Span::Range(KeyRange::default());
            waiting = self.line.claims.conflicting(&everything, Mode::AGAINST_ALL, Place::BACK).collect();
        }
        let is_wanted = |&id: &usize| self.is_wanted(&self.claims[id]);
        self.running(self.held_near(waiting).into_iter().chain(granted.into_iter().filter(is_wanted)))
    }

    /// Every holder that one of `txns` waits for, also by way of other waiters, and perhaps a few more.
    pub fn blockers(&self, txns: &[TxnId]) -> Vec<TxnId> {
        let waiting = txns.iter().flat_map(|&txn| self.waiting_claims(Holder::Txn(txn)));
        self.running(self.held_near(waiting.collect()).into_iter())
    }

    /// The holders that one of `txns` waits for, or stands in line for. Explicit leases are among them.
    /// With `only_direct`, just those who have what it wants.
    pub fn obstacles(&self, txns: &[TxnId], only_direct: bool) -> Vec<Holder> {
        let waiting = txns.iter().flat_map(|&txn| self.waiting_claims(Holder::Txn(txn)));
        let held = waiting.flat_map(|id| match &self.claims[id] {
            Claim { span, mode, .. } if only_direct => self.held_against(span, *mode).collect(),
            _ => self.in_the_way_of(id),
        });
        Vec::from_iter(held.map(|claim| self.holding_of(claim).holder).collect::<BTreeSet<_>>())
    }

    /// The waits of each of `txns`, which are sorted, for the others and for itself.
    pub fn waits_among(&self, txns: &[TxnId]) -> Vec<WaitsFor> {
        let mut waits = Vec::new();
        for &waiter in txns {
            for id in self.waiting_claims(Holder::Txn(waiter)) {
                let Claim { holding, ref span, mode, waiting, .. } = self.claims[id];
                let is_other = |other: usize| self.claims[other].holding != holding;
                let direct = self.running(
                    self.held
                        .conflicting(span, mode)
                        .filter(|&other| is_other(other) && !self.claims[other].is_reserved),
                );
                let reached = self.running(self.in_the_way_of(id).into_iter());
                let wait = waiting.expect("it waits").name;
                waits.extend(reached.into_iter().filter(|holder| txns.binary_search(holder).is_ok()).map(
                    |holder| WaitsFor {
                        waiter,
                        wait,
                        holder,
                        is_direct: direct.binary_search(&holder).is_ok(),
                    },
                ));
            }
        }
        waits
    }

    /// Whether `holder` and another that went first each want what the other has, as when two upgrade one row.
    /// Thousands may try that at once, and a search would find that each waits for all the others.
    pub fn upgrades_in_vain(&self, holder: Holder) -> bool {
        let holds_up = |holding: usize, claim: &Claim| {
            self.find_held(holding, &claim.span, |held| {
                !held.is_reserved && held.mode.conflicts_with(claim.mode)
            })
            .is_some()
        };
        let went_first = self.waiting_claims(holder).map(|id| &self.claims[id]);
        went_first.filter(|own| own.place < FIRST_ARRIVAL).any(|own| {
            let is_other =
                |other: usize| self.claims[other].holding != own.holding && !self.claims[other].is_reserved;
            let rival = self.line.claims.latest(&own.span, own.mode, FIRST_ARRIVAL, is_other);
            let rival = rival.map(|rival| &self.claims[rival]);
            rival.is_some_and(|rival| holds_up(own.holding, rival) && holds_up(rival.holding, own))
        })
    }

    /// Whether `txn` is still in the wait of that name.
    pub fn is_waiting(&self, txn: TxnId, wait: Token) -> bool {
        self.named_wait(txn, wait).is_some()
    }

    /// From now on that wait is for holders alone, and for no other waiter or reservation.
    pub fn let_pass(&mut self, txn: TxnId, wait: Token) {
        let Some(id) = self.named_wait(txn, wait) else { return };
        self.leave_line(id, self.claims[id].waiting.expect("it waits"));
        let place = Place::passing(wait);
        self.claims[id].place = place;
        self.enter_line(id);
        self.advance(Loose::from_iter([(place, id)]));
    }

    /// A wait has begun, or a claim that others may wait for was granted.
    pub(super) fn note_change(&mut self, id: usize) {
        self.changed.push((self.claims[id].place, id));
    }

    fn waiting_claims(&self, holder: Holder) -> impl Iterator<Item = usize> {
        let claims = self.holding(holder).into_iter().flat_map(|holding| &holding.waiting);
        claims.copied().filter(|&id| !self.claims[id].is_reserved)
    }

    fn named_wait(&self, txn: TxnId, wait: Token) -> Option<usize> {
        let is_named = |&id: &usize| self.claims[id].waiting.is_some_and(|waiting| waiting.name == wait);
        self.waiting_claims(Holder::Txn(txn)).find(is_named)
    }

    /// The held claims that a waiter waits for, also by way of the waiters ahead of it.
    fn in_the_way_of(&self, id: usize) -> Vec<usize> {
        let Claim { holding, ref span, mode, place, .. } = self.claims[id];
        let is_other = |other: usize| self.claims[other].holding != holding;
        match self.line.claims.latest(span, mode, place.horizon(), is_other) {
            Some(_) if mode != Mode::DefinitionChange => self.held_near(vec![id]),
            _ => self.held_against(span, mode).filter(|&other| is_other(other)).collect(),
        }
    }

    pub(super) fn held_against<'a>(&'a self, span: &'a Span, mode: Mode) -> impl Iterator<Item = usize> {
        self.held.conflicting(span, mode).filter(move |&claim| self.stands_against(claim, mode))
    }

    /// The claims that are held on the keys of these waiters, or of any chain of overlapping waiters ahead of them.
    fn held_near(&self, mut waiting: Vec<usize>) -> Vec<usize> {
        // What a later one reaches includes the reach of those inside it.
        waiting.sort_unstable_by_key(|&id| std::cmp::Reverse(self.claims[id].place));
        let mut reached = BTreeMap::<_, KeyRange>::new();
        for Claim { span, place, .. } in waiting.into_iter().map(|id| &self.claims[id]) {
            let mut range = span.to_range();
            if reached.range(..=span.start()).next_back().is_none_or(|(_, wider)| !wider.covers(&range)) {
                while let Some(wider) = self.widened(&range, place.horizon()) {
                    range = wider;
                }
                let known = reached.entry(range.start.clone()).or_insert_with(|| range.clone());
                known.end = known.end.take().zip(range.end).map(|(one, other)| one.max(other));
            }
        }
        let spans: Vec<_> =
            KeyRange::union(reached.into_values().collect()).into_iter().map(Span::Range).collect();
        let held = spans.iter().flat_map(|span| self.held.conflicting(span, Mode::AGAINST_ALL));
        held.filter(|&id| self.may_hold_up(&self.claims[id])).collect()
    }

    /// The holders of `claims` that could themselves be waiting, sorted.
    fn running(&self, claims: impl Iterator<Item = usize>) -> Vec<TxnId> {
        let txn = |claim| match self.holding_of(claim) {
            &super::Holding { holder: Holder::Txn(txn), term: Term::Until(_), .. } => Some(txn),
            _ => None,
        };
        let mut txns: Vec<_> = claims.filter_map(txn).collect();
        txns.sort_unstable();
        txns.dedup();
        txns
    }
}
