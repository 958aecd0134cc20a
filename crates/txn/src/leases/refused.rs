//! The keys that a connection refuses by itself, since no owner could know to.
//!
//! An owner refuses the token of a lease that has ended. But the connection cannot keep presenting that token when it has
//! leased some of the keys again, or when the table has other storage. And an acquire that came to nothing has no token,
//! though whatever arrives before its answer has left may count on it. An attached lease takes precedence over all this.

use std::collections::BTreeSet;

use lg_types::{Error, Key, KeyRange, Result, Span, TableId, Token, error};

use super::{Lease, Leases};
use crate::route::reaching;

#[derive(Default)]
pub(super) struct Refused {
    /// Nearly always empty, so it has no index.
    pub all: Vec<Refusal>,
    /// An acquire failed before all its keys were known, so it may have been for any row.
    pub any_key: bool,
    /// The last acquire came to nothing. Once the client has heard that, only a write that releases says that it counts on it.
    pub missed_last: bool,
}

#[derive(Clone)]
pub(super) struct Refusal {
    table: TableId,
    /// Sorted, and apart.
    spans: Vec<Span>,
    cause: Cause,
    /// The running statement's undo log has it as it was.
    pub is_logged: bool,
}

#[derive(Clone, PartialEq)]
pub(super) enum Cause {
    /// Until all these leases are released, or the keys are acquired again.
    Lost(BTreeSet<Token>),
    /// An acquire failed. Until the client has heard that.
    Missed,
    /// A try gave NULL. That is no error, so the keys can still be read.
    Declined,
}

/// Storage that takes the place of a table's earlier storage.
#[derive(Clone, Copy, Debug)]
pub struct Heir {
    pub table: TableId,
    /// Otherwise nobody can tell which of its rows a lease stood for, and all are refused.
    pub same_keys: bool,
}

impl Refusal {
    fn tokens(&self) -> Option<&BTreeSet<Token>> {
        if let Cause::Lost(tokens) = &self.cause { Some(tokens) } else { None }
    }

    fn meets(&self, table: TableId, spans: &[Span]) -> bool {
        self.table == table && self.spans.iter().any(|own| !reaching(spans, &own.to_range()).is_empty())
    }
}

impl Refused {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && !self.any_key
    }

    pub fn add(&mut self, table: TableId, spans: Vec<Span>, cause: Cause) {
        self.all.push(Refusal { table, spans, cause, is_logged: false });
    }

    pub fn lose(&mut self, lease: Lease) {
        self.add(lease.table, vec![lease.span], Cause::Lost([lease.token].into()));
    }

    pub fn release(&mut self, token: Token) {
        self.all.retain_mut(|own| match &mut own.cause {
            Cause::Lost(tokens) => !tokens.remove(&token) || !tokens.is_empty(),
            _ => true,
        });
    }

    /// The connection has acquired `spans`, which are sorted.
    pub fn regain(&mut self, table: TableId, spans: &[Span]) {
        for own in self.all.iter_mut().filter(|own| own.table == table && own.cause != Cause::Declined) {
            own.spans = own.spans.iter().flat_map(|span| without(span.to_range(), spans)).collect();
        }
        self.all.retain(|own| !own.spans.is_empty());
    }

    fn of_reads(&self) -> impl Iterator<Item = &Refusal> {
        self.all.iter().filter(|own| own.cause != Cause::Declined)
    }
}

impl Leases {
    pub(crate) fn lost_tokens(&self) -> BTreeSet<Token> {
        self.refused.all.iter().filter_map(Refusal::tokens).flatten().copied().collect()
    }

    pub fn has_lost(&self, token: Token) -> bool {
        self.refused.all.iter().filter_map(Refusal::tokens).any(|tokens| tokens.contains(&token))
    }

    /// Whether writes are refused because an acquire came to nothing.
    pub fn has_missed(&self) -> bool {
        self.refused.any_key || self.refused.all.iter().any(|own| own.tokens().is_none())
    }

    pub(super) fn refuses_reads_in(&self, table: TableId) -> bool {
        self.refused.of_reads().any(|own| own.table == table)
    }

    /// Fails if a key of `spans`, which are sorted, may be neither read nor written.
    pub(crate) fn check_not_lost(&self, table: TableId, spans: &[Span]) -> Result<()> {
        let mut bare = Vec::new();
        for span in spans.iter().filter(|_| !self.refused.is_empty()) {
            self.cut(table, span, |piece, lease| bare.extend(lease.is_none().then_some(piece)));
        }
        let refusal = self.refused.of_reads().find(|own| own.meets(table, &bare));
        refusal.map_or(Ok(()), |own| Err(lost(&Vec::from_iter(own.tokens().into_iter().flatten().copied()))))
    }

    /// Fails if a write of `key`, or else of all of `table`, may count on an acquire that came to nothing.
    pub fn check_not_missed(&self, table: TableId, key: Option<&Key>) -> Result<()> {
        if self.refused.is_empty() || key.is_some_and(|key| self.at(table, key).is_some()) {
            return Ok(());
        }
        let written = [key.map_or(Span::Range(KeyRange::default()), |key| Span::Key(key.clone()))];
        let is_declined = |own: &Refusal| own.cause == Cause::Declined && own.meets(table, &written);
        if self.refused.any_key || self.refused.all.iter().any(is_declined) { Err(lost(&[])) } else { Ok(()) }
    }

    /// The keys in `range` for which a try gave NULL.
    pub fn declined_in(&self, table: TableId, range: &KeyRange) -> Vec<Span> {
        let declined =
            self.refused.all.iter().filter(|own| own.table == table && own.cause == Cause::Declined);
        lg_types::normalize(declined.flat_map(|own| &own.spans).filter_map(|span| span.clip(range)).collect())
    }

    /// For a write that releases all leases.
    pub(crate) fn check_has_any_to_release(&self) -> Result<()> {
        let has_none = self.count() == 0 && self.lost_tokens().is_empty();
        if has_none && self.refused.missed_last { Err(lost(&[])) } else { Ok(()) }
    }

    /// Whatever the client sends from now on, it can have seen the answers so far.
    pub fn client_has_heard(&mut self) {
        self.refused.all.retain(|own| own.tokens().is_some());
        self.refused.any_key = false;
    }

    /// Other storage has taken the place of `table`, which has ended every lease there. Their keys are refused in `heirs`.
    pub fn pass_on(&mut self, table: TableId, heirs: &[Heir]) {
        let whole = Span::Range(KeyRange::default());
        self.displace(table, &whole);
        let old = Vec::from_iter(self.refused.all.extract_if(.., |own| own.table == table));
        let tokens = BTreeSet::from_iter(old.iter().filter_map(Refusal::tokens).flatten().copied());
        let others = old.iter().filter(|own| own.tokens().is_none()).map(|own| own.cause.clone());
        let causes =
            Vec::from_iter((!tokens.is_empty()).then_some(Cause::Lost(tokens)).into_iter().chain(others));
        for &Heir { table, same_keys } in heirs {
            match same_keys {
                true => {
                    old.iter().for_each(|own| self.refused.add(table, own.spans.clone(), own.cause.clone()))
                }
                false => {
                    causes.iter().for_each(|own| self.refused.add(table, vec![whole.clone()], own.clone()))
                }
            }
        }
    }
}

/// The parts of `range` that lie outside the sorted `holes`.
pub(crate) fn without(range: KeyRange, holes: &[Span]) -> Vec<Span> {
    let (mut parts, mut next) = (Vec::new(), Some(range.start.clone()));
    for hole in reaching(holes, &range) {
        parts.extend(next.map(|start| KeyRange { start, end: Some(hole.start().clone()) }));
        next = hole.to_range().end;
    }
    parts.extend(next.map(|start| KeyRange { start, end: range.end }));
    parts.into_iter().filter(|part| !part.is_empty()).map(Span::Range).collect()
}

pub(crate) fn lost(tokens: &[Token]) -> Error {
    let names: Vec<_> = tokens.iter().map(Token::to_string).collect();
    match &names[..] {
        [] => error!(LEASE_LOST, "this statement was sent behind an acquire, which failed"),
        [token] => error!(LEASE_LOST, "the lease with token {token} has ended"),
        _ => error!(LEASE_LOST, "{} leases have ended", names.len())
            .with_detail(format!("Tokens: {}.", names.join(", "))),
    }
}
