//! A sequence's counter: a row of the catalog's table with the next value to give out (journal/sequences.md).
//!
//! It is advanced apart from the caller's transaction, so callers never wait for each other's
//! commits. A restart moves the sequence to a new counter. It leases the old one's *gate* and then
//! *freezes* it, so that callers wait until they know which counter counts.

use std::time::Duration;

use lg_catalog::{Catalog, Sequence};
use lg_txn::{Count, Locking, Wait};
use lg_types::{Error, Key, Mode, Result, Span, SqlState, Timestamp, TxnId, error};
use lg_value::{Action, Change, Expr, Kind, Row, Type, Update, Value};

use crate::session::Session;
use crate::store::{self, Section};

fn row(sequence: &Sequence, next: i64) -> (Key, Row) {
    store::numbered_row(Section::Counters, sequence.counter, next)
}

fn counting(sequence: &Sequence, step: i64) -> Count {
    let (txn, key, unit) = (TxnId(Timestamp::MIN), row(sequence, 0).0, sequence.increment);
    Count { txn, key, column: store::NUMBER, stopped_by: store::DEFINITION, step, unit }
}

/// A key that never has a row.
fn gate(sequence: &Sequence) -> Vec<Span> {
    vec![Span::Key(row(sequence, 0).0.next())]
}

/// At worst some values are skipped. The caller's own transaction has saved nothing.
fn nothing_saved(error: Error) -> Error {
    match error.state {
        SqlState::OUTCOME_UNKNOWN => error!(SERIALIZATION_FAILURE, "a sequence could not be advanced"),
        _ => error,
    }
}

impl Session {
    fn apart(&self) -> lg_txn::Session {
        let mut apart = self.node.gateway.session(&self.role);
        apart.number = self.txn.number;
        apart
    }

    /// `None` if the counter has never been used.
    pub(super) async fn read_counter(&self, sequence: &Sequence) -> Result<Option<i64>> {
        self.count(sequence, 0).await
    }

    /// Adds `step` to the counter, and returns the sum. After `None`, look the sequence up and try again.
    pub(super) async fn advance_counter(&mut self, sequence: &Sequence, step: i64) -> Result<Option<i64>> {
        let next = self.count(sequence, step).await?;
        if next.is_none() {
            Box::pin(self.open_counter(sequence)).await?;
        }
        Ok(next)
    }

    async fn count(&self, sequence: &Sequence, step: i64) -> Result<Option<i64>> {
        self.node.gateway.count(store::TABLE, counting(sequence, step)).await
    }

    /// Sets the counter to `next`, and returns that. `None` is as above.
    pub(super) async fn set_counter(&mut self, sequence: &Sequence, next: i64) -> Result<Option<i64>> {
        let next = self.update_counter(sequence, store::NUMBER, Expr::constant(next, Type::Int8)).await?;
        if next.is_none() {
            Box::pin(self.open_counter(sequence)).await?;
        }
        Ok(next)
    }

    /// `None` if it is frozen, or has no row.
    async fn update_counter(&self, sequence: &Sequence, column: usize, value: Expr) -> Result<Option<i64>> {
        let thawed = Expr::new(Kind::IsNull, Type::Bool, vec![Expr::column(store::DEFINITION, Type::Bytea)]);
        let update = Update { filter: Some(thawed), set: vec![(column, value)] };
        let (change, mut apart) = (Change::new(Action::Update(update), vec![store::number()]), self.apart());
        let applied =
            apart.apply(store::TABLE, row(sequence, 0).0, &change, Wait::Forever, std::future::pending());
        Ok(applied.await.map_err(nothing_saved)?.returned.first().and_then(Value::as_int))
    }

    /// Waits for any restart. Then makes or thaws the counter's row, if the sequence still counts with it.
    async fn open_counter(&mut self, sequence: &Sequence) -> Result<()> {
        let (mut apart, patience) = (self.apart(), self.patience());
        let shared = |wait| Locking { wait, ..Locking::without_rows(Mode::Shared) };
        match apart.lock(store::TABLE, gate(sequence), shared(Wait::For(Duration::ZERO))).await {
            Err(taken) if taken.state == SqlState::LOCK_NOT_AVAILABLE => {
                // The restart may come to wait for this transaction, which must then be seen to wait too.
                let waiter = if self.txn.holds_leases() { &mut self.txn } else { &mut apart };
                waiter.lock(store::TABLE, gate(sequence), shared(patience)).await?
            }
            passed => passed?,
        };
        let (key, exclusive) = (row(sequence, 0).0, Locking::new(Mode::Exclusive, Wait::Forever));
        let found = apart.lock(store::TABLE, vec![Span::Key(key.clone())], exclusive).await?.rows.pop();
        // The commit that retires a counter needs this lease, so from here on the answer stands.
        self.node.store.refresh().await?;
        self.follow_rights()?;
        if self.catalog().sequences.values().any(|now| now.counter == sequence.counter) {
            let next = store::number_in(found.as_ref().map(|(_, row)| row))?.unwrap_or(sequence.first);
            apart.write(store::TABLE.id, key, Some(row(sequence, next).1))?;
            apart.commit().await.map_err(nothing_saved)?;
        }
        Ok(())
    }

    /// Freezes the old counters of the sequences that this transaction has restarted since its catalog was `before`.
    pub async fn freeze_restarted(&mut self, before: &Catalog) -> Result<()> {
        let now = self.catalog();
        for old in before.sequences.values() {
            if now
                .sequences
                .get(&old.name)
                .is_some_and(|new| new.oid == old.oid && new.counter != old.counter)
            {
                let locking = Locking { wait: self.patience(), ..Locking::without_rows(Mode::Exclusive) };
                self.txn.lock(store::TABLE, gate(old), locking).await?;
                // Any other write would leave its row ahead, and skip values if the restart is undone.
                let exact = Count { unit: 0, ..counting(old, 0) };
                self.node.gateway.count(store::TABLE, exact).await?;
                let frozen = Expr::constant(Value::Bytes(Vec::new()), Type::Bytea);
                self.update_counter(old, store::DEFINITION, frozen).await?;
            }
        }
        Ok(())
    }
}
