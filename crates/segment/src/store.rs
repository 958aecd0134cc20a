//! The shards on this node's disk.
//!
//! Every copy that is ever written gets a file name of its own. So deleting a copy that nobody wanted
//! a moment ago cannot remove one that a repair has written since.

mod filters;
mod notes;
mod reads;
mod verify;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use imbl::OrdMap;
use lg_mux::{Net, Receiver, Responder};
use lg_shard::Disk;
use lg_shard::coding::DATA;
use lg_types::cluster::Control;
use lg_types::{Error, Host, Result, TableId, error};
use serde::Serialize;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout};

use self::filters::FilterPages;
pub(crate) use self::notes::Bookmark;
use self::reads::{Reader, Reads};
use crate::descriptor::Extent;
use crate::format::{Index, Label, QUICK_BYTES, Search};
use crate::protocol::{Find, HasRoom, HasStalled, Identify, Lookup, Put, Read, Released, Suspect};
use crate::{Cache, Config, Fingerprint, Found, SegmentId, ShardRef, Weighed};

const DIR: &str = "segments";

/// Syncing as it goes keeps a shard's dirty pages from delaying the log's fsyncs.
const SYNC_BYTES: usize = 2 << 20;

/// Each takes a blocking thread, for good if the disk hangs, and tablets need the other threads to open.
const MAX_WRITES: usize = 16;
/// By then its sender has given a shard up.
const WRITE_PATIENCE: Duration = Duration::from_secs(60);
/// A disk that finishes any step of a write in this time is only busy.
const STALLED: Duration = Duration::from_secs(5);

/// Notices are only hints, since sweeps and scrubs reach every file in the end.
const MAX_NOTICES: usize = 4096;

pub(crate) struct Store {
    pub host: Arc<Host>,
    pub disk: Arc<dyn Disk>,
    control: Arc<dyn Control>,
    /// Without a lock, which a scan's low-priority thread could be holding.
    pub files: ArcSwap<OrdMap<ShardRef, Arc<Stored>>>,
    /// Indexes for lookups, of this store's files and of those that this node rebuilds.
    indexes: Cache<ShardRef, CachedIndex>,
    filters: Cache<ShardRef, FilterPages>,
    suspects: mpsc::Sender<ShardRef>,
    pub reads: Reads,
    writes: Semaphore,
    /// When a step of a write last ended, or began on an idle disk.
    wrote_at: parking_lot::Mutex<Instant>,
}

pub(crate) struct Stored {
    pub name: String,
    pub table: TableId,
    pub shard: ShardRef,
    pub len: u64,
    pub damaged: AtomicBool,
    /// The checksums that owners expect of a shard of its name.
    sought: parking_lot::Mutex<Vec<u32>>,
    /// Every sweep needs it, and would otherwise read from every file.
    pub label: OnceLock<Label>,
}

impl Stored {
    fn new(name: String, table: TableId, shard: ShardRef, len: u64) -> Stored {
        let (damaged, sought, label) = Default::default();
        Stored { name, table, shard, len, damaged, sought, label }
    }
}

/// With where it was read. A lookup that names another place is for a file that this one has overwritten.
#[derive(Clone)]
struct CachedIndex(Extent, Arc<Index>);

impl Weighed for CachedIndex {
    fn bytes(&self) -> usize {
        self.1.bytes()
    }
}

/// What the store's upkeep should look at soon.
pub(crate) struct Notices {
    pub suspects: mpsc::Receiver<ShardRef>,
    pub released: mpsc::Receiver<Vec<ShardRef>>,
}

impl Store {
    pub async fn start(
        host: Arc<Host>,
        net: &Net,
        disk: Arc<dyn Disk>,
        control: Arc<dyn Control>,
        config: &Config,
    ) -> Result<(Arc<Store>, Notices)> {
        let (suspects, suspects_queue) = mpsc::channel(MAX_NOTICES);
        let (released, released_queue) = mpsc::channel(MAX_NOTICES);
        let indexes = crate::cache(config.index_cache_bytes, 4);
        let filters = crate::cache(config.index_cache_bytes / 16, 4);
        let (reads, writes) = (Reads::new(host.clone()), Semaphore::new(MAX_WRITES));
        let (files, wrote_at) = (ArcSwap::default(), Instant::now().into());
        let store = Arc::new(Store {
            host,
            disk,
            control,
            files,
            indexes,
            filters,
            suspects,
            reads,
            writes,
            wrote_at,
        });
        let (mut copies, mut damaged) = (BTreeMap::<_, Vec<_>>::new(), store.noted_damage().await);
        for file in store.disk.list(DIR).await.map_err(disk_error)? {
            let name = format!("{DIR}/{}", file.name);
            if name.ends_with(".new") {
                store.delete(&name).await;
            } else if let Some((table, shard)) = parse_name(&file.name) {
                let damaged = damaged.remove(&name).into();
                let file = Stored { damaged, ..Stored::new(name, table, shard, file.len) };
                copies.entry(shard).or_default().push(file);
            }
        }
        for gone in damaged {
            store.note_damage(&gone, false).await;
        }
        for copies in copies.into_values() {
            store.add(store.choose(copies).await?).await;
        }
        store.serve(net);
        net.serve(move |_, Released(shards), _| drop(released.try_send(shards)));
        Ok((store, Notices { suspects: suspects_queue, released: released_queue }))
    }

    /// A crash can bring back the damaged file that a repair replaced. None is deleted unless a sound one stays.
    async fn choose(&self, mut copies: Vec<Stored>) -> Result<Stored> {
        if copies.len() > 1 {
            for copy in &copies {
                self.set_damaged(copy, copy.verify(&*self.disk, Duration::ZERO).await.is_err()).await;
            }
            copies.sort_by_key(|copy| copy.damaged.load(Relaxed));
        }
        let kept = copies.remove(0);
        for other in copies.iter().filter(|_| !kept.damaged.load(Relaxed)) {
            // A killed process may not have synced its name.
            self.disk.sync(&kept.name).await.map_err(disk_error)?;
            self.delete(&other.name).await;
        }
        Ok(kept)
    }

    fn serve(self: &Arc<Self>, net: &Net) {
        let store = self.clone();
        net.accept(move |_, put: Put, done, chunks| {
            let store = store.clone();
            tokio::spawn(async move {
                match store.put(put, chunks).await {
                    Ok(()) => done.finish(),
                    Err(error) => done.abort(error),
                }
            });
        });
        let store = self.clone();
        net.serve(move |_, read: Read, responder| match store.read_quickly(read.shard, &read.ranges) {
            Some(bytes) => responder.reply(&Ok(bytes)),
            None => store.off_core(responder, move |store| store.read(read.shard, &read.ranges)),
        });
        let store = self.clone();
        net.serve(move |_, lookup: Lookup, responder| match store.look_up_quickly(&lookup) {
            Some(found) => responder.reply(&found),
            None => store.off_core(responder, move |store| store.look_up(&lookup)),
        });
        let store = self.clone();
        net.serve(move |_, find: Find, responder| match store.look_up_quickly(&find.lookup) {
            Some(found) => responder.reply(&found),
            None => store.off_core(responder, move |store| store.find(&find)),
        });
        let store = self.clone();
        net.serve(move |_, Identify(boot, wanted), responder| {
            let files = store.files.load();
            let is_sound = |wanted: &Fingerprint| {
                files
                    .get(&wanted.shard)
                    .is_some_and(|file| file.may_be(wanted) && !file.damaged.load(Relaxed))
            };
            responder.reply(&(boot == store.host.boot).then(|| wanted.iter().map(is_sound).collect()));
        });
        let store = self.clone();
        net.serve(move |_, HasRoom, responder| {
            let store = store.clone();
            tokio::spawn(async move { responder.reply(&store.check_room(None).await.is_ok()) });
        });
        let store = self.clone();
        net.serve(move |_, HasStalled, responder| {
            responder.reply(&(store.running_writes() > 0 && store.wrote_at.lock().elapsed() >= STALLED))
        });
        let store = self.clone();
        net.serve(move |_, Suspect(shard), _| store.suspect(shard));
    }

    fn off_core<T: Serialize + Send + 'static>(
        self: &Arc<Self>,
        responder: Responder<Result<T>>,
        work: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) {
        let (this, store) = (self.clone(), self.clone());
        tokio::spawn(async move {
            let result = this.reads.run(Reader::Caller, move || work(&store)).await;
            // Encoding copies it.
            this.host.spawn_blocking(move || responder.reply(&result));
        });
    }

    /// For this node's own bulk work, which must be off the core thread. It checks nothing.
    pub async fn read_own(self: &Arc<Self>, shard: ShardRef, ranges: &[Range<u64>]) -> Result<Bytes> {
        if let Some(bytes) = self.read_cached(shard, ranges) {
            return Ok(bytes);
        }
        let (store, ranges) = (self.clone(), ranges.to_vec());
        self.reads.run(Reader::OwnScan, move || store.read(shard, &ranges)).await
    }

    /// One step of taking a shard.
    async fn in_turn<T>(&self, step: impl Future<Output = Result<T, std::io::Error>>) -> Result<T> {
        let turn = timeout(WRITE_PATIENCE, self.writes.acquire()).await;
        let _turn = turn.map_err(|_| stalled_disk())?;
        if self.running_writes() == 1 {
            *self.wrote_at.lock() = Instant::now();
        }
        let outcome = step.await;
        *self.wrote_at.lock() = Instant::now();
        outcome.map_err(disk_error)
    }

    fn running_writes(&self) -> usize {
        MAX_WRITES - self.writes.available_permits()
    }

    async fn check_room(&self, from_reserve: Option<u64>) -> Result<()> {
        let is_full = match from_reserve {
            Some(bytes) => self.in_turn(self.disk.room_to_shrink()).await? < bytes,
            None => self.in_turn(self.disk.is_nearly_full()).await?,
        };
        if is_full { Err(error!(DISK_FULL, "its disk is nearly full")) } else { Ok(()) }
    }

    async fn put(&self, Put { boot, table, shard, from_reserve }: Put, chunks: Receiver) -> Result<()> {
        if boot != self.host.boot {
            return Err(another_run());
        }
        // Until then the disk may be another cluster's, and a shard of this one would make it look like ours.
        if self.control.map().version == 0 {
            return Err(error!(CANNOT_CONNECT_NOW, "it has not joined"));
        }
        self.check_room(from_reserve).await?;
        let kind = if usize::from(shard.position) < DATA { "parquet" } else { "parity" };
        let copy = self.host.random() as u32;
        let name = format!("{DIR}/{table}-{}-{}-{copy:08x}.{kind}", shard.segment, shard.position);
        let draft = format!("{name}.new");
        let written = self.write(&draft, chunks, from_reserve).await;
        if written.is_err() {
            let _ = self.in_turn(self.disk.remove(&draft)).await;
        }
        let len = written?;
        self.in_turn(self.disk.rename(&draft, &name)).await?;
        self.add(Stored::new(name, table, shard, len)).await;
        Ok(())
    }

    /// Returns the file's length.
    async fn write(&self, name: &str, mut chunks: Receiver, from_reserve: Option<u64>) -> Result<u64> {
        let (mut written, mut synced) = (0, 0);
        while let Some(chunk) = chunks.recv().await? {
            if written - synced >= SYNC_BYTES {
                self.in_turn(self.disk.sync(name)).await?;
                synced = written;
            }
            let offset = written as u64;
            // Other shards may have been let in to the same room.
            if let Some(len) = from_reserve {
                self.check_room(Some(len.saturating_sub(offset))).await?;
            }
            written += chunk.len();
            self.in_turn(self.disk.write(name, offset, chunk)).await?;
        }
        self.in_turn(self.disk.sync(name)).await.map(|()| written as u64)
    }

    async fn add(&self, file: Stored) {
        let file = Arc::new(file);
        let before = self.files.rcu(|files| files.update(file.shard, file.clone()));
        if let Some(replaced) = before.get(&file.shard) {
            self.remove(replaced).await;
        }
    }

    pub async fn remove(&self, file: &Arc<Stored>) {
        self.files.rcu(|files| match files.get(&file.shard) {
            Some(current) if Arc::ptr_eq(current, file) => Arc::new(files.without(&file.shard)),
            _ => files.clone(),
        });
        self.indexes.remove(&file.shard);
        self.filters.remove(&file.shard);
        self.delete(&file.name).await;
        if file.damaged.load(Relaxed) {
            self.note_damage(&file.name, false).await;
        }
    }

    async fn delete(&self, name: &str) {
        if let Err(error) = self.disk.remove(name).await {
            tracing::warn!("an unused shard could not be deleted: {error}");
        }
    }

    pub fn suspect(&self, shard: ShardRef) {
        let _ = self.suspects.try_send(shard);
    }

    /// Blocks, and checks nothing.
    fn read(&self, shard: ShardRef, ranges: &[Range<u64>]) -> Result<Bytes> {
        let files = self.files.load();
        let file = files.get(&shard).ok_or_else(|| error!(IO_ERROR, "the shard is missing"))?;
        let from_device = || self.reads.timed(|| self.disk.read_ranges_blocking(&file.name, ranges));
        let read = self.disk.read_ranges_cached(&file.name, ranges).map_or_else(from_device, Ok);
        read.map(Bytes::from).map_err(disk_error).inspect_err(|_| self.suspect(shard))
    }

    /// Blocks.
    fn read_checked(&self, shard: ShardRef, extents: &[Extent]) -> Result<Bytes> {
        let bytes = self.read(shard, &Extent::ranges(extents))?;
        if !Extent::verify(extents, &bytes) {
            self.suspect(shard);
            return Err(checksum_error());
        }
        Ok(bytes)
    }

    /// Waking another thread costs more than a small read from the page cache does.
    fn read_quickly(&self, shard: ShardRef, ranges: &[Range<u64>]) -> Option<Bytes> {
        if ranges.iter().map(|range| range.end - range.start).sum::<u64>() > QUICK_BYTES as u64 {
            return None;
        }
        self.read_cached(shard, ranges)
    }

    pub fn read_cached(&self, shard: ShardRef, ranges: &[Range<u64>]) -> Option<Bytes> {
        self.disk.read_ranges_cached(&self.files.load().get(&shard)?.name, ranges).map(Bytes::from)
    }

    pub fn cached_index(&self, lookup: &Lookup) -> Option<Arc<Index>> {
        let CachedIndex(place, index) = self.indexes.get(&lookup.shard)?;
        (place == lookup.index).then_some(index)
    }

    pub fn cache_index(&self, lookup: &Lookup, index: Arc<Index>) {
        self.indexes.insert(lookup.shard, CachedIndex(lookup.index, index));
    }

    fn look_up_quickly(&self, lookup: &Lookup) -> Option<Result<Found>> {
        let index = self.cached_index(lookup).filter(|_| lookup.spans.len() == 1)?;
        let search = Some(Search::new(&index, &lookup.spans, lookup.limit))
            .filter(|search| search.is_quick(&index))?;
        let extents = search.extents(&index);
        let bytes = self.read_quickly(lookup.shard, &Extent::ranges(&extents))?;
        Extent::verify(&extents, &bytes).then(|| search.finish(&index, &bytes))
    }

    /// Blocks.
    fn look_up(&self, lookup: &Lookup) -> Result<Found> {
        let read = || Index::decode(&self.read_checked(lookup.shard, &[lookup.index])?);
        let CachedIndex(place, index) = self
            .indexes
            .get_or_insert_with(&lookup.shard, || read().map(|index| CachedIndex(lookup.index, index)))?;
        let index = if place == lookup.index { index } else { read()? };
        let search = Search::new(&index, &lookup.spans, lookup.limit);
        let bytes = self.read_checked(lookup.shard, &search.extents(&index))?;
        search.finish(&index, &bytes)
    }
}

fn parse_name(name: &str) -> Option<(TableId, ShardRef)> {
    let mut numbers = name.split('-').map(|number| u64::from_str_radix(number, 16).ok());
    let (table, segment) = (TableId(numbers.next()??), SegmentId(numbers.next()??));
    Some((table, ShardRef { segment, position: numbers.next()??.try_into().ok()? }))
}

pub(crate) fn another_run() -> Error {
    error!(CANNOT_CONNECT_NOW, "the process that answers is not the one in the map")
}

pub(crate) fn stalled_disk() -> Error {
    error!(IO_ERROR, "its disk has stalled")
}

pub(crate) fn checksum_error() -> Error {
    error!(DATA_CORRUPTED, "the shard fails its checksum")
}

pub(crate) fn disk_error(error: std::io::Error) -> Error {
    match error.kind() {
        std::io::ErrorKind::StorageFull => error!(DISK_FULL, "{error}"),
        _ => error!(IO_ERROR, "{error}"),
    }
}
