//! What `leasegrid.links` shows.

use std::time::Duration;

use lg_types::NodeId;
use serde::{Deserialize, Serialize};

/// One open connection.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkStats {
    pub peer: NodeId,
    /// The node that relays it, while the peer cannot be reached directly.
    pub via: Option<NodeId>,
    /// The shortest round trip seen lately.
    pub round_trip: Duration,
    /// How long bulk bytes from the peer last queued in the network.
    pub network_delay: Duration,
    /// The node-wide limits on bulk bytes in flight that apply to this link.
    pub budget_in: u64,
    pub budget_out: u64,
    /// In the order of [`crate::Lane::ALL`].
    pub lanes: [LaneStats; 4],
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LaneStats {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Waiting in this process.
    pub bytes_queued: u64,
    /// How long messages waited in this process, as a moving average.
    pub queue_delay: Duration,
    pub streams: u64,
    /// What this node's streams may still send.
    pub credit: u64,
}

impl LaneStats {
    pub(crate) fn add(&mut self, other: &LaneStats) {
        self.bytes_sent += other.bytes_sent;
        self.bytes_received += other.bytes_received;
        self.bytes_queued += other.bytes_queued;
        self.queue_delay = self.queue_delay.max(other.queue_delay);
        self.streams += other.streams;
        self.credit = self.credit.saturating_add(other.credit);
    }
}
