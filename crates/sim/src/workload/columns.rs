//! A table of counters that gains columns, by offers and under its lease. Some of those changes are given up.
//!
//! A second table is its catalog, with a row for each column's default. Each attempt at a change draws its own, so
//! a tablet that takes the wrong offer shows wrong counts. Clients often plan from an old catalog, and write only the
//! columns that they know.

use std::collections::BTreeMap;
use std::future::pending;

use lg_txn::{Locking, Reading, Table, Terms, Wait};
use lg_types::{Error, Mode, Result, Span, SqlState, TableId};
use lg_value::{Change, Column, Layout, Row, Type, Value};

use super::Client;
use super::receipts::define;
use crate::table::{self, key};
use crate::trace::alarm;

const ROWS: i64 = 12;

/// A row, and a column after its key.
type Counter = (i64, usize);

#[derive(Default)]
pub(super) struct Columns {
    /// The counters and their catalog.
    tables: Option<[TableId; 2]>,
    /// The defaults of the latest catalog that a client has read, from that of the key on.
    defaults: Vec<i64>,
    /// No plan with fewer columns may be served any more.
    settled: usize,
    acknowledged: BTreeMap<Counter, i64>,
    /// With those that may yet be saved.
    tried: BTreeMap<Counter, i64>,
}

fn layout(defaults: &[i64]) -> Layout {
    let columns = defaults.iter().map(|&default| Column { ty: Type::Int8, missing: Value::Int(default) });
    Layout { version: defaults.len() as u32, columns: columns.collect(), key: vec![0], require_lease: false }
}

fn row(numbers: &[i64]) -> Option<Row> {
    Some(Row::encode(&Vec::from_iter(numbers.iter().copied().map(Value::Int))))
}

fn numbers(values: Vec<Value>) -> Result<Vec<i64>> {
    let number =
        |value| if let Value::Int(own) = value { Ok(own) } else { Err(Error::internal("no number")) };
    values.into_iter().map(number).collect()
}

impl Client {
    pub(super) async fn count_or_migrate(&mut self) {
        let result = async {
            let tables = self.counters().await?;
            if self.rng.u8(..12) == 0 { self.migrate(tables).await } else { self.count(tables).await }
        };
        if let Err(error) = result.await
            && [SqlState::INTERNAL_ERROR, SqlState::DATA_CORRUPTED].contains(&error.state)
        {
            alarm("columns", error.message);
        }
        self.session.rollback().await;
    }

    fn columns<T>(&self, with: impl FnOnce(&mut Columns) -> T) -> T {
        with(&mut self.workload.shared.lock().columns)
    }

    async fn counters(&mut self) -> Result<[TableId; 2]> {
        if let Some(tables) = self.columns(|own| own.tables) {
            return Ok(tables);
        }
        let gateway = self.services.gateway.clone();
        let tables = [gateway.create_table().await?, gateway.create_table().await?];
        define(&self.services, tables[0], layout(&[0, 0]), Vec::new()).await?;
        define(&self.services, tables[1], layout(&[0, 0]), Vec::new()).await?;
        for (table, count) in tables.into_iter().zip([ROWS, 2]) {
            let locking = Locking::without_rows(Mode::Exclusive);
            self.session.lock(Table::system(table), table::everything(), locking).await?;
            (0..count).try_for_each(|id| self.session.write(table, key(id), row(&[id, 0])))?;
        }
        self.session.commit().await?;
        Ok(self.columns(|own| *own.tables.get_or_insert(tables)))
    }

    /// Leaves the catalog leased in `mode`.
    async fn read_catalog(&mut self, catalog: TableId, mode: Mode) -> Result<Vec<i64>> {
        let locking = Locking::new(mode, Wait::For(self.patience()));
        let rows = self.session.lock(Table::system(catalog), table::everything(), locking).await?.rows;
        let defaults =
            rows.iter().map(|(_, row)| Ok(numbers(row.decode()?)?[1])).collect::<Result<Vec<_>>>()?;
        self.check_answer().await?;
        self.columns(|own| {
            if own.defaults.len() < defaults.len() {
                own.defaults.clone_from(&defaults)
            }
        });
        Ok(defaults)
    }

    async fn migrate(&mut self, [counters, catalog]: [TableId; 2]) -> Result<()> {
        let mut defaults = self.read_catalog(catalog, Mode::Exclusive).await?;
        let (position, default) = (defaults.len(), self.rng.i64(1..1000) * 1_000_000);
        let (old, is_offered) = (Table::new(counters, position as u32), self.rng.u8(..4) > 0);
        defaults.push(default);
        self.think().await;
        if is_offered {
            self.session.offer_layout(old, layout(&defaults)).await?;
        } else {
            let wait = Wait::For(self.patience());
            self.session.lock_definition(old, wait).await?;
            self.session.set_layout(counters, layout(&defaults));
        }
        self.think().await;
        if self.rng.u8(..3) == 0 {
            return Ok(());
        }
        self.session.write(catalog, key(position as i64), row(&[position as i64, default]))?;
        self.session.commit().await?;
        self.read_catalog(catalog, Mode::Shared).await?;
        self.session.rollback().await;
        if is_offered && self.rng.bool() {
            self.rest(std::time::Duration::from_millis(500)).await;
            self.services.gateway.settle_layout(Table::new(counters, defaults.len() as u32)).await?;
            self.columns(|own| own.settled = own.settled.max(defaults.len()));
        }
        Ok(())
    }

    async fn count(&mut self, [counters, catalog]: [TableId; 2]) -> Result<()> {
        if self.columns(|own| own.defaults.is_empty()) || self.rng.u8(..16) == 0 {
            self.read_catalog(catalog, Mode::Shared).await?;
            self.session.rollback().await;
        }
        let (mut plan, settled, before) =
            self.columns(|own| (own.defaults.clone(), own.settled, own.acknowledged.clone()));
        plan.truncate((plan.len() - usize::from(self.rng.u8(..3) == 0)).max(2));
        let table = Table::new(counters, plan.len() as u32);
        // Mostly an old column, so that offers stay open for a while.
        let column =
            if self.rng.u8(..6) == 0 { plan.len() - 1 } else { self.rng.usize(1..(plan.len() - 1).max(2)) };
        let (id, wait) = (self.rng.i64(0..ROWS), self.patience());
        let note_try = |own: &mut Columns| *own.tried.entry((id, column)).or_default() += 1;
        let way = self.rng.u8(..5);
        if way < 2 {
            self.columns(note_try);
            self.session.apply(table, key(id), &Change::add(column, 1), Wait::For(wait), pending()).await?;
        } else {
            let spans = vec![Span::Key(key(id))];
            if way == 2 {
                let ttl = std::time::Duration::from_millis(500);
                let terms = Terms { mode: Mode::Exclusive, ttl, wait, attach: true, name: None };
                self.session.acquire(table, spans.clone(), &terms).await?;
            }
            let rows =
                self.session.lock(table, spans, Locking::new(Mode::Exclusive, Wait::For(wait))).await?.rows;
            self.check_answer().await?;
            let found = rows.first().ok_or_else(|| Error::internal("a row of counters is gone"))?;
            let mut counts = self.check_row(&found.1, &plan, &before)?;
            counts[column] += 1;
            self.think().await;
            self.columns(note_try);
            self.session.write(counters, key(id), row(&counts))?;
            self.session.commit().await?;
        }
        self.columns(|own| *own.acknowledged.entry((id, column)).or_default() += 1);
        if plan.len() < settled {
            alarm(
                "columns",
                format!("a plan of {} columns was served after {settled} were settled", plan.len()),
            );
        }
        Ok(())
    }

    /// For a row that was read by `plan`, after the increments `before` had been acknowledged.
    fn check_row(&self, found: &Row, plan: &[i64], before: &BTreeMap<Counter, i64>) -> Result<Vec<i64>> {
        let counts = numbers(layout(plan).decode(found)?)?;
        if counts.len() > plan.len() {
            return Err(Error::internal(format!("a plan of {} columns was shown {counts:?}", plan.len())));
        }
        for column in 1..plan.len() {
            let counter = (counts[0], column);
            let least = before.get(&counter).copied().unwrap_or(0);
            let most = self.columns(|own| own.tried.get(&counter).copied().unwrap_or(0));
            if !(least..=most).contains(&(counts[column] - plan[column])) {
                alarm(
                    "columns",
                    format!("{counter:?} of {counts:?} is not {least} to {most} above {plan:?}"),
                );
            }
        }
        Ok(counts)
    }

    /// Every tablet must serve the latest catalog, with every count.
    pub(super) async fn check_counters(&mut self) -> Result<()> {
        let Some([counters, catalog]) = self.columns(|own| own.tables) else { return Ok(()) };
        let plan = self.read_catalog(catalog, Mode::Shared).await?;
        self.session.commit().await?;
        let (table, before) =
            (Table::new(counters, plan.len() as u32), self.columns(|own| own.acknowledged.clone()));
        let (mut scan, mut found) =
            (self.session.scan(table, table::everything(), Reading::default()).await?, 0);
        while let Some(page) = scan.next(usize::MAX).await? {
            page.iter().try_for_each(|(_, row)| self.check_row(row, &plan, &before).map(drop))?;
            found += page.len() as i64;
        }
        tracing::info!(
            "the counters have {} columns, and {} increments",
            plan.len(),
            before.values().sum::<i64>()
        );
        if found != ROWS {
            alarm("columns", format!("{found} rows of counters are left"));
        }
        self.session.commit_statement().await
    }
}
