//! Which stores share segments.
//!
//! Each segment lies within one *set* of nine nodes, and a node has a seat in about seven, or more if its disk is
//! large. So a lost node's shards are rebuilt by up to 56 others, and yet few of all triples of nodes share a segment.
//! A seat that changes hands moves data, so sets change no more than they must. `journal/placement.md` has the figures.

#[cfg(test)]
mod tests;

use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Company, NodePlan, Sets, Sites};

/// Three to each of three zones, so that a zone has a spare, and two zones can take all six shards.
const WIDTH: usize = 9;
const TO_A_ZONE: usize = 3;
const SEATS_EACH: usize = 7;
const SWAPS_TRIED_A_SEAT: usize = 300;

/// Whether anything has changed that the sets follow.
pub fn may_differ(before: &ClusterMap, now: &ClusterMap) -> bool {
    !before.nodes.ptr_eq(&now.nodes) || before.placement.disks != now.placement.disks
}

/// The sets for the map's present members, if they differ from those that it has.
pub fn rearranged(map: &ClusterMap) -> Option<Sets> {
    let mut seating = Seating::new(map);
    let wanted = (seating.members.len() * SEATS_EACH).div_ceil(WIDTH);
    // A set that ends moves all its segments, so a cluster must shrink by much before any does.
    if 2 * seating.sets.len() > 3 * wanted {
        (wanted..seating.sets.len()).for_each(|set| seating.empty(set));
        seating.sets.truncate(wanted);
    }
    // Newcomers first take seats in the old sets. With the new ones to themselves, no shard could pass between the two.
    for count in [seating.sets.len(), seating.sets.len().max(wanted)] {
        seating.sets.resize(count, Vec::new());
        seating.settle();
    }
    seating.untangle();
    seating.settle();
    seating.sets.iter_mut().for_each(|set| set.sort());
    (*seating.sets != *map.placement.sets).then(|| seating.sets.into())
}

struct Seating<'a> {
    earlier: &'a [Vec<NodeId>],
    sets: Vec<Vec<NodeId>>,
    members: Vec<NodeId>,
    sites: Sites,
    /// By node id.
    nodes: Vec<Seated>,
    rng: fastrand::Rng,
}

#[derive(Clone, Default)]
struct Seated {
    weight: f64,
    sets: Vec<usize>,
    /// How many sets it shares with each other node, by id.
    shared: Vec<u16>,
}

impl Seating<'_> {
    fn new(map: &ClusterMap) -> Seating<'_> {
        let staying =
            map.nodes.values().filter(|node| node.plan == NodePlan::Stay && !node.state.is_written_off());
        let members = Vec::from_iter(staying.map(|node| node.id));
        let ids = members.last().map_or(0, |last| usize::from(last.0) + 1);
        let mut nodes = vec![Seated { shared: vec![0; ids], ..Seated::default() }; ids];
        let disk = |node: &NodeId| map.placement.disks.get(node).copied();
        let mut disks = Vec::from_iter(members.iter().filter_map(disk));
        disks.sort_unstable();
        let usual = disks.get(disks.len() / 2).map_or(1, |usual| *usual.max(&1));
        for node in &members {
            nodes[usize::from(node.0)].weight = disk(node).unwrap_or(usual).max(1) as f64 / usual as f64;
        }
        let (earlier, rng) = (&*map.placement.sets, fastrand::Rng::with_seed(map.version));
        let sets = vec![Vec::new(); earlier.len()];
        let mut seating = Seating { earlier, sets, members, sites: Sites::new(map), nodes, rng };
        for (set, nodes) in earlier.iter().enumerate() {
            for &node in nodes {
                if seating.members.binary_search(&node).is_ok() {
                    seating.seat(set, node);
                }
            }
        }
        seating
    }

    fn node(&self, node: NodeId) -> &Seated {
        &self.nodes[usize::from(node.0)]
    }

    fn seat(&mut self, set: usize, node: NodeId) {
        self.count_shared(set, node, 1);
        self.sets[set].push(node);
        self.nodes[usize::from(node.0)].sets.push(set);
    }

    fn unseat(&mut self, set: usize, node: NodeId) {
        self.nodes[usize::from(node.0)].sets.retain(|own| *own != set);
        self.sets[set].retain(|other| *other != node);
        self.count_shared(set, node, -1);
    }

    fn replace(&mut self, set: usize, old: NodeId, new: NodeId) {
        self.unseat(set, old);
        self.seat(set, new);
    }

    fn empty(&mut self, set: usize) {
        self.sets[set].clone().into_iter().for_each(|node| self.unseat(set, node));
    }

    fn count_shared(&mut self, set: usize, node: NodeId, change: i16) {
        for (one, other) in self.sets[set].iter().flat_map(|&other| [(node, other), (other, node)]) {
            let shared = &mut self.nodes[usize::from(one.0)].shared[usize::from(other.0)];
            *shared = shared.saturating_add_signed(change);
        }
    }

    /// What speaks against `node` in the seat of `old`: its company there, and the other sets that it shares with them.
    fn cost(&self, set: usize, old: NodeId, node: NodeId) -> (Company, usize) {
        let others = || self.sets[set].iter().copied().filter(move |other| *other != old);
        let here = u16::from(self.sets[set].contains(&node));
        let shared = |other: NodeId| usize::from(self.node(node).shared[usize::from(other.0)] - here).pow(2);
        (self.sites.company(node, others(), TO_A_ZONE), others().map(shared).sum())
    }

    /// Its seats for the size of its disk, halfway to having one more, or one fewer. Every node is due one.
    fn load(&self, node: NodeId, change: f64) -> u64 {
        let seats = self.node(node).sets.len() as f64 + change / 2.0;
        if seats < 1.0 { 0 } else { (1000.0 * seats / self.node(node).weight) as u64 }
    }

    /// The best node from outside the set for the seat of `old`.
    fn best_for(&self, set: usize, old: NodeId) -> Option<(Company, NodeId)> {
        let outside = self.members.iter().copied().filter(|node| !self.sets[set].contains(node));
        let rated = outside.map(|node| (self.cost(set, old, node), node));
        let best = rated.min_by_key(|&((company, shared), node)| (company, self.load(node, 1.0), shared));
        best.map(|((company, _), node)| (company, node))
    }

    /// Repeats, since one change may make room for another.
    fn settle(&mut self) {
        let mut before = Vec::new();
        while before != self.sets {
            before.clone_from(&self.sets);
            (0..self.sets.len()).for_each(|set| self.fill(set));
            self.even_out();
        }
    }

    /// Fills the set's empty seats, and spreads it over zones and machines as far as it can be.
    fn fill(&mut self, set: usize) {
        const NOBODY: NodeId = NodeId(0);
        self.rng.shuffle(&mut self.members);
        while self.sets[set].len() < WIDTH
            && let Some((_, node)) = self.best_for(set, NOBODY)
        {
            self.seat(set, node);
        }
        loop {
            let better = |&old: &NodeId| {
                let now = Some(self.cost(set, old, old).0).filter(|now| *now > Company::default())?;
                self.best_for(set, old).filter(|(company, _)| *company < now).map(|(_, new)| (old, new))
            };
            let Some((old, new)) = self.sets[set].iter().find_map(better) else { return };
            self.replace(set, old, new);
        }
    }

    /// Passes seats from the nodes with most to those with fewest, where that crowds no set.
    fn even_out(&mut self) {
        let mut takers = self.members.clone();
        while let Some(&taker) = takers.iter().min_by_key(|node| self.load(**node, 1.0)) {
            // Disks that differ only a little must not trade seats.
            let least = self.load(taker, 1.0) * 21 / 20;
            let givers = self.members.iter().copied().filter(|giver| self.load(*giver, -1.0) > least);
            let mut givers = Vec::from_iter(givers.map(|giver| (self.load(giver, -1.0), giver)));
            givers.sort_by_key(|(load, _)| std::cmp::Reverse(*load));
            let best_seat = |givers: &[(u64, NodeId)]| {
                let seats = givers
                    .iter()
                    .flat_map(|&(_, giver)| self.node(giver).sets.iter().map(move |&set| (set, giver)));
                let open = seats.filter(|(set, _)| !self.sets[*set].contains(&taker));
                let rated = open.map(|(set, giver)| {
                    (self.cost(set, giver, taker), self.cost(set, giver, giver), set, giver)
                });
                let harmless = rated.filter(|(new, old, ..)| new.0 <= old.0);
                harmless.min_by_key(|(new, old, ..)| new.1 as isize - old.1 as isize)
            };
            match givers.chunk_by(|a, b| a.0 == b.0).find_map(best_seat) {
                Some((_, _, set, giver)) => self.replace(set, giver, taker),
                None => takers.retain(|other| *other != taker),
            }
        }
    }

    /// Swaps seats that hold no data yet, so that fewer nodes share several sets. Such a pair slows a rebuild.
    fn untangle(&mut self) {
        let seats =
            self.sets.iter().enumerate().flat_map(|(set, nodes)| nodes.iter().map(move |&node| (set, node)));
        let is_new =
            |(set, node): &(usize, NodeId)| self.earlier.get(*set).is_none_or(|old| !old.contains(node));
        let mut seats = Vec::from_iter(seats.filter(is_new));
        let tries = if self.members.len() > WIDTH { SWAPS_TRIED_A_SEAT * seats.len() } else { 0 };
        for _ in 0..tries {
            let [first, second] = [(); 2].map(|()| self.rng.usize(..seats.len()));
            let ((here, one), (there, other)) = (seats[first], seats[second]);
            if self.sets[here].contains(&other) || self.sets[there].contains(&one) {
                continue;
            }
            let old = [self.cost(here, one, one), self.cost(there, other, other)];
            let new = [self.cost(here, one, other), self.cost(there, other, one)];
            if new[0].0 <= old[0].0 && new[1].0 <= old[1].0 && new[0].1 + new[1].1 <= old[0].1 + old[1].1 {
                self.replace(here, one, other);
                self.replace(there, other, one);
                (seats[first].1, seats[second].1) = (other, one);
            }
        }
    }
}
