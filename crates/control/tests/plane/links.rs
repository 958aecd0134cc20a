//! Nodes whose links are far weaker than their peers', and links that only look so.

use std::time::Duration;

use bytes::Bytes;
use lg_mux::{Call, Capacity, Lane};
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, Control, NodeState};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Cluster, ms};

const NODES: u16 = 9;
/// About a fifth of the packets that [`requests`] give each node.
const STARVED: Capacity = Capacity { packets: 120, bits: u64::MAX };

#[derive(Serialize, Deserialize)]
struct Request(Bytes);

impl Call for Request {
    const METHOD: u16 = 0x7f0;
    type Reply = ();
}

async fn start() -> Cluster {
    serve(Cluster::start(NODES).await).await
}

async fn serve(cluster: Cluster) -> Cluster {
    cluster.create_tables(100..127).await;
    cluster.nets.values().for_each(|net| net.serve::<Request>(|_, _, responder| responder.reply(&())));
    cluster
}

/// Each node has `clients`, which call the owners of random tablets, and wait for the answers.
fn traffic(cluster: &Cluster, clients: u64, lane: Lane, bytes: usize, every: Duration) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    for (node, client) in
        cluster.nodes().into_iter().flat_map(|node| (0..clients).map(move |client| (node, client)))
    {
        let (net, plane) = (cluster.nets[&node].clone(), cluster.plane(node));
        let mut rng = fastrand::Rng::with_seed(100 * client + u64::from(node));
        tasks.spawn(async move {
            let request = Request(vec![0; bytes].into());
            loop {
                let (map, next) = (plane.map(), Instant::now() + every.mul_f64(0.5 + rng.f64()));
                // A load balancer sends nobody to a node that is set aside.
                if !map.state(NodeId(node)).is_set_aside() {
                    let owner = map.tablets().nth(rng.usize(..27)).unwrap().owner.node;
                    let _ = net.call(owner, lane, &request).await;
                }
                sleep_until(next).await;
            }
        });
    }
    tasks
}

fn requests(cluster: &Cluster) -> JoinSet<()> {
    traffic(cluster, 3, Lane::Commit, 100, ms(8))
}

fn joins(cluster: &Cluster) -> JoinSet<()> {
    traffic(cluster, 4, Lane::Exchange, 200_000, ms(2))
}

fn cap_all(cluster: &Cluster, capacity: Capacity) {
    (1..=NODES).for_each(|node| cluster.network.set_capacity(NodeId(node), Some(capacity)));
}

fn space_zones(cluster: &Cluster, distance: impl Fn(u16, u16) -> u64) {
    for (from, to) in (1..=NODES).flat_map(|from| (1..=NODES).map(move |to| (from, to))) {
        let distance = if from % 3 == to % 3 { 0 } else { distance(from % 3, to % 3) };
        cluster.network.set_distance(NodeId(from), NodeId(to), ms(distance));
    }
}

/// Fails unless exactly `slow` are not up, at every moment.
async fn stays(cluster: &Cluster, slow: &[u16], seconds: u64) {
    for _ in 0..10 * seconds {
        let ill = cluster.nodes().into_iter().filter(|node| cluster.state(*node) != NodeState::Up);
        assert_eq!(Vec::from_iter(ill), slow);
        sleep(ms(100)).await;
    }
}

async fn starve(cluster: &Cluster, node: u16) {
    stays(cluster, &[], 3).await;
    cluster.network.set_capacity(NodeId(node), Some(STARVED));
    let is_relieved = |map: &ClusterMap| {
        map.state(NodeId(node)) == NodeState::Slow && map.tablets().all(|tablet| tablet.owner.node.0 != node)
    };
    let named = cluster.until("a verdict", |map| map.state(NodeId(node)) == NodeState::Slow).await;
    let took = named + cluster.until("relief", is_relieved).await;
    println!("node {node} was named after {named:?}, and relieved after {took:?}");
    assert!(took < ms(3000), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_starved_link_is_named_relieved_and_kept_aside_until_it_heals() {
    let cluster = start().await;
    let load = requests(&cluster);
    starve(&cluster, 8).await;
    let notes = cluster.plane(1).health().await.unwrap().notes;
    assert!(notes.iter().any(|note| note.starts_with("node 8 is far slower")), "{notes:?}");
    cluster.create_tables(200..218).await;
    stays(&cluster, &[8], 25).await;
    drop(load);
    stays(&cluster, &[8], 100).await;
    assert!(cluster.map().tablets().all(|tablet| tablet.owner.node.0 != 8));
    cluster.network.set_capacity(NodeId(8), None);
    let took = cluster.until("its return", |map| map.state(NodeId(8)) == NodeState::Up).await;
    assert!(took < ms(20_000), "{took:?}");
    let _load = requests(&cluster);
    stays(&cluster, &[], 10).await;
    assert!(cluster.map().tablets().any(|tablet| tablet.owner.node.0 == 8));
}

/// As on a machine whose host withholds a third of its time, if its cores carry its packets.
#[tokio::test(start_paused = true)]
async fn a_link_that_carries_two_thirds_of_its_traffic_is_set_aside() {
    let cluster = start().await;
    let _load = traffic(&cluster, 30, Lane::Commit, 100, ms(100));
    stays(&cluster, &[], 3).await;
    let sent = || cluster.network.sent(NodeId(8)).packets;
    let before = sent();
    stays(&cluster, &[], 1).await;
    let packets = (sent() - before) * 2 / 3;
    cluster.network.set_capacity(NodeId(8), Some(Capacity { packets, bits: u64::MAX }));
    let took = cluster.until("a verdict", |map| map.state(NodeId(8)) == NodeState::Slow).await;
    assert!(took < ms(3000), "{took:?}");
    stays(&cluster, &[8], 40).await;
}

#[tokio::test(start_paused = true)]
async fn a_link_that_is_short_of_bytes_stays_aside_until_it_heals() {
    for percent in [20, 65] {
        let cluster = start().await;
        let _load = traffic(&cluster, 30, Lane::Lease, 1000, ms(100));
        stays(&cluster, &[], 3).await;
        let before = cluster.network.sent(NodeId(8)).bytes;
        stays(&cluster, &[], 1).await;
        let bits = 8 * (cluster.network.sent(NodeId(8)).bytes - before);
        let cap = |percent| Some(Capacity { packets: u64::MAX, bits: bits * percent / 100 });
        cluster.network.set_capacity(NodeId(8), cap(percent));
        cluster.until("a verdict", |map| map.state(NodeId(8)) == NodeState::Slow).await;
        stays(&cluster, &[8], 30).await;
        cluster.network.set_capacity(NodeId(8), cap(110));
        assert!(cluster.until("its return", |map| map.state(NodeId(8)) == NodeState::Up).await < ms(20_000));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_starved_link_stays_aside_under_its_successor() {
    let cluster = start().await;
    let (leader, load) = (cluster.leader().await, requests(&cluster));
    starve(&cluster, leader).await;
    drop(load);
    stays(&cluster, &[leader], 60).await;
    assert!(!cluster.map().voters.contains(&NodeId(leader)));
}

#[tokio::test(start_paused = true)]
async fn a_starved_link_that_was_taken_for_dead_is_set_aside_again() {
    let cluster = start().await;
    let load = requests(&cluster);
    starve(&cluster, 8).await;
    drop(load);
    sleep(ms(5000)).await;
    cluster.network.pause(NodeId(8));
    cluster.until("a takeover", |map| map.state(NodeId(8)) == NodeState::Down).await;
    cluster.network.resume(NodeId(8));
    assert!(cluster.until("a verdict", |map| map.state(NodeId(8)) == NodeState::Slow).await < ms(3000));
    stays(&cluster, &[8], 30).await;
}

#[tokio::test(start_paused = true)]
async fn joins_that_fill_every_link_neither_cause_a_verdict_nor_hide_one() {
    let cluster = start().await;
    cap_all(&cluster, Capacity { packets: u64::MAX, bits: 20_000_000 });
    let _load = (requests(&cluster), joins(&cluster));
    stays(&cluster, &[], 10).await;
    starve(&cluster, 8).await;
    stays(&cluster, &[8], 5).await;
}

#[tokio::test(start_paused = true)]
async fn joins_on_the_thinnest_links_set_nobody_aside() {
    let cluster = start().await;
    let load = requests(&cluster);
    sleep(ms(2000)).await;
    drop(load);
    cap_all(&cluster, Capacity { packets: u64::MAX, bits: 1_000_000 });
    let _load = joins(&cluster);
    stays(&cluster, &[], 30).await;
}

#[tokio::test(start_paused = true)]
async fn a_zone_that_is_far_or_moves_further_is_not_slow() {
    let cluster = start().await;
    let _load = traffic(&cluster, 12, Lane::Commit, 100, ms(30));
    stays(&cluster, &[], 3).await;
    space_zones(&cluster, |from, to| if from * to == 0 { 60 } else { 2 });
    stays(&cluster, &[], 70).await;
}

#[tokio::test(start_paused = true)]
async fn a_starved_link_is_found_and_cleared_between_zones() {
    let cluster = start().await;
    space_zones(&cluster, |_, _| 10);
    sleep(ms(61_000)).await;
    let load = traffic(&cluster, 4, Lane::Commit, 100, ms(8));
    starve(&cluster, 8).await;
    drop(load);
    stays(&cluster, &[8], 40).await;
    cluster.network.set_capacity(NodeId(8), None);
    assert!(cluster.until("its return", |map| map.state(NodeId(8)) == NodeState::Up).await < ms(20_000));
}

#[tokio::test(start_paused = true)]
async fn links_that_all_starve_at_once_set_nobody_aside() {
    let cluster = start().await;
    let _load = traffic(&cluster, 6, Lane::Commit, 100, ms(16));
    sleep(ms(3000)).await;
    cap_all(&cluster, STARVED);
    stays(&cluster, &[], 60).await;
}

#[tokio::test(start_paused = true)]
async fn the_busiest_of_equal_links_is_not_slow() {
    let cluster = start().await;
    cap_all(&cluster, Capacity { packets: 1000, bits: u64::MAX });
    let mut load = requests(&cluster);
    for net in cluster.nets.values().filter(|net| net.id().0 != 8).flat_map(|net| vec![net.clone(); 12]) {
        load.spawn(async move {
            while net.call(NodeId(8), Lane::Commit, &Request(vec![0; 1000].into())).await.is_ok() {}
        });
    }
    stays(&cluster, &[], 20).await;
    let links = cluster.nets[&8].links().await;
    assert!(links.iter().all(|link| link.network_delay > ms(25)), "{links:?}");
}

#[tokio::test(start_paused = true)]
async fn a_zone_of_two_that_moves_further_is_not_slow() {
    let cluster = serve(Cluster::start(6).await).await;
    let _load = requests(&cluster);
    stays(&cluster, &[], 3).await;
    space_zones(&cluster, |from, to| if from * to == 0 { 40 } else { 2 });
    stays(&cluster, &[], 70).await;
}

/// Only one of seven may be set aside.
#[tokio::test(start_paused = true)]
async fn a_healed_link_makes_way_for_a_starved_one() {
    let cluster = serve(Cluster::start(7).await).await;
    let _load = requests(&cluster);
    starve(&cluster, 6).await;
    cluster.network.set_capacity(NodeId(4), Some(STARVED));
    stays(&cluster, &[6], 25).await;
    cluster.network.set_capacity(NodeId(6), None);
    let took = cluster.until("a verdict", |map| map.state(NodeId(4)) == NodeState::Slow).await;
    assert!(took < ms(25_000), "{took:?}");
    stays(&cluster, &[4], 25).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "left: [8]")] // A known issue.
async fn a_link_that_gets_longer_is_not_slow() {
    let cluster = start().await;
    let _load = requests(&cluster);
    sleep(ms(3000)).await;
    (1..=NODES).for_each(|peer| cluster.network.set_distance(NodeId(8), NodeId(peer), ms(40)));
    stays(&cluster, &[], 70).await;
}

#[tokio::test(start_paused = true)]
async fn an_equal_link_full_of_large_packets_is_not_slow() {
    let cluster = start().await;
    cap_all(&cluster, Capacity { packets: u64::MAX, bits: 2_000_000 });
    let small = requests(&cluster);
    sleep(ms(3000)).await;
    drop(small);
    let mut load = JoinSet::new();
    for net in cluster.nets.values().filter(|net| net.id().0 != 8).flat_map(|net| vec![net.clone(); 4]) {
        load.spawn(async move {
            while net.call(NodeId(8), Lane::Commit, &Request(vec![0; 1400].into())).await.is_ok() {}
        });
    }
    stays(&cluster, &[], 30).await;
}
