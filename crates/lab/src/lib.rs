//! `leasegrid lab`: real node processes in network namespaces, on links with real queues.

mod delay_line;
mod figures;
mod flood;
mod network;
mod peer;
mod shape;
mod tool;

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::signal::unix::{SignalKind, signal};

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
                return in_passing_lab(machines, shape, json, move |network, dir| flood::run(&options, network, dir));
            }
            Command::Peer(options) => println!("{}", serde_json::to_string(&runtime()?.block_on(peer::run(options))?)?),
            Command::DelayLine { device, delay, jitter } => delay_line::run(&device, delay, jitter)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Runs `experiment` in a lab of its own, which is removed however it ends.
fn in_passing_lab(
    machines: Machine,
    shape: Shape,
    json: bool,
    experiment: impl FnOnce(&Network, &Path) -> Result<Report> + Send + 'static,
) -> Result<ExitCode> {
    let (name, dir) = (format!("run-{}", std::process::id()), tempfile::tempdir()?);
    let (own_name, path) = (name.clone(), dir.path().to_owned());
    let report = interruptible(move || experiment(&Network::create(&own_name, machines, &shape)?, &path));
    Network::find(&name).destroy()?;
    Ok(report?.print(json))
}

/// Returns early with an error on Ctrl-C, or when asked to terminate, so that the caller can clean up.
fn interruptible<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    runtime()?.block_on(async {
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        let mut signals = kinds.into_iter().map(signal).collect::<std::io::Result<Vec<_>>>()?;
        let any_signal = futures::future::select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv())));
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
