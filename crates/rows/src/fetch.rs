//! Bringing cold rows from segments: every run at once, so one round trip.

use std::sync::Arc;

use lg_segment::{Entry, Filter, Found, Limit, Segment};
use lg_types::{Key, KeyRange, Result, Span, Timestamp};
use lg_value::Row;

use crate::manifest::{Run, Source};
use crate::rows::State;
use crate::{Rows, Storage};

/// Of each run. Later spans wait for another fetch.
const MAX_FILES: usize = 32;
/// Any number of clients may ask for long rows at once, so only this much of them is fetched at a time.
pub(crate) const LONG_LOOKUP_BYTES: u32 = 32 << 20;
/// Once the cache is full, a filter is copied once for this many of its bytes' worth of lookups in vain, which is about
/// what one of those sends. Copies can then no more than double the cost, however few of the filters fit.
const FILTER_BYTES_PER_LOOKUP: u64 = 256;

pub struct Fetch {
    storage: Arc<Storage>,
    runs: Arc<Vec<Run>>,
    fetched: Fetched,
}

/// Rows from segments. Writes, flushes and compactions since the fetch do not spoil it.
pub struct Fetched {
    /// With the time of its last load.
    lineage: (u64, Timestamp),
    /// Of the state that it was read from.
    pub(crate) unflushed: u64,
    newest: Timestamp,
    /// The latest snapshot that it suits. A state from before the last load lacks rows that no memtable has.
    until: Timestamp,
    spans: Vec<Span>,
    limit: Limit,
    /// The part of the spans that was not reached.
    rest: Option<KeyRange>,
    entries: Vec<Entry>,
}

impl Fetch {
    pub(crate) fn new(
        rows: &Rows,
        state: &State,
        at: Timestamp,
        spans: Vec<Span>,
        mut limit: Limit,
    ) -> Fetch {
        // Deletions count against the limit at the stores, so a long stretch of them needs a higher one.
        if spans.iter().any(|span| matches!(span, Span::Range(_))) {
            let mut files = state.manifest.row_segments().flat_map(|segment| segment.files.iter());
            if rows.memtables.iter().any(|each| each.has_deletions) || files.any(|file| file.deletions > 0) {
                limit.rows = limit.rows.saturating_add(256);
            }
        }
        let (lineage, unflushed, newest) =
            ((rows.lineage, rows.adopted_at), state.unflushed, state.manifest.newest);
        let until = if at < rows.adopted_at { at } else { Timestamp::MAX };
        let fetched =
            Fetched { lineage, unflushed, newest, until, spans, limit, rest: None, entries: Vec::new() };
        Fetch { storage: rows.storage.clone(), runs: state.manifest.runs.clone(), fetched }
    }

    /// For rows that are in no tablet.
    pub(crate) fn of_run(storage: Arc<Storage>, run: Run, spans: Vec<Span>, limit: Limit) -> Fetch {
        Fetch::of_runs(storage, Arc::new(vec![run]), spans, limit)
    }

    pub(crate) fn of_runs(
        storage: Arc<Storage>,
        runs: Arc<Vec<Run>>,
        spans: Vec<Span>,
        limit: Limit,
    ) -> Fetch {
        let (lineage, unflushed, newest, until, rest, entries) = Default::default();
        let fetched = Fetched { lineage, unflushed, newest, until, spans, limit, rest, entries };
        Fetch { storage, runs, fetched }
    }

    /// Bounded in time. Fails with `SYSTEM_ERROR` if more than two stores of a segment are away.
    pub async fn run(self) -> Result<Fetched> {
        let Fetch { storage, runs, mut fetched } = self;
        let mut lookups = Vec::new();
        for run in runs.iter().rev() {
            let rest = fetched.plan(&storage, run, &mut lookups);
            fetched.stop_at(rest);
        }
        let limit = fetched.limit;
        let lookups = lookups.into_iter().map(|(source, spans)| storage.lookup(source, spans, limit));
        for Found { entries, rest } in futures::future::try_join_all(lookups).await? {
            fetched.entries.extend(entries);
            fetched.stop_at(rest);
        }
        keep_first_of_each_key(&mut fetched.entries);
        Ok(fetched)
    }
}

/// Sorts entries that came from the newest run first. The sort is stable, so that run's versions stay.
pub(crate) fn keep_first_of_each_key(entries: &mut Vec<Entry>) {
    entries.sort_by(|a, b| a.0.cmp(&b.0));
    entries.dedup_by(|a, b| a.0 == b.0);
}

impl Fetched {
    /// Adds what to ask of each file of `run`, and returns the keys that this leaves out.
    fn plan(&self, storage: &Storage, run: &Run, lookups: &mut Vec<(Source, Vec<Span>)>) -> Option<KeyRange> {
        let (limit, first) = (self.limit, lookups.len());
        for span in limit.walk(self.spans.iter()) {
            let (mut point, mut range) = (None, None);
            match span {
                Span::Key(key) => point = storage.file_for(run, key, Filter::hash(key)),
                Span::Range(keys) => range = Some(limit.walk(run.sources_in(keys))),
            }
            // Once a range's files could fill a page, what the next one gave would only be thrown away.
            let (mut rows, mut bytes) = (0, 0);
            for source in point.into_iter().chain(range.into_iter().flatten()) {
                let is_enough = rows > limit.rows || bytes > limit.bytes;
                (rows, bytes) = (rows + source.file().rows as usize, bytes + source.file().bytes as usize);
                if let Some((_, spans)) =
                    lookups[first..].last_mut().filter(|(last, _)| last.fingerprint() == source.fingerprint())
                {
                    spans.insert(if limit.reverse { 0 } else { spans.len() }, span.clone());
                } else if is_enough || lookups.len() - first == MAX_FILES {
                    let file = source.file();
                    return Some(limit.rest_from(if limit.reverse { &file.last } else { &file.first }));
                } else {
                    lookups.push((source, vec![span.clone()]));
                }
            }
        }
        None
    }

    pub(crate) fn into_found(self) -> Found {
        let Fetched { mut entries, rest, .. } = self;
        entries.retain(|(key, _)| !rest.as_ref().is_some_and(|rest| rest.contains(key)));
        Found { entries, rest }
    }

    fn stop_at(&mut self, rest: Option<KeyRange>) {
        if rest.as_ref().is_some_and(|rest| self.rest.as_ref().is_none_or(|old| rest.covers(old))) {
            self.rest = rest;
        }
    }

    /// Whether it and the tablet's memtables together give the snapshot `at`.
    pub(crate) fn suits(&self, rows: &Rows, at: Timestamp) -> bool {
        self.lineage == (rows.lineage, rows.adopted_at)
            && self.unflushed >= rows.kept_from
            && (self.newest..=self.until).contains(&at)
    }

    fn span_at(&self, key: &Key) -> Option<&Span> {
        self.spans[..self.spans.partition_point(|span| span.start() <= key)].last()
    }

    /// `None` if the key was not fetched.
    pub(crate) fn get(&self, key: &Key) -> Option<Option<Row>> {
        if !self.span_at(key)?.contains(key) || self.rest.as_ref().is_some_and(|rest| rest.contains(key)) {
            return None;
        }
        let position = self.entries.binary_search_by(|(own, _)| own.cmp(key));
        Some(position.ok().and_then(|position| self.entries[position].1.clone()))
    }

    /// The leading part of `range` that was fetched, its entries, and the keys that come after it.
    pub(crate) fn range(
        &self,
        range: &KeyRange,
        reverse: bool,
    ) -> Option<(KeyRange, &[Entry], Option<KeyRange>)> {
        if reverse != self.limit.reverse || !self.span_at(&range.start)?.to_range().covers(range) {
            return None;
        }
        let rest = self.rest.clone().filter(|rest| rest.overlaps(range));
        let known = match &rest {
            None => range.clone(),
            Some(rest) if reverse => range.intersect(&KeyRange { start: rest.end.clone()?, end: None })?,
            Some(rest) => {
                range.intersect(&KeyRange { start: Key::default(), end: Some(rest.start.clone()) })?
            }
        };
        let entries = &self.entries[self.entries.partition_point(|(key, _)| *key < known.start)..];
        let entries = &entries[..entries.partition_point(|(key, _)| known.ends_after(key))];
        Some((known, entries, rest))
    }
}

impl Storage {
    /// The file of `run` that may hold `key`, unless its bounds or a cached filter rule that out.
    pub(crate) fn file_for(&self, run: &Run, key: &Key, hash: u64) -> Option<Source> {
        let (segment, position) = run.file_at(key)?;
        let admitted =
            self.filters.get(&segment.fingerprint(position)).is_none_or(|filter| filter.may_contain(hash));
        admitted.then(|| Source { segment: segment.clone(), position })
    }

    /// A file's filter is loaded only once a lookup there has been in vain.
    async fn lookup(self: &Arc<Self>, source: Source, spans: Vec<Span>, limit: Limit) -> Result<Found> {
        let keys = spans.iter().filter(|span| matches!(span, Span::Key(_))).count();
        let _turn = match source.file().long_row_bytes() {
            Some(bytes) => self.long_lookups.acquire_many(bytes.min(LONG_LOOKUP_BYTES)).await.ok(),
            None => None,
        };
        let found = self.segments.lookup(&source.segment, source.position, spans, limit).await?;
        if found.entries.len() < keys
            && !self.filters.contains_key(&source.segment.fingerprint(source.position))
            && self.is_worth_copying(source.file().filter_bytes(), keys - found.entries.len())
        {
            self.core.spawn(self.clone().load_filter(source.segment, source.position));
        }
        Ok(found)
    }

    fn is_worth_copying(&self, filter_bytes: u64, misses: usize) -> bool {
        // A cache that has just evicted has a little room, which must not count.
        self.filters.weight() + filter_bytes <= self.filters.capacity() / 16 * 15
            || self.host.random() % filter_bytes < FILTER_BYTES_PER_LOOKUP * misses as u64
    }

    async fn load_filter(self: Arc<Self>, segment: Arc<Segment>, position: usize) {
        // Should this fail, the next lookup in vain tries again.
        let _ = self
            .filters
            .get_or_insert_async(&segment.fingerprint(position), self.segments.filter(&segment, position))
            .await;
    }
}
