//! Whether a node's link is weaker than its peers', and whether it has healed.
//!
//! A queue alone proves nothing, since among equal links the busiest has one. A weak link queues while it carries
//! fewer packets and bytes than others have. Relieved, it has no queue, so it must pass a trial. See journal/slow-links.md.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use lg_mux::{Lane, LinkReading, Net, Traffic};
use lg_types::cluster::NodeState;
use lg_types::release::Version;
use lg_types::{Host, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, interval, sleep, timeout};

use crate::feed::Feed;
use crate::pace::{Delays, Samples};
use crate::protocol::{Ping, ReadLink, SeemsSlow, calls};

/// Two beats, in which the transport times every busy path once.
const SAMPLE: Duration = Duration::from_millis(200);
/// Fewer than for a processor or a disk, since the traffic must agree too.
const SAMPLES: usize = 3;
/// Longer than any queue that the bulk budget lets stand.
const HARMLESS_QUEUE: Duration = Duration::from_millis(25);
/// A weak link carries under this part of what a peer's has. One that falls short by less copes, since its
/// owners then send in rounds. See journal/packets.md.
const WEAK_PERCENT: u64 = 75;
const TRIAL_EVERY: Duration = Duration::from_secs(2);
const TRIAL_MILLIS: u64 = 500;
/// A trial sends each of these at most a ping a millisecond, so that none share a packet.
const MOST_PEERS: usize = 16;
/// A second, each way. More would keep the main threads of its peers from their work.
const MOST_TRIAL_BYTES: u64 = 32 << 20;
/// About what a ping takes on the wire before it is padded.
const PING_BYTES: u64 = 100;

/// A ping that is padded both ways.
#[derive(Serialize, Deserialize)]
struct Echo {
    padding: Bytes,
    reply_bytes: u16,
}

impl Echo {
    const SINCE: Version = 7;
}

calls! {
    0x267 Echo => Bytes,
}

fn padding(bytes: u16) -> Bytes {
    vec![0; bytes.into()].into()
}

/// What a link carried a second when it seemed weak beside a peer's.
#[derive(Clone, Copy)]
struct Ceiling {
    packets: u64,
    /// Inbound, then outbound. A way that had no queue has none.
    bytes: [u64; 2],
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LinkPace {
    /// Inbound, then outbound.
    ways: [Way; 2],
    /// The packets a second at which it was set aside, if it has passed no trial since. That outlasts a leader, and
    /// being taken for dead.
    ceiling: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Way {
    queue: Delays,
    /// The most a second during those samples.
    rate: Traffic,
    /// The most since it last had a queue, which showed its limit.
    peak: Traffic,
}

fn falls_short(own: u64, peer: u64) -> bool {
    own < peer.saturating_mul(WEAK_PERCENT) / 100
}

impl LinkPace {
    pub fn is_far_behind(&self, peer: &LinkPace) -> bool {
        let peak = peer.ways[0].peak.packets.max(peer.ways[1].peak.packets);
        self.ceiling.is_some_and(|ceiling| falls_short(ceiling, peak)) || self.chokes_at(peer).is_some()
    }

    pub fn keeps_up_with(&self, peer: &LinkPace) -> bool {
        let keeps_up = |(own, peer): (&Way, &Way)| own.queue.keeps_up_with(peer.queue, HARMLESS_QUEUE);
        self.ways.iter().zip(&peer.ways).all(keeps_up)
    }

    pub fn longest_queue(&self) -> Duration {
        self.ways[0].queue.worst.max(self.ways[1].queue.worst)
    }

    fn chokes_at(&self, peer: &LinkPace) -> Option<Ceiling> {
        let weak = [0, 1].map(|way| {
            let (own, peer) = (self.ways[way], peer.ways[way]);
            let is_weak = own.queue.is_far_behind(peer.queue, HARMLESS_QUEUE)
                && falls_short(own.rate.packets, peer.peak.packets)
                && falls_short(own.rate.bytes, peer.peak.bytes);
            is_weak.then_some(own.rate)
        });
        let packets = weak.iter().flatten().map(|rate| rate.packets).max()?;
        Some(Ceiling { packets, bytes: weak.map(|rate| rate.unwrap_or_default().bytes) })
    }
}

#[derive(Default)]
struct Meter {
    /// When the last sample ended, and the counts then.
    last: Option<(Instant, [Traffic; 2])>,
    queues: [Samples<Duration, SAMPLES>; 2],
    packets: [Samples<u64, SAMPLES>; 2],
    bytes: [Samples<u64, SAMPLES>; 2],
    peaks: [Traffic; 2],
    ceiling: Option<Ceiling>,
    is_on_trial: bool,
    questions: usize,
}

impl Meter {
    fn add(&mut self, reading: LinkReading, now: Instant) {
        let Some((then, before)) = self.last.replace((now, reading.traffic)) else { return };
        for (way, before) in before.into_iter().enumerate() {
            let a_second = |count: u64, before| {
                (count.saturating_sub(before) as f64 / (now - then).as_secs_f64()) as u64
            };
            let rate = reading.traffic[way].combine(before, a_second);
            self.queues[way].add(reading.queues[way]);
            self.packets[way].add(rate.packets);
            self.bytes[way].add(rate.bytes);
            self.peaks[way] =
                if has_queue(&reading) { rate } else { self.peaks[way].combine(rate, u64::max) };
        }
    }

    fn read(&self) -> LinkPace {
        let ways = [0, 1].map(|way| Way {
            queue: self.queues[way].delays(),
            rate: Traffic { packets: self.packets[way].most(), bytes: self.bytes[way].most() },
            peak: self.peaks[way],
        });
        LinkPace { ways, ceiling: self.on_trial().map(|ceiling| ceiling.packets) }
    }

    fn on_trial(&self) -> Option<Ceiling> {
        self.ceiling.filter(|_| self.is_on_trial)
    }
}

fn has_queue(reading: &LinkReading) -> bool {
    reading.queues.iter().any(|queue| *queue > HARMLESS_QUEUE)
}

/// Measures this node's link, and tells the leader if it is weak.
pub struct LinkWatch {
    host: Arc<Host>,
    net: Net,
    feed: Arc<Feed>,
    meter: Arc<Mutex<Meter>>,
}

impl LinkWatch {
    pub fn serve(host: Arc<Host>, net: Net, feed: Arc<Feed>) -> Arc<LinkWatch> {
        let meter = Arc::<Mutex<Meter>>::default();
        let served = meter.clone();
        net.serve::<ReadLink>(move |_, ReadLink, responder| responder.reply(&served.lock().read()));
        net.serve::<Echo>(|_, echo, responder| responder.reply(&padding(echo.reply_bytes)));
        Arc::new(LinkWatch { host, net, feed, meter })
    }

    pub fn beat(self: &Arc<Self>) {
        let (now, mut meter) = (Instant::now(), self.meter.lock());
        let is_due = meter.last.is_none_or(|(then, _)| now - then >= SAMPLE);
        let Some(reading) = is_due.then(|| self.net.read_link()).flatten() else { return };
        let has_queue = has_queue(&reading);
        meter.add(reading, now);
        let (queue, state) = (meter.read().longest_queue(), self.feed.map().state(self.host.node));
        self.feed.note_queue(if queue > HARMLESS_QUEUE { queue } else { Duration::ZERO });
        meter.is_on_trial |= state.is_set_aside() && meter.ceiling.is_some();
        if state.is_set_aside() || self.host.active_version() < ReadLink::SINCE {
            return;
        }
        if meter.ceiling.is_some() {
            self.tell_leader();
        }
        if has_queue {
            meter.questions += 1;
            let peer = self.peers().into_iter().cycle().nth(meter.questions % MOST_PEERS);
            drop(meter);
            peer.into_iter().for_each(|peer| self.compare_with(peer));
        } else if queue <= HARMLESS_QUEUE && !meter.is_on_trial {
            meter.ceiling = None;
        }
    }

    /// A peer is asked first, so that the leader hears nothing of a cluster that is slow all over.
    fn compare_with(self: &Arc<Self>, peer: NodeId) {
        let watch = Arc::downgrade(self);
        self.net.call_then(peer, Lane::Lease, &ReadLink, move |peer| {
            let Some((watch, peer)) = watch.upgrade().zip(peer.ok()) else { return };
            let Some(ceiling) = watch.meter.lock().read().chokes_at(&peer) else { return };
            watch.meter.lock().ceiling = Some(ceiling);
            watch.tell_leader();
        });
    }

    fn tell_leader(&self) {
        if let Some(reign) = self.feed.reign() {
            self.net.notify(reign.leader, Lane::Lease, &SeemsSlow(self.host.node));
        }
    }

    pub async fn hold_trials(self: Arc<Self>) {
        let (me, mut maps) = (self.host.node, self.feed.watch());
        let ceiling = || self.meter.lock().on_trial();
        while maps.wait_for(|map| map.state(me).is_set_aside()).await.is_ok() {
            sleep(TRIAL_EVERY).await;
            while let Some(ceiling) = ceiling() {
                if self.can_pass(ceiling).await {
                    let meter = &mut *self.meter.lock();
                    (meter.is_on_trial, meter.ceiling) = (false, None);
                }
                sleep(TRIAL_EVERY).await;
            }
        }
    }

    /// Sends pings at a higher rate of both packets and bytes, and stops as soon as they queue.
    async fn can_pass(&self, ceiling: Ceiling) -> bool {
        let (flight, asked) = (self.net.round_trip() + HARMLESS_QUEUE, self.peers());
        let ping = |peer: &NodeId| self.net.call(*peer, Lane::Lease, &Ping { beats: 0 });
        // Peers that are late already are left out, or another weak link would fail every trial of this one.
        let if_prompt = async |peer| timeout(flight, ping(&peer)).await.ok()?.ok().map(|_| peer);
        let peers =
            Vec::from_iter(join_all(asked.iter().copied().map(if_prompt)).await.into_iter().flatten());
        if 2 * peers.len() < asked.len() {
            return false;
        }
        let rate = (ceiling.packets * 3 / 2).min(1000 * peers.len() as u64);
        // Still under what the peer's link has carried, which may be all that a sound one can.
        let [reply_bytes, bytes] = ceiling.bytes.map(|bytes| {
            let each = (bytes * 5 / 4).min(MOST_TRIAL_BYTES) / rate.max(1);
            u16::try_from(each.saturating_sub(PING_BYTES)).unwrap_or(u16::MAX)
        });
        let (echo, flight) = (Echo { padding: padding(bytes), reply_bytes }, flight.as_millis() as u64);
        let ping = |peer: &NodeId| match self.host.active_version() >= Echo::SINCE {
            true => self.net.call(*peer, Lane::Lease, &echo).map(|reply| reply.map(drop)).left_future(),
            false => ping(peer).map(|reply| reply.map(drop)).right_future(),
        };
        let (mut peers, mut pings) = (peers.iter().cycle(), FuturesUnordered::new());
        // Missed ticks are made up for, or a node that runs late would try a lower rate.
        let mut ticks = interval(Duration::from_millis(1));
        for millis in 0..flight + TRIAL_MILLIS {
            ticks.tick().await;
            let mut answers = std::iter::from_fn(|| pings.next().now_or_never().flatten());
            if answers.any(|answer: Result<_, _>| answer.is_err())
                || pings.len() as u64 > (rate * flight).div_ceil(1000)
            {
                return false;
            }
            let due = peers.by_ref().take((rate * (millis + 1) / 1000 - rate * millis / 1000) as usize);
            pings.extend(due.map(ping));
        }
        true
    }

    /// Sound nodes on other machines, which are reached over the link.
    fn peers(&self) -> Vec<NodeId> {
        let (map, me) = (self.feed.map(), self.host.node);
        let machine = map.nodes.get(&me).map(|node| &node.machine);
        let nodes = map.nodes.range(me..).chain(map.nodes.range(..me)).map(|(_, node)| node);
        let fit = nodes.filter(|node| node.state == NodeState::Up && Some(&node.machine) != machine);
        fit.map(|node| node.id).take(MOST_PEERS).collect()
    }
}
