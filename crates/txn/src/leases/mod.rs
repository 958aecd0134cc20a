//! One connection's explicit leases. Nothing here waits or sends: the session asks the owners, and enters their answers.
//!
//! This file finds a lease by its token or its keys. `refused` has the keys that fail for want of a lease, and `undo`
//! the changes that a statement makes, each with what takes it back.

mod refused;
#[cfg(test)]
mod tests;
mod undo;
mod users;

use std::sync::Arc;

use lg_tablet::protocol::{Hold, Obstacle};
use lg_types::{Key, KeyRange, Mode, RequestId, Result, Span, SqlState, TableId, Token, TxnId};

pub use refused::Heir;
pub(crate) use refused::{lost, without};
pub(crate) use undo::Grant;
pub use users::LeaseUsers;

use crate::advisory::Locks;
use crate::few::FewMap;

#[derive(Clone, Debug)]
pub struct Lease {
    pub table: TableId,
    pub span: Span,
    pub mode: Mode,
    pub token: Token,
    pub user: RequestId,
    /// Every user after this one has been this connection. Later users have higher ids.
    pub sole_after: RequestId,
    /// Borrowed by `lease_use`, for one transaction.
    pub(crate) borrowed: bool,
    pub(crate) state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// No write under it is on its way. It may have ended, which its owners will say.
    Settled,
    /// One may be, from this connection or an earlier user. The next read must shut it out, by taking the lease over.
    Unsettled,
    /// That has begun, so owners may no longer know `user`.
    Settling,
}

impl Lease {
    pub(crate) fn is_range(&self) -> bool {
        matches!(self.span, Span::Range(_))
    }

    pub(crate) fn hold(&self) -> Hold {
        Hold { span: self.span.clone(), token: self.token, user: Some(self.user) }
    }
}

/// A release that waits for its transaction's end.
#[derive(Clone)]
struct Deferred {
    /// `None` for a lease that is known to have ended.
    lease: Option<(TableId, Span)>,
    only_if_saved: bool,
}

#[derive(Default)]
pub struct Leases {
    /// Those that it acts under. No two overlap. One that has ended stays, so that its keys keep failing.
    attached: FewMap<(TableId, Key), Lease>,
    /// These four are indexes of `attached`.
    starts: Starts,
    ranges: usize,
    unsettled: FewMap<Token, ()>,
    borrowed: Vec<Token>,
    /// Shared leases that the transaction has borrowed, and that overlap an attached one.
    pub(crate) beside: Vec<Lease>,
    releases: FewMap<Token, Deferred>,
    /// Those that it has written under, while that is watched.
    pub(crate) written_under: Option<Vec<Lease>>,
    refused: refused::Refused,
    statement: undo::Statement,
    users: Option<Arc<LeaseUsers>>,
}

/// Where each lease begins, and its user. A wait shares it, and is over before it changes.
type Starts = Arc<FewMap<Token, ((TableId, Key), RequestId)>>;

/// The connection that asks for a lease.
#[derive(Clone)]
pub(crate) struct Asker {
    pub session: u32,
    /// An acquire waits under another name.
    txn: Option<TxnId>,
    starts: Starts,
    locks: Option<Arc<Locks>>,
}

impl Asker {
    /// Whether nobody can be waiting for it, but for its place in one line.
    pub fn keeps_nothing(&self) -> bool {
        self.txn.is_none()
            && self.starts.is_empty()
            && self.locks.as_ref().is_none_or(|locks| locks.is_empty())
    }

    /// Whether it keeps `obstacle` for as long as it waits. A lease that has a later user is no longer its to end.
    pub fn keeps(&self, obstacle: &Obstacle) -> bool {
        match obstacle {
            Obstacle::Txn(txn) => self.txn == Some(*txn),
            Obstacle::Lease(token, user) => {
                self.starts.get(token).is_some_and(|(_, own)| own == user)
                    || self.locks.as_ref().is_some_and(|locks| locks.has(*token))
            }
        }
    }
}

impl Leases {
    /// How many are attached.
    pub fn count(&self) -> usize {
        self.attached.len()
    }

    /// Whether the owner of a key can judge a request for it alone: any lease is on one key, and as the owner knows it.
    pub fn are_plain(&self) -> bool {
        self.unsettled.is_empty() && self.ranges == 0 && self.beside.is_empty() && self.refused.is_empty()
    }

    pub fn get(&self, token: Token) -> Option<&Lease> {
        self.attached.get(&self.starts.get(&token)?.0)
    }

    /// As [`Leases::get`], but among all that it acts under.
    pub fn in_use(&self, token: Token) -> Option<&Lease> {
        self.get(token).or_else(|| self.beside.iter().rfind(|lease| lease.token == token))
    }

    /// As [`Leases::overlapping`], but among all that it acts under. So they may overlap, and come in any order.
    pub fn in_use_on<'a>(&'a self, table: TableId, span: &'a Span) -> impl Iterator<Item = &'a Lease> {
        let beside = self.beside.iter().filter(move |own| own.table == table && own.span.overlaps(span));
        self.overlapping(table, span).chain(beside)
    }

    /// Whether it acts under the lease, and no release of it is waiting for the transaction's end.
    pub fn keeps(&self, token: Token) -> bool {
        self.in_use(token).is_some() && !self.releases.contains_key(&token)
    }

    /// The one that covers `key`.
    pub fn at(&self, table: TableId, key: &Key) -> Option<&Lease> {
        if self.attached.is_empty() {
            return None;
        }
        let (_, before) = self.attached.range(..=(table, key.clone())).next_back()?;
        (before.table == table && before.span.contains(key)).then_some(before)
    }

    /// In key order.
    pub fn overlapping<'a>(&'a self, table: TableId, span: &'a Span) -> impl Iterator<Item = &'a Lease> {
        let start = (table, span.start().clone());
        let overlaps = move |lease: &&Lease| lease.table == table && lease.span.overlaps(span);
        let before =
            self.attached.range(..start.clone()).next_back().map(|(_, lease)| lease).filter(overlaps);
        before.into_iter().chain(self.attached.range(start..).map(|(_, lease)| lease).take_while(overlaps))
    }

    /// Whether it has a lease in `table`, live or not.
    pub fn has_any_in(&self, table: TableId) -> bool {
        self.in_use_on(table, &Span::Range(KeyRange::default())).next().is_some()
            || self.refuses_reads_in(table)
    }

    /// By table, then by key.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Lease> {
        self.attached.values()
    }

    pub(crate) fn unsettled(&self) -> impl Iterator<Item = &Lease> {
        self.unsettled.keys().filter_map(|&token| self.get(token))
    }

    /// Cuts `span` into pieces, in key order, each with the lease that covers it, if any.
    pub(crate) fn cut<'a>(
        &'a self,
        table: TableId,
        span: &'a Span,
        mut piece: impl FnMut(Span, Option<&'a Lease>),
    ) {
        let mut leases = self.overlapping(table, span);
        let Span::Range(range) = span else { return piece(span.clone(), leases.next()) };
        let mut rest = Some(range.start.clone());
        for lease in leases {
            let covered = lease.span.clip(range).expect("it overlaps");
            if let Some(start) = rest.filter(|start| start < covered.start()) {
                piece(Span::Range(KeyRange { start, end: Some(covered.start().clone()) }), None);
            }
            rest = covered.to_range().end;
            piece(covered, Some(lease));
        }
        if let Some(start) = rest.filter(|start| range.ends_after(start)) {
            piece(Span::Range(KeyRange { start, end: range.end.clone() }), None);
        }
    }

    pub(crate) fn asker(&self, session: u32, txn: Option<TxnId>, locks: Option<Arc<Locks>>) -> Asker {
        Asker { session, txn, starts: self.starts.clone(), locks }
    }

    pub(crate) fn set_state(&mut self, token: Token, state: State) {
        let Some(lease) = self.starts.get(&token).and_then(|(start, _)| self.attached.get_mut(start)) else {
            return;
        };
        lease.state = state;
        _ = if state == State::Settled {
            self.unsettled.remove(&token)
        } else {
            self.unsettled.insert(token, ())
        };
    }

    /// A write under these leases is about to be sent. They stay unsettled if nobody waits for its answer.
    pub(crate) fn begin_write(&mut self, tokens: &[Token]) {
        if let Some(mut written) = self.written_under.take() {
            written.extend(tokens.iter().filter_map(|&token| self.get(token)).cloned());
            self.written_under = Some(written);
        }
        tokens.iter().for_each(|&token| self.set_state(token, State::Unsettled));
    }

    /// Until [`crate::Session::confirm_own_writes`].
    pub fn watch_writes(&mut self) {
        self.written_under = Some(Vec::new());
    }

    pub fn watches_writes(&self) -> bool {
        self.written_under.is_some()
    }

    pub(crate) fn end_write<T>(&mut self, tokens: &[Token], answer: Result<T>) -> Result<T> {
        if !answer.as_ref().is_err_and(|error| error.state == SqlState::OUTCOME_UNKNOWN) {
            tokens.iter().for_each(|&token| self.set_state(token, State::Settled));
        }
        answer
    }

    /// Takes the place of any that it overlaps. No failure undoes this.
    pub(crate) fn attach(&mut self, lease: Lease) {
        self.detach(lease.token);
        self.displace(lease.table, &lease.span);
        let start = (lease.table, lease.span.start().clone());
        self.ranges += usize::from(lease.is_range());
        self.unsettled.extend((lease.state != State::Settled).then_some((lease.token, ())));
        self.borrowed.extend(lease.borrowed.then_some(lease.token));
        Arc::make_mut(&mut self.starts).insert(lease.token, (start.clone(), lease.user));
        self.users.iter().for_each(|users| users.add(&lease));
        self.attached.insert(start, lease);
    }

    fn detach(&mut self, token: Token) -> Option<Lease> {
        self.unsettled.remove(&token);
        let lease = self.attached.remove(&Arc::make_mut(&mut self.starts).remove(&token)?.0)?;
        self.ranges -= usize::from(lease.is_range());
        self.users.iter().for_each(|users| users.remove(&lease));
        Some(lease)
    }

    /// Counts the leases that overlap `span` as lost.
    fn displace(&mut self, table: TableId, span: &Span) {
        for token in Vec::from_iter(self.overlapping(table, span).map(|lease| lease.token)) {
            let lease = self.detach(token).expect("just found");
            self.refused.lose(lease);
        }
    }

    /// Stops acting under a lease, and stops refusing its keys. No failure undoes this.
    pub(crate) fn forget(&mut self, token: Token) {
        self.detach(token);
        self.refused.release(token);
    }

    /// Whether [`Leases::end_transaction`] would change nothing.
    pub(crate) fn outlast_transaction(&self) -> bool {
        self.beside.is_empty() && self.borrowed.is_empty() && self.releases.is_empty()
    }

    /// Forgets the leases that end with a transaction, and returns those that their owners must be told of.
    pub(crate) fn end_transaction(&mut self, saved: bool) -> Vec<(TableId, Span, Token)> {
        if self.outlast_transaction() {
            return Vec::new();
        }
        self.beside.clear();
        for token in std::mem::take(&mut self.borrowed) {
            // It may have been acquired again by its name.
            if self.get(token).is_none_or(|lease| lease.borrowed) {
                self.forget(token);
            }
        }
        let (mut due, releases) = (Vec::new(), std::mem::take(&mut self.releases));
        for (&token, release) in releases.iter().filter(|(_, release)| saved || !release.only_if_saved) {
            self.forget(token);
            due.extend(release.lease.clone().map(|(table, span)| (table, span, token)));
        }
        due
    }
}
