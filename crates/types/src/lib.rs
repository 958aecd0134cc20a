//! The vocabulary that every layer shares: identities, keys, the clock, errors and the cluster map.

mod clock;
pub mod cluster;
pub mod directory;
mod error;
mod host;
mod id;
pub mod invariant;
mod key;
mod meters;
mod pacer;
mod patience;
pub mod release;
mod rounds;
mod say;
mod seldom;
mod shrink;
pub mod warrant;
pub use lg_threads::trace;

pub use clock::{Clock, Timestamp, Token, WallClock, YEAR};
pub use error::{Broken, Error, Result, SqlState};
pub use host::Host;
pub use id::{BootId, ClusterId, Epoch, NodeId, RequestId, TableId, TabletId, TxnId};
pub use key::{Key, KeyRange, Mode, Span, normalize};
pub use meters::{Latencies, Meters, Unchecked};
pub use pacer::Pacer;
pub use patience::Patience;
pub use rounds::Rounds;
pub use say::{list, say};
pub use seldom::seldom;
pub use shrink::shrunk;

/// Iterates in the same order on every run, so that a simulator's seed replays exactly.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
/// See [`HashMap`].
pub type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

/// A superuser's session with this `application_name` takes no settings from `ALTER DATABASE`.
pub const CLUSTER_COMMAND: &str = "leasegrid command";
