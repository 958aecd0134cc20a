//! A zone with many tablets is cut off, and returns. The clock is paused.

use std::cell::Cell;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::MemoryNetwork;
use lg_node::Node;
use lg_shard::MemoryDisk;
use lg_tablet::protocol::Wait;
use lg_txn::Table;
use lg_types::cluster::{ClusterMap, Control, TabletInfo};
use lg_types::{NodeId, TableId};
use lg_value::Change;
use tokio::time::{Instant, sleep, timeout};

use crate::common::{SECOND, create, key, start_in};

const FIRST_TABLE: u64 = 100;

#[derive(Debug, Default)]
struct Seen {
    slowest_write: Duration,
    last_verdict: Duration,
    last_takeover: Duration,
    /// The most that were reopening on their own owners at once: in all, and beside takeovers.
    regroups: usize,
    regroups_beside_takeovers: usize,
    settled_after: Duration,
}

/// Writes to all `tables` through `nodes`, until every log has `stores` that are up, and nothing has moved for a while.
async fn watch(nodes: &[Arc<Node>], tables: u64, stores: usize) -> Seen {
    let (began, slowest, mut seen) = (Instant::now(), Cell::new(Duration::ZERO), Seen::default());
    let is_over = Cell::new(false);
    let client = async |number: usize| {
        let mut rng = fastrand::Rng::with_seed(number as u64);
        let (mut session, add) = (nodes[number % nodes.len()].gateway.session("test"), Change::add(1, 1));
        while !is_over.get() {
            let (table, sent) = (Table::system(TableId(FIRST_TABLE + rng.u64(..tables))), Instant::now());
            session.apply(table, key(0), &add, Wait::Forever, pending()).await.unwrap();
            slowest.set(slowest.get().max(sent.elapsed()));
            sleep(SECOND.mul_f64(rng.f64() / 2.0)).await;
        }
    };
    let observer = async {
        let (mut maps, mut down) = (nodes[0].plane.watch(), 0);
        let is_settled = |map: &ClusterMap| {
            let live =
                |tablet: &TabletInfo| tablet.log_stores().filter(|id| map.state(*id).is_live()).count();
            map.tablets().all(|tablet| tablet.is_open() && live(tablet) == stores)
        };
        while timeout(SECOND, maps.changed()).await.is_ok() || !is_settled(&nodes[0].plane.map()) {
            let (map, (mut takeovers, mut regroups)) = (nodes[0].plane.map(), (0, 0));
            for tablet in map.tablets().filter(|tablet| !tablet.is_open()) {
                let writer = tablet.log.as_ref().unwrap().writer().unwrap();
                takeovers += usize::from(!map.is_live(writer));
                regroups += usize::from(writer == tablet.owner);
            }
            let now_down = map.nodes.values().filter(|node| !node.state.is_live()).count();
            if std::mem::replace(&mut down, now_down) < now_down {
                seen.last_verdict = began.elapsed();
            }
            if takeovers > 0 {
                seen.last_takeover = began.elapsed();
                seen.regroups_beside_takeovers = seen.regroups_beside_takeovers.max(regroups);
            }
            (seen.regroups, seen.settled_after) = (seen.regroups.max(regroups), began.elapsed());
            assert!(began.elapsed() < 40 * SECOND, "{seen:?}");
        }
        is_over.set(true);
    };
    tokio::join!(join_all((0..tables as usize / 4).map(client)), observer);
    Seen { slowest_write: slowest.get(), ..seen }
}

/// What its loss and its return cost. The zone has the leader, or not.
async fn lose_a_zone(nodes: u16, tables: u64, has_leader: bool) -> [Seen; 2] {
    let network = MemoryNetwork::new(1);
    network.set_delay(SECOND / 1000, SECOND / 100);
    let start =
        |id: u16| start_in(Some(format!("z{}", id % 3)), &network, id, MemoryDisk::new(id.into()), 1e9);
    let nodes = join_all((1..=nodes).map(start)).await;
    sleep(5 * SECOND).await;
    join_all((0..tables).map(|table| create(&nodes[0], TableId(FIRST_TABLE + table), 1))).await;
    sleep(15 * SECOND).await;

    let zone = (nodes[0].plane.leader().unwrap().0 + u16::from(!has_leader)) % 3;
    let (lost, left): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|node| node.host.node.0 % 3 == zone);
    let ids = |nodes: &[Arc<Node>]| Vec::<NodeId>::from_iter(nodes.iter().map(|node| node.host.node));
    network.partition(&ids(&lost), &ids(&left));
    let loss = watch(&left, tables, 8).await;
    network.heal();
    [loss, watch(&left, tables, 9).await]
}

#[tokio::test(start_paused = true)]
async fn takeovers_go_first_and_few_other_tablets_pause_at_once() {
    for seen in lose_a_zone(12, 360, false).await {
        assert!(seen.slowest_write < 2 * SECOND, "{seen:?}");
        assert!(seen.regroups_beside_takeovers == 0 && (1..=4 * 12).contains(&seen.regroups), "{seen:?}");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "it takes minutes"]
async fn fifty_nodes_write_again_within_two_seconds() {
    for has_leader in [false, true] {
        let seen = lose_a_zone(50, 5300, has_leader).await;
        println!("{seen:#?}");
        assert!(seen.iter().all(|seen| seen.slowest_write < 2 * SECOND));
    }
}
