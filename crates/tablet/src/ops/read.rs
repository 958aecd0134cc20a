//! Reads and snapshots, which take no lease.

use std::collections::BTreeSet;

use lg_lease::Holder;
use lg_rows::{InUse, Limit, Loaded, ReliedOn, Rows, ScanPart, ShardRef, Stretch};
use lg_types::cluster::ClusterMap;
use lg_types::{Key, NodeId, Span, Timestamp};
use tokio::time::Instant;

use super::check_count;
use crate::job::{After, Need, Progress, Serve, Step};
use crate::protocol::{
    Changed, ChangedKeys, FreshRead, Keep, MAX_SPANS, NarrowRead, NodeNow, Now, PAGE_BYTES, Page, Peek, Pin,
    PlanScan, Read, Survey, Unpin, Window,
};
use crate::readers::Care;
use crate::tablet::Tablet;

/// A read of no more rows than this may be a queue's. The checks for conflicts ask for all.
const FIRST_FEW: usize = 1100;

impl Tablet {
    pub(super) fn page(
        &mut self,
        spans: &[Span],
        at: Option<Timestamp>,
        window: Window,
        progress: &Progress,
    ) -> Step<Page> {
        if window.max_rows == 0 {
            return Ok(Page::default());
        }
        let limit = Limit { rows: window.max_rows as usize, bytes: PAGE_BYTES, reverse: window.reverse };
        let (rows, is_current) = self.snapshots.rows_at(at.unwrap_or(Timestamp::MAX), &mut self.rows)?;
        let page = ready(match spans {
            [Span::Range(range)] if limit.rows <= FIRST_FEW => {
                rows.read_first(range, at, limit, progress.fetched.as_deref())?
            }
            _ => rows.read(spans, at, limit, progress.fetched.as_deref())?,
        })?;
        // Frozen rows know nothing of later writes.
        let newest = if is_current { page.newest } else { self.host.clock.now() };
        Ok(Page { rows: page.rows, rest: page.rest, newest })
    }

    /// The latest rows, unless they show a write and lack an undecided one that may get an earlier time. Snapshots
    /// would order those two the other way, so it then reads as one does.
    fn latest_cut(&mut self, spans: &[Span], window: Window, progress: &mut Progress) -> Step<Page> {
        if progress.cut.is_none() {
            let page = self.page(spans, None, window, progress)?;
            let lacks_earlier = |span| self.locks.pinned_in(span).any(|(_, at, _)| at <= page.newest);
            if matches!(spans, [Span::Key(_)]) || !spans.iter().any(lacks_earlier) {
                return Ok(page);
            }
        }
        let at = *progress.cut.get_or_insert_with(|| self.host.clock.now());
        self.fix_snapshot(at, spans)?;
        self.page(spans, Some(at), window, progress)
    }

    /// Once this succeeds, every write in `spans` at or below `at` is visible, and neither this owner nor a
    /// successor will add one.
    pub(super) fn fix_snapshot(&mut self, at: Timestamp, spans: &[Span]) -> Step<()> {
        self.hear_time(at)?;
        self.issue()?;
        self.await_writes_until(at, spans)
    }

    fn await_writes_until(&self, at: Timestamp, spans: &[Span]) -> Step<()> {
        spans.iter().try_for_each(|span| self.await_writes(span, |written, _| written <= at))
    }

    /// The kept snapshots that must be frozen now, and can be. Oldest first.
    pub fn snapshots_to_freeze(&self, is_flushing: bool) -> impl Iterator<Item = Timestamp> {
        let is_decided =
            |&at: &_| self.await_writes(&Span::Range(self.range.clone()), |written, _| written <= at).is_ok();
        self.snapshots.endangered(&self.rows, is_flushing).filter(is_decided)
    }

    /// Its terms count from when its gateway was `heard`.
    pub fn care_for(&mut self, at: Timestamp, care: Care, heard: Instant) {
        let entry = match care {
            Care::Pin => return self.snapshots.pin(at, heard),
            Care::KeepOncePassed(term) => return self.snapshots.keep_once_passed(at, term, heard),
            Care::Keep(term) => {
                self.rows.close_memtable_at(at);
                self.snapshots.keep(at, term, heard, &self.rows)
            }
            Care::End => self.snapshots.end(at, heard),
        };
        entry.and_then(|entry| self.log(entry));
    }

    /// Call at each tick, and before a flush or a load.
    pub fn keep_passed_snapshots(&mut self) {
        for (at, term, heard) in self.snapshots.take_passed(&self.rows) {
            self.care_for(at, Care::Keep(term), heard);
        }
    }

    pub fn keep_snapshots_for_move(&mut self) {
        for entry in self.snapshots.keep_for_move(self.uptime.instant(), &self.rows) {
            self.log(entry);
        }
    }

    /// The stores that hold shards that it needs.
    pub fn stores(&self) -> Vec<NodeId> {
        let all = self.snapshots.frozen().chain([&self.rows]).flat_map(Rows::stores);
        let all = all.chain(self.ledger.prepared_loads().flat_map(Loaded::stores));
        Vec::from_iter(BTreeSet::from_iter(all))
    }

    /// Those that only long readers keep it from leaving.
    pub fn stores_of_snapshots(&self, map: &ClusterMap) -> Vec<NodeId> {
        if !self.snapshots.has_long_reader() {
            return Vec::new();
        }
        self.rows.stores_of_broken_snapshots(map)
    }

    /// The rows to plan a scan of `spans` from. See [`Survey::is_covered`].
    fn begin_scan(&mut self, at: Timestamp, spans: &[Span], is_covered: bool) -> Step<&mut Rows> {
        self.check_inside(spans.iter())?;
        self.hear_time(at)?;
        // As `fix_snapshot`, but a scan comes to every cold tablet, and must not make each keep its ceiling ahead.
        let ceiling = if is_covered { Ok(()) } else { self.await_ceiling(at) };
        (ceiling.and_then(|()| self.await_writes_until(at, spans)))
            .inspect_err(|_| self.snapshots.pin_for_scan(at, self.uptime.instant(), false))?;
        Ok(self.snapshots.rows_to_scan(at, &mut self.rows)?)
    }

    fn arrival(&self, progress: &mut Progress) -> Timestamp {
        *progress.arrived.get_or_insert_with(|| self.host.clock.now())
    }
}

pub fn ready<T>(read: lg_rows::Read<T>) -> Step<T> {
    match read {
        lg_rows::Read::Ready(value) => Ok(value),
        lg_rows::Read::Cold(fetch) => Err(Need::Rows(Box::new(fetch)).into()),
    }
}

impl Serve for Read {
    type Answer = Page;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Page, After)> {
        check_count(self.spans.len(), MAX_SPANS)?;
        tablet.check_inside(self.spans.iter())?;
        for hold in &self.under {
            tablet.check_hold(hold)?;
        }
        if let Some(at) = self.at {
            tablet.fix_snapshot(at, &self.spans)?;
        }
        // A prepared write may have been acknowledged already. One that is merely unsaved has not, but a
        // lease's holder must not read a row and then see an earlier user's write land on top of it.
        let leased = !self.under.is_empty();
        if self.at.is_none() || leased {
            let arrived = tablet.arrival(progress);
            for span in &self.spans {
                tablet.await_writes(span, |at, prepared| at <= arrived && (prepared || leased))?;
            }
        }
        let mut page = match self.at {
            Some(_) => tablet.page(&self.spans, self.at, self.window, progress)?,
            None => tablet.latest_cut(&self.spans, self.window, progress)?,
        };
        // A reader of ranges may count on later writes having later times. Until a ceiling is saved, a
        // successor's might not, so the page must not look old.
        let has_range = self.spans.iter().any(|span| matches!(span, Span::Range(_)));
        if has_range && self.at.is_none() && !leased && tablet.issue().is_err() {
            page.newest = tablet.host.clock.now();
        }
        // No successor writes at or below a snapshot that is fixed, so even a deposed owner has its rows.
        Ok((page, if self.at.is_some() && !leased { After::Nothing } else { After::Confirmed }))
    }

    fn key(&self) -> Option<&Key> {
        self.spans.first().map(Span::start)
    }
}

impl Read {
    fn step_freshly(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Page, After)> {
        check_count(self.spans.len(), MAX_SPANS)?;
        let arrived = tablet.arrival(progress);
        for span in &self.spans {
            tablet.await_writes(span, |at, prepared| prepared && at <= arrived)?;
        }
        // Only a true owner can tell that nothing is newer.
        self.step(tablet, progress).map(|(page, _)| (page, After::Confirmed))
    }
}

impl Serve for FreshRead {
    type Answer = Page;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Page, After)> {
        self.0.step_freshly(tablet, progress)
    }

    fn key(&self) -> Option<&Key> {
        self.0.key()
    }
}

impl Serve for Peek {
    type Answer = Page;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Page, After)> {
        let (page, after) = self.0.step_freshly(tablet, progress)?;
        let after = if page.rows.is_empty() { after } else { After::Nothing };
        Ok((page, after))
    }

    fn key(&self) -> Option<&Key> {
        self.0.key()
    }
}

impl Serve for NarrowRead {
    type Answer = Page;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Page, After)> {
        let (mut page, after) = match self.is_fresh {
            true => self.read.step_freshly(tablet, progress)?,
            false => self.read.step(tablet, progress)?,
        };
        page.rows.iter_mut().try_for_each(|(_, row)| self.unread.leave_out(row))?;
        Ok((page, after))
    }

    fn key(&self) -> Option<&Key> {
        self.read.key()
    }
}

impl Serve for Changed {
    type Answer = ChangedKeys;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(ChangedKeys, After)> {
        let spans = [Span::Range(self.range.clone())];
        tablet.check_inside(spans.iter())?;
        tablet.fix_snapshot(self.until, &spans)?;
        // Frozen rows know nothing of later writes, and this owner's nothing of those before it.
        tablet.snapshots.check_own(self.since)?;
        let (keys, next) = tablet.rows.changed_since(self.since, &self.range)?;
        Ok((ChangedKeys { keys, next }, After::Confirmed))
    }
}

impl Serve for PlanScan {
    type Answer = Vec<ScanPart>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Vec<ScanPart>, After)> {
        check_count(self.ranges.len(), MAX_SPANS)?;
        let spans: Vec<_> = self.ranges.iter().cloned().map(Span::Range).collect();
        let (mut parts, rows) = (Vec::new(), tablet.begin_scan(self.at, &spans, false)?);
        for range in &self.ranges {
            parts.extend(rows.plan_scan(range, self.at)?);
        }
        tablet.snapshots.pin_for_scan(self.at, tablet.uptime.instant(), true);
        Ok((parts, After::Confirmed))
    }
}

impl Serve for Survey {
    type Answer = Stretch;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Stretch, After)> {
        let rows = tablet.begin_scan(self.at, &[Span::Range(self.range.clone())], self.is_covered)?;
        let stretch = rows.survey_scan(&self.range, self.at, &self.bounds, self.most_files)?;
        // A long scan has each tablet that it has planned log its snapshot. One that gives it nothing need not.
        if !stretch.is_empty() {
            tablet.snapshots.pin_for_scan(self.at, tablet.uptime.instant(), stretch.is_planned());
        }
        // As for a read, even a deposed owner has a fixed snapshot's rows. But its successor may delete the segments.
        let names_files = stretch.is_planned() && stretch.size.files > 0;
        Ok((stretch, if names_files { After::Confirmed } else { After::Nothing }))
    }
}

impl Serve for Now {
    type Answer = Timestamp;

    fn step(&mut self, tablet: &mut Tablet, progress: &mut Progress) -> Step<(Timestamp, After)> {
        let arrived = tablet.arrival(progress);
        tablet.snapshots.last_taken = Some(tablet.uptime.instant());
        match tablet.ledger.prepared.values().find(|prepared| prepared.batch.at <= arrived) {
            Some(prepared) => Err(Need::Holder(Holder::Txn(prepared.txn)).into()),
            None => Ok((tablet.host.clock.now(), After::Confirmed)),
        }
    }
}

impl Serve for NodeNow {
    type Answer = ();

    fn step(&mut self, _: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        Ok(((), After::Confirmed))
    }
}

impl Serve for Pin {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        tablet.care_for(self.at, Care::Pin, tablet.uptime.instant());
        Ok(((), After::Nothing))
    }
}

impl Serve for Keep {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        tablet.care_for(self.at, Care::Keep(self.term), tablet.uptime.instant());
        Ok(((), After::Nothing))
    }
}

impl Serve for Unpin {
    type Answer = ();

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<((), After)> {
        check_count(self.times.len(), MAX_SPANS)?;
        let mut after = After::Nothing;
        for &at in &self.times {
            if let Some(entry) = tablet.snapshots.end(at, tablet.uptime.instant()) {
                tablet.log(entry);
                after = After::Saved;
            }
        }
        Ok(((), after))
    }
}

/// A store's question. A deposed owner must not answer it, as its successor may have adopted the file.
impl Serve for (NodeId, InUse) {
    type Answer = Vec<bool>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Vec<bool>, After)> {
        Ok((tablet.uses(self.0, &self.1.shards, Rows::references), After::Settled))
    }
}

impl Serve for (NodeId, ReliedOn) {
    type Answer = Vec<bool>;

    fn step(&mut self, tablet: &mut Tablet, _: &mut Progress) -> Step<(Vec<bool>, After)> {
        Ok((tablet.uses(self.0, &self.1.0.shards, Rows::relies_on), After::Settled))
    }
}

impl Tablet {
    fn uses(
        &self,
        store: NodeId,
        shards: &[ShardRef],
        ask: fn(&Rows, NodeId, &[ShardRef]) -> Vec<bool>,
    ) -> Vec<bool> {
        let mut in_use = ask(&self.rows, store, shards);
        for frozen in self.snapshots.frozen() {
            in_use.iter_mut().zip(ask(frozen, store, shards)).for_each(|(any, own)| *any |= own);
        }
        let prepared = Vec::from_iter(self.ledger.prepared_loads().map(|loaded| loaded.has_shard(store)));
        for (any, shard) in in_use.iter_mut().zip(shards) {
            *any |= self.ledger.expected.keys().any(|load| load.covers(shard.segment));
            *any |= prepared.iter().any(|has| has(shard));
        }
        in_use
    }
}
