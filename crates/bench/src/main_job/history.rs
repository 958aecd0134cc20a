//! Copies the shipments under earlier ids, a millisecond apart. The nodes do that themselves, since terabytes would
//! take a client days to make.
//!
//! Each node makes a range of its own in few, long statements. A table's loads commit one at a time, so many short ones
//! would mostly wait.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use lg_client::{Client, Url};
use tokio::time::{Instant, sleep};

use super::data::{PRESENT, Tidewater};
use super::load::pause_or_fail;
use super::progress_bar;

/// In one statement, which a failure wastes.
const MOST_ROWS: u64 = 32_000_000;

/// Adds what the table lacks of it.
pub async fn load(urls: &[Url], watcher: &mut Client, data: Tidewater) -> Result<()> {
    let copies = missing(watcher, data).await?;
    let rows = statements(data, &copies).map(|ages| ages.end - ages.start).sum();
    let (progress, saved) = (progress_bar("loading the history", rows), ProgressBar::hidden());
    let shares = copies.chunks(copies.len().div_ceil(urls.len()).max(1));
    let loaders = urls.iter().zip(shares).map(async |(url, share)| {
        let mut client = Client::connect(url).await?;
        // With more workers, rows would cross the network unencoded and out of order.
        client.run("SET leasegrid.workers = 1").await?;
        for ages in Vec::from_iter(statements(data, share)) {
            let started = Instant::now();
            while let Err(error) = client.run(&insert(data, &ages)).await {
                pause_or_fail(error, started).await?;
            }
            saved.inc(ages.end - ages.start);
        }
        anyhow::Ok(())
    });
    let watch = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            progress.set_position(saved.position() + rows_under_way(watcher).await.unwrap_or(0));
        }
    };
    tokio::select! {
        loaded = try_join_all(loaders) => drop(loaded?),
        () = watch => {}
    }
    progress.finish_and_clear();
    Ok(())
}

/// The first so many shipments are copied again and again.
pub fn originals(data: Tidewater) -> u64 {
    data.shipments.min(1_000_000)
}

/// The numbers of the copies that the table lacks, from the youngest. A statement makes whole copies, so one row tells.
pub async fn missing(client: &mut Client, data: Tidewater) -> Result<Vec<u64>> {
    let (size, mut missing) = (originals(data), Vec::new());
    for some in Vec::from_iter(0..data.history.div_ceil(size)).chunks(1000) {
        let ids = Vec::from_iter(some.iter().map(|copy| format!("-{}", copy * size + 1))).join(", ");
        let found = format!("SELECT (-1 - id) / {size} FROM bench_shipments WHERE id IN ({ids})");
        let found = client.run(&found).await?.rows;
        let found = found.iter().map(|row| row.get(0)).collect::<Result<HashSet<u64>, _>>()?;
        missing.extend(some.iter().filter(|copy| !found.contains(copy)));
    }
    Ok(missing)
}

/// Each statement's ages, where the shipment with id -1 has age 0.
fn statements(data: Tidewater, copies: &[u64]) -> impl Iterator<Item = Range<u64>> {
    let size = originals(data);
    let runs =
        copies.chunk_by(|a, b| a + 1 == *b).flat_map(move |run| run.chunks((MOST_ROWS / size) as usize));
    runs.map(move |run| run[0] * size..data.history.min((run[0] + run.len() as u64) * size))
}

/// The originals are read once, and the series passes through them in the order of keys, so no merge follows.
fn insert(data: Tidewater, ages: &Range<u64>) -> String {
    let (history, originals) = (data.history, originals(data));
    let (lowest, highest) = (ages.end, ages.start + 1);
    format!(
        "INSERT INTO bench_shipments SELECT old, customer_id, hub_id, weight_grams, origin, destination, manifest,
            'delivered', 0, 0, 0, {PRESENT} + old * interval '1 ms'
        FROM generate_series(-{lowest}::bigint, -{highest}) AS old
        JOIN bench_shipments ON id = old + 1 + least({history}, ((-1 - old) / {originals} + 1) * {originals})
        WHERE id BETWEEN 1 AND {originals}"
    )
}

/// PostgreSQL cannot tell.
async fn rows_under_way(client: &mut Client) -> lg_types::Result<u64> {
    let sorted = "SELECT coalesce(sum(rows_sorted), 0) FROM leasegrid.loads WHERE name = 'bench_shipments'";
    client.run(sorted).await?.only_row()?.get(0)
}
