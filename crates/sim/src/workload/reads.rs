//! Reads of one register, and snapshots of all.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use futures::TryStreamExt;
use lg_rows::ScanOptions;
use lg_tablet::protocol::PlanScan;
use lg_txn::{Isolation, Reading, Table};
use lg_types::{Error, KeyRange, Result, Span};

use super::Client;
use crate::history::{Kind, OpId};
use crate::table::{self, Register};

impl Client {
    pub(super) async fn read(&mut self, register: i64, under: Option<OpId>) {
        let op = self.workload.history.begin(Kind::Read, &[register], under);
        let mut result = self.fetch(table::spans(register), Reading::default()).await;
        if let Err(error) = self.session.commit_statement().await {
            result = Err(error);
        }
        self.workload.history.end(op, result.map(|rows| self.workload.history.saw(op, &rows)));
    }

    pub(super) async fn fetch(&mut self, spans: Vec<Span>, reading: Reading) -> Result<Vec<Register>> {
        self.fetch_from(self.workload.table, spans, reading).await
    }

    pub(super) async fn fetch_from(
        &mut self,
        table: Table,
        spans: Vec<Span>,
        reading: Reading,
    ) -> Result<Vec<Register>> {
        let (mut scan, mut rows) = (self.session.scan(table, spans, reading).await?, Vec::new());
        while let Some(page) = scan.next(self.rng.usize(4..40)).await? {
            rows.extend(Register::from_rows(&page)?);
        }
        Ok(rows)
    }

    /// What a connection does before it shows rows.
    pub(super) async fn check_answer(&mut self) -> Result<()> {
        if self.session.must_vouch() { self.session.vouch(&[]).await } else { Ok(()) }
    }

    /// Reads every register at one snapshot, in one of the three ways that there are.
    pub(super) async fn snapshot(&mut self) -> Option<OpId> {
        let op = self.workload.history.begin(Kind::Snapshot, &self.workload.shape.all(), None);
        let rows = match self.rng.u8(..4) {
            0 => {
                let reading = Reading { reverse: self.rng.bool(), ..Reading::default() };
                self.fetch(table::everything(), reading).await
            }
            1 => self.read_in_steps(Isolation::RepeatableRead).await,
            _ => self.query().await,
        };
        let result = rows.map(|rows| self.workload.history.saw(op, &rows));
        self.finish(op, result).await.then_some(op)
    }

    pub(super) async fn read_in_steps(&mut self, isolation: Isolation) -> Result<Vec<Register>> {
        self.session.set_isolation(isolation);
        let end = self.workload.shape.registers;
        let (cut, mut rows) = (self.rng.i64(1..end), Vec::new());
        for span in [table::range(0, cut), table::range(cut, end), table::range(end, i64::MAX)] {
            rows.extend(self.fetch(vec![span], Reading::default()).await?);
            self.check_answer().await?;
            self.think().await;
        }
        Ok(rows)
    }

    /// The path of a query's scan: owners plan parts, and this node runs them into Arrow batches.
    async fn query(&mut self) -> Result<Vec<Register>> {
        let (table, all) = (self.workload.table, KeyRange::default());
        let snapshot = self.session.snapshot(&[(table, all.clone())]).await?;
        self.think().await;
        let plan = |range: &KeyRange| PlanScan { ranges: vec![range.clone()], at: snapshot.at() };
        let parts = self.services.gateway.ask_each(table, &all, plan).await?;
        let (layout, columns, ordered) = (table::layout(), vec![0, 1, 2, 3], self.rng.bool());
        let options =
            Arc::new(ScanOptions { layout, columns, bounds: Vec::new(), overlay: Vec::new(), ordered });
        self.think().await;
        let mut rows = Vec::new();
        for part in parts.into_iter().flatten() {
            let mut batches = self.services.storage.scan(part, options.clone());
            while let Some(batch) = batches.try_next().await? {
                rows.extend(registers_in(&batch)?);
            }
        }
        Ok(rows)
    }
}

fn registers_in(batch: &RecordBatch) -> Result<Vec<Register>> {
    let [keys, balances] = [0, 1].map(|column| batch.column(column).as_primitive::<Int64Type>());
    let text = |column| arrow::compute::cast(batch.column(column), &DataType::Utf8).map_err(Error::internal);
    let (writes, padding) = (text(2)?, text(3)?);
    let [writes, padding] = [&writes, &padding].map(|column| column.as_string::<i32>());
    let parse =
        |row| Register::parse(keys.value(row), balances.value(row), writes.value(row), padding.value(row));
    (0..batch.num_rows()).map(parse).collect()
}
