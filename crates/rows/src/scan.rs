//! Scans: the owner plans small, self-contained parts, and any node runs one.
//!
//! A part names about one large file, and is best run where that file is. The newer runs' pages for its
//! keys, and the owner's unflushed rows, are brought to it. Where those are many, the part can be
//! scattered: they are then read where they are, and only their keys travel, to hide the older versions.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema};
use async_stream::try_stream;
use futures::stream::BoxStream;
use lg_mux::Lane;
use lg_segment::{Batch, ColumnBounds, Entry, File, Layer, Projection, Scan};
use lg_types::{Error, HashMap, KeyRange, NodeId, Result, Timestamp, error};
use lg_value::Layout;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::manifest::{Piece, Source, pieces};
use crate::memtable::Recent;
use crate::{Loaded, Rows, Stack, Storage, merge};

const BATCH_ROWS: usize = 8192;
/// While its text stays coded, this much still fits a core's own cache.
const BATCH_STORED_BYTES: usize = 512 << 10;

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
    /// So many of the last sources are the reader's own loads, which go above the recent rows.
    loaded: usize,
    /// For each source, and then for the recent rows. A part with loads has none, and shows all.
    shares: Vec<Share>,
}

/// What one layer adds to a part.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Share {
    node: NodeId,
    rows: u64,
    bytes: u64,
    /// Otherwise another part returns its rows, and here they only hide older ones.
    is_shown: bool,
}

impl ScanPart {
    pub fn into_stack(self) -> Stack {
        Stack { range: self.range, sources: self.sources, recent: self.recent }
    }

    /// Parts that also have the rows of a transaction's own loads.
    pub fn with_loads(self, loads: &[Arc<Loaded>], storage: &Storage) -> Vec<ScanPart> {
        let own = Vec::from_iter(loads.iter().flat_map(|loaded| loaded.run.sources_in(&self.range)));
        if own.is_empty() {
            return vec![self];
        }
        let pieces = pieces(&own, &self.range, storage.file_bytes());
        let share = |saved: u64, of: fn(&File) -> u32| {
            (saved + own.iter().map(|source| u64::from(of(source.file()))).sum::<u64>()) / pieces.len() as u64
        };
        let (rows, bytes) = (share(self.rows, |file| file.rows), share(self.bytes, |file| file.bytes));
        let (node, saved) = (self.node, self.into_stack());
        let part = |Piece { range, sources: own }| {
            let (Stack { range, mut sources, recent }, loaded) = (saved.within(&range), own.len());
            let is_live = |store: &NodeId| storage.control.map().state(*store).is_live();
            let node =
                own.first().map(|own| own.segment.stores[own.position]).filter(is_live).unwrap_or(node);
            sources.extend(own);
            ScanPart { range, node, rows, bytes, sources, recent, loaded, shares: Vec::new() }
        };
        pieces.into_iter().map(part).collect()
    }

    fn shows(&self, nth: usize) -> bool {
        self.shares.get(nth).is_none_or(|share| share.is_shown)
    }

    /// Parts that together return the same rows. Each layer of `least_bytes` that is on another node gets
    /// its own. They share a range, so they cannot be run in order, nor with an overlay.
    pub fn scatter(self, least_bytes: u64) -> Vec<ScanPart> {
        let is_apart = |share: &Share| share.node != self.node && share.bytes >= least_bytes;
        let apart = self.shares.iter().enumerate().filter(|(_, share)| is_apart(share));
        let mut parts: Vec<_> =
            apart.map(|(own, share)| self.showing(share.node, |nth| nth == own)).collect();
        if parts.is_empty() {
            return vec![self];
        }
        parts.push(self.showing(self.node, |nth| !is_apart(&self.shares[nth])));
        parts
    }

    fn showing(&self, node: NodeId, is_shown: impl Fn(usize) -> bool) -> ScanPart {
        let mut part = ScanPart { node, ..self.clone() };
        part.shares.iter_mut().enumerate().for_each(|(nth, share)| share.is_shown = is_shown(nth));
        let needless =
            part.shares.iter().take(part.sources.len()).take_while(|share| !share.is_shown).count();
        part.sources.drain(..needless);
        part.shares.drain(..needless);
        if let Some((_, recent)) = &mut part.recent {
            recent.keys_only = !is_shown(self.sources.len());
        }
        part.totalled()
    }

    fn totalled(self) -> ScanPart {
        let shown = || self.shares.iter().filter(|share| share.is_shown);
        ScanPart {
            rows: shown().map(|share| share.rows).sum(),
            bytes: shown().map(|share| share.bytes).sum(),
            ..self
        }
    }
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
        if let [oldest, _, ..] = &self.current().manifest.runs[..] {
            self.rows_scanned +=
                oldest.sources_in(&range).map(|source| u64::from(source.file().rows)).sum::<u64>();
        }
        self.storage.host.clock.observe(at);
        let state = self.state_at(at)?;
        let sources: Vec<_> = state.manifest.runs.iter().flat_map(|run| run.sources_in(&range)).collect();
        let pieces = pieces(&sources, &range, self.storage.file_bytes());
        let mut sharers = HashMap::<_, u64>::default();
        for source in pieces.iter().flat_map(|piece| &piece.sources) {
            *sharers.entry(source.shard()).or_default() += 1;
        }

        let (owner, map, parts) = (self.storage.host.node, self.storage.control.map(), pieces.len() as u64);
        let stored = |source: &Source| {
            let (file, sharers) = (source.file(), sharers[&source.shard()]);
            // Should its store be down, another of the segment's has a quarter of what a rebuild needs.
            let mut stores = source.segment.stores.into_iter().cycle().skip(source.position).take(3);
            let live = stores.find(|store| map.nodes.get(store).is_some_and(|node| node.state.is_live()));
            let (rows, bytes) = (u64::from(file.rows) / sharers, u64::from(file.bytes) / sharers);
            Share { node: live.unwrap_or(owner), rows, bytes, is_shown: true }
        };
        let plan = |Piece { range, sources }| {
            let (mut unflushed, mut memtables) =
                (Share { node: owner, rows: 0, bytes: 0, is_shown: true }, Vec::new());
            for generation in self.memtables_at(state, at) {
                let keys = generation.memtable.keys.read();
                let rows = match keys.range(&range).take(COUNTED_KEYS).count() {
                    0 => continue,
                    COUNTED_KEYS => (keys.len() as u64 / parts).max(COUNTED_KEYS as u64),
                    counted => counted as u64,
                };
                unflushed.rows += rows;
                unflushed.bytes += rows * generation.bytes / generation.writes.max(1);
                memtables.push(generation.memtable.id);
            }
            let recent = (!memtables.is_empty())
                .then(|| (owner, Recent { memtables, range: range.clone(), at, keys_only: false }));
            let shares: Vec<_> =
                sources.iter().map(stored).chain(recent.as_ref().map(|_| unflushed)).collect();
            let node = shares.iter().max_by_key(|share| share.bytes).map_or(owner, |share| share.node);
            ScanPart { range, node, rows: 0, bytes: 0, sources, recent, loaded: 0, shares }.totalled()
        };
        Ok(pieces.into_iter().map(plan).collect())
    }
}

/// What a part is made of.
struct Layers<'a> {
    /// Usually far the largest, so it is decoded only as it is used.
    oldest: Option<Scan<'a>>,
    /// Oldest first, each with whether its rows are wanted.
    newer: Vec<(Layer<'a>, bool)>,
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
        self.run_part(part, options, false)
    }

    /// The same, but text that is stored in codes may come as a [`lg_columns::Coded`] column.
    pub fn scan_coded(
        self: &Arc<Self>,
        part: ScanPart,
        options: Arc<ScanOptions>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let keeps_codes = !options.ordered;
        self.run_part(part, options, keeps_codes)
    }

    fn run_part(
        self: &Arc<Self>,
        part: ScanPart,
        options: Arc<ScanOptions>,
        keeps_codes: bool,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let storage = self.clone();
        Box::pin(try_stream! {
            let Layers { oldest, newer, overlap } = storage.read_part(&part, &options, keeps_codes).await?;
            if options.ordered && overlap {
                let layers: Vec<_> = oldest.map(Scan::rest).transpose()?.into_iter().chain(newer.into_iter().map(|(layer, _)| layer)).collect();
                for merged in merge::ordered(&layers, false) {
                    for batch in to_arrow(merged?, &options.columns)? {
                        yield batch;
                    }
                }
                return;
            }
            let mut hiding = merge::Newer::default();
            for (layer, is_shown) in newer.iter().rev() {
                if *is_shown {
                    for rows in layer.batches() {
                        for batch in to_arrow(hiding.visible(&rows?)?, &options.columns)? {
                            yield batch;
                        }
                    }
                }
                if overlap {
                    hiding.add(layer);
                }
            }
            let Some(mut oldest) = oldest else { return };
            while let Some(stretch) = oldest.next(BATCH_ROWS, BATCH_STORED_BYTES)? {
                for rows in stretch.batches() {
                    for batch in to_arrow(hiding.visible(&rows?)?, &options.columns)? {
                        yield batch;
                    }
                }
            }
        })
    }

    async fn read_part<'a>(
        &self,
        part: &'a ScanPart,
        options: &'a ScanOptions,
        keeps_codes: bool,
    ) -> Result<Layers<'a>> {
        let ScanOptions { layout, columns, overlay, ordered, .. } = options;
        let overlay = &overlay[overlay.partition_point(|(key, _)| *key < part.range.start)..];
        let overlay = &overlay[..overlay.partition_point(|(key, _)| part.range.ends_after(key))];
        let files: Vec<&File> = part.sources.iter().map(Source::file).collect();
        let meets = |a: &File, b: &File| a.first <= b.last && b.first <= a.last;
        let hides_older = |nth: usize| files[..nth].iter().any(|older| meets(older, files[nth]));
        let overlap = part.recent.is_some()
            || !overlay.is_empty()
            || (1..files.len()).any(|nth| *ordered || hides_older(nth));

        let columns_if = |is_shown: bool| if is_shown { &columns[..] } else { &[] };
        let stored = part.sources.iter().enumerate().map(|(nth, source)| {
            // A row that is passed over could not hide the older version of itself.
            let bounds =
                if hides_older(nth) || nth + part.loaded >= files.len() { &[][..] } else { &options.bounds };
            let wanted = Projection { layout, columns: columns_if(part.shows(nth)), keys: overlap, bounds };
            self.segments.open_scan(&source.segment, source.position, &part.range, wanted, Lane::Exchange)
        });
        // The large, local file comes last, so that the other requests are under way while it is read.
        let stored = futures::future::try_join_all(stored.rev());
        let recent = async {
            let Some((owner, recent)) = &part.recent else { return Ok(Vec::new()) };
            self.recent(*owner, recent).await
        };
        let (recent, mut stored) = futures::future::try_join(recent, stored).await?;
        stored.iter_mut().for_each(|scan| scan.keeps_codes = keeps_codes);
        let (oldest, mut newer) = (stored.pop_if(|_| part.loaded < part.sources.len()), Vec::new());
        for (scan, nth) in stored.into_iter().rev().zip(1..) {
            newer.push((scan.rest()?, part.shows(nth)));
        }
        if !recent.is_empty() {
            let is_shown = part.recent.as_ref().is_some_and(|(_, recent)| !recent.keys_only);
            let layer = Layer::of_entries(layout, columns_if(is_shown), recent.into());
            newer.insert(newer.len() - part.loaded, (layer, is_shown));
        }
        if !overlay.is_empty() {
            newer.push((Layer::of_entries(layout, columns, overlay.into()), true));
        }
        Ok(Layers { oldest, newer, overlap })
    }

    pub(crate) async fn recent(&self, owner: NodeId, recent: &Recent) -> Result<Vec<Entry>> {
        let reply = timeout(lg_segment::BULK_PATIENCE, self.segments.ask(owner, Lane::Exchange, recent));
        let mut maps = self.control.watch();
        let lost = || error!(SYSTEM_ERROR, "node {owner} did not send its latest rows");
        tokio::select! {
            biased;
            reply = reply => reply.map_err(|_| lost())?.map_err(|cause| lost().with_detail(cause.to_string()))?,
            // The map shows a paused node as down long before its connection breaks.
            _ = maps.wait_for(|map| owner != self.host.node && !map.state(owner).is_live()) => Err(lost().with_detail("it is down")),
        }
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
