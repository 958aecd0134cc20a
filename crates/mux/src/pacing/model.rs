//! The budgets on a model of capped links, where time is exact and no processor is shared.
//!
//! Each machine has a queue in each direction, as in the lab. There is no TCP, and nothing is lost.

use std::collections::{BTreeMap, BTreeSet};

use super::*;

pub const STEP: u64 = 50;
const RENEW_EVERY: u64 = 25_000;
const START: u64 = 300_000;
const CHANGE: u64 = 1_000_000;
/// A second later, the budgets should have settled.
const SETTLED: u64 = 2_000_000;
const DURATION: u64 = 5_000_000;

#[derive(Clone, Copy, Debug)]
pub enum Pattern {
    AllToAll,
    Incast,
    FanOut,
}

/// Times are in microseconds.
#[derive(Clone, Copy, Debug)]
pub struct Flood {
    pub pattern: Pattern,
    pub mbit_s: f64,
    pub round_trip: u64,
    /// Nodes get a processor only this often.
    pub wake_every: u64,
    /// They then read, and work for this long before they write.
    pub work: u64,
    /// After its first second, the path takes this much longer each way.
    pub noise: u64,
    /// From then on too, the first machine delays what it sends by up to this much, in order.
    pub jitter: u64,
    /// Every machine does that, and from the start, so none ever sees its link's rate.
    pub all_jitter: bool,
    /// After `slowed_from`, this many machines' links have only this part of their rate.
    pub slowed: (usize, f64),
    pub slowed_from: u64,
    /// How many take part in all to all.
    pub machines: usize,
    pub is_serving: bool,
    /// The part of each link that small messages take.
    pub small: f64,
    /// The part that writers' large messages ask for, and their size.
    pub large: (f64, u64),
    /// From this time the small messages stop, and only then do the large ones begin.
    pub batched_from: Option<u64>,
}

#[derive(Debug)]
pub struct Outcome {
    /// How far the renewals' p99 is above the round trip.
    pub delay: u64,
    /// How long a small message spends in the links' queues, one way and on average.
    pub queueing: u64,
    /// From a large message's being ready until all of it has been read, at p99.
    pub large_delay: u64,
    /// The part of the links that is used, and that each class of paced bytes takes.
    pub used: f64,
    pub paced: [f64; 2],
    /// Once settled: queries' part of the links if every pair were as slow as the slowest, for which a join waits.
    pub slowest: f64,
}

#[derive(Clone, Copy)]
enum Packet {
    Report(Report),
    Paced(Class, u64),
    /// Its size, and when it was sent.
    Small(u64, u64),
    /// When it was sent.
    Renewal(u64),
    Answer(u64),
}

struct Wires {
    bytes_a_micro: f64,
    one_way: u64,
    jitter: u64,
    all_jitter: bool,
    /// When each machine's last packet leaves its delay line.
    held_until: Vec<u64>,
    slowed: (usize, f64),
    slowed_from: u64,
    rng: fastrand::Rng,
    /// When each machine's link is next free, outwards and inwards.
    free: Vec<[f64; 2]>,
    /// How long each has been in use.
    busy: Vec<[f64; 2]>,
    /// By when they reach the next queue or their node: sender, receiver, and whether they are past the queues.
    packets: BTreeMap<(u64, u64), (usize, usize, bool, Packet)>,
    count: u64,
}

impl Wires {
    /// Queues a packet on the sender's link, or else on the receiver's.
    fn queue(&mut self, from: usize, to: usize, inwards: bool, packet: Packet, now: u64) {
        let size = if let Packet::Paced(_, bytes) | Packet::Small(bytes, _) = packet {
            bytes as f64 * 1.07
        } else {
            130.0
        };
        let (machine, side) = (if inwards { to } else { from }, usize::from(inwards));
        let is_changed = now > CHANGE;
        let rate = self.bytes_a_micro
            * if now > self.slowed_from && machine < self.slowed.0 { self.slowed.1 } else { 1.0 };
        self.busy[machine][side] += size / rate;
        let free = &mut self.free[machine][side];
        *free = free.max(now as f64) + size / rate;
        self.count += 1;
        let mut arrival = *free as u64 + if inwards { 0 } else { self.one_way };
        if (self.all_jitter || is_changed && from == 0) && !inwards && self.jitter > 0 {
            arrival = self.held_until[from].max(arrival + self.rng.u64(..self.jitter));
            self.held_until[from] = arrival;
        }
        self.packets.insert((arrival, self.count), (from, to, inwards, packet));
    }
}

#[derive(Default)]
struct Node {
    budgets: Budgets,
    links: BTreeMap<usize, Link>,
    /// When each packet came, and from whom.
    inbox: Vec<(u64, usize, Packet)>,
    /// The peers that it may have something to write to.
    due: BTreeSet<usize>,
    phase: u64,
}

#[derive(Default)]
struct Link {
    pacing: Pacing,
    unpaced: Vec<Packet>,
    /// When each large message was ready, in order, and how many of them have arrived.
    large: Vec<u64>,
    arrived: usize,
    /// Received and sent.
    small_bytes: [u64; 2],
    /// Queries' bytes that came once settled.
    settled_bytes: u64,
}

struct Model {
    flood: Flood,
    nodes: Vec<Node>,
    wires: Wires,
    rng: fastrand::Rng,
    delays: Vec<u64>,
    queueing: Vec<u64>,
    large_delays: Vec<u64>,
}

impl Flood {
    pub fn new(pattern: Pattern, mbit_s: f64, round_trip: u64) -> Flood {
        let (wake_every, large) = (STEP, (0.0, 1));
        Flood {
            pattern,
            mbit_s,
            round_trip,
            wake_every,
            work: 0,
            noise: 0,
            jitter: 0,
            all_jitter: false,
            slowed: (0, 1.0),
            slowed_from: CHANGE,
            machines: 8,
            is_serving: false,
            small: 0.0,
            batched_from: None,
            large,
        }
    }

    fn sends(&self, from: usize, to: usize) -> bool {
        match self.pattern {
            Pattern::AllToAll => from != to,
            Pattern::Incast => from != 0 && to == 0,
            Pattern::FanOut => from == 0 && to != 0,
        }
    }

    pub fn run(self) -> Outcome {
        let (count, measured) =
            if let Pattern::AllToAll = self.pattern { (self.machines, self.machines) } else { (65, 1) };
        let mut rng = fastrand::Rng::with_seed(1);
        let node = |own| {
            let peers = (0..count).filter(|&peer| self.sends(own, peer) || self.sends(peer, own));
            let link = || Link { pacing: Pacing { ping: true, ..Pacing::default() }, ..Link::default() };
            let (links, phase) = (peers.map(|peer| (peer, link())).collect(), STEP * rng.u64(..1000));
            let mut node = Node { links, phase, ..Node::default() };
            node.budgets.set_serving(self.is_serving);
            node
        };
        let (nodes, free) = ((0..count).map(node).collect(), vec![[0.0; 2]; count]);
        let (bytes_a_micro, packets) = (self.mbit_s / 8.0, BTreeMap::new());
        let wires = Wires {
            bytes_a_micro,
            one_way: 0,
            jitter: self.jitter,
            all_jitter: self.all_jitter,
            held_until: vec![0; count],
            slowed: self.slowed,
            slowed_from: self.slowed_from,
            rng: fastrand::Rng::with_seed(2),
            busy: free.clone(),
            free,
            packets,
            count: 0,
        };
        let (delays, queueing, large_delays) = Default::default();
        let mut model = Model { flood: self, nodes, wires, rng, delays, queueing, large_delays };
        for now in (0..START + DURATION).step_by(STEP as usize) {
            model.step(now);
        }

        let side = usize::from(!matches!(self.pattern, Pattern::FanOut));
        let busy: f64 = model.wires.busy[..measured].iter().map(|busy| busy[side]).sum();
        let (time, links) =
            ((measured as u64 * DURATION) as f64, model.nodes.iter().flat_map(|node| node.links.values()));
        let received =
            |class: usize| links.clone().map(|link| link.pacing.flows[class].received).sum::<u64>();
        let p99 = |delays: &mut Vec<u64>| {
            delays.sort_unstable();
            delays.get(delays.len() * 99 / 100).copied().unwrap_or(0)
        };
        let least = links.clone().map(|link| link.settled_bytes).min().unwrap_or(0) * (count as u64 - 1);
        Outcome {
            slowest: least as f64 * 1.07 / bytes_a_micro / (START + DURATION - SETTLED) as f64,
            delay: p99(&mut model.delays),
            queueing: model.queueing.iter().sum::<u64>() / model.queueing.len().max(1) as u64,
            large_delay: p99(&mut model.large_delays),
            used: busy / time,
            paced: [0, 1].map(|class| received(class) as f64 * 1.07 / bytes_a_micro / time),
        }
    }
}

impl Model {
    fn step(&mut self, now: u64) {
        let Flood { round_trip, noise, wake_every, work, .. } = self.flood;
        self.wires.one_way = round_trip / 2 + if now > CHANGE { noise } else { 0 };
        while let Some(next) = self.wires.packets.first_entry().filter(|next| next.key().0 <= now) {
            match next.remove_entry() {
                ((time, _), (from, to, false, packet)) => self.wires.queue(from, to, true, packet, time),
                ((time, _), (from, to, true, packet)) => self.nodes[to].inbox.push((time, from, packet)),
            }
        }
        for node in 0..self.nodes.len() {
            let clock = now + self.nodes[node].phase;
            if clock.is_multiple_of(wake_every) {
                self.read(node, now);
                // The runtime's timers fire once a millisecond.
                if clock % 1000 < wake_every {
                    self.make_messages(node, now);
                }
            }
            if clock % wake_every == work && (clock % 1000 < wake_every || !self.nodes[node].due.is_empty()) {
                self.write(node, now);
            }
        }
    }

    fn read(&mut self, own: usize, now: u64) {
        let inbox = std::mem::take(&mut self.nodes[own].inbox);
        // The kernel stamps only the last packet of a read.
        let last: BTreeMap<_, _> = inbox.iter().map(|&(time, peer, _)| (peer, time)).collect();
        for (time, peer, packet) in inbox {
            self.nodes[own].due.insert(peer);
            let link = self.nodes[own].links.get_mut(&peer).unwrap();
            match packet {
                Packet::Report(report) => link.pacing.hear(report, (now - last[&peer]) as u32, now),
                Packet::Paced(class, bytes) => {
                    link.pacing.received(class, bytes, now);
                    link.settled_bytes += if now >= SETTLED && class == Class::Others { bytes } else { 0 };
                    let whole = link.pacing.flows[Class::Writers as usize].received / self.flood.large.1;
                    let sender = self.nodes[peer].links.get_mut(&own).unwrap();
                    let arrived = std::mem::replace(&mut sender.arrived, whole as usize)..whole as usize;
                    self.large_delays.extend(sender.large[arrived].iter().map(|ready| now - ready));
                }
                Packet::Small(bytes, sent) => {
                    link.small_bytes[0] += bytes;
                    self.queueing.push(time - sent - self.flood.round_trip / 2);
                }
                Packet::Renewal(sent) => link.unpaced.push(Packet::Answer(sent)),
                Packet::Answer(sent) => {
                    self.delays.extend((sent >= START).then(|| now - sent - self.flood.round_trip))
                }
            }
        }
    }

    fn make_messages(&mut self, own: usize, now: u64) {
        let (Flood { small, large, batched_from, work, .. }, period) =
            (self.flood, self.flood.wake_every.max(1000));
        let Node { budgets, links, due, .. } = &mut self.nodes[own];
        let rate = |way: usize| links.values().map(|link| link.pacing.small_rates()[way]).sum();
        budgets.set_small_rates([rate(0), rate(1)]);
        let bytes_a_link = self.wires.bytes_a_micro * period as f64 / links.len() as f64 / 1.07;
        for (&peer, link) in links {
            if self.rng.u64(..RENEW_EVERY) < period || now < period {
                link.unpaced.push(Packet::Renewal(now + work));
            }
            if now % 1_000_000 < period {
                let Flows { received, sent, .. } = link.pacing.flows[Class::Writers as usize];
                link.pacing.count_commits([link.small_bytes[0] + received, link.small_bytes[1] + sent]);
            }
            if (START..batched_from.unwrap_or(u64::MAX)).contains(&now) && small > 0.0 {
                let bytes = (2.0 * self.rng.f64() * small * bytes_a_link) as u64;
                link.small_bytes[1] += bytes;
                link.unpaced.push(Packet::Small(bytes, now + work));
            }
            let is_large_ready = now >= batched_from.unwrap_or(START)
                && large.0 > 0.0
                && self.rng.f64() < large.0 * bytes_a_link / large.1 as f64;
            link.large.extend(is_large_ready.then_some(now));
            due.extend((is_large_ready || !link.unpaced.is_empty()).then_some(peer));
        }
    }

    fn write(&mut self, own: usize, now: u64) {
        let (Node { budgets, links, due, .. }, flood) = (&mut self.nodes[own], self.flood);
        let backlog = |peer, link: &Link| {
            let large =
                link.large.len() as u64 * flood.large.1 - link.pacing.flows[Class::Writers as usize].sent;
            [large, u64::from(now >= START && flood.sends(own, peer)) << 22]
        };
        for &peer in &*due {
            let link = links.get_mut(&peer).unwrap();
            link.pacing.account(NodeId(peer as u16), backlog(peer, link), budgets, now);
        }
        while let Some(share) = budgets.inbound.allot(now) {
            links.get_mut(&share.peer.0.into()).unwrap().pacing.grant(share);
            due.insert(share.peer.0.into());
        }
        // As a node's turn does, it writes small messages first.
        for is_last in [false, true].into_iter().skip(usize::from(!budgets.outbound.limit.is_bursty())) {
            while is_last && let Some(share) = budgets.outbound.allot(now) {
                links.get_mut(&share.peer.0.into()).unwrap().pacing.permit(share);
                due.insert(share.peer.0.into());
            }
            let mut peers = Vec::from_iter(std::mem::take(due));
            self.rng.shuffle(&mut peers);
            peers.sort_by_key(|peer| links[peer].pacing.allowance());
            for peer in peers {
                let link = links.get_mut(&peer).unwrap();
                let packets = link.transmit(backlog(peer, link), self.wires.bytes_a_micro as u64 * 120, now);
                packets.into_iter().for_each(|packet| self.wires.queue(own, peer, false, packet, now));
            }
        }
    }
}

impl Link {
    fn transmit(&mut self, backlog: ByClass, packet_bytes: u64, now: u64) -> Vec<Packet> {
        if backlog != [0; 2] {
            self.pacing.probe(now);
        }
        if !self.unpaced.is_empty() {
            self.pacing.stamp_this_write();
            self.pacing.stamp_if_due(now);
        }
        let mut packets = Vec::from_iter(self.pacing.report(backlog, now).map(Packet::Report));
        packets.append(&mut self.unpaced);
        for class in Class::ALL {
            while let bytes @ 1.. = self.pacing.allowance()[class as usize].min(packet_bytes) {
                packets.push(Packet::Paced(class, bytes));
                self.pacing.sent(class, bytes);
            }
        }
        packets
    }
}
