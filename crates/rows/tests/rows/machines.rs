//! Segments lie on as many machines as there are, however they were first placed.

use lg_rows::Config;
use lg_shard::Disk;
use lg_types::NodeId;
use lg_types::cluster::{NodeState, PlacementEdit};

use crate::cluster::{Cluster, SECOND, Table};

/// Each letter is the machine of one node.
fn arrange(cluster: &Cluster, machines: &str) {
    for (node, machine) in (1..).zip(machines.chars()) {
        cluster.control.set_machine(NodeId(node), &machine.to_string());
    }
}

/// Its segments are never rewritten, nor moved to even the disks.
async fn on(machines: &str) -> (Cluster, Table) {
    let cluster = Cluster::start(1, Config { tidy_after: 1000 * SECOND, ..Config::tiny() }).await;
    cluster.control.place(PlacementEdit::Pause(true));
    arrange(&cluster, machines);
    (cluster, Table::new())
}

fn crowding(cluster: &Cluster) -> usize {
    let map = cluster.control.map();
    cluster.tablets.lock().iter().map(|(_, rows)| rows.crowding(&map)).max().unwrap()
}

fn revisions(cluster: &Cluster) -> Vec<u64> {
    cluster.tablets.lock().iter().map(|(_, rows)| rows.manifest().revision).collect()
}

#[tokio::test(start_paused = true)]
async fn segments_spread_as_machines_are_added_and_then_rest() {
    let (cluster, mut table) = on("aaaaaaaa").await;
    cluster.load(0..800, &mut table).await;
    for (machines, least) in
        [("aaaaaaaa", 6), ("aaaaaaab", 5), ("aaaabbbb", 3), ("aabbccdd", 2), ("abcdeeef", 1)]
    {
        arrange(&cluster, machines);
        cluster.settle(3).await;
        assert_eq!(crowding(&cluster), least, "{machines}");
        let spread = revisions(&cluster);
        cluster.settle(30).await;
        assert_eq!(revisions(&cluster), spread, "{machines}");
        cluster.check(&table).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn two_machines_may_be_lost_after_a_drain_or_an_outage_has_ended() {
    for state in [NodeState::Draining, NodeState::Down] {
        let (mut cluster, mut table) = on("abbccdef").await;
        cluster.load(0..800, &mut table).await;
        [7, 8].into_iter().for_each(|node| cluster.control.set_state(NodeId(node), state));
        cluster.settle(10).await;
        assert_eq!(crowding(&cluster), 2);
        [7, 8].into_iter().for_each(|node| cluster.control.set_state(NodeId(node), NodeState::Up));
        cluster.settle(10).await;
        (2..=5).for_each(|node| cluster.kill(NodeId(node)));
        cluster.check(&table).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_late_or_full_store_has_crowded_is_spread_once_it_is_well() {
    let (cluster, mut table) = on("aabbcdef").await;
    cluster.disks[&NodeId(7)].set_stalled(true);
    cluster.disks[&NodeId(8)].set_full(true);
    cluster.load(0..200, &mut table).await;
    cluster.disks[&NodeId(7)].set_stalled(false);
    cluster.settle(60).await;
    let half_spread = revisions(&cluster);
    cluster.settle(60).await;
    assert_eq!((crowding(&cluster), revisions(&cluster)), (2, half_spread));
    cluster.disks[&NodeId(8)].set_full(false);
    cluster.settle(12).await;
    assert_eq!(crowding(&cluster), 1);
    cluster.check(&table).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn tablets_that_share_a_segment_spread_it_alike() {
    let config = Config { segment_bytes: 1 << 20, tidy_after: 1000 * SECOND, ..Config::tiny() };
    let (cluster, mut table) = (Cluster::start(9, config).await, Table::new());
    arrange(&cluster, "aabbccdd");
    cluster.load(0..1600, &mut table).await;
    (1..16).for_each(|nth| cluster.split_last(100 * nth));
    arrange(&cluster, "aabbcdef");
    cluster.settle(12).await;
    let mut files = 0;
    for disk in cluster.disks.values() {
        files += disk.list("segments").await.unwrap().len();
    }
    assert_eq!((crowding(&cluster), files), (1, 6));
    cluster.check(&table).await.unwrap();
}
