//! A node's files, real or simulated. Names are relative paths such as `segments/1f.0`.
//!
//! A write is durable only after a sync. A failed sync is never retried, since the kernel may have
//! dropped the pages and would report success: from then on, every change to the disk fails.
//!
//! Bytes that the device cannot read give `InvalidData`, and a disk that is full, also by a quota, `StorageFull`.
//! A want of file descriptors says nothing about the disk, so the asynchronous methods wait for it to end.

mod chronicle;
mod commits;
pub mod frames;
mod memory;
mod real;
mod salvage;

use std::io;
use std::ops::Range;
use std::pin::Pin;

use bytes::Bytes;
pub use chronicle::Chronicle;
pub use memory::{Image, MemoryDisk};
pub use real::RealDisk;
pub use salvage::{Salvaged, read_if_present, salvage};
use tokio::time::{Instant, sleep_until};

/// The unit of [`Disk::overwrite`].
pub const BLOCK: usize = 4096;

/// A task that does little but write to a [`Disk`].
pub type Writer = Pin<Box<dyn Future<Output = io::Result<()>> + Send>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileInfo {
    /// Without its directory.
    pub name: String,
    pub len: u64,
}

#[async_trait::async_trait]
pub trait Disk: Send + Sync + 'static {
    /// The files directly in `dir`, sorted by name. A missing directory has none.
    async fn list(&self, dir: &str) -> io::Result<Vec<FileInfo>>;

    /// Up to `len` bytes; fewer only at the file's end. `usize::MAX` reads to the end.
    async fn read(&self, name: &str, offset: u64, len: usize) -> io::Result<Bytes>;

    /// When a file or directory was made, if the file system knows.
    async fn birth(&self, _name: &str) -> Option<std::time::SystemTime> {
        None
    }

    /// Makes the next reads of a synced file come from the device, since a cache would hide damage.
    async fn uncache(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    /// The whole file as the device has it.
    async fn reread(&self, name: &str) -> io::Result<Bytes> {
        self.uncache(name).await?;
        let data = self.read(name, 0, usize::MAX).await?;
        // Reading caches it in huge pages, which make every `overwrite` slow.
        self.uncache(name).await.map(|()| data)
    }

    /// The ranges end to end, or `UnexpectedEof`. Call it inside `Host::blocking` or `Host::background`.
    fn read_ranges_blocking(&self, name: &str, ranges: &[Range<u64>]) -> io::Result<Vec<u8>>;

    /// Like [`Disk::read_ranges_blocking`], but `None` rather than wait for the device, or on any error.
    fn read_ranges_cached(&self, name: &str, ranges: &[Range<u64>]) -> Option<Vec<u8>>;

    /// Creates the file and its directory if need be. A full disk fails with `StorageFull`, harmlessly.
    async fn write(&self, name: &str, offset: u64, data: Bytes) -> io::Result<()>;

    /// Makes the file's contents and its name durable.
    async fn sync(&self, name: &str) -> io::Result<()>;

    /// Durably replaces whole [`BLOCK`]s of a synced file: the fastest way to commit.
    ///
    /// A file system that copies on write may give `StorageFull`. Only those blocks are then in doubt, so it can be repeated.
    async fn overwrite(&self, name: &str, offset: u64, data: Bytes) -> io::Result<()>;

    /// Runs `writer` where it can wait for the device itself, so that its writes cost no hand-off.
    async fn host(&self, writer: Writer) -> io::Result<()> {
        writer.await
    }

    /// A hosted writer's sleep.
    async fn pause_until(&self, time: Instant) {
        sleep_until(time).await;
    }

    /// Atomic and durable. Both names are in one directory.
    async fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// A missing file is no error. A crash may bring the file back.
    async fn remove(&self, name: &str) -> io::Result<()>;

    /// Whether it takes no more changes in this run. They may hang instead of failing, so their callers may never find out.
    fn has_stopped(&self) -> bool {
        false
    }

    /// Whether the space that is left should be kept for the journals, without which nothing can be deleted.
    async fn is_nearly_full(&self) -> io::Result<bool> {
        Ok(false)
    }

    /// How much a shard may take that is written to free more, even of the space that is kept for the journals.
    async fn room_to_shrink(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    /// Sets aside the space for a file to grow to `len`, where the file system can. Its length stays as it is.
    async fn allocate(&self, _name: &str, _len: u64) -> io::Result<()> {
        Ok(())
    }

    /// Atomically and durably makes `data` the whole file. A crash may leave `<name>.new` behind.
    async fn replace(&self, name: &str, data: Bytes) -> io::Result<()> {
        let draft = format!("{name}.new");
        self.remove(&draft).await?;
        self.write(&draft, 0, data).await?;
        self.sync(&draft).await?;
        self.rename(&draft, name).await
    }
}

fn stopped() -> io::Error {
    io::Error::other("the disk takes no more writes after a failed sync")
}
