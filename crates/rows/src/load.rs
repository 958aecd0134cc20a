//! Bulk loads that skip the log and the memtables: any node writes segments, and the tablets adopt them.

use std::sync::Arc;
use std::time::Duration;

use lg_segment::{Aim, Destinations, SegmentId};
use lg_shard::coding::SHARDS;
use lg_types::cluster::ClusterMap;
use lg_types::{Error, Key, KeyRange, NodeId, Result, SqlState, TableId, Timestamp, error};
use lg_value::{Layout, Row};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use crate::job::Output;
use crate::manifest::Run;
use crate::{Manifest, Rows, Storage};

/// Set in the ids of a load's segments, and in no others.
const LOADED: u64 = 1 << 63;

/// An owner's map may lag behind the writer's, and stores may be down for a moment.
const MAX_OFFERS: usize = 20;
const OFFER_PAUSE: Duration = Duration::from_millis(250);

/// Durable segments that no tablet names yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loaded {
    pub range: KeyRange,
    run: Run,
    /// Keeps its stores in the cluster for as long as its writer keeps it.
    #[serde(skip)]
    sent: Arc<Destinations>,
}

impl Loaded {
    /// Fails if `rows` may not adopt it. A writer that was taken for dead has kept no store from being removed, and
    /// control may already have found that this tablet has no use for one that takes no shards.
    pub fn check_stores(&self, rows: &Rows) -> Result<()> {
        let map = rows.storage.control.map();
        let mut stores = self.run.0.iter().flat_map(|segment| segment.stores);
        stores.find(|&store| !takes_shards(&map, store)).map_or(Ok(()), |store| {
            Err(error!(SERIALIZATION_FAILURE, "node {store} left or went down while the load wrote to it"))
        })
    }
}

fn takes_shards(map: &ClusterMap, store: NodeId) -> bool {
    map.nodes.get(&store).is_some_and(|node| map.takes_shards(node))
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
            let first_id = LOADED | self.host.random() >> 2;
            let sent = self.segments.begin_writing();
            let mut out = Output::new(&self, table, &sent, first_id);
            out.is_busy = false;
            out.push_entries(&layout, rows.into_iter().map(|(key, row)| (key, Some(row))).collect()).await?;
            Ok(Loaded { range, run: out.finish().await?, sent })
        };
        AbortOnDropHandle::new(runtime.spawn(write)).await.map_err(Error::internal)?
    }

    /// Has `adopt` bring a load to its tablets. While they refuse its stores, it moves those shards and tries again.
    /// The segments keep their ids, so a tablet that has them already, or gets a late copy, adopts nothing twice.
    pub async fn offer<T, F: Future<Output = Result<T>>>(
        self: Arc<Self>,
        mut loaded: Loaded,
        adopt: impl Fn(Loaded) -> F,
    ) -> Result<T> {
        for _ in 1..MAX_OFFERS {
            match adopt(loaded.clone()).await {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {}
                outcome => return outcome,
            }
            tokio::time::sleep(OFFER_PAUSE).await;
            let moving = self.host.upkeep_runtime().spawn(self.clone().move_shards(loaded));
            loaded = AbortOnDropHandle::new(moving).await.map_err(Error::internal)?;
        }
        adopt(loaded).await
    }

    /// Moves what it can off the stores that take no shards. The next refusal names one that is left.
    async fn move_shards(self: Arc<Self>, mut loaded: Loaded) -> Loaded {
        for segment in &mut loaded.run.0 {
            let map = self.control.map();
            let positions =
                Vec::from_iter((0..SHARDS).filter(|&nth| !takes_shards(&map, segment.stores[nth])));
            if positions.is_empty() {
                continue;
            }
            match self.segments.repair(segment, &positions, Aim::Durable, &loaded.sent).await {
                Ok(moved) => *segment = Arc::new(moved),
                Err(_) => break,
            }
        }
        loaded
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
