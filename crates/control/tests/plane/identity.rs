//! Disks of an earlier cluster at the same addresses take no part in this one.

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_control::Exit;
use lg_shard::{Disk, MemoryDisk};
use lg_types::cluster::{Control, NodeState};
use lg_types::{NodeId, TableId};
use tokio::time::sleep;

use crate::cluster::{Cluster, ms};

type Disks = BTreeMap<u16, Arc<MemoryDisk>>;

/// As disks were before clusters had ids.
async fn strip_ids(disks: &Disks) {
    for disk in disks.values() {
        disk.remove("control/cluster").await.unwrap();
        disk.replace("control/synced", Default::default()).await.unwrap();
    }
}

async fn two_clusters(with_ids: [bool; 2]) -> (Cluster, Disks) {
    let earlier = Cluster::earlier_disks(8).await;
    let cluster = Cluster::start(8).await;
    cluster.create_tables(2..=9).await;
    for (disks, with_ids) in [&cluster.disks, &earlier].into_iter().zip(with_ids) {
        if !with_ids {
            strip_ids(disks).await;
        }
    }
    (cluster, earlier)
}

async fn expect_refusal(cluster: &mut Cluster, nodes: &[u16]) {
    for &node in nodes {
        let exit = cluster.exit_of(node).await;
        assert!(matches!(exit, Exit::Foreign(_)), "{exit}");
        assert_eq!(cluster.plane(node).map().version, 0, "node {node} has taken a map");
        cluster.kill(node);
    }
}

async fn expect_own_tables(cluster: &Cluster) {
    cluster.settle().await;
    assert!(cluster.map().tables.keys().copied().eq((1..=9).map(TableId)));
}

#[tokio::test(start_paused = true)]
async fn in_a_cold_start_they_are_refused_and_count_as_lost() {
    for with_ids in [[true, true], [true, false], [false, true], [false, false]] {
        for swapped in [&[1][..], &[2, 5], &[4, 7]] {
            let (mut cluster, earlier) = two_clusters(with_ids).await;
            cluster
                .restart_all(|cluster| {
                    cluster.disks.extend(swapped.iter().map(|node| (*node, earlier[node].clone())))
                })
                .await;
            expect_refusal(&mut cluster, swapped).await;
            expect_own_tables(&cluster).await;
            for &node in swapped {
                cluster.wipe(node);
                cluster.boot(node).await;
            }
            expect_own_tables(&cluster).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_cluster_refuses_them() {
    for with_ids in [true, false] {
        let (mut cluster, earlier) = two_clusters([true, with_ids]).await;
        for node in [2, 8] {
            cluster.kill(node);
            cluster.disks.insert(node, earlier[&node].clone());
            cluster.boot(node).await;
        }
        expect_refusal(&mut cluster, &[2, 8]).await;
        cluster.until("a verdict", |map| map.state(NodeId(2)) == NodeState::Down).await;
        expect_own_tables(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_majority_of_their_voters_elects_nobody() {
    for with_ids in [[true, true], [false, false]] {
        let (mut cluster, earlier) = two_clusters(with_ids).await;
        let own = cluster.disks.clone();
        cluster
            .restart_all(|cluster| cluster.disks.extend((1..=3).map(|node| (node, earlier[&node].clone()))))
            .await;
        sleep(ms(20_000)).await;
        assert_eq!(cluster.map().version, 0);
        cluster.restart_all(|cluster| cluster.disks = own).await;
        expect_own_tables(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_joins_this_cluster_though_it_hears_the_stranger_first() {
    let (mut cluster, earlier) = two_clusters([true, true]).await;
    cluster.nodes().into_iter().for_each(|node| cluster.kill(node));
    cluster.disks.insert(1, earlier[&1].clone());
    cluster.wipe(2);
    for node in 1..=8 {
        cluster.boot(node).await;
        sleep(ms(if node == 2 { 10_000 } else { 0 })).await;
    }
    expect_refusal(&mut cluster, &[1]).await;
    expect_own_tables(&cluster).await;
    assert_eq!(cluster.map().state(NodeId(2)), NodeState::Up);
}

#[tokio::test(start_paused = true)]
async fn one_of_them_among_empty_disks_does_not_bring_its_cluster_back() {
    let (mut cluster, earlier) = two_clusters([true, true]).await;
    cluster.restart_all(|cluster| cluster.disks = [(3, earlier[&3].clone())].into()).await;
    sleep(ms(20_000)).await;
    assert_eq!(cluster.map().version, 0);
    assert!(cluster.plane(1).obstacle().starts_with("voters 1, 2, 4, 5 lack this cluster's latest map"));
    cluster.kill(3);
    cluster.wipe(3);
    cluster.boot(3).await;
    cluster.settle().await;
    assert_eq!(cluster.map().tables.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_own_disk_with_every_copy_of_the_id_damaged_joins_and_is_mended() {
    let mut cluster = Cluster::start(8).await;
    cluster.kill(8);
    let disk = cluster.disks[&8].clone();
    let whole = disk.read("control/cluster", 0, usize::MAX).await.unwrap();
    let mut damaged = whole.to_vec();
    damaged.chunks_mut(12).enumerate().for_each(|(index, copy)| copy[index % 12] ^= 1);
    disk.replace("control/cluster", damaged.into()).await.unwrap();
    disk.remove("boots").await.unwrap();
    cluster.boot(8).await;
    cluster.settle().await;
    assert_eq!(disk.read("control/cluster", 0, usize::MAX).await.unwrap(), whole);
}

#[tokio::test(start_paused = true)]
async fn a_disk_with_no_id_and_no_boots_is_known_by_its_tablets() {
    let (mut cluster, earlier) = two_clusters([false, false]).await;
    let own = cluster.map().tablets().next().unwrap().id.0;
    for (node, disk, tablet) in [(7, earlier[&7].clone(), !own), (8, cluster.disks[&8].clone(), own)] {
        cluster.kill(node);
        disk.remove("boots").await.unwrap();
        disk.replace("tablets", tablet.to_le_bytes().to_vec().into()).await.unwrap();
        cluster.disks.insert(node, disk);
        cluster.boot(node).await;
    }
    expect_refusal(&mut cluster, &[7]).await;
    expect_own_tables(&cluster).await;
}
