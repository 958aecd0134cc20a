//! Keeps the sets in step with the nodes, and tells `status` how far the shards have followed.

use std::time::Duration;

use lg_types::Timestamp;
use lg_types::cluster::{ClusterMap, Health};
use tokio::time::sleep;

use super::{Event, Leader};
use crate::sets;
use crate::vitals::in_words;

/// Nodes that join together are seated together, and have told the sizes of their disks by then.
const SETTLE: Duration = Duration::from_millis(1500);
const SETTLE_PER_NODE: Duration = Duration::from_millis(15);

impl Leader {
    pub(super) async fn keep_sets(&self) {
        let mut maps = self.feed.watch();
        loop {
            let (map, same) = (self.feed.map(), self.feed.map());
            if let Some(sets) = self.host.blocking(move || sets::rearranged(&same)).await {
                let _ = self.events.send(Event::Sets(sets.clone())).await;
                let _ = maps.wait_for(|now| now.placement.sets == sets).await;
            }
            let _ = maps.wait_for(|now| sets::may_differ(&map, now)).await;
            // A new cluster's first segments should not have to move.
            if !self.feed.map().placement.sets.is_empty() {
                sleep(SETTLE + SETTLE_PER_NODE * map.nodes.len() as u32).await;
            }
        }
    }

    pub(super) fn cluster_time(&self) -> Timestamp {
        self.host.clock.pace().unwrap_or_else(|| self.host.clock.now())
    }

    pub(super) fn describe_shards(&self, map: &ClusterMap, health: &mut Health) {
        for (node, until) in &map.placement.maintenance {
            let left = in_words(until.since(self.cluster_time()));
            health.notes.push(format!("node {node} is in maintenance for another {left}"));
        }
        health.shards = self.ledger.lock().count(map);
        let mib = |bytes: i64| (bytes > 0).then(|| (bytes as u64).div_ceil(1 << 20));
        health
            .notes
            .extend(mib(health.shards.to_rebuild).map(|mib| format!("{mib} MiB of shards are missing")));
        health.notes.extend(
            mib(health.shards.to_move).map(|mib| format!("about {mib} MiB of shards have yet to move")),
        );
        if map.placement.is_paused {
            health
                .notes
                .push("disks are not being balanced; `leasegrid balance resume` goes on with that".into());
        }
    }
}
