//! The main job before and while one machine delays what it sends, which takes none of its link's capacity.

use std::time::Duration;

use anyhow::{Context, Result};
use lg_bench::main_job::{MainJob, Trial};
use tokio::task::block_in_place;

use super::Options;
use super::main_job::{check, prepare, rate};
use crate::cluster::Cluster;
use crate::figures::{RENEWAL_LIMIT_MS, Report};
use crate::shape::Shape;

const JITTER: Duration = Duration::from_millis(20);

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (network, job) = (&cluster.network, prepare(options, cluster, options.seconds).await?);
    let (_, usual) = measure(&job, options, "usual", report).await?;
    block_in_place(|| network.shape(network.machines, &Shape { jitter: JITTER, ..options.layout.shape }))?;
    let (trial, late) = measure(&job, options, "late", report).await?;
    report.promise("a join takes under 1.5 times as long, plus 0.2 s", late < 1.5 * usual + 0.2);
    report.promise("renewal p99 is under 200 ms", trial.renewals.p99_ms < RENEWAL_LIMIT_MS);
    report.promise("no lease is lost", trial.leases_lost() == 0);
    report.promise("no update or join fails", trial.updates.failed == 0 && trial.joins_failed == 0);
    check(&job, trial, report).await
}

/// A trial, and the seconds that its joins took on average.
async fn measure(job: &MainJob, options: &Options, name: &str, report: &mut Report) -> Result<(Trial, f64)> {
    let trial = job.trial(Some(rate(options))).await?;
    let seconds = trial.join_seconds.with_context(|| format!("no join ended in the {name} phase"))?;
    report.figure(format!("{name}_join_seconds"), seconds);
    report.figure(format!("{name}_update_p99_ms"), trial.updates.p99_ms);
    report.figure(format!("{name}_renewal_p99_ms"), trial.renewals.p99_ms);
    Ok((trial, seconds))
}
