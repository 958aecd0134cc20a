//! Tablets leave a failed owner quickly, and a healthy one never.

use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Command, Control, NodeState};
use tokio::time::sleep;

use crate::cluster::{Cluster, ids, ms};

fn served_without(node: u16) -> impl Fn(&ClusterMap) -> bool {
    move |map| map.tablets().all(|tablet| tablet.is_open() && tablet.owner.node != NodeId(node))
}

/// A cluster in which every node owns tablets, and the leader or some node that is not a voter.
async fn victim(seed: u64, leader: bool) -> (Cluster, u16) {
    let cluster = Cluster::start_on(8, 8, seed).await;
    cluster.create_tables(2..=16).await;
    sleep(ms(3000 + seed * 23)).await;
    let node = if leader { cluster.leader().await } else { 7 };
    assert!(!served_without(node)(&cluster.map()));
    (cluster, node)
}

#[tokio::test(start_paused = true)]
async fn a_killed_owner_is_replaced_at_once_and_so_is_a_killed_leader() {
    for (seed, (leader, limit)) in (1..).zip([(false, 50), (true, 350)].repeat(6)) {
        let (mut cluster, node) = victim(seed, leader).await;
        cluster.kill(node);
        let took = cluster.until("takeover", served_without(node)).await;
        assert!(took < ms(limit), "{took:?} with seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_is_paused_or_cut_off_either_way_is_replaced_and_comes_back() {
    for seed in 0..18 {
        let (cluster, node) = victim(seed, seed % 2 == 0).await;
        let (victim, others) = (NodeId(node), (1..=8).map(NodeId).filter(|other| other.0 != node));
        match seed % 3 {
            0 => cluster.network.pause(victim),
            1 => others.for_each(|other| cluster.network.block(victim, other)),
            _ => others.for_each(|other| cluster.network.block(other, victim)),
        }
        let took = cluster.until("takeover", served_without(node)).await;
        assert!(took < ms(800), "{took:?} with seed {seed}");

        sleep(ms(8000)).await;
        let down = |map: &ClusterMap| map.nodes.values().filter(|node| node.state != NodeState::Up).count();
        assert_eq!(down(&cluster.map()), 1);
        cluster.network.resume(victim);
        cluster.network.heal();
        cluster
            .until("return", |map| (down(map) <= 1).then(|| down(map) == 0).expect("only it is down"))
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_stops_going_through_one_that_is_down() {
    let (cluster, leader) = victim(1, true).await;
    let (relay, plane) = (leader % 5 + 1, cluster.plane(7));
    let others: Vec<_> = (1..=5).filter(|node| *node != relay).collect();
    cluster.network.partition(&ids(&[7]), &ids(&others));
    while plane.refresh().await.is_err() {}
    cluster.network.heal();
    sleep(ms(5000)).await;

    cluster.network.pause(NodeId(relay));
    let asker = plane.clone();
    let under_way = tokio::spawn(async move { asker.refresh().await });
    cluster.until("a verdict", |_| plane.map().nodes[&NodeId(relay)].state == NodeState::Down).await;
    tokio::time::timeout(ms(100), under_way).await.unwrap().unwrap().unwrap();
    tokio::time::timeout(ms(100), plane.refresh()).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_late_request_to_create_a_table_does_not_bring_it_back() {
    let (mut cluster, leader) = victim(1, true).await;
    let (plane, table) = (cluster.plane(7), lg_types::TableId(99));
    let create = Command::CreateTable { table, seen: plane.map().version };
    plane.propose(create.clone()).await.unwrap();
    assert!(plane.map().tables.contains_key(&table));
    plane.propose(Command::DropTable { table }).await.unwrap();
    plane.propose(create.clone()).await.unwrap();
    cluster.kill(leader);
    plane.propose(create).await.unwrap();
    assert!(!plane.map().tables.contains_key(&table));
}

#[tokio::test(start_paused = true)]
async fn short_stalls_and_broken_connections_cause_no_takeover() {
    let (cluster, _) = victim(1, false).await;
    let before = cluster.map();
    for round in 0..200 {
        let node = NodeId(round % 8 + 1);
        cluster.network.break_connection(node, NodeId(round / 8 % 8 + 1));
        cluster.network.pause(node);
        sleep(ms(450)).await;
        cluster.network.resume(node);
        sleep(ms(300 + u64::from(round))).await;
    }
    assert_eq!(cluster.map().nodes, before.nodes);
    assert_eq!(cluster.map().tables, before.tables);
}

#[tokio::test(start_paused = true)]
async fn after_three_false_alarms_stalls_are_borne_for_a_while() {
    let cluster = Cluster::start(12).await;
    sleep(ms(3000)).await;
    let is_convicted = async |node: u16, stall: u64| {
        cluster.network.pause(NodeId(node));
        sleep(ms(stall)).await;
        let state = cluster.state(node);
        cluster.network.resume(NodeId(node));
        sleep(ms(3000)).await;
        state == NodeState::Down
    };
    for node in 7..=9 {
        assert!(is_convicted(node, 1000).await);
    }
    assert!(!is_convicted(10, 2000).await);
    assert!(is_convicted(11, 5000).await);
    sleep(ms(60_000)).await;
    assert!(is_convicted(10, 1000).await);
}

#[tokio::test(start_paused = true)]
async fn a_node_cut_off_from_the_leader_alone_goes_through_others() {
    let (cluster, leader) = victim(1, true).await;
    cluster.network.partition(&ids(&[leader]), &ids(&[7]));
    sleep(ms(5000)).await;
    let table = lg_types::TableId(99);
    cluster.plane(7).propose(Command::CreateTable { table, seen: u64::MAX }).await.unwrap();
    assert!(cluster.plane(7).map().tables.contains_key(&table));
    assert_eq!(cluster.state(7), NodeState::Up);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_only_the_leader_reaches_keeps_its_tablets_and_so_does_a_leader_that_few_reach() {
    for is_leader in [false, true] {
        let (cluster, leader) = victim(1, true).await;
        let others = (1..=8).filter(|node| ![leader, 6].contains(node)).collect();
        let (node, from) = if is_leader { (leader, vec![6, 7, 8]) } else { (6, others) };
        let before = cluster.map();
        cluster.network.partition(&ids(&[node]), &ids(&from));
        sleep(ms(40_000)).await;
        assert_eq!(cluster.map().version, before.version);
        assert_eq!(cluster.plane(node).health().await.unwrap().problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn owners_that_all_stall_alike_keep_their_tablets() {
    let (cluster, _) = victim(1, false).await;
    let before = cluster.map();
    before.tablets().for_each(|tablet| cluster.reports.lock().entry(tablet.id).or_default().stalled = true);
    sleep(ms(10_000)).await;
    assert_eq!(cluster.map().tables, before.tables);
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_its_owner_reports_stalled_goes_to_another() {
    let (cluster, _) = victim(1, false).await;
    let tablet = cluster.map().tablets().next().unwrap().clone();
    cluster.reports.lock().entry(tablet.id).or_default().stalled = true;
    let moved = |map: &ClusterMap| map.tablets().next().unwrap().owner != tablet.owner;
    assert!(cluster.until("eviction", moved).await < ms(2000));
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_hangs_gives_way() {
    let (mut cluster, leader) = victim(1, true).await;
    cluster.disks[&leader].set_stalled(true);
    cluster.kill(7);
    assert!(cluster.until("takeover", served_without(7)).await < ms(2000));
}

#[tokio::test(start_paused = true)]
async fn losing_a_machine_of_twenty_nodes_moves_only_their_tablets() {
    let mut cluster = Cluster::start_on(200, 10, 1).await;
    cluster.create_tables(2..=400).await;
    sleep(ms(5000)).await;
    let before = cluster.map();
    for tablet in before.tablets() {
        let machines: std::collections::BTreeSet<_> =
            tablet.group.iter().map(|n| &before.nodes[n].machine).collect();
        assert_eq!(machines.len(), 8);
    }
    (1..=200).step_by(10).for_each(|node| cluster.kill(node));
    assert!(cluster.settle().await < ms(500));
    for (old, new) in before.tablets().zip(cluster.map().tablets()) {
        assert_eq!(old.epoch == new.epoch, old.owner.node.0 % 10 != 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stays_away_is_removed_unless_many_are() {
    let mut cluster = Cluster::start(14).await;
    (11..=14).for_each(|node| cluster.kill(node));
    sleep(ms(200_000)).await;
    assert_eq!(cluster.state(14), NodeState::Down);
    for node in 11..=13 {
        cluster.boot(node).await;
    }
    cluster.until("removal", |map| map.nodes[&NodeId(14)].state == NodeState::Removed).await;
    cluster.boot(14).await;
    sleep(ms(5000)).await;
    assert_eq!(cluster.state(14), NodeState::Removed);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_cut_off_returns_even_if_all_that_it_watched_are_gone() {
    let mut cluster = Cluster::start(14).await;
    cluster.network.partition(&ids(&[10]), &ids(&[1, 2, 3, 4, 5, 6, 7, 8, 9, 11, 12, 13, 14]));
    sleep(ms(15_000)).await;
    assert_eq!(cluster.state(10), NodeState::Down);
    (7..=9).for_each(|node| cluster.kill(node));
    sleep(ms(5000)).await;
    cluster.network.heal();
    cluster.settle().await;
}

#[tokio::test(start_paused = true)]
async fn slow_disks_neither_unseat_a_leader_nor_prevent_an_election() {
    let (mut cluster, victim) = victim(1, true).await;
    cluster.disks.values().for_each(|disk| disk.set_sync_time(ms(600)));
    let leader = cluster.plane(7).leader();
    for table in 100..200 {
        cluster
            .plane(7)
            .propose(Command::CreateTable { table: lg_types::TableId(table), seen: u64::MAX })
            .await
            .unwrap();
        assert_eq!(cluster.plane(7).leader(), leader);
    }
    cluster.kill(victim);
    assert!(cluster.until("takeover", served_without(victim)).await < ms(8000));
}

#[tokio::test(start_paused = true)]
async fn control_works_over_round_trips_of_300_ms() {
    let (mut cluster, leader) = victim(1, true).await;
    cluster.network.set_delay(ms(145), ms(155));
    sleep(ms(5000)).await;
    cluster.create_tables(100..110).await;
    cluster.kill(leader);
    cluster.until("takeover", served_without(leader)).await;
    assert_eq!(cluster.map().nodes.values().filter(|node| node.state == NodeState::Up).count(), 7);
}
