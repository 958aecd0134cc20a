//! The tablet and segment counts of a large database, from little data: run it with small `--split-kib` and
//! `--segment-kib`. It times everything that might grow with those counts.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use lg_client::Client;
use rustix::process::Signal;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::{Options, upheaval};
use crate::cluster::Cluster;
use crate::figures::Report;

const TABLES: u64 = 10;
const ROWS_A_COPY: u64 = 10_000;
/// The first node that does not vote.
const GATEWAY: u16 = 6;

pub async fn run(options: &Options, cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (rows, started) = (options.rows() / TABLES, Instant::now());
    try_join_all((0..TABLES).map(|table| load(cluster, table, rows))).await?;
    let mut client = cluster.connect(GATEWAY).await?;
    report.figure("tablets", settle(cluster, &mut client).await?);
    report.figure("settled_after_s", started.elapsed().as_secs_f64());
    let files = |node| Ok(std::fs::read_dir(cluster.file(node, "").join("segments"))?.count());
    report.figure("segments", cluster.all().map(files).sum::<Result<usize>>()? / 6);
    idle(cluster, options.phase(), report).await?;

    for (name, sql) in [
        ("point_write", "UPDATE lab_many_0 SET writes = 0 WHERE id = 1"),
        ("create_and_drop_table", "CREATE TABLE lab_new (id int PRIMARY KEY); DROP TABLE lab_new"),
        ("count_of_one_table", "SELECT count(*) FROM lab_many_0"),
        (
            "repeatable_read",
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM lab_many_0 WHERE id = 1; COMMIT",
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

    let (mut client, mut found) = (cluster.connect(GATEWAY).await?, (0, 0));
    for table in 0..TABLES {
        let totals = client.run(&format!("SELECT count(*), sum(writes) FROM lab_many_{table}")).await?;
        found = (found.0 + totals.only_row()?.get::<u64>(0)?, found.1 + totals.only_row()?.get::<usize>(1)?);
    }
    report.promise("every row and every write is there", found == (rows * TABLES, writes));
    Ok(())
}

/// Rows of 100 bytes.
async fn load(cluster: &Cluster, table: u64, rows: u64) -> Result<()> {
    let mut client = cluster.connect(table as u16 % cluster.nodes + 1).await?;
    client
        .run(&format!("CREATE TABLE lab_many_{table} (id bigint PRIMARY KEY, writes int, cargo text)"))
        .await?;
    for first in (0..rows).step_by(ROWS_A_COPY as usize) {
        let cargo = || std::iter::repeat_with(fastrand::alphanumeric).take(84).collect::<String>();
        let text: String =
            (first..rows.min(first + ROWS_A_COPY)).map(|id| format!("{id}\t0\t{}\n", cargo())).collect();
        let copy = format!("COPY lab_many_{table} FROM STDIN");
        while let Err(error) = client.copy_in(&copy, [Ok(text.clone().into())]).await {
            anyhow::ensure!(error.state == lg_types::SqlState::SERIALIZATION_FAILURE, error);
        }
    }
    Ok(())
}

/// Waits until splitting has stopped and quiet tablets have flushed, and counts the tablets.
async fn settle(cluster: &Cluster, client: &mut Client) -> Result<u64> {
    let mut before = 0;
    loop {
        block_in_place(|| cluster.wait_until_healthy())?;
        let count: u64 = client.run("SELECT count(*) FROM leasegrid.tablets").await?.only_row()?.get(0)?;
        if count.abs_diff(before) <= count / 100 {
            return Ok(count);
        }
        before = count;
        sleep(Duration::from_secs(15)).await;
    }
}

async fn idle(cluster: &Cluster, span: Duration, report: &mut Report) -> Result<()> {
    let cpu_seconds = |node| {
        let pid = cluster.pid(node).context("a node has ended")?.as_raw_nonzero();
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
        Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
    };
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
        "SELECT table_name, start_key FROM leasegrid.tablets WHERE owner = {victim} AND table_name LIKE 'lab_many_%'"
    );
    let mut writes = Vec::new();
    for row in admin.run(&tablets).await?.rows {
        let (table, id): (String, u64) = (row.get(0)?, row.get(1).unwrap_or(0));
        let sql = format!("UPDATE {table} SET writes = writes + 1 WHERE id = {id}");
        writes.push((cluster.connect(GATEWAY).await?, sql));
    }
    let started = Instant::now();
    cluster.signal(victim, signal)?;
    sleep(Duration::from_millis(2)).await;
    try_join_all(writes.iter_mut().map(|(client, sql)| client.run(sql))).await?;
    Ok((writes.len(), started.elapsed()))
}
