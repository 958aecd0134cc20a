//! One execution of a query at its gateway: finds the data, sizes and plans the work, and tries again
//! if a worker is lost before any row has left.

mod extremes;
mod growth;
mod locate;
mod rehearse;

use std::sync::Arc;

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use async_stream::try_stream;
use futures::future::{join_all, try_join_all};
use lg_types::{Error, NodeId, Result, SqlState, shrunk};
use parking_lot::Mutex;

pub use self::locate::Located;
use crate::batch::{self, BATCH_ROWS, Batch, Batches};

use crate::held::HeldRows;
use crate::memory::Budget;
use crate::optimize::{self, Doubt, Doubts, Estimator, ScanFacts, Width};
use crate::part::{Holds, Reading};
use crate::placement;
use crate::plan::{Held, Names, Op, Rooted, Scan, Source, expr};
use crate::run::{Run, Staged};
use crate::schedule::Tasks;
use crate::{Engine, Part, Request, Snapshot, System, site};

/// Long enough for the cluster to notice a dead node and move its tablets.
const RETRY_FOR: Duration = Duration::from_secs(20);
const MAX_ATTEMPTS: u32 = 8;
/// After losing running workers this often, a query takes faults to come faster than it could finish between them.
const MAX_LOSSES: u32 = 3;
/// A join of fewer rows takes less time than sampling them.
const MIN_SAMPLED_ROWS: u64 = 20_000;

pub struct Statement {
    pub engine: Arc<Engine>,
    pub tasks: Arc<Tasks>,
    pub part: Arc<Part>,
    pub request: Request,
    pub budget: Arc<Budget>,
    pub progress: Arc<Progress>,
    /// Nodes that are up, but on which it could not finish.
    pub avoided: Mutex<Vec<NodeId>>,
    snapshot: Arc<dyn Snapshot>,
    names: Names,
    stays_home: AtomicBool,
    /// A rehearsal has made plain joins of a subquery.
    has_unguarded: AtomicBool,
    /// Those ran out of memory.
    stays_guarded: AtomicBool,
    /// The rows that the session gave. Other parts give other rows under the same numbers.
    given: Holds,
    held_memory: datafusion_execution::memory_pool::MemoryReservation,
}

/// What `leasegrid.queries` shows.
#[derive(Default)]
pub struct Progress {
    pub queued: AtomicBool,
    pub workers: AtomicUsize,
    pub rows_sent: AtomicU64,
}

impl Statement {
    pub fn new(
        engine: Arc<Engine>,
        tasks: Arc<Tasks>,
        part: Arc<Part>,
        request: Request,
        names: Names,
        snapshot: Arc<dyn Snapshot>,
    ) -> Arc<Statement> {
        let budget = engine.memory.unreserved();
        let (progress, given, held_memory) = (Arc::default(), Holds::default(), budget.reservation());
        Arc::new(Statement {
            engine,
            tasks,
            part,
            request,
            budget,
            progress,
            avoided: Mutex::default(),
            snapshot,
            names,
            stays_home: false.into(),
            has_unguarded: false.into(),
            stays_guarded: false.into(),
            given,
            held_memory,
        })
    }

    pub fn system(&self) -> Arc<dyn System> {
        self.request.system.clone()
    }

    /// Runs a simplified plan as far as its first batch, or with `to_end`, until it has no more.
    pub async fn begin(
        self: &Arc<Self>,
        root: Rooted,
        doubts: &[Doubt],
        to_end: bool,
    ) -> Result<(Run, Option<Batch>)> {
        let plans = self.part.common.with_shared(&root.plan);
        let repeatable = !plans.into_iter().any(|plan| plan.any_expr(expr::needs_gateway));
        let (mut started, mut attempts, mut losses) = (Instant::now(), 0, 0);
        loop {
            let mut has_run = false;
            lg_types::probe::event(format_args!("begin - 0 {attempts}"));
            let attempt = async {
                let unguarded = self.unguarded(&self.part.root, &root.plan, doubts).await?;
                let (root, names) = unguarded.unwrap_or_else(|| (root.clone(), self.names()));
                let mut run = Run::launch(self, self.stage(root, names).await?, true).await?;
                has_run = true;
                loop {
                    let batch = run.next().await?;
                    if !to_end || batch.is_none() {
                        return Ok::<_, Error>((run, batch));
                    }
                }
            };
            attempts += 1;
            let outcome = attempt.await;
            if has_run && outcome.as_ref().is_err_and(site::is_lost) {
                losses += 1;
                if losses == MAX_LOSSES {
                    self.stays_home.store(true, Relaxed);
                }
                // Only failures in a row suggest that another try is in vain.
                if losses <= MAX_LOSSES {
                    (started, attempts) = (Instant::now(), 1);
                }
            }
            match outcome {
                Err(error)
                    if error.state == SqlState::SYSTEM_ERROR
                        && repeatable
                        && attempts < MAX_ATTEMPTS
                        && (attempts < 3 || started.elapsed() < RETRY_FOR) =>
                {
                    tracing::info!(%error, "running a query again");
                    tokio::time::sleep(Duration::from_millis(25 << attempts)).await;
                }
                // Plain joins hold all of a subquery's rows, of which the guarded ones may need few.
                Err(error)
                    if error.state == SqlState::OUT_OF_MEMORY
                        && repeatable
                        && self.has_unguarded.load(Relaxed)
                        && !self.stays_guarded.swap(true, Relaxed) => {}
                outcome => return outcome,
            }
        }
    }

    /// Runs part of the statement as a query of its own. It never queues, since its parent holds memory.
    pub fn nested(self: &Arc<Self>, root: Rooted) -> Batches {
        self.run_nested(root, None)
    }

    /// As [`Statement::nested`], for one that will not run again, and so is worth a rehearsal.
    fn nested_once(self: &Arc<Self>, root: Rooted) -> Batches {
        self.run_nested(root.clone(), Some(root))
    }

    fn run_nested(self: &Arc<Self>, root: Rooted, rehearsed: Option<Rooted>) -> Batches {
        let statement = self.clone();
        Box::pin(try_stream! {
            let mut doubts = Doubts::default();
            let (mut root, mut names) = statement.simplify(root, rehearsed.is_some().then_some(&mut doubts))?;
            if let Some(bound) = rehearsed {
                (root, names) = statement.unguarded(&bound, &root.plan, &doubts.raised).await?.unwrap_or((root, names));
            }
            let mut run = Run::launch(&statement, statement.stage(root, names).await?, false).await?;
            while let Some(batch) = run.next().await? {
                yield batch;
            }
        })
    }

    pub fn names(&self) -> Names {
        self.names.clone()
    }

    fn simplify(&self, root: Rooted, doubts: Option<&mut Doubts>) -> Result<(Rooted, Names)> {
        let (mut names, Request { params, .. }) = (self.names(), &self.request);
        names.skip_to(root.plan.next_id());
        let root = optimize::simplify(
            root,
            params,
            &self.part.common.tables,
            &mut names,
            &self.request.evaluator(),
            doubts,
        );
        lg_memory::check().map(|()| (root, names))
    }

    /// How many stored rows a nested query would scan itself.
    pub async fn rows_read(&self, root: Rooted) -> Result<u64> {
        let (root, _) = self.simplify(root, None)?;
        let scans = root.plan.nodes().into_iter().filter_map(|node| match &node.op {
            Op::Scan(scan) => Some(async { self.survey(scan, usize::MAX).await.map(|found| found.rows()) }),
            _ => None,
        });
        Ok(try_join_all(scans).await?.iter().sum())
    }

    /// Finishes planning, now that the snapshot tells where the rows are and how many.
    pub async fn stage(self: &Arc<Self>, mut root: Rooted, mut names: Names) -> Result<Staged> {
        self.bound_range_joins(&mut root.plan).await?;
        let (mut scans, mut sources, mut whole) = (Vec::new(), Vec::new(), Vec::new());
        root.plan.each_node(&mut |node| match &mut node.op {
            Op::Scan(scan) => {
                scan.slot = scans.len();
                scans.push(scan.clone());
            }
            Op::Held(held) if held.batches.is_none() => {
                sources.push(held.source.clone());
                whole.extend((!self.can_be_cheap(held)).then(|| held.source.clone()));
            }
            _ => {}
        });
        let reads = sources
            .into_iter()
            .map(|source| self.hold(Reading { is_cheap: !whole.contains(&source), source }));
        let mut held = try_join_all(reads).await?.into_iter();
        root.plan.each_node(&mut |node| match &mut node.op {
            Op::Held(own) if own.batches.is_none() => own.batches = held.next(),
            _ => {}
        });
        let located = try_join_all(scans.iter().map(|scan| self.locate(scan, scans.len()))).await?;
        let roster =
            placement::roster(&self.engine, &root.plan, &located, self.request.workers, &self.avoided.lock());
        let roster = if self.stays_home.load(Relaxed) { roster.at_home() } else { roster };

        let has_join = root.plan.nodes().iter().any(|node| matches!(node.op, Op::Join(_)));
        let sampled =
            has_join && located.iter().map(Located::rows).sum::<u64>() >= shrunk(MIN_SAMPLED_ROWS, 2);
        let facts =
            join_all(scans.iter().zip(&located).map(|(scan, located)| self.facts(scan, located, sampled)))
                .await;
        let mut estimator = Estimator::new(facts, self.request.evaluator());
        let width = Width { workers: roster.workers, nodes: roster.worker_sites().len() };
        let root = optimize::arrange(root, &mut estimator, width, &mut names);
        let memory = placement::memory(&root.plan, &estimator, &roster);
        Ok(Staged { root, names, roster, located, memory })
    }

    async fn facts(&self, scan: &Scan, located: &Located, sampled: bool) -> ScanFacts {
        let (table, read) = (self.part.common.tables[scan.table].clone(), located.rows());
        let sample = if sampled { self.engine.samples.get(self, &scan.ranges, located).await } else { None };
        ScanFacts { table, rows: (read + located.skipped_rows()) as f64, read: read as f64, sample }
    }

    /// Makes it a shared query, which runs when it is first read.
    pub fn run_once(&self, query: Rooted) -> Source {
        let mut late = self.request.results.shared_late.lock();
        late.push(query);
        Source::Shared(usize::MAX - (late.len() - 1))
    }

    /// Whether it reads a system table that has costly columns, and none of those.
    fn can_be_cheap(&self, held: &Held) -> bool {
        let Source::System { schema, name } = &held.source else { return false };
        let costly = self.request.system.costly_columns(schema, name);
        !costly.is_empty() && held.columns.iter().all(|(_, position)| !costly.contains(position))
    }

    /// The rows of a system table or a shared `WITH` query, read once in the statement.
    async fn hold(self: &Arc<Self>, reading: Reading) -> Result<Arc<HeldRows>> {
        let Reading { source, is_cheap } = reading.clone();
        if let Source::Shared(index) = &source
            && let Some(error) = self.request.results.failed.get(index)
        {
            return Err(error.clone());
        }
        let is_given =
            matches!(&source, Source::Shared(index) if self.request.results.given.contains_key(index));
        let holds = if is_given { &self.given } else { &self.request.results.held };
        let cell = holds.lock().entry(reading).or_default().clone();
        let read = async || {
            let mut batches = Vec::new();
            match &source {
                Source::System { schema, name } => {
                    let system = &self.request.system;
                    let table =
                        system.table(Some(schema), name).ok_or_else(|| lg_catalog::no_such_relation(name))?;
                    let rows =
                        if is_cheap { system.cheap_rows(schema, name) } else { system.rows(schema, name) };
                    batches.push(Batch::from_rows(table.columns.iter().map(|(_, ty)| ty), &rows.await?)?);
                }
                Source::Shared(index) if let Some(rows) = self.request.results.given.get(index) => {
                    for rows in rows.chunks(BATCH_ROWS) {
                        batches.push(Batch::from_rows(
                            batch::types(&self.part.common.shared[*index].columns),
                            rows,
                        )?);
                    }
                }
                Source::Shared(index) => {
                    let late = || self.request.results.shared_late.lock()[usize::MAX - index].clone();
                    let query = self.part.common.shared.get(*index).cloned().unwrap_or_else(late);
                    let (schema, disk) =
                        (batch::schema(batch::types(&query.columns)), &self.engine.spill_disk);
                    return HeldRows::collect(self.nested_once(query), schema, &self.held_memory, disk)
                        .await
                        .map(Arc::new);
                }
                Source::Working(_) | Source::Cases => {
                    return Err(Error::unsupported("this use of a recursive query's own name"));
                }
            }
            Ok(Arc::new(HeldRows::Memory(batches)))
        };
        // An error about a value is its result too, which later readers must meet again.
        let outcome = async || match read().await {
            Err(error) => lg_value::catch(error.clone()).map(|_| Err(error)),
            rows => Ok(rows),
        };
        cell.get_or_try_init(outcome).await?.clone()
    }
}
