//! Whole-cluster experiments, driven and judged through SQL as a client would see them.

mod bystanders;
mod failover;
mod freight;
mod growth;
mod holders;
mod ill_machine;
mod late_packets;
mod main_job;
mod overload;
mod paused_holder;
mod placement;
mod shuffle_flood;
mod slow_coordinator;
mod slow_link;
mod slow_node;
mod stand_in;
mod starved_machine;
mod upheaval;
mod writers;

use std::time::Duration;

use anyhow::{Result, ensure};

use crate::cluster::{Cluster, Layout};
use crate::figures::Report;
use crate::network::{Network, ROUTER};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Scenario {
    /// Renew leases while a bulk load, joins, an export and a repair fill the links in turn
    ShuffleFlood,
    /// The same while 1% of packets are lost, with the slow retransmits of Linux before 6.15
    PacketLoss,
    /// Updates of rows up to 32 kB, and `COPY`, alone and then beside four joins
    Writers,
    /// 64 workers stream to a client that reads 1 MB/s, then stops, then cancels
    SlowCoordinator,
    /// A node that holds 10,000 leases pauses for 8 seconds, while 10,000 others wait for them
    PausedHolder,
    /// The main job, through full, one-way and partial partitions
    Partitions,
    /// The main job while nodes are killed, paused and cut off; times how long writes stall
    Failover,
    /// The same while whole zones fail. It has three zones and nine machines, or more if asked
    ZoneLoss,
    /// The main job while one node runs a tenth of the time, and until that has its tablets back
    SlowNode,
    /// The same without joins, while one machine's link carries a fifth of its usual packets
    SlowLink,
    /// The same with 60% of its packets, while its clients stay with it; also counts the packets of an update
    IllMachine,
    /// The main job without joins at 80% of its peak, while one machine loses half of its time
    StarvedMachine,
    /// The main job while a node loses its disk; times the return to full redundancy
    Rebuild,
    /// The main job before and while one machine delays what it sends by up to 20 ms; times the joins
    LatePackets,
    /// The main job on capped links
    MainJob,
    /// The main job without joins at its peak, then at two and five times that. Use `--packets` to set the peak
    Overload,
    /// The main job while a machine and all its nodes are lost for good
    MachineLoss,
    /// The main job until every node is killed; counts the dials and takeovers of the restart
    Restart,
    /// Loads rows, then times routing, takeover, restart, cold reads and rebuild. For tiny tablets, add `-- --split-kib 1`
    Growth,
    /// Counts what scans, cold updates, old snapshots and an absent node cost on tiny segments. A `--size` of 10000000 is 7 TB's worth
    StandIn,
    /// Loads rows, then times the rebuild of a dead node and the filling of an empty one. `--updates` adds the main job
    Placement,
}

#[derive(Debug, clap::Args)]
pub struct Options {
    scenario: Scenario,
    /// How long each phase lasts
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=3600))]
    seconds: u32,
    /// The scenario's size: rows of 1 kB, of which a join shuffles twice as many; leases; or shipments
    /// [default: 1,000,000 rows or shipments; 10,000 leases]
    #[arg(long, value_parser = clap::value_parser!(u64).range(100..=1 << 32))]
    size: Option<u64>,
    /// Leased updates a second, in the scenarios that run the main job [default: 2000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    updates: Option<u32>,
    /// The main job's connections [default: 1024; in `overload`, 512 a node]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    connections: Option<u32>,
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub layout: Layout,
}

impl Options {
    /// Adds the conditions that the scenario itself sets.
    pub fn complete(&mut self) {
        if self.scenario == Scenario::ZoneLoss {
            let Layout { machines, zones, .. } = &mut self.layout;
            (*machines, *zones) = (9.max(*machines), Some(3).max(*zones));
        }
        if self.scenario == Scenario::StandIn && self.layout.node_flags.is_empty() {
            self.layout.node_flags.extend(stand_in::NODE_FLAGS.split(' ').map(String::from));
        }
        if self.scenario == Scenario::PacketLoss {
            let Layout { shape, node_flags, .. } = &mut self.layout;
            shape.loss = if shape.loss > 0.0 { shape.loss } else { 1.0 };
            node_flags.push("--quick-retransmits=false".into());
        }
    }

    fn phase(&self) -> Duration {
        Duration::from_secs(self.seconds.into())
    }

    fn rows(&self) -> u64 {
        self.size.unwrap_or(1_000_000)
    }
}

pub fn run(options: &Options, network: &Network) -> Result<Report> {
    let is_main_job = matches!(
        options.scenario,
        Scenario::Partitions
            | Scenario::Failover
            | Scenario::ZoneLoss
            | Scenario::SlowNode
            | Scenario::SlowLink
            | Scenario::IllMachine
            | Scenario::StarvedMachine
            | Scenario::Rebuild
            | Scenario::LatePackets
            | Scenario::MainJob
            | Scenario::Overload
            | Scenario::MachineLoss
            | Scenario::Restart
    );
    ensure!(
        is_main_job
            || options.scenario == Scenario::Placement
            || options.updates.or(options.connections).is_none(),
        "--updates and --connections are for the scenarios that run the main job"
    );
    ensure!(!is_main_job || options.rows() >= 10_000, "the main job needs a --size of at least 10000");
    let cluster = Cluster::start(network.clone(), &options.layout)?;
    let mut report = Report::default();
    report.figure("cluster", format!("{} nodes on {} machines", cluster.nodes, network.machines));
    report.figure("links", options.layout.shape.to_string());
    network.within(ROUTER, || {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        runtime.block_on(async {
            match options.scenario {
                Scenario::ShuffleFlood | Scenario::PacketLoss => {
                    shuffle_flood::run(options, &cluster, &mut report).await
                }
                Scenario::Writers => writers::run(options, &cluster, &mut report).await,
                Scenario::SlowCoordinator => slow_coordinator::run(options, &cluster, &mut report).await,
                Scenario::PausedHolder => paused_holder::run(options, &cluster, &mut report).await,
                Scenario::Partitions => main_job::partitions(options, &cluster, &mut report).await,
                Scenario::Failover | Scenario::ZoneLoss => {
                    failover::failover(options, &cluster, &mut report).await
                }
                Scenario::SlowNode => slow_node::run(options, &cluster, &mut report).await,
                Scenario::SlowLink => slow_link::run(options, &cluster, &mut report).await,
                Scenario::IllMachine => ill_machine::run(options, &cluster, &mut report).await,
                Scenario::StarvedMachine => starved_machine::run(options, &cluster, &mut report).await,
                Scenario::Rebuild => failover::rebuild(options, &cluster, &mut report).await,
                Scenario::LatePackets => late_packets::run(options, &cluster, &mut report).await,
                Scenario::MainJob => main_job::run(options, &cluster, &mut report).await,
                Scenario::Placement => placement::run(options, &cluster, &mut report).await,
                Scenario::Overload => overload::run(options, &cluster, &mut report).await,
                Scenario::MachineLoss => upheaval::machine_loss(options, &cluster, &mut report).await,
                Scenario::Restart => upheaval::restart(options, &cluster, &mut report).await,
                Scenario::StandIn => stand_in::run(options, &cluster, &mut report).await,
                Scenario::Growth => growth::run(options, &cluster, &mut report).await,
            }
        })
    })?;
    Ok(report)
}
