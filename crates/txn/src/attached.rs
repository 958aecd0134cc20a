//! The explicit leases that a connection acts under.

use std::sync::Arc;

use lg_tablet::protocol::{Hold, Obstacle};
use lg_types::{Key, KeyRange, Mode, RequestId, Result, Span, SqlState, TableId, Token, TxnId};

use crate::Session;
use crate::few::FewMap;
use crate::lost::{Heir, Lost};
use crate::missed::Missed;

#[derive(Clone, Debug)]
pub(crate) struct Lease {
    pub table: TableId,
    pub span: Span,
    pub mode: Mode,
    pub token: Token,
    pub user: RequestId,
    /// Every user after this one has been this connection. Later users have higher ids.
    pub sole_after: RequestId,
    /// Borrowed by `lease_use`, for one transaction.
    pub borrowed: bool,
}

impl Lease {
    pub fn is_range(&self) -> bool {
        matches!(self.span, Span::Range(_))
    }

    /// What `sole_after` becomes when the connection follows `user`, having had the lease as `own`, if at all.
    pub fn sole_after(own: Option<&Lease>, user: RequestId) -> RequestId {
        own.filter(|own| own.user == user).map_or(user, |own| own.sole_after)
    }

    pub fn hold(&self) -> Hold {
        Hold { span: self.span.clone(), token: self.token, user: Some(self.user) }
    }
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
}

impl Asker {
    /// Whether it keeps `obstacle` for as long as it waits. A lease that has a later user is no longer its to end.
    pub fn keeps(&self, obstacle: &Obstacle) -> bool {
        match obstacle {
            Obstacle::Txn(txn) => self.txn == Some(*txn),
            Obstacle::Lease(token, user) => self.starts.get(token).is_some_and(|(_, own)| own == user),
        }
    }
}

impl Session {
    pub(crate) fn asker(&self) -> Asker {
        let txn = self.txn.holder.as_ref().map(|holder| holder.id);
        Asker { session: self.number, txn, starts: self.attached.starts.clone() }
    }
}

/// No two of them overlap. One that has ended stays, so that its keys keep failing.
#[derive(Default)]
pub(crate) struct Attached {
    by_start: FewMap<(TableId, Key), Lease>,
    starts: Starts,
    /// How many of them are ranges.
    pub ranges: usize,
    /// A write under each of these may still be on its way. `true` once we have begun to shut it out.
    pub unsettled: FewMap<Token, bool>,
    /// What remains of those that have been displaced. A lease above takes precedence.
    pub lost: Lost,
    pub missed: Missed,
}

impl Attached {
    pub fn len(&self) -> usize {
        self.starts.len()
    }

    pub fn get(&self, token: Token) -> Option<&Lease> {
        self.by_start.get(&self.starts.get(&token)?.0)
    }

    /// Runs `write`, and leaves these leases unsettled if it is dropped or its outcome is unknown.
    pub async fn guard<T>(&mut self, tokens: &[Token], write: impl Future<Output = Result<T>>) -> Result<T> {
        let attached = tokens.iter().filter(|token| self.starts.contains_key(token));
        self.unsettled.extend(attached.map(|&token| (token, false)));
        let result = write.await;
        if !result.as_ref().is_err_and(|error| error.state == SqlState::OUTCOME_UNKNOWN) {
            for token in tokens {
                self.unsettled.remove(token);
            }
        }
        result
    }

    /// By table, then by key.
    pub fn iter(&self) -> impl Iterator<Item = &Lease> {
        self.by_start.values()
    }

    /// Takes the place of any that it overlaps.
    pub fn insert(&mut self, lease: Lease) {
        self.remove(lease.token);
        self.displace(lease.table, &lease.span);
        let start = (lease.table, lease.span.start().clone());
        self.ranges += usize::from(lease.is_range());
        Arc::make_mut(&mut self.starts).insert(lease.token, (start.clone(), lease.user));
        self.by_start.insert(start, lease);
    }

    fn remove(&mut self, token: Token) -> Option<Lease> {
        self.unsettled.remove(&token);
        let lease = self.by_start.remove(&Arc::make_mut(&mut self.starts).remove(&token)?.0)?;
        self.ranges -= usize::from(lease.is_range());
        Some(lease)
    }

    /// Counts the leases that overlap `span` as lost.
    pub fn displace(&mut self, table: TableId, span: &Span) {
        if self.starts.is_empty() {
            return;
        }
        for token in self.overlapping(table, span).map(|lease| lease.token).collect::<Vec<_>>() {
            let lease = self.remove(token).expect("just found");
            self.lost.add(table, lease.span, token);
        }
    }

    /// Counts the leases in `table` as lost in each of its heirs.
    pub fn pass_on(&mut self, table: TableId, heirs: &[Heir]) {
        self.displace(table, &Span::Range(KeyRange::default()));
        self.lost.pass_on(table, heirs);
        self.missed.declined.pass_on(table, heirs);
    }

    /// Stops acting under a lease, and stops refusing its keys.
    pub fn forget(&mut self, token: Token) {
        self.remove(token);
        self.lost.release(token);
    }

    /// Fails if the connection knows that it has lost a key of `spans`, which are sorted.
    pub fn check_not_lost(&self, table: TableId, spans: &[Span]) -> Result<()> {
        if self.lost.is_empty() {
            return Ok(());
        }
        let mut bare = Vec::new();
        for span in spans {
            self.cut(table, span, |piece, lease| bare.extend(lease.is_none().then_some(piece)));
        }
        self.lost.check(table, &bare)
    }

    /// The one that covers `key`.
    pub fn at(&self, table: TableId, key: &Key) -> Option<&Lease> {
        let (_, before) = self.by_start.range(..=(table, key.clone())).next_back()?;
        (before.table == table && before.span.contains(key)).then_some(before)
    }

    /// In key order.
    pub fn overlapping<'a>(&'a self, table: TableId, span: &'a Span) -> impl Iterator<Item = &'a Lease> {
        let start = (table, span.start().clone());
        let overlaps = move |lease: &&Lease| lease.table == table && lease.span.overlaps(span);
        let before =
            self.by_start.range(..start.clone()).next_back().map(|(_, lease)| lease).filter(overlaps);
        before.into_iter().chain(self.by_start.range(start..).map(|(_, lease)| lease).take_while(overlaps))
    }

    /// Cuts `span` into pieces, in key order, each with the lease that covers it, if any.
    pub fn cut<'a>(&'a self, table: TableId, span: &'a Span, mut piece: impl FnMut(Span, Option<&'a Lease>)) {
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
}
