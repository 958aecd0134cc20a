//! What a node that finds no leader concludes from its polls, free of I/O.
//!
//! It hears every voter that has not been declared lost, and takes the highest vote and log. A committed
//! entry was on three disks, so it is still on one if at most two were lost. A majority would not do: it may
//! hold the two bad disks and a third that never had the entry. Past two, only an operator can say to go on.
//!
//! The longest log in sight may be a former voter's, and name the wrong voters. So it must also hold every map
//! that any node has seen, and the voters of a later one are heard too.

use std::collections::{BTreeMap, BTreeSet};

use lg_types::{NodeId, list};

use super::account::Account;
use super::recovery::Verdicts;
use super::{Addresses, Floor, VOTERS};
use crate::MIN_NODES;
use crate::identity::Marks;

pub type Accounts = BTreeMap<NodeId, Account>;

#[derive(Debug, PartialEq)]
pub enum Decision {
    JoinLeader,
    Found,
    /// An operator has said to go on, though no log leads to these voters.
    Refound(Addresses),
    Resume(Floor),
    Wait(String),
    /// These voters have lost their logs, or the end of them, and they are too many.
    AwaitOperator(Vec<NodeId>),
}

pub fn lost_voters_obstacle(lost: &[NodeId]) -> String {
    format!(
        "voters {} lack this cluster's latest map. Bring back one of their disks, or see `accept-loss`. \
         To found a new cluster instead, empty every node",
        list(lost)
    )
}

/// The marks of the cluster that `me` belongs to. An empty disk belongs with the most others.
pub fn family(me: NodeId, accounts: &Accounts) -> Option<Marks> {
    let all = || accounts.values().filter_map(|account| account.marks.as_ref());
    let largest = || all().max_by_key(|marks| all().filter(|other| marks.is_kin(other)).count());
    accounts.get(&me)?.marks.as_ref().or_else(largest).cloned()
}

/// Takes out the accounts of other clusters, and returns whose they were.
pub fn expel_strangers(accounts: &mut Accounts, family: Option<&Marks>) -> BTreeSet<NodeId> {
    let is_strange =
        |account: &Account| account.marks.as_ref().zip(family).is_some_and(|(marks, own)| !marks.is_kin(own));
    accounts.extract_if(.., |_, account| is_strange(account)).map(|(node, _)| node).collect()
}

/// `accounts` are of one cluster, or empty.
pub fn decide(seeds: &Addresses, accounts: &Accounts, verdicts: &Verdicts) -> Decision {
    let has_run = accounts.values().any(|account| !account.contacts.is_empty());
    let longest =
        accounts.values().filter(|account| !account.voters.is_empty()).max_by_key(|a| a.reached.last);
    if accounts.values().any(|account| account.leading) {
        Decision::JoinLeader
    } else if let Some(witness) = stranded_witness(accounts) {
        refound(seeds, witness, accounts, verdicts)
    } else if let Some(longest) = longest {
        resume(seeds, longest, accounts, verdicts, has_run)
    } else if accounts.values().any(|account| account.marks.is_some()) {
        let used = accounts.iter().filter(|(_, account)| account.marks.is_some()).map(|(node, _)| node);
        Decision::Wait(format!(
            "nodes {} have been in a cluster, but no voter with a copy of its map answers. \
             To found a new cluster instead, empty every node",
            list(used)
        ))
    } else if seeds.len() < MIN_NODES {
        Decision::Wait(format!("no running cluster found, and founding one takes {MIN_NODES} peers or more"))
    } else if seeds.keys().all(|seed| accounts.contains_key(seed)) {
        Decision::Found
    } else {
        let silent = list(seeds.keys().filter(|seed| !accounts.contains_key(seed)));
        Decision::Wait(format!("founding the cluster needs every listed peer; waiting for: {silent}"))
    }
}

/// A learner's log may be the longest. Its copy committed nothing, and it could not campaign.
fn best_log(accounts: &Accounts) -> Option<&Account> {
    let voting = accounts.iter().filter(|(node, account)| account.voters.contains_key(node));
    voting.map(|(_, account)| account).max_by_key(|account| account.reached.last)
}

/// Who has seen the latest map, if no voter's log has that map or its voters. Those of an older one may be gone.
fn stranded_witness(accounts: &Accounts) -> Option<&Account> {
    let witnesses =
        accounts.values().filter(|account| account.seen.version > 0 && !account.contacts.is_empty());
    let witness = witnesses.max_by_key(|account| account.seen.version)?;
    let leads_on =
        |log: &Account| log.history.includes(witness.seen) || log.voters.keys().eq(witness.contacts.keys());
    (!best_log(accounts).is_some_and(leads_on)).then_some(witness)
}

fn refound(seeds: &Addresses, witness: &Account, accounts: &Accounts, verdicts: &Verdicts) -> Decision {
    if let Some(reason) =
        missing_voters(seeds, &witness.contacts, [], &witness.written_off, accounts, verdicts)
    {
        Decision::Wait(reason)
    } else if verdicts.accepts_loss {
        Decision::Refound(witness.contacts.clone())
    } else {
        Decision::AwaitOperator(witness.contacts.keys().copied().collect())
    }
}

/// Which of `voters` makes the new log. One that has a log may have kept running, and would not be polling.
pub fn refounder(voters: &Addresses, accounts: &Accounts) -> Option<NodeId> {
    let present = accounts.iter().filter(|(node, _)| voters.contains_key(node));
    present.min_by_key(|(_, account)| account.reached.last.is_some()).map(|(node, _)| *node)
}

/// Why too few of `voters` and `others` have answered, if so.
fn missing_voters(
    seeds: &Addresses,
    voters: &Addresses,
    others: impl IntoIterator<Item = NodeId>,
    written_off: &BTreeSet<NodeId>,
    accounts: &Accounts,
    verdicts: &Verdicts,
) -> Option<String> {
    let voters = || voters.keys().copied();
    let absent: BTreeSet<_> = voters().filter(|node| !accounts.contains_key(node)).collect();
    // Another cluster's disk counts as a lost one. Its own nodes would think the same of ours, so only the
    // side that has most of the nodes may.
    let peers: BTreeSet<_> = voters().chain(seeds.keys().copied()).collect();
    let own = peers.iter().filter(|node| accounts.get(node).is_some_and(|account| account.marks.is_some()));
    let prevails = 2 * own.count() > peers.len();
    let is_excused = |node: &NodeId| {
        verdicts.given_up.contains(node)
            || written_off.contains(node)
            || prevails && verdicts.strangers.contains(node)
    };
    let awaited: BTreeSet<_> =
        voters().chain(others).filter(|node| !accounts.contains_key(node) && !is_excused(node)).collect();
    let strangers = &awaited & &verdicts.strangers;
    if !strangers.is_empty() {
        Some(format!("voters {} hold the data of another cluster than this node's", list(strangers)))
    } else if !awaited.is_empty() {
        Some(format!(
            "a cold start needs every voter; start these nodes, or `remove` those lost for good: {}",
            list(awaited)
        ))
    } else if absent.len() > VOTERS / 2 {
        Some(format!(
            "three of the five voters must be up; start one of these, with an empty directory if its disk is gone: {}",
            list(absent)
        ))
    } else {
        None
    }
}

fn resume(
    seeds: &Addresses,
    longest: &Account,
    accounts: &Accounts,
    verdicts: &Verdicts,
    has_run: bool,
) -> Decision {
    let (voters, best) = (|| longest.voters.keys().copied(), best_log(accounts));
    let is_ahead = |account: &Account| !best.unwrap_or(longest).history.includes(account.seen);
    let witness =
        accounts.values().max_by_key(|a| (is_ahead(a), a.seen.version, a.reached.last)).unwrap_or(longest);
    // Contacts that were saved without a version may be of any age.
    let may_know_better = is_ahead(witness) || !(1..longest.history.version).contains(&witness.seen.version);
    let later_voters = || witness.contacts.keys().copied().filter(|_| may_know_better);
    let lost: Vec<_> = voters()
        .filter(|node| accounts.get(node).is_none_or(|account| account.reached.last.is_none()))
        .collect();
    if let Some(reason) =
        missing_voters(seeds, &longest.voters, later_voters(), &longest.written_off, accounts, verdicts)
    {
        Decision::Wait(reason)
    } else if has_run && lost.len() > VOTERS / 2 && !verdicts.accepts_loss {
        Decision::AwaitOperator(lost)
    } else if is_ahead(witness) && !verdicts.accepts_loss {
        let lacks =
            |node: &NodeId| accounts.get(node).is_none_or(|account| !account.history.includes(witness.seen));
        let lacking: Vec<_> = later_voters().filter(lacks).collect();
        Decision::AwaitOperator(if lacking.is_empty() { voters().collect() } else { lacking })
    } else {
        let votes = accounts.values().filter_map(|account| account.reached.vote);
        let vote = votes.reduce(|highest, vote| if vote > highest { vote } else { highest });
        Decision::Resume(Floor { vote, last: best.and_then(|account| account.reached.last) })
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
        let waiting = decide(&seeds, &accounts, &Verdicts::default());
        assert!(matches!(&waiting, Decision::Wait(reason) if reason.ends_with(": 7")), "{waiting:?}");
        assert_eq!(
            decide(&seeds, &accounts, &Verdicts { given_up: [NodeId(7)].into(), ..Verdicts::default() }),
            Decision::Resume(voter(20, &new).reached)
        );
    }

    #[test]
    fn voters_that_were_saved_without_a_version_are_awaited() {
        let former = Account { contacts: nodes(4..=8), ..voter(10, &nodes(1..=5)) };
        let mut accounts: Accounts = (1..=3).map(|id| (NodeId(id), former.clone())).collect();
        accounts.extend([4, 5].map(|id| (NodeId(id), Account::default())));
        let waiting = decide(&nodes(1..=6), &accounts, &Verdicts::default());
        assert!(matches!(&waiting, Decision::Wait(reason) if reason.ends_with(": 6, 7, 8")), "{waiting:?}");
    }

    #[test]
    fn a_learner_does_not_set_a_floor_that_no_voter_reaches() {
        let voters = nodes(1..=5);
        let accounts = (1..=6).map(|id| (NodeId(id), voter(id.into(), &voters))).collect();
        assert_eq!(
            decide(&voters, &accounts, &Verdicts::default()),
            Decision::Resume(voter(5, &voters).reached)
        );
    }

    #[test]
    fn a_cluster_is_founded_only_if_every_seed_is_new() {
        let mut accounts: BTreeMap<_, _> = (1..=6).map(|id| (NodeId(id), Account::default())).collect();
        let decide = |seeds, accounts: &_| decide(&nodes(1..=seeds), accounts, &Verdicts::default());
        assert_eq!(decide(6, &accounts), Decision::Found);
        assert!(matches!(decide(5, &accounts), Decision::Wait(_)));
        assert!(matches!(decide(7, &accounts), Decision::Wait(_)));
        accounts.insert(
            NodeId(6),
            Account { contacts: nodes(1..=5), marks: Some(Marks::default()), ..Account::default() },
        );
        assert!(matches!(decide(6, &accounts), Decision::Wait(_)));
    }
}
