//! Clusters that stand in zones, and what befalls a whole zone.

use lg_types::NodeId;

use crate::faults::{Repair, between, set_stopped};
use crate::world::World;

/// A letter for each node. These must go on serving without any one zone.
pub const AMPLE: [&str; 5] = ["abcabcabc", "aaabbbccc", "abcabcabcabc", "aaaaabbbccc", "abcdabcda"];
/// These may lose data with a zone, if `status` says so.
pub const SCANT: [&str; 4] = ["abcabcab", "abcabc", "aaaabbbbc", "aaabbbccd"];

/// The zone of `node` loses power, stops or is cut off.
pub fn fail(world: &mut World, node: NodeId) -> Repair {
    let (zone, others) = world.zone_of(node);
    let (how, links) = (world.rng.u8(..3), between(&zone, &others));
    tracing::info!("nodes {zone:?} {}", ["lose power", "stop", "are cut off"][usize::from(how)]);
    match how {
        0 => {
            zone.iter().for_each(|&node| world.cut_power(node));
            Box::new(move |world| zone.iter().for_each(|&node| world.start(node)))
        }
        1 => {
            zone.iter().for_each(|&node| set_stopped(world, node, true));
            Box::new(move |world| zone.iter().for_each(|&node| set_stopped(world, node, false)))
        }
        _ => {
            world.cut(&links);
            Box::new(move |world| world.mend(&links))
        }
    }
}

pub fn rezone(world: &mut World, node: NodeId) -> Repair {
    let restart_in = move |world: &mut World, zone| {
        let before = std::mem::replace(&mut world.machine(node).zone, zone);
        world.kill(node);
        world.start(node);
        before
    };
    let zone = world.rng.choice([None, Some('a'), Some('b'), Some('c'), Some('d')]).flatten();
    let own = restart_in(world, zone);
    Box::new(move |world| _ = restart_in(world, own))
}

/// Whether `status` says that the cluster is healthy, and would outlast any zone.
pub fn is_promised(health: &lg_types::cluster::Health) -> bool {
    health.problems.is_empty() && health.notes.iter().any(|note| note.ends_with("if any one zone fails"))
}
