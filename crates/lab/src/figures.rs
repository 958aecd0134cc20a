//! What a run measured, and whether its promises held.

use std::fmt::Display;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use lg_types::say;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::network::{Counters, Machine, Network};
use crate::shape::Shape;

/// The promise: renewals between healthy nodes take less than this at p99.
pub const RENEWAL_LIMIT_MS: f64 = 200.0;

#[derive(Default)]
pub struct Report {
    figures: Vec<(String, Value)>,
    promises: Vec<(String, bool)>,
}

impl Report {
    pub fn figure(&mut self, name: impl Display, value: impl Serialize) {
        let value = match json!(value) {
            Value::Number(number) if number.is_f64() => {
                json!(number.as_f64().map(|value| (value * 100.0).round() / 100.0))
            }
            value => value,
        };
        self.figures.push((name.to_string(), value));
    }

    pub fn latencies(&mut self, name: &str, latencies: &Latencies) {
        self.figure(format!("{name}_count"), latencies.0.len());
        for (label, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
            self.figure(format!("{name}_{label}_ms"), latencies.quantile_ms(quantile));
        }
    }

    pub fn extend(&mut self, other: Report) {
        self.figures.extend(other.figures);
        self.promises.extend(other.promises);
    }

    pub fn promise(&mut self, promise: impl Display, held: bool) {
        self.promises.push((promise.to_string(), held));
    }

    pub fn print(&self, as_json: bool) -> std::io::Result<ExitCode> {
        let held = self.promises.iter().all(|(_, held)| *held);
        if as_json {
            let promises: Vec<_> = self
                .promises
                .iter()
                .map(|(promise, held)| json!({ "promise": promise, "held": held }))
                .collect();
            let figures = Map::from_iter(self.figures.clone());
            say(json!({ "held": held, "figures": figures, "promises": promises }))?;
        } else {
            for (name, value) in &self.figures {
                let text = if value.is_null() { "unanswered".into() } else { value.to_string() };
                say(format!("{:<40} {}", name.replace('_', " "), text.trim_matches('"')))?;
            }
            for (promise, held) in &self.promises {
                say(format!("{} {promise}", if *held { "held:  " } else { "BROKEN:" }))?;
            }
        }
        Ok(if held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

/// Microseconds, where `u32::MAX` is a request that failed or was never answered.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Latencies(Vec<u32>);

impl Latencies {
    /// Records a request as unanswered, until [`Latencies::answer`] is given the result.
    pub fn begin(&mut self) -> usize {
        self.0.push(u32::MAX);
        self.0.len() - 1
    }

    pub fn answer(&mut self, request: usize, took: Duration) {
        self.0[request] = took.as_micros().try_into().unwrap_or(u32::MAX);
    }

    pub fn merge(&mut self, other: &Latencies) {
        self.0.extend(&other.0);
    }

    pub fn merged(all: &[Latencies]) -> Latencies {
        Latencies(all.iter().flat_map(|each| &each.0).copied().collect())
    }

    /// Infinite for an unanswered request, and when there were none at all.
    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        let mut sorted = self.0.clone();
        sorted.sort_unstable();
        match sorted.get(((sorted.len() as f64 * quantile).ceil() as usize).saturating_sub(1)) {
            None | Some(&u32::MAX) => f64::INFINITY,
            Some(micros) => f64::from(*micros) / 1e3,
        }
    }
}

/// Measures links from the kernel's own counters.
pub struct LinkMeter<'a> {
    network: &'a Network,
    start: Vec<(Machine, std::time::Instant, [Counters; 2])>,
}

/// Of each machine's busier direction.
pub struct LinkUse {
    pub mean_mbit_s: f64,
    pub peak_mbit_s: f64,
    pub drops: u64,
}

impl<'a> LinkMeter<'a> {
    pub fn start(network: &'a Network, machines: impl Iterator<Item = Machine>) -> Result<LinkMeter<'a>> {
        let start =
            machines.map(|m| network.counters(m).map(|counters| (m, std::time::Instant::now(), counters)));
        Ok(LinkMeter { network, start: start.collect::<Result<_>>()? })
    }

    pub fn stop(self) -> Result<LinkUse> {
        let mut total = LinkUse { mean_mbit_s: 0.0, peak_mbit_s: 0.0, drops: 0 };
        for (machine, since, [out_before, in_before]) in &self.start {
            let [out, into] = self.network.counters(*machine)?;
            let bytes = (out.bytes - out_before.bytes).max(into.bytes - in_before.bytes);
            let mbit_s = bytes as f64 * 8.0 / 1e6 / since.elapsed().as_secs_f64();
            total.mean_mbit_s += mbit_s / self.start.len() as f64;
            total.peak_mbit_s = total.peak_mbit_s.max(mbit_s);
            total.drops += out.drops - out_before.drops + into.drops - in_before.drops;
        }
        Ok(total)
    }
}

impl LinkUse {
    /// Returns the mean as a percentage of the cap, if there is one.
    pub fn report(&self, prefix: &str, shape: &Shape, report: &mut Report) -> Option<f64> {
        report.figure(format!("{prefix}link_mbit_s"), self.mean_mbit_s);
        report.figure(format!("{prefix}packets_dropped_by_queues"), self.drops);
        let cap = shape.rate.0? as f64 / 1e8;
        report.figure(format!("{prefix}link_use_percent"), self.mean_mbit_s / cap);
        report.figure(format!("{prefix}busiest_link_use_percent"), self.peak_mbit_s / cap);
        Some(self.mean_mbit_s / cap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unanswered_requests_count_against_the_tail() {
        let mut latencies = Latencies::default();
        assert_eq!(latencies.quantile_ms(0.99), f64::INFINITY);
        (0..100).for_each(|request| assert_eq!(latencies.begin(), request));
        (0..98).for_each(|request| latencies.answer(request, Duration::from_millis(1)));
        assert_eq!((latencies.quantile_ms(0.98), latencies.quantile_ms(0.99)), (1.0, f64::INFINITY));
    }
}
