//! The second half of the sort: runs are cut into pieces by key, and each piece is merged by some node.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use lg_segment::Segment;
use lg_types::{Error, Key, KeyRange, Result};
use serde::{Deserialize, Serialize};

use super::sort::{SAMPLES_A_PIECE, SortedRun};
use super::stack::Stack;
use super::{Load, Phase, RowNumber, Sorted, Target, Task, persist};
use crate::manifest::Run;
use crate::{Storage, merge};

/// With more runs, a piece would take only a block or two from each.
const MOST_RUNS: usize = 256;
const ROWS_A_STEP: usize = 8192;

#[derive(Serialize, Deserialize)]
pub(super) struct Merge {
    stack: Stack,
    target: Target,
    /// Otherwise no key may come twice.
    last_wins: bool,
}

impl Task for Merge {
    const METHOD: u16 = 0x320;
    type Output = Sorted<Vec<Arc<Segment>>>;

    async fn run(self, storage: &Arc<Storage>) -> Result<Self::Output> {
        self.stack.merge(storage, &self.target, self.last_wins).await
    }
}

impl Stack {
    pub(super) async fn merge(
        &self,
        storage: &Storage,
        target: &Target,
        last_wins: bool,
    ) -> Result<Sorted<Vec<Arc<Segment>>>> {
        let layout = &*target.layout;
        let columns = Vec::from_iter(0..layout.columns.len());
        let layers = self.read(storage, layout, &columns).await?;
        let picks = match merge::all_in_order(&layers, last_wins) {
            Ok(picks) => picks,
            Err(again) => {
                let again = merge::gather(&layers, vec![again])?;
                return lg_columns::to_rows(layout, &again.columns)?
                    .pop()
                    .map(|row| Err((again.keys.value(0).into(), row, RowNumber::NONE)))
                    .ok_or_else(|| Error::internal("a row has no columns"));
            }
        };
        let mut out = target.output(storage, self.sources.iter().all(|source| source.segment.only_deletes()));
        for step in picks.chunks(ROWS_A_STEP) {
            out.push(layout, &merge::gather(&layers, step.to_vec())?).await?;
            tokio::task::yield_now().await;
        }
        Ok(Ok(out.finish().await?.0))
    }
}

impl Load {
    /// One run, in which no segment is shared by two of today's tablets.
    pub(super) async fn combine(&self, mut runs: Vec<SortedRun>, last_wins: bool) -> Result<Run> {
        if !last_wins {
            runs = chain(runs);
        }
        while runs.len() > MOST_RUNS {
            // Only as many as it takes to leave one merge for the rest.
            let groups = (runs.len() - MOST_RUNS).div_ceil(MOST_RUNS - 1);
            let early = runs.split_off(MOST_RUNS.saturating_sub(groups));
            runs.extend(
                try_join_all(early.chunks(MOST_RUNS).map(|group| self.merge(group, Vec::new(), last_wins)))
                    .await?,
            );
            self.enter(Phase::Merging);
        }
        let (map, all) = (self.storage.control.map(), KeyRange::default());
        let edges = Vec::from_iter(map.tablets_in(self.table, &all).map(|tablet| tablet.range.start.clone()));
        Ok(self.merge(&runs, edges, last_wins).await?.run)
    }

    /// Rewrites the segments that overlap another, or one of the sorted `edges`.
    async fn merge(&self, runs: &[SortedRun], edges: Vec<Key>, last_wins: bool) -> Result<SortedRun> {
        let mut samples = Vec::from_iter(runs.iter().flat_map(|sorted| &sorted.samples).cloned());
        samples.sort();
        let (mut run, mut pieces) = (Run::default(), Vec::new());
        for stretch in stretches(runs) {
            let (within, edges) = (&stretch, inside(&edges, &stretch));
            let mut segments = runs.iter().flat_map(|sorted| sorted.run.segments_in(within));
            match (segments.next(), segments.next(), edges) {
                (Some(only), None, []) => run.0.push(only.clone()),
                _ => pieces.extend(stretch.cut(edges).iter().flat_map(|part| cut_evenly(part, &samples))),
            }
        }
        self.advance(run.rows());
        let merge = |range: KeyRange| async move {
            let sources = Vec::from_iter(runs.iter().flat_map(|sorted| sorted.run.sources_in(&range)));
            let stack = Stack { range, sources, recent: None };
            let merged = persist(|| async {
                self.crew.assign(Merge { stack: stack.clone(), target: self.target()?, last_wins }).await
            });
            let merged = Run(merged.await?.map_err(|(key, row, number)| self.clash(key, &row, number))?);
            self.wrote(&merged)?;
            self.advance(merged.rows());
            Ok(merged.0)
        };
        let merges = Vec::from_iter(pieces.into_iter().map(merge));
        run.0.extend(self.crew.each(merges).await?.concat());
        run.0.sort_by(|a, b| a.first().cmp(b.first()));
        Ok(SortedRun { run, samples, numbers: Vec::new() })
    }
}

/// Joins runs that follow each other, as those of sorted rows do.
fn chain(mut runs: Vec<SortedRun>) -> Vec<SortedRun> {
    runs.retain(|sorted| !sorted.run.0.is_empty());
    runs.sort_by(|a, b| a.run.0[0].first().cmp(b.run.0[0].first()));
    runs.dedup_by(|next, kept| {
        let follows = kept.run.0.last().is_some_and(|last| last.last() < next.run.0[0].first());
        if follows {
            kept.run.0.append(&mut next.run.0);
            kept.samples.append(&mut next.samples);
        }
        follows
    });
    runs
}

/// The least ranges that have whole segments, and do not overlap.
fn stretches(runs: &[SortedRun]) -> Vec<KeyRange> {
    let mut ranges =
        Vec::from_iter(runs.iter().flat_map(|sorted| &sorted.run.0).map(|segment| segment.range()));
    ranges.sort_by(|a, b| a.start.cmp(&b.start));
    ranges.dedup_by(|next, kept| {
        let overlaps = kept.overlaps(next);
        if overlaps {
            kept.end = kept.end.take().max(next.end.take());
        }
        overlaps
    });
    ranges
}

/// Those of the sorted `keys` at which `range` can be cut.
fn inside<'a>(keys: &'a [Key], range: &KeyRange) -> &'a [Key] {
    let keys = &keys[keys.partition_point(|key| *key <= range.start)..];
    &keys[..keys.partition_point(|key| range.ends_after(key))]
}

fn cut_evenly(range: &KeyRange, samples: &[Key]) -> Vec<KeyRange> {
    let samples = inside(samples, range);
    let pieces = samples.len().div_ceil(SAMPLES_A_PIECE);
    let cuts = BTreeSet::from_iter((1..pieces).map(|nth| samples[nth * samples.len() / pieces].clone()));
    range.cut(&Vec::from_iter(cuts))
}
