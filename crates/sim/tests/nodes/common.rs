//! Whole nodes in memory, and a table of two bigints.

use std::sync::Arc;
use std::time::Duration;

use lg_mux::MemoryNetwork;
use lg_node::{Config, Node};
use lg_shard::MemoryDisk;
use lg_txn::{Locking, Table};
use lg_types::cluster::{Command, Control};
use lg_types::{Host, Key, KeyRange, Mode, NodeId, Span, TableId};
use lg_value::{Column, Layout, Row, Type, Value};

pub const TABLE: TableId = TableId(7);
pub const ROWS: i64 = 4000;
pub const SECOND: Duration = Duration::from_secs(1);

pub fn key(id: i64) -> Key {
    lg_value::key::encode([&Value::Int(id)])
}

pub async fn start(network: &MemoryNetwork, id: u16, disk: Arc<MemoryDisk>, split_rate: f32) -> Arc<Node> {
    start_in(None, network, id, disk, split_rate).await
}

pub async fn start_in(
    zone: Option<String>,
    network: &MemoryNetwork,
    id: u16,
    disk: Arc<MemoryDisk>,
    split_rate: f32,
) -> Arc<Node> {
    let control = lg_control::Config {
        zone,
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
    let node = Node::start(host, network.start(NodeId(id)), disk, config).await.unwrap();
    node.join().await.unwrap();
    Arc::new(node)
}

pub async fn create_table(node: &Node) {
    create(node, TABLE, ROWS).await;
}

pub async fn create(node: &Node, table: TableId, rows: i64) {
    node.plane.propose(Command::CreateTable { table, seen: u64::MAX }).await.unwrap();
    let (mut session, whole) = (node.gateway.session("test"), || vec![Span::Range(KeyRange::default())]);
    let columns = vec![Column { ty: Type::Int8, missing: Value::Null }; 2];
    session.lock(Table::system(table), whole(), Locking::without_rows(Mode::Exclusive)).await.unwrap();
    session.set_layout(table, Layout { version: 1, columns, key: vec![0], require_lease: false });
    (0..rows).for_each(|id| {
        session.write(table, key(id), Some(Row::encode(&[Value::Int(id), Value::Int(0)]))).unwrap()
    });
    session.commit().await.unwrap();
}
