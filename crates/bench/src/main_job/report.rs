//! The figures, as JSON and in words.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::ensure;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::P99_LIMIT_MS;
use super::analyst::JoinTimes;
use super::data::Tidewater;
use super::driver::Outcomes;
use super::holders::{Loss, Renewals};

/// Latencies, where a failure counts as infinitely slow.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Counts", into = "Counts")]
pub struct Timings {
    micros: Histogram<u32>,
    failed: u64,
}

impl Default for Timings {
    fn default() -> Timings {
        Timings { micros: Histogram::new(2).expect("two digits are allowed"), failed: 0 }
    }
}

/// How often each latency was seen, and the failures.
type Counts = (Vec<(u64, u32)>, u64);

impl From<Timings> for Counts {
    fn from(timings: Timings) -> Counts {
        let seen = timings.micros.iter_recorded().map(|at| (at.value_iterated_to(), at.count_at_value()));
        (seen.collect(), timings.failed)
    }
}

impl From<Counts> for Timings {
    fn from((seen, failed): Counts) -> Timings {
        let mut timings = Timings { failed, ..Timings::default() };
        seen.into_iter()
            .for_each(|(micros, count)| timings.micros.record_n(micros, count).expect("the histogram grows"));
        timings
    }
}

impl Timings {
    pub fn record(&mut self, latency: Option<Duration>) {
        match latency {
            Some(latency) => self.micros.record(latency.as_micros() as u64).expect("the histogram grows"),
            None => self.failed += 1,
        }
    }

    pub fn add(&mut self, other: &Timings) {
        self.micros.add(&other.micros).expect("the histogram grows");
        self.failed += other.failed;
    }

    fn quantile_ms(&self, quantile: f64) -> f64 {
        let answered = self.micros.len() as f64;
        let rank = (quantile * (answered + self.failed as f64)).ceil();
        if rank > answered {
            f64::INFINITY
        } else {
            self.micros.value_at_quantile(rank / answered) as f64 / 1e3
        }
    }

    fn summary(&self) -> Latency {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| self.quantile_ms(quantile));
        Latency { answered: self.micros.len(), failed: self.failed, p50_ms, p99_ms, p999_ms, max_ms }
    }
}

/// JSON shows an infinite latency as `null`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Latency {
    pub answered: u64,
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct JoinsAlone {
    pub seconds: f64,
    /// These three are unknown on PostgreSQL.
    pub shuffled_bytes: Option<u64>,
    pub wire_bytes: Option<u64>,
    pub workers: Option<u64>,
    pub in_place: Option<InPlace>,
}

/// With `leasegrid.joins_in_place` on.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct InPlace {
    pub seconds: f64,
    pub wire_bytes: u64,
}

/// Busy cores of the generator's machine. They include the cluster's only if it runs there too.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cores {
    pub machine: f64,
    pub generator: f64,
}

pub struct CpuMeter(Instant, Option<[f64; 2]>);

impl CpuMeter {
    pub fn start() -> CpuMeter {
        CpuMeter(Instant::now(), busy_seconds())
    }

    pub fn stop(self) -> Option<Cores> {
        let (before, after, elapsed) = (self.1?, busy_seconds()?, self.0.elapsed().as_secs_f64());
        Some(Cores { machine: (after[0] - before[0]) / elapsed, generator: (after[1] - before[1]) / elapsed })
    }
}

fn busy_seconds() -> Option<[f64; 2]> {
    let seconds = |path: &str, fields: &[usize]| {
        let text = std::fs::read_to_string(path).ok()?;
        let words: Vec<_> = text.split_whitespace().collect();
        let ticks: Option<f64> = fields.iter().map(|&field| words.get(field)?.parse::<f64>().ok()).sum();
        Some(ticks? / rustix::param::clock_ticks_per_second() as f64)
    };
    // user, nice, system, irq and softirq; then utime and stime.
    Some([seconds("/proc/stat", &[1, 2, 3, 6, 7])?, seconds("/proc/self/stat", &[13, 14])?])
}

#[derive(Clone, Debug, Serialize)]
pub struct Trial {
    /// `None` in a closed loop.
    pub offered_per_second: Option<u32>,
    pub seconds: f64,
    pub updates_per_second: f64,
    pub updates: Latency,
    pub updates_p99_ms_by_second: Vec<f64>,
    /// The updates that were acknowledged, and those that were refused, from when they were sent.
    pub admitted: Latency,
    pub refused: Latency,
    /// What `updates` includes and those two leave out: the wait for a free connection.
    pub pool_waits: Latency,
    pub reads: Latency,
    pub other_writes: Latency,
    pub errors: BTreeMap<String, u64>,
    pub renewals: Latency,
    pub healthy_leases_lost: u64,
    pub leases_lost_with_their_node: u64,
    #[serde(skip)]
    pub losses: Vec<Loss>,
    pub joins: usize,
    pub joins_failed: usize,
    pub join_seconds: Option<f64>,
    pub cores: Option<Cores>,
}

impl Trial {
    pub(super) fn new(
        offered: Option<u32>,
        orders: &Outcomes,
        joins: &JoinTimes,
        renewals: &Renewals,
        cores: Option<Cores>,
    ) -> Trial {
        let finished: Vec<_> = joins.iter().flatten().map(Duration::as_secs_f64).collect();
        Trial {
            offered_per_second: offered,
            seconds: orders.elapsed.as_secs_f64(),
            updates_per_second: orders.updates_in_time as f64 / orders.elapsed.as_secs_f64(),
            updates: orders.updates.summary(),
            updates_p99_ms_by_second: orders
                .by_second
                .iter()
                .map(|second| second.quantile_ms(0.99))
                .collect(),
            admitted: orders.admitted.summary(),
            refused: orders.refused.summary(),
            pool_waits: orders.pool_waits.summary(),
            reads: orders.reads.summary(),
            other_writes: orders.other_writes.summary(),
            errors: orders.errors.clone(),
            renewals: renewals.timings.summary(),
            healthy_leases_lost: renewals.healthy_lost,
            leases_lost_with_their_node: renewals.lost_with_their_node,
            losses: renewals.losses.clone(),
            joins: finished.len(),
            joins_failed: joins.len() - finished.len(),
            join_seconds: (!finished.is_empty())
                .then(|| finished.iter().sum::<f64>() / finished.len() as f64),
            cores,
        }
    }

    /// By all holders, for a trial without faults: those that renew, and the updates that lost a lease of either kind.
    pub fn leases_lost(&self) -> u64 {
        let by_updates = ["55L01", "40001"].iter().filter_map(|state| self.errors.get(*state));
        self.healthy_leases_lost + self.leases_lost_with_their_node + by_updates.sum::<u64>()
    }

    /// A closed loop hides queueing, so it never counts.
    pub fn meets_limit(&self) -> bool {
        // The other traffic is not timed against the limit, but shedding it must earn nothing.
        let is_whole = self.reads.p99_ms.is_finite() && self.other_writes.p99_ms.is_finite();
        self.offered_per_second.is_some() && self.updates.p99_ms < P99_LIMIT_MS && is_whole
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The best trial's leased updates a second with p99 under 50 ms, if any met that.
    pub updates_per_second: Option<f64>,
    pub seed: u64,
    pub shipments: u64,
    pub history: u64,
    pub load_seconds: Option<f64>,
    pub joins_alone: Option<JoinsAlone>,
    pub trials: Vec<Trial>,
    pub wrong_answers: u64,
    pub first_wrong_answers: Vec<String>,
}

impl Report {
    pub(super) fn new(
        data: Tidewater,
        load_seconds: Option<f64>,
        joins_alone: Option<JoinsAlone>,
        trials: Vec<Trial>,
        wrong: (u64, Vec<String>),
    ) -> Report {
        let good = trials.iter().filter(|trial| trial.meets_limit());
        let updates_per_second = good.map(|trial| trial.updates_per_second).reduce(f64::max);
        let (Tidewater { seed, shipments, history }, (wrong_answers, first_wrong_answers)) = (data, wrong);
        Report {
            updates_per_second,
            seed,
            shipments,
            history,
            load_seconds,
            joins_alone,
            trials,
            wrong_answers,
            first_wrong_answers,
        }
    }

    pub fn verdict(&self) -> anyhow::Result<()> {
        ensure!(
            self.wrong_answers == 0,
            "{} answers were wrong: {}",
            self.wrong_answers,
            self.first_wrong_answers[0]
        );
        let lost: u64 = self.trials.iter().map(|trial| trial.healthy_leases_lost).sum();
        ensure!(lost == 0, "healthy holders lost up to {lost} leases");
        Ok(())
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Latency { p50_ms, p99_ms, max_ms, answered, failed, .. } = self;
        write!(
            f,
            "p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, max {max_ms:.1} ms ({answered} answered, {failed} failed)"
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} shipments from seed {}", self.shipments, self.seed)?;
        if self.history > 0 {
            write!(f, ", over {} old ones", self.history)?;
        }
        match self.load_seconds {
            Some(seconds) => writeln!(f, ", loaded in {seconds:.1} s")?,
            None => writeln!(f)?,
        }
        if let Some(alone) = self.joins_alone {
            write!(f, "A join alone takes {:.2} s", alone.seconds)?;
            if let JoinsAlone {
                shuffled_bytes: Some(bytes),
                wire_bytes: Some(wire),
                workers: Some(workers),
                ..
            } = alone
            {
                let (bytes, wire) = (bytes as f64 / 1e6, wire as f64 / 1e6);
                write!(f, " and shuffles {bytes:.0} MB ({wire:.0} MB on the wire) among {workers} workers")?;
            }
            writeln!(f)?;
            if let Some(InPlace { seconds, wire_bytes }) = alone.in_place {
                let wire = wire_bytes as f64 / 1e6;
                writeln!(
                    f,
                    "Apart from the main job, one join in place takes {seconds:.2} s ({wire:.0} MB on the wire)"
                )?;
            }
        }
        for trial in &self.trials {
            self.write_trial(trial, f)?;
        }
        match self.updates_per_second {
            Some(rate) => {
                writeln!(f, "\nResult: {rate:.0} leased updates a second with p99 under {P99_LIMIT_MS} ms")?
            }
            None => writeln!(f, "\nResult: no trial kept p99 under {P99_LIMIT_MS} ms")?,
        }
        writeln!(f, "Wrong answers: {}", self.wrong_answers)?;
        self.first_wrong_answers.iter().try_for_each(|wrong| writeln!(f, "  {wrong}"))
    }
}

impl Report {
    fn write_trial(&self, trial: &Trial, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pace =
            trial.offered_per_second.map_or("Closed loop".into(), |rate| format!("Offered {rate} a second"));
        writeln!(
            f,
            "\n{pace}: {:.0} leased updates a second for {:.0} s",
            trial.updates_per_second, trial.seconds
        )?;
        writeln!(f, "  updates   {}", trial.updates)?;
        if !trial.meets_limit() && trial.offered_per_second.is_some() || trial.refused.answered > 0 {
            let Latency { p50_ms, p99_ms, .. } = trial.pool_waits;
            writeln!(f, "    waits for a connection  p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms")?;
            for (fate, Latency { answered, p50_ms, p99_ms, .. }) in
                [("acknowledged", trial.admitted), ("refused", trial.refused)]
            {
                if answered > 0 {
                    writeln!(
                        f,
                        "    then {fate:18} p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms ({answered} of them)"
                    )?;
                }
            }
        }
        writeln!(f, "  reads     {}", trial.reads)?;
        writeln!(f, "  others    {}", trial.other_writes)?;
        if trial.renewals.answered + trial.renewals.failed > 0 {
            writeln!(f, "  renewals  {}", trial.renewals)?;
            let (healthy, other) = (trial.healthy_leases_lost, trial.leases_lost_with_their_node);
            writeln!(f, "  leases    {healthy} lost by healthy holders, {other} with their node")?;
        }
        if let (Some(seconds), Some(alone)) = (trial.join_seconds, self.joins_alone) {
            let (count, failed, share) = (trial.joins, trial.joins_failed, 100.0 * alone.seconds / seconds);
            write!(
                f,
                "  joins     {seconds:.2} s each, {share:.0}% of their speed alone ({count} answered, {failed} failed)"
            )?;
            match alone.wire_bytes {
                Some(wire) => {
                    writeln!(f, ", {:.0} Mbit/s each over all links", wire as f64 * 8e-6 / seconds)?
                }
                None => writeln!(f)?,
            }
        }
        if let Some(Cores { machine, generator }) = trial.cores {
            let per_core = trial.updates_per_second / machine;
            writeln!(
                f,
                "  cores     {machine:.1} busy here, {generator:.1} of them generating load: {per_core:.0} updates a second each"
            )?;
        }
        if !trial.errors.is_empty() {
            writeln!(f, "  errors    {:?}", trial.errors)?;
        }
        Ok(())
    }
}
