//! Point and range reads, from what is in memory and what a [`Fetch`] has brought.

use lg_segment::{Entry, Filter, Limit};
use lg_types::{Key, KeyRange, Result, Span, Timestamp};
use lg_value::Row;

use crate::fetch::keep_first_of_each_key;
use crate::memtable::too_old;
use crate::rows::{Generation, State};
use crate::{Fetch, Fetched, Rows};

/// Bounds the time that one read holds the tablet, however many of the keys are deleted.
const MAX_KEYS: usize = 2048;

pub enum Read<T> {
    Ready(T),
    /// Run this outside the tablet's lock, then ask again with its result.
    Cold(Fetch),
}

#[derive(Clone, Debug)]
pub struct Version {
    pub row: Option<Row>,
    /// As [`Page::newest`].
    pub newest: Timestamp,
}

#[derive(Debug, Default)]
pub struct Page {
    pub rows: Vec<(Key, Row)>,
    /// The page was cut short, maybe before its first row: ask again for the spans' keys in this range.
    pub rest: Option<KeyRange>,
    /// At or above the last write or delete among the keys covered, and exact if that is above the horizon.
    pub newest: Timestamp,
    /// How many keys it passed that have no row.
    pub deleted: usize,
}

/// The tablet at one snapshot.
struct View<'a> {
    rows: &'a Rows,
    state: &'a State,
    at: Timestamp,
    fetched: Option<&'a Fetched>,
}

/// A page that is being filled.
struct Filling {
    page: Page,
    limit: Limit,
    bytes: usize,
    keys: usize,
}

impl Rows {
    /// One key, at a snapshot or (`None`) the latest.
    pub fn get(&self, key: &Key, at: Option<Timestamp>, fetched: Option<&Fetched>) -> Result<Read<Version>> {
        let view = self.view(at, fetched)?;
        let limit = Limit { rows: 1, bytes: usize::MAX, reverse: false };
        let cold = || Read::Cold(Fetch::new(self, view.state, view.at, vec![Span::Key(key.clone())], limit));
        Ok(view.get(key).map_or_else(cold, Read::Ready))
    }

    /// The rows of sorted, disjoint spans. One fetch serves many cold keys.
    pub fn read(
        &self,
        spans: &[Span],
        at: Option<Timestamp>,
        limit: Limit,
        fetched: Option<&Fetched>,
    ) -> Result<Read<Page>> {
        let view = self.view(at, fetched)?;
        let mut filling = Filling { page: Page::default(), limit, bytes: 0, keys: 0 };
        let mut spans = limit.walk(spans.iter()).enumerate();
        while let Some((nth, span)) = spans.next().filter(|_| filling.page.rest.is_none()) {
            if filling.is_full() || nth == MAX_KEYS {
                filling.cut_before(span);
            } else if view.read_span(span, &mut filling) {
                continue;
            } else if nth > 0 && view.fetched.is_some() {
                // Giving back what the last fetch brought ensures progress, whatever the cache evicts.
                filling.cut_before(span);
            } else {
                let is_cold = |span: &&Span| !matches!(span, Span::Key(key) if view.get(key).is_some());
                let later = spans.map(|(_, span)| span).take(limit.rows.clamp(16, MAX_KEYS)).filter(is_cold);
                let mut cold: Vec<Span> = [span].into_iter().chain(later).cloned().collect();
                cold.sort_by(|a, b| a.start().cmp(b.start()));
                return Ok(Read::Cold(Fetch::new(self, view.state, view.at, cold, limit)));
            }
        }
        Ok(Read::Ready(Page { deleted: filling.keys - filling.page.rows.len(), ..filling.page }))
    }

    /// The keys in `range` that were written after the snapshot `since`, in any order and perhaps more than once.
    /// It may stop before a key, which it then returns too.
    pub fn changed_since(&self, since: Timestamp, range: &KeyRange) -> Result<(Vec<Key>, Option<Key>)> {
        if self.adopted_at > since {
            return Err(too_old());
        }
        let (mut changed, mut next) = (Vec::new(), None);
        for generation in self.memtables_from(self.state_at(since)?.unflushed) {
            let (keys, end) = (generation.memtable.keys.read(), next.clone().or(range.end.clone()));
            let mut unread = keys.range(&KeyRange { start: range.start.clone(), end });
            let newer = unread.by_ref().take(MAX_KEYS).filter(|(_, versions)| versions.latest().0 > since);
            changed.extend(newer.map(|(key, _)| key.clone()));
            next = unread.next().map(|(key, _)| key.clone()).or(next);
        }
        Ok((changed, next))
    }

    /// When the row before the present one at `key` was deleted, if that was after [`Rows::newest_forgotten`].
    pub fn replaced_at(&self, key: &Key) -> Timestamp {
        let (mut is_live, mut deleted) = (false, Timestamp::MIN);
        for generation in self.memtables.iter().skip_while(|generation| !generation.has_deletions) {
            if let Some(versions) = generation.memtable.keys.read().get(key) {
                (is_live, deleted) = (versions.latest().1.is_some(), deleted.max(versions.last_delete()));
            }
        }
        if is_live { deleted } else { Timestamp::MIN }
    }

    fn view<'a>(&'a self, at: Option<Timestamp>, fetched: Option<&'a Fetched>) -> Result<View<'a>> {
        let at = at.unwrap_or(Timestamp::MAX);
        Ok(View {
            rows: self,
            state: self.state_at(at)?,
            at,
            fetched: fetched.filter(|fetched| fetched.suits(self, at)),
        })
    }
}

impl View<'_> {
    /// `None` if only a segment can tell.
    fn get(&self, key: &Key) -> Option<Version> {
        let Rows { storage, lineage, memtables, .. } = self.rows;
        let is_current = |cached: &Version| {
            cached.newest <= self.at && !self.rows.may_be_outdated(key, cached.newest, &cached.row)
        };
        if let Some(cached) = storage.rows.lock().get(*lineage, key).filter(is_current) {
            return Some(cached);
        }
        let (mut newest, hash) = (None, Filter::hash(key));
        let stored_at = || self.rows.current().manifest.written_at(key);
        for generation in memtables.iter().rev().filter(|generation| generation.memtable.may_have(hash)) {
            if let Some(versions) = generation.memtable.keys.read().get(key) {
                let newest = newest.get_or_insert(versions.latest().0);
                match versions.at(self.at) {
                    Some(version) if self.may_be_reloaded(key, generation, version) => {
                        *newest = self.rows.adopted_at.min(stored_at()).max(*newest);
                        break;
                    }
                    Some((at, row)) => {
                        // A load that the snapshot lacks has left no version here to tell of it.
                        if self.at < self.rows.adopted_at && self.rows.may_be_outdated(key, *at, row) {
                            *newest = self.rows.adopted_at.min(stored_at()).max(*newest);
                        }
                        return Some(Version { row: row.clone(), newest: *newest });
                    }
                    None => {}
                }
            }
        }
        let version = |row| Version {
            row,
            newest: newest.unwrap_or_else(|| self.rows.newest_forgotten().min(stored_at())),
        };
        let row = match self.fetched.and_then(|fetched| fetched.get(key)) {
            Some(row) => row,
            None => match self.stored(key, hash)? {
                Some(row) => row,
                // Nothing was decoded, so caching it would save nothing.
                None => return Some(version(None)),
            },
        };
        // The cache holds latest versions, and a snapshot from before a load may lack one.
        let version = version(row);
        if newest.is_none() && self.at >= self.rows.adopted_at {
            storage.rows.lock().put(*lineage, key, version.newest, version.row.as_ref());
        }
        Some(version)
    }

    /// Whether a load may have followed this version. Segments then know better.
    fn may_be_reloaded(
        &self,
        key: &Key,
        generation: &Generation,
        (at, row): &(Timestamp, Option<Row>),
    ) -> bool {
        // A fetch lacks what was flushed after it began.
        let unflushed = self.fetched.map_or(self.state.unflushed, |fetched| fetched.unflushed);
        self.rows.may_be_outdated(key, *at, row) && generation.number < unflushed.min(self.state.unflushed)
    }

    /// The key's entry in the newest run that has one, if bounds, filters and cached blocks can tell.
    fn stored(&self, key: &Key, hash: u64) -> Option<Option<Option<Row>>> {
        let storage = &self.rows.storage;
        for run in self.state.manifest.runs.iter().rev() {
            let Some(file) = storage.file_for(run, key, hash) else { continue };
            if let Some(entry) = storage.segments.cached(&file.segment, file.position, key)? {
                return Some(Some(entry));
            }
        }
        Some(None)
    }

    /// The newest entry of each key in `range`, if each run has none, or only a few and those in a cached block.
    fn stored_few(&self, range: &KeyRange) -> Option<Vec<Entry>> {
        let mut entries = Vec::new();
        for run in self.state.manifest.runs.iter().rev() {
            let mut files = run.sources_in(range);
            match (files.next(), files.next()) {
                (None, _) => {}
                (Some(file), None) => entries.extend(self.rows.storage.segments.cached_few(
                    &file.segment,
                    file.position,
                    range,
                )?),
                _ => return None,
            }
        }
        keep_first_of_each_key(&mut entries);
        Some(entries)
    }

    /// Returns false, having added nothing, if the span's first rows must be fetched.
    fn read_span(&self, span: &Span, filling: &mut Filling) -> bool {
        match span {
            Span::Key(key) => self.get(key).map(|version| filling.add(key, version)).is_some(),
            Span::Range(range) => self.read_range(range, filling),
        }
    }

    fn read_range(&self, range: &KeyRange, filling: &mut Filling) -> bool {
        let Some(range) = range.intersect(&self.rows.range) else { return true };
        let cached;
        let (known, stored, rest) =
            match self.fetched.and_then(|fetched| fetched.range(&range, filling.limit.reverse)) {
                Some(fetched) => fetched,
                None => {
                    let Some(entries) = self.stored_few(&range) else { return false };
                    cached = entries;
                    (range, &cached[..], None)
                }
            };
        let stored_at = self.rows.current().manifest.newest_in(&known);
        filling.page.newest = filling.page.newest.max(self.rows.newest_forgotten().min(stored_at));
        self.merge(&known, stored, filling);
        filling.page.rest = filling.page.rest.take().or(rest);
        true
    }

    fn merge(&self, range: &KeyRange, stored: &[Entry], filling: &mut Filling) {
        let limit = filling.limit;
        let memtables: Vec<_> = self.rows.memtables.iter().map(|each| each.memtable.keys.read()).collect();
        let mut layers: Vec<_> =
            memtables.iter().map(|keys| limit.walk(keys.range(range)).peekable()).collect();
        let mut stored = limit.walk(stored.iter()).peekable();
        loop {
            let heads = layers.iter_mut().filter_map(|layer| layer.peek().map(|(key, _)| *key));
            let heads = heads.chain(stored.peek().map(|(key, _)| key));
            let Some(key) = (if limit.reverse { heads.max() } else { heads.min() }) else { return };
            if filling.is_full() {
                filling.page.rest = Some(limit.rest_from(key));
                return;
            }
            let flushed = stored.next_if(|(own, _)| own == key).map_or(&None, |(_, row)| row);
            let (mut row, mut newest) = (flushed, Timestamp::MIN);
            for (layer, generation) in layers.iter_mut().zip(&self.rows.memtables) {
                let Some((_, versions)) = layer.next_if(|(own, _)| *own == key) else { continue };
                if let Some(version) = versions.at(self.at) {
                    row = if self.may_be_reloaded(key, generation, version) { flushed } else { &version.1 };
                }
                newest = versions.latest().0;
            }
            filling.add(key, Version { row: row.clone(), newest });
        }
    }
}

impl Filling {
    /// Never before it has looked at one key.
    fn is_full(&self) -> bool {
        let Limit { rows, bytes, .. } = self.limit;
        self.keys > 0 && (self.page.rows.len() >= rows || self.bytes > bytes || self.keys >= MAX_KEYS)
    }

    fn add(&mut self, key: &Key, Version { row, newest }: Version) {
        self.keys += 1;
        self.page.newest = self.page.newest.max(newest);
        if let Some(row) = row {
            self.bytes += key.len() + row.0.len();
            self.page.rows.push((key.clone(), row));
        }
    }

    fn cut_before(&mut self, span: &Span) {
        let KeyRange { start, end } = span.to_range();
        self.page.rest = Some(match self.limit.reverse {
            false => KeyRange { start, end: None },
            true => KeyRange { start: Key::default(), end },
        });
    }
}
