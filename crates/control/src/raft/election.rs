//! When to campaign. Voters take turns in a fixed order, so votes seldom split, and every campaign
//! starts with a pre-vote, so a voter that is merely cut off disturbs nobody.

use std::time::Duration;

use lg_mux::PeerChange;
use tokio::time::{Instant, sleep_until};

use super::{LEADER_LEASE, Voter, voters_of};

/// A leader that is silent for this long is replaced in time to rule on its own tablets.
const SILENCE: Duration = Duration::from_millis(400);
/// One whose process has ended is replaced as soon as its lease lets the others vote.
const AFTER_REFUSAL: Duration = LEADER_LEASE.saturating_add(Duration::from_millis(10));
const TURN: Duration = Duration::from_millis(40);
/// Failed campaigns back off up to this, so that one can finish even on very slow disks.
const SLOWEST_RETRY: Duration = Duration::from_secs(2);

impl Voter {
    pub(super) fn may_campaign(&self) -> bool {
        self.is_complete(self.journal.read(|saved| saved.last()))
    }

    pub(super) async fn campaign_when_due(&self) {
        let raft = self.started().await;
        let mut events = self.net.events();
        let (mut refused_at, mut not_before, mut retry) = (None, Instant::now(), TURN);
        loop {
            let (now, leader) = (Instant::now(), self.feed.reign().map(|reign| reign.leader));
            let mut in_line =
                voters_of(&raft).into_iter().filter(|id| Some(*id) != leader || *id == self.host.node);
            let turn = in_line.position(|id| id == self.host.node);
            if raft.is_leader() || turn.is_none() || !self.may_campaign() {
                *self.heard.lock() = now;
            }
            let heard = *self.heard.lock();
            let patience = if refused_at > Some(heard) { AFTER_REFUSAL } else { SILENCE };
            let due = heard + patience + TURN * turn.unwrap_or(0) as u32;
            if now < due {
                retry = TURN * 4;
            } else if now >= not_before {
                if raft.trigger().elect(true).await.is_err() {
                    return;
                }
                not_before =
                    now + retry + Duration::from_millis(self.host.random() % TURN.as_millis() as u64);
                retry = (retry * 3 / 2).min(SLOWEST_RETRY);
            }
            tokio::select! {
                biased;
                Ok(event) = events.recv() => {
                    if event.change == PeerChange::Refused && Some(event.peer) == self.feed.reign().map(|r| r.leader) {
                        refused_at = Some(Instant::now());
                    }
                }
                () = sleep_until(due.max(not_before)) => {}
            }
        }
    }
}
