//! Where groups and voters lie once nodes name their zones, and what `status` says of it.

use std::collections::BTreeMap;

use lg_control::Exit;
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Control};
use tokio::time::{advance, sleep};

use crate::cluster::{Cluster, ms};

/// How many of `nodes` each zone has, fewest first.
fn shares(map: &ClusterMap, nodes: impl IntoIterator<Item = NodeId>) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    nodes.into_iter().for_each(|node| *counts.entry(map.zone(node)).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort();
    counts
}

fn lies(map: &ClusterMap, logs: &[usize], voters: &[usize]) -> bool {
    map.tablets().all(|tablet| shares(map, tablet.log_stores()) == logs)
        && shares(map, map.voters.clone()) == voters
}

async fn notes(cluster: &Cluster) -> String {
    cluster.plane(cluster.nodes()[0]).health().await.unwrap().notes.join("; ")
}

async fn healthy(cluster: &Cluster) {
    cluster.settle().await;
    for _ in 0..1000 {
        if cluster.plane(1).health().await.is_ok_and(|health| health.problems.is_empty()) {
            return;
        }
        sleep(ms(20)).await;
    }
    panic!("the cluster is not healthy");
}

async fn start_in(zones: &'static str) -> Cluster {
    let mut cluster = Cluster::start(zones.len() as u16).await;
    cluster.create_tables(100..=120).await;
    cluster.restart_all(|cluster| cluster.zones = zones).await;
    healthy(&cluster).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn zones_count_once_every_node_has_one() {
    let mut cluster = Cluster::start(12).await;
    cluster.create_tables(100..=120).await;
    cluster.zones = "aaaaabbbbccc";
    for node in 1..=12 {
        cluster.kill(node);
        cluster.boot(node).await;
        healthy(&cluster).await;
        assert_eq!(notes(&cluster).await.contains("12 have one too"), node < 12);
    }
    assert!(lies(&cluster.map(), &[3, 3, 3], &[1, 2, 2]));
    cluster.boot(13).await;
    assert!(matches!(cluster.exit_of(13).await, Exit::Failed(why) if why.contains("--zone")));
}

#[tokio::test(start_paused = true)]
async fn a_cluster_is_healthy_only_once_it_has_spread_into_a_zone_that_returned() {
    let mut cluster = start_in("aaaabbbbcccc").await;
    (1..=4).for_each(|node| cluster.kill(node));
    cluster.until("two zones", |map| lies(map, &[4, 4], &[2, 3])).await;
    assert!(notes(&cluster).await.contains("could lose data: some logs"));
    for node in 1..=4 {
        cluster.boot(node).await;
    }
    healthy(&cluster).await;
    assert!(lies(&cluster.map(), &[3, 3, 3], &[1, 2, 2]));
}

#[tokio::test(start_paused = true)]
async fn status_says_what_a_zone_would_cost() {
    for (zones, cost) in [
        ("aaabbbccc", "every row stays readable and writable"),
        ("aaaabbbbc", "could lose data"),
        ("aabbcc", "no data, but stop tablets: 4 nodes"),
        ("aaaabbbbcc", "no data, but end open transactions"),
    ] {
        let notes = notes(&start_in(zones).await).await;
        assert!(notes.contains(cost), "{zones}: {notes}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_zone_that_was_away_for_a_moment_does_not_slow_the_next_verdict() {
    let cluster = start_in("aaabbbccc").await;
    for zone in [7..=9, 4..=6] {
        for (inside, outside) in zone.clone().flat_map(|inside| (1..=9).map(move |other| (inside, other))) {
            if !zone.contains(&outside) {
                cluster.network.block(NodeId(inside), NodeId(outside));
                cluster.network.block(NodeId(outside), NodeId(inside));
            }
        }
        let is_down = |map: &ClusterMap| zone.clone().all(|node| !map.state(NodeId(node)).is_live());
        assert!(cluster.until("the verdicts", is_down).await < ms(1200));
        cluster.network.heal();
        healthy(&cluster).await;
        sleep(ms(3000)).await;
    }
}

/// Three zones of eight, whose nodes have all earned the longest allowance. Returns the leader's zone first.
async fn start_on_starved_hosts() -> (Cluster, [Vec<NodeId>; 3]) {
    let cluster = start_in("abcabcabcabcabcabcabcabc").await;
    let leader = cluster.leader().await;
    sleep(ms(3000)).await;
    for stall in [300, 300, 600, 600, 2000] {
        advance(ms(stall)).await;
        sleep(ms(1000)).await;
    }
    assert!(cluster.map().nodes.values().all(|node| node.state.is_live()));
    assert_eq!(cluster.leader().await, leader);
    (
        cluster,
        [0, 1, 2].map(|zone| (1..=24).filter(|node| node % 3 == (leader + zone) % 3).map(NodeId).collect()),
    )
}

fn down(map: &ClusterMap) -> Vec<NodeId> {
    map.nodes.values().filter(|node| !node.state.is_live()).map(|node| node.id).collect()
}

#[tokio::test(start_paused = true)]
async fn starved_hosts_hardly_delay_the_verdict_on_a_zone() {
    for (zone, is_paused) in [(0, true), (0, false), (1, true), (1, false)] {
        let (cluster, zones) = start_on_starved_hosts().await;
        let others = [&zones[1 - zone][..], &zones[2]].concat();
        match is_paused {
            true => zones[zone].iter().for_each(|node| cluster.network.pause(*node)),
            false => cluster.network.partition(&zones[zone], &others),
        }
        let took = cluster.until("the verdicts", |map| down(map) == zones[zone]).await;
        assert!(took < ms(1200), "{took:?} for zone {zone}");
    }
}

#[tokio::test(start_paused = true)]
async fn starved_nodes_keep_their_allowance_while_one_of_their_zone_answers() {
    for zone in [0, 1] {
        let (cluster, zones) = start_on_starved_hosts().await;
        let (before, silent) = (cluster.map(), &zones[zone][..7]);
        silent.iter().for_each(|node| cluster.network.pause(*node));
        sleep(ms(3000)).await;
        assert_eq!(cluster.map().nodes, before.nodes);
    }
}

#[tokio::test(start_paused = true)]
async fn a_zone_is_not_lost_because_the_leader_is_cut_off_from_it_or_from_all() {
    for far_zones in [1..2, 1..3] {
        let (cluster, zones) = start_on_starved_hosts().await;
        let (leader, before) = (NodeId(cluster.leader().await), cluster.map());
        cluster.network.partition(&[leader], &zones[far_zones].concat());
        sleep(ms(1500)).await;
        cluster.network.heal();
        sleep(ms(3000)).await;
        assert_eq!(cluster.map().version, before.version);
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowded_segment_withdraws_the_promise() {
    let cluster = start_in("aaabbbccc").await;
    let tablet = cluster.map().tablets().next().unwrap().id;
    cluster.reports.lock().entry(tablet).or_default().zone_crowding = 3;
    sleep(ms(3000)).await;
    assert!(notes(&cluster).await.contains("could lose data: 3 shards of one segment"));
    let problems = cluster.plane(1).health().await.unwrap().problems;
    assert_eq!(problems, ["some segments have yet to be spread over the zones"]);
}

#[tokio::test(start_paused = true)]
async fn slow_nodes_keep_the_places_that_only_their_zone_can_fill() {
    let cluster = start_in("aaaaabbbbbcc").await;
    for node in [11, 12] {
        cluster.disks[&node].set_least_sync_time(ms(200));
        cluster.until("a verdict", |map| map.state(NodeId(node)).is_set_aside()).await;
    }
    sleep(ms(30_000)).await;
    assert!(lies(&cluster.map(), &[2, 3, 3], &[1, 2, 2]));
}

#[tokio::test(start_paused = true)]
async fn a_zone_gets_its_vote_back_once_its_disks_have_room_and_not_before() {
    let cluster = start_in("aaabbbcc").await;
    [7, 8].iter().for_each(|node| cluster.disks[node].set_full(true));
    sleep(ms(60_000)).await;
    for _ in 0..60 {
        assert_eq!(shares(&cluster.map(), cluster.map().voters.clone()), [2, 3]);
        sleep(ms(1000)).await;
    }
    cluster.disks[&8].set_full(false);
    assert!(cluster.until("its vote", |map| map.voters.contains(&NodeId(8))).await < ms(15_000));
}

#[tokio::test(start_paused = true)]
async fn a_cluster_is_healthy_only_once_it_has_spread_to_a_machine_that_returned() {
    let mut cluster = Cluster::start_on(12, 3, 1).await;
    cluster.create_tables(100..=120).await;
    let most = |nodes: Vec<NodeId>| {
        (0..3).map(|machine| nodes.iter().filter(|node| node.0 % 3 == machine).count()).max()
    };
    let lies = |map: &ClusterMap, stores, voters| {
        map.tablets().all(|tablet| most(tablet.log_stores().collect()) == Some(stores))
            && most(map.voters.clone()) == Some(voters)
    };
    [2, 5, 8, 11].into_iter().for_each(|node| cluster.kill(node));
    cluster.until("two machines", |map| lies(map, 4, 3)).await;
    healthy(&cluster).await;
    for node in [2, 5, 8, 11] {
        cluster.boot(node).await;
    }
    healthy(&cluster).await;
    assert!(lies(&cluster.map(), 3, 2));
}

#[tokio::test(start_paused = true)]
async fn a_crowded_segment_is_a_problem_only_if_the_machines_allow_for_better() {
    for (machines, crowding, is_problem) in
        [(1, 6, false), (2, 4, false), (3, 2, false), (3, 3, true), (5, 2, false), (8, 2, true)]
    {
        let cluster = Cluster::start_on(9, machines, 1).await;
        healthy(&cluster).await;
        let tablet = cluster.map().tablets().next().unwrap().id;
        cluster.reports.lock().entry(tablet).or_default().crowding = crowding;
        sleep(ms(3000)).await;
        let problem = is_problem.then_some("some segments have yet to be spread over the machines");
        assert_eq!(
            cluster.plane(1).health().await.unwrap().problems,
            problem.as_slice(),
            "{machines} machines"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_restarts_without_its_zone_does_not_turn_zones_off() {
    let mut cluster = start_in("aaabbbccc").await;
    cluster.zones = "";
    cluster.kill(9);
    cluster.boot(9).await;
    cluster.entered(9).await;
    assert_eq!(cluster.map().zone(NodeId(9)), Some("c"));
    cluster.kill(9);
    cluster.machines = 2;
    cluster.boot(9).await;
    assert!(matches!(cluster.exit_of(9).await, Exit::Failed(why) if why.contains("--zone")));
}
