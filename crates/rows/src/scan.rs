//! Scans: the owner plans small, self-contained parts, and any node runs one.
//!
//! A part names about one large file, and is best run where that file is. The newer runs' pages for its
//! keys, and the owner's unflushed rows, are brought to it.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema};
use async_stream::try_stream;
use futures::stream::BoxStream;
use lg_mux::Lane;
use lg_segment::{Batch, ColumnBounds, Entry, File, Projection, Scan};
use lg_types::{Error, HashMap, KeyRange, NodeId, Result, Timestamp, error};
use lg_value::Layout;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::manifest::{Piece, Source, pieces};
use crate::memtable::Recent;
use crate::{Rows, Storage, merge};

const BATCH_ROWS: usize = 8192;
/// Decoded, this much still fits a core's own cache.
const BATCH_STORED_BYTES: usize = 192 << 10;

/// Planning counts up to this many of a memtable's keys in each part, and estimates beyond.
const COUNTED_KEYS: usize = 32;

/// A self-contained piece of a scan at one snapshot. It stays runnable while that snapshot is pinned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanPart {
    /// The parts of one plan cover the range that was asked for, in order and without gaps.
    pub range: KeyRange,
    /// Where most of its bytes are.
    pub node: NodeId,
    /// An estimate.
    pub rows: u64,
    /// An estimate, for all columns, uncompressed.
    pub bytes: u64,
    /// Oldest first.
    sources: Vec<Source>,
    recent: Option<(NodeId, Recent)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanOptions {
    pub layout: Layout,
    /// Positions in the layout.
    pub columns: Vec<usize>,
    /// Rows outside any of these may be left out. The caller still filters.
    pub bounds: Vec<ColumnBounds>,
    /// A transaction's own unsaved writes, sorted by key. `None` deletes. Each part uses those in its range.
    pub overlay: Vec<Entry>,
    /// Return each part's rows in key order, which is slower.
    pub ordered: bool,
}

impl Rows {
    /// Every write at or below `at` must have been applied, and no more may come.
    pub fn plan_scan(&mut self, range: &KeyRange, at: Timestamp) -> Result<Vec<ScanPart>> {
        let Some(range) = range.intersect(&self.range) else { return Ok(Vec::new()) };
        self.last_scan = Some(Instant::now());
        self.storage.host.clock.observe(at);
        let state = self.state_at(at)?;
        let sources: Vec<_> = state.manifest.runs.iter().flat_map(|run| run.sources_in(&range)).collect();
        let pieces = pieces(&sources, &range, self.storage.file_bytes());
        let mut sharers = HashMap::<_, u64>::default();
        for source in pieces.iter().flat_map(|piece| &piece.sources) {
            *sharers.entry(source.segment.shard(source.position)).or_default() += 1;
        }

        let (owner, map, parts) = (self.storage.host.node, self.storage.control.map(), pieces.len() as u64);
        let plan = |Piece { range, sources }| {
            let mut part = ScanPart { range, node: owner, rows: 0, bytes: 0, sources, recent: None };
            let mut memtables = Vec::new();
            for generation in self.memtables_from(state.unflushed) {
                let keys = generation.memtable.keys.read();
                let rows = match keys.range(&part.range).take(COUNTED_KEYS).count() {
                    0 => continue,
                    COUNTED_KEYS => (keys.len() as u64 / parts).max(COUNTED_KEYS as u64),
                    counted => counted as u64,
                };
                part.rows += rows;
                part.bytes += rows * generation.bytes / generation.writes.max(1);
                memtables.push(generation.memtable.id);
            }
            part.recent =
                (!memtables.is_empty()).then(|| (owner, Recent { memtables, range: part.range.clone(), at }));

            let mut most = part.bytes;
            for source in &part.sources {
                let sharers = sharers[&source.segment.shard(source.position)];
                let bytes = u64::from(source.file().bytes) / sharers;
                part.rows += u64::from(source.file().rows) / sharers;
                part.bytes += bytes;
                // Should its store be down, another of the segment's has a quarter of what a rebuild needs.
                let stores = source.segment.stores.iter().cycle().skip(source.position).take(3);
                let mut live =
                    stores.filter(|store| map.nodes.get(*store).is_some_and(|node| node.state.is_live()));
                if let Some(&store) = live.next().filter(|_| bytes > most) {
                    (part.node, most) = (store, bytes);
                }
            }
            part
        };
        Ok(pieces.into_iter().map(plan).collect())
    }
}

/// What a part is made of.
struct Layers<'a> {
    /// Usually far the largest, so it is decoded only as it is used.
    oldest: Option<Scan<'a>>,
    /// Oldest first.
    newer: Vec<Batch>,
    /// They must be merged, and so they have their keys.
    overlap: bool,
}

impl Storage {
    /// Runs one part of a scan, on any node. It blocks and computes, so poll it on the background runtime.
    /// Batches have the columns of `options.columns`, in that order (maybe none, but a row count).
    pub fn scan(
        self: &Arc<Self>,
        part: ScanPart,
        options: Arc<ScanOptions>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let storage = self.clone();
        Box::pin(try_stream! {
            let Layers { oldest, newer, overlap } = storage.read_part(&part, &options).await?;
            if options.ordered && overlap {
                let layers: Vec<_> = oldest.map(Scan::rest).transpose()?.into_iter().chain(newer).collect();
                if !layers.is_empty() {
                    for batch in to_arrow(merge::ordered(&layers, false)?, &options.columns)? {
                        yield batch;
                    }
                }
                return;
            }
            let mut hiding = merge::Newer::default();
            for layer in newer.iter().rev() {
                for batch in to_arrow(hiding.visible(layer)?, &options.columns)? {
                    yield batch;
                }
                if overlap {
                    hiding.add(layer);
                }
            }
            let Some(mut oldest) = oldest else { return };
            while let Some(stretch) = oldest.next(BATCH_ROWS, BATCH_STORED_BYTES)? {
                for batch in to_arrow(hiding.visible(&stretch)?, &options.columns)? {
                    yield batch;
                }
            }
        })
    }

    async fn read_part<'a>(&self, part: &'a ScanPart, options: &'a ScanOptions) -> Result<Layers<'a>> {
        let ScanOptions { layout, columns, overlay, ordered, .. } = options;
        let overlay = &overlay[overlay.partition_point(|(key, _)| *key < part.range.start)..];
        let overlay = &overlay[..overlay.partition_point(|(key, _)| part.range.ends_after(key))];
        let files: Vec<&File> = part.sources.iter().map(Source::file).collect();
        let meets = |a: &File, b: &File| a.first <= b.last && b.first <= a.last;
        let hides_older = |nth: usize| files[..nth].iter().any(|older| meets(older, files[nth]));
        let overlap = part.recent.is_some()
            || !overlay.is_empty()
            || (1..files.len()).any(|nth| *ordered || hides_older(nth));

        let stored = part.sources.iter().enumerate().map(|(nth, source)| {
            // A row that is passed over could not hide the older version of itself.
            let bounds = if hides_older(nth) { &[][..] } else { &options.bounds };
            let wanted = Projection { layout, columns, keys: overlap, bounds };
            self.segments.open_scan(&source.segment, source.position, &part.range, wanted, Lane::Exchange)
        });
        // The large, local file comes last, so that the other requests are under way while it is read.
        let stored = futures::future::try_join_all(stored.rev());
        let (recent, mut stored) = futures::future::try_join(self.recent(part), stored).await?;
        let oldest = stored.pop();
        let mut newer = stored.into_iter().rev().map(Scan::rest).collect::<Result<Vec<_>>>()?;
        for entries in [&recent[..], overlay].into_iter().filter(|entries| !entries.is_empty()) {
            newer.push(Batch::from_entries(layout, columns, entries)?);
        }
        Ok(Layers { oldest, newer, overlap })
    }

    async fn recent(&self, part: &ScanPart) -> Result<Vec<Entry>> {
        let Some((owner, recent)) = &part.recent else { return Ok(Vec::new()) };
        let reply =
            timeout(lg_segment::BULK_PATIENCE, self.segments.ask(*owner, Lane::Exchange, recent)).await;
        let lost = || error!(SYSTEM_ERROR, "node {owner} did not send its latest rows");
        reply.map_err(|_| lost())?.map_err(|cause| lost().with_detail(cause.to_string()))?
    }
}

fn to_arrow(batch: Batch, positions: &[usize]) -> Result<impl Iterator<Item = RecordBatch> + use<>> {
    let field = |(position, array): (_, &arrow::array::ArrayRef)| {
        Field::new(format!("c{position}"), array.data_type().clone(), true)
    };
    let schema = Schema::new(positions.iter().zip(&batch.columns).map(field).collect::<Vec<_>>());
    let options = RecordBatchOptions::new().with_row_count(Some(batch.len()));
    let all = RecordBatch::try_new_with_options(Arc::new(schema), batch.columns, &options)
        .map_err(Error::internal)?;
    Ok((0..all.num_rows())
        .step_by(BATCH_ROWS)
        .map(move |start| all.slice(start, BATCH_ROWS.min(all.num_rows() - start))))
}
