//! A tablet's versioned rows: memtables, segments and scans.
//!
//! Saved writes go to a memtable, which keeps every version. A flush turns memtables into a *run* of
//! segments with one version a key, and compaction merges runs. An older snapshot reads the memtables
//! and runs that have since been replaced, which stay until the horizon passes them. One that must
//! outlast those is *frozen*, and flushed by itself.
//!
//! [`Rows`] only decides: whatever needs I/O, it hands back as a [`Fetch`], a [`Job`] or a [`ScanPart`].

mod cache;
mod compaction;
mod fetch;
mod frozen;
mod heads;
mod history;
mod ids;
mod job;
pub mod load;
mod loan;
mod loss;
mod manifest;
mod memtable;
mod merge;
mod needed;
mod pieces;
mod read;
mod recut;
mod redundancy;
mod rows;
mod scales;
mod scan;
mod spread;
mod stamps;
mod storage;
mod tally;

pub use fetch::{Fetch, Fetched};
pub use history::{ChangePage, ChangePlan, Cutoff, History, Position, RowChange, changes_are_gone};
pub use job::{Edit, Job};
pub use lg_segment::{
    ColumnBounds, Config as SegmentConfig, Entry, Found, InUse, Limit, ReliedOn, ScrubNow, ScrubProgress,
    ShardRef,
};
pub use load::{
    Clashes, Crew, Differences, Duplicate, Load, LoadId, LoadKind, LoadProgress, Loaded, Phase, RowNumber,
    Sorted, Sorter, Stack, Target, Task, Unsorted, persist,
};
pub use loan::Loans;
pub use manifest::{Manifest, ManifestEdit};
pub use memtable::Written;
pub use read::{Page, Read, Version};
pub use redundancy::Witness;
pub use rows::Rows;
pub use scan::{Finding, ScanOptions, ScanPart, Size, Stretch, packed as packed_parts, scatter};
pub use stamps::Stamps;
pub use storage::{Config, Storage};
