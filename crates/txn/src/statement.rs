//! What the running statement has asked of explicit leases, which holds only if the statement succeeds.

use std::collections::BTreeMap;
use std::time::Duration;

use lg_types::{KeyRange, RequestId, Result, Span, TableId, Timestamp, Token};
use lg_value::Row;
use smallvec::SmallVec;
use tokio::time::timeout;

use crate::attached::Lease;
use crate::footprint::normalize;
use crate::release::{Deferred, Released};
use crate::{Extent, Reading, Session, Snapshot, Table};

/// A failed statement waits this long for its leases to be free. After that they are released behind its back.
const GIVING_BACK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Statement {
    pub writes: bool,
    /// It writes, and has released every lease that the connection has.
    pub has_released_all: bool,
    /// See [`Session::rely_since`].
    pub relies_since: Option<Timestamp>,
    pub released: Released,
    asked: SmallVec<[Asked; 1]>,
    /// The leases that it has taken over from their earlier users.
    pub taken_over: Vec<(TableId, Span)>,
    /// The attached leases that it has taken back from another user, as they were.
    pub former: Vec<Lease>,
    /// The deferred releases of leases that it has acquired again.
    pub unreleased: Vec<(Token, Deferred)>,
    /// It may have more to acquire than it has asked for so far.
    acquires_by_row: bool,
    /// How many acquires are written in it, and in what was sent to run after it. Known only once it has failed.
    unfinished: usize,
}

/// How far a statement has come with its acquires and takeovers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct GrantCount {
    asked: usize,
    taken_over: usize,
}

struct Asked {
    table: TableId,
    span: Span,
    /// Once it is granted.
    token: Option<Token>,
    /// A later try can find it by its name.
    is_named: bool,
    /// The lease that was attached at its first key, and its user. An acquire by name may find that one again.
    attached_before: Option<(Token, RequestId)>,
    /// A lease that the connection had on some of these keys before, which a grant makes it forget.
    fence: Option<Token>,
    /// The transaction had acted under the granted lease before.
    was_held: bool,
    /// It was a try, and gave NULL.
    declined: bool,
}

/// Sorted, for each run of one table.
fn keys_of<'a>(asked: impl Iterator<Item = &'a Asked>) -> Vec<(TableId, Vec<Span>)> {
    let spans = |same: &[&Asked]| normalize(same.iter().map(|asked| asked.span.clone()).collect());
    Vec::from_iter(asked)
        .chunk_by(|a, b| a.table == b.table)
        .map(|same| (same[0].table, spans(same)))
        .collect()
}

impl Session {
    /// The running statement writes rows, so its releases take effect only if it is saved.
    pub fn note_write(&mut self) {
        self.statement.writes = true;
    }

    /// The running statement is about to acquire `spans`.
    pub fn note_acquire(&mut self, table: TableId, spans: &[Span]) {
        let attached = &self.attached;
        let fence = |span: &Span| {
            let own = attached.overlapping(table, span).next().map(|lease| lease.token);
            own.or_else(|| attached.lost.token_within(table, span))
        };
        let asked = |span: &Span| Asked {
            table,
            span: span.clone(),
            token: None,
            is_named: false,
            attached_before: attached.at(table, span.start()).map(|lease| (lease.token, lease.user)),
            fence: fence(span),
            was_held: false,
            declined: false,
        };
        self.statement.asked.extend(spans.iter().map(asked));
        self.statement.has_released_all = false;
    }

    /// The spans of the last [`Session::note_acquire`] were granted.
    pub fn note_tokens(&mut self, tokens: &[Token], is_named: bool) {
        for (asked, &token) in self.statement.asked.iter_mut().rev().zip(tokens.iter().rev()) {
            (asked.token, asked.is_named) = (Some(token), is_named);
            asked.was_held = self.txn.hold(asked.table, token).is_some();
            if let (Some((before, user)), Some(lease)) = (asked.attached_before, self.attached.get(token))
                && before == token
                && user != lease.user
            {
                self.statement.former.push(Lease { user, ..lease.clone() });
            }
        }
    }

    /// The span of the last [`Session::note_acquire`] is taken, and the statement goes on. No write can count on
    /// a lease that it was not to `attach`.
    pub fn note_declined(&mut self, attach: bool) {
        let last = self.statement.asked.pop().filter(|_| attach);
        self.statement.asked.extend(last.map(|asked| Asked { declined: true, ..asked }));
    }

    /// Fails if `snapshot` hides a write among `reads` to a key that the statement has acquired, or that the
    /// transaction has acted under.
    pub async fn check_grants(&mut self, reads: &[(Table, KeyRange)], snapshot: &Snapshot) -> Result<()> {
        for (table, range) in reads {
            let asked =
                self.statement.asked.iter().filter(|asked| asked.table == table.id && !asked.declined);
            let used = self.txn.tables.get(&table.id).into_iter().flat_map(|own| own.explicit.values());
            let spans = asked.map(|asked| &asked.span).chain(used.map(|hold| &hold.span));
            let spans: Vec<_> = spans.filter_map(|span| span.clip(range)).collect();
            if !spans.is_empty() {
                self.settle(table.id).await?;
            }
            self.check_unchanged(*table, spans, snapshot).await?;
        }
        Ok(())
    }

    pub fn is_attached(&self, token: Token) -> bool {
        self.attached.get(token).is_some()
    }

    /// Whether the lease is attached, and no release of it is waiting for the transaction's end.
    pub fn keeps(&self, token: Token) -> bool {
        self.is_attached(token) && !self.txn.releases.contains_key(&token)
    }

    pub fn attached_within(&self, table: TableId, range: &KeyRange) -> Vec<Token> {
        self.attached.overlapping(table, &Span::Range(range.clone())).map(|lease| lease.token).collect()
    }

    /// The user as which the connection acts under an attached lease.
    pub fn user_of(&self, token: Token) -> Option<RequestId> {
        self.attached.get(token).map(|lease| lease.user)
    }

    /// Whether this attached lease may have been used by another connection since `user`.
    pub fn was_lent_since(&self, token: Token, user: RequestId) -> bool {
        self.attached.get(token).is_some_and(|lease| lease.sole_after > user)
    }

    pub fn statement_writes(&self) -> bool {
        self.statement.writes
    }

    /// Whether keys of these attached leases have a write that one of `extents` lacks. Like any read, it shuts out
    /// their earlier users.
    pub async fn hides_write_under(
        &mut self,
        table: TableId,
        tokens: &[Token],
        extents: &[Extent],
    ) -> Result<bool> {
        let mut by_time = BTreeMap::<_, Vec<_>>::new();
        for lease in tokens.iter().filter_map(|&token| self.attached.get(token)) {
            for extent in extents.iter().filter(|extent| extent.table == table) {
                lease
                    .span
                    .clip(&extent.keys)
                    .into_iter()
                    .for_each(|span| by_time.entry(extent.until).or_default().push(span));
            }
        }
        for (until, spans) in by_time {
            self.settle(table).await?;
            let outsider = self.gateway.session(&self.role);
            let mut scan = outsider.start_scan(Table::system(table), normalize(spans), Reading::default())?;
            while scan.next(usize::MAX).await?.is_some() {}
            if scan.newest > until {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn count_grants(&self) -> GrantCount {
        GrantCount { asked: self.statement.asked.len(), taken_over: self.statement.taken_over.len() }
    }

    /// Fails if `snapshot` has hidden a write among `reads` to a key that the statement was granted, or took over, after
    /// its first `count`, unless that left a row which `looks_alike`. Like any read, it shuts out a lease's earlier user.
    pub async fn check_grants_after(
        &mut self,
        count: GrantCount,
        reads: &[(Table, KeyRange)],
        snapshot: &Snapshot,
        looks_alike: impl Fn(TableId, &Row, &Row) -> Result<bool>,
    ) -> Result<()> {
        let mut read = BTreeMap::<_, Vec<_>>::new();
        let asked = self.statement.asked[count.asked..].iter().filter(|asked| !asked.declined);
        let taken_over =
            self.statement.taken_over[count.taken_over..].iter().map(|(table, span)| (*table, span));
        for (leased, span) in asked.map(|asked| (asked.table, &asked.span)).chain(taken_over) {
            let ranges = reads.iter().filter(|(table, _)| table.id == leased);
            read.entry(leased).or_default().extend(ranges.filter_map(|(_, range)| span.clip(range)));
        }
        read.retain(|_, spans| !spans.is_empty());
        let outsider = self.gateway.session(&self.role);
        for (table, spans) in read {
            self.settle(table).await?;
            outsider.check_alike(table, spans, snapshot, |old, new| looks_alike(table, old, new)).await?;
        }
        Ok(())
    }

    /// The running statement acquires for one row at a time.
    pub fn note_acquires_by_row(&mut self) {
        self.statement.acquires_by_row = true;
    }

    /// So many acquires are written in a statement that has failed, or will not run. [`Session::statement_failed`] must follow.
    pub fn note_unfinished_acquires(&mut self, count: usize) {
        self.statement.unfinished += count;
    }

    /// The transaction may read after a request that relied on a lease, so that request cannot stand for its last check.
    pub fn note_further_reads(&mut self) {
        self.txn.leased_requests += 1;
    }

    /// The client has its answer.
    pub fn statement_succeeded(&mut self) {
        let (Statement { asked, .. }, missed) =
            (std::mem::take(&mut self.statement), &mut self.attached.missed);
        if !asked.is_empty() {
            missed.was_last = asked.iter().all(|asked| asked.declined);
            for (table, spans) in keys_of(asked.iter().filter(|asked| asked.declined)) {
                missed.declined.add_missed(table, spans);
            }
        }
        if self.txn.leased_requests > 0 {
            self.note_further_reads();
        }
    }

    /// The client takes itself to have acquired nothing, so what it was granted is detached, and given back unless it has a name.
    /// But it may have sent more statements that count on those leases. So their keys are refused until
    /// [`Session::client_has_heard`].
    pub async fn statement_failed(&mut self) {
        let Statement { asked, acquires_by_row, unfinished, released, former, unreleased, .. } =
            std::mem::take(&mut self.statement);
        let (missed, mut granted) = (&mut self.attached.missed, Vec::new());
        missed.any_key |= acquires_by_row || unfinished > usize::from(!asked.is_empty());
        missed.was_last |= unfinished > 0 || !asked.is_empty();
        for (table, spans) in keys_of(asked.iter()) {
            self.attached.lost.add_missed(table, spans);
        }
        for Asked { table, span, token, is_named, attached_before, fence, was_held, .. } in asked {
            let Some(token) = token.filter(|_| token != attached_before.map(|(before, _)| before)) else {
                continue;
            };
            self.attached.forget(token);
            if let Some(earlier) = fence {
                // A named lease stays live, so it must not count as ended.
                self.attached.lost.add(table, span.clone(), if is_named { earlier } else { token });
            }
            // A savepoint may let the transaction go on.
            if let Some(footprint) = self.txn.tables.get_mut(&table).filter(|_| !was_held) {
                footprint.explicit.remove(&token);
            }
            granted.extend((!is_named).then_some((table, span, token)));
        }
        // It goes on as the earlier user that it was, whose writes are refused.
        former.into_iter().rev().for_each(|lease| self.attached.insert(lease));
        self.txn.releases.extend(unreleased);
        self.take_back(released);
        if !granted.is_empty() {
            let apart = self.gateway.session(&self.role);
            let releases =
                self.gateway.runtime.spawn(async move { apart.release_despite_outages(granted, None).await });
            let _ = timeout(GIVING_BACK, releases).await;
        }
    }
}
