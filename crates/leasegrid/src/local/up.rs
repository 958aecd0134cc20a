//! `leasegrid up`: lays the cluster out, starts the nodes that are down, and waits until it takes writes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lg_control::{GROUP_SIZE, MIN_NODES};
use lg_types::{NodeId, say};
use tokio::signal::unix::{SignalKind, signal};

use super::{ClusterDir, FILE, FORMAT, Layout, LocalCluster, LocalNode, loopback};
use crate::http::client;
use crate::node::{FOREIGN, PORT_TAKEN, REMOVED};
use crate::secrets::{Secrets, create_private_dir, write_private};

/// Peer ports come from the lower half and HTTP ports from the upper. Linux gives outgoing connections
/// ports from 32768 up, so none of those can take a stopped node's.
const OTHER_PORTS: std::ops::Range<u16> = 20_000..32_000;
/// `up` gives up once nothing has got better for this long.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct UpArgs {
    /// How many nodes, from 6 up. A larger number than before adds nodes [default: 8, or as before]
    #[arg(long)]
    pub nodes: Option<u16>,
    #[command(flatten)]
    pub at: ClusterDir,
    /// The first node's SQL port. The others follow it [default: 5433, or as before]
    #[arg(long)]
    pub port: Option<u16>,
    /// Return once the cluster takes writes, and leave it running
    #[arg(long)]
    pub detach: bool,
    /// Place shards as if the nodes were spread over this many machines
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub machines: Option<u16>,
    /// Place shards as if the nodes were spread over this many zones
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub zones: Option<u16>,
    /// Flags for each `leasegrid node`, such as `-- --threads 2`
    #[arg(last = true, value_name = "NODE FLAGS")]
    pub node_flags: Vec<String>,
}

pub fn up(args: &UpArgs) -> Result<()> {
    if args.detach {
        return LocalCluster::start(args).and_then(|(cluster, started)| cluster.greet(started.len()));
    }
    crate::block_on(async {
        // Listening first, so that an interrupt during the start also stops the nodes.
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mut hang_up = signal(SignalKind::hangup())?;
        let (cluster, mut started) = LocalCluster::start(args)?;
        cluster.greet(started.len())?;
        // Nodes that were already running belong to whoever started them.
        if started.len() < cluster.nodes().count() {
            return Ok(());
        }
        say("Press Ctrl-C to stop it.")?;
        while cluster.nodes().any(|node| cluster.pid(node.id).is_some()) {
            tokio::select! {
                _ = interrupt.recv() => break,
                _ = terminate.recv() => break,
                _ = hang_up.recv() => break,
                () = tokio::time::sleep(Duration::from_millis(500)) => {}
            }
            started.retain(|_, child| matches!(child.try_wait(), Ok(None)));
        }
        LocalCluster::open(&cluster.dir)?.stop().map(drop)
    })
}

impl LocalCluster {
    /// Returns once the cluster takes writes, with the processes that it had to start.
    pub fn start(args: &UpArgs) -> Result<(LocalCluster, BTreeMap<u16, Child>)> {
        let nodes = usize::from(args.nodes.unwrap_or(GROUP_SIZE as u16));
        ensure!(
            nodes >= MIN_NODES,
            "a cluster needs at least {MIN_NODES} nodes, one for each shard of a write"
        );
        ensure!(nodes <= NodeId::MAX.0.into(), "a cluster can have at most {} nodes", NodeId::MAX);
        let dir = &args.at.dir;
        if !dir.join(FILE).exists() {
            check_sql_ports(args.port.unwrap_or(5433), 0..nodes)?;
            create(dir, args.port.unwrap_or(5433))?;
        }
        let mut cluster = LocalCluster::open_to_change(dir)?;
        // A node that was killed a moment ago holds its pid file until it has finished dying.
        let dying =
            |node: &&LocalNode| cluster.pid(node.id).is_some() && !client::answers(&loopback(node.http_port));
        if cluster.nodes().any(|node| dying(&node)) {
            sleep(Duration::from_millis(500));
        }
        // A node of this release would upgrade its directory for good, and could not join them.
        cluster.contact(None).iter().try_for_each(|running| running.check_release())?;
        let everything = cluster.nodes().all(|node| cluster.pid(node.id).is_none());
        let mut started = BTreeMap::new();
        // A port may be taken between the check and the node's start.
        let mut retries = 0..3;
        while let Err(error) =
            cluster.lay_out(args).and_then(|down| cluster.launch(&down, &args.node_flags, &mut started))
        {
            if error.is::<PortTaken>() && retries.next().is_some() {
                // Others may have been told of its old port, and would wait for it there.
                if everything {
                    cluster.stop()?;
                }
                started.retain(|_, child| {
                    if everything { child.wait().is_err() } else { matches!(child.try_wait(), Ok(None)) }
                });
                continue;
            }
            // Nodes that wait for a lost one stay, so that `remove` can release them.
            if everything && !error.is::<Stuck>() {
                cluster.stop()?;
            }
            return Err(error);
        }
        cluster.lock = None;
        Ok((cluster, started))
    }

    /// Applies the flags, and returns the nodes to start, each with ports that are free.
    fn lay_out(&mut self, args: &UpArgs) -> Result<Vec<LocalNode>> {
        let running: BTreeSet<u16> =
            self.nodes().map(|node| node.id).filter(|id| self.pid(*id).is_some()).collect();
        let (had, layout) = (self.nodes().count(), &mut self.layout);
        let wanted = args.nodes.map_or(if had == 0 { GROUP_SIZE } else { had }, usize::from);
        ensure!(wanted >= had, "this cluster has {had} nodes; to shrink it, use `drain` and `remove`");
        let (port, machines) = (args.port.unwrap_or(layout.port), args.machines.or(layout.machines));
        let zones = args.zones.or(layout.zones);
        let unchanged = (port, machines, zones) == (layout.port, layout.machines, layout.zones);
        ensure!(
            unchanged || running.is_empty(),
            "stop the cluster before changing --port, --machines or --zones"
        );
        (layout.port, layout.machines, layout.zones) = (port, machines, zones);
        for _ in had..wanted {
            let id = layout.nodes.len() as u16 + 1;
            ensure!(id <= NodeId::MAX.0, "a cluster can have at most {} node ids", NodeId::MAX);
            // Clusters whose SQL ports do not overlap get other ports that seldom do.
            let half = OTHER_PORTS.len() / 2;
            let peer_port = OTHER_PORTS.start + ((usize::from(port) + layout.nodes.len()) % half) as u16;
            layout.nodes.push(LocalNode {
                id,
                peer_port,
                http_port: peer_port + half as u16,
                removed: false,
            });
        }

        let is_down = |node: &LocalNode| !node.removed && !running.contains(&node.id);
        check_sql_ports(
            port,
            layout.nodes.iter().filter(|node| is_down(node)).map(|node| usize::from(node.id - 1)),
        )?;
        let sql_ports = usize::from(port)..usize::from(port) + layout.nodes.len();
        let usable =
            |port: u16| !sql_ports.contains(&port.into()) && TcpListener::bind(loopback(port)).is_ok();
        let mut taken: BTreeSet<u16> =
            layout.nodes.iter().flat_map(|node| [node.peer_port, node.http_port]).collect();
        // At random, since another cluster may be choosing at the same moment.
        let anywhere = std::iter::repeat_with(|| fastrand::u16(OTHER_PORTS)).take(10 * OTHER_PORTS.len());
        let mut spares = anywhere.filter(|port| taken.insert(*port) && usable(*port));
        for node in layout.nodes.iter_mut().filter(|node| is_down(node)) {
            for port in [&mut node.peer_port, &mut node.http_port].into_iter().filter(|port| !usable(**port))
            {
                *port = spares.next().context("no free port is left for the nodes to talk on")?;
            }
        }
        let down = layout.nodes.iter().copied().filter(is_down).collect();
        self.save()?;
        Ok(down)
    }

    fn launch(
        &mut self,
        down: &[LocalNode],
        flags: &[String],
        started: &mut BTreeMap<u16, Child>,
    ) -> Result<()> {
        create_private_dir(&self.dir.join("run"))?;
        for node in down {
            started.insert(node.id, self.spawn(node, flags)?);
        }
        let mut unready: Vec<_> =
            self.nodes().filter(|node| started.contains_key(&node.id)).copied().collect();
        unready.reverse();
        let (mut least, mut improved) = (usize::MAX, Instant::now());
        let mut refused = Vec::new();
        loop {
            self.reap(started, &mut refused)?;
            while unready.pop_if(|node| !started.contains_key(&node.id) || readiness(node).is_ok()).is_some()
            {
            }
            let (left, obstacle) = match unready.last() {
                Some(node) => {
                    (usize::MAX / 2 + unready.len(), readiness(node).err().map(|error| format!("{error:#}")))
                }
                None => {
                    let status = self.status()?;
                    let writable = status.leader.is_some()
                        && status.tablets > Some(0)
                        && status.tablets_opening == Some(0);
                    if writable {
                        ensure!(
                            refused.is_empty(),
                            Stuck(format!("the others take writes, but {}", refused.join("\n")))
                        );
                        return Ok(());
                    }
                    (status.tablets_opening.unwrap_or(usize::MAX / 2), Some(status.problems.join("; ")))
                }
            };
            if left < least {
                (least, improved) = (left, Instant::now());
            } else if improved.elapsed() > PATIENCE {
                refused.insert(0, obstacle.unwrap_or_default());
                bail!(Stuck(format!(
                    "the nodes are running, but the cluster does not take writes: {}",
                    refused.join("\n")
                )));
            }
            sleep(Duration::from_millis(25));
        }
    }

    fn spawn(&self, node: &LocalNode, flags: &[String]) -> Result<Child> {
        let seeds =
            self.nodes().take(GROUP_SIZE).map(|seed| format!("{}={}", seed.id, loopback(seed.peer_port)));
        // The node inherits this lock as its standard input, so the lock ends exactly when it does.
        let mut pid_file = File::create(self.run_file(node.id, "pid"))?;
        pid_file.lock()?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("node").args(["--id", &node.id.to_string(), "--machine", &self.machine(node)]);
        command.args(self.zone(node).map(|zone| format!("--zone={zone}")));
        command.arg("--dir").arg(self.node_dir(node.id)).arg("--secrets").arg(self.dir.join("secrets"));
        command.args([
            "--peers",
            &seeds.collect::<Vec<_>>().join(","),
            "--peer-addr",
            &loopback(node.peer_port),
        ]);
        command
            .args(["--sql-addr", &self.sql_addr(node), "--http-addr", &loopback(node.http_port)])
            .args(flags);
        command.env("LEASEGRID_LOCAL_NODES", self.nodes().count().to_string());
        let log = File::options().create(true).append(true).open(self.run_file(node.id, "log"))?;
        command.stdin(pid_file.try_clone()?).stdout(Stdio::null()).stderr(log).process_group(0);
        let child = command.spawn().with_context(|| format!("cannot start node {}", node.id))?;
        writeln!(pid_file, "{}", child.id())?;
        Ok(child)
    }

    /// Fails if a node has ended, unless the cluster refused it: the others can do without that one.
    fn reap(&mut self, started: &mut BTreeMap<u16, Child>, refused: &mut Vec<String>) -> Result<()> {
        let ended = started.iter_mut().filter_map(|(id, child)| Some((*id, child.try_wait().ok()??)));
        for (id, exit) in ended.collect::<Vec<_>>() {
            match exit.code().and_then(|code| u8::try_from(code).ok()) {
                Some(PORT_TAKEN) => bail!(PortTaken(id)),
                Some(REMOVED) => {
                    eprintln!("Node {id} was removed from the cluster, so it stays down.");
                    self.forget(id)?;
                }
                Some(FOREIGN) => refused.push(self.last_words(id, exit)?),
                _ => bail!(self.last_words(id, exit)?),
            }
            started.remove(&id);
        }
        Ok(())
    }

    fn last_words(&self, id: u16, exit: ExitStatus) -> Result<String> {
        let path = self.run_file(id, "log");
        let log = String::from_utf8_lossy(&fs::read(&path)?).into_owned();
        let last =
            log.rsplit_once("\nerror: ").map(|(_, error)| error).filter(|error| !error.contains(" INFO "));
        let last = last.or(log.strip_prefix("error: ")).or(log.lines().next_back()).unwrap_or_default();
        Ok(format!("node {id} ended ({exit}): {}\nIts log is {}", last.trim(), path.display()))
    }

    fn greet(&self, started: usize) -> Result<()> {
        let (nodes, dir) = (self.nodes().count(), self.dir.display());
        let console = loopback(self.nodes().next().context("every node has been removed")?.http_port);
        say(format!("The cluster takes writes: {nodes} nodes, {started} of them just started."))?;
        say(format!("  SQL:      psql \"$(leasegrid urls --dir {dir} | head -1)\""))?;
        Ok(say(format!("  Console:  http://{console} (the password is in {dir}/secrets/password)"))?)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("something else keeps taking the ports of node {0}")]
struct PortTaken(u16);

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Stuck(String);

fn create(dir: &Path, port: u16) -> Result<()> {
    create_private_dir(dir)?;
    if !dir.join("secrets/cluster.pem").exists() {
        Secrets::create(&dir.join("secrets"), Vec::new())?;
    }
    write_private(
        &dir.join(FILE),
        &toml::to_string(&Layout { format: FORMAT, port, machines: None, zones: None, nodes: Vec::new() })?,
    )
}

fn check_sql_ports(first: u16, offsets: impl Iterator<Item = usize>) -> Result<()> {
    ensure!(first > 0, "--port must be from 1 to 65535");
    for offset in offsets {
        let port = u16::try_from(usize::from(first) + offset)
            .ok()
            .context("--port leaves no room for every node below 65536")?;
        TcpListener::bind(loopback(port))
            .with_context(|| format!("cannot use port {port} for SQL; choose others with --port"))?;
    }
    Ok(())
}

fn readiness(node: &LocalNode) -> Result<()> {
    client::readiness(&loopback(node.http_port)).with_context(|| format!("node {}", node.id))
}
