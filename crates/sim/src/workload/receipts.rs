//! A second table, which comes and goes under load.
//!
//! A receipt works as `pg_xact_status` does: a transaction leases and writes a key that is named after
//! it, so whoever gets that lease next has the final word on whether it committed.

use lg_txn::{Claims, Locking, Rivals, Table, Wait};
use lg_types::{Mode, Result, Span, TableId};
use lg_value::Layout;

use super::{Client, ROLE};
use crate::history::{Kind, OpId};
use crate::node::Services;
use crate::table::{self, Register};

/// Gives new storage its layout and its rows.
pub async fn create_table(services: &Services, rows: Vec<Register>) -> Result<TableId> {
    let id = services.gateway.create_table().await?;
    define(services, id, table::layout(), rows).await.map(|()| id)
}

pub(super) async fn define(
    services: &Services,
    id: TableId,
    layout: Layout,
    rows: Vec<Register>,
) -> Result<()> {
    let mut session = services.gateway.session(ROLE);
    session.lock(Table::system(id), table::everything(), Locking::without_rows(Mode::Exclusive)).await?;
    session.set_layout(id, layout);
    rows.iter().try_for_each(|row| session.write(id, table::key(row.key), Some(row.row())))?;
    session.commit().await
}

impl Client {
    pub(super) async fn replace_receipts(&mut self) {
        if self.workload.shared.lock().receipts.is_none() || self.rng.u8(..8) == 0 {
            self.replace_receipts_now().await;
        }
    }

    pub(super) async fn replace_receipts_now(&mut self) {
        let Ok(new) = create_table(&self.services, Vec::new()).await else { return };
        let old = self.workload.shared.lock().receipts.replace(new);
        if let Some(old) = old {
            let op = self.workload.history.begin(Kind::DropTable, &[], None);
            self.workload.history.end(op, self.services.gateway.drop_table(old).await);
        }
    }

    pub(super) async fn leave_receipt(&mut self, write: OpId) -> Result<()> {
        let Some(receipts) = self.workload.shared.lock().receipts else { return Ok(()) };
        self.lock_receipt(write, receipts, Mode::Exclusive).await?;
        self.workload.shared.lock().promised.push((write, receipts));
        let receipt = Register::new(write as i64, self.workload.shape);
        self.session.write(receipts, table::key(receipt.key), Some(receipt.row()))
    }

    /// Inserts a key that its neighbours in time insert too, and leaves its lease for the commit to take.
    pub(super) async fn race_for_prize(&mut self, op: OpId) -> Result<()> {
        let Some(receipts) = self.workload.shared.lock().receipts else { return Ok(()) };
        let prize = Register::new(1_000_000 + op as i64 / 16, self.workload.shape);
        self.workload.history.races_for(op, (receipts, prize.key));
        let keys = vec![(table::key(prize.key), true)];
        let claims = Claims { table: Table::system(receipts), rivals: Rivals::ForRows, keys };
        let (wait, owes) = (Wait::For(self.patience()), self.rng.u8(..4) > 0);
        if !self.session.claim(vec![claims], wait, |_| owes).await?.is_empty() {
            return Err(lg_tablet::protocol::contended());
        }
        self.session.write(receipts, table::key(prize.key), Some(prize.row()))
    }

    pub(super) async fn insert(&mut self) {
        let op = self.workload.history.begin(Kind::Insert, &[], None);
        let result = self.race_for_prize(op).await;
        self.finish(op, result).await;
    }

    pub(super) async fn ask_status(&mut self) {
        let age = self.rng.usize(..6);
        let Some(&(write, receipts)) = self.workload.shared.lock().promised.iter().rev().nth(age) else {
            return;
        };
        let op = self.workload.history.begin(Kind::Status { write }, &[], None);
        let found = self.lock_receipt(write, receipts, Mode::Shared).await;
        self.finish(op, found.map(|found| self.workload.history.found_receipt(op, found))).await;
    }

    async fn lock_receipt(&mut self, write: OpId, receipts: TableId, mode: Mode) -> Result<bool> {
        let (key, locking) =
            (Span::Key(table::key(write as i64)), Locking::new(mode, Wait::For(self.patience())));
        Ok(!self.session.lock(Table::system(receipts), vec![key], locking).await?.rows.is_empty())
    }
}
