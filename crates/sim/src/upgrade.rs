//! A hasty operator's rolling upgrade to the made-up next release, while the seed's other faults strike.
//!
//! Some nodes or all go forward and back, and then all go forward. `finalize` is tried at any time, so it races with
//! rollbacks. Afterwards two nodes return on the older program. One seed in three stops at any point instead.

use std::collections::VecDeque;
use std::time::Duration;

use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Member};
use lg_types::release::{REHEARSAL, Release};

use crate::trace::{NOW, alarm};
use crate::world::{Process, World};

/// The faults may never leave all nodes up at once, as `finalize` needs.
const TRIES_TO_FINALIZE: usize = 12;

enum Step {
    HandOver(NodeId),
    Restart(NodeId, Release),
    Finalize,
}

#[derive(Default)]
pub struct Upgrade {
    steps: VecDeque<Step>,
    next_at: Duration,
    pub restarts: usize,
}

impl Upgrade {
    pub fn draw(world: &mut World) -> Upgrade {
        let (mut nodes, rng, mut steps) = (world.nodes(), &mut world.rng, VecDeque::new());
        rng.shuffle(&mut nodes);
        let some = &nodes[..if rng.bool() { nodes.len() } else { rng.usize(1..nodes.len()) }];
        let (old, new, strays) = (Release::own(), Release::rehearsal(), &nodes[..2]);
        let rolls = [(some, &new), (some, &old), (&nodes, &new), (strays, &old), (strays, &new)];
        for (index, (nodes, release)) in rolls.into_iter().enumerate() {
            for &node in nodes {
                steps.extend(rng.bool().then_some(Step::HandOver(node)));
                steps.push_back(Step::Restart(node, release.clone()));
                steps.extend((rng.u8(..4) == 0).then_some(Step::Finalize));
            }
            steps.extend((0..if index == 2 { TRIES_TO_FINALIZE } else { 0 }).map(|_| Step::Finalize));
        }
        if rng.u8(..3) == 0 {
            steps.truncate(rng.usize(1..steps.len()));
            // A process that has handed over always exits.
            steps.pop_back_if(|step| matches!(step, Step::HandOver(_)));
        }
        Upgrade { steps, ..Upgrade::default() }
    }

    pub fn is_under_way(&self) -> bool {
        !self.steps.is_empty()
    }

    pub fn step(&mut self, world: &mut World) {
        let Some(step) = self.steps.pop_front_if(|_| NOW.get() >= self.next_at) else { return };
        self.next_at = NOW.get() + Duration::from_millis(600).mul_f64(world.rng.f64().powi(2));
        match step {
            Step::HandOver(node) => {
                drop(world.spawn(node, async |services| services.plane.hand_over().await))
            }
            Step::Restart(node, release) => self.restart(world, node, release),
            Step::Finalize => {
                let via = world.rng.choice(world.nodes()).expect("there are nodes");
                tracing::info!("finalizing through node {via}");
                world.spawn(via, async |services| services.plane.finalize().await);
            }
        }
    }

    fn restart(&mut self, world: &mut World, node: NodeId, release: Release) {
        tracing::info!("restarting node {node} on {}", release.name);
        self.restarts += 1;
        world.kill(node);
        world.machine(node).release = release;
        world.start(node);
    }
}

/// Once the new version is active, a healed cluster's supervisor starts only the new release.
pub fn install_if_final(world: &mut World, node: NodeId) {
    let nodes = world.nodes();
    // During a cold start, no node has a map.
    let knows = |node| world.process(node).is_some_and(|process| process.host.active_version() == REHEARSAL);
    if nodes.into_iter().any(knows) || world.last_map.active == REHEARSAL {
        world.machine(node).release = Release::rehearsal();
    }
}

/// No member runs a release that cannot speak the active version.
pub fn check(world: &mut World, map: &ClusterMap) {
    for node in world.nodes() {
        let Some(Process { host, .. }) = world.process(node) else { continue };
        if map.is_live(Member { node, boot: host.boot }) && !host.release.speaks(map.active) {
            alarm("versions", format!("node {node} is a member, and cannot speak version {}", map.active));
        }
    }
}
