//! Files under one directory. Whatever may wait for the device runs on a blocking thread.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use lg_types::directory;
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, IFlags, fallocate, ioctl_getflags, ioctl_setflags};
use rustix::io::Errno;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::commits::CommitFile;
use super::{Disk, FileInfo, Writer};

/// Several times what the journals of a busy node take.
const RESERVE: u64 = 1 << 30;
const DESCRIPTOR_RETRY: Duration = Duration::from_millis(50);
const STUCK_RETRY: Duration = Duration::from_secs(2);
/// More than a full thin device is likely to have left over from deleted files.
const TRIAL_BYTES: usize = 32 << 20;
/// Beyond so many the oldest is synced, since its writer may have gone.
const MOST_UNSYNCED: usize = 128;

thread_local! {
    /// This thread is one writer's own. See [`Disk::host`].
    static MAY_BLOCK: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone)]
pub struct RealDisk(Arc<Root>);

struct Root {
    dir: PathBuf,
    stopped: AtomicBool,
    has_synced: AtomicBool,
    /// It has failed, and a restart would fail too. Until that ends its changes hang, so the node is set aside, and serves on.
    is_stuck: AtomicBool,
    trying: tokio::sync::Mutex<()>,
    /// The last file to be overwritten. Opening it again would be a fifth of a commit's work.
    overwritten: Mutex<Option<CommitFile>>,
    /// Files stay open from a write to their sync. The kernel may evict a closed one, and forget that writing it back failed.
    unsynced: Mutex<VecDeque<(PathBuf, File)>>,
}

impl RealDisk {
    /// Creates `dir` if it is missing.
    pub fn open(dir: impl Into<PathBuf>) -> io::Result<Arc<RealDisk>> {
        let dir = std::path::absolute(dir.into())?;
        directory::create(&dir)?;
        // Only btrfs has this flag.
        let _ = write_in_place(&dir);
        Ok(Arc::new(RealDisk(Arc::new(Root {
            dir,
            stopped: AtomicBool::new(false),
            has_synced: AtomicBool::new(false),
            is_stuck: AtomicBool::new(false),
            trying: Default::default(),
            overwritten: Mutex::default(),
            unsynced: Mutex::default(),
        }))))
    }

    /// `work` is repeated while it lacks a file descriptor.
    async fn run<T: Send + 'static>(
        &self,
        name: &str,
        work: impl Fn(&Root, &Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (root, path) = (self.0.clone(), self.0.dir.join(name));
        let mut attempt = move || match work(&root, &path) {
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => None,
            result => Some(result.map_err(|error| explain(&path, error))),
        };
        loop {
            let once = move || (attempt(), attempt);
            let outcome;
            (outcome, attempt) =
                if MAY_BLOCK.get() { once() } else { tokio::task::spawn_blocking(once).await? };
            match outcome {
                Some(result) => return result,
                None => sleep(DESCRIPTOR_RETRY).await,
            }
        }
    }

    async fn change(
        &self,
        name: &str,
        work: impl Fn(&Root, &Path) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let unless_stopped = move |root: &Root, path: &Path| match root.stopped.load(SeqCst) {
            true => Err(super::stopped()),
            false => work(root, path).inspect_err(|error| root.look_into(error)),
        };
        let outcome = self.run(name, unless_stopped).await;
        while outcome.is_err() && self.0.is_stuck.load(SeqCst) {
            let _turn = self.0.trying.lock().await;
            if !self.0.is_stuck.load(SeqCst) {
                break;
            }
            sleep(STUCK_RETRY).await;
            if self.run("", |_, dir| try_to_save(dir)).await.is_ok() {
                self.0.is_stuck.store(false, SeqCst);
            }
        }
        outcome
    }
}

impl Root {
    fn keep_open(&self, path: &Path, file: File) -> io::Result<()> {
        let oldest = {
            let mut all = self.unsynced.lock();
            if all.iter().all(|(own, _)| own != path) {
                all.push_back((path.into(), file));
            }
            if all.len() > MOST_UNSYNCED { all.pop_front() } else { None }
        };
        oldest.map_or(Ok(()), |(_, file)| self.stop_unless(file.sync_data()))
    }

    fn take_unsynced(&self, path: &Path) -> Option<File> {
        let mut all = self.unsynced.lock();
        let nth = all.iter().position(|(own, _)| own == path)?;
        all.remove(nth).map(|(_, file)| file)
    }

    /// Where the file system has room, it is a thin device that has run out, and that has lost a write.
    fn had_no_room(&self, error: &io::Error) -> bool {
        match error.kind() {
            ErrorKind::StorageFull => free_and_reserve(&self.dir).is_ok_and(|(free, reserve)| free < reserve),
            kind => kind == ErrorKind::QuotaExceeded,
        }
    }

    fn stop_unless(&self, synced: io::Result<()>) -> io::Result<()> {
        match &synced {
            Ok(()) => self.has_synced.store(true, SeqCst),
            Err(error) if error.kind() == ErrorKind::StorageFull => {
                self.get_stuck("its device is full", error)
            }
            Err(error) => self.look_into(error),
        }
        synced.inspect_err(|_| self.stopped.store(true, SeqCst))
    }

    /// A file system turns read-only if its own journal is what finds a thin device full.
    fn look_into(&self, error: &io::Error) {
        if nameless_file(&self.dir).is_err_and(|refusal| refusal.kind() == ErrorKind::ReadOnlyFilesystem) {
            self.get_stuck("its file system has turned read-only", error);
        }
    }

    fn get_stuck(&self, why: &str, error: &io::Error) {
        if self.has_synced.load(SeqCst) && !self.is_stuck.swap(true, SeqCst) {
            self.stopped.store(true, SeqCst);
            tracing::error!("{} takes no more writes, since {why}: {error}", self.dir.display());
        }
    }
}

#[async_trait::async_trait]
impl Disk for RealDisk {
    async fn list(&self, dir: &str) -> io::Result<Vec<FileInfo>> {
        self.run(dir, |_, dir| {
            let mut files = Vec::new();
            for entry in if_found(fs::read_dir(dir))?.into_iter().flatten() {
                let entry = entry?;
                if let Some(metadata) = if_found(entry.metadata())?.filter(fs::Metadata::is_file) {
                    let name = entry.file_name().to_string_lossy().into_owned();
                    files.push(FileInfo { name, len: metadata.len() });
                }
            }
            files.sort_by(|a, b| a.name.cmp(&b.name));
            Ok(files)
        })
        .await
    }

    async fn read(&self, name: &str, offset: u64, len: usize) -> io::Result<Bytes> {
        self.run(name, move |_, path| read(path, offset, len)).await
    }

    async fn birth(&self, name: &str) -> Option<std::time::SystemTime> {
        self.run(name, |_, path| fs::metadata(path)?.created()).await.ok()
    }

    async fn uncache(&self, name: &str) -> io::Result<()> {
        self.run(name, |_, path| uncache(&File::open(path)?)).await
    }

    fn read_ranges_blocking(&self, name: &str, ranges: &[Range<u64>]) -> io::Result<Vec<u8>> {
        let path = self.0.dir.join(name);
        let asked = Once::new();
        let append = |file: &File, range: &Range<u64>, data: &mut Vec<u8>| {
            read_cached(file, range, data).or_else(|_| {
                // A row's bands lie far apart. Asked for together, they cost one wait for the device.
                asked.call_once(|| ranges.iter().for_each(|range| read_ahead(file, range)));
                let start = data.len();
                data.resize(start + len(range), 0);
                file.read_exact_at(&mut data[start..], range.start)
            })
        };
        read_ranges(&path, ranges, append).map_err(|error| explain(&path, error))
    }

    fn read_ranges_cached(&self, name: &str, ranges: &[Range<u64>]) -> Option<Vec<u8>> {
        read_ranges(&self.0.dir.join(name), ranges, read_cached).ok()
    }

    async fn write(&self, name: &str, offset: u64, data: Bytes) -> io::Result<()> {
        self.change(name, move |root, path| {
            directory::create(parent(path))?;
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            file.write_all_at(&data, offset)?;
            root.keep_open(path, file)
        })
        .await
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        self.change(name, |root, path| {
            // The path may lead to another file by now, so the one that was kept open only holds its place.
            let (file, kept) = (File::open(path)?, root.take_unsynced(path));
            root.stop_unless(file.sync_data())?;
            drop((file, kept));
            root.stop_unless(File::open(parent(path))?.sync_all())
        })
        .await
    }

    async fn overwrite(&self, name: &str, offset: u64, data: Bytes) -> io::Result<()> {
        self.change(name, move |root, path| {
            let kept = root.overwritten.lock().take().filter(|kept| kept.path == path && offset > 0);
            let mut commits = kept.map_or_else(|| CommitFile::open(path), Ok)?;
            // Filling the file left it cached in huge pages, and each commit would walk all of one.
            if offset == 0 {
                uncache(&commits.file)?;
            }
            match commits.write(offset, &data) {
                Err(error) if root.had_no_room(&error) => return Err(error),
                written => root.stop_unless(written)?,
            }
            if commits.is_deleted()? {
                return Err(ErrorKind::NotFound.into());
            }
            *root.overwritten.lock() = Some(commits);
            Ok(())
        })
        .await
    }

    async fn host(&self, writer: Writer) -> io::Result<()> {
        // The thread ends with this task, or a runtime that shuts down would wait for it for ever.
        let (_alive, dropped) = oneshot::channel::<()>();
        let until_dropped = async {
            tokio::select! {
                biased;
                _ = dropped => Ok(()),
                result = writer => result,
            }
        };
        let run = || {
            MAY_BLOCK.set(true);
            let result = Handle::current().block_on(until_dropped);
            MAY_BLOCK.set(false);
            result
        };
        tokio::task::spawn_blocking(run).await?
    }

    /// The runtime's timers round up to a millisecond, and then wait for the core thread's turn.
    async fn pause_until(&self, time: Instant) {
        std::thread::sleep(time - Instant::now());
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.0.dir.join(from);
        self.change(to, move |root, to| {
            // Opened first, since the renaming cannot be repeated.
            let dir = File::open(parent(to))?;
            fs::rename(&from, to)?;
            root.take_unsynced(to);
            root.take_unsynced(&from).map_or(Ok(()), |file| root.keep_open(to, file))?;
            root.stop_unless(dir.sync_all())
        })
        .await
    }

    fn has_stopped(&self) -> bool {
        self.0.stopped.load(SeqCst)
    }

    async fn is_nearly_full(&self) -> io::Result<bool> {
        self.run("", |_, dir| free_and_reserve(dir).map(|(free, reserve)| free < reserve)).await
    }

    /// Up to half of the reserve. Where long logs have taken that, only a sliver, for the deletions that trim them.
    async fn room_to_shrink(&self) -> io::Result<u64> {
        let room = |(free, reserve): (u64, u64)| free.saturating_sub(reserve / 2).max(free / 32);
        self.run("", move |_, dir| free_and_reserve(dir).map(room)).await
    }

    async fn allocate(&self, name: &str, len: u64) -> io::Result<()> {
        self.change(name, move |_, path| {
            match fallocate(File::options().write(true).open(path)?, FallocateFlags::KEEP_SIZE, 0, len) {
                Err(error @ (Errno::NOSPC | Errno::DQUOT)) => Err(error.into()),
                // Not every file system can, and any other failure shows in the writes.
                _ => Ok(()),
            }
        })
        .await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.change(name, |root, path| {
            root.take_unsynced(path);
            if_found(fs::remove_file(path)).map(drop)
        })
        .await
    }
}

/// New files in `dir` will not be copied on write, so the space that the journals set aside serves on a full disk.
fn write_in_place(dir: &Path) -> io::Result<()> {
    let dir = File::open(dir)?;
    Ok(ioctl_setflags(&dir, ioctl_getflags(&dir)? | IFlags::NOCOW)?)
}

fn nameless_file(dir: &Path) -> io::Result<File> {
    File::options().write(true).custom_flags(libc::O_TMPFILE).open(dir)
}

fn try_to_save(dir: &Path) -> io::Result<()> {
    let file = nameless_file(dir)?;
    file.write_all_at(&vec![1; TRIAL_BYTES], 0).and_then(|()| file.sync_data())
}

fn free_and_reserve(dir: &Path) -> io::Result<(u64, u64)> {
    let disk = rustix::fs::statvfs(dir)?;
    // A file system that makes inodes as it goes counts none.
    let free = if disk.f_files > 0 && disk.f_favail == 0 { 0 } else { disk.f_bavail * disk.f_frsize };
    Ok((free, RESERVE.min(disk.f_blocks * disk.f_frsize / 10)))
}

fn read(path: &Path, offset: u64, len: usize) -> io::Result<Bytes> {
    let file = File::open(path)?;
    let mut data = vec![0; file.metadata()?.len().saturating_sub(offset).min(len as u64) as usize];
    file.read_exact_at(&mut data, offset)?;
    Ok(data.into())
}

fn uncache(file: &File) -> io::Result<()> {
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// Appends all of `range` or nothing, in room that `data` has. That room is not zeroed first.
fn read_cached(file: &File, range: &Range<u64>, data: &mut Vec<u8>) -> io::Result<()> {
    let room = &mut data.spare_capacity_mut()[..len(range)];
    let room = libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() };
    let offset = range.start.try_into().map_err(|_| ErrorKind::InvalidInput)?;
    // SAFETY: the kernel writes only to `room`, and has filled it if it returns its length.
    unsafe {
        if libc::preadv2(file.as_raw_fd(), &raw const room, 1, offset, libc::RWF_NOWAIT)
            != room.iov_len as isize
        {
            return Err(ErrorKind::WouldBlock.into());
        }
        data.set_len(data.len() + room.iov_len);
    }
    Ok(())
}

fn len(range: &Range<u64>) -> usize {
    range.end.saturating_sub(range.start) as usize
}

/// Only a hint: the read that follows reports any failure.
fn read_ahead(file: &File, range: &Range<u64>) {
    let len = NonZeroU64::new(len(range) as u64);
    let _ = len.map(|len| rustix::fs::fadvise(file, range.start, Some(len), rustix::fs::Advice::WillNeed));
}

fn read_ranges(
    path: &Path,
    ranges: &[Range<u64>],
    append: impl Fn(&File, &Range<u64>, &mut Vec<u8>) -> io::Result<()>,
) -> io::Result<Vec<u8>> {
    let (file, mut data) = (File::open(path)?, Vec::new());
    data.try_reserve_exact(ranges.iter().map(len).fold(0, usize::saturating_add))?;
    ranges.iter().try_for_each(|range| append(&file, range, &mut data))?;
    Ok(data)
}

fn parent(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Names the file, and gives the error the kind that [`Disk`] promises.
fn explain(path: &Path, error: io::Error) -> io::Error {
    let kind = match Errno::from_io_error(&error) {
        // The last two are a file system's own failed checks.
        Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN) => ErrorKind::InvalidData,
        Some(Errno::DQUOT) => ErrorKind::StorageFull,
        _ => error.kind(),
    };
    io::Error::new(kind, format!("{}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_is_open_from_its_write_to_its_sync_but_only_so_many_are() {
        let dir = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(dir.path()).unwrap();
        let open = || {
            let targets =
                fs::read_dir("/proc/self/fd").unwrap().filter_map(|own| fs::read_link(own.ok()?.path()).ok());
            targets.filter(|target| target.starts_with(dir.path())).count()
        };
        for name in ["a", "a", "b", "c"] {
            disk.write(name, 0, "text".into()).await.unwrap();
        }
        assert_eq!(open(), 3);
        disk.rename("a", "b").await.unwrap();
        disk.sync("b").await.unwrap();
        disk.remove("c").await.unwrap();
        assert_eq!(open(), 0);
        for name in 0..=MOST_UNSYNCED {
            disk.write(&name.to_string(), 0, "text".into()).await.unwrap();
        }
        assert_eq!(open(), MOST_UNSYNCED);
    }

    #[test]
    fn errors_have_the_kinds_that_callers_act_on() {
        let kind = |errno: Errno| explain(Path::new("file"), errno.into()).kind();
        assert_eq!([Errno::NOSPC, Errno::DQUOT].map(kind), [ErrorKind::StorageFull; 2]);
        assert_eq!(
            [Errno::IO, Errno::ACCESS].map(kind),
            [ErrorKind::InvalidData, ErrorKind::PermissionDenied]
        );
    }
}
