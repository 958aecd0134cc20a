//! Writers whose bytes need the bulk budget, alone and then beside joins: updates of large rows, a `COPY`
//! into an empty table, which writes segments, and one into a table with rows, which takes the log.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep_until};

use super::{Options, freight};
use crate::cluster::Cluster;
use crate::figures::{Latencies, LinkMeter, RENEWAL_LIMIT_MS, Report};

const ANALYSTS: u16 = 4;
/// Each table is a tablet of its own, so the rows have many owners.
const TABLES: u32 = 8;
const UPDATERS: u32 = 64;
const PERIOD: Duration = Duration::from_millis(100);
const LARGEST_ROW_BYTES: usize = 32_000;
/// What `COPY` must keep of its speed.
const LEAST_SPEED: f64 = 0.5;

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (rows, mut admin) = (options.size.unwrap_or(200_000), cluster.connect(1).await?);
    freight::load(cluster, rows).await?;
    for table in 0..TABLES {
        admin.run(&format!("CREATE TABLE lab_notes_{table} (id int PRIMARY KEY, note text)")).await?;
        admin
            .run(&format!("INSERT INTO lab_notes_{table} SELECT generate_series(0, {UPDATERS}), ''"))
            .await?;
    }
    let (_, alone) = write(options, cluster, "alone", rows / 4, report).await?;

    let (joins, all_right) = (Cell::new(0), Cell::new(true));
    let analysts = try_join_all((1..=ANALYSTS).map(async |node| -> Result<()> {
        let mut client = freight::analyst(cluster, node).await?;
        loop {
            all_right.set(freight::join(&mut client, rows).await? && all_right.get());
            joins.set(joins.get() + 1);
        }
    }));
    let (p99, beside) = tokio::select! {
        written = write(options, cluster, "beside_joins", rows / 4, report) => written?,
        failed = analysts => return failed.map(drop).context("a join failed"),
    };
    report.figure("joins", joins.get());
    report.promise("joins finish, and are right", joins.get() > 0 && all_right.get());
    report.promise("beside joins, the p99 of large updates is under 200 ms", p99 < RENEWAL_LIMIT_MS);
    let keeps_up = beside.iter().zip(alone).all(|(beside, alone)| *beside >= LEAST_SPEED * alone);
    report.promise("beside joins, each COPY keeps half its speed", keeps_up);
    Ok(())
}

/// Returns the updates' p99, and the megabytes a second of each `COPY`.
async fn write(
    options: &Options,
    cluster: &Cluster,
    phase: &str,
    rows: u64,
    report: &mut Report,
) -> Result<(f64, [f64; 2])> {
    let meter = LinkMeter::start(&cluster.network, cluster.network.all())?;
    let updaters = (0..UPDATERS).map(|updater| update(options, cluster, updater));
    let updates = Latencies::merged(&try_join_all(updaters).await.context("an update failed")?);
    report.latencies(&format!("{phase}_update"), &updates);
    meter.stop()?.report(&format!("{phase}_update_"), &options.layout.shape, report);

    let (mut client, mut speeds) = (cluster.connect(cluster.nodes).await?, [0.0; 2]);
    client.run(&format!("CREATE TABLE lab_{phase} (id bigint PRIMARY KEY, pair bigint, cargo text)")).await?;
    for (nth, table) in ["empty", "filled"].into_iter().enumerate() {
        let (start, first) = (Instant::now(), nth as u64 * rows);
        let copied = client
            .copy_in(&format!("COPY lab_{phase} FROM STDIN"), freight::pieces(first..first + rows, 2 * rows))
            .await;
        copied.with_context(|| format!("the COPY into the {table} table failed"))?;
        speeds[nth] = (rows * freight::ROW_BYTES) as f64 / 1e6 / start.elapsed().as_secs_f64();
        report.figure(format!("{phase}_copy_into_{table}_mb_s"), speeds[nth]);
    }
    Ok((updates.quantile_ms(0.99), speeds))
}

/// Replaces a row of its own on a fixed schedule, and is timed from when each update was due.
async fn update(options: &Options, cluster: &Cluster, updater: u32) -> Result<Latencies> {
    let mut client = cluster.connect(updater as u16 % cluster.nodes + 1).await?;
    let mut rng = fastrand::Rng::with_seed(updater.into());
    let (mut due, end) = (Instant::now() + PERIOD.mul_f64(rng.f64()), Instant::now() + options.phase());
    let mut latencies = Latencies::default();
    while due < end {
        let note: String = (0..rng.usize(..LARGEST_ROW_BYTES)).map(|_| rng.alphanumeric()).collect();
        let statement =
            format!("UPDATE lab_notes_{} SET note = '{note}' WHERE id = {updater}", rng.u32(..TABLES));
        sleep_until(due).await;
        let request = latencies.begin();
        client.run(&statement).await?;
        latencies.answer(request, due.elapsed());
        due += PERIOD;
    }
    Ok(latencies)
}
