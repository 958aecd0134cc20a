//! The one connection between two nodes: lanes, credits and calls.
//!
//! Three mechanisms share each connection. [`Lane`]s order what is still in this process. Credits
//! bound the memory of each stream, so a slow consumer stalls nobody else. A node-wide budget bounds
//! bulk bytes in flight, so no queue builds up in the network, where lanes cannot reach.
//!
//! A [`Net`] only queues commands. One task a node owns every link and socket, so there is no lock,
//! and no task or timer per call or connection. The same task runs over TCP and over a
//! [`MemoryNetwork`]. `docs/transport.md` has the whole story.
//!
//! ```
//! use lg_mux::{Call, Lane, MemoryNetwork};
//! use lg_types::NodeId;
//!
//! #[derive(serde::Serialize, serde::Deserialize)]
//! struct Double(u32);
//!
//! impl Call for Double {
//!     const METHOD: u16 = 0x001;
//!     type Reply = u32;
//! }
//!
//! # #[tokio::main(flavor = "current_thread")] async fn main() {
//! let network = MemoryNetwork::new(7);
//! let (one, two) = (network.start(NodeId(1)), network.start(NodeId(2)));
//! two.serve::<Double>(|_from, Double(n), responder| responder.reply(&(2 * n)));
//! assert_eq!(one.call(NodeId(2), Lane::Commit, &Double(21)).await, Ok(42));
//! # }
//! ```

mod authority;
mod budget;
mod call;
mod command;
mod connection;
mod credit;
mod delay;
mod detour;
mod error;
mod frame;
mod gather;
mod gauge;
mod limit;
mod link;
mod memory;
mod names;
mod net;
mod node;
mod outbox;
mod pacing;
mod ration;
mod reader;
mod reserve;
mod slack;
mod stats;
mod stream;
mod switches;
mod tcp;
mod tls;
mod usual;
mod wire;
mod writer;

pub use authority::{Authority, Holder, NODE_NAME};
pub use call::{Arrived, Call, Reply, Responder, Room};
pub use error::NetError;
pub use gauge::{LinkReading, Traffic};
#[cfg(feature = "fuzz")]
pub use link::feed::feed;
pub use memory::{Capacity, MemoryNetwork};
pub use names::{KnownNames, Names};
pub use net::{Net, PeerChange, PeerEvent};
pub use stats::{LaneStats, LinkStats};
pub use stream::{Open, Receiver, Sender};
pub use tls::Credentials;
pub use usual::Usual;

/// The largest call, reply or stream message, in encoded bytes.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// A class of traffic. Earlier lanes go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub enum Lane {
    /// Renewals, confirmations, liveness and votes. Never paced, not even streams, so keep them small.
    Lease,
    /// Grants, log shards and point reads. Large messages are paced like bulk.
    Commit,
    /// Query data.
    Exchange,
    /// Flushes and repair.
    Background,
}

impl Lane {
    pub const ALL: [Lane; 4] = [Lane::Lease, Lane::Commit, Lane::Exchange, Lane::Background];

    pub fn name(self) -> &'static str {
        ["lease", "commit", "exchange", "background"][self as usize]
    }
}
