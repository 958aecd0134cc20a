//! Finds how many bulk bytes may be in flight, without being told the link's rate.
//!
//! Bytes in flight equal rate times (round trip + queueing). So once a round trip, scaling the limit
//! by (round trip + target) / (round trip + measured queueing) moves the queue to its target.

use crate::budget::News;
use crate::switches::switches;

const TARGET_MICROS: f64 = 1500.0;
/// A leased update crosses the network a dozen times, so a node that serves many gives up some bulk for this.
const SERVING_TARGET_MICROS: f64 = 400.0;
/// The queue that is steered is the one that this part of the arrivals stayed under.
const QUANTILE: f64 = 0.75;
/// How much longer a queue the smallest limit aims at, so that nodes behind one link get equal shares.
const FAIRNESS: f64 = 1.0;
/// The part of a long path's round trip that is added to the target, and to a burst.
const TARGET_OF_PATH: f64 = 0.03;
const BURST_OF_PATH: f64 = 0.004;
const MAX_GROWTH: f64 = 1.125;
/// The limit stops growing at this many round trips of the highest rate seen. More would take several
/// round trips to undo once the link fills.
const CEILING: f64 = 1.2;
/// Nodes that wait for a processor send in bursts, so their wait is added to the target, up to this.
const MAX_IDLE_MICROS: f64 = 10_000.0;
/// Delay that persists while the limit allows well under the best rate seen is not of this node's making.
/// A path whose delay varies by itself would drive the limit to its floor, so up to this much is borne.
/// Nodes on one machine divide it, since each gets under its best rate whenever their link is full.
const MAX_NOISE_MICROS: f64 = 8000.0;
/// A share costs three writes whatever its size. This one is a full 60 kB packet at 1 Gbit/s.
const BURST_MICROS: f64 = 240.0;
/// Six full packets.
const FLOOR: f64 = 8400.0;
const START: f64 = 32768.0;
/// Bytes a microsecond that bulk keeps when a queue of someone else's making never drains.
const MIN_RATE: f64 = 0.5;
/// Long enough that bursts do not pass for the link's rate.
const METER_MICROS: u64 = 10_000;
/// A round keeps only its latest samples, which bounds memory.
const MAX_SAMPLES: usize = 256;

/// All times are in microseconds.
pub(crate) struct Limit {
    bytes: f64,
    /// The highest rate of arrival lately, in bytes a microsecond.
    peak_rate: f64,
    /// The same, over an hour or so.
    best_rate: f64,
    /// Since when arrivals are being added up, and their sum.
    meter: (u64, u64),
    pub queueing: u64,
    pub round_trip: u64,
    /// Many small requests share the link.
    pub is_serving: bool,
    /// How long arrivals wait for a processor, as a moving average.
    idle: f64,
    /// How long it then takes to answer them.
    work: f64,
    round: Round,
}

#[derive(Default)]
struct Round {
    start: u64,
    was_full: bool,
    /// Queueing and round trip, for each arrival.
    samples: Vec<(u64, u64)>,
}

impl Default for Limit {
    fn default() -> Limit {
        Limit {
            bytes: START,
            peak_rate: START / 8.0 / BURST_MICROS,
            best_rate: 0.0,
            meter: (0, 0),
            queueing: 0,
            round_trip: 0,
            is_serving: false,
            idle: 0.0,
            work: 0.0,
            round: Round::default(),
        }
    }
}

impl Limit {
    pub fn bytes(&self) -> u64 {
        switches().fixed_budget.unwrap_or(lg_threads::tweak('f', self.bytes as i64) as u64)
    }

    /// Somebody had to wait. Otherwise a short queue says nothing about a higher limit.
    pub fn was_reached(&mut self) {
        self.round.was_full = true;
    }

    pub fn observe(&mut self, arrived: u64, news: &News, now: u64) {
        let &News { queueing, round_trip, idle, work, .. } = news;
        self.work += ((work as f64).min(MAX_IDLE_MICROS) - self.work) / 32.0;
        self.idle += ((idle as f64).min(MAX_IDLE_MICROS) - self.idle) / 32.0;
        self.measure_rate(arrived, now);
        let round = &mut self.round;
        if round.samples.len() == MAX_SAMPLES {
            round.samples.drain(..MAX_SAMPLES / 2);
        }
        round.samples.push((queueing, round_trip));
        // A change shows only after the bytes that were already in flight have arrived.
        let length = self.round_trip.saturating_add(self.queueing).max(TARGET_MICROS as u64);
        if now - round.start >= length && round.samples.len() >= 3 {
            self.adjust(now);
        }
    }

    fn measure_rate(&mut self, arrived: u64, now: u64) {
        let (since, bytes) = (self.meter.0, self.meter.1.saturating_add(arrived));
        self.meter = (since, bytes);
        if now - since >= METER_MICROS {
            // The peak fades over a second or so of traffic, and is kept through idle time.
            self.peak_rate = (self.peak_rate * 0.99).max(bytes as f64 / (now - since) as f64);
            self.best_rate = (self.best_rate * 0.999_997).max(bytes as f64 / (now - since) as f64);
            self.meter = (now, 0);
        }
    }

    /// The most that one peer should get at a time, so that its burst is short. One of many senders
    /// sees only a trickle, and without a floor would swamp their receiver with tiny writes.
    pub fn burst(&self) -> u64 {
        (self.peak_rate
            * (lg_threads::tweak('s', BURST_MICROS as i64) as f64 + self.round_trip as f64 * BURST_OF_PATH))
            .max(FLOOR) as u64
    }

    /// Turns are so long that the bulk of one makes a queue by itself.
    pub fn is_bursty(&self) -> bool {
        self.idle + self.work > lg_threads::tweak('B', 750) as f64
    }

    fn adjust(&mut self, now: u64) {
        let mut round = std::mem::replace(&mut self.round, Round { start: now, ..Round::default() });
        let middle = round.samples.len() / 2;
        let high = (round.samples.len() as f64 * QUANTILE) as usize;
        self.queueing = round.samples.select_nth_unstable(high).1.0;
        self.round_trip = round.samples.select_nth_unstable_by_key(middle, |sample| sample.1).1.1;
        let (queueing, round_trip) = (self.queueing as f64, self.round_trip as f64);
        let round_trip = round_trip
            + (self.idle * lg_threads::tweak('k', 3) as f64 + self.work * lg_threads::tweak('w', 3) as f64);

        let allowed_rate = self.bytes / (round_trip + queueing + 1.0);
        let base = if self.is_serving {
            lg_threads::tweak('t', SERVING_TARGET_MICROS as i64) as f64
        } else {
            TARGET_MICROS
        };
        let target = base * (1.0 + FAIRNESS * (FLOOR / self.bytes).sqrt())
            + round_trip * TARGET_OF_PATH
            + MAX_NOISE_MICROS / lg_threads::local_nodes() as f64
                * (1.0 - 1.5 * allowed_rate / self.best_rate).max(0.0)
            + self.idle * lg_threads::tweak('i', 50) as f64 / 100.0;
        let ideal = (round_trip + target) / (round_trip + queueing + 1.0);
        if ideal < 1.0 {
            self.bytes *= (1.0 + ideal) / 2.0;
        } else if round.was_full {
            // Waiting for a slow peer is no reason to grow past what the link has shown it can carry.
            // An empty queue leaves more slack, since busy peers are slow to use their shares.
            let ceiling = self.peak_rate
                * (CEILING * round_trip + 1.3 * target + 6.0 * (target / 2.0 - queueing).max(0.0));
            self.bytes = (self.bytes * ideal.min(MAX_GROWTH)).min(ceiling.max(self.bytes));
        }
        self.bytes = self.bytes.max(FLOOR).max(MIN_RATE * queueing.min(1e6));
    }
}
