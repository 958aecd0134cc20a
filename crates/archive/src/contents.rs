//! Which files make up a backup.

use std::collections::BTreeMap;

use futures::{Stream, StreamExt, stream};
use lg_segment::{File, SegmentId};
use lg_types::release::Version;
use lg_types::{KeyRange, Result, TableId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Archive, Stored};

pub const DATA: &str = "data";
const LISTS_AT_ONCE: usize = 16;

/// One snapshot of a cluster.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contents {
    /// The cluster's active version, whose formats the files may have.
    pub version: Version,
    pub at: Timestamp,
    /// The rows of the catalog's table.
    pub catalog: Stored,
    /// For each table and index that has files, lists of [`Piece`]s in key order.
    pub lists: BTreeMap<TableId, Vec<Stored>>,
    pub tables: usize,
    /// With index entries, deletions and replaced rows.
    pub stored_rows: u64,
    pub bytes: u64,
}

/// What was one tablet.
#[derive(Serialize, Deserialize)]
pub struct Piece {
    /// Rows outside it do not count.
    pub(crate) range: KeyRange,
    /// The files of each segment, oldest first.
    pub(crate) segments: Vec<Vec<DataFile>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DataFile {
    pub stored: Stored,
    pub file: File,
}

/// Where beneath `top` one backup writes.
pub fn folder(top: &str, backup: u32) -> String {
    format!("{top}/{backup:06}")
}

pub(crate) fn file_name(segment: SegmentId, position: usize) -> String {
    format!("{segment}-{position}.rows")
}

impl Contents {
    /// List by list.
    pub fn pieces<'a>(&'a self, archive: &'a Archive) -> impl Stream<Item = Result<Vec<Piece>>> + Send + 'a {
        let reads = Vec::from_iter(self.lists.values().flatten().map(|list| archive.decode(list)));
        stream::iter(reads).buffered(LISTS_AT_ONCE)
    }
}

impl Piece {
    pub fn files(&self) -> impl Iterator<Item = &Stored> {
        self.segments.iter().flatten().map(|own| &own.stored)
    }
}

pub(crate) fn rows_in<'a>(files: impl IntoIterator<Item = &'a DataFile>) -> u64 {
    files.into_iter().map(|own| u64::from(own.file.rows)).sum()
}
