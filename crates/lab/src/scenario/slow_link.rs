//! The main job before and while one machine's link carries a fifth of its usual packets.
//!
//! Its clients use only the other nodes, as those behind a load balancer would once `/readyz` had failed.

use anyhow::{Result, ensure};
use lg_bench::main_job::{MainJob, Trial};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::Options;
use super::failover::beside;
use super::main_job::{check, job_options};
use super::slow_node::until_tablets;
use crate::cluster::Cluster;
use crate::figures::Report;
use crate::shape::Shape;

const P99_LIMIT_MS: f64 = 50.0;
/// Twice as long as a sound node takes to come back.
const STAYS_ASIDE: std::time::Duration = std::time::Duration::from_secs(30);

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (network, sound) = (&cluster.network, options.layout.shape);
    ensure!(cluster.nodes == u16::from(network.machines), "slow-link needs a machine for each node");
    ensure!(options.layout.zones.is_none(), "slow-link does not take --zones");
    let (slow, mut job) = (cluster.nodes, job_options(options, cluster, options.seconds));
    let machine = cluster.machine(slow);
    job.url.pop();
    job.analysts = 0;
    let (job, mut admin) = (MainJob::prepare(&job).await?, cluster.connect(1).await?);
    let (usual, (packets, seconds)) = beside(&job, options, async {
        job.measuring().await;
        let (before, began) = (network.counters(machine)?[0].packets, Instant::now());
        sleep(options.phase() / 2).await;
        Ok((network.counters(machine)?[0].packets - before, began.elapsed().as_secs_f64()))
    })
    .await?;
    describe("usual", &usual, report);
    let packets = ((packets as f64 / seconds / 5.0) as u64).max(100);
    report.figure("its_packets_a_second", packets);

    let (onset, set_aside_after) = beside(&job, options, async {
        sleep(options.phase() / 2).await;
        block_in_place(|| network.shape(machine, &Shape { packets: Some(packets), ..sound }))?;
        until_tablets(&mut admin, slow, "slow", "= 0").await
    })
    .await?;
    report.figure("set_aside_after_s", set_aside_after);
    describe("onset", &onset, report);
    let (began, mut stays_aside) = (Instant::now(), true);
    let others =
        format!("SELECT 1 FROM leasegrid.nodes WHERE (state = 'up' OR tablets > 0) <> (id <> {slow})");
    let (relieved, ()) = beside(&job, options, async {
        while began.elapsed() < STAYS_ASIDE {
            stays_aside &= admin.run(&others).await?.rows.is_empty();
            sleep(STAYS_ASIDE / 60).await;
        }
        Ok(())
    })
    .await?;
    describe("slow", &relieved, report);
    block_in_place(|| network.shape(machine, &sound))?;
    report.figure("taken_back_after_s", until_tablets(&mut admin, slow, "up", "> 0").await?);

    report.promise("it loses its tablets within 3 s", set_aside_after < 3.0);
    report.promise("it stays aside, and gets no tablet", stays_aside);
    report.promise("update p99 is then under 50 ms", relieved.updates.p99_ms < P99_LIMIT_MS);
    report.promise("renewal p99 is then under 50 ms", relieved.renewals.p99_ms < P99_LIMIT_MS);
    report.promise("no lease is lost", [&onset, &relieved].iter().all(|trial| trial.leases_lost() == 0));
    check(&job, relieved, report).await
}

fn describe(phase: &str, trial: &Trial, report: &mut Report) {
    report.figure(format!("{phase}_update_p99_ms"), trial.updates.p99_ms);
    report.figure(format!("{phase}_renewal_p99_ms"), trial.renewals.p99_ms);
}
