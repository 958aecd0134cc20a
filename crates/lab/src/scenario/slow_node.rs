//! The main job before and while one node runs a tenth of the time.
//!
//! Its clients use only the other nodes, as those behind a load balancer would once `/readyz` had failed.

use std::time::Duration;

use anyhow::{Result, ensure};
use lg_bench::main_job::{MainJob, Trial};
use lg_client::Client;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use super::Options;
use super::failover::beside;
use super::main_job::{check, job_options, rate};
use crate::cluster::Cluster;
use crate::figures::Report;

const TURNS: [Duration; 2] = [Duration::from_millis(90), Duration::from_millis(10)];
const PATIENCE: Duration = Duration::from_secs(90);

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (slow, mut job) = (cluster.nodes, job_options(options, cluster, options.seconds));
    job.url.pop();
    let (job, mut admin) = (MainJob::prepare(&job).await?, cluster.connect(1).await?);
    let [usual, usual_peak] = measure(&job, options, "usual", report).await?;
    let while_slow = async {
        let (onset, took) = beside(&job, options, until_tablets(&mut admin, slow, "slow", "= 0")).await?;
        Ok((onset, took, measure(&job, options, "slow", report).await?))
    };
    let outcome = tokio::select! {
        outcome = while_slow => outcome,
        Err(error) = throttle(cluster, slow, TURNS) => Err(error),
    };
    cluster.signal(slow, Signal::CONT)?;
    let (onset, set_aside_after, [steady, peak]) = outcome?;
    report.figure("set_aside_after_s", set_aside_after);
    report.figure("onset_update_p99_ms", onset.updates.p99_ms);
    report.figure("taken_back_after_s", until_tablets(&mut admin, slow, "up", "> 0").await?);
    let percent = 100.0 * peak.updates_per_second / usual_peak.updates_per_second;
    report.figure("percent_of_peak", percent);
    report.promise("it loses its tablets within 10 s", set_aside_after < 10.0);
    report.promise("90% of the peak is kept", percent >= 90.0);
    report.promise("p99 stays under twice the usual", steady.updates.p99_ms < 2.0 * usual.updates.p99_ms);
    report.promise("no lease is lost", [&onset, &steady, &peak].iter().all(|trial| trial.leases_lost() == 0));
    check(&job, peak, report).await
}

/// A trial at the given rate, and one at the peak.
async fn measure(job: &MainJob, options: &Options, name: &str, report: &mut Report) -> Result<[Trial; 2]> {
    let (steady, peak) = (job.trial(Some(rate(options))).await?, job.trial(None).await?);
    report.figure(format!("{name}_update_p99_ms"), steady.updates.p99_ms);
    report.figure(format!("{name}_join_seconds"), steady.join_seconds);
    report.figure(format!("{name}_peak_updates_a_second"), peak.updates_per_second);
    Ok([steady, peak])
}

/// Stops the node for the first of `turns` and lets it run for the second, for ever.
pub async fn throttle(cluster: &Cluster, node: u16, turns: [Duration; 2]) -> Result<()> {
    for (signal, lasts) in [Signal::STOP, Signal::CONT].into_iter().zip(turns).cycle() {
        cluster.signal(node, signal)?;
        sleep(lasts).await;
    }
    Ok(())
}

/// The seconds until the node is in `state`, with a count of tablets that passes `test`.
pub async fn until_tablets(admin: &mut Client, node: u16, state: &str, test: &str) -> Result<f64> {
    let sql =
        format!("SELECT 1 FROM leasegrid.nodes WHERE id = {node} AND state = '{state}' AND tablets {test}");
    let started = Instant::now();
    while admin.run(&sql).await?.rows.is_empty() {
        ensure!(started.elapsed() < PATIENCE, "node {node} did not become {state}, with tablets {test}");
        sleep(Duration::from_millis(200)).await;
    }
    Ok(started.elapsed().as_secs_f64())
}
