//! A tablet's coded log, as its owner writes and recovers it.
//!
//! Each epoch of each tablet has one log, on a group of six to nine stores. A record is coded 4+2,
//! and is saved once its six shards are durable on six stores and every earlier record is saved. The
//! other stores are spares, which take over the position of one that is late. A recovery must tell a lost record
//! from an unfinished one. So the owner hears of a coded record only once six stores durably know that it is saved.
//! A small one is sent whole instead, which spares that round, and each store later cuts it down to its shard.
//!
//! Two quorums overlap. An owner has authority when three stores say that its log is unsealed, or six
//! take an append; a successor seals all but two. So once a successor has read the log, its
//! predecessor can neither save nor confirm, however long it was paused and whatever its clock says.
//! Where three stores share a zone, a successor may leave those out instead, and so they cannot confirm alone.
//!
//! - `tail` is one log's unsaved records and who holds them; `health` is whether it can go on.
//! - `rounds` chooses between whole and coded records.
//! - `channel` judges one store, and `writer` batches all of a node's logs per store. None does I/O.
//! - `handle` is the interface, and drives the writer.
//! - `quorum` decides where a sealed log ends, from what `recover` has gathered.
//! - `backing` covers a seal that came from another run of a store.
//! - `remains` is the owner's own copy, for when that cannot be decided.

mod backing;
mod channel;
mod departures;
mod handle;
mod health;
mod quorum;
mod record;
mod recover;
mod remains;
mod rounds;
mod tail;
mod writer;

use bytes::Bytes;
pub use handle::{Log, Logs};
pub use lg_shard::{Fence, Floor};
use lg_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A payload's place in its log. They rise, not always by one; the default lies before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lsn(pub u64);

/// Names a request for authority. They rise; the default lies before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Progress {
    /// Every payload up to here is durable in six shards on six stores, and six stores know that or have it whole.
    pub saved: Lsn,
    /// For every ticket up to here, the log was found unsealed after the ticket was taken.
    pub confirmed: Ticket,
    pub health: Health,
}

/// Each text names the cause for an operator.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Health {
    #[default]
    Sound,
    /// It works, but has too few stores in some zone. It turns worn once a new epoch would have enough.
    Crowded(String),
    /// It works, but a member restarted or is leaving. Save a last checkpoint and start a new epoch.
    Worn(String),
    /// Too few stores have answered for half a second. It keeps trying; another group might do better.
    Stuck(String),
    /// Stuck because too many of its stores' disks are full.
    Full(String),
    /// Final: it was sealed, a store refused a token, or fewer than six members are left. Payloads that
    /// are not saved may or may not be recovered.
    Ended(String),
}

/// What a sealed log held.
#[derive(Debug, Default)]
pub struct Recovered {
    /// In order, from some point at or before the last [`Log::trim`]: every saved payload, and perhaps
    /// some after those. Another attempt may keep more or fewer of the unsaved ones.
    pub payloads: Vec<(Lsn, Bytes)>,
    /// The last owner can save nothing, but may answer until then, unless it is known to have stopped.
    pub contested_until: Option<Instant>,
}

/// Why a recovery cannot finish yet. It displays as words for an operator.
#[derive(Clone, Debug, PartialEq)]
pub enum Delay {
    /// Its pages are arriving, so nothing is wrong.
    Reading,
    Awaiting(Vec<NodeId>),
    /// More than two stores lost their shards. These are the ones known to have.
    Lost(Vec<NodeId>),
}

impl std::fmt::Display for Delay {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let list = |nodes: &[NodeId]| lg_types::list(std::collections::BTreeSet::from_iter(nodes));
        match self {
            Delay::Reading => write!(f, "its log is being read"),
            Delay::Awaiting(nodes) => {
                write!(f, "its log cannot be read until more of these nodes answer: {}", list(nodes))
            }
            Delay::Lost(nodes) => {
                write!(f, "more than two nodes lost shards of its log (known: [{}])", list(nodes))
            }
        }
    }
}

/// A newer log has replaced the one to recover, or its tablet is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superseded;
