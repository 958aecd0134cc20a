//! Transactions and single statements that write registers.

use std::time::Duration;

use futures::FutureExt;
use lg_txn::{Isolation, Locking, Reading, Wait};
use lg_types::{Error, Mode, Result, Token, error};
use tokio::time::sleep;

use super::{Client, Workload};
use crate::history::{Kind, OpId};
use crate::table::{self, Register};

impl Client {
    /// Moves money among `registers` in one transaction. It locks them in the order given, so it may deadlock.
    pub(super) async fn transfer(
        &mut self,
        registers: &[i64],
        under: Option<OpId>,
        borrow: Option<Token>,
    ) -> bool {
        let op = self.workload.history.begin(Kind::Write, registers, under);
        let result = self.buffer_transfer(op, registers, under.is_none(), borrow).await;
        self.finish(op, result).await
    }

    async fn buffer_transfer(
        &mut self,
        op: OpId,
        registers: &[i64],
        is_free: bool,
        borrow: Option<Token>,
    ) -> Result<()> {
        use Isolation::{ReadCommitted, RepeatableRead, Serializable};
        let (table, isolation) = (
            self.workload.table,
            self.rng.choice([ReadCommitted, ReadCommitted, RepeatableRead, Serializable]),
        );
        self.session.set_isolation(isolation.unwrap_or_default());
        if let Some(token) = borrow {
            self.session.use_lease(table.id, table::key(registers[0]), token).await?;
        }
        // A range of its own around an explicit lease would wait for that lease.
        if is_free && self.rng.u8(..16) == 0 {
            let (mode, wait) =
                (if self.rng.bool() { Mode::Shared } else { Mode::Exclusive }, Wait::For(self.patience()));
            let range = table::range(registers[0], registers[0] + self.rng.i64(1..30));
            self.session.lock(table, vec![range], Locking::new(mode, wait)).await?;
        }
        if registers[0] % 2 == 0 && !registers.iter().any(|&register| table::roams(register)) {
            let (keys, wait) =
                (registers.iter().map(|&register| table::key(register)), Wait::For(self.patience()));
            self.session.lease_at_once(vec![(table, keys.collect())], wait).await?;
        }
        let mut rows = Vec::new();
        for &register in registers {
            let locking = Locking::new(Mode::Exclusive, Wait::For(self.patience()));
            // Above READ COMMITTED a plain read must do, since leasing a row that changed after it fails.
            let read = match isolation {
                Some(ReadCommitted) => None,
                _ => Some(self.fetch(table::spans(register), Reading::default()).await?),
            };
            let locked =
                Register::from_rows(&self.session.lock(table, table::spans(register), locking).await?.rows)?;
            let found = read.unwrap_or(locked);
            self.workload.history.saw(op, &found);
            rows.extend(found);
            if registers.len() < 4 {
                self.think().await;
            }
        }
        if registers.len() < 4 && self.rng.u8(..3) == 0 {
            self.leave_receipt(op).await?;
        } else if registers.len() < 4 && self.rng.u8(..6) == 0 {
            self.race_for_prize(op).await?;
        }
        let (amount, others) = (self.rng.i64(1..100), rows.len() as i64 - 1);
        for (index, mut row) in rows.into_iter().enumerate() {
            row.balance += if index == 0 { -amount * others } else { amount };
            row.writes.push(op);
            if table::roams(row.number()) && self.rng.bool() {
                self.session.write(table.id, table::key(row.key), None)?;
                row.roam();
            }
            self.session.write(table.id, table::key(row.key), Some(row.row()))?;
        }
        Ok(())
    }

    pub(super) async fn apply(&mut self, register: i64, under: Option<OpId>) {
        let (Workload { table, history, .. }, wait) = (self.workload.clone(), Wait::For(self.patience()));
        let op = history.begin(Kind::Write, &[register], under);
        let result = async {
            let (key, change) = (table::key(register), table::append(op)?);
            let limit = Duration::from_millis(1 << self.rng.u8(..24));
            let cancel = sleep(limit).map(|()| error!(QUERY_CANCELED, "the client cancelled"));
            let applied = self.session.apply(table, key, &change, wait, cancel).await?;
            let mut row = Register::from_values(&applied.returned)?;
            row.writes
                .pop_if(|last| *last == op)
                .ok_or_else(|| Error::internal("it got another's answer"))?;
            history.saw(op, &[row]);
            Ok(())
        };
        history.end(op, result.await);
    }
}
