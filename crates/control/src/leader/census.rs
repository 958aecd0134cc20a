//! Asking every node afresh what it and its tablets hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use lg_mux::Lane;
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, TabletInfo, TabletReport};
use tokio::time::{Instant, sleep, timeout};

use super::Leader;
use crate::protocol::{Inspect, Inspected, Recency, Survey};

pub const INSPECT_TIMEOUT: Duration = Duration::from_millis(950);

/// The answers of the nodes that were live in `map`, each of which had seen it.
pub struct Census {
    pub map: Arc<ClusterMap>,
    pub answers: BTreeMap<NodeId, Inspected>,
}

impl Leader {
    pub(super) async fn take_census(&self, recency: Recency) -> Census {
        let map = self.feed.map();
        let owners: BTreeSet<_> = map.tablets().map(|tablet| tablet.owner.node).collect();
        let linked: BTreeSet<_> = self.net.links().await.into_iter().map(|link| link.peer).collect();
        let live = map.nodes.values().filter(|node| node.state.is_live()).map(|node| node.id);
        // A node that has no link yet must be dialled and greeted first.
        let patience = INSPECT_TIMEOUT + 4 * self.net.round_trip();
        let (mut asking, started) = (Vec::new(), Instant::now());
        for (index, node) in live.enumerate() {
            // A thousand handshakes at once would keep the leader from its heartbeats.
            if !linked.contains(&node) && index % 4 == 3 {
                sleep(Duration::from_millis(1)).await;
            }
            let tablets = if owners.contains(&node) { recency } else { Recency::Any };
            let answer = self.net.call(node, Lane::Commit, &Inspect { version: map.version, tablets });
            let answer = answer.map_ok(move |answer| Inspected {
                vitals: answer.vitals.before(started.elapsed()),
                ..answer
            });
            asking.push(timeout(patience, answer).map(move |answer| (node, answer)));
        }
        let answers =
            join_all(asking).await.into_iter().filter_map(|(node, answer)| Some((node, answer.ok()?.ok()?)));
        // A later run may have an empty disk, and no owner doubts it until it has joined.
        let answers = answers.filter(|(node, answer)| map.nodes[node].boot == answer.boot).collect();
        Census { map, answers }
    }
}

impl Census {
    pub fn report(&self, tablet: &TabletInfo) -> Option<&TabletReport> {
        self.answers.get(&tablet.owner.node)?.tablets.get(&tablet.id)
    }

    /// Whether the node says that queries or jobs that run there have a use for it.
    pub fn is_at_work(&self, node: NodeId) -> bool {
        self.answers.get(&node).is_some_and(|answer| answer.condition.writing_to.contains(&node))
    }

    /// The live nodes that did not answer.
    pub fn silent(&self) -> impl Iterator<Item = NodeId> {
        let live = self.map.nodes.values().filter(|node| node.state.is_live());
        live.map(|node| node.id).filter(|node| !self.answers.contains_key(node))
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
