//! A disk in memory that fails in the ways real ones do, as a seed decides.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

use super::{BLOCK, Disk, FileInfo};

/// What a power cut keeps or loses as a whole.
const SECTOR: usize = 512;

pub struct MemoryDisk {
    state: Mutex<State>,
    stalled: watch::Sender<bool>,
}

/// A disk's durable contents at one moment. The default is an empty disk.
#[derive(Clone, Default)]
pub struct Image(BTreeMap<String, File>);

struct State {
    files: BTreeMap<String, File>,
    rng: fastrand::Rng,
    sync_time: Duration,
    least_sync_time: Duration,
    time_a_block: Duration,
    full: bool,
    nearly_full: bool,
    copies_on_write: bool,
    reads_fail: bool,
    fail_next_sync: bool,
    stopped: bool,
}

#[derive(Clone, Default)]
struct File {
    /// `None` until the first sync.
    durable: Option<Arc<Vec<u8>>>,
    unsynced: Vec<(usize, Bytes)>,
    /// What the cache has, and the device never will.
    cached: Vec<(usize, Bytes)>,
    /// Reads that include one of these offsets fail.
    unreadable: BTreeSet<usize>,
    allocated: usize,
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Arc<MemoryDisk> {
        let state = State {
            files: BTreeMap::new(),
            rng: fastrand::Rng::with_seed(seed),
            sync_time: Duration::ZERO,
            least_sync_time: Duration::ZERO,
            time_a_block: Duration::ZERO,
            full: false,
            nearly_full: false,
            copies_on_write: false,
            reads_fail: false,
            fail_next_sync: false,
            stopped: false,
        };
        Arc::new(MemoryDisk { state: Mutex::new(state), stalled: watch::Sender::new(false) })
    }

    /// Cuts the power: each unsynced write is kept, lost or torn. Stop the disk's users first.
    pub fn crash(&self) {
        let State { files, rng, stopped, .. } = &mut *self.state.lock();
        *stopped = false;
        files.retain(|_, file| file.durable.is_some() || rng.bool());
        for file in files.values_mut() {
            file.cached.clear();
            let contents = Arc::make_mut(file.durable.get_or_insert_default());
            for (mut offset, mut data) in file.unsynced.drain(..) {
                let kept_of_two = rng.u8(0..=2);
                while !data.is_empty() {
                    let sector = data.split_to(data.len().min(SECTOR - offset % SECTOR));
                    if rng.u8(0..2) < kept_of_two {
                        put(contents, offset, &sector);
                    }
                    offset += sector.len();
                }
            }
        }
    }

    pub fn image(&self) -> Image {
        let files = &self.state.lock().files;
        let synced = files.iter().filter(|(_, file)| file.durable.is_some());
        let copy = |file: &File| File { durable: file.durable.clone(), ..File::default() };
        Image(synced.map(|(name, file)| (name.clone(), copy(file))).collect())
    }

    /// Rolls the disk back, or with `Image::default()` wipes it.
    pub fn restore(&self, image: Image) {
        self.state.lock().files = image.0;
    }

    /// Flips one bit in a file whose name starts with `prefix`, and names that file.
    pub fn corrupt(&self, prefix: &str) -> Option<String> {
        let State { files, rng, .. } = &mut *self.state.lock();
        let chosen = files.iter_mut().filter(|(name, _)| name.starts_with(prefix));
        let (name, contents) = rng.choice(
            chosen.filter_map(|(name, file)| Some((name, file.durable.as_mut()?))).collect::<Vec<_>>(),
        )?;
        // Preallocated files end in zeros, where a flip would test nothing.
        let used = contents.iter().rposition(|&byte| byte != 0)?;
        Arc::make_mut(contents)[rng.usize(..=used)] ^= 1 << rng.u8(..8);
        Some(name.clone())
    }

    /// Flips a bit near the start of about this share of the blocks, in the files whose names start with `prefix`.
    /// Most of a journal's block is padding, where a flip does no harm.
    pub fn rot(&self, prefix: &str, share: f64) {
        let State { files, rng, .. } = &mut *self.state.lock();
        let chosen = files.iter_mut().filter(|(name, _)| name.starts_with(prefix));
        for contents in chosen.filter_map(|(_, file)| file.durable.as_mut()) {
            for block in Arc::make_mut(contents).chunks_mut(BLOCK) {
                if rng.f64() < share {
                    block[rng.usize(..block.len().min(32))] ^= 1 << rng.u8(..8);
                }
            }
        }
    }

    /// Makes one byte of a file unreadable for good, as a bad sector does.
    pub fn spoil(&self, name: &str, offset: usize) {
        self.state.lock().file(name).expect("the file exists").unreadable.insert(offset);
    }

    /// Reads see `data` until the file leaves the cache, as after a failed sync, or rot under a cached page.
    pub fn put_in_cache(&self, name: &str, offset: usize, data: Bytes) {
        self.state.lock().file(name).expect("the file exists").cached.push((offset, data));
    }

    /// While so, every read fails as if at a bad sector.
    pub fn set_unreadable(&self, unreadable: bool) {
        self.state.lock().reads_fail = unreadable;
    }

    /// While stalled, no sync returns.
    pub fn set_stalled(&self, stalled: bool) {
        self.stalled.send_replace(stalled);
    }

    /// While full, it will take no write at all.
    pub fn copy_on_write(&self) {
        self.state.lock().copies_on_write = true;
    }

    /// While full, no file can grow past what was allocated to it.
    pub fn set_full(&self, full: bool) {
        self.state.lock().full = full;
    }

    /// It then takes only the shards that free more, but still journals.
    pub fn set_nearly_full(&self, nearly_full: bool) {
        self.state.lock().nearly_full = nearly_full;
    }

    /// Each sync takes a random time up to this.
    pub fn set_sync_time(&self, time: Duration) {
        self.state.lock().sync_time = time;
    }

    pub fn set_least_sync_time(&self, time: Duration) {
        self.state.lock().least_sync_time = time;
    }

    /// A write takes this much longer for each of its blocks.
    pub fn set_time_a_block(&self, time: Duration) {
        self.state.lock().time_a_block = time;
    }

    /// Whether the next sync fails, which stops the disk until its next crash.
    pub fn set_failing(&self, failing: bool) {
        self.state.lock().fail_next_sync = failing;
    }

    fn changing(&self) -> io::Result<MutexGuard<'_, State>> {
        Some(self.state.lock()).filter(|state| !state.stopped).ok_or_else(super::stopped)
    }

    async fn await_sync(&self) -> io::Result<MutexGuard<'_, State>> {
        let time = {
            let state = &mut *self.state.lock();
            state.sync_time.mul_f64(state.rng.f64()).max(state.least_sync_time)
        };
        if time >= Duration::from_millis(1) {
            tokio::time::sleep(time).await;
        }
        while *self.stalled.borrow() {
            let _ = self.stalled.subscribe().wait_for(|stalled| !stalled).await;
        }
        let mut state = self.changing()?;
        if std::mem::take(&mut state.fail_next_sync) {
            state.stopped = true;
            return Err(io::Error::other("the sync failed"));
        }
        Ok(state)
    }
}

impl State {
    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        self.files.get_mut(name).ok_or_else(|| io::Error::new(ErrorKind::NotFound, name))
    }

    /// The whole file, if these ranges of it can be read.
    fn readable(&mut self, name: &str, ranges: &[Range<u64>]) -> io::Result<Arc<Vec<u8>>> {
        let (all_fail, file) = (self.reads_fail, self.file(name)?);
        let is_read = |&offset: &usize| ranges.iter().any(|range| range.contains(&(offset as u64)));
        match all_fail || file.unreadable.iter().any(is_read) {
            true => Err(io::Error::new(ErrorKind::InvalidData, format!("{name} cannot be read"))),
            false => Ok(file.contents()),
        }
    }
}

impl File {
    fn len(&self) -> usize {
        let ends = self.unsynced.iter().map(|(offset, data)| offset + data.len());
        ends.fold(self.durable.as_ref().map_or(0, |contents| contents.len()), usize::max)
    }

    fn room(&self) -> usize {
        self.len().max(self.allocated)
    }

    fn contents(&self) -> Arc<Vec<u8>> {
        let mut contents = self.durable.clone().unwrap_or_default();
        let writes = self.cached.iter().chain(&self.unsynced);
        writes.for_each(|(offset, data)| put(Arc::make_mut(&mut contents), *offset, data));
        contents
    }
}

fn put(contents: &mut Vec<u8>, offset: usize, data: &[u8]) {
    contents.resize(contents.len().max(offset + data.len()), 0);
    contents[offset..][..data.len()].copy_from_slice(data);
}

#[async_trait::async_trait]
impl Disk for MemoryDisk {
    async fn is_nearly_full(&self) -> io::Result<bool> {
        Ok(self.state.lock().nearly_full)
    }

    async fn allocate(&self, name: &str, len: u64) -> io::Result<()> {
        let mut state = self.changing()?;
        let (is_full, file) = (state.full, state.file(name)?);
        if is_full && len as usize > file.room() {
            return Err(ErrorKind::StorageFull.into());
        }
        file.allocated = file.allocated.max(len as usize);
        Ok(())
    }

    async fn list(&self, dir: &str) -> io::Result<Vec<FileInfo>> {
        let files = &self.state.lock().files;
        let inside = files.iter().filter_map(|(path, file)| {
            let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
            (parent == dir).then(|| FileInfo { name: name.to_owned(), len: file.len() as u64 })
        });
        Ok(inside.collect())
    }

    async fn read(&self, name: &str, offset: u64, len: usize) -> io::Result<Bytes> {
        let range = offset..offset.saturating_add(len as u64);
        let contents = self.state.lock().readable(name, &[range])?;
        let rest = contents.get(offset as usize..).unwrap_or_default();
        Ok(Bytes::copy_from_slice(&rest[..len.min(rest.len())]))
    }

    async fn uncache(&self, name: &str) -> io::Result<()> {
        self.state.lock().file(name).map(|file| file.cached.clear())
    }

    fn read_ranges_blocking(&self, name: &str, ranges: &[Range<u64>]) -> io::Result<Vec<u8>> {
        let contents = self.state.lock().readable(name, ranges)?;
        let parts = ranges.iter().map(|range| contents.get(range.start as usize..range.end as usize));
        Ok(parts.collect::<Option<Vec<_>>>().ok_or(ErrorKind::UnexpectedEof)?.concat())
    }

    fn read_ranges_cached(&self, name: &str, ranges: &[Range<u64>]) -> Option<Vec<u8>> {
        let is_cached = self.state.lock().rng.u8(..4) > 0;
        self.read_ranges_blocking(name, ranges).ok().filter(|_| is_cached)
    }

    async fn write(&self, name: &str, offset: u64, data: Bytes) -> io::Result<()> {
        let time = self.state.lock().time_a_block * (data.len() / BLOCK) as u32;
        if !time.is_zero() {
            tokio::time::sleep(time).await;
        }
        let mut state = self.changing()?;
        let grows = || offset as usize + data.len() > state.files.get(name).map_or(0, File::room);
        if state.full && (grows() || state.copies_on_write) {
            return Err(ErrorKind::StorageFull.into());
        }
        state.files.entry(name.to_owned()).or_default().unsynced.push((offset as usize, data));
        Ok(())
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        let mut state = self.await_sync().await?;
        let file = state.file(name)?;
        let contents = Arc::make_mut(file.durable.get_or_insert_default());
        file.unsynced.drain(..).for_each(|(offset, data)| put(contents, offset, &data));
        Ok(())
    }

    async fn overwrite(&self, name: &str, offset: u64, data: Bytes) -> io::Result<()> {
        assert!(offset.is_multiple_of(BLOCK as u64) && data.len().is_multiple_of(BLOCK));
        self.write(name, offset, data).await?;
        self.sync(name).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.await_sync().await?;
        let mut file = std::mem::take(state.file(from)?);
        file.durable.get_or_insert_default();
        state.files.remove(from);
        state.files.insert(to.to_owned(), file);
        Ok(())
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.changing()?.files.remove(name);
        Ok(())
    }
}
