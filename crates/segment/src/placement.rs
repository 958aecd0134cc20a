//! Which stores should take a segment's shards.

use std::collections::BTreeMap;

use lg_shard::coding::SHARDS;
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, NodePlan, NodeState};

use crate::{Filter, Segment, SegmentId};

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
    let able = map.nodes.values().filter(|node| map.takes_shards(node));
    let free = able.filter(|node| !holders.contains(&node.id));
    let best = free.min_by_key(|node| {
        (
            shunned.iter().filter(|&&failed| failed == node.id).count(),
            node.plan == NodePlan::Leave,
            node.state != NodeState::Up,
            machines.iter().filter(|&&machine| *machine == node.machine).count(),
            !group.contains(&node.id),
            Filter::hash(&(segment.0 ^ u64::from(node.id.0)).to_le_bytes()),
        )
    });
    best.map(|node| node.id)
}

/// How many of `stores` are on the machine of `node`.
pub(crate) fn sharing(map: &ClusterMap, stores: &[NodeId], node: NodeId) -> usize {
    let machine = |node: &NodeId| map.nodes.get(node).map(|node| &node.machine);
    let own = machine(&node);
    stores.iter().filter(|store| machine(store) == own).count()
}

/// The most of `stores` that one machine holds.
pub fn crowding(map: &ClusterMap, stores: &[NodeId]) -> usize {
    stores.iter().map(|&store| sharing(map, stores, store)).max().unwrap_or(0)
}

/// The nodes that are up, by machine.
pub struct Machines<'a> {
    map: &'a ClusterMap,
    up: BTreeMap<&'a str, Vec<NodeId>>,
}

impl<'a> Machines<'a> {
    pub fn new(map: &'a ClusterMap) -> Machines<'a> {
        let mut up = BTreeMap::<_, Vec<_>>::new();
        for node in map.nodes.values().filter(|node| node.state == NodeState::Up) {
            up.entry(node.machine.as_str()).or_default().push(node.id);
        }
        Machines { map, up }
    }

    /// The position of a shard that would have less company on another machine. Each such move evens
    /// the spread, so they come to an end. Tablets that share the segment pick the same one.
    pub fn misplaced(&self, segment: &Segment) -> Option<usize> {
        let (stores, sharing) = (&segment.stores, |node| sharing(self.map, &segment.stores, node));
        let (most, position) = (0..SHARDS).map(|position| (sharing(stores[position]), position)).max()?;
        let mut spares =
            self.up.values().filter_map(|nodes| nodes.iter().find(|node| !stores.contains(node)));
        (most > 1 && spares.any(|&spare| sharing(spare) + 1 < most)).then_some(position)
    }
}
