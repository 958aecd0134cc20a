//! The cluster, and a client that speaks the owners' protocol directly so that it can misbehave.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lg_control::LocalCluster;
use lg_log::Logs;
use lg_mux::{Lane, MemoryNetwork, Net};
use lg_rows::Storage;
use lg_shard::{MemoryDisk, Store};
use lg_tablet::protocol::*;
use lg_tablet::{Config, Tablets};
use lg_txn::{Gateway, Locking, Table};
use lg_types::cluster::{Command, NodeState, TabletInfo};
use lg_types::release::{self, Release, Version};
use lg_types::{
    Error, Host, Key, KeyRange, Mode, NodeId, RequestId, Result, Span, SqlState, TableId, Timestamp, Token,
    TxnId,
};
use lg_value::{Column, Layout, Row, Type, Value};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

pub const TABLE: TableId = TableId(7);
pub const OTHER: TableId = TableId(8);
pub const SECOND: Duration = Duration::from_secs(1);
const CLIENT: NodeId = NodeId(99);

pub struct Cluster {
    pub network: MemoryNetwork,
    pub control: LocalCluster,
    pub disks: BTreeMap<NodeId, Arc<MemoryDisk>>,
    /// Owns nothing, and never fails.
    pub gateway: Arc<Gateway>,
    running: Mutex<BTreeMap<NodeId, (Tablets, Arc<Storage>)>>,
    stores: Mutex<BTreeMap<NodeId, Store>>,
    hosts: Mutex<Vec<Arc<Host>>>,
    store_config: lg_shard::Config,
    rows_config: lg_rows::Config,
    config: Config,
    host: Arc<Host>,
    pub net: Net,
    started: Instant,
}

pub fn key(id: i64) -> Key {
    lg_value::key::encode([&Value::Int(id)])
}

pub fn at(id: i64) -> Span {
    Span::Key(key(id))
}

pub fn between(start: i64, end: i64) -> Span {
    Span::Range(KeyRange { start: key(start), end: Some(key(end)) })
}

pub fn row(id: i64, value: i64) -> Row {
    Row::encode(&[Value::Int(id), Value::Int(value)])
}

pub fn value_of(row: &Row) -> i64 {
    let Some(Value::Int(value)) = row.get(1).unwrap() else { panic!("{row:?}") };
    value
}

pub fn layout(version: u32) -> Layout {
    let column = Column { ty: Type::Int8, missing: Value::Null };
    Layout { version, columns: vec![column; 2], key: vec![0], require_lease: false }
}

pub fn state<T: std::fmt::Debug>(result: Result<T>) -> SqlState {
    result.unwrap_err().state
}

thread_local!(static OLDEST: Cell<Version> = const { Cell::new(release::OLDEST) });

/// This test's clusters act as 0.5.0 did until [`Cluster::finalize`]. Its logs must go on opening.
pub fn begin_at_version_5() {
    OLDEST.set(5);
}

fn release() -> Release {
    Release { oldest: OLDEST.get(), ..Release::own() }
}

impl Cluster {
    pub async fn start() -> Cluster {
        Cluster::with(Config::default()).await
    }

    pub async fn with(config: Config) -> Cluster {
        Cluster::with_stores(config, Default::default()).await
    }

    pub async fn with_stores(config: Config, store_config: lg_shard::Config) -> Cluster {
        Cluster::with_all(config, store_config, Default::default()).await
    }

    /// One quiet tablet, with over a hundred segments.
    pub async fn of_many_segments() -> Cluster {
        let rows = lg_rows::Config { segment_bytes: 4 << 10, ..Default::default() };
        let c = Cluster::with_all(Config { split_rate: 1e9, ..Config::default() }, Default::default(), rows)
            .await;
        c.load(0..20_000, 0).await;
        sleep(30 * SECOND).await;
        c
    }

    pub async fn with_all(
        config: Config,
        store_config: lg_shard::Config,
        rows_config: lg_rows::Config,
    ) -> Cluster {
        let (network, control) = (MemoryNetwork::new(1), LocalCluster::default());
        network.set_delay(Duration::from_millis(1), Duration::from_millis(2));
        let (host, net) = (
            Host::simulated(CLIENT, Duration::from_secs(1_800_000_000), 0).running(release()),
            network.start(CLIENT),
        );
        host.clock.set_pace(Timestamp::of_date(host.wall.now()), lg_types::YEAR);
        // The gateway sees the map through a member that takes no other part.
        let view = control.join(&Host::simulated(NodeId(98), Duration::ZERO, 0));
        control.set_state(NodeId(98), NodeState::Removed);
        let cluster = Cluster {
            gateway: Gateway::start(host.clone(), net.clone(), view),
            disks: (1..=8).map(|id| (NodeId(id), MemoryDisk::new(id.into()))).collect(),
            running: Mutex::default(),
            stores: Mutex::default(),
            hosts: Mutex::default(),
            store_config,
            rows_config,
            started: Instant::now(),
            network,
            control,
            config,
            host,
            net,
        };
        for id in 1..=8 {
            cluster.boot(NodeId(id)).await;
        }
        for table in [TABLE, OTHER] {
            cluster.control.command(Command::CreateTable { table, seen: u64::MAX });
            cluster.define(table, layout(1)).await;
        }
        cluster
    }

    /// Each node's clock is a minute behind the last one's, so nothing can lean on wall time.
    pub async fn boot(&self, node: NodeId) {
        let wall = Duration::from_secs(1_799_999_000 - 60 * u64::from(node.0)) + self.started.elapsed();
        let host = Host::simulated(node, wall, self.host.random()).running(release());
        self.hosts.lock().push(host.clone());
        let (net, control, disk) =
            (self.network.start(node), self.control.join(&host), self.disks[&node].clone());
        let store =
            Store::open(host.clone(), disk.clone(), control.watch(), self.store_config).await.unwrap();
        store.serve(&net).await.unwrap();
        self.stores.lock().insert(node, store);
        let logs = Logs::start(host.clone(), net.clone(), control.watch());
        let rows = lg_rows::Config { row_cache_bytes: 32 << 10, ..self.rows_config.clone() };
        let storage = Storage::start(host.clone(), net.clone(), disk, control.clone(), rows).await.unwrap();
        self.running.lock().insert(
            node,
            (Tablets::start(host, net, control, logs, storage.clone(), self.config.clone()), storage),
        );
    }

    pub fn finalize(&self) {
        self.hosts.lock().iter().chain([&self.host]).for_each(|host| _ = host.activate(release::NEWEST));
    }

    /// By the store that holds most.
    pub fn held_log_bytes(&self) -> usize {
        self.stores.lock().values().map(Store::held_bytes).max().unwrap()
    }

    pub fn segment_bytes_written(&self) -> u64 {
        self.hosts.lock().iter().map(|host| host.meters.segment_bytes_written.get()).sum()
    }

    pub fn storage(&self, node: NodeId) -> Arc<Storage> {
        self.running.lock()[&node].1.clone()
    }

    /// The node owns its tablets for as long as this is held.
    pub fn take_tablets(&self, node: NodeId) -> Tablets {
        self.running.lock().remove(&node).unwrap().0
    }

    pub fn kill(&self, node: NodeId) {
        self.network.crash(node);
        self.running.lock().remove(&node);
        self.disks[&node].crash();
        self.control.cut_off(node, true);
        self.control.set_state(node, NodeState::Down);
    }

    pub fn stall_disks(&self, stalled: bool) {
        self.disks.values().for_each(|disk| disk.set_stalled(stalled));
    }

    pub fn tablet(&self, table: TableId, id: i64) -> Arc<TabletInfo> {
        self.control.map().tablet_at(table, &key(id)).unwrap().clone()
    }

    pub fn tablets(&self) -> Vec<Arc<TabletInfo>> {
        self.control.map().tables[&TABLE].values().cloned().collect()
    }

    pub fn owner(&self) -> NodeId {
        self.tablet(TABLE, 0).owner.node
    }

    pub async fn define(&self, table: TableId, layout: Layout) {
        let (mut session, whole) = (self.gateway.session("test"), vec![Span::Range(KeyRange::default())]);
        session.lock(Table::system(table), whole, Locking::without_rows(Mode::Exclusive)).await.unwrap();
        session.set_layout(table, layout);
        session.commit().await.unwrap();
    }

    pub async fn load(&self, ids: std::ops::Range<i64>, value: i64) {
        let (mut session, keys) = (self.gateway.session("test"), ids.clone().map(at).collect());
        session.lock(Table::system(TABLE), keys, Locking::without_rows(Mode::Exclusive)).await.unwrap();
        ids.for_each(|id| session.write(TABLE, key(id), Some(row(id, value))).unwrap());
        session.commit().await.unwrap();
    }

    pub async fn get(&self, table: TableId, id: i64) -> Option<i64> {
        self.gateway.session("test").get(Table::system(table), key(id)).await.unwrap().as_ref().map(value_of)
    }

    pub fn now(&self) -> Timestamp {
        self.host.clock.now()
    }

    pub fn txn(&self) -> TxnId {
        TxnId(self.now())
    }

    /// From a gateway of its own, which never gives up on a request.
    pub fn once(&self) -> Once {
        Once { id: RequestId(Timestamp(self.now().0 + 1)), settled_below: RequestId::default() }
    }

    /// One try. `None` if the tablet has moved or its owner is gone.
    pub async fn send<O: Op>(&self, to: &TabletInfo, op: O) -> Option<Result<O::Output>> {
        let request = Request::to(to, Timestamp::MIN, op);
        let response = self.net.call(to.owner.node, Lane::Commit, &request).await.ok()?;
        self.host.clock.observe(response.clock);
        match response.result {
            Ok(answer) => Some(Ok(answer)),
            Err(Refusal::Failed(error) | Refusal::Unable(error)) => Some(Err(error)),
            Err(Refusal::Moved | Refusal::Unserved) => None,
        }
    }

    /// Follows row `id` until an owner answers.
    pub async fn ask<O: Op + Clone>(&self, table: TableId, id: i64, op: O) -> Result<O::Output> {
        let follow = async {
            loop {
                match self.send(&self.tablet(table, id), op.clone()).await {
                    Some(answer) => return answer,
                    None => sleep(SECOND / 100).await,
                }
            }
        };
        timeout(60 * SECOND, follow).await.unwrap_or_else(|_| Err(Error::internal("no answer")))
    }

    pub async fn lock(&self, table: TableId, txn: TxnId, id: i64) -> Result<(Hold, Option<i64>)> {
        let locked = self.ask(table, id, lock(txn, id)).await?;
        let value = locked.page.rows.first().map(|(_, row)| value_of(row));
        Ok((Hold { span: at(id), token: locked.token, user: None }, value))
    }

    pub fn commit(&self, txn: TxnId, hold: &Hold, id: i64, value: i64) -> Commit {
        let writes = Writes {
            holds: vec![hold.clone()],
            rows: vec![(key(id), Some(row(id, value)))],
            ..Writes::default()
        };
        Commit { once: self.once(), txn, writes }
    }

    /// For three seconds, waiting at most two.
    pub fn acquiring(&self, span: Span) -> Acquire {
        Acquire {
            once: self.once(),
            txn: self.txn(),
            spans: vec![(span, None)],
            mode: Mode::Exclusive,
            ttl: 3 * SECOND,
            wait: Wait::For(2 * SECOND),
            role: "test".into(),
            name: None,
            passes_table_locks: false,
        }
    }

    pub async fn acquire(&self, id: i64) -> Result<Hold> {
        let acquire = self.acquiring(at(id));
        let user = Some(acquire.once.id);
        Ok(Hold { span: at(id), token: self.ask(TABLE, id, acquire).await?[0], user })
    }

    pub async fn renew(&self, id: i64, token: Token) -> bool {
        let renew = Renew { leases: vec![LeaseRef { key: key(id), token }], role: "test".into() };
        !self.ask(TABLE, id, renew).await.unwrap().is_empty()
    }

    pub async fn write_under(&self, hold: &Hold, id: i64, value: i64) -> Result<Timestamp> {
        self.ask(TABLE, id, self.commit(self.txn(), hold, id, value)).await
    }
}

pub const ONE_PAGE: Window = Window { max_rows: u32::MAX, reverse: false };

pub fn lock(txn: TxnId, id: i64) -> Lock {
    Lock {
        txn,
        spans: vec![at(id)],
        mode: Mode::Exclusive,
        wait: Wait::Forever,
        max_spans: 1,
        began: None,
        passes_table_locks: false,
        window: ONE_PAGE,
    }
}

pub fn read(id: i64, snapshot: Option<Timestamp>) -> Read {
    Read { spans: vec![at(id)], at: snapshot, window: ONE_PAGE, under: Vec::new() }
}

/// Whether `future` is still waiting after `time`.
pub async fn waits(time: Duration, future: impl Future) -> bool {
    timeout(time, future).await.is_err()
}
