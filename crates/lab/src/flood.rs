//! The transport alone under saturation: one process a peer, with no database to share the processors.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use lg_mux::Credentials;
use rustix::process::{Pid, Signal, kill_process};

use crate::figures::{LinkMeter, RENEWAL_LIMIT_MS, Report};
use crate::network::{Machine, Network, address};
use crate::peer::{self, Outcome, Pattern};
use crate::shape::{Rate, Shape};
use crate::tool;

#[derive(Debug, clap::Args)]
pub struct Options {
    pattern: Pattern,
    /// Each has its own machine, except in all-to-all, where 8 machines share them as streams
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u8).range(8..=250))]
    workers: u8,
    /// Nodes behind the one link that an incast goes to, or a fan-out comes from; or behind each in all-to-all
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=16))]
    sharing: u8,
    /// Workers whose processes are stopped half a second into the flood
    #[arg(long, default_value_t = 0)]
    paused: usize,
    /// Add a plain TCP flow on the first machine's link
    #[arg(long)]
    outside_flow: bool,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    #[command(flatten)]
    pub shape: Shape,
}

impl Options {
    pub fn machines(&self) -> Machine {
        self.cluster_machines() + u8::from(self.outside_flow)
    }

    fn cluster_machines(&self) -> Machine {
        if self.pattern == Pattern::AllToAll { 8 } else { self.workers + 1 }
    }

    /// Each peer's machine.
    fn placement(&self) -> Vec<Machine> {
        let nodes_on =
            |machine| if machine == 1 || self.pattern == Pattern::AllToAll { self.sharing } else { 1 };
        (1..=self.cluster_machines()).flat_map(|machine| vec![machine; nodes_on(machine).into()]).collect()
    }
}

pub fn run(options: &Options, network: &Network) -> Result<Report> {
    ensure!(options.paused == 0 || options.pattern != Pattern::AllToAll, "--paused needs incast or fan-out");
    ensure!(options.paused < options.workers.into(), "--paused must leave a worker running");
    // A link that is full of bytes for many machines carries many small packets.
    if network.machines > 16 && options.shape.delays() && options.shape.is_faster_than(500_000_000) {
        network.all().try_for_each(|machine| network.spread(machine))?;
    }
    if options.outside_flow {
        // From a faster link, so that its queue builds up at the first machine's.
        network.shape(network.machines, &Shape { rate: Rate(None), packets: None, ..options.shape })?;
    }
    let lead = Duration::from_millis(1500);
    let flood = Instant::now() + lead + peer::CONNECT + peer::IDLE;
    let end = flood + Duration::from_secs(options.seconds);
    let mut peers = start_peers(options, network, SystemTime::now() + lead)?;
    let paused = peers.split_off(peers.len() - options.paused);

    std::thread::sleep(flood.saturating_duration_since(Instant::now()));
    let meter = LinkMeter::start(
        network,
        if options.pattern == Pattern::AllToAll { 1..=options.cluster_machines() } else { 1..=1 },
    )?;
    std::thread::sleep(Duration::from_millis(500));
    paused.iter().try_for_each(|peer| kill_process(Pid::from_child(peer), Signal::STOP))?;
    if options.outside_flow {
        start_outside_flow(network, options.pattern == Pattern::FanOut, end)?;
    }
    // Reading the counters takes a moment, which must not fall after the end.
    std::thread::sleep((end - Duration::from_millis(150)).saturating_duration_since(Instant::now()));
    let links = meter.stop()?;

    let mut total = Outcome::default();
    for peer in peers {
        let outcome: Outcome =
            serde_json::from_slice(&peer.wait_with_output()?.stdout).context("a peer failed")?;
        total.idle.merge(&outcome.idle);
        total.loaded.merge(&outcome.loaded);
        total.bytes_received += outcome.bytes_received;
    }
    let mut report = Report::default();
    report.figure("links", options.shape.to_string());
    report.figure("shuffled_gb", total.bytes_received as f64 / 1e9);
    report.figure("shuffled_mbit_s", total.bytes_received as f64 * 8.0 / 1e6 / options.seconds as f64);
    let used = links.report("", &options.shape, &mut report);
    report.latencies("idle_renewal", &total.idle);
    report.latencies("renewal", &total.loaded);
    judge(options, &total, used, &mut report);
    Ok(report)
}

fn judge(options: &Options, total: &Outcome, used: Option<f64>, report: &mut Report) {
    let (idle, p99) = (total.idle.quantile_ms(0.99), total.loaded.quantile_ms(0.99));
    report.promise("no renewal outlasts a 3 s lease", total.loaded.quantile_ms(1.0) < 3000.0);
    if options.outside_flow {
        // That flow fills the queue, which nothing inside the cluster can prevent.
        return report
            .promise("the shuffle keeps 1 Mbit/s", total.bytes_received > 125_000 * options.seconds);
    }
    report.promise("renewal p99 is under 200 ms", p99 < RENEWAL_LIMIT_MS);
    if options.shape.loss == 0.0 && options.sharing == 1 && options.paused == 0 {
        report.promise("renewal p99 is within 10 ms of idle", p99 <= idle + 10.0);
        let least = if options.shape.rtt >= Duration::from_millis(20) { 70.0 } else { 85.0 };
        used.inspect(|used| report.promise(format!("the links are {least}% used"), *used >= least));
    }
}

fn start_peers(options: &Options, network: &Network, start: SystemTime) -> Result<Vec<Child>> {
    let credentials = network.dir().join("cluster.pem");
    std::fs::write(&credentials, Credentials::generate_pem())?;
    let placement = options.placement();
    let addresses: Vec<_> =
        (7000..).zip(&placement).map(|(port, m)| format!("{}:{port}", address(*m))).collect();
    let streams = match options.pattern {
        Pattern::AllToAll => (usize::from(options.workers) / placement.len()).max(1).pow(2),
        Pattern::Incast | Pattern::FanOut => 4,
    };
    let shared = [
        format!("--peers={}", addresses.join(",")),
        format!("--pattern={}", options.pattern.to_possible_value().expect("none is hidden").get_name()),
        format!("--hubs={}", options.sharing),
        format!("--streams={streams}"),
        format!("--start={}", start.duration_since(SystemTime::UNIX_EPOCH)?.as_millis()),
        format!("--seconds={}", options.seconds),
    ];
    let start = |(id, machine): (u16, Machine)| {
        let mut command = network.lab_command(machine, "peer")?;
        command.arg(format!("--id={id}")).args(&shared).arg("--credentials").arg(&credentials);
        tool::detach(command.stdin(Stdio::null()).stdout(Stdio::piped()))
    };
    (1..).zip(placement).map(start).collect()
}

/// A cubic flow that knows nothing of budgets, between the last machine and the first.
fn start_outside_flow(network: &Network, outbound: bool, end: Instant) -> Result<()> {
    let listener = network.within(1, || Ok(TcpListener::bind((address(1), 0))?))?;
    let outside = network.within(network.machines, || Ok(TcpStream::connect(listener.local_addr()?)?))?;
    let inside = listener.accept()?.0;
    let (mut from, mut to) = if outbound { (inside, outside) } else { (outside, inside) };
    rustix::net::sockopt::set_tcp_congestion(&from, "cubic")?;
    std::thread::spawn(move || while Instant::now() < end && from.write_all(&[0; 64 << 10]).is_ok() {});
    std::thread::spawn(move || while let Ok(1..) = to.read(&mut [0; 64 << 10]) {});
    Ok(())
}
