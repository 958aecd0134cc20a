//! Joining the cluster that the disk belongs to, and staying joined.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::Lane;
use lg_types::cluster::{ClusterMap, Control, ControlUnavailable, Member, NodeInfo, NodePlan, NodeState};
use lg_types::{ClusterId, NodeId, list};
use tokio::time::{Instant, sleep, timeout};

use crate::protocol::{Answer, Joiner, Request, WhichCluster};
use crate::raft::POLLING_SEEDS;
use crate::{Config, Exit, Plane, witness};

const LOOK_AGAIN: Duration = Duration::from_millis(250);
const SEED_TIMEOUT: Duration = Duration::from_secs(1);
/// A refused node stays this long, so that a cold start sees it and counts its disk as lost.
const LINGER: Duration = Duration::from_secs(2);
pub(crate) const ASK_AGAIN: Duration = Duration::from_secs(1);
/// Longer than any verdict takes. A node that has moved finds its id in use until then.
pub(crate) const OUTWAIT_OLD_SELF: Duration = Duration::from_secs(15);
const AHEAD: &str = "the voters have gone on from an older map than this node has seen. \
    Stop every node, and start them all together to see which disks are wanted";

pub(crate) fn already_up(id: NodeId, address: &str) -> String {
    format!("node {id} is already up at {address}; give this one an id of its own")
}

impl Plane {
    pub(crate) async fn enter(&self, prepare: impl Future<Output = Result<(), Exit>>) -> Result<(), Exit> {
        let steps = async {
            self.identify().await?;
            self.feed.identity.mend().await;
            prepare.await?;
            self.announce().await?;
            self.pass_last_run().await;
            Ok(())
        };
        tokio::select! {
            biased;
            entered = steps => entered,
            exit = self.outnumbered() => Err(exit),
            exit = self.led_by_twin() => Err(exit),
            never = self.voter.recover() => match never {},
        }
    }

    /// Returns once a leader has named the cluster that the disk belongs to.
    async fn identify(&self) -> Result<(), Exit> {
        loop {
            let marks = self.feed.identity.get().map_or_else(|| self.voter.marks(), |_| None);
            // A cold start may give the disk its id meanwhile.
            match (self.ask(Request::Identify(marks.clone())).await, self.feed.identity.get()) {
                (Ok(Answer::Cluster(cluster)), Some(own)) if cluster == own => return Ok(()),
                (Ok(Answer::Cluster(cluster)), None) if marks.is_some() || self.prevails(cluster).await => {
                    self.voter.adopt(cluster).await;
                    if self.feed.identity.get() == Some(cluster) {
                        return Ok(());
                    }
                }
                (Ok(Answer::Refused(reason)), None) => return Err(Exit::Foreign(reason)),
                (Ok(_), _) => sleep(LOOK_AGAIN).await,
                (Err(ControlUnavailable), _) => tracing::info!("waiting to join: {}", self.obstacle()),
            }
        }
    }

    /// Whether no other cluster has as many of the seeds. One of them may have led an empty node to a stranger.
    async fn prevails(&self, cluster: ClusterId) -> bool {
        let ask = |seed: &_| timeout(SEED_TIMEOUT, self.net.call(*seed, Lane::Lease, &WhichCluster));
        let (mut counts, mut heard) = (BTreeMap::<_, usize>::new(), 0);
        for seeds in Vec::from_iter(self.config.seeds.keys().copied()).chunks(POLLING_SEEDS) {
            for answer in join_all(seeds.iter().map(ask)).await.into_iter().flatten().flatten() {
                heard += 1;
                answer.into_iter().for_each(|cluster| *counts.entry(cluster).or_default() += 1);
            }
            // Of hundreds of seeds, a sample that agrees is enough.
            if 2 * heard > POLLING_SEEDS && counts.keys().eq([&cluster]) {
                break;
            }
        }
        let own = counts.remove(&cluster).unwrap_or(0);
        counts.into_values().all(|other| other < own)
    }

    /// Returns if most of the seeds turn out to be of another cluster.
    async fn outnumbered(&self) -> Exit {
        let seeds: BTreeSet<_> = self.config.seeds.keys().filter(|seed| **seed != self.host.node).collect();
        loop {
            sleep(LOOK_AGAIN).await;
            let mut strangers = self.net.strangers().await;
            strangers.retain(|node, _| seeds.contains(node));
            if 2 * strangers.len() > seeds.len() {
                sleep(LINGER).await;
                let (nodes, theirs) = (list(strangers.keys()), list(BTreeSet::from_iter(strangers.values())));
                let own = list(self.feed.identity.get());
                return Exit::Foreign(format!("it is of cluster {own}, and nodes {nodes} are of {theirs}"));
            }
        }
    }

    /// Returns if another process goes on leading under this node's id.
    async fn led_by_twin(&self) -> Exit {
        let (id, mut seen_for) = (self.host.node, Duration::ZERO);
        while seen_for < OUTWAIT_OLD_SELF {
            sleep(ASK_AGAIN).await;
            if self.voter.is_led_by_twin().await {
                seen_for += ASK_AGAIN;
            }
        }
        Exit::Failed(format!(
            "node {id} is already up, and leads the cluster; give this one an id of its own"
        ))
    }

    async fn announce(&self) -> Result<(), Exit> {
        let Config { zone, machine, peer_addr, sql_addr, http_addr, .. } = self.config.clone();
        let (id, boot, state, plan) = (self.host.node, self.host.boot, NodeState::Up, NodePlan::Stay);
        let node = NodeInfo { id, boot, state, machine, peer_addr, sql_addr, http_addr, plan };
        let me = Box::new(Joiner { node, release: self.host.release.clone(), zone });
        let mut taken_since = None;
        loop {
            match self.ask(Request::Join(me.clone(), self.feed.seen())).await {
                Ok(Answer::Joined(floor)) => {
                    self.voter.trust(floor);
                    self.voter.end_recovery();
                    return Ok(());
                }
                Ok(Answer::Refused(reason)) => return Err(Exit::Failed(reason)),
                Ok(Answer::Removed) => return Err(Exit::Removed(id)),
                Ok(Answer::Ahead) => {
                    self.voter.note_refusal(AHEAD);
                    tracing::error!("waiting to join: {AHEAD}");
                    sleep(ASK_AGAIN).await;
                }
                Ok(Answer::Taken(address)) => {
                    if taken_since.get_or_insert_with(Instant::now).elapsed() > OUTWAIT_OLD_SELF {
                        return Err(Exit::Failed(already_up(id, &address)));
                    }
                    sleep(ASK_AGAIN).await;
                }
                Ok(_) | Err(ControlUnavailable) => tracing::info!("waiting to join: {}", self.obstacle()),
            }
        }
    }

    /// Ids come from the clock, and whoever was sent one by this node's last run has a clock above it.
    async fn pass_last_run(&self) {
        let unheard_ids = self.feed.time.approach_last_run().await;
        while self.leap(unheard_ids).await.is_err() {}
        self.host.clock.observe(unheard_ids);
        loop {
            if let Ok(Answer::Time(latest)) = self.ask(Request::Time).await {
                return self.host.clock.observe(latest);
            }
        }
    }

    /// Comes back after being taken for dead, or once a cluster that has moved has forgotten its address.
    pub(crate) async fn stay_joined(self: Arc<Self>) {
        let me = Member { node: self.host.node, boot: self.host.boot };
        let mut maps = self.feed.watch();
        let is_out = |map: &Arc<ClusterMap>| {
            !map.is_live(me) || map.nodes[&me.node].peer_addr != self.config.peer_addr
        };
        loop {
            let seems_removed = tokio::select! {
                biased;
                () = self.feed.barred.notified() => true,
                Ok(map) = maps.wait_for(is_out) => map.state(me.node) == NodeState::Removed,
            };
            if !seems_removed {
                if !witness::would_vouch(me.node, &self.net, &self.feed).await {
                    sleep(LOOK_AGAIN).await;
                    let _ = self.refresh().await;
                    continue;
                }
                tracing::warn!("the cluster took this node for dead; asking to rejoin");
            }
            if let Err(exit) = self.announce().await {
                self.fatal.send_replace(Some(exit));
                return;
            }
        }
    }
}
