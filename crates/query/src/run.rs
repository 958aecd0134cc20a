//! One attempt at a plan: opens its sites, watches them, and yields the rows that reach the gateway.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::{FutureExt, TryStreamExt};
use lg_mux::{Lane, NetError, Receiver, Sender};
use lg_types::cluster::ClusterMap;
use lg_types::{Error, NodeId, Result, error};
use tokio::sync::{Mutex, Semaphore};

use crate::batch::{Batch, Batches};
use crate::deal::Dealer;
use crate::operator::Worker;
use crate::placement::{self, Memory};
use crate::places::{Counted, Place};
use crate::plan::{Column, Names, Rooted};
use crate::share::{Claim, Quota};
use crate::site::{self, Assign, Assignment, Enlist, OpenSite, Order, Report, Roster, Site, SiteId, lost};
use crate::statement::{Located, Statement};

/// Past these, a client is better told to come back later than kept waiting.
pub const MAX_QUEUED: usize = 256;
const MAX_QUEUE_TIME: Duration = Duration::from_secs(600);

/// A plan that is ready to run.
pub struct Staged {
    pub root: Rooted,
    pub names: Names,
    pub roster: Roster,
    pub located: Vec<Located>,
    pub memory: Memory,
    /// Their files are better rebuilt than fetched.
    pub late: Vec<NodeId>,
}

/// The streams that keep the workers' sites open.
type Orders = Mutex<Vec<(NodeId, Sender)>>;

/// Dropping it ends the query on every node.
pub struct Run {
    /// First, so that the site has ended by the time its operators are dropped.
    pub site: OpenSite,
    pub names: Names,
    output: Batches,
    orders: Arc<Orders>,
    /// Gains a permit for each site whose counts have been added to the gateway's.
    counted: Arc<Semaphore>,
    _place: Option<Arc<Place>>,
}

impl Run {
    pub async fn launch(statement: &Arc<Statement>, staged: Staged, may_queue: bool) -> Result<Run> {
        let Staged { root, names, roster, located, memory, mut late } = staged;
        let (engine, plan) = (&statement.engine, Arc::new(root.plan));
        let place = if roster.workers > 0 { take_place(statement).await? } else { None };
        let (run, context) = (engine.host.clock.now(), statement.request.context);
        let mut assignments =
            placement::share_out(located, &roster, &plan).into_iter().enumerate().map(|(index, scans)| {
                Assignment {
                    id: SiteId { run, index },
                    roster: roster.clone(),
                    plan: plan.clone(),
                    context,
                    scans,
                }
            });
        let own = assignments.next().expect("the gateway has a site");
        let open = Site::open(engine, own, statement.budget.clone(), Some(statement.clone()));
        let (site, counted, mut orders) = (open.0.clone(), Arc::new(Semaphore::new(0)), Vec::new());
        let dealt = Vec::from_iter((0..site.scans.len()).filter(|&slot| site.scans[slot].dealer.is_some()));

        if roster.workers > 0 {
            Dealer::plan_early(&site);
            site.spawn(watch_map(site.clone()));
            if place.is_some() {
                let _ = statement.is_wanted.set(());
            }
            let claim = statement.request.quota.claim(memory.is_short);
            let Memory { buffer_bytes, table_bytes, broadcast_bytes, .. } =
                if may_queue { memory } else { Memory::default() };
            let assign = |assignment: Assignment| Assign {
                assignment: site::encode(&assignment),
                buffer_bytes,
                table_bytes: if roster.only_scans(assignment.id.index) {
                    broadcast_bytes
                } else {
                    table_bytes
                },
                wait: false,
            };
            let assigns = roster.nodes[1..].iter().copied().zip(assignments.map(assign)).collect();
            let admitted = unless_failed(&site, admit(statement, claim, assigns)).await;
            statement.progress.queued.store(false, Relaxed);
            late.retain(|node| !roster.nodes[1..].contains(node));
            let evens = engine.host.active_version() >= Roster::EVEN_SINCE;
            site.shares_evenly.store(evens, Relaxed);
            for (node, mut sender, reports) in admitted? {
                let pull = (!dealt.is_empty()).then(|| Order::Pull(dealt.clone()));
                let shun = (!late.is_empty()).then(|| Order::Shun(late.clone()));
                for order in [pull, shun, evens.then_some(Order::ShareEvenly), Some(Order::Start)]
                    .into_iter()
                    .flatten()
                {
                    sender.send(site::encode(&order)).await.map_err(|cause| lost(node, cause))?;
                }
                site.spawn(watch_site(site.clone(), node, reports, counted.clone()));
                orders.push((node, sender));
            }
            statement.progress.workers.fetch_max(roster.workers, Relaxed);
        } else {
            site.expect_deals(&dealt);
        }
        let orders = Arc::new(Mutex::new(orders));
        for &side in site.reached.keys() {
            site.spawn_at(Some(side), announce(side, Arc::downgrade(&orders)));
        }
        site.start()?;
        let result: Vec<_> = root.columns.iter().map(Column::expr).collect();
        let output = Worker { site, index: 0 }.project(&result, &plan)?;
        Ok(Run { site: open, names, output, orders, counted, _place: place })
    }

    pub async fn next(&mut self) -> Result<Option<Batch>> {
        tokio::select! {
            biased;
            // Once the result is whole, the failure is of something that it did not need.
            error = self.site.0.failure.wait() => match self.output.try_next().now_or_never() {
                Some(Ok(None)) => Ok(None),
                _ => Err(error.clone()),
            },
            outcome = self.output.try_next() => outcome,
            () = self.site.0.engine.spill_disk.until_hung(|| self.site.0.budget.has_run_out()) => {
                Err(crate::spill_disk::hung())
            }
        }
    }

    /// Adds every site's counters to the gateway's.
    pub async fn count(&mut self) -> Result<()> {
        let sites = send_to_all(&self.orders, Order::Count).await?;
        unless_failed(&self.site.0, async {
            self.counted.acquire_many(sites as u32).await.map(drop).map_err(Error::internal)
        })
        .await
    }
}

/// Returns to how many.
async fn send_to_all(orders: &Orders, order: Order) -> Result<usize> {
    let mut orders = orders.lock().await;
    for (node, sender) in orders.iter_mut() {
        sender.send(site::encode(&order)).await.map_err(|cause| lost(*node, cause))?;
    }
    Ok(orders.len())
}

async fn announce(side: usize, orders: Weak<Orders>) -> Result<()> {
    let Some(orders) = orders.upgrade() else { return Ok(()) };
    send_to_all(&orders, Order::Reach(side)).await.map(drop)
}

async fn unless_failed<T>(site: &Site, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        error = site.failure.wait() => Err(error.clone()),
        outcome = work => outcome,
    }
}

/// Waits until fewer of the role's sessions have workers than may, if it has such a limit.
async fn take_place(statement: &Statement) -> Result<Option<Arc<Place>>> {
    let Quota { role, max_queries: Some(limit), place, .. } = &statement.request.quota else {
        return Ok(None);
    };
    let mut shared = place.shared.lock().await;
    if let Some(place) = shared.upgrade() {
        return Ok(Some(place));
    }
    statement.progress.queued.store(true, Relaxed);
    let taking = statement.engine.places.take(Counted::Queries(*role), *limit);
    let place =
        tokio::time::timeout(MAX_QUEUE_TIME, taking).await.ok().flatten().map(Arc::new).ok_or_else(|| {
            let seconds = MAX_QUEUE_TIME.as_secs();
            error!(
                LIMIT_EXCEEDED,
                "this role may run {limit} queries at once, and this one has waited {seconds} s"
            )
        })?;
    *shared = Arc::downgrade(&place);
    Ok(Some(place))
}

/// Asks all nodes at once. If any lacks the memory, gives it all back and queues at each in turn.
async fn admit(
    statement: &Statement,
    claim: Claim,
    mut assigns: Vec<(NodeId, Assign)>,
) -> Result<Vec<(NodeId, Sender, Receiver)>> {
    let (engine, began) = (&statement.engine, Instant::now());
    let ask = |node: NodeId, assign: &Assign| {
        let (sender, mut reports) = if engine.host.active_version() >= Enlist::SINCE {
            engine.net.open(
                node,
                Lane::Exchange,
                &Enlist { assign: assign.clone(), claim, waited: began.elapsed() },
            )
        } else {
            engine.net.open(node, Lane::Exchange, assign)
        };
        async move {
            Ok::<_, Error>(
                matches!(report(node, &mut reports).await?, Report::Ready).then_some((node, sender, reports)),
            )
        }
    };
    let answers = try_join_all(assigns.iter().map(|(node, assign)| ask(*node, assign))).await?;
    if let Some(all) = answers.into_iter().collect() {
        return Ok(all);
    }

    let busy = |why: &str| error!(OUT_OF_MEMORY, "the cluster's memory for queries is taken, and {why}");
    let _place = engine
        .queue
        .try_acquire()
        .map_err(|_| busy(&format!("{MAX_QUEUED} are already waiting at this node")))?;
    statement.progress.queued.store(true, Relaxed);
    let in_turn = async {
        let mut all = Vec::new();
        for (node, assign) in &mut assigns {
            assign.wait = true;
            all.push(ask(*node, assign).await?.ok_or_else(|| lost(*node, "it would not queue the query"))?);
        }
        Ok(all)
    };
    let all = tokio::time::timeout(MAX_QUEUE_TIME, in_turn).await;

    all.unwrap_or_else(|_| Err(busy(&format!("none came free in {} s", MAX_QUEUE_TIME.as_secs()))))
}

async fn report(node: NodeId, reports: &mut Receiver) -> Result<Report> {
    match reports.recv().await {
        Ok(Some(bytes)) => site::decode(&bytes),
        Ok(None) => Err(lost(node, "it ended its part early")),
        Err(NetError::Aborted(error)) => Err(*error),
        Err(cause) => Err(lost(node, cause)),
    }
}

async fn watch_site(
    site: Arc<Site>,
    node: NodeId,
    mut reports: Receiver,
    counted: Arc<Semaphore>,
) -> Result<()> {
    loop {
        let (operators, spilled) = match report(node, &mut reports).await? {
            Report::Counted { operators, spilled } => (operators, spilled),
            Report::DiskHangs => {
                site.statement()?.avoided.lock().push(node);
                return Err(lost(node, "its disk does not answer"));
            }
            Report::Wanted => {
                let _ = site.statement()?.is_wanted.set(());
                continue;
            }
            Report::Ready | Report::Full => return Err(lost(node, "it answered out of turn")),
        };
        for (counter, count) in
            site.counters.iter().flat_map(|counters| counters.all()).zip(operators.into_iter().flatten())
        {
            counter.fetch_add(count, Relaxed);
        }
        site.spilled.fetch_add(spilled, Relaxed);
        counted.add_permits(1);
    }
}

/// The map shows a paused node as down long before its connection breaks.
async fn watch_map(site: Arc<Site>) -> Result<()> {
    let (mut maps, own) = (site.engine.control.watch(), site.engine.host.node);
    let down = |map: &ClusterMap| {
        let is_down = |node: &NodeId| map.nodes.get(node).is_none_or(|node| !node.state.is_live());
        site.roster.nodes.iter().copied().find(|node| *node != own && is_down(node))
    };
    let lost_node = maps.wait_for(|map| down(map).is_some()).await.ok().and_then(|map| down(&map));
    lost_node.map_or(Ok(()), |node| Err(lost(node, "it is down")))
}
