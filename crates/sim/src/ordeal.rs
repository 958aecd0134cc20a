//! One lasting trouble, under which the cluster must go on serving. Mixed faults check only that it recovers.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use lg_types::cluster::Wish;
use lg_types::{NodeId, SqlState};
use tokio::task::JoinHandle;

use crate::faults::between;
use crate::history::Op;
use crate::table;
use crate::trace::NOW;
use crate::workload::{Temper, Workload};
use crate::world::{Link, World};

/// Enough for a table's tablets to spread over the nodes.
const WARM_UP: Duration = Duration::from_secs(3);
const SETTLES_IN: Duration = Duration::from_secs(5);
/// Longer than a voter or a group waits for a node that is down.
const LASTS: Duration = Duration::from_secs(12);
const MENDS_IN: Duration = Duration::from_secs(3);
const STALL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Ordeal {
    /// Some nodes cannot reach some others, one way or both, and at least one node reaches all
    PartialPartition,
}

impl Ordeal {
    pub fn run(self, world: &mut World, workload: &Workload) -> Result<(), String> {
        spread(world, workload);
        let nodes = world.nodes();
        let start = |node| {
            let seed = world.rng.u64(..);
            world.spawn(node, |services| workload.client(services, seed).run(Temper::Steady))
        };
        let clients: Vec<_> = nodes.into_iter().filter_map(start).collect();
        pass(world, Duration::from_secs(1));
        match self {
            Ordeal::PartialPartition => partial_partition(world, workload),
        }?;
        workload.end();
        pass(world, STALL);
        clients.iter().all(JoinHandle::is_finished).then_some(()).ok_or_else(|| "a client still waits".into())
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
    is_prompt(&workload.history.ops(), settled..NOW.get() - STALL)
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

fn pass(world: &mut World, time: Duration) {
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

fn ask<F>(
    world: &mut World,
    node: NodeId,
    question: impl FnOnce(crate::node::Services) -> F,
) -> Result<F::Output, String>
where
    F: Future<Output: Send> + Send + 'static,
{
    let answer = world.spawn(node, question);
    world.step();
    answer.and_then(|answer| answer.now_or_never()?.ok()).ok_or_else(|| format!("node {node} is not running"))
}

/// No client waits long during `window`, whenever it asked, or is told that the cluster has failed it.
fn is_prompt(ops: &[Op], window: Range<Duration>) -> Result<(), String> {
    for op in ops.iter().filter(|op| op.invoked.time < window.end) {
        let ended = op.ended.as_ref().map_or(Duration::MAX, |(at, _)| at.time);
        let has_failed = op
            .error()
            .is_some_and(|error| [SqlState::SYSTEM_ERROR, SqlState::OUTCOME_UNKNOWN].contains(&error.state));
        if ended > op.invoked.time.max(window.start) + STALL
            || (has_failed && op.invoked.time >= window.start)
        {
            return Err(format!("op {}, begun at {:.1?}, ended as {:?}", op.id, op.invoked.time, op.ended));
        }
    }
    Ok(())
}
