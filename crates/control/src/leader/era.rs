//! The map that a new leader goes on from.

use std::sync::Arc;
use std::time::Duration;

use lg_shard::coding::PARITY;
use lg_types::cluster::{ClusterMap, Era, NodeInfo};
use lg_types::list;
use tokio::time::{Instant, sleep};

use super::{Leader, term};
use crate::delta::{Delta, Edit};
use crate::history;
use crate::raft::voters_of;

/// How long a cold start waits for nodes that are only a moment later than the voters.
const STRAGGLERS: Duration = Duration::from_millis(1500);
const SEARCH_AGAIN: Duration = Duration::from_millis(200);

impl Leader {
    /// Begins an era if this is a cold start, or an operator has given up the voters' logs.
    pub(super) async fn map_of_this_era(&self) -> ClusterMap {
        let (id, began) = (self.host.random(), Instant::now());
        loop {
            let map = self.voter.machine.map();
            let has_begun = map.eras.last().is_some_and(|era| era.id == id);
            if has_begun || self.leap(&map).is_none() && self.has_joined(&map) {
                return map;
            }
            let Some(delta) = self.first_delta(map, id, began).await else {
                sleep(SEARCH_AGAIN).await;
                continue;
            };
            if self.raft.client_write(Arc::new(delta)).await.is_err() {
                sleep(term::RETRY).await;
            }
        }
    }

    /// Where versions must go on from, if an operator has given up a history that `map` has not yet left.
    fn leap(&self, map: &ClusterMap) -> Option<u64> {
        self.voter.abandoned().map(history::past).filter(|after| *after > map.version)
    }

    /// `None` while it must wait, for nodes or for an operator.
    async fn first_delta(&self, map: ClusterMap, id: u64, began: Instant) -> Option<Delta> {
        let (base, found) = (map.version, self.voter.find_copy(Arc::new(map.clone())).await);
        let leap = self.leap(&map);
        // Voters with old disks may since have been replaced, by others that are running.
        let is_outdated = leap.is_none() && found.map.version > base;
        self.voter.note_outdated(voters_of(&self.raft).into_iter().filter(|_| is_outdated).collect());
        let Some(leap) = leap else {
            // Six nodes have each change. Three may have old disks, so all but two must be heard to notice that.
            let is_early = found.away.len() > PARITY && began.elapsed() < STRAGGLERS;
            let era = Some(Era { id, after: base });
            return (!is_outdated && !is_early).then(|| Delta { base, edits: self.relocation(&map), era });
        };
        if !found.awaited().is_empty() {
            tracing::warn!("waiting for nodes {}, which may have a later map", list(found.awaited()));
            return None;
        }
        let after = leap.max(history::past(found.map.version));
        let mut map = ClusterMap::clone(&found.map);
        self.relocation(&map).iter().for_each(|edit| edit.apply(&mut map));
        Some(Delta::going_on_from(&map, base, Era { id, after }))
    }

    /// Forgets every address, if the cluster may be a copy. Each node brings its own when it joins.
    fn relocation(&self, map: &ClusterMap) -> Vec<Edit> {
        let forget = |node: &Arc<NodeInfo>| {
            let (peer_addr, sql_addr, http_addr) = Default::default();
            Edit::Node(Arc::new(NodeInfo { peer_addr, sql_addr, http_addr, ..NodeInfo::clone(node) }))
        };
        map.nodes.values().filter(|_| self.voter.is_relocating()).map(forget).collect()
    }
}
