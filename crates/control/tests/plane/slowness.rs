//! Nodes whose disks are far slower than their peers'. The simulator's ordeal also slows their processors.

use lg_control::AdminError;
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Control, NodeState};
use tokio::time::sleep;

use crate::cluster::{Cluster, ms};

fn set_aside(map: &ClusterMap) -> Vec<u16> {
    map.nodes.values().filter(|node| node.state.is_set_aside()).map(|node| node.id.0).collect()
}

#[tokio::test(start_paused = true)]
async fn an_idle_leader_whose_disk_hangs_is_named_and_leaves_its_tablets_groups_and_vote() {
    let cluster = Cluster::start(12).await;
    cluster.create_tables(100..124).await;
    let hung = NodeId(cluster.leader().await);
    cluster.disks[&hung.0].set_stalled(true);
    let is_relieved = |map: &ClusterMap| {
        !map.voters.contains(&hung) && map.tablets().all(|tablet| tablet.owner.node != hung)
    };
    assert!(cluster.until("relief", is_relieved).await < ms(10_000));
    cluster.until("new groups", |map| map.tablets().all(|tablet| !tablet.names(hung))).await;
    let notes = cluster.plane(12).health().await.unwrap().notes;
    assert_eq!(notes, [format!("node {hung} is set aside, since its disk does not answer")]);
    cluster.disks[&hung.0].set_stalled(false);
    cluster.until("its return", |map| map.tablets().any(|tablet| tablet.owner.node == hung)).await;
}

#[tokio::test(start_paused = true)]
async fn nobody_is_set_aside_where_many_are_slow() {
    for slow in [4, 8] {
        let cluster = Cluster::start(8).await;
        let version = cluster.map().version;
        (1..=slow).for_each(|node| cluster.disks[&node].set_least_sync_time(ms(100 + 30 * u64::from(node))));
        sleep(ms(60_000)).await;
        (1..=slow).for_each(|node| cluster.disks[&node].set_least_sync_time(ms(0)));
        sleep(ms(60_000)).await;
        assert_eq!(cluster.map().version, version);
    }
}

#[tokio::test(start_paused = true)]
async fn only_two_of_eight_are_set_aside_and_they_stay_spares() {
    let cluster = Cluster::start(8).await;
    for node in [8, 7, 6] {
        cluster.disks[&node].set_least_sync_time(ms(200));
        sleep(ms(15_000)).await;
    }
    assert_eq!(set_aside(&cluster.map()), [7, 8]);
    assert!(cluster.map().tablets().all(|tablet| tablet.group.len() == 8));
}

#[tokio::test(start_paused = true)]
async fn each_relapse_makes_a_node_wait_longer() {
    let cluster = Cluster::start(8).await;
    for probation in [15, 60, 240] {
        cluster.disks[&8].set_least_sync_time(ms(200));
        cluster.until("a verdict", |map| map.state(NodeId(8)) == NodeState::Slow).await;
        cluster.disks[&8].set_least_sync_time(ms(0));
        sleep(ms(1000 * probation)).await;
        assert_eq!(cluster.state(8), NodeState::Slow);
        sleep(ms(6000)).await;
        assert_eq!(cluster.state(8), NodeState::Up);
    }
}

#[tokio::test(start_paused = true)]
async fn a_drained_node_stands_in_for_a_stalled_one() {
    let cluster = Cluster::start(7).await;
    cluster.plane(1).drain(NodeId(7), true).await.unwrap();
    cluster.until("the drain", |map| map.tablets().all(|tablet| !tablet.names(NodeId(7)))).await;
    cluster.disks[&6].set_stalled(true);
    cluster.until("new groups", |map| map.tablets().all(|tablet| tablet.names(NodeId(7)))).await;
}

#[tokio::test(start_paused = true)]
async fn a_stalled_node_is_not_one_of_the_six_that_must_stay() {
    let cluster = Cluster::start(7).await;
    cluster.disks[&6].set_stalled(true);
    cluster.until("a verdict", |map| map.state(NodeId(6)) == NodeState::Stalled).await;
    sleep(ms(1000)).await;
    let outcome = cluster.plane(1).remove(NodeId(7)).await;
    assert!(matches!(outcome, Err(AdminError::Refused(why)) if why.contains("only 5 would be up")));
}

#[tokio::test(start_paused = true)]
async fn a_removal_waits_while_one_of_the_other_six_has_stalled() {
    let cluster = Cluster::start(7).await;
    cluster.put_segments_on(&[7]);
    cluster.plane(1).remove(NodeId(7)).await.unwrap();
    cluster.disks[&6].set_stalled(true);
    cluster.until("a verdict", |map| map.state(NodeId(6)) == NodeState::Stalled).await;
    let map = cluster.map();
    assert!(map.takes_shards(&map.nodes[&NodeId(7)]));
}

#[tokio::test(start_paused = true)]
async fn a_hung_disk_is_set_aside_however_many_others_are() {
    let cluster = Cluster::start(9).await;
    cluster.create_tables(100..118).await;
    for node in [9, 8, 7] {
        cluster.disks[&node].set_stalled(true);
        sleep(ms(15_000)).await;
    }
    assert_eq!(set_aside(&cluster.map()), [7, 8, 9]);
    assert!(cluster.map().tablets().all(|tablet| tablet.owner.node.0 < 7));
}
