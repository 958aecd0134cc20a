//! When and how runs are merged.
//!
//! A merge takes the newest runs, and rewrites only the segments that overlap or are small. It goes back
//! as far as it can while what it must rewrite of the oldest run is within a small multiple of all the
//! newer ones. So each byte is rewritten a few times, and rows that arrive in key order hardly at all.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use lg_mux::Lane;
use lg_segment::{File, Projection, Segment};
use lg_types::{Key, KeyRange, Result};
use lg_value::Layout;

use crate::job::{Change, Output};
use crate::loss::Broken;
use crate::manifest::{Run, Source};
use crate::merge;
use crate::pieces::pieces;

/// The oldest run is rewritten once the newer ones hold a quarter as many rows, which bounds both the
/// dead rows on disk and the extra work of a scan.
const BASE_RATIO: u64 = 4;
/// The same in a tablet that nobody writes, for deletions, whose space users wait for, or once scans have paid for it.
const QUIET_RATIO: u64 = 32;
/// Scans have paid for a rewrite once they have read its rows this often, laying newer ones over them each time.
const SCANS_A_REWRITE: u64 = 8;
/// Among newer runs, and how many make a merge worthwhile.
const DELTA_RATIO: u64 = 2;
const LEAST_DELTAS: usize = 4;

const SMALL_TO_JOIN: usize = 16;

pub(crate) struct Compaction {
    layout: Arc<Layout>,
    replaced: Range<usize>,
    steps: Vec<Step>,
    is_quiet: bool,
    broken: Broken,
}

/// Segments that are neighbours in key order, each with the position of its run.
#[derive(Default)]
struct Step {
    segments: Vec<(usize, Arc<Segment>)>,
    rewrite: bool,
}

impl Compaction {
    pub fn pick(
        runs: &[Run],
        range: &KeyRange,
        layout: &Arc<Layout>,
        segment_bytes: u64,
        is_quiet: bool,
        rows_scanned: u64,
    ) -> Option<Compaction> {
        let count = |segment: &Segment, of: fn(&File) -> u32| -> u64 {
            segment.files.iter().filter(|file| file.overlaps(range)).map(|file| u64::from(of(file))).sum()
        };
        (0..runs.len()).find_map(|from| {
            let (ratio, least_runs) = if from == 0 { (BASE_RATIO, 2) } else { (DELTA_RATIO, LEAST_DELTAS) };
            let has_enough = runs.len() - from >= least_runs;
            if !has_enough && !is_quiet {
                return None;
            }
            let steps = steps(runs, from, range, segment_bytes, is_quiet);
            let rewritten = steps.iter().filter(|step| step.rewrite).flat_map(|step| &step.segments);
            let oldest = rewritten.filter(|(run, _)| *run == from);
            let cost: u64 = oldest.map(|(_, segment)| count(segment, |file| file.rows)).sum();
            let newer =
                |of| runs[from + 1..].iter().flat_map(|run| &run.0).map(|each| count(each, of)).sum::<u64>();
            let is_paid_for = rows_scanned >= SCANS_A_REWRITE * cost;
            let is_due = match runs.len() - from {
                // A lone run has only leftovers to rewrite, such as small segments.
                1 => from == 0 && steps.iter().any(|step| step.rewrite),
                _ if is_quiet && is_paid_for => cost <= QUIET_RATIO * newer(|file| file.rows),
                _ if is_quiet && from == 0 && cost <= QUIET_RATIO * newer(|file| file.deletions) => true,
                _ => has_enough && cost <= ratio * newer(|file| file.rows),
            };
            let (replaced, broken) = (from..runs.len(), Broken::new());
            is_due.then(|| Compaction { layout: layout.clone(), replaced, steps, is_quiet, broken })
        })
    }

    /// Rewrites the ends of one run that reach past `range` since a split. No such segment moves to even the disks.
    pub fn of_shared(
        runs: &[Run],
        range: &KeyRange,
        layout: &Arc<Layout>,
        segment_bytes: u64,
        is_quiet: bool,
    ) -> Option<Compaction> {
        let run = runs.iter().position(|run| !run.is_within(range))?;
        let steps = steps(&runs[..=run], run, range, segment_bytes, true);
        Some(Compaction {
            layout: layout.clone(),
            replaced: run..run + 1,
            steps,
            is_quiet,
            broken: Broken::new(),
        })
    }

    /// Rewrites whatever overlaps, reaches past `range` or is small, however little that gains.
    pub fn of_everything(
        runs: &[Run],
        range: &KeyRange,
        layout: &Arc<Layout>,
        segment_bytes: u64,
    ) -> Compaction {
        let steps = steps(runs, 0, range, segment_bytes, true);
        Compaction {
            layout: layout.clone(),
            replaced: 0..runs.len(),
            steps,
            is_quiet: true,
            broken: Broken::new(),
        }
    }

    /// Of the segments that it rewrites.
    pub fn bytes(&self) -> u64 {
        let rewritten = self.steps.iter().filter(|step| step.rewrite).flat_map(|step| &step.segments);
        rewritten.map(|(_, segment)| segment.stored_bytes()).sum()
    }

    /// Also rewrites these segments, and goes on without whatever it cannot read of their missing shards.
    pub fn without(mut self, broken: Broken) -> Compaction {
        for step in &mut self.steps {
            step.rewrite |= step.segments.iter().any(|(_, segment)| broken.contains_key(&segment.id));
        }
        Compaction { broken, ..self }
    }

    pub fn gives_up_rows(&self) -> bool {
        !self.broken.is_empty()
    }

    pub async fn run(self, tablet: &KeyRange, out: &mut Output<'_>) -> Result<Change> {
        let (storage, layout) = (out.storage, &*self.layout);
        (out.is_busy, out.lane) = (!self.is_quiet, Lane::Background);
        let columns: Vec<usize> = (0..layout.columns.len()).collect();
        let wanted = Projection { layout, columns: &columns, keys: true, bounds: &[] };
        let is_missing = |source: &Source| {
            self.broken.get(&source.segment.id).is_some_and(|missing| missing.contains(&source.position))
        };
        for Step { mut segments, rewrite } in self.steps {
            if !rewrite {
                for (_, segment) in segments {
                    out.keep(segment).await?;
                }
                continue;
            }
            segments.sort_by_key(|(run, _)| *run);
            let sources: Vec<_> =
                segments.iter().flat_map(|(_, segment)| Source::all_in(segment, tablet)).collect();
            // Each piece lies wholly inside a missing file's keys, or wholly outside.
            let missing = sources.iter().filter(|source| is_missing(source)).map(Source::file);
            let edges = missing.flat_map(|file| [file.first.clone(), file.last.next()]);
            let edges: BTreeSet<Key> =
                edges.filter(|key| tablet.start < *key && tablet.contains(key)).collect();
            let stretches = tablet.cut(&Vec::from_iter(edges));
            for piece in stretches.iter().flat_map(|range| pieces(&sources, range, storage.file_bytes())) {
                let scan = async |source: &Source| {
                    let Source { segment, position } = source;
                    match storage
                        .segments
                        .scan(segment, *position, &piece.range, wanted, Lane::Background)
                        .await
                    {
                        Err(_) if is_missing(source) => Ok(None),
                        scanned => scanned.map(Some),
                    }
                };
                let layers = futures::future::try_join_all(piece.sources.iter().map(scan)).await?;
                // What lies beneath a lost file goes with it, as that may have changed or deleted any of those rows.
                let mut layers: Vec<_> = layers.into_iter().rev().map_while(|layer| layer).collect();
                layers.reverse();
                for batch in merge::ordered(&layers, self.replaced.start > 0) {
                    out.push(layout, &batch?).await?;
                }
            }
        }
        Ok(Change::Compacted { replaced: self.replaced, run: out.finish().await? })
    }
}

/// How to merge `runs[from..]`, in key order.
fn steps(runs: &[Run], from: usize, range: &KeyRange, segment_bytes: u64, is_quiet: bool) -> Vec<Step> {
    let numbered = runs.iter().enumerate().skip(from);
    let mut segments: Vec<_> =
        numbered.flat_map(|(number, run)| run.0.iter().map(move |each| (number, each))).collect();
    segments.sort_by_key(|(_, segment)| segment.first());

    let has_waste = |segment: &Segment| {
        let is_wasted =
            |file: &lg_segment::File| from == 0 && file.deletions > 0 || is_quiet && !file.is_within(range);
        segment.files.iter().any(is_wasted)
    };
    let mut stretches = Vec::<(Step, u64)>::new();
    let (mut reach, mut last_can_join) = (None, false);
    for (nth, &(run, segment)) in segments.iter().enumerate() {
        let next = segments.get(nth + 1).map(|(_, next)| next.first());
        let overlaps = reach >= Some(segment.first()) || next.is_some_and(|next| next <= segment.last());
        reach = reach.max(Some(segment.last()));
        let must_rewrite = overlaps || has_waste(segment);
        let bytes: u64 = segment.files.iter().map(|file| u64::from(file.bytes)).sum();
        let can_join = must_rewrite || bytes < segment_bytes / 8;
        if !(can_join && last_can_join) {
            stretches.push(Default::default());
        }
        last_can_join = can_join;
        let (step, total) = stretches.last_mut().expect("the first segment starts one");
        step.segments.push((run, segment.clone()));
        *total += bytes;
        // Small segments wait for company, so that each is joined to others about once.
        let enough = if is_quiet { 2 } else { SMALL_TO_JOIN };
        step.rewrite |=
            must_rewrite || step.segments.len() >= enough || can_join && *total >= segment_bytes / 2;
    }
    stretches.into_iter().map(|(step, _)| step).collect()
}
