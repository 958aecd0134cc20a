//! Which segments hold a tablet's flushed rows.

mod edit;

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_segment::{File, Fingerprint, Segment, ShardRef};
use lg_types::{Key, KeyRange, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::edit::ManifestEdit;
use crate::{History, Stamps};

/// What a checkpoint records: the segments that hold every flushed write.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Rises with every change.
    pub revision: u64,
    /// The newest write in any segment. Older snapshots cannot be read from these runs.
    pub newest: Timestamp,
    /// Oldest first. A key's version in a later run hides those in earlier ones.
    pub(crate) runs: Arc<Vec<Run>>,
    /// If the tablet keeps its changes. A log has it in an entry of its own.
    #[serde(skip)]
    pub history: Option<Arc<History>>,
    /// Likewise. Without them, any key may have been written at `newest`.
    #[serde(skip)]
    pub stamps: Option<Arc<Stamps>>,
}

/// Segments in key order that do not overlap. After a split, the outer ones may reach past the tablet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Run(pub Vec<Arc<Segment>>);

/// One data file of a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Source {
    pub segment: Arc<Segment>,
    pub position: usize,
}

impl Manifest {
    /// Each that it names, once.
    pub(crate) fn segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.row_segments().chain(self.history_segments())
    }

    pub(crate) fn row_segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.runs.iter().flat_map(|run| &run.0)
    }

    /// Those that only its history names.
    pub(crate) fn history_segments(&self) -> impl Iterator<Item = &Arc<Segment>> {
        let named = self.history.iter().flat_map(|history| history.segments());
        let mut own = BTreeMap::from_iter(named.map(|segment| (segment.id, segment)));
        if !own.is_empty() {
            self.row_segments().for_each(|segment| _ = own.remove(&segment.id));
        }
        own.into_values()
    }

    pub(crate) fn history_mut(&mut self) -> Option<&mut History> {
        self.history.as_mut().map(Arc::make_mut)
    }

    /// Notes a segment's new stores.
    pub(crate) fn replace(&mut self, segment: &Arc<Segment>) {
        if self.segments().any(|old| old.is_same_as(segment)) {
            self.history_mut().into_iter().for_each(|history| history.replace(segment));
            let all = Arc::make_mut(&mut self.runs).iter_mut().flat_map(|run| &mut run.0);
            all.filter(|old| old.is_same_as(segment)).for_each(|old| *old = segment.clone());
        }
    }

    /// At or above the last write of `key` that it holds, or has dropped.
    pub(crate) fn written_at(&self, key: &Key) -> Timestamp {
        self.stamps.as_ref().map_or(self.newest, |stamps| stamps.at(key))
    }

    pub(crate) fn newest_in(&self, range: &KeyRange) -> Timestamp {
        self.stamps.as_ref().map_or(self.newest, |stamps| stamps.newest_in(range))
    }

    /// `range` is its tablet's.
    pub(crate) fn stamps_in(&self, range: &KeyRange) -> Arc<Stamps> {
        self.stamps.clone().unwrap_or_else(|| Stamps::of([(range.clone(), self.newest)]).into())
    }

    /// What its shards take on disk, parity included.
    pub fn stored_bytes(&self) -> u64 {
        self.segments().map(|segment| segment.stored_bytes()).sum()
    }

    pub(crate) fn is_within(&self, range: &KeyRange) -> bool {
        self.runs.iter().all(|run| run.is_within(range))
    }

    pub(crate) fn clip(&self, range: &KeyRange) -> Manifest {
        let clip = |run: &Run| Run(run.segments_in(range).to_vec());
        let runs = self.runs.iter().map(clip).filter(|run| !run.0.is_empty()).collect();
        let history = self.history.as_ref().map(|history| Arc::new(history.clip(range)));
        let stamps = self.stamps.as_ref().map(|stamps| Arc::new(stamps.clip(range)));
        Manifest { runs: Arc::new(runs), history, stamps, ..*self }
    }
}

impl Run {
    pub fn is_within(&self, range: &KeyRange) -> bool {
        let ends = self.0.first().zip(self.0.last());
        ends.is_none_or(|(first, last)| range.contains(first.first()) && range.contains(last.last()))
    }

    pub fn rows(&self) -> u64 {
        self.0.iter().flat_map(|segment| segment.files.iter()).map(|file| u64::from(file.rows)).sum()
    }

    pub fn segments_in(&self, range: &KeyRange) -> &[Arc<Segment>] {
        let from_start = &self.0[self.0.partition_point(|segment| *segment.last() < range.start)..];
        &from_start[..from_start.partition_point(|segment| range.ends_after(segment.first()))]
    }

    /// The files that overlap `range`, in key order.
    pub fn sources_in(&self, range: &KeyRange) -> impl DoubleEndedIterator<Item = Source> {
        self.segments_in(range).iter().flat_map(move |segment| Source::all_in(segment, range))
    }

    /// The one file that could hold `key`.
    pub fn file_at(&self, key: &Key) -> Option<(&Arc<Segment>, usize)> {
        let segment = self.0.get(self.0.partition_point(|segment| segment.last() < key))?;
        Some((segment, segment.files.iter().position(|file| (&file.first..=&file.last).contains(&key))?))
    }
}

impl Source {
    pub fn all_in(segment: &Arc<Segment>, range: &KeyRange) -> impl DoubleEndedIterator<Item = Source> {
        let positions = (0..segment.files.len()).filter(|&position| segment.files[position].overlaps(range));
        positions.map(|position| Source { segment: segment.clone(), position })
    }

    pub fn shard(&self) -> ShardRef {
        self.segment.shard(self.position)
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.segment.fingerprint(self.position)
    }

    pub fn file(&self) -> &File {
        &self.segment.files[self.position]
    }
}
