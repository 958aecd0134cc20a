//! The shard store: erasure coding, the journal and fences.
//!
//! Every node runs one [`Store`]. It takes shards of other nodes' logs, checks their epochs and
//! fencing tokens, and acknowledges them once its journal has made them durable.
//!
//! - [`protocol`] is what owners send.
//! - `shelf` decides, with `fence` for tokens and `tail` for each log's shards. It does no I/O.
//! - `journal` turns the shelf's changes into checksummed frames, and `ring` keeps those in files.
//! - `scan` finds the frames in those files, and `scrub` rereads them.
//! - `store` joins them to the network and the [`Disk`].

pub mod coding;
mod copied;
pub mod disk;
mod fence;
mod journal;
mod open;
pub mod protocol;
mod ring;
mod scan;
mod scrub;
mod shelf;
mod store;
mod tail;

pub use disk::{Disk, MemoryDisk, RealDisk};
pub use fence::{Fence, Floor};
#[cfg(feature = "fuzz")]
pub use journal::replays;
pub use scrub::SCRUB_REST;
pub use store::{Config, Store};
