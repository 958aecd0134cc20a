//! Renewals for a moving tablet wait for a refresh and for the map, so neither may wait for a disk or for bulk.

use futures::future::try_join_all;
use lg_mux::{Call, Lane};
use lg_types::cluster::{Command, Control};
use lg_types::{NodeId, TableId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::*;

const CREATE: Command = Command::CreateTable { table: TableId(77), seen: u64::MAX };

#[derive(Serialize, Deserialize)]
struct Bulk(Vec<u8>);

impl Call for Bulk {
    const METHOD: u16 = 0x7fff;
    type Reply = ();
}

#[tokio::test(start_paused = true)]
async fn a_refresh_waits_for_no_commit() {
    let cluster = Cluster::start(8).await;
    let plane = cluster.plane(8);
    cluster.disks.values().for_each(|disk| disk.set_stalled(true));
    tokio::spawn(async move { plane.propose(CREATE).await });
    sleep(ms(20)).await;
    assert!(matches!(timeout(ms(20), cluster.plane(7).refresh()).await, Ok(Ok(()))));
}

#[tokio::test(start_paused = true)]
async fn a_change_of_the_map_passes_large_writes() {
    let cluster = Cluster::start(8).await;
    let (leader, plane) = (cluster.leader().await, cluster.plane(8));
    cluster.nets[&leader].call_then(NodeId(8), Lane::Commit, &Bulk(vec![0; 64 << 20]), drop);
    cluster.plane(leader).propose(CREATE).await.unwrap();
    sleep(ms(3)).await;
    assert!(plane.map().tables.contains_key(&TableId(77)));
}

#[tokio::test(start_paused = true)]
async fn so_does_a_verdict_that_moves_many_tablets() {
    let mut cluster = Cluster::start(8).await;
    cluster.create_tables(100..2100).await;
    sleep(ms(5000)).await;
    let leader = cluster.leader().await;
    for node in (1..=7).filter(|node| *node != leader) {
        cluster.nets[&leader].call_then(NodeId(node), Lane::Commit, &Bulk(vec![0; 32 << 20]), drop);
    }
    cluster.kill(8);
    let mut maps = cluster.plane(7).watch();
    let has_verdict = maps.wait_for(|map| !map.state(NodeId(8)).is_live());
    let began = Instant::now();
    has_verdict.await.unwrap();
    assert!(began.elapsed() < ms(40), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_missed_changes_gets_them_past_large_replies() {
    // The most are too many to be kept as deltas.
    for tables in [1, 1000, 5000] {
        let cluster = Cluster::start(8).await;
        let (leader, plane) = (cluster.plane(cluster.leader().await), cluster.plane(8));
        cluster.network.partition(&ids(&[8]), &ids(&[1, 2, 3, 4, 5, 6, 7]));
        let create =
            |table: u64| leader.propose(Command::CreateTable { table: TableId(77 + table), seen: u64::MAX });
        try_join_all((0..tables).map(create)).await.unwrap();
        cluster.network.heal();
        for node in 1..8 {
            cluster.nets[&node].call_then(NodeId(8), Lane::Commit, &Bulk(vec![0; 64 << 20]), drop);
        }
        let (mut maps, version) = (plane.watch(), leader.map().version);
        timeout(ms(1000), maps.wait_for(|map| map.version >= version)).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn catching_up_takes_one_long_round_trip_and_needs_the_present_leader() {
    let cluster = Cluster::start(8).await;
    cluster.network.set_delay(ms(30), ms(30));
    sleep(ms(150_000)).await;
    let (leader, plane) = (cluster.leader().await, cluster.plane(8));
    // The first has voters to dial.
    plane.catch_up().await.unwrap();
    sleep(ms(500)).await;
    assert!(matches!(timeout(ms(70), plane.catch_up()).await, Ok(Ok(()))));

    let (few, rest): (Vec<_>, Vec<_>) = (1..=8).partition(|node| [leader, leader % 5 + 1, 8].contains(node));
    cluster.network.partition(&ids(&few), &ids(&rest));
    assert!(plane.catch_up().await.is_err());
}
