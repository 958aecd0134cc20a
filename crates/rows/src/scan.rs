//! Scans: the owner plans small, self-contained parts, and any node runs one.
//!
//! A part names about one large file, and is best run where that file is. The newer runs' pages for its
//! keys, and the owner's unflushed rows, are brought to it. A scan that needs no order can be
//! [scattered](scatter): all rows are then read where they are, and only keys travel, to hide the older versions.

pub mod packed;
mod scatter;
mod survey;

use std::future::ready;
use std::sync::Arc;

use arrow::array::{BinaryArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field, Schema};
use async_stream::try_stream;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use lg_mux::Lane;
use lg_segment::{Batch, ColumnBounds, Entry, File, Layer, Projection, Scan};
use lg_types::{Error, HashMap, KeyRange, NodeId, Result, Timestamp, error};
use lg_value::Layout;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

pub use self::scatter::scatter;
pub(crate) use self::survey::Outline;
pub use self::survey::{Finding, Size, Stretch};
use crate::manifest::Source;
use crate::memtable::Recent;
use crate::pieces::{Piece, pieces};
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
    /// Or so many only hide older rows here, since other parts return theirs.
    unshown: usize,
    /// For each source, and then for the recent rows. Only a part as its owner planned it has them.
    shares: Vec<Share>,
    /// It is not the first of its tablet's plan.
    continues_plan: bool,
}

/// What one layer adds to a part.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Share {
    node: NodeId,
    rows: u64,
    bytes: u64,
}

impl ScanPart {
    fn new(
        range: KeyRange,
        sources: Vec<Source>,
        recent: Option<(NodeId, Recent)>,
        whole: Share,
    ) -> ScanPart {
        let (Share { node, rows, bytes }, shares) = (whole, Vec::new());
        ScanPart {
            range,
            node,
            rows,
            bytes,
            sources,
            recent,
            loaded: 0,
            unshown: 0,
            shares,
            continues_plan: false,
        }
    }

    /// Whether it returns every row of its range, as all but [scattered](scatter) parts do.
    pub fn is_whole(&self) -> bool {
        !self.shares.is_empty() || self.loaded > 0
    }

    /// Only the one part of a plan that found nothing may have none.
    pub fn may_have_rows(&self, options: &ScanOptions) -> bool {
        !self.sources.is_empty() || self.recent.is_some() || !options.overlay_in(&self.range).is_empty()
    }

    pub fn into_stack(self) -> Stack {
        Stack { range: self.range, sources: self.sources, recent: self.recent }
    }

    /// Parts that also have the rows of a transaction's own loads.
    fn with_loads(self, loads: &[Arc<Loaded>], storage: &Storage) -> Vec<ScanPart> {
        let own = Vec::from_iter(loads.iter().flat_map(|loaded| loaded.run.sources_in(&self.range)));
        if own.is_empty() {
            return vec![self];
        }
        let pieces = pieces(&own, &self.range, storage.file_bytes());
        let share = |saved: u64, of: fn(&File) -> u32| {
            (saved + own.iter().map(|source| u64::from(of(source.file()))).sum::<u64>()) / pieces.len() as u64
        };
        let (rows, bytes) = (share(self.rows, |file| file.rows), share(self.bytes, |file| file.bytes));
        let (node, continues_plan, saved) = (self.node, self.continues_plan, self.into_stack());
        let part = |(nth, Piece { range, sources: own })| {
            let (Stack { range, mut sources, recent }, loaded) = (saved.within(&range), own.len());
            let is_live = |store: &NodeId| storage.control.map().state(*store).is_live();
            let node =
                own.first().map(|own| own.segment.stores[own.position]).filter(is_live).unwrap_or(node);
            sources.extend(own);
            let continues_plan = continues_plan || nth > 0;
            ScanPart {
                range,
                node,
                rows,
                bytes,
                sources,
                recent,
                loaded,
                unshown: 0,
                shares: Vec::new(),
                continues_plan,
            }
        };
        pieces.into_iter().enumerate().map(part).collect()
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

impl ScanOptions {
    pub fn with_overlay(&self, overlay: Vec<Entry>) -> ScanOptions {
        let (layout, columns, bounds) = (self.layout.clone(), self.columns.clone(), self.bounds.clone());
        ScanOptions { layout, columns, bounds, overlay, ordered: self.ordered }
    }

    pub fn overlay_in(&self, range: &KeyRange) -> &[Entry] {
        let overlay = &self.overlay[self.overlay.partition_point(|(key, _)| *key < range.start)..];
        &overlay[..overlay.partition_point(|(key, _)| range.ends_after(key))]
    }
}

impl Rows {
    /// Every write at or below `at` must have been applied, and no more may come.
    pub fn plan_scan(&mut self, range: &KeyRange, at: Timestamp) -> Result<Vec<ScanPart>> {
        let Some(range) = range.intersect(&self.range) else { return Ok(Vec::new()) };
        let (sources, _) = survey::needed(&self.state_at(at)?.manifest.runs, &range, &[]);
        self.plan_sources(&sources, &range, at)
    }

    /// `sources` are of the manifest that `at` reads, oldest first.
    fn plan_sources(&mut self, sources: &[Source], range: &KeyRange, at: Timestamp) -> Result<Vec<ScanPart>> {
        self.last_scan = Some(Instant::now());
        if let [oldest, _, ..] = &self.current().manifest.runs[..] {
            let is_oldest = |source: &&Source| {
                oldest
                    .file_at(&source.file().first)
                    .is_some_and(|(segment, _)| segment.id == source.segment.id)
            };
            self.rows_scanned +=
                sources.iter().filter(is_oldest).map(|source| u64::from(source.file().rows)).sum::<u64>();
        }
        self.storage.host.clock.observe(at);
        let (state, pieces) = (self.state_at(at)?, pieces(sources, range, self.storage.file_bytes()));
        let mut sharers = HashMap::<_, u64>::default();
        for source in pieces.iter().flat_map(|piece| &piece.sources) {
            *sharers.entry(source.fingerprint()).or_default() += 1;
        }

        let (owner, map, parts) = (self.storage.host.node, self.storage.control.map(), pieces.len() as u64);
        let stored = |source: &Source| {
            let (file, sharers) = (source.file(), sharers[&source.fingerprint()]);
            // Should its store be down, another of the segment's has a quarter of what a rebuild needs.
            let mut stores = source.segment.stores.into_iter().cycle().skip(source.position).take(3);
            let live = stores.find(|store| map.nodes.get(store).is_some_and(|node| node.state.is_live()));
            let (rows, bytes) = (u64::from(file.rows) / sharers, u64::from(file.bytes) / sharers);
            Share { node: live.unwrap_or(owner), rows, bytes }
        };
        let plan = |(nth, Piece { range, sources })| {
            let (mut unflushed, mut memtables) = (Share { node: owner, rows: 0, bytes: 0 }, Vec::new());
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
            let total = |of: fn(&Share) -> u64| shares.iter().map(of).sum();
            let whole = Share { node, rows: total(|share| share.rows), bytes: total(|share| share.bytes) };
            ScanPart { shares, continues_plan: nth > 0, ..ScanPart::new(range, sources, recent, whole) }
        };
        Ok(pieces.into_iter().enumerate().map(plan).collect())
    }
}

/// What a part is made of.
struct Layers<'a> {
    oldest: Oldest<'a>,
    /// Oldest first.
    newer: Vec<Layer<'a>>,
    /// The keys of yet newer layers, whose rows other parts return.
    elsewhere: Vec<BinaryArray>,
    /// They must be merged, and so they have their keys.
    overlap: bool,
}

/// Usually far the largest layer, so it is decoded only as it is used.
enum Oldest<'a> {
    Read(Option<Scan<'a>>),
    /// Read while the other layers are on their way, it would take fresh memory and leave the processor's cache.
    AtHand(Projection<'a>),
}

impl Storage {
    /// See [`lg_segment::Segments::shun`].
    pub fn shun(&self, stores: &Arc<[NodeId]>) {
        self.segments.shun(stores);
    }

    /// Runs one part of a scan, on any node. It blocks and computes, so poll it on the background runtime.
    /// Batches have the columns of `options.columns`, in that order (maybe none, but a row count).
    pub fn scan(
        self: &Arc<Self>,
        part: ScanPart,
        options: Arc<ScanOptions>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        self.run_part(part, options, false).try_filter(|batch| ready(batch.num_rows() > 0)).boxed()
    }

    /// The same, but text that is stored in codes may come as a [`lg_columns::Coded`] column. And the first batch may be
    /// empty, to tell a caller that opens parts ahead that this one has nothing more to wait for.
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
            let Layers { oldest, newer, elsewhere, overlap } = storage.read_part(&part, &options, keeps_codes).await?;
            let oldest = match oldest {
                Oldest::Read(scan) => scan,
                Oldest::AtHand(wanted) => {
                    yield RecordBatch::new_empty(Schema::empty().into());
                    Some(storage.open_file(&part, 0, wanted, keeps_codes).await?)
                }
            };
            if options.ordered && overlap {
                let layers: Vec<_> = oldest.map(Scan::rest).transpose()?.into_iter().chain(newer).collect();
                for merged in merge::ordered(&layers, false) {
                    for batch in to_arrow(merged?, &options.columns)? {
                        yield batch;
                    }
                }
                return;
            }
            let mut hiding = merge::Newer(elsewhere);
            for layer in newer.iter().rev() {
                for rows in layer.batches() {
                    for batch in to_arrow(hiding.visible(&rows?)?, &options.columns)? {
                        yield batch;
                    }
                }
                if overlap {
                    hiding.0.push(layer.keys.clone());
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
        let (ScanOptions { layout, columns, ordered, .. }, overlay) =
            (options, options.overlay_in(&part.range));
        let files: Vec<&File> = part.sources.iter().map(Source::file).collect();
        let meets = |a: &File, b: &File| a.first <= b.last && b.first <= a.last;
        let hides_older = |nth: usize| files[..nth].iter().any(|older| meets(older, files[nth]));
        let overlap = part.recent.is_some()
            || !overlay.is_empty()
            || (1..files.len()).any(|nth| *ordered || hides_older(nth));

        let (shown, unshown) = part.sources.split_at(part.sources.len() - part.unshown);
        let keys_of =
            |source: &'a Source| self.segments.keys(&source.segment, source.position, &part.range, layout);
        let wanted = |nth: usize| {
            // A row that is passed over could not hide the older version of itself.
            let bounds =
                if hides_older(nth) || nth + part.loaded >= files.len() { &[][..] } else { &options.bounds };
            Projection { layout, columns, keys: overlap, bounds }
        };
        let has_oldest = part.loaded < shown.len();
        let is_put_off = has_oldest
            && (part.recent.is_some() || files.len() > 1)
            && self.segments.is_at_hand(&shown[0].segment, shown[0].position);
        let stored = (usize::from(is_put_off)..shown.len())
            .map(|nth| self.open_file(part, nth, wanted(nth), keeps_codes));
        // The large, local file comes last, so that the other requests are under way while it is read.
        let stored = futures::future::try_join_all(stored.rev());
        let recent = async {
            let Some((owner, recent)) = &part.recent else { return Ok(Vec::new()) };
            self.recent(*owner, recent).await
        };
        let elsewhere = futures::future::try_join_all(unshown.iter().map(keys_of));
        let (recent, mut elsewhere, mut stored) =
            futures::future::try_join3(recent, elsewhere, stored).await?;
        let oldest =
            if is_put_off { Oldest::AtHand(wanted(0)) } else { Oldest::Read(stored.pop_if(|_| has_oldest)) };
        let mut newer = Vec::new();
        for scan in stored.into_iter().rev() {
            newer.push(scan.rest()?);
        }
        if part.recent.as_ref().is_some_and(|(_, recent)| recent.keys_only) {
            elsewhere.push(Layer::of_entries(layout, &[], recent.into()).keys);
        } else if !recent.is_empty() {
            newer.insert(newer.len() - part.loaded, Layer::of_entries(layout, columns, recent.into()));
        }
        if !overlay.is_empty() {
            newer.push(Layer::of_entries(layout, columns, overlay.into()));
        }
        Ok(Layers { oldest, newer, elsewhere, overlap })
    }

    async fn open_file<'a>(
        &self,
        part: &'a ScanPart,
        nth: usize,
        wanted: Projection<'a>,
        keeps_codes: bool,
    ) -> Result<Scan<'a>> {
        let Source { segment, position, .. } = &part.sources[nth];
        let mut scan =
            self.segments.open_scan(segment, *position, &part.range, wanted, Lane::Exchange).await?;
        scan.keeps_codes = keeps_codes;
        Ok(scan)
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
