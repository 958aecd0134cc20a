//! Removes a node once nothing depends on it, and never before.
//!
//! A node that is away or leaving is given no new shard, so what depends on it can only shrink. That is
//! proved in two steps, in this order. Every node has seen the map that says so, and has no job or load left
//! that wrote to it earlier. Then every tablet is open, and names it in no manifest. Nothing of this is saved:
//! a new leader starts the proof again. So does a spell with too few nodes to do without the one that is leaving.
//!
//! The node itself holds up both steps while it has workers of other nodes' queries.
//!
//! No tablet is asked twice, so it relies on two rules of owners: they adopt no load that has a shard on such a node,
//! and they report every store that a successor could find in their log.
//!
//! A tablet that cannot read its log cannot say. The node itself is then asked whether it has a shard of those keys.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::Lane;
use lg_types::cluster::{ClusterMap, LossKind, NodeInfo, NodePlan, NodeState};
use lg_types::{NodeId, TabletId};
use tokio::time::{sleep, timeout};

use super::census::{Census, INSPECT_TIMEOUT};
use super::{Event, Leader};
use crate::protocol::{MayStore, Recency};
use crate::unsettled::Unsettled;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// A census costs every node a message, so a large cluster takes fewer.
const REST_PER_NODE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Departures {
    proofs: BTreeMap<NodeId, Proof>,
    /// Removed nodes that have started again, and wait to hear whether their shards are wanted.
    returned: BTreeSet<NodeId>,
}

#[derive(Clone)]
struct Proof {
    /// It holds only while the map has this very entry: a node that was up meanwhile may have taken shards.
    node: Arc<NodeInfo>,
    /// The nodes that may yet be writing to it. `None` before the first census.
    writers: Option<BTreeSet<NodeId>>,
    /// `None` until there are no writers.
    tablets: Option<Unsettled>,
    /// Some tablet is known to have a use for it.
    is_wanted: bool,
}

/// How far it is proved that nothing depends on a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Finding {
    Unproved,
    /// So many tablets use it, or cannot say.
    Tablets {
        left: usize,
        is_wanted: bool,
    },
    Free,
}

impl Proof {
    fn finding(&self) -> Finding {
        match self.tablets.as_ref().map(Unsettled::count) {
            None => Finding::Unproved,
            Some(0) => Finding::Free,
            Some(left) => Finding::Tablets { left, is_wanted: self.is_wanted },
        }
    }

    /// The node has no shard of the `unrelated` tablets.
    fn advance(&mut self, census: &Census, unrelated: &BTreeSet<TabletId>) {
        let (id, map) = (self.node.id, &census.map);
        let writers = self.writers.get_or_insert_with(|| map.nodes.keys().copied().collect());
        // A query that was planned by an older map may bring it workers at any time.
        writers.extend(census.is_at_work(id).then_some(id));
        if !writers.is_empty() {
            // A writer that is down is excused once it has lost its tablets, and with them its jobs.
            let owners = BTreeSet::from_iter(
                map.tablets().filter(|tablet| tablet.is_open()).map(|tablet| tablet.owner.node),
            );
            let may_write = |writer: &NodeId| match census.answers.get(writer) {
                Some(answer) => answer.condition.writing_to.contains(&id),
                None => map.state(*writer).is_live() || owners.contains(writer),
            };
            return writers.retain(may_write);
        }
        self.is_wanted = false;
        self.tablets.get_or_insert_with(|| Unsettled::everything(map)).narrow(map, |tablet| {
            let is_unrelated = map.was_closed_before(tablet, id) || unrelated.contains(&tablet.id);
            let depends = census.depends(tablet, id).or(is_unrelated.then_some(false));
            self.is_wanted |= depends == Some(true);
            depends == Some(false)
        });
    }
}

impl Departures {
    pub fn finding(&self, node: &Arc<NodeInfo>) -> Finding {
        let proof = self.proofs.get(&node.id).filter(|proof| Arc::ptr_eq(&proof.node, node));
        proof.map_or(Finding::Unproved, Proof::finding)
    }

    pub fn has_returned(&mut self, node: NodeId) {
        self.returned.insert(node);
    }

    /// Keeps a proof for each node that should have one, and returns those that are to go once it is done.
    fn review(&mut self, map: &ClusterMap, overdue: &BTreeSet<NodeId>) -> Vec<Arc<NodeInfo>> {
        self.returned.retain(|node| map.state(*node) == NodeState::Removed);

        let is_due = |node: &NodeInfo| {
            node.state != NodeState::Removed && node.plan == NodePlan::Leave && !map.takes_shards(node)
                || overdue.contains(&node.id)
        };
        let is_draining = |node: &NodeInfo| node.plan == NodePlan::Drain && !node.state.is_written_off();
        let needs_proof =
            |node: &&Arc<NodeInfo>| is_due(node) || is_draining(node) || self.returned.contains(&node.id);
        let mut earlier = std::mem::take(&mut self.proofs);
        for node in map.nodes.values().filter(needs_proof) {
            let begun = earlier.remove(&node.id).filter(|proof| Arc::ptr_eq(&proof.node, node));
            let new = || Proof { node: node.clone(), writers: None, tablets: None, is_wanted: false };
            self.proofs.insert(node.id, begun.unwrap_or_else(new));
        }
        map.nodes.values().filter(|node| is_due(node)).cloned().collect()
    }
}

impl Leader {
    /// The tablets that cannot read their logs, and of whose keys `node` says that it has no shard.
    async fn unrelated_to(&self, node: NodeId, census: &Census) -> BTreeSet<TabletId> {
        let loss = |tablet| census.report(tablet)?.loss.as_ref().map(|loss| loss.kind);
        let stuck =
            Vec::from_iter(census.map.tablets().filter(|&tablet| loss(tablet) == Some(LossKind::Log)));
        if stuck.is_empty() || !census.answers.contains_key(&node) {
            return BTreeSet::new();
        }
        let ranges = stuck.iter().map(|tablet| (tablet.table, tablet.range.clone())).collect();
        let answer =
            self.net.call(node, Lane::Commit, &MayStore { boot: census.map.nodes[&node].boot, ranges });
        let Ok(Ok(Some(stores))) = timeout(INSPECT_TIMEOUT + 4 * self.net.round_trip(), answer).await else {
            return BTreeSet::new();
        };
        stuck.iter().zip(stores).filter_map(|(tablet, may_store)| (!may_store).then_some(tablet.id)).collect()
    }

    pub(super) async fn see_nodes_off(self: &Arc<Self>) {
        loop {
            sleep(REVIEW_EVERY).await;
            let map = self.feed.map();
            let overdue = self.absences.longer_than(self.config.remove_after, &map);
            let due = self.departures.lock().review(&map, &overdue);
            for node in due {
                if self.departures.lock().finding(&node) == Finding::Free {
                    let _ = self.events.send(Event::Free(node)).await;
                }
            }
            if self.departures.lock().proofs.values().any(|proof| proof.finding() != Finding::Free) {
                let nodes = BTreeSet::from_iter(self.departures.lock().proofs.keys().copied());
                let (census, this) = (self.take_census(Recency::SinceAsked, &nodes).await, self.clone());
                let unrelated =
                    join_all(nodes.into_iter().map(|node| self.unrelated_to(node, &census))).await;
                let advance = move || {
                    // The lock is for the core thread too, so the work is done on a copy.
                    let mut proofs = this.departures.lock().proofs.clone();
                    proofs
                        .values_mut()
                        .zip(&unrelated)
                        .for_each(|(proof, unrelated)| proof.advance(&census, unrelated));
                    this.departures.lock().proofs = proofs;
                };
                self.host.blocking(advance).await;
                sleep(REST_PER_NODE * map.nodes.len() as u32).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lg_types::cluster::{Command, LogRef};
    use lg_types::{Host, TableId};

    use super::*;
    use crate::LocalCluster;

    /// It may return to the same epoch, and finish a job that has written to the node.
    #[tokio::test(start_paused = true)]
    async fn a_writer_that_is_down_is_not_excused_while_nobody_can_take_its_tablets() {
        let (cluster, table, nodes) = (LocalCluster::default(), TableId(7), (1..=8).map(NodeId));
        nodes
            .clone()
            .for_each(|node| drop(cluster.join(&Host::simulated(node, Duration::ZERO, node.0.into()))));
        cluster.command(Command::CreateTable { table, seen: u64::MAX });
        let tablet = cluster.map().tablets().next().unwrap().clone();
        let (owner, log) = (tablet.owner.node, LogRef { epoch: tablet.epoch, ..LogRef::default() });
        cluster.command(Command::Open { table, tablet: tablet.id, log });
        nodes
            .filter(|node| *node != owner)
            .chain([owner])
            .for_each(|node| cluster.set_state(node, NodeState::Down));

        let node = cluster.map().nodes[&NodeId(owner.0 % 8 + 1)].clone();
        let mut proof = Proof { node, writers: None, tablets: None, is_wanted: false };
        proof.advance(&Census::of(cluster.map()), &BTreeSet::new());
        assert_eq!(proof.writers, Some([owner].into()));
    }
}
