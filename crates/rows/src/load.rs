//! Bulk loads that skip the log and the memtables: any node writes segments, and the tablets adopt them.

use std::sync::Arc;

use lg_segment::{Destinations, SegmentId};
use lg_types::cluster::NodeState;
use lg_types::{Error, Key, KeyRange, Result, TableId, Timestamp};
use lg_value::{Layout, Row};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use crate::job::Output;
use crate::manifest::Run;
use crate::{Manifest, Rows, Storage};

/// Set in the ids of a load's segments, and in no others.
const LOADED: u64 = 1 << 63;

/// Durable segments that no tablet names yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loaded {
    pub range: KeyRange,
    run: Run,
    /// Keeps its stores in the cluster for as long as its writer keeps it.
    #[serde(skip)]
    _sent: Arc<Destinations>,
}

impl Loaded {
    /// A writer that was taken for dead has kept no store from being removed.
    pub fn names_a_removed_store(&self, rows: &Rows) -> bool {
        let map = rows.storage.control.map();
        self.run
            .0
            .iter()
            .flat_map(|segment| segment.stores)
            .any(|store| map.state(store) == NodeState::Removed)
    }
}

impl Storage {
    /// Writes one or more rows, sorted by key, for a table whose layout is [`Layout::FILLING`].
    pub async fn load(
        self: Arc<Self>,
        table: TableId,
        layout: Layout,
        rows: Vec<(Key, Row)>,
    ) -> Result<Loaded> {
        let runtime = self.host.upkeep_runtime();
        let write = async move {
            let range = KeyRange { start: rows[0].0.clone(), end: Some(rows[rows.len() - 1].0.next()) };
            let group = self.control.map().tablet_at(table, &range.start).map(|tablet| tablet.group.clone());
            let (group, first_id) = (group.unwrap_or_default(), LOADED | self.host.random() >> 2);
            let sent = self.segments.begin_writing();
            let mut out = Output::new(&self, table, &group, &sent, first_id);
            out.is_busy = false;
            out.push_entries(&layout, rows.into_iter().map(|(key, row)| (key, Some(row))).collect()).await?;
            Ok(Loaded { range, run: out.finish().await?, _sent: sent })
        };
        AbortOnDropHandle::new(runtime.spawn(write)).await.map_err(Error::internal)?
    }
}

impl Rows {
    /// Adds rows whose keys it has never had, as if they were put at `at`, and returns the manifest to save.
    /// Doing it twice changes no row.
    pub fn adopt(&mut self, loaded: &Loaded, at: Timestamp) -> Manifest {
        let mut next = self.current().clone();
        let mut run = Run(loaded.run.segments_in(&self.range).to_vec());
        // A late copy comes to the same epoch as the one that was answered, after which rows may be removed.
        run.0.retain(|new| self.offered.insert(new.id));
        run.0.retain(|new| next.manifest.segments().all(|old| old.id != new.id));
        if !run.0.is_empty() {
            self.redundancy.doubt(run.0.iter().flat_map(|segment| segment.stores));
            Arc::make_mut(&mut next.manifest.runs).push(run);
            next.manifest.newest = next.manifest.newest.max(at);
            self.advance(next);
            (self.adopted_at, self.heads) = (at, Default::default());
            // The cache, or a fetch that is out, may hold that one of these keys is absent.
            (self.lineage, self.quiet_since) = (self.storage.host.random(), None);
        }
        self.manifest()
    }

    /// Whether a load may have written this segment, and be about to offer it.
    pub(crate) fn awaits(&self, segment: SegmentId) -> bool {
        segment.0 & LOADED != 0
            && self.layout.as_ref().is_some_and(|layout| layout.version == Layout::FILLING)
    }
}
