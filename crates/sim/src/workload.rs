//! Clients. Each runs on a node, through that node's gateway, and dies with it.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Int64Type};
use futures::TryStreamExt;
use lg_rows::ScanOptions;
use lg_tablet::protocol::PlanScan;
use lg_txn::{Isolation, LeaseName, Locking, Reading, Session, Table, Terms, Wait};
use lg_types::{Error, KeyRange, Mode, Result, TableId, Token};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::history::{History, Kind, OpId};
use crate::node::Services;
use crate::table::{self, REGISTERS, Register};

const ROLE: &str = "client";

/// What all clients share.
#[derive(Clone)]
pub struct Workload {
    pub table: Table,
    pub history: History,
    /// Most operations fall on this many registers.
    hot: i64,
    /// The longest rest between two operations of a client.
    rest: Duration,
    shared: Arc<Mutex<Shared>>,
}

#[derive(Default)]
struct Shared {
    is_over: bool,
    /// Leases that any client may use, as through a connection pool. Many have ended.
    pool: Vec<Lease>,
}

#[derive(Clone)]
struct Lease {
    acquire: OpId,
    token: Token,
    /// Those that it covers wherever they are.
    registers: Vec<i64>,
}

/// A node that is cut off soon has its patient clients stuck. The others go on asking it, which is
/// how a deposed owner gets the chance to answer.
#[derive(Clone, Copy)]
pub enum Temper {
    Patient,
    /// Hangs up on a slow operation, wherever that has got to.
    Impatient,
    Reader,
}

pub struct Client {
    workload: Workload,
    services: Services,
    session: Session,
    rng: fastrand::Rng,
}

/// Gives new storage its layout and its rows.
pub async fn create_table(services: Services) -> Result<TableId> {
    let id = services.gateway.create_table().await?;
    let mut session = services.gateway.session(ROLE);
    session.lock(Table::system(id), table::everything(), Locking::without_rows(Mode::Exclusive)).await?;
    session.set_layout(id, table::layout());
    (0..REGISTERS).try_for_each(|key| session.write(id, table::key(key), Some(Register::new(key).row())))?;
    session.commit().await.map(|()| id)
}

impl Workload {
    pub fn new(table: TableId, rng: &mut fastrand::Rng) -> Workload {
        let (hot, rest) = (rng.i64(3..=REGISTERS), Duration::from_millis(rng.u64(20..150)));
        Workload {
            table: Table::new(table, 1),
            history: History::default(),
            hot,
            rest,
            shared: Arc::default(),
        }
    }

    pub fn client(&self, services: Services, seed: u64) -> Client {
        let (session, rng) = (services.gateway.session(ROLE), fastrand::Rng::with_seed(seed));
        Client { workload: self.clone(), services, session, rng }
    }

    /// Clients finish what they are doing, and start nothing new.
    pub fn end(&self) {
        self.shared.lock().is_over = true;
    }

    pub fn is_over(&self) -> bool {
        self.shared.lock().is_over
    }
}

impl Client {
    pub async fn run(mut self, temper: Temper) {
        while !self.workload.is_over() {
            self.session = self.services.gateway.session(ROLE);
            let (register, limit) = (self.register(), Duration::from_millis(self.rng.u64(200..1000)));
            match temper {
                Temper::Patient => self.do_something().await,
                Temper::Impatient => drop(timeout(limit, self.do_something()).await),
                Temper::Reader => drop(timeout(limit / 4, self.read(register, None)).await),
            }
            self.rest(self.workload.rest).await;
        }
    }

    async fn do_something(&mut self) {
        let (one, fixed) = (self.register(), self.fixed_register());
        match self.rng.u8(..18) {
            0..=5 => {
                let several = self.with_others(one);
                self.transfer(&several, None, None).await;
            }
            6..=9 => self.apply(fixed, None).await,
            10..=11 => drop(self.snapshot().await),
            12..=15 => self.lease().await,
            _ => self.borrow().await,
        }
    }

    /// Writes every register and then reads them all. `None` if either failed.
    pub async fn conclude(mut self) -> Option<OpId> {
        self.transfer(&Vec::from_iter(0..REGISTERS), None, None).await.then_some(())?;
        self.snapshot().await
    }

    fn register(&mut self) -> i64 {
        let among = if self.rng.u8(..4) == 0 { REGISTERS } else { self.workload.hot };
        // Scatters the hot ones over the key range.
        self.rng.i64(0..among) * 7 % REGISTERS
    }

    fn fixed_register(&mut self) -> i64 {
        let register = self.register();
        register - i64::from(table::roams(register))
    }

    fn with_others(&mut self, first: i64) -> Vec<i64> {
        let mut registers = vec![first];
        for _ in 0..self.rng.u8(..3) {
            let other = self.register();
            registers.extend((!registers.contains(&other)).then_some(other));
        }
        registers
    }

    async fn rest(&mut self, longest: Duration) {
        sleep(longest.mul_f64(self.rng.f64())).await;
    }

    /// Usually no time at all, but now and then long enough for a fault to strike in between.
    async fn think(&mut self) {
        match self.rng.u8(..40) {
            0 => self.rest(Duration::from_secs(1)).await,
            1..=8 => self.rest(Duration::from_millis(30)).await,
            _ => {}
        }
    }

    fn patience(&mut self) -> Duration {
        Duration::from_millis(self.rng.choice([0, 50, 500, 500, 4000]).unwrap_or_default())
    }

    /// Commits unless `result` is an error, and records the outcome.
    async fn finish(&mut self, op: OpId, mut result: Result<()>) -> bool {
        match result {
            Ok(()) => result = self.session.commit().await,
            Err(_) => self.session.rollback().await,
        }
        self.workload.history.end(op, result)
    }

    /// Moves money among `registers` in one transaction. It locks them in the order given, so it may deadlock.
    async fn transfer(&mut self, registers: &[i64], under: Option<OpId>, borrow: Option<Token>) -> bool {
        let op = self.workload.history.begin(Kind::Write, registers, under);
        let result = self.buffer_transfer(op, registers, borrow).await;
        self.finish(op, result).await
    }

    async fn buffer_transfer(&mut self, op: OpId, registers: &[i64], borrow: Option<Token>) -> Result<()> {
        use Isolation::{ReadCommitted, RepeatableRead, Serializable};
        let (table, isolation) = (
            self.workload.table,
            self.rng.choice([ReadCommitted, ReadCommitted, RepeatableRead, Serializable]),
        );
        self.session.set_isolation(isolation.unwrap_or_default());
        if let Some(token) = borrow {
            self.session.use_lease(table.id, table::key(registers[0]), token).await?;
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

    async fn apply(&mut self, register: i64, under: Option<OpId>) {
        let (Workload { table, history, .. }, wait) = (self.workload.clone(), Wait::For(self.patience()));
        let op = history.begin(Kind::Write, &[register], under);
        let result = async {
            let (key, change) = (table::key(register), table::append(op)?);
            let applied = self.session.apply(table, key, &change, wait, std::future::pending()).await?;
            let mut row = Register::from_values(&applied.returned)?;
            row.writes
                .pop_if(|last| *last == op)
                .ok_or_else(|| Error::internal("it got another's answer"))?;
            history.saw(op, &[row]);
            Ok(())
        };
        history.end(op, result.await);
    }

    async fn read(&mut self, register: i64, under: Option<OpId>) {
        let op = self.workload.history.begin(Kind::Read, &[register], under);
        let mut result = self.fetch(table::spans(register), Reading::default()).await;
        if let Err(error) = self.session.commit_statement().await {
            result = Err(error);
        }
        self.workload.history.end(op, result.map(|rows| self.workload.history.saw(op, &rows)));
    }

    async fn fetch(&mut self, spans: Vec<lg_types::Span>, reading: Reading) -> Result<Vec<Register>> {
        let (mut scan, mut rows) =
            (self.session.scan(self.workload.table, spans, reading).await?, Vec::new());
        while let Some(page) = scan.next(self.rng.usize(4..40)).await? {
            rows.extend(Register::from_rows(&page)?);
        }
        Ok(rows)
    }

    /// Reads every register at one snapshot, in one of the three ways that there are.
    async fn snapshot(&mut self) -> Option<OpId> {
        let op = self.workload.history.begin(Kind::Snapshot, &Vec::from_iter(0..REGISTERS), None);
        let rows = match self.rng.u8(..4) {
            0 => {
                let reading = Reading { reverse: self.rng.bool(), ..Reading::default() };
                self.fetch(table::everything(), reading).await
            }
            1 => self.read_in_steps().await,
            _ => self.query().await,
        };
        let result = rows.map(|rows| self.workload.history.saw(op, &rows));
        self.finish(op, result).await.then_some(op)
    }

    async fn read_in_steps(&mut self) -> Result<Vec<Register>> {
        self.session.set_isolation(Isolation::RepeatableRead);
        let (cut, mut rows) = (self.rng.i64(1..REGISTERS), Vec::new());
        for span in [table::range(0, cut), table::range(cut, REGISTERS), table::range(REGISTERS, i64::MAX)] {
            rows.extend(self.fetch(vec![span], Reading::default()).await?);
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
        let (layout, columns, ordered) = (table::layout(), vec![0, 1, 2], self.rng.bool());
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

    /// Acquires a key or a range, works under it, and may well outstay it.
    async fn lease(&mut self) {
        let first = self.fixed_register();
        let end = first + if self.rng.u8(..4) == 0 { self.rng.i64(2..10) } else { 1 };
        let registers: Vec<i64> =
            (first..end.min(REGISTERS)).filter(|&register| !table::roams(register)).collect();
        let spans = if end == first + 1 { table::spans(first) } else { vec![table::range(first, end)] };
        let mode = if self.rng.u8(..5) == 0 { Mode::Shared } else { Mode::Exclusive };
        let (ttl, pooled) = (
            Duration::from_millis(100 << self.rng.u8(..5)),
            mode == Mode::Exclusive && self.rng.u8(..4) == 0,
        );
        let terms = Terms { mode, ttl, wait: self.patience(), attach: !pooled, name: None };
        let Workload { table, history, shared, .. } = self.workload.clone();
        let acquire = history.begin(Kind::Acquire { mode, ttl, pooled }, &registers, None);
        let token = self.session.acquire(table, spans, &terms).await.map(|tokens| tokens[0]);
        history.end(acquire, token.clone().map(|token| history.granted(acquire, token)));
        let Ok(token) = token else { return };
        let lease = Lease { acquire, token, registers };
        if pooled {
            return shared.lock().pool.push(lease);
        }
        for _ in 0..self.rng.u8(1..6) {
            let register = lease.registers[self.rng.usize(..lease.registers.len())];
            match (self.rng.u8(..12), mode) {
                (0, _) => self.rest(2 * ttl).await,
                (1..=3, _) => self.renew(&lease, LeaseName::Token(token)).await,
                (4..=6, _) | (_, Mode::Shared) => self.read(register, Some(acquire)).await,
                (7..=8, _) => self.apply(register, Some(acquire)).await,
                _ => {
                    let several = self.with_others(register);
                    self.transfer(&several, Some(acquire), None).await;
                }
            }
        }
        if self.rng.u8(..8) > 0 {
            self.release(&lease, LeaseName::Token(token)).await;
        }
    }

    /// Uses, renews or releases one of the newest pooled leases, perhaps while another client does too.
    async fn borrow(&mut self) {
        let age = self.rng.usize(..2);
        let Some(lease) = self.workload.shared.lock().pool.iter().rev().nth(age).cloned() else { return };
        let name = LeaseName::Keyed(self.workload.table.id, table::key(lease.registers[0]), lease.token);
        match self.rng.u8(..6) {
            0 => self.renew(&lease, name).await,
            1 => self.release(&lease, name).await,
            _ => drop(self.transfer(&lease.registers[..1], Some(lease.acquire), Some(lease.token)).await),
        }
    }

    async fn renew(&mut self, lease: &Lease, name: LeaseName) {
        let op = self.workload.history.begin(Kind::Renew, &lease.registers, Some(lease.acquire));
        self.workload.history.end(op, self.session.renew(name).await);
    }

    async fn release(&mut self, lease: &Lease, name: LeaseName) {
        let op = self.workload.history.begin(Kind::Release, &lease.registers, Some(lease.acquire));
        self.workload.history.end(op, self.session.release(name).await.map(drop));
    }
}

fn registers_in(batch: &RecordBatch) -> Result<Vec<Register>> {
    let [keys, balances] = [0, 1].map(|column| batch.column(column).as_primitive::<Int64Type>());
    let writes = arrow::compute::cast(batch.column(2), &DataType::Utf8).map_err(Error::internal)?;
    let parse =
        |row| Register::parse(keys.value(row), balances.value(row), writes.as_string::<i32>().value(row));
    (0..batch.num_rows()).map(parse).collect()
}
