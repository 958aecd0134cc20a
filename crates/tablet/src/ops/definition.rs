//! Lets a table's definition change beside its explicit leases (journal/migrations-beside-leases.md).
//!
//! A [`Mode::DefinitionChange`] ignores those leases. So whoever writes under one has a [`Mode::DefinitionShare`], for
//! which the change does wait. A share passes a change that is still waiting, or the lease could run out meanwhile.
//! Only a [`Drain`] holds new shares back, and briefly, so that there comes a moment without any.

use std::time::Duration;

use lg_lease::{ClaimView, Holder};
use lg_types::{Mode, Span, SqlState, Timestamp, Token, TxnId};

use super::Want;
use crate::job::{After, Need, Progress, Serve, Step, Stop};
use crate::protocol::{Drain, LockBriefly, Locked};
use crate::tablet::Tablet;

/// The change's next request may be held up by another tablet, which has no owner.
const LONGEST_CLOSURE: Duration = Duration::from_millis(500);

impl Tablet {
    /// Whether another transaction has been granted the definition.
    pub(super) fn is_being_redefined(&self, txn: TxnId, span: &Span) -> bool {
        let mut changes = self.locks.claims_against(span, Mode::DefinitionShare);
        changes.any(|claim| claim.holder != Holder::Txn(txn) && !claim.is_reserved)
    }

    /// Call before a write under an explicit lease whose gateway has taken no share.
    pub(super) fn share_definition(
        &mut self,
        want: Want,
        span: &Span,
        progress: &mut Progress,
    ) -> Step<bool> {
        // An owner takes none needlessly, since the last release could not read it in a log.
        if self.closed_by.is_none() && !self.is_being_redefined(want.txn, span) {
            return Ok(true);
        }
        self.take(Want { mode: Mode::DefinitionShare, ..want }, span, progress)
    }

    /// Call before `want` is taken.
    pub(super) fn await_opening(&self, want: Want, progress: &Progress) -> Step<()> {
        let is_new_share = want.mode == Mode::DefinitionShare && !progress.passes_table_locks;
        match self.closed_by {
            Some((change, _)) if is_new_share && want.wait.queues() => Err(Need::Holder(change).into()),
            _ => Ok(()),
        }
    }

    /// Whether a write under this lease waits for a change. Its connection cannot renew meanwhile, so the owner does.
    pub fn is_held_up_by_change(&self, token: Token) -> bool {
        let is_awaited = |span| self.locks.awaited(span, Mode::DefinitionShare).next().is_some();
        self.ledger.leases.get(&token).is_some_and(|lease| is_awaited(&lease.span))
    }

    /// Gives those leases a whole term, in which their holders can go back to renewing.
    pub fn renew_held_up_leases(&mut self) {
        let whole = Span::Range(self.range.clone());
        for span in Vec::from_iter(self.locks.awaited(&whole, Mode::DefinitionShare).cloned()) {
            self.leases_in(&span).into_iter().for_each(|token| self.start_term(token));
        }
    }

    /// Ends the [`Drain`] of `holder`, if it has one.
    pub fn reopen(&mut self, holder: Holder) {
        if self.closed_by.take_if(|(change, _)| *change == holder).is_some() {
            self.parked.wake_for(holder, false);
        }
    }

    /// `None` if the time of a `step` of `txn` is up. Its claim then stays as a place.
    fn unless_late<T>(&mut self, txn: TxnId, step: Step<T>) -> Step<Option<T>> {
        match step {
            Err(Stop::Fail(late)) if late.state == SqlState::LOCK_NOT_AVAILABLE => {
                self.locks.stand_back(Holder::Txn(txn));
                self.reopen(Holder::Txn(txn));
                Ok(None)
            }
            step => step.map(Some),
        }
    }

    /// The transactions in the way of a change by `txn`, with repeats.
    fn rivals(&self, txn: TxnId) -> Vec<TxnId> {
        let rival = |claim: ClaimView| match claim.holder {
            Holder::Txn(rival) if rival != txn => Some(rival),
            _ => None,
        };
        self.locks
            .claims_against(&Span::Range(self.range.clone()), Mode::DefinitionChange)
            .filter_map(rival)
            .collect()
    }

    /// One of those that has been here since before `time`.
    pub(super) fn earlier_rival(&self, txn: TxnId, time: Timestamp) -> Option<Holder> {
        let is_earlier =
            |&rival: &Holder| self.locks.status(rival).is_some_and(|(since, _)| since < Token(time.0));
        self.rivals(txn).into_iter().map(Holder::Txn).find(is_earlier)
    }

    /// Ends those that began after `time`, and are not yet committing.
    fn oust_rivals(&mut self, txn: TxnId, time: Timestamp) {
        for rival in self.rivals(txn).into_iter().filter(|rival| rival.0 > time) {
            self.end_unless_pinned(rival);
        }
    }
}

impl Serve for Drain {
    type Answer = bool;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(bool, After)> {
        let (txn, began, now) = (self.turn.lock.txn, self.turn.lock.began, tablet.uptime.instant());
        if self.ousts && progress.deadline.is_some_and(|deadline| deadline <= now) {
            tablet.oust_rivals(txn, began.unwrap_or(Timestamp::MAX));
        }
        tablet.closed_by = Some((Holder::Txn(txn), now + LONGEST_CLOSURE));
        let turn = self.turn.wait(tablet, progress);
        Ok((tablet.unless_late(txn, turn)?.is_some(), After::Nothing))
    }

    fn txn(&self) -> Option<TxnId> {
        self.turn.txn()
    }
}

impl Serve for LockBriefly {
    type Answer = Option<Locked>;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Option<Locked>, After)> {
        let step = self.0.step(tablet, progress);
        let Some((locked, after)) = tablet.unless_late(self.0.txn, step)? else {
            return Ok((None, After::Nothing));
        };
        tablet.reopen(Holder::Txn(self.0.txn));
        tablet.redefiner = Some(Holder::Txn(self.0.txn));
        Ok((Some(locked), after))
    }

    fn txn(&self) -> Option<TxnId> {
        self.0.txn()
    }
}
