//! A range in one tablet takes no more rounds than a key, and stays whole if that tablet turns out to have split.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::MemoryNetwork;
use lg_node::Node;
use lg_shard::MemoryDisk;
use lg_tablet::protocol::{Revoke, Wait};
use lg_txn::{Locking, Table, Terms};
use lg_types::cluster::{Control, Wish};
use lg_types::{KeyRange, Mode, NodeId, Span, SqlState};

use crate::common::{SECOND, TABLE, create_table, key, start};
use tokio::time::{Instant, sleep};

const HOP: Duration = Duration::from_millis(10);

struct Cluster {
    network: MemoryNetwork,
    _nodes: Vec<Arc<Node>>,
    owner: (NodeId, Arc<Node>),
    gateway: (NodeId, Arc<Node>),
}

impl Cluster {
    async fn start() -> Cluster {
        let network = MemoryNetwork::new(1);
        network.set_delay(HOP, HOP);
        let nodes = join_all((1..=8).map(|id| start(&network, id, MemoryDisk::new(id.into()), 1e9))).await;
        sleep(5 * SECOND).await;
        create_table(&nodes[0]).await;
        let node = |id: u16| (NodeId(id), nodes[usize::from(id) - 1].clone());
        let owner = nodes[0].plane.map().tablet_at(TABLE, &key(0)).unwrap().owner.node.0;
        Cluster { network, owner: node(owner), gateway: node(if owner == 8 { 7 } else { 8 }), _nodes: nodes }
    }

    async fn cut_at(&self, id: i64) {
        let tablet = || self.owner.1.plane.map().tablet_at(TABLE, &key(id)).unwrap().clone();
        while tablet().range.start != key(id) {
            self.owner.1.plane.wish(self.owner.0, Wish::Cut(tablet().id, vec![key(id)]));
            sleep(HOP).await;
        }
    }
}

fn table() -> Table {
    Table::system(TABLE)
}

fn range(start: i64, end: i64) -> Vec<Span> {
    vec![Span::Range(KeyRange { start: key(start), end: Some(key(end)) })]
}

fn terms(wait: Duration) -> Terms {
    Terms { mode: Mode::Exclusive, ttl: 60 * SECOND, wait, attach: true, name: None }
}

fn for_update() -> Locking {
    Locking::new(Mode::Exclusive, Wait::Forever)
}

/// Each is a request to the owner, and the owner's to its stores.
async fn rounds<T>(work: impl Future<Output = lg_types::Result<T>>) -> u32 {
    let began = Instant::now();
    work.await.unwrap();
    began.elapsed().div_duration_f32(4 * HOP).round() as u32
}

#[tokio::test(start_paused = true)]
async fn a_range_in_one_tablet_takes_as_few_rounds_as_a_key() {
    let cluster = Cluster::start().await;
    let mut session = cluster.gateway.1.gateway.session("test");
    session.lock(table(), range(10, 20), for_update()).await.unwrap();
    let in_locked_range = rounds(session.lock_key(table(), &key(12), for_update())).await;
    session.rollback().await;
    let acquire = rounds(session.acquire(table(), range(10, 20), &terms(SECOND))).await;
    let read = rounds(session.get(table(), key(12))).await;
    let lock = rounds(session.lock_key(table(), &key(12), for_update())).await;
    assert_eq!([in_locked_range, acquire, read, lock], [0, 1, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_range_whose_tablet_splits_while_it_waits_is_granted_whole() {
    let cluster = Cluster::start().await;
    let [mut first, mut second] = [(); 2].map(|()| cluster.gateway.1.gateway.session("test"));
    first.lock_key(table(), &key(12), for_update()).await.unwrap();
    let split_and_leave = async {
        sleep(SECOND).await;
        cluster.cut_at(15).await;
        first.rollback().await;
    };
    let patient = terms(30 * SECOND);
    tokio::join!(second.acquire(table(), range(10, 20), &patient), split_and_leave).0.unwrap();
    for id in [10, 19] {
        let rival = first.acquire(table(), vec![Span::Key(key(id))], &terms(Duration::ZERO)).await;
        assert_eq!(rival.unwrap_err().state, SqlState::LOCK_NOT_AVAILABLE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_missed_a_split_still_notices_that_the_other_part_has_ended() {
    for locks in [false, true] {
        let cluster = Cluster::start().await;
        let mut session = cluster.gateway.1.gateway.session("test");
        let tokens = session.acquire(table(), range(10, 20), &terms(SECOND)).await.unwrap();
        cluster.network.pause(cluster.gateway.0);
        cluster.cut_at(15).await;
        let (upper, revoke) = (range(15, 20)[0].to_range(), |_: &_| Revoke { tokens: tokens.clone() });
        cluster.owner.1.gateway.ask_each(table(), &upper, revoke).await.unwrap();

        assert_eq!(cluster.gateway.1.plane.map().tables[&TABLE].len(), 1);
        let mut act = pin!(async {
            match locks {
                true => session.lock_key(table(), &key(12), for_update()).await,
                false => session.get(table(), key(12)).await,
            }
        });
        assert!(futures::poll!(&mut act).is_pending());
        cluster.network.resume(cluster.gateway.0);
        assert_eq!(act.await.unwrap_err().state, SqlState::LEASE_LOST);
    }
}
