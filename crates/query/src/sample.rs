//! Small random samples of scans, from which the optimiser learns selectivities, widths and hot keys.
//!
//! They are taken where the data is when a join first needs them, and kept for a while. Nothing has to
//! be analysed or maintained, and a stale or missing sample can only cost speed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use lg_mux::{Call, Lane};
use lg_rows::{ScanOptions, ScanPart};
use lg_types::{KeyRange, Result, TableId};
use lg_value::Type;
use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::batch::{self, Batch};
use crate::exchange::codec;
use crate::hash;

const SAMPLE_ROWS: u64 = 2048;
/// Each is read whole, and values cluster by part, so this weighs the cost against the spread.
const SAMPLED_PARTS: u64 = 16;
const LIFETIME: Duration = Duration::from_secs(300);
/// A plan without a sample is better than waiting longer for one.
const PATIENCE: Duration = Duration::from_secs(2);
const KEPT_SAMPLES: usize = 128;
const MAX_SAMPLE_BYTES: usize = 1 << 20;

/// Columns go with their types, since one that is added and rolled back leaves its position to the next.
type Scanned = (TableId, Vec<(usize, Type)>, Vec<KeyRange>);

pub struct Samples(quick_cache::sync::Cache<Scanned, Kept>);

#[derive(Clone)]
struct Kept {
    sample: Batch,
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

    pub async fn get(
        &self,
        engine: &Engine,
        table: TableId,
        ranges: &[KeyRange],
        options: &ScanOptions,
        parts: &[ScanPart],
    ) -> Option<Batch> {
        let columns = options.columns.iter().map(|&at| (at, options.layout.columns[at].ty.clone())).collect();
        let (key, rows) =
            ((table, columns, ranges.to_vec()), parts.iter().map(|part| part.rows).sum::<u64>());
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
        let (stride, mut passed) = (rows.div_ceil(SAMPLED_PARTS).max(1), 0);
        let crosses_stride = |part: &&ScanPart| {
            passed += part.rows;
            (passed + stride / 2) / stride > (passed - part.rows + stride / 2) / stride
        };
        let chosen: Vec<_> = parts.iter().filter(crosses_stride).collect();
        let one_in = (chosen.iter().map(|part| part.rows).sum::<u64>() / SAMPLE_ROWS).max(1);
        let schema = schema(&options);
        let draw = |part: &ScanPart| {
            let reply = engine.net.call(
                part.node,
                Lane::Exchange,
                &Draw { options: options.clone(), part: part.clone(), one_in },
            );
            async { codec::decode(&reply.await??, &schema, &Default::default()) }
        };
        let drawn =
            tokio::time::timeout(PATIENCE, try_join_all(chosen.into_iter().map(draw))).await.ok()?.ok()?;
        let sample = Batch::concat(drawn, &schema).ok()?;
        self.0.insert(key, Kept { sample: sample.clone(), taken: Instant::now(), of_rows: rows });
        Some(sample)
    }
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
