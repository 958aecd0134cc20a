//! A control plane inside one process, for tests of the layers above it.
//!
//! It follows the same rules as the real one, but has no Raft, and detects and balances nothing by itself.
//! Each node's time starts from its own date, so tests can set them far apart.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use lg_types::cluster::{
    ClusterMap, Command, Control, ControlUnavailable, Health, Holdings, Levels, NodeInfo, NodePlan,
    NodeState, Offer, Permit, PlacementEdit, TabletInfo, TabletReport, Wish,
};
use lg_types::{Host, NodeId, TabletId, Timestamp, YEAR};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::ledger::Ledger;
use crate::planner::Planner;
use crate::sets;

/// Join at least six nodes before creating a table.
#[derive(Clone)]
pub struct LocalCluster(Arc<Shared>);

struct Shared {
    planner: Mutex<Planner>,
    ledger: Mutex<Ledger>,
    map: watch::Sender<Arc<ClusterMap>>,
    nodes: Mutex<BTreeMap<NodeId, Arc<LocalControl>>>,
}

struct LocalControl {
    node: NodeId,
    cluster: std::sync::Weak<Shared>,
    map: watch::Sender<Arc<ClusterMap>>,
    cut_off: Mutex<bool>,
    report: Mutex<BTreeMap<TabletId, TabletReport>>,
    hear: OnceLock<Box<dyn Fn(Wish) + Send + Sync>>,
}

impl Default for LocalCluster {
    fn default() -> LocalCluster {
        let planner = Mutex::new(Planner::new(ClusterMap::default(), 0));
        LocalCluster(Arc::new(Shared {
            planner,
            ledger: Mutex::default(),
            map: watch::Sender::default(),
            nodes: Mutex::default(),
        }))
    }
}

impl LocalCluster {
    /// Adds a node on a machine of its own. A new boot of a known node gives its tablets new epochs, and
    /// leaves the old boot's handle cut off. Handles work for as long as the cluster is kept.
    pub fn join(&self, host: &Host) -> Arc<dyn Control> {
        host.clock.set_pace(Timestamp::of_date(host.wall.now()), YEAR);
        let control = Arc::new(LocalControl {
            node: host.node,
            cluster: Arc::downgrade(&self.0),
            map: watch::Sender::new(self.map()),
            cut_off: Mutex::new(false),
            report: Mutex::default(),
            hear: OnceLock::new(),
        });
        if let Some(old) = self.0.nodes.lock().insert(host.node, control.clone()) {
            *old.cut_off.lock() = true;
        }
        let node = NodeInfo {
            id: host.node,
            boot: host.boot,
            state: NodeState::Up,
            machine: format!("machine-{:04}", host.node.0),
            peer_addr: String::new(),
            sql_addr: String::new(),
            http_addr: String::new(),
            plan: NodePlan::Stay,
        };
        self.change(|planner| planner.join(node));
        control
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.0.map.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.0.map.subscribe()
    }

    /// A node that is down or removed loses its tablets at once.
    pub fn set_state(&self, node: NodeId, state: NodeState) {
        self.change(|planner| planner.set_state(node, state));
    }

    pub fn set_machine(&self, node: NodeId, machine: &str) {
        self.change(|planner| planner.update_node(node, |node| node.machine = machine.into()));
    }

    pub fn set_zone(&self, node: NodeId, zone: &str) {
        self.change(|planner| planner.set_zone(node, Some(zone.into())));
    }

    pub fn set_plan(&self, node: NodeId, plan: NodePlan) {
        self.change(|planner| planner.set_plan(node, plan));
    }

    pub fn activate(&self, version: lg_types::release::Version) {
        self.change(|planner| planner.activate(version));
    }

    pub fn place(&self, edit: PlacementEdit) {
        self.change(|planner| planner.place(edit));
    }

    /// Sets `move_to`, as the balancer would. [`Command::Reassign`] moves a tablet by force.
    pub fn request_move(&self, tablet: TabletId, to: NodeId) {
        self.change(|planner| planner.request_move(tablet, Some(to)));
    }

    /// Tells an owner once, as the leader would every round.
    pub fn wish(&self, owner: NodeId, wish: Wish) {
        let control = self.0.nodes.lock()[&owner].clone();
        control.hear.get().expect("the node owns tablets")(wish);
    }

    pub fn command(&self, command: Command) {
        self.change(|planner| planner.command(command));
    }

    /// While a node is cut off its map stays as it was, and its calls fail.
    pub fn cut_off(&self, node: NodeId, cut_off: bool) {
        *self.0.nodes.lock()[&node].cut_off.lock() = cut_off;
        self.change(|_| ());
    }

    /// What the owners last reported of their tablets.
    pub fn reports(&self) -> BTreeMap<TabletId, TabletReport> {
        let (map, nodes) = (self.map(), self.0.nodes.lock());
        let report = |tablet: &Arc<TabletInfo>| {
            Some((tablet.id, nodes[&tablet.owner.node].report.lock().get(&tablet.id)?.clone()))
        };
        map.tablets().filter_map(report).collect()
    }

    fn change<T>(&self, event: impl FnOnce(&mut Planner) -> T) -> T {
        let mut planner = self.0.planner.lock();
        let (before, outcome) = (self.map(), event(&mut planner));
        if sets::may_differ(&before, planner.map())
            && let Some(sets) = sets::rearranged(planner.map())
        {
            planner.place(PlacementEdit::Sets(sets));
        }
        planner.finish();
        let map = Arc::new(planner.map().clone());
        let nodes = self.0.nodes.lock();
        let reachable = nodes.values().filter(|node| !*node.cut_off.lock());
        for cached in reachable.map(|node| &node.map).chain([&self.0.map]) {
            cached.send_if_modified(|old| std::mem::replace(old, map.clone()).version != map.version);
        }
        outcome
    }
}

impl LocalControl {
    async fn reach(&self) -> Result<LocalCluster, ControlUnavailable> {
        // A real call takes time, and a caller that retries at once must not spin.
        let cut_off = *self.cut_off.lock();
        tokio::time::sleep(std::time::Duration::from_millis(if cut_off { 100 } else { 1 })).await;
        self.cluster.upgrade().filter(|_| !*self.cut_off.lock()).map(LocalCluster).ok_or(ControlUnavailable)
    }
}

#[async_trait::async_trait]
impl Control for LocalControl {
    fn watch(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.map.subscribe()
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    async fn refresh(&self) -> Result<(), ControlUnavailable> {
        self.reach().await.map(drop)
    }

    async fn propose(&self, command: Command) -> Result<(), ControlUnavailable> {
        self.reach().await.map(|cluster| cluster.command(command))
    }

    /// These nodes' clocks are not meant to agree, so each leaps alone.
    async fn leap(&self, _: Timestamp) -> Result<(), ControlUnavailable> {
        Ok(())
    }

    fn report(&self, tablets: BTreeMap<TabletId, TabletReport>) {
        *self.report.lock() = tablets;
    }

    async fn weigh(&self, disk_bytes: u64, holdings: Holdings) -> Result<Option<Levels>, ControlUnavailable> {
        let cluster = self.reach().await?;
        Ok(cluster.change(|planner| cluster.0.ledger.lock().weigh(planner, self.node, disk_bytes, holdings)))
    }

    async fn ask_to_move(&self, offers: Vec<Offer>) -> Result<Option<Permit>, ControlUnavailable> {
        let cluster = self.reach().await?;
        Ok(cluster.0.ledger.lock().permit(&cluster.map(), self.node, offers))
    }

    fn on_wish(&self, hear: Box<dyn Fn(Wish) + Send + Sync>) {
        self.hear.get_or_init(|| hear);
    }

    async fn reports(&self) -> Result<BTreeMap<TabletId, TabletReport>, ControlUnavailable> {
        Ok(self.reach().await?.reports())
    }

    async fn report_of(&self, tablet: &TabletInfo) -> Option<TabletReport> {
        LocalCluster(self.cluster.upgrade()?).reports().remove(&tablet.id)
    }

    async fn health(&self) -> Result<Health, ControlUnavailable> {
        let problems = self.reports().await?.into_values().filter_map(|report| report.trouble).collect();
        Ok(Health { problems, ..Health::default() })
    }

    async fn diagnose(&self) -> String {
        "this node is cut off".into()
    }
}
