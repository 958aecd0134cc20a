//! How a starting node reads what an earlier run left.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;

use super::{BLOCK, Disk};

/// Before a file that failed is read again.
const PAUSE: Duration = Duration::from_secs(1);
const PROBE: &str = "probe";

pub struct Salvaged {
    /// With zeros for the unreadable blocks.
    pub data: Bytes,
    /// The offset of each block that the device has lost.
    pub unreadable: BTreeSet<usize>,
}

/// The file as a power cut would leave it. The cache may hold more: a write that a killed process never synced,
/// or one whose sync failed, which no later sync will write.
///
/// Fails, and so calls nothing lost, if the disk as a whole is failing. That may pass, and on many nodes at once.
pub async fn salvage(disk: &dyn Disk, name: &str) -> io::Result<Salvaged> {
    disk.sync(name).await?;
    match disk.reread(name).await {
        Err(error) if error.kind() == ErrorKind::InvalidData => tracing::warn!("{error}"),
        whole => return whole.map(|data| Salvaged { data, unreadable: BTreeSet::new() }),
    }
    sleep(PAUSE).await;
    probe(disk).await?;
    let (mut data, mut unreadable) = (Vec::new(), BTreeSet::new());
    let len = length(disk, name).await?;
    for offset in (0..len).step_by(BLOCK) {
        match disk.read(name, offset as u64, BLOCK).await {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                unreadable.insert(offset);
                data.resize(len.min(offset + BLOCK), 0);
            }
            block => data.extend(block?),
        }
    }
    probe(disk).await?;
    Ok(Salvaged { data: data.into(), unreadable })
}

async fn length(disk: &dyn Disk, name: &str) -> io::Result<usize> {
    let (dir, name) = name.rsplit_once('/').unwrap_or(("", name));
    let file = disk.list(dir).await?.into_iter().find(|file| file.name == name);
    Ok(file.ok_or(ErrorKind::NotFound)?.len as usize)
}

/// Succeeds if the device takes a block and gives it back.
async fn probe(disk: &dyn Disk) -> io::Result<()> {
    disk.write(PROBE, 0, vec![1; BLOCK].into()).await?;
    disk.sync(PROBE).await?;
    let read = disk.reread(PROBE).await;
    disk.remove(PROBE).await?;
    read.map(drop)
}

/// A file with a bad sector counts as missing too. What could be read of it would pass for an older file.
pub async fn read_if_present(disk: &dyn Disk, file: &str) -> io::Result<Bytes> {
    match salvage(disk, file).await {
        Ok(found) if found.unreadable.is_empty() => Ok(found.data),
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(Bytes::new()),
    }
}
