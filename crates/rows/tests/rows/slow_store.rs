//! Scans and lookups beside a store that is up, but late. Time is simulated.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use lg_mux::Lane;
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
async fn lookups_are_rebuilt_only_when_they_are_later_than_usual() {
    let cluster = loaded().await;
    let received = async || cluster.nets[&NodeId(1)].totals().await[Lane::Commit as usize].bytes_received;
    // Returns the bytes that they took, and the time of the slowest.
    let look_up = async |first: i64| {
        let (before, mut slowest) = (received().await, Duration::ZERO);
        for id in (first..2000).step_by(21) {
            let asked = Instant::now();
            assert!(cluster.get(&key(id), None).await.unwrap().row.is_some());
            slowest = slowest.max(asked.elapsed());
            tokio::time::sleep(SECOND / 20).await;
        }
        (received().await - before, slowest)
    };
    look_up(0).await;
    let (nearby, _) = look_up(4).await;
    cluster.network.set_delay(SECOND / 200, SECOND / 77);
    let [(at_first, _), (later, _)] = [look_up(8).await, look_up(12).await];
    cluster.network.pause(NodeId(2));
    let (_, slowest) = look_up(16).await;
    assert!(at_first > nearby * 11 / 10 && later < nearby * 11 / 10, "{nearby}, {at_first}, {later}");
    assert!(slowest < SECOND / 4, "{slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lookup_waits_for_stores_that_are_up_but_seconds_away() {
    let cluster = loaded().await;
    cluster.network.set_delay(3 * SECOND, 3 * SECOND);
    for id in (0..2000).step_by(205) {
        assert!(cluster.get(&key(id), None).await.unwrap().row.is_some());
    }
}
