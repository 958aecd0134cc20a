//! Whether a disk is full, or nearly. In a quiet cluster its journals would not find out.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lg_shard::Disk;
use lg_shard::disk::BLOCK;
use lg_types::NodeId;
use tokio::time::sleep;

use crate::feed::Feed;

const FILE: &str = "control/probe";
const PROBE_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Room {
    is_full: AtomicBool,
    is_nearly_full: AtomicBool,
}

impl Room {
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// Why it takes no segments, in words for an operator.
    pub fn trouble(&self) -> Option<String> {
        self.is_nearly_full.load(Relaxed).then(|| "its disk is too full for new rows".into())
    }

    /// Only a write sees a quota. Any other failure is left to the journals.
    pub async fn probe_forever(self: Arc<Self>, me: NodeId, disk: Arc<dyn Disk>, feed: Arc<Feed>) {
        loop {
            self.is_nearly_full.store(disk.is_nearly_full().await.unwrap_or_default(), Relaxed);
            sleep(PROBE_EVERY).await;
            let mut written = Ok(());
            // One that lost its vote for it goes on, or it would seem to have room again.
            if self.is_full() || feed.map().voters.contains(&me) {
                written = disk.write(FILE, 0, vec![1; BLOCK].into()).await;
                let _ = disk.remove(FILE).await;
            }
            self.is_full.store(written.is_err_and(|error| error.kind() == ErrorKind::StorageFull), Relaxed);
        }
    }
}
