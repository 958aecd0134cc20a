//! Clients. Each runs on a node, through that node's gateway, and dies with it.

mod columns;
mod feed;
mod leases;
mod loads;
mod modes;
mod reads;
mod receipts;
mod second_tries;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use lg_txn::{Session, Table};
use lg_types::{Result, TableId};
use parking_lot::Mutex;
pub use receipts::create_table;
use tokio::time::{sleep, timeout};

use self::leases::Lease;
use crate::history::{History, Kind, OpId};
use crate::node::Services;
use crate::table::{self, Shape};

const ROLE: &str = "client";

/// What all clients share.
#[derive(Clone)]
pub struct Workload {
    table: Table,
    shape: Shape,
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
    /// Clients rest ten times as long.
    is_slack: bool,
    /// Leases that any client may use, as through a connection pool. Many have ended.
    pool: Vec<Lease>,
    /// A second table, where some transfers leave a receipt. It is dropped and replaced now and then.
    receipts: Option<TableId>,
    /// The transfers that have leased their receipt's key.
    promised: Vec<(OpId, TableId)>,
    /// A table whose rows are only locked.
    locked: Option<TableId>,
    loads: loads::Loads,
    columns: columns::Columns,
    feeds: feed::Feeds,
}

/// A node that is cut off soon has its patient clients stuck. The others go on asking it, which is
/// how a deposed owner gets the chance to answer.
#[derive(Clone, Copy)]
pub enum Temper {
    Patient,
    /// Hangs up on a slow operation, wherever that has got to.
    Impatient,
    /// Also follows the feeds.
    Reader,
    /// Runs bulk loads, and erases and reads their rows.
    Loader,
    /// Adds columns to a table of counters, and counts in it.
    Migrator,
    /// Holds nothing and never thinks, so that only the cluster can keep it waiting.
    Steady,
}

pub struct Client {
    workload: Workload,
    services: Services,
    session: Session,
    rng: fastrand::Rng,
    thinks: bool,
}

impl Workload {
    pub fn new(table: TableId, shape: Shape, rng: &mut fastrand::Rng) -> Workload {
        let (hot, rest) = (rng.i64(3..=shape.registers), Duration::from_millis(rng.u64(20..150)));
        Workload {
            table: Table::new(table, 1),
            shape,
            history: History::default(),
            hot,
            rest,
            shared: Arc::new(
                Shared { feeds: feed::Feeds::draw(&mut rng.clone()), ..Shared::default() }.into(),
            ),
        }
    }

    pub fn client(&self, services: Services, seed: u64) -> Client {
        let (session, rng) = (services.gateway.session(ROLE), fastrand::Rng::with_seed(seed));
        Client { workload: self.clone(), services, session, rng, thinks: true }
    }

    pub fn table(&self) -> TableId {
        self.table.id
    }

    /// Clients finish what they are doing, and start nothing new.
    pub fn end(&self) {
        self.shared.lock().is_over = true;
    }

    pub fn set_slack(&self, is_slack: bool) {
        self.shared.lock().is_slack = is_slack;
    }

    /// How often a copy from a feed was compared with its table.
    pub fn copies_compared(&self) -> usize {
        self.shared.lock().feeds.compared
    }

    pub fn is_over(&self) -> bool {
        self.shared.lock().is_over
    }
}

impl Client {
    pub async fn run(self, temper: Temper) {
        let (workload, services, rng) = (self.workload.clone(), self.services.clone(), self.rng.clone());
        let feeds = matches!(temper, Temper::Reader).then(|| workload.follow_feeds(&services, rng));
        futures::future::join(lg_txn::news::scope(self.work(temper)), OptionFuture::from(feeds)).await;
    }

    async fn work(mut self, temper: Temper) {
        self.thinks = !matches!(temper, Temper::Steady);
        while !self.workload.is_over() {
            self.session = self.services.gateway.session(ROLE);
            let (register, limit) = (self.register(), Duration::from_millis(self.rng.u64(200..1000)));
            match temper {
                Temper::Patient => self.do_something().await,
                Temper::Impatient => drop(timeout(limit, self.do_something()).await),
                Temper::Reader => drop(timeout(limit / 4, self.read(register, None)).await),
                Temper::Loader => self.load().await,
                Temper::Migrator => drop(timeout(4 * limit, self.count_or_migrate()).await),
                Temper::Steady if self.rng.u8(..4) == 0 => drop(self.snapshot().await),
                Temper::Steady => self.apply(register - i64::from(table::roams(register)), None).await,
            }
            let slack = if self.workload.shared.lock().is_slack { 10 } else { 1 };
            self.rest(self.workload.rest * slack).await;
        }
    }

    async fn do_something(&mut self) {
        let (one, fixed) = (self.register(), self.fixed_register());
        match self.rng.u8(..26) {
            0..=5 => {
                let several = self.with_others(one);
                self.transfer(&several, None, None).await;
            }
            6..=9 => self.apply(fixed, None).await,
            10..=11 => drop(self.snapshot().await),
            12..=15 => self.lease().await,
            16..=17 => self.borrow().await,
            18..=19 => self.ask_status().await,
            20..=21 => self.carry_on().await,
            22..=23 => self.insert().await,
            24 => drop(self.hold_modes().await),
            _ if self.rng.u8(..4) == 0 => self.revoke(fixed).await,
            _ => self.replace_receipts().await,
        }
    }

    /// Writes every register and then reads them all, as it does the loaded tables. `None` if any of that failed.
    pub async fn conclude(mut self) -> Option<OpId> {
        let op = self.workload.history.begin(Kind::ReadLoads, &[], None);
        let result = self.check_loads().await.and(self.workload.check_feeds(&self.services).await);
        let result = result.and(self.check_counters().await);
        self.finish(op, result).await.then_some(())?;
        self.transfer(&self.workload.shape.all(), None, None).await.then_some(())?;
        self.snapshot().await
    }

    fn register(&mut self) -> i64 {
        let among = if self.rng.u8(..4) == 0 { self.workload.shape.registers } else { self.workload.hot };
        // Scatters the hot ones over the key range.
        self.rng.i64(0..among) * 7 % self.workload.shape.registers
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
            _ if !self.thinks => {}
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
}
