//! When to campaign. Voters take turns in a fixed order, so votes seldom split, and every campaign
//! starts with a pre-vote, so a voter that is merely cut off disturbs nobody.
//!
//! openraft has both, but ties them to a leader's lease that also gates every commit: a short one stops
//! commits when round trips are slow, and a long one keeps a dead leader in office. We read nothing under
//! that lease, so it is long, ballots override it, and loyalty to a leader is decided here.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lg_mux::{Lane, PeerChange};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout};

use super::{LogId, Raft, STALLED_DISK, Voter, voters_of};

/// A leader that is silent for this long is replaced in time to rule on its own tablets.
const SILENCE: Duration = Duration::from_millis(400);
/// One whose process has ended is replaced as soon as the other voters have noticed too.
const AFTER_REFUSAL: Duration = Duration::from_millis(10);
/// A voter that has heard from its leader this lately supports no other.
const LOYALTY: Duration = Duration::from_millis(300);
const TURN: Duration = Duration::from_millis(40);
/// Failed campaigns back off up to this, so that one can finish even on very slow disks.
const SLOWEST_RETRY: Duration = Duration::from_secs(2);

/// Asks whether a candidate whose log ends here would get the vote. It changes nothing.
#[derive(Serialize, Deserialize)]
pub struct PreVote(Option<LogId>);

/// The latest news of the leader, or of a candidate that got this node's vote.
#[derive(Clone, Copy)]
pub enum News {
    Heard(Instant),
    Refused(Instant),
}

impl Voter {
    pub(super) fn may_campaign(&self) -> bool {
        self.is_complete(self.journal.read(|saved| saved.last())) && self.journal.stall() < STALLED_DISK
    }

    /// A new leader falls silent while it saves its vote, so its first word does not cut short the time for that.
    pub(super) fn hear_leader(&self) {
        let (mut news, now) = (self.news.lock(), Instant::now());
        *news = News::Heard(if let News::Heard(until) = *news { until.max(now) } else { now });
    }

    /// An election takes three writes in a row, and another candidate must not start one meanwhile.
    pub(super) fn back_candidate(&self) {
        *self.news.lock() = News::Heard(Instant::now() + (3 * self.journal.slow_write()).min(SLOWEST_RETRY));
    }

    /// Whether this node leads, and a majority has answered it lately.
    pub(super) fn is_followed(&self) -> bool {
        let answered =
            self.started.borrow().as_ref().and_then(|raft| raft.metrics().borrow_watched().last_quorum_acked);
        answered.is_some_and(|at| openraft::Instant::elapsed(&*at) < LOYALTY)
    }

    /// Neither a stall nor a slow disk explains the leader's silence if its whole zone is silent.
    fn is_leaders_zone_lost(&self) -> bool {
        let leader = self.feed.reign().map(|reign| reign.leader);
        self.feed.outage.borrow().iter().any(|member| Some(member.node) == leader)
    }

    pub(super) fn would_vote(&self, PreVote(last): PreVote) -> bool {
        let loyalty = if self.is_leaders_zone_lost() { LOYALTY } else { LOYALTY + self.feed.allowance() };
        let loyal =
            matches!(*self.news.lock(), News::Heard(at) if at.elapsed() < loyalty) || self.is_followed();
        !loyal && self.is_complete(last) && last >= self.journal.read(|saved| saved.last())
    }

    pub(super) async fn campaign_when_due(&self) {
        let raft = self.started().await;
        let (mut events, mut outage) = (self.net.events(), self.feed.outage.subscribe());
        let (mut not_before, mut retry, mut ended) = (Instant::now(), TURN * 4, None);
        loop {
            let (now, leader) = (Instant::now(), self.feed.reign().map(|reign| reign.leader));
            let mut in_line =
                voters_of(&raft).into_iter().filter(|id| Some(*id) != leader || *id == self.host.node);
            let turn = in_line
                .position(|id| id == self.host.node)
                .filter(|_| !raft.is_leader() && self.may_campaign());
            // A candidate saves its vote before it tells anybody.
            let one_turn = TURN + self.journal.slow_write().min(SLOWEST_RETRY / 4);
            // A leader sends no beat while Raft waits for its disk, which is likely as slow as this one.
            let excused = self.feed.allowance() + self.journal.slow_write().min(STALLED_DISK);
            let silence = if self.is_leaders_zone_lost() { SILENCE } else { SILENCE + excused };
            let due = match (turn, *self.news.lock()) {
                (None, _) => now + SILENCE,
                (Some(turn), News::Heard(at)) => at + silence + one_turn * turn as u32,
                (Some(turn), News::Refused(at)) => at + AFTER_REFUSAL + one_turn * turn as u32,
            };
            if now < due {
                retry = TURN * 4;
            } else if now >= not_before {
                if timeout(retry, self.would_win(&raft)).await == Ok(true) {
                    self.back_candidate();
                    let Ok(()) = raft.trigger().elect(false).await else { return };
                }
                not_before = Instant::now()
                    + retry
                    + Duration::from_millis(self.host.random() % TURN.as_millis() as u64);
                retry = (retry * 3 / 2).min(SLOWEST_RETRY);
            }
            tokio::select! {
                biased;
                Ok(event) = events.recv() => {
                    let reign = self.feed.reign().filter(|reign| reign.leader == event.peer);
                    // Once a reign: later refusals must not hurry a voter that has backed a successor.
                    if event.change == PeerChange::Refused && reign > ended {
                        (ended, *self.news.lock()) = (reign, News::Refused(Instant::now()));
                    }
                }
                Ok(()) = outage.changed() => {}
                () = sleep_until(due.max(not_before)) => {}
            }
        }
    }

    async fn would_win(&self, raft: &Raft) -> bool {
        let majorities = raft.metrics().borrow_watched().membership_config.get_joint_config().clone();
        let request = PreVote(self.journal.read(|saved| saved.last()));
        let ask = |node| self.net.call(node, Lane::Lease, &request).map(move |answer| (node, answer));
        let mut answers: FuturesUnordered<_> = voters_of(raft).into_iter().map(ask).collect();
        let mut supporters = BTreeSet::new();
        while let Some((node, answer)) = answers.next().await {
            supporters.extend((answer == Ok(true)).then_some(node));
            if majorities.iter().all(|voters| 2 * voters.intersection(&supporters).count() > voters.len()) {
                // The leader may have spoken meanwhile.
                return self.would_vote(request);
            }
        }
        false
    }
}
