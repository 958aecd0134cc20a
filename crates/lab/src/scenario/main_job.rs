//! The main job in the lab, on healthy links and through partitions. Its own checker judges the answers.

use anyhow::{Result, ensure};
use lg_bench::main_job::{self, MainJob, Trial};
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::Options;
use crate::cluster::Cluster;
use crate::figures::{LinkMeter, RENEWAL_LIMIT_MS, Report};

const WARMUP_SECONDS: u32 = 3;

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let job = prepare(options, cluster, options.seconds).await?;
    let alone = job.joins_alone().await?;
    let meter = LinkMeter::start(&cluster.network, cluster.network.all())?;
    let trial = job.trial(Some(rate(options))).await?;
    meter.stop()?.report("", &options.layout.shape, report);
    describe(&trial, report);
    if let Some((alone, loaded)) = job.joins_alone_again(alone).await?.zip(trial.join_seconds) {
        report.figure("join_seconds_alone", alone.seconds);
        report.figure("join_speed_percent_of_alone", 100.0 * alone.seconds / loaded);
    }
    report.promise("renewal p99 is under 200 ms", trial.renewals.p99_ms < RENEWAL_LIMIT_MS);
    report.promise("no healthy lease is lost", trial.leases_lost() == 0);
    report.promise("no update or join fails", trial.updates.failed == 0 && trial.joins_failed == 0);
    check(&job, trial, report).await
}

pub async fn partitions(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let network = &cluster.network;
    ensure!(network.machines >= 4, "partitions needs at least 4 machines");
    let half: Vec<_> = (1..=network.machines / 2).collect();
    let cuts = [
        (vec![1], network.others(&[1]), false),
        (vec![2], network.others(&[2]), true),
        (vec![3], vec![1, 4], false),
        (half.clone(), network.others(&half), false),
    ];
    // Each cut lasts half a phase, and the network is whole for the other half.
    let job = prepare(options, cluster, cuts.len() as u32 * options.seconds).await?;
    let cut_in_turn = async {
        job.measuring().await;
        for (from, to, one_way) in &cuts {
            block_in_place(|| network.partition(from, to, *one_way))?;
            sleep(options.phase() / 2).await;
            block_in_place(|| network.heal())?;
            sleep(options.phase() / 2).await;
        }
        Ok(())
    };
    let (trial, ()) = tokio::try_join!(job.trial(Some(rate(options))), cut_in_turn)?;
    describe(&trial, report);
    let by_second: Vec<_> = trial.updates_p99_ms_by_second.iter().map(|ms| ms.round()).collect();
    report.figure("update_p99_ms_by_second", by_second);

    block_in_place(|| cluster.wait_until_healthy())?;
    let last = trial.updates_p99_ms_by_second.iter().take(cuts.len() * options.seconds as usize).next_back();
    report.promise(
        "once healed, updates take under a second again",
        last.is_some_and(|p99_ms| *p99_ms < 1000.0),
    );
    check(&job, trial, report).await
}

pub fn rate(options: &Options) -> u32 {
    options.updates.unwrap_or(2000)
}

pub async fn prepare(options: &Options, cluster: &Cluster, seconds: u32) -> Result<MainJob> {
    MainJob::prepare(&job_options(options, cluster, seconds)).await
}

pub fn job_options(options: &Options, cluster: &Cluster, seconds: u32) -> main_job::Options {
    let defaults = main_job::Options::new(cluster.urls());
    let (shipments, connections) = (options.rows(), options.connections.unwrap_or(defaults.connections));
    let warmup = WARMUP_SECONDS;
    main_job::Options { seconds, warmup, shipments, connections, ..defaults }
}

pub fn describe(trial: &Trial, report: &mut Report) {
    report.figure("updates_a_second", trial.updates_per_second);
    for (name, latency) in [("update", trial.updates), ("renewal", trial.renewals)] {
        report.figure(format!("{name}s_failed"), latency.failed);
        for (label, ms) in [("p50", latency.p50_ms), ("p99", latency.p99_ms), ("max", latency.max_ms)] {
            report.figure(format!("{name}_{label}_ms"), ms);
        }
    }
    report.figure("leases_lost", trial.healthy_leases_lost + trial.leases_lost_with_their_node);
    report.figure("joins", trial.joins);
    report.figure("joins_failed", trial.joins_failed);
    report.figure("errors", &trial.errors);
}

pub async fn check(job: &MainJob, trial: Trial, report: &mut Report) -> Result<()> {
    let checked = job.finish(None, vec![trial]).await?;
    report.figure("wrong_answers", &checked.first_wrong_answers);
    report.promise("every answer is right, and no acknowledged write is lost", checked.wrong_answers == 0);
    Ok(())
}
