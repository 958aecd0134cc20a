//! A node's settings. Flags override the environment, which overrides the file.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lg_threads::busy;
use lg_types::NodeId;
use serde::Deserialize;

use super::resident::Limits;

const SQL_PORT: u16 = 5433;
const HTTP_PORT: u16 = 5435;
/// What a node may need for its tablets and stores, however small its share of the machine is.
const LEAST_OWN_MIB: usize = 128;

#[derive(clap::Args, Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct NodeArgs {
    /// A TOML file whose keys are the names of these flags
    #[arg(long, env = "LEASEGRID_CONFIG", value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// This node's number, from 1 to 4095. Each node needs its own
    #[arg(long, env = "LEASEGRID_ID")]
    id: Option<u16>,
    /// Where this node keeps its data
    #[arg(long, env = "LEASEGRID_DIR")]
    dir: Option<PathBuf>,
    /// The directory that `leasegrid init` wrote [default: leasegrid-secrets]
    #[arg(long, env = "LEASEGRID_SECRETS", value_name = "DIR")]
    secrets: Option<PathBuf>,
    /// Nodes to look for the cluster at. To found one, give six or more, the same on each of them
    #[arg(long, env = "LEASEGRID_PEERS", value_delimiter = ',', value_name = "ID=HOST:PORT,...")]
    peers: Option<Vec<String>>,
    /// Where other nodes reach this one [default: its own entry in --peers]
    #[arg(long, env = "LEASEGRID_PEER_ADDR", value_name = "HOST:PORT")]
    peer_addr: Option<String>,
    /// Where SQL clients reach it [default: port 5433 of the peer address's host]
    #[arg(long, env = "LEASEGRID_SQL_ADDR", value_name = "HOST:PORT")]
    sql_addr: Option<String>,
    /// Where it serves metrics, health checks and the console [default: port 5435 of that host]
    #[arg(long, env = "LEASEGRID_HTTP_ADDR", value_name = "HOST:PORT")]
    http_addr: Option<String>,
    /// Listen on this address, such as 0.0.0.0, instead of the hosts above
    #[arg(long, env = "LEASEGRID_LISTEN", value_name = "IP")]
    listen: Option<std::net::IpAddr>,
    /// Its failure domain: shards of one record go to different machines, if there are enough [default: the host name]
    #[arg(long, env = "LEASEGRID_MACHINE", value_name = "NAME")]
    machine: Option<String>,
    /// The failure domain above the machine. With three nodes or more in each of three zones or more, the cluster survives the loss of any one
    #[arg(long, env = "LEASEGRID_ZONE", value_name = "NAME")]
    zone: Option<String>,
    /// Threads for requests: the first for leases and writes, and any others for SQL sessions. Queries have their own [default: 1 to 13, by cores]
    #[arg(long, env = "LEASEGRID_THREADS")]
    threads: Option<usize>,
    /// How many nodes share this machine's cores and memory. Each sizes itself to its share [default: 1]
    #[arg(long, env = "LEASEGRID_LOCAL_NODES")]
    local_nodes: Option<usize>,
    /// With four cores for each of several local nodes, pin this one's two main threads while busy [default: true]
    #[arg(long, env = "LEASEGRID_SEAT")]
    seat: Option<bool>,
    /// With one core for this node at most, wait up to 0.2 ms a turn to gather larger batches [default: true]
    #[arg(long, env = "LEASEGRID_NAPS")]
    naps: Option<bool>,
    /// Send a lost packet to a peer again after 8 ms, not 200, where the kernel can: from Linux 6.15 [default: true]
    #[arg(long, env = "LEASEGRID_QUICK_RETRANSMITS")]
    quick_retransmits: Option<bool>,
    /// Memory for all that clients make the node hold, in MiB. Past it the largest statements fail [default: half of this node's share of the machine]
    #[arg(long, env = "LEASEGRID_MEMORY_MIB", value_name = "MIB")]
    memory_mib: Option<usize>,
    /// The part of that for joins, groups and sorts, in MiB. Past it they spill to disk or queue [default: half, up to 2048]
    #[arg(long, env = "LEASEGRID_QUERY_MEMORY_MIB", value_name = "MIB")]
    query_memory_mib: Option<usize>,
    /// Memory for caching rows, in MiB [default: a quarter of this node's share of the machine, up to 512]
    #[arg(long, env = "LEASEGRID_ROW_CACHE_MIB", value_name = "MIB")]
    row_cache_mib: Option<u32>,
    /// Tablets split at this size, times their table's tablets per node, in KiB [default: 32768]
    #[arg(long, env = "LEASEGRID_SPLIT_KIB", value_name = "KIB")]
    split_kib: Option<std::num::NonZeroU32>,
    /// The values in a full segment, before they are encoded, in KiB [default: 32768]
    #[arg(long, env = "LEASEGRID_SEGMENT_KIB", value_name = "KIB")]
    segment_kib: Option<usize>,
    /// How many segments of loads it writes at once. Raise it along with a small --segment-kib [default: 3]
    #[arg(long, env = "LEASEGRID_LOAD_TASKS", value_name = "COUNT")]
    load_tasks: Option<usize>,
    /// Remove a node that has been down for this long, if eight others are up, few are down and no data depends on it [default: 3600]
    #[arg(long, env = "LEASEGRID_REMOVE_AFTER_SECS", value_name = "SECONDS")]
    remove_after_secs: Option<u64>,
    /// Check every segment file for rot at least this often. The scrub speeds up to keep it [default: 604800, a week]
    #[arg(long, env = "LEASEGRID_SCRUB_PERIOD_SECS", value_name = "SECONDS")]
    scrub_period_secs: Option<u32>,
    /// Rebuild a node's shards elsewhere once it has been down for this long [default: 20]
    #[arg(long, env = "LEASEGRID_REBUILD_AFTER_SECS", value_name = "SECONDS")]
    rebuild_after_secs: Option<u32>,
    /// The same while all of its zone is down [default: 1800]
    #[arg(long, env = "LEASEGRID_REBUILD_ZONE_AFTER_SECS", value_name = "SECONDS")]
    rebuild_zone_after_secs: Option<u32>,
    /// The most that this node fetches to rebuild shards, or sends to move them. Balancing fills a node at half of it [default: 80]
    #[arg(long, env = "LEASEGRID_REPAIR_MIB_PER_SEC", value_name = "MIB")]
    repair_mib_per_sec: Option<std::num::NonZeroU32>,
    /// Nodes get shards in proportion to this size, in MiB. It is no limit [default: that of the file system of --dir]
    #[arg(long, env = "LEASEGRID_DISK_MIB", value_name = "MIB")]
    disk_mib: Option<std::num::NonZeroU32>,
}

pub struct Config {
    pub id: NodeId,
    pub dir: PathBuf,
    pub secrets: PathBuf,
    pub listen: Option<std::net::IpAddr>,
    pub quick_retransmits: bool,
    pub threads: busy::Config,
    pub seat: bool,
    pub memory: Limits,
    pub query_memory_bytes: usize,
    pub services: lg_node::Config,
}

impl NodeArgs {
    pub fn resolve(self) -> Result<Config> {
        let file: NodeArgs = match &self.config {
            Some(path) => {
                let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
                read().with_context(|| format!("cannot use {}", path.display()))?
            }
            None => NodeArgs::default(),
        };
        let id = node_id(self.id.or(file.id).context("--id is required")?)?;
        let mut seeds = BTreeMap::new();
        for peer in self.peers.or(file.peers).context("--peers is required")? {
            let (id, address) =
                parse_peer(&peer).with_context(|| format!("bad entry {peer:?} in --peers"))?;
            ensure!(seeds.insert(id, address).is_none(), "--peers lists node {id} twice");
        }
        let peer_addr = self.peer_addr.or(file.peer_addr).or_else(|| seeds.get(&id).cloned());
        let peer_addr =
            peer_addr.with_context(|| format!("give --peer-addr, or list node {id} in --peers"))?;
        let (host, _) = split_address(&peer_addr).context("bad --peer-addr")?;
        let sql_addr = self.sql_addr.or(file.sql_addr).unwrap_or_else(|| format!("{host}:{SQL_PORT}"));
        let http_addr = self.http_addr.or(file.http_addr).unwrap_or_else(|| format!("{host}:{HTTP_PORT}"));
        split_address(&sql_addr).context("bad --sql-addr")?;
        split_address(&http_addr).context("bad --http-addr")?;
        ensure!(
            !matches!(host, "0.0.0.0" | "[::]"),
            "other nodes cannot dial {peer_addr}; give a real address, and use --listen"
        );
        ensure!(
            seeds.keys().any(|seed| *seed != id),
            "--peers lists no other node, and a cluster needs six or more"
        );

        let local_nodes = self.local_nodes.or(file.local_nodes).unwrap_or(1);
        ensure!(local_nodes > 0, "--local-nodes must be 1 or more");
        let threads = self.threads.or(file.threads).unwrap_or(busy::default_threads(local_nodes));
        ensure!((1..=256).contains(&threads), "--threads must be from 1 to 256");
        let share_mib = (lg_memory::machine_bytes() >> 20) / local_nodes;
        let [memory_mib, query_memory_mib] = budgets(
            share_mib,
            self.memory_mib.or(file.memory_mib),
            self.query_memory_mib.or(file.query_memory_mib),
        )?;

        let machine = match self.machine {
            // The image sets it so, since a container's host name is not its machine's.
            Some(name) if name.is_empty() => file.machine.context(
                "set --machine or LEASEGRID_MACHINE to the name of the real machine that this node runs on",
            )?,
            name => name.or(file.machine).unwrap_or_else(host_name),
        };
        ensure!((1..=255).contains(&machine.len()), "--machine must be from 1 to 255 bytes long");
        let zone = self.zone.or(file.zone);
        ensure!(
            zone.iter().all(|zone| (1..=255).contains(&zone.len())),
            "--zone must be from 1 to 255 bytes long"
        );
        let remove_after =
            Duration::from_secs(self.remove_after_secs.or(file.remove_after_secs).unwrap_or(3600));
        let control =
            lg_control::Config { zone, machine, peer_addr, sql_addr, http_addr, seeds, remove_after };
        let (mut rows, mut tablet) = (lg_rows::Config::default(), lg_tablet::Config::default());
        let cache_mib = self.row_cache_mib.or(file.row_cache_mib).unwrap_or((share_mib / 4).min(512) as u32);
        let process_mib = (share_mib / 8 * 7).max(memory_mib + cache_mib as usize + LEAST_OWN_MIB);
        rows.row_cache_bytes = (u64::from(cache_mib) << 20) / 4;
        rows.segments.block_cache_bytes = 3 * rows.row_cache_bytes;
        rows.filter_cache_bytes = ((share_mib as u64) << 20) / 16;
        rows.segments.index_cache_bytes = rows.filter_cache_bytes / 2;
        rows.memtable_bytes = rows.memtable_bytes.min(((memory_mib as u64) << 20) / 2);
        if let Some(kib) = self.segment_kib.or(file.segment_kib) {
            ensure!((1..=1 << 18).contains(&kib), "--segment-kib must be from 1 to 262144");
            rows.segment_bytes = kib << 10;
        }
        rows.load_tasks = self.load_tasks.or(file.load_tasks).unwrap_or(rows.load_tasks);
        ensure!((3..=256).contains(&rows.load_tasks), "--load-tasks must be from 3 to 256");
        if let Some(seconds) = self.scrub_period_secs.or(file.scrub_period_secs) {
            ensure!(seconds >= 10, "--scrub-period-secs must be 10 or more");
            rows.segments.scrub_period = Duration::from_secs(seconds.into());
        }
        if let Some(kib) = self.split_kib.or(file.split_kib) {
            tablet.split_bytes = u64::from(kib.get()) << 10;
        }
        if let Some(seconds) = self.rebuild_after_secs.or(file.rebuild_after_secs) {
            rows.rebuild_after = Duration::from_secs(seconds.into());
        }
        if let Some(seconds) = self.rebuild_zone_after_secs.or(file.rebuild_zone_after_secs) {
            rows.rebuild_zone_after = Duration::from_secs(seconds.into());
        }
        if let Some(mib) = self.repair_mib_per_sec.or(file.repair_mib_per_sec) {
            rows.segments.repair_rate = u64::from(mib.get()) << 20;
        }
        let dir = self.dir.or(file.dir).context("--dir is required")?;
        rows.disk_bytes = match self.disk_mib.or(file.disk_mib) {
            Some(mib) => u64::from(mib.get()) << 20,
            None => file_system_bytes(&dir).with_context(|| format!("cannot use {}", dir.display()))?,
        };
        Ok(Config {
            id,
            dir,
            secrets: std::path::absolute(
                self.secrets.or(file.secrets).unwrap_or("leasegrid-secrets".into()),
            )?,
            listen: self.listen.or(file.listen),
            quick_retransmits: self.quick_retransmits.or(file.quick_retransmits).unwrap_or(true),
            seat: self.seat.or(file.seat).unwrap_or(true),
            threads: busy::Config { threads, local_nodes, naps: self.naps.or(file.naps).unwrap_or(true) },
            memory: Limits { clients: memory_mib << 20, process: process_mib << 20 },
            query_memory_bytes: query_memory_mib << 20,
            services: lg_node::Config { control, store: lg_shard::Config::default(), rows, tablet },
        })
    }
}

/// The memory for clients, and the part of it for queries. Either follows the other, if only that is given.
fn budgets(share_mib: usize, clients: Option<usize>, queries: Option<usize>) -> Result<[usize; 2]> {
    /// A large query's messages and scans take about half of this, besides what it has set aside.
    const BESIDE_QUERIES: usize = 256;
    const LEAST: usize = 128;
    let is_within = |mib: Option<usize>, least| mib.is_none_or(|mib| (least..=1 << 24).contains(&mib));
    ensure!(is_within(clients, LEAST), "--memory-mib must be from {LEAST} to 16777216");
    ensure!(is_within(queries, 16), "--query-memory-mib must be from 16 to 16777216");
    let by_machine = (share_mib / 2).max(LEAST);
    let by_queries = |queries: usize| (queries + queries.max(BESIDE_QUERIES)).min(by_machine.max(queries));
    let clients = clients.or(queries.map(by_queries)).unwrap_or(by_machine);
    let queries = queries.unwrap_or((clients / 2).min(2048));
    ensure!(queries <= clients, "--query-memory-mib is a part of --memory-mib, and cannot be more");
    Ok([clients, queries])
}

/// The size of the file system that `dir` is in, or will be made in.
fn file_system_bytes(dir: &Path) -> Result<u64> {
    let dir = std::path::absolute(dir)?;
    let disk = rustix::fs::statvfs(dir.ancestors().find(|path| path.exists()).unwrap_or(&dir))?;
    Ok(disk.f_blocks * disk.f_frsize)
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

fn node_id(id: u16) -> Result<NodeId> {
    ensure!((1..=NodeId::MAX.0).contains(&id), "a node's id must be from 1 to {}, not {id}", NodeId::MAX);
    Ok(NodeId(id))
}

fn parse_peer(peer: &str) -> Result<(NodeId, String)> {
    let (id, address) = peer.trim().split_once('=').context("expected ID=HOST:PORT")?;
    split_address(address)?;
    Ok((node_id(id.parse().context("the id is not a number")?)?, address.into()))
}

pub fn split_address(address: &str) -> Result<(&str, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts
        .filter(|(host, port)| !host.is_empty() && *port != 0)
        .with_context(|| format!("{address:?} is not HOST:PORT"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_follows_the_machine_unless_it_is_given() {
        assert_eq!(budgets(65536, None, None).unwrap(), [32768, 2048]);
        assert_eq!(budgets(1024, None, None).unwrap(), [512, 256]);
        assert_eq!(budgets(65536, Some(600), None).unwrap(), [600, 300]);
        assert_eq!(budgets(65536, None, Some(1000)).unwrap(), [2000, 1000]);
        assert_eq!(budgets(3000, None, Some(1000)).unwrap(), [1500, 1000]);
        assert!(budgets(65536, Some(600), Some(700)).is_err());
    }
}
