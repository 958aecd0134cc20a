//! Remembers the first rows behind a pile of deleted ones.
//!
//! A queue is always read from the end where its rows are deleted, and they stay until a compaction. So a short read
//! that passes many leaves a *head*: a range with all its live rows, which every later write keeps true.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Included, Unbounded};

use lg_segment::Limit;
use lg_types::{Key, KeyRange, Result, Span, Timestamp};
use lg_value::Row;
use smallvec::{SmallVec, smallvec};

use crate::{Fetched, Page, Read, Rows};

/// Fewer deleted keys are passed faster than remembered.
const PILE: usize = 64;
/// A head grows by this many rows more than a read needs, as far as they are at hand.
const AHEAD: usize = 256;
/// A head keeps this many replaced versions, for snapshots that are a few milliseconds old.
const HISTORY: usize = 128;
/// A head stops growing at this size, and is dropped if writes double that.
const HEAD_BYTES: usize = 512 << 10;
const TABLET_BYTES: usize = 4 << 20;
/// What an entry, or an empty head, costs beside its rows.
const ENTRY_BYTES: usize = 128;
/// Calls of [`Heads::age`], which come a few times a second.
const IDLE_LIFE: u32 = 200;

/// By their first keys. They do not overlap.
#[derive(Default)]
pub(crate) struct Heads(BTreeMap<Key, Head>);

/// Oldest first.
type Versions = SmallVec<[(Timestamp, Option<Row>); 2]>;

#[derive(Default)]
struct Head {
    range: KeyRange,
    versions: BTreeMap<Key, Versions>,
    /// The key of each write whose predecessor is still kept.
    history: VecDeque<Key>,
    /// No write that it has forgotten is later, so it can answer snapshots from here on.
    since: Timestamp,
    bytes: usize,
    idle: u32,
}

fn weight(row: &Option<Row>) -> usize {
    ENTRY_BYTES + row.as_ref().map_or(0, |row| row.0.len())
}

/// The keys that a walk meets after `passed`.
fn after(passed: &KeyRange, limit: Limit) -> Option<KeyRange> {
    match limit.reverse {
        false => Some(KeyRange { start: passed.end.clone()?, end: None }),
        true => Some(KeyRange { start: Key::default(), end: Some(passed.start.clone()) }),
    }
}

impl Rows {
    /// [`Rows::read`] for a few rows from one end of a range. Its page's `newest` may be too high.
    pub fn read_first(
        &mut self,
        range: &KeyRange,
        at: Option<Timestamp>,
        limit: Limit,
        fetched: Option<&Fetched>,
    ) -> Result<Read<Page>> {
        let Some(mut unread) = range.intersect(&self.range) else { return Ok(Read::Ready(Page::default())) };
        let (mut page, mut grows, snapshot) = (Page::default(), None, at.unwrap_or(Timestamp::MAX));
        if let Some(head) = self.heads.first_in(&unread, limit) {
            if snapshot < head.since {
                return self.read(&[Span::Range(unread)], at, limit, fetched);
            }
            page = head.read(&unread, snapshot, limit);
            match after(&head.range, limit).and_then(|rest| rest.intersect(&unread)) {
                Some(rest) if page.rest.is_none() => unread = rest,
                _ => return Ok(Read::Ready(page)),
            }
            grows = Some(head.range.start.clone());
        }
        let bytes: usize = page.rows.iter().map(|(key, row)| key.len() + row.0.len()).sum();
        if !page.rows.is_empty() && (page.rows.len() >= limit.rows || bytes > limit.bytes) {
            return Ok(Read::Ready(Page { rest: Some(unread), ..page }));
        }
        let left = Limit { rows: limit.rows - page.rows.len(), bytes: limit.bytes - bytes, ..limit };
        let spans = [Span::Range(unread.clone())];
        let mut more = match self.read(&spans, at, left, fetched)? {
            Read::Ready(more) => more,
            cold => return Ok(cold),
        };
        if (grows.is_some() || more.deleted >= PILE)
            && let Read::Ready(latest) =
                self.read(&spans, None, Limit { rows: left.rows + AHEAD, ..limit }, fetched)?
        {
            self.heads.learn(grows, unread, latest, limit);
        }
        more.rows.splice(..0, page.rows);
        Ok(Read::Ready(Page { newest: more.newest.max(page.newest), ..more }))
    }
}

impl Heads {
    #[inline]
    pub fn put(&mut self, key: &Key, at: Timestamp, row: &Option<Row>) {
        if let Some((start, head)) =
            self.0.range_mut(..=key).next_back().filter(|(_, head)| head.range.contains(key))
        {
            head.put(key, at, row);
            if head.bytes > 2 * HEAD_BYTES {
                let start = start.clone();
                self.0.remove(&start);
            }
        }
    }

    pub fn age(&mut self) {
        let mut bytes = 0;
        self.0.retain(|_, head| {
            (head.idle, bytes) = (head.idle + 1, bytes + head.bytes);
            head.idle < IDLE_LIFE && bytes <= TABLET_BYTES
        });
    }

    /// The head in which a walk through `range` begins, or at whose far end.
    fn first_in(&mut self, range: &KeyRange, limit: Limit) -> Option<&mut Head> {
        let edge = if limit.reverse { range.end.as_ref() } else { Some(&range.start) };
        let (_, head) = self.0.range_mut((Unbounded, edge.map_or(Unbounded, Included))).next_back()?;
        head.range.end.as_ref().is_none_or(|end| edge.is_some_and(|edge| edge <= end)).then_some(head)
    }

    /// Adds the latest `page` of `read` to the head that starts at `grows`, or makes a new one of it.
    fn learn(&mut self, grows: Option<Key>, read: KeyRange, page: Page, limit: Limit) {
        let passed = page.rest.map(|rest| after(&rest, Limit { reverse: !limit.reverse, ..limit }));
        let known = passed.map_or(Some(read.clone()), |passed| passed?.intersect(&read));
        let has_room = grows.as_ref().is_none_or(|start| self.0[start].bytes < HEAD_BYTES);
        let Some(known) = known.filter(|_| has_room) else { return };
        let new = || Head { range: known.clone(), bytes: ENTRY_BYTES, ..Head::default() };
        let mut head = grows.and_then(|start| self.0.remove(&start)).unwrap_or_else(new);
        self.0.retain(|_, other| !other.range.overlaps(&known));
        if limit.reverse {
            head.range.start = known.start
        } else {
            head.range.end = known.end
        }
        head.since = head.since.max(page.newest);
        for (key, row) in page.rows {
            let row = Some(row);
            head.bytes += weight(&row);
            head.versions.insert(key, smallvec![(Timestamp::MIN, row)]);
        }
        self.0.insert(head.range.start.clone(), head);
    }
}

impl Head {
    fn read(&mut self, range: &KeyRange, at: Timestamp, limit: Limit) -> Page {
        let (mut page, mut bytes) = (Page { newest: self.since, ..Page::default() }, 0);
        self.idle = 0;
        for (key, versions) in limit.walk(self.versions.range(range)) {
            if !page.rows.is_empty() && (page.rows.len() >= limit.rows || bytes > limit.bytes) {
                page.rest = Some(limit.rest_from(key));
                break;
            }
            page.newest = page.newest.max(versions[versions.len() - 1].0);
            if let Some((_, Some(row))) = versions.iter().rfind(|(written, _)| *written <= at) {
                bytes += key.len() + row.0.len();
                page.rows.push((key.clone(), row.clone()));
            }
        }
        page
    }

    fn put(&mut self, key: &Key, at: Timestamp, row: &Option<Row>) {
        let versions = self.versions.entry(key.clone()).or_default();
        let absent = versions.is_empty().then_some((Timestamp::MIN, None));
        for version in absent.into_iter().chain([(at, row.clone())]) {
            self.bytes += weight(&version.1);
            versions.push(version);
        }
        self.history.push_back(key.clone());
        if self.history.len() > HISTORY {
            let key = self.history.pop_front().expect("it is long");
            let versions = self.versions.get_mut(&key).expect("a key stays while its history does");
            self.bytes -= weight(&versions.remove(0).1);
            self.since = self.since.max(versions[0].0);
            if let [(_, None)] = versions[..] {
                self.versions.remove(&key);
                self.bytes -= ENTRY_BYTES;
            }
        }
    }
}
