//! Nodes with real sockets and files, each on a thread of its own.
#![allow(dead_code, reason = "each program uses a part")]

use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use lg_mux::{Credentials, Net};
use lg_shard::{Config, Disk, RealDisk};
use lg_types::{Host, NodeId};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::harness::{Map, Node};

pub struct Running {
    pub node: Node,
    pub address: String,
    pub runtime: Handle,
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

pub fn disk(dir: &Path, id: u16) -> Arc<dyn Disk> {
    RealDisk::open(dir.join(id.to_string())).unwrap()
}

pub async fn start(id: u16, disk: Arc<dyn Disk>, map: &Map, credentials: &Credentials) -> Running {
    let (runtime, (stop, stopped)) =
        (Builder::new_current_thread().enable_all().build().unwrap(), oneshot::channel());
    let (handle, map, credentials) = (runtime.handle().clone(), map.clone(), credentials.clone());
    let thread = std::thread::spawn(move || runtime.block_on(stopped).unwrap_or(()));
    let started = handle.spawn(async move {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let net = Net::listen(NodeId(id), listener, &credentials);
        (Node::start(Host::real(NodeId(id)), net, disk, &map, Config::default()).await, address)
    });
    let (node, address) = started.await.unwrap();
    Running { node, address, runtime: handle, stop, thread }
}

pub fn introduce(all: &[Running]) {
    for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
        one.node.net.set_address(other.node.host.node, &other.address);
    }
}

impl Running {
    /// Ends every task of the node where it stands.
    pub fn kill(self) {
        drop(self.stop);
        self.thread.join().unwrap();
    }
}
