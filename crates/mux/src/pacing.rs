//! One connection's side of the bulk budgets.
//!
//! A sender reports its backlog. The receiver grants from its inbound budget; the sender then takes
//! the same bytes from its own outbound budget, writes them, and gets them back when the receiver
//! reports their arrival. Reports carry stamps, from which both learn how long bytes queue.

use lg_types::NodeId;

use crate::budget::{Budget, News};
use crate::delay::Delays;
use crate::frame::Report;

/// An older lag is not reported, because the clocks have drifted since.
const FRESH_MICROS: u64 = 100_000;
const PROBE_MICROS: u64 = 250_000;

#[derive(Default)]
pub(crate) struct Budgets {
    pub inbound: Budget,
    pub outbound: Budget,
}

#[derive(Default)]
pub(crate) struct Pacing {
    /// The last report each way.
    told: Report,
    heard: Report,
    /// The lag of `heard`, the part of it that was no queue, and when it came.
    lag: Option<(i64, u32, u64)>,
    pub delays: Delays,
    pub sent: u64,
    pub received: u64,
    /// From the inbound budget.
    pub granted: u64,
    /// From the outbound budget.
    pub permitted: u64,
    pub ping: bool,
    must_stamp: bool,
    probed_at: u64,
    /// The counters that each budget last saw.
    inbound: (u64, u64),
    outbound: (u64, u64),
}

impl Pacing {
    /// `idle` is how long the report waited on this machine for reasons other than traffic.
    pub fn hear(&mut self, report: Report, idle: u32, now: u64) {
        let lag = now.wrapping_sub(report.stamp) as i64;
        self.delays.observe(lag, report.lag, now);
        self.delays.inbound = self.delays.inbound.saturating_sub(idle.into());
        self.delays.outbound = self.delays.outbound.saturating_sub(report.idle.into());
        self.lag = Some((lag, idle, now));
        self.heard = Report {
            ping: report.ping || self.heard.ping,
            received: report.received.min(self.sent),
            ..report
        };
    }

    /// Tells the budgets what has changed.
    pub fn account(&mut self, peer: NodeId, backlog: Backlog, budgets: &mut Budgets, now: u64) {
        let round_trip = self.delays.round_trip();
        let idle = (u64::from(self.heard.idle) + self.lag.map_or(0, |(_, idle, _)| idle.into())) / 2;
        let update = |budget: &mut Budget, seen: &mut (u64, u64), (wanted, arrived), urgent, queueing| {
            if std::mem::replace(seen, (wanted, arrived)) != (wanted, arrived) {
                budget.update(peer, News { wanted, arrived, urgent, queueing, round_trip, idle }, now);
            }
        };
        let inbound = (self.heard.wanted, self.received);
        update(&mut budgets.inbound, &mut self.inbound, inbound, self.heard.urgent, self.delays.inbound);
        let outbound = ((self.sent + backlog.bytes).min(self.heard.granted), self.heard.received);
        update(&mut budgets.outbound, &mut self.outbound, outbound, backlog.urgent, self.delays.outbound);
    }

    /// Times the path now and then, along with messages that are leaving anyway. A connection's first
    /// round trip is not enough, because it often meets a crowd of other handshakes.
    pub fn probe(&mut self, now: u64) {
        if now - self.probed_at >= PROBE_MICROS {
            (self.probed_at, self.ping) = (now, true);
        }
    }

    /// A busy receiver learns only how long the last packet of a read waited for it. So while bulk is under
    /// way each write has a report, or an earlier one's wait would pass for a queue.
    pub fn stamp_this_write(&mut self) {
        self.must_stamp = self.told.wanted > self.heard.received || self.heard.wanted > self.received;
    }

    /// How many paced bytes may be written now.
    pub fn allowance(&self) -> u64 {
        self.permitted - self.sent
    }

    /// The report to write ahead of this turn's frames, if there is news or bulk to stamp.
    pub fn report(&mut self, backlog: Backlog, now: u64) -> Option<Report> {
        let (wanted, granted, received) = (self.sent + backlog.bytes, self.granted, self.received);
        // A longer backlog can wait until the peer has granted all that it knows of.
        let asks = wanted < self.told.wanted
            || (wanted > self.told.wanted && self.heard.granted >= self.told.wanted);
        let answers = (granted, received) != (self.told.granted, self.told.received) || self.heard.ping;
        let stamps = std::mem::take(&mut self.must_stamp) || self.allowance().min(backlog.bytes) > 0;
        if !(asks || answers || self.ping || stamps) {
            return None;
        }
        let fresh = self.lag.filter(|(.., at)| now - at < FRESH_MICROS);
        let (lag, idle) = fresh.map_or((None, 0), |(lag, idle, _)| (Some(lag), idle));
        let ping = std::mem::take(&mut self.ping);
        self.heard.ping = false;
        self.told = Report { wanted, urgent: backlog.urgent, granted, received, stamp: now, lag, idle, ping };
        Some(self.told)
    }
}

/// Paced bytes that wait in this process.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    pub bytes: u64,
    pub urgent: bool,
}

#[cfg(test)]
mod tests;
