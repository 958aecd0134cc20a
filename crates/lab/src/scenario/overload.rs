//! The main job at its peak, and then at multiples of it through a pool too large to hold anything back.

use anyhow::Result;
use lg_bench::main_job::{self, MainJob};
use tokio::task::block_in_place;

use super::Options;
use super::main_job::{check, job_options};
use crate::cluster::Cluster;
use crate::figures::{RENEWAL_LIMIT_MS, Report};
use crate::shape::Shape;

/// Enough to keep a node busy, and too few to be refused.
const SMALL_POOL: u32 = 120;
const LARGE_POOL: u32 = 512;

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (nodes, usual) = (cluster.urls().len() as u32, job_options(options, cluster, options.seconds));
    let small = main_job::Options { analysts: 0, connections: SMALL_POOL * nodes, ..usual };
    let (network, shape) = (&cluster.network, options.layout.shape);
    let shape_all = |shape| block_in_place(|| network.all().try_for_each(|m| network.shape(m, &shape)));
    // Loading is not what is measured, and takes long with few packets.
    shape_all(Shape { packets: None, ..shape })?;
    let job = MainJob::prepare(&small).await?;
    shape_all(shape)?;
    let peak = job.trial(None).await?;
    report.figure("peak_updates_a_second", peak.updates_per_second);
    report.figure("peak_update_p99_ms", peak.updates.p99_ms);
    report.figure("peak_renewal_p99_ms", peak.renewals.p99_ms);
    report.figure("peak_errors", &peak.errors);
    report.promise("a small pool is never refused", !peak.errors.contains_key("53000"));
    let checked = job.finish(None, vec![peak.clone()]).await?;
    report.promise(
        "at the peak, every answer is right and no lease is lost",
        checked.verdict().is_ok() && peak.leases_lost() == 0,
    );

    let connections = options.connections.unwrap_or(LARGE_POOL * nodes);
    let (job, mut last) =
        (MainJob::prepare(&main_job::Options { connections, reuse: true, ..small }).await?, peak.clone());
    for times in [2, 5] {
        let trial = job.trial(Some(times * peak.updates_per_second.ceil().max(1.0) as u32)).await?;
        let percent = 100.0 * trial.updates_per_second / peak.updates_per_second;
        report.figure(format!("x{times}_percent_of_peak"), percent);
        for (name, latency) in [
            ("admitted", trial.admitted),
            ("refused", trial.refused),
            ("pool_wait", trial.pool_waits),
            ("renewal", trial.renewals),
        ] {
            report.figure(format!("x{times}_{name}_count"), latency.answered);
            report.figure(format!("x{times}_{name}_p50_ms"), latency.p50_ms);
            report.figure(format!("x{times}_{name}_p99_ms"), latency.p99_ms);
        }
        report.figure(format!("x{times}_errors"), &trial.errors);
        for (promise, held) in [
            ("90% of it is kept", percent >= 90.0),
            ("admitted updates take under 200 ms at p99", trial.admitted.p99_ms < 200.0),
            ("refusals take under a second at p99", trial.refused.p99_ms < 1000.0),
            ("renewal p99 is under 200 ms", trial.renewals.p99_ms < RENEWAL_LIMIT_MS),
            ("no lease is lost", trial.leases_lost() == 0),
        ] {
            report.promise(format!("at {times} times the peak, {promise}"), held);
        }
        last = trial;
    }
    check(&job, last, report).await
}
