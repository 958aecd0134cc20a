//! What a tablet knows of the bulk loads that are on their way to it.

use std::time::Duration;

use lg_types::Timestamp;

/// Stores keep a load's segments for as long as this is in the ledger.
#[derive(Clone, Copy)]
pub struct Expected {
    /// Without a break, also at earlier owners.
    pub since: Timestamp,
    /// In [`crate::time::Uptime`].
    pub heard: Duration,
}

/// Counts of deleted rows. A deletion in a memtable would hide a loaded row, and a replay puts all of the log's there.
#[derive(Default)]
pub struct Deletions {
    pub applied: u64,
    pub before_checkpoint: u64,
    pub trimmed: u64,
    /// A load waits until so many are trimmed.
    pub awaited: u64,
}

impl Deletions {
    pub fn hold_up_a_load(&self) -> bool {
        self.awaited > self.trimmed
    }
}
