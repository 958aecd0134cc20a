//! Where a restarted node gets its [`Floor`].
//!
//! Usually from the leader, with the answer to its join. That entry was proposed after the node started
//! and committed without it, so it lies above all that the node ever acknowledged.
//!
//! When too few voters are left for that, the node polls the others, and `cold_start` decides.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lg_mux::Lane;
use lg_types::cluster::ClusterMap;
use lg_types::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::account::Account;
use super::cold_start::{self, Accounts, Decision, lost_voters_obstacle};
use super::{Floor, POLLING_SEEDS, Voter, members};
use crate::copy::Found;
use crate::identity::Marks;

const POLL_EVERY: Duration = Duration::from_millis(100);
/// So that a long list of seeds is polled less often.
const PAUSE_PER_NODE: Duration = Duration::from_millis(3);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that has not polled for this long may have moved again.
const ADDRESS_TERM: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub struct Poll {
    address: String,
    cluster: Option<ClusterId>,
    given_up: BTreeSet<NodeId>,
    /// The nodes that should poll too: the first seeds, and all that any disk names as voters.
    fellows: BTreeSet<NodeId>,
}

/// Asks whether a node waits because too many voters have lost their logs, and which.
#[derive(Serialize, Deserialize)]
pub struct LostVoters {
    accept: bool,
}

/// Asks a node that has restarted what keeps it from voting.
#[derive(Serialize, Deserialize)]
pub struct WhyWait;

/// What the map cannot say until there is a leader. Nodes that wait for one learn it from each other's accounts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Verdicts {
    /// Nodes that an operator has declared lost.
    pub given_up: BTreeSet<NodeId>,
    /// Nodes in whose place another cluster's has answered.
    pub strangers: BTreeSet<NodeId>,
    /// An operator has said to go on although most voters have lost their logs.
    pub accepts_loss: bool,
}

#[derive(Clone, Default)]
pub struct Progress {
    /// Another node thinks that this one is a voter, whatever its own disk says.
    polled: bool,
    pollers: BTreeMap<NodeId, (String, Instant)>,
    verdicts: Verdicts,
    obstacle: Option<String>,
    refusal: Option<String>,
    lost_voters: Vec<NodeId>,
    /// The voters, if this node has been elected and has then found a later map than theirs.
    outdated: Vec<NodeId>,
    /// The highest version known of a history that an operator has given up.
    abandoned: Option<u64>,
}

impl Voter {
    pub fn obstacle(&self) -> Option<String> {
        let Progress { obstacle, refusal, .. } = &*self.recovery.lock();
        obstacle.as_ref().or(refusal.as_ref()).cloned().filter(|_| self.feed.version() == 0)
    }

    pub(super) fn why_wait(&self) -> Option<String> {
        self.recovery.lock().obstacle.clone().filter(|_| self.feed.version() == 0)
    }

    /// Only the voters that have restarted know what control waits for.
    pub async fn ask_why_voters_wait(&self) -> Option<String> {
        let ask = |node: &NodeId| timeout(POLL_TIMEOUT, self.net.call(*node, Lane::Lease, &WhyWait));
        let voters = self.journal.read(|saved| Vec::from_iter(saved.contacts.keys().copied()));
        let voters: BTreeSet<_> = voters.iter().chain(&self.feed.map().voters).copied().collect();
        join_all(voters.iter().map(ask)).await.into_iter().find_map(|answer| answer.ok()?.ok()?)
    }

    /// Says why a leader that answers does not let this node in.
    pub fn note_refusal(&self, reason: &str) {
        self.recovery.lock().refusal = Some(reason.into());
    }

    pub fn give_up_on(&self, node: NodeId) {
        self.recovery.lock().verdicts.given_up.insert(node);
    }

    /// Whether a cold start has gone on without this node.
    pub fn does_without(&self, node: NodeId) -> bool {
        let Verdicts { given_up, strangers, .. } = &self.recovery.lock().verdicts;
        given_up.contains(&node) || strangers.contains(&node)
    }

    pub fn abandoned(&self) -> Option<u64> {
        self.recovery.lock().abandoned
    }

    pub fn note_outdated(&self, voters: Vec<NodeId>) {
        self.recovery.lock().outdated = voters;
    }

    /// The latest map that descends from `own`, among the copies of all nodes.
    pub async fn find_copy(&self, own: Arc<ClusterMap>) -> Found {
        let mut found = self.copy.search(own, self.contacts(), self.is_relocating()).await;
        found.give_up_on(&self.recovery.lock().verdicts.given_up);
        found
    }

    /// Once a leader answers, the map says who is lost.
    pub fn end_recovery(&self) {
        *self.recovery.lock() = Progress::default();
    }

    pub async fn ask_about_lost_voters(&self, accept: bool) -> Vec<NodeId> {
        let voters = self.feed.map().voters.clone();
        let nodes: BTreeSet<_> = self.contacts().into_iter().chain(voters).chain([self.host.node]).collect();
        let ask = |node| timeout(POLL_TIMEOUT, self.net.call(node, Lane::Lease, &LostVoters { accept }));
        let answers = join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().flatten();
        BTreeSet::from_iter(answers.flatten()).into_iter().collect()
    }

    pub(super) fn lost_voters(&self, LostVoters { accept }: LostVoters) -> Vec<NodeId> {
        let (known, mut progress) =
            (self.feed.seen().version.max(self.machine.map().version), self.recovery.lock());
        if accept {
            // A voter that has kept running waits for nothing, and may yet be the one to lead.
            progress.abandoned = progress.abandoned.max(Some(known));
            progress.verdicts.accepts_loss |= !progress.lost_voters.is_empty();
            (progress.lost_voters, progress.outdated) = Default::default();
        }
        [&progress.lost_voters[..], &progress.outdated].concat()
    }

    pub(super) fn is_being_polled(&self) -> bool {
        self.recovery.lock().pollers.values().any(|(_, heard)| heard.elapsed() < ADDRESS_TERM)
    }

    pub(super) fn answer_poll(&self, from: NodeId, poll: Poll) -> Account {
        let Poll { address, cluster, given_up, fellows } = poll;
        let mut progress = self.recovery.lock();
        progress.polled |= fellows.contains(&self.host.node);
        // An empty disk is polled by any cluster that has its address.
        if self.feed.version() == 0 && cluster.is_none_or(|cluster| Some(cluster) == self.feed.identity.get())
        {
            progress.verdicts.given_up.extend(given_up);
            progress.pollers.insert(from, (address, Instant::now()));
        }
        progress.pollers.retain(|_, (_, heard)| heard.elapsed() < ADDRESS_TERM);
        let pollers = progress.pollers.iter().map(|(node, (address, _))| (*node, address.clone()));
        self.account(progress.verdicts.clone(), pollers.collect())
    }

    /// Runs while the node is trying to join, in case there is no leader to join.
    pub async fn recover(self: &Arc<Self>) -> Infallible {
        let me = self.host.node;
        let (mut known, mut fellows, mut last_family) = (BTreeSet::new(), BTreeSet::new(), None::<Marks>);
        loop {
            sleep((PAUSE_PER_NODE * known.len() as u32).clamp(POLL_EVERY, POLL_TIMEOUT)).await;
            let is_first_seed = self.seeds.keys().take(POLLING_SEEDS).any(|seed| *seed == me);
            let has_log = self.journal.read(|saved| saved.last().is_some());
            let Progress { polled, verdicts, .. } = self.recovery.lock().clone();
            if !(has_log || polled || is_first_seed || !verdicts.given_up.is_empty()) {
                continue;
            }
            known.extend(self.contacts().into_iter().chain([me]));
            fellows.extend(self.voters_and_seeds(POLLING_SEEDS));
            let request = Poll {
                address: self.address.clone(),
                cluster: self.feed.identity.get(),
                given_up: verdicts.given_up,
                fellows: fellows.clone(),
            };
            let poll = |node: NodeId| {
                let reply = timeout(POLL_TIMEOUT, self.net.call(node, Lane::Lease, &request));
                reply.map(move |account| Some((node, account.ok()?.ok()?)))
            };
            let mut accounts: Accounts =
                join_all(known.iter().copied().map(poll)).await.into_iter().flatten().collect();
            let family = cold_start::family(me, &accounts);
            let mut strangers = cold_start::expel_strangers(&mut accounts, family.as_ref());
            strangers.extend(self.net.strangers().await.into_keys());
            // An empty node may at first have heard only a stranger, and must forget whatever that told it.
            if last_family.as_ref().zip(family.as_ref()).is_some_and(|(last, now)| !last.is_kin(now)) {
                known = self.contacts().into_iter().collect();
                self.end_recovery();
            }
            last_family = family.or(last_family);
            for (node, address) in
                accounts.values().flat_map(|account| account.contacts.iter().chain(&account.voters))
            {
                fellows.insert(*node);
                if known.insert(*node) {
                    self.net.set_address(*node, address);
                }
            }
            // Voters that have all moved find each other through the seeds, which each of them can still reach.
            let pollers = accounts.values().flat_map(|account| &account.pollers);
            for (node, address) in pollers.filter(|_| self.feed.version() == 0) {
                self.net.set_address(*node, address);
            }
            match self.conclude(&accounts, strangers) {
                Decision::Found if self.seeds.keys().next() == Some(&me) => {
                    self.trust(Floor::default());
                    if let Some(raft) = self.raft().await {
                        // It fails only if it has been done already.
                        let _ = raft.initialize(members(&self.seeds)).await;
                    }
                }
                Decision::Refound(voters) if cold_start::refounder(&voters, &accounts) == Some(me) => {
                    self.adopt_cluster_of(&accounts).await;
                    self.refound(&voters).await;
                }
                Decision::Resume(floor) => {
                    self.adopt_cluster_of(&accounts).await;
                    self.trust(floor);
                    if has_log {
                        self.raft().await;
                    }
                }
                Decision::Found
                | Decision::Refound(_)
                | Decision::JoinLeader
                | Decision::Wait(_)
                | Decision::AwaitOperator(_) => {}
            }
        }
    }

    async fn adopt_cluster_of(&self, accounts: &Accounts) {
        if let Some(cluster) = accounts.values().find_map(|account| account.cluster) {
            self.adopt(cluster).await;
        }
    }

    fn conclude(&self, accounts: &Accounts, strangers: BTreeSet<NodeId>) -> Decision {
        let Progress { verdicts, obstacle, lost_voters, abandoned, .. } = &mut *self.recovery.lock();
        verdicts.strangers.extend(strangers);
        for account in accounts.values() {
            verdicts.given_up.extend(&account.verdicts.given_up);
            verdicts.accepts_loss |= account.verdicts.accepts_loss;
            // An empty node that has heard only a stranger takes our nodes for the strangers.
            verdicts.strangers.extend(account.verdicts.strangers.iter().filter(|_| account.marks.is_some()));
        }
        verdicts.strangers.retain(|node| !accounts.contains_key(node));
        let seen = accounts.values().map(|account| account.seen.version).max();
        *abandoned = seen.filter(|_| verdicts.accepts_loss).max(*abandoned);
        let decision = cold_start::decide(&self.seeds, accounts, verdicts);
        (*obstacle, *lost_voters) = match &decision {
            Decision::Wait(reason) => (Some(reason.clone()), Vec::new()),
            Decision::AwaitOperator(lost) => (Some(lost_voters_obstacle(lost)), lost.clone()),
            _ => Default::default(),
        };
        decision
    }
}
