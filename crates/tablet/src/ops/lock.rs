//! Transaction leases, which live only in memory.

use lg_lease::{Holder, Term, Turn};
use lg_types::{Key, Mode, Span, Timestamp, Token, TxnId, error};

use super::commit::GATEWAY_PATIENCE;
use super::{Want, check_count, deadlock, lost_txn_lease};
use crate::job::{After, Need, Progress, Serve, Step};
use crate::protocol::{
    Blockers, Claimants, GiveBack, GiveUp, KeepAlive, Lock, LockUnchanged, Locked, MAX_SPANS, Obstacle,
    Obstacles, Reserve, Unlock, Untangle, Vouch, Wait, WaitsAmong, WaitsFor, Window, concurrent_update,
};
use crate::tablet::Tablet;

impl Serve for Lock {
    type Answer = Locked;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Locked, After)> {
        check_count(self.spans.len(), MAX_SPANS)?;
        if progress.since.is_none() {
            tablet.check_inside(self.spans.iter())?;
            progress.arrived = self.began;
        }
        let fresh = tablet.issue()?;
        tablet.enter(self.txn, progress, fresh)?;
        progress.passes_table_locks = self.passes_table_locks;
        let want = Want { txn: self.txn, mode: self.mode, wait: self.wait, fresh };
        while let Some(span) = self.spans.get(progress.cursor) {
            let taken = progress.cursor - progress.skipped.len();
            let enough = self.wait == Wait::Skip && taken >= self.max_spans as usize;
            if let Some(snapshot) = progress.snapshot {
                tablet.leave_line_if_newer(want, span, snapshot, progress)?;
            }
            if !enough {
                tablet.await_decisions(want, span, progress)?;
            }
            if enough
                || !tablet.pass_freed_values(want, span, progress)?
                || !tablet.take(want, span, progress)?
            {
                progress.skipped.push(progress.cursor as u32);
            }
            progress.cursor += 1;
        }
        // In a mode that keeps rows, every earlier writer had these keys until its rows were visible.
        if let Some(arrived) = progress.arrived.filter(|_| !self.mode.keeps_row() && self.window.max_rows > 0)
        {
            let may_be_acknowledged = |at, prepared| prepared && at <= arrived;
            self.spans.iter().try_for_each(|span| tablet.await_writes(span, may_be_acknowledged))?;
        }
        let page = if progress.skipped.is_empty() {
            tablet.page(&self.spans, None, self.window, progress)?
        } else if progress.skipped.len() == self.spans.len() {
            tablet.page_of_skipped(self.spans[0].start(), self.mode)
        } else {
            let taken = (0..).zip(&self.spans).filter(|(at, _)| progress.skipped.binary_search(at).is_err());
            let taken: Vec<_> = taken.map(|(_, span)| span.clone()).collect();
            tablet.page(&taken, None, self.window, progress)?
        };
        let skipped = std::mem::take(&mut progress.skipped);
        let keys = self.spans.iter().filter(|span| self.window.max_rows > 0 && matches!(span, Span::Key(_)));
        let rekeyed =
            keys.map(Span::start).map(|key| tablet.replaced_at(key, &page)).fold(tablet.rekeyed, Ord::max);
        Ok((
            Locked {
                token: Token(fresh.0),
                skipped,
                page,
                rekeyed,
                table_unlocked: tablet.table_unlocked,
                has_seen_table_lock: tablet.has_seen_table_lock,
            },
            After::Confirmed,
        ))
    }

    fn txn(&self) -> Option<TxnId> {
        Some(self.txn)
    }

    fn key(&self) -> Option<&Key> {
        self.spans.first().map(Span::start)
    }
}

impl Serve for LockUnchanged {
    type Answer = Locked;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Locked, After)> {
        progress.snapshot = Some(self.snapshot);
        self.lock.step(tablet, progress)
    }

    fn txn(&self) -> Option<TxnId> {
        self.lock.txn()
    }

    fn key(&self) -> Option<&Key> {
        self.lock.key()
    }
}

impl Serve for Reserve {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<((), After)> {
        if let Some(range) = self.range.intersect(&tablet.range) {
            // No token comes of this, so it need not wait for a ceiling.
            let fresh = tablet.host.clock.now();
            tablet.enter(self.txn, progress, fresh)?;
            let turn = Turn { arrived: self.began, queues: true, reserves: true, passes: false };
            tablet.locks.lock(Holder::Txn(self.txn), &Span::Range(range), self.mode, Token(fresh.0), turn);
        }
        Ok(((), After::Nothing))
    }
}

impl Serve for Unlock {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        let cancelled = || error!(QUERY_CANCELED, "the wait for a lease was cancelled");
        tablet.parked.fail_unless(self.txn, |op| self.keep_leases && op.commits, cancelled);
        if self.keep_leases {
            tablet.stop_waiting(self.txn);
        } else {
            tablet.end_unless_pinned(self.txn);
        }
        Ok(((), After::Nothing))
    }
}

impl Serve for GiveBack {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        let status = tablet.locks.status(Holder::Txn(self.txn));
        if status.is_some_and(|(since, _)| since < Token(self.granted_before.0)) {
            tablet.end_unless_pinned(self.txn);
        }
        Ok(((), After::Nothing))
    }
}

impl Serve for GiveUp {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        let holder = Holder::Txn(self.txn);
        if let Some((_, Term::Until(_))) = tablet.locks.status(holder) {
            if tablet.table_lockers.contains(&holder) {
                tablet.note_table_unlocked();
            }
            let is_named = |span: &Span| match (&self.keys, span) {
                (Some(keys), Span::Key(key)) => keys.binary_search(key).is_ok(),
                (keys, _) => keys.is_none(),
            };
            let is_done = tablet.locks.give_up_latest(holder, &self.granted, is_named);
            tablet.wake_granted(false);
            if !is_done {
                return Err(Need::Turn.into());
            }
        }
        Ok(((), After::Confirmed))
    }
}

impl Serve for KeepAlive {
    type Answer = ();
    const RENEWS: bool = true;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        let now = tablet.uptime.now();
        self.txns.sort_unstable();
        for &txn in &self.txns {
            if let Some((_, Term::Until(_))) = tablet.locks.status(Holder::Txn(txn)) {
                tablet.locks.set_term(Holder::Txn(txn), tablet.txn_term());
            }
        }
        for prepared in tablet.ledger.prepared.values_mut() {
            if self.txns.binary_search(&prepared.txn).is_ok() {
                prepared.resolve_at = now + GATEWAY_PATIENCE;
            }
        }
        if let Some(txn) = self.txns.first() {
            tablet.ledger.hear(txn.0.issuer(), now);
        }
        Ok(((), After::Nothing))
    }
}

impl Serve for Vouch {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        // Under a saved ceiling, so that a successor's times are higher too.
        tablet.issue()?;
        let since = tablet.locks.status(Holder::Txn(self.txn)).map(|(since, _)| since);
        for hold in &self.holds {
            match hold.user {
                Some(_) => drop(tablet.check_hold(hold)?),
                None if since.is_some_and(|since| since <= hold.token) => {}
                None => return Err(lost_txn_lease().into()),
            }
        }
        Ok(((), After::Confirmed))
    }
}

impl Serve for Blockers {
    type Answer = Vec<TxnId>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Vec<TxnId>, After)> {
        Ok((tablet.locks.blockers(&self.txns), After::Confirmed))
    }
}

impl Tablet {
    /// Fails a request whose turn has come for a row that is newer than its `snapshot`, and passes the turn on at once.
    fn leave_line_if_newer(
        &mut self,
        want: Want,
        span: &Span,
        snapshot: Timestamp,
        progress: &Progress,
    ) -> Step<()> {
        let claims = || self.locks.claims_against(span, want.mode);
        // Behind a table lock, its sender may yet take a new snapshot.
        let is_for_row =
            self.table_unlocked <= snapshot && claims().all(|claim| matches!(claim.span, Span::Key(_)));
        let has_turn = claims().any(|claim| claim.holder == Holder::Txn(want.txn) && claim.token.is_none());
        if !has_turn || !is_for_row {
            return Ok(());
        }
        let page =
            self.page(std::slice::from_ref(span), None, Window { max_rows: 1, reverse: false }, progress);
        if page.is_ok_and(|page| page.newest > snapshot) {
            self.locks.forgo(Holder::Txn(want.txn), span, want.mode);
            return Err(concurrent_update().into());
        }
        Ok(())
    }

    /// A load marks the range of the unique values that it frees, and needs their entries to commit. A reader would
    /// keep one while it waits for its row, so it first waits for that mark.
    fn pass_freed_values(&mut self, want: Want, span: &Span, progress: &mut Progress) -> Step<bool> {
        if want.mode != Mode::Shared {
            return Ok(true);
        }
        // That share has served only to wait, and would hold up the next mark.
        self.locks.forgo(Holder::Txn(want.txn), span, Mode::KeyShare);
        self.wake_granted(false);
        let is_marked = self.locks.claims_against(span, Mode::KeyShare).any(|claim| {
            claim.holder != Holder::Txn(want.txn)
                && matches!((claim.mode, claim.span), (Mode::KeyChange, Span::Range(_)))
        });
        Ok(!is_marked || self.take(Want { mode: Mode::KeyShare, ..want }, span, progress)?)
    }

    fn obstacle(&self, holder: Holder) -> Option<Obstacle> {
        match holder {
            Holder::Txn(txn) => Some(Obstacle::Txn(txn)),
            Holder::Lease(token) => Some(Obstacle::Lease(token, self.ledger.leases.get(&token)?.user)),
        }
    }
}

impl Serve for Claimants {
    type Answer = Vec<Vec<Obstacle>>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Self::Answer, After)> {
        /// More can only be sharing the key.
        const FEW: usize = 8;
        check_count(self.keys.len(), MAX_SPANS)?;
        let claimants = |key: &Key| {
            let span = Span::Key(key.clone());
            let claims = tablet.locks.claims_against(&span, self.mode);
            Vec::from_iter(claims.filter_map(|claim| tablet.obstacle(claim.holder)).take(FEW))
        };
        Ok((self.keys.iter().map(claimants).collect(), After::Confirmed))
    }
}

impl Serve for Obstacles {
    type Answer = Vec<Obstacle>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Vec<Obstacle>, After)> {
        let obstacle = |holder| tablet.obstacle(holder);
        Ok((
            tablet.locks.obstacles(&self.txns, self.only_direct).into_iter().filter_map(obstacle).collect(),
            After::Confirmed,
        ))
    }
}

impl Serve for WaitsAmong {
    type Answer = Vec<WaitsFor>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Vec<WaitsFor>, After)> {
        Ok((tablet.locks.waits_among(&self.txns), After::Confirmed))
    }
}

impl Serve for Untangle {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        match *self {
            Untangle::Fail(txn, wait) if tablet.locks.is_waiting(txn, wait) => {
                tablet.parked.fail(txn, deadlock);
                tablet.stop_waiting(txn);
            }
            Untangle::Fail(..) => {}
            Untangle::Pass(txn, wait) => {
                tablet.locks.let_pass(txn, wait);
                tablet.wake_granted(false);
            }
        }
        Ok(((), After::Nothing))
    }
}
