//! Which stores should hold a segment's shards.
//!
//! A move either spreads a segment over more zones or machines, or keeps its spread and stays within its set or enters
//! it. So no move undoes another.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_shard::coding::{PARITY, SHARDS};
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Company, NodePlan, NodeState, Sites};

use crate::{Filter, Segment, SegmentId, Segments};

/// The rules of placement for one state of the nodes and the sets.
pub struct Placer {
    /// Without its tables.
    map: ClusterMap,
    sites: Sites,
    /// The nodes that are up, by zone and machine.
    up: Vec<Vec<NodeId>>,
}

/// The store that a shard was on, and whether it is the first choice among equals or the last.
#[derive(Clone, Copy)]
pub(crate) struct Former<'a> {
    pub store: NodeId,
    pub is_preferred: bool,
    /// How many shards each of its possible successors has yet to rebuild.
    pub backlogs: &'a BTreeMap<NodeId, usize>,
}

impl Segments {
    /// It is the very same for as long as the nodes and the sets are.
    pub fn placer(&self, map: &ClusterMap) -> Arc<Placer> {
        let is_current = |kept: &Arc<Placer>| {
            kept.map.nodes.ptr_eq(&map.nodes) && Arc::ptr_eq(&kept.map.placement.sets, &map.placement.sets)
        };
        self.placer.load_full().filter(is_current).unwrap_or_else(|| {
            let placer = Arc::new(Placer::new(map));
            self.placer.store(Some(placer.clone()));
            placer
        })
    }
}

impl Placer {
    fn new(map: &ClusterMap) -> Placer {
        let mut up = BTreeMap::<_, Vec<_>>::new();
        for node in map.nodes.values().filter(|node| node.state == NodeState::Up) {
            up.entry((map.zone(node.id), &node.machine)).or_default().push(node.id);
        }
        let up = up.into_values().collect();
        Placer { map: ClusterMap { tables: Default::default(), ..map.clone() }, sites: Sites::new(map), up }
    }

    fn set(&self, segment: SegmentId) -> (usize, &[NodeId]) {
        let sets = &self.map.placement.sets;
        let number = jump_hash(Filter::hash(&segment.0.to_le_bytes()), sets.len());
        (number, sets.get(number).map_or(&[], Vec::as_slice))
    }

    /// The best store for one more shard of a segment that `holders` already have shards of.
    ///
    /// In order: one that is staying, has the least company among those, and is in the segment's set. Within the set,
    /// ties fall differently for each segment, which spreads both the bytes and the reads. Outside it they fall alike
    /// for all its segments, so that few more triples of nodes come to share one.
    pub(crate) fn choose(
        &self,
        segment: SegmentId,
        holders: &[NodeId],
        shunned: &[NodeId],
        former: Option<Former>,
    ) -> Option<NodeId> {
        let (number, set) = self.set(segment);
        let able = self.map.nodes.values().filter(|node| self.map.takes_shards(node));
        let best = able.filter(|node| !holders.contains(&node.id)).min_by_key(|node| {
            let is_in_set = set.contains(&node.id);
            let company = self.sites.company(node.id, holders.iter().copied(), PARITY);
            (
                shunned.iter().filter(|&&failed| failed == node.id).count(),
                node.state == NodeState::Stalled,
                node.plan == NodePlan::Leave,
                !node.state.is_up_or_slow(),
                // A slow store is better than a zone or a machine whose loss would lose the segment.
                (company.zone, company.machine >= PARITY),
                node.state == NodeState::Slow,
                company,
                !is_in_set,
                former.map(|former| (former.store == node.id) != former.is_preferred),
                former.and_then(|former| former.backlogs.get(&node.id)),
                lot(if is_in_set || set.is_empty() { segment.0 } else { number as u64 }, node.id),
            )
        });
        best.map(|node| node.id)
    }

    /// That which the shard at `position` would have on `store`.
    pub(crate) fn company(&self, segment: &Segment, position: usize, store: NodeId) -> Company {
        self.sites.company(store, others(segment, position), PARITY)
    }

    /// The most shards of the segment that one zone holds, and one machine.
    pub fn crowding(&self, segment: &Segment) -> [usize; 2] {
        let each = (0..SHARDS).map(|nth| self.sites.company(segment.stores[nth], others(segment, nth), 1));
        each.fold([0; 2], |[zone, machine], own| [zone.max(own.zone + 1), machine.max(own.machine + 1)])
    }

    /// The position of a shard that would have less company elsewhere. Tablets that share the segment pick the same.
    pub fn crowded(&self, segment: &Segment) -> Option<usize> {
        let stores = &segment.stores;
        let spares = || self.up.iter().filter_map(|nodes| nodes.iter().find(|node| !stores.contains(node)));
        let rated = (0..SHARDS).map(|position| (self.company(segment, position, stores[position]), position));
        let crowded = rated.filter(|&(now, position)| {
            now > Company::default() && spares().any(|&spare| self.company(segment, position, spare) < now)
        });
        let rank =
            |&(now, nth): &(_, usize)| (now, self.is_stray(segment, nth), lot(segment.id.0, stores[nth]));
        crowded.max_by_key(rank).map(|(_, position)| position)
    }

    /// Whether the shard lies outside the segment's set.
    pub fn is_stray(&self, segment: &Segment, position: usize) -> bool {
        !self.set(segment.id).1.contains(&segment.stores[position])
    }

    /// The stores of the segment's set that are up, and could take this shard without more company than it has.
    pub fn spares(&self, segment: &Segment, position: usize) -> impl Iterator<Item = NodeId> {
        let now = self.company(segment, position, segment.stores[position]);
        self.set(segment.id).1.iter().copied().filter(move |&store| {
            !segment.stores.contains(&store)
                && self
                    .map
                    .nodes
                    .get(&store)
                    .is_some_and(|node| node.state == NodeState::Up && self.map.takes_shards(node))
                && self.company(segment, position, store) <= now
        })
    }
}

fn others(segment: &Segment, position: usize) -> impl Iterator<Item = NodeId> {
    (0..SHARDS).filter(move |&other| other != position).map(|other| segment.stores[other])
}

fn lot(seed: u64, node: NodeId) -> u64 {
    Filter::hash(&(u128::from(seed) << 16 | u128::from(node.0)).to_le_bytes())
}

/// Lamping and Veach's consistent hash: a new bucket takes its share of keys from all others, and no other key moves.
fn jump_hash(mut key: u64, buckets: usize) -> usize {
    let (mut bucket, mut next) = (0, 0);
    while next < buckets {
        bucket = next;
        key = key.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
        next = (((bucket as u64 + 1) << 31) / ((key >> 33) + 1)) as usize;
    }
    bucket
}
