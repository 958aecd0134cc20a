//! Checks a store's file against its own label.

use std::time::Duration;

use lg_shard::Disk;
use lg_types::{Result, error};
use tokio::task::yield_now;
use tokio::time::sleep;

use super::{Stored, checksum_error, disk_error};
use crate::Fingerprint;
use crate::format::Label;

const CHUNK_BYTES: usize = 512 << 10;

impl Stored {
    /// How often [`Stored::verify`] pauses.
    pub fn chunks(&self) -> u64 {
        self.len.div_ceil(CHUNK_BYTES as u64)
    }

    /// Reads all of it from the device, with a pause after each chunk.
    pub async fn verify(&self, disk: &dyn Disk, pause: Duration) -> Result<()> {
        disk.uncache(&self.name).await.map_err(disk_error)?;
        let Label { body, .. } = self.read_label(disk).await?;
        let mut crc = crc32fast::Hasher::new();
        for offset in body.range().step_by(CHUNK_BYTES) {
            crc.update(&disk.read(&self.name, offset, CHUNK_BYTES).await.map_err(disk_error)?);
            // Even a sleep of no time waits for the timer's next millisecond.
            if pause.is_zero() { yield_now().await } else { sleep(pause).await }
        }
        if crc.finalize() == body.crc { Ok(()) } else { Err(checksum_error()) }
    }

    pub async fn read_label(&self, disk: &dyn Disk) -> Result<&Label> {
        let label = Label::decode(&disk.read(&self.name, 0, Label::BYTES).await.map_err(disk_error)?)?;
        if label.shard == self.shard {
            Ok(self.label.get_or_init(|| label))
        } else {
            Err(error!(DATA_CORRUPTED, "it is another shard"))
        }
    }

    /// It reads nothing, so that audits never wait for a disk. A sweep soon reads every label.
    pub fn may_be(&self, wanted: &Fingerprint) -> bool {
        let mut sought = self.sought.lock();
        if !sought.contains(&wanted.crc) {
            sought.push(wanted.crc);
        }
        self.label.get().is_none_or(|label| label.body.crc == wanted.crc)
    }

    /// Whether an owner needs another shard of its name.
    pub fn has_overwritten(&self) -> bool {
        self.label.get().is_some_and(|label| self.sought.lock().iter().any(|&crc| crc != label.body.crc))
    }
}
