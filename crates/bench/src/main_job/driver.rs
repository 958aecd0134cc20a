//! Offers orders at their planned times, whether or not earlier ones have been answered.
//!
//! Each thread has its own connections, and takes the orders that are due while some of those are free. Latency runs
//! from the planned arrival to the acknowledgement, so time in the queue and in retries counts.

mod arrivals;
mod routes;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lg_client::Client;
use lg_threads::crowd::Crowd;
use lg_types::SqlState;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::task::{JoinHandle, JoinSet, LocalSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until};

use self::arrivals::Arrivals;
use self::routes::Routes;
use super::Shared;
use super::orders::{Attempt, saved_nothing};
use super::report::Timings;
use super::traffic::{Order, REQUESTS_PER_UPDATE};

/// An order fails if it queues for this long, or is unanswered this long after it was sent. With one
/// limit for both, an overload would start every order just in time to abandon it and its connection.
const DEADLINE: Duration = Duration::from_secs(10);
/// An insert keeps trying for longer, since later traffic relies on its row.
const INSERT_DEADLINE: Duration = Duration::from_secs(120);
/// For each thread, so that it computes one login's keys while the node answers another.
const LOGINS_AT_ONCE: usize = 4;
/// A thread that has worked for this long rests as long before it waits for more. Answers that come meanwhile
/// share one wake-up. The rest counts against the cluster, as part of each latency.
const NAP: Duration = Duration::from_micros(50);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Pace {
    /// Leased updates a second, in a Poisson stream.
    Open(f64),
    /// Each connection takes a new order as soon as it is free.
    Closed,
}

impl Pace {
    pub fn shared_by(self, generators: usize) -> Pace {
        match self {
            Pace::Open(updates) => Pace::Open(updates / generators as f64),
            Pace::Closed => Pace::Closed,
        }
    }
}

/// What came of the orders that arrived while measuring.
#[derive(Default, Serialize, Deserialize)]
pub struct Outcomes {
    pub elapsed: Duration,
    pub updates: Timings,
    /// Leased updates that were acknowledged, from when they were sent.
    pub admitted: Timings,
    /// Leased updates that ended in `53000`, from when they were sent. `updates` counts them as failed.
    pub refused: Timings,
    /// From a leased update's arrival until a connection was free for it.
    pub pool_waits: Timings,
    pub reads: Timings,
    pub other_writes: Timings,
    /// Leased updates, by the second of their arrival.
    pub by_second: Vec<Timings>,
    /// Acknowledged before measuring stopped, whenever they arrived.
    pub updates_in_time: u64,
    /// By SQLSTATE, retried or not.
    pub errors: BTreeMap<String, u64>,
}

impl Outcomes {
    pub fn add(&mut self, other: Outcomes) {
        self.elapsed = self.elapsed.max(other.elapsed);
        self.updates.add(&other.updates);
        self.admitted.add(&other.admitted);
        self.refused.add(&other.refused);
        self.pool_waits.add(&other.pool_waits);
        self.reads.add(&other.reads);
        self.other_writes.add(&other.other_writes);
        self.updates_in_time += other.updates_in_time;
        self.by_second.resize_with(self.by_second.len().max(other.by_second.len()), Timings::default);
        self.by_second.iter_mut().zip(&other.by_second).for_each(|(own, other)| own.add(other));
        other.errors.into_iter().for_each(|(state, count)| *self.errors.entry(state).or_default() += count);
    }
}

#[derive(Default)]
struct Signals {
    measuring_since: OnceLock<Instant>,
    stopped_at: OnceLock<Instant>,
    arrivals: Arrivals,
    routes: Routes,
}

impl Signals {
    fn stop(&self) {
        self.stopped_at.get_or_init(Instant::now);
    }

    fn has_stopped(&self) -> bool {
        self.stopped_at.get().is_some()
    }
}

pub struct Traffic {
    signals: Arc<Signals>,
    threads: Vec<JoinHandle<Result<Outcomes>>>,
    following: JoinSet<()>,
}

/// Returns once every connection is open.
pub async fn start(job: &Arc<Shared>, pace: Pace) -> Result<Traffic> {
    let cores = std::thread::available_parallelism()?.get() as u32;
    let (first, connections) = (job.connections.start, job.connections.len() as u32);
    let threads = job.options.threads.unwrap_or(cores.div_ceil(4)).min(connections);
    let mut traffic = Traffic { signals: Arc::default(), threads: Vec::new(), following: JoinSet::new() };
    if job.options.route {
        let nodes = job.options.url.len() as u32;
        ensure!(connections >= threads * nodes, "--route needs a connection from each thread to each node");
        let (job, signals) = (job.clone(), traffic.signals.clone());
        traffic.following.spawn(async move { signals.routes.follow(&job).await });
    }
    let mut connected = Vec::new();
    for thread in 0..threads {
        let share = first + connections * thread / threads..first + connections * (thread + 1) / threads;
        let (job, signals, (ready, is_ready)) = (job.clone(), traffic.signals.clone(), oneshot::channel());
        connected.push(is_ready);
        traffic.threads.push(tokio::task::spawn_blocking(move || {
            let runtime = runtime_with_naps()?;
            LocalSet::new().block_on(&runtime, async {
                let connect =
                    async |node: usize| job.connect(&mut { node }).await.map(|client| (node, client));
                let logins = stream::iter(share).map(|node| connect(node as usize));
                let clients = logins.buffered(LOGINS_AT_ONCE).try_collect().await?;
                let (go, wait) = oneshot::channel();
                let _ = ready.send(go);
                wait.await?;
                Pool::new(job, signals, first + thread).run(clients, pace).await
            })
        }));
    }
    // If a thread could not connect, the others are let go of, and `stop` has its error.
    match try_join_all(connected).await {
        Ok(starts) => starts.into_iter().for_each(|go| go.send(()).unwrap_or(())),
        Err(_) => return Err(traffic.first_error().await),
    }
    Ok(traffic)
}

fn runtime_with_naps() -> std::io::Result<Runtime> {
    thread_local!(static WORKED_SINCE: Cell<Instant> = Cell::new(Instant::now()));
    let nap = || {
        if WORKED_SINCE.get().elapsed() > NAP {
            std::thread::sleep(NAP);
        }
    };
    let woke = || WORKED_SINCE.set(Instant::now());
    Builder::new_current_thread().on_thread_unpark(woke).on_thread_park(nap).enable_all().build()
}

impl Traffic {
    pub fn start_measuring(&self) {
        self.signals.measuring_since.get_or_init(Instant::now);
    }

    /// Ends the arrivals, and waits for the orders that are under way.
    pub async fn stop(mut self) -> Result<Outcomes> {
        self.signals.stop();
        let elapsed = self.signals.measuring_since.get().map_or(Duration::ZERO, Instant::elapsed);
        let mut all = Outcomes { elapsed, ..Outcomes::default() };
        for thread in self.threads.drain(..) {
            all.add(thread.await??);
        }
        Ok(all)
    }

    async fn first_error(mut self) -> anyhow::Error {
        let mut errors = Vec::new();
        for thread in self.threads.drain(..) {
            errors.extend(thread.await.map_or_else(|panic| Some(panic.into()), Result::err));
        }
        errors.sort_by_key(|error| error.is::<oneshot::error::RecvError>());
        errors.remove(0)
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        self.signals.stop();
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Acknowledged,
    Refused,
    Failed,
}

/// Orders that wait for a connection.
struct Queue {
    orders: RefCell<VecDeque<(Instant, Order)>>,
    /// One for each order. It is fair, so all connections take turns.
    permits: Semaphore,
}

/// One thread's queues and connections.
struct Pool {
    job: Arc<Shared>,
    signals: Arc<Signals>,
    rng: RefCell<Rng>,
    /// One for each node with `--route`, and otherwise one for all.
    queues: Vec<Queue>,
    /// How many more orders it may queue: without `--route`, as many as connections wait.
    free: Cell<usize>,
    freed: Notify,
    outcomes: RefCell<Outcomes>,
}

impl Pool {
    fn new(job: Arc<Shared>, signals: Arc<Signals>, thread: u32) -> Rc<Pool> {
        // Each trial draws new keys.
        let rng = Rng::with_seed(job.data.seed ^ job.ledger.newest() << 8 ^ u64::from(thread) << 44).into();
        let queues = 0..if job.options.route { job.options.url.len() } else { 1 };
        let queues =
            queues.map(|_| Queue { orders: RefCell::default(), permits: Semaphore::new(0) }).collect();
        // Or the orders that wait for one node would hold up those for the others.
        let free = Cell::new(if job.options.route { usize::MAX / 2 } else { 0 });
        let (freed, outcomes) = Default::default();
        Rc::new(Pool { job, signals, rng, queues, free, freed, outcomes })
    }

    async fn run(self: Rc<Self>, clients: Vec<(usize, Client)>, pace: Pace) -> Result<Outcomes> {
        let (crowd, connections) = (Crowd::default(), clients.len());
        for (node, mut client) in clients {
            let state = client.state();
            crowd.add(Box::pin(self.clone().serve(node, client, pace)), state);
        }
        let serving = spawn_local(async move { crowd.run().await });
        if let Pace::Open(updates) = pace {
            let pool = self.clone();
            spawn_local(async move {
                pool.offer(updates * REQUESTS_PER_UPDATE).await;
                pool.queues.iter().for_each(|queue| queue.permits.add_permits(connections));
            });
        }
        serving.await?;
        Ok(self.outcomes.take())
    }

    fn draw(&self) -> Order {
        Order::draw(&mut self.rng.borrow_mut(), self.job.ledger.newest())
    }

    /// Returns once all that arrived before the stop are taken.
    async fn offer(&self, per_second: f64) {
        let Signals { arrivals, stopped_at, routes, .. } = &*self.signals;
        while stopped_at.get().is_none_or(|&end| arrivals.next() <= end) {
            tokio::select! {
                biased;
                () = self.freed.notified() => {}
                () = sleep_until(arrivals.next()), if self.free.get() > 0 => {}
            }
            let until = stopped_at.get().copied().unwrap_or_else(Instant::now);
            let due = std::iter::from_fn(|| arrivals.take(until, per_second, &mut self.rng.borrow_mut()));
            for arrival in due.take(self.free.get()) {
                let order = self.draw();
                let owner = self.job.options.route.then(|| routes.of(order, self.queues.len()));
                let queue = &self.queues[owner.unwrap_or(0)];
                queue.orders.borrow_mut().push_back((arrival, order));
                self.free.update(|free| free - 1);
                queue.permits.add_permits(1);
            }
        }
    }

    async fn next(&self, queue: &Queue, pace: Pace) -> Option<(Instant, Order)> {
        match pace {
            Pace::Closed => (!self.signals.has_stopped()).then(|| (Instant::now(), self.draw())),
            Pace::Open(_) => {
                self.free.update(|free| free + 1);
                self.freed.notify_one();
                queue.permits.acquire().await.ok()?.forget();
                queue.orders.borrow_mut().pop_front()
            }
        }
    }

    async fn serve(self: Rc<Self>, node: usize, client: Client, pace: Pace) {
        let mut connection = Connection { node, client: Some(client) };
        let queue = &self.queues[node % self.queues.len()];
        // Putting one timer off costs less than setting a new one.
        let mut timer = pin!(sleep(DEADLINE));
        while let Some((arrival, mut order)) = self.next(queue, pace).await {
            let sent = Instant::now();
            let mut deadline = sent + DEADLINE;
            if sent >= arrival + DEADLINE {
                self.record(arrival..sent, order, Fate::Failed);
                continue;
            }
            if let Order::Insert { id } = &mut order {
                let Some(next) = self.job.ledger.start_insert().await else { return };
                (*id, deadline) = (next, sent + INSERT_DEADLINE);
            }
            let mut acknowledged = false;
            let on_acknowledged = || {
                acknowledged = true;
                self.record(arrival..sent, order, Fate::Acknowledged);
            };
            timer.as_mut().reset(deadline);
            let fate = tokio::select! {
                biased;
                fate = self.fulfil(&mut connection, order, on_acknowledged) => Some(fate),
                () = &mut timer => None,
            };
            if fate.is_none() {
                self.count_error("timeout");
                connection.abandon();
            }
            if !acknowledged {
                self.record(arrival..sent, order, fate.unwrap_or(Fate::Failed));
            }
        }
    }

    /// Tries again for as long as that cannot apply the order twice.
    async fn fulfil(
        &self,
        connection: &mut Connection,
        order: Order,
        mut on_acknowledged: impl FnMut(),
    ) -> Fate {
        let mut repeated = false;
        loop {
            let client = connection.open(&self.job).await;
            let mut attempt = Attempt { job: &self.job, client, token: None, saving: false, repeated };
            let result = attempt.run(order).await;
            if result.is_ok() {
                on_acknowledged();
            }
            let unknown = attempt.saving && result.as_ref().is_err_and(|error| !saved_nothing(error));
            if attempt.clean_up(result.is_err()).await.is_err() {
                connection.abandon();
            }
            let Err(error) = result else { return Fate::Acknowledged };
            self.count_error(error.state.as_str());
            let passing = saved_nothing(&error) || PASSING.contains(&error.state);
            self.job.ledger.check(passing, || format!("{order:?} failed with {error}"));
            // Asking an overloaded cluster again would only add to its load.
            let is_refused = error.state == SqlState::INSUFFICIENT_RESOURCES;
            if !passing || (unknown || is_refused) && !matches!(order, Order::Insert { .. }) {
                return if is_refused { Fate::Refused } else { Fate::Failed };
            }
            repeated |= unknown;
            sleep(Duration::from_millis(1)).await;
        }
    }

    fn count_error(&self, state: &str) {
        *self.outcomes.borrow_mut().errors.entry(state.into()).or_default() += 1;
    }

    fn record(&self, Range { start: arrival, end: sent }: Range<Instant>, order: Order, fate: Fate) {
        let acknowledged = fate == Fate::Acknowledged;
        let Some(&since) = self.signals.measuring_since.get() else { return };
        let outcomes = &mut *self.outcomes.borrow_mut();
        let in_time = acknowledged && order.is_leased_update() && !self.signals.has_stopped();
        outcomes.updates_in_time += u64::from(in_time);
        let Some(offset) = arrival.checked_duration_since(since) else { return };
        let latency = acknowledged.then(|| arrival.elapsed());
        match order {
            Order::Update { .. } | Order::Transfer { .. } => {
                let second = offset.as_secs() as usize;
                outcomes.by_second.resize_with(outcomes.by_second.len().max(second + 1), Timings::default);
                outcomes.by_second[second].record(latency);
lg_threads::knobs::add(4096 + latency.map_or(4000, |l| (l.as_micros() / 500).min(4000)) as usize, 1);
                outcomes.updates.record(latency);
                outcomes.pool_waits.record(Some(sent - arrival));
                match fate {
                    Fate::Acknowledged => outcomes.admitted.record(Some(sent.elapsed())),
                    Fate::Refused => outcomes.refused.record(Some(sent.elapsed())),
                    Fate::Failed => {}
                }
            }
            Order::Track { .. } => outcomes.reads.record(latency),
            Order::Insert { .. } | Order::CountScan { .. } => outcomes.other_writes.record(latency),
        }
    }
}

/// Errors that a failing node may cause, besides those that promise that nothing was saved.
pub const PASSING: [SqlState; 6] = [
    SqlState::CONNECTION_FAILURE,
    SqlState::CANNOT_CONNECT_NOW,
    SqlState(*b"57P01"),
    SqlState::OUTCOME_UNKNOWN,
    SqlState::SYSTEM_ERROR,
    SqlState::SNAPSHOT_TOO_OLD,
];

struct Connection {
    node: usize,
    client: Option<Client>,
}

impl Connection {
    async fn open(&mut self, job: &Shared) -> &mut Client {
        while self.client.is_none() {
            // In a box, since all of this future is fetched into the cache whenever it wakes.
            self.client = Box::pin(job.connect(&mut self.node)).await.ok();
            if self.client.is_none() {
                sleep(Duration::from_millis(100)).await;
            }
        }
        self.client.as_mut().expect("just connected")
    }

    /// The next connection goes to a node chosen at random, so that no survivor takes them all.
    fn abandon(&mut self) {
        (self.client, self.node) = (None, fastrand::usize(..u32::MAX as usize));
    }
}
