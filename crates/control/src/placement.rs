//! Which stores share a group.
//!
//! Nodes stand on a ring in which neighbours are on different machines, and an owner's group is itself
//! and the next seven. So there are only as many groups as nodes, each node serves in about eight, and
//! three random failures seldom fall in one.

use std::collections::{BTreeMap, BTreeSet};

pub use lg_types::cluster::MIN_NODES;
use lg_types::cluster::{ClusterMap, NodeState};
use lg_types::{HashMap, NodeId};

/// Six stores and two spares.
pub const GROUP_SIZE: usize = 8;

#[derive(Clone, Default)]
pub struct Ring {
    seats: Vec<Seat>,
    seat_of: HashMap<NodeId, usize>,
    machines: usize,
    full: BTreeSet<NodeId>,
}

#[derive(Clone, Copy)]
struct Seat {
    node: NodeId,
    machine: usize,
    state: NodeState,
}

impl Ring {
    pub fn new(map: &ClusterMap) -> Ring {
        let mut by_machine = BTreeMap::<&str, Vec<_>>::new();
        for node in map.nodes.values().filter(|node| !node.state.is_written_off()) {
            by_machine.entry(&node.machine).or_default().push(node);
        }
        // Each machine's nodes are spaced evenly around the ring, however many it has.
        let mut spaced = Vec::new();
        for (machine, nodes) in by_machine.values().enumerate() {
            for (rank, node) in nodes.iter().enumerate() {
                let angle = ((2 * rank + 1) << 24) / nodes.len();
                spaced.push((angle, Seat { node: node.id, machine, state: node.state }));
            }
        }
        spaced.sort_by_key(|(angle, _)| *angle);
        let seats: Vec<Seat> = spaced.into_iter().map(|(_, seat)| seat).collect();
        let seat_of = seats.iter().enumerate().map(|(index, seat)| (seat.node, index)).collect();
        Ring { seats, seat_of, machines: by_machine.len(), full: BTreeSet::new() }
    }

    pub fn with_full_disks(self, full: BTreeSet<NodeId>) -> Ring {
        Ring { full, ..self }
    }

    pub fn len(&self) -> usize {
        self.seats.len()
    }

    /// `owner` and up to seven nodes that are up. Others are taken only to make six. Full disks are passed over
    /// only where that is what lets the group save.
    pub fn group(&self, owner: NodeId) -> Vec<NodeId> {
        let usual = self.filled(vec![owner]);
        if self.full.is_empty() || self.has_room(&usual) {
            return usual;
        }
        let mut roomy = vec![owner];
        self.extend(&mut roomy, GROUP_SIZE, |node, state| {
            state == NodeState::Up && !self.full.contains(&node)
        });
        self.extend(&mut roomy, MIN_NODES + usize::from(self.full.contains(&owner)), |node, state| {
            state.is_live() && !self.full.contains(&node)
        });
        if self.has_room(&roomy) { self.filled(roomy) } else { usual }
    }

    /// Whether six of `group` are live, and not known to be full.
    pub fn has_room(&self, group: &[NodeId]) -> bool {
        let seats = group.iter().filter_map(|node| Some(self.seats[*self.seat_of.get(node)?]));
        seats.filter(|seat| seat.state.is_live() && !self.full.contains(&seat.node)).count() >= MIN_NODES
    }

    fn filled(&self, mut group: Vec<NodeId>) -> Vec<NodeId> {
        self.extend(&mut group, GROUP_SIZE, |_, state| state == NodeState::Up);
        self.extend(&mut group, MIN_NODES, |_, state| state.is_live());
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
        let start = chosen.first().and_then(|first| self.seat_of.get(first)).copied().unwrap_or(0);
        let mut used = vec![0; self.machines];
        for seat in chosen.iter().filter_map(|node| self.seat_of.get(node)) {
            used[self.seats[*seat].machine] += 1;
        }
        for per_machine in 1..=size {
            for seat in self.seats[start..].iter().chain(&self.seats[..start]) {
                if chosen.len() >= size {
                    return;
                }
                if used[seat.machine] < per_machine
                    && eligible(seat.node, seat.state)
                    && !chosen.contains(&seat.node)
                {
                    used[seat.machine] += 1;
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
        let machine = |node| self.seat_of.get(node).map(|seat| self.seats[*seat].machine);
        let sharing = |node| group.iter().filter(|other| machine(other) == machine(node)).count();
        group.iter().map(sharing).max().unwrap_or(0)
    }
}
