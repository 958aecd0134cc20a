//! What the running statement has asked of explicit leases, which holds only if the statement succeeds.

use std::time::Duration;

use lg_types::{Span, TableId, Timestamp, Token};
use smallvec::SmallVec;
use tokio::time::timeout;

use crate::Session;
use crate::footprint::normalize;

/// A failed statement waits this long for its leases to be free. After that they are released behind its back.
const GIVING_BACK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Statement {
    pub writes: bool,
    /// It writes, and has released every lease that the connection has.
    pub has_released_all: bool,
    /// See [`Session::rely_since`].
    pub relies_since: Option<Timestamp>,
    asked: SmallVec<[Asked; 1]>,
}

struct Asked {
    table: TableId,
    span: Span,
    /// Once it is granted, unless it has a name that a later try can find it by.
    token: Option<Token>,
    /// The connection had a lease on some of these keys before, which a grant makes it forget.
    was_fenced: bool,
}

impl Session {
    /// The running statement writes rows, so its releases take effect only if it is saved.
    pub fn note_write(&mut self) {
        self.statement.writes = true;
    }

    /// The running statement is about to acquire `spans`.
    pub fn note_acquire(&mut self, table: TableId, spans: &[Span]) {
        let attached = &self.attached;
        let was_fenced = |span: &Span| {
            attached.overlapping(table, span).next().is_some()
                || attached.lost.check(table, std::slice::from_ref(span)).is_err()
        };
        let asked =
            |span: &Span| Asked { table, span: span.clone(), token: None, was_fenced: was_fenced(span) };
        self.statement.asked.extend(spans.iter().map(asked));
        self.statement.has_released_all = false;
    }

    /// The spans of the last [`Session::note_acquire`] were granted, with no name.
    pub fn note_tokens(&mut self, tokens: &[Token]) {
        for (asked, &token) in self.statement.asked.iter_mut().rev().zip(tokens.iter().rev()) {
            asked.token = Some(token);
        }
    }

    /// The transaction may read after a request that relied on a lease, so that request cannot stand for its last check.
    pub fn note_further_reads(&mut self) {
        self.txn.leased_requests += 1;
    }

    /// The client has its answer.
    pub fn statement_succeeded(&mut self) {
        self.statement = Statement::default();
        if self.txn.leased_requests > 0 {
            self.note_further_reads();
        }
    }

    /// The client takes itself to have acquired nothing, so what it was granted is given back. But it may have sent
    /// more statements that count on those leases. So their keys are refused until [`Session::client_has_heard`].
    pub async fn statement_failed(&mut self) {
        let (asked, mut granted) = (std::mem::take(&mut self.statement).asked, Vec::new());
        for same in asked.chunk_by(|a, b| a.table == b.table) {
            let spans = same.iter().map(|asked| asked.span.clone()).collect();
            self.attached.lost.add_missed(same[0].table, normalize(spans));
        }
        for Asked { table, span, token, was_fenced } in asked {
            let Some(token) = token else { continue };
            self.attached.forget(token);
            if was_fenced {
                self.attached.lost.add(table, span.clone(), token);
            }
            // Only this statement can have acted under it, and a savepoint may let the transaction go on.
            if let Some(footprint) = self.txn.tables.get_mut(&table) {
                footprint.explicit.remove(&token);
            }
            granted.push((table, span, token));
        }
        if !granted.is_empty() {
            let apart = self.gateway.session(&self.role);
            let releases = self.gateway.runtime.spawn(async move { apart.release_each(granted).await });
            let _ = timeout(GIVING_BACK, releases).await;
        }
    }

    /// Whether keys are refused because their acquire failed.
    pub fn has_missed_leases(&self) -> bool {
        self.attached.lost.has_missed()
    }

    /// Whatever the client sends from now on, it can have seen the errors so far.
    pub fn client_has_heard(&mut self) {
        self.attached.lost.forget_missed();
    }
}
