//! Keeps five voters on healthy nodes, spread over machines.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, NodeState};
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers};
use tokio::time::{Instant, sleep, timeout};

use super::Leader;
use crate::placement::Ring;
use crate::raft::{VOTERS, voters_of};

/// Longer than a restart takes.
const REPLACE_AFTER: Duration = Duration::from_secs(5);
const REVIEW_EVERY: Duration = Duration::from_secs(1);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(15);

/// The leader, then those of `keep` that are worth keeping, then new ones. `None` if there are too few.
fn choose(map: &ClusterMap, leader: NodeId, keep: impl Iterator<Item = NodeId>) -> Option<BTreeSet<NodeId>> {
    let ring = Ring::new(map);
    let complete = |mut voters: Vec<NodeId>| {
        voters.truncate(VOTERS);
        ring.extend(&mut voters, VOTERS, |_, state| state == NodeState::Up);
        voters
    };
    let kept = complete([leader].into_iter().chain(keep.filter(|node| *node != leader)).collect());
    let fresh = complete(vec![leader]);
    let better =
        if fresh.len() == VOTERS && ring.crowding(&fresh) < ring.crowding(&kept) { fresh } else { kept };
    (better.len() == VOTERS).then(|| better.into_iter().collect())
}

impl Leader {
    pub(super) async fn keep_voters(&self) {
        let (me, mut maps) = (self.host.node, self.feed.watch());
        let mut down_since = BTreeMap::new();
        loop {
            let nodes = maps.borrow().nodes.clone();
            let _ = timeout(REVIEW_EVERY, maps.wait_for(|map| !map.nodes.ptr_eq(&nodes))).await;
            let (map, voters, now) = (self.feed.map(), voters_of(&self.raft), Instant::now());
            let Some(own) = map.nodes.get(&me).filter(|own| own.boot == self.host.boot) else { continue };
            let state = |node: &NodeId| map.nodes.get(node).map_or(NodeState::Down, |node| node.state);
            // Only a voter can take over. If none is up, a leader that is on its way out first brings some in.
            if own.state != NodeState::Up
                && let Some(heir) = voters.iter().find(|node| state(node) == NodeState::Up)
            {
                let _ = self.raft.trigger().transfer_leader(*heir).await;
                sleep(REVIEW_EVERY).await;
                continue;
            }
            down_since.retain(|node, _| state(node) == NodeState::Down);
            let keep = voters.iter().copied().filter(|node| match state(node) {
                NodeState::Up | NodeState::Stopping => true,
                NodeState::Down => now - *down_since.entry(*node).or_insert(now) < REPLACE_AFTER,
                NodeState::Draining | NodeState::Lost | NodeState::Removed => false,
            });
            let Some(wanted) = choose(&map, me, keep) else { continue };
            let membership = self.raft.metrics().borrow_watched().membership_config.membership().clone();
            if *membership.get_joint_config() != [wanted.clone()]
                || membership.non_write_voter_ids().next().is_some()
            {
                let names = |nodes: &BTreeSet<NodeId>| nodes.iter().map(|node| node.0).collect::<Vec<_>>();
                tracing::info!("changing the voters from {:?} to {:?}", names(&voters), names(&wanted));
                let _ = timeout(CHANGE_TIMEOUT, self.change_voters(&map, &voters, wanted)).await;
            }
        }
    }

    /// A failure at any step is made good by the next review.
    async fn change_voters(
        &self,
        map: &ClusterMap,
        old: &BTreeSet<NodeId>,
        new: BTreeSet<NodeId>,
    ) -> Option<()> {
        for node in new.difference(old) {
            self.raft.add_learner(*node, BasicNode::new(&map.nodes[node].peer_addr), true).await.ok()?;
        }
        let changed = self.raft.change_membership(new, false).await.ok()?;
        let learners: BTreeSet<_> = changed.membership?.non_write_voter_ids().collect();
        if !learners.is_empty() {
            self.raft.change_membership(ChangeMembers::RemoveNodes(learners), false).await.ok()?;
        }
        Some(())
    }
}
