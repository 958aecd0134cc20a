//! Moves rows from one fragment's workers to the next one's.
//!
//! An exchange has one credit-controlled stream for each pair of nodes, which their workers share, and a
//! queue before each consumer. A node's queues share their room, so that one late consumer stops nobody.
//! A shuffle's streams likewise share a backlog at the sender, so that one full stream leaves no other link idle.
//! A producer waits when that room, or a stream and the backlog, are full, so memory is bounded.
//!
//! Waiting cannot deadlock. A plan is a tree; every worker reads its inputs in the same order, each to
//! its end or until it drops it; and it takes an input's rows from all producers in whatever order they
//! come. So the first unfinished input in that order is always being drained everywhere.
//! Producers wait for those of an earlier input too, which that does not change.
//! The gateway's merge does choose among its producers, so there each has a stream to itself. They have
//! sorted, and so read all their inputs, before they send a row.
//!
//! A consumer's input ends only when every source has sent an end frame whose row count matches what
//! arrived. Anything else fails the query.

pub mod bits;
pub mod codec;
mod frame;
mod inbox;
mod outbox;
pub mod pile;
pub mod sieve;
pub mod split;
pub mod symbols;

use lg_mux::Open;
use serde::{Deserialize, Serialize};

pub use self::inbox::Inbox;
pub use self::outbox::{Outbox, produce};
use crate::site::SiteId;

/// What a shuffle may hold at each end for so many other nodes. With less, one node's wait would stop the rest.
pub fn room_for(nodes: usize) -> usize {
    (nodes * (512 << 10)).min(24 << 20)
}

/// Opens one exchange's stream to one node, which ends its own side at once, as a receipt.
#[derive(Serialize, Deserialize)]
pub struct Channel {
    pub site: SiteId,
    pub exchange: usize,
    /// For a sorted exchange, the one worker whose rows it carries.
    pub sorter: Option<usize>,
}

impl Open for Channel {
    const METHOD: u16 = 0x601;
}
