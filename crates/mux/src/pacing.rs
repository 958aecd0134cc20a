//! One connection's side of the bulk budgets.
//!
//! A sender reports its backlog. The receiver grants from its inbound budget; the sender then takes
//! the same bytes from its own outbound budget, writes them, and gets them back when the receiver
//! reports their arrival. Reports carry stamps, from which both learn how long bytes queue.

use lg_types::NodeId;

use crate::budget::{Budget, Class, News, Share};
use crate::delay::Delays;
use crate::frame::{Counts, Report};

/// An older lag is not reported, because the clocks have drifted since.
const FRESH_MICROS: u64 = 100_000;
const PROBE_MICROS: u64 = 250_000;
/// As much as the commit lane may queue unpaced.
const MAX_EXEMPT_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(crate) struct Budgets {
    pub inbound: Budget,
    pub outbound: Budget,
}

impl Budgets {
    /// Takes the sum of its links' [`Pacing::small_rates`].
    pub fn set_small_rates(&mut self, [inbound, outbound]: [u64; 2]) {
        (self.inbound.reserve.rate, self.outbound.reserve.rate) = (inbound, outbound);
    }

    /// Says how many other nodes share the link.
    pub fn set_neighbours(&mut self, nodes: u64) {
        (self.inbound.neighbours, self.outbound.neighbours) = (nodes, nodes);
    }

    /// Says whether many small requests share the link.
    pub fn set_serving(&mut self, is_serving: bool) {
        self.inbound.limit.set_serving(is_serving);
        self.outbound.limit.set_serving(is_serving);
    }
}

#[derive(Default)]
pub(crate) struct Pacing {
    /// The last report each way.
    told: Report,
    heard: Report,
    /// The lag of `heard`, the part of it that was no queue, and when it came.
    lag: Option<(i64, u32, u64)>,
    pub delays: Delays,
    /// By class.
    flows: [Flows; 2],
    /// Inbound, then outbound.
    small: [SmallWrites; 2],
    pub ping: bool,
    must_stamp: bool,
    probed_at: u64,
    /// When a report last told the peer a lag.
    answered_at: u64,
    /// When a report or paced bytes were last read.
    read_at: u64,
}

/// One class's bytes, each way.
#[derive(Default)]
struct Flows {
    sent: u64,
    received: u64,
    /// From the inbound budget.
    granted: u64,
    /// From the outbound budget.
    permitted: u64,
    /// The counters that each budget last saw.
    inbound: (u64, u64),
    outbound: (u64, u64),
}

/// Writers' unpaced bytes, one way. When delay grows for whatever reason, they gather into batches that are
/// large enough to be paced, just as the limit falls. So that they do not stall, those keep the same rate.
#[derive(Default)]
struct SmallWrites {
    total: u64,
    /// The most in a second lately.
    rate: u64,
}

/// Bytes, by class.
pub(crate) type ByClass = [u64; 2];

impl Pacing {
    /// `idle` is how long the report waited on this machine for reasons other than traffic.
    pub fn hear(&mut self, report: Report, idle: u32, now: u64) {
        let lag = now.wrapping_sub(report.stamp) as i64;
        self.delays.observe(lag, report.lag, now);
        self.delays.inbound = self.delays.inbound.saturating_sub(idle.into());
        self.delays.outbound = self.delays.outbound.saturating_sub(report.idle.into());
        (self.lag, self.read_at) = (Some((lag, idle, now)), now);
        self.heard = Report { ping: report.ping || self.heard.ping, ..report };
        for (heard, flows) in self.heard.counts.iter_mut().zip(&self.flows) {
            heard.received = heard.received.min(flows.sent);
        }
    }

    pub fn sent(&mut self, class: Class, bytes: u64) {
        self.flows[class as usize].sent += bytes;
    }

    pub fn received(&mut self, class: Class, bytes: u64, now: u64) {
        self.flows[class as usize].received += bytes;
        self.read_at = now;
    }

    pub fn grant(&mut self, share: Share) {
        self.flows[share.class as usize].granted += share.bytes;
    }

    pub fn permit(&mut self, share: Share) {
        self.flows[share.class as usize].permitted += share.bytes;
    }

    /// Call once a second, with all the bytes received and sent on the commit lane.
    pub fn count_commits(&mut self, bytes: [u64; 2]) {
        let Flows { received, sent, .. } = self.flows[Class::Writers as usize];
        for ((small, all), paced) in self.small.iter_mut().zip(bytes).zip([received, sent]) {
            let before = std::mem::replace(&mut small.total, all.saturating_sub(paced));
            small.rate = (small.rate * 15 / 16).max(small.total.saturating_sub(before));
        }
    }

    /// Writers' unpaced bytes a second, inbound and outbound.
    pub fn small_rates(&self) -> [u64; 2] {
        self.small.each_ref().map(|small| small.rate)
    }

    /// Tells the budgets what has changed. `backlog` waits in this process.
    pub fn account(&mut self, peer: NodeId, backlog: ByClass, budgets: &mut Budgets, now: u64) {
        let round_trip = self.delays.round_trip();
        let work = now - self.read_at;
        let idle = (u64::from(self.heard.idle) + self.lag.map_or(0, |(_, idle, _)| idle.into())) / 2;
        let (queueing, small) = ([self.delays.inbound, self.delays.outbound], &self.small);
        let there_and_back = queueing.into_iter().fold(round_trip, u64::saturating_add);
        for class in Class::ALL {
            let update = |way: usize, budget: &mut Budget, seen: &mut (u64, u64), (wanted, arrived)| {
                if std::mem::replace(seen, (wanted, arrived)) != (wanted, arrived) {
                    let rate = if class == Class::Writers { small[way].rate } else { 0 };
                    let exempt = (rate.saturating_mul(there_and_back) / 1_000_000).min(MAX_EXEMPT_BYTES);
                    let (queueing, queueing_back) = (queueing[way], queueing[1 - way]);
                    let news =
                        News { wanted, arrived, queueing, queueing_back, round_trip, idle, work, exempt };
                    budget.update(peer, class, news, now);
                }
            };
            let (own, heard) = (&mut self.flows[class as usize], self.heard.counts[class as usize]);
            update(0, &mut budgets.inbound, &mut own.inbound, (heard.wanted, own.received));
            let outbound = ((own.sent + backlog[class as usize]).min(heard.granted), heard.received);
            update(1, &mut budgets.outbound, &mut own.outbound, outbound);
        }
    }

    /// Times the path now and then while bulk waits. A connection's first round trip is not enough, because it
    /// often meets a crowd of other handshakes.
    pub fn probe(&mut self, now: u64) {
        if now - self.probed_at >= PROBE_MICROS {
            (self.probed_at, self.ping) = (now, true);
        }
    }

    /// A busy receiver learns only how long the last packet of a read waited for it. So while bulk is under
    /// way each write has a report, or an earlier one's wait would pass for a queue.
    pub fn stamp_this_write(&mut self) {
        self.must_stamp = (0..2).any(|class| {
            let (told, heard) = (self.told.counts[class], self.heard.counts[class]);
            told.wanted > heard.received || heard.wanted > self.flows[class].received
        });
    }

    /// Times the path of small messages without a packet for that: each end stamps its writes until it has answered one of the other's.
    pub fn stamp_if_due(&mut self, now: u64) {
        self.must_stamp |= now - self.answered_at >= PROBE_MICROS;
    }

    /// How many paced bytes may be written now.
    pub fn allowance(&self) -> ByClass {
        self.flows.each_ref().map(|flows| flows.permitted - flows.sent)
    }

    /// The report to write ahead of this turn's frames, if there is news or bulk to stamp.
    pub fn report(&mut self, backlog: ByClass, now: u64) -> Option<Report> {
        let counts = [0, 1].map(|class| {
            let Flows { sent, granted, received, .. } = self.flows[class];
            Counts { wanted: sent + backlog[class], granted, received }
        });
        let has_news = |class: usize| {
            let (own, told, heard) = (counts[class], self.told.counts[class], self.heard.counts[class]);
            // A longer backlog can wait until the peer has granted all that it knows of.
            let asks = own.wanted < told.wanted || (own.wanted > told.wanted && heard.granted >= told.wanted);
            let answers = (own.granted, own.received) != (told.granted, told.received);
            asks || answers || self.allowance()[class].min(backlog[class]) > 0
        };
        let has_news = has_news(0) || has_news(1);
        if !(std::mem::take(&mut self.must_stamp) || has_news || self.ping || self.heard.ping) {
            return None;
        }
        let fresh = self.lag.filter(|(.., at)| now - at < FRESH_MICROS);
        let (lag, idle) = fresh.map_or((None, 0), |(lag, idle, _)| (Some(lag), idle));
        self.answered_at = if lag.is_some() { now } else { self.answered_at };
        let ping = std::mem::take(&mut self.ping);
        self.heard.ping = false;
        self.told = Report { counts, stamp: now, lag, idle, ping };
        Some(self.told)
    }
}

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;
