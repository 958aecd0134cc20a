//! The budgets on a model of capped links, where time is exact and no processor is shared.
//!
//! Each machine has a queue in each direction, as in the lab. There is no TCP, and nothing is lost.

use std::collections::{BTreeMap, BTreeSet};

use super::*;

const STEP: u64 = 50;
const RENEW_EVERY: u64 = 25_000;
const DURATION: u64 = 5_000_000;

#[derive(Clone, Copy, Debug)]
enum Pattern {
    AllToAll,
    Incast,
    FanOut,
}

#[derive(Clone, Copy)]
enum Packet {
    Report(Report),
    Bulk(u64),
    /// When it was sent.
    Renewal(u64),
    Answer(u64),
}

struct Wires {
    bytes_a_micro: f64,
    one_way: u64,
    /// What the path adds just now, whatever it carries.
    noise: u64,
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
        let size = if let Packet::Bulk(bytes) = packet { bytes as f64 * 1.07 } else { 130.0 };
        let (machine, side) = (if inwards { to } else { from }, usize::from(inwards));
        self.busy[machine][side] += size / self.bytes_a_micro;
        let free = &mut self.free[machine][side];
        *free = free.max(now as f64) + size / self.bytes_a_micro;
        self.count += 1;
        let arrival = *free as u64 + if inwards { 0 } else { self.one_way + self.noise };
        self.packets.insert((arrival, self.count), (from, to, inwards, packet));
    }
}

/// Returns how far the renewals' p99 is above the round trip, in µs, and the part of the link used.
/// Nodes get a processor only every `wake_every` µs.
fn flood(pattern: Pattern, mbit_s: f64, round_trip: u64, wake_every: u64) -> (u64, f64) {
    flood_under(Conditions::default(), pattern, mbit_s, round_trip, wake_every)
}

#[derive(Default)]
struct Conditions {
    /// After its first second, the path takes this many µs longer each way.
    noise: u64,
    is_serving: bool,
}

fn flood_under(
    Conditions { noise, is_serving }: Conditions,
    pattern: Pattern,
    mbit_s: f64,
    round_trip: u64,
    wake_every: u64,
) -> (u64, f64) {
    let (nodes, receivers) = if let Pattern::AllToAll = pattern { (8, 8) } else { (65, 1) };
    let sends = |from: usize, to: usize| match pattern {
        Pattern::AllToAll => from != to,
        Pattern::Incast => from != 0 && to == 0,
        Pattern::FanOut => from == 0 && to != 0,
    };
    let pairs = (0..nodes).flat_map(|one| (0..nodes).map(move |other| (one, other)));
    let mut links: BTreeMap<_, _> = pairs
        .filter(|&(one, other)| sends(one, other) || sends(other, one))
        .map(|pair| (pair, Pacing { ping: true, ..Pacing::default() }))
        .collect();
    let mut budgets: Vec<Budgets> = (0..nodes).map(|_| Budgets::default()).collect();
    for Budgets { inbound, outbound } in &mut budgets {
        (inbound.limit.is_serving, outbound.limit.is_serving) = (is_serving, is_serving);
    }
    let (bytes_a_micro, free) = (mbit_s / 8.0, vec![[0.0; 2]; nodes]);
    let mut wires = Wires {
        bytes_a_micro,
        one_way: round_trip / 2,
        noise: 0,
        busy: free.clone(),
        free,
        packets: BTreeMap::new(),
        count: 0,
    };
    let mut rng = fastrand::Rng::with_seed(1);
    let phases: Vec<_> = (0..nodes).map(|_| STEP * rng.u64(..1000)).collect();
    let mut inboxes = vec![Vec::new(); nodes];
    let (start, mut delays) = (300_000, Vec::new());

    for now in (0..start + DURATION).step_by(STEP as usize) {
        wires.noise = if now > 1_000_000 { noise } else { 0 };
        while let Some(next) = wires.packets.first_entry().filter(|next| next.key().0 <= now) {
            match next.remove_entry() {
                ((time, _), (from, to, false, packet)) => wires.queue(from, to, true, packet, time),
                ((time, _), (from, to, true, packet)) => inboxes[to].push((time, from, packet)),
            }
        }
        let backlog =
            |from, to| Backlog { bytes: u64::from(now >= start && sends(from, to)) << 22, urgent: false };
        for node in (0..nodes).filter(|node| (now + phases[*node]).is_multiple_of(wake_every)) {
            let mut due = BTreeSet::new();
            for (time, peer, packet) in inboxes[node].drain(..) {
                let pacing = links.get_mut(&(node, peer)).unwrap();
                match packet {
                    Packet::Report(report) => pacing.hear(report, (now - time) as u32, now),
                    Packet::Bulk(bytes) => pacing.received += bytes,
                    Packet::Renewal(sent) => wires.queue(node, peer, false, Packet::Answer(sent), now),
                    Packet::Answer(sent) => delays.extend((sent >= start).then_some(now - sent - round_trip)),
                }
                due.insert(peer);
            }
            // The runtime's timers fire once a millisecond.
            if (now + phases[node]).is_multiple_of(1000) {
                for (&(_, peer), pacing) in links.range_mut((node, 0)..(node + 1, 0)) {
                    if rng.u64(..RENEW_EVERY) < wake_every.max(1000) || now < wake_every.max(1000) {
                        pacing.probe(now);
                        wires.queue(node, peer, false, Packet::Renewal(now), now);
                        due.insert(peer);
                    }
                }
            } else if due.is_empty() {
                continue;
            }
            for &peer in &due {
                let pacing = links.get_mut(&(node, peer)).unwrap();
                pacing.account(NodeId(peer as u16), backlog(node, peer), &mut budgets[node], now);
            }
            while let Some((NodeId(peer), allowed)) = budgets[node].inbound.allot(now) {
                links.get_mut(&(node, peer.into())).unwrap().granted = allowed;
                due.insert(peer.into());
            }
            while let Some((NodeId(peer), allowed)) = budgets[node].outbound.allot(now) {
                links.get_mut(&(node, peer.into())).unwrap().permitted = allowed;
                due.insert(peer.into());
            }
            for peer in due {
                let pacing = links.get_mut(&(node, peer)).unwrap();
                if let Some(report) = pacing.report(backlog(node, peer), now) {
                    wires.queue(node, peer, false, Packet::Report(report), now);
                }
                while let bytes @ 1.. = pacing.allowance().min(bytes_a_micro as u64 * 120) {
                    wires.queue(node, peer, false, Packet::Bulk(bytes), now);
                    pacing.sent += bytes;
                }
            }
        }
    }
    delays.sort_unstable();
    let side = usize::from(!matches!(pattern, Pattern::FanOut));
    let busy: f64 = wires.busy[..receivers].iter().map(|busy| busy[side]).sum();
    (delays[delays.len() * 99 / 100], busy / (receivers as u64 * DURATION) as f64)
}

#[test]
fn every_pattern_fills_its_links_and_queues_for_under_10_ms() {
    for pattern in [Pattern::AllToAll, Pattern::Incast, Pattern::FanOut] {
        for mbit_s in [100.0, 1000.0] {
            for (round_trip, least) in [(0, 0.85), (2000, 0.85), (20_000, 0.7)] {
                let (delay, used) = flood(pattern, mbit_s, round_trip, STEP);
                let case = format!("{pattern:?} at {mbit_s} Mbit/s and {round_trip} µs");
                assert!(delay < 10_000 && used >= least, "{case}: {delay} µs, {used}");
            }
        }
    }
}

#[test]
fn waiting_for_a_processor_does_not_pass_for_a_queue() {
    let (delay, used) = flood(Pattern::AllToAll, 1000.0, 0, 4000);
    assert!(delay <= 16_000 && used >= 0.75, "{delay} µs, {used}");
}

#[test]
fn delay_that_is_not_of_its_making_does_not_starve_bulk() {
    let noisy = Conditions { noise: 4000, ..Conditions::default() };
    let (delay, used) = flood_under(noisy, Pattern::AllToAll, 1000.0, 1000, STEP);
    assert!(delay <= 2 * 4000 + 10_000 && used >= 0.3, "{delay} µs, {used}");
}

#[test]
fn a_node_that_serves_updates_keeps_a_short_queue_and_still_uses_its_link() {
    for (wake_every, least) in [(STEP, 0.8), (1000, 0.75), (2000, 0.7), (4000, 0.5)] {
        let serving = Conditions { is_serving: true, ..Conditions::default() };
        let (delay, used) = flood_under(serving, Pattern::AllToAll, 1000.0, 0, wake_every);
        assert!(
            delay <= 2000 + 2 * wake_every && used >= least,
            "turns of {wake_every} µs: {delay} µs, {used}"
        );
    }
}
