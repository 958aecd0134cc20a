//! Failures of many nodes at once, under the main job: a whole machine, and the whole cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use lg_bench::main_job::{MainJob, Trial};
use rustix::process::Signal;
use tokio::task::{JoinHandle, block_in_place};
use tokio::time::{Instant, sleep};

use super::Options;
use super::main_job::{check, describe, prepare, rate};
use crate::cluster::Cluster;
use crate::figures::Report;

/// A node needs its 14 neighbours, the seeds and the leader. This leaves room for a second try at each.
const DIALS_A_NODE: f64 = 50.0;
const REPAIR_PATIENCE: Duration = Duration::from_secs(600);

/// The first machine, which also has the first voter, falls silent and never comes back.
pub async fn machine_loss(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let network = &cluster.network;
    ensure!(network.machines >= 9, "machine-loss needs at least 9 machines, so that 8 are left");
    let job = prepare(options, cluster, 3 * options.seconds).await?;
    let lost: BTreeSet<_> = cluster.all().filter(|node| cluster.machine(*node) == 1).collect();
    let trial = under_way(&job, options).await?;
    sleep(options.phase()).await;
    let (before, started) = (verdicts(cluster)?, Instant::now());
    let tablets = owners(cluster).await?.into_values().filter(|owner| lost.contains(owner)).count();
    block_in_place(|| {
        network.partition(&[1], &network.others(&[1]), false)?;
        kill(cluster, lost.iter().copied())?;
        lost.iter().try_for_each(|node| Ok(std::fs::remove_dir_all(cluster.file(*node, ""))?)) as Result<()>
    })?;
    while !block_in_place(|| cluster.is_healthy())? && started.elapsed() < REPAIR_PATIENCE {
        sleep(Duration::from_secs(1)).await;
    }
    let repaired = started.elapsed();
    let trial = trial.await??;
    describe(&trial, report);
    let by_second: Vec<_> = trial.updates_p99_ms_by_second.iter().map(|ms| ms.round()).collect();
    report.figure("update_p99_ms_by_second", by_second);
    report.figure("nodes_lost", lost.len());
    report.figure("tablets_they_owned", tablets);
    report.figure("healthy_again_after_s", repaired.as_secs_f64());
    let wronged = verdicts(cluster)?.into_iter().filter(|(node, _)| !lost.contains(node));
    let wronged: usize = wronged.map(|(node, count)| count - before.get(&node).unwrap_or(&0)).sum();
    report.figure("healthy_nodes_taken_for_dead", wronged);
    report.promise("no healthy lease is lost", trial.healthy_leases_lost == 0);
    report.promise("full redundancy returns without the machine", repaired < REPAIR_PATIENCE);
    check(&job, trial, report).await
}

/// Every node is killed in mid-write, and all start again together.
pub async fn restart(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let job = prepare(options, cluster, options.seconds).await?;
    let trial = under_way(&job, options).await?;
    sleep(options.phase() / 2).await;
    block_in_place(|| kill(cluster, cluster.all()))?;
    // Requests dial for their own ends, so most are left to expire first. Inserts wait for the restart.
    sleep(options.phase() / 2 + Duration::from_secs(10)).await;
    start_again(options, cluster, report).await?;
    let trial = trial.await??;
    describe(&trial, report);
    check(&job, trial, report).await
}

/// Starts a cluster whose nodes are all down, and judges what that stirs up.
pub async fn start_again(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let downs = || verdicts(cluster).map(|counts| counts.into_values().sum::<usize>());
    let opens = || lines_with(cluster, "opened tablet ").map(|lines| lines.len());
    let (dialled, down, opened, started) = (dials(cluster)?, downs()?, opens()?, Instant::now());
    block_in_place(|| Cluster::start(cluster.network.clone(), &options.layout))?;
    report.figure("healthy_after_restart_s", started.elapsed().as_secs_f64());
    let each = (dials(cluster)? - dialled) as f64 / f64::from(cluster.nodes);
    sleep(Duration::from_secs(3)).await;
    let (down, opened, tablets) = (downs()? - down, opens()? - opened, owners(cluster).await?.len());
    report.figure("dials_a_node", each);
    report.figure("nodes_taken_for_dead", down);
    report.figure("logs_opened_a_tablet", opened as f64 / tablets as f64);
    report.promise(format!("a restart costs at most {DIALS_A_NODE} dials a node"), each <= DIALS_A_NODE);
    report.promise("a restart takes no node for dead", down == 0);
    report.promise("a restart opens at most two logs a tablet", opened <= 2 * tablets);
    Ok(())
}

async fn under_way(job: &MainJob, options: &Options) -> Result<JoinHandle<Result<Trial>>> {
    let (own, rate) = (job.clone(), rate(options));
    let mut trial = tokio::spawn(async move { own.trial(Some(rate)).await });
    tokio::select! {
        biased;
        () = job.measuring() => Ok(trial),
        ended = &mut trial => ended?.and(Err(anyhow!("the trial ended before it was measured"))),
    }
}

/// Stops all of them first, so that none sees another go.
pub fn kill(cluster: &Cluster, nodes: impl Iterator<Item = u16> + Clone) -> Result<()> {
    for signal in [Signal::STOP, Signal::KILL] {
        nodes.clone().try_for_each(|node| cluster.signal(node, signal))?;
    }
    while nodes.clone().any(|node| cluster.pid(node).is_some()) {
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

async fn owners(cluster: &Cluster) -> Result<BTreeMap<String, u16>> {
    let rows = cluster.connect(2).await?.run("SELECT id, owner FROM leasegrid.tablets").await?.rows;
    rows.iter().map(|row| Ok((row.get(0)?, row.get(1)?))).collect()
}

/// How often each node has been declared down.
pub fn verdicts(cluster: &Cluster) -> Result<BTreeMap<u16, usize>> {
    let mut counts = BTreeMap::new();
    for before in lines_with(cluster, " is down: ")? {
        *counts.entry(before.rsplit(' ').next().unwrap_or_default().parse()?).or_default() += 1;
    }
    Ok(counts)
}

/// What comes before `words`, in each line of any node's log that has them.
fn lines_with(cluster: &Cluster, words: &str) -> Result<Vec<String>> {
    let mut found = Vec::new();
    for node in cluster.all() {
        let log = std::fs::read_to_string(cluster.file(node, ".log"))?;
        found.extend(log.lines().filter_map(|line| Some(line.split_once(words)?.0.to_owned())));
    }
    Ok(found)
}

/// Connections that the machines' kernels have tried to open, refused ones included.
fn dials(cluster: &Cluster) -> Result<u64> {
    let of_machine = |machine| {
        let counters =
            cluster.network.within(machine, || Ok(std::fs::read_to_string("/proc/thread-self/net/snmp")?))?;
        let tcp = counters.lines().rfind(|line| line.starts_with("Tcp:"));
        Ok(tcp.and_then(|line| line.split(' ').nth(5)).unwrap_or_default().parse::<u64>()?)
    };
    cluster.network.all().map(of_machine).sum()
}
