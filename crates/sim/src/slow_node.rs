//! One node that is far slower than the rest: the fault, and an ordeal in which it must be set aside and taken back.

use std::time::Duration;

use lg_types::NodeId;

use crate::faults::{Repair, set_stopped};
use crate::ordeal::was_prompt;
use crate::trace::NOW;
use crate::workload::Workload;
use crate::world::World;

pub const LASTS: Duration = Duration::from_secs(16);
const SET_ASIDE_IN: Duration = Duration::from_secs(10);
const TAKEN_BACK_IN: Duration = Duration::from_secs(25);
const CYCLE: Duration = Duration::from_millis(100);

/// Makes the node run a tenth of the time, or slows its disk, or hangs it. Returns the steps that follow, in order.
pub fn strike(world: &mut World, node: NodeId, lasts: Duration) -> Vec<(Duration, Repair)> {
    let (now, disk) = (NOW.get(), world.machine(node).disk.clone());
    let mut steps = Vec::<(Duration, Repair)>::new();
    match world.rng.u8(..3) {
        0 => {
            for start in (0..lasts.div_duration_f32(CYCLE) as u32).map(|nth| now + CYCLE * nth) {
                steps.push((start, Box::new(move |world| set_stopped(world, node, true))));
                steps.push((start + CYCLE * 9 / 10, Box::new(move |world| set_stopped(world, node, false))));
            }
        }
        1 => {
            disk.set_least_sync_time(Duration::from_millis(50 << world.rng.u8(..6)));
            steps.push((now + lasts, Box::new(move |_| disk.set_least_sync_time(Duration::ZERO))));
        }
        _ => {
            disk.set_stalled(true);
            steps.push((now + lasts, Box::new(move |_| disk.set_stalled(false))));
        }
    }
    steps
}

/// It strikes the one node that has no clients.
pub fn ordeal(world: &mut World, workload: &Workload, served: &[NodeId]) -> Result<(), String> {
    let slow = world.nodes().into_iter().find(|node| !served.contains(node)).expect("one is left out");
    let (began, mut steps) = (NOW.get(), strike(world, slow, LASTS));
    // Among six, every write waits for its disk, a handover too.
    let (has_spares, has_sound_disk) = (served.len() >= lg_control::MIN_NODES, steps.len() > 1);
    let (mut was_set_aside, mut changes) = (false, 0);
    while NOW.get() < began + LASTS + TAKEN_BACK_IN {
        steps.extract_if(.., |(at, _)| *at <= NOW.get()).for_each(|(_, step)| step(world));
        world.step();
        let (map, passed) = (world.map(), NOW.get() - began);
        if let Some(sound) = served.iter().find(|node| map.state(**node).is_set_aside()) {
            return Err(format!("node {sound} is set aside, though node {slow} is the slow one"));
        }
        let is_set_aside = map.state(slow).is_set_aside();
        changes += usize::from(std::mem::replace(&mut was_set_aside, is_set_aside) != is_set_aside);
        let owns = || map.tablets().any(|tablet| tablet.owner.node == slow);
        let has_work = || map.voters.contains(&slow) || (has_spares || has_sound_disk) && owns();
        if (SET_ASIDE_IN..LASTS).contains(&passed) && (!is_set_aside || has_work()) {
            return Err(format!(
                "node {slow} is {:?}, and may have work, after {passed:.1?}",
                map.state(slow)
            ));
        }
    }
    if changes != 2 {
        return Err(format!("node {slow} was set aside or taken back {changes} times in all"));
    }
    was_prompt(world, workload, began + SET_ASIDE_IN + if has_spares { Duration::ZERO } else { LASTS }, &[])
}
