//! How many bytes of shards each store holds, by the word of their owners, and which moves may therefore go ahead.
//!
//! Owners that each acted on the same figures would overfill the emptiest store, and then move shards back. So each
//! move needs a permit, and counts from then on. Disks would be a worse witness, since they keep a moved shard for as
//! long as any snapshot reads it. None of this is saved, and no safety rests on it.

use std::collections::BTreeMap;
use std::time::Duration;

use lg_types::cluster::{ClusterMap, Holdings, Level, Levels, NodeState, Offer, Permit, PlacementEdit};
use lg_types::{NodeId, Pacer};
use tokio::time::Instant;

use crate::planner::Planner;

/// In a large cluster some tablet is always changing hands, so one in this many may be miscounted.
const MISCOUNTED: u64 = 50;
/// Longer than owners take to look for more moves.
const ENDED_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Ledger {
    by_owner: BTreeMap<NodeId, Holdings>,
    total: Holdings,
    levels: Levels,
    /// Nearly all tablets are counted, and the disks are not even.
    is_balancing: bool,
    targets: BTreeMap<NodeId, Pacer>,
    last_start: Option<Instant>,
}

impl Ledger {
    /// Replaces a node's account. Returns the levels while shards should move to even them.
    pub fn weigh(
        &mut self,
        planner: &mut Planner,
        node: NodeId,
        disk: u64,
        holdings: Holdings,
    ) -> Option<Levels> {
        if !planner.map().placement.knows_disk(node, disk) {
            planner.place(PlacementEdit::Disk(node, disk));
        }
        let (map, total) = (planner.map(), &mut self.total);
        total.add(&holdings, 1);
        self.by_owner.insert(node, holdings).inspect(|earlier| total.add(earlier, -1));
        let former_owners = self.by_owner.extract_if(.., |owner, _| planner.owned_by(*owner) == 0);
        former_owners.for_each(|(_, earlier)| total.add(&earlier, -1));

        let (mut tablets, mut miscounted) = (0, 0);
        self.levels.0.clear();
        for (id, node) in &map.nodes {
            let owned = planner.owned_by(*id) as i64;
            tablets += owned as u64;
            miscounted += owned.abs_diff(self.by_owner.get(id).map_or(0, |holdings| holdings.tablets));
            if let Some(&disk) = map.placement.disks.get(id)
                && node.state == NodeState::Up
                && !map.placement.maintenance.contains_key(id)
            {
                self.levels.0.insert(*id, Level { held: total.by_store.get(id).copied().unwrap_or(0), disk });
            }
        }
        self.is_balancing = miscounted * MISCOUNTED <= tablets && !self.levels.are_even();
        self.is_balancing.then(|| self.levels.clone())
    }

    /// Chooses the offer that leads furthest downhill.
    pub fn permit(&mut self, map: &ClusterMap, owner: NodeId, offers: Vec<Offer>) -> Option<Permit> {
        let account = self.by_owner.get_mut(&owner).filter(|_| !map.placement.is_paused)?;
        let levels = &mut self.levels;
        let is_useful = |offer: &Offer| match offer.is_stray {
            true => levels.0.contains_key(&offer.to),
            false => self.is_balancing && levels.gain_by(offer.from, offer.to, offer.bytes),
        };
        let share = |node, bytes| levels.0.get(&node).map_or(0.0, |level| level.with(bytes));
        let slope = |offer: &Offer| share(offer.from, -offer.bytes / 2) - share(offer.to, offer.bytes / 2);
        let offer = offers.into_iter().filter(is_useful).max_by(|a, b| slope(a).total_cmp(&slope(b)))?;

        let change = Holdings::of_move(offer.from, offer.to, offer.bytes);
        account.add(&change, 1);
        self.total.add(&change, 1);
        for (store, bytes) in change.by_store {
            levels.0.entry(store).and_modify(|level| level.held += bytes);
        }
        let after = self.targets.entry(offer.to).or_default().book(offer.takes);
        self.last_start = self.last_start.max(Some(Instant::now() + after));
        Some(Permit { offer, after })
    }

    /// For `status`. What is to move includes an estimate of what would even the disks.
    pub fn count(&self, map: &ClusterMap) -> Holdings {
        let levels = || self.levels.0.values();
        let all = Level {
            held: levels().map(|level| level.held).sum(),
            disk: levels().map(|level| level.disk).sum(),
        };
        let surplus = |level: &Level| (level.held - (all.with(0) * level.disk as f64) as i64).max(0);
        // Shards may be too large, or machines too few, for any move to help.
        let is_moving = self.last_start.is_some_and(|start| start.elapsed() < ENDED_AFTER);
        let is_due = self.is_balancing && (is_moving || map.placement.is_paused);
        let to_even = if is_due { levels().map(surplus).sum() } else { 0 };
        Holdings { to_move: self.total.to_move.max(to_even), ..self.total.clone() }
    }
}
