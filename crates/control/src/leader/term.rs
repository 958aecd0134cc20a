//! The leader's main loop: requests in, one delta out.

mod maintenance;
mod refresh;
mod reports;
mod timeline;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lg_mux::{Lane, NetError, Responder};
use lg_types::cluster::{ClusterMap, Command, Member, NodeInfo, NodePlan, NodeState, PlacementEdit};
use lg_types::{NodeId, TableId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::balance::{Action, Move};
use super::court::{Court, Probe};
use super::departure::Finding;
use super::slowness::can_spare_one;
use super::{Event, Leader};
use crate::admin::enough_stay_up;
use crate::history::History;
use crate::pace::Pace;
use crate::planner::Planner;
use crate::protocol::{Answer, Ask, Joiner, Outcome, Ping, PingFor, Request, SeemsSlow};
use crate::raft::{Floor, voters_of};
use crate::witness::WITNESSES;
use crate::{MIN_NODES, releases};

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
    /// Of each owner's latest report, if that has one.
    report_ids: BTreeMap<NodeId, Option<u64>>,
    cold_start: Option<ColdStart>,
    next_review: Instant,
}

struct ColdStart {
    joins: BTreeMap<NodeId, (Joiner, Responder<Outcome>)>,
    last_arrival: Instant,
}

impl Term {
    pub async fn new(leader: Arc<Leader>, map: ClusterMap) -> Term {
        let host = &leader.host;
        let cold = !leader.has_joined(&map);
        let seed = host.random();
        Term {
            planner: host.blocking(move || Planner::new(map, seed)).await,
            leader,
            court: Court::default(),
            waiting: Vec::new(),
            report_ids: BTreeMap::new(),
            cold_start: cold.then(|| ColdStart { joins: BTreeMap::new(), last_arrival: Instant::now() }),
            next_review: Instant::now(),
        }
    }

    /// Returns if the map turns out to have changed under it.
    pub async fn run(self, queue: mpsc::Receiver<Event>) {
        // A cold start may elect an outdated program, before any node knows of the last change. It is stopping now.
        if !self.leader.feed.activate(self.planner.map().active) {
            return std::future::pending().await;
        }
        let (leader, (pass_on, rest)) = (self.leader.clone(), mpsc::channel(queue.max_capacity()));
        tokio::select! {
            biased;
            () = refresh::answer_ahead(&leader, queue, pass_on) => {}
            () = self.take_events(rest) => {}
        }
    }

    async fn take_events(mut self, mut queue: mpsc::Receiver<Event>) {
        let (mut events, mut outage) = (Vec::new(), self.leader.feed.outage.subscribe());
        // It may have been elected for one.
        outage.mark_changed();
        loop {
            let tick = if self.court.is_idle() && self.cold_start.is_none() { IDLE_TICK } else { RETRY };
            tokio::select! {
                biased;
                _ = timeout(tick, queue.recv_many(&mut events, BATCH)) => {}
                Ok(()) = outage.changed() => {}
            }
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
            Event::Suspected(by, SeemsSlow(node)) => {
                self.leader.slowness.lock().suspect(node, by, Instant::now())
            }
            Event::Paced(member, state, pace) => self.set_pace(member, state, pace),
            Event::Moves(moves) => moves.into_iter().for_each(|step| self.start_move(step)),
            Event::FullDisks(nodes) => self.planner.set_full_disks(nodes),
            Event::Free(node) => self.remove(&node),
            Event::Sets(sets) => self.planner.place(PlacementEdit::Sets(sets)),
        }
    }

    fn request(&mut self, Ask { from, cluster, request, .. }: Ask, responder: Responder<Outcome>) {
        if cluster != self.planner.map().cluster && !matches!(request, Request::Identify(_)) {
            return;
        }
        let result = match request {
            Request::Identify(marks) => {
                let map = self.planner.map();
                let own = map.cluster.filter(|_| marks.is_none_or(|marks| marks.belong_to(map)));
                let answer = own.map_or_else(
                    || Answer::Refused("its leader knows nothing of that data".into()),
                    Answer::Cluster,
                );
                return self.answer_at_once(responder, answer);
            }
            Request::Join(_, seen) if !History::of(self.planner.map()).includes(seen) => {
                tracing::warn!("node {from} cannot join: it has seen changes that the voters' map lacks");
                return self.waiting.push((responder, Answer::Ahead));
            }
            Request::Join(joiner, _) => return self.join(*joiner, responder),
            Request::Health | Request::Survey(_) => {
                let leader = self.leader.clone();
                return drop(tokio::spawn(async move { leader.inspect(request, responder).await }));
            }
            Request::Time => {
                self.leader.asking_time.lock().push(responder);
                return self.leader.time_is_asked.notify_one();
            }
            Request::Leap(time) => {
                let reign = self.leader.reign();
                let answer = Answer::Time(self.leader.feed.spread_leap(reign, time));
                return responder.reply(&Outcome { reign, version: 0, answer });
            }
            Request::Report(report) => {
                self.take_report(from, None, report);
                return self.answer_at_once(responder, Answer::Done);
            }
            Request::Revise(revision) => {
                let answer = self.revise_report(from, &revision);
                return self.answer_at_once(responder, answer);
            }
            Request::Weigh(disk, holdings) => {
                let levels = self.leader.ledger.lock().weigh(&mut self.planner, from, disk, holdings);
                return self.answer_at_once(responder, Answer::Levels(levels));
            }
            Request::MoveShard(offers) => {
                let permit = self.leader.ledger.lock().permit(self.planner.map(), from, offers);
                return self.answer_at_once(responder, Answer::Permit(permit));
            }
            Request::Maintenance(node, length) => self.set_maintenance(node, length),
            Request::PauseBalancing(is_paused) => {
                self.planner.place(PlacementEdit::Pause(is_paused));
                Ok(())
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
            Request::Drain { node, drain: false } => {
                self.is_member(node).map(|()| self.planner.set_plan(node, NodePlan::Stay))
            }
            Request::Drain { node, drain: true } => self.may_drain(node).map(|()| {
                if self.planner.map().nodes[&node].plan == NodePlan::Stay {
                    self.planner.set_plan(node, NodePlan::Drain);
                }
            }),
            // A new cluster has yet to admit its nodes. The asker will try again.
            Request::Remove { .. } if self.cold_start.is_some() && self.planner.map().nodes.is_empty() => {
                return;
            }
            Request::Remove { node, lost } => self.may_remove(node).map(|()| {
                if let Some(address) = self.absent_founder(node) {
                    self.planner.add_absent(node, address);
                }
                tracing::warn!(
                    "node {node} will be removed once nothing depends on it, as an operator asked"
                );
                self.planner.set_plan(node, NodePlan::Leave);
                if lost {
                    self.planner.set_state(node, NodeState::Lost);
                }
            }),
            Request::WriteOff(nodes) => self.write_off(&nodes),
            // The map has yet to say what the nodes run now. The asker will try again.
            Request::Finalize if self.cold_start.is_some() => return,
            Request::Finalize => {
                releases::final_version(self.planner.map()).map(|version| self.planner.finalize(version))
            }
        };
        self.waiting.push((responder, result.map_or_else(Answer::Refused, |()| Answer::Done)));
    }

    /// For an answer that rests on no commit.
    fn answer_at_once(&self, responder: Responder<Outcome>, answer: Answer) {
        responder.reply(&Outcome { reign: self.leader.reign(), version: 0, answer });
    }

    fn knows(&self, node: NodeId) -> Result<(), String> {
        self.planner.map().nodes.get(&node).map(drop).ok_or_else(|| format!("the cluster has no node {node}"))
    }

    fn is_member(&self, node: NodeId) -> Result<(), String> {
        self.knows(node)?;
        match self.planner.map().state(node) {
            NodeState::Removed => {
                Err(format!("node {node} has been removed for good; add a node with a new id"))
            }
            _ => Ok(()),
        }
    }

    /// The address of one of the configured peers that has never joined. As a voter, it may have been replaced already.
    fn absent_founder(&self, node: NodeId) -> Option<String> {
        let is_absent = !self.planner.map().nodes.contains_key(&node);
        self.leader.config.seeds.get(&node).filter(|_| is_absent).cloned()
    }

    fn may_remove(&self, node: NodeId) -> Result<(), String> {
        if self.absent_founder(node).is_some() {
            return enough_stay_up(self.planner.map(), node);
        }
        self.knows(node)?;
        match self.planner.map().state(node) {
            NodeState::Removed => Ok(()),
            _ => enough_stay_up(self.planner.map(), node),
        }
    }

    fn may_drain(&self, node: NodeId) -> Result<(), String> {
        self.is_member(node)?;
        let nodes = &self.planner.map().nodes;
        let others = nodes.values().filter(|other| other.id != node && other.state != NodeState::Removed);
        if others.filter(|other| other.plan == NodePlan::Stay).count() < MIN_NODES {
            Err(format!(
                "without node {node}, fewer than {MIN_NODES} would be left to hold shards; add one first"
            ))
        } else {
            Ok(())
        }
    }

    /// Logs are checked here, in the delta that removes it, since the map alone says where they are.
    fn remove(&mut self, node: &Arc<NodeInfo>) {
        let (id, map) = (node.id, self.planner.map());
        let is_unchanged = map.nodes[&id] == *node && Arc::ptr_eq(&self.leader.feed.map().nodes[&id], node);
        let votes = map.voters.contains(&id) || voters_of(&self.leader.raft).contains(&id);
        if is_unchanged && !votes && !map.tablets().any(|tablet| tablet.names(id)) {
            tracing::warn!("node {id} is removed; nothing depends on it");
            self.planner.set_state(id, NodeState::Removed);
        }
    }

    fn write_off(&mut self, nodes: &[NodeId]) -> Result<(), String> {
        nodes.iter().try_for_each(|node| self.knows(*node))?;
        if let Some(node) = nodes.iter().find(|node| self.planner.map().state(**node).is_live()) {
            return Err(format!("node {node} is up"));
        }
        for &node in nodes {
            tracing::warn!("node {node} is removed with whatever it held, as an operator asked");
            self.planner.set_state(node, NodeState::Removed);
        }
        Ok(())
    }

    fn join(&mut self, joiner: Joiner, responder: Responder<Outcome>) {
        if let Some(cold_start) = &mut self.cold_start {
            if cold_start.joins.insert(joiner.node.id, (joiner, responder)).is_none() {
                cold_start.last_arrival = Instant::now();
            }
            return;
        }
        let Joiner { node, release, mut zone } = joiner;
        let (id, map) = (node.id, self.planner.map());
        // It would end the placement by zones.
        if zone.is_none() && !map.tables.is_empty() && map.is_zoned() {
            let has_stayed = map.nodes.get(&id).is_some_and(|known| known.machine == node.machine);
            zone = map.zones.get(&id).filter(|_| has_stayed).cloned();
            if zone.is_none() {
                let reason = "every node of this cluster has a zone; give this one its own with --zone";
                return self.waiting.push((responder, Answer::Refused(reason.into())));
            }
        }
        if let Err(misfit) = releases::may_join(&release, map.active) {
            tracing::warn!("node {id} cannot join with release {}", release.name);
            return self.waiting.push((responder, Answer::Refused(misfit.to_string())));
        }
        let finding = map.nodes.get(&id).filter(|known| known.state == NodeState::Removed).map(|_| {
            let mut departures = self.leader.departures.lock();
            departures.has_returned(id);
            departures.finding(&self.leader.feed.map().nodes[&id])
        });
        let answer = match map.nodes.get(&id) {
            _ if finding == Some(Finding::Free) => Answer::Removed,
            // A removed node comes back if its shards are wanted after all. It asks again until that is known.
            _ if matches!(finding, Some(Finding::Unproved | Finding::Tablets { is_wanted: false, .. })) => {
                return;
            }
            // A node at a new address has to wait for its old self to be declared down.
            Some(known)
                if known.state.is_live() && !["", &node.peer_addr].contains(&known.peer_addr.as_str()) =>
            {
                tracing::warn!(
                    "{} asks to join as node {id}, which is up at {}",
                    node.peer_addr,
                    known.peer_addr
                );
                Answer::Taken(known.peer_addr.clone())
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
                self.planner.set_release(id, release);
                self.planner.set_zone(id, zone);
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
            let joiners = cold.joins.values().map(|(joiner, _)| &joiner.release);
            let own = &self.leader.host.release;
            let newest = joiners.map(|release| release.newest).fold(own.newest, Ord::min);
            // Neither a new cluster nor one that has skipped a release has anything to go back to.
            if map.nodes.is_empty() {
                self.planner.activate(newest);
            } else if map.active < own.oldest {
                self.planner.skip_to(newest.max(own.oldest));
            }
            for (joiner, responder) in cold.joins.into_values() {
                let node = &joiner.node;
                // Its old self is known to be gone, wherever that listened.
                if self.planner.map().nodes.get(&node.id).is_some_and(|old| old.peer_addr != node.peer_addr) {
                    self.planner.set_state(node.id, NodeState::Down);
                }
                self.join(joiner, responder);
            }
            self.next_review = Instant::now();
        }
    }

    fn probe(&mut self, member: Member) {
        // It may be the leader's own links that are cut.
        let mut others: BTreeSet<_> = self.planner.ring().after(member.node).take(WITNESSES).collect();
        others.extend(&self.planner.map().voters);
        for other in others.into_iter().filter(|other| ![member.node, self.leader.host.node].contains(other))
        {
            let events = self.leader.events.clone();
            self.leader.net.call_then(other, Lane::Lease, &PingFor(member.node), move |result| {
                if result.is_ok_and(|pong| pong.boot == member.boot) {
                    let _ = events.try_send(Event::Probed(member, Probe::Answered));
                }
            });
        }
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
        let allowance = self.leader.feed.stall_allowance();
        let outage = self.leader.feed.outage.borrow().clone();
        while let Some((node, reason)) =
            self.court.verdict(self.planner.map(), &outage, allowance, Instant::now())
        {
            let tablets = self.planner.owned_by(node);
            tracing::warn!("node {node} is down: {reason}; others take over its {tablets} tablets");
            self.planner.set_state(node, NodeState::Down);
        }
    }

    fn set_pace(&mut self, member @ Member { node, .. }: Member, state: NodeState, pace: Pace) {
        let map = self.planner.map();
        let may_change =
            map.state(node).is_set_aside() || map.state(node) == NodeState::Up && can_spare_one(map, state);
        if map.is_live(member) && may_change {
            tracing::warn!("node {node} is now {}: {pace}", state.as_str());
            self.planner.set_state(node, state);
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
            Action::Reopen => {
                tracing::warn!("tablet {tablet} leaves a group in which too many disks are full or stalled");
                let table = current.table;
                self.planner.command(Command::Reassign { table, tablet, epoch, to: Some(from) });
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
        self.end_maintenance();
        self.keep_timeline();
    }
}
