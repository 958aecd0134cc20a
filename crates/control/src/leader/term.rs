//! The leader's main loop: requests in, one delta out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lg_mux::{Lane, NetError, Responder};
use lg_types::cluster::{ClusterMap, Command, Member, NodeInfo, NodeState};
use lg_types::{NodeId, TableId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::balance::{Action, Move};
use super::court::{Court, Probe};
use super::{Event, Leader};
use crate::planner::Planner;
use crate::protocol::{Answer, Ask, Outcome, Ping, Request};
use crate::raft::{Floor, voters_of};
use crate::{GROUP_SIZE, MIN_NODES};

pub const RETRY: Duration = Duration::from_millis(10);
const IDLE_TICK: Duration = Duration::from_millis(500);
/// Keeps one turn of the loop near a millisecond or two.
const BATCH: usize = 512;
/// Every delta costs every node a message, so a large cluster gets fewer, larger ones.
const PACE_PER_NODE: Duration = Duration::from_micros(25);
/// After a cold start, joins are held until none has come for this long, or all are in. Admitting them
/// one by one would start takeovers from nodes that are only a moment later.
const COLD_START_QUIET: Duration = Duration::from_millis(1500);

pub struct Term {
    leader: Arc<Leader>,
    planner: Planner,
    court: Court,
    /// Those to answer once the batch has committed.
    waiting: Vec<(Responder<Outcome>, Answer)>,
    cold_start: Option<ColdStart>,
    down_since: BTreeMap<NodeId, Instant>,
    next_review: Instant,
}

struct ColdStart {
    joins: BTreeMap<NodeId, (NodeInfo, Responder<Outcome>)>,
    last_arrival: Instant,
}

impl Term {
    pub async fn new(leader: Arc<Leader>, map: ClusterMap) -> Term {
        let host = &leader.host;
        // A leader that has not joined was elected by polling, so most voters have restarted.
        let cold = map.nodes.get(&host.node).is_none_or(|me| me.boot != host.boot);
        let seed = host.random();
        Term {
            planner: host.blocking(move || Planner::new(map, seed)).await,
            leader,
            court: Court::default(),
            waiting: Vec::new(),
            cold_start: cold.then(|| ColdStart { joins: BTreeMap::new(), last_arrival: Instant::now() }),
            down_since: BTreeMap::new(),
            next_review: Instant::now(),
        }
    }

    /// Returns if the map turns out to have changed under it.
    pub async fn run(mut self, mut queue: mpsc::Receiver<Event>) {
        let mut events = Vec::new();
        loop {
            let tick = if self.court.is_idle() && self.cold_start.is_none() { IDLE_TICK } else { RETRY };
            let _ = timeout(tick, queue.recv_many(&mut events, BATCH)).await;
            events.drain(..).for_each(|event| self.handle(event));
            self.end_cold_start();
            self.pass_verdicts();
            if Instant::now() >= self.next_review && self.cold_start.is_none() {
                self.next_review = Instant::now() + IDLE_TICK / 2;
                self.review();
            }
            if !self.commit(queue.is_empty()).await {
                return;
            }
        }
    }

    async fn commit(&mut self, pace: bool) -> bool {
        let (leader, started) = (&self.leader, Instant::now());
        let delta = Arc::new(self.planner.finish());
        let changes = !delta.edits.is_empty();
        if changes {
            let applied = loop {
                match leader.raft.client_write(delta.clone()).await {
                    Ok(written) => break written.data,
                    Err(_) => sleep(RETRY).await,
                }
            };
            if !applied {
                return false;
            }
            leader.feed.install(self.planner.map());
            leader.feed.spread(leader.reign(), delta);
        } else if !self.waiting.is_empty() {
            leader.confirm().await;
        }
        for (responder, mut answer) in self.waiting.drain(..) {
            if let Answer::Joined(floor) = &mut answer {
                *floor = Floor { vote: Some(leader.vote), last: leader.voter.machine.applied() };
            }
            responder.reply(&Outcome { reign: leader.reign(), version: self.planner.map().version, answer });
        }
        let next = started + PACE_PER_NODE * self.planner.map().nodes.len() as u32;
        if changes && pace && next > Instant::now() + Duration::from_millis(1) {
            tokio::time::sleep_until(next).await;
        }
        true
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Ask(ask, responder) => self.request(ask, responder),
            Event::Accused(by, accusation) => {
                if self.cold_start.is_none()
                    && self.court.accuse(self.planner.map(), by, &accusation, Instant::now())
                {
                    self.probe(accusation.member);
                }
            }
            Event::Probed(member, probe) => self.court.probed(member, probe),
            Event::Moves(moves) => moves.into_iter().for_each(|step| self.start_move(step)),
        }
    }

    fn request(&mut self, Ask { from, request, .. }: Ask, responder: Responder<Outcome>) {
        let result = match request {
            Request::Join(node) => return self.join(node, responder),
            Request::Health | Request::Reports => {
                let leader = self.leader.clone();
                return drop(tokio::spawn(async move { leader.inspect(request, responder).await }));
            }
            Request::Report(report) => {
                self.leader.accounts.lock().insert(from, report);
                return responder.reply(&Outcome {
                    reign: self.leader.reign(),
                    version: 0,
                    answer: Answer::Done,
                });
            }
            Request::Refresh => Ok(()),
            Request::Command(command) => {
                self.planner.command(command);
                Ok(())
            }
            Request::Stop(boot) => {
                if self.planner.map().is_live(Member { node: from, boot }) {
                    tracing::info!(
                        "node {from} is stopping; moving its {} tablets",
                        self.planner.owned_by(from)
                    );
                    self.planner.set_state(from, NodeState::Stopping);
                }
                Ok(())
            }
            Request::Drain { node, drain } => {
                let allowed =
                    if drain { self.may_leave(node, |other| !other.drain) } else { self.knows(node) };
                allowed.map(|()| self.planner.set_drain(node, drain))
            }
            Request::Remove(node) => self.may_leave(node, |_| true).map(|()| {
                tracing::warn!("node {node} is removed, as an operator asked");
                self.planner.set_state(node, NodeState::Removed);
            }),
        };
        self.waiting.push((responder, result.map_or_else(Answer::Refused, |()| Answer::Done)));
    }

    fn knows(&self, node: NodeId) -> Result<(), String> {
        self.planner.map().nodes.get(&node).map(drop).ok_or_else(|| format!("the cluster has no node {node}"))
    }

    fn may_leave(&self, node: NodeId, staying: impl Fn(&NodeInfo) -> bool) -> Result<(), String> {
        self.knows(node)?;
        let nodes = &self.planner.map().nodes;
        let others = nodes.values().filter(|other| other.id != node && other.state != NodeState::Removed);
        if others.filter(|other| staying(other)).count() < MIN_NODES {
            Err(format!(
                "without node {node}, fewer than {MIN_NODES} would be left to hold shards; add one first"
            ))
        } else {
            Ok(())
        }
    }

    fn join(&mut self, node: NodeInfo, responder: Responder<Outcome>) {
        if let Some(cold_start) = &mut self.cold_start {
            if cold_start.joins.insert(node.id, (node, responder)).is_none() {
                cold_start.last_arrival = Instant::now();
            }
            return;
        }
        let (id, map) = (node.id, self.planner.map());
        let answer = match map.nodes.get(&id) {
            Some(known) if known.state == NodeState::Removed => Answer::Refused(format!(
                "node {id} was removed from the cluster; start again with an empty directory and a new id"
            )),
            // A node at a new address has to wait for its old self to be declared down.
            Some(known) if known.state.is_live() && known.peer_addr != node.peer_addr => {
                tracing::warn!(
                    "{} asks to join as node {id}, which is up at {}",
                    node.peer_addr,
                    known.peer_addr
                );
                return;
            }
            known => {
                if !map.is_live(node.member()) {
                    let how = known
                        .map_or("joined", |old| if old.boot == node.boot { "is back" } else { "restarted" });
                    if known.is_some_and(|old| old.boot == node.boot) {
                        self.court.returned(id, Instant::now());
                    }
                    tracing::info!("node {id} {how}, at {} on machine {:?}", node.peer_addr, node.machine);
                }
                self.planner.join(node);
                Answer::Joined(Floor::default())
            }
        };
        self.waiting.push((responder, answer));
    }

    fn end_cold_start(&mut self) {
        let (map, seeds) = (self.planner.map(), &self.leader.config.seeds);
        let over = |cold: &mut ColdStart| {
            let expected = map.nodes.values().filter(|node| node.state.is_live()).map(|node| &node.id);
            let founders = seeds.keys().filter(|_| map.nodes.is_empty());
            expected.chain(founders).all(|node| cold.joins.contains_key(node))
                || cold.last_arrival.elapsed() > COLD_START_QUIET
        };
        if let Some(cold) = self.cold_start.take_if(over) {
            for (node, responder) in cold.joins.into_values() {
                // Its old self is known to be gone, wherever that listened.
                if self.planner.map().nodes.get(&node.id).is_some_and(|old| old.peer_addr != node.peer_addr) {
                    self.planner.set_state(node.id, NodeState::Down);
                }
                self.join(node, responder);
            }
            self.next_review = Instant::now();
        }
    }

    fn probe(&self, member: Member) {
        let events = self.leader.events.clone();
        self.leader.net.call_then(member.node, Lane::Lease, &Ping { beats: 0 }, move |result| {
            let probe = match result {
                Ok(pong) if pong.boot == member.boot => Probe::Answered,
                Ok(_) => Probe::Restarted,
                Err(NetError::Unreachable) => Probe::Refused,
                Err(_) => Probe::Lost,
            };
            let _ = events.try_send(Event::Probed(member, probe));
        });
    }

    fn pass_verdicts(&mut self) {
        while let Some((node, reason)) = self.court.verdict(self.planner.map(), Instant::now()) {
            let tablets = self.planner.owned_by(node);
            tracing::warn!("node {node} is down: {reason}; others take over its {tablets} tablets");
            self.planner.set_state(node, NodeState::Down);
        }
    }

    fn start_move(&mut self, Move { tablet, epoch, action }: Move) {
        let Some(current) = self.planner.tablet(tablet).filter(|current| current.epoch == epoch) else {
            return;
        };
        let from = current.owner.node;
        match action {
            Action::HandOver(to, reason) => {
                tracing::debug!("tablet {tablet} moves from node {from} to node {to}: {reason}");
                self.planner.request_move(tablet, Some(to));
            }
            Action::Evict => {
                tracing::warn!("tablet {tablet} is taken from node {from}, which cannot reach its stores");
                self.planner.evict(tablet);
            }
        }
    }

    /// The duties that no request prompts.
    fn review(&mut self) {
        let seen = self.planner.map().version;
        self.planner.command(Command::CreateTable { table: TableId::CATALOG, seen });
        self.planner.set_voters(voters_of(&self.leader.raft).into_iter().collect());

        let nodes = self.planner.map().nodes.clone();
        let down = nodes.values().filter(|node| node.state == NodeState::Down);
        self.down_since =
            down.map(|n| (n.id, *self.down_since.get(&n.id).unwrap_or(&Instant::now()))).collect();
        // Many away at once looks like an outage that will end, and a small cluster has nowhere to rebuild.
        let up = nodes.values().filter(|node| node.state == NodeState::Up).count();
        if up < GROUP_SIZE || self.down_since.len() > (up / 20).max(2) {
            return;
        }
        for (node, since) in &self.down_since {
            if since.elapsed() >= self.leader.config.remove_after {
                tracing::warn!("node {node} is removed, after {} s down", since.elapsed().as_secs());
                self.planner.set_state(*node, NodeState::Removed);
            }
        }
    }
}
