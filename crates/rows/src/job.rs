//! Background work: a tablet hands out a [`Job`], and installs the [`Edit`] that comes of it.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lg_mux::Lane;
use lg_segment::{
    Aim, Batch, Builder, Destinations, Encoded, Entry, Filter, Fingerprint, Layer, Segment, SegmentId,
};
use lg_types::cluster::ClusterMap;
use lg_types::{Error, Key, KeyRange, NodeId, Result, Span, TableId, Timestamp};
use lg_value::{Layout, Row};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::compaction::Compaction;
use crate::history::{Piece, Tidied, Tidying};
use crate::ids::Ids;
use crate::manifest::Run;
use crate::memtable::{self, Memtable};
use crate::redundancy::{Audit, Findings, Repair};
use crate::rows::State;
use crate::spread::Spreading;
use crate::tally::Search;
use crate::{Rows, Stamps, Storage};

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// A tablet runs one job of upkeep at a time. So it leaves the line after this long, to see if another is more urgent.
const TURN_PATIENCE: Duration = Duration::from_secs(2);

/// A busy tablet may soon split again, so it keeps shared segments this many times as long as a quiet one.
const SHARING_LASTS: u32 = 6;

/// When a tablet caches its files unasked, counted from its last write. A smaller one is soon cached by its lookups.
const WARM_UP: Range<Duration> = Duration::from_millis(900)..Duration::from_secs(60);
const WARM_UP_BYTES: u64 = 8 << 20;

/// How much of a flush is turned into columns at a time, which keeps it in the processor's cache.
const FLUSH_STEP_BYTES: usize = 1 << 20;

const IDS_A_JOB: u64 = 1 << 32;

/// How many frozen snapshots one job writes at a time.
const FROZEN_AT_ONCE: usize = 16;

/// A flush, compaction, audit or repair. It moves its own computing off the core thread.
/// Dropping it, or its [`Edit`], is safe: the work is offered again later.
pub struct Job {
    storage: Arc<Storage>,
    table: TableId,
    range: KeyRange,
    pub(crate) claim: Arc<Claim>,
    work: Work,
    aim: Aim,
}

pub(crate) enum Work {
    Flush(Flush),
    /// Each snapshot may go on top of an earlier one in the list.
    Freeze(Vec<(Flush, Option<usize>)>),
    Compact(Compaction),
    Audit(Audit),
    Repair(Repair),
    Spread(Spreading),
    Tidy(Tidying),
    /// Drops all rows.
    Empty,
}

pub(crate) struct Flush {
    layout: Arc<Layout>,
    memtables: Vec<Arc<Memtable>>,
    until: Timestamp,
    unflushed: u64,
    /// What it goes on top of.
    runs: Arc<Vec<Run>>,
    /// Some of those are lost for good, which must not keep it from writing the changes.
    has_loss: bool,
}

pub(crate) struct Flushed {
    runs: Vec<Run>,
    changes: Vec<Piece>,
    unflushed: u64,
    stamps: Stamps,
}

/// What a [`Job`] did.
pub struct Edit {
    claim: Arc<Claim>,
    /// From before any shard was written.
    map: Arc<ClusterMap>,
    filters: Vec<(Fingerprint, Filter)>,
    /// The stores of the segments that it wrote for the history.
    change_stores: Vec<NodeId>,
    change: Change,
}

pub(crate) enum Change {
    Flushed(Flushed),
    Frozen(Vec<(Timestamp, Flushed)>),
    Compacted {
        replaced: Range<usize>,
        run: Run,
    },
    Audited(Findings),
    Repaired(Vec<(Segment, Vec<usize>)>),
    Tidied(Tidied),
    Emptied,
    /// Its turn did not come.
    Nothing,
}

/// The segments that a job may write. They count as in use for as long as the job or its edit lives.
pub(crate) struct Claim {
    segments: Vec<RangeInclusive<u64>>,
    sent: Arc<Destinations>,
}

impl Claim {
    pub fn covers(&self, segment: SegmentId) -> bool {
        self.segments.iter().any(|ids| ids.contains(&segment.0))
    }
}

impl Rows {
    /// A job that writes out everything put so far. `None` if there is nothing, or a flush is under way.
    pub fn flush(&mut self) -> Option<Job> {
        let flush = self.start_flush()?;
        let job = self.job(Work::Flush(flush));
        self.flushing = Arc::downgrade(&job.claim);
        Some(job)
    }

    pub(crate) fn start_flush(&mut self) -> Option<Flush> {
        let layout = self.layout.clone()?;
        if self.is_flushed() || self.flushing.strong_count() > 0 {
            return None;
        }
        if self.memtables.back()?.writes > 0 {
            self.start_memtable();
        }
        let (mut memtables, unflushed) =
            (self.memtables_after(self.current()), self.memtables.back()?.number);
        memtables.pop();
        let runs = self.current().manifest.runs.clone();
        let has_loss = self.keeps_changes() && self.has_final_loss();
        Some(Flush { layout, memtables, until: self.until, unflushed, runs, has_loss })
    }

    /// The next audit, repair or compaction, if one is due.
    /// Call it about once a second and after each install.
    pub fn maintain(&mut self, map: &ClusterMap) -> Option<Job> {
        let now = Instant::now();
        let quiet_for = now - *self.quiet_since.get_or_insert(now);
        let is_quiet = quiet_for >= self.storage.config.tidy_after;
        self.warm_up(quiet_for);
        if self.maintaining.strong_count() > 0 || now < self.maintain_at {
            return None;
        }
        let (manifest, shortfall) = (self.manifest(), self.shortfall(map));
        self.update_account(map);
        let work = self.redundancy.next(&self.storage, &shortfall, map, now).or_else(|| {
            if self.is_retired && self.keeps_changes() && self.is_flushed() && !manifest.runs.is_empty() {
                return Some(Work::Empty);
            } else if !std::mem::take(&mut self.is_tidying)
                && let Some(tidying) = self.next_tidying()
            {
                self.is_tidying = true;
                return Some(Work::Tidy(tidying));
            }
            // Spreading and compaction take turns, since either can go on for hours.
            let compaction = self.next_compaction(is_quiet);
            let is_due = compaction.is_none() || !self.redundancy.has_spread;
            let spread = is_due.then(|| self.next_spreading(map, now, is_quiet)).flatten();
            self.redundancy.has_spread = spread.is_some();
            spread.map(Work::Spread).or(compaction.map(Work::Compact))
        })?;
        let work = match work {
            // It may have found no room. A compaction can make some, so those two then take turns as well.
            Work::Repair(_)
                if self.redundancy.has_failed_repair
                    && let Some(compaction) = self.next_compaction(is_quiet) =>
            {
                Work::Compact(compaction)
            }
            work => work,
        };
        if !matches!(work, Work::Audit(_)) {
            // Until its edit says otherwise.
            self.redundancy.has_failed_repair = matches!(work, Work::Repair(_));
        }
        let job = self.job(work);
        (self.maintaining, self.maintain_at) = (Arc::downgrade(&job.claim), now + RETRY_AFTER);
        Some(job)
    }

    /// Rows that were just loaded are likely to be read next, and under that load their files would take a minute to copy.
    fn warm_up(&self, quiet_for: Duration) {
        let is_fresh = || self.storage.host.clock.now() < self.current().manifest.newest.plus(WARM_UP.end);
        if quiet_for >= WARM_UP.start && self.bytes() >= WARM_UP_BYTES && is_fresh() {
            self.sources().all(|file| self.storage.segments.prefetch(&file.segment, file.position));
        }
    }

    fn next_compaction(&self, is_quiet: bool) -> Option<Compaction> {
        let (manifest, layout) = (&self.current().manifest, self.layout.as_ref()?);
        let segment_bytes = self.storage.config.segment_bytes as u64;
        if self.sheds && !manifest.is_within(&self.range) {
            return Some(Compaction::of_everything(&manifest.runs, &self.range, layout, segment_bytes));
        } else if self.awaits_more_loads() {
            return None;
        }
        let has_lasted =
            is_quiet || self.opened_at.elapsed() >= SHARING_LASTS * self.storage.config.tidy_after;
        let search = Some(Search { is_quiet, has_lasted, rows_scanned: self.rows_scanned });
        if self.tally().searched == search {
            return None;
        }
        let (runs, range) = (&manifest.runs, &self.range);
        let found = Compaction::pick(runs, range, layout, segment_bytes, is_quiet, self.rows_scanned)
            .or_else(|| {
                has_lasted.then(|| Compaction::of_shared(runs, range, layout, segment_bytes, is_quiet))?
            });
        self.tally().searched = search.filter(|_| found.is_none());
        found
    }

    pub(crate) fn job(&self, work: Work) -> Job {
        let segments = match &work {
            Work::Repair(repair) => repair.segments().map(|id| id.0..=id.0).collect(),
            Work::Spread(spreading) => spreading.segments().map(|id| id.0..=id.0).collect(),
            _ => {
                let first = self.storage.host.random() >> 2;
                vec![first..=first + (IDS_A_JOB - 1)]
            }
        };
        Job {
            storage: self.storage.clone(),
            table: self.table,
            range: self.range.clone(),
            claim: Arc::new(Claim { segments, sent: self.storage.segments.begin_writing() }),
            // A compaction adds no rows, and nothing else frees the space of those that were deleted.
            aim: if matches!(work, Work::Compact(_)) { Aim::Shrink } else { Aim::Durable },
            work,
        }
    }

    /// Returns whether the manifest changed. If so, checkpoint it and then call [`Rows::manifest_saved`].
    /// An edit from another `Rows`, such as the one this was split from, is ignored.
    pub fn install(&mut self, Edit { claim, map, filters, change_stores, change }: Edit) -> bool {
        if self.maintaining.as_ptr() == Arc::as_ptr(&claim) {
            self.maintain_at = Instant::now();
        } else if self.flushing.as_ptr() != Arc::as_ptr(&claim) {
            return false;
        }
        let mut next: State = self.current().clone();
        let runs = Arc::make_mut(&mut next.manifest.runs);
        self.redundancy.wrote(change_stores.into_iter(), &map);
        match change {
            Change::Flushed(Flushed { runs: added, changes, unflushed, stamps }) => {
                let segments = added.iter().flat_map(|run| &run.0);
                self.redundancy.wrote(segments.flat_map(|segment| segment.stores), &map);
                runs.extend(added);
                if let Some(history) = next.manifest.history_mut() {
                    history.add(changes);
                }
                next.unflushed = unflushed;
                self.stamp(&mut next.manifest, &stamps);
            }
            Change::Frozen(_) => return false,
            // Flushes only add runs at the end, so the positions still hold.
            Change::Compacted { replaced, run } => {
                self.redundancy.wrote(run.0.iter().flat_map(|segment| segment.stores), &map);
                if replaced.start == 0 && replaced.len() > 1 {
                    self.rows_scanned = 0;
                }
                runs.splice(replaced, [run]);
            }
            Change::Tidied(tidied) => {
                let Some(history) = next.manifest.history_mut() else { return false };
                history.install(tidied);
            }
            Change::Emptied => {
                runs.clear();
                // No snapshot may take the table for empty.
                next.manifest.newest = self.storage.host.clock.now();
            }
            Change::Audited(findings) => {
                self.redundancy.audited(findings);
                return false;
            }
            Change::Nothing => {
                self.redundancy.has_failed_repair = false;
                return false;
            }
            Change::Repaired(repaired) if repaired.is_empty() => return false,
            Change::Repaired(repaired) => {
                for (segment, positions) in repaired {
                    self.relocate(segment, &positions, &map);
                }
                if self.redundancy.has_failed_repair {
                    self.maintain_at += RETRY_AFTER;
                }
                return true;
            }
        }
        Arc::make_mut(&mut next.manifest.runs).retain(|run| !run.0.is_empty());
        filters.into_iter().for_each(|(shard, filter)| self.storage.filters.insert(shard, filter));
        self.advance(next);
        true
    }

    pub(crate) fn advance(&mut self, mut next: State) {
        next.manifest.revision += 1;
        let last = self.states.len() - 1;
        self.states[last].replaced_at = self.storage.host.clock.now().max(next.manifest.newest);
        self.states.push_back(next);
    }
}

impl Edit {
    /// What a job from [`Rows::flush_frozen`] did for each snapshot.
    pub fn per_snapshot(self) -> Vec<(Timestamp, Edit)> {
        let Edit { claim, map, mut filters, change: Change::Frozen(all), .. } = self else {
            return Vec::new();
        };
        let edit = |(at, flushed)| {
            let (filters, change) = (std::mem::take(&mut filters), Change::Flushed(flushed));
            (at, Edit { claim: claim.clone(), map: map.clone(), filters, change_stores: Vec::new(), change })
        };
        all.into_iter().map(edit).collect()
    }
}

impl Flush {
    /// Leaves out the versions that the earlier snapshot `after` sees.
    async fn write(
        &self,
        range: &KeyRange,
        after: Option<Timestamp>,
        out: &mut Output<'_>,
    ) -> Result<Flushed> {
        let versions = memtable::visible_after(&self.memtables, range, after, self.until);
        let stamps = Stamps::of(versions.iter().map(|(key, at, _)| (Span::Key(key.clone()).to_range(), *at)))
            .blurred();
        // In the first run, a deletion has nothing to hide.
        let is_first = self.runs.is_empty() && after.is_none();
        let size =
            |(key, _, row): &(Key, _, Option<Row>)| key.len() + row.as_ref().map_or(0, |row| row.0.len());
        out.size_for_flush(versions.iter().map(size).sum());
        let entries = versions.into_iter().map(|(key, _, row)| (key, row));
        out.push_entries(&self.layout, entries.filter(|(_, row)| row.is_some() || !is_first).collect())
            .await?;
        Ok(Flushed {
            runs: vec![out.finish().await?],
            changes: Vec::new(),
            unflushed: self.unflushed,
            stamps,
        })
    }
}

/// Writes one run for each snapshot, and gives it those of its base too.
async fn write_frozen(
    all: &[(Flush, Option<usize>)],
    range: &KeyRange,
    out: &mut Output<'_>,
) -> Result<Change> {
    let whole = &*out;
    let write = |nth: usize| async move {
        let (flush, base) = &all[nth];
        let mut out = Output::new(whole.storage, whole.table, whole.sent, whole.ids);
        let flushed = flush.write(range, base.map(|base| all[base].0.until), &mut out).await?;
        Ok::<_, Error>((flushed, out.filters))
    };
    let written: Vec<_> =
        stream::iter(0..all.len()).map(write).buffered(FROZEN_AT_ONCE).try_collect().await?;
    let mut frozen: Vec<(Timestamp, Flushed)> = Vec::new();
    for ((flush, base), (mut flushed, filters)) in all.iter().zip(written) {
        if let Some((_, base)) = base.map(|base| &frozen[base]) {
            flushed.runs.splice(..0, base.runs.iter().cloned());
            flushed.stamps = flushed.stamps.with(&base.stamps);
        }
        out.filters.extend(filters);
        frozen.push((flush.until, flushed));
    }
    Ok(Change::Frozen(frozen))
}

impl Job {
    /// Lets a flush use part of the disks' reserve. The tablet must then take no rows until there is room again.
    pub fn shrinking(self) -> Job {
        Job { aim: Aim::Shrink, ..self }
    }

    pub async fn run(self) -> Result<Edit> {
        let storage = self.storage.clone();
        let task = match self.work {
            // These only send requests, and need not start the upkeep threads.
            Work::Audit(_) | Work::Repair(_) | Work::Spread(_) => storage.core.spawn(self.work()),
            _ => storage.host.spawn_upkeep(self.work()),
        };
        AbortOnDropHandle::new(task).await.map_err(Error::internal)?
    }

    async fn work(self) -> Result<Edit> {
        let Job { storage, table, range, claim, work, aim } = self;
        let map = storage.control.map();
        let ids = Ids::new(*claim.segments[0].start(), IDS_A_JOB);
        let mut out = Output::new(&storage, table, &claim.sent, &ids);
        out.aim = aim;
        let change = match work {
            Work::Flush(flush) => {
                let _turn = storage.flushes.acquire().await;
                let runs = Some(&flush.runs).filter(|_| !flush.has_loss);
                let changes = storage.flush_changes(&flush.memtables, runs, &range, &mut out).await?;
                Change::Flushed(Flushed { changes, ..flush.write(&range, None, &mut out).await? })
            }
            Work::Freeze(all) => {
                let _turn = storage.flushes.acquire().await;
                write_frozen(&all, &range, &mut out).await?
            }
            Work::Compact(compaction) => {
                let _backlog = storage.host.meters.bytes_to_compact.raise(compaction.bytes());
                let patience = if compaction.gives_up_rows() { Duration::MAX } else { TURN_PATIENCE };
                match timeout(patience, storage.compactions.acquire()).await {
                    Ok(_turn) => {
                        compaction.run(&range, &mut out).await.inspect_err(|_| out.release(&claim))?
                    }
                    Err(_) => Change::Nothing,
                }
            }
            Work::Audit(audit) => Change::Audited(audit.run(&storage).await),
            Work::Repair(repair) => match timeout(TURN_PATIENCE, repair.turn(&storage)).await {
                Ok(_turn) => Change::Repaired(repair.run(&storage, &claim.sent).await?),
                Err(_) => Change::Nothing,
            },
            Work::Spread(spreading) => Change::Repaired(spreading.run(&storage, &claim.sent).await?),
            Work::Tidy(tidying) => Change::Tidied(tidying.run(&storage, &range, &mut out).await?),
            Work::Empty => Change::Emptied,
        };
        let (filters, change_stores) = (out.filters, out.change_stores);
        Ok(Edit { claim, map, filters, change_stores, change })
    }
}

/// Writes sorted rows as a run of segments.
pub(crate) struct Output<'a> {
    pub storage: &'a Storage,
    /// More rows may come to fill the gaps between keys.
    pub is_busy: bool,
    /// Writers wait for loads and flushes, so by default their segments go before queries.
    pub lane: Lane,
    pub aim: Aim,
    pub segment_bytes: usize,
    table: TableId,
    sent: &'a Destinations,
    ids: &'a Ids,
    builder: Option<Builder>,
    segments: Vec<Arc<Segment>>,
    filters: Vec<(Fingerprint, Filter)>,
    pub change_stores: Vec<NodeId>,
}

impl<'a> Output<'a> {
    pub fn new(storage: &'a Storage, table: TableId, sent: &'a Destinations, ids: &'a Ids) -> Output<'a> {
        let (builder, segments, filters, change_stores) = Default::default();
        Output {
            storage,
            is_busy: true,
            lane: Lane::Commit,
            aim: Aim::Durable,
            segment_bytes: storage.config.segment_bytes,
            table,
            sent,
            ids,
            builder,
            segments,
            filters,
            change_stores,
        }
    }

    /// Call before writing so many `bytes` of memtables.
    pub fn size_for_flush(&mut self, bytes: usize) {
        let config = &self.storage.config;
        self.segment_bytes = config.segment_bytes.max(bytes / config.flush_segments);
    }

    pub async fn push_entries(&mut self, layout: &Layout, entries: Vec<Entry>) -> Result<()> {
        let columns: Vec<usize> = (0..layout.columns.len()).collect();
        let mut rest = &entries[..];
        while !rest.is_empty() {
            let mut bytes = 0;
            let fits = |(key, row): &&Entry| {
                let before = bytes;
                bytes += key.len() + row.as_ref().map_or(0, |row| row.0.len());
                before < FLUSH_STEP_BYTES
            };
            let step;
            (step, rest) = rest.split_at(rest.iter().take_while(fits).count());
            for batch in Layer::of_entries(layout, &columns, step.into()).batches() {
                self.push(layout, &batch?).await?;
            }
        }
        Ok(())
    }

    pub async fn push(&mut self, layout: &Layout, batch: &Batch) -> Result<()> {
        let mut pushed = 0;
        while pushed < batch.len() {
            let builder = self.builder.get_or_insert_with(|| {
                Builder::new(layout, self.segment_bytes, self.is_busy)
                    .with_codebooks(&self.storage.codebooks, self.table)
            });
            pushed = builder.push(batch, pushed);
            if builder.is_full() {
                self.write().await?;
            }
        }
        Ok(())
    }

    /// Takes a segment into the run as it is.
    pub async fn keep(&mut self, segment: Arc<Segment>) -> Result<()> {
        self.write().await?;
        self.segments.push(segment);
        Ok(())
    }

    pub async fn finish(&mut self) -> Result<Run> {
        self.write().await?;
        Ok(Run(std::mem::take(&mut self.segments)))
    }

    /// Has the stores soon delete what a failed job wrote.
    fn release(&self, claim: &Claim) {
        let written = self.segments.iter().filter(|segment| claim.covers(segment.id));
        self.storage.segments.release(written.map(Arc::as_ref));
    }

    async fn write(&mut self) -> Result<()> {
        let Some(encoded) = self.builder.take().map(Builder::finish) else { return Ok(()) };
        let segment = self.store(&encoded).await?;
        self.filters.extend(
            encoded.filters.into_iter().enumerate().map(|(file, filter)| (segment.fingerprint(file), filter)),
        );
        self.segments.push(segment);
        Ok(())
    }

    pub async fn store(&mut self, encoded: &Encoded) -> Result<Arc<Segment>> {
        let id = self.ids.take(1)?;
        self.storage
            .segments
            .write(self.table, id, encoded, self.aim, self.sent, self.lane)
            .await
            .map(Arc::new)
    }
}
