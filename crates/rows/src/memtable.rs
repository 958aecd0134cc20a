//! Recent writes, with every version, and the way that scans on other nodes read them.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use lg_mux::{Call, Net};
use lg_segment::{Entry, Filter};
use lg_types::{Error, HashMap, Host, Key, KeyRange, Result, Timestamp, error};
use lg_value::{Remark, Row};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::loan::Loan;
use crate::{ChangePage, Position, RowChange};

/// What a version costs in memory beside its row.
const VERSION_BYTES: u64 = 128;

/// A reader on another thread lets the writer in after this many keys.
const KEYS_PER_LOCK: usize = 128;

/// At the usual 3,000 keys, about 1% of absent ones pass the filter. At 25,000 a third do.
const FILTER_WORDS: usize = 1024;

pub(crate) struct Memtable {
    /// Random, so that a scan planned before a restart finds nothing.
    pub id: u64,
    pub keys: RwLock<BTreeMap<Key, Versions>>,
    /// The same writes by time, if the tablet keeps its changes.
    changes: RwLock<BTreeMap<Position, Noted>>,
    /// A Bloom filter, from the first write on. It spares a cold key a wait for memory at each level of the tree.
    filter: OnceLock<Box<[AtomicU64; FILTER_WORDS]>>,
    pub loan: Mutex<Weak<Loan>>,
    bytes: AtomicU64,
    all: Arc<Memtables>,
}

/// The rest of a [`RowChange`].
type Noted = (Option<Row>, Option<bool>);

/// Oldest first, and never empty. With them goes the time of the last delete among them.
#[derive(Default)]
pub(crate) struct Versions(SmallVec<[(Timestamp, Option<Row>); 1]>, Timestamp);

impl Versions {
    pub fn latest(&self) -> &(Timestamp, Option<Row>) {
        &self.0[self.0.len() - 1]
    }

    pub fn last_delete(&self) -> Timestamp {
        self.1
    }

    pub fn at(&self, at: Timestamp) -> Option<&(Timestamp, Option<Row>)> {
        self.0[..self.0.partition_point(|(written, _)| *written <= at)].last()
    }
}

impl Memtable {
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// `hash` is a key's [`Filter::hash`].
    pub fn may_have(&self, hash: u64) -> bool {
        let (word, bits) = Filter::place(hash, FILTER_WORDS);
        self.filter.get().is_some_and(|filter| filter[word].load(Relaxed) & bits == bits)
    }

    fn grow(&self, bytes: u64) {
        self.bytes.fetch_add(bytes, Relaxed);
        self.all.bytes.fetch_add(bytes, Relaxed);
    }

    pub fn note(&self, RowChange { position, row, had_row }: RowChange) {
        self.grow(VERSION_BYTES);
        self.changes.write().entry(position).or_insert((None, had_row)).0 = row;
    }

    /// Adds to `page` the changes that belong there, and ends it early after so many keys or bytes.
    pub fn copy_changes(
        &self,
        range: &KeyRange,
        from: &Position,
        (max_keys, max_bytes): (usize, usize),
        page: &mut ChangePage,
    ) {
        let (changes, mut bytes) = (self.changes.read(), 0);
        for (count, (position, (row, had_row))) in changes.range(from..).enumerate() {
            if *position >= page.next || count == max_keys || bytes > max_bytes {
                return page.end_before(Some(position));
            } else if range.contains(&position.key) {
                let change = RowChange { position: position.clone(), row: row.clone(), had_row: *had_row };
                bytes += change.bytes();
                page.changes.push(change);
            }
        }
    }

    pub fn put(&self, key: Key, at: Timestamp, row: Option<Row>) {
        self.grow(VERSION_BYTES + row.as_ref().map_or(0, |row| row.0.len() as u64));
        let mut keys = self.keys.write();
        let (word, bits) = Filter::place(Filter::hash(&key), FILTER_WORDS);
        let word = &self.filter.get_or_init(|| Box::new([const { AtomicU64::new(0) }; _]))[word];
        // The lock keeps other writers out, and an atomic update would stall until the word is loaded.
        word.store(word.load(Relaxed) | bits, Relaxed);
        let Versions(versions, last_delete) = keys.entry(key).or_default();
        if row.is_none() {
            *last_delete = at;
        }
        if versions.last().is_some_and(|(last, _)| *last == at) {
            versions.pop();
        }
        versions.push((at, row));
    }

    fn lies_in(&self, range: &KeyRange) -> bool {
        let keys = self.keys.read();
        keys.keys().take(1).chain(keys.keys().next_back()).all(|key| range.contains(key))
    }

    /// Its keys in `range`. That takes no walk if it has no others.
    pub fn count(&self, range: &KeyRange) -> usize {
        if self.lies_in(range) { self.keys.read().len() } else { self.keys.read().range(range).count() }
    }

    /// This one, or a copy without the keys that a split gave to others.
    pub fn only(self: &Arc<Self>, range: &KeyRange, host: &Host) -> Arc<Memtable> {
        if self.lies_in(range) {
            return self.clone();
        }
        let (keys, copy) = (self.keys.read(), self.all.create(host));
        for (key, Versions(versions, _)) in keys.range(range) {
            versions.iter().for_each(|(at, row)| copy.put(key.clone(), *at, row.clone()));
        }
        let mut own = ChangePage { changes: Vec::new(), next: Position::after(Timestamp::MAX) };
        self.copy_changes(range, &Position::default(), (usize::MAX, usize::MAX), &mut own);
        own.changes.into_iter().for_each(|change| copy.note(change));
        copy
    }

    /// Each key's versions that any of these rising `times` sees, and that were written `after` that time.
    fn copy(&self, range: &KeyRange, after: Option<Timestamp>, times: &[Timestamp], out: &mut Vec<Written>) {
        let mut range = range.clone();
        loop {
            let keys = self.keys.read();
            let mut unread = keys.range(&range);
            for (key, versions) in unread.by_ref().take(KEYS_PER_LOCK) {
                let mut last = None;
                let seen = times
                    .iter()
                    .filter_map(|&at| versions.at(at))
                    .filter(|(written, _)| Some(*written) > after);
                let distinct = seen.filter(|(written, _)| last.replace(*written) != Some(*written));
                out.extend(distinct.map(|(written, row)| (key.clone(), *written, row.clone())));
            }
            match unread.next() {
                Some((next, _)) => range.start = next.clone(),
                None => return,
            }
        }
    }
}

impl Drop for Memtable {
    fn drop(&mut self) {
        self.all.bytes.fetch_sub(*self.bytes.get_mut(), Relaxed);
    }
}

pub type Written = (Key, Timestamp, Option<Row>);

/// Each key's last version at or below `at`, in key order. The memtables come oldest first.
pub(crate) fn visible(memtables: &[Arc<Memtable>], range: &KeyRange, at: Timestamp) -> Vec<Written> {
    visible_after(memtables, range, None, at)
}

/// Like [`visible`], but without what the earlier snapshot `after` sees too.
pub(crate) fn visible_after(
    memtables: &[Arc<Memtable>],
    range: &KeyRange,
    after: Option<Timestamp>,
    at: Timestamp,
) -> Vec<Written> {
    let mut versions = Vec::new();
    memtables.iter().rev().for_each(|memtable| memtable.copy(range, after, &[at], &mut versions));
    // The sort is stable, and merges stretches that are already in order.
    versions.sort_by(|a, b| a.0.cmp(&b.0));
    versions.dedup_by(|a, b| a.0 == b.0);
    versions
}

/// At least the versions that any of these rising `times` sees, in an order in which they can be put.
pub(crate) fn visible_at_any(
    memtables: &[Arc<Memtable>],
    range: &KeyRange,
    times: &[Timestamp],
) -> Vec<Written> {
    if let [at] = times {
        return visible(memtables, range, *at);
    }
    let mut versions = Vec::new();
    memtables.iter().for_each(|memtable| memtable.copy(range, None, times, &mut versions));
    versions
}

/// In an order in which they can be put, and with their remarks.
pub(crate) fn every_version(memtables: &[Arc<Memtable>], range: &KeyRange) -> Vec<Written> {
    let mut all = Vec::new();
    for memtable in memtables {
        let changes = memtable.changes.read();
        let remarked = changes.iter().filter(|(_, (row, _))| Remark::of(row).is_some());
        let remarked = HashMap::from_iter(remarked.map(|(own, (row, _))| ((&own.key, own.at), row)));
        for (key, Versions(versions, _)) in memtable.keys.read().range(range) {
            let written = |at, row| remarked.get(&(key, at)).copied().unwrap_or(row).clone();
            all.extend(versions.iter().map(|(at, row)| (key.clone(), *at, written(*at, row))));
        }
    }
    all
}

/// Every memtable on this node.
#[derive(Default)]
pub(crate) struct Memtables {
    by_id: Mutex<HashMap<u64, Weak<Memtable>>>,
    bytes: AtomicU64,
}

/// Asks a tablet's owner for the unflushed rows of a scan that it planned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recent {
    pub memtables: Vec<u64>,
    pub range: KeyRange,
    pub at: Timestamp,
    /// Every key comes back as if it had been deleted.
    pub keys_only: bool,
}

impl Call for Recent {
    const METHOD: u16 = 0x310;
    type Reply = Result<Vec<Entry>>;
}

impl Memtables {
    pub fn serve(host: Arc<Host>, net: &Net) -> Arc<Memtables> {
        let all = Arc::new(Memtables::default());
        let served = all.clone();
        net.serve(move |_, recent: Recent, responder| {
            let by_id = served.by_id.lock();
            let found: Option<Vec<_>> = recent.memtables.iter().map(|id| by_id.get(id)?.upgrade()).collect();
            let Some(memtables) = found else { return responder.reply(&Err(dropped())) };
            host.spawn_blocking(move || {
                let versions = visible(&memtables, &recent.range, recent.at);
                let entry = |(key, _, row): Written| (key, row.filter(|_| !recent.keys_only));
                responder.reply(&Ok(versions.into_iter().map(entry).collect()));
            });
        });
        all
    }

    pub fn create(self: &Arc<Self>, host: &Host) -> Arc<Memtable> {
        let (keys, changes, filter, loan, bytes) = Default::default();
        let memtable =
            Arc::new(Memtable { id: host.random(), keys, changes, filter, loan, bytes, all: self.clone() });
        let mut by_id = self.by_id.lock();
        if by_id.len() == by_id.capacity() {
            by_id.retain(|_, memtable| memtable.strong_count() > 0);
        }
        by_id.insert(memtable.id, Arc::downgrade(&memtable));
        memtable
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }
}

/// The snapshot itself may be safe, which a new plan would tell.
fn dropped() -> Error {
    error!(SYSTEM_ERROR, "the owner no longer has the latest rows that this scan was planned on")
}

pub(crate) fn too_old() -> Error {
    error!(SNAPSHOT_TOO_OLD, "snapshot too old")
        .with_detail("The row versions that it needs are no longer kept.")
}
