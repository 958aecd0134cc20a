//! The disk that queries spill to. Its work has threads of its own, so that a disk that hangs holds none of the
//! queries', and it is timed, so that they can go round the node.

mod runs;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lg_types::{Error, Host, Result, error};
use parking_lot::Mutex;

pub use self::runs::Runs;

/// Spills leave this much of the disk to the logs and segments that share it.
const DISK_RESERVE: u64 = 2 << 30;
/// A disk that finishes anything in this time is only busy.
const HUNG: Duration = Duration::from_secs(5);
const CHECK_EVERY: Duration = Duration::from_millis(500);

pub struct SpillDisk {
    host: Arc<Host>,
    dir: PathBuf,
    /// How many threads wait for it, and when one last finished, or began while it was idle.
    waiting: Mutex<(usize, Instant)>,
}

/// A file with no name, so it is gone once dropped, or if the process dies.
#[derive(Clone)]
pub struct Spilled {
    disk: Arc<SpillDisk>,
    file: Arc<File>,
    len: u64,
    unwritten: Vec<u8>,
}

/// Some bytes of a [`Spilled`] file, which are read together.
#[derive(Clone, Copy)]
pub struct Extent {
    start: u64,
    len: usize,
    checksum: u32,
}

impl SpillDisk {
    pub fn new(host: Arc<Host>, dir: PathBuf) -> Arc<SpillDisk> {
        Arc::new(SpillDisk { host, dir, waiting: Mutex::new((0, Instant::now())) })
    }

    pub async fn create(self: &Arc<Self>) -> Result<Spilled> {
        // Not at the node's start, when the disk may have had no room for a directory.
        let create = |dir: &Path| std::fs::create_dir_all(dir).and_then(|()| tempfile::tempfile_in(dir));
        let file = self.clone().run(create).await?.into();
        Ok(Spilled { disk: self.clone(), file, len: 0, unwritten: Vec::new() })
    }

    /// Gives `work` the directory for its files.
    async fn run<T: Send + 'static>(
        self: Arc<Self>,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let disk = self.clone();
        self.host.blocking(move || disk.timed(work)).await.map_err(failed)
    }

    fn timed<T>(&self, work: impl FnOnce(&Path) -> T) -> T {
        {
            let (threads, since) = &mut *self.waiting.lock();
            (*threads, *since) = (*threads + 1, if *threads == 0 { Instant::now() } else { *since });
        }
        let result = work(&self.dir);
        let (threads, since) = &mut *self.waiting.lock();
        (*threads, *since) = (*threads - 1, Instant::now());
        result
    }

    /// For the gateway, whose work no other node can take over.
    pub async fn unless_hung<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            result = work => result,
            () = self.until_hung(|| true) => Err(hung()),
        }
    }

    /// Returns once it has hung while it `is_needed`.
    pub async fn until_hung(&self, is_needed: impl Fn() -> bool) {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            if matches!(*self.waiting.lock(), (1.., since) if since.elapsed() > HUNG) && is_needed() {
                return;
            }
        }
    }
}

impl Spilled {
    pub fn len(&self) -> u64 {
        self.len
    }

    /// What `write` adds can be read after the next [`Spilled::flush`].
    pub fn add(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Extent {
        let before = self.unwritten.len();
        write(&mut self.unwritten);
        let added = &self.unwritten[before..];
        Extent { start: self.len + before as u64, len: added.len(), checksum: crc32fast::hash(added) }
    }

    pub async fn flush(&mut self) -> Result<()> {
        let (file, offset, bytes) = (self.file.clone(), self.len, std::mem::take(&mut self.unwritten));
        self.len += bytes.len() as u64;
        let write = self.disk.clone().run(move |_| {
            let disk = rustix::fs::fstatvfs(&file)?;
            let has_room =
                disk.f_bavail * disk.f_frsize >= DISK_RESERVE.min(disk.f_blocks * disk.f_frsize / 10);
            has_room.then(|| file.write_all_at(&bytes, offset)).transpose()
        });
        write
            .await?
            .ok_or_else(|| error!(DISK_FULL, "the query needs to spill to disk, which is nearly full"))
    }

    pub fn read(
        &self,
        Extent { start, len, checksum }: Extent,
    ) -> impl Future<Output = Result<Vec<u8>>> + use<> {
        let (file, node, mut bytes) = (self.file.clone(), self.disk.host.node, vec![0; len]);
        self.disk.clone().run(move |_| {
            file.read_exact_at(&mut bytes, start)?;
            match crc32fast::hash(&bytes) == checksum {
                true => Ok(bytes),
                false => Err(io::Error::other(format!("node {node} read back other bytes than it wrote"))),
            }
        })
    }
}

pub fn hung() -> Error {
    error!(IO_ERROR, "the query must spill, and this node's disk does not answer; use another node")
}

fn failed(cause: io::Error) -> Error {
    match cause.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            error!(DISK_FULL, "could not spill to disk: {cause}")
        }
        _ => error!(IO_ERROR, "could not spill to disk: {cause}"),
    }
}
