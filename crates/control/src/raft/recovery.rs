//! Where a restarted node gets its [`Floor`].
//!
//! Usually from the leader, with the answer to its join. That entry was proposed after the node started
//! and committed without it, so it lies above all that the node ever acknowledged.
//!
//! When too few voters are left for that, as at a cold start, the node polls every voter that has not
//! been removed and takes the highest vote and log. A committed entry was on three disks, so it is still
//! on one if at most two were lost. A majority would not do: it may hold the two bad disks and a third
//! that never had the entry.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lg_mux::Lane;
use lg_types::NodeId;
use lg_types::cluster::NodeState;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Addresses, Floor, Voter, members};
use crate::MIN_NODES;

const POLL_EVERY: Duration = Duration::from_millis(100);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct Poll {
    pub given_up: BTreeSet<NodeId>,
}

/// What one node's disk holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Account {
    reached: Floor,
    /// The voters as of the end of its log.
    voters: Addresses,
    /// The voters that it last saw in the map. Empty if it has never been in a cluster.
    contacts: Addresses,
    /// It leads and a majority follows, so joining will work.
    leading: bool,
    given_up: BTreeSet<NodeId>,
    /// A voter may have been removed, and not yet replaced.
    removed: BTreeSet<NodeId>,
}

#[derive(Clone, Default)]
pub struct Progress {
    /// Another node thinks that this one is a voter, whatever its own disk says.
    polled: bool,
    /// Nodes that an operator has declared lost, though the map cannot say so yet.
    given_up: BTreeSet<NodeId>,
    obstacle: Option<String>,
}

#[derive(Debug, PartialEq)]
enum Decision {
    JoinLeader,
    Found,
    Resume(Floor),
    Wait(String),
}

fn decide(seeds: &Addresses, accounts: &BTreeMap<NodeId, Account>, given_up: &BTreeSet<NodeId>) -> Decision {
    let removed =
        |node: &NodeId| given_up.contains(node) || accounts.values().any(|a| a.removed.contains(node));
    let silent = |nodes: &Addresses| {
        let silent = nodes.keys().filter(|node| !accounts.contains_key(node) && !removed(node));
        silent.map(NodeId::to_string).collect::<Vec<_>>().join(", ")
    };
    if accounts.values().any(|account| account.leading) {
        return Decision::JoinLeader;
    }
    let longest =
        accounts.values().filter(|account| !account.voters.is_empty()).max_by_key(|a| a.reached.last);
    if let Some(longest) = longest {
        let votes = accounts.values().filter_map(|account| account.reached.vote);
        let vote = votes.reduce(|highest, vote| if vote > highest { vote } else { highest });
        // A learner's log may be the longest. Its copy committed nothing, and it could not campaign.
        let voting = accounts.iter().filter(|(node, account)| account.voters.contains_key(node));
        let last = voting.filter_map(|(_, account)| account.reached.last).max();
        return match silent(&longest.voters).as_str() {
            "" => Decision::Resume(Floor { vote, last }),
            silent => Decision::Wait(format!(
                "a cold start needs every voter; start these nodes, or `remove` those lost for good: {silent}"
            )),
        };
    }
    if accounts.values().any(|account| !account.contacts.is_empty()) {
        Decision::Wait("this cluster has run before, but no voter with a copy of its map answers".into())
    } else if seeds.len() < MIN_NODES {
        Decision::Wait(format!("no running cluster found, and founding one takes {MIN_NODES} peers or more"))
    } else if seeds.keys().all(|seed| accounts.contains_key(seed)) {
        Decision::Found
    } else {
        Decision::Wait(format!(
            "founding the cluster needs every listed peer; waiting for: {}",
            silent(seeds)
        ))
    }
}

impl Voter {
    pub fn obstacle(&self) -> Option<String> {
        self.recovery.lock().obstacle.clone().filter(|_| self.feed.version() == 0)
    }

    /// Voters that are waiting for `node` learn of this from polls.
    pub fn give_up_on(&self, node: NodeId) {
        self.recovery.lock().given_up.insert(node);
    }

    /// Once a leader answers, the map says who is removed.
    pub fn end_recovery(&self) {
        *self.recovery.lock() = Progress::default();
    }

    pub(super) fn account(&self, poll: Poll) -> Account {
        let leading = self.is_followed();
        let applied = self.machine.map();
        let mut progress = self.recovery.lock();
        progress.polled = true;
        if self.feed.version() == 0 {
            progress.given_up.extend(poll.given_up);
        }
        self.journal.read(|saved| {
            let in_log = saved.entries.values().rev().find_map(|entry| match &entry.payload {
                EntryPayload::Membership(membership)
                    if Some(entry.log_id) > saved.snapshot.as_ref().and_then(|s| s.0.last_log_id) =>
                {
                    Some(membership)
                }
                _ => None,
            });
            let membership =
                in_log.or(saved.snapshot.as_ref().map(|(meta, _)| meta.last_membership.membership()));
            let voters = membership.iter().flat_map(|membership| {
                membership.voter_ids().filter_map(|id| Some((id, membership.get_node(&id)?.addr.clone())))
            });
            let deltas = saved.entries.values().filter_map(|entry| match &entry.payload {
                EntryPayload::Normal(delta) => Some(delta),
                _ => None,
            });
            let nodes = deltas.flat_map(|delta| delta.nodes()).chain(applied.nodes.values());
            Account {
                removed: nodes.filter(|node| node.state == NodeState::Removed).map(|node| node.id).collect(),
                reached: Floor { vote: saved.vote, last: saved.last() },
                voters: voters.collect(),
                contacts: saved.contacts.clone(),
                leading,
                given_up: progress.given_up.clone(),
            }
        })
    }

    /// Runs while the node is trying to join, in case there is no leader to join.
    pub async fn recover(self: &Arc<Self>) -> Infallible {
        let me = self.host.node;
        let mut known: BTreeSet<NodeId> = self.contacts().into_iter().chain([me]).collect();
        loop {
            sleep(POLL_EVERY).await;
            let has_log = self.journal.read(|saved| saved.last().is_some());
            let Progress { polled, given_up, .. } = self.recovery.lock().clone();
            if !(has_log || polled || self.seeds.contains_key(&me) || !given_up.is_empty()) {
                continue;
            }
            let request = Poll { given_up };
            let poll = |node: NodeId| {
                let reply = timeout(POLL_TIMEOUT, self.net.call(node, Lane::Lease, &request));
                reply.map(move |account| Some((node, account.ok()?.ok()?)))
            };
            let accounts: BTreeMap<_, Account> =
                join_all(known.iter().copied().map(poll)).await.into_iter().flatten().collect();
            for (node, address) in
                accounts.values().flat_map(|account| account.contacts.iter().chain(&account.voters))
            {
                if known.insert(*node) {
                    self.net.set_address(*node, address);
                }
            }
            let decision = {
                let mut progress = self.recovery.lock();
                progress.given_up.extend(accounts.values().flat_map(|account| &account.given_up));
                let decision = decide(&self.seeds, &accounts, &progress.given_up);
                progress.obstacle =
                    if let Decision::Wait(reason) = &decision { Some(reason.clone()) } else { None };
                decision
            };
            match decision {
                Decision::Found if self.seeds.keys().next() == Some(&me) => {
                    self.trust(Floor::default());
                    if let Some(raft) = self.raft().await {
                        // It fails only if it has been done already.
                        let _ = raft.initialize(members(&self.seeds)).await;
                    }
                }
                Decision::Resume(floor) => {
                    self.trust(floor);
                    if has_log {
                        self.raft().await;
                    }
                }
                Decision::Found | Decision::JoinLeader | Decision::Wait(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::{LogId, Vote};

    fn nodes(ids: impl IntoIterator<Item = u16>) -> Addresses {
        ids.into_iter().map(|id| (NodeId(id), String::new())).collect()
    }

    fn voter(index: u64, voters: &Addresses) -> Account {
        let vote = Vote::new_committed(3, NodeId(1));
        let reached = Floor { vote: Some(vote), last: Some(LogId::new(vote.leader_id, index)) };
        Account { reached, voters: voters.clone(), contacts: voters.clone(), ..Account::default() }
    }

    #[test]
    fn a_cold_start_follows_the_longest_log_to_its_voters_and_waits_for_them_all() {
        let (seeds, old, new) = (nodes(1..=6), nodes(1..=5), nodes(3..=7));
        let mut accounts: BTreeMap<_, _> = (1..=6).map(|id| (NodeId(id), voter(10, &old))).collect();
        accounts.insert(NodeId(5), voter(20, &new));
        let waiting = decide(&seeds, &accounts, &BTreeSet::new());
        assert!(matches!(&waiting, Decision::Wait(reason) if reason.ends_with(": 7")), "{waiting:?}");
        assert_eq!(decide(&seeds, &accounts, &[NodeId(7)].into()), Decision::Resume(voter(20, &new).reached));
    }

    #[test]
    fn a_learner_does_not_set_a_floor_that_no_voter_reaches() {
        let voters = nodes(1..=5);
        let accounts = (1..=6).map(|id| (NodeId(id), voter(id.into(), &voters))).collect();
        assert_eq!(decide(&voters, &accounts, &BTreeSet::new()), Decision::Resume(voter(5, &voters).reached));
    }

    #[test]
    fn a_cluster_is_founded_only_if_every_seed_is_new() {
        let mut accounts: BTreeMap<_, _> = (1..=6).map(|id| (NodeId(id), Account::default())).collect();
        let decide = |seeds, accounts: &_| decide(&nodes(1..=seeds), accounts, &BTreeSet::new());
        assert_eq!(decide(6, &accounts), Decision::Found);
        assert!(matches!(decide(5, &accounts), Decision::Wait(_)));
        assert!(matches!(decide(7, &accounts), Decision::Wait(_)));
        accounts.insert(NodeId(6), Account { contacts: nodes(1..=5), ..Account::default() });
        assert!(matches!(decide(6, &accounts), Decision::Wait(_)));
    }
}
