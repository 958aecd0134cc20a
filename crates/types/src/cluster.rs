//! The cluster map, and the few things that other layers ask of the control plane that keeps it.
//!
//! Every node caches the map, and a cached map may be stale: safety never rests on it.

mod encoding;
mod log_ref;
pub mod maps;
mod placement;
mod timeline;

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use self::log_ref::{LARGEST_GROUP, LogRef, TRIO, Trios, ZONE_SHARDS};
pub use self::placement::{
    Company, Holdings, Level, Levels, Offer, Permit, Placement, PlacementEdit, Sets, Sites,
};
pub use self::timeline::{ArchiveNote, Timeline};
use crate::release::{Release, Version};
use crate::{BootId, ClusterId, Epoch, Key, KeyRange, NodeId, TableId, TabletId, Timestamp, Unchecked};

/// A write needs six stores, one for each shard.
pub const MIN_NODES: usize = 6;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ClusterMap {
    pub version: u64,
    #[serde(deserialize_with = "maps::flat")]
    pub nodes: OrdMap<NodeId, Arc<NodeInfo>>,
    /// The nodes whose Raft log holds this map.
    pub voters: Vec<NodeId>,
    /// A table's tablets by their first key. Together they cover every key.
    #[serde(deserialize_with = "maps::nested")]
    pub tables: OrdMap<TableId, OrdMap<Key, Arc<TabletInfo>>>,
    /// The first thing that the first leader commits.
    pub cluster: Option<ClusterId>,
    /// The latest, oldest first.
    pub eras: Vec<Era>,
    /// The version that each node first joined. Nodes from before journal format 3 may be missing.
    #[serde(deserialize_with = "maps::flat")]
    pub joined: OrdMap<NodeId, u64>,
    /// For each tablet that is not open, the version since which it has not been. Older ones may be missing too.
    #[serde(deserialize_with = "maps::flat")]
    pub closed: OrdMap<TabletId, u64>,
    /// The version of the formats and messages that every node writes. It only rises.
    pub active: Version,
    /// What each node ran when it last joined. Those that have not since 0.3.0 are missing.
    #[serde(deserialize_with = "maps::flat")]
    pub releases: OrdMap<NodeId, Release>,
    /// The failure domain above the machine, of each node that names one. It changes only with the node's entry.
    #[serde(deserialize_with = "maps::flat")]
    pub zones: OrdMap<NodeId, String>,
    pub placement: Placement,
    /// `encoding` writes it.
    #[serde(skip)]
    pub timeline: Arc<Timeline>,
    /// Whoever takes a tablet over by this map or a later one passes this time. So up to it, a scan need not have each
    /// tablet save a ceiling of its own. `encoding` writes it too.
    #[serde(skip)]
    pub scan_ceiling: Timestamp,
    /// After a full stop that skipped a release: the version whose meanings hold until `finalize`. `encoding` writes it too.
    #[serde(skip)]
    pub held_back: Option<Version>,
}

/// The versions of the map from one cold start to the next.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Era {
    pub id: u64,
    /// The version that it went on from.
    pub after: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub boot: BootId,
    pub state: NodeState,
    /// The failure domain.
    pub machine: String,
    pub peer_addr: String,
    pub sql_addr: String,
    pub http_addr: String,
    pub plan: NodePlan,
}

/// What an operator has asked for. Unlike [`NodeState::Draining`], it outlasts a spell of being down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodePlan {
    Stay,
    Drain,
    /// It takes no new shard while six others can, and is removed once nothing depends on it.
    Leave,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    Up,
    /// Suspected. It owns nothing, but its shards are expected back.
    Down,
    /// Serving, while its tablets and shards move away.
    Draining,
    /// Serving, while its tablets move away before a restart. Its shards stay.
    Stopping,
    /// Out of the cluster. Nothing depends on it, or an operator has given up what did.
    Removed,
    /// Down, and declared lost for good. Nobody waits for it, and its shards are rebuilt elsewhere.
    Lost,
    /// Serving, but far slower than its peers. It keeps its shards, and is given only work that no other can take.
    Slow,
    /// The same, and its disk does not answer. If that lasts, its shards are rebuilt elsewhere.
    Stalled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TabletInfo {
    pub id: TabletId,
    pub table: TableId,
    pub range: KeyRange,
    /// Rises at every assignment, also when the same node restarts or must reopen its log.
    pub epoch: Epoch,
    /// The only process that may open `epoch`.
    pub owner: Member,
    /// Where the owner should put this epoch's log: six to nine stores, itself first.
    pub group: Vec<NodeId>,
    /// The log that holds the tablet's state, or `None` before its first. It is an older epoch's until
    /// the owner has copied that state to a new log and [`Command::Open`] has succeeded.
    pub log: Option<LogRef>,
    /// Control would like the owner to hand the tablet over to this node. If that is the owner itself,
    /// the tablet only needs a fresh group.
    pub move_to: Option<NodeId>,
}

/// One run of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    pub boot: BootId,
}

/// A tablet that a split or merge makes. Its owner has already saved its state in `log`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heir {
    pub id: TabletId,
    pub log: LogRef,
}

/// A change to the map. Those that name an epoch apply only while it is the tablet's current one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Adds a table with one empty tablet, unless it may have existed since the map's version was `seen`.
    CreateTable {
        table: TableId,
        seen: u64,
    },
    DropTable {
        table: TableId,
    },
    /// Makes `log` the tablet's state, if `log.epoch` is current. Only then may the owner serve.
    Open {
        table: TableId,
        tablet: TabletId,
        log: LogRef,
    },
    /// Starts a new epoch with a fresh group: on `to` if it is up, or else wherever control likes.
    Reassign {
        table: TableId,
        tablet: TabletId,
        epoch: Epoch,
        to: Option<NodeId>,
    },
    /// Replaces neighbours that have one owner by open tablets with the same, one more than there are cuts.
    Recut {
        table: TableId,
        old: Vec<(TabletId, Epoch)>,
        cuts: Vec<Key>,
        new: Vec<Heir>,
    },
    /// Notes a long leap before any clock makes it. Like the next, it needs [`Timeline::SINCE`].
    Skip(std::ops::Range<Timestamp>),
    Archive(Option<ArchiveNote>),
    /// Raises [`ClusterMap::scan_ceiling`] to this time at least. It needs [`ClusterMap::SCAN_CEILING_SINCE`].
    CoverScan(Timestamp),
}

/// What control would like an owner to do with its tablets. The owner may decline.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wish {
    Cut(TabletId, Vec<Key>),
    /// Neighbours, in key order.
    Join(Vec<TabletId>),
    /// Not to split these for load, which will have moved on before that could help.
    Keep(Vec<TabletId>),
    /// To give up this loss, if it is still just that, and to issue no more tokens at or below this time.
    /// With [`LossKind::Forfeited`], only to refuse statements as if it had.
    Forfeit(Loss, Timestamp),
}

/// What one tablet cannot read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    pub table: TableId,
    pub tablet: TabletId,
    pub kind: LossKind,
    /// In key order. There may be none, if a segment has lost too many shards, but none that had rows.
    pub ranges: Vec<KeyRange>,
    /// Those whose shards are missing, because they are away or have lost them.
    pub nodes: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossKind {
    /// Only the log knows which rows are current, so all of the tablet goes with it.
    Log,
    Segments,
    /// It has been given up. The tablet refuses statements until its table's indexes are rebuilt.
    Forfeited,
}

/// An owner's account of one tablet, for balancing and for `status`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TabletReport {
    pub requests_per_second: f32,
    pub bytes: u64,
    /// Its size or load, as a share of that at which it would split. `None` if it cannot be merged.
    pub fullness: Option<f32>,
    /// The highest key that it has a version of.
    pub last_key: Option<Key>,
    /// Why it is not writable at full redundancy, in words for an operator.
    pub trouble: Option<String>,
    /// A save or a takeover has been waiting on stores for over a second. If control believes that
    /// enough of them are up, it blames the owner's links and gives the tablet to another node.
    pub stalled: bool,
    pub service: Service,
    /// Stores that hold shards of its segments. `None` until it has opened, and has checked on them.
    pub stores: Option<Vec<NodeId>>,
    /// Those of them that it needs only until its long readers have ended.
    pub stores_of_snapshots: Vec<NodeId>,
    /// The most shards of one of its segments that one machine holds.
    pub crowding: usize,
    /// The same for one zone, once every node has one.
    pub zone_crowding: usize,
    pub loss: Option<Loss>,
}

/// What a request that waits at a tablet's owner can expect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    #[default]
    Running,
    /// It is opening, moving or splitting, or its stores are slow.
    Delayed,
    /// Too few of its stores are up to save a log, or to read the last.
    Stopped,
    /// Too few of its stores have room on their disks.
    Full,
}

/// The state of the whole cluster, gathered from every owner.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Health {
    pub leader: NodeId,
    /// In words for an operator. Empty exactly when all data is writable at full redundancy.
    pub problems: Vec<String>,
    /// How many tablets those problems touch.
    pub troubled_tablets: usize,
    /// Worth knowing, but no threat to data.
    pub notes: Vec<String>,
    pub oldest_unchecked: Option<Unchecked>,
    /// Of all tablets, as of a few seconds ago.
    pub shards: Holdings,
}

/// The control plane did not answer in time. The command may still apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ControlUnavailable;

#[async_trait::async_trait]
pub trait Control: Send + Sync + 'static {
    /// This node's cached map. Its version only rises.
    fn watch(&self) -> watch::Receiver<Arc<ClusterMap>>;

    fn map(&self) -> Arc<ClusterMap>;

    /// Brings the cached map up to every change committed before this call.
    async fn refresh(&self) -> Result<(), ControlUnavailable>;

    /// Brings it up to every map that any node had before this call. That may be quicker, and take more messages.
    async fn catch_up(&self) -> Result<(), ControlUnavailable> {
        self.refresh().await
    }

    /// Returns once the cached map shows what came of `command`, so the caller reads its fate there.
    /// Sending a command twice is harmless. No log that it names may be used before this has succeeded.
    async fn propose(&self, command: Command) -> Result<(), ControlUnavailable>;

    /// Call before this node's clock observes a `time` that may be far ahead. All others then leap too, which keeps
    /// commits in order. It waits only for the leader.
    async fn leap(&self, time: Timestamp) -> Result<(), ControlUnavailable>;

    /// Replaces this node's account of the tablets it owns. Called a few times a second.
    fn report(&self, tablets: BTreeMap<TabletId, TabletReport>);

    /// Tells control the size of this node's disk, and where the shards of its tablets lie. Returns how full each
    /// store is, while shards should move to even that out.
    async fn weigh(&self, disk_bytes: u64, holdings: Holdings) -> Result<Option<Levels>, ControlUnavailable>;

    /// Has control choose at most one of these moves.
    async fn ask_to_move(&self, offers: Vec<Offer>) -> Result<Option<Permit>, ControlUnavailable>;

    /// Names what to call with each wish for this node. It must not block.
    fn on_wish(&self, hear: Box<dyn Fn(Wish) + Send + Sync>);

    /// Every owner's latest account of its tablets.
    async fn reports(&self) -> Result<BTreeMap<TabletId, TabletReport>, ControlUnavailable>;

    /// One owner's latest account of one tablet, if it answers soon and has one. This needs no leader.
    async fn report_of(&self, tablet: &TabletInfo) -> Option<TabletReport>;

    async fn health(&self) -> Result<Health, ControlUnavailable>;

    /// Why control may not be answering, in words for an operator.
    async fn diagnose(&self) -> String;

    /// Whether a start of all nodes would go on from `time` or later, if it has this node's disk.
    fn has_saved_time(&self, _time: Timestamp) -> bool {
        true
    }

    /// What date it was as this was called, by most of the voters that answer.
    async fn date(&self) -> Option<std::time::Duration> {
        None
    }
}

impl NodeState {
    /// Whether the node is believed to be running and answering.
    pub fn is_live(self) -> bool {
        matches!(self, NodeState::Up | NodeState::Draining | NodeState::Stopping) || self.is_set_aside()
    }

    /// Whether it is live, but nobody should wait for it who can go round it.
    pub fn is_set_aside(self) -> bool {
        matches!(self, NodeState::Slow | NodeState::Stalled)
    }

    /// Whether it takes new data, if only where that would be less safe without it.
    pub fn is_up_or_slow(self) -> bool {
        matches!(self, NodeState::Up | NodeState::Slow)
    }

    /// Whether it is live, and its disk is believed to answer too.
    pub fn can_save(self) -> bool {
        self.is_live() && self != NodeState::Stalled
    }

    /// Whether nobody counts on its return.
    pub fn is_written_off(self) -> bool {
        matches!(self, NodeState::Lost | NodeState::Removed)
    }

    /// Only a leader changes states, so without its word just a removal is known to hold.
    pub fn as_shown(self, is_current: bool) -> &'static str {
        if is_current || self == NodeState::Removed { self.as_str() } else { "unknown" }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            NodeState::Up => "up",
            NodeState::Down => "down",
            NodeState::Draining => "draining",
            NodeState::Stopping => "stopping",
            NodeState::Removed => "removed",
            NodeState::Lost => "lost",
            NodeState::Slow => "slow",
            NodeState::Stalled => "stalled",
        }
    }
}

impl NodeInfo {
    pub fn member(&self) -> Member {
        Member { node: self.id, boot: self.boot }
    }
}

impl Loss {
    pub fn of_log(tablet: &TabletInfo, nodes: Vec<NodeId>) -> Loss {
        let ranges = vec![tablet.range.clone()];
        Loss { table: tablet.table, tablet: tablet.id, kind: LossKind::Log, ranges, nodes }
    }

    /// The nodes that may yet bring their shards back.
    pub fn awaited(&self, map: &ClusterMap) -> Vec<NodeId> {
        let is_away = |node: &NodeId| matches!(map.state(*node), NodeState::Down | NodeState::Lost);
        self.nodes.iter().copied().filter(is_away).collect()
    }
}

impl ClusterMap {
    pub const SCAN_CEILING_SINCE: Version = 6;
    pub const HELD_BACK_SINCE: Version = 7;

    /// The version whose answers and features clients get.
    pub fn finalized(&self) -> Version {
        self.held_back.unwrap_or(self.active)
    }

    pub fn state(&self, node: NodeId) -> NodeState {
        self.nodes.get(&node).map_or(NodeState::Removed, |node| node.state)
    }

    /// Whether this very run of a node is believed to be answering.
    pub fn is_live(&self, member: Member) -> bool {
        self.nodes.get(&member.node).is_some_and(|node| node.boot == member.boot && node.state.is_live())
    }

    /// Whether shards are placed by zones. That waits until every member has one, or the first few nodes to get the
    /// setting would be given most of the data. It looks at every node.
    pub fn is_zoned(&self) -> bool {
        let is_settled =
            |node: &Arc<NodeInfo>| node.state.is_written_off() || self.zones.contains_key(&node.id);
        !self.zones.is_empty() && self.nodes.values().all(is_settled)
    }

    pub fn zone(&self, node: NodeId) -> Option<&str> {
        self.zones.get(&node).map(String::as_str)
    }

    /// Whether no segment could be written without the nodes that are being removed. Their removal waits meanwhile.
    pub fn is_short_handed(&self) -> bool {
        let mut staying =
            self.nodes.values().filter(|node| node.state.can_save() && node.plan != NodePlan::Leave);
        staying.nth(MIN_NODES - 1).is_none()
    }

    /// Whether the node may be given a new shard.
    pub fn takes_shards(&self, node: &NodeInfo) -> bool {
        node.state.is_live() && (node.plan != NodePlan::Leave || self.is_short_handed())
    }

    /// Whether the tablet has not been open since before the node joined, and so can have put nothing on it.
    pub fn was_closed_before(&self, tablet: &TabletInfo, node: NodeId) -> bool {
        !tablet.is_open() && self.closed.get(&tablet.id) < self.joined.get(&node)
    }

    /// The tablet that holds `key`.
    pub fn tablet_at(&self, table: TableId, key: &Key) -> Option<&Arc<TabletInfo>> {
        self.tables.get(&table)?.get_prev(key).map(|(_, tablet)| tablet)
    }

    /// The tablets that overlap `range`, in key order.
    pub fn tablets_in<'a>(
        &'a self,
        table: TableId,
        range: &'a KeyRange,
    ) -> impl Iterator<Item = &'a Arc<TabletInfo>> {
        let first = self.tablet_at(table, &range.start).zip(self.tables.get(&table));
        let from_first = first.into_iter().flat_map(|(first, all)| all.range(first.range.start.clone()..));
        from_first.map(|(_, tablet)| tablet).take_while(|tablet| tablet.range.overlaps(range))
    }

    pub fn tablets(&self) -> impl Iterator<Item = &Arc<TabletInfo>> {
        self.tables.values().flat_map(OrdMap::values)
    }
}

impl TabletInfo {
    /// Whether the owner has finished taking it over.
    pub fn is_open(&self) -> bool {
        self.log.as_ref().is_some_and(|log| log.epoch == self.epoch)
    }

    pub fn log_stores(&self) -> impl Iterator<Item = NodeId> {
        self.log.iter().flat_map(|log| &log.members).map(|member| member.node)
    }

    /// Whether the node owns it, holds its log, or may come to hold its next.
    pub fn names(&self, node: NodeId) -> bool {
        self.group.contains(&node) || self.log_stores().any(|store| store == node)
    }
}

impl Health {
    /// The note which says that a drain has finished.
    pub fn drained(node: NodeId) -> String {
        format!("node {node} is drained, and can be removed")
    }

    /// The note which says that a drain cannot finish by itself.
    pub fn awaits_snapshots(node: NodeId) -> String {
        format!(
            "node {node} has workers of queries, or rows that only old snapshots still read, so it waits for their \
             transactions, cursors or backups to end; \
             `pg_stat_activity` lists the sessions, and `pg_terminate_backend` ends one"
        )
    }
}
