//! One seed: found a cluster, load it under faults, heal it, demand progress, and judge the history.

use std::fmt;
use std::time::Duration;

use futures::FutureExt;
use lg_shard::disk::Image;
use lg_types::cluster::{Control, NodePlan, NodeState};
use lg_types::release::REHEARSAL;
use lg_types::{NodeId, SqlState};
use tokio::task::JoinHandle;

use crate::check::{self, Conditions, Violation};
use crate::faults::{Fault, Faults};
use crate::history::{Kind, Op, OpId};
use crate::node::Services;
use crate::ordeal::Ordeal;
use crate::table::Register;
use crate::trace::{ALARMS, NOW};
use crate::upgrade::{self, Upgrade};
use crate::workload::{self, Temper, Workload};
use crate::world::World;
use crate::zones;

/// How long a healed cluster may take over each step towards full health.
const PATIENCE: Duration = Duration::from_secs(40);
/// Tablets merge only once a split is some seconds past, and while no transaction is at work in them.
/// So seeds that merge go on for this long, with slower clients.
const SLACK: Duration = Duration::from_secs(8);
/// Seeds with long outages go on for this long, so that shards are rebuilt and nodes removed meanwhile.
const OUTAGE: Duration = Duration::from_secs(8);
/// A tablet flushes after ten quiet seconds.
const LAST_FLUSH: Duration = Duration::from_secs(13);
/// These move and reshape tablets, but nothing fails.
const PLANNED: [Fault; 3] = [Fault::Drain, Fault::Join, Fault::Cut];
const RETRY: Duration = Duration::from_millis(200);

pub struct Report {
    pub violations: Vec<Violation>,
    /// What the run reached, to show that it tested something.
    pub counts: Vec<(String, usize)>,
    /// Of the whole history, times included.
    pub digest: u32,
}

struct Run {
    world: World,
    faults: Faults,
    upgrade: Upgrade,
    clients: Vec<JoinHandle<()>>,
    /// Nodes that nobody restarts.
    dead: Vec<NodeId>,
    zones_wiped: usize,
    copies_compared: usize,
    adds_columns: bool,
}

pub fn run(seed: u64, ordeal: Option<Ordeal>, has_zones: bool) -> Report {
    let layouts = match ordeal {
        Some(Ordeal::ZoneLoss) => zones::AMPLE.to_vec(),
        _ if has_zones => [&zones::AMPLE[..], &zones::SCANT].concat(),
        _ => Vec::new(),
    };
    let mut world = World::new(seed, &layouts);
    world.sizes.bears_no_queue = ordeal.is_none() && seed % 2 == 1;
    let is_upgrade = ordeal == Some(Ordeal::Upgrade);
    let is_reshaping = ordeal == Some(Ordeal::Reshaping);
    let adds_columns = ordeal == Some(Ordeal::Columns);
    let ordeal = ordeal.filter(|_| !is_upgrade && !is_reshaping && !adds_columns);
    let mut run = Run {
        upgrade: if is_upgrade { Upgrade::draw(&mut world) } else { Upgrade::default() },
        faults: Faults::draw(&mut world, ordeal.is_some() || is_reshaping),
        world,
        clients: Vec::new(),
        dead: Vec::new(),
        zones_wiped: 0,
        copies_compared: 0,
        adds_columns,
    };
    run.faults.enabled.extend(PLANNED.iter().filter(|_| is_reshaping || adds_columns));
    tracing::info!(
        "{} nodes; faults {:?}; victims {:?}",
        run.world.sizes.nodes,
        run.faults.enabled,
        run.faults.victims
    );
    let (mut ops, mut last_read) = (Vec::new(), None);
    let progress = run.found().and_then(|workload| {
        let loaded = match ordeal {
            Some(ordeal) => ordeal.run(&mut run.world, &workload),
            None => run.load(&workload),
        };
        let outcome = loaded.and_then(|()| run.conclude(&workload, &mut last_read));
        (ops, run.copies_compared) = (workload.history.ops(), workload.copies_compared());
        outcome
    });
    if progress.is_err() {
        run.world.describe();
    }
    let wrong_time = run.faults.time.check(&mut run.world, run.faults.struck.len() + run.upgrade.restarts);
    let conditions = Conditions {
        is_calm: run.faults.struck.is_empty() && ordeal.is_none() && !is_upgrade,
        is_planned: run.faults.struck.iter().all(|fault| PLANNED.contains(fault))
            && ordeal.is_none()
            && !is_upgrade,
        clocks_keep_pace: run.faults.clocks_kept_pace(),
    };
    let mut violations = ALARMS.take();
    violations.extend(check::all(&ops, last_read, conditions));
    violations.extend(wrong_time);
    violations.extend(progress.err().map(|what| Violation { checker: "progress", what }));
    let report = Report {
        violations,
        counts: run.counts(&ops),
        digest: crc32fast::hash(format!("{ops:?}").as_bytes()),
    };
    // Taking the cluster apart would cost time, and the process is about to end.
    std::mem::forget(run);
    report
}

impl Run {
    fn found(&mut self) -> Result<Workload, String> {
        let shape = self.world.sizes.shape;
        let table = self.insist("creating the table", |services| async move {
            let rows = shape.all().into_iter().map(|key| Register::new(key, shape));
            workload::create_table(&services, rows.collect()).await.map_err(|error| error.to_string())
        })?;
        Ok(Workload::new(table, shape, &mut self.world.rng))
    }

    fn load(&mut self, workload: &Workload) -> Result<(), String> {
        let end = NOW.get()
            + Duration::from_millis(
                self.world.rng.choice([1500, 2500, 2500, 4000, 9000]).unwrap_or_default(),
            );
        let slack = if self.faults.enabled.iter().any(|fault| [Fault::Merge, Fault::Join].contains(fault)) {
            SLACK
        } else {
            Duration::ZERO
        };
        let is_long =
            [Fault::LongOutage, Fault::SlowNode].iter().any(|fault| self.faults.enabled.contains(fault));
        let mut end = end + if is_long { OUTAGE } else { Duration::ZERO };
        while NOW.get() < self.faults.quiet_until.max(end + slack) && ALARMS.with_borrow(Vec::is_empty) {
            workload.set_slack(NOW.get() > end);
            self.faults.step(&mut self.world);
            if self.upgrade.is_under_way() {
                self.upgrade.step(&mut self.world);
                end = end.max(NOW.get() + RETRY);
            }
            self.world.nodes().into_iter().for_each(|node| self.start_clients(node, workload));
            self.world.step();
        }
        workload.end();
        self.faults.heal(&mut self.world);
        // These would otherwise be waited for, or spoil the verdict on health.
        for node in self.faults.removed.clone() {
            self.insist("removing a node", |services| finish_removal(services, node))?;
        }
        self.insist("ending drains", async |services| end_drains(&services).await)?;
        let deadline = NOW.get() + PATIENCE;
        while self.clients.iter().any(|client| !client.is_finished()) {
            self.step_until(deadline).map_err(|why| format!("a client still waits {why}"))?;
        }
        Ok(())
    }

    fn start_clients(&mut self, node: NodeId, workload: &Workload) {
        if self
            .world
            .process(node)
            .is_some_and(|process| process.has_joined() && !std::mem::replace(&mut process.has_clients, true))
        {
            let loader = self.faults.loaders.contains(&node).then_some(Temper::Loader);
            let others = loader.into_iter().chain(self.adds_columns.then_some(Temper::Migrator));
            for temper in [Temper::Patient, Temper::Impatient, Temper::Reader].into_iter().chain(others) {
                let seed = self.world.rng.u64(..);
                self.clients
                    .extend(self.world.spawn(node, |services| workload.client(services, seed).run(temper)));
            }
        }
    }

    /// A healed cluster must write and read every register, and return to full redundancy by itself.
    /// Now and then that claim is put to the test, by wiping any two nodes, or a zone that it could do without. They may stay dead.
    fn conclude(&mut self, workload: &Workload, last_read: &mut Option<OpId>) -> Result<(), String> {
        *last_read = Some(self.write_and_read(workload)?);
        // A flipped bit is a loss until a scrub has found it, and a segment's scrub is too long to wait for.
        let tests_redundancy = self.world.rng.u8(..3) == 0 && !self.faults.struck.contains(&Fault::Corrupt);
        let awaits_scrub = tests_redundancy && self.faults.struck.contains(&Fault::RotJournals);
        if awaits_scrub {
            self.rot_at_rest();
        }
        let health = self.insist("returning to health", async |services| {
            let health = services.plane.health().await.map_err(|_| services.plane.obstacle())?;
            if health.problems.is_empty() { Ok(health) } else { Err(health.problems.join("; ")) }
        })?;
        if !tests_redundancy {
            return Ok(());
        }
        let members = self.members();
        let stay_dead = members.len() >= lg_control::MIN_NODES + 2 && self.world.rng.bool() && !awaits_scrub;
        // Only a restart makes a node read its journals.
        members.iter().filter(|_| awaits_scrub).for_each(|&node| self.world.cut_power(node));
        let mut wiped = self.world.rng.choose_multiple(members, 2);
        if zones::is_promised(&health) {
            wiped = self.world.zone_of(wiped[0]).0;
            self.zones_wiped += 1;
        }
        for node in wiped {
            tracing::info!("wiping node {node} of a healthy cluster; it stays dead: {stay_dead}");
            self.world.cut_power(node);
            self.world.machine(node).disk.restore(Image::default());
            if stay_dead {
                self.dead.push(node);
                // The second dies while the cluster is still making up for the first.
                (0..self.world.rng.u16(..100)).for_each(|_| self.world.step());
            }
        }
        *last_read = Some(self.write_and_read(workload)?);
        Ok(())
    }

    /// Busy logs soon move on from any damage, so this waits for the last flush before it strikes.
    fn rot_at_rest(&mut self) {
        self.idle(LAST_FLUSH);
        for node in self.faults.victims {
            ["journal/", "control/journal"]
                .iter()
                .for_each(|journal| self.world.machine(node).disk.rot(journal, 1.0));
        }
        self.idle(lg_shard::SCRUB_REST + Duration::from_secs(3));
    }

    fn idle(&mut self, time: Duration) {
        let end = NOW.get() + time;
        while self.step_until(end).is_ok() {}
    }

    fn write_and_read(&mut self, workload: &Workload) -> Result<OpId, String> {
        self.insist("the last write and read", |services| {
            let (seed, history) = (services.gateway.host.random(), workload.history.clone());
            let concluded = workload.client(services, seed).conclude();
            async move { concluded.await.ok_or_else(|| format!("{:?}", history.ops().last().and_then(Op::error))) }
        })
    }

    fn members(&self) -> Vec<NodeId> {
        let map = self.world.map();
        let stays = |node: &NodeId| {
            map.nodes
                .get(node)
                .is_none_or(|node| node.state != NodeState::Removed && node.plan != NodePlan::Leave)
        };
        self.world.nodes().into_iter().filter(|node| stays(node) && !self.dead.contains(node)).collect()
    }

    /// Tries `work` on one node after another until it succeeds.
    fn insist<T, F>(&mut self, what: &str, work: impl Fn(Services) -> F) -> Result<T, String>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, String>> + Send + 'static,
    {
        let (deadline, members) = (NOW.get() + PATIENCE, self.members());
        let (mut attempt, mut retry_at, mut why) = (None::<JoinHandle<_>>, NOW.get(), "no answer".to_owned());
        loop {
            match attempt.take_if(|attempt| attempt.is_finished()).and_then(FutureExt::now_or_never) {
                Some(Ok(Ok(value))) => return Ok(value),
                Some(Ok(Err(error))) => (why, retry_at) = (error, NOW.get() + RETRY),
                _ if attempt.is_none() && retry_at <= NOW.get() => {
                    let node = members[self.world.rng.usize(..members.len())];
                    attempt = self.world.spawn(node, &work);
                }
                _ => {}
            }
            self.step_until(deadline).map_err(|when| format!("{what} has not succeeded {when}: {why}"))?;
        }
    }

    /// One step of a healed cluster, whose supervisor restarts a node that exits.
    fn step_until(&mut self, deadline: Duration) -> Result<(), String> {
        if NOW.get() >= deadline || ALARMS.with_borrow(|alarms| !alarms.is_empty()) {
            return Err(format!("at {:.1?}", NOW.get()));
        }
        // A node that is about to be removed runs too, as the cluster may need it until then.
        let is_removed = |world: &World, node| {
            world.map().nodes.get(&node).is_some_and(|node| node.state == NodeState::Removed)
        };
        for node in self.world.nodes() {
            if self.world.process(node).is_none()
                && !self.dead.contains(&node)
                && !is_removed(&self.world, node)
            {
                upgrade::install_if_final(&mut self.world, node);
                self.world.start(node);
            }
        }
        self.world.step();
        Ok(())
    }

    fn counts(&mut self, ops: &[Op]) -> Vec<(String, usize)> {
        let map = self.world.map();
        let count = |test: &dyn Fn(&Op) -> bool| ops.iter().filter(|op| test(op)).count();
        let counts = [
            ("milliseconds", NOW.get().as_millis() as usize),
            ("faults", self.faults.struck.len()),
            ("splits", map.tablets().count().saturating_sub(map.tables.len())),
            ("merges", self.world.merges),
            ("finalized", usize::from(map.active == REHEARSAL)),
            ("removals", self.world.removals),
            ("copies_compared", self.copies_compared),
            ("zones_wiped", self.zones_wiped),
            ("moved_bytes", crate::placement::moved_bytes(&mut self.world) as usize),
            ("loads", count(&|op| op.kind == Kind::Load && op.succeeded().is_some())),
            ("epochs", map.tablets().map(|tablet| tablet.epoch.0 as usize).max().unwrap_or(0)),
            ("succeeded", count(&|op| op.succeeded().is_some())),
            ("refused", count(&Op::was_refused)),
            (
                "too_old",
                count(&|op| op.error().is_some_and(|error| error.state == SqlState::SNAPSHOT_TOO_OLD)),
            ),
            ("unknown", count(&|op| op.succeeded().is_none() && !op.was_refused())),
        ];
        counts.into_iter().map(|(name, count)| (name.to_owned(), count)).collect()
    }
}

async fn end_drains(services: &Services) -> Result<(), String> {
    let map = services.plane.map();
    for node in
        map.nodes.values().filter(|node| node.plan == NodePlan::Drain && node.state != NodeState::Removed)
    {
        services.plane.drain(node.id, false).await.map_err(|error| format!("{error:?}"))?;
    }
    Ok(())
}

/// Succeeds once the node is removed, or if the timer has meanwhile left too few nodes for that.
async fn finish_removal(services: Services, node: NodeId) -> Result<(), String> {
    // Drains go on beside the removal, unless they leave its shards too few nodes to move to.
    let map = services.plane.map();
    let others = map.nodes.values().filter(|other| other.id != node && other.state != NodeState::Removed);
    if others.filter(|other| other.plan == NodePlan::Stay).count() < lg_control::MIN_NODES {
        end_drains(&services).await?;
    }
    let (asked, map) = (services.plane.remove(node).await, services.plane.map());
    let staying =
        map.nodes.values().filter(|node| node.state != NodeState::Removed && node.plan != NodePlan::Leave);
    let is_needed = staying.count() <= lg_control::MIN_NODES && map.nodes[&node].plan != NodePlan::Leave;
    let is_done = map.state(node) == NodeState::Removed || is_needed;
    if is_done { Ok(()) } else { Err(format!("node {node} is {:?}: {asked:?}", map.state(node))) }
}

/// One line for each checker that failed, and a last line of counts, which a campaign adds up.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for same in self.violations.chunk_by(|a, b| a.checker == b.checker) {
            writeln!(f, "{}: {}", same[0].checker, same[0].what)?;
        }
        write!(f, "history {:08x}", self.digest)?;
        self.counts.iter().try_for_each(|(name, count)| write!(f, " {name}={count}"))
    }
}
