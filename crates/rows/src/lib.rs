//! A tablet's versioned rows: memtables, segments and scans.
#![allow(unused_variables)]

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::stream::BoxStream;
use lg_types::cluster::ClusterMap;
use lg_types::{Key, KeyRange, NodeId, Result, Span, TableId, Timestamp};
use lg_value::{Layout, Row};
use serde::{Deserialize, Serialize};

/// What a node's tablets and queries share: the row cache, and the way to every segment.
/// Started by `Storage::start(host, net, disk, control, Config)`, which also serves the node's segment store.
pub struct Storage;

impl Storage {
    /// Runs one part of a scan, on any node. Poll it on the background runtime.
    /// Batches have the columns of `options.columns`, in that order (maybe none, but a row count).
    pub fn scan(
        self: &Arc<Self>,
        part: ScanPart,
        options: Arc<ScanOptions>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        todo!()
    }
}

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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanOptions {
    pub layout: Layout,
    /// Positions in the layout.
    pub columns: Vec<usize>,
    /// Rows outside any of these may be left out. The caller still filters.
    pub bounds: Vec<ColumnBounds>,
    /// A transaction's own unsaved writes, sorted by key. `None` deletes. Each part uses those in its range.
    pub overlay: Vec<(Key, Option<Row>)>,
    /// Return each part's rows in key order, which is slower.
    pub ordered: bool,
}

/// `min <= column <= max`, for a column that Arrow holds as an integer (dates, times and decimals too).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ColumnBounds {
    pub column: usize,
    pub min: i64,
    pub max: i64,
}

/// What a checkpoint records: the segments that hold every flushed write.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Rises with every installed [`Edit`].
    pub revision: u64,
}

#[derive(Debug, Default)]
pub struct Page {
    pub rows: Vec<(Key, Row)>,
    /// The page was cut short, maybe before its first row: ask again for the spans' keys in this range.
    pub rest: Option<KeyRange>,
    /// At or above the last write or delete among the keys covered, and exact if that is above the horizon.
    pub newest: Timestamp,
}

#[derive(Clone, Copy, Debug)]
pub struct Limit {
    pub rows: usize,
    pub bytes: usize,
    /// From the highest key down.
    pub reverse: bool,
}

#[derive(Clone, Debug)]
pub struct Version {
    pub row: Option<Row>,
    /// As [`Page::newest`].
    pub newest: Timestamp,
}

pub enum Read<T> {
    Ready(T),
    /// Run this outside the tablet's lock, then ask again with its result.
    Cold(Fetch),
}

pub struct Fetch;

/// Rows from segments. Writes, flushes and compactions since the fetch do not spoil it.
pub struct Fetched;

impl Fetch {
    /// Bounded in time. Fails with `SYSTEM_ERROR` if more than two stores of a segment are away.
    pub async fn run(self) -> Result<Fetched> {
        todo!()
    }
}

/// A flush, compaction or repair. It moves its own computing off the core thread.
/// Dropping it, or its [`Edit`], is safe: the work is offered again later.
pub struct Job;

/// What a [`Job`] did.
pub struct Edit;

impl Job {
    /// New shards go to the live stores of `group`.
    pub async fn run(self, group: Vec<NodeId>) -> Result<Edit> {
        todo!()
    }
}

/// One copy of one shard, as a store asks about it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardRef;

/// A store asks which of its files a tablet still needs. The owner answers with authority, by
/// [`Rows::references`]. It is a mux call whose reply is `Option<Vec<bool>>`, `None` if not served here.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InUse {
    pub table: TableId,
    pub tablet: lg_types::TabletId,
    pub shards: Vec<ShardRef>,
}

/// One tablet's saved rows. No method blocks or does I/O.
pub struct Rows;

impl Rows {
    /// Snapshots older than the newest write in `manifest` fail with `SNAPSHOT_TOO_OLD`.
    pub fn open(storage: Arc<Storage>, table: TableId, range: KeyRange, manifest: Manifest) -> Rows {
        todo!()
    }

    /// Needed before the first flush.
    pub fn set_layout(&mut self, layout: Arc<Layout>) {
        todo!()
    }

    /// Applies a saved write. Each key's timestamps must not fall; an equal one replaces the row.
    pub fn put(&mut self, key: Key, at: Timestamp, row: Option<Row>) {
        todo!()
    }

    /// One key, at a snapshot or (`None`) the latest.
    pub fn get(&self, key: &Key, at: Option<Timestamp>, fetched: Option<&Fetched>) -> Result<Read<Version>> {
        todo!()
    }

    /// The rows of sorted, disjoint spans. One fetch serves all their cold keys.
    pub fn read(
        &self,
        spans: &[Span],
        at: Option<Timestamp>,
        limit: Limit,
        fetched: Option<&Fetched>,
    ) -> Result<Read<Page>> {
        todo!()
    }

    /// Every write at or below `at` must have been applied, and no more may come.
    pub fn plan_scan(&mut self, range: &KeyRange, at: Timestamp) -> Result<Vec<ScanPart>> {
        todo!()
    }

    /// Nobody will read below `horizon`: the lower of the oldest pin and a few seconds ago. Call it about once a second.
    pub fn set_horizon(&mut self, horizon: Timestamp) {
        todo!()
    }

    /// The latest version of each key that [`Rows::manifest`] lacks, for a new log's first record.
    pub fn unflushed(&self) -> Vec<(Key, Timestamp, Option<Row>)> {
        todo!()
    }

    pub fn unflushed_bytes(&self) -> u64 {
        todo!()
    }

    /// A job that writes out everything put so far. `None` if there is nothing, or a flush is under way.
    pub fn flush(&mut self) -> Option<Job> {
        todo!()
    }

    /// The next compaction, audit or repair, if one is due. Call it about once a second and after each install.
    pub fn maintain(&mut self, map: &ClusterMap) -> Option<Job> {
        todo!()
    }

    /// Returns whether the manifest changed. If so, checkpoint it and then call [`Rows::manifest_saved`].
    pub fn install(&mut self, edit: Edit) -> bool {
        todo!()
    }

    pub fn manifest(&self) -> Manifest {
        todo!()
    }

    /// A checkpoint with this revision is saved, so segments that only older ones name may go.
    pub fn manifest_saved(&mut self, revision: u64) {
        todo!()
    }

    /// For each shard on `store`: does a manifest, snapshot or running job need it?
    pub fn references(&self, store: NodeId, shards: &[ShardRef]) -> Vec<bool> {
        todo!()
    }

    /// About how much it holds, uncompressed.
    pub fn bytes(&self) -> u64 {
        todo!()
    }

    /// A key strictly inside the range that halves it by size.
    pub fn split_key(&self) -> Option<Key> {
        todo!()
    }

    /// The halves before and from `at`, which share this one's memtables and segments, old versions included.
    /// `self` stays usable in case the split fails. Its running jobs' edits do not apply to the halves.
    pub fn split(&mut self, at: &Key) -> (Rows, Rows) {
        todo!()
    }

    /// The stores that hold its shards.
    pub fn stores(&self) -> Vec<NodeId> {
        todo!()
    }

    /// Why its segments are not known to be at full redundancy.
    pub fn trouble(&self, map: &ClusterMap) -> Option<String> {
        todo!()
    }
}
