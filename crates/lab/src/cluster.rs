//! The nodes of a lab. Node `n` runs on machine `(n - 1) % machines + 1`, and they share one directory.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lg_client::{Client, Url};
use rustix::process::{Pid, Signal, kill_process};

use crate::network::{Machine, Network, address};
use crate::shape::Shape;
use crate::tool;

#[derive(Clone, Debug, clap::Args)]
pub struct Layout {
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=250))]
    pub machines: Machine,
    /// Nodes in all, spread evenly over the machines [default: one a machine]
    #[arg(long, value_parser = clap::value_parser!(u16).range(6..=1000))]
    pub nodes: Option<u16>,
    /// Deal the machines out over this many zones. `--rtt` and `--jitter` then apply only between zones
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    pub zones: Option<u8>,
    #[command(flatten)]
    pub shape: Shape,
    /// Flags for each `leasegrid node`, such as `-- --threads 2`
    #[arg(last = true, value_name = "NODE FLAGS")]
    pub node_flags: Vec<String>,
}

impl Layout {
    fn zone(&self, machine: Machine) -> Option<u8> {
        self.zones.map(|zones| (machine - 1) % zones + 1)
    }

    /// The machines in the zone of `machine`.
    pub fn zone_of(&self, network: &Network, machine: Machine) -> Vec<Machine> {
        network.all().filter(|other| self.zone(*other) == self.zone(machine)).collect()
    }
}

#[derive(Clone)]
pub struct Cluster {
    pub network: Network,
    pub nodes: u16,
    password: String,
}

impl Cluster {
    /// Starts the nodes that are not running, and waits until the cluster is healthy.
    pub fn start(network: Network, layout: &Layout) -> Result<Cluster> {
        let (nodes, dir) = (layout.nodes.unwrap_or(network.machines.into()), network.dir());
        if !dir.join("secrets").exists() {
            ensure!(nodes >= 6, "a cluster needs six nodes; give more --machines or --nodes");
            for machine in network.all().filter(|_| layout.zones.is_some()) {
                network.spare_delay(machine, &layout.zone_of(&network, machine))?;
            }
            tool::run(
                Command::new(std::env::current_exe()?).args(["init", "--dir"]).arg(dir.join("secrets")),
                "",
            )?;
            // Its machines are really one, though their addresses are not of loopback.
            std::fs::write(dir.join("secrets/cluster.pem"), lg_mux::Credentials::generate_pem())?;
        }
        let mut cluster = Cluster::open(network)?;
        cluster.nodes = cluster.nodes.max(nodes);
        for node in cluster.all().filter(|node| cluster.pid(*node).is_none()) {
            cluster.spawn(node, layout)?;
        }
        cluster.wait_until_healthy()?;
        Ok(cluster)
    }

    pub fn open(network: Network) -> Result<Cluster> {
        let password =
            fs::read_to_string(network.dir().join("secrets/password")).context("the lab has no nodes")?;
        let mut cluster = Cluster { network, nodes: 0, password: password.trim().into() };
        cluster.nodes = (1..).take_while(|node| cluster.file(*node, ".pid").exists()).count() as u16;
        Ok(cluster)
    }

    pub fn all(&self) -> std::ops::RangeInclusive<u16> {
        1..=self.nodes
    }

    pub fn machine(&self, node: u16) -> Machine {
        ((node - 1) % u16::from(self.network.machines) + 1) as Machine
    }

    pub fn url(&self, node: u16) -> String {
        format!("postgresql://leasegrid:{}@{}/leasegrid", self.password, self.address(node, 10_000))
    }

    pub fn urls(&self) -> Vec<Url> {
        self.all().map(|node| self.url(node).parse().expect("it is a valid URL")).collect()
    }

    /// Call it from inside the lab.
    pub async fn connect(&self, node: u16) -> Result<Client> {
        Ok(Client::connect(&self.url(node).parse().expect("it is a valid URL")).await?)
    }

    /// The process of a node that is running.
    pub fn pid(&self, node: u16) -> Option<Pid> {
        let path = self.file(node, ".pid");
        File::open(&path).ok()?.try_lock_shared().err()?;
        Pid::from_raw(fs::read_to_string(path).ok()?.trim().parse().ok()?)
    }

    pub fn signal(&self, node: u16, signal: Signal) -> Result<()> {
        Ok(kill_process(self.pid(node).with_context(|| self.last_words(node))?, signal)?)
    }

    pub fn resident_mib(&self, node: u16) -> Result<f64> {
        let pid = self.pid(node).with_context(|| self.last_words(node))?.as_raw_nonzero();
        let pages = fs::read_to_string(format!("/proc/{pid}/statm"))?
            .split(' ')
            .nth(1)
            .context("no size")?
            .parse::<f64>()?;
        Ok(pages * rustix::param::page_size() as f64 / f64::from(1 << 20))
    }

    pub fn cpu_seconds(&self, node: u16) -> Result<f64> {
        let pid = self.pid(node).with_context(|| self.last_words(node))?.as_raw_nonzero();
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
        Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
    }

    /// Runs one of the program's commands, such as `status`, on the machine of the first node that is running.
    pub fn ask(&self, arguments: &[&str]) -> Result<std::process::Output> {
        let node = self.all().find(|node| self.pid(*node).is_some()).with_context(|| self.last_words(1))?;
        let mut command = self.network.command(self.machine(node), std::env::current_exe()?);
        Ok(command.args(arguments).arg("--dir").arg(self.file(node, "")).output()?)
    }

    pub fn is_healthy(&self) -> Result<bool> {
        Ok(self.ask(&["status"])?.status.success())
    }

    pub fn wait_until_healthy(&self) -> Result<Duration> {
        let (start, patience) = (Instant::now(), Duration::from_secs(60 + u64::from(self.nodes) / 2));
        while !self.is_healthy()? {
            if let Some(node) = self.all().find(|node| self.pid(*node).is_none()) {
                bail!(self.last_words(node));
            } else if start.elapsed() > patience {
                let status = self.ask(&["status"])?;
                bail!(
                    "the cluster is not healthy: {}",
                    String::from_utf8_lossy(&[status.stdout, status.stderr].concat())
                );
            }
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(start.elapsed())
    }

    fn last_words(&self, node: u16) -> String {
        let log = fs::read_to_string(self.file(node, ".log")).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        format!(
            "node {node} has ended. Its log ends:\n{}",
            lines[lines.len().saturating_sub(12)..].join("\n")
        )
    }

    fn spawn(&self, node: u16, layout: &Layout) -> Result<()> {
        let seeds: Vec<_> =
            self.all().take(8).map(|seed| format!("{seed}={}", self.address(seed, 12_000))).collect();
        let mut command = self.network.command(self.machine(node), std::env::current_exe()?);
        command.args([
            "node",
            "--id",
            &node.to_string(),
            "--machine",
            &format!("machine-{}", self.machine(node)),
        ]);
        command
            .arg("--dir")
            .arg(self.file(node, ""))
            .arg("--secrets")
            .arg(self.network.dir().join("secrets"));
        command.args(["--peers", &seeds.join(","), "--peer-addr", &self.address(node, 12_000)]);
        command
            .args(["--sql-addr", &self.address(node, 10_000), "--http-addr", &self.address(node, 14_000)])
            .args(layout.zone(self.machine(node)).map(|zone| format!("--zone=zone-{zone}")))
            .args(&layout.node_flags)
            .env("LEASEGRID_LOCAL_NODES", self.nodes.to_string());
        // The node inherits this lock as its standard input, so the lock ends exactly when it does.
        let mut pid_file = File::create(self.file(node, ".pid"))?;
        pid_file.lock()?;
        let log = File::options().create(true).append(true).open(self.file(node, ".log"))?;
        let child = tool::detach(command.stdin(pid_file.try_clone()?).stdout(Stdio::null()).stderr(log))?;
        Ok(writeln!(pid_file, "{}", child.id())?)
    }

    fn address(&self, node: u16, first_port: u16) -> String {
        format!("{}:{}", address(self.machine(node)), first_port + node)
    }

    pub fn file(&self, node: u16, extension: &str) -> PathBuf {
        self.network.dir().join(format!("node-{node}{extension}"))
    }
}
