//! Loads fresh tables with `COPY`, through all nodes at once.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use indicatif::ProgressBar;
use lg_client::{Client, Url};
use tokio::time::{Instant, sleep};

use super::data::{HUBS, SCHEMA, TABLES, Tidewater};
use super::orders::saved_nothing;
use super::{history, progress_bar};

const LOADERS: u64 = 16;
const BATCH: u64 = 5_000;
/// How long one batch is tried again while a slow disk pushes back.
const PATIENCE: Duration = Duration::from_secs(300);

type WriteRows = fn(&Tidewater, u64, &mut String);

pub async fn load(urls: &[Url], data: Tidewater) -> Result<()> {
    let mut client = Client::connect(&urls[0]).await?;
    for (table, create) in TABLES.iter().zip(SCHEMA) {
        client.run(&format!("DROP TABLE IF EXISTS {table}")).await?;
        client.run(create).await?;
    }
    let tables: [(&str, u64, WriteRows); 4] = [
        ("bench_shipments", data.shipments, Tidewater::write_shipment),
        ("bench_events", data.shipments, Tidewater::write_events),
        ("bench_customers", data.customers(), Tidewater::write_customer),
        ("bench_hubs", HUBS, Tidewater::write_hub),
    ];
    let progress = progress_bar("loading", tables.iter().map(|(_, ids, _)| ids).sum());
    let loaders = tables.iter().flat_map(|&(table, ids, write)| {
        let share = ids.div_ceil(LOADERS).max(BATCH);
        (1..=ids).step_by(share as usize).map(move |first| (table, first..=ids.min(first + share - 1), write))
    });
    let loaders = loaders.zip(urls.iter().cycle()).map(|((table, ids, write), url)| {
        let loader = tokio::spawn(copy(url.clone(), data, table, ids, write, progress.clone()));
        async move { loader.await?.with_context(|| format!("loading {table}")) }
    });
    try_join_all(loaders).await?;
    progress.finish_and_clear();
    client.run(&format!("INSERT INTO bench_setup VALUES ({}, {})", data.seed as i64, data.shipments)).await?;
    finish(urls, &mut client, data).await
}

/// The tables of an earlier run. Unless `history` is 0, they get what they lack of one that long.
pub async fn reuse(urls: &[Url], client: &mut Client, history: u64) -> Result<Tidewater> {
    let found = describe(client).await?;
    if history == 0 {
        let is_whole = history::missing(client, found).await?.is_empty();
        ensure!(is_whole, "these tables' history is unfinished: give its --history again");
        return Ok(found);
    }
    // Only a history's oldest copy of the shipments may be a part of them.
    let can_grow = found.history < history && found.history.is_multiple_of(history::originals(found));
    ensure!(can_grow || found.history == history, "these tables already have a history of {}", found.history);
    let data = Tidewater { history, ..found };
    finish(urls, client, data).await.map(|()| data)
}

async fn finish(urls: &[Url], client: &mut Client, data: Tidewater) -> Result<()> {
    history::load(urls, client, data).await.context("loading the history")?;
    client.run("VACUUM ANALYZE").await?;
    Ok(())
}

/// Between two tries of a batch that was first sent at `started`.
pub async fn pause_or_fail(error: lg_types::Error, started: Instant) -> Result<()> {
    if !saved_nothing(&error) || started.elapsed() > PATIENCE {
        return Err(error.into());
    }
    sleep(Duration::from_millis(100)).await;
    Ok(())
}

async fn copy(
    url: Url,
    data: Tidewater,
    table: &str,
    ids: RangeInclusive<u64>,
    write: WriteRows,
    progress: ProgressBar,
) -> Result<()> {
    let mut client = Client::connect(&url).await?;
    for first in ids.clone().step_by(BATCH as usize) {
        let batch = first..=*ids.end().min(&(first + BATCH - 1));
        let count = batch.end() - first + 1;
        let text = tokio::task::spawn_blocking(move || {
            let mut text = String::new();
            batch.for_each(|id| write(&data, id, &mut text));
            bytes::Bytes::from(text)
        });
        let (text, statement) = (text.await?, format!("COPY {table} FROM STDIN"));
        let started = Instant::now();
        while let Err(error) = client.copy_in(&statement, [Ok(text.clone())]).await {
            pause_or_fail(error, started).await?;
        }
        progress.inc(count);
    }
    Ok(())
}

/// What an earlier run loaded.
async fn describe(client: &mut Client) -> Result<Tidewater> {
    let context = "--reuse needs the tables of an earlier run";
    let setup = client.run("SELECT seed, shipments FROM bench_setup").await.context(context)?;
    let setup = setup.only_row().context(context)?;
    let oldest = client.run("SELECT id FROM bench_shipments ORDER BY id LIMIT 1").await?;
    let history = oldest.only_row()?.get::<i64>(0)?.min(0).unsigned_abs();
    Ok(Tidewater { seed: setup.get::<i64>(0)? as u64, shipments: setup.get(1)?, history })
}
