//! `leasegrid lab`: real node processes in network namespaces, on links with real queues.

#![cfg(target_os = "linux")]

mod cluster;
mod delay_line;
mod figures;
mod flood;
mod network;
mod peer;
mod scenario;
mod shape;
mod tool;

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use lg_types::say;
use tokio::signal::unix::{SignalKind, signal};

use crate::cluster::{Cluster, Layout};
use crate::figures::Report;
use crate::network::{Machine, Network, ROUTER};
use crate::shape::{Shape, parse_duration};

#[derive(Debug, clap::Args)]
pub struct Lab {
    /// Which lab, when several are up
    #[arg(long, global = true, env = "LEASEGRID_LAB", default_value = "lab", value_parser = parse_name)]
    name: String,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Start a lab and its cluster. On a lab that is up, only start the nodes that are not running
    Up(Layout),
    /// End the lab's processes, and delete its network and data
    Down,
    /// Print each node's URL, which programs can reach through `lab exec`
    Urls,
    /// List the nodes with their processes and logs, and report the cluster's health
    Status,
    /// Run a scenario in a lab of its own. Exits with 0 only if every promise held
    Run(scenario::Options),
    /// Replace the conditions on some machines' links; flags left out return to their defaults
    Shape {
        /// Such as 1,2 [default: all]
        #[arg(long, value_delimiter = ',')]
        machines: Vec<Machine>,
        #[command(flatten)]
        shape: Shape,
    },
    /// Cut some machines off, in place of any earlier partition
    Partition {
        /// Such as 1,2
        #[arg(required = true, value_delimiter = ',')]
        machines: Vec<Machine>,
        /// Cut them off from these only [default: all the others]
        #[arg(long, value_delimiter = ',')]
        from: Vec<Machine>,
        /// Drop only what they send
        #[arg(long)]
        one_way: bool,
    },
    /// End the partition
    Heal,
    /// Run a program inside the lab, where it can reach every node
    Exec {
        /// Run it on this machine, and so behind its link and partitions
        #[arg(long)]
        machine: Option<Machine>,
        #[arg(required = true, trailing_var_arg = true)]
        program: Vec<OsString>,
    },
    /// Saturate the transport alone, with one process a worker, and time renewals
    Flood {
        #[command(flatten)]
        options: flood::Options,
        #[arg(long)]
        json: bool,
    },
    #[command(hide = true)]
    Peer(peer::Options),
    #[command(hide = true)]
    DelayLine {
        device: String,
        #[arg(value_parser = parse_duration)]
        delay: Duration,
        #[arg(value_parser = parse_duration)]
        jitter: Duration,
    },
}

impl Lab {
    /// Call it outside any tokio runtime.
    pub fn run(self) -> Result<ExitCode> {
        if !matches!(self.command, Command::Peer(_) | Command::DelayLine { .. }) {
            tool::check()?;
        }
        let name = &self.name;
        match self.command {
            Command::Up(layout) => up(name, layout)?,
            Command::Down => Network::find(name).destroy()?,
            Command::Urls => {
                let cluster = Cluster::open(Network::open(name)?)?;
                cluster.all().try_for_each(|node| say(cluster.url(node)))?;
            }
            Command::Status => return status(&Cluster::open(Network::open(name)?)?),
            Command::Run(mut options) => {
                options.complete();
                let (Layout { machines, shape, .. }, json) = (options.layout.clone(), options.json);
                return in_passing_lab(machines, shape, json, move |network| {
                    scenario::run(&options, network)
                });
            }
            Command::Shape { machines, shape } => {
                let network = Network::open(name)?;
                machines.iter().try_for_each(|machine| network.check(*machine))?;
                let machines = if machines.is_empty() { network.others(&[]) } else { machines };
                machines.iter().try_for_each(|machine| network.shape(*machine, &shape))?;
            }
            Command::Partition { machines, from, one_way } => {
                let network = Network::open(name)?;
                machines.iter().chain(&from).try_for_each(|machine| network.check(*machine))?;
                let others = if from.is_empty() { network.others(&machines) } else { from };
                let apart = !others.is_empty() && others.iter().all(|other| !machines.contains(other));
                ensure!(apart, "a partition needs two sides, with no machine on both");
                network.partition(&machines, &others, one_way)?;
            }
            Command::Heal => Network::open(name)?.heal()?,
            Command::Exec { machine, program } => {
                let network = Network::open(name)?;
                machine.map(|machine| network.check(machine)).transpose()?;
                Err(network.command(machine.unwrap_or(ROUTER), &program[0]).args(&program[1..]).exec())?
            }
            Command::Flood { options, json } => {
                let (machines, shape) = (options.machines(), options.shape);
                return in_passing_lab(machines, shape, json, move |network| flood::run(&options, network));
            }
            Command::Peer(options) => say(serde_json::to_string(&runtime()?.block_on(peer::run(options))?)?)?,
            Command::DelayLine { device, delay, jitter } => delay_line::run(&device, delay, jitter)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn up(name: &str, layout: Layout) -> Result<()> {
    let (found, own_name) = (Network::find(name), name.to_owned());
    let is_new = found.machines == 0;
    let started = interruptible(move || {
        let network =
            if is_new { Network::create(&own_name, layout.machines, &layout.shape)? } else { found };
        Cluster::start(network, &layout)
    });
    if started.is_err() && is_new {
        Network::find(name).destroy()?;
    }
    let cluster = started?;
    say(format!("The lab is up: {} nodes on {} machines.", cluster.nodes, cluster.network.machines))?;
    if !is_new {
        say(
            "It was already running, so its machines and links are as they were. `lab shape` changes links.",
        )?;
    }
    say(format!("  leasegrid lab --name {name} exec -- psql {}", cluster.url(1)))?;
    Ok(())
}

fn status(cluster: &Cluster) -> Result<ExitCode> {
    for node in cluster.all() {
        let process =
            cluster.pid(node).map_or("not running".into(), |pid| format!("pid {}", pid.as_raw_nonzero()));
        let log = cluster.file(node, ".log");
        say(format!("node {node}, machine {}, {process}, {}", cluster.machine(node), log.display()))?;
    }
    let output = cluster.ask(&["status"])?;
    say(String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim_end())?;
    Ok(if output.status.success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Runs `experiment` in a lab of its own, which is removed however it ends.
fn in_passing_lab(
    machines: Machine,
    shape: Shape,
    json: bool,
    experiment: impl FnOnce(&Network) -> Result<Report> + Send + 'static,
) -> Result<ExitCode> {
    let name = format!("run-{}", std::process::id());
    let own_name = name.clone();
    let report = interruptible(move || experiment(&Network::create(&own_name, machines, &shape)?));
    Network::find(&name).destroy()?;
    Ok(report?.print(json)?)
}

/// Returns early with an error on Ctrl-C, or when asked to terminate, so that the caller can clean up.
fn interruptible<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    runtime()?.block_on(async {
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        let mut signals = kinds.into_iter().map(signal).collect::<std::io::Result<Vec<_>>>()?;
        let any_signal =
            futures::future::select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv())));
        let (done, result) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || done.send(work()));
        tokio::select! {
            biased;
            _ = any_signal => {
                tool::interrupt();
                anyhow::bail!("interrupted")
            }
            result = result => result?,
        }
    })
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

fn parse_name(text: &str) -> Result<String, &'static str> {
    let plain = (1..=32).contains(&text.len()) && text.chars().all(|c| c.is_ascii_alphanumeric() || c == '-');
    if plain { Ok(text.into()) } else { Err("expected up to 32 letters, digits and hyphens") }
}
