//! Reads at the transaction's isolation level, with its own writes laid over the saved rows.

mod together;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join, try_join_all};
use futures::stream::FuturesOrdered;
use lg_rows::Limit;
pub(crate) use lg_tablet::protocol::concurrent_update;
use lg_tablet::protocol::{FreshRead, Glance, Hold, NarrowRead, PAGE_BYTES, Page, Read, Wait, Window};
use lg_types::{Error, Key, KeyRange, Mode, Result, Span, SqlState, TableId, Timestamp};
use lg_value::{Row, Unread};

use self::together::fill_all;
use crate::footprint::{clip, normalize};
use crate::load::Staged;
use crate::route::{Leg, Route, Spanned, reaching};
use crate::{Gateway, Isolation, Locking, Session, Snapshot, Table, Unsaved, news};

/// Under a limit of up to this many rows, a SERIALIZABLE scan leases only as far as it reads.
const SHORT_SCAN: usize = 4096;
/// A scan asks for at least so many rows if its transaction's load may have deleted them, or each would take a round.
const PAGE_UNDER_LOAD: usize = 1024;
/// A scan asks for this many rows more, in case its transaction has deleted some, and multiplies by it while pages come short.
const SPARE_ROWS: usize = 16;
/// The most rows that a transaction's inserts add to a page, so that each of its cursors does not hold them all.
const OWN_ROWS_A_PAGE: usize = 1024;
/// A short scan that has met more empty pages than this asks as many tablets ahead, up to a limit. Each may send a page in vain.
const EMPTY_IN_TURN: usize = 8;
const MOST_AHEAD: usize = 64;

#[derive(Clone, Default)]
pub struct Reading {
    /// From the highest key down.
    pub reverse: bool,
    /// The scan ends after this many rows.
    pub limit: Option<usize>,
    /// From [`Session::snapshot`], when several reads of one statement must agree.
    pub snapshot: Option<Snapshot>,
    /// These may come as NULL.
    pub unread: Unread,
}

/// One consistent read, a page at a time. Later writes of its own transaction do not show in it.
pub struct Scan {
    gateway: Arc<Gateway>,
    route: Route,
    spans: Vec<Span>,
    /// The keys still to ask for.
    rest: Option<KeyRange>,
    snapshot: Option<Snapshot>,
    unread: Unread,
    pub(crate) under: Vec<Hold>,
    own_writes: Unsaved,
    spare_rows: usize,
    own_loads: Vec<Staged>,
    rows_left: usize,
    ready: Vec<(Key, Row)>,
    /// At or above the last write of the keys that it has passed.
    pub newest: Timestamp,
    /// It may show rows whose deletion was acknowledged. For the candidates of [`Session::lock_first`].
    pub glances: bool,
    /// [`Session::next_pages`] has yet to lease `rest`.
    is_unleased: bool,
}

/// Keys that have been read, with all their writes up to some time.
#[derive(Clone)]
pub struct Extent {
    pub table: TableId,
    pub keys: KeyRange,
    pub until: Timestamp,
}

impl Spanned for Hold {
    fn span(&self) -> &Span {
        &self.span
    }
}

impl Gateway {
    /// Whether a read is better sent as a [`NarrowRead`].
    pub(crate) fn narrows(&self, unread: Unread) -> bool {
        unread != Unread::NONE && self.host.active_version() >= NarrowRead::SINCE
    }
}

impl Session {
    /// `spans` may come in any order, and overlap.
    pub fn scan(
        &mut self,
        table: Table,
        spans: Vec<Span>,
        reading: Reading,
    ) -> impl Future<Output = Result<Scan>> {
        self.open_scan(table, spans, reading, false)
    }

    /// One that `is_dated` has a snapshot or leases, however short it is. The latest rows lack any write that is still being
    /// saved, so no time tells which writes they show.
    pub async fn open_scan(
        &mut self,
        table: Table,
        spans: Vec<Span>,
        reading: Reading,
        is_dated: bool,
    ) -> Result<Scan> {
        // A serializable read takes its place when it locks.
        let locks = self.isolation_for(table) == Isolation::Serializable;
        if locks && reading.limit.is_some_and(|limit| limit <= SHORT_SCAN) {
            return Box::pin(self.short_scan(table, spans, reading)).await;
        }
        let _place = if locks { None } else { self.admit(table, spans.first().map(Span::start)).await? };
        let spans = normalize(spans);
        let (snapshot, unchecked) = match (self.isolation_for(table), reading.snapshot) {
            (Isolation::ReadCommitted, None) => (None, self.check_before_read(table.id, &spans).await?),
            (_, given) => (self.prepare_to_read(table, &spans, given, true).await?, None),
        };
        let mut scan = self.start_read(table, spans, Reading { snapshot, ..reading })?;
        if scan.snapshot.is_none() {
            let read = match is_dated && !locks {
                true => Box::pin(scan.read_at_snapshot()).await,
                false => scan.read_at_once_or_take_snapshot().await,
            };
            self.check_after_read(table.id, &scan.spans, unchecked).await.and(read)?;
        } else {
            scan.ready = scan.next(usize::MAX).await?.unwrap_or_default();
        }
        self.read_under(table, &scan.under);
        Ok(scan)
    }

    async fn short_scan(&mut self, table: Table, spans: Vec<Span>, reading: Reading) -> Result<Scan> {
        let (mut scans, mut rows) = (self.scans(table, vec![spans], reading).await?, Vec::new());
        while !scans[0].is_finished() {
            rows.extend(self.next_pages(table, &mut scans, usize::MAX).await?.into_iter().flatten());
        }
        Ok(Scan { ready: rows, ..scans.remove(0) })
    }

    /// A scan for each list of spans, none of which has read anything yet: see [`Session::next_pages`]. At READ
    /// COMMITTED without a snapshot, each page shows the latest rows.
    pub async fn scans(&mut self, table: Table, each: Vec<Vec<Span>>, reading: Reading) -> Result<Vec<Scan>> {
        let all = normalize(each.concat());
        let has_ranges = all.iter().any(|span| matches!(span, Span::Range(_)));
        let is_unleased = has_ranges && self.isolation_for(table) == Isolation::Serializable;
        let snapshot = self.prepare_to_read(table, &all, reading.snapshot, !is_unleased).await?;
        let reading = Reading { snapshot, ..reading };
        let start =
            |spans| Ok(Scan { is_unleased, ..self.start_read(table, normalize(spans), reading.clone())? });
        each.into_iter().map(start).collect()
    }

    /// Leases and reads the next page of each scan. Its caller may stop after any, so a first look says how far that
    /// page reaches, and writers beyond it are left alone.
    async fn lease_pages(&mut self, table: Table, scans: &mut [Scan], max_rows: usize) -> Result<()> {
        loop {
            let mut open: Vec<_> = scans.iter_mut().filter(|scan| scan.lacks_rows()).collect();
            if open.is_empty() {
                return Ok(());
            }
            let reach = try_join_all(open.iter().map(|scan| scan.next_reach(max_rows))).await?;
            let parts = open
                .iter()
                .zip(&reach)
                .flat_map(|(scan, reach)| scan.spans.iter().filter_map(|span| span.clip(reach)));
            self.lock_spans(table, parts.collect(), self.locking_to_read(table)).await?;
            try_join_all(open.iter_mut().zip(reach).map(|(scan, reach)| scan.read_within(reach, max_rows)))
                .await?;
        }
    }

    /// Advances scans of `table`, all at once. Only one that has finished gives no rows.
    pub async fn next_pages(
        &mut self,
        table: Table,
        scans: &mut [Scan],
        max_rows: usize,
    ) -> Result<Vec<Vec<(Key, Row)>>> {
        self.next_pages_beside(table, scans, max_rows, async {}).await
    }

    /// As [`Session::next_pages`]. Other reads go `beside` them, in the same round and with the same admission.
    pub async fn next_pages_beside(
        &mut self,
        table: Table,
        scans: &mut [Scan],
        max_rows: usize,
        beside: impl Future<Output = ()>,
    ) -> Result<Vec<Vec<(Key, Row)>>> {
        if scans.iter().any(|scan| scan.is_unleased) {
            Box::pin(self.lease_pages(table, scans, max_rows)).await?;
        }
        let first = scans.iter().find_map(|scan| scan.spans.first()).map(Span::start);
        let place = self.admit(table, first).await?;
        join(fill_all(scans, max_rows), beside).await.0?;
        drop(place);
        scans.iter().for_each(|scan| self.read_under(table, &scan.under));
        Ok(scans.iter_mut().map(|scan| std::mem::take(&mut scan.ready)).collect())
    }

    /// Reads the rows of `keys` in one round, without admission, for a session that [is ordinary](Session::is_ordinary).
    /// They come in key order, or as `None` if they are too large.
    pub fn read_ahead(
        &self,
        table: Table,
        keys: Vec<Key>,
        reading: Reading,
    ) -> impl Future<Output = Result<Option<Vec<(Key, Row)>>>> + use<> {
        let start = |spans| self.start_read(table, spans, reading.clone());
        let scans: Result<Vec<_>> = self.by_tablet(table, keys).into_iter().map(start).collect();
        async {
            let mut scans = scans?;
            fill_all(&mut scans, usize::MAX).await?;
            let mut rows = Vec::with_capacity(scans.iter().map(|scan| scan.ready.len()).sum());
            scans.iter_mut().for_each(|scan| rows.append(&mut scan.ready));
            Ok(scans.iter().all(Scan::is_finished).then_some(rows))
        }
    }

    /// The rows of `keys`, in key order. It asks all their tablets at once, and is otherwise as [`Session::scans`].
    pub async fn get_all(
        &mut self,
        table: Table,
        keys: Vec<Key>,
        snapshot: Option<Snapshot>,
    ) -> Result<Vec<(Key, Row)>> {
        let reading = Reading { snapshot, ..Reading::default() };
        self.get_within(table, keys, reading, usize::MAX).await.map(Option::unwrap_or_default)
    }

    /// As [`Session::get_all`], but it gives up once the rows pass `bytes`.
    pub async fn get_within(
        &mut self,
        table: Table,
        keys: Vec<Key>,
        reading: Reading,
        bytes: usize,
    ) -> Result<Option<Vec<(Key, Row)>>> {
        if let [key] = &keys[..]
            && let Some(Page { rows, .. }) = self.get_one(table, key, &reading).await?
        {
            return Ok(Some(rows).filter(|rows| rows.iter().all(|(_, row)| row.0.len() <= bytes)));
        }
        Box::pin(self.scan_keys(table, keys, reading, bytes)).await
    }

    async fn scan_keys(
        &mut self,
        table: Table,
        keys: Vec<Key>,
        Reading { snapshot, unread, .. }: Reading,
        mut bytes: usize,
    ) -> Result<Option<Vec<(Key, Row)>>> {
        let (mut rows, each) = (Vec::with_capacity(keys.len()), self.by_tablet(table, keys));
        let mut scans = self.scans(table, each, Reading { snapshot, unread, ..Reading::default() }).await?;
        while !scans.is_empty() {
            for (key, row) in self.next_pages(table, &mut scans, usize::MAX).await?.into_iter().flatten() {
                let Some(left) = bytes.checked_sub(row.0.len()) else { return Ok(None) };
                bytes = left;
                rows.push((key, row));
            }
            scans.retain(|scan| !scan.is_finished());
        }
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        Ok(Some(rows))
    }

    /// `keys` in order, in a list for each tablet.
    pub(crate) fn by_tablet(&self, table: Table, keys: Vec<Key>) -> Vec<Vec<Span>> {
        let (spans, mut each) = (normalize(keys.into_iter().map(Span::Key).collect()), Vec::new());
        let mut rest = &spans[..];
        while !rest.is_empty() {
            let leg = self.gateway.leg(Route::reading(table), rest, &KeyRange::default());
            each.extend(rest.split_off(..leg.map_or(rest.len(), |leg| leg.items.len())).map(<[_]>::to_vec));
        }
        each
    }

    /// Does what the isolation level and explicit leases ask before a read, and returns its snapshot.
    async fn prepare_to_read(
        &mut self,
        table: Table,
        spans: &[Span],
        given: Option<Snapshot>,
        leases_now: bool,
    ) -> Result<Option<Snapshot>> {
        self.check_fences(table.id, spans).await?;
        Ok(match self.isolation_for(table) {
            Isolation::ReadCommitted => given,
            Isolation::RepeatableRead => {
                let snapshot = self.transaction_snapshot().await?;
                snapshot.check_covers(table.id)?;
                self.check_snapshot_shows(table.id, spans)?;
                Box::pin(self.check_leased_keys(table, spans, &snapshot)).await?;
                Some(snapshot)
            }
            Isolation::Serializable if !leases_now => None,
            Isolation::Serializable => {
                Box::pin(self.lock_spans(table, spans.to_vec(), self.locking_to_read(table))).await?;
                None
            }
        })
    }

    /// One snapshot for a statement that reads these ranges, by the rules of the isolation level.
    pub async fn snapshot(&mut self, ranges: &[(Table, KeyRange)]) -> Result<Snapshot> {
        for (table, range) in ranges {
            self.check_fences(table.id, &[Span::Range(range.clone())]).await?;
        }
        if self.txn.isolation == Isolation::Serializable {
            for (table, range) in ranges.iter().filter(|(table, _)| table.version.is_some()) {
                self.lock(*table, vec![Span::Range(range.clone())], self.locking_to_read(*table)).await?;
            }
        }
        let snapshot =
            if ranges.iter().any(|(table, _)| self.isolation_for(*table) == Isolation::RepeatableRead) {
                self.transaction_snapshot().await?
            } else {
                let ranges = ranges.iter().map(|(table, range)| (table.id, range.clone()));
                self.gateway.snapshot_of(ranges.collect()).await?
            };
        self.check_snapshot(ranges, &snapshot).await?;
        Ok(snapshot)
    }

    /// In place of [`Session::snapshot`], for a statement at READ COMMITTED that has been given one.
    pub async fn check_earlier_snapshot(
        &mut self,
        ranges: &[(Table, KeyRange)],
        snapshot: &Snapshot,
    ) -> Result<()> {
        for (table, range) in ranges {
            self.check_fences(table.id, &[Span::Range(range.clone())]).await?;
        }
        self.check_snapshot(ranges, snapshot).await
    }

    async fn check_snapshot(&mut self, ranges: &[(Table, KeyRange)], snapshot: &Snapshot) -> Result<()> {
        // The query's workers know nothing of explicit leases, so their keys are checked from here.
        for (table, range) in ranges {
            snapshot.check_covers(table.id)?;
            let spans = [Span::Range(range.clone())];
            self.check_snapshot_shows(table.id, &spans)?;
            self.check_leased_keys(*table, &spans, snapshot).await?;
        }
        // The workers read in tasks of their own, so nothing else dates their rows.
        news::note(snapshot.at());
        Ok(())
    }

    /// Call before reading through an index of `table`. An old snapshot may lack the entry of a row that an explicit
    /// lease promises to show, so no key of the table would be read and checked.
    pub async fn check_before_index(&mut self, table: Table) -> Result<()> {
        if self.isolation_for(table) == Isolation::RepeatableRead && self.leases.has_any_in(table.id) {
            let snapshot = self.transaction_snapshot().await?;
            Box::pin(self.check_leased_keys(table, &[Span::Range(KeyRange::default())], &snapshot)).await?;
        }
        Ok(())
    }

    /// An explicit lease must be live, and promises every write saved before its grant, which an older
    /// snapshot might hide.
    async fn check_leased_keys(&mut self, table: Table, spans: &[Span], snapshot: &Snapshot) -> Result<()> {
        let mut leased = Vec::new();
        for span in spans {
            let leases = self.leases.in_use_on(table.id, span);
            leased.extend(leases.filter_map(|lease| match span {
                Span::Key(_) => Some(span.clone()),
                Span::Range(range) => lease.span.clip(range),
            }));
        }
        self.check_unchanged(table, leased, snapshot).await
    }

    /// At REPEATABLE READ, fails if another transaction has written `key` since the snapshot. It takes no lease.
    pub async fn check_not_newer(&mut self, table: Table, key: &Key) -> Result<()> {
        let is_own = self.txn.tables.get(&table.id).is_some_and(|own| own.writes.contains_key(key));
        if self.isolation_for(table) == Isolation::RepeatableRead && !is_own {
            let snapshot = self.transaction_snapshot().await?;
            self.check_unchanged(table, vec![Span::Key(key.clone())], &snapshot).await?;
        }
        Ok(())
    }

    pub(crate) async fn check_unchanged(
        &mut self,
        table: Table,
        spans: Vec<Span>,
        snapshot: &Snapshot,
    ) -> Result<()> {
        let mut scan = self.start_scan(table, normalize(spans), Reading::default())?;
        while scan.next(usize::MAX).await?.is_some() {}
        self.read_under(table, &scan.under);
        if scan.newest > snapshot.at() { Err(concurrent_update()) } else { Ok(()) }
    }

    /// Fails unless `spans` have the keys that they had at `snapshot`, each with a row that `looks_alike`.
    pub(crate) async fn check_alike(
        &self,
        table: TableId,
        spans: Vec<Span>,
        snapshot: &Snapshot,
        looks_alike: impl Fn(&Row, &Row) -> Result<bool>,
    ) -> Result<()> {
        let (table, spans) = (Table::system(table), normalize(spans));
        let scan =
            |snapshot| self.start_scan(table, spans.clone(), Reading { snapshot, ..Reading::default() });
        let mut latest = scan(None)?;
        while latest.next(usize::MAX).await?.is_some() {}
        if latest.newest <= snapshot.at() {
            return Ok(());
        }
        let (mut latest, mut earlier, mut old_rows) =
            (scan(None)?, scan(Some(snapshot.clone()))?, VecDeque::new());
        while let Some(page) = latest.next(usize::MAX).await? {
            for (key, new) in page {
                if old_rows.is_empty() {
                    old_rows.extend(earlier.next(usize::MAX).await?.unwrap_or_default());
                }
                match old_rows.pop_front() {
                    Some((old_key, old)) if old_key == key && looks_alike(&old, &new)? => {}
                    _ => return Err(concurrent_update()),
                }
            }
        }
        if old_rows.is_empty() && earlier.next(1).await?.is_none() {
            Ok(())
        } else {
            Err(concurrent_update())
        }
    }

    fn locking_to_read(&self, table: Table) -> Locking {
        let wait = if self.frame.impatient_in.contains(&table.id) {
            Wait::For(Duration::ZERO)
        } else {
            Wait::Forever
        };
        Locking { wait, ..Locking::without_rows(Mode::Shared) }
    }

    pub(crate) fn isolation_for(&self, table: Table) -> Isolation {
        if table.version.is_some() { self.txn.isolation } else { Isolation::ReadCommitted }
    }

    /// REPEATABLE READ's one snapshot, which is taken now if it has not been yet.
    pub async fn transaction_snapshot(&mut self) -> Result<Snapshot> {
        if let Some(snapshot) = &self.txn.snapshot {
            return Ok(snapshot.clone());
        }
        Ok(self.txn.snapshot.insert(Box::pin(self.gateway.snapshot_of_everything()).await?).clone())
    }

    /// As [`Session::start_scan`], but without the writes that are hidden.
    fn start_read(&self, table: Table, spans: Vec<Span>, reading: Reading) -> Result<Scan> {
        let mut scan = self.start_scan(table, spans, reading)?;
        if self.hides_writes() {
            scan.own_writes = self.visible_writes(table.id);
        }
        Ok(scan)
    }

    /// Without a snapshot each page shows the latest rows, which is consistent only under leases.
    pub(crate) fn start_scan(&self, table: Table, spans: Vec<Span>, reading: Reading) -> Result<Scan> {
        let leases = spans.iter().flat_map(|span| self.leases.overlapping(table.id, span));
        let mut under: Vec<_> = leases.map(|lease| lease.hold()).collect();
        under.dedup();
        Ok(Scan {
            gateway: self.gateway.clone(),
            route: Route { reverse: reading.reverse, ..Route::reading(self.as_saved(table)?) },
            spans,
            rest: Some(KeyRange::default()),
            snapshot: reading.snapshot,
            unread: reading.unread,
            under,
            own_writes: self.unsaved_writes(table.id),
            spare_rows: SPARE_ROWS,
            own_loads: self.staged(table.id).to_vec(),
            rows_left: reading.limit.unwrap_or(usize::MAX),
            ready: Vec::new(),
            newest: Timestamp::MIN,
            glances: false,
            is_unleased: false,
        })
    }

    /// [`Session::acted_under`], once owners have shown rows by the layout of `table`. An explicit lease does not keep that
    /// from changing, so at SERIALIZABLE the commit checks it.
    pub(crate) fn read_under(&mut self, table: Table, under: &[Hold]) {
        self.acted_under(table, under);
        if !under.is_empty() && self.isolation_for(table) == Isolation::Serializable {
            self.txn.footprint(table.id).has_read_serially = true;
        }
    }

    /// From here on, the transaction commits only if the explicit leases that it read `under` are live,
    /// and have had no other user since it first acted under them.
    pub(crate) fn acted_under(&mut self, table: Table, under: &[Hold]) {
        if !under.is_empty() {
            self.txn.leased_requests += 1;
            self.txn.share_holds(table.id, under);
            let own = self.txn.footprint(table.id);
            own.note_plan(table);
            for hold in under {
                if !own.explicit.contains_key(&hold.token) {
                    own.explicit.insert(hold.token, hold.clone());
                    own.rely_on(hold.token);
                }
            }
        }
    }
}

impl Scan {
    /// The next rows, about `max_rows` at most and never none; or `None` at the end.
    pub async fn next(&mut self, max_rows: usize) -> Result<Option<Vec<(Key, Row)>>> {
        self.fill(max_rows).await?;
        Ok(Some(std::mem::take(&mut self.ready)).filter(|rows| !rows.is_empty()))
    }

    fn lacks_rows(&self) -> bool {
        self.ready.is_empty() && !self.is_finished()
    }

    async fn fill(&mut self, max_rows: usize) -> Result<()> {
        let mut empty_pages = 0_usize;
        while self.lacks_rows() {
            let page = match empty_pages.saturating_sub(EMPTY_IN_TURN).min(MOST_AHEAD) {
                ahead if ahead == 0 || max_rows.min(self.rows_left) > SHORT_SCAN => {
                    self.fetch(max_rows).await?
                }
                ahead => Box::pin(self.fetch_past_empty(max_rows, ahead, &mut empty_pages)).await?,
            };
            self.accept(page, max_rows);
            empty_pages += 1;
        }
        Ok(())
    }

    /// As [`Scan::fetch`], but it asks so many tablets `ahead` too, and passes over those that are empty. A queue that has been
    /// drained begins with many. No tablet after the first with a row is waited for.
    async fn fetch_past_empty(&self, max_rows: usize, ahead: usize, passed: &mut usize) -> Result<Page> {
        let after_first = |within: &KeyRange| {
            self.gateway.leg(self.route, &self.spans, within)?.rest(within, self.route.reverse)
        };
        let rests = Vec::from_iter(std::iter::successors(self.rest.clone(), after_first).take(1 + ahead));
        let mut pages =
            FuturesOrdered::from_iter(rests.iter().map(|rest| self.fetch_within(Some(rest), max_rows)));
        let (mut later, mut last) = (rests.iter().skip(1), Page::default());
        while let Some(page) = pages.try_next().await? {
            last = Page { newest: page.newest.max(last.newest), ..page };
            if !last.rows.is_empty() || last.rest.is_none() || last.rest.as_ref() != later.next() {
                break;
            }
            *passed += 1;
        }
        Ok(last)
    }

    pub async fn all(&mut self) -> Result<Vec<(Key, Row)>> {
        let mut rows = std::mem::take(&mut self.ready);
        while let Some(page) = self.next(usize::MAX).await? {
            rows.extend(page);
        }
        Ok(rows)
    }

    pub fn snapshot_at(&self) -> Option<Timestamp> {
        self.snapshot.as_ref().map(Snapshot::at)
    }

    /// Leaves out the further keys that begin with `prefix`, as the last one that it gave does.
    pub fn pass_prefix(&mut self, prefix: Key) {
        let KeyRange { start, end } = KeyRange::with_prefix(prefix);
        let beyond = match self.route.reverse {
            true => Some(KeyRange { start: Key::default(), end: Some(start) }),
            false => end.map(|start| KeyRange { start, end: None }),
        };
        let rest = self.rest.take().zip(beyond).and_then(|(rest, beyond)| rest.intersect(&beyond));
        self.rest = rest.filter(|rest| !reaching(&self.spans, rest).is_empty());
    }

    /// It has nothing more to ask for.
    pub fn is_finished(&self) -> bool {
        self.rest.is_none() || self.rows_left == 0
    }

    /// One page of one tablet is a snapshot in itself, and most reads need no more.
    async fn read_at_once_or_take_snapshot(&mut self) -> Result<()> {
        if self.rows_left < usize::MAX || matches!(self.spans[..], [Span::Key(_)]) || self.is_in_one_tablet()
        {
            let page = self.fetch(usize::MAX).await?;
            if page.rest.is_none() || page.rows.len() >= self.rows_left {
                self.accept(page, usize::MAX);
                return Ok(());
            }
        }
        if self.rows_left <= SHORT_SCAN && Box::pin(self.read_at_guess()).await? {
            return Ok(());
        }
        self.take_snapshot().await
    }

    /// Reads all its rows, unless they are large or just written. A real snapshot would ask all the tablets that follow too.
    async fn read_at_guess(&mut self) -> Result<bool> {
        let before = (self.rest.clone(), self.rows_left, self.newest);
        self.snapshot = Some(self.gateway.guess_snapshot());
        let mut rows = Vec::new();
        while rows.iter().map(|(_, row): &(_, Row)| row.0.len()).sum::<usize>() < PAGE_BYTES
            && !self.is_finished()
        {
            match self.next(usize::MAX).await {
                Err(error) if error.state == SqlState::SNAPSHOT_TOO_OLD => break,
                page => rows.extend(page?.unwrap_or_default()),
            }
        }
        let is_whole = self.is_finished();
        if is_whole {
            self.ready = rows;
        } else {
            (self.rest, self.rows_left, self.newest) = before;
        }
        Ok(is_whole)
    }

    async fn read_at_snapshot(&mut self) -> Result<()> {
        self.take_snapshot().await?;
        self.ready = self.next(usize::MAX).await?.unwrap_or_default();
        Ok(())
    }

    pub(crate) async fn take_snapshot(&mut self) -> Result<()> {
        let (Some(first), Some(last)) = (self.spans.first(), self.spans.last()) else { return Ok(()) };
        let range = KeyRange { start: first.start().clone(), end: last.to_range().end };
        self.snapshot = Some(Box::pin(self.gateway.snapshot_of(vec![(self.route.table.id, range)])).await?);
        Ok(())
    }

    /// The keys that its next page would pass, if it were read now.
    async fn next_reach(&self, max_rows: usize) -> Result<KeyRange> {
        self.reach_of(&self.fetch(max_rows).await?, self.rest.clone().unwrap_or_default())
    }

    fn reach_of(&self, next: &Page, within: KeyRange) -> Result<KeyRange> {
        Ok(match next.rest.clone() {
            None => within,
            Some(rest) if self.route.reverse => {
                KeyRange { start: rest.end.ok_or_else(no_progress)?, ..within }
            }
            Some(rest) => KeyRange { end: Some(rest.start), ..within },
        })
    }

    /// Reads one page, which ends with `reach` at the latest.
    async fn read_within(&mut self, reach: KeyRange, max_rows: usize) -> Result<()> {
        let whole = self.rest.replace(reach.clone()).unwrap_or_default();
        let page = self.fetch(max_rows).await?;
        let rest = match (page.rest, self.route.reverse) {
            (Some(rest), false) => Some(KeyRange { start: rest.start, ..whole }),
            (Some(rest), true) => Some(KeyRange { end: rest.end, ..whole }),
            (None, false) => reach.end.map(|start| KeyRange { start, ..whole }),
            (None, true) => Some(KeyRange { end: Some(reach.start), ..whole }),
        };
        self.accept(
            Page { rest: rest.filter(|rest| !reaching(&self.spans, rest).is_empty()), ..page },
            max_rows,
        );
        Ok(())
    }

    fn is_in_one_tablet(&self) -> bool {
        let all = KeyRange::default();
        let first = self.gateway.leg(self.route, &self.spans, &all);
        let rest = first.and_then(|leg| leg.rest(&all, self.route.reverse));
        rest.is_none_or(|rest| reaching(&self.spans, &rest).is_empty())
    }

    /// The next rows, as the transaction sees them. The page's `rest` reaches to the end of the whole scan.
    fn fetch(&self, max_rows: usize) -> impl Future<Output = Result<Page>> {
        self.fetch_within(self.rest.as_ref(), max_rows)
    }

    async fn fetch_within(&self, rest: Option<&KeyRange>, max_rows: usize) -> Result<Page> {
        let Some(within) = rest else { return Ok(Page::default()) };
        let (gateway, window) = (&self.gateway, self.window(max_rows));
        let read = |leg: &Leg<Span>| self.read(leg, max_rows);
        let answer = match self.guess() {
            None if self.glances => {
                let glance = |leg: &Leg<Span>| Glance { spans: leg.spans(), window };
                Box::pin(gateway.step(self.route, &self.spans, within, glance)).await?
            }
            _ if gateway.host.active_version() >= NarrowRead::SINCE => {
                gateway.step(self.route, &self.spans, within, |leg| self.narrow_read(leg, max_rows)).await?
            }
            None => Box::pin(gateway.step(self.route, &self.spans, within, read)).await?,
            Some(_) => {
                Box::pin(gateway.step(self.route, &self.spans, within, |leg| FreshRead(read(leg)))).await?
            }
        };
        let Some((leg, page)) = answer else { return Ok(Page::default()) };
        let mut page = self.of_leg(leg, page, within)?;
        let limit = Limit { rows: window.max_rows as usize, bytes: PAGE_BYTES, reverse: window.reverse };
        for staged in &self.own_loads {
            Box::pin(staged.lay_over(&mut page, &self.spans, within, limit)).await?;
        }
        self.with_own_writes(page, within, max_rows)
    }

    fn guess(&self) -> Option<&Snapshot> {
        self.snapshot.as_ref().filter(|snapshot| snapshot.is_guess())
    }

    fn wanted(&self, max_rows: usize) -> usize {
        max_rows.min(self.rows_left).max(1)
    }

    fn window(&self, max_rows: usize) -> Window {
        let asked = self.wanted(max_rows).saturating_add(self.spare_rows.min(self.own_writes.len()));
        let least = if self.own_loads.iter().any(|own| own.loaded.replaces) { PAGE_UNDER_LOAD } else { 1 };
        Window { max_rows: asked.clamp(least, u32::MAX as usize) as u32, reverse: self.route.reverse }
    }

    fn read(&self, leg: &Leg<Span>, max_rows: usize) -> Read {
        Read {
            spans: leg.spans(),
            at: self.snapshot.as_ref().map(Snapshot::at),
            window: self.window(max_rows),
            under: reaching(&self.under, &leg.covers)
                .iter()
                .filter_map(|hold| clip(hold, &leg.covers))
                .collect(),
        }
    }

    fn narrow_read(&self, leg: &Leg<Span>, max_rows: usize) -> NarrowRead {
        NarrowRead { read: self.read(leg, max_rows), is_fresh: self.guess().is_some(), unread: self.unread }
    }

    /// Makes an owner's answer to `leg` a page of all that is `within`.
    fn of_leg(&self, mut leg: Leg<Span>, mut page: Page, within: &KeyRange) -> Result<Page> {
        let reverse = self.route.reverse;
        self.snapshot.as_ref().map_or(Ok(()), |snapshot| snapshot.check_shows(page.newest))?;
        match page.rest.take().and_then(|rest| rest.intersect(&leg.covers)) {
            Some(rest) if reverse => leg.covers.start = rest.end.ok_or_else(no_progress)?,
            Some(rest) => leg.covers.end = Some(rest.start),
            None => {}
        }
        page.rest = leg.rest(within, reverse).filter(|rest| !reaching(&self.spans, rest).is_empty());
        Ok(page)
    }

    fn with_own_writes(&self, mut page: Page, within: &KeyRange, max_rows: usize) -> Result<Page> {
        let (mut wanted, reverse) = (self.wanted(max_rows), self.route.reverse);
        if !self.own_writes.is_empty() {
            wanted = wanted.min(page.rows.len() + OWN_ROWS_A_PAGE);
            self.lay_writes_over(&mut page, within, wanted + 1)?;
        }
        if page.rows.len() > wanted {
            page.rows.truncate(wanted);
            let last = &page.rows[wanted - 1].0;
            page.rest = Some(match reverse {
                false => KeyRange { start: last.next(), end: within.end.clone() },
                true => KeyRange { start: within.start.clone(), end: Some(last.clone()) },
            });
        }
        Ok(page)
    }

    /// Keeps only the first `most` rows, and looks at no write beyond them.
    fn lay_writes_over(&self, page: &mut Page, within: &KeyRange, most: usize) -> Result<()> {
        let (reach, saved) = (self.reach_of(page, within.clone())?, std::mem::take(&mut page.rows));
        let writes = (reaching(&self.spans, &reach).iter().filter_map(|span| span.clip(&reach)))
            .flat_map(|span| self.own_writes.range(&span.to_range()))
            .map(|(key, row)| (key.clone(), row.clone()));
        page.rows = match self.route.reverse {
            false => merged(saved, writes, false).take(most).collect(),
            true => merged(saved, writes.rev(), true).take(most).collect(),
        };
        lg_memory::reserve(0)
    }

    fn accept(&mut self, page: Page, max_rows: usize) {
        let is_short = page.rows.len() < max_rows.min(self.rows_left);
        self.spare_rows = SPARE_ROWS.saturating_mul(if is_short { self.spare_rows } else { 1 });
        self.newest = self.newest.max(page.newest);
        (self.rest, self.ready) = (page.rest, page.rows);
        self.ready.truncate(self.rows_left);
        self.rows_left -= self.ready.len();
    }
}

/// Merges writes and deletes into saved rows. Both come in the order of the scan.
pub(crate) fn overlay(
    saved: Vec<(Key, Row)>,
    writes: impl Iterator<Item = (Key, Option<Row>)>,
    reverse: bool,
) -> Vec<(Key, Row)> {
    let mut writes = writes.peekable();
    if writes.peek().is_none() { saved } else { merged(saved, writes, reverse).collect() }
}

fn merged(
    saved: Vec<(Key, Row)>,
    writes: impl Iterator<Item = (Key, Option<Row>)>,
    reverse: bool,
) -> impl Iterator<Item = (Key, Row)> {
    let (mut saved, mut writes) = (saved.into_iter().peekable(), writes.peekable());
    std::iter::from_fn(move || {
        while let Some((key, _)) = writes.peek() {
            if let Some(earlier) = saved.next_if(|(other, _)| if reverse { other > key } else { other < key })
            {
                return Some(earlier);
            }
            saved.next_if(|(other, _)| other == key);
            if let (key, Some(row)) = writes.next()? {
                return Some((key, row));
            }
        }
        saved.next()
    })
}

fn no_progress() -> Error {
    Error::internal("a page was cut short before its first key")
}
