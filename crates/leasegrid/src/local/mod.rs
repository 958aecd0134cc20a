//! A cluster on loopback, one process a node, all under one directory:
//!
//! ```text
//! cluster.toml    the nodes and their ports
//! secrets/        as `init` writes them
//! node-1/ ...     each node's data, and nothing else, so that one can be wiped or put back
//! run/            each node's log, and a pid file that stays locked for as long as it runs
//! ```

mod up;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use lg_control::GROUP_SIZE;
use lg_types::release::formats;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

pub use self::up::{UpArgs, up};
use crate::admin::Contact;
use crate::http::client;
use crate::node::directory::read_versioned;
use crate::secrets::{Secrets, write_private};
use crate::status::{NodeStatus, Status};

const FILE: &str = "cluster.toml";
const FORMAT: u32 = formats::CLUSTER_TOML.fixed() as u32;

#[derive(clap::Args)]
pub struct ClusterDir {
    /// The local cluster's directory. For `status`, `drain`, `remove`, `maintenance`, `balance`, `scrub`, `finalize` and `accept-loss`, a node's will do too
    #[arg(long, default_value = ".leasegrid")]
    pub dir: PathBuf,
}

pub struct LocalCluster {
    dir: PathBuf,
    layout: Layout,
    secrets: Secrets,
    /// Held by a command that changes the layout or starts nodes.
    lock: Option<File>,
}

#[derive(Serialize, Deserialize)]
struct Layout {
    format: u32,
    /// The first node's SQL port. The others follow it.
    port: u16,
    /// Pretend that the nodes are spread over this many machines.
    machines: Option<u16>,
    /// And over this many zones.
    zones: Option<u16>,
    nodes: Vec<LocalNode>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LocalNode {
    id: u16,
    peer_port: u16,
    http_port: u16,
    removed: bool,
}

fn loopback(port: u16) -> String {
    format!("127.0.0.1:{port}")
}

impl LocalCluster {
    pub fn open(dir: &Path) -> Result<LocalCluster> {
        let layout = read_versioned(&dir.join(FILE), FORMAT)?;
        let layout =
            layout.with_context(|| format!("no cluster in {}; `leasegrid up` starts one", dir.display()))?;
        Ok(LocalCluster {
            dir: dir.canonicalize()?,
            layout,
            secrets: Secrets::load(&dir.join("secrets"))?,
            lock: None,
        })
    }

    pub fn open_to_change(dir: &Path) -> Result<LocalCluster> {
        let lock = File::open(dir)?;
        lock.lock()?;
        Ok(LocalCluster { lock: Some(lock), ..LocalCluster::open(dir)? })
    }

    pub fn urls(&self) -> Vec<String> {
        self.nodes().map(|node| self.secrets.url(&self.sql_addr(node))).collect()
    }

    /// The process of a node that is running.
    pub fn pid(&self, id: u16) -> Option<Pid> {
        let path = self.run_file(id, "pid");
        File::open(&path).ok()?.try_lock_shared().err()?;
        Pid::from_raw(fs::read_to_string(path).ok()?.trim().parse().ok()?)
    }

    /// Returns how many nodes were running.
    pub fn stop(&self) -> Result<usize> {
        let running = || self.layout.nodes.iter().filter_map(|node| self.pid(node.id));
        let (count, started) = (running().count(), Instant::now());
        // All freeze before any ends, or the last would spend their final moments on takeovers.
        for signal in [Signal::STOP, Signal::KILL] {
            // It fails only for a process that has just ended.
            running().for_each(|pid| kill_process(pid, signal).unwrap_or_default());
        }
        while let Some(pid) = running().next() {
            if started.elapsed() > Duration::from_secs(60) {
                bail!("process {} does not end", pid.as_raw_nonzero());
            }
            sleep(Duration::from_millis(10));
        }
        Ok(count)
    }

    pub fn contact(&self, avoid: Option<u16>) -> Result<Contact> {
        let running = self.nodes().filter(|node| Some(node.id) != avoid && self.pid(node.id).is_some());
        let mut answering = running
            .map(|node| loopback(node.http_port))
            .filter(|address| client::answers(address))
            .peekable();
        // One that has not joined knows only why not, and may have another cluster's disk.
        let first = answering.peek().cloned();
        let address = answering.take(GROUP_SIZE).find(|address| client::readiness(address).is_ok()).or(first);
        let address = address.context("no node is running; `leasegrid up` starts them")?;
        Ok(Contact { address, secrets: self.secrets.clone() })
    }

    /// What the cluster says of itself, with what only this machine knows.
    pub fn status(&self) -> Result<Status> {
        let mut status =
            self.contact(None).and_then(|contact| contact.status()).unwrap_or_else(Status::unknown);
        let mut told = std::mem::take(&mut status.nodes);
        for local in &self.layout.nodes {
            let mut node =
                told.extract_if(.., |node| node.id == local.id).next().unwrap_or_else(|| NodeStatus {
                    id: local.id,
                    state: "joining".into(),
                    zone: self.zone(local),
                    machine: self.machine(local),
                    sql_addr: self.sql_addr(local),
                    peer_addr: loopback(local.peer_port),
                    http_addr: loopback(local.http_port),
                    ..NodeStatus::default()
                });
            node.pid = self.pid(local.id).map(|pid| pid.as_raw_nonzero().get());
            node.dir = Some(self.node_dir(local.id));
            if node.pid.is_none() && node.state != "removed" {
                node.state = if local.removed { "removed" } else { "down" }.into();
            }
            status.nodes.push(node);
        }
        status.nodes.append(&mut told);
        Ok(status)
    }

    /// Notes that a node was removed, so that `up` no longer starts it.
    pub fn forget(&mut self, id: u16) -> Result<()> {
        self.layout.nodes.iter_mut().filter(|node| node.id == id).for_each(|node| node.removed = true);
        self.save()
    }

    fn save(&self) -> Result<()> {
        write_private(&self.dir.join(FILE), &toml::to_string(&self.layout)?)
    }

    fn nodes(&self) -> impl Iterator<Item = &LocalNode> {
        self.layout.nodes.iter().filter(|node| !node.removed)
    }

    fn sql_addr(&self, node: &LocalNode) -> String {
        loopback(self.layout.port + (node.id - 1))
    }

    fn machine(&self, node: &LocalNode) -> String {
        match self.layout.machines {
            Some(machines) => format!("machine-{}", (node.id - 1) % machines + 1),
            None => crate::node::host_name(),
        }
    }

    fn zone(&self, node: &LocalNode) -> Option<String> {
        self.layout.zones.map(|zones| format!("zone-{}", (node.id - 1) % zones + 1))
    }

    fn node_dir(&self, id: u16) -> PathBuf {
        self.dir.join(format!("node-{id}"))
    }

    fn run_file(&self, id: u16, extension: &str) -> PathBuf {
        self.dir.join(format!("run/node-{id}.{extension}"))
    }
}
