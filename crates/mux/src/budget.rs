//! Shares one direction's limit on bulk bytes in flight among a node's peers.
//!
//! A peer's flow is three counters: bytes wanted, allowed, and arrived. Allowed bytes are charged to
//! the budget until they arrive. Inbound, allowing is a grant to the peer; outbound, it is leave to write.
//!
//! Writers' bytes have flows of their own, which go first. The rest get what that leaves of the limit, and
//! always a part. Their bytes may be waiting at the sender's end, so writers make room only for that part.

use std::collections::VecDeque;

use lg_types::{HashMap, NodeId};

use crate::Lane;
use crate::limit::Limit;
use crate::ration::Ration;
use crate::reserve::Reserve;
use crate::slack::Slack;

/// What a full Ethernet packet carries, less all headers.
pub(crate) const PACKET_BYTES: u64 = 1400;
/// With a report in front, it still fits two packets.
const MIN_SHARE: u64 = 2 * PACKET_BYTES - 100;
/// On a thin link, it fits one.
const THIN_SHARE: u64 = PACKET_BYTES - 100;
const MAX_SHARE: u64 = 128 << 10;
/// However much writers want, the rest may have one part in this many of the limit.
const OTHERS_PART: u64 = 4;
/// One flow may have one part in this many of the writers' reserve, whatever its own queue.
const FLOWS_PART: u64 = 4;
/// A late flow gets slack for this part of an even share of the link's unused rate.
const LATE_PART: f64 = 0.8;
const PATH_MICROS_A_SHARE: u64 = 300;
/// TCP's initial window, to which it also returns after an idle time.
const FIRST_WINDOW: u64 = 10 * PACKET_BYTES;
const IDLE_MICROS: u64 = 200_000;
/// A flow that queues this much longer than the typical one is held back on its own.
const OUTLIER_MICROS: u64 = 4000;
/// Timers can be this late, so shares that are this overdue may leave together.
const CATCH_UP_MICROS: u64 = 1500;
/// A flow that makes no progress for this long, beyond its travel time, is written off.
const STALL_MICROS: u64 = 20_000;
/// On a thin link one packet can take that long, and each that is written off would let another into the queue.
const THIN_STALL_MICROS: u64 = 150_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Class {
    /// Large rows, their log records, loads and flushes.
    Writers,
    /// Queries, compaction and repair.
    Others,
}

impl Class {
    pub const ALL: [Class; 2] = [Class::Writers, Class::Others];

    pub fn of(lane: Lane) -> Class {
        if lane <= Lane::Commit { Class::Writers } else { Class::Others }
    }
}

/// More bytes that one flow is allowed.
#[derive(Clone, Copy)]
pub(crate) struct Share {
    pub peer: NodeId,
    pub class: Class,
    pub bytes: u64,
}

/// The flows of one class.
#[derive(Default)]
struct Line {
    flows: HashMap<NodeId, Flow>,
    /// Those that want more, in order of turn.
    waiting: VecDeque<NodeId>,
    /// Those that want more, and have less than their exempt bytes in flight.
    exempt: Vec<NodeId>,
    in_flight: u64,
    /// How many flows are busy.
    busy: u64,
}

#[derive(Default)]
pub(crate) struct Budget {
    pub limit: Limit,
    ration: Ration,
    pub reserve: Reserve,
    /// By class.
    lines: [Line; 2],
    /// When the shares given so far would have left, if the limit were spread over a round trip.
    pace: u64,
    /// There is room, but the next share is not due yet.
    pub is_early: bool,
    /// Other nodes behind the same link.
    pub neighbours: u64,
}

/// A flow's counters, and the delays of its path in microseconds.
#[derive(Clone, Copy, Default)]
pub(crate) struct News {
    pub wanted: u64,
    pub arrived: u64,
    pub queueing: u64,
    /// In the other direction, which grants and receipts take.
    pub queueing_back: u64,
    pub round_trip: u64,
    /// How long its bytes waited for a processor.
    pub idle: u64,
    /// How long this node has worked since it read them.
    pub work: u64,
    /// What it may have in flight whatever the limit.
    pub exempt: u64,
}

#[derive(Default)]
struct Flow {
    wanted: u64,
    allowed: u64,
    arrived: u64,
    /// The most that this flow alone may have in flight.
    window: u64,
    exempt: u64,
    /// This flow's part of `in_flight`.
    charged: u64,
    slack: Slack,
    /// It wants bytes that have not arrived, and is not written off.
    is_busy: bool,
    progress_at: u64,
    /// Its bytes no longer count, and it gets no more until some arrive.
    written_off: bool,
    waiting: bool,
}

impl Flow {
    fn wants_more(&self) -> bool {
        self.wanted > self.allowed && !self.written_off && self.room() >= MIN_SHARE
    }

    fn exempt_bytes(&self) -> u64 {
        let room = self.exempt.saturating_sub(self.outstanding());
        if self.written_off || room < MIN_SHARE {
            0
        } else {
            room.min(self.wanted.saturating_sub(self.allowed))
        }
    }

    fn outstanding(&self) -> u64 {
        self.allowed.min(self.wanted).saturating_sub(self.arrived)
    }

    fn room(&self) -> u64 {
        self.window.max(lg_threads::knobs::get(3)).saturating_add(self.slack.bytes).saturating_sub(self.outstanding())
    }

    /// The limit follows the typical peer. On a path that is slower than the rest, such as a lossy one,
    /// bytes would pile up in the socket, ahead of renewals, and hold the budget too.
    fn fit_window(&mut self, arrived: u64, queueing: u64, limit: &Limit) {
        let excess = queueing.saturating_sub(limit.queueing.saturating_add(OUTLIER_MICROS)) as f64;
        self.window = if excess > 0.0 {
            let part_queued = excess / (excess + limit.round_trip as f64);
            self.window.min(self.outstanding()).saturating_sub((arrived as f64 * part_queued / 2.0) as u64)
        } else {
            // Slower than TCP's own window grows, and only while it is in use.
            self.window.saturating_add(arrived / 2).min(self.window.max(self.outstanding().saturating_mul(2)))
        }
        .max(2 * MIN_SHARE);
    }
}

impl Budget {
    /// Records a flow's counters. `wanted` may fall, when a stream is cancelled.
    pub fn update(&mut self, peer: NodeId, class: Class, news: News, now: u64) {
        let (late_rate, busy) = (self.late_rate(), self.lines.iter().map(|line| line.busy).sum::<u64>());
        let line = &mut self.lines[class as usize];
        let flow = line.flows.entry(peer).or_insert_with(|| Flow { window: FIRST_WINDOW, ..Flow::default() });
        if flow.wanted <= flow.arrived && now - flow.progress_at > IDLE_MICROS {
            (flow.window, flow.slack.bytes) = (FIRST_WINDOW, 0);
        }
        let arrived = news.arrived.saturating_sub(flow.arrived);
        if arrived > 0 {
            self.limit.observe(arrived, &news, now);
            flow.fit_window(arrived, news.queueing, &self.limit);
        }
        let sharers = busy + u64::from(!flow.is_busy);
        flow.slack.fit(&news, arrived, flow.outstanding(), late_rate / sharers as f64, now);
        if class == Class::Writers {
            flow.window = flow.window.max(self.reserve.bytes(now) / FLOWS_PART);
        }
        if arrived > 0 || news.wanted <= news.arrived {
            (flow.progress_at, flow.written_off) = (now, false);
        }
        (flow.wanted, flow.arrived, flow.exempt) = (news.wanted, news.arrived, news.exempt);
        line.exempt.extend((flow.exempt_bytes() > 0).then_some(peer));
        line.settle(peer);
    }

    /// What all flows would carry on their slack if all were late, in bytes a microsecond.
    fn late_rate(&self) -> f64 {
        // Clients' traffic comes on top of the small messages that the transport sees.
        let unused = self.limit.best_rate - 2.0 * self.reserve.rate as f64 / 1e6;
        lg_threads::knobs::or(16, 100) as f64 / 100.0 * f64::from(!lg_threads::knobs::on(15)) * LATE_PART * unused.max(0.0) / (1 + self.neighbours) as f64
    }

    pub fn remove(&mut self, peer: NodeId) {
        for line in &mut self.lines {
            if let Some(flow) = line.flows.get_mut(&peer) {
                flow.written_off = true;
                line.settle(peer);
                line.flows.remove(&peer);
                line.waiting.retain(|waiter| *waiter != peer);
            }
        }
    }

    /// Gives the next flow in turn a share, if there is room.
    pub fn allot(&mut self, now: u64) -> Option<Share> {
        let (class, writers) = (Class::Writers, &mut self.lines[Class::Writers as usize]);
        while let Some(peer) = writers.exempt.pop() {
            if let Some(bytes @ 1..) = writers.flows.get(&peer).map(Flow::exempt_bytes) {
                writers.allow(peer, bytes, now);
                return Some(Share { peer, class, bytes });
            }
        }
        self.is_early = false;
        while self.is_contended() {
            let next = self.next_class(now);
            // On a long path the limit is many times the queue, so it must not leave in one burst.
            self.is_early = next.is_some() && self.pace > now;
            let Some(class) = next.filter(|_| !self.is_early) else {
                self.limit.was_reached();
                break;
            };
            let (limit, share) = self.limit_and_share(class, now);
            let line = &mut self.lines[class as usize];
            let least = (0..line.waiting.len()).min_by_key(|&at| line.flows[&line.waiting[at]].charged / 16384);
            let peer = line.waiting.remove(if lg_threads::knobs::on(8) { least? } else { 0 })?;
            let flow = line.flows.get_mut(&peer)?;
            flow.waiting = false;
            if flow.wants_more() {
                let bytes = share.min(flow.wanted - flow.allowed).min(flow.room());
                // Slack is many times the limit, so it leaves no faster than the link has been seen to carry.
                let of_slack = bytes.min(flow.slack.bytes.saturating_sub(flow.outstanding()));
                let spacing = (bytes - of_slack).saturating_mul(self.limit.round_trip) / limit
                    + (of_slack as f64 / self.limit.best_rate.max(1.0)) as u64;
                self.pace = self.pace.max(now.saturating_sub(CATCH_UP_MICROS)).saturating_add(spacing);
                line.allow(peer, bytes, now);
                if class == Class::Writers {
                    self.reserve.draw(bytes, now);
                }
                return Some(Share { peer, class, bytes });
            }
        }
        None
    }

    /// Large shares cost few system calls. But on a long path a flow that idles between turns loses
    /// its TCP window, so there each gets a smaller share, more often.
    fn share(&self) -> u64 {
        if self.limit.is_thin() {
            return THIN_SHARE;
        }
        let flows = self.lines.iter().map(|line| line.waiting.len() as u64).sum::<u64>();
        let shares = flows.clamp(4, 4 + self.limit.round_trip / PATH_MICROS_A_SHARE);
        let only_others = self.lines[Class::Writers as usize].waiting.is_empty();
        let bytes = self.limit.bytes().min(if only_others { self.ration.bytes() } else { u64::MAX });
        (bytes / shares).min(self.limit.burst()).clamp(MIN_SHARE, MAX_SHARE)
    }

    fn limit_and_share(&self, class: Class, now: u64) -> (u64, u64) {
        let reserve = self.reserve.bytes(now);
        match self.limit.bytes() {
            limit if class == Class::Writers && limit < reserve => {
                (reserve, self.share().max(reserve / FLOWS_PART / 2))
            }
            limit => (limit, self.share()),
        }
    }

    /// The class that has a flow waiting, and room for it.
    fn next_class(&self, now: u64) -> Option<Class> {
        let [(writers_limit, writers_share), (limit, share)] =
            Class::ALL.map(|class| self.limit_and_share(class, now));
        let [writers, others] = self.lines.each_ref().map(|line| line.in_flight);
        let kept = share.max(limit / OTHERS_PART);
        let is_rationed = others >= self.ration.bytes();
        let choices = [
            (Class::Others, !is_rationed && others + share <= kept),
            (Class::Writers, writers == 0 || writers + others.min(kept) + writers_share <= writers_limit),
            (Class::Others, !is_rationed && writers + others + share <= limit),
        ];
        let is_due =
            |&(class, has_room): &(Class, bool)| has_room && !self.lines[class as usize].waiting.is_empty();
        choices.into_iter().find(is_due).map(|(class, _)| class)
    }

    pub fn note_turn(&mut self, micros: u64, now: u64) {
        match self.limit.is_serving {
            true => self.ration.note_turn(micros, self.limit.bytes(), self.limit.flight_micros(), now),
            false => self.ration = Ration::default(),
        }
    }

    pub fn figures(&self) -> [u64; 6] {
        let others = self.lines[1].in_flight;
        [self.limit.bytes(), self.ration.bytes().min(self.limit.bytes()), self.limit.queueing, others, self.is_contended().into(), (others >= self.ration.bytes()).into()]
    }

    pub fn is_contended(&self) -> bool {
        self.lines.iter().any(|line| !line.waiting.is_empty())
    }

    /// Stops counting the bytes of peers that have gone quiet, or a few paused ones would hold it all.
    pub fn write_off(&mut self, now: u64) {
        let travel = self.limit.round_trip.saturating_add(self.limit.queueing);
        let stall = if self.limit.is_thin() { THIN_STALL_MICROS } else { STALL_MICROS };
        let patience = stall + 2 * travel.min(1_000_000);
        let has_stalled = |flow: &Flow| {
            flow.outstanding() > 0
                && !flow.written_off
                && now - flow.progress_at > patience + flow.slack.delay()
        };
        for line in &mut self.lines {
            let stalled = line.flows.iter_mut().filter(|(_, flow)| has_stalled(flow));
            let write_off = |(&peer, flow): (_, &mut Flow)| {
                flow.written_off = true;
                peer
            };
            Vec::from_iter(stalled.map(write_off)).into_iter().for_each(|peer| line.settle(peer));
        }
    }
}

impl Line {
    fn allow(&mut self, peer: NodeId, bytes: u64, now: u64) {
        let Some(flow) = self.flows.get_mut(&peer) else { return };
        if flow.outstanding() == 0 {
            flow.progress_at = now;
        }
        flow.allowed += bytes;
        self.settle(peer);
    }

    /// Brings a flow's charge and its place in line up to date.
    fn settle(&mut self, peer: NodeId) {
        let Some(flow) = self.flows.get_mut(&peer) else { return };
        let was_busy = std::mem::replace(&mut flow.is_busy, flow.wanted > flow.arrived && !flow.written_off);
        self.busy = self.busy - u64::from(was_busy) + u64::from(flow.is_busy);
        let charge = if flow.written_off { 0 } else { flow.outstanding().saturating_sub(flow.slack.bytes) };
        self.in_flight = self.in_flight - flow.charged + charge;
        flow.charged = charge;
        if flow.wants_more() && !flow.waiting {
            flow.waiting = true;
            self.waiting.push_back(peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allot_all(budget: &mut Budget, now: u64) -> Vec<u16> {
        std::iter::from_fn(|| budget.allot(now)).map(|share| share.peer.0).collect()
    }

    fn with_six_senders() -> Budget {
        let mut budget = Budget::default();
        budget.limit.set_serving(true);
        (1..=4).for_each(|peer| {
            budget.update(
                NodeId(peer),
                Class::Others,
                News { wanted: 1 << 30, arrived: 0, ..News::default() },
                0,
            )
        });
        assert_eq!(allot_all(&mut budget, 0), [1, 2, 3, 4]);
        (5..=6).for_each(|peer| {
            budget.update(
                NodeId(peer),
                Class::Others,
                News { wanted: 1 << 30, arrived: 0, ..News::default() },
                0,
            )
        });
        assert_eq!(allot_all(&mut budget, 0), []);
        budget
    }

    #[test]
    fn bytes_return_on_arrival_and_go_to_the_next_in_turn() {
        let mut budget = with_six_senders();
        budget.update(
            NodeId(2),
            Class::Others,
            News { wanted: 1 << 30, arrived: 8192, ..News::default() },
            100,
        );
        assert_eq!(allot_all(&mut budget, 100), [1]);
    }

    #[test]
    fn paused_peers_are_written_off_and_get_no_more_until_they_resume() {
        let mut budget = with_six_senders();
        budget.write_off(STALL_MICROS + 1);
        assert_eq!(allot_all(&mut budget, STALL_MICROS + 1), [5, 6, 5, 6]);
        budget.remove(NodeId(5));
        budget.update(
            NodeId(1),
            Class::Others,
            News { wanted: 1 << 30, arrived: 8192, ..News::default() },
            30_000,
        );
        assert_eq!(allot_all(&mut budget, 30_000), [1, 1]);
    }

    #[test]
    fn packets_that_are_crossing_a_thin_link_are_not_written_off() {
        let (mut budget, news) = (Budget::default(), News { wanted: 1 << 30, ..News::default() });
        (1..=6).for_each(|peer| budget.update(NodeId(peer), Class::Writers, news, 0));
        assert_eq!(allot_all(&mut budget, 0), [1, 2]);
        budget.write_off(50_000);
        assert_eq!(allot_all(&mut budget, 50_000), []);
    }

    #[test]
    fn a_writer_does_not_wait_for_a_budget_that_queries_have_filled() {
        let mut budget = with_six_senders();
        budget.update(NodeId(7), Class::Writers, News { wanted: 10_000, ..News::default() }, 100);
        assert_eq!(allot_all(&mut budget, 100), [7, 7]);
    }

    #[test]
    fn a_cancelled_backlog_returns_its_grant() {
        let mut budget = with_six_senders();
        budget.update(NodeId(3), Class::Others, News { wanted: 0, arrived: 0, ..News::default() }, 100);
        assert_eq!(allot_all(&mut budget, 100), [1]);
    }
}
