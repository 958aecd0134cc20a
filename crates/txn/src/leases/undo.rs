//! What a statement does to its connection's leases. That holds only if the statement succeeds, so each change is logged.

use lg_types::{Mode, Span, TableId, Token};

use super::refused::{Cause, Refusal, Refused};
use super::{Deferred, Lease, Leases};
use crate::Terms;
use crate::footprint::normalize;

#[derive(Default)]
pub(super) struct Statement {
    /// It writes rows, so its releases take effect only if it is saved.
    writes: bool,
    /// Its transaction's commit may write, so its releases wait for that.
    has_writes_at_commit: bool,
    /// It writes, and has released every lease that the connection has.
    has_released_all: bool,
    /// It may have more to acquire than it has asked for so far.
    acquires_by_row: bool,
    /// How many acquires are written in it, and in what was sent to run after it. Known only once it has failed.
    unfinished: usize,
    asked: Vec<(TableId, Span, Asked)>,
    undo: Vec<Undo>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Asked {
    Acquire,
    /// It was a try, and gave NULL.
    Declined,
    Use,
}

enum Undo {
    Granted(Grant),
    /// The connection goes on as the earlier user that it was, whose writes are refused.
    TakenBack(Lease),
    /// The client may go on as its holder. Owners refuse it if it did end.
    Released(Lease),
    Lifted(Refusal),
    Deferred(Token, Option<Deferred>),
}

/// A lease that the connection did not have.
pub(crate) struct Grant {
    pub lease: (TableId, Span, Token),
    /// A later try can find it by its name.
    pub is_named: bool,
    /// The transaction had acted under it before.
    pub was_held: bool,
}

impl Leases {
    pub fn note_write(&mut self) {
        self.statement.writes = true;
    }

    pub fn statement_writes(&self) -> bool {
        self.statement.writes
    }

    pub fn note_writes_at_commit(&mut self) {
        self.statement.has_writes_at_commit = true;
    }

    /// Whether a write may follow that its releases must leave fenced.
    pub(crate) fn keeps_fences(&self) -> bool {
        self.statement.writes || self.statement.has_writes_at_commit
    }

    pub fn note_acquires_by_row(&mut self) {
        self.statement.acquires_by_row = true;
    }

    /// So many acquires are written in a statement that has failed, or will not run.
    pub fn note_unfinished(&mut self, acquires: usize) {
        self.statement.unfinished += acquires;
    }

    /// The statement is about to acquire `spans`.
    pub fn note_acquire(&mut self, table: TableId, spans: &[Span]) {
        self.statement.asked.extend(spans.iter().map(|span| (table, span.clone(), Asked::Acquire)));
        self.statement.has_released_all = false;
    }

    /// The last span is taken, and the statement goes on. No write can count on a lease that it was not to `attach`.
    pub fn note_declined(&mut self, attach: bool) {
        let last = self.statement.asked.pop().filter(|_| attach);
        self.statement.asked.extend(last.map(|(table, span, _)| (table, span, Asked::Declined)));
    }

    /// How far the statement has come with its acquires and takeovers.
    pub fn count_grants(&self) -> usize {
        self.statement.asked.len()
    }

    pub fn has_taken_over(&self) -> bool {
        self.statement.asked.iter().any(|(.., how)| *how == Asked::Use)
    }

    /// The keys of those after its first `count`.
    pub(crate) fn grants_after(&self, count: usize) -> impl Iterator<Item = (TableId, &Span)> {
        let granted = self.statement.asked[count..].iter().filter(|(.., how)| *how != Asked::Declined);
        granted.map(|(table, span, _)| (*table, span))
    }

    /// `lease.sole_after` is its user until now. [`Leases::regain`] must follow.
    pub(crate) fn granted(&mut self, lease: Lease, terms: &Terms, was_held: bool) {
        let Lease { table, token, user, .. } = lease;
        // The client counts on it again.
        if let Some(release) = self.releases.remove(&token) {
            self.statement.undo.push(Undo::Deferred(token, Some(release)));
        }
        let earlier_user = self.get(token).map(|own| own.user);
        if earlier_user.is_none() {
            let (lease, is_named) = ((table, lease.span.clone(), token), terms.name.is_some());
            self.statement.undo.push(Undo::Granted(Grant { lease, is_named, was_held }));
        }
        if terms.attach {
            self.follow(lease, earlier_user != Some(user));
        } else if earlier_user.is_none() {
            self.displace(table, &lease.span);
        }
    }

    /// Stops refusing `spans`, which are sorted, and have just been granted.
    pub(crate) fn regain(&mut self, table: TableId, spans: &[Span]) {
        self.log_refusals().regain(table, spans);
    }

    /// The same as [`Leases::granted`], for a takeover. It lasts until the transaction ends, unless the lease `was_lent`.
    pub(crate) fn taken_over(&mut self, lease: Lease, was_lent: bool) {
        self.statement.asked.push((lease.table, lease.span.clone(), Asked::Use));
        let shares = |own: &Lease| own.token != lease.token && own.mode.max(lease.mode) == Mode::Shared;
        if self.overlapping(lease.table, &lease.span).any(shares) {
            self.beside.push(lease);
        } else {
            self.follow(lease, was_lent);
        }
    }

    fn follow(&mut self, mut lease: Lease, was_lent: bool) {
        if let Some(own) = self.detach(lease.token) {
            if own.user == lease.sole_after {
                lease.sole_after = own.sole_after;
            }
            self.statement.undo.extend(was_lent.then_some(Undo::TakenBack(own)));
        }
        self.attach(lease);
    }

    /// Its owners have ended it, now or earlier.
    pub(crate) fn released(&mut self, token: Token) {
        self.log_release(token);
        self.forget(token);
    }

    /// Releases it when the transaction ends. `false` if the transaction has released it before.
    pub(crate) fn defer(&mut self, token: Token, lease: Option<(TableId, Span)>) -> bool {
        self.log_release(token);
        let earlier = self.releases.remove(&token);
        let mut release = earlier.clone().unwrap_or(Deferred { lease, only_if_saved: true });
        release.only_if_saved &= self.statement.writes;
        self.releases.insert(token, release);
        let is_new = earlier.is_none();
        self.statement.undo.push(Undo::Deferred(token, earlier));
        is_new
    }

    /// A savepoint has undone the statement that deferred it.
    pub(crate) fn undo_deferred(&mut self, token: Token) {
        if self.releases.get(&token).is_some_and(|release| release.only_if_saved) {
            self.releases.remove(&token);
        }
    }

    /// Whether there is anything to do, since a write asks for each of its rows.
    pub(crate) fn begin_release_all(&mut self) -> bool {
        !std::mem::replace(&mut self.statement.has_released_all, self.statement.writes)
    }

    pub(crate) fn refuse_nothing(&mut self) {
        *self.log_refusals() = Refused::default();
    }

    fn log_release(&mut self, token: Token) {
        let own = self.get(token).filter(|lease| !lease.borrowed).cloned();
        self.statement.undo.extend(own.map(Undo::Released));
        self.log_refusals();
    }

    fn log_refusals(&mut self) -> &mut Refused {
        for refusal in self.refused.all.iter_mut().filter(|own| !own.is_logged) {
            self.statement.undo.push(Undo::Lifted(refusal.clone()));
            refusal.is_logged = true;
        }
        &mut self.refused
    }

    /// The client has its answer.
    pub(crate) fn statement_succeeded(&mut self) {
        let mut acquires = self.statement.asked.iter().filter(|(.., how)| *how != Asked::Use).peekable();
        if acquires.peek().is_some() {
            self.refused.missed_last = acquires.all(|(.., how)| *how == Asked::Declined);
            self.refuse_asked(Cause::Declined, |how| how == Asked::Declined);
        }
        self.end_statement();
    }

    /// The client takes itself to have acquired nothing, so this detaches what it was granted, and returns that. But it may have
    /// sent more statements that count on those leases. So their keys are refused until [`Leases::client_has_heard`].
    pub(crate) fn statement_failed(&mut self) -> Vec<Grant> {
        let mut grants = Vec::new();
        self.refused.all.retain(|own| !own.is_logged);
        while let Some(step) = self.statement.undo.pop() {
            match step {
                Undo::Granted(grant) => _ = self.detach(grants.push_mut(grant).lease.2),
                Undo::TakenBack(lease) => self.attach(lease),
                Undo::Released(lease) if self.get(lease.token).is_some() => {}
                Undo::Released(lease) if self.overlapping(lease.table, &lease.span).next().is_some() => {
                    self.refused.lose(lease)
                }
                Undo::Released(lease) => self.attach(lease),
                Undo::Lifted(refusal) => self.refused.all.push(refusal),
                Undo::Deferred(token, Some(release)) => _ = self.releases.insert(token, release),
                Undo::Deferred(token, None) => _ = self.releases.remove(&token),
            }
        }
        let Statement { acquires_by_row, unfinished, ref asked, .. } = self.statement;
        let has_asked = asked.iter().any(|(.., how)| *how != Asked::Use);
        self.refused.any_key |= acquires_by_row || unfinished > usize::from(has_asked);
        self.refused.missed_last |= unfinished > 0 || has_asked;
        self.refuse_asked(Cause::Missed, |how| how != Asked::Use);
        self.end_statement();
        grants
    }

    fn refuse_asked(&mut self, cause: Cause, counts: impl Fn(Asked) -> bool) {
        let asked = Vec::from_iter(self.statement.asked.iter().filter(|(.., how)| counts(*how)));
        for same in asked.chunk_by(|a, b| a.0 == b.0) {
            let spans = normalize(same.iter().map(|(_, span, _)| span.clone()).collect());
            self.refused.add(same[0].0, spans, cause.clone());
        }
    }

    /// The lists keep room for the next statement on one lease.
    fn end_statement(&mut self) {
        let Statement {
            writes,
            has_writes_at_commit,
            has_released_all,
            acquires_by_row,
            unfinished,
            asked,
            undo,
        } = &mut self.statement;
        (*writes, *has_writes_at_commit, *has_released_all, *acquires_by_row, *unfinished) =
            Default::default();
        if !undo.is_empty() {
            self.refused.all.iter_mut().for_each(|own| own.is_logged = false);
            undo.clear();
        }
        asked.clear();
        asked.shrink_to(4);
        undo.shrink_to(4);
    }
}
