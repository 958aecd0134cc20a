//! How long each node has been down. Every node counts that, so that a new leader need not begin again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, NodeInfo, NodeState};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::GROUP_SIZE;
use crate::feed::Feed;

/// Each with the map's entry, which is another if the node has been back meanwhile.
#[derive(Default)]
pub struct Absences(Mutex<BTreeMap<NodeId, (Arc<NodeInfo>, Instant)>>);

impl Absences {
    pub async fn count(&self, feed: &Feed) {
        let mut maps = feed.watch();
        loop {
            let map = feed.map();
            self.note(&map);
            let differs = |now: &Arc<ClusterMap>| {
                !now.nodes.ptr_eq(&map.nodes) || now.placement.maintenance != map.placement.maintenance
            };
            let _ = maps.wait_for(|now| now.version > map.version && differs(now)).await;
        }
    }

    pub fn longer_than(&self, limit: Duration, map: &ClusterMap) -> BTreeSet<NodeId> {
        self.note(map);
        self.0
            .lock()
            .values()
            .filter(|(_, since)| since.elapsed() >= limit)
            .map(|(node, _)| node.id)
            .collect()
    }

    fn note(&self, map: &ClusterMap) {
        let in_state = |state| map.nodes.values().filter(move |node| node.state == state);
        let (up, down) = (in_state(NodeState::Up).count(), in_state(NodeState::Down).count());
        // Many away at once looks like an outage that will end, and a small cluster has nowhere to rebuild.
        // Such time does not count, or the last to return from an outage would be removed.
        let counts = up >= GROUP_SIZE && down <= (up / 20).max(2);
        let mut known = self.0.lock();
        let since = |node: &Arc<NodeInfo>| {
            let known = known.get(&node.id).filter(|(entry, _)| Arc::ptr_eq(entry, node));
            (node.id, known.cloned().unwrap_or_else(|| (node.clone(), Instant::now())))
        };
        let is_counted = |node: &&Arc<NodeInfo>| counts && !map.placement.maintenance.contains_key(&node.id);
        *known = in_state(NodeState::Down).filter(is_counted).map(since).collect();
    }
}
