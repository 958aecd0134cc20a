//! Scans beside a store that is up, but late. Time is simulated.

use std::sync::Arc;

use futures::TryStreamExt;
use lg_rows::Config;
use lg_types::{KeyRange, NodeId};
use tokio::time::Instant;

use crate::cluster::{Cluster, SECOND, Table, key};

/// Scans every part at once on node 1. Returns how many reads it rebuilt.
async fn scan(cluster: &Cluster) -> u64 {
    let (host, storage) = &cluster.nodes[&NodeId(1)];
    let parts = cluster.plan(&KeyRange::default(), cluster.now()).unwrap();
    let scans = parts.into_iter().map(|part| storage.scan(part, Arc::new(cluster.options())));
    let batches: Vec<_> = futures::stream::select_all(scans).try_collect().await.unwrap();
    assert_eq!(batches.iter().map(|batch| batch.num_rows()).sum::<usize>(), 2000);
    host.meters.reads_rebuilt.get()
}

async fn loaded() -> Cluster {
    let cluster = Cluster::start(4, Config::tiny()).await;
    cluster.load(0..2000, &mut Table::new()).await;
    cluster.settle(4).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_scan_soon_goes_round_a_silent_store() {
    let (cluster, started) = (loaded().await, Instant::now());
    cluster.network.pause(NodeId(2));
    assert!(scan(&cluster).await > 0);
    assert!(started.elapsed() < 2 * SECOND, "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_lookup_waits_for_stores_that_are_up_but_seconds_away() {
    let cluster = loaded().await;
    cluster.network.set_delay(3 * SECOND, 3 * SECOND);
    for id in (0..2000).step_by(205) {
        assert!(cluster.get(&key(id), None).await.unwrap().row.is_some());
    }
}
