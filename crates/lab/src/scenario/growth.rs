//! Times everything that might grow with the data. With small `--split-kib` and `--segment-kib`, little data
//! makes the tablet and segment counts of a large database.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use lg_client::Client;
use lg_types::SqlState;
use rustix::process::Signal;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::failover::segment_bytes;
use super::{Options, freight, upheaval};
use crate::cluster::Cluster;
use crate::figures::{Latencies, Report};

const TABLES: u64 = 10;
const ROWS_A_COPY: u64 = 5_000;
const READERS: u16 = 32;
/// The first node that does not vote.
const GATEWAY: u16 = 6;

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (rows, started) = (options.rows() / TABLES, Instant::now());
    let loaders = (0..TABLES).map(|table| tokio::spawn(load(cluster.clone(), table, rows)));
    try_join_all(loaders).await?.into_iter().collect::<Result<()>>()?;
    report.figure("loaded_after_s", started.elapsed().as_secs_f64());
    let mut client = cluster.connect(GATEWAY).await?;
    let [tablets, segments] = settle(cluster, &mut client).await?;
    report.figure("tablets", tablets);
    report.figure("segments", segments);
    report.figure("settled_after_s", started.elapsed().as_secs_f64());
    idle(cluster, options.phase(), report).await?;

    for (name, sql) in [
        ("point_write", "UPDATE lab_grown_0 SET pair = pair WHERE id = 1"),
        ("create_and_drop_table", "CREATE TABLE lab_new (id int PRIMARY KEY); DROP TABLE lab_new"),
        ("count_of_one_table", "SELECT count(*) FROM lab_grown_0"),
        (
            "repeatable_read",
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM lab_grown_0 WHERE id = 1; COMMIT",
        ),
        ("status", "SELECT * FROM leasegrid.health"),
    ] {
        let mut times = Vec::new();
        for _ in 0..5 {
            let started = Instant::now();
            client.run(sql).await.context(name)?;
            times.push(started.elapsed().as_secs_f64() * 1e3);
        }
        times.sort_by(f64::total_cmp);
        report.figure(format!("{name}_ms"), times[2]);
    }

    let mut writes = 0;
    for (name, signal, victim) in
        [("killed", Signal::KILL, cluster.nodes), ("paused", Signal::STOP, cluster.nodes - 1)]
    {
        let (count, took) = take_over(cluster, &mut client, victim, signal).await?;
        report.figure(format!("{name}_nodes_tablets"), count);
        report.figure(format!("{name}_nodes_tablets_all_written_ms"), took.as_secs_f64() * 1e3);
        writes += count;
    }
    report.figure("verdicts_of_down", upheaval::verdicts(cluster)?.into_values().sum::<usize>());
    block_in_place(|| upheaval::kill(cluster, 1..cluster.nodes))?;
    upheaval::start_again(options, cluster, report).await?;
    cold_reads(cluster, rows, report).await?;
    block_in_place(|| rebuild(options, cluster, report))?;

    let (mut client, mut found) = (cluster.connect(GATEWAY).await?, (0, 0));
    for table in 0..TABLES {
        let totals = client.run(&format!("SELECT count(*), sum(pair) FROM lab_grown_{table}")).await?;
        found = (found.0 + totals.only_row()?.get::<u64>(0)?, found.1 + totals.only_row()?.get::<u64>(1)?);
    }
    report.promise(
        "every row and every write is there",
        found == (rows * TABLES, TABLES * rows * (rows - 1) / 2 + writes as u64),
    );
    Ok(())
}

async fn load(cluster: Cluster, table: u64, rows: u64) -> Result<()> {
    let mut client = cluster.connect(table as u16 % cluster.nodes + 1).await?;
    let name = format!("lab_grown_{table}");
    client.run(&format!("CREATE TABLE {name} (id bigint PRIMARY KEY, pair bigint, cargo text)")).await?;
    for first in (0..rows).step_by(ROWS_A_COPY as usize) {
        let piece = freight::piece(first..rows.min(first + ROWS_A_COPY), rows);
        let mut refusals = 0;
        while let Err(error) = client.copy_in(&format!("COPY {name} FROM STDIN"), [Ok(piece.clone())]).await {
            // Tiny segments flush slowly, so the stores may push back, each time after a wait of their own.
            let is_refused = error.state == SqlState::INSUFFICIENT_RESOURCES;
            refusals += u32::from(is_refused);
            ensure!((is_refused && refusals <= 3) || error.state == SqlState::SERIALIZATION_FAILURE, error);
        }
    }
    Ok(())
}

/// Rows from all over, for three seconds. After a restart no cache of a node has them.
async fn cold_reads(cluster: &Cluster, rows: u64, report: &mut Report) -> Result<()> {
    let connect = |reader| cluster.connect(reader % cluster.nodes + 1);
    let (clients, span) = (try_join_all((0..READERS).map(connect)).await?, Duration::from_secs(3));
    let end = Instant::now() + span;
    let readers = clients.into_iter().map(async |mut client| {
        let mut times = Vec::new();
        while Instant::now() < end {
            let (started, id) = (Instant::now(), fastrand::u64(..rows));
            client.query("SELECT cargo FROM lab_grown_0 WHERE id = $1", &[&id]).await?.only_row()?;
            times.push(started.elapsed());
        }
        anyhow::Ok(times)
    });
    let (times, mut latencies) = (try_join_all(readers).await?.concat(), Latencies::default());
    for took in times {
        let request = latencies.begin();
        latencies.answer(request, took);
    }
    report.latencies("cold_reads_in_3_s", &latencies);
    Ok(())
}

fn rebuild(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let victim = cluster.nodes;
    upheaval::kill(cluster, victim..=victim)?;
    report.figure("wiped_mb", segment_bytes(&cluster.file(victim, ""))? as f64 / 1e6);
    std::fs::remove_dir_all(cluster.file(victim, ""))?;
    let started = Instant::now();
    Cluster::start(cluster.network.clone(), &options.layout)?;
    report.figure("rebuilt_after_s", started.elapsed().as_secs_f64());
    Ok(())
}

/// Waits until quiet tablets have flushed and splitting has stopped. Counts the tablets and the segments.
pub async fn settle(cluster: &Cluster, client: &mut Client) -> Result<[usize; 2]> {
    let files = |node| std::fs::read_dir(cluster.file(node, "").join("segments")).map_or(0, Iterator::count);
    let mut before = [0; 2];
    loop {
        let tablets = client.run("SELECT count(*) FROM leasegrid.tablets").await?.only_row()?.get(0)?;
        let counts = [tablets, cluster.all().map(files).sum::<usize>() / 6];
        if counts.iter().zip(before).all(|(count, before)| count.abs_diff(before) <= count / 50) {
            block_in_place(|| cluster.wait_until_healthy())?;
            return Ok(counts);
        }
        before = counts;
        sleep(Duration::from_secs(12)).await;
    }
}

pub async fn idle(cluster: &Cluster, span: Duration, report: &mut Report) -> Result<()> {
    let cpu_seconds = |node| cluster.cpu_seconds(node);
    let before = cluster.all().map(cpu_seconds).collect::<Result<Vec<_>>>()?;
    sleep(span).await;
    let percent = |(node, before)| Ok(100.0 * (cpu_seconds(node)? - before) / span.as_secs_f64());
    let cpu = cluster.all().zip(before).map(percent).collect::<Result<Vec<f64>>>()?;
    let memory = cluster.all().map(|node| cluster.resident_mib(node)).collect::<Result<Vec<_>>>()?;
    for (name, mut values) in [("idle_cpu_percent", cpu), ("resident_mib", memory)] {
        values.sort_by(f64::total_cmp);
        report.figure(format!("{name}_median"), values[values.len() / 2]);
        report.figure(format!("{name}_most"), values[values.len() - 1]);
    }
    Ok(())
}

/// Strikes a node, and at once writes the first row of each of its tablets. Returns how many, and the time.
async fn take_over(
    cluster: &Cluster,
    admin: &mut Client,
    victim: u16,
    signal: Signal,
) -> Result<(usize, Duration)> {
    let tablets = format!(
        "SELECT table_name, start_key FROM leasegrid.tablets WHERE owner = {victim} AND table_name LIKE 'lab_grown_%'"
    );
    let mut writes = Vec::new();
    for row in admin.run(&tablets).await?.rows {
        let (table, id): (String, u64) = (row.get(0)?, row.get(1).unwrap_or(0));
        let sql = format!("UPDATE {table} SET pair = pair + 1 WHERE id = {id}");
        writes.push((cluster.connect(GATEWAY).await?, sql));
    }
    let started = Instant::now();
    cluster.signal(victim, signal)?;
    sleep(Duration::from_millis(2)).await;
    try_join_all(writes.iter_mut().map(|(client, sql)| client.run(sql))).await?;
    Ok((writes.len(), started.elapsed()))
}
