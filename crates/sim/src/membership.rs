//! Nodes that leave, stay away for long, or come back with another cluster's disk.
//!
//! The operator here takes `removed` at its word, and throws that node's disk away at once.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lg_shard::disk::Image;
use lg_shard::{Disk, MemoryDisk};
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Control, NodeState};

use crate::faults::Repair;
use crate::table::Register;
use crate::trace::{NOW, alarm};
use crate::workload;
use crate::world::World;

const ID_FILE: &str = "control/cluster";
/// With more, and empty disks besides, the other cluster would have as good a claim to the machines.
const MOST_FOREIGN: usize = 2;

/// Runs another cluster on machines like these, through more elections than they will have, and returns its disks.
pub fn earlier_disks(world: &mut World) -> Vec<Image> {
    let mut earlier = World::of(world.rng.fork(), world.sizes.clone());
    let (nodes, shape) = (earlier.nodes(), world.sizes.shape);
    for round in 0..4 {
        nodes.iter().for_each(|&node| earlier.cut_power(node));
        nodes.iter().for_each(|&node| earlier.start(node));
        while !nodes.iter().all(|&node| earlier.process(node).is_some_and(|process| process.has_joined())) {
            earlier.step();
        }
        if round == 0 {
            let rows = shape.all().into_iter().map(|key| Register::new(key, shape)).collect();
            earlier
                .spawn(nodes[0], async move |services| workload::create_table(&services, rows).await.is_ok());
            (0..300).for_each(|_| earlier.step());
        }
    }
    nodes.iter().for_each(|&node| earlier.cut_power(node));
    nodes.iter().map(|&node| earlier.machine(node).disk.image()).collect()
}

/// The node runs on its disk from the earlier cluster, which may be from before clusters had ids.
pub fn swap_disk(world: &mut World, node: NodeId, earlier: &[Image]) -> Repair {
    let foreign =
        world.nodes().into_iter().filter(|&node| world.machine(node).foreign_disk.is_some()).count();
    if foreign >= MOST_FOREIGN || world.machine(node).foreign_disk.is_some() {
        return Box::new(|_| ());
    }
    let disk = MemoryDisk::new(world.rng.u64(..));
    disk.restore(earlier[usize::from(node.0) - 1].clone());
    if world.rng.bool() {
        forget_id(&disk);
    }
    let before = contents(&disk);
    world.cut_power(node);
    world.machine(node).foreign_disk = Some(disk.clone());
    world.start(node);
    Box::new(move |world| {
        if world.process(node).is_some_and(|process| process.has_joined()) {
            alarm("membership", format!("node {node} has joined with another cluster's disk"));
        } else if contents(&disk) != before {
            alarm("membership", format!("the other cluster's segments or logs on node {node} have changed"));
        }
        world.kill(node);
        world.machine(node).foreign_disk = None;
        world.start(node);
    })
}

/// Every node stops, and starts again with a disk as it was before clusters had ids.
pub fn forget_ids(world: &mut World) -> Repair {
    for node in world.nodes() {
        world.cut_power(node);
        forget_id(&world.machine(node).disk);
    }
    Box::new(|world| world.nodes().into_iter().for_each(|node| world.start(node)))
}

fn forget_id(disk: &Arc<MemoryDisk>) {
    // A disk that has stalled or failed keeps it.
    let _ = disk.remove(ID_FILE).now_or_never();
}

/// The name and checksum of each file of the two stores.
fn contents(disk: &Arc<MemoryDisk>) -> Vec<(String, u32)> {
    fn at_once<T>(call: impl Future<Output = std::io::Result<T>>) -> T {
        call.now_or_never().expect("it never stalls").expect("it never fails")
    }
    let names = |dir| at_once(disk.list(dir)).into_iter().map(move |file| format!("{dir}/{}", file.name));
    let files = names("segments").chain(names("journal")).filter(|name| !name.ends_with(".new"));
    files.map(|name| (name.clone(), crc32fast::hash(&at_once(disk.read(&name, 0, usize::MAX))))).collect()
}

/// Up to five neighbours stay away for longer than the cluster waits, and return one by one.
pub fn long_outage(world: &mut World, first: NodeId) -> Vec<(Duration, Repair)> {
    let (nodes, count) = (world.nodes(), world.rng.choice([1, 1, 2, 3, 3, 5]).unwrap_or_default());
    let away = nodes.iter().cycle().skip(usize::from(first.0) - 1).take(count);
    let mut back = NOW.get() + Duration::from_millis(world.rng.u64(3000..14_000));
    let leave = |&node: &NodeId| -> (Duration, Repair) {
        world.cut_power(node);
        back += Duration::from_millis(world.rng.u64(..1500));
        (back, Box::new(move |world| world.start(node)))
    };
    away.map(leave).collect()
}

/// Throws away the disks of the nodes that `map` has just removed, and checks that nothing misses them.
pub fn discard_removed(world: &mut World, before: &ClusterMap, map: &ClusterMap) {
    let is_new =
        |node: &NodeId| map.state(*node) == NodeState::Removed && before.state(*node) != NodeState::Removed;
    for node in world.nodes().into_iter().filter(is_new) {
        tracing::info!("throwing away the disk of node {node}");
        world.removals += 1;
        world.cut_power(node);
        world.machine(node).disk.restore(Image::default());
        if map.voters.contains(&node) || map.tablets().any(|tablet| tablet.names(node)) {
            alarm("membership", format!("node {node} was removed, and the map still has a use for it"));
        }
        let witness = world.rng.choice(world.nodes()).unwrap_or(node);
        world.spawn(witness, async move |services| {
            for _ in 0..8 {
                for (tablet, report) in services.plane.reports().await.unwrap_or_default() {
                    if report.stores.is_some_and(|stores| stores.contains(&node)) {
                        alarm(
                            "membership",
                            format!("node {node} was removed with shards of tablet {tablet}"),
                        );
                    }
                }
                tokio::time::sleep(Duration::from_millis(250)).await;
            }
        });
    }
}
