//! A request fails if its tablet is out of service, and only then. The clock is paused.

use std::future::pending;
use std::sync::Arc;

use futures::future::join_all;
use lg_mux::MemoryNetwork;
use lg_node::Node;
use lg_shard::MemoryDisk;
use lg_tablet::protocol::Wait;
use lg_txn::{Locking, Table};
use lg_types::{Mode, SqlState};
use lg_value::{Change, Row, Value};

use crate::common::{ROWS, SECOND, TABLE, create_table, key, start};
use tokio::time::{sleep, timeout};

async fn six_nodes(network: &MemoryNetwork) -> (Vec<Arc<Node>>, Vec<Arc<MemoryDisk>>) {
    let disks = Vec::from_iter((1..=6).map(MemoryDisk::new));
    let nodes = join_all((1..).zip(&disks).map(|(id, disk)| start(network, id, disk.clone(), 1000.0))).await;
    sleep(5 * SECOND).await;
    create_table(&nodes[0]).await;
    (nodes, disks)
}

#[tokio::test(start_paused = true)]
async fn a_write_that_waits_for_room_ends_with_an_unknown_outcome() {
    let network = MemoryNetwork::new(1);
    let (nodes, disks) = six_nodes(&network).await;
    disks[3..].iter().for_each(|disk| disk.set_full(true));
    let insert = Change::insert(Row::encode(&[Value::Int(ROWS), "a".repeat(4 << 20).into()]));
    let mut session = nodes[0].gateway.session("test");
    let write = session.apply(Table::system(TABLE), key(ROWS), &insert, Wait::Forever, pending());
    let error = timeout(30 * SECOND, write).await.unwrap().unwrap_err();
    assert!(error.state == SqlState::OUTCOME_UNKNOWN && error.message.contains("disk is full"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_lease_has_no_such_limit() {
    let network = MemoryNetwork::new(1);
    let (nodes, _) = six_nodes(&network).await;
    let [mut holder, mut waiter] = [0, 1].map(|node| nodes[node].gateway.session("test"));
    let (table, key, locking) =
        (Table::system(TABLE), key(1), || Locking::new(Mode::Exclusive, Wait::Forever));
    holder.lock_key(table, &key, locking()).await.unwrap();
    let (granted, committed) = tokio::join!(waiter.lock_key(table, &key, locking()), async {
        sleep(200 * SECOND).await;
        holder.commit().await
    });
    granted.and(committed).unwrap();
}
