//! Copies the shipments under earlier ids, a millisecond apart. The nodes do that themselves, since terabytes would
//! take a client days to make.
//!
//! Each node makes a range of its own in few, long statements. A table's loads commit one at a time, so many short ones
//! would mostly wait.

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

pub async fn load(urls: &[Url], watcher: &mut Client, data: Tidewater) -> Result<()> {
    let (progress, saved) = (progress_bar("loading the history", data.history), ProgressBar::hidden());
    let loaders = urls.iter().zip(shares(data, urls.len() as u64)).map(async |(url, share)| {
        let mut client = Client::connect(url).await?;
        // With more workers, rows would cross the network unencoded and out of order.
        client.run("SET leasegrid.workers = 1").await?;
        for first in share.clone().step_by(MOST_ROWS as usize) {
            let (ages, started) = (first..share.end.min(first + MOST_ROWS), Instant::now());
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
fn originals(data: Tidewater) -> u64 {
    data.shipments.min(1_000_000)
}

/// Each loader's ages, where the shipment with id -1 has age 0.
fn shares(data: Tidewater, loaders: u64) -> impl Iterator<Item = Range<u64>> {
    let (history, each) = (data.history, data.history.div_ceil(loaders).max(originals(data)));
    (0..history).step_by(each as usize).map(move |first| first..history.min(first + each))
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
