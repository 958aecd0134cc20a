//! `pg_current_xact_id` and `pg_xact_status`: how a client learns the fate of a commit that gave no answer.
//!
//! A transaction that asks for its id leases a row with that number, and writes it when it commits. While
//! the lease stands it is in progress. Once the lease is gone it can no longer commit, so whether the row
//! exists is final.

use std::time::Duration;

use lg_txn::{Locking, Reading, Wait, went_unanswered};
use lg_types::{KeyRange, Mode, Result, Span, SqlState, Timestamp, error};
use lg_value::Value;

use crate::server::Node;
use crate::session::Session;
use crate::store::{self, Section};

/// How long a transaction's fate can be asked, from when it took its id: a day, and room for the clock's leaps.
const REMEMBERED: Duration = Duration::from_secs(26 * 3600);

/// No node's clock is this far ahead of another's.
const MARGIN: Duration = Duration::from_secs(3600);

/// Each id has one chance in this many of starting a sweep, which removes up to ten times as many rows.
const SWEEP_EVERY: u64 = 100;

fn key(id: u64) -> lg_types::Key {
    store::numbered_row(Section::Commits, id, 0).0
}

pub(super) async fn transaction_id(session: &mut Session) -> Result<i64> {
    if let Some(id) = session.transaction.id {
        return Ok(id);
    }
    session.node.store.initialize().await?;
    let later = KeyRange { start: key(session.node.host.clock.now().0), end: Some(key(u64::MAX)) };
    session.node.gateway.hear_within(store::TABLE.id, &later).await?;
    let id = session.node.host.clock.now().0;
    session.txn.lock(store::TABLE, vec![Span::Key(key(id))], Locking::without_rows(Mode::Exclusive)).await?;
    if session.node.host.random().is_multiple_of(SWEEP_EVERY) {
        let node = session.node.clone();
        tokio::spawn(async move { sweep(&node).await });
    }
    Ok(*session.transaction.id.insert(id as i64))
}

/// Done only at the commit, where no savepoint can undo it.
pub fn record_commit(session: &mut Session, id: i64) -> Result<()> {
    let (key, row) = store::numbered_row(Section::Commits, id as u64, 0);
    session.txn.write(store::TABLE.id, key, Some(row))
}

pub(super) async fn transaction_status(session: &mut Session, id: i64) -> Result<Value> {
    let given = Timestamp(id.max(0) as u64);
    let mut apart = session.node.gateway.session(&session.role);
    let locking = Locking::new(Mode::Shared, Wait::For(Duration::ZERO));
    let status = loop {
        match apart.lock(store::TABLE, vec![Span::Key(key(given.0))], locking).await {
            Ok(locked) => break if locked.rows.is_empty() { "aborted" } else { "committed" },
            Err(refusal) if refusal.state == SqlState::LOCK_NOT_AVAILABLE => {
                // A read waits for an owner that is away, and for the decision on a commit that may be acknowledged.
                if apart.get(store::TABLE, key(given.0)).await?.is_some() {
                    break "committed";
                } else if !went_unanswered(&refusal) {
                    break "in progress";
                }
            }
            Err(error) => return Err(error),
        }
    };
    if status == "aborted" {
        // Its row may have been lost with the catalog.
        session.node.store.initialize().await?;
        session.node.gateway.session(&session.role).get(store::INTACT, key(given.0)).await?;
    }
    // A backup has no records of commits.
    let restore =
        session.node.gateway.session(&session.role).get(store::TABLE, store::restore_row(0).0).await?;
    let is_before_restore = store::number_in(restore.as_ref())?.is_some_and(|time| id <= time);
    // Read only now that the row's owner has answered, so it is past that of any sweep which took the row.
    let now = session.node.host.clock.now();
    if given > now.plus(MARGIN) {
        Err(error!(INVALID_PARAMETER_VALUE, "transaction ID {id} is in the future"))
    } else if status == "aborted" && (is_before_restore || session.node.host.age(given) > REMEMBERED) {
        Ok(Value::Null)
    } else {
        Ok(Value::Text(status.into()))
    }
}

async fn sweep(node: &Node) -> Result<()> {
    let (now, timeline) = (node.host.clock.now(), node.host.timeline());
    // A clock that is past the ceiling has made a leap that this map lacks.
    let oldest = timeline.before(now.min(timeline.ceiling.unwrap_or(now)), REMEMBERED + MARGIN);
    let old = KeyRange { start: key(0), end: Some(key(oldest.0)) };
    let mut txn = node.gateway.session(crate::ADMIN);
    let reading = Reading { limit: Some(10 * SWEEP_EVERY as usize), ..Reading::default() };
    let rows = txn.scan(store::TABLE, vec![Span::Range(old)], reading).await?.all().await?;
    let spans = rows.into_iter().map(|(key, _)| Span::Key(key)).collect();
    for (key, _) in txn.lock(store::TABLE, spans, Locking::new(Mode::Exclusive, Wait::Skip)).await?.rows {
        txn.write(store::TABLE.id, key, None)?;
    }
    txn.commit().await
}
