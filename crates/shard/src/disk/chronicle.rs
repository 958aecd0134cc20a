//! A file that holds a copy of something: its format's version, a whole state, and the changes since, each in a frame.

use std::io;

use bytes::Bytes;

use super::frames::{frame, unframe};
use super::{Disk, read_if_present};

/// Changes may add this much to twice the size of the whole, before the file is replaced.
const SLACK: usize = 64 << 10;

pub struct Chronicle {
    name: &'static str,
    version: u32,
    len: usize,
    /// Zero until this run has written the whole, and after a failure.
    max_len: usize,
}

impl Chronicle {
    pub const fn new(name: &'static str, version: u32) -> Chronicle {
        Chronicle { name, version, len: 0, max_len: 0 }
    }

    /// The whole and then the changes. Damage leaves an older state, or none.
    pub async fn read(&self, disk: &dyn Disk) -> io::Result<Vec<Bytes>> {
        let (Chronicle { name, version, .. }, (found, frames)) = (self, self.read_any_version(disk).await?);
        if found != *version {
            return Err(io::Error::other(format!(
                "{name} has format version {found}; this build reads {version}"
            )));
        }
        Ok(frames)
    }

    /// Also returns the file's version, for the caller to judge.
    pub async fn read_any_version(&self, disk: &dyn Disk) -> io::Result<(u32, Vec<Bytes>)> {
        let file = self.bytes(disk).await?;
        let mut rest = &file[..];
        let Some(found) = unframe(&mut rest) else { return Ok((self.version, Vec::new())) };
        let frames = std::iter::from_fn(|| unframe(&mut rest)).map(|payload| file.slice_ref(payload));
        Ok((postcard::from_bytes(found).map_err(io::Error::other)?, frames.collect()))
    }

    async fn bytes(&self, disk: &dyn Disk) -> io::Result<Bytes> {
        let file = read_if_present(disk, self.name).await?;
        if file.is_empty() { read_if_present(disk, &self.stale_name()).await } else { Ok(file) }
    }

    /// Another version needs a new file.
    pub fn set_version(&mut self, version: u32) {
        if version != self.version {
            *self = Chronicle::new(self.name, version);
        }
    }

    fn stale_name(&self) -> String {
        format!("{}.stale", self.name)
    }

    /// Records that the file lacks changes, until it is next replaced. Renaming it takes no room.
    pub async fn mark_stale(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.max_len = 0;
        if exists(disk, self.name).await? {
            disk.rename(self.name, &self.stale_name()).await?;
        }
        Ok(())
    }

    pub async fn is_stale(&self, disk: &dyn Disk) -> io::Result<bool> {
        Ok(!exists(disk, self.name).await? && exists(disk, &self.stale_name()).await?)
    }

    /// Otherwise the next write must be [`Chronicle::replace`].
    pub fn takes_changes(&self) -> bool {
        self.len < self.max_len
    }

    pub async fn append(&mut self, disk: &dyn Disk, changes: &[Bytes]) -> io::Result<()> {
        let (max_len, mut bytes) = (std::mem::take(&mut self.max_len), Vec::new());
        changes.iter().for_each(|change| frame(&mut bytes, change));
        let len = self.len + bytes.len();
        disk.write(self.name, self.len as u64, bytes.into()).await?;
        disk.sync(self.name).await?;
        (self.len, self.max_len) = (len, max_len);
        Ok(())
    }

    pub async fn replace(&mut self, disk: &dyn Disk, whole: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        frame(&mut bytes, &postcard::to_stdvec(&self.version).map_err(io::Error::other)?);
        frame(&mut bytes, whole);
        (self.len, self.max_len) = (bytes.len(), 0);
        if let Err(error) = disk.replace(self.name, bytes.into()).await {
            // The journals need the room more.
            return disk.remove(&format!("{}.new", self.name)).await.and(Err(error));
        }
        disk.remove(&self.stale_name()).await?;
        self.max_len = 2 * self.len + SLACK;
        Ok(())
    }
}

async fn exists(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    match disk.read(name, 0, 1).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        read => read.map(|_| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[tokio::test(start_paused = true)]
    async fn damage_leaves_an_older_state_and_an_unknown_version_is_refused() {
        let (disk, mut chronicle) = (MemoryDisk::new(1), Chronicle::new("copy", 1));
        assert!(!chronicle.takes_changes());
        chronicle.replace(&*disk, b"whole").await.unwrap();
        let changes_begin = chronicle.len;
        chronicle.append(&*disk, &["change".into()]).await.unwrap();
        disk.crash();
        assert_eq!(chronicle.read(&*disk).await.unwrap(), ["whole", "change"]);
        let refusal = Chronicle::new("copy", 2).read(&*disk).await.unwrap_err();
        assert!(refusal.to_string().contains("format version 1"));

        let file = disk.read("copy", 0, usize::MAX).await.unwrap();
        for flipped in 0..file.len() {
            let mut damaged = file.to_vec();
            damaged[flipped] ^= 0x10;
            disk.replace("copy", damaged.into()).await.unwrap();
            let left: &[&str] = if flipped < changes_begin { &[] } else { &["whole"] };
            assert_eq!(chronicle.read(&*disk).await.unwrap(), left, "byte {flipped}");
        }
    }
}
