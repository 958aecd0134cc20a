//! What control and owners share about where segments lie. `docs/placement.md` has the design.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::ClusterMap;
use crate::{NodeId, Timestamp};

/// Disks are even once the fullest has at most this many times the share of the emptiest.
const EVEN: f64 = 1.06;
/// A move must leave its source this much fuller than its target was, so that noise moves nothing.
const MARGIN: f64 = 1.02;

pub type Sets = Arc<[Vec<NodeId>]>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Placement {
    /// A segment's id picks one of these, and its shards belong on six of that set's nodes.
    pub sets: Sets,
    /// The size of each node's disk, in bytes.
    #[serde(deserialize_with = "super::maps::flat")]
    pub disks: OrdMap<NodeId, u64>,
    /// Until when each of these nodes may be down without a rebuild.
    #[serde(deserialize_with = "super::maps::flat")]
    pub maintenance: OrdMap<NodeId, Timestamp>,
    /// An operator has stopped the moves that redundancy does not need.
    pub is_paused: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PlacementEdit {
    Sets(Sets),
    Disk(NodeId, u64),
    Maintenance(NodeId, Option<Timestamp>),
    Pause(bool),
}

impl Placement {
    pub fn apply(&mut self, edit: &PlacementEdit) {
        match *edit {
            PlacementEdit::Sets(ref sets) => self.sets = sets.clone(),
            PlacementEdit::Disk(node, bytes) => drop(self.disks.insert(node, bytes)),
            PlacementEdit::Maintenance(node, Some(until)) => drop(self.maintenance.insert(node, until)),
            PlacementEdit::Maintenance(node, None) => drop(self.maintenance.remove(&node)),
            PlacementEdit::Pause(is_paused) => self.is_paused = is_paused,
        }
    }

    /// Some file systems' sizes waver, so a small difference does not count.
    pub fn knows_disk(&self, node: NodeId, bytes: u64) -> bool {
        self.disks.get(&node).is_some_and(|known| known.abs_diff(bytes) <= bytes / 50)
    }
}

/// Each node's zone and machine, as numbers.
pub struct Sites(Vec<Site>);

#[derive(Clone, Copy, Default)]
struct Site {
    zone: Option<usize>,
    machine: Option<usize>,
}

/// How many of some nodes fail together with one. Less is better, and zones come first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Company {
    pub zone: usize,
    pub machine: usize,
}

impl Sites {
    pub fn new(map: &ClusterMap) -> Sites {
        let mut sites = vec![Site::default(); map.nodes.get_max().map_or(0, |(id, _)| usize::from(id.0) + 1)];
        let (mut names, is_zoned) = (BTreeMap::<&str, usize>::new(), map.is_zoned());
        let mut number = |name| {
            let next = names.len();
            *names.entry(name).or_insert(next)
        };
        for node in map.nodes.values() {
            let zone = map.zone(node.id).filter(|_| is_zoned).map(&mut number);
            sites[usize::from(node.id.0)] = Site { zone, machine: Some(number(&node.machine)) };
        }
        Sites(sites)
    }

    /// That of `node` among `others`. Up to `to_a_zone` nodes may share a zone without counting.
    pub fn company(
        &self,
        node: NodeId,
        others: impl IntoIterator<Item = NodeId>,
        to_a_zone: usize,
    ) -> Company {
        let site = |node: NodeId| self.0.get(usize::from(node.0)).copied().unwrap_or_default();
        let (own, mut in_zone, mut machine) = (site(node), 1, 0);
        for other in others.into_iter().map(site) {
            in_zone += usize::from(own.zone.is_some() && own.zone == other.zone);
            machine += usize::from(own.machine.is_some() && own.machine == other.machine);
        }
        Company { zone: in_zone.saturating_sub(to_a_zone), machine }
    }
}

/// The shards of the latest rows of some tablets, in bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holdings {
    pub tablets: i64,
    pub by_store: BTreeMap<NodeId, i64>,
    pub to_rebuild: i64,
    /// Those on a draining node, outside their set, or in more company than they need be.
    pub to_move: i64,
}

impl Holdings {
    pub fn of_move(from: NodeId, to: NodeId, bytes: i64) -> Holdings {
        Holdings { by_store: [(from, -bytes), (to, bytes)].into(), ..Holdings::default() }
    }

    pub fn add(&mut self, other: &Holdings, times: i64) {
        self.tablets += times * other.tablets;
        self.to_rebuild += times * other.to_rebuild;
        self.to_move += times * other.to_move;
        for (store, bytes) in &other.by_store {
            *self.by_store.entry(*store).or_default() += times * bytes;
        }
    }
}

/// How full the stores are that take part in balancing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Levels(pub BTreeMap<NodeId, Level>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Level {
    pub held: i64,
    pub disk: u64,
}

impl Level {
    /// The part of its disk that it would use with this many more bytes.
    pub fn with(self, bytes: i64) -> f64 {
        (self.held + bytes) as f64 / self.disk.max(1) as f64
    }
}

impl Levels {
    pub fn are_even(&self) -> bool {
        let shares = || self.0.values().map(|level| level.with(0));
        shares().reduce(f64::max) <= shares().reduce(f64::min).map(|least| EVEN * least)
    }

    /// Whether moving so many bytes evens these two out. Each such move lowers the sum of held² / disk over all
    /// stores, so no series of them leads back to where it began.
    pub fn gain_by(&self, from: NodeId, to: NodeId, bytes: i64) -> bool {
        let both = self.0.get(&from).zip(self.0.get(&to));
        both.is_some_and(|(from, to)| from.with(-bytes / 2) > MARGIN * to.with(bytes / 2))
    }
}

/// A shard that its owner could move.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub from: NodeId,
    pub to: NodeId,
    pub bytes: i64,
    /// It lies outside its set, and so should move even if that evens nothing out.
    pub is_stray: bool,
    /// How long its target should be given no other.
    pub takes: Duration,
}

/// The offer that control has chosen, and counts as done. It is to begin `after` this long.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Permit {
    pub offer: Offer,
    pub after: Duration,
}
