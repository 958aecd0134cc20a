//! Asking every node afresh what it and its tablets hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use lg_mux::Lane;
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, NodeInfo, NodePlan, NodeState, TabletInfo, TabletReport};
use tokio::time::{Instant, sleep, timeout};

use super::Leader;
use crate::brief::{Digest, InspectBriefly, Sharers};
use crate::protocol::{Inspect, Inspected, Recency, Survey};

pub const INSPECT_TIMEOUT: Duration = Duration::from_millis(950);

/// The answers of the nodes that were live in `map`, each of which had seen it.
pub struct Census {
    pub map: Arc<ClusterMap>,
    pub answers: BTreeMap<NodeId, Inspected>,
    sharers: BTreeMap<NodeId, Sharers>,
}

impl Leader {
    /// With each tablet's own report.
    pub(super) async fn take_full_census(&self, recency: Recency) -> Census {
        let map = self.feed.map();
        self.ask_nodes(live_nodes(&map), map, recency, None).await
    }

    /// It is exact about who needs the `watched` stores, and may name too many for any other.
    pub(super) async fn take_census(&self, recency: Recency, watched: &BTreeSet<NodeId>) -> Census {
        let map = self.feed.map();
        self.ask_nodes(live_nodes(&map), map, recency, Some(watched)).await
    }

    /// It is exact about every store that is leaving or fails to serve. Some of those show only in the answers,
    /// and then it asks again, but waits for no silent node twice.
    pub(super) async fn take_census_of_health(&self, recency: Recency) -> Census {
        let map = self.feed.map();
        let is_odd = |node: &&Arc<NodeInfo>| node.state != NodeState::Up || node.plan == NodePlan::Drain;
        let mut watched = BTreeSet::from_iter(map.nodes.values().filter(is_odd).map(|node| node.id));
        let census = self.ask_nodes(live_nodes(&map), map, recency, Some(&watched)).await;
        let (known, stalled) =
            (watched.len(), census.answers.iter().filter(|(_, own)| own.condition.has_stalled_reads));
        watched.extend(census.silent().chain(stalled.map(|(node, _)| *node)));
        if watched.len() == known || census.map.active < InspectBriefly::SINCE {
            return census;
        }
        self.ask_nodes(census.answers.into_keys().collect(), census.map, recency, Some(&watched)).await
    }

    async fn ask_nodes(
        &self,
        nodes: Vec<NodeId>,
        map: Arc<ClusterMap>,
        recency: Recency,
        watched: Option<&BTreeSet<NodeId>>,
    ) -> Census {
        let mut owners = BTreeMap::<_, Digest>::new();
        map.tablets().for_each(|tablet| owners.entry(tablet.owner.node).or_default().add(tablet.id));
        let linked: BTreeSet<_> = self.net.links().await.into_iter().map(|link| link.peer).collect();
        // A node that has no link yet must be dialled and greeted first.
        let patience = INSPECT_TIMEOUT + 4 * self.net.round_trip();
        let (mut asking, started) = (Vec::new(), Instant::now());
        for (index, node) in nodes.into_iter().enumerate() {
            // A thousand handshakes at once would keep the leader from its heartbeats.
            if !linked.contains(&node) && index % 4 == 3 {
                sleep(Duration::from_millis(1)).await;
            }
            let tablets = if owners.contains_key(&node) { recency } else { Recency::Any };
            let inspect = Inspect { version: map.version, tablets };
            let expected = owners.get(&node).copied().unwrap_or_default();
            let answer = match watched.filter(|_| map.active >= InspectBriefly::SINCE).cloned() {
                Some(watched) => self
                    .net
                    .call(node, Lane::Commit, &InspectBriefly { inspect, watched, expected })
                    .left_future(),
                None => self
                    .net
                    .call(node, Lane::Commit, &inspect)
                    .map_ok(|all| (all, Sharers::default()))
                    .right_future(),
            };
            let answer = answer.map_ok(move |(answer, sharers)| {
                (Inspected { vitals: answer.vitals.before(started.elapsed()), ..answer }, sharers)
            });
            asking.push(timeout(patience, answer).map(move |answer| (node, answer)));
        }
        let answers =
            join_all(asking).await.into_iter().filter_map(|(node, answer)| Some((node, answer.ok()?.ok()?)));
        // A later run may have an empty disk, and no owner doubts it until it has joined.
        let mut census = Census::of(map.clone());
        for (node, (answer, sharers)) in
            answers.filter(|(node, (answer, _))| map.nodes[node].boot == answer.boot)
        {
            census.sharers.insert(node, sharers);
            census.answers.insert(node, answer);
        }
        census
    }
}

fn live_nodes(map: &ClusterMap) -> Vec<NodeId> {
    map.nodes.values().filter(|node| node.state.is_live()).map(|node| node.id).collect()
}

impl Census {
    /// Without any answer.
    pub fn of(map: Arc<ClusterMap>) -> Census {
        Census { map, answers: BTreeMap::new(), sharers: BTreeMap::new() }
    }

    pub fn report(&self, tablet: &TabletInfo) -> Option<&TabletReport> {
        let owner = &tablet.owner.node;
        self.sharers.get(owner)?.report(&self.answers.get(owner)?.tablets, tablet.id)
    }

    /// Whether the node says that queries or jobs that run there have a use for it.
    pub fn is_at_work(&self, node: NodeId) -> bool {
        self.answers.get(&node).is_some_and(|answer| answer.condition.writing_to.contains(&node))
    }

    /// The live nodes that did not answer.
    pub fn silent(&self) -> impl Iterator<Item = NodeId> {
        live_nodes(&self.map).into_iter().filter(|node| !self.answers.contains_key(node))
    }

    /// Whether the tablet has a use for the node. `None` if its owner cannot say.
    pub fn depends(&self, tablet: &TabletInfo, node: NodeId) -> Option<bool> {
        if tablet.names(node) {
            return Some(true);
        }
        Some(self.report(tablet).filter(|_| tablet.is_open())?.stores.as_ref()?.contains(&node))
    }

    pub fn survey(&self) -> Survey {
        let reports = self.map.tablets().filter_map(|tablet| Some((tablet.id, self.report(tablet)?.clone())));
        let latest = self.answers.values().map(|answer| answer.clock).max();
        Survey { reports: reports.collect(), latest: latest.filter(|_| self.silent().next().is_none()) }
    }
}
