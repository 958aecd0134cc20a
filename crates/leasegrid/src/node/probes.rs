//! Sums up how long the stages of requests take, in a line of the log for each stage and second.
//!
//! `LEASEGRID_LOG=info,probe=trace` turns the probes on, to find out where the time goes. They are off since they read
//! the clock and take a lock for every request. journal/where-the-time-goes.md makes a table of their lines.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tracing::field::{Field, Visit};
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

const PERIOD: Duration = Duration::from_secs(1);

/// By bucket, of which there are four for each doubling of microseconds.
type Counts = BTreeMap<u8, u32>;

/// Takes the events of the target `probe::stage`, which have a `stage` and its `micros`, out of the log.
#[derive(Default)]
pub struct Stages(Mutex<BTreeMap<String, (Instant, Counts)>>);

impl Stages {
    /// Returns the stage's earlier counts, once they are a period old.
    fn count(&self, Timing { stage, micros }: &Timing, now: Instant) -> Option<Counts> {
        let mut stages = self.0.lock().ok()?;
        let (since, counts) = stages.entry(stage.clone()).or_insert((now, Counts::new()));
        let due = (now - *since >= PERIOD).then(|| {
            *since = now;
            std::mem::take(counts)
        });
        *counts.entry(((*micros as f32).log2() * 4.0) as u8).or_default() += 1;
        due
    }
}

impl<S: Subscriber> Layer<S> for Stages {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        if event.metadata().target() != "probe::stage" {
            return true;
        }
        let mut timing = Timing::default();
        event.record(&mut timing);
        if let Some(counts) = self.count(&timing, Instant::now()) {
            tracing::trace!(target: "probe::second", "{} {counts:?}", timing.stage);
        }
        false
    }
}

#[derive(Default)]
struct Timing {
    stage: String,
    micros: u128,
}

impl Visit for Timing {
    fn record_str(&mut self, _: &Field, stage: &str) {
        self.stage = stage.into();
    }

    fn record_u128(&mut self, _: &Field, micros: u128) {
        self.micros = micros;
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_stage_is_summed_up_once_a_period() {
        let (stages, start) = (Stages::default(), Instant::now());
        let count = |stage: &str, micros, at| stages.count(&Timing { stage: stage.into(), micros }, at);
        for (stage, micros) in [("save", 0), ("save", 1100), ("append", 5), ("save", 1200)] {
            assert_eq!(count(stage, micros, start), None);
        }
        assert_eq!(count("save", 2100, start + PERIOD), Some([(0, 1), (40, 2)].into()));
        assert_eq!(count("save", 0, start + 2 * PERIOD), Some([(44, 1)].into()));
    }
}
