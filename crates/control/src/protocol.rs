//! What nodes say to each other about the map. Raft's own messages are in `raft::network`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lg_types::cluster::{Command, Health, Member, NodeInfo, TabletReport, Wish};
use lg_types::{BootId, NodeId, TabletId};
use serde::{Deserialize, Serialize};

use crate::delta::Delta;
use crate::raft::Floor;

pub type Reports = BTreeMap<TabletId, TabletReport>;

macro_rules! calls {
    ($($method:literal $call:ty => $reply:ty,)*) => {
        $(impl lg_mux::Call for $call {
            const METHOD: u16 = $method;
            type Reply = $reply;
        })*
    };
}
pub(crate) use calls;

calls! {
    0x200 Ask => Outcome,
    0x201 Spread => (),
    0x202 Fetch => Update,
    0x203 Ping => Pong,
    0x204 Accuse => (),
    0x205 Inspect => Inspected,
    0x206 Alarm => (),
    0x20f Wished => (),
}

/// Who leads. A later leader compares higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reign {
    pub term: u64,
    pub leader: NodeId,
}

/// A request for the leader. Any other node passes it on, once, so that a node which cannot reach
/// the leader, or does not know it yet, can still ask.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ask {
    pub from: NodeId,
    pub request: Request,
    pub relayed: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    Join(NodeInfo),
    Command(Command),
    Refresh,
    Drain { node: NodeId, drain: bool },
    Remove(NodeId),
    Stop(BootId),
    Report(Arc<Reports>),
    Reports,
    Health,
}

#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub reign: Reign,
    /// A version of the map that shows the request's effect.
    pub version: u64,
    pub answer: Answer,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Done,
    Joined(Floor),
    Reports(Reports),
    Health(Health),
    Refused(String),
}

/// A committed change. The receiver passes it on to `others`.
#[derive(Serialize, Deserialize)]
pub struct Spread {
    pub reign: Reign,
    pub delta: Arc<Delta>,
    pub others: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct Fetch {
    pub have: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Update {
    Deltas(Vec<Arc<Delta>>),
    /// An encoded map, for a node that is far behind.
    Whole(Bytes),
}

#[derive(Serialize, Deserialize)]
pub struct Ping {
    /// How many beats to wait before answering.
    pub beats: u8,
}

/// Tells a fellow witness that a node is late.
#[derive(Serialize, Deserialize)]
pub struct Alarm;

#[derive(Serialize, Deserialize)]
pub struct Pong {
    pub boot: BootId,
    pub version: u64,
    pub reign: Option<Reign>,
}

/// Tells the leader that a node does not answer. It is repeated for as long as that is so.
#[derive(Serialize, Deserialize)]
pub struct Accuse {
    pub member: Member,
    /// Otherwise only a connection broke, which is reason to probe the node but no evidence against it.
    pub silent: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Wished(pub Wish);

/// Asks an owner for an account of its tablets made after it saw this version of the map.
#[derive(Serialize, Deserialize)]
pub struct Inspect {
    pub version: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Inspected {
    pub tablets: Arc<Reports>,
    pub disk_trouble: Option<String>,
}
