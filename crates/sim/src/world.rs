//! The machines, and the loop that gives each its turn.
//!
//! Every process has a tokio runtime of its own, on a paused clock. To kill a process we drop its
//! runtime, and to stop it we skip its turns, so neither needs any help from the code under test.

use std::sync::Arc;
use std::time::Duration;

use lg_mux::MemoryNetwork;
use lg_shard::MemoryDisk;
use lg_types::cluster::{ClusterMap, TabletInfo};
use lg_types::release::Release;
use lg_types::{Host, NodeId};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::clocks::DateError;
use crate::node::{self, Services, Sizes};
use crate::trace::{NODE, NOW};
use crate::{membership, upgrade};

/// From one node to another.
pub type Link = (NodeId, NodeId);

pub struct World {
    pub rng: fastrand::Rng,
    pub network: MemoryNetwork,
    pub sizes: Sizes,
    machines: Vec<Machine>,
    /// Once for each fault that cuts it.
    cut: Vec<Link>,
    /// How long each turn lasts.
    tick: Duration,
    /// How often tablets became one.
    pub merges: usize,
    pub removals: usize,
    /// The newest that any node has ever had.
    pub last_map: Arc<ClusterMap>,
}

pub struct Machine {
    pub disk: Arc<MemoryDisk>,
    date_error: DateError,
    /// Of its monotonic clock, where 1 is right.
    pub speed: u32,
    /// Takes the place of its own for a while.
    pub foreign_disk: Option<Arc<MemoryDisk>>,
    /// What its next process runs.
    pub release: Release,
    pub zone: Option<char>,
    pub process: Option<Process>,
}

pub struct Process {
    pub host: Arc<Host>,
    runtime: Runtime,
    main: JoinHandle<()>,
    services: watch::Receiver<Option<Services>>,
    pub is_stopped: bool,
    /// Time that its clock has yet to notice.
    pub missed: Duration,
    pub has_clients: bool,
}

impl World {
    /// It takes one of `layouts`, if there are any. Each has a letter for each node's zone.
    pub fn new(seed: u64, layouts: &[&str]) -> World {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut sizes, layout) = (Sizes::draw(&mut rng), rng.choice(layouts));
        sizes.nodes = layout.map_or(sizes.nodes, |layout| layout.len() as u16);
        let mut world = World::of(rng, sizes);
        let zones = layout.into_iter().flat_map(|layout| layout.chars());
        world.machines.iter_mut().zip(zones).for_each(|(machine, zone)| machine.zone = Some(zone));
        world
    }

    pub fn of(mut rng: fastrand::Rng, sizes: Sizes) -> World {
        let network = MemoryNetwork::with_clock(rng.u64(..), || NOW.get());
        let machine = |_| Machine {
            disk: MemoryDisk::new(rng.u64(..)),
            date_error: DateError::default(),
            speed: 1,
            foreign_disk: None,
            release: Release::own(),
            zone: None,
            process: None,
        };
        let machines = (0..sizes.nodes).map(machine).collect();
        let tick = Duration::from_millis(rng.u64(1..=3));
        let (cut, merges, removals, last_map) = Default::default();
        World { rng, network, sizes, machines, cut, tick, merges, removals, last_map }
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        (1..=self.sizes.nodes).map(NodeId).collect()
    }

    /// The nodes in the zone of `node`, and the others.
    pub fn zone_of(&mut self, node: NodeId) -> (Vec<NodeId>, Vec<NodeId>) {
        let zone = self.machine(node).zone;
        self.nodes().into_iter().partition(|other| self.machine(*other).zone == zone)
    }

    pub fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[usize::from(node.0) - 1]
    }

    pub fn process(&mut self, node: NodeId) -> Option<&mut Process> {
        self.machine(node).process.as_mut()
    }

    /// The newest map that any node has.
    pub fn map(&self) -> Arc<ClusterMap> {
        let services = self.machines.iter().filter_map(|machine| machine.process.as_ref()?.services());
        let maps = services.map(|services| lg_types::cluster::Control::map(&*services.plane));
        maps.max_by_key(|map| map.version).unwrap_or_default()
    }

    /// Logs the newest map.
    pub fn describe(&self) {
        let map = self.map();
        map.nodes.values().for_each(|node| tracing::info!("{:?} is {:?}", node.member(), node.state));
        map.tablets().for_each(|tablet| tracing::info!("{tablet:?}"));
    }

    /// Starts the node's process, unless it has one.
    pub fn start(&mut self, node: NodeId) {
        if self.process(node).is_some() {
            return;
        }
        let runtime =
            Builder::new_current_thread().enable_time().start_paused(true).build().expect("it needs no I/O");
        let entered = runtime.enter();
        let wall_time = self.machine(node).date_error.date();
        let (host, net) = (Host::simulated(node, wall_time, self.rng.u64(..)), self.network.start(node));
        let (sender, services) = watch::channel(None);
        let Machine { disk, foreign_disk, release, zone, .. } = self.machine(node);
        let host = host.running(release.clone());
        let disk = foreign_disk.as_ref().unwrap_or(disk).clone();
        let life = node::run(host.clone(), net, disk, *zone, self.sizes.clone(), sender);
        let main = runtime.spawn(async {
            let reason = life.await.unwrap_or_else(|error| error.to_string());
            tracing::warn!("exits: {reason}");
        });
        drop(entered);
        let missed = Duration::ZERO;
        self.machine(node).process =
            Some(Process { host, runtime, main, services, is_stopped: false, missed, has_clients: false });
    }

    /// Steps the machine's date, which outlasts its process.
    pub fn set_date(&mut self, node: NodeId, error: DateError) {
        self.machine(node).date_error = error;
        self.process(node)
            .into_iter()
            .for_each(|process| process.read(|host| host.wall.set_simulated(error.date())));
    }

    /// Like `kill -9`: the disk keeps even what was not synced.
    pub fn kill(&mut self, node: NodeId) {
        self.network.crash(node);
        self.machine(node).process = None;
    }

    pub fn cut_power(&mut self, node: NodeId) {
        self.kill(node);
        self.machine(node).disk.crash();
    }

    pub fn cut(&mut self, links: &[Link]) {
        tracing::info!("cutting {:?}", links.iter().map(|(from, to)| (from.0, to.0)).collect::<Vec<_>>());
        links.iter().for_each(|&(from, to)| self.network.block(from, to));
        self.cut.extend(links);
    }

    /// Undoes one [`World::cut`].
    pub fn mend(&mut self, links: &[Link]) {
        tracing::info!("mending {} links", links.len());
        for link in links {
            let index = self.cut.iter().position(|cut| cut == link).expect("it was cut");
            self.cut.swap_remove(index);
        }
        self.network.heal();
        self.cut.iter().for_each(|&(from, to)| self.network.block(from, to));
    }

    /// Runs `work` on a node that has joined.
    pub fn spawn<F>(
        &mut self,
        node: NodeId,
        work: impl FnOnce(Services) -> F,
    ) -> Option<JoinHandle<F::Output>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let process = self.process(node)?;
        Some(process.runtime.spawn(work(process.services()?)))
    }

    /// Gives every process one turn, in a random order.
    pub fn step(&mut self) {
        let mut order = self.nodes();
        self.rng.shuffle(&mut order);
        for node in order {
            let tick = self.tick * self.machine(node).speed;
            if self.process(node).is_some_and(|process| process.take_turn(tick)) {
                self.kill(node);
            }
        }
        self.watch_map();
        NOW.set(NOW.get() + self.tick);
    }

    fn watch_map(&mut self) {
        let map = self.map();
        if map.version > self.last_map.version {
            let before = std::mem::replace(&mut self.last_map, map.clone());
            let is_merged =
                |new: &&Arc<TabletInfo>| before.tablets_in(new.table, &new.range).nth(1).is_some();
            self.merges += map.tablets().filter(is_merged).count();
            upgrade::check(self, &map);
            membership::discard_removed(self, &before, &map);
        }
    }
}

impl Process {
    pub fn has_joined(&self) -> bool {
        self.services.borrow().is_some()
    }

    /// On the process's own monotonic clock.
    pub fn read<T>(&self, read: impl FnOnce(&Host) -> T) -> T {
        let _entered = self.runtime.enter();
        read(&self.host)
    }

    /// Whether it has written shards to `store` that no tablet names yet.
    pub fn is_writing_to(&self, store: NodeId) -> bool {
        self.services().is_some_and(|services| services.storage.writing_to().contains(&store))
    }

    fn services(&self) -> Option<Services> {
        self.services.borrow().clone()
    }

    /// Returns whether it has exited.
    fn take_turn(&mut self, tick: Duration) -> bool {
        if self.is_stopped {
            self.missed += tick;
            return false;
        }
        NODE.set(Some(self.host.node));
        let missed = std::mem::take(&mut self.missed);
        self.runtime.block_on(async {
            if !missed.is_zero() {
                tokio::time::advance(missed).await;
            }
            // A paused clock moves only when no task can run.
            tokio::time::sleep(tick).await;
        });
        NODE.set(None);
        self.main.is_finished()
    }
}
