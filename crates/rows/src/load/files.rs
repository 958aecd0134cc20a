//! A tablet's snapshot as whole files, and a load of such files. Neither decodes more than a few of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lg_mux::Lane;
use lg_segment::{Aim, Builder, Encoded, File, Layer, Segment};
use lg_types::{Error, KeyRange, NodeId, Result};
use lg_value::Layout;
use serde::{Deserialize, Serialize};

use super::{Load, Loaded, Stack, Target};
use crate::manifest::{Run, Source};
use crate::memtable::Recent;
use crate::{ScanPart, Storage};

/// One tablet's rows at a snapshot.
pub struct Layers {
    /// Since a split, its files may have outdated rows outside this.
    pub range: KeyRange,
    /// With the positions of the files that reach into the range. Of two that have the same key, the older comes first.
    pub segments: Vec<(Arc<Segment>, Vec<usize>)>,
    pub unflushed: Option<Unflushed>,
}

/// The rows that go above all segments.
#[derive(Serialize, Deserialize)]
pub struct Unflushed {
    pub owner: NodeId,
    parts: Vec<Recent>,
}

impl Layers {
    /// From the plan of one tablet.
    pub fn of(plan: Vec<ScanPart>) -> Option<Layers> {
        let stacks = Vec::from_iter(plan.into_iter().map(ScanPart::into_stack));
        let range =
            KeyRange { start: stacks.first()?.range.start.clone(), end: stacks.last()?.range.end.clone() };
        let with_positions = |segment: Arc<Segment>| {
            let positions = Source::all_in(&segment, &range).map(|source| source.position).collect();
            (segment, positions)
        };
        let segments = oldest_first(&stacks).into_iter().map(with_positions).collect();
        let (owners, parts): (Vec<_>, _) = stacks.into_iter().filter_map(|stack| stack.recent).unzip();
        Some(Layers { range, segments, unflushed: owners.first().map(|&owner| Unflushed { owner, parts }) })
    }
}

/// Each segment once, in an order that agrees with every stack's.
fn oldest_first(stacks: &[Stack]) -> Vec<Arc<Segment>> {
    let all = stacks.iter().flat_map(|stack| &stack.sources).map(|source| &source.segment);
    let mut ranked = BTreeMap::from_iter(all.map(|segment| (segment.id, (0, segment))));
    let mut is_settled = false;
    while !std::mem::replace(&mut is_settled, true) {
        for pair in stacks.iter().flat_map(|stack| stack.sources.array_windows()) {
            let [before, after] = pair.each_ref().map(|source| source.segment.id);
            let least = ranked[&before].0 + usize::from(before != after);
            if let Some((rank, _)) = ranked.get_mut(&after).filter(|(rank, _)| *rank < least) {
                (*rank, is_settled) = (least, false);
            }
        }
    }
    let mut ranked = Vec::from_iter(ranked.into_values());
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, segment)| segment.clone()).collect()
}

impl Storage {
    /// One data file, checked. Call it in a [`Task`](super::Task).
    pub async fn read_body(&self, segment: &Segment, position: usize) -> Result<Bytes> {
        self.segments.read_body(segment, position).await
    }
}

impl Unflushed {
    /// As a flush would write them. It blocks and computes, so call it in a [`Task`](super::Task).
    pub async fn encode(&self, storage: &Storage, layout: &Layout) -> Result<Vec<Encoded>> {
        let (columns, mut done) = (Vec::from_iter(0..layout.columns.len()), Vec::new());
        let (start, mut builder) = (|| Builder::new(layout, storage.config.segment_bytes, false), None);
        for part in &self.parts {
            let entries = storage.recent(self.owner, part).await?;
            for batch in Layer::of_entries(layout, &columns, entries.into()).batches() {
                let (batch, mut pushed) = (batch?, 0);
                while pushed < batch.len() {
                    pushed = builder.get_or_insert_with(start).push(&batch, pushed);
                    done.extend(builder.take_if(|own| own.is_full()).map(Builder::finish));
                }
            }
        }
        Ok(done.into_iter().chain(builder.map(Builder::finish)).collect())
    }
}

impl Target {
    /// Stores the rows in `range` of one segment's files, which are given with their bodies.
    pub async fn write_files(
        &self,
        storage: &Arc<Storage>,
        files: Vec<(File, Bytes)>,
        range: KeyRange,
    ) -> Result<Vec<Arc<Segment>>> {
        let (id, encoded, sent) = (self.ids().take(1)?, Encoded::of_files(files)?, self.sent(storage));
        let whole = storage.segments.write(self.table, id, &encoded, Aim::Durable, sent, Lane::Background);
        let whole = Arc::new(whole.await?);
        if whole.files.iter().all(|file| file.is_within(&range)) {
            return Ok(vec![whole]);
        }
        let stack = Stack { sources: Source::all_in(&whole, &range).collect(), range, recent: None };
        let clipped = stack.merge(storage, self, false).await?;
        clipped.map_err(|_| Error::internal("a segment has a key twice"))
    }
}

impl Load {
    /// Few runs, oldest first, in which each segment hides the rows of those that were given before it.
    pub fn pile_up(&self, segments: impl IntoIterator<Item = Arc<Segment>>) -> Vec<Loaded> {
        let mut runs = Vec::<Run>::new();
        for segment in segments {
            let beneath = runs.iter().rposition(|run| !run.segments_in(&segment.range()).is_empty());
            let level = beneath.map_or(0, |level| level + 1);
            runs.resize_with(runs.len().max(level + 1), Run::default);
            let Run(run) = &mut runs[level];
            run.insert(run.partition_point(|other| other.first() < segment.first()), segment);
        }
        runs.into_iter().map(|run| Loaded { id: self.id, replaces: true, run, witness: None }).collect()
    }
}
