//! The tablet owner: leases, commits, checkpoints and takeover.
//!
//! A tablet's owner is both its lock manager and the only writer of its log. Three rules keep it safe:
//!
//! - **Every answer has authority.** It leaves only after an append is saved, or stores have confirmed
//!   the epoch, since the request arrived. So a deposed owner can only read a snapshot that no successor
//!   could change, which needs none.
//! - **Fence, settle, then grant.** A key stays locked until its holder's admitted writes, and the end of
//!   its explicit lease, are saved. The next holder therefore reads them, and tokens reach stores in order.
//! - **Time never goes back.** Tokens and timestamps are issued under a ceiling that is already saved, and
//!   a successor starts above it.
//!
//! [`protocol`] is the contract with gateways. `tablet` is one tablet in one epoch, a plain struct that
//! never waits; `job` and `ops` run requests against it. `record` and `ledger` are what its log holds.
//! `owner` is the shell around them: it follows the map, and opens, flushes, moves and splits tablets.

mod arrivals;
mod doubts;
mod guests;
mod inheritance;
mod job;
mod key_history;
mod key_writes;
mod ledger;
mod load;
mod ops;
mod owner;
mod participants;
pub mod protocol;
pub mod readers;
mod recent_keys;
mod record;
mod refills;
mod saving;
mod snapshots;
mod tablet;
mod time;

pub use doubts::IsDecided;
pub use lg_log::confirm_for_owner;
pub use owner::{RolledBack, Tablets};

/// Sizes and rates. Tests shrink them to force flushes and splits.
#[derive(Clone, Debug)]
pub struct Config {
    /// A tablet flushes once its log has grown by this much, which bounds the work of a takeover.
    pub flush_bytes: u64,
    /// The tablets of one node share this much log, down to an eighth of `flush_bytes` each.
    pub node_log_bytes: u64,
    /// A tablet splits at this size times its table's tablets per node, so that a new table spreads at
    /// once while a huge one needs few tablets.
    pub split_bytes: u64,
    /// Below this many requests a second, a tablet never splits for load.
    pub split_rate: f32,
}

impl Default for Config {
    fn default() -> Config {
        Config { flush_bytes: 8 << 20, node_log_bytes: 32 << 20, split_bytes: 32 << 20, split_rate: 1000.0 }
    }
}
