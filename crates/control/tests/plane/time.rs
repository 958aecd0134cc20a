//! Leaps of the clocks.

use std::time::Duration;

use lg_types::NodeId;
use lg_types::cluster::Control;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, ms};

/// Several times what a message takes here.
const SKEW: Duration = Duration::from_millis(15);

/// Every 50 ms, a reading of any node must pass those that all others made a moment before. One reads its clock often.
async fn keep_order(cluster: &Cluster, time: Duration) {
    let read = || cluster.nodes().into_iter().map(|node| cluster.hosts[&node].clock.now());
    let end = Instant::now() + time;
    while Instant::now() < end {
        let _busy = (0..1000).map(|_| cluster.hosts[&1].clock.now()).max();
        let earlier = read().max().unwrap();
        sleep(SKEW).await;
        let later = read().min().unwrap();
        assert!(later > earlier, "a clock is {:?} behind", earlier.since(later));
        sleep(ms(35)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn clocks_keep_their_order_after_a_start() {
    let mut cluster = Cluster::start(12).await;
    sleep(ms(20_000)).await;
    for _ in 0..3 {
        let clock = &cluster.hosts[&9].clock;
        let last_run = clock.now().max(clock.pace().unwrap().plus(ms(2500)));
        cluster.kill(9);
        cluster.boot(9).await;
        cluster.entered(9).await;
        assert!(cluster.hosts[&9].clock.now() > last_run);
        keep_order(&cluster, ms(1000)).await;
    }
    keep_order(&cluster, ms(12_000)).await;
}

#[tokio::test(start_paused = true)]
async fn clocks_keep_their_order_after_a_leap_of_any_length_which_waits_for_no_dead_node() {
    let mut cluster = Cluster::start(12).await;
    sleep(ms(20_000)).await;
    cluster.network.pause(NodeId(8));
    cluster.kill(8);
    for leap in [1000, 60_000, 1000] {
        let (time, began) = (cluster.hosts[&9].clock.now().plus(ms(leap)), Instant::now());
        cluster.plane(9).leap(time).await.unwrap();
        assert!(began.elapsed() < SKEW);
        cluster.hosts[&9].clock.observe(time);
        keep_order(&cluster, ms(6000)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_missed_a_leap_hears_of_it_from_its_neighbours() {
    let cluster = Cluster::start(12).await;
    sleep(ms(20_100)).await;
    let leader = NodeId(cluster.leader().await);
    cluster.network.partition(&[leader], &[NodeId(9)]);
    let time = cluster.hosts[&10].clock.now().plus(ms(1000));
    cluster.plane(10).leap(time).await.unwrap();
    cluster.hosts[&10].clock.observe(time);
    sleep(ms(400)).await;
    keep_order(&cluster, ms(3000)).await;
}

/// A restore's tokens rest on the cluster's time not running far ahead of the date.
#[tokio::test(start_paused = true)]
async fn a_crash_loop_gains_no_time_and_holds_up_no_start() {
    let mut cluster = Cluster::start(8).await;
    let (began, first) = (Instant::now(), cluster.hosts[&1].clock.pace().unwrap());
    for _ in 0..200 {
        cluster.kill(8);
        cluster.boot(8).await;
        cluster.entered(8).await;
    }
    let gain = cluster.hosts[&1].clock.now().since(first).saturating_sub(began.elapsed());
    assert!(gain < ms(6000), "{gain:?}");
    assert!(began.elapsed() < 200 * ms(300), "{:?}", began.elapsed());
}
