//! What the system views show of a tablet.

use std::collections::BTreeMap;

use lg_lease::{ClaimView, Holder, Term};
use lg_types::{Key, KeyRange, Mode, Span, Timestamp, error};

use super::table_lock::bar;
use crate::job::{After, Progress, Serve, Step};
use crate::protocol::{
    LeaseHolder, LeaseInfo, Line, ListLeases, Measure, Outline, OutlineLeases, Waiter, role_name,
};
use crate::tablet::Tablet;

impl Tablet {
    fn describe(&self, ClaimView { holder, term, span, mode, token, .. }: ClaimView) -> Option<LeaseInfo> {
        let holder = match holder {
            Holder::Txn(txn) => LeaseHolder::Txn(txn),
            Holder::Lease(token) => {
                let lease = self.ledger.leases.get(&token)?;
                let (role, name) = (role_name(&lease.role).into(), lease.name.as_deref().map(String::from));
                LeaseHolder::Explicit { role, name, ttl: lease.ttl, user: lease.user }
            }
        };
        let expires_in = match term {
            Term::Until(deadline) => Some(deadline.saturating_sub(self.uptime.now())),
            Term::Saving | Term::Pinned { .. } => None,
        };
        Some(LeaseInfo { span: span.clone(), mode, token, holder, expires_in })
    }

    fn describe_all<'a>(&self, claims: impl IntoIterator<Item = ClaimView<'a>>) -> Vec<LeaseInfo> {
        let bar = bar(&Key::default());
        claims
            .into_iter()
            .filter(|claim| *claim.span != bar)
            .filter_map(|claim| self.describe(claim))
            .collect()
    }

    fn lines(&self) -> Vec<Line> {
        let (mut lines, now) = (BTreeMap::new(), self.host.clock.now());
        for (ClaimView { holder, span, mode, .. }, wait, follows) in self.locks.waiters() {
            let (Holder::Txn(txn), Some(follows)) = (holder, self.describe(follows)) else { continue };
            let KeyRange { start, end } = span.to_range();
            let line = lines.entry((start, end, mode)).or_insert_with(|| {
                let holders = self.locks.holders_against(span, mode, Line::MAX_HOLDERS);
                let holders = holders.into_iter().filter_map(|claim| self.describe(claim)).collect();
                Line { span: span.clone(), mode, holders, waiters: Vec::new() }
            });
            line.waiters.push(Waiter { txn, waited: now.since(Timestamp(wait.0)), follows });
        }
        lines.into_values().collect()
    }
}

impl Serve for ListLeases {
    type Answer = Vec<LeaseInfo>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Vec<LeaseInfo>, After)> {
        if tablet.locks.claim_count() > self.limit as usize {
            let refusal = error!(LIMIT_EXCEEDED, "a tablet has more than {} leases to list", self.limit);
            return Err(refusal.with_detail("leasegrid.waits and pg_locks have no such limit.").into());
        }
        // A share of the definition leases no key, and so shows only while it waits.
        let leases = tablet
            .locks
            .claims()
            .filter(|claim| claim.mode != Mode::DefinitionShare || claim.token.is_none());
        Ok((tablet.describe_all(leases), After::Settled))
    }
}

impl Serve for OutlineLeases {
    type Answer = Outline;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Outline, After)> {
        let range = tablet.range.clone();
        let (first, all) = (Span::Key(range.start.clone()), Span::Range(range.clone()));
        let is_listed = |claim: &ClaimView| self.lists_explicit || matches!(claim.holder, Holder::Txn(_));
        let parts = tablet.locks.samples().filter(|claim| !claim.span.covers(&all));
        let on_first = tablet.locks.claims_against(&first, Mode::Total);
        let wholes = on_first.filter(|claim| claim.span.covers(&all) && claim.token.is_some());
        let held = tablet.describe_all(parts.chain(wholes).filter(is_listed));
        let bars_readers = tablet.bar_at(&Key::default()).map(|bar| bar.txn);
        Ok((Outline { range, held, bars_readers, lines: tablet.lines() }, After::Nothing))
    }
}

impl Serve for Measure {
    type Answer = u64;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(u64, After)> {
        Ok((tablet.rows.bytes_counted_once(), After::Nothing))
    }
}
