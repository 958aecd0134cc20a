//! Checks a store's file against its own label.

use std::time::Duration;

use lg_shard::Disk;
use lg_types::{Result, error};
use tokio::task::yield_now;
use tokio::time::sleep;

use super::{Stored, checksum_error, disk_error};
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
        let Label { body, .. } = self.label(disk).await?;
        let mut crc = crc32fast::Hasher::new();
        for offset in body.range().step_by(CHUNK_BYTES) {
            crc.update(&disk.read(&self.name, offset, CHUNK_BYTES).await.map_err(disk_error)?);
            // Even a sleep of no time waits for the timer's next millisecond.
            if pause.is_zero() { yield_now().await } else { sleep(pause).await }
        }
        if crc.finalize() == body.crc { Ok(()) } else { Err(checksum_error()) }
    }

    pub async fn label(&self, disk: &dyn Disk) -> Result<Label> {
        let label = Label::decode(&disk.read(&self.name, 0, Label::BYTES).await.map_err(disk_error)?)?;
        if label.shard == self.shard { Ok(label) } else { Err(error!(DATA_CORRUPTED, "it is another shard")) }
    }
}
