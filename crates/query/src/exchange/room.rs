//! Bytes that several queues share, so that one which is slow to drain stops nobody until it has taken them all.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone)]
pub struct Room {
    free: Arc<Semaphore>,
    bytes: usize,
}

/// Dropping it gives its bytes back.
pub type Taken = OwnedSemaphorePermit;

impl Room {
    pub fn new(bytes: usize) -> Room {
        let bytes = bytes.clamp(1, u32::MAX as usize);
        Room { free: Arc::new(Semaphore::new(bytes)), bytes }
    }

    /// However many they are, they fit an empty room.
    pub async fn take(&self, bytes: usize) -> Taken {
        self.free.clone().acquire_many_owned(bytes.min(self.bytes) as u32).await.expect("it is never closed")
    }

    pub async fn until_mostly_free(&self) {
        drop(self.take(self.bytes - self.bytes / 4).await);
    }
}
