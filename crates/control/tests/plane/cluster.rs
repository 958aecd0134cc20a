//! The real control plane on a paused clock, with a network and disks in memory.
//!
//! Times here are simulated, so they are the same on any machine. Each node runs a stand-in for a
//! tablet owner, which opens what it is given and hands over what it is asked to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lg_control::{Config, Exit, Plane};
use lg_mux::{MemoryNetwork, Net};
use lg_shard::{Disk, MemoryDisk};
use lg_types::cluster::{ClusterMap, Command, Control, Heir, LogRef, NodeState, TabletInfo, TabletReport};
use lg_types::release::Release;
use lg_types::{BootId, Epoch, Host, Key, NodeId, TableId, TabletId};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

pub struct Cluster {
    pub network: MemoryNetwork,
    pub nets: BTreeMap<u16, Net>,
    pub disks: BTreeMap<u16, Arc<MemoryDisk>>,
    /// What owners say of each tablet.
    pub reports: Arc<Mutex<BTreeMap<TabletId, TabletReport>>>,
    /// Owners open and hand over nothing.
    pub owners_are_stuck: Arc<AtomicBool>,
    running: BTreeMap<u16, (Arc<Plane>, JoinHandle<()>)>,
    pub hosts: BTreeMap<u16, Arc<Host>>,
    /// The runs whose join has returned.
    entered: Arc<Mutex<Vec<BootId>>>,
    pub machines: u16,
    /// How many nodes each lists as its peers.
    pub seeds: u16,
    /// A letter for each node, which it names as its zone from its next start.
    pub zones: &'static str,
    rng: fastrand::Rng,
}

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn ids(nodes: &[u16]) -> Vec<NodeId> {
    nodes.iter().copied().map(NodeId).collect()
}

impl Cluster {
    pub async fn start(nodes: u16) -> Cluster {
        Cluster::start_on(nodes, nodes, 1).await
    }

    pub async fn start_on(nodes: u16, machines: u16, seed: u64) -> Cluster {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ =
            tracing_subscriber::fmt().with_env_filter(filter).without_time().with_test_writer().try_init();
        let network = MemoryNetwork::new(seed);
        network.set_delay(ms(1), ms(2));
        let rng = fastrand::Rng::with_seed(seed);
        let mut cluster = Cluster {
            network,
            nets: BTreeMap::new(),
            disks: BTreeMap::new(),
            reports: Arc::default(),
            owners_are_stuck: Arc::default(),
            running: BTreeMap::new(),
            hosts: BTreeMap::new(),
            entered: Arc::default(),
            machines,
            seeds: 6,
            zones: "",
            rng,
        };
        for node in 1..=nodes {
            cluster.boot(node).await;
        }
        cluster.settle().await;
        cluster
    }

    pub async fn boot(&mut self, node: u16) {
        self.boot_on(node, Release::own()).await.unwrap();
    }

    pub async fn boot_on(&mut self, node: u16, release: Release) -> std::io::Result<()> {
        let host = Host::simulated(NodeId(node), Duration::ZERO, self.rng.u64(..)).running(release);
        self.hosts.insert(node, host.clone());
        let disk = self.disks.entry(node).or_insert_with(|| MemoryDisk::new(self.rng.u64(..))).clone();
        let config = Config {
            zone: self.zones.chars().nth(usize::from(node) - 1).map(String::from),
            machine: format!("machine-{:04}", (node - 1) % self.machines),
            peer_addr: format!("node-{node}"),
            sql_addr: String::new(),
            http_addr: String::new(),
            seeds: (1..=self.seeds).map(|seed| (NodeId(seed), format!("node-{seed}"))).collect(),
            remove_after: Duration::from_secs(120),
        };
        let net = self.network.start(host.node);
        self.nets.insert(node, net.clone());
        let plane = Plane::start(host.clone(), net, disk.clone(), config)
            .await
            .inspect_err(|_| self.network.crash(host.node))?;
        let held = disk.read("tablets", 0, usize::MAX).await.unwrap_or_default();
        let held = held.as_chunks().0.iter().map(|tablet| TabletId(u64::from_le_bytes(*tablet))).collect();
        plane.describe_disk(note_boot(&*disk, host.boot).await, Default::default(), held);
        let owner = tokio::spawn(own_tablets(
            host,
            plane.clone(),
            self.reports.clone(),
            self.owners_are_stuck.clone(),
            self.entered.clone(),
        ));
        assert!(self.running.insert(node, (plane, owner)).is_none());
        Ok(())
    }

    pub fn kill(&mut self, node: u16) {
        let (plane, owner) = self.running.remove(&node).unwrap();
        owner.abort();
        plane.shutdown();
        self.network.crash(NodeId(node));
        self.disks[&node].crash();
    }

    pub fn wipe(&mut self, node: u16) {
        self.disks.remove(&node);
    }

    /// The disks of a cluster that ran before this one at the same addresses, and had many more elections.
    pub async fn earlier_disks(nodes: u16) -> BTreeMap<u16, Arc<MemoryDisk>> {
        let mut earlier = Cluster::start_on(nodes, nodes, 999).await;
        earlier.create_tables(900..=905).await;
        for _ in 0..4 {
            earlier.restart_all(|_| ()).await;
            earlier.settle().await;
        }
        earlier.disks.clone()
    }

    pub async fn restart_all(&mut self, between: impl FnOnce(&mut Cluster)) {
        let nodes = self.nodes();
        nodes.iter().for_each(|node| self.kill(*node));
        between(self);
        for node in nodes {
            self.boot(node).await;
            sleep(ms(100)).await;
        }
    }

    /// Makes the owner of the first tablet say that its segments are on these nodes.
    pub fn put_segments_on(&self, nodes: &[u16]) {
        let tablet = self.map().tablets().next().unwrap().id;
        self.reports.lock().entry(tablet).or_default().stores = Some(ids(nodes));
    }

    pub async fn exit_of(&self, node: u16) -> Exit {
        timeout(ms(30_000), self.plane(node).failed()).await.expect("the node stops")
    }

    pub fn plane(&self, node: u16) -> Arc<Plane> {
        self.running[&node].0.clone()
    }

    pub fn nodes(&self) -> Vec<u16> {
        self.running.keys().copied().collect()
    }

    /// The newest map that any node has.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.running.values().map(|(plane, _)| plane.map()).max_by_key(|map| map.version).unwrap()
    }

    pub async fn leader(&self) -> u16 {
        self.running.values().next_back().unwrap().0.health().await.unwrap().leader.0
    }

    pub fn state(&self, node: u16) -> NodeState {
        self.map().nodes[&NodeId(node)].state
    }

    /// Returns how long it took.
    pub async fn until(&self, what: &str, reached: impl Fn(&ClusterMap) -> bool) -> Duration {
        let started = Instant::now();
        while !reached(&self.map()) {
            assert!(started.elapsed() < Duration::from_secs(200), "never reached: {what}\n{:#?}", self.map());
            sleep(ms(5)).await;
        }
        started.elapsed()
    }

    /// Waits until every running node has joined and has the same map, with every tablet open.
    pub async fn settle(&self) -> Duration {
        self.until("a settled cluster", |map| {
            let joined = |(node, (plane, _)): (&u16, &(Arc<Plane>, _))| {
                plane.map().version == map.version
                    && map.nodes.get(&NodeId(*node)).is_some_and(|n| n.state.is_live())
            };
            let served = |tablet: &Arc<TabletInfo>| {
                tablet.is_open() && self.running.contains_key(&tablet.owner.node.0)
            };
            !map.tables.is_empty() && self.running.iter().all(joined) && map.tablets().all(served)
        })
        .await
    }

    pub async fn entered(&self, node: u16) {
        self.until("a join", |_| self.entered.lock().contains(&self.hosts[&node].boot)).await;
    }

    pub async fn create_tables(&self, tables: impl Iterator<Item = u64>) {
        let plane = &self.running.values().next_back().unwrap().0;
        let created =
            tables.map(|table| plane.propose(Command::CreateTable { table: TableId(table), seen: u64::MAX }));
        assert!(futures::future::join_all(created).await.iter().all(Result::is_ok));
        self.settle().await;
    }

    /// Cuts a tablet as its owner would, and returns the halves.
    pub async fn split(&self, parent: &TabletInfo, at: &[u8]) -> [TabletId; 2] {
        let log = LogRef { epoch: Epoch(1), ..parent.log.clone().unwrap() };
        let [left, right] = [1, 2].map(|half| Heir {
            id: TabletId(parent.id.0.wrapping_mul(31).wrapping_add(half)),
            log: log.clone(),
        });
        let halves = [left.id, right.id];
        let split = Command::Recut {
            table: parent.table,
            old: vec![(parent.id, parent.epoch)],
            cuts: vec![Key::from(at)],
            new: vec![left, right],
        };
        self.plane(parent.owner.node.0).propose(split).await.unwrap();
        halves
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes().into_iter().for_each(|node| self.kill(node));
    }
}

/// Keeps the node's runs on its disk, as a store's journal does.
async fn note_boot(disk: &dyn Disk, boot: BootId) -> Vec<BootId> {
    let earlier = disk.read("boots", 0, usize::MAX).await.unwrap_or_default();
    let all = [&earlier[..], &boot.0.to_le_bytes()].concat();
    disk.replace("boots", all.clone().into()).await.unwrap();
    all.as_chunks().0.iter().map(|boot| BootId(u64::from_le_bytes(*boot))).collect()
}

async fn own_tablets(
    host: Arc<Host>,
    plane: Arc<Plane>,
    reports: Arc<Mutex<BTreeMap<TabletId, TabletReport>>>,
    is_stuck: Arc<AtomicBool>,
    entered: Arc<Mutex<Vec<BootId>>>,
) {
    if plane.join(async { Ok(()) }).await.is_err() {
        return;
    }
    entered.lock().push(host.boot);
    let mut maps = plane.watch();
    loop {
        let map = maps.borrow_and_update().clone();
        let mine: Vec<_> = map.tablets().filter(|tablet| tablet.owner.boot == host.boot).collect();
        let bare = || TabletReport { stores: Some(Vec::new()), ..TabletReport::default() };
        plane.report(
            mine.iter().map(|t| (t.id, reports.lock().get(&t.id).cloned().unwrap_or_else(bare))).collect(),
        );
        let commands = mine.into_iter().filter(|_| !is_stuck.load(Relaxed)).filter_map(|info| {
            let (table, tablet, epoch) = (info.table, info.id, info.epoch);
            if info.is_open() {
                return info.move_to.map(|to| Command::Reassign { table, tablet, epoch, to: Some(to) });
            }
            Some(Command::Open { table, tablet, log: LogRef::new(epoch, &info.group, &map) })
        });
        futures::future::join_all(commands.map(|command| plane.propose(command))).await;
        let _ = timeout(ms(250), maps.changed()).await;
    }
}
