//! Finds the version of the latest map in one round trip, where a refresh takes two.
//!
//! Only a leader gives out maps. So the leader is asked for its version, and the voters for their votes, all at once.
//! If a majority still has that leader's vote, no later leader was elected before the roll call began. Every answer
//! comes from memory, and so waits for neither Raft nor a disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lg_mux::Lane;
use lg_types::NodeId;
use lg_types::release::Version;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};

use super::{Vote, Voter};
use crate::protocol::calls;

calls! {
    0x219 RollCall => Option<Standing>,
}

#[derive(Serialize, Deserialize)]
pub struct RollCall;

const SINCE: Version = 5;

#[derive(Serialize, Deserialize)]
pub struct Standing {
    vote: Vote,
    /// If it leads by that vote.
    lead: Option<Lead>,
}

#[derive(Serialize, Deserialize)]
struct Lead {
    version: u64,
    /// Two while the voters change.
    voters: Vec<BTreeSet<NodeId>>,
}

impl Voter {
    /// Call once the feed has all that earlier leaders committed.
    pub fn note_lead(&self, vote: Vote) {
        *self.led_by.lock() = Some(vote);
    }

    pub(super) fn serve_roll_calls(self: &Arc<Self>) {
        let this = self.clone();
        self.net.serve(move |_, RollCall, responder| responder.reply(&this.standing()));
    }

    /// Until Raft has started, the journal may lack a vote of an earlier run.
    fn standing(&self) -> Option<Standing> {
        let raft = self.started.borrow().clone()?;
        let vote = self.journal.read(|saved| saved.vote)?;
        let lead = (*self.led_by.lock() == Some(vote)).then(|| Lead {
            version: self.feed.version(),
            voters: raft.metrics().borrow_watched().membership_config.get_joint_config().clone(),
        });
        Some(Standing { vote, lead })
    }

    /// The leader, and a version that no node's map had passed before this call. It may never return.
    pub async fn call_roll(&self) -> Option<(NodeId, u64)> {
        let voters = Some(self.feed.map()).filter(|map| map.active >= SINCE)?.voters.clone();
        let ask = |node| self.net.call(node, Lane::Lease, &RollCall).map(move |answer| (node, answer));
        let (mut asked, mut answers) =
            (FuturesUnordered::from_iter(voters.into_iter().map(ask)), BTreeMap::new());
        loop {
            let (node, answer) = asked.next().await?;
            answers.extend(answer.ok().flatten().map(|standing| (node, standing)));
            if let found @ Some(_) = upheld(&answers) {
                return found;
            }
        }
    }
}

fn upheld(answers: &BTreeMap<NodeId, Standing>) -> Option<(NodeId, u64)> {
    answers.iter().find_map(|(leader, Standing { vote, lead })| {
        let agrees = |voter: &&NodeId| answers.get(*voter).is_some_and(|other| other.vote == *vote);
        let has_majority =
            |voters: &BTreeSet<NodeId>| 2 * voters.iter().filter(agrees).count() > voters.len();
        lead.as_ref().filter(|lead| lead.voters.iter().all(has_majority)).map(|lead| (*leader, lead.version))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 1 claims to lead in term 1. Node `n` has a vote of `terms[n - 1]`.
    fn is_upheld(voters: &[[u16; 5]], terms: &[u64]) -> bool {
        let standing = |(node, term): (u16, &u64)| {
            let voters = voters.iter().map(|voters| voters.map(NodeId).into()).collect();
            let lead = (node == 1).then_some(Lead { version: 7, voters });
            (NodeId(node), Standing { vote: Vote::new_committed(*term, NodeId(1)), lead })
        };
        upheld(&(1..).zip(terms).map(standing).collect()) == Some((NodeId(1), 7))
    }

    #[test]
    fn a_leader_needs_most_of_the_old_voters_and_of_the_new() {
        let (old, new) = ([1, 2, 3, 4, 5], [1, 3, 4, 5, 6]);
        assert!(is_upheld(&[old], &[1, 1, 1]));
        assert!(!is_upheld(&[old], &[1, 1]));
        assert!(!is_upheld(&[old], &[1, 1, 2, 2, 2]));
        assert!(!is_upheld(&[old, new], &[1, 1, 1]));
        assert!(is_upheld(&[old, new], &[1, 1, 1, 1]));
    }
}
