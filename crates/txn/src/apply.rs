//! A one-row statement outside a transaction: one request, which the owner runs from lease to release.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lg_tablet::protocol::{Applied, Apply, Count, CountOnce, Hold, Wait};
use lg_types::{Error, Key, Mode, Result, Span, SqlState, TableId, Timestamp, Token, TxnId, seldom};
use lg_value::Change;

use crate::deadline::{Deadline, Overdue};
use crate::holder::Holder;
use crate::leases::Asker;
use crate::lock::write_under_shared_lease;
use crate::once::Identity;
use crate::route::{Route, unknown};
use crate::{Gateway, Session, Table};

/// How long a cancelled statement waits to learn whether it was too late.
const CANCEL_GRACE: Duration = Duration::from_secs(1);

impl Session {
    /// Saves `change` at once, apart from the current transaction, which must hold nothing. Only the key's owner
    /// is asked as it is saved, so a write under a range belongs in a transaction, whose commit asks all.
    ///
    /// When `cancel` yields an error the statement leaves the queue and fails with it, unless it is
    /// already being saved.
    pub async fn apply(
        &mut self,
        table: Table,
        key: Key,
        change: &Change,
        mut wait: Wait,
        cancel: impl Future<Output = Error>,
    ) -> Result<Applied> {
        let (spans, mut cancel) = ([Span::Key(key)], pin!(cancel));
        let key = spans[0].start();
        let _place = tokio::select! {
            biased;
            place = self.admit_within(table, Some(key), &mut wait) => place?,
            cause = &mut cancel => return Err(cause),
        };
        if !self.leases.are_plain() {
            tokio::select! {
                biased;
                checked = seldom(|| self.check_fences(table.id, &spans)) => checked?,
                cause = &mut cancel => return Err(cause),
            }
        }
        let lease = self.leases.at(table.id, key);
        if lease.is_some_and(|lease| lease.mode == Mode::Shared) {
            return Err(write_under_shared_lease());
        }
        let (token, under) = lease.map(|lease| (lease.token, lease.hold())).unzip();
        let asking = Asking { asker: self.asker(), under, wait, relies_since: self.frame.relies_since };
        self.leases.begin_write(token.as_slice());
        let applied = self.gateway.apply(table, key, change, asking, cancel).await;
        let applied = self.leases.end_write(token.as_slice(), applied)?;
        if let Some(token) = token.filter(|_| change.plan.releases && applied.affected) {
            self.leases.forget(token);
        }
        Ok(applied)
    }

    /// For a transaction that has only borrowed a lease. If [`Session::apply`] to `key` would check all of that lease, the
    /// transaction's end no longer does: it could fail after the write is saved.
    pub fn leave_lease_to_owner(&mut self, table: TableId, key: &Key) -> bool {
        let is_checked = self.leases.count() == 1
            && self.leases.are_plain()
            && self.leases.at(table, key).is_some_and(|lease| lease.mode == Mode::Exclusive);
        if is_checked {
            (self.txn.tables, self.txn.leased_requests) = Default::default();
        }
        is_checked
    }

    /// Whether releasing `token`, or else all attached leases, would end just a lease of this one key.
    pub fn would_release_only(&self, table: TableId, key: &Key, token: Option<Token>) -> bool {
        let is_named = |own| token.map_or(self.leases.count() == 1, |token| token == own);
        let lease = self.leases.at(table, key).filter(|_| self.leases.are_plain());
        lease.is_some_and(|lease| matches!(lease.span, Span::Key(_)) && is_named(lease.token))
    }
}

/// How a statement comes by its key.
struct Asking {
    asker: Asker,
    under: Option<Hold>,
    wait: Wait,
    relies_since: Option<Timestamp>,
}

impl Gateway {
    /// Sends `count`, as a transaction of its own.
    pub async fn count(self: &Arc<Self>, table: Table, count: Count) -> Result<Option<i64>> {
        let copy = |_: &_| Count { txn: TxnId(self.host.clock.now()), ..count.clone() };
        if count.step == 0 {
            return Ok(self.ask(Route::reading(table), &count.key, copy).await?.1);
        }
        let identity = Identity::new(self);
        Ok(self
            .ask(Route::reading(table), &count.key, |tablet| CountOnce(identity.once, copy(tablet)))
            .await?
            .1)
    }

    async fn apply(
        self: &Arc<Self>,
        table: Table,
        key: &Key,
        change: &Change,
        Asking { asker, under, wait, relies_since }: Asking,
        cancel: impl Future<Output = Error>,
    ) -> Result<Applied> {
        let identity = Identity::new(self);
        let holder = Holder::new(self, TxnId(identity.once.id.0));
        let (cancelled, deadline) = (AtomicBool::new(false), Deadline::start(wait));
        let request = |tablet: &_| {
            holder.visit(tablet);
            Apply {
                once: identity.once,
                key: key.clone(),
                under: under.clone(),
                wait: if cancelled.load(Relaxed) { Wait::For(Duration::ZERO) } else { deadline.left() },
                change: change.clone(),
                relies_since,
            }
        };
        let asked = pin!(self.ask(Route::saving(table), key, request));
        let mut answer = pin!(async {
            let answer = holder.wait(asker, deadline, asked).await;
            answer.unwrap_or_else(|Overdue| Err(unknown("its owner did not answer within the time limit")))
        });
        let cause = tokio::select! {
            biased;
            answer = &mut answer => {
                let (tablet, applied) = answer?;
                holder.leave(&tablet);
                self.host.meters.commits.add(applied.affected.into());
                return Ok(applied);
            }
            cause = cancel => cause,
        };
        cancelled.store(true, Relaxed);
        holder.leave_queues();
        match seldom(|| tokio::time::timeout(CANCEL_GRACE, answer)).await {
            Ok(Ok((_, applied))) => Ok(applied),
            Ok(Err(error)) if error.state == SqlState::OUTCOME_UNKNOWN => Err(error),
            Ok(Err(_)) => Err(cause),
            Err(_elapsed) => Err(unknown(&cause.message)),
        }
    }
}
