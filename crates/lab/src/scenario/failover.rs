//! What a failure costs while the main job runs: how long writes stall, and how fast redundancy returns.
//!
//! Small tables with known owners are each written in a tight loop, through a node that never fails. When a
//! node fails, the slowest write to its own tables is the takeover, and to the others, the loss of a store.
//! Bystanders time the same for the main job's own rows, whose tablets have long logs and cold segments.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lg_bench::main_job::{Loss, MainJob, Trial};
use lg_client::Client;
use rustix::process::Signal;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until};

use super::Options;
use super::bystanders::{Bystanders, Owners};
use super::main_job::{check, describe, prepare, rate};
use crate::cluster::Cluster;
use crate::figures::{Latencies, Report};

/// The first node that does not vote, and so never leads.
const GATEWAY: u16 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Killed,
    Paused,
    CutOff,
}

/// Each fault strikes a node that owns a probe's table and, if that is another, control's leader.
const FAULTS: [Fault; 3] = [Fault::Killed, Fault::Paused, Fault::CutOff];

/// The slowest write to each table since this was last emptied.
type Slowest = Arc<Mutex<Vec<Duration>>>;

/// Spares stand in for a failed store well within this time, and no takeover after a pause or cut has begun.
const ONSET: Duration = Duration::from_millis(200);

const WITHOUT_A_ZONE_MS: f64 = 2000.0;

/// In a lab with zones, each fault strikes its victim's whole zone.
pub async fn failover(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let with_its_zone = |node: u16| -> Vec<u16> {
        let zone = options.layout.zone_of(&cluster.network, cluster.machine(node));
        let shares_it =
            |other: &u16| options.layout.zones.is_some() && zone.contains(&cluster.machine(*other));
        cluster.all().filter(|other| *other == node || shares_it(other)).collect()
    };
    let length = (2 * FAULTS.len() as u32 + 1) * options.seconds;
    let job = prepare(options, cluster, length).await?;
    let (mut watch, mut rounds) = (Watch::start(cluster, options.phase() * 2 / 5).await?, Report::default());
    let strike_in_turn = async {
        job.measuring().await;
        let (began, mut outages) = (Instant::now(), Vec::new());
        sleep(options.phase() * 2 / 5).await;
        watch.round("no_fault", None, &mut rounds).await?;
        let plan = FAULTS.into_iter().flat_map(|fault| [(fault, false), (fault, true)]);
        for (round, (fault, leader)) in (1..).zip(plan) {
            sleep_until(began + round * options.phase()).await;
            let (owners, is_leader) = (watch.owners().await?, block_in_place(|| leader_of(cluster))?);
            let mut choices = owners
                .into_iter()
                .chain(cluster.all().filter(|_| options.layout.zones.is_some()))
                .map(with_its_zone)
                .filter(|nodes| !nodes.contains(&GATEWAY));
            let wanted = choices.clone().find(|nodes| nodes.contains(&is_leader) == leader);
            let victims = wanted.or(choices.next()).context("the gateway owns every table")?;
            let who =
                format!("{round}_{fault:?}_{}", if victims.contains(&is_leader) { "leader" } else { "node" });
            let struck = watch.round(&who.to_lowercase(), Some((fault, &victims)), &mut rounds).await?;
            ensure!(
                struck + watch.window <= began + Duration::from_secs(length.into()),
                "repairs took so long that the load ended before the faults did; give more --seconds"
            );
            block_in_place(|| fault.mend(cluster, &victims, options))?;
            outages.extend(victims.into_iter().map(|victim| (victim, struck..Instant::now())));
        }
        Ok(outages)
    };
    let (trial, outages) = beside(&job, options, strike_in_turn).await?;
    describe(&trial, report);
    let by_second: Vec<_> = trial.updates_p99_ms_by_second.iter().map(|ms| ms.round()).collect();
    report.figure("update_p99_ms_by_second", by_second);
    report.extend(rounds);
    judge_losses(&trial, &outages, report);
    let failure = watch.probes.try_join_next().transpose()?;
    report.figure("probe_error", failure.as_ref().map(ToString::to_string).unwrap_or_default());
    report.promise("a failover shows only as delay to a one-row statement", failure.is_none());
    if options.layout.zones.is_some() {
        report.figure("longest_stall_ms", watch.longest_stall_ms);
        report.promise("without a zone, no write stalls for 2 s", watch.longest_stall_ms < WITHOUT_A_ZONE_MS);
    }
    check(&job, trial, report).await
}

/// The clients that time each fault, for `window` after it strikes.
struct Watch<'a> {
    cluster: &'a Cluster,
    window: Duration,
    admin: Client,
    slowest: Slowest,
    longest_stall_ms: f64,
    probes: JoinSet<lg_types::Error>,
    healthy: Bystanders,
    stricken: Bystanders,
}

impl<'a> Watch<'a> {
    async fn start(cluster: &'a Cluster, window: Duration) -> Result<Watch<'a>> {
        let (mut admin, tables) = (cluster.connect(GATEWAY).await?, 2 * usize::from(cluster.nodes));
        let (slowest, mut probes) = (Slowest::new(vec![Duration::ZERO; tables].into()), JoinSet::new());
        for table in 0..tables {
            admin.run(&format!("CREATE TABLE lab_probe_{table} (id int PRIMARY KEY, writes bigint)")).await?;
            admin.run(&format!("INSERT INTO lab_probe_{table} VALUES (1, 0)")).await?;
            probes.spawn(probe(cluster.connect(GATEWAY).await?, table, slowest.clone()));
        }
        let (mut healthy, mut stricken) = (Bystanders::new(cluster, 500), Bystanders::new(cluster, 50));
        tokio::try_join!(healthy.avoid(cluster, &[]), stricken.avoid(cluster, &[]))?;
        Ok(Watch { cluster, window, admin, slowest, longest_stall_ms: 0.0, probes, healthy, stricken })
    }

    /// Of the probes' tables.
    async fn owners(&mut self) -> Result<Vec<u16>> {
        let rows = self.admin.run("SELECT table_name, owner FROM leasegrid.tablets").await?.rows;
        let owner = |table| {
            let row = rows.iter().find(|row| row.text(0) == Some(&format!("lab_probe_{table}")));
            Ok(row.context("a probe's table has no tablet")?.get(1)?)
        };
        (0..self.slowest.lock().unwrap().len()).map(owner).collect()
    }

    /// Strikes, and reports what the clients saw. Returns when it struck.
    async fn round(
        &mut self,
        who: &str,
        fault: Option<(Fault, &[u16])>,
        report: &mut Report,
    ) -> Result<Instant> {
        let (cluster, victims) = (self.cluster, fault.map_or(&[][..], |(_, victims)| victims));
        tokio::try_join!(self.healthy.avoid(cluster, victims), self.stricken.avoid(cluster, victims))?;
        let (owners, shipments) = (self.owners().await?, Arc::new(Owners::look_up(&mut self.admin).await?));
        let slowest = |own: bool| {
            let times = self.slowest.lock().unwrap();
            let times = times.iter().zip(&owners).filter(|(_, owner)| victims.contains(owner) == own);
            times.map(|(took, _)| took.as_secs_f64() * 1e3).fold(0.0, f64::max)
        };
        let during = Instant::now()..Instant::now() + self.window;
        let strike = async {
            self.slowest.lock().unwrap().fill(Duration::ZERO);
            fault.map(|(fault, _)| block_in_place(|| fault.strike(cluster, victims))).transpose()?;
            sleep(ONSET).await;
            let at_onset = slowest(false);
            sleep_until(during.end).await;
            Ok((at_onset, slowest(false), slowest(true)))
        };
        let is_victim = |wanted: bool| {
            let victims = victims.to_vec();
            move |owner| victims.contains(&owner) == wanted
        };
        let (healthy, stricken, (at_onset, others, own)) = tokio::try_join!(
            biased;
            self.healthy.run(during.clone(), &shipments, is_victim(false)),
            self.stricken.run(during.clone(), &shipments, is_victim(true)),
            strike,
        )?;
        self.longest_stall_ms = self.longest_stall_ms.max(others).max(own);
        report.figure(format!("{who}_other_keys_at_onset_ms"), at_onset);
        report.figure(format!("{who}_other_keys_ms"), others);
        report.latencies(&format!("{who}_healthy_update"), &Latencies::merged(&healthy));
        report.figure(format!("{who}_healthy_first_second_p99_ms"), healthy[0].quantile_ms(0.99));
        if fault.is_some() {
            report.figure(format!("{who}_its_keys_ms"), own);
            report.figure(format!("{who}_its_shipments_ms"), Latencies::merged(&stricken).quantile_ms(1.0));
        }
        Ok(during.start)
    }
}

pub async fn rebuild(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let job = prepare(options, cluster, 3 * options.seconds).await?;
    let (victim, dir) = (cluster.nodes, cluster.file(cluster.nodes, ""));
    let lose_a_disk = async {
        job.measuring().await;
        sleep(options.phase()).await;
        block_in_place(|| {
            let started = Instant::now();
            Fault::Killed.strike(cluster, &[victim])?;
            let lost = segment_bytes(&dir)?;
            std::fs::remove_dir_all(&dir)?;
            Fault::Killed.mend(cluster, &[victim], options)?;
            Ok((lost as f64 / 1e6, started..Instant::now()))
        })
    };
    let (trial, (lost, outage)) = beside(&job, options, lose_a_disk).await?;
    let seconds = (outage.end - outage.start).as_secs_f64();
    describe(&trial, report);
    judge_losses(&trial, &[(victim, outage)], report);
    report.figure("segment_mb_lost", lost);
    report.figure("healthy_again_after_s", seconds);
    report.figure("rebuilt_mb_a_second", lost / seconds);
    report.figure("disk_lost_at_second", options.seconds);
    let by_second: Vec<_> = trial.updates_p99_ms_by_second.iter().map(|ms| ms.round()).collect();
    report.figure("update_p99_ms_by_second", by_second);
    check(&job, trial, report).await
}

/// A lease is healthy unless its holder's own node was out. One that is cut off still answers its clients, so
/// the job cannot tell that by itself.
fn judge_losses(trial: &Trial, outages: &[(u16, Range<Instant>)], report: &mut Report) {
    let was_out = |loss: &&Loss| {
        let meets = |out: &Range<Instant>| out.start < loss.during.end && loss.during.start < out.end;
        outages.iter().any(|(node, out)| usize::from(*node) == loss.url + 1 && meets(out))
    };
    let (out, healthy): (Vec<_>, Vec<_>) = trial.losses.iter().partition(was_out);
    let count = |losses: &[&Loss]| losses.iter().map(|loss| loss.leases).sum::<u64>();
    report.figure("leases_lost_with_their_node", count(&out));
    report.figure("healthy_leases_lost", count(&healthy));
    report.promise("no healthy lease is lost", healthy.is_empty());
}

/// Runs a trial on a task of its own, since `faults` blocks.
pub async fn beside<T>(
    job: &MainJob,
    options: &Options,
    faults: impl Future<Output = Result<T>>,
) -> Result<(Trial, T)> {
    let (job, rate) = (job.clone(), rate(options));
    let trial = tokio::spawn(async move { job.trial(Some(rate)).await });
    let seen = faults.await?;
    Ok((trial.await??, seen))
}

impl Fault {
    fn strike(self, cluster: &Cluster, nodes: &[u16]) -> Result<()> {
        let (network, machines) =
            (&cluster.network, Vec::from_iter(nodes.iter().map(|node| cluster.machine(*node))));
        let signal = |signal| nodes.iter().try_for_each(|node| cluster.signal(*node, signal));
        match self {
            Fault::Killed => signal(Signal::KILL),
            Fault::Paused => signal(Signal::STOP),
            Fault::CutOff => network.partition(&machines, &network.others(&machines), false),
        }
    }

    /// Returns once the cluster is healthy.
    fn mend(self, cluster: &Cluster, nodes: &[u16], options: &Options) -> Result<()> {
        match self {
            Fault::Killed => {
                while nodes.iter().any(|node| cluster.pid(*node).is_some()) {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
            Fault::Paused => nodes.iter().try_for_each(|node| cluster.signal(*node, Signal::CONT))?,
            Fault::CutOff => cluster.network.heal()?,
        }
        Cluster::start(cluster.network.clone(), &options.layout).map(drop)
    }
}

/// Writes until one fails. A write that is still waiting counts too, so a stall cannot hide.
async fn probe(mut client: Client, table: usize, slowest: Slowest) -> lg_types::Error {
    let sql = format!("UPDATE lab_probe_{table} SET writes = writes + 1 WHERE id = 1");
    loop {
        let (started, mut write) = (Instant::now(), Box::pin(client.run(&sql)));
        let written = loop {
            let written = tokio::time::timeout(Duration::from_millis(100), &mut write).await;
            let slowest = &mut slowest.lock().unwrap()[table];
            *slowest = started.elapsed().max(*slowest);
            if let Ok(written) = written {
                break written;
            }
        };
        if let Err(error) = written {
            return error;
        }
        sleep(Duration::from_millis(5)).await;
    }
}

fn leader_of(cluster: &Cluster) -> Result<u16> {
    let status: serde_json::Value = serde_json::from_slice(&cluster.ask(&["status", "--json"])?.stdout)?;
    Ok(status["leader"].as_u64().context("status names no leader")? as u16)
}

pub fn segment_bytes(node_dir: &Path) -> Result<u64> {
    let sizes = std::fs::read_dir(node_dir.join("segments"))?.map(|entry| Ok(entry?.metadata()?.len()));
    sizes.sum()
}
