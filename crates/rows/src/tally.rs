//! Totals over a tablet's segments. They are asked for several times a second and seldom change, so they
//! are kept: otherwise an idle node's work would grow with its data.

use std::collections::BTreeSet;

use lg_types::NodeId;
use parking_lot::{MappedMutexGuard, MutexGuard};

use crate::Rows;

pub(crate) struct Tally {
    /// Of the oldest manifest and the current one.
    revisions: [u64; 2],
    pub flushed_bytes: u64,
    /// For older snapshots too.
    pub stores: BTreeSet<NodeId>,
}

impl Rows {
    pub(crate) fn tally(&self) -> MappedMutexGuard<'_, Tally> {
        let revisions = [&self.states[0], self.current()].map(|state| state.manifest.revision);
        MutexGuard::map(self.tally.lock(), |kept| {
            kept.take_if(|kept| kept.revisions != revisions);
            kept.get_or_insert_with(|| {
                let segments = self.states.iter().flat_map(|state| state.manifest.segments());
                Tally {
                    revisions,
                    flushed_bytes: self.sources().map(|source| u64::from(source.file().bytes)).sum(),
                    stores: segments.flat_map(|segment| segment.stores).collect(),
                }
            })
        })
    }
}
