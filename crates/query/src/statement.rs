//! One execution of a query at its gateway: finds the data, and sizes and plans the work.

mod answer;
mod attempts;
mod extremes;
mod growth;
mod locate;
mod receipts;
mod rehearse;
mod slices;
mod turn;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use async_stream::try_stream;
use futures::future::{join_all, try_join, try_join_all};
use lg_types::{Error, NodeId, Result, shrunk};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

pub use self::attempts::Goal;
use self::attempts::Venue;
pub use self::locate::Located;
pub use self::receipts::Receipts;
use crate::batch::{self, BATCH_ROWS, Batch, Batches};

use crate::engine::outcome;
use crate::held::HeldRows;
use crate::latecomers::MANY_NODES;
use crate::memory::Budget;
use crate::optimize::{self, Doubts, Estimator, ScanFacts, Width};
use crate::part::{Common, Holds, Reading};
use crate::placement;
use crate::places::Place;
use crate::plan::{Held, Homes, Names, Op, Plan, Rooted, Scan, Source};
use crate::run::{Run, Staged};
use crate::schedule::Tasks;
use crate::{Engine, Part, Request, Snapshot, System};

/// A join of fewer rows takes less time than sampling them.
const MIN_SAMPLED_ROWS: u64 = 20_000;

pub struct Statement {
    pub engine: Arc<Engine>,
    pub tasks: Arc<Tasks>,
    pub part: Arc<Part>,
    pub request: Request,
    pub budget: Arc<Budget>,
    pub progress: Arc<Progress>,
    /// Nodes that are up, but on which it could not finish, or only slowly.
    pub avoided: Mutex<Vec<NodeId>>,
    /// Other queries wait for what this one holds.
    pub is_wanted: SetOnce<()>,
    began: Instant,
    snapshot: Arc<dyn Snapshot>,
    /// Its place among its role's large shuffles, until it has given a row.
    turn: Mutex<Option<Place>>,
    /// See [`Request::may_start_again`]. That ends with its first row.
    may_start_again: AtomicBool,
    names: Names,
    /// Its nested queries keep to the gateway's node.
    nests_at_home: AtomicBool,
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
        let budget = engine.memory.unreserved(request.quota.claim(false));
        let (progress, given, held_memory) = (Arc::default(), Holds::default(), budget.reservation());
        let (turn, may_start_again) = (request.quota.place.turn.lock().take(), request.may_start_again);
        Arc::new(Statement {
            turn: turn.into(),
            may_start_again: may_start_again.into(),
            engine,
            tasks,
            part,
            request,
            budget,
            progress,
            avoided: Mutex::default(),
            is_wanted: SetOnce::new(),
            began: Instant::now(),
            snapshot,
            names,
            nests_at_home: false.into(),
            has_unguarded: false.into(),
            stays_guarded: false.into(),
            given,
            held_memory,
        })
    }

    pub fn system(&self) -> Arc<dyn System> {
        self.request.system.clone()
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
            let mut run = Run::launch(&statement, statement.stage(root, names, true).await?, false).await?;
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
    pub async fn stage(self: &Arc<Self>, root: Rooted, names: Names, is_nested: bool) -> Result<Staged> {
        let venue = if self.nests_at_home.load(Relaxed) { Venue::Home } else { Venue::Anywhere };
        self.stage_at(venue, root, names, is_nested).await
    }

    /// The shared queries that need not be held at the gateway, since only `plan` reads them, and each run of it
    /// would get the same rows.
    fn shared_by_workers(&self, plan: &Plan, names: &mut Names) -> Vec<(usize, Rooted)> {
        let (Common { shared, tables, .. }, results) = (&*self.part.common, &self.request.results);
        let nested = plan.nodes().into_iter().filter_map(|node| node.op.nested());
        let others = shared.iter().map(|own| &own.plan).chain(nested);
        let elsewhere = Vec::from_iter(others.flat_map(Plan::shared_reads));
        let suits = |index: &usize| {
            let is_steady = |own: &Rooted| optimize::is_pure(&own.plan) && receipts::is_steady(&own.plan);
            shared.get(*index).is_some_and(is_steady)
                && !elsewhere.contains(index)
                && !results.given.contains_key(index)
                && !results.failed.contains_key(index)
        };
        let (params, eval) = (&self.request.params, self.request.evaluator());
        let simplified = |index: usize| {
            (index, optimize::simplify(shared[index].clone(), params, tables, names, &eval, None))
        };
        BTreeSet::from_iter(plan.shared_reads()).into_iter().filter(suits).map(simplified).collect()
    }

    async fn stage_at(
        self: &Arc<Self>,
        venue: Venue,
        mut root: Rooted,
        mut names: Names,
        is_nested: bool,
    ) -> Result<Staged> {
        self.bound_range_joins(&mut root.plan).await?;
        let has_new_ops = self.engine.host.active_version() >= Op::REUSE_SINCE;
        if has_new_ops {
            let given = if is_nested { Vec::new() } else { self.shared_by_workers(&root.plan, &mut names) };
            optimize::reuse(&mut root, given, &mut names);
        }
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
        let has_join = root.plan.nodes().iter().any(|node| matches!(node.op, Op::Join(_)));
        let study = async {
            let located = try_join_all(scans.iter().map(|scan| self.locate(scan, scans.len()))).await?;
            self.probe("located");
            let sampled =
                has_join && located.iter().map(Located::rows).sum::<u64>() >= shrunk(MIN_SAMPLED_ROWS, 2);
            let facts = scans.iter().zip(&located).map(|(scan, located)| self.facts(scan, located, sampled));
            let facts = join_all(facts).await;
            self.probe("sampled");
            Ok((located, facts))
        };
        // Without a join, a node's pages are usually far more bytes than what it would send of them.
        let late = async { if has_join { self.late_nodes(&scans, is_nested).await } else { Ok(Vec::new()) } };
        let (late, (located, mut facts)) = try_join(late, study).await?;
        let mut avoided = [&self.avoided.lock()[..], &late].concat();
        avoided.extend((venue == Venue::Away).then_some(self.engine.host.node));
        let roster = placement::roster(&self.engine, &root.plan, &located, self.request.workers, &avoided);
        let roster = if venue == Venue::Home { roster.at_home() } else { roster };

        if has_join && self.request.joins_in_place && self.engine.host.active_version() >= Homes::SINCE {
            for (facts, located) in facts.iter_mut().zip(&located) {
                facts.homes = placement::homes(located, &facts.table, &roster).map(Arc::new);
            }
        }
        let mut estimator = Estimator::new(facts, self.request.evaluator());
        let width = Width { workers: roster.workers, nodes: roster.worker_sites().len() };
        let root = optimize::arrange(root, &mut estimator, width, has_new_ops, &mut names);
        let memory = placement::memory(&root.plan, &estimator, &roster);
        Ok(Staged { root, names, roster, located, memory, late })
    }

    /// Logs that a round of planning is over, if the probes are on.
    fn probe(&self, round: &str) {
        tracing::trace!(target: "probe::plan", round, micros = self.began.elapsed().as_micros());
    }

    /// Those that a join had better do without. A wide one calls the roll while it waits for its owners.
    async fn late_nodes(&self, scans: &[Scan], is_nested: bool) -> Result<Vec<NodeId>> {
        let (engine, map, tables) =
            (self.engine.clone(), self.engine.control.map(), &self.part.common.tables);
        let ranges =
            scans.iter().flat_map(|scan| scan.ranges.iter().map(|range| (tables[scan.table].id, range)));
        let tablets =
            || ranges.flat_map(|(table, range)| map.tablets_in(table, range)).take(MANY_NODES).count();
        let mut late = engine.late_nodes();
        if !is_nested && engine.is_large() && self.request.workers.unwrap_or_else(tablets) >= MANY_NODES {
            // In a task of its own, or the time to read the owners' answers would count as the nodes'.
            late.extend(
                outcome(engine.scheduler.tasks(), async move { Ok(engine.roll_call().await) }).await?,
            );
        }
        Ok(late)
    }

    async fn facts(&self, scan: &Scan, located: &Located, sampled: bool) -> ScanFacts {
        let (table, read) = (self.part.common.tables[scan.table].clone(), located.rows());
        let sample = if sampled { self.engine.samples.get(self, &scan.ranges, located).await } else { None };
        ScanFacts {
            table,
            rows: (read + located.skipped_rows()) as f64,
            read: read as f64,
            sample,
            homes: None,
        }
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
