//! One tablet's memtables and manifests, now and in the recent past.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use lg_segment::{Segment, ShardRef};
use lg_types::{Key, KeyRange, NodeId, Result, TableId, Timestamp};
use lg_value::{Layout, Row};
use tokio::time::Instant;

use crate::heads::Heads;
use crate::job::Claim;
use crate::manifest::Source;
use crate::memtable::{self, Memtable, Written, too_old};
use crate::needed::{Needed, Vacated};
use crate::redundancy::Redundancy;
use crate::{Manifest, Position, RowChange, Storage};

/// How long a tablet's memtables outlive it, for the scans that it planned before it split or moved.
const SCAN_GRACE: Duration = Duration::from_secs(60);

/// The rest of a larger commit would only push hot rows out of the cache.
const CACHED_PER_COMMIT: u64 = 32;

/// One tablet's saved rows. No method blocks or does I/O.
pub struct Rows {
    pub(crate) storage: Arc<Storage>,
    pub(crate) table: TableId,
    pub(crate) range: KeyRange,
    pub(crate) layout: Option<Arc<Layout>>,
    /// Names this tablet's entries in the row cache. Its parts inherit it; a merge or a later opening does not.
    pub(crate) lineage: u64,
    /// Oldest first. The last takes the writes; the first few may be flushed already.
    pub(crate) memtables: VecDeque<Generation>,
    /// Oldest first. The last is current.
    pub(crate) states: VecDeque<State>,
    /// The segments of its frozen snapshots.
    pub(crate) kept: Needed,
    pub(crate) vacated: Vec<Vacated>,
    /// Memtables with lower numbers have been dropped.
    pub(crate) kept_from: u64,
    pub(crate) saved_revision: u64,
    /// When it was opened, until the horizon passes that. Scans that an earlier owner planned may need
    /// segments that this one has never heard of.
    pub(crate) inherited_at: Option<Timestamp>,
    /// The snapshot that it is frozen at, or the end of time.
    pub(crate) until: Timestamp,
    /// When it last adopted a load, whose rows are in no memtable and in no earlier state.
    pub(crate) adopted_at: Timestamp,
    /// The same, for a load that replaces rows.
    pub(crate) overwritten_at: Timestamp,
    pub expects_loads: bool,
    /// Its table has gone to other storage, and only its changes are still read.
    pub is_retired: bool,
    /// The last timestamp that was put, and how many rows in a row had it.
    pub(crate) streak: (Timestamp, u64),
    pub(crate) flushing: Weak<Claim>,
    pub(crate) maintaining: Weak<Claim>,
    /// Holds back the retry of a job that failed.
    pub(crate) maintain_at: Instant,
    /// Since when nothing has been put; noticed by [`Rows::maintain`], to keep clocks off the write path.
    pub(crate) quiet_since: Option<Instant>,
    /// It is to be merged, and must first rewrite the segments that it shares.
    pub(crate) sheds: bool,
    /// The last job of upkeep was for its history, so the next is not.
    pub(crate) is_tidying: bool,
    pub(crate) last_scan: Option<Instant>,
    /// Since newer runs were last merged into the oldest.
    pub(crate) rows_scanned: u64,
    pub(crate) opened_at: Instant,
    pub(crate) redundancy: Redundancy,
    /// From its first upkeep on.
    pub(crate) account: Option<Arc<crate::scales::Account>>,
    pub(crate) heads: Heads,
    pub(crate) outline: Option<crate::scan::Outline>,
    pub(crate) tally: parking_lot::Mutex<Option<crate::tally::Tally>>,
}

/// A memtable, and this tablet's share of it.
#[derive(Clone)]
pub(crate) struct Generation {
    /// After a merge, several may have the same.
    pub number: u64,
    pub memtable: Arc<Memtable>,
    pub writes: u64,
    pub bytes: u64,
    pub has_deletions: bool,
    /// Bounds on the times of its writes.
    pub oldest: Timestamp,
    pub newest: Timestamp,
}

/// A manifest, which with the memtables from `unflushed` on gives every snapshot since its newest write.
#[derive(Clone)]
pub(crate) struct State {
    pub manifest: Manifest,
    pub unflushed: u64,
    /// No scan that was planned from it has a later snapshot.
    pub replaced_at: Timestamp,
}

impl Rows {
    /// Snapshots older than the newest write in `manifest` fail with `SNAPSHOT_TOO_OLD`.
    pub fn open(storage: Arc<Storage>, table: TableId, range: KeyRange, manifest: Manifest) -> Rows {
        let manifest = manifest.clip(&range);
        let mut rows = Rows {
            table,
            range,
            layout: None,
            lineage: storage.host.random(),
            memtables: VecDeque::new(),
            saved_revision: manifest.revision,
            inherited_at: (manifest.revision > 0).then(|| storage.host.clock.now()),
            until: Timestamp::MAX,
            adopted_at: Timestamp::MIN,
            overwritten_at: Timestamp::MIN,
            expects_loads: false,
            is_retired: false,
            streak: Default::default(),
            flushing: Weak::new(),
            maintaining: Weak::new(),
            maintain_at: Instant::now(),
            quiet_since: None,
            sheds: false,
            is_tidying: false,
            tally: Default::default(),
            account: None,
            heads: Heads::default(),
            outline: None,
            kept: Needed::new(),
            vacated: Vec::new(),
            kept_from: 0,
            last_scan: None,
            rows_scanned: 0,
            opened_at: Instant::now(),
            redundancy: Redundancy::unaudited(&manifest),
            states: [State { manifest, unflushed: 0, replaced_at: Timestamp::MAX }].into(),
            storage,
        };
        rows.start_memtable();
        rows
    }

    /// Needed before the first flush.
    pub fn set_layout(&mut self, layout: Arc<Layout>) {
        self.layout = Some(layout);
    }

    /// Applies a saved write. Each key's timestamps must not fall; an equal one replaces the row.
    pub fn put(&mut self, key: Key, at: Timestamp, row: Option<Row>) {
        if self.keeps_changes() {
            let (position, had_row) = (Position { at, key: key.clone() }, self.has_row(&key));
            self.active().memtable.note(RowChange { position, row: row.clone(), had_row });
        }
        let row = lg_value::Remark::strip(row);
        self.heads.put(&key, at, &row);
        let active = self.memtables.back_mut().expect("one memtable takes the writes");
        active.writes += 1;
        active.bytes += (key.len() + row.as_ref().map_or(0, |row| row.0.len())) as u64;
        active.has_deletions |= row.is_none();
        (active.oldest, active.newest) = (active.oldest.min(at), active.newest.max(at));
        self.streak = (at, if self.streak.0 == at { self.streak.1 + 1 } else { 1 });
        if self.streak.1 <= CACHED_PER_COMMIT {
            self.storage.rows.lock().put(self.lineage, &key, at, row.as_ref());
        } else {
            self.storage.rows.lock().remove(self.lineage, &key);
        }
        active.memtable.put(key, at, row);
        self.quiet_since = None;
    }

    pub(crate) fn start_memtable(&mut self) {
        let number = self.memtables.back().map_or(0, |last| last.number + 1);
        self.memtables.push_back(self.new_generation(number));
    }

    pub(crate) fn new_generation(&self, number: u64) -> Generation {
        let memtable = self.storage.memtables.create(&self.storage.host);
        let (oldest, newest) = (Timestamp::MAX, Timestamp::MIN);
        Generation { number, memtable, writes: 0, bytes: 0, has_deletions: false, oldest, newest }
    }

    pub(crate) fn active(&self) -> &Generation {
        self.memtables.back().expect("one memtable takes the writes")
    }

    pub(crate) fn current(&self) -> &State {
        self.states.back().expect("one state is current")
    }

    pub(crate) fn memtables_from(&self, number: u64) -> impl Iterator<Item = &Generation> {
        self.memtables.iter().filter(move |generation| generation.number >= number)
    }

    /// Those that the snapshot `at` needs on top of `state`.
    pub(crate) fn memtables_at(&self, state: &State, at: Timestamp) -> impl Iterator<Item = &Generation> {
        self.memtables_from(state.unflushed).filter(move |generation| generation.oldest <= at)
    }

    /// Those whose memtables are all still here.
    fn readable_states(&self) -> impl DoubleEndedIterator<Item = &State> {
        self.states.iter().filter(|state| state.unflushed >= self.kept_from)
    }

    pub(crate) fn state_at(&self, at: Timestamp) -> Result<&State> {
        self.readable_states().rfind(|state| state.manifest.newest <= at).ok_or_else(too_old)
    }

    /// At or above the last write of every key that is in none of the memtables.
    pub fn newest_forgotten(&self) -> Timestamp {
        self.oldest_snapshot().max(self.adopted_at)
    }

    /// The oldest snapshot that it can answer.
    pub fn oldest_snapshot(&self) -> Timestamp {
        self.readable_states().next().unwrap_or(self.current()).manifest.newest
    }

    /// Nobody will read below `horizon`: the lower of the oldest pin and a few seconds ago.
    /// Call it about once a second.
    pub fn set_horizon(&mut self, horizon: Timestamp) {
        self.heads.age();
        self.inherited_at.take_if(|opened| *opened < horizon);
        self.release_vacated(horizon);
        let mut expired = Vec::new();
        while self.states[0].replaced_at < horizon && self.states[1].manifest.revision <= self.saved_revision
        {
            expired.extend(self.states.pop_front());
        }
        self.release_replaced(&expired, &self.states[0]);

        let is_overdrawn = self.storage.memtables.bytes() / 3 > self.storage.config.memtable_bytes / 2;
        self.keep_memtables_from(if is_overdrawn { self.current() } else { &self.states[0] }.unflushed);
    }

    /// Drops the states that have lost their memtables and were replaced before `before`, unless a scan at a
    /// pinned time may have been planned from them. One old pin would otherwise keep all that was written since.
    pub fn forget_unreadable(
        &mut self,
        before: Timestamp,
        has_pin: impl Fn(RangeInclusive<Timestamp>) -> bool,
    ) {
        for old in &mut self.vacated {
            old.is_settled |= old.at < before && old.revision <= self.saved_revision;
        }
        let mut nth = 0;
        while self.states[nth].unflushed < self.kept_from
            && self.states[nth].replaced_at < before
            && self.states[nth + 1].manifest.revision <= self.saved_revision
        {
            let State { manifest, replaced_at, .. } = &self.states[nth];
            if has_pin(manifest.newest.min(*replaced_at)..=*replaced_at) {
                nth += 1;
            } else {
                let forgotten = self.states.remove(nth);
                self.release_replaced(forgotten.as_slice(), &self.states[nth]);
                *self.tally.get_mut() = None;
            }
        }
    }

    pub(crate) fn release_replaced(&self, expired: &[State], next: &State) {
        if !expired.is_empty() {
            let place = |segment: &Arc<Segment>| (segment.id, segment.stores);
            let mut seen: BTreeSet<_> = next.manifest.segments().map(place).collect();
            let all = expired.iter().flat_map(|state| state.manifest.segments());
            let kept: BTreeSet<_> = next.manifest.segments().map(|segment| segment.id).collect();
            let replaced = Vec::from_iter(all.filter(|segment| seen.insert(place(segment))).map(Arc::as_ref));
            let gone = replaced.iter().filter(|segment| !kept.contains(&segment.id));
            gone.for_each(|segment| self.forget(segment));
            self.storage.segments.release_stores(replaced);
        }
    }

    /// Evicts this tablet's files of a segment from the node's caches.
    fn forget(&self, segment: &Segment) {
        self.storage.segments.forget(segment, &self.range);
        for file in (0..segment.files.len()).filter(|&file| segment.files[file].overlaps(&self.range)) {
            self.storage.filters.remove(&segment.fingerprint(file));
        }
    }

    /// Whether the memtables of all this node's tablets hold more than they should.
    pub fn is_short_of_memory(&self) -> bool {
        self.storage.memtables.bytes() > self.storage.config.memtable_bytes
    }

    /// Drops the memtables that only snapshots before `at` need, pinned or not. Those then fail.
    pub fn give_up_snapshots_before(&mut self, at: Timestamp) {
        let needed = self.states.iter().find(|state| state.replaced_at >= at);
        self.keep_memtables_from(needed.unwrap_or(self.current()).unflushed);
    }

    /// For a manifest that has lost rows. A scan that is under way must fail, and not go on without them.
    pub fn refuse_earlier_snapshots(&mut self) {
        let mut next = self.current().clone();
        next.manifest.newest = self.storage.host.clock.now();
        self.advance(next);
    }

    fn keep_memtables_from(&mut self, needed_from: u64) {
        self.kept_from = self.kept_from.max(needed_from);
        let unneeded = self.memtables.partition_point(|generation| generation.number < needed_from);
        if unneeded > 0 {
            self.storage.discard(self.memtables.drain(..unneeded).collect::<Vec<_>>(), Duration::ZERO);
        }
    }

    /// What [`Rows::manifest`] lacks of the latest rows and of these rising `snapshots`, for a new log's first record.
    /// If it keeps its changes, that is every version.
    pub fn unflushed(&self, snapshots: &[Timestamp]) -> Vec<Written> {
        if self.keeps_changes() {
            return memtable::every_version(&self.memtables_after(self.current()), &self.range);
        }
        let times = [snapshots, &[Timestamp::MAX]].concat();
        memtable::visible_at_any(&self.memtables_after(self.current()), &self.range, &times)
    }

    /// What another node needs to read at `at`: a manifest to open, and the versions to put.
    pub fn snapshot(&self, at: Timestamp) -> Result<(Manifest, Vec<Written>)> {
        let state = self.state_at(at)?;
        Ok((state.manifest.clone(), memtable::visible(&self.memtables_after(state), &self.range, at)))
    }

    pub(crate) fn memtables_after(&self, state: &State) -> Vec<Arc<Memtable>> {
        self.memtables_from(state.unflushed).map(|generation| generation.memtable.clone()).collect()
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.memtables_from(self.current().unflushed).map(|generation| generation.bytes).sum()
    }

    pub fn has_unflushed_deletions(&self) -> bool {
        self.memtables_from(self.current().unflushed).any(|generation| generation.has_deletions)
    }

    pub fn manifest(&self) -> Manifest {
        self.current().manifest.clone()
    }

    /// A checkpoint with this revision is saved, so segments that only older ones name may go.
    pub fn manifest_saved(&mut self, revision: u64) {
        self.saved_revision = self.saved_revision.max(revision);
    }

    /// For each shard on `store`: does a manifest, snapshot or running job need it?
    pub fn references(&self, store: NodeId, shards: &[ShardRef]) -> Vec<bool> {
        self.has_use_for(store, shards, true)
    }

    /// The same, but for the old copies that only an earlier scan may look for.
    pub fn relies_on(&self, store: NodeId, shards: &[ShardRef]) -> Vec<bool> {
        self.has_use_for(store, shards, false)
    }

    fn has_use_for(&self, store: NodeId, shards: &[ShardRef], counts_scans: bool) -> Vec<bool> {
        let segments = self.states.iter().flat_map(|state| state.manifest.segments());
        let named: BTreeSet<_> = segments.filter_map(|segment| segment.shard_on(store)).collect();
        let claims = [self.flushing.upgrade(), self.maintaining.upgrade()];
        let is_claimed = |shard: &ShardRef| claims.iter().flatten().any(|claim| claim.covers(shard.segment));
        let is_sought = |old: &Vacated| counts_scans && !old.was_lost || old.revision > self.saved_revision;
        let vacated = BTreeMap::from_iter(self.vacated.iter().map(|old| (old.place(), is_sought(old))));
        let may_be_sought = |shard: &ShardRef| {
            vacated.get(&(store, *shard)).copied().unwrap_or(counts_scans && self.inherited_at.is_some())
        };
        shards
            .iter()
            .map(|shard| named.contains(shard) || is_claimed(shard) || may_be_sought(shard))
            .collect()
    }

    /// The stores that hold shards that it needs, for older snapshots too.
    pub fn stores(&self) -> Vec<NodeId> {
        let mut stores = self.tally().stores.clone();
        stores.extend(self.stores_of_old_copies());
        stores.sort_unstable();
        stores.dedup();
        stores
    }

    /// Whether `store` holds shards of its latest rows.
    pub fn is_stored_on(&self, store: NodeId) -> bool {
        self.tally().current_stores.contains(&store)
    }

    pub(crate) fn sources(&self) -> impl Iterator<Item = Source> {
        self.current().manifest.runs.iter().flat_map(|run| run.sources_in(&self.range))
    }

    /// About how much it holds, uncompressed.
    pub fn bytes(&self) -> u64 {
        self.tally().flushed_bytes + self.unflushed_bytes()
    }

    /// Without the files that it shares with neighbours. No split would make those smaller.
    pub fn own_bytes(&self) -> u64 {
        let shared = self.tally().shared_bytes;
        self.bytes() - shared
    }

    /// A key strictly inside the range that halves it by size.
    pub fn split_key(&self) -> Option<Key> {
        let total = |weights: &[(Key, u64)]| weights.iter().map(|(_, weight)| weight).sum::<u64>();
        // A cut between segments leaves the halves nothing to rewrite.
        let whole =
            self.current().manifest.row_segments().filter(|segment| self.range.contains(segment.first()));
        let bytes = |segment: &Segment| segment.files.iter().map(|file| u64::from(file.bytes)).sum();
        let mut weights: Vec<(Key, u64)> =
            whole.map(|segment| (segment.first().clone(), bytes(segment))).collect();
        if weights.iter().any(|(_, weight)| 4 * weight > 3 * self.bytes())
            || 2 * total(&weights) < self.bytes()
        {
            weights = self
                .sources()
                .map(|source| (source.file().first.clone(), source.file().bytes.into()))
                .collect();
        }
        // Walking the memtables takes a while, and tells little once files hold most of the rows.
        if self.unflushed_bytes() * 4 >= self.bytes() || weights.len() < 8 {
            for generation in self.memtables_from(self.current().unflushed) {
                let keys = generation.memtable.keys.read();
                let step = keys.len().div_ceil(64).max(1);
                let weight = generation.bytes * step as u64 / generation.writes.max(1);
                weights.extend(keys.range(&self.range).step_by(step).map(|(key, _)| (key.clone(), weight)));
            }
        }
        weights.sort();
        let (half, mut before) = (total(&weights) / 2, 0);
        let candidates = weights.into_iter().filter_map(|(key, weight)| {
            before += weight;
            (before > weight && key > self.range.start).then(|| ((before - weight).abs_diff(half), key))
        });
        candidates.min().map(|(_, key)| key)
    }

    /// The highest key that it has a version of, or a little less after a split.
    pub fn last_key(&self) -> Option<Key> {
        let stored = self.current().manifest.runs.iter().filter_map(|run| {
            run.sources_in(&self.range)
                .map(|source| source.file().last.clone())
                .rfind(|key| self.range.contains(key))
        });
        let recent = self.memtables_from(self.current().unflushed).filter_map(|generation| {
            generation.memtable.keys.read().range(&self.range).next_back().map(|(key, _)| key.clone())
        });
        stored.chain(recent).max()
    }
}

impl Drop for Rows {
    fn drop(&mut self) {
        // If the table was dropped, this is how the stores hear of it soon.
        let (map, node) = (self.storage.control.map(), self.storage.host.node);
        if !map.tables.contains_key(&self.table) {
            let segments = self.states.iter().flat_map(|state| state.manifest.segments());
            self.storage.segments.release(segments.map(Arc::as_ref));
        }
        if map.tablets_in(self.table, &self.range).all(|tablet| tablet.owner.node != node) {
            let segments = self.current().manifest.segments();
            segments.for_each(|segment| self.forget(segment));
        }
        let grace =
            self.last_scan.map_or(Duration::ZERO, |planned| SCAN_GRACE.saturating_sub(planned.elapsed()));
        self.storage.discard(std::mem::take(&mut self.memtables), grace);
    }
}
