//! The main job without joins, before and while one machine carries 60% of its usual packets, as when its host withholds the
//! cores that carry them. Its clients stay with it.

use anyhow::Result;
use lg_bench::main_job::MainJob;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::Options;
use super::failover::beside;
use super::main_job::{check, describe, job_options, rate};
use crate::cluster::Cluster;
use crate::figures::{RENEWAL_LIMIT_MS, Report};
use crate::network::Network;
use crate::shape::Shape;

const PART: f64 = 0.6;

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (network, mut job) = (&cluster.network, job_options(options, cluster, options.seconds));
    job.analysts = 0;
    let job = MainJob::prepare(&job).await?;
    let (usual, packets) = beside(&job, options, async {
        job.measuring().await;
        let (before, began) = (packets_sent(network)?, Instant::now());
        sleep(options.phase() / 2).await;
        let seconds = began.elapsed().as_secs_f64();
        Ok((packets_sent(network)? - before) as f64 / seconds)
    })
    .await?;
    report.figure("usual_update_p99_ms", usual.updates.p99_ms);
    report.figure("usual_renewal_p99_ms", usual.renewals.p99_ms);
    report.figure("usual_packets_an_update", packets / f64::from(rate(options)));
    let packets = ((PART * packets / f64::from(network.machines)) as u64).max(100);
    report.figure("its_packets_a_second", packets);

    let ill = Shape { packets: Some(packets), ..options.layout.shape };
    block_in_place(|| network.shape(network.machines, &ill))?;
    let trial = job.trial(Some(rate(options))).await?;
    describe(&trial, report);
    report.promise("renewal p99 is under 200 ms", trial.renewals.p99_ms < RENEWAL_LIMIT_MS);
    report.promise("no lease is lost", trial.leases_lost() == 0);
    check(&job, trial, report).await
}

fn packets_sent(network: &Network) -> Result<u64> {
    network.all().map(|machine| Ok(network.counters(machine)?[0].packets)).sum()
}
