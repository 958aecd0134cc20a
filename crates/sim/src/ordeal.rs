//! One lasting trouble, under which the cluster must go on serving. Mixed faults check only that it recovers.

use std::time::Duration;

use futures::FutureExt;
use lg_types::cluster::{Control, Wish};
use lg_types::{Error, NodeId, SqlState};

use crate::faults::{between, set_stopped};
use crate::history::Kind;
use crate::trace::NOW;
use crate::workload::{Temper, Workload};
use crate::world::{Link, World};
use crate::{table, zones};

/// Enough for a table's tablets to spread over the nodes.
const WARM_UP: Duration = Duration::from_secs(3);
const SETTLES_IN: Duration = Duration::from_secs(5);
/// Longer than a voter or a group waits for a node that is down.
const LASTS: Duration = Duration::from_secs(12);
const MENDS_IN: Duration = Duration::from_secs(3);
const STALL: Duration = Duration::from_millis(500);
/// Stalls last up to this at first, and double every two seconds.
const FIRST_STALLS: Duration = Duration::from_millis(200);
const LONGEST_STALL: Duration = Duration::from_millis(1500);
const TAKEOVER: Duration = Duration::from_millis(900);
const WITHOUT_A_ZONE: Duration = Duration::from_secs(2);
const SPREADS_IN: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Ordeal {
    /// Some nodes cannot reach some others, one way or both, and at least one node reaches all
    PartialPartition,
    /// Some nodes, or all, get a core ever more seldom, until they stall for over a second at a time
    Starvation,
    /// One node runs a tenth of the time, or its disk is slow or hangs. It is set aside once, and taken back
    SlowNode,
    /// A node is away for longer than its maintenance, and returns with an empty disk
    Placement,
    /// Under the mixed faults, nodes go to the next release, back and forward again, and the cluster is finalized
    Upgrade,
    /// Nodes are drained and tablets split and merged, and no snapshot may be lost
    Reshaping,
    /// Under the mixed faults, a table gains columns while clients with old and new plans write to it
    Columns,
    /// One zone fails and returns, and then another, while the clients of a third go on
    ZoneLoss,
}

impl Ordeal {
    pub fn run(self, world: &mut World, workload: &Workload) -> Result<(), String> {
        spread(world, workload);
        let served = match self {
            Ordeal::ZoneLoss => {
                let any = NodeId(world.rng.u16(1..=world.sizes.nodes));
                world.zone_of(any).0
            }
            Ordeal::SlowNode => {
                let nodes = world.nodes();
                world.rng.choose_multiple(nodes, usize::from(world.sizes.nodes) - 1)
            }
            _ => world.nodes(),
        };
        for &node in &served {
            let seed = world.rng.u64(..);
            world.spawn(node, |services| workload.client(services, seed).run(Temper::Steady));
        }
        pass(world, Duration::from_secs(1));
        match self {
            Ordeal::PartialPartition => partial_partition(world, workload),
            Ordeal::Starvation => starvation(world, workload),
            Ordeal::ZoneLoss => zone_loss(world, workload, served[0]),
            Ordeal::Placement => crate::placement::ordeal(world, workload),
            Ordeal::SlowNode => crate::slow_node::ordeal(world, workload, &served),
            Ordeal::Upgrade | Ordeal::Reshaping | Ordeal::Columns => {
                unreachable!("these run as the mixed faults do")
            }
        }
    }
}

/// Cuts the table up, and lets the balancer deal it out.
fn spread(world: &mut World, workload: &Workload) {
    let keys: Vec<_> = world.sizes.shape.all().into_iter().map(table::key).collect();
    let cuts: Vec<_> = keys.iter().step_by(keys.len() / 12).skip(1).cloned().collect();
    for tablet in world.map().tables[&workload.table()].values() {
        let inside = cuts.iter().filter(|key| tablet.range.start < **key && tablet.range.contains(key));
        let (owner, wish) = (tablet.owner.node, Wish::Cut(tablet.id, inside.cloned().collect()));
        world.spawn(owner, async move |services| services.plane.wish(owner, wish));
    }
    pass(world, WARM_UP);
}

fn partial_partition(world: &mut World, workload: &Workload) -> Result<(), String> {
    let links = draw_cut(world);
    world.cut(&links);
    pass(world, SETTLES_IN);
    let settled = NOW.get();
    stays_whole(world, LASTS)?;
    world.mend(&links);
    stays_whole(world, MENDS_IN)?;
    for node in world.nodes() {
        let links = ask(world, node, async |services| services.net.links().await)?;
        if let Some(link) = links.iter().find(|link| link.via.is_some()) {
            return Err(format!("node {node} still takes a detour to node {}", link.peer));
        }
    }
    was_prompt(world, workload, settled, &[])
}

fn draw_cut(world: &mut World) -> Vec<Link> {
    let (mut nodes, leader) =
        (world.nodes(), ask(world, NodeId(1), async |services| services.plane.leader()));
    let rng = &mut world.rng;
    rng.shuffle(&mut nodes);
    if let Some(leader) = leader.ok().flatten().filter(|_| rng.bool()) {
        nodes.sort_by_key(|node| *node != leader);
    }
    // The last node keeps all its links.
    let near = if rng.u8(..3) == 0 { rng.usize(2..nodes.len() / 2 + 1) } else { 1 };
    let (near, far) = nodes[..rng.usize(near + 1..nodes.len())].split_at(near);
    let (mut links, directions) = (between(near, far), rng.u8(..5));
    links.retain(|(from, _)| match directions {
        0 => near.contains(from),
        1 => far.contains(from),
        2 => rng.bool(),
        _ => true,
    });
    links
}

/// None may be taken for dead. Soon afterwards, one that stops must be, as quickly as ever.
fn starvation(world: &mut World, workload: &Workload) -> Result<(), String> {
    let nodes = world.nodes();
    let count = world.rng.choice([1, 1, 2, 3, nodes.len()]).unwrap_or_default();
    let mut turns: Vec<_> =
        world.rng.choose_multiple(nodes, count).into_iter().map(|node| (node, NOW.get(), false)).collect();
    let began = NOW.get();
    while NOW.get() < began + LASTS {
        let longest =
            FIRST_STALLS.mul_f64((NOW.get() - began).as_secs_f64().exp2().sqrt()).min(LONGEST_STALL);
        for (node, until, is_stopped) in turns.iter_mut().filter(|(_, until, _)| *until <= NOW.get()) {
            *is_stopped ^= true;
            let turn = if *is_stopped { longest } else { Duration::from_millis(30) };
            *until = NOW.get() + turn.mul_f64(world.rng.f64());
            set_stopped(world, *node, *is_stopped);
        }
        stays_whole(world, Duration::from_millis(1))?;
    }
    turns.iter().for_each(|(node, ..)| set_stopped(world, *node, false));
    stays_whole(world, LASTS)?;
    let (node, ..) = turns[0];
    set_stopped(world, node, true);
    pass(world, TAKEOVER);
    set_stopped(world, node, false);
    if world.map().state(node).is_live() {
        return Err(format!("node {node} has stopped, and is still up at {:.1?}", NOW.get()));
    }
    was_prompt(world, workload, NOW.get() + STALL, &[])
}

/// The second zone fails as soon as `status` allows it.
fn zone_loss(world: &mut World, workload: &Workload, spared: NodeId) -> Result<(), String> {
    let ((_, mut others), mut strikes) = (world.zone_of(spared), Vec::new());
    world.rng.shuffle(&mut others);
    while let Some(&node) = others.first() {
        let (deadline, mut health) = (NOW.get() + SPREADS_IN, None);
        while !health.as_ref().is_some_and(zones::is_promised) {
            let asking = world.spawn(spared, async |services| services.plane.health().await.ok());
            pass(world, Duration::from_millis(300));
            health = asking.and_then(|asking| asking.now_or_never()?.ok()?);
            if NOW.get() > deadline {
                return Err(format!("the cluster is not ready to lose a zone: {health:?}"));
            }
        }
        let (repair, lasts) = (zones::fail(world, node), LASTS.mul_f64(world.rng.f64()));
        strikes.push(Strike { at: NOW.get(), nodes: world.zone_of(node).0 });
        pass(world, lasts);
        repair(world);
        pass(world, MENDS_IN);
        others.retain(|other| !world.zone_of(node).0.contains(other));
    }
    was_prompt(world, workload, Duration::ZERO, &strikes)
}

pub fn pass(world: &mut World, time: Duration) {
    let end = NOW.get() + time;
    while NOW.get() < end {
        world.step();
    }
}

/// Lets time pass, in which no node may be down.
fn stays_whole(world: &mut World, time: Duration) -> Result<(), String> {
    let end = NOW.get() + time;
    while NOW.get() < end {
        world.step();
        if let Some(node) = world.map().nodes.values().find(|node| !node.state.is_live()) {
            return Err(format!("node {} is down at {:.1?}", node.id, NOW.get()));
        }
    }
    Ok(())
}

pub fn ask<F>(
    world: &mut World,
    node: NodeId,
    question: impl FnOnce(crate::node::Services) -> F,
) -> Result<F::Output, String>
where
    F: Future<Output: Send> + Send + 'static,
{
    let answer = world.spawn(node, question);
    while answer.as_ref().is_some_and(|answer| !answer.is_finished()) {
        world.step();
    }
    answer.and_then(|answer| answer.now_or_never()?.ok()).ok_or_else(|| format!("node {node} is not running"))
}

/// The failure of a zone.
pub struct Strike {
    at: Duration,
    nodes: Vec<NodeId>,
}

impl Strike {
    /// A query's scan is planned by an owner, which alone can send the rows that it has yet to flush.
    fn explains(&self, error: &Error) -> bool {
        self.nodes.iter().any(|node| error.message == format!("node {node} did not send its latest rows"))
    }
}

/// Ends the workload. No client may have waited long after `settled`, or been failed by the cluster since.
/// Each of the `strikes` may hold up requests for a while, and fail the queries that it catches.
pub fn was_prompt(
    world: &mut World,
    workload: &Workload,
    settled: Duration,
    strikes: &[Strike],
) -> Result<(), String> {
    workload.end();
    pass(world, SETTLES_IN);
    for op in workload.history.ops() {
        let (began, ended) = (op.invoked.time, op.ended.as_ref().map_or(Duration::MAX, |(at, _)| at.time));
        // A snapshot takes hundreds of round trips, one after another.
        let limit = if op.kind == Kind::Snapshot { SETTLES_IN } else { STALL };
        let grace = WITHOUT_A_ZONE + if op.kind == Kind::Snapshot { limit } else { Duration::ZERO };
        let strike = strikes
            .iter()
            .find(|Strike { at, .. }| began < *at + WITHOUT_A_ZONE && (*at..*at + grace).contains(&ended));
        let is_failure = |error: &Error| {
            [SqlState::SYSTEM_ERROR, SqlState::OUTCOME_UNKNOWN].contains(&error.state)
                && !strike.is_some_and(|strike| strike.explains(error))
        };
        let has_failed = began >= settled && op.error().is_some_and(is_failure);
        if has_failed || strike.is_none() && ended > began.max(settled) + limit {
            return Err(format!("op {}, begun at {began:.1?}, ended as {:?}", op.id, op.ended));
        }
    }
    Ok(())
}
