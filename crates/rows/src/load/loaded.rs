//! A load's rows once they are sorted: how its own transaction reads them, and keeps them whole until it commits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use lg_segment::{Aim, Fingerprint, Found, Limit, Segment, ShardRef};
use lg_shard::coding::{PARITY, SHARDS};
use lg_types::cluster::ClusterMap;
use lg_types::{Error, Key, KeyRange, NodeId, Result, Span, SqlState, error, list};
use serde::{Deserialize, Serialize};

use super::{Load, LoadId, Stack, Task, persist};
use crate::manifest::{Run, Source};
use crate::{Fetch, Storage, Witness};

/// Each follows a store's failure during the one before.
const MAX_REPAIRS: usize = 32;

/// Durable segments that no tablet names yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loaded {
    pub id: LoadId,
    /// It changes or deletes rows that its transaction holds. Otherwise its keys must be new.
    pub replaces: bool,
    /// Never empty.
    pub(crate) run: Run,
    /// From before it was written, if the owner that has prepared it was already expecting it then.
    #[serde(skip)]
    pub witness: Option<Witness>,
}

impl Loaded {
    pub fn range(&self) -> KeyRange {
        let Run(all) = &self.run;
        KeyRange { start: all[0].first().clone(), end: all[all.len() - 1].range().end }
    }

    /// Its segments that reach into `range`.
    pub fn within(&self, range: &KeyRange) -> Option<Loaded> {
        let segments = self.run.segments_in(range);
        (!segments.is_empty()).then(|| Loaded {
            run: Run(segments.to_vec()),
            witness: self.witness.clone(),
            ..*self
        })
    }

    /// Those of its keys that are known without reading it.
    pub fn known_keys(&self) -> impl Iterator<Item = &Key> {
        self.run.0.iter().flat_map(|segment| segment.files.iter()).flat_map(|file| [&file.first, &file.last])
    }

    pub fn deletes_any(&self) -> bool {
        self.run.0.iter().flat_map(|segment| segment.files.iter()).any(|file| file.deletions > 0)
    }

    pub fn only_deletes(&self) -> bool {
        self.run.0.iter().all(|segment| segment.only_deletes())
    }

    pub fn stores(&self) -> impl Iterator<Item = NodeId> {
        self.run.0.iter().flat_map(|segment| segment.stores)
    }

    pub fn has_shard(&self, store: NodeId) -> impl Fn(&ShardRef) -> bool + use<> {
        let shards = BTreeSet::from_iter(self.run.0.iter().filter_map(|segment| segment.shard_on(store)));
        move |shard| shards.contains(shard)
    }

    /// One for each segment.
    pub fn stacks(&self) -> impl Iterator<Item = Stack> {
        self.run.0.iter().map(|segment| {
            let range = segment.range();
            Stack { sources: Source::all_in(segment, &range).collect(), range, recent: None }
        })
    }

    /// The rows of sorted, disjoint spans.
    pub async fn read(&self, storage: &Arc<Storage>, spans: Vec<Span>, limit: Limit) -> Result<Found> {
        let (Some(first), Some(last)) = (spans.first(), spans.last()) else { return Ok(Found::default()) };
        let all = KeyRange { start: first.start().clone(), end: last.to_range().end };
        let run = Run(self.run.segments_in(&all).to_vec());
        Ok(Fetch::of_run(storage.clone(), run, spans, limit).run().await?.into_found())
    }
}

pub(super) fn takes_shards(map: &ClusterMap, store: NodeId) -> bool {
    map.nodes.get(&store).is_some_and(|node| map.takes_shards(node))
}

pub(super) fn store_has_gone(store: NodeId) -> Error {
    error!(SERIALIZATION_FAILURE, "node {store} left or went down while the load wrote to it")
}

/// Writes a segment's shards again, if they are `lost`, or on stores that take none.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Mend {
    segment: Arc<Segment>,
    lost: Vec<usize>,
}

impl Mend {
    fn positions(&self, map: &ClusterMap) -> Vec<usize> {
        (0..SHARDS)
            .filter(|nth| self.lost.contains(nth) || !takes_shards(map, self.segment.stores[*nth]))
            .collect()
    }
}

impl Task for Mend {
    const METHOD: u16 = 0x323;
    type Output = Arc<Segment>;

    async fn run(self, storage: &Arc<Storage>) -> Result<Arc<Segment>> {
        let (positions, sent) = (self.positions(&storage.control.map()), storage.segments.begin_writing());
        if positions.is_empty() {
            return Ok(self.segment);
        }
        let repair = |aim| storage.segments.repair(&self.segment, &positions, aim, &sent);
        let mended = match repair(Aim::Durable).await {
            Err(error) if error.state == SqlState::DISK_FULL && self.segment.only_deletes() => {
                repair(Aim::Shrink).await
            }
            mended => mended,
        };
        mended.map(Arc::new)
    }
}

impl Load {
    /// The same rows, with every shard on a store that has just said that it has it. No tablet repairs them yet.
    pub async fn make_whole(&self, loaded: &Loaded) -> Result<Loaded> {
        let mut loaded = loaded.clone();
        for repairs in 0.. {
            let lost = self.lost_shards(&loaded).await?;
            self.hold_stores(&loaded.run.0);
            let mend = |segment: &Arc<Segment>| Mend {
                lost: (0..SHARDS).filter(|&nth| lost.contains(&segment.fingerprint(nth))).collect(),
                segment: segment.clone(),
            };
            let map = self.storage.control.map();
            let mut due = Vec::from_iter(loaded.run.0.iter().map(mend).enumerate());
            due.retain(|(_, mend)| !mend.positions(&map).is_empty());
            let Some((_, first)) = due.first() else { break };
            if repairs == MAX_REPAIRS {
                return Err(store_has_gone(first.segment.stores[first.positions(&map)[0]]));
            }
            let torn = &loaded;
            let assign = |(nth, mend): (usize, Mend)| async move {
                Ok((nth, self.persist_on(torn, || self.crew.assign(mend.clone())).await?))
            };
            let mends = Vec::from_iter(due.into_iter().map(assign));
            self.crew.each(mends).await?.into_iter().for_each(|(nth, mended)| loaded.run.0[nth] = mended);
            // The others may know of a store's return.
            let _ = self.storage.control.refresh().await;
        }
        Ok(loaded)
    }

    /// [`persist`] for work that reads `loaded`. It gives up once too many of those shards are gone.
    pub async fn persist_on<T, F: Future<Output = Result<T>>>(
        &self,
        loaded: &Loaded,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        persist(|| async {
            match attempt().await {
                Err(error) if ["53", "58"].contains(&error.state.class()) => {
                    self.lost_shards(loaded).await.and(Err(error))
                }
                outcome => outcome,
            }
        })
        .await
    }

    /// Those of silent stores too. Fails if so many are gone that no wait would help, since other loads wait for this one.
    async fn lost_shards(&self, loaded: &Loaded) -> Result<BTreeSet<Fingerprint>> {
        let (map, mut by_store) = (self.storage.control.map(), BTreeMap::<_, Vec<_>>::new());
        for segment in &loaded.run.0 {
            (0..SHARDS).for_each(|nth| {
                by_store.entry(segment.stores[nth]).or_default().push(segment.fingerprint(nth))
            });
        }
        by_store.retain(|&store, _| takes_shards(&map, store));
        let ask = |(store, shards): (NodeId, Vec<Fingerprint>)| async move {
            self.storage.segments.lost(store, shards.clone()).await.ok_or(shards)
        };
        let answers = join_all(by_store.into_iter().map(ask)).await;
        let gone = BTreeSet::from_iter(answers.iter().flatten().flatten());
        for segment in &loaded.run.0 {
            let missing = Vec::from_iter((0..SHARDS).filter(|&nth| gone.contains(&segment.fingerprint(nth))));
            if segment.count_needed(&missing) > PARITY {
                let stores = list(missing.into_iter().map(|nth| segment.stores[nth]));
                return Err(error!(SERIALIZATION_FAILURE, "nodes {stores} no longer have the load's rows"));
            }
        }
        Ok(answers.into_iter().flat_map(|(Ok(shards) | Err(shards))| shards).collect())
    }
}
