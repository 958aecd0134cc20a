//! Bulk loads. One is announced, leases the gaps between others' leases, and brings its segments in a prepare.
//!
//! The owner never reads those segments, so it is the gateway that makes sure that their keys are new and leased.

use std::time::Duration;

use lg_lease::{ClaimView, Grant, Holder, Term};
use lg_log::Fence;
use lg_rows::Loaded;
use lg_types::{KeyRange, Mode, Span, Timestamp, Token, error};

use super::permit::Writing;
use super::{Want, disks_full};
use crate::job::{After, Need, Progress, Serve, Step};
use crate::protocol::{Expect, Gaps, LockGaps, StopExpecting, Writes};
use crate::record::Entry;
use crate::tablet::{SLICE, Tablet};

/// With more leases of transactions in its way, a load waits for those rather than go round each.
const MAX_OBSTACLES: usize = 16 * SLICE;
/// How long a load waits for the tablet to flush.
const FLUSH_PATIENCE: Duration = Duration::from_secs(60);
/// How long a request that does not queue waits for a load, which may be waiting for its transaction.
const COMMIT_PATIENCE: Duration = Duration::from_secs(5);

impl Serve for Expect {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        if !tablet.ledger.expected.contains_key(&self.0) {
            let since = tablet.issue()?;
            tablet.log(Entry::Expect(self.0, since));
            tablet
                .ledger
                .expected
                .entry(self.0)
                .and_modify(|load| load.witness = Some(tablet.rows.witness()));
        }
        tablet.ledger.expected.entry(self.0).and_modify(|load| load.heard = tablet.uptime.now());
        Ok(((), After::Settled))
    }
}

impl Serve for StopExpecting {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        if tablet.ledger.expected.contains_key(&self.0) {
            tablet.log(Entry::StopExpecting(self.0));
        }
        Ok(((), After::Settled))
    }
}

impl Serve for LockGaps {
    type Answer = Gaps;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Gaps, After)> {
        tablet.check_inside([Span::Range(self.range.clone())].iter())?;
        let fresh = tablet.issue()?;
        if self.takes {
            tablet.enter(self.txn, progress, fresh)?;
        }
        let Some(replaces) = self.for_load else {
            return Ok((tablet.lock_gaps(self, Token(fresh.0)), After::Confirmed));
        };
        if let Some(earlier) = tablet.ledger.prepared.values().find(|open| !open.loads.is_empty()) {
            return Err(Need::Holder(Holder::Txn(earlier.txn)).into());
        }
        let (gaps, hiding) = self.found.take().unwrap_or_else(|| {
            let logged = &mut tablet.logged_rows;
            let hiding = if replaces { logged.applied } else { logged.last_deletion };
            (logged.awaited, tablet.urgent) = (logged.awaited.max(hiding), true);
            tablet.snapshots.foresee_load(fresh);
            tablet.keep_passed_snapshots();
            tablet.loaders.extend(self.takes.then_some(Holder::Txn(self.txn)));
            (tablet.lock_gaps(self, Token(fresh.0)), hiding)
        });
        if tablet.logged_rows.trimmed >= hiding && tablet.snapshots_to_freeze(false).next().is_none() {
            return Ok((gaps, After::Confirmed));
        }
        self.found = Some((gaps, hiding));
        let now = tablet.uptime.instant();
        let has_waited = now - *progress.throttled_since.get_or_insert(now) > FLUSH_PATIENCE;
        // One that replaces may be a delete, for which the tablet flushes into the reserve.
        if tablet.cannot_flush && (has_waited || !replaces) {
            Err(disks_full().into())
        } else if has_waited {
            Err(error!(INSUFFICIENT_RESOURCES, "a tablet could not flush its rows ahead of a load").into())
        } else {
            Err(Need::Change.into())
        }
    }
}

impl Tablet {
    fn lock_gaps(&mut self, LockGaps { txn, range, takes, .. }: &LockGaps, token: Token) -> Gaps {
        let (holder, whole) = (Holder::Txn(*txn), Span::Range(range.clone()));
        let is_in_the_way =
            |claim: &ClaimView| claim.holder != holder && (*takes || !self.loaders.contains(&claim.holder));
        let others = self.locks.claims_against(&whole, Mode::Exclusive).filter(is_in_the_way);
        let most = self.ledger.leases.len() + MAX_OBSTACLES;
        let mut taken = Vec::from_iter(others.filter_map(|claim| claim.span.clip(range)).take(most));
        if taken.len() == most {
            taken = vec![whole.clone()];
        }
        let mut gaps = Gaps { token, free: Vec::new(), taken, rekeyed: self.rekeyed };
        if !takes || self.ledger.layout.as_ref().is_some_and(|layout| layout.require_lease) {
            return gaps;
        }
        let mut start = Some(range.start.clone());
        for taken in KeyRange::union(gaps.taken.iter().map(Span::to_range).collect()) {
            gaps.free.extend(start.map(|start| KeyRange { start, end: Some(taken.start) }));
            start = taken.end;
        }
        gaps.free.extend(start.map(|start| KeyRange { start, end: range.end.clone() }));
        gaps.free.retain(|gap| !gap.is_empty());
        for span in gaps.free.iter().cloned().map(Span::Range) {
            self.locks.restore(holder, Grant { span, mode: Mode::Exclusive, token });
        }
        gaps
    }

    /// A load has leased far more keys than it writes, so those do not count as taken.
    pub(super) fn await_loads(&self, want: Want, span: &Span, progress: &mut Progress) -> Step<()> {
        let is_load = |holder: &Holder| *holder != Holder::Txn(want.txn) && self.loaders.contains(holder);
        if !self.loaders.is_empty()
            && let Some(load) =
                self.locks.claims_against(span, want.mode).map(|claim| claim.holder).find(is_load)
        {
            let now = self.uptime.instant();
            if now < *progress.deadline.get_or_insert(now + COMMIT_PATIENCE) {
                return Err(Need::Holder(load).into());
            }
        }
        Ok(())
    }

    /// Checks the loads among `writes`, whose holds are checked already, and returns their fences.
    pub(super) fn admit_loads(&self, holder: Holder, writes: &mut Writes) -> Step<Vec<Fence>> {
        // Snapshots and the row cache need loads adopted in the order of their times, and decisions come in any.
        if self.has_prepared_load() {
            return Err(error!(SERIALIZATION_FAILURE, "another load of the table is committing").into());
        }
        let mut fences = Vec::new();
        for (loaded, expected_at) in &mut writes.loads {
            let Some(expected) =
                self.ledger.expected.get(&loaded.id).filter(|load| load.since <= *expected_at)
            else {
                let message = "the load's node was silent for too long, and its rows may have been deleted";
                return Err(error!(SERIALIZATION_FAILURE, "{message}").into());
            };
            loaded.witness.clone_from(&expected.witness);
            self.rows.check_stores(loaded)?;
            let is_explicit = |token| self.ledger.leases.contains_key(&token);
            // Its own leases of single keys lie inside its gaps.
            let covers = |grant: &Grant| {
                grant.mode.covers(Mode::Exclusive)
                    && (matches!(grant.span, Span::Range(_)) || is_explicit(grant.token))
            };
            let (range, grants) = (loaded.range(), self.locks.grants(holder).filter(covers));
            let own = grants
                .filter_map(|Grant { span, token, .. }| Some(Fence { span: span.clip(&range)?, token }));
            let own = Vec::from_iter(own);
            let known = loaded.known_keys().filter(|key| self.range.contains(key));
            let mut needed: Vec<_> = known.map(|key| self.fence_of(holder, key)).collect::<Step<_>>()?;
            if needed.is_empty() {
                // Its segment spans the tablet. Any of these leases may have all its keys here.
                needed.extend(own.iter().max_by_key(|fence| is_explicit(fence.token)).cloned());
            }
            self.permit(
                holder,
                &needed,
                Writing { adds: !loaded.only_deletes(), sets_layout: writes.layout.is_some() },
            )?;
            fences.extend(own);
        }
        Ok(fences)
    }

    /// A flush must wait for its decision, or a snapshot between the two times would find no list of segments.
    pub fn has_prepared_load(&self) -> bool {
        self.ledger.prepared_loads().next().is_some()
    }

    /// For a prepare that has committed, in the record that says so.
    pub(super) fn adopt(&mut self, holder: Holder, loads: &[Loaded], at: Timestamp) {
        loads.iter().for_each(|loaded| self.rows.adopt(loaded, at));
        // An owner does not know the keys of a load.
        if loads.iter().any(Loaded::deletes_any) {
            self.deletes.complete_after = self.deletes.complete_after.max(at);
        }
        self.log_manifest();
        // Its other writes may take longer to show, so from now on every reader waits.
        self.locks.set_term(holder, Term::Pinned { at: Timestamp::MIN, prepared: true });
        self.urgent = true;
    }
}
