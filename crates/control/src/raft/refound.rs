//! Going on when every voter has lost its log, or all of it since the voters last changed.
//!
//! One of them makes a snapshot of the latest copy of the map. From there it is a cold start with four lost voters.

use std::sync::Arc;

use lg_types::{NodeId, list};
use openraft::Membership;
use openraft::type_config::alias::StoredMembershipOf;

use super::journal::SnapshotMeta;
use super::storage::Snapshot;
use super::{Addresses, Floor, LogId, Types, Vote, Voter, members};
use crate::delta::encode;
use crate::history;

/// Nobody has this id, so nobody leads before an election.
const NO_LEADER: NodeId = NodeId(0);

impl Voter {
    pub(super) async fn refound(self: &Arc<Self>, voters: &Addresses) {
        let found = self.find_copy(self.copy.latest()).await;
        if !found.awaited().is_empty() {
            return tracing::warn!("waiting for nodes {}, which may have a later map", list(found.awaited()));
        }
        // Other voters than these may still have their logs.
        if found.map.voters.len() != voters.len()
            || !found.map.voters.iter().all(|id| voters.contains_key(id))
        {
            return tracing::warn!("no copy of the map has the voters {}", list(voters.keys()));
        }
        // Running nodes remember a term of the lost log, and former voters have parts of it. So both numbers leap.
        let past = history::past(found.map.version.max(self.abandoned().unwrap_or(0)));
        let vote = Vote::new_committed(past, NO_LEADER);
        let last_log_id = Some(LogId::new(vote.leader_id, past));
        let Ok(membership) = Membership::new(vec![voters.keys().copied().collect()], members(voters)) else {
            return;
        };
        let last_membership = StoredMembershipOf::<Types>::new(last_log_id, membership);
        let snapshot = self.host.blocking(move || encode(&*found.map)).await;
        self.trust(Floor { vote: None, last: last_log_id });
        if let Some(raft) = self.raft().await {
            let meta = SnapshotMeta { last_log_id, last_membership };
            // It fails only if Raft has stopped, and the node with it.
            let _ = raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await;
        }
    }
}
