//! Commits, prepares, and what participants tell each other about them.

use std::sync::Arc;
use std::time::Duration;

use lg_lease::{ClaimView, Grant, Holder, Term};
use lg_log::Fence;
use lg_types::{Error, Key, KeyRange, Mode, RequestId, Span, SqlState, Timestamp, Token, TxnId};

use super::permit::{Writing, being_dropped};
use super::{Want, check_count, lost_txn_lease, not_exclusive};
use crate::job::{After, Need, Progress, Serve, Step, Stop};
use crate::ledger::{Batch, MANY_COMMITTED, Outcome, Prepared};
use crate::protocol::{
    Commit, Decide, Hold, Inquire, MAX_SPANS, Once, OpenPrepares, Prepare, Retire, Vote, Wait, Window,
    Writes, contended, table_was_locked,
};
use crate::record::{Entry, Written, bytes_of};
use crate::saving::Effect;
use crate::tablet::{SLICE, SLICE_BYTES, Tablet};

/// How long a prepare waits for word from its gateway. Asking the others may abort a slow transaction, so
/// this is longer than the gap between a healthy gateway's renewals.
pub const GATEWAY_PATIENCE: Duration = Duration::from_secs(2);

/// Six stores each check a record's fences in one step, at about half a microsecond apiece.
const MAX_FENCES: usize = 16 * SLICE;

/// The longest that a commit waits for a lease. Its other parts are prepared meanwhile, and hold up readers.
const TAKING_PATIENCE: Duration = Duration::from_millis(100);

/// The least span that has the keys of `rows`, which are sorted.
fn span_of<T>(rows: &[(Key, T)]) -> Span {
    match rows {
        [(first, _), .., (last, _)] => Span::Range(KeyRange { start: first.clone(), end: Some(last.next()) }),
        _ => Span::Key(rows[0].0.clone()),
    }
}

/// As many of `rows` as one step should handle.
fn first_slice(rows: &[Written]) -> &[Written] {
    let mut bytes = 0;
    let fits = |row: &&Written| {
        let before = bytes;
        bytes += bytes_of(row);
        before < SLICE_BYTES
    };
    &rows[..rows.iter().take(SLICE).take_while(fits).count()]
}

impl Writes {
    fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.loads.is_empty() && self.layout.is_none()
    }

    fn first_key(&self) -> Option<&Key> {
        self.holds.first().map(|hold| hold.span.start()).or(self.rows.first().map(|(key, _)| key))
    }
}

impl Tablet {
    /// Checks a transaction's leases and pins them. From here on its writes cannot be refused, and must be logged at once.
    fn admit(
        &mut self,
        txn: TxnId,
        writes: &mut Writes,
        prepared: bool,
        progress: &mut Progress,
    ) -> Step<Batch> {
        let holder = Holder::Txn(txn);
        let at = self.issue()?;
        let since = self.enter(txn, progress, at)?;
        let slice = progress.cursor..progress.cursor + first_slice(&writes.rows[progress.cursor..]).len();
        if writes.layout.is_none() {
            self.fit_to_layout(writes.rows[slice.clone()].iter_mut().flat_map(|(_, row)| row))?;
        }
        let slice = &writes.rows[slice];
        let last_slice = progress.cursor + slice.len() == writes.rows.len();
        if last_slice && !writes.is_empty() {
            self.await_room(Tablet::has_room_to_write, progress)?;
        }
        if progress.cursor == 0 && !writes.takes.is_empty() {
            self.take_owed(txn, writes, at, progress)?;
        }
        if progress.cursor == 0 || last_slice {
            for hold in &writes.holds {
                match hold.user {
                    // It has lost its share, or never got one. Its other parts may be prepared, so it cannot wait.
                    Some(_) if !writes.is_empty() && self.is_being_redefined(txn, &hold.span) => {
                        return Err(contended().into());
                    }
                    Some(_) => self.act_under(txn, hold)?,
                    None if hold.token < since => return Err(lost_txn_lease().into()),
                    None => {}
                }
            }
        }
        let is_large = slice.len() < writes.rows.len();
        if is_large {
            if progress.cursor == 0 {
                progress.is_under_term = writes.is_under_term;
                progress.encoded.expect(SLICE_BYTES + writes.rows.iter().map(bytes_of).sum::<usize>());
                progress.fences.reserve(writes.rows.len());
            }
            progress.encoded.push(&Entry::Rows(slice.into()));
        }
        if !slice.is_empty() {
            let (earlier, adds) = (progress.fences.len(), slice.iter().any(|(_, row)| row.is_some()));
            // A feed's marker is no row, so the layout's lease serves for it.
            let is_marker = writes.layout.is_some() && slice[0].0.is_empty();
            self.fence_rows(holder, &slice[usize::from(is_marker)..], &mut progress.fences)?;
            self.permit(
                holder,
                &progress.fences[earlier..],
                Writing { adds, sets_layout: writes.layout.is_some() },
            )?;
        }
        progress.cursor += slice.len();
        if !last_slice {
            return Err(Need::Turn.into());
        }
        if writes.layout.is_some() {
            let whole = Span::Range(self.range.clone());
            self.sole_claim(holder, &whole).ok_or_else(not_exclusive)?;
        }
        if !writes.loads.is_empty() {
            if !prepared {
                return Err(Error::internal("a load came without a prepare").into());
            }
            progress.load_fences = self.admit_loads(holder, writes)?;
            // Its segments have every column of its plan.
            self.take_offer_if_named(progress);
        }
        self.locks.set_term(holder, Term::Pinned { at, prepared });
        self.rekeying.extend(writes.rekeys.then_some(holder));
        self.refills.expect(holder, std::mem::take(&mut writes.refills));
        if writes.locks_table {
            self.note_table_locker(holder);
        }
        if progress.fences.len() > MAX_FENCES && writes.holds.iter().all(|hold| hold.user.is_none()) {
            progress.fences = self.widen(holder, &writes.rows, Token(at.0));
        }
        if is_large {
            self.saving.start_with(std::mem::take(&mut progress.encoded));
        }
        if !is_large && writes.rows.iter().any(|(key, _)| self.locks.has_long_line(key)) {
            self.saving.hurry();
        }
        Ok(Batch { at, rows: std::mem::take(&mut writes.rows), layout: writes.layout.take().map(Arc::new) })
    }

    /// Call once the request has its lease.
    pub(super) fn check_not_overtaken(&self, relies_since: Option<Timestamp>) -> Step<()> {
        let is_late = relies_since.is_some_and(|since| self.table_unlocked > since);
        if is_late { Err(table_was_locked().into()) } else { Ok(()) }
    }

    fn take_owed(
        &mut self,
        txn: TxnId,
        writes: &Writes,
        fresh: Timestamp,
        progress: &mut Progress,
    ) -> Step<()> {
        check_count(writes.takes.len(), MAX_SPANS)?;
        let mut vacant = Vec::new();
        for &(position, must_be_vacant) in &writes.takes {
            let row =
                writes.rows.get(position as usize).ok_or_else(|| Error::internal("a lease has no row"))?;
            let span = Span::Key(row.0.clone());
            self.check_inside(std::iter::once(&span))?;
            let may_wait = progress.deadline.is_some() || self.locks.pinned_in(&span).next().is_some();
            let wait = Wait::For(if may_wait { TAKING_PATIENCE } else { Duration::ZERO });
            match self.take(Want { txn, mode: Mode::Exclusive, wait, fresh }, &span, progress) {
                Err(Stop::Fail(error)) if error.state == SqlState::LOCK_NOT_AVAILABLE => {
                    return Err(contended().into());
                }
                taken => taken?,
            };
            vacant.extend(must_be_vacant.then_some(span));
        }
        self.check_not_overtaken(writes.relies_since)?;
        let window = Window { max_rows: (!vacant.is_empty()).into(), reverse: false };
        let page = self.page(&vacant, None, window, progress)?;
        if page.rows.is_empty() && page.rest.is_none() { Ok(()) } else { Err(contended().into()) }
    }

    /// Gives `txn` a claim of its own inside an explicit lease, so that the keys stay locked until its writes
    /// settle even if the lease ends first.
    pub(super) fn act_under(&mut self, txn: TxnId, hold: &Hold) -> Step<()> {
        let (holder, mode) = (Holder::Txn(txn), self.check_hold(hold)?);
        let Some(span) = hold.span.clip(&self.range) else { return Ok(()) };
        self.await_writes(&span, |_, _| true)?;
        // The lease's next user tells by the token whose commit it must wait for.
        if self.locks.claim_on(holder, &span, mode).is_none()
            || !self.locks.holds_by(holder, &span, hold.token)
        {
            self.locks.restore(holder, Grant { span, mode, token: hold.token });
        }
        Ok(())
    }

    /// Finds the exclusive lease behind each row. Rows under one range share a fence.
    fn fence_rows<T>(&self, holder: Holder, rows: &[(Key, T)], fences: &mut Vec<Fence>) -> Step<()> {
        if !rows.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(Error::internal("a transaction's rows are out of order").into());
        }
        let mut rest = rows;
        while let Some((first, _)) = rest.first() {
            let span = Span::Key(first.clone());
            let (claim, token) =
                self.locks.claim_on(holder, &span, Mode::Exclusive).ok_or_else(not_exclusive)?;
            let run = rest.iter().take_while(|(key, _)| claim.contains(key)).count();
            fences.push(Fence { span: span_of(&rest[..run]), token });
            rest = &rest[run..];
        }
        Ok(())
    }

    /// Leases the gaps between `rows` too, wherever no one else has a claim, so that a few ranges fence them
    /// all. Like any upgrade it takes a new token.
    fn widen<T>(&mut self, holder: Holder, rows: &[(Key, T)], token: Token) -> Vec<Fence> {
        let others = self.locks.claims().filter(|claim| claim.holder != holder);
        let mut cuts: Vec<_> =
            others.map(|claim| rows.partition_point(|(key, _)| key < claim.span.start())).collect();
        cuts.extend([0, rows.len()]);
        cuts.sort_unstable();
        cuts.dedup();
        let lease = |cut: &[usize]| {
            let span = span_of(&rows[cut[0]..cut[1]]);
            self.locks.restore(holder, Grant { span: span.clone(), mode: Mode::Exclusive, token });
            Fence { span, token }
        };
        cuts.windows(2).map(lease).collect()
    }

    /// The commit that keeps `want` from `span`, if only by what it took in [`Self::widen`]. No other range has
    /// the commit's own time for its token.
    pub(super) fn widened_over(&self, want: Want, span: &Span) -> Option<Holder> {
        let is_widened = |claim: &ClaimView| match (claim.span, claim.term) {
            (Span::Range(_), Term::Pinned { at, .. }) => claim.token == Some(Token(at.0)),
            _ => false,
        };
        let mut rivals =
            self.locks.claims_against(span, want.mode).filter(|claim| claim.holder != Holder::Txn(want.txn));
        let first = rivals.next().filter(is_widened)?;
        rivals.all(|claim| is_widened(&claim)).then_some(first.holder)
    }

    /// Logs a write, to become visible and free its writer's keys once it is saved.
    pub(super) fn write(&mut self, holder: Holder, entry: Entry) {
        let Batch { at, rows, .. } = self.log(entry).expect("the entry commits a batch");
        self.saving.then(Effect::Write { holder, at, rows: rows.into_iter() });
    }

    /// Returns whether the prepare was open. `at_once` need not wait for the log, as every vote is saved.
    pub fn decide(&mut self, id: RequestId, commit: Option<Timestamp>, at_once: bool) -> bool {
        let Some(prepared) = self.ledger.prepared.get_mut(&id) else { return false };
        let loads = std::mem::take(&mut prepared.loads);
        let (holder, small) = (Holder::Txn(prepared.txn), prepared.batch.rows.len() <= SLICE);
        let entry = Entry::Decide(id, commit);
        let Some(at) = commit else {
            // An abort can overtake the saving of its prepare, whose tokens must reach the stores first.
            self.log(entry);
            self.saving.then(Effect::Free(holder));
            return true;
        };
        self.host.clock.observe(at);
        self.urgent |= (self.ledger.committed.len() + 1).is_multiple_of(MANY_COMMITTED);
        if !loads.is_empty() {
            self.adopt(holder, &loads, at);
        }
        if at_once && small {
            let batch = self.log(entry).expect("the entry commits a batch");
            self.put(at, batch.rows.into_iter());
            self.free(holder, false);
        } else {
            self.write(holder, entry);
        }
        true
    }

    /// Makes sure that `id` never prepares here, unless it already has.
    fn refuse(&mut self, id: RequestId) -> Outcome {
        self.ledger.outcome(id).unwrap_or_else(|| {
            self.log(Entry::Outcome(id, Outcome::aborted()));
            Outcome::aborted()
        })
    }
}

impl Outcome {
    fn vote(self) -> Option<Vote> {
        match self {
            Outcome::Prepared(at) => Some(Vote::Prepared(at)),
            Outcome::Committed(at) => Some(Vote::Committed(at)),
            _ => None,
        }
    }
}

impl Serve for Commit {
    type Answer = Timestamp;
    const ENDS_TXN: bool = true;
    const COMMITS: bool = true;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Timestamp, After)> {
        let only_confirms = self.writes.is_empty();
        let batch = tablet.admit(self.txn, &mut self.writes, false, progress)?;
        let (holder, at) = (Holder::Txn(self.txn), batch.at);
        if only_confirms {
            tablet.free(holder, false);
            progress.ticket = None;
            return Ok((at, if self.writes.locks_table { After::Settled } else { After::Confirmed }));
        }
        progress.fences.drain(..).for_each(|fence| tablet.fence(fence));
        tablet.write(holder, Entry::Write(batch));
        tablet.log(Entry::Outcome(self.once.id, Outcome::Committed(at)));
        Ok((at, After::Saved))
    }

    fn once(&self) -> Option<Once> {
        (!self.writes.is_empty()).then_some(self.once)
    }

    fn recall(&self, outcome: Outcome) -> Option<Timestamp> {
        if let Outcome::Committed(at) = outcome { Some(at) } else { None }
    }

    fn txn(&self) -> Option<TxnId> {
        Some(self.txn)
    }

    fn key(&self) -> Option<&Key> {
        self.writes.first_key()
    }
}

impl Serve for Prepare {
    type Answer = Vote;
    const ENDS_TXN: bool = true;
    const COMMITS: bool = true;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Vote, After)> {
        // Even one that writes nothing here, since others would take its vote for a refusal.
        if tablet.ledger.retired {
            return Err(being_dropped().into());
        }
        let (txn, batch) = (self.txn, tablet.admit(self.txn, &mut self.writes, true, progress)?);
        // A row under a fence is written, or inside a range that is kept.
        let fenced = |key: &Key| {
            let before = progress.fences.partition_point(|fence| fence.span.start() <= key);
            progress.fences[..before].last().is_some_and(|fence| fence.span.contains(key))
        };
        let is_implied = |grant: &Grant| {
            grant.mode == Mode::Exclusive && matches!(&grant.span, Span::Key(key) if fenced(key))
        };
        let grants = tablet.locks.grants(Holder::Txn(txn)).filter(|grant| !is_implied(grant)).collect();
        if !progress.load_fences.is_empty() {
            progress.fences.append(&mut progress.load_fences);
            progress.fences = Fence::highest(std::mem::take(&mut progress.fences));
        }
        progress.fences.drain(..).for_each(|fence| tablet.fence(fence));
        let (vote, participants) = (Vote::Prepared(batch.at), std::mem::take(&mut self.participants));
        let resolve_at = tablet.uptime.now() + GATEWAY_PATIENCE;
        let since = Some(tablet.uptime.instant());
        let (loads, is_in_doubt, undecided_at) = Default::default();
        let prepared = Prepared {
            txn,
            batch,
            grants,
            participants,
            loads,
            resolve_at,
            is_in_doubt,
            undecided_at,
            since,
        };
        tablet.log(Entry::Prepare(self.once.id, prepared));
        if !self.writes.loads.is_empty() {
            tablet.log(Entry::Loads(
                self.once.id,
                self.writes.loads.drain(..).map(|(loaded, _)| loaded).collect(),
            ));
        }
        Ok((vote, After::Saved))
    }

    fn once(&self) -> Option<Once> {
        Some(self.once)
    }

    fn recall(&self, outcome: Outcome) -> Option<Vote> {
        outcome.vote()
    }

    fn txn(&self) -> Option<TxnId> {
        Some(self.txn)
    }

    fn key(&self) -> Option<&Key> {
        self.writes.first_key()
    }
}

impl Serve for Decide {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        if let Some(at) = self.commit {
            tablet.hear_time(at)?;
            if tablet.ledger.prepared.get(&self.id).is_some_and(|prepared| at < prepared.batch.at) {
                return Err(Error::internal("a transaction cannot commit before it was prepared").into());
            }
        }
        if tablet.decide(self.id, self.commit, true) {
            return Ok(((), After::SavedAtLeisure));
        }
        if self.commit.is_none() {
            tablet.refuse(self.id);
        }
        tablet.end_unless_pinned(self.txn);
        Ok(((), After::Settled))
    }
}

impl Serve for Inquire {
    type Answer = Option<Vote>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Option<Vote>, After)> {
        Ok((tablet.refuse(self.id).vote(), After::Settled))
    }
}

impl Serve for OpenPrepares {
    type Answer = Vec<RequestId>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Vec<RequestId>, After)> {
        Ok((tablet.ledger.prepared.keys().copied().collect(), After::Settled))
    }
}

impl Serve for Retire {
    type Answer = Option<Timestamp>;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Option<Timestamp>, After)> {
        if !tablet.ledger.retired {
            tablet.log(Entry::Retire);
        }
        if tablet.rows.end_history() {
            tablet.log_manifest();
        }
        if tablet.is_participant() {
            return Err(Need::Change.into());
        }
        // Only now: a new confirmation for each step would wake the next one at once.
        progress.ticket = None;
        Ok((tablet.rows.end_of_history(), After::Settled))
    }
}
