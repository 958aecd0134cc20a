//! Totals over a tablet's segments. They are asked for several times a second and seldom change, so they
//! are kept: otherwise an idle node's work would grow with its data.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_segment::File;
use lg_types::NodeId;
use parking_lot::{MappedMutexGuard, MutexGuard};

use crate::Rows;
use crate::needed::Needed;
use crate::redundancy::Shortfall;
use crate::spread::Spread;

pub(crate) struct Tally {
    /// Of the oldest manifest and the current one.
    revisions: [u64; 2],
    pub flushed_bytes: u64,
    /// The part of those that is in files which reach past the tablet, since a split.
    pub shared_bytes: u64,
    /// These two are for older snapshots too.
    pub needed: Arc<Needed>,
    pub stores: Vec<NodeId>,
    pub current_stores: BTreeSet<NodeId>,
    pub spread: Option<Arc<Spread>>,
    pub shortfall: Option<Arc<Shortfall>>,
    /// The last search for a compaction, if it found none.
    pub searched: Option<Search>,
}

/// All that a search for a compaction goes by, besides the manifest.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Search {
    pub is_quiet: bool,
    pub has_lasted: bool,
    pub rows_scanned: u64,
}

impl Rows {
    /// Its part of the table's size. A file that neighbours share since a split counts for the one with its first key.
    pub fn bytes_counted_once(&self) -> u64 {
        let others = self.sources().filter(|source| !self.range.contains(&source.file().first));
        self.bytes() - others.map(|source| u64::from(source.file().bytes)).sum::<u64>()
    }

    /// Those that it looks after, for snapshots too.
    pub fn segment_count(&self) -> usize {
        self.tally().needed.len()
    }

    pub(crate) fn tally(&self) -> MappedMutexGuard<'_, Tally> {
        let revisions = [&self.states[0], self.current()].map(|state| state.manifest.revision);
        MutexGuard::map(self.tally.lock(), |kept| {
            kept.take_if(|kept| kept.revisions != revisions);
            kept.get_or_insert_with(|| {
                let segments = Vec::from_iter(self.states.iter().flat_map(|state| state.manifest.segments()));
                let all = self.kept.values().chain(segments);
                let needed =
                    Needed::from_iter(all.clone().map(|segment| (segment.fingerprint(0), segment.clone())));
                let is_own =
                    |file: &File| self.range.contains(&file.first) && self.range.contains(&file.last);
                let shared = self.sources().filter(|source| !is_own(source.file()));
                Tally {
                    shared_bytes: shared.map(|source| u64::from(source.file().bytes)).sum(),
                    revisions,
                    spread: None,
                    shortfall: None,
                    searched: None,
                    flushed_bytes: self.sources().map(|source| u64::from(source.file().bytes)).sum(),
                    stores: Vec::from_iter(BTreeSet::from_iter(all.flat_map(|segment| segment.stores))),
                    needed: Arc::new(needed),
                    current_stores: self
                        .current()
                        .manifest
                        .segments()
                        .flat_map(|segment| segment.stores)
                        .collect(),
                }
            })
        })
    }
}
