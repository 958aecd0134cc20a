//! The `leasegrid` program: a node, and the commands that run and look after a cluster.

mod admin;
mod archive;
mod backup;
mod demo;
mod feed;
mod finalize;
mod http;
mod import;
mod local;
mod loss;
mod node;
mod placement;
mod scrub;
mod secrets;
mod status;

use std::io::ErrorKind;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use lg_memory::Counting;
use lg_types::say;

use crate::local::{ClusterDir, LocalCluster};
use crate::node::allocator::Allocator;

#[global_allocator]
static ALLOCATOR: Counting<Allocator> = Counting(Allocator);

/// A database cluster with fenced leases and erasure-coded shards.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster, run the main job, freeze a lease holder, check every answer, and stop
    Demo(demo::DemoArgs),
    /// Start or restart a local cluster; on a live one, start the nodes that are down
    Up(local::UpArgs),
    /// Stop a local cluster. Its data stays
    Down(ClusterDir),
    /// Print a connection URL for each node of a local cluster, password included
    Urls(ClusterDir),
    /// Report the cluster's health. Exits with 0 only if all data is writable and no loss of redundancy is known
    Status(status::StatusArgs),
    /// Write new secrets for a cluster on real machines
    Init(secrets::InitArgs),
    /// Write the secrets of nodes that are to be added
    Issue(secrets::IssueArgs),
    /// Check a node's secret files. Exits with 0 only if they are sound, and are the ones that it uses
    CheckSecrets {
        /// The node's data directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Run one node in the foreground
    Node(Box<node::NodeArgs>),
    /// Move a node's tablets and shards to other nodes
    Drain(admin::DrainArgs),
    /// Take a node out of the cluster, once no data depends on it. Nothing waits for one that is down
    Remove(admin::RemoveArgs),
    /// Let a node be down for a while, as for a reboot, without its shards being rebuilt
    Maintenance(placement::MaintenanceArgs),
    /// Pause or resume the moves that keep the disks even
    #[command(subcommand)]
    Balance(placement::Balance),
    /// Check every stored segment now, at full speed. Exits with 0 only if all were read and are sound
    Scrub(ClusterDir),
    /// End an upgrade, once every node runs the new release: turn its formats on. There is no going back
    Finalize(ClusterDir),
    /// After the loss of more than two disks, show which keys are lost, and reopen the rest
    AcceptLoss(loss::AcceptLossArgs),
    /// Write one consistent snapshot, with its schema and roles, as Parquet files
    Backup(backup::BackupArgs),
    /// Check a backup, and load it into a cluster that has none of its tables
    Restore(backup::RestoreArgs),
    /// Back up and restore on all nodes at once, to a shared directory or S3
    #[command(subcommand)]
    Archive(archive::Command),
    /// Load CSV or Parquet files into a table, on all nodes at once. Each file is all or nothing
    Import(import::ImportArgs),
    /// Print the changes of some tables as they commit, as lines of JSON
    Feed(feed::FeedArgs),
    /// Generate load through SQL, and check the answers
    #[command(subcommand)]
    Bench(lg_bench::Workload),
    /// Run nodes in network namespaces, with delay, bandwidth caps, loss and partitions. Needs root
    #[cfg(target_os = "linux")]
    Lab(lg_lab::Lab),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    #[cfg(feature = "rehearsal")]
    lg_types::release::rehearse();
    run(Cli::parse().command).unwrap_or_else(|error| {
        let kind = error.downcast_ref::<std::io::Error>().map(std::io::Error::kind);
        eprintln!("error: {error:#}");
        if kind == Some(ErrorKind::AddrInUse) { node::PORT_TAKEN.into() } else { ExitCode::FAILURE }
    })
}

fn run(command: Command) -> Result<ExitCode> {
    raise_file_limit()?;
    match command {
        Command::Demo(args) => block_on(demo::demo(args))?,
        Command::Backup(args) => block_on(backup::backup(args))?,
        Command::Restore(args) => block_on(backup::restore(args))?,
        Command::Archive(command) => block_on(archive::run(command))?,
        Command::Import(args) => block_on(import::import(args))?,
        Command::Feed(args) => block_on(feed::feed(args))?,
        Command::Bench(workload) => block_on(workload.run())?,
        Command::Up(args) => local::up(&args)?,
        Command::Down(at) => say(format!("Stopped {} nodes.", LocalCluster::open(&at.dir)?.stop()?))?,
        Command::Urls(at) => say(LocalCluster::open(&at.dir)?.urls().join("\n"))?,
        Command::Status(args) => return status::show(&args),
        Command::Init(args) => secrets::init(args)?,
        Command::Issue(args) => secrets::issue(args)?,
        Command::CheckSecrets { dir } => admin::check_secrets(&dir)?,
        Command::Node(args) => return node::run(*args),
        Command::Drain(args) => admin::drain(&args)?,
        Command::Remove(args) => admin::remove(&args)?,
        Command::Maintenance(args) => placement::maintenance(&args)?,
        Command::Balance(command) => placement::balance(&command)?,
        Command::Scrub(at) => return scrub::scrub(&at),
        Command::Finalize(at) => finalize::finalize(&at)?,
        Command::AcceptLoss(args) => return loss::accept_loss(&args),
        #[cfg(target_os = "linux")]
        Command::Lab(lab) => return lab.run(),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "leasegrid", &mut script);
            say(String::from_utf8(script)?.trim_end())?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The usual soft limit of 1,024 is far below a node's connections.
fn raise_file_limit() -> Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// Runs a command's few asynchronous steps.
fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(work);
    // Dropping it would wait for calls that were given up, such as those to a volume that hangs.
    runtime.shutdown_background();
    outcome
}
