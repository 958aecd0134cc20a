//! Noticing that another process leads under this node's id.
//!
//! The leader tells any other twin that its id is taken. But what its own twin asks of it goes back to the twin.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::Lane;
use lg_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Voter;
use crate::protocol::calls;

const LATELY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_millis(250);

calls! {
    0x218 HearsFrom => bool,
}

/// Asks whether `leader` has lately sent a beat. Only voters get those, so another node asks them.
#[derive(Serialize, Deserialize)]
pub struct HearsFrom {
    leader: NodeId,
    relayed: bool,
}

impl Voter {
    pub(super) fn serve_twins(self: &Arc<Self>) {
        let this = self.clone();
        self.net.serve(move |_, HearsFrom { leader, relayed }, responder| {
            let hears =
                this.last_beat.lock().is_some_and(|(from, at)| from == leader && at.elapsed() < LATELY);
            if hears || relayed || this.feed.reign().is_none_or(|reign| reign.leader != leader) {
                return responder.reply(&hears);
            }
            let this = this.clone();
            tokio::spawn(async move {
                let (voters, request) = (this.feed.map().voters.clone(), HearsFrom { leader, relayed: true });
                responder.reply(&this.ask_all(voters, request, PATIENCE).await.contains(&true));
            });
        });
    }

    /// A contact may be of another cluster, so most of those that answer must say so.
    pub async fn is_led_by_twin(&self) -> bool {
        let leads = || self.started.borrow().as_ref().is_some_and(|raft| raft.is_leader());
        let request = HearsFrom { leader: self.host.node, relayed: false };
        let answers = self.ask_all(self.informants(), request, 2 * PATIENCE).await;
        !leads() && 2 * answers.iter().filter(|hears| **hears).count() > answers.len()
    }

    async fn ask_all(&self, mut nodes: Vec<NodeId>, request: HearsFrom, patience: Duration) -> Vec<bool> {
        nodes.retain(|node| *node != request.leader);
        let patience = patience + 4 * self.net.round_trip();
        let ask = |node| timeout(patience, self.net.call(node, Lane::Lease, &request));
        join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().flatten().collect()
    }
}
