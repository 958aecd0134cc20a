//! A node's part in Raft. Most nodes never start it: it starts when a leader first sends entries.
//!
//! Raft assumes that a disk keeps its promises, and ours may come back old or empty. So after every
//! start a node stays out of Raft until it has a [`Floor`]: a vote and a log position at or above all
//! that it could have promised before. `recovery` says where floors come from.

mod account;
mod cold_start;
mod election;
mod journal;
mod network;
mod recovery;
mod refound;
mod relocation;
mod roll_call;
mod storage;
mod twin;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lg_mux::Net;
use lg_shard::Disk;
use lg_types::{ClusterId, Host, NodeId};
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::{BasicNode, SnapshotPolicy};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, timeout};

pub use self::account::Shards;
pub use self::cold_start::lost_voters_obstacle;
#[cfg(feature = "fuzz")]
pub use self::journal::replays;
use self::journal::{Journal, Record};
pub use self::storage::Machine;
use crate::copy::{MapCopy, SavedMap};
use crate::delta::Delta;
use crate::feed::Feed;
use crate::history::Mark;
use crate::{Config, Exit};

pub const VOTERS: usize = 5;
/// Only the first seeds look for a cluster by asking all the others. If hundreds did, they would do little else.
pub const POLLING_SEEDS: usize = 16;
const HEARTBEAT: Duration = Duration::from_millis(100);
/// A leader commits only while a majority has answered within this. `election` says why it is long.
const LEADER_LEASE: Duration = Duration::from_secs(5);
/// A leader whose own disk has hung for this long falls silent, so that another is elected.
const STALLED_DISK: Duration = Duration::from_secs(1);
/// A busy map would otherwise cost every node an fsync for each change.
const REMEMBER_EVERY: Duration = Duration::from_millis(200);

openraft::declare_raft_types!(pub Types: D = Arc<Delta>, R = bool, NodeId = NodeId);

pub type Raft = openraft::Raft<Types, Machine>;
pub type Vote = VoteOf<Types>;
pub type LogId = LogIdOf<Types>;
/// Nodes with their peer addresses.
type Addresses = BTreeMap<NodeId, String>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Floor {
    /// Leaders and candidates below this are refused.
    pub vote: Option<Vote>,
    /// Nobody whose log ends below this gets the node's vote, not even the node itself.
    pub last: Option<LogId>,
}

pub struct Voter {
    host: Arc<Host>,
    net: Net,
    feed: Arc<Feed>,
    journal: Journal,
    pub machine: Machine,
    pub copy: Arc<MapCopy>,
    pub shards: OnceLock<Shards>,
    seeds: Addresses,
    address: String,
    has_relocated: bool,
    floor: Mutex<Option<Floor>>,
    starting: OnceCell<Raft>,
    started: watch::Sender<Option<Raft>>,
    news: Mutex<election::News>,
    /// Who last sent entries or a beat as the leader, and when.
    last_beat: Mutex<Option<(NodeId, Instant)>>,
    /// The vote by which this run last gave out maps.
    led_by: Mutex<Option<Vote>>,
    recovery: Mutex<recovery::Progress>,
}

impl Voter {
    pub async fn open(
        host: Arc<Host>,
        net: Net,
        disk: Arc<dyn Disk>,
        feed: Arc<Feed>,
        saved: SavedMap,
        config: &Config,
        fatal: watch::Sender<Option<Exit>>,
    ) -> io::Result<Arc<Voter>> {
        let copy = MapCopy::open(host.clone(), net.clone(), feed.clone(), disk.clone(), saved);
        let has_relocated = relocation::has_relocated(host.node, config, &copy.latest());
        if !has_relocated {
            relocation::outwait_old_self(&net, config, &copy.latest()).await?;
        }
        let journal = Journal::open(disk, fatal).await?;
        let (seen, copied) = (journal.read(|saved| saved.seen), Mark::of(&copy.latest()));
        feed.recall(if copied.version > seen.version { copied } else { seen });
        let machine = Machine::open(host.clone(), journal.clone(), feed.clone())?;
        let voter = Arc::new(Voter {
            has_relocated,
            host,
            net,
            feed,
            journal,
            machine,
            copy,
            shards: OnceLock::new(),
            seeds: config.seeds.clone(),
            address: config.peer_addr.clone(),
            floor: Mutex::default(),
            starting: OnceCell::new(),
            started: watch::Sender::default(),
            news: Mutex::new(election::News::Heard(Instant::now())),
            last_beat: Mutex::default(),
            led_by: Mutex::default(),
            recovery: Mutex::default(),
        });
        let remembered = voter.journal.read(|saved| saved.contacts.clone());
        for (node, address) in remembered.iter().filter(|_| !voter.has_relocated).chain(&config.seeds) {
            voter.net.set_address(*node, address);
        }
        network::serve(&voter);
        Ok(voter)
    }

    pub async fn run(self: Arc<Self>) {
        tokio::join!(
            biased;
            self.copy.keep_current(),
            self.remember_maps(),
            self.campaign_when_due(),
            self.journal.scrub_forever(&self.host.meters)
        );
    }

    pub fn shutdown(&self) {
        self.journal.close();
        if let Some(raft) = self.started.borrow().clone() {
            tokio::spawn(async move { raft.shutdown().await });
        }
    }

    /// Whether the addresses on its disk may be those of the cluster that it was copied from.
    pub fn is_relocating(&self) -> bool {
        self.has_relocated && self.feed.version() == 0
    }

    /// Nodes that are likely to know the leader.
    pub fn contacts(&self) -> Vec<NodeId> {
        self.voters_and_seeds(usize::MAX)
    }

    /// Those of them to ask. While a cluster with many seeds starts, only its voters can know anything.
    pub fn informants(&self) -> Vec<NodeId> {
        let is_starting = self.seeds.len() > POLLING_SEEDS && self.is_being_polled();
        self.voters_and_seeds(if is_starting { VOTERS } else { usize::MAX })
    }

    fn voters_and_seeds(&self, seeds: usize) -> Vec<NodeId> {
        self.journal
            .read(|saved| saved.contacts.keys().chain(self.seeds.keys().take(seeds)).copied().collect())
    }

    /// Never returns if the disk has failed, as the node is then stopping.
    pub async fn adopt(&self, cluster: ClusterId) {
        if let Err(error) = self.feed.identity.adopt(cluster).await {
            self.journal.fail(error);
            std::future::pending().await
        }
    }

    pub fn trust(&self, floor: Floor) {
        *self.floor.lock() = Some(floor);
    }

    /// Waits until this node has been drawn into Raft.
    pub async fn started(&self) -> Raft {
        let mut started = self.started.subscribe();
        let raft = started.wait_for(Option::is_some).await.ok().and_then(|raft| raft.clone());
        raft.expect("the sender lives as long as the voter")
    }

    /// Starts Raft if need be. `None` until there is a floor.
    async fn raft(self: &Arc<Self>) -> Option<&Raft> {
        let floor = (*self.floor.lock())?;
        let start = async || {
            if let Some(vote) = floor.vote.filter(|_| floor.vote > self.journal.read(|saved| saved.vote)) {
                self.journal.save(vec![Record::Vote(vote)]).await;
            }
            let network = network::Network {
                net: self.net.clone(),
                journal: self.journal.clone(),
                feed: self.feed.clone(),
            };
            let raft =
                Raft::new(self.host.node, config(), network, self.journal.clone(), self.machine.clone())
                    .await;
            raft.inspect(|raft| drop(self.started.send_replace(Some(raft.clone()))))
        };
        self.starting.get_or_try_init(start).await.inspect_err(|error| self.journal.fail(error)).ok()
    }

    /// Whether a log that ends at `last` holds everything that this node may once have acknowledged.
    fn is_complete(&self, last: Option<LogId>) -> bool {
        self.floor.lock().is_some_and(|floor| last >= floor.last)
    }

    /// It is a voter, and its log may yet lack what it acknowledged in an earlier run.
    pub fn is_behind(&self) -> bool {
        self.votes() && !self.is_complete(self.journal.read(|saved| saved.last()))
    }

    /// It is a voter, and a cold start would count its disk as lost.
    pub fn lacks_log(&self) -> bool {
        self.votes() && self.journal.read(|saved| saved.last().is_none())
    }

    pub fn waits_for_room(&self) -> bool {
        self.journal.waits_for_room()
    }

    fn votes(&self) -> bool {
        self.feed.map().voters.contains(&self.host.node)
    }

    /// Every node saves which map it has seen, so that no cold start goes back behind it, and where that map's
    /// voters are.
    async fn remember_maps(&self) {
        let mut maps = self.feed.watch();
        while maps.changed().await.is_ok() {
            let map = self.feed.map();
            let voters = map.voters.iter().filter_map(|id| Some((*id, map.nodes.get(id)?.peer_addr.clone())));
            let voters: Addresses = voters.collect();
            let are_new = !voters.is_empty() && self.journal.read(|saved| saved.contacts != voters);
            let contacts = are_new.then_some(Record::Contacts(voters));
            self.journal.save(contacts.into_iter().chain([Record::Seen(Mark::of(&map))]).collect()).await;
            let mut later = maps.clone();
            let _ = timeout(REMEMBER_EVERY, later.wait_for(|later| later.voters != map.voters)).await;
        }
    }
}

fn members(nodes: &Addresses) -> BTreeMap<NodeId, BasicNode> {
    nodes.iter().take(VOTERS).map(|(id, address)| (*id, BasicNode::new(address))).collect()
}

pub fn voters_of(raft: &Raft) -> BTreeSet<NodeId> {
    raft.voter_ids().collect()
}

fn config() -> Arc<openraft::Config> {
    let lease = LEADER_LEASE.as_millis() as u64;
    let config = openraft::Config {
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        // `election` decides when to campaign. The upper timeout only sets the leader's lease.
        enable_elect: false,
        enable_leader_restore: Some(false),
        election_timeout_min: lease - 1,
        election_timeout_max: lease,

        // Floors make it safe for a follower's log to have shrunk.
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(2000),
        max_in_snapshot_log_to_keep: 200,
        replication_lag_threshold: 100,
        install_snapshot_timeout: 60_000,
        backoff: Some("50ms".into()),
        ..openraft::Config::default()
    };
    Arc::new(config.validate().expect("the constants agree"))
}
