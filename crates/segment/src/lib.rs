//! Immutable, erasure-coded Parquet segments.
//!
//! A segment holds a sorted stretch of rows as four self-contained Parquet files, a quarter of the rows
//! each, and two files of parity, on six stores. A lookup or a scan runs at the store that has the file.
//! When that store is slow, dead or damaged, the same bytes are rebuilt from four of the others.
//! `docs/formats/segment.md` describes the files.

mod batch;
mod cache;
mod client;
mod descriptor;
mod destinations;
mod format;
mod layer;
mod mirror;
mod placement;
mod protocol;
mod rebuild;
mod scan;
mod scrub;
mod store;
mod summary;
mod transfer;
mod upkeep;
mod writer;

use std::time::Duration;

pub use batch::{Batch, Entry};
pub use cache::{Cache, Weighed, cache};
pub use client::Segments;
pub use descriptor::{File, Fingerprint, Segment, SegmentId, ShardRef};
pub use destinations::Destinations;
pub use format::{Builder, Codebooks, ColumnBounds, Encoded, Filter, Found, Limit};
pub use layer::Layer;
pub use placement::Placer;
pub use protocol::{InUse, ReliedOn, ScrubNow, ScrubProgress};
pub use rebuild::BULK_PATIENCE;
pub use scan::{Projection, Scan};
pub use summary::Summary;
pub use writer::Aim;

#[derive(Clone, Debug)]
pub struct Config {
    /// For files' page indexes. Lookups and scans each get this much.
    pub index_cache_bytes: u64,
    /// For whole blocks of the files that this node's tablets read.
    pub block_cache_bytes: u64,
    /// A lookup that has waited this much more than one and a half times the usual starts a rebuild as well.
    pub hedge_after: Duration,
    /// How often a store asks about all its files, at most. Owners point out most of the unused ones sooner.
    pub sweep_every: Duration,
    /// The rest between two scrubs of a store, if the period leaves time for it.
    pub scrub_rest: Duration,
    /// No file goes unchecked for longer, if the disk is fast enough.
    pub scrub_period: Duration,
    /// The bytes a second that a store may fetch to rebuild shards, and as many again that it may send to move them.
    pub repair_rate: u64,
}

impl Config {
    pub fn time_to_repair(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.repair_rate as f64)
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            index_cache_bytes: 128 << 20,
            block_cache_bytes: 384 << 20,
            hedge_after: Duration::from_millis(15),
            sweep_every: Duration::from_secs(20),
            scrub_rest: Duration::from_secs(60),
            scrub_period: Duration::from_secs(7 * 24 * 3600),
            repair_rate: 80 << 20,
        }
    }
}
