//! A node's query engine, as the SQL layer sees it. None of its work is done on the caller's thread.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lg_mux::{Net, Receiver, Sender};
use lg_rows::Storage;
use lg_types::cluster::Control;
use lg_types::{Error, HashMap, Host, NodeId, Result, error};
use lg_value::Value;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::deal::Pull;
use crate::exchange::Channel;
use crate::exchange::sieve::Publish;
use crate::latecomers::Latecomers;
use crate::memory::Pool;
use crate::places::Places;
use crate::result::{self, Chunk, QUEUED_CHUNKS, SPOOL_UNIT};
use crate::sample::{Draw, Samples};
use crate::schedule::{Owned, Scheduler, Tasks};
use crate::share::Claim;
use crate::site::{self, Assign, Enlist, Site, SiteId, guarded};
use crate::spill_disk::SpillDisk;
use crate::statement::{Progress, Statement};
use crate::straggler::ReadSteps;
use crate::{Config, MAX_WORKERS, Part, Query, Request, Running, Snapshot, explain, optimize, run};

/// Unread results may take this many times the memory for queries on disk.
const SPOOL_RATIO: usize = 4;

/// A node that is asked to stop waits this long for the queries that it works on, or for ones that stand still.
const STOP_PATIENCE: Duration = Duration::from_secs(15);
const STANDSTILL: Duration = Duration::from_secs(5);
/// One query's receipts may take this part of the memory for queries.
const RECEIPTS_PART: usize = 8;

/// Gateway for its own node's sessions, and worker for every node's.
pub struct Engine {
    pub(crate) host: Arc<Host>,
    pub(crate) net: Net,
    pub(crate) control: Arc<dyn Control>,
    pub storage: Arc<Storage>,
    pub places: Arc<Places>,
    pub(crate) memory: Arc<Pool>,
    pub(crate) spool_room: Semaphore,
    /// Places for this gateway's queries that wait for memory.
    pub(crate) queue: Semaphore,
    pub(crate) receipt_bytes: usize,
    pub(crate) spill_disk: Arc<SpillDisk>,
    pub(crate) latecomers: Latecomers,
    pub(crate) samples: Samples,
    pub(crate) scheduler: Arc<Scheduler>,
    pub(crate) sites: Mutex<HashMap<SiteId, Arc<Site>>>,
    pub(crate) is_stopping: AtomicBool,
    running: Mutex<BTreeMap<u64, Entry>>,
}

struct Entry {
    role: String,
    text: Arc<str>,
    started: Instant,
    progress: Arc<Progress>,
}

/// Lists a statement in `leasegrid.queries` until it is dropped.
struct Listing(Arc<Engine>, u64);

impl Drop for Listing {
    fn drop(&mut self) {
        self.0.running.lock().remove(&self.1);
    }
}

impl Engine {
    pub fn start(
        host: Arc<Host>,
        net: Net,
        control: Arc<dyn Control>,
        storage: Arc<Storage>,
        config: Config,
    ) -> Arc<Engine> {
        // Only earlier releases, and file systems that have no nameless files, leave anything there.
        let _ = std::fs::remove_dir_all(&config.spill_dir);
        let engine = Arc::new(Engine {
            scheduler: Scheduler::new(host.clone()),
            spill_disk: SpillDisk::new(host.clone(), config.spill_dir.clone()),
            places: Places::start(net.clone(), control.clone()),
            spool_room: Semaphore::new(SPOOL_RATIO * (config.memory_bytes / SPOOL_UNIT)),
            host,
            net,
            control,
            storage,
            memory: Pool::new(config.memory_bytes),
            queue: Semaphore::new(run::MAX_QUEUED),
            receipt_bytes: config.memory_bytes / RECEIPTS_PART,
            latecomers: Latecomers::default(),
            samples: Samples::new(),
            sites: Mutex::default(),
            is_stopping: false.into(),
            running: Mutex::default(),
        });
        let own = engine.clone();
        engine.net.accept(move |gateway, assign: Assign, reports, orders| {
            own.enlist(
                gateway,
                Enlist { assign, claim: Claim::NOBODY, waited: Duration::ZERO },
                reports,
                orders,
            )
        });
        let own = engine.clone();
        engine
            .net
            .accept(move |gateway, enlist, reports, orders| own.enlist(gateway, enlist, reports, orders));
        let own = engine.clone();
        engine.net.accept(move |from, Channel { site, exchange, sorter }, receipt, stream| {
            receipt.finish();
            own.at_site(site, move |site| {
                site.clone().spawn(async move { site.inboxes[&exchange].fill(from, sorter, stream).await })
            })
        });
        let own = engine.clone();
        engine.net.serve(move |_, Publish { site, sieve, part, summary }, responder| {
            responder.reply(&());
            own.at_site(site, move |site| site.sieves[&sieve].fill(part, summary))
        });
        let own = engine.clone();
        engine.net.serve(move |_, pull: Pull, responder| {
            own.at_site(SiteId { index: 0, ..pull.from }, move |site| {
                site.clone().spawn(async move {
                    responder.reply(&pull.answer(&site).await);
                    Ok(())
                })
            })
        });
        let own = engine.clone();
        engine.net.serve(move |_, ReadSteps(site), responder| {
            own.at_site(site, move |site| responder.reply(&site.tasks.steps()))
        });
        let own = engine.clone();
        engine.net.serve(move |_, draw: Draw, responder| {
            own.detach(async |engine| responder.reply(&draw.run(&engine).await))
        });
        engine
    }

    fn enlist(self: &Arc<Self>, gateway: NodeId, enlist: Enlist, reports: Sender, orders: Receiver) {
        self.detach(async move |engine| {
            let _guest = engine.host.meters.guest_queries.raise((gateway != engine.host.node).into());
            site::serve(engine.clone(), enlist, reports, orders).await
        })
    }

    fn detach<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(Arc<Engine>) -> F,
    ) {
        self.scheduler.tasks().spawn(work(self.clone()));
    }

    /// The transport's thread takes no lock that a low-priority thread might hold. A site that has ended
    /// has no use for the message.
    fn at_site(self: &Arc<Self>, id: SiteId, work: impl FnOnce(Arc<Site>) + Send + 'static) {
        self.detach(async move |engine| {
            let site = engine.sites.lock().get(&id).cloned();
            site.map(work);
        });
    }

    /// Optimises for one execution. Take a snapshot of its [`Query::reads`], then pass both to `run`.
    pub async fn plan(&self, part: &Arc<Part>, request: Request) -> Result<Query> {
        if request.workers.is_some_and(|workers| workers > MAX_WORKERS) {
            return Err(error!(INVALID_PARAMETER_VALUE, "a query can have at most {MAX_WORKERS} workers"));
        }
        let part = part.clone();
        outcome(self.scheduler.tasks(), async move {
            let (common, mut names) = (&part.common, part.common.names.clone());
            let mut doubts = optimize::Doubts::default();
            let root = optimize::simplify(
                part.root.clone(),
                &request.params,
                &common.tables,
                &mut names,
                &request.evaluator(),
                Some(&mut doubts),
            );
            lg_memory::check()?;
            let mut reads = optimize::Reads {
                params: &request.params,
                tables: &common.tables,
                eval: &request.evaluator(),
                found: Vec::new(),
            };
            reads.add_simplified(&root.plan);
            common.with_shared(&root.plan)[1..].iter().for_each(|shared| reads.add_unsimplified(shared));
            let reads = reads.found;
            Ok(Query { part, request, root, doubts: doubts.raised, names, reads })
        })
        .await
    }

    pub fn run(self: &Arc<Self>, query: Query, snapshot: Arc<dyn Snapshot>) -> Rows {
        let (chunks, receiver) = mpsc::channel(QUEUED_CHUNKS);
        let (engine, tasks) = (self.clone(), self.scheduler.tasks_of(query.request.quota.claim(true)));
        let own = tasks.clone();
        let work = async move {
            let statement =
                Statement::new(engine.clone(), own, query.part, query.request, query.names, snapshot);
            let send_all = async {
                let _listing = engine.list(&statement);
                let batches = statement.clone().answer(query.root, query.doubts);
                result::send(&statement, batches, &chunks).await.map(|()| None)
            };
            let _ = chunks.send(guarded(send_all).await).await;
        };
        Rows { chunks: receiver, end: None, _task: tasks.spawn_owned(work) }
    }

    /// The lines of `EXPLAIN`. With `analyze` it runs the query, and discards its rows.
    pub async fn explain(
        self: &Arc<Self>,
        query: Query,
        snapshot: Arc<dyn Snapshot>,
        analyze: bool,
    ) -> Result<Vec<String>> {
        let (engine, tasks) = (self.clone(), self.scheduler.tasks_of(query.request.quota.claim(true)));
        outcome(tasks.clone(), async move {
            let statement = Statement::new(
                engine.clone(),
                tasks,
                query.part,
                query.request,
                query.names.clone(),
                snapshot,
            );
            let _listing = engine.list(&statement);
            if analyze {
                explain::analyze(&statement, query.root, &query.doubts).await
            } else {
                explain::explain(&statement, query.root, query.names).await
            }
        })
        .await
    }

    fn list(self: &Arc<Self>, statement: &Statement) -> Listing {
        let (id, Request { role, text, .. }) = (self.host.clock.now().0, &statement.request);
        let entry = Entry {
            role: role.clone(),
            text: text.clone(),
            started: Instant::now(),
            progress: statement.progress.clone(),
        };
        self.running.lock().insert(id, entry);
        Listing(self.clone(), id)
    }

    /// The queries whose gateway is this node.
    pub fn running(&self) -> Vec<Running> {
        let describe = |(&id, entry): (&u64, &Entry)| Running {
            id,
            role: entry.role.clone(),
            text: entry.text.clone(),
            elapsed: entry.started.elapsed(),
            queued: entry.progress.queued.load(Relaxed),
            workers: entry.progress.workers.load(Relaxed),
            rows_sent: entry.progress.rows_sent.load(Relaxed),
        };
        self.running.lock().iter().map(describe).collect()
    }

    /// Turns new queries away, and lets the running ones finish, if they soon do.
    pub async fn stop(self: &Arc<Self>) {
        self.is_stopping.store(true, Relaxed);
        let engine = self.clone();
        let idle = outcome(self.scheduler.tasks(), async move {
            let (mut seen, mut moved) = (0, Instant::now());
            while !engine.sites.lock().is_empty() && moved.elapsed() < STANDSTILL {
                let rows = engine.sites.lock().values().map(|site| site.rows()).sum::<u64>();
                if std::mem::replace(&mut seen, rows) != rows {
                    moved = Instant::now();
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok(())
        });
        let _ = tokio::time::timeout(STOP_PATIENCE, idle).await;
    }
}

/// Runs `work` among `tasks`. Dropping the result stops it.
pub(crate) async fn outcome<T: Send + 'static>(
    tasks: Arc<Tasks>,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let (done, outcome) = oneshot::channel();
    let _task = tasks.spawn_owned(async { drop(done.send(guarded(work).await)) });
    outcome.await.map_err(Error::internal)?
}

/// A running query. Dropping it cancels the query.
pub struct Rows {
    chunks: mpsc::Receiver<Chunk>,
    end: Option<Result<()>>,
    _task: Owned,
}

impl Rows {
    /// At most a few hundred rows, or `None` once the result is complete. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Vec<Vec<Value>>>> {
        if self.end.is_none() {
            match self
                .chunks
                .recv()
                .await
                .unwrap_or_else(|| Err(Error::internal("a query stopped without a result")))
            {
                Ok(Some(rows)) => return Ok(Some(rows)),
                end => self.end = Some(end.map(drop)),
            }
        }
        self.end.clone().transpose().map(|_| None)
    }
}
