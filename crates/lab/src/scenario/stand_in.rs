//! One table with the counts of terabytes, on a few gigabytes. Costs that follow counts are real, and those that follow bytes are not.

use std::cell::{Cell, OnceCell};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, try_join_all};
use lg_client::Client;
use tokio::task::block_in_place;
use tokio::time::{Instant, interval, sleep, sleep_until, timeout};

use super::{Options, growth, upheaval};
use crate::cluster::Cluster;
use crate::figures::{Latencies, RENEWAL_LIMIT_MS, Report};

pub const NODE_FLAGS: &str =
    "--threads 2 --memory-mib 2048 --row-cache-mib 16 --segment-kib 16 --split-kib 64";
const GATEWAY: u16 = 2;
const LOADERS: u16 = 3;
const ROWS_A_LOAD: u64 = 250_000;
const CROWD: u16 = 32;
const BLOCKS: u32 = 500;
const UPDATE_EVERY: Duration = Duration::from_millis(2);
/// What one connection can write in turn.
const COLD_A_SECOND: u32 = 200;
const SNAPSHOT: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT v FROM lab_large WHERE id = 1";
const FIRST_MATCH: &str = "SELECT v FROM lab_large WHERE v >= 0 LIMIT 1";

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (rows, mut client) = (options.rows(), cluster.connect(GATEWAY).await?);
    client.run("CREATE TABLE lab_large (id bigint PRIMARY KEY, at timestamptz, v bigint, note text)").await?;
    measure(cluster, "load", report, try_join_all((1..=LOADERS).map(|node| load(cluster, node, rows))))
        .await?;
    let [tablets, segments] = growth::settle(cluster, &mut client).await?;
    report.figure("tablets", tablets);
    report.figure("segments", segments);
    growth::idle(cluster, options.phase(), report).await?;

    for (name, sql, expected) in [
        ("first_match", FIRST_MATCH, 0),
        (
            "one_minute",
            "SELECT count(*) FROM lab_large WHERE at >= '1970-01-01 00:00+00' AND at < '1970-01-01 00:01+00'",
            60,
        ),
        ("greatest_key", "SELECT max(id) FROM lab_large", rows - 1),
        ("count", "SELECT count(*) FROM lab_large", rows),
        (
            "self_join",
            "SELECT count(*) FROM lab_large a JOIN lab_large b ON a.id = b.v WHERE b.at = '1970-01-01 00:01+00'",
            1,
        ),
    ] {
        let answer = async { Ok(client.run(sql).await?.only_row()?.get::<u64>(0)?) };
        let found = measure(cluster, name, report, answer).await?;
        report.promise(format!("{name} is right"), found == expected);
    }
    renew_beside_scans(cluster, &mut client, report).await?;
    read_in_blocks(cluster, &mut client, report).await?;

    // Each tablet is written every ten seconds, as the cold ones of a large cluster are.
    let cold = (tablets as u32 * options.seconds).div_ceil(10).min(COLD_A_SECOND * options.seconds);
    let mut trickle = async |name, report: &mut Report| {
        let work = update_cold_rows(&mut client, rows, cold, options.phase());
        measure(cluster, name, report, work).await.map(|latencies| report.latencies(name, &latencies))
    };
    trickle("cold_updates", report).await?;
    let mut readers = open_snapshots(cluster).await?;
    trickle("cold_beside_snapshots", report).await?;
    let old = totals(&mut readers[0]).await?;
    report.promise("an old snapshot sees no later write", old == (rows, cold.into()));
    drop(readers);

    let mut writers = Writers::connect(cluster, rows).await?;
    let for_a_phase = || sleep(options.phase()).map(Ok);
    writers.beside(for_a_phase()).await?;
    let mut write = async |name, report: &mut Report, work: LocalBoxFuture<'_, Result<()>>| {
        let latencies = measure(cluster, name, report, writers.beside(work)).await;
        latencies.map(|latencies| report.latencies(name, &latencies))
    };
    write("updates", report, for_a_phase().boxed_local()).await?;
    let readers = open_snapshots(cluster).await?;
    write("beside_snapshots", report, for_a_phase().boxed_local()).await?;
    drop(readers);
    for (name, sql) in [
        ("beside_new_column", "ALTER TABLE lab_large ADD COLUMN extra int"),
        ("beside_new_index", "CREATE INDEX lab_first ON lab_large (at) WHERE id % 100 = 0"),
    ] {
        write(name, report, async { Ok(client.run(sql).await.map(drop)?) }.boxed_local()).await?;
    }
    client.run("DROP INDEX lab_first").await?;
    block_in_place(|| {
        let announced = cluster.ask(&["maintenance", &cluster.nodes.to_string(), "--for", "10m"])?;
        ensure!(announced.status.success(), "{}", String::from_utf8_lossy(&announced.stderr));
        upheaval::kill(cluster, cluster.nodes..=cluster.nodes)
    })?;
    sleep(Duration::from_secs(3)).await;
    write("one_node_away", report, for_a_phase().boxed_local()).await?;
    report.promise(
        "every row and every write is there",
        totals(&mut client).await? == (rows, 2 * u64::from(cold) + writers.written),
    );
    Ok(())
}

async fn open_snapshots(cluster: &Cluster) -> Result<Vec<Client>> {
    let mut readers = try_join_all((0..CROWD).map(|nth| cluster.connect(nth % cluster.nodes + 1))).await?;
    try_join_all(readers.iter_mut().map(|reader| reader.run(SNAPSHOT))).await?;
    Ok(readers)
}

/// Reports the gateway's processor time for a one-row REPEATABLE READ block.
async fn read_in_blocks(cluster: &Cluster, client: &mut Client, report: &mut Report) -> Result<()> {
    let before = cluster.cpu_seconds(GATEWAY)?;
    for _ in 0..BLOCKS {
        client.run(&format!("{SNAPSHOT}; COMMIT")).await?;
    }
    report.figure("block_gateway_ms", (cluster.cpu_seconds(GATEWAY)? - before) * 1e3 / f64::from(BLOCKS));
    Ok(())
}

/// They update random rows at a steady pace, through all nodes but the last.
struct Writers {
    clients: Vec<Client>,
    rows: u64,
    written: u64,
}

impl Writers {
    async fn connect(cluster: &Cluster, rows: u64) -> Result<Writers> {
        let clients = (0..CROWD).map(|nth| cluster.connect(nth % (cluster.nodes - 1) + 1));
        Ok(Writers { clients: try_join_all(clients).await?, rows, written: 0 })
    }

    /// Writes until `work` is done. Updates are timed from their planned start.
    async fn beside(&mut self, work: impl Future<Output = Result<()>>) -> Result<Latencies> {
        let (start, arrivals, end, rows) = (Instant::now(), Cell::new(0), OnceCell::new(), self.rows);
        let write = async |client: &mut Client| {
            let mut latencies = Latencies::default();
            while let due = start + UPDATE_EVERY * arrivals.get()
                && end.get().is_none_or(|end| due < *end)
            {
                arrivals.set(arrivals.get() + 1);
                sleep_until(due).await;
                update_any_row(client, rows, due, &mut latencies).await?;
            }
            anyhow::Ok(latencies)
        };
        let work = async { work.await.map(|()| end.get_or_init(Instant::now)) };
        let (each, _) = tokio::try_join!(try_join_all(self.clients.iter_mut().map(write)), work)?;
        self.written += u64::from(arrivals.get());
        Ok(Latencies::merged(&each))
    }
}

async fn update_any_row(client: &mut Client, rows: u64, due: Instant, all: &mut Latencies) -> Result<()> {
    let request = all.begin();
    client.query("UPDATE lab_large SET v = v + 1 WHERE id = $1", &[&fastrand::u64(..rows)]).await?;
    all.answer(request, due.elapsed());
    Ok(())
}

async fn load(cluster: &Cluster, node: u16, rows: u64) -> Result<()> {
    let mut client = cluster.connect(node).await?;
    for first in (0..rows).step_by(ROWS_A_LOAD as usize).skip(usize::from(node) - 1).step_by(LOADERS.into()) {
        let series = format!("generate_series({first}, {}) g", rows.min(first + ROWS_A_LOAD) - 1);
        client
            .run(&format!(
                "INSERT INTO lab_large SELECT g, to_timestamp(g), 0, repeat('x', 260) || g FROM {series}"
            ))
            .await?;
    }
    Ok(())
}

async fn totals(client: &mut Client) -> Result<(u64, u64)> {
    let totals = client.run("SELECT count(*), sum(v) FROM lab_large").await?;
    Ok((totals.only_row()?.get(0)?, totals.only_row()?.get(1)?))
}

/// Reports what all nodes spent meanwhile, and the gateway's greatest growth.
async fn measure<T>(
    cluster: &Cluster,
    name: &str,
    report: &mut Report,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let spent = || {
        let running = cluster.all().filter(|&node| cluster.pid(node).is_some());
        let seconds = running.map(|node| cluster.cpu_seconds(node)).sum::<Result<f64>>()?;
        let sent = cluster.network.all().map(|machine| Ok(cluster.network.counters(machine)?[0].bytes));
        anyhow::Ok((seconds, sent.sum::<Result<u64>>()?))
    };
    let (before, resident, mut work) = (block_in_place(spent)?, cluster.resident_mib(GATEWAY)?, pin!(work));
    let mut peak = resident;
    let outcome = loop {
        let ended = timeout(Duration::from_millis(10), &mut work).await;
        peak = peak.max(cluster.resident_mib(GATEWAY)?);
        if let Ok(outcome) = ended {
            break outcome?;
        }
    };
    let after = block_in_place(spent)?;
    report.figure(format!("{name}_core_seconds"), after.0 - before.0);
    report.figure(format!("{name}_sent_mb"), (after.1 - before.1) as f64 / 1e6);
    report.figure(format!("{name}_gateway_growth_mib"), peak - resident);
    Ok(outcome)
}

async fn renew_beside_scans(cluster: &Cluster, holder: &mut Client, report: &mut Report) -> Result<()> {
    let mut analysts = try_join_all((0..CROWD).map(|_| cluster.connect(GATEWAY))).await?;
    holder.run("SELECT lease_acquire('lab_large', -1)").await?;
    let mut slowest = Duration::ZERO;
    let mut scans = pin!(try_join_all(analysts.iter_mut().map(|analyst| analyst.run(FIRST_MATCH))));
    let renewals = async {
        while timeout(Duration::from_millis(10), &mut scans).await.ok().transpose()?.is_none() {
            let started = Instant::now();
            holder.run("SELECT lease_renew()").await?;
            slowest = slowest.max(started.elapsed());
        }
        Ok(())
    };
    measure(cluster, "crowd", report, renewals).await?;
    holder.run("SELECT lease_release()").await?;
    report.figure("crowd_slowest_renewal_ms", slowest.as_secs_f64() * 1e3);
    report.promise("no renewal takes 200 ms beside 32 scans", slowest.as_secs_f64() * 1e3 < RENEWAL_LIMIT_MS);
    Ok(())
}

/// Spreads `count` updates over `span`, and then waits for the flushes that they cause.
async fn update_cold_rows(client: &mut Client, rows: u64, count: u32, span: Duration) -> Result<Latencies> {
    let (mut pace, mut latencies) = (interval(span / count), Latencies::default());
    for _ in 0..count {
        pace.tick().await;
        update_any_row(client, rows, Instant::now(), &mut latencies).await?;
    }
    sleep(Duration::from_secs(12)).await;
    Ok(latencies)
}
