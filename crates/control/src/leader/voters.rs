//! Keeps five voters on healthy nodes, spread over zones and machines.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::{Call, Lane};
use lg_types::cluster::{ClusterMap, Member, NodeState};
use lg_types::{BootId, NodeId, list};
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers};
use tokio::time::{Instant, sleep, timeout};

use super::Leader;
use crate::placement::Ring;
use crate::protocol::IsDiskFull;
use crate::raft::{VOTERS, voters_of};

/// Longer than a restart takes.
const REPLACE_AFTER: Duration = Duration::from_secs(5);
const REVIEW_EVERY: Duration = Duration::from_secs(1);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(15);
/// Short, since it holds up the review. A voter that is too slow for it is asked again at the next.
const DISK_PATIENCE: Duration = Duration::from_millis(250);
/// How long a node that did not save the map is passed over, once it is no longer sent any.
const SHUN_FOR: Duration = Duration::from_secs(300);

/// The nodes that are up and lack some of the log: which run, how much it has, and since when.
/// One that gets no further has a full or hung disk, or no link to the leader.
#[derive(Default)]
struct Stragglers(BTreeMap<NodeId, (BootId, Option<u64>, Instant)>);

impl Stragglers {
    fn review(&mut self, map: &ClusterMap, saved: &Saved, last: Option<u64>, now: Instant) {
        self.0.retain(|node, (boot, had, since)| {
            // One that was relieved while it was only a moment behind has done nothing wrong.
            let is_shunned = (REPLACE_AFTER..SHUN_FOR).contains(&(now - *since));
            let is_unchanged = saved.get(node).map_or(is_shunned, |has| has == had);
            is_unchanged && map.is_live(Member { node: *node, boot: *boot })
        });
        for (node, has) in saved.iter().filter(|(node, has)| **has < last && map.state(**node).is_live()) {
            self.0.entry(*node).or_insert((map.nodes[node].boot, *has, now));
        }
    }

    fn stuck(&self, now: Instant) -> BTreeSet<NodeId> {
        let stuck = self.0.iter().filter(|(_, (.., since))| now - *since >= REPLACE_AFTER);
        stuck.map(|(node, _)| *node).collect()
    }
}

/// The last entry that each voter and learner has saved.
type Saved = BTreeMap<NodeId, Option<u64>>;

/// The leader, then those of `keep` that are worth keeping, then new ones. `None` if there are too few.
fn choose(
    map: &ClusterMap,
    leader: NodeId,
    keep: impl Iterator<Item = NodeId>,
    shunned: &BTreeSet<NodeId>,
    with_drained: bool,
) -> Option<BTreeSet<NodeId>> {
    let ring = Ring::new(map);
    let complete = |mut voters: Vec<NodeId>| {
        voters.truncate(VOTERS);
        let is_fit = |node, state| state == NodeState::Up && !shunned.contains(&node);
        ring.extend_within(&mut voters, VOTERS, VOTERS / 2, is_fit);
        // A slow voter is better than a majority in one zone.
        ring.extend_within(&mut voters, VOTERS, VOTERS / 2, |node, state| {
            state == NodeState::Slow && !shunned.contains(&node)
        });
        ring.extend(&mut voters, VOTERS, is_fit);
        ring.extend(&mut voters, VOTERS, |node, state| {
            with_drained
                && matches!(state, NodeState::Draining | NodeState::Slow)
                && map.takes_shards(&map.nodes[&node])
                && !shunned.contains(&node)
        });
        voters
    };
    let keep = keep.filter(|node| *node != leader && !shunned.contains(node));
    let kept = complete([leader].into_iter().chain(keep).collect());
    let fresh = complete(vec![leader]);
    let crowding = |voters| (ring.zone_crowding(voters) > VOTERS / 2, ring.crowding(voters));
    // Founders that are still to join have no machine yet, and would seem to share one.
    let can_compare = fresh.len() == VOTERS && kept.iter().all(|node| map.nodes.contains_key(node));
    let better = if can_compare && crowding(&fresh) < crowding(&kept) { fresh } else { kept };
    (better.len() == VOTERS).then(|| better.into_iter().collect())
}

impl Leader {
    pub(super) async fn keep_voters(&self) {
        let (me, mut maps) = (self.host.node, self.feed.watch());
        let (mut full, mut stragglers, mut announced) = (BTreeMap::new(), Stragglers::default(), None);
        // A voter that is down already gets no more time, or one leader after another could wait for it.
        let mut awaited = BTreeMap::from_iter(
            voters_of(&self.raft)
                .into_iter()
                .filter(|node| self.feed.map().state(*node) == NodeState::Down)
                .map(|node| (node, Instant::now())),
        );
        loop {
            let nodes = maps.borrow().nodes.clone();
            let _ = timeout(REVIEW_EVERY, maps.wait_for(|map| !map.nodes.ptr_eq(&nodes))).await;
            let watched = voters_of(&self.raft).into_iter().chain(full.keys().copied()).collect();
            // A slow leader hands over first, since its questions would queue on its link.
            let is_set_aside = |map: &Arc<ClusterMap>| map.state(me).is_set_aside();
            tokio::select! {
                biased;
                Ok(_) = maps.wait_for(is_set_aside) => {}
                _ = self.note_full_disks(&watched, &mut full) => {}
            }
            let (map, voters, now) = (self.feed.map(), voters_of(&self.raft), Instant::now());
            let Some(own) = map.nodes.get(&me).filter(|own| own.boot == self.host.boot) else { continue };
            let state = |node: &NodeId| map.nodes.get(node).map_or(NodeState::Down, |node| node.state);
            let last = self.raft.metrics().borrow_watched().last_log_index;
            stragglers.review(&map, &self.saved(), last, now);
            let stuck = stragglers.stuck(now);
            let unfit: BTreeSet<_> = stuck.iter().chain(full.keys()).copied().collect();
            // Only a voter can take over. If none is up, a leader that is on its way out first brings some in.
            if (own.state != NodeState::Up || full.contains_key(&me))
                && let Some(heir) =
                    voters.iter().find(|node| state(node) == NodeState::Up && !unfit.contains(node))
            {
                let _ = self.raft.trigger().transfer_leader(*heir).await;
                sleep(REVIEW_EVERY).await;
                continue;
            }
            awaited.retain(|node, _| state(node) == NodeState::Down);
            let keep = voters.iter().copied().filter(|node| match state(node) {
                NodeState::Up | NodeState::Stopping => true,
                NodeState::Down => now < *awaited.entry(*node).or_insert(now + REPLACE_AFTER),
                NodeState::Draining
                | NodeState::Slow
                | NodeState::Stalled
                | NodeState::Lost
                | NodeState::Removed => false,
            });
            let keep: Vec<_> = keep.collect();
            // With nobody better, one that is stuck goes on being sent the log, and may recover.
            // Drained and slow nodes are the last resort.
            let choices = [(&unfit, false), (&stuck, false), (&BTreeSet::new(), false), (&unfit, true)]
                .map(|(shunned, with_drained)| choose(&map, me, keep.iter().copied(), shunned, with_drained));
            let Some(wanted) = choices.into_iter().flatten().next() else { continue };
            if self.note_full_disks(&(&wanted - &voters), &mut full).await {
                continue;
            }
            let membership = self.raft.metrics().borrow_watched().membership_config.membership().clone();
            if *membership.get_joint_config() != [wanted.clone()]
                || membership.non_write_voter_ids().next().is_some()
            {
                let names = |nodes: &BTreeSet<NodeId>| nodes.iter().map(|node| node.0).collect::<Vec<_>>();
                if announced.replace(wanted.clone()).as_ref() != Some(&wanted) {
                    tracing::info!("changing the voters from {:?} to {:?}", names(&voters), names(&wanted));
                }
                let _ = timeout(CHANGE_TIMEOUT, self.change_voters(&map, &voters, wanted)).await;
            }
        }
    }

    /// A cold start cannot tell a voter that never had the log from one that lost it. So the first voters, like
    /// all later ones, save the log before anything counts on them.
    pub(super) async fn await_founders(&self) {
        while self.voter.machine.map().version == 0 {
            let mut lagging = self.lagging(&voters_of(&self.raft), REVIEW_EVERY).await;
            lagging.retain(|node| !self.voter.does_without(*node));
            if lagging.is_empty() {
                return;
            }
            tracing::warn!("founding the cluster; waiting for voters {} to save its map", list(lagging));
        }
    }

    /// A full disk would otherwise show only at the map's next change, which may be the takeover that needs it.
    /// Returns whether one of `nodes` is newly found full.
    pub(super) async fn note_full_disks(
        &self,
        nodes: &BTreeSet<NodeId>,
        full: &mut BTreeMap<NodeId, Instant>,
    ) -> bool {
        full.retain(|_, since| since.elapsed() < SHUN_FOR);
        let mut is_news = false;
        for (node, is_full) in self.ask_about_disks(nodes, &IsDiskFull).await {
            match is_full {
                true => is_news |= full.insert(node, Instant::now()).is_none(),
                false => _ = full.remove(&node),
            }
        }
        is_news
    }

    /// The answers of those that are live and prompt.
    pub(super) async fn ask_about_disks(
        &self,
        nodes: &BTreeSet<NodeId>,
        question: &(impl Call<Reply = bool> + Sync),
    ) -> Vec<(NodeId, bool)> {
        let (map, patience) = (self.feed.map(), DISK_PATIENCE + 2 * self.net.round_trip());
        let ask = async |&node| {
            Some((node, timeout(patience, self.net.call(node, Lane::Lease, question)).await.ok()?.ok()?))
        };
        let live = nodes.iter().filter(|node| map.state(**node).is_live());
        join_all(live.map(ask)).await.into_iter().flatten().collect()
    }

    fn saved(&self) -> Saved {
        let replication = self.raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
        replication.into_iter().map(|(node, last)| (node, last.map(|last| last.index))).collect()
    }

    /// Those of `nodes` that have not saved the log as far as it is now applied, after waiting up to `patience`.
    pub(super) async fn lagging(&self, nodes: &BTreeSet<NodeId>, patience: Duration) -> BTreeSet<NodeId> {
        let (applied, mut metrics) =
            (self.voter.machine.applied().map(|last| last.index), self.raft.metrics());
        let lagging = || -> BTreeSet<NodeId> {
            let saved = self.saved();
            nodes.iter().copied().filter(|node| saved.get(node).is_none_or(|has| *has < applied)).collect()
        };
        let _ =
            timeout(patience, async { while !lagging().is_empty() && metrics.changed().await.is_ok() {} })
                .await;
        lagging()
    }

    /// A failure at any step is made good by the next review.
    async fn change_voters(
        &self,
        map: &ClusterMap,
        old: &BTreeSet<NodeId>,
        new: BTreeSet<NodeId>,
    ) -> Option<()> {
        let (newcomers, learning) = (&new - old, self.saved());
        for node in newcomers.iter().filter(|node| !learning.contains_key(node)) {
            self.raft.add_learner(*node, BasicNode::new(&map.nodes[node].peer_addr), false).await.ok()?;
        }
        if !self.lagging(&newcomers, REVIEW_EVERY).await.is_empty() {
            return None;
        }
        let changed = self.raft.change_membership(new, false).await.ok()?;
        let learners: BTreeSet<_> = changed.membership?.non_write_voter_ids().collect();
        if !learners.is_empty() {
            self.raft.change_membership(ChangeMembers::RemoveNodes(learners), false).await.ok()?;
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use lg_types::Host;

    use super::*;
    use crate::LocalCluster;

    #[tokio::test(start_paused = true)]
    async fn founders_that_join_last_stay_voters() {
        let (cluster, founders) = (LocalCluster::default(), [1, 2, 3, 4, 5].map(NodeId));
        for node in [1, 2, 6, 7, 8] {
            cluster.join(&Host::simulated(NodeId(node), Duration::ZERO, 1));
        }
        let chosen = choose(&cluster.map(), founders[0], founders.into_iter(), &BTreeSet::new(), false);
        assert_eq!(chosen, Some(founders.into()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_former_voter_is_shunned_only_if_it_was_stuck() {
        let (cluster, node, start) = (LocalCluster::default(), NodeId(1), Instant::now());
        cluster.join(&Host::simulated(node, Duration::ZERO, 1));
        for (relieved_after, is_shunned) in [(REVIEW_EVERY, false), (REPLACE_AFTER, true)] {
            let mut stragglers = Stragglers::default();
            stragglers.review(&cluster.map(), &Saved::from([(node, Some(1))]), Some(2), start);
            stragglers.review(&cluster.map(), &Saved::new(), Some(2), start + relieved_after);
            assert_eq!(stragglers.stuck(start + 2 * REPLACE_AFTER).contains(&node), is_shunned);
        }
    }
}
