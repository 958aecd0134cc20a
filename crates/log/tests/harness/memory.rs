//! Nodes on one runtime, with a network and disks in memory.
#![allow(dead_code, reason = "each program uses a part")]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lg_log::Delay;
use lg_mux::{MemoryNetwork, Net};
use lg_shard::disk::Image;
use lg_shard::{Config, MemoryDisk};
use lg_types::{Host, NodeId};
use tokio::time::timeout;

use crate::harness::{Map, Node, Owned};

pub const CONFIG: Config = Config { file_bytes: 64 << 10, max_held_bytes: 8 << 20 };
pub const SECOND: Duration = Duration::from_secs(1);

pub struct Cluster {
    pub map: Map,
    pub network: MemoryNetwork,
    rng: fastrand::Rng,
    /// This node starts with a full disk.
    pub full: Option<u16>,
    nodes: Vec<(Node, Arc<MemoryDisk>)>,
}

impl Cluster {
    pub async fn start(seed: u64, size: u16) -> Cluster {
        let (network, rng) = (MemoryNetwork::new(seed), fastrand::Rng::with_seed(seed));
        network.set_delay(Duration::ZERO, Duration::from_millis(1));
        let mut cluster = Cluster { map: Map::new(), network, rng, full: None, nodes: Vec::new() };
        for id in 1..=size {
            let node = cluster.boot(id, Image::default()).await;
            cluster.nodes.push(node);
        }
        cluster
    }

    pub async fn boot(&mut self, id: u16, image: Image) -> (Node, Arc<MemoryDisk>) {
        self.boot_on(self.network.start(NodeId(id)), id, image).await
    }

    async fn boot_on(&mut self, net: Net, id: u16, image: Image) -> (Node, Arc<MemoryDisk>) {
        let (host, disk) =
            (Host::simulated(NodeId(id), SECOND, self.rng.u64(..)), MemoryDisk::new(self.rng.u64(..)));
        disk.restore(image);
        disk.set_full(self.full == Some(id));
        disk.set_sync_time(Duration::from_millis(2));
        (Node::start(host, net, disk.clone(), &self.map, CONFIG).await, disk)
    }

    /// Cuts the power, and restarts on `image` or else on what the disk kept.
    pub async fn restart(&mut self, id: u16, image: Option<Image>) {
        self.disk(id).crash();
        self.nodes[usize::from(id) - 1] = self.boot(id, image.unwrap_or(self.disk(id).image())).await;
    }

    /// Starts a second run of a store, which only the nodes of `side` reach. Returns the first, which runs on.
    pub async fn start_twin(&mut self, id: u16, image: Image, side: &[u16]) -> Node {
        let twin = self.boot_on(self.network.start_twin(NodeId(id)), id, image).await;
        side.iter().for_each(|&other| self.network.break_connection(NodeId(id), NodeId(other)));
        std::mem::replace(&mut self.nodes[usize::from(id) - 1], twin).0
    }

    pub fn node(&self, id: u16) -> &Node {
        &self.nodes[usize::from(id) - 1].0
    }

    pub fn disk(&self, id: u16) -> &MemoryDisk {
        &self.nodes[usize::from(id) - 1].1
    }

    pub fn held_bytes(&self) -> usize {
        self.nodes.iter().map(|(node, _)| node.store.held_bytes()).sum()
    }

    pub async fn open(&self, owner: u16) -> Owned {
        self.map.take_over(1, self.node(owner), "first").await.0
    }

    pub async fn recover(&self, owner: u16) -> Vec<Bytes> {
        let info = self.map.assign(1, self.node(owner));
        let recovered = self.node(owner).logs.recover(&info, |_| ()).await.unwrap();
        recovered.payloads.into_iter().map(|(_, payload)| payload).collect()
    }

    /// Why a recovery does not finish.
    pub async fn delay(&self, owner: u16) -> Delay {
        let (info, delay) = (self.map.assign(1, self.node(owner)), parking_lot::Mutex::new(None));
        let recovery = self.node(owner).logs.recover(&info, |why| *delay.lock() = Some(why));
        assert!(timeout(5 * SECOND, recovery).await.is_err());
        delay.into_inner().unwrap()
    }
}

pub fn noise(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes.into()
}

/// A cluster's tasks end only with its runtime.
pub fn alone<T>(case: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap()
        .block_on(case)
}
