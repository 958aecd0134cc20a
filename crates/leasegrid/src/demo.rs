//! `leasegrid demo`: a cluster, the main job and a frozen lease holder, from start to finish.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use lg_bench::main_job::{MainJob, Options};
use lg_client::{Client, Url};
use lg_types::{SqlState, say};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{Instant, sleep};

use crate::local::{ClusterDir, LocalCluster, UpArgs};

const NODES: u16 = 8;
/// Clear of the ports that `up` takes by default.
const PORT: u16 = 6433;

#[derive(clap::Args)]
pub struct DemoArgs {
    /// The first node's SQL port. The others follow it
    #[arg(long, default_value_t = PORT)]
    port: u16,
}

pub async fn demo(args: DemoArgs) -> Result<()> {
    let dir = tempfile::Builder::new().prefix("leasegrid-demo-").tempdir()?;
    // Listening first, so that an interrupt during the start also stops the nodes.
    let mut interrupt = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::interrupt())?;
    let at = ClusterDir { dir: dir.path().into() };
    let up = UpArgs {
        nodes: Some(NODES),
        at,
        port: Some(args.port),
        detach: true,
        machines: None,
        zones: None,
        node_flags: Vec::new(),
    };
    say(format!("Starting {NODES} nodes, one process each."))?;
    let result = async {
        let (cluster, _processes) = LocalCluster::start(&up)?;
        tokio::select! {
            result = show(&cluster) => result,
            _ = interrupt.recv() => bail!("interrupted"),
        }
    };
    let result = result.await;
    if let Ok(cluster) = LocalCluster::open(dir.path()) {
        cluster.stop()?;
    }
    result
}

async fn show(cluster: &LocalCluster) -> Result<()> {
    let urls: Vec<Url> = cluster.urls().iter().map(|url| url.parse()).collect::<Result<_, _>>()?;
    let cores = std::thread::available_parallelism()?.get().min(32) as u32;
    // A gentle rate that any machine sustains beside the joins. `bench` finds the highest.
    let (shipments, rate) = (u64::from(cores) * 30_000, cores.min(NODES.into()) * 400);
    let options = Options {
        shipments,
        seconds: 10,
        warmup: 3,
        connections: cores * 16,
        workers: cores * 2,
        long_leases: cores * 300,
        ..Options::new(urls.clone())
    };
    say(format!("Loading {shipments} shipments with their scan events and customers."))?;
    let job = MainJob::prepare(&options).await?;
    let joins_alone = job.joins_alone().await?;
    say(format!("Offering {rate} leased updates a second, while an analyst runs joins back to back."))?;
    let calm = job.trial(Some(rate)).await?;
    say(format!("Again, with node {NODES} frozen on the way while a client holds a lease through it."))?;
    let Some(frozen) = cluster.pid(NODES) else { bail!("node {NODES} is not running") };
    let (troubled, story) = tokio::try_join!(job.trial(Some(rate)), freeze_a_holder(frozen, &urls))?;
    let report = job.finish(joins_alone, vec![calm, troubled]).await?;
    say(format!(
        "\n{report}\nThe second trial includes the requests that were stuck inside the frozen node.\n{story}"
    ))?;
    report.verdict()
}

/// The holder's node stops for longer than the lease lasts. On waking, its write must be refused.
async fn freeze_a_holder(node: Pid, urls: &[Url]) -> Result<String> {
    const ACQUIRE: &str = "SELECT lease_acquire('docks', 7, wait => '30s')";
    let mut holder = Client::connect(&urls[urls.len() - 1]).await?;
    let mut successor = Client::connect(&urls[0]).await?;
    successor
        .run("CREATE TABLE docks (id int PRIMARY KEY, ship text); INSERT INTO docks VALUES (7, 'none')")
        .await?;
    sleep(Duration::from_secs(6)).await;
    let old: u64 = holder.run(ACQUIRE).await?.only_row()?.get(0)?;
    kill_process(node, Signal::STOP)?;
    let frozen_at = Instant::now();
    let new: u64 = successor.run(ACQUIRE).await?.only_row()?.get(0)?;
    let waited = frozen_at.elapsed();
    successor.run("UPDATE docks SET ship = 'successor' WHERE id = 7").await?;
    // Sent only now: a signal takes effect late, so an earlier write could still be in time.
    let write = holder.run("UPDATE docks SET ship = 'frozen holder' WHERE id = 7");
    let (stale_write, resumed) = tokio::join!(biased; write, async { kill_process(node, Signal::CONT) });
    resumed?;
    let ship: String =
        successor.run("SELECT lease_release(); SELECT ship FROM docks WHERE id = 7").await?.rows[1].get(0)?;
    let Err(refusal) = stale_write else { bail!("the frozen holder's write was acknowledged") };
    ensure!(refusal.state == SqlState::LEASE_LOST, "the frozen holder's write failed with {refusal}");
    ensure!(new > old && ship == "successor", "token {new} followed {old}, and the row says {ship:?}");
    Ok(format!(
        "The frozen holder had token {old}.\nIts successor got token {new} after {waited:.1?}, and wrote.\n\
         On waking, the holder's own write was refused: {refusal}"
    ))
}
