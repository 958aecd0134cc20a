//! Nothing that an earlier run saw or drew is forgotten by a later one.

use std::sync::atomic::Ordering::Relaxed;

use lg_shard::Disk;
use lg_shard::disk::Image;
use lg_types::cluster::{Command, Control, LogRef, NodeState, TabletInfo};
use lg_types::{Key, NodeId, TableId};
use tokio::time::sleep;

use crate::cluster::{Cluster, ids, ms};

const TABLE: TableId = TableId(7);

async fn replace_voters(cluster: &mut Cluster, nodes: &[u16]) {
    nodes.iter().for_each(|node| cluster.kill(*node));
    cluster.until("new voters", |map| map.voters.iter().all(|voter| !nodes.contains(&voter.0))).await;
}

/// The table is made after the voters' disks were copied. All nodes are then stopped, and those copies put back.
async fn roll_back_the_voters() -> Cluster {
    let mut cluster = Cluster::start(8).await;
    sleep(ms(1000)).await;
    let images: Vec<Image> = (1..=5).map(|node| cluster.disks[&node].image()).collect();
    cluster.create_tables(TABLE.0..=TABLE.0).await;
    sleep(ms(1000)).await;
    (1..=8).for_each(|node| cluster.kill(node));
    (1..).zip(images).for_each(|(node, image)| cluster.disks[&node].restore(image));
    cluster
}

#[tokio::test(start_paused = true)]
async fn former_voters_do_not_revive_the_map_of_their_time() {
    let mut cluster = Cluster::start(8).await;
    let early = cluster.disks[&3].read("control/journal", 0, usize::MAX).await.unwrap();
    replace_voters(&mut cluster, &[1, 2]).await;
    replace_voters(&mut cluster, &[3]).await;
    cluster.disks[&3].replace("control/journal", early).await.unwrap();
    for node in 1..=3 {
        cluster.boot(node).await;
    }
    cluster.create_tables(TABLE.0..=TABLE.0).await;
    sleep(ms(1000)).await;
    assert_eq!(cluster.map().voters, ids(&[4, 5, 6, 7, 8]));

    (1..=8).for_each(|node| cluster.kill(node));
    cluster.wipe(4);
    cluster.wipe(5);
    for node in 1..=8 {
        cluster.boot(node).await;
        sleep(ms(3000)).await;
        assert!(cluster.map().version == 0 || cluster.map().tables.contains_key(&TABLE), "after node {node}");
    }
    cluster.settle().await;
    assert!(cluster.map().tables.contains_key(&TABLE));
}

#[tokio::test(start_paused = true)]
async fn voters_with_old_disks_wait_for_an_operator_and_then_go_on_from_the_latest_copy() {
    let mut cluster = roll_back_the_voters().await;
    for node in (1..=8).rev() {
        cluster.boot(node).await;
    }
    sleep(ms(20_000)).await;
    assert_eq!(cluster.map().version, 0);
    assert_eq!(cluster.plane(8).lost_voters().await, ids(&[1, 2, 3, 4, 5]));
    cluster.plane(8).resume_without_lost_voters().await;
    cluster.settle().await;
    assert!(cluster.map().tables.contains_key(&TABLE));
    cluster.restart_all(|_| ()).await;
    cluster.settle().await;
}

#[tokio::test(start_paused = true)]
async fn control_goes_on_from_a_copy_once_every_voter_has_lost_its_log() {
    for is_cold in [false, true] {
        let mut cluster = Cluster::start(12).await;
        // Terms rise, and node 6 has the only copy among the seeds.
        for _ in 0..3 {
            cluster.restart_all(|_| ()).await;
            cluster.settle().await;
        }
        for table in [TABLE.0, TABLE.0 + 1] {
            cluster.create_tables(table..=table).await;
            sleep(ms(1000)).await;
            assert_eq!(cluster.map().voters, ids(&[1, 2, 3, 4, 5]));
            let (early, stopped) = (cluster.disks[&2].image(), 1..=if is_cold { 12 } else { 5 });
            stopped.clone().for_each(|node| cluster.kill(node));
            (1..=5).for_each(|node| cluster.wipe(node));
            for node in stopped {
                cluster.boot(node).await;
            }
            sleep(ms(20_000)).await;
            assert_eq!(cluster.plane(1).map().version, 0);
            assert_eq!(cluster.plane(12).lost_voters().await, ids(&[1, 2, 3, 4, 5]));
            cluster.plane(12).resume_without_lost_voters().await;
            cluster.entered(1).await;
            cluster.settle().await;
            assert!(cluster.plane(1).map().tables.contains_key(&TableId(table)));

            // A log of before the loss turns up after all.
            cluster.kill(2);
            cluster.disks[&2].restore(early);
            cluster.boot(2).await;
            sleep(ms(3000)).await;
            cluster.restart_all(|_| ()).await;
            cluster.settle().await;
            assert!(cluster.plane(2).map().tables.contains_key(&TableId(table)));
        }
    }
}

/// The power fails the moment that a tablet has opened its log. Returns that log, once `old` have their earlier disks back.
async fn open_and_roll_back(cluster: &mut Cluster, old: impl Iterator<Item = u16>) -> LogRef {
    sleep(ms(1000)).await;
    let images: Vec<_> = old.map(|node| (node, cluster.disks[&node].image())).collect();
    cluster.owners_are_stuck.store(true, Relaxed);
    cluster.plane(1).propose(Command::CreateTable { table: TABLE, seen: u64::MAX }).await.unwrap();
    // Every node has just saved the map, and would not again for a while.
    sleep(ms(50)).await;
    let map = cluster.map();
    let TabletInfo { id: tablet, epoch, .. } = **map.tablet_at(TABLE, &Key::default()).unwrap();
    let members = map.nodes.values().rev().take(8).map(|node| node.member()).collect();
    let log = LogRef { epoch, members, ..LogRef::default() };
    cluster.plane(1).propose(Command::Open { table: TABLE, tablet, log: log.clone() }).await.unwrap();
    cluster.nodes().into_iter().for_each(|node| cluster.kill(node));
    images.into_iter().for_each(|(node, image)| cluster.disks[&node].restore(image));
    log
}

async fn expect_to_go_on_from(cluster: &Cluster, log: LogRef) {
    cluster.until("a map", |map| map.version > 0).await;
    let tablet = cluster.map().tablet_at(TABLE, &Key::default()).cloned().expect("the table");
    assert!(tablet.epoch.0 > log.epoch.0 + 1000, "the lost history may have used epoch {}", tablet.epoch);
    assert_eq!(tablet.log, Some(log));
    cluster.owners_are_stuck.store(false, Relaxed);
    cluster.settle().await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_has_opened_is_found_although_no_voter_or_seed_knows_of_it() {
    let mut cluster = Cluster::start(14).await;
    let log = open_and_roll_back(&mut cluster, 1..=6).await;
    for node in 1..=14 {
        cluster.boot(node).await;
    }
    sleep(ms(20_000)).await;
    assert_eq!(cluster.map().version, 0);
    assert_eq!(cluster.plane(1).lost_voters().await, ids(&[1, 2, 3, 4, 5]));
    cluster.plane(1).resume_without_lost_voters().await;
    expect_to_go_on_from(&cluster, log).await;
}

#[tokio::test(start_paused = true)]
async fn no_map_is_given_up_while_the_nodes_that_may_have_a_later_one_are_away() {
    let mut cluster = Cluster::start(14).await;
    let log = open_and_roll_back(&mut cluster, 1..=6).await;
    (1..=3).for_each(|node| cluster.wipe(node));
    for node in 1..=6 {
        cluster.boot(node).await;
    }
    sleep(ms(20_000)).await;
    let refusal = format!("{:?}", cluster.plane(1).has_sure_copy().await);
    assert!(refusal.contains("nodes 7, 8, 9, 10, 11, 12, 13, 14 are away"), "{refusal}");
    cluster.plane(1).resume_without_lost_voters().await;
    sleep(ms(20_000)).await;
    assert_eq!(cluster.map().version, 0);
    for node in 7..=14 {
        cluster.boot(node).await;
    }
    expect_to_go_on_from(&cluster, log).await;
}

#[tokio::test(start_paused = true)]
async fn copies_that_had_no_room_for_a_map_are_not_taken_for_the_latest() {
    for has_room_again in [false, true] {
        let mut cluster = Cluster::start(8).await;
        sleep(ms(1000)).await;
        (6..=8).for_each(|node| cluster.disks[&node].set_full(true));
        cluster.create_tables(TABLE.0..=TABLE.0).await;
        (6..=8).for_each(|node| cluster.disks[&node].set_full(!has_room_again));
        sleep(ms(3000)).await;
        (1..=8).for_each(|node| cluster.kill(node));
        (1..=5).for_each(|node| cluster.wipe(node));
        (6..=8).for_each(|node| cluster.disks[&node].set_full(false));
        for node in 1..=8 {
            cluster.boot(node).await;
        }
        sleep(ms(5000)).await;
        assert_eq!(cluster.plane(1).has_sure_copy().await, Ok(has_room_again));
        cluster.plane(1).resume_without_lost_voters().await;
        cluster.settle().await;
        assert_eq!(cluster.map().tables.contains_key(&TABLE), has_room_again);
    }
}

#[tokio::test(start_paused = true)]
async fn old_logs_do_not_keep_control_from_a_copy_with_other_voters() {
    for (is_cold, keeps_one) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::start(11).await;
        sleep(ms(1000)).await;
        let early = cluster.disks[&5].image();
        replace_voters(&mut cluster, &[1, 2]).await;
        replace_voters(&mut cluster, &[3, 4]).await;
        cluster.boot(1).await;
        cluster.create_tables(TABLE.0..=TABLE.0).await;
        sleep(ms(1000)).await;
        let voters = Vec::from_iter(cluster.map().voters.iter().map(|voter| voter.0));
        assert!(voters.contains(&5) && !voters.contains(&1));

        let stopped = if is_cold { cluster.nodes() } else { voters.clone() };
        stopped.iter().for_each(|node| cluster.kill(*node));
        cluster.disks[&5].restore(early);
        voters.iter().filter(|node| !keeps_one || **node != 5).for_each(|node| cluster.wipe(*node));
        for node in stopped {
            cluster.boot(node).await;
        }
        sleep(ms(20_000)).await;
        assert_eq!(cluster.plane(1).lost_voters().await, ids(&voters));
        cluster.plane(1).resume_without_lost_voters().await;
        cluster.entered(5).await;
        cluster.settle().await;
        assert!(cluster.plane(5).map().tables.contains_key(&TABLE));
        cluster.restart_all(|_| ()).await;
        cluster.settle().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_comes_late_takes_no_map_that_has_lost_what_it_saw() {
    let mut cluster = roll_back_the_voters().await;
    for node in 1..=5 {
        cluster.boot(node).await;
    }
    // The versions pass the lost ones.
    for round in 0..20 {
        cluster.until("a leader", |map| map.version > 0).await;
        let _ = cluster.plane(1).drain(NodeId(8), round % 2 == 0).await;
    }
    for node in 6..=8 {
        cluster.boot(node).await;
    }
    sleep(ms(20_000)).await;
    for plane in (6..=8).map(|node| cluster.plane(node)) {
        assert_eq!(plane.map().version, 0);
        assert!(plane.obstacle().contains("an older map than this node has seen"), "{}", plane.obstacle());
    }
    assert_eq!(cluster.state(8), NodeState::Down);

    (1..=8).for_each(|node| cluster.kill(node));
    for node in (1..=8).rev() {
        cluster.boot(node).await;
    }
    sleep(ms(20_000)).await;
    assert_eq!(cluster.map().version, 0);
    cluster.plane(1).resume_without_lost_voters().await;
    cluster.settle().await;
}

/// A takeover makes an owner's clock leap, and its gateways hear of that before their neighbours do.
#[tokio::test(start_paused = true)]
async fn a_new_run_draws_no_id_that_a_live_node_has_heard_from_the_last() {
    for owner in 1..=11 {
        let mut cluster = Cluster::start(12).await;
        sleep(ms(10_500)).await;
        let drawn = cluster.hosts[&12].clock.now().plus(ms(3900));
        cluster.hosts[&owner].clock.observe(drawn);
        cluster.kill(12);
        cluster.boot(12).await;
        cluster.entered(12).await;
        assert!(cluster.hosts[&12].clock.now() > drawn, "node {owner} has heard a higher id");
    }
}
