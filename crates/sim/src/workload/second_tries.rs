//! Clients that carry on after a loss: of a lease, of a row to another writer, or of a table's storage.

use std::time::Duration;

use lg_txn::{Heir, Isolation, Locking, Reading, Table, Terms, Wait};
use lg_types::{Mode, Result, Span, TableId};

use super::Client;
use crate::history::{Kind, OpId};
use crate::table::{self, Register};

fn terms(wait: Duration) -> Terms {
    Terms { mode: Mode::Exclusive, ttl: Duration::from_millis(200), wait, attach: true, name: None }
}

impl Client {
    pub(super) async fn carry_on(&mut self) {
        let register = self.fixed_register();
        match self.rng.u8(..12) {
            0..=2 => drop(self.regain_part_of_a_range(register / 4 * 4).await),
            3..=7 => self.write_behind_savepoints(register).await,
            8..=9 => self.read_and_roll_back().await,
            10 => self.redefine().await,
            _ => self.outlive_storage().await,
        }
    }

    async fn acquire_span(&mut self, span: Span, registers: &[i64]) -> Option<OpId> {
        let (terms, history) = (terms(self.patience()), self.workload.history.clone());
        let op =
            history.begin(Kind::Acquire { mode: terms.mode, ttl: terms.ttl, pooled: false }, registers, None);
        let tokens = self.session.acquire(self.workload.table, vec![span], &terms).await;
        history.end(op, tokens.map(|tokens| history.granted(op, tokens[0]))).then_some(op)
    }

    /// Loses a range, acquires its first key again, and writes both that and the next.
    async fn regain_part_of_a_range(&mut self, first: i64) -> Option<()> {
        let (next, history) = (first + 1, self.workload.history.clone());
        let range = self.acquire_span(table::range(first, first + 3), &[first, next, first + 2]).await?;
        let op = history.begin(Kind::Revoke, &[next], None);
        let revoked = self.session.revoke(self.workload.table.id, Span::Key(table::key(next))).await;
        history.end(op, revoked.map(drop)).then_some(())?;
        let part = self.acquire_span(Span::Key(table::key(first)), &[first]).await?;
        self.apply(first, Some(part)).await;
        self.apply(next, Some(range)).await;
        Some(())
    }

    /// At REPEATABLE READ, writes what it read first, and tries again from a savepoint after a conflict.
    async fn write_behind_savepoints(&mut self, register: i64) {
        let (table, key) = (self.workload.table, table::key(register));
        let op = self.workload.history.begin(Kind::Write, &[register], None);
        self.session.set_isolation(Isolation::RepeatableRead);
        let result = async {
            let mut row = self.fetch(table::spans(register), Reading::default()).await?.remove(0);
            self.workload.history.saw(op, &[row.clone()]);
            self.rest(Duration::from_millis(100)).await;
            let (savepoint, locking) =
                (self.session.savepoint(), Locking::new(Mode::Exclusive, Wait::For(self.patience())));
            if self.session.lock(table, table::spans(register), locking).await.is_ok() {
                self.session.write(table.id, key.clone(), None)?;
            }
            self.session.rollback_to(savepoint);
            self.session.lock(table, table::spans(register), locking).await?;
            row.writes.push(op);
            self.session.write(table.id, key, Some(row.row()))
        };
        let result = result.await;
        self.finish(op, result).await;
    }

    /// What a SERIALIZABLE transaction is shown must agree even if it never commits.
    async fn read_and_roll_back(&mut self) {
        let op = self.workload.history.begin(Kind::Snapshot, &self.workload.shape.all(), None);
        let rows = self.read_in_steps(Isolation::Serializable).await;
        self.session.rollback().await;
        self.workload.history.end(op, rows.map(|rows| self.workload.history.saw(op, &rows)));
    }

    /// As a change of definition does, waits for every lease, reads the whole table and saves its layout.
    async fn redefine(&mut self) {
        let (table, locking) =
            (self.workload.table, Locking::new(Mode::Exclusive, Wait::For(self.patience())));
        let op = self.workload.history.begin(Kind::Snapshot, &self.workload.shape.all(), None);
        let locked = self.session.lock(table, table::everything(), locking).await;
        let result = locked.and_then(|locked| Register::from_rows(&locked.rows)).map(|rows| {
            self.workload.history.saw(op, &rows);
            self.session.set_layout(table.id, table::layout());
        });
        self.finish(op, result).await;
    }

    /// Leases a key of the receipts, and writes it once other storage has taken their place.
    async fn outlive_storage(&mut self) {
        let Some(old) = self.workload.shared.lock().receipts else { return };
        let (row, terms) = (Register::new(-1, self.workload.shape), terms(self.patience()));
        if self
            .session
            .acquire(Table::system(old), vec![Span::Key(table::key(row.key))], &terms)
            .await
            .is_err()
        {
            return;
        }
        self.replace_receipts_now().await;
        let Some(new) = self.workload.shared.lock().receipts.filter(|new| *new != old) else { return };
        self.session.leases.pass_on(old, &[Heir { table: new, same_keys: self.rng.bool() }]);
        let op = self.workload.history.begin(Kind::StaleWrite, &[], None);
        let result = self.put(new, row).await;
        self.finish(op, result).await;
    }

    async fn put(&mut self, storage: TableId, row: Register) -> Result<()> {
        let key = table::key(row.key);
        let locking = Locking::new(Mode::Exclusive, Wait::For(self.patience()));
        self.session.lock(Table::system(storage), vec![Span::Key(key.clone())], locking).await?;
        self.session.write(storage, key, Some(row.row()))
    }
}
