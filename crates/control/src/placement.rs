//! Which stores share a group.
//!
//! Nodes stand on a ring in which neighbours are on different machines, and an owner's group is itself
//! and the next seven. So there are only as many groups as nodes, each node serves in about eight, and
//! three random failures seldom fall in one.
//!
//! Zones alternate on the ring too. A group takes at most three nodes of a zone, and a ninth if it takes that many,
//! so that six are left without any zone.

use std::collections::{BTreeMap, BTreeSet};

pub use lg_types::cluster::MIN_NODES;
use lg_types::cluster::{ClusterMap, LARGEST_GROUP, NodeState, TRIO, ZONE_SHARDS};
use lg_types::{HashMap, NodeId};

/// Six stores and two spares.
pub const GROUP_SIZE: usize = 8;

#[derive(Clone, Default)]
pub struct Ring {
    seats: Vec<Seat>,
    seat_of: HashMap<NodeId, usize>,
    machines: usize,
    /// How many nodes are up or slow in each. Unless the map is zoned, each machine counts as one.
    zones: Vec<usize>,
    full: BTreeSet<NodeId>,
}

#[derive(Clone, Copy)]
struct Seat {
    node: NodeId,
    zone: usize,
    machine: usize,
    state: NodeState,
}

/// Spaces each list's seats evenly around the ring, however many it has.
fn interleave(lists: impl Iterator<Item = Vec<Seat>>) -> Vec<Seat> {
    let mut spaced = Vec::new();
    for seats in lists {
        spaced.extend(
            seats.iter().enumerate().map(|(rank, seat)| (((2 * rank + 1) << 24) / seats.len(), *seat)),
        );
    }
    spaced.sort_by_key(|(angle, _)| *angle);
    spaced.into_iter().map(|(_, seat)| seat).collect()
}

impl Ring {
    pub fn new(map: &ClusterMap) -> Ring {
        let mut by_machine = BTreeMap::<&str, Vec<_>>::new();
        for node in map.nodes.values().filter(|node| !node.state.is_written_off()) {
            by_machine.entry(&node.machine).or_default().push(node);
        }
        let (is_zoned, mut by_zone) = (map.is_zoned(), BTreeMap::<_, Vec<_>>::new());
        for (machine, nodes) in by_machine.values().enumerate() {
            for node in nodes {
                let seat = Seat { node: node.id, zone: 0, machine, state: node.state };
                let zone = map.zone(node.id).filter(|_| is_zoned).unwrap_or(&node.machine);
                by_zone.entry(zone).or_default().push(seat);
            }
        }
        let seats = interleave(by_zone.values_mut().enumerate().map(|(zone, seats)| {
            seats.iter_mut().for_each(|seat| seat.zone = zone);
            interleave(seats.chunk_by(|a, b| a.machine == b.machine).map(Vec::from))
        }));
        let seat_of = seats.iter().enumerate().map(|(index, seat)| (seat.node, index)).collect();
        let up = |seats: &Vec<Seat>| seats.iter().filter(|seat| seat.state.is_up_or_slow()).count();
        let zones = by_zone.values().map(up).collect();
        Ring { seats, seat_of, machines: by_machine.len(), zones, full: BTreeSet::new() }
    }

    pub fn with_full_disks(self, full: BTreeSet<NodeId>) -> Ring {
        Ring { full, ..self }
    }

    pub fn len(&self) -> usize {
        self.seats.len()
    }

    /// `owner` and up to eight nodes that are up, or failing those, set aside. Others are taken only to make six that can save.
    /// Full disks are passed over only where that is what lets the group save.
    pub fn group(&self, owner: NodeId) -> Vec<NodeId> {
        let usual = self.across_zones(owner, |_| true).unwrap_or_else(|| self.filled(vec![owner]));
        if self.full.is_empty() || self.has_room(&usual) {
            return usual;
        }
        if let Some(roomy) = self.across_zones(owner, |node| !self.full.contains(&node))
            && self.has_room(&roomy)
        {
            return roomy;
        }
        let mut roomy = vec![owner];
        self.extend(&mut roomy, GROUP_SIZE, |node, state| {
            state == NodeState::Up && !self.full.contains(&node)
        });
        self.extend(&mut roomy, MIN_NODES + usize::from(self.full.contains(&owner)), |node, state| {
            state.can_save() && !self.full.contains(&node)
        });
        if self.has_room(&roomy) { self.filled(roomy) } else { usual }
    }

    /// Whether six of `group` can save, and are not known to be full.
    pub fn has_room(&self, group: &[NodeId]) -> bool {
        let seats = group.iter().filter_map(|node| Some(self.seats[*self.seat_of.get(node)?]));
        seats.filter(|seat| seat.state.can_save() && !self.full.contains(&seat.node)).count() >= MIN_NODES
    }

    /// A group of nodes that are up or slow, if those can hold six shards two to a zone.
    fn across_zones(&self, owner: NodeId, is_fit: impl Fn(NodeId) -> bool) -> Option<Vec<NodeId>> {
        // A search in vain would go round the whole ring, for every tablet.
        if self.zones.iter().map(|up| ZONE_SHARDS.min(*up)).sum::<usize>() < MIN_NODES {
            return None;
        }
        let (mut group, eligible) = (vec![owner], |node, state| state == NodeState::Up && is_fit(node));
        self.extend_within(&mut group, MIN_NODES, ZONE_SHARDS, eligible);
        let is_slow = |node, state| state == NodeState::Slow && is_fit(node);
        self.extend_within(&mut group, MIN_NODES, ZONE_SHARDS, is_slow);
        if group.len() < MIN_NODES {
            return None;
        }
        let add_spares = |group: &mut Vec<NodeId>, size| {
            self.extend_within(group, size, TRIO, eligible);
            self.extend_within(group, size, TRIO, |node, state| state.is_set_aside() && is_fit(node));
        };
        add_spares(&mut group, GROUP_SIZE);
        if self.zone_crowding(&group) == TRIO {
            add_spares(&mut group, LARGEST_GROUP);
        }
        Some(group)
    }

    fn filled(&self, mut group: Vec<NodeId>) -> Vec<NodeId> {
        self.extend(&mut group, GROUP_SIZE, |_, state| state == NodeState::Up);
        self.extend(&mut group, GROUP_SIZE, |_, state| state.is_set_aside());
        let seats = group.iter().filter_map(|node| self.seat_of.get(node));
        let stalled = seats.filter(|seat| self.seats[**seat].state == NodeState::Stalled).count();
        self.extend(&mut group, GROUP_SIZE.min(MIN_NODES + stalled), |_, state| state.is_live());
        self.extend(&mut group, MIN_NODES, |_, _| true);
        group
    }

    /// Walks on from the first of `chosen`, adding nodes on the machines least used so far.
    pub fn extend(
        &self,
        chosen: &mut Vec<NodeId>,
        size: usize,
        eligible: impl Fn(NodeId, NodeState) -> bool,
    ) {
        self.extend_within(chosen, size, size, eligible);
    }

    /// The same, but it adds no node to a zone that has `per_zone`.
    pub fn extend_within(
        &self,
        chosen: &mut Vec<NodeId>,
        size: usize,
        per_zone: usize,
        eligible: impl Fn(NodeId, NodeState) -> bool,
    ) {
        let start = chosen.first().and_then(|first| self.seat_of.get(first)).copied().unwrap_or(0);
        let (mut used, mut in_zone) = (vec![0; self.machines], vec![0; self.zones.len()]);
        for seat in chosen.iter().filter_map(|node| self.seat_of.get(node)) {
            used[self.seats[*seat].machine] += 1;
            in_zone[self.seats[*seat].zone] += 1;
        }
        for per_machine in 1..=size {
            for seat in self.seats[start..].iter().chain(&self.seats[..start]) {
                if chosen.len() >= size {
                    return;
                }
                if used[seat.machine] < per_machine
                    && in_zone[seat.zone] < per_zone
                    && eligible(seat.node, seat.state)
                    && !chosen.contains(&seat.node)
                {
                    used[seat.machine] += 1;
                    in_zone[seat.zone] += 1;
                    chosen.push(seat.node);
                }
            }
        }
    }

    /// The live nodes that follow `node`, nearest first. Reversed, those that precede it.
    pub fn after(&self, node: NodeId) -> impl DoubleEndedIterator<Item = NodeId> {
        let around =
            self.seat_of.get(&node).map(|&seat| self.seats[seat + 1..].iter().chain(&self.seats[..seat]));
        around.into_iter().flatten().filter(|seat| seat.state.is_live()).map(|seat| seat.node)
    }

    /// The most nodes of `group` that one machine holds.
    pub fn crowding(&self, group: &[NodeId]) -> usize {
        self.most_sharing(group, |seat| seat.machine)
    }

    pub fn zone_crowding(&self, group: &[NodeId]) -> usize {
        self.most_sharing(group, |seat| seat.zone)
    }

    fn most_sharing(&self, group: &[NodeId], domain: fn(&Seat) -> usize) -> usize {
        let domain = |node| self.seat_of.get(node).map(|seat| domain(&self.seats[*seat]));
        let sharing = |node| group.iter().filter(|other| domain(other) == domain(node)).count();
        group.iter().map(sharing).max().unwrap_or(0)
    }
}
