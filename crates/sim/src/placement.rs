//! An ordeal in which shards must move when they should, and at no other time.

use std::time::Duration;

use lg_shard::disk::Image;
use lg_types::cluster::{Control, Health};
use lg_types::{Meters, NodeId};

use crate::ordeal::{ask, pass};
use crate::workload::{Temper, Workload};
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);
/// Three times as long as a rebuild otherwise waits.
const MAINTENANCE: Duration = Duration::from_secs(12);
/// Long enough for the last flush, its compaction, and the moves that follow.
const SETTLES_IN: Duration = Duration::from_secs(30);

pub fn ordeal(world: &mut World, workload: &Workload) -> Result<(), String> {
    let nodes = world.nodes();
    let [away, other, contact] = world.rng.choose_multiple(nodes, 3)[..] else { unreachable!() };
    let seed = world.rng.u64(..);
    world.spawn(contact, |services| workload.client(services, seed).run(Temper::Loader));
    pass(world, 4 * SECOND);
    workload.end();
    pass(world, SETTLES_IN);

    ask(world, contact, async move |services| services.plane.set_maintenance(away, Some(MAINTENANCE)).await)?
        .map_err(|error| format!("maintenance is refused: {error:?}"))?;
    world.cut_power(away);
    pass(world, MAINTENANCE / 2);
    // It may be the leader.
    world.kill(other);
    world.start(other);
    let rebuilt = |world: &mut World| total(world, |meters| meters.segment_bytes_repaired.get());
    pass(world, MAINTENANCE / 2 - SECOND);
    if rebuilt(world) > 0 {
        return Err(format!("node {away} is in maintenance, and its shards were rebuilt"));
    }
    pass(world, 10 * SECOND);
    if health(world, contact)?.shards.to_rebuild > 0 && world.nodes().len() > lg_control::MIN_NODES {
        return Err(format!("node {away}'s maintenance is over, and its shards are not rebuilt"));
    }

    world.machine(away).disk.restore(Image::default());
    world.start(away);
    pass(world, SETTLES_IN);
    let before = moved_bytes(world);
    pass(world, 10 * SECOND);
    let Health { shards, problems, .. } = health(world, contact)?;
    if moved_bytes(world) != before || shards.to_move > 0 || !problems.is_empty() {
        return Err(format!("shards have not come to rest: {shards:?}, {problems:?}"));
    }
    Ok(())
}

/// By the processes that now run.
pub fn moved_bytes(world: &mut World) -> u64 {
    total(world, |meters| meters.segment_bytes_moved.get())
}

fn total(world: &mut World, read: impl Fn(&Meters) -> u64) -> u64 {
    world.nodes().into_iter().filter_map(|node| Some(read(&world.process(node)?.host.meters))).sum()
}

fn health(world: &mut World, contact: NodeId) -> Result<Health, String> {
    ask(world, contact, async |services| {
        services.plane.health().await.map_err(|_| services.plane.obstacle())
    })?
}
