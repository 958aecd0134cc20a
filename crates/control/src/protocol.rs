//! What nodes say to each other about the map. Raft's own messages are in `raft::network`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lg_types::cluster::{
    Command, Health, Holdings, Levels, Member, NodeInfo, Offer, Permit, TabletReport, Wish,
};
use lg_types::release::{Release, Version};
use lg_types::{BootId, ClusterId, KeyRange, NodeId, TableId, TabletId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::delta::Delta;
use crate::history::Mark;
use crate::identity::Marks;
use crate::link::LinkPace;
use crate::pace::Pace;
use crate::packed::Packed;
use crate::raft::Floor;
use crate::report::Revision;
use crate::vitals::Vitals;
use crate::withheld::Withheld;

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
    0x201 Spread => (),
    0x202 Fetch => Update,
    0x203 Ping => Pong,
    0x204 Accuse => (),
    0x205 Inspect => Inspected,
    0x206 Alarm => (),
    0x20c IsDiskFull => bool,
    0x20d ReportOf => Option<TabletReport>,
    0x20e PingFor => Pong,
    0x20f Wished => (),
    0x260 SeemsSlow => (),
    0x261 ReadLink => LinkPace,
    0x262 IsDiskLate => bool,
    0x263 ReadWithheld => Withheld,
    0x26f MayStore => Option<Vec<bool>>,
    0x278 Spread<Packed<Arc<Delta>>> => (),
}

#[derive(Serialize, Deserialize)]
pub struct IsDiskFull;

/// Whether its store is waiting for its disk just now.
#[derive(Serialize, Deserialize)]
pub struct IsDiskLate;

impl IsDiskLate {
    pub const SINCE: Version = 6;
}

/// May this run of a node have a shard of a segment in each of these? Another run answers `None`.
#[derive(Serialize, Deserialize)]
pub struct MayStore {
    pub boot: BootId,
    pub ranges: Vec<(TableId, KeyRange)>,
}

/// Asks an owner about one of its tablets.
#[derive(Serialize, Deserialize)]
pub struct ReportOf(pub TabletId);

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
    /// The transport cannot vouch for this, since a node that has no cluster yet relays for any.
    pub cluster: Option<ClusterId>,
    pub request: Request,
    pub relayed: bool,
}

impl lg_mux::Call for Ask {
    const METHOD: u16 = 0x200;
    /// A takeover's request must not wait for its owner's long report.
    const IS_INDEPENDENT: bool = true;
    type Reply = Outcome;

    /// That is how it learns that it was removed, or that its shards are wanted after all.
    fn is_open_to_barred(&self, from: NodeId) -> bool {
        match &self.request {
            Request::Identify(_) => self.from == from,
            Request::Join(joiner, ..) => self.from == from && joiner.node.id == from,
            _ => false,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    /// Asks for the cluster's id, with the marks of a disk that is not empty.
    Identify(Option<Marks>),
    /// With the latest map that the node has seen, in any run.
    Join(Box<Joiner>, Mark),
    Command(Command),
    Refresh,
    Drain {
        node: NodeId,
        drain: bool,
    },
    /// It is `lost` if it did not answer the node that asks.
    Remove {
        node: NodeId,
        lost: bool,
    },
    /// Removes nodes that are away, whatever depends on them.
    WriteOff(Vec<NodeId>),
    Stop(BootId),
    Report(Arc<Reports>),
    Survey(Recency),
    Health,
    /// Asks for a reading above every live node's clock.
    Time,
    /// Asks that every clock pass this reading. The answer is the new horizon.
    Leap(Timestamp),
    /// Raises the active version to the newest that the nodes speak.
    Finalize,
    /// With the size of the asker's disk.
    Weigh(u64, Holdings),
    MoveShard(Vec<Offer>),
    /// Begins a node's maintenance, to last this long from now, or ends it.
    Maintenance(NodeId, Option<Duration>),
    PauseBalancing(bool),
    /// Refused unless the leader has the report that it changes.
    Revise(Arc<Revision>),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Joiner {
    pub node: NodeInfo,
    pub release: Release,
    pub zone: Option<String>,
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
    Cluster(ClusterId),
    Joined(Floor),
    Survey(Survey),
    Health(Health),
    Time(Timestamp),
    Refused(String),
    /// To a node that asks to join.
    Removed,
    /// To a node that asks to join, and has seen changes that the leader's map lacks.
    Ahead,
    /// To a node that asks to join, while another with its id is up at this address.
    Taken(String),
    Levels(Option<Levels>),
    Permit(Option<Permit>),
}

/// A committed change. The receiver passes it on to `others`.
#[derive(Serialize, Deserialize)]
pub struct Spread<D = Arc<Delta>> {
    pub reign: Reign,
    pub delta: D,
    /// The map that it leads to.
    pub mark: Mark,
    /// See [`lg_types::Clock::horizon`].
    pub horizon: Timestamp,
    pub others: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct Fetch {
    pub have: Mark,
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
    /// For a neighbour that missed a leap.
    pub horizon: Timestamp,
    /// How much longer to wait for it, since it has been stalling.
    pub allowance: Duration,
    pub pace: Pace,
}

#[derive(Serialize, Deserialize)]
pub struct ReadLink;

impl ReadLink {
    pub const SINCE: Version = 6;
}

#[derive(Serialize, Deserialize)]
pub struct ReadWithheld;

impl ReadWithheld {
    pub const SINCE: Version = 7;
}

/// Tells the leader that a node is far slower than this witness, or that the sender's own link or machine is far weaker
/// than a peer's. It is repeated for as long as that is so.
#[derive(Serialize, Deserialize)]
pub struct SeemsSlow(pub NodeId);

/// Asks a node to ping another for the leader. The call fails unless that one answers.
#[derive(Serialize, Deserialize)]
pub struct PingFor(pub NodeId);

/// Tells the leader that a node does not answer. It is repeated for as long as that is so.
#[derive(Serialize, Deserialize)]
pub struct Accuse {
    pub member: Member,
    /// Otherwise only a connection broke, which is reason to probe the node but no evidence against it.
    pub silent: bool,
}

#[derive(Serialize, Deserialize)]
pub struct WhichCluster;

impl lg_mux::Call for WhichCluster {
    const METHOD: u16 = 0x207;
    type Reply = Option<ClusterId>;

    fn is_open_to_barred(&self, _: NodeId) -> bool {
        true
    }
}

#[derive(Serialize, Deserialize)]
pub struct Wished(pub Wish);

/// Asks a node for an account of itself and its tablets, made after it saw this version of the map.
#[derive(Serialize, Deserialize)]
pub struct Inspect {
    pub version: u64,
    pub tablets: Recency,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Recency {
    /// For a node that owns no tablet, and so makes no reports.
    Any,
    SinceVersion,
    SinceAsked,
}

#[derive(Serialize, Deserialize)]
pub struct Inspected {
    pub boot: BootId,
    pub tablets: Arc<Reports>,
    pub clock: Timestamp,
    /// It is a voter, and has yet to catch up since it started.
    pub is_behind: bool,
    pub condition: Condition,
    pub vitals: Vitals,
}

/// What a node's other services say of it.
#[derive(Default, Serialize, Deserialize)]
pub struct Condition {
    /// Why its disk takes no writes, in words for an operator.
    pub disk_trouble: Option<String>,
    pub is_disk_full: bool,
    /// Only [`IsDiskLate`] asks for it.
    #[serde(skip)]
    pub is_disk_late: bool,
    pub has_stalled_reads: bool,
    /// The stores that it has sent shards to, which no manifest names yet. One that is being removed also names
    /// itself, while other nodes' queries have workers on it.
    pub writing_to: BTreeSet<NodeId>,
}

impl Condition {
    /// The trouble that lasts until the node restarts. It has no field of its own, which version 4 could not read.
    pub const STOPPED_DISK: &str = "its disk failed a write";

    pub fn has_disk_stopped(&self) -> bool {
        self.disk_trouble.as_deref() == Some(Self::STOPPED_DISK)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Survey {
    pub reports: Reports,
    /// The highest of the nodes' clocks, if every live node answered.
    pub latest: Option<Timestamp>,
}
