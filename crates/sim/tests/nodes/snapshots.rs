//! A snapshot that a node takes while it is cut off from the map.

use std::time::Duration;

use futures::future::join_all;
use lg_mux::MemoryNetwork;
use lg_node::{Config, Node};
use lg_shard::MemoryDisk;
use lg_txn::{Isolation, Locking, Table};
use lg_types::cluster::{Command, Control};
use lg_types::{Host, KeyRange, Mode, NodeId, Span, SqlState, TableId};
use lg_value::{Column, Layout, Row, Type, Value};
use tokio::time::sleep;

const TABLE: TableId = TableId(7);
const SECOND: Duration = Duration::from_secs(1);

async fn start(network: &MemoryNetwork, id: u16) -> Node {
    let control = lg_control::Config {
        zone: None,
        machine: format!("machine-{id}"),
        peer_addr: format!("node-{id}"),
        sql_addr: String::new(),
        http_addr: String::new(),
        seeds: (1..=6).map(|seed| (NodeId(seed), format!("node-{seed}"))).collect(),
        remove_after: 3600 * SECOND,
    };
    let store = lg_shard::Config { file_bytes: 64 << 10, ..Default::default() };
    let config = Config { control, store, rows: Default::default(), tablet: Default::default() };
    let host = Host::simulated(NodeId(id), 1_800_000_000 * SECOND, id.into());
    let node =
        Node::start(host, network.start(NodeId(id)), MemoryDisk::new(id.into()), config).await.unwrap();
    node.join().await.unwrap();
    node
}

#[tokio::test(start_paused = true)]
async fn a_table_that_its_node_had_not_heard_of_is_refused() {
    let network = MemoryNetwork::new(1);
    let nodes = join_all((1..=8).map(|id| start(&network, id))).await;
    sleep(5 * SECOND).await;
    network.partition(&[NodeId(8)], &Vec::from_iter((1..=7).map(NodeId)));
    sleep(5 * SECOND).await;

    // The writer's clock is ahead of the reader's.
    let (clock, key) = (&nodes[0].host.clock, lg_value::key::encode([&Value::Int(1)]));
    clock.observe(clock.now().plus(600 * SECOND));
    nodes[0].plane.propose(Command::CreateTable { table: TABLE, seen: u64::MAX }).await.unwrap();
    let (mut writer, whole) = (nodes[0].gateway.session("test"), vec![Span::Range(KeyRange::default())]);
    writer.lock(Table::system(TABLE), whole, Locking::without_rows(Mode::Exclusive)).await.unwrap();
    let columns = vec![Column { ty: Type::Int8, missing: Value::Null }];
    writer.set_layout(TABLE, Layout { version: 1, columns, key: vec![0], require_lease: false });
    writer.write(TABLE, key.clone(), Some(Row::encode(&[Value::Int(1)]))).unwrap();
    writer.commit().await.unwrap();

    let mut reader = nodes[7].gateway.session("test");
    reader.set_isolation(Isolation::RepeatableRead);
    // Long enough for the refresh to fail, but not the requests for clocks that follow it.
    let heal = async {
        sleep(15 * SECOND).await;
        network.heal();
    };
    tokio::join!(reader.transaction_snapshot(), heal).0.unwrap();
    sleep(5 * SECOND).await;
    let read = reader.get(Table { id: TABLE, version: Some(1) }, key).await;
    assert_eq!(read.map_err(|error| error.state), Err(SqlState::SERIALIZATION_FAILURE));
}
