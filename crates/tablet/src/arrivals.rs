//! What a tablet knows of the bulk loads that are on their way to it.

use std::time::Duration;

use lg_rows::{Rows, Witness};
use lg_types::Timestamp;

/// Stores keep a load's segments for as long as this is in the ledger.
#[derive(Clone)]
pub struct Expected {
    /// Without a break, also at earlier owners.
    pub since: Timestamp,
    /// In [`crate::time::Uptime`].
    pub heard: Duration,
    /// As of `since`, if that was on this node.
    pub witness: Option<Witness>,
}

/// Counts of written rows. A version in a memtable would hide a loaded one, and a replay puts all of the log's there.
#[derive(Default)]
pub struct LoggedRows {
    pub applied: u64,
    pub last_deletion: u64,
    pub before_checkpoint: u64,
    pub trimmed: u64,
    /// A load waits until so many are trimmed.
    pub awaited: u64,
}

impl LoggedRows {
    /// All that a new log starts with count as one.
    pub fn inherited(rows: &Rows) -> LoggedRows {
        let (applied, last_deletion) = ((!rows.is_flushed()).into(), rows.has_unflushed_deletions().into());
        LoggedRows { applied: u64::max(applied, last_deletion), last_deletion, ..LoggedRows::default() }
    }

    pub fn add(&mut self, is_deletion: bool) {
        self.applied += 1;
        if is_deletion {
            self.last_deletion = self.applied;
        }
    }

    pub fn hold_up_a_load(&self) -> bool {
        self.awaited > self.trimmed
    }
}
