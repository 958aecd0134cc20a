//! All of one node's logs, batched per store: one request and one disk write serve many tablets.
//!
//! Calls and replies only mark a log as touched. [`Writer::poll`] then decides, once for everything
//! that happened in a turn of the event loop, what to send and whom to tell.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bytes::Bytes;
use lg_shard::coding::SHARDS;
use lg_shard::protocol::{Appends, Confirm, LogId, Origin, Refusal, Unable, pack};
use lg_types::cluster::{ClusterMap, LARGEST_GROUP, LogRef, Member};
use lg_types::{HashMap, NodeId};
use slab::Slab;
use tokio::time::Instant;

use crate::channel::{Channel, Kind, Part, Patience, Rank, Trouble};
use crate::departures::Departures;
use crate::health::Monitor;
use crate::remains::{Recall, Recalled, Remains};
use crate::tail::{Common, Seat, Tail};
use crate::{Health, Progress};

/// With three in flight to each of five stores, a large payload queues for 8 ms on a 1 Gbit/s link.
const REQUEST_BYTES: usize = 64 << 10;
/// How often logs are checked for being stuck, while any has work waiting.
const SCAN_EVERY: Duration = Duration::from_millis(100);

pub(crate) type Observer = Arc<dyn Fn(&Progress) + Send + Sync>;

/// A store's refusals, or why it did nothing.
pub(crate) type Answer = Result<Vec<(u32, Refusal)>, Trouble>;

#[derive(Clone, Copy)]
pub(crate) struct RequestId {
    link: usize,
    kind: Kind,
    serial: u64,
}

#[derive(Default)]
pub(crate) struct Actions {
    pub appends: Vec<(NodeId, RequestId, Appends)>,
    pub confirms: Vec<(NodeId, RequestId, Confirm)>,
    pub reports: Vec<(Observer, Progress)>,
}

#[derive(Default)]
pub(crate) struct Writer {
    node: NodeId,
    logs: HashMap<u64, OwnedLog>,
    /// Of the logs that were dropped, until the map has superseded them.
    remains: Vec<(LogId, Origin, Remains)>,
    remains_bytes: Arc<AtomicUsize>,
    links: Slab<Link>,
    /// Numbers logs and requests, so that a reply is never taken for a later one's.
    serial: u64,
    touched: Vec<u64>,
    /// Rises when any store turns late or prompt, or changes its state in the map.
    ranking: u64,
    ranking_applied: u64,
    patience: [Patience; 2],
    next_scan: Option<Instant>,
    /// Requests wait to share packets, which are what a large cluster runs out of. In one that is
    /// a single group, a busy turn writes to every store anyway. See journal/the-logs-cpu.md.
    saves_packets: bool,
    pub departures: Departures,
    /// See [`crate::Log::hurry`]. It lasts for one poll.
    pub hurries: bool,
    common: Common,
}

/// One run of one store.
struct Link {
    member: Member,
    is_local: bool,
    is_set_aside: bool,
    logs: usize,
    channels: [Channel; 2],
}

struct OwnedLog {
    tail: Tail,
    monitor: Monitor,
    origin: Origin,
    /// It is in the map. Until then another recovery may replace its state, so its floor must wait.
    is_open: bool,
    observer: Observer,
    reported: Progress,
    /// The tail's, at the last report.
    steps: u64,
    touched: bool,
    /// The ranking that it last chose its stores by.
    ranking: u64,
}

impl Writer {
    pub fn new(node: NodeId) -> Writer {
        Writer { node, ..Writer::default() }
    }

    pub fn create(
        &mut self,
        id: LogId,
        origin: Origin,
        reference: &LogRef,
        map: &ClusterMap,
        observer: Observer,
    ) -> u64 {
        self.note_size(map);
        let mut packed = Vec::new();
        pack(&origin, &mut packed);
        let remains = Remains::new(self.remains_bytes.clone());
        let links = reference.members.iter().map(|&member| self.join(member, map));
        let tail = Tail::new(id, packed, remains, reference.trios, links);
        let (monitor, reported) = (Monitor::new(reference, map), Progress::default());
        let mut log = OwnedLog {
            tail,
            monitor,
            origin,
            is_open: false,
            observer,
            reported,
            steps: 0,
            touched: false,
            ranking: 0,
        };
        self.serial += 1;
        log.consult(map);
        log.touch(self.serial, &mut self.touched);
        self.logs.insert(self.serial, log);
        self.serial
    }

    fn note_size(&mut self, map: &ClusterMap) {
        self.saves_packets = map.nodes.len() > LARGEST_GROUP;
    }

    fn join(&mut self, member: Member, map: &ClusterMap) -> usize {
        let known = self.links.iter().find(|(_, link)| link.member == member).map(|(key, _)| key);
        let is_local = member.node == self.node;
        let is_set_aside = map.state(member.node).is_set_aside();
        let new = || Link { member, is_local, is_set_aside, logs: 0, channels: Kind::ALL.map(Channel::new) };
        let key = known.unwrap_or_else(|| self.links.insert(new()));
        self.links[key].logs += 1;
        key
    }

    /// Returns the observer, which may own anything, so that the caller drops it outside its lock.
    pub fn remove(&mut self, key: u64, map: &ClusterMap) -> Option<Observer> {
        let mut log = self.logs.remove(&key)?;
        log.tail.abandon(&mut self.common);
        for seat in &log.tail.seats {
            self.links[seat.link].logs -= 1;
            if self.links[seat.link].logs == 0 {
                self.links.remove(seat.link);
            }
        }
        if !log.origin.is_superseded(log.tail.id(), map) {
            self.remains.push((log.tail.id(), log.origin, log.tail.remains));
        }
        Some(log.observer)
    }

    pub fn recall(&self, Recall(log, after): Recall) -> Option<Recalled> {
        self.remains.iter().find(|(id, ..)| *id == log)?.2.page(after)
    }

    pub fn tail(&self, key: u64) -> &Tail {
        &self.logs[&key].tail
    }

    /// The log, for a change that the next poll acts on.
    pub fn touch(&mut self, key: u64) -> (&mut Tail, &mut Common) {
        let log = self.logs.get_mut(&key).expect("a log lives as long as its handle");
        log.touch(key, &mut self.touched);
        if log.ranking != self.ranking && !log.tail.awaits(Kind::Append) && !log.monitor.has_ended() {
            log.ranking = self.ranking;
            log.tail.choose_best(|seat| self.links[seat.link].rank(Kind::Append));
        }
        (&mut log.tail, &mut self.common)
    }

    /// A last request for each member. One that misses it drops the log when the map moves on.
    pub fn discard(&mut self, key: u64, now: Instant) -> Vec<(NodeId, Appends)> {
        let log = self.logs.get_mut(&key).expect("a log lives as long as its handle");
        log.monitor.end("it was discarded".to_owned());
        log.tail.discard(&mut self.common);
        let (seats, tail) = (0..log.tail.seats.len(), &mut log.tail);
        let farewell = |seat: usize| {
            let (Member { node, boot }, mut appends) = (self.links[tail.seats[seat].link].member, Vec::new());
            tail.pack_news(seat, 0, &mut self.common, now, &mut appends);
            (node, Appends { boot, presses: false, hurries: false, appends: appends.into() })
        };
        seats.map(farewell).collect()
    }

    /// Once a log is open, only changes to the nodes concern it.
    pub fn on_map(&mut self, map: &ClusterMap, nodes_changed: bool) {
        self.note_size(map);
        for (_, link) in self.links.iter_mut().filter(|_| nodes_changed) {
            link.is_set_aside = map.state(link.member.node).is_set_aside();
        }
        self.ranking += u64::from(nodes_changed);
        self.remains.retain(|(id, origin, _)| !origin.is_superseded(*id, map));
        for (&key, log) in self.logs.iter_mut().filter(|(_, log)| nodes_changed || !log.is_open) {
            log.consult(map);
            log.touch(key, &mut self.touched);
        }
    }

    pub fn on_answer(&mut self, request: RequestId, answer: Answer, now: Instant) {
        let RequestId { link, kind, serial } = request;
        let Some(link) = self.links.get_mut(link) else { return };
        let (node, channel) = (link.member.node, &mut link.channels[kind as usize]);
        if !channel.awaits(serial) {
            return;
        }
        let was_prompt = channel.is_prompt();
        let answered = answer.and_then(|refusals| {
            let (parts, took) = channel.answered(serial, now).ok_or(Trouble::LostRequest)?;
            self.patience[kind as usize].observe(took);
            let stage = if kind == Kind::Append { "append" } else { "confirmation" };
            tracing::trace!(target: "probe::stage", stage, micros = took.as_micros());
            if kind == Kind::Confirm && !link.is_local {
                self.departures.observe(took, now);
            }
            Ok((parts, refusals))
        });
        let (parts, refusals) = match answered {
            Ok((parts, refusals)) => (parts, Some(refusals)),
            Err(why) => (channel.fail(why, now), None),
        };
        self.ranking += u64::from(was_prompt != channel.is_prompt());
        for (index, part) in (0..).zip(parts) {
            let Some(log) = self.logs.get_mut(&part.log) else { continue };
            log.touch(part.log, &mut self.touched);
            match refusals.as_ref().map(|refusals| refusals.iter().find(|(refused, _)| *refused == index)) {
                None => log.tail.failed(part.seat, kind),
                // A store that has refused one append may take the next, and so has a gap.
                Some(None) if log.monitor.has_ended() => {}
                Some(None) => log.tail.succeeded(part.seat, part.sent, &mut self.common, now),
                Some(Some((_, refusal))) => {
                    if let Refusal::Fenced(_) = refusal {
                        tracing::error!(tablet = %log.tail.id().tablet, "node {node} refused a write: {refusal}");
                    }
                    log.monitor.end(format!("node {node} refused its log: {refusal}"));
                }
            }
        }
    }

    /// Fills `actions`, and returns when to poll again if nothing happens before.
    pub fn poll(&mut self, now: Instant, actions: &mut Actions) -> Option<Instant> {
        let mut any_late = [false; 2];
        for (_, link) in &mut self.links {
            for (kind, channel) in link.channels.iter_mut().enumerate() {
                self.ranking += u64::from(channel.check_clock(now, &self.patience[kind]));
                any_late[kind] |= !channel.is_prompt();
            }
        }
        if std::mem::replace(&mut self.ranking_applied, self.ranking) != self.ranking {
            let concerned = self.logs.iter_mut().filter(|(_, log)| log.is_waiting() || log.tail.is_crowded());
            concerned.for_each(|(&key, log)| log.touch(key, &mut self.touched));
        }
        if self.next_scan.take_if(|at| *at <= now).is_some() {
            for (&key, log) in &mut self.logs {
                if log.scan(&self.links) {
                    log.touch(key, &mut self.touched);
                }
            }
        }
        for key in self.touched.drain(..) {
            let Some(log) = self.logs.get_mut(&key) else { continue };
            log.touched = false;
            log.plan(key, &mut self.links, any_late, now);
            actions.reports.extend(log.report());
            if log.is_waiting() {
                self.next_scan.get_or_insert(now + SCAN_EVERY);
            }
        }
        let (mut deadline, hurries) = (self.next_scan, std::mem::take(&mut self.hurries));
        let (next_round, serial) = (self.departures.next(now).filter(|_| !hurries), self.serial);
        for (key, link) in &mut self.links {
            for kind in Kind::ALL {
                if let Some(round) = next_round
                    && let channel = &link.channels[kind as usize]
                    && channel.has_small_batch()
                {
                    let check = channel.next_check(&self.patience[kind as usize]);
                    deadline = deadline.into_iter().chain(check).chain([round]).min();
                    continue;
                }
                if self.saves_packets
                    && kind == Kind::Confirm
                    && let Some(departure) = link.shared_departure(now)
                {
                    deadline = deadline.into_iter().chain([departure]).min();
                    continue;
                }
                let channel = &mut link.channels[kind as usize];
                while channel.wants_batch(now)
                    || channel.wants_probe(now)
                    || hurries && channel.has_room_for_batch()
                {
                    self.serial += 1;
                    let request = RequestId { link: key, kind, serial: self.serial };
                    let batch = Batch { to: link.member, request, now, hurries };
                    batch.build(channel, &mut self.logs, &mut self.common, actions);
                }
                deadline = deadline.into_iter().chain(channel.deadline(&self.patience[kind as usize])).min();
            }
        }
        if self.saves_packets && next_round.is_none() && self.serial > serial {
            self.departures.departed(now);
        }
        deadline
    }
}

struct Batch {
    to: Member,
    request: RequestId,
    now: Instant,
    hurries: bool,
}

impl Batch {
    /// Takes the channel's logs in turn, so that a large payload delays no other log by more than a request.
    fn build(
        self,
        channel: &mut Channel,
        logs: &mut HashMap<u64, OwnedLog>,
        common: &mut Common,
        actions: &mut Actions,
    ) {
        let (kind, is_probe) = (self.request.kind, channel.wants_probe(self.now));
        let (mut parts, mut appends) =
            (Vec::with_capacity(channel.queue.len()), std::mem::take(&mut common.request));
        let mut confirms = Vec::with_capacity(if kind == Kind::Confirm { channel.queue.len() } else { 0 });
        let is_pressing =
            |(key, seat): &(u64, usize)| logs.get(key).is_some_and(|log| log.tail.presses(*seat));
        let presses = channel.is_crowded && channel.queue.iter().any(is_pressing);
        for _ in 0..channel.queue.len() {
            let Some((key, seat)) = channel.queue.pop_front_if(|_| appends.len() < REQUEST_BYTES) else {
                break;
            };
            let Some(OwnedLog { tail, monitor, .. }) = logs.get_mut(&key) else { continue };
            if !monitor.has_ended() && tail.has_more_for(seat, kind) {
                let sent = match kind {
                    Kind::Append => {
                        // Even without records it brings trims, which a store that is out of memory needs.
                        let has_records = if presses { tail.presses(seat) } else { !is_probe };
                        tail.pack_news(
                            seat,
                            if has_records { REQUEST_BYTES } else { 0 },
                            common,
                            self.now,
                            &mut appends,
                        )
                    }
                    Kind::Confirm => {
                        confirms.push(tail.id());
                        tail.ask(seat, self.now)
                    }
                };
                parts.push(Part { log: key, seat, sent });
                if tail.has_more_for(seat, kind) {
                    channel.queue.push_back((key, seat));
                    continue;
                }
            }
            tail.seats[seat].queued[kind as usize] = false;
        }
        if parts.is_empty() && !is_probe {
            return;
        }
        channel.sent(self.request.serial, parts, presses, self.now);
        let (Member { node, boot }, hurries) = (self.to, self.hurries);
        match kind {
            Kind::Append => actions.appends.push((
                node,
                self.request,
                Appends { boot, presses, hurries, appends: Bytes::copy_from_slice(&appends) },
            )),
            Kind::Confirm => actions.confirms.push((node, self.request, Confirm { boot, logs: confirms })),
        }
        appends.clear();
        appends.shrink_to(REQUEST_BYTES);
        common.request = appends;
    }
}

impl Link {
    /// When the confirmations that are queued could leave with an append.
    fn shared_departure(&self, now: Instant) -> Option<Instant> {
        let [appends, confirms] = &self.channels;
        appends.next_departure(now).filter(|_| !self.is_local && !confirms.queue.is_empty())
    }

    fn rank(&self, kind: Kind) -> Rank {
        let channel = &self.channels[kind as usize];
        // This node's own store answers without a message, so its past is not held against it.
        let troubled_at = channel.troubled_at().filter(|_| !self.is_local);
        (!channel.is_prompt(), self.is_set_aside, troubled_at)
    }
}

impl OwnedLog {
    fn touch(&mut self, key: u64, touched: &mut Vec<u64>) {
        if !std::mem::replace(&mut self.touched, true) {
            touched.push(key);
        }
    }

    fn is_waiting(&self) -> bool {
        !self.monitor.has_ended() && Kind::ALL.iter().any(|&kind| self.tail.awaits(kind))
    }

    fn consult(&mut self, map: &ClusterMap) {
        self.monitor.consult(map);
        let LogId { tablet, epoch } = self.tail.id();
        let open_epoch = || Some(self.origin.find(tablet, map)?.log.as_ref()?.epoch);
        self.is_open = self.is_open || open_epoch() == Some(epoch);
    }

    /// Queues the log with each store that it has something for.
    fn plan(&mut self, key: u64, links: &mut Slab<Link>, any_late: [bool; 2], now: Instant) {
        if self.monitor.has_ended() {
            return;
        }
        if self.is_open {
            self.tail.publish_floor();
        }
        // Most polls follow an answer, and need no new choice of stores.
        let is_replanned = |kind: Kind| any_late[kind as usize] && self.tail.awaits(kind);
        let (needs_spares, needs_confirmers) =
            (is_replanned(Kind::Append), is_replanned(Kind::Confirm) || !self.tail.has_asked_enough(now));
        if needs_spares {
            self.tail.call_in_spares(|seat| links[seat.link].rank(Kind::Append), self.monitor.may_crowd());
        }
        if self.tail.is_crowded() {
            let is_prompt = |seat: &Seat| links[seat.link].channels[Kind::Append as usize].is_prompt();
            self.monitor.set_crowded(self.tail.can_spread(is_prompt));
        }
        let confirmers =
            needs_confirmers.then(|| self.tail.confirmers(|seat| links[seat.link].rank(Kind::Confirm), now));
        let appends = (0..self.tail.seats.len()).map(|seat| (seat, Kind::Append));
        for (seat, kind) in appends.chain(confirmers.into_iter().flatten().map(|seat| (seat, Kind::Confirm)))
        {
            if self.tail.has_more_for(seat, kind)
                && !std::mem::replace(&mut self.tail.seats[seat].queued[kind as usize], true)
            {
                links[self.tail.seats[seat].link].channels[kind as usize].queue.push_back((key, seat));
            }
        }
    }

    /// Returns whether it needs a poll.
    fn scan(&mut self, links: &Slab<Link>) -> bool {
        let ((_, confirmed), was_waiting) = (self.tail.reached(), self.is_waiting());
        let mut stuck = None;
        for (kind, reached) in [(Kind::Confirm, confirmed.0), (Kind::Append, self.tail.steps())] {
            if self.monitor.scan(kind as usize, self.tail.awaits(kind).then_some(reached)) {
                let troubles = self.tail.seats.iter().map(|seat| &links[seat.link]).filter_map(|link| {
                    Some(format!("; node {}: {}", link.member.node, link.channels[kind as usize].trouble()?))
                });
                let troubles = String::from_iter(std::collections::BTreeSet::from_iter(troubles));
                stuck = Some(format!("too few stores take its log{troubles}"));
            }
        }
        let count_but = |unable: &[Unable]| {
            let trouble = |seat: &Seat| links[seat.link].channels[Kind::Append as usize].trouble();
            let is_able =
                |seat: &&Seat| !matches!(trouble(seat), Some(Trouble::Unable(why)) if unable.contains(why));
            self.tail.seats.iter().filter(is_able).count()
        };
        let is_full = || count_but(&[Unable::DiskFull]) < SHARDS;
        // It cannot even save a handover. A new epoch would have enough stores.
        if let Some(why) = &stuck
            && let able = count_but(&[Unable::DiskFull, Unable::Restarted])
            && able < SHARDS
            && able + self.monitor.recruits() >= SHARDS
        {
            self.monitor.end(why.clone());
        }
        self.monitor
            .set_stuck(stuck.map(|why| if is_full() { Health::Full(why) } else { Health::Stuck(why) }));
        was_waiting
    }

    fn report(&mut self) -> Option<(Observer, Progress)> {
        let (saved, confirmed) = self.tail.reached();
        if std::mem::replace(&mut self.steps, self.tail.steps()) < self.steps || !self.is_waiting() {
            self.monitor.set_stuck(None);
        }
        let progress = Progress { saved, confirmed, health: self.monitor.health() };
        (progress != self.reported).then(|| {
            if progress.health != self.reported.health {
                tracing::debug!("the log of tablet {} is now {:?}", self.tail.id().tablet, progress.health);
            }
            self.reported = progress.clone();
            (self.observer.clone(), progress)
        })
    }
}

#[cfg(test)]
mod tests;
