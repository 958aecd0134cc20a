//! The main job without joins at 80% of its peak, before and while one machine loses half of its time.
//!
//! Its clients use only the other nodes, as those behind a load balancer would once `/readyz` had failed.

use std::time::Duration;

use anyhow::Result;
use lg_bench::main_job::MainJob;
use rustix::process::Signal;
use tokio::task::block_in_place;

use super::Options;
use super::main_job::{check, job_options};
use super::slow_node::{throttle, until_tablets};
use crate::cluster::Cluster;
use crate::figures::Report;
use crate::shape::Shape;

const TURN: Duration = Duration::from_millis(50);

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (starved, mut job) = (cluster.nodes, job_options(options, cluster, options.seconds));
    job.url.pop();
    job.analysts = 0;
    let (job, mut admin) = (MainJob::prepare(&job).await?, cluster.connect(1).await?);
    let rate = (0.8 * job.trial(None).await?.updates_per_second) as u32;
    let usual = job.trial(Some(rate)).await?;
    report.figure("offered_a_second", rate);
    report.figure("usual_update_p99_ms", usual.updates.p99_ms);

    // The cores that it loses also carry its packets.
    let sound = options.layout.shape;
    let halved = Shape { packets: sound.packets.map(|packets| packets / 2), ..sound };
    block_in_place(|| cluster.network.shape(cluster.machine(starved), &halved))?;
    let while_starved = async {
        let (mut onset, mut relief) =
            (Vec::new(), Box::pin(until_tablets(&mut admin, starved, "slow", "= 0")));
        let took = loop {
            let mut trial = Box::pin(job.trial(Some(rate)));
            tokio::select! {
                trial = &mut trial => onset.push(trial?),
                took = &mut relief => {
                    onset.push(trial.await?);
                    break took?;
                }
            }
        };
        Ok((onset, took, job.trial(Some(rate)).await?))
    };
    let outcome = tokio::select! {
        outcome = while_starved => outcome,
        Err(error) = throttle(cluster, starved, [TURN; 2]) => Err(error),
    };
    cluster.signal(starved, Signal::CONT)?;
    let (onset, set_aside_after, relieved) = outcome?;
    report.figure("set_aside_after_s", set_aside_after);
    report.figure("onset_update_p99_ms", onset[0].updates.p99_ms);
    report.figure("starved_update_p99_ms", relieved.updates.p99_ms);
    report.promise("it loses its tablets within 25 s", set_aside_after < 25.0);
    report.promise("p99 is then under twice the usual", relieved.updates.p99_ms < 2.0 * usual.updates.p99_ms);
    report.promise("no lease is lost", onset.iter().chain([&relieved]).all(|trial| trial.leases_lost() == 0));
    check(&job, relieved, report).await
}
