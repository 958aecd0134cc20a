//! Whole nodes on a paused clock, so that the times are the same on any machine.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::MemoryNetwork;
use lg_shard::MemoryDisk;
use lg_tablet::protocol::Wait;
use lg_txn::Table;
use lg_types::cluster::Control;
use lg_value::Change;

use crate::common::{ROWS, SECOND, TABLE, create_table, key, start};
use tokio::time::{Instant, sleep};

/// The share of the rows that the fullest owner has, some `time` after `clients` have begun to use them evenly.
async fn busiest_share(nodes: u16, clients: usize, split_rate: f32, time: Duration) -> f64 {
    let network = MemoryNetwork::new(1);
    network.set_delay(SECOND / 1000, SECOND / 500);
    let nodes =
        join_all((1..=nodes).map(|id| start(&network, id, MemoryDisk::new(id.into()), split_rate))).await;
    sleep(5 * SECOND).await;
    create_table(&nodes[0]).await;
    sleep(5 * SECOND).await;
    assert_eq!(nodes[0].plane.map().tables[&TABLE].len(), 1);

    let began = Instant::now();
    let client = async |number: usize| {
        let mut rng = fastrand::Rng::with_seed(number as u64);
        let (mut session, table) =
            (nodes[number % nodes.len()].gateway.session("test"), Table::system(TABLE));
        while began.elapsed() < time {
            let (key, add) = (key(rng.i64(0..ROWS)), Change::add(1, 1));
            session.apply(table, key, &add, Wait::Forever, std::future::pending()).await.unwrap();
        }
    };
    join_all((0..clients).map(client)).await;
    let (map, mut owned) = (nodes[0].plane.map(), BTreeMap::<_, f64>::new());
    for id in 0..ROWS {
        *owned.entry(map.tablet_at(TABLE, &key(id)).unwrap().owner.node).or_default() += 1.0;
    }
    owned.into_values().fold(0.0, f64::max) / ROWS as f64
}

#[tokio::test(start_paused = true)]
async fn a_sudden_load_on_one_tablet_reaches_all_of_eight_nodes_within_two_seconds() {
    let share = busiest_share(8, 64, 300.0, 2 * SECOND).await;
    assert!(share < 1.5 / 8.0, "{share}");
}

#[tokio::test(start_paused = true)]
async fn a_sudden_load_on_one_tablet_reaches_most_of_fifty_nodes_within_two_seconds() {
    let share = busiest_share(50, 100, 200.0, 2 * SECOND).await;
    assert!(share < 2.5 / 50.0, "{share}");
}

#[tokio::test(start_paused = true)]
async fn a_heavy_load_has_left_its_first_node_within_half_a_second() {
    let share = busiest_share(8, 256, 1000.0, SECOND / 2).await;
    assert!(share < 0.3, "{share}");
}

#[tokio::test(start_paused = true)]
async fn a_heavier_one_is_even_after_one_round_of_cuts_and_moves() {
    let share = busiest_share(8, 512, 1000.0, SECOND * 3 / 10).await;
    assert!(share < 1.5 / 8.0, "{share}");
}
