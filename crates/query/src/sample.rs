//! Small random samples of scans, from which the optimiser learns selectivities, widths and hot keys.
//!
//! They are taken where the data is when a join first needs them, and kept for a while. Nothing has to
//! be analysed or maintained, and a stale or missing sample can only cost speed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{TryFutureExt, TryStreamExt};
use lg_mux::{Call, Lane};
use lg_rows::{ScanOptions, ScanPart, Stretch};
use lg_types::{KeyRange, Result, TableId};
use lg_value::Type;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout, timeout_at};

use crate::Engine;
use crate::batch::{self, Batch};
use crate::exchange::codec;
use crate::hash;
use crate::statement::{Located, Statement};

const SAMPLE_ROWS: u64 = 2048;
/// Each is read whole, and values cluster by part, so this weighs the cost against the spread.
pub const SAMPLED_PARTS: u64 = 16;
const LIFETIME: Duration = Duration::from_secs(300);
/// A plan without a sample is better than waiting longer for one.
const PATIENCE: Duration = Duration::from_secs(2);
const KEPT_SAMPLES: usize = 128;
const MAX_SAMPLE_BYTES: usize = 1 << 20;

/// Columns go with their types, since one that is added and rolled back leaves its position to the next.
type Scanned = (TableId, Vec<(usize, Type)>, Vec<KeyRange>);

pub struct Samples(quick_cache::sync::Cache<Scanned, Kept>);

#[derive(Clone)]
pub struct Sample {
    pub rows: Batch,
    /// Of the rows of the few parts that it comes from, it has one in so many.
    pub one_in: u64,
}

#[derive(Clone)]
struct Kept {
    sample: Sample,
    taken: Instant,
    of_rows: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Draw {
    options: Arc<ScanOptions>,
    part: ScanPart,
    one_in: u64,
}

impl Call for Draw {
    const METHOD: u16 = 0x603;
    type Reply = Result<Bytes>;
}

fn schema(options: &ScanOptions) -> arrow::datatypes::SchemaRef {
    batch::schema(options.columns.iter().map(|&column| &options.layout.columns[column].ty))
}

impl Samples {
    pub fn new() -> Samples {
        Samples(quick_cache::sync::Cache::new(KEPT_SAMPLES))
    }

    /// Of all rows in `ranges`, whatever the scan's filter, so that other filters can use it too.
    pub async fn get(&self, statement: &Statement, ranges: &[KeyRange], located: &Located) -> Option<Sample> {
        let (table, options) = (statement.part.common.tables[located.table].id, &located.options);
        let columns = options.columns.iter().map(|&at| (at, options.layout.columns[at].ty.clone())).collect();
        let (key, rows) =
            ((table, columns, ranges.to_vec()), located.stretches.iter().map(all_rows).sum::<u64>());
        let is_fresh = |kept: &Kept| {
            kept.taken.elapsed() < LIFETIME && (kept.of_rows / 2..=kept.of_rows * 2).contains(&rows)
        };
        if let Some(kept) = self.0.get(&key).filter(is_fresh) {
            return Some(kept.sample);
        }
        // A transaction's own writes must not reach a sample that others will use.
        let options = Arc::new(ScanOptions {
            overlay: Vec::new(),
            bounds: Vec::new(),
            ordered: false,
            ..options.clone()
        });
        let chosen = timeout(PATIENCE, choose(statement, located)).await.ok()?.ok()?;
        let one_in = (chosen.iter().map(|part| part.rows).sum::<u64>() / SAMPLE_ROWS).max(1);
        let schema = schema(&options);
        let draw = |part: &ScanPart| {
            let reply = statement.engine.net.call(
                part.node,
                Lane::Exchange,
                &Draw { options: options.clone(), part: part.clone(), one_in },
            );
            async { codec::decode(&reply.await??, &schema, &Default::default()) }
        };
        let drawn =
            timeout(PATIENCE, enough_of(chosen.iter().map(draw).collect(), statement.engine.is_large()))
                .await
                .ok()?
                .ok()?;
        let sample = Sample { rows: Batch::concat(drawn, &schema).ok()?, one_in };
        self.0.insert(key, Kept { sample: sample.clone(), taken: Instant::now(), of_rows: rows });
        Some(sample)
    }
}

fn all_rows(stretch: &Stretch) -> u64 {
    stretch.size.rows + stretch.skipped_rows
}

/// Parts from all over the scan's ranges. If it lacks some, a few tablets are planned for this.
async fn choose(statement: &Statement, located: &Located) -> Result<Vec<ScanPart>> {
    let among = |parts: Vec<&ScanPart>| Vec::from_iter(spaced(parts, |part| part.rows).cloned());
    if located.is_planned() && located.skipped_rows() == 0 {
        return Ok(among(located.parts().collect()));
    }
    let stretches = Vec::from_iter(spaced(located.stretches.iter().collect(), all_rows));
    let plans = stretches.iter().map(|stretch| statement.plan_scan(located.table, &stretch.range, &[]));
    let plans = enough_of(plans.collect(), statement.engine.is_large()).await?;
    Ok(among(plans.iter().flatten().collect()))
}

/// Their results, in order. Among many nodes one is always slow, so it may skip the last quarter, once those have taken
/// half as long again as the rest.
async fn enough_of<T>(all: Vec<impl Future<Output = Result<T>>>, may_skip: bool) -> Result<Vec<T>> {
    let (began, spare) = (Instant::now(), if may_skip { all.len() / 4 } else { 0 });
    let mut results = Vec::from_iter(all.iter().map(|_| None));
    let numbered = all.into_iter().enumerate().map(|(nth, own)| own.map_ok(move |result| (nth, result)));
    let mut waiting = FuturesUnordered::from_iter(numbered);
    while waiting.len() > spare
        && let Some((nth, result)) = waiting.try_next().await?
    {
        results[nth] = Some(result);
    }
    let deadline = Instant::now() + began.elapsed() / 2;
    while let Ok(Ok(Some((nth, result)))) = timeout_at(deadline, waiting.try_next()).await {
        results[nth] = Some(result);
    }
    Ok(results.into_iter().flatten().collect())
}

/// At most [`SAMPLED_PARTS`] of `all`, with about as many rows between each and the next.
fn spaced<T>(all: Vec<&T>, rows: fn(&T) -> u64) -> impl Iterator<Item = &T> {
    let (stride, mut passed) =
        (all.iter().map(|own| rows(own)).sum::<u64>().div_ceil(SAMPLED_PARTS).max(1), 0);
    all.into_iter().filter(move |own| {
        passed += rows(own);
        (passed + stride / 2) / stride > (passed - rows(own) + stride / 2) / stride
    })
}

impl Draw {
    pub async fn run(self, engine: &Engine) -> Result<Bytes> {
        let (schema, mut drawn, mut seen, mut bytes) = (schema(&self.options), Vec::new(), 0, 0);
        let mut batches = engine.storage.scan(self.part, self.options);
        while bytes < MAX_SAMPLE_BYTES
            && let Some(batch) = batches.try_next().await?
        {
            let batch = Batch::from(batch);
            // Every nth row could fall in step with a pattern in the data.
            let rows = (0..batch.rows as u32)
                .filter(|&row| hash::share(seen + u64::from(row), 0, self.one_in as usize) == 0);
            let taken = batch.take(&rows.collect())?;
            (seen, bytes) = (seen + batch.rows as u64, bytes + taken.bytes());
            drawn.push(taken);
        }
        let mut reply = Vec::new();
        codec::encode(&Batch::concat(drawn, &schema)?, None, &mut reply);
        Ok(reply.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_sample_does_without_its_slowest_quarter() {
        for (may_skip, expected, millis) in [(true, 7, 15), (false, 8, 900)] {
            let (began, delays) = (Instant::now(), [10, 14, 3, 10, 9, 2, 7, 900]);
            let draw = async |delay| {
                tokio::time::sleep(Duration::from_millis(delay)).await;
                Ok(delay)
            };
            assert_eq!(enough_of(delays.map(draw).into(), may_skip).await.unwrap(), delays[..expected]);
            assert_eq!(began.elapsed().as_millis(), millis);
        }
    }
}
