//! What a manifest records about a segment: enough to find, check and rebuild every byte of it.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use lg_shard::coding::SHARDS;
use lg_types::{Key, KeyRange, NodeId, TableId};
use serde::{Deserialize, Serialize};

use crate::Summary;

/// Random, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId(pub u64);

/// One of a segment's six files, wherever it is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardRef {
    pub segment: SegmentId,
    pub position: u8,
}

/// A shard, and its body's checksum. Versions up to 4 could give two segments one id, and this tells them apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint {
    pub shard: ShardRef,
    pub(crate) crc: u32,
}

/// Some bytes of a shard, and their CRC-32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub offset: u32,
    pub len: u32,
    pub crc: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    pub table: TableId,
    /// Six distinct stores, by position.
    pub stores: [NodeId; SHARDS],
    /// Each shard's coded part: all but its label.
    pub(crate) bodies: [Extent; SHARDS],
    /// The data shards that have rows, by position and so in key order. There is at least one.
    #[serde(with = "crate::summary")]
    pub files: Arc<[File]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    pub first: Key,
    pub last: Key,
    /// Deletions included.
    pub rows: u32,
    pub deletions: u32,
    /// The size of its values before they are encoded.
    pub bytes: u32,
    pub(crate) index: Extent,
    pub(crate) filter: Extent,
    pub(crate) bounds: Extent,
    /// Its segment encodes this.
    #[serde(skip)]
    pub summary: Summary,
}

impl File {
    pub fn filter_bytes(&self) -> u64 {
        self.filter.len.into()
    }

    /// What its rows take on average, if that is so much that reading one is a transfer and no lookup.
    pub fn long_row_bytes(&self) -> Option<u32> {
        Some(self.bytes / self.rows.max(1)).filter(|&bytes| bytes > 64 << 10)
    }
}

impl Segment {
    pub fn shard(&self, position: usize) -> ShardRef {
        ShardRef { segment: self.id, position: position as u8 }
    }

    pub fn fingerprint(&self, position: usize) -> Fingerprint {
        Fingerprint { shard: self.shard(position), crc: self.bodies[position].crc }
    }

    /// Wherever their shards are.
    pub fn is_same_as(&self, other: &Segment) -> bool {
        (self.id, self.bodies) == (other.id, other.bodies)
    }

    pub fn only_deletes(&self) -> bool {
        self.files.iter().all(|file| file.deletions == file.rows)
    }

    pub fn shard_on(&self, store: NodeId) -> Option<ShardRef> {
        self.stores.iter().position(|&own| own == store).map(|position| self.shard(position))
    }

    pub fn first(&self) -> &Key {
        &self.files[0].first
    }

    pub fn last(&self) -> &Key {
        &self.files[self.files.len() - 1].last
    }

    pub fn range(&self) -> KeyRange {
        KeyRange { start: self.first().clone(), end: Some(self.last().next()) }
    }

    /// How many of these positions must be rebuilt from others. A small segment's last data shards are empty.
    pub fn count_needed(&self, positions: &[usize]) -> usize {
        positions.iter().filter(|&&position| self.bodies[position].len > 0).count()
    }

    /// What one shard takes on disk.
    pub fn shard_bytes(&self, position: usize) -> u64 {
        self.bodies[position].range().end
    }

    pub fn stored_bytes(&self) -> u64 {
        (0..SHARDS).map(|position| self.shard_bytes(position)).sum()
    }
}

impl File {
    pub fn range(&self) -> KeyRange {
        KeyRange { start: self.first.clone(), end: Some(self.last.next()) }
    }

    pub fn overlaps(&self, range: &KeyRange) -> bool {
        range.start <= self.last && range.ends_after(&self.first)
    }

    pub fn is_within(&self, range: &KeyRange) -> bool {
        range.start <= self.first && range.ends_after(&self.last)
    }
}

impl crate::Encoded {
    /// For a segment that is not sorted by its table's keys. Stores ask the owners of `first..=last` whether it is still
    /// needed. Returns each file's true last key. Only [`crate::Segments::lookup`] can read it.
    pub fn relabel(&mut self, first: &Key, last: &Key) -> Vec<Key> {
        let relabel = |file: &mut File| {
            file.first = first.clone();
            std::mem::replace(&mut file.last, last.clone())
        };
        self.files.iter_mut().map(relabel).collect()
    }
}

impl Extent {
    pub fn of(offset: usize, bytes: &[u8]) -> Extent {
        Extent { offset: offset as u32, len: bytes.len() as u32, crc: crc32fast::hash(bytes) }
    }

    pub fn range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.len)
    }

    /// The fewest reads that cover ascending extents.
    pub fn ranges(extents: &[Extent]) -> Vec<Range<u64>> {
        let adjacent = extents.chunk_by(|a, b| a.range().end == b.range().start);
        adjacent.map(|run| run[0].range().start..run[run.len() - 1].range().end).collect()
    }

    /// Whether `bytes` are these extents, end to end.
    pub fn verify(extents: &[Extent], mut bytes: &[u8]) -> bool {
        let matches = |extent: &Extent| {
            bytes.split_off(..extent.len as usize).is_some_and(|own| crc32fast::hash(own) == extent.crc)
        };
        extents.iter().all(matches) && bytes.is_empty()
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
