//! Every kind of bulk traffic in turn, while holders renew: one node to many (a load), all to all
//! (joins), many to one (an export), and repair.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::holders::Holders;
use super::{Options, freight};
use crate::cluster::Cluster;
use crate::figures::{LinkMeter, Report};

/// One query's scans, builds and probes leave gaps on the links, which another's fill.
const ANALYSTS: u16 = 3;

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let holders = Holders::start(cluster).await?;
    holders.idle(report).await;
    let (rows, mut phases) = (options.rows(), Phases { options, cluster, holders, report });
    phases.measure("load", freight::load(cluster, rows)).await?;
    block_in_place(|| cluster.wait_until_healthy())?;

    let joins = phases.measure("join", joins(options, cluster)).await?;
    phases.report.figure("joins", joins.len());
    phases.report.figure("join_gb_each", (2 * rows * freight::ROW_BYTES) as f64 / 1e9);
    phases.report.promise("every join is right", joins.iter().all(|right| *right));

    let exports = phases.measure("export", exports(options, cluster)).await?;
    phases.report.promise("every export is complete", exports.iter().all(|count| *count == rows));

    if cluster.nodes > 6 {
        // Repair starts only at the removal, by when the lost node's tablets have new owners.
        cluster.signal(cluster.nodes, Signal::KILL)?;
        sleep(Duration::from_secs(3)).await;
        phases.measure("repair", repair(cluster)).await?;
    }
    phases.holders.finish(phases.report).await;
    Ok(())
}

struct Phases<'a> {
    options: &'a Options,
    cluster: &'a Cluster,
    holders: Holders,
    report: &'a mut Report,
}

impl Phases<'_> {
    async fn measure<T>(&mut self, phase: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
        let network = &self.cluster.network;
        let (meter, start) = (LinkMeter::start(network, network.all())?, Instant::now());
        let result = work.await.map_err(|error| error.context(format!("the {phase} failed")))?;
        self.report.figure(format!("{phase}_seconds"), start.elapsed().as_secs_f64());
        meter.stop()?.report(&format!("{phase}_"), &self.options.layout.shape, self.report);
        self.holders.judge(phase, start, self.report).await;
        Ok(result)
    }
}

/// Whether each join's answer was right.
async fn joins(options: &Options, cluster: &Cluster) -> Result<Vec<bool>> {
    let end = Instant::now() + options.phase();
    let analysts = (1..=ANALYSTS).map(async |node| {
        let (mut client, mut answers) = (freight::analyst(cluster, node).await?, Vec::new());
        while answers.is_empty() || Instant::now() < end {
            answers.push(freight::join(&mut client, options.rows()).await?);
        }
        anyhow::Ok(answers)
    });
    Ok(try_join_all(analysts).await?.concat())
}

/// How many rows each export had.
async fn exports(options: &Options, cluster: &Cluster) -> Result<Vec<u64>> {
    let (end, mut counts) = (Instant::now() + options.phase(), Vec::new());
    let mut client = freight::analyst(cluster, 1).await?;
    while counts.is_empty() || Instant::now() < end {
        let mut lines = 0;
        let count = |data: bytes::Bytes| {
            lines += data.iter().filter(|byte| **byte == b'\n').count() as u64;
            Ok(())
        };
        client.copy_out("COPY lab_freight TO STDOUT", count).await?;
        counts.push(lines);
    }
    Ok(counts)
}

async fn repair(cluster: &Cluster) -> Result<()> {
    let removal = block_in_place(|| cluster.ask(&["remove", &cluster.nodes.to_string()]))?;
    ensure!(removal.status.success(), "{}", String::from_utf8_lossy(&removal.stderr));
    let deadline = Instant::now() + Duration::from_secs(600);
    loop {
        sleep(Duration::from_millis(500)).await;
        if block_in_place(|| cluster.is_healthy())? {
            return Ok(());
        }
        ensure!(Instant::now() < deadline, "the cluster is not healthy after 10 minutes");
    }
}
