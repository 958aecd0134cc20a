//! Which stores should take a segment's shards.

use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, NodePlan, NodeState};

use crate::{Filter, SegmentId};

/// The best store for one more shard of a segment that `holders` already have shards of.
///
/// In order: one that is staying, on the machine with the fewest of those shards, in the owner's group.
/// Ties fall differently for each segment, which spreads both the bytes and the reads.
pub(crate) fn choose(
    map: &ClusterMap,
    segment: SegmentId,
    group: &[NodeId],
    holders: &[NodeId],
    shunned: &[NodeId],
) -> Option<NodeId> {
    let machines: Vec<_> =
        holders.iter().filter_map(|holder| Some(&map.nodes.get(holder)?.machine)).collect();
    // A node that is leaving is no last resort: it could be gone by the time that a manifest names it.
    let able = map.nodes.values().filter(|node| node.state.is_live() && node.plan != NodePlan::Leave);
    let free = able.filter(|node| !holders.contains(&node.id));
    let best = free.min_by_key(|node| {
        (
            shunned.iter().filter(|&&failed| failed == node.id).count(),
            node.state != NodeState::Up,
            machines.iter().filter(|&&machine| *machine == node.machine).count(),
            !group.contains(&node.id),
            Filter::hash(&(segment.0 ^ u64::from(node.id.0)).to_le_bytes()),
        )
    });
    best.map(|node| node.id)
}
