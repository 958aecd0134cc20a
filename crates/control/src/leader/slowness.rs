//! Sets aside a node that is far slower than its peers, and takes it back once it has kept up for a while.
//!
//! Witnesses only raise the question, as a node does of its own link and machine. The leader answers it by comparing the node with a jury of the next ones on the
//! ring, so a cluster that is slow all over sets nobody aside.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all, try_join3};
use lg_mux::{Call, Lane, NetError};
use lg_types::NodeId;
use lg_types::cluster::{ClusterMap, MIN_NODES, Member, NodeState};
use lg_types::release::Version;
use tokio::time::{Instant, sleep, timeout};

use super::{Event, Leader};
use crate::pace::Pace;
use crate::placement::Ring;
use crate::protocol::{Ping, ReadLink, ReadWithheld};

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// The further witnesses hear from a node about once a second.
const SUSPICION_LASTS: Duration = Duration::from_secs(2);
const ANSWER_WITHIN: Duration = Duration::from_millis(1500);
const JURY: usize = 7;
/// The jurors that may disagree or be silent, since they may share the node's machine.
const DISSENT: usize = 2;
/// How long a node must keep up before it is taken back. Each relapse makes that four times as long, since a node may be
/// slow only while it has work.
const PROBATION: Duration = Duration::from_secs(15);
const MOST_RELAPSES: u32 = 3;
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Slowness {
    /// When each witness last named each suspect.
    suspicions: BTreeMap<NodeId, BTreeMap<NodeId, Instant>>,
    records: BTreeMap<NodeId, Record>,
}

#[derive(Default)]
struct Record {
    reviewed: Option<Instant>,
    /// For how long it has kept up since it was last far behind.
    kept_up: Duration,
    taken_back: Option<Instant>,
    relapses: u32,
}

/// Whether one more node may be given this state. The rest must carry its load, but a hung disk carries none.
pub fn can_spare_one(map: &ClusterMap, state: NodeState) -> bool {
    let count = |test: fn(NodeState) -> bool| map.nodes.values().filter(|node| test(node.state)).count();
    let live = count(NodeState::is_live);
    count(NodeState::is_set_aside) < (live / 10).max(2).min(live / 4)
        || state == NodeState::Stalled && count(NodeState::can_save) > MIN_NODES
}

impl Slowness {
    pub fn suspect(&mut self, node: NodeId, witness: NodeId, now: Instant) {
        self.suspicions.entry(node).or_default().insert(witness, now);
    }

    fn due_for_review(&mut self, map: &ClusterMap, now: Instant) -> Vec<Member> {
        self.suspicions.retain(|_, witnesses| {
            witnesses.retain(|_, at| now - *at < SUSPICION_LASTS);
            !witnesses.is_empty()
        });
        let is_suspect = |node| {
            self.suspicions
                .get(&node)
                .is_some_and(|witnesses| witnesses.len() > 1 || witnesses.contains_key(&node))
                && can_spare_one(map, NodeState::Stalled)
        };
        let nodes = map.nodes.values();
        let due = nodes
            .filter(|node| node.state.is_set_aside() || node.state == NodeState::Up && is_suspect(node.id));
        due.map(|node| node.member()).collect()
    }
}

impl Record {
    fn review(&mut self, state: NodeState, pace: &Pace, jury: &[Option<Pace>], now: Instant) -> NodeState {
        let count =
            |test: fn(&Pace, &Pace) -> bool| jury.iter().flatten().filter(|peer| test(pace, peer)).count();
        let passed =
            self.reviewed.replace(now).map_or(Duration::ZERO, |last| (now - last).min(ANSWER_WITHIN));
        if count(Pace::is_far_behind) >= jury.len().saturating_sub(DISSENT).max(DISSENT + 1) {
            if let Some(taken_back) = self.taken_back.take() {
                let is_relapse = now - taken_back < FORGIVEN_AFTER;
                self.relapses = if is_relapse { MOST_RELAPSES.min(self.relapses + 1) } else { 0 };
            }
            self.kept_up = Duration::ZERO;
        } else if state == NodeState::Up {
            return state;
        } else if 2 * count(Pace::keeps_up_with) >= jury.len() {
            self.kept_up += passed;
        }
        if pace.has_stalled() || state == NodeState::Stalled && !pace.is_disk_moving() {
            NodeState::Stalled
        } else if self.kept_up < PROBATION * 4u32.pow(self.relapses) {
            NodeState::Slow
        } else {
            self.taken_back = Some(now);
            NodeState::Up
        }
    }
}

impl Leader {
    pub(super) async fn set_slow_nodes_aside(&self) {
        loop {
            sleep(REVIEW_EVERY).await;
            let map = self.feed.map();
            let due = self.slowness.lock().due_for_review(&map, Instant::now());
            if !due.is_empty() {
                let ring = Ring::new(&map);
                join_all(due.into_iter().map(|member| self.review_pace(member, &map, &ring))).await;
            }
        }
    }

    async fn review_pace(&self, member @ Member { node, .. }: Member, map: &ClusterMap, ring: &Ring) {
        let ask = async |node| {
            let answers = try_join3(
                self.net.call(node, Lane::Lease, &Ping { beats: 0 }),
                self.read(node, ReadLink, ReadLink::SINCE),
                self.read(node, ReadWithheld, ReadWithheld::SINCE),
            );
            let (pong, link, withheld) = timeout(ANSWER_WITHIN, answers).await.ok()?.ok()?;
            (pong.boot == map.nodes[&node].boot).then_some(Pace { link, withheld, ..pong.pace })
        };
        let jurors = ring.after(node).filter(|peer| !map.state(*peer).is_set_aside()).take(JURY);
        let (Some(pace), jury) = join(ask(node), join_all(jurors.map(ask))).await else {
            return;
        };
        let old = map.state(node);
        let new =
            self.slowness.lock().records.entry(node).or_default().review(old, &pace, &jury, Instant::now());
        if new != old {
            let _ = self.events.send(Event::Paced(member, new, pace)).await;
        }
    }

    /// A measure counts as sound until its version is active.
    async fn read<C: Call<Reply: Default>>(
        &self,
        node: NodeId,
        measure: C,
        since: Version,
    ) -> Result<C::Reply, NetError> {
        match self.host.active_version() >= since {
            true => self.net.call(node, Lane::Lease, &measure).await,
            false => Ok(C::Reply::default()),
        }
    }
}
