//! Long links and slow disks cost time, and nothing else. The clock is paused.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::MemoryNetwork;
use lg_node::Node;
use lg_shard::MemoryDisk;
use lg_tablet::protocol::Wait;
use lg_txn::{Locking, Session, Table};
use lg_types::cluster::{Control, TabletInfo};
use lg_types::{Mode, Result, SqlState};
use lg_value::{Change, Row, Value};

use crate::common::{ROWS, SECOND, TABLE, create_table, key, start};
use tokio::time::{sleep, timeout};

/// Half of the longest round trip that the manual allows.
const ONE_WAY: Duration = Duration::from_millis(175);

struct Cluster {
    _network: MemoryNetwork,
    nodes: Vec<Arc<Node>>,
    disks: Vec<Arc<MemoryDisk>>,
}

impl Cluster {
    async fn start(one_way: Duration) -> Cluster {
        let network = MemoryNetwork::new(1);
        network.set_delay(one_way, one_way);
        let disks = Vec::from_iter((1..=8).map(MemoryDisk::new));
        let nodes =
            join_all((1..).zip(&disks).map(|(id, disk)| start(&network, id, disk.clone(), 1000.0))).await;
        sleep(20 * SECOND).await;
        create_table(&nodes[0]).await;
        sleep(60 * SECOND).await;
        Cluster { _network: network, nodes, disks }
    }

    fn tablet(&self) -> Arc<TabletInfo> {
        self.nodes[0].plane.map().tablet_at(TABLE, &key(0)).unwrap().clone()
    }

    /// On the `nth` node after the table's owner.
    fn session(&self, nth: usize) -> Session {
        self.nodes[(usize::from(self.tablet().owner.node.0) + nth) % 8].gateway.session("test")
    }

    /// Those of three nodes that do not vote, so that every save waits for one and control for none.
    fn slow_down_disks(&self, sync: Duration) {
        let voters = self.nodes[0].plane.map().voters.clone();
        let others =
            self.nodes.iter().zip(&self.disks).filter(|(node, _)| !voters.contains(&node.gateway.host.node));
        others.for_each(|(_, disk)| disk.set_least_sync_time(sync));
    }
}

async fn lock(session: &mut Session, id: i64) -> Result<()> {
    session
        .lock_key(Table::system(TABLE), &key(id), Locking::new(Mode::Exclusive, Wait::Forever))
        .await
        .map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_deadlock_is_broken_over_long_links() {
    let cluster = Cluster::start(ONE_WAY).await;
    let (mut one, mut other) = (cluster.session(0), cluster.session(1));
    lock(&mut one, 1).await.unwrap();
    lock(&mut other, 2).await.unwrap();
    let first = async {
        tokio::select! {
            biased;
            answer = lock(&mut one, 2) => answer,
            answer = lock(&mut other, 1) => answer,
        }
    };
    assert_eq!(timeout(15 * SECOND, first).await.unwrap().unwrap_err().state, SqlState::DEADLOCK);
}

#[tokio::test(start_paused = true)]
async fn a_large_write_over_long_links_leaves_the_tablet_with_its_owner() {
    let cluster = Cluster::start(ONE_WAY).await;
    let (epoch, mut bystander, mut writer) = (cluster.tablet().epoch, cluster.session(0), cluster.session(1));
    lock(&mut bystander, 1).await.unwrap();
    let insert = Change::insert(Row::encode(&[Value::Int(ROWS), "a".repeat(2 << 20).into()]));
    let saved = writer.apply(Table::system(TABLE), key(ROWS), &insert, Wait::Forever, pending());
    timeout(60 * SECOND, saved).await.unwrap().unwrap();
    bystander.commit().await.unwrap();
    assert_eq!(cluster.tablet().epoch, epoch);
}

#[tokio::test(start_paused = true)]
async fn writes_and_leases_go_on_while_syncs_take_seconds() {
    for sync in [1100, 3000].map(Duration::from_millis) {
        let cluster = Cluster::start(SECOND / 1000).await;
        cluster.slow_down_disks(sync);
        let (mut session, add) = (cluster.session(0), Change::add(1, 1));
        for count in 1..=3 {
            let applied = session.apply(Table::system(TABLE), key(1), &add, Wait::Forever, pending());
            let applied =
                timeout(40 * sync, applied).await.unwrap_or_else(|_| panic!("write {count} at {sync:?}"));
            assert_eq!(applied.unwrap().returned, [Value::Int(count)]);
            sleep(40 * SECOND).await;
        }
        timeout(40 * sync, lock(&mut session, 2)).await.unwrap().unwrap();
    }
}
