//! Whole nodes on a paused clock, so that the times are the same on any machine.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::MemoryNetwork;
use lg_node::{Config, Node};
use lg_shard::MemoryDisk;
use lg_tablet::protocol::Wait;
use lg_txn::{Locking, Table};
use lg_types::cluster::{Command, Control};
use lg_types::{Host, Key, KeyRange, Mode, NodeId, Span, TableId};
use lg_value::{Change, Column, Layout, Row, Type, Value};
use tokio::time::{Instant, sleep};

const TABLE: TableId = TableId(7);
const ROWS: i64 = 4000;
const SECOND: Duration = Duration::from_secs(1);

fn key(id: i64) -> Key {
    lg_value::key::encode([&Value::Int(id)])
}

async fn start(network: &MemoryNetwork, id: u16, split_rate: f32) -> Arc<Node> {
    let control = lg_control::Config {
        machine: format!("machine-{id}"),
        peer_addr: format!("node-{id}"),
        sql_addr: String::new(),
        http_addr: String::new(),
        seeds: (1..=6).map(|seed| (NodeId(seed), format!("node-{seed}"))).collect(),
        remove_after: 3600 * SECOND,
    };
    let store = lg_shard::Config { file_bytes: 64 << 10, ..Default::default() };
    let tablet = lg_tablet::Config { split_rate, ..Default::default() };
    let config = Config { control, store, rows: Default::default(), tablet };
    let host = Host::simulated(NodeId(id), 1_800_000_000 * SECOND, id.into());
    let node =
        Node::start(host, network.start(NodeId(id)), MemoryDisk::new(id.into()), config).await.unwrap();
    node.join().await.unwrap();
    Arc::new(node)
}

async fn create_table(node: &Node) {
    node.plane.propose(Command::CreateTable { table: TABLE, seen: u64::MAX }).await.unwrap();
    let (mut session, whole) = (node.gateway.session("test"), || vec![Span::Range(KeyRange::default())]);
    let columns = vec![Column { ty: Type::Int8, missing: Value::Null }; 2];
    session.lock(Table::system(TABLE), whole(), Locking::without_rows(Mode::Exclusive)).await.unwrap();
    session.set_layout(TABLE, Layout { version: 1, columns, key: vec![0], require_lease: false });
    (0..ROWS).for_each(|id| {
        session.write(TABLE, key(id), Some(Row::encode(&[Value::Int(id), Value::Int(0)]))).unwrap()
    });
    session.commit().await.unwrap();
}

/// The share of the rows that the fullest owner has, two seconds after `clients` have begun to use them evenly.
async fn busiest_share(nodes: u16, clients: usize, split_rate: f32) -> f64 {
    let network = MemoryNetwork::new(1);
    network.set_delay(SECOND / 1000, SECOND / 500);
    let nodes = join_all((1..=nodes).map(|id| start(&network, id, split_rate))).await;
    sleep(5 * SECOND).await;
    create_table(&nodes[0]).await;
    sleep(5 * SECOND).await;
    assert_eq!(nodes[0].plane.map().tables[&TABLE].len(), 1);

    let began = Instant::now();
    let client = async |number: usize| {
        let mut rng = fastrand::Rng::with_seed(number as u64);
        let (mut session, table) =
            (nodes[number % nodes.len()].gateway.session("test"), Table::system(TABLE));
        while began.elapsed() < 2 * SECOND {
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
    let share = busiest_share(8, 64, 300.0).await;
    assert!(share < 1.5 / 8.0, "{share}");
}

#[tokio::test(start_paused = true)]
async fn a_sudden_load_on_one_tablet_reaches_most_of_fifty_nodes_within_two_seconds() {
    let share = busiest_share(50, 100, 200.0).await;
    assert!(share < 2.5 / 50.0, "{share}");
}
