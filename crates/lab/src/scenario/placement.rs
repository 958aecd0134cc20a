//! Times the rebuild of a dead node, and then the moves that fill its empty successor, with the bytes on each link.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::failover::{beside, segment_bytes};
use super::main_job::{check, describe, job_options};
use super::{Options, freight, upheaval};
use crate::cluster::Cluster;
use crate::figures::Report;
use crate::shape::{Rate, Shape};

const TABLES: u16 = 6;
const SHIPMENTS: u64 = 1_000_000;
/// Longer than tablets wait before they tidy up, than owners before they even the disks, and than groups for a dead node.
const QUIET: Duration = Duration::from_secs(13);
const LULL: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(600);

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let shape =
        |shape: &Shape| cluster.network.all().try_for_each(|machine| cluster.network.shape(machine, shape));
    shape(&Shape { rate: Rate(None), ..options.layout.shape })?;
    let loaders = (1..=TABLES)
        .map(|table| tokio::spawn(load(cluster.clone(), table, options.rows() / u64::from(TABLES))));
    try_join_all(loaders).await?.into_iter().collect::<Result<()>>()?;
    let mut job = job_options(options, cluster, QUIET.as_secs() as u32 + 6 * options.seconds);
    job.shipments = SHIPMENTS;
    let job = match options.updates {
        Some(_) => Some(lg_bench::main_job::MainJob::prepare(&job).await?),
        None => None,
    };
    let (_, sizes) = until_at_rest(cluster, |_| QUIET).await?;
    report.figure("mb_a_node", [sizes.start, sizes.end]);
    shape(&options.layout.shape)?;

    let Some(job) = job else {
        kill_node(cluster).await?;
        return replace_node(options, cluster, report).await.map(drop);
    };
    let replacing = async {
        job.measuring().await;
        let began = Instant::now();
        kill_node(cluster).await?;
        let before = Instant::now()..Instant::now() + options.phase() - Duration::from_secs(1);
        sleep(options.phase()).await;
        let [rebuild, refill] = replace_node(options, cluster, report).await?;
        Ok((began, [before, rebuild, refill]))
    };
    let (trial, (began, phases)) = beside(&job, options, replacing).await?;
    describe(&trial, report);
    let second = |at: Instant| (at - began).as_secs() as usize;
    for (name, phase) in ["before", "rebuild", "refill"].into_iter().zip(&phases) {
        let seconds =
            trial.updates_p99_ms_by_second.iter().take(second(phase.end) + 1).skip(second(phase.start));
        report.figure(
            format!("{name}_update_p99_ms_by_second"),
            Vec::from_iter(seconds.map(|ms| ms.round() as u64)),
        );
    }
    check(&job, trial, report).await
}

/// Maintenance keeps the takeovers out of the rebuild's figures.
async fn kill_node(cluster: &Cluster) -> Result<()> {
    maintenance(cluster, "--for=1h")?;
    block_in_place(|| upheaval::kill(cluster, cluster.nodes..=cluster.nodes))?;
    sleep(QUIET).await;
    Ok(())
}

/// Returns when the rebuild ran, and when the refill.
async fn replace_node(
    options: &Options,
    cluster: &Cluster,
    report: &mut Report,
) -> Result<[Range<Instant>; 2]> {
    let dir = cluster.file(cluster.nodes, "");
    let (lost, at_first) = (segment_bytes(&dir)? as f64, link_bytes(cluster)?);
    report.figure("lost_mb", lost / 1e6);
    let began = Instant::now();
    maintenance(cluster, "--cancel")?;
    let (rebuild, between) = (began..until_rebuilt(cluster).await?, link_bytes(cluster)?);

    std::fs::remove_dir_all(&dir)?;
    block_in_place(|| Cluster::start(cluster.network.clone(), &options.layout))?;
    let began = Instant::now();
    let (ended, sizes) =
        until_at_rest(cluster, |sizes| if are_even(sizes) { LULL } else { 2 * QUIET }).await?;
    let (refill, at_last) = (began..ended.unwrap_or(began), link_bytes(cluster)?);
    for (name, time, before, after) in
        [("rebuild", &rebuild, &at_first, &between), ("refill", &refill, &between, &at_last)]
    {
        let carried = || before.iter().zip(after).map(|(before, after)| (after - before) as f64 / lost);
        report.figure(format!("{name}_s"), (time.end - time.start).as_secs_f64());
        report.figure(format!("{name}_sent_a_lost_byte"), carried().sum::<f64>() / 2.0);
        report.figure(format!("{name}_busiest_link_percent_of_lost"), 100.0 * carried().fold(0.0, f64::max));
    }
    report.figure("mb_a_node_afterwards", [sizes.start, sizes.end]);
    report.promise("the disks end within 10% of each other", are_even(&sizes));
    Ok([rebuild, refill])
}

async fn load(cluster: Cluster, table: u16, rows: u64) -> Result<()> {
    let mut client = cluster.connect(table).await?;
    client
        .run(&format!("CREATE TABLE lab_stored_{table} (id bigint PRIMARY KEY, pair bigint, cargo text)"))
        .await?;
    client.copy_in(&format!("COPY lab_stored_{table} FROM STDIN"), freight::pieces(0..rows, rows)).await?;
    Ok(())
}

fn maintenance(cluster: &Cluster, flag: &str) -> Result<()> {
    let output = block_in_place(|| cluster.ask(&["maintenance", &cluster.nodes.to_string(), flag]))?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

/// Returns when the last segment became whole. `status` is healthy only once older snapshots have ended too.
async fn until_rebuilt(cluster: &Cluster) -> Result<Instant> {
    let (began, mut ended) = (Instant::now(), None);
    loop {
        // Asking `status` all the while would make the leader's link the busiest.
        ended = until_at_rest(cluster, |_| LULL).await?.0.or(ended);
        if block_in_place(|| cluster.is_healthy())? {
            return Ok(ended.unwrap_or_else(Instant::now));
        }
        ensure!(began.elapsed() < PATIENCE, "the rebuild has not ended after {PATIENCE:?}");
    }
}

fn are_even(sizes: &Range<u64>) -> bool {
    sizes.end * 10 <= sizes.start * 11
}

/// For each direction of each machine's link.
fn link_bytes(cluster: &Cluster) -> Result<Vec<u64>> {
    let all = block_in_place(|| {
        cluster.network.all().map(|machine| cluster.network.counters(machine)).collect::<Result<Vec<_>>>()
    })?;
    Ok(all.concat().iter().map(|counters| counters.bytes).collect())
}

/// Waits until no disk has changed by a megabyte for the time that `rest` gives. Returns when one last did, and the
/// megabytes on the emptiest and the fullest.
async fn until_at_rest(
    cluster: &Cluster,
    rest: impl Fn(&Range<u64>) -> Duration,
) -> Result<(Option<Instant>, Range<u64>)> {
    let measure = || {
        // An empty node has no such directory, and a file may go while it is listed.
        let megabytes = |node| segment_bytes(&cluster.file(node, "")).unwrap_or(0) / 1_000_000;
        let mut all = Vec::from_iter(cluster.all().map(megabytes));
        all.sort_unstable();
        all
    };
    let (began, mut changed, mut before) = (Instant::now(), None, measure());
    loop {
        sleep(Duration::from_millis(200)).await;
        let now = measure();
        let sizes = now[0]..now[now.len() - 1];
        if now != before {
            (changed, before) = (Some(Instant::now()), now);
        } else if changed.unwrap_or(began).elapsed() >= rest(&sizes) {
            return Ok((changed, sizes));
        }
        ensure!(began.elapsed() < PATIENCE, "shards are still moving after {PATIENCE:?}");
    }
}
