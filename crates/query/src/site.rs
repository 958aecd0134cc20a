//! One query's presence on one node: its workers, and what they share.
//!
//! The gateway's own fragments are site 0. Each node with workers is a further site, which lives for
//! as long as the stream that the gateway opened to it. Closing that stream is how a query ends or is
//! cancelled, and losing the gateway closes it too.

use std::fmt::Display;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use lg_mux::{Open, Receiver, Sender};
use lg_types::release::Version;
use lg_types::{Error, HashMap, NodeId, Result, Timestamp, error};
use lg_value::Context;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use crate::Engine;
use crate::batch::{self, Batches};
use crate::eval::Evaluator;
use crate::exchange::sieve::Sieve;
use crate::exchange::{self, Inbox, Outbox};
use crate::memory::Budget;
use crate::operator::join::{self, Built};
use crate::operator::reuse::{self, Kept};
use crate::operator::{ScanWork, Worker};
use crate::plan::{Op, Plan, Route};
pub use crate::roster::Roster;
use crate::schedule::Tasks;
use crate::share::Claim;
use crate::statement::Statement;

/// A site that reads this much is no small query, and need not take a prompt thread to find that out.
const LARGE_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SiteId {
    /// A reading of the gateway's clock.
    pub run: Timestamp,
    pub index: usize,
}

/// What one site is to do.
#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub id: SiteId,
    pub roster: Roster,
    pub plan: Arc<Plan>,
    pub context: Context,
    pub scans: Vec<ScanWork>,
}

/// Opens a site. It answers [`Report::Ready`] once it has its memory, and then waits for [`Order::Start`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Assign {
    /// An [`Assignment`], left encoded so that the transport's thread need not decode it.
    pub assignment: Bytes,
    pub buffer_bytes: usize,
    pub table_bytes: usize,
    /// Queue for the memory instead of answering [`Report::Full`].
    pub wait: bool,
}

impl Open for Assign {
    const METHOD: u16 = 0x600;
}

/// Since version 6, in place of its `assign`.
#[derive(Serialize, Deserialize)]
pub struct Enlist {
    pub assign: Assign,
    pub claim: Claim,
    /// In the lines of other nodes.
    pub waited: Duration,
}

impl Open for Enlist {
    const METHOD: u16 = 0x620;
}

impl Enlist {
    pub const SINCE: Version = 6;
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    Start,
    Count,
    /// A union has come to its side of this number.
    Reach(usize),
    /// Since version 6, before the start. The gateway has more parts of the scans in these slots.
    Pull(Vec<usize>),
    /// The same. These nodes are late, so their files are better rebuilt than fetched.
    Shun(Vec<NodeId>),
    /// Since version 7, before the start. Shuffles go by [`Roster::even_slots`].
    ShareEvenly,
}

#[derive(Serialize, Deserialize)]
pub enum Report {
    Ready,
    Full,
    DiskHangs,
    Counted {
        operators: Vec<[u64; 3]>,
        spilled: u64,
    },
    /// Once, to an [`Enlist`]: another query waits for the memory that the site holds.
    Wanted,
}

/// What one operator has produced here.
#[derive(Default)]
pub struct Counters {
    pub rows: AtomicU64,
    /// For an exchange: what it was given, and what it sent to other nodes.
    pub bytes: AtomicU64,
    pub wire_bytes: AtomicU64,
}

impl Counters {
    pub fn all(&self) -> [&AtomicU64; 3] {
        [&self.rows, &self.bytes, &self.wire_bytes]
    }
}

pub struct Site {
    pub engine: Arc<Engine>,
    pub id: SiteId,
    pub roster: Roster,
    pub plan: Arc<Plan>,
    pub eval: Evaluator,
    pub budget: Arc<Budget>,
    pub scans: Vec<ScanWork>,
    /// These four are keyed by the numbers in the plan.
    pub inboxes: HashMap<usize, Inbox>,
    pub broadcasts: HashMap<usize, SetOnce<Arc<Built>>>,
    pub sieves: HashMap<usize, Sieve>,
    /// By the number of the reuse, and the worker.
    pub kept: HashMap<(usize, usize), SetOnce<Kept>>,
    /// For each of [`later_sides`], whether its union has come to it.
    pub reached: HashMap<usize, SetOnce<()>>,
    pub counters: Vec<Counters>,
    pub spilled: AtomicU64,
    /// See [`Order::ShareEvenly`]. All of a run's sites must agree.
    pub shares_evenly: AtomicBool,
    /// The first error. The site's streams stay open after it, so that the gateway hears of the cause
    /// and not of a broken stream.
    pub failure: SetOnce<Error>,
    outboxes: Mutex<Vec<Arc<Outbox>>>,
    statement: Option<Arc<Statement>>,
    pub tasks: Arc<Tasks>,
    ended: CancellationToken,
}

/// Dropping this stops every task of the site, which frees all that it holds.
pub struct OpenSite(pub Arc<Site>);

impl Drop for OpenSite {
    fn drop(&mut self) {
        self.0.engine.sites.lock().remove(&self.0.id);
        self.0.ended.cancel();
        self.0.probe("ended");
        // The gateway's tasks outlive each of their statement's runs.
        if self.0.statement.is_none() {
            self.0.tasks.cancel();
        }
    }
}

impl Site {
    pub fn open(
        engine: &Arc<Engine>,
        assignment: Assignment,
        budget: Arc<Budget>,
        statement: Option<Arc<Statement>>,
    ) -> OpenSite {
        let Assignment { id, roster, plan, context, scans } = assignment;
        let (mut inboxes, mut broadcasts, mut sieves) =
            (HashMap::default(), HashMap::default(), HashMap::default());
        let (nodes, mut kept) = (plan.nodes(), HashMap::default());
        for node in nodes.iter().filter(|node| node.spread == (id.index > 0)) {
            match &node.op {
                Op::Exchange(_) => drop(inboxes.insert(node.number, Inbox::new(node, &roster, id.index))),
                Op::Reuse(own) => kept
                    .extend(roster.workers_at(id.index).map(|worker| ((own.number, worker), SetOnce::new()))),
                Op::Join(join) => {
                    broadcasts.extend(join.broadcast.then(|| (node.number, SetOnce::new())));
                    let parts = if join.broadcast || !node.spread { 1 } else { roster.workers };
                    sieves.extend(join.sieve.map(|sieve| (sieve, Sieve::new(parts))));
                }
                _ => {}
            }
        }
        let tasks = statement
            .as_ref()
            .map_or_else(|| engine.scheduler.tasks_of(budget.claim), |own| own.tasks.clone());
        if scans.iter().flat_map(|scan| &scan.parts).map(|part| part.bytes).sum::<u64>() > LARGE_BYTES {
            tasks.skip_prompt_time();
        }
        let site = Arc::new(Site {
            tasks,
            engine: engine.clone(),
            eval: Evaluator { context, system: statement.as_ref().map(|statement| statement.system()) },
            counters: nodes.iter().map(|_| Counters::default()).collect(),
            reached: later_sides(&plan).map(|side| (side.number, SetOnce::new())).collect(),
            plan: plan.clone(),
            spilled: AtomicU64::new(0),
            shares_evenly: false.into(),
            failure: SetOnce::new(),
            outboxes: Mutex::default(),
            ended: CancellationToken::new(),
            id,
            roster,
            budget,
            scans,
            inboxes,
            broadcasts,
            sieves,
            kept,
            statement,
        });
        engine.sites.lock().insert(id, site.clone());
        OpenSite(site)
    }

    /// Logs that a phase is over here, if the probes are on: see journal/where-the-time-goes.md.
    pub fn probe(&self, phase: impl std::fmt::Display) {
        tracing::trace!(target: "probe::phase", run = self.id.run.0, site = self.id.index, %phase);
    }

    /// Call it before the start.
    pub fn expect_deals(&self, slots: &[usize]) {
        slots.iter().for_each(|&slot| self.scans[slot].feed.expect());
    }

    /// Starts every fragment that runs here and ends in an exchange.
    pub fn start(self: &Arc<Self>) -> Result<()> {
        self.probe("started");
        let workers: Vec<_> =
            self.roster.workers_at(self.id.index).map(|index| Worker { site: self.clone(), index }).collect();
        let is_here = |node: &Plan| node.spread == (self.id.index > 0);
        let runs = |top: &Plan| is_here(top) && workers[0].index < self.roster.runners(top);
        let (nodes, mut opened) = (self.plan.nodes(), HashMap::<usize, Arc<Outbox>>::default());
        let joins = nodes.iter().filter(|node| matches!(node.op, Op::Join(_)));
        let built_for: HashMap<_, _> =
            joins.map(|join| (join.inputs[0].number, join.inputs[1].number)).collect();
        // The innermost side comes last, and so counts.
        let side_of: HashMap<_, _> = later_sides(&self.plan)
            .flat_map(|side| own_nodes(side).into_iter().map(|node| (node.number, side.number)))
            .collect();
        // Backwards, so that a join's built side comes before its probing side.
        for node in nodes.into_iter().rev() {
            let side = side_of.get(&node.number).copied();
            match &node.op {
                Op::Exchange(route) if runs(&node.inputs[0]) => {
                    let is_sorted = matches!(route, Route::Sorted);
                    for sharers in workers.chunks(if is_sorted { 1 } else { workers.len() }) {
                        let sorter = is_sorted.then_some(sharers[0].index);
                        let earlier = built_for.get(&node.number).and_then(|built| opened.remove(built));
                        let outbox = Arc::new(Outbox::open(self, node, sharers.len(), sorter, earlier));
                        opened.insert(node.number, outbox.clone());
                        self.outboxes.lock().push(outbox.clone());
                        for worker in sharers {
                            self.spawn_at(side, exchange::produce(worker.clone(), node, outbox.clone())?);
                        }
                    }
                }
                Op::Reuse(own) if is_here(node) && !node.inputs.is_empty() => {
                    for worker in &workers {
                        self.spawn(reuse::keep(worker.clone(), own, node)?);
                    }
                }
                Op::Join(join) if join.broadcast && is_here(node) => {
                    let (building, site, number) =
                        (join::build(&workers[0], join, node)?, self.clone(), node.number);
                    self.spawn_at(side, async move {
                        building.await.map(|built| drop(site.broadcasts[&number].set(built)))
                    });
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A worker's rows from an exchange. From a sorted one, the rows that the worker has sent.
    pub fn receive(&self, exchange: &Plan, worker: usize) -> Result<Batches> {
        let consumer = match exchange.op {
            Op::Exchange(Route::Hash { .. }) => self.roster.place(worker).1,
            Op::Exchange(Route::Sorted) => worker,
            _ => 0,
        };
        self.inboxes[&exchange.number].claim(consumer, batch::schema(batch::types(&exchange.output)))
    }

    /// Runs `work` until it or the site ends. If it fails or panics, so does the query.
    pub fn spawn(self: &Arc<Self>, work: impl Future<Output = Result<()>> + Send + 'static) {
        let site = self.clone();
        self.tasks.spawn(async move {
            if let Some(Err(error)) = site.ended.run_until_cancelled(guarded(work)).await {
                let _ = site.failure.set(error);
            }
        });
    }

    /// Holds `work` back until a union has come to `side`, if there is one.
    pub fn spawn_at(
        self: &Arc<Self>,
        side: Option<usize>,
        work: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let site = self.clone();
        self.spawn(async move {
            if let Some(side) = side {
                site.reached[&side].wait().await;
            }
            work.await
        });
    }

    pub fn reach(&self, side: usize) {
        if let Some(reached) = self.reached.get(&side) {
            let _ = reached.set(());
        }
    }

    pub fn has_ended(&self) -> bool {
        self.ended.is_cancelled()
    }

    pub fn statement(&self) -> Result<Arc<Statement>> {
        self.statement.clone().ok_or_else(|| Error::internal("a worker was asked to run a nested query"))
    }

    /// What all its operators have produced.
    pub fn rows(&self) -> u64 {
        self.counters.iter().map(|counters| counters.rows.load(Relaxed)).sum()
    }

    fn count(&self) -> Report {
        let operators = self
            .counters
            .iter()
            .map(|counters| counters.all().map(|counter| counter.load(Relaxed)))
            .collect();
        Report::Counted { operators, spilled: self.spilled.load(Relaxed) }
    }
}

/// The sides of the gateway's unions whose fragments wait their turn, so that not all hold memory at once.
fn later_sides(plan: &Plan) -> impl Iterator<Item = &Plan> {
    let unions = plan.nodes().into_iter().filter(|node| matches!(node.op, Op::Union { .. }) && !node.spread);
    let has_fragments = |side: &&Plan| side.nodes().iter().any(|node| node.spread);
    unions.flat_map(|union| union.inputs.iter().skip(1)).filter(has_fragments)
}

/// Without those whose rows are reused, and so may be needed elsewhere first.
fn own_nodes(side: &Plan) -> Vec<&Plan> {
    let inputs = side.inputs.iter().filter(|_| !matches!(side.op, Op::Reuse(_)));
    inputs.flat_map(own_nodes).chain([side]).collect()
}

/// Makes an error of a panic.
pub async fn guarded<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    AssertUnwindSafe(work)
        .catch_unwind()
        .await
        .unwrap_or_else(|_| Err(Error::internal("a query operator panicked; see the node's log")))
}

const LOST: &str = "the query lost its workers";

pub fn lost(node: NodeId, cause: impl Display) -> Error {
    error!(SYSTEM_ERROR, "{LOST} on node {node}: {cause}")
}

pub fn is_lost(error: &Error) -> bool {
    error.message.starts_with(LOST)
}

pub fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("every message can be encoded").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(Error::internal)
}

/// A worker node's side of a query, from the gateway's first message until its stream closes.
pub async fn serve(engine: Arc<Engine>, enlist: Enlist, mut reports: Sender, mut orders: Receiver) {
    let Enlist { assign, claim, waited } = enlist;
    let mut open = None;
    let outcome = guarded(async {
        if engine.is_stopping.load(Relaxed) {
            return Err(lost(engine.host.node, "it is stopping"));
        }
        let budget = tokio::select! {
            budget = engine.memory.admit(claim, [assign.buffer_bytes, assign.table_bytes], assign.wait.then_some(waited)) => budget,
            _ = orders.recv() => return Ok(()),
        };
        let Some(budget) = budget else { return Ok(reports.send(encode(&Report::Full)).await?) };
        let site = &open.insert(Site::open(&engine, decode(&assign.assignment)?, budget, None)).0;
        reports.send(encode(&Report::Ready)).await?;
        let mut shunned;
        let mut tells_if_wanted = claim != Claim::NOBODY;
        loop {
            let order = tokio::select! {
                error = site.failure.wait() => return Err(error.clone()),
                () = engine.spill_disk.until_hung(|| site.budget.has_run_out()) => {
                    reports.send(encode(&Report::DiskHangs)).await?;
                    continue;
                }
                () = site.budget.until_wanted(), if tells_if_wanted => {
                    tells_if_wanted = false;
                    reports.send(encode(&Report::Wanted)).await?;
                    continue;
                }
                order = orders.recv() => order,
            };
            let Ok(Some(order)) = order else { return Ok(()) };
            match decode(&order)? {
                Order::Start => site.start()?,
                Order::Pull(slots) => site.expect_deals(&slots),
                Order::Shun(nodes) => {
                    shunned = Arc::from(nodes);
                    engine.storage.shun(&shunned);
                }
                Order::ShareEvenly => site.shares_evenly.store(true, Relaxed),
                Order::Reach(side) => site.reach(side),
                Order::Count => reports.send(encode(&site.count())).await?,
            }
        }
    });
    match outcome.await {
        Ok(()) => reports.finish(),
        Err(error) => {
            reports.abort(error);
            while let Ok(Some(_)) = orders.recv().await {}
        }
    }
}
