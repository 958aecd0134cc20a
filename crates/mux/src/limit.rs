//! Finds how many bulk bytes may be in flight, without being told the link's rate.
//!
//! Bytes in flight equal rate times (cycle + queueing), where the cycle is the time from allowing bytes until
//! their arrival is known: the round trip, and the turns of the threads at both ends. So once a round
//! trip, scaling the limit by (cycle + target) / (cycle + measured queueing) moves the queue to its target.

use crate::budget::{News, PACKET_BYTES};
use crate::frame::MAX_PAYLOAD;
use crate::switches::switches;

/// The quantile below is held at this, so that nearly all bytes queue for under 2 ms.
const TARGET_MICROS: f64 = 1500.0;
/// A leased update crosses the network a dozen times, so a node that serves many lets it queue for 5 ms in all.
const SERVING_TARGET_MICROS: f64 = 400.0;
/// The queue that is steered is the one that this part of the arrivals stayed under.
const QUANTILE: f64 = 0.75;
/// How much longer a queue the smallest limit aims at, so that nodes behind one link get equal shares.
const FAIRNESS: f64 = 1.0;
/// The part of a long path's round trip that is added to the target, and to a burst.
const TARGET_OF_PATH: f64 = 0.03;
const BURST_OF_PATH: f64 = 0.004;
const MAX_GROWTH: f64 = 1.125;
/// The limit stops growing at this many cycles of the highest rate seen. More would take several
/// round trips to undo once the link fills.
const CEILING: f64 = 1.2;
/// A longer wait for a processor is a pause, and says nothing of the next turn.
const MAX_IDLE_MICROS: f64 = 10_000.0;
/// Delay that persists while the limit allows well under the best rate seen is not of this node's making.
/// A path whose delay varies by itself would drive the limit to its floor, so up to this much is borne.
/// Nodes on one machine divide it, since each gets under its best rate whenever their link is full.
const MAX_NOISE_MICROS: f64 = 8000.0;
/// Jitter from a node's start hides its best rate. It shows at the floor, where some packets come in half the time that
/// most do. This many times that delay is then borne, since full traffic meets more of it, and so much is kept each round.
const JITTER_MARGIN: f64 = 1.75;
const JITTER_KEPT: f64 = 0.9999;
/// No more is borne than this, or than the round trip exceeds a short one. On those the floor carries enough.
const MAX_JITTER_MICROS: f64 = 12_000.0;
const SHORT_PATH_MICROS: f64 = 2000.0;
/// The shares of several senders meet at their receiver, so each is a small part of the target. Smaller ones
/// would fill links no better, and each costs three writes.
const BURST_MICROS: f64 = TARGET_MICROS / 6.0;
/// The least on a link that has shown that it carries this much without a long queue.
const FLOOR: f64 = 6.0 * PACKET_BYTES as f64;
/// On a fast link the floor rises with the queue, while its bytes could make only this part of that, and no more
/// than this long a one. To hold back more would stall every query that needs this node, and hardly shorten the queue.
const OWN_PART: f64 = 0.25;
const MAX_OWN_MICROS: f64 = 2000.0;
/// A renewal meets up to eight queues. Only one that is this long takes the limit under its floor, down to a packet.
const LONG_QUEUE_MICROS: f64 = 20_000.0;
/// A queue is taken for foreign this much a round, so that a passing one is not; and then this part is kept each round.
const FOREIGN_STEP_MICROS: f64 = 4000.0;
const FOREIGN_KEPT: f64 = 0.995;
/// Until it first meets such a queue, the limit doubles in each round, up to this.
const START: f64 = 32768.0;
/// Bytes a microsecond that bulk keeps when a queue of someone else's making never drains. Its own queue looks the
/// same, so a link that carries less than this for each of its nodes would fill without bound.
const MIN_RATE: f64 = 0.0125;
/// Long enough that bursts do not pass for the link's rate.
const METER_MICROS: u64 = 10_000;
/// A round keeps only its latest samples, which bounds memory.
const MAX_SAMPLES: usize = 256;

/// All times are in microseconds.
pub(crate) struct Limit {
    bytes: f64,
    is_starting: bool,
    /// The queue that was left when the limit could fall no further, and so is not of this node's making.
    foreign: f64,
    /// What is added to the target for a long path's jitter.
    jitter: f64,
    /// The highest rate of arrival lately, in bytes a microsecond.
    peak_rate: f64,
    /// The same, over an hour or so.
    pub best_rate: f64,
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
            bytes: 2.0 * PACKET_BYTES as f64,
            is_starting: true,
            foreign: 0.0,
            jitter: 0.0,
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
        switches().fixed_budget.unwrap_or(self.bytes as u64)
    }

    pub fn set_serving(&mut self, is_serving: bool) {
        self.is_serving = is_serving;
        if is_serving {
            self.bytes = self.bytes.max(if std::mem::take(&mut self.is_starting) { START } else { FLOOR });
        }
    }

    /// The link may be so slow that a few packets are a long queue. One that carries many requests is not.
    pub fn is_thin(&self) -> bool {
        (self.bytes() as f64) < FLOOR
    }

    /// How long a MiB of bulk would take to send, at the pace of the last second.
    pub fn micros_a_mib(&self, now: u64) -> u64 {
        let is_fresh = now - self.round.start < 1_000_000;
        if is_fresh {
            self.queueing.max(self.flight_micros()).saturating_mul(1 << 20) / self.bytes()
        } else {
            0
        }
    }

    /// How long bytes count as in flight, with the queues both ways.
    pub fn flight_micros(&self) -> u64 {
        self.round_trip + 2 * self.queueing.min(LONG_QUEUE_MICROS as u64)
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
        let bytes = self.peak_rate * (BURST_MICROS + self.round_trip as f64 * BURST_OF_PATH);
        // On a slower link, writes and headers cost more than a burst twice as long does.
        bytes.max((2.0 * bytes).min(MAX_PAYLOAD as f64)).max(FLOOR) as u64
    }

    /// Turns are so long that the bulk of one makes a queue by itself.
    pub fn is_bursty(&self) -> bool {
        self.idle + self.work > TARGET_MICROS / 2.0
    }

    fn adjust(&mut self, now: u64) {
        let mut round = std::mem::replace(&mut self.round, Round { start: now, ..Round::default() });
        let middle = round.samples.len() / 2;
        let high = (round.samples.len() as f64 * QUANTILE) as usize;
        self.queueing = round.samples.select_nth_unstable(high).1.0;
        self.round_trip = round.samples.select_nth_unstable_by_key(middle, |sample| sample.1).1.1;
        let (queueing, round_trip) = (self.queueing as f64, self.round_trip as f64);
        // Bytes wait for a turn at each end, and each turn works before it writes.
        let cycle = round_trip + 2.0 * (self.idle + self.work);

        let shortest = round.samples.iter().map(|sample| sample.0).min().unwrap_or_default() as f64;
        self.jitter *= JITTER_KEPT;
        if self.bytes <= 2.0 * FLOOR && shortest < queueing / 2.0 {
            let most = (round_trip - SHORT_PATH_MICROS).clamp(0.0, MAX_JITTER_MICROS);
            self.jitter = self.jitter.max(JITTER_MARGIN * queueing).min(most);
        }

        let allowed_rate = self.bytes / (round_trip + queueing + 1.0);
        let base = if self.is_serving { SERVING_TARGET_MICROS } else { TARGET_MICROS };
        // What leaves in one turn is a burst, so long turns make some queue at any rate.
        let target = base * (1.0 + FAIRNESS * (FLOOR / self.bytes).sqrt())
            + cycle * TARGET_OF_PATH
            + MAX_NOISE_MICROS / lg_threads::local_nodes() as f64
                * (1.0 - 1.5 * allowed_rate / self.best_rate).max(0.0)
            + self.jitter
            + self.idle / 2.0
            + self.work / 6.0;
        let ideal = (cycle + target) / (cycle + queueing + 1.0);
        let before = self.bytes;
        if ideal < 1.0 {
            self.bytes *= (1.0 + ideal) / 2.0;
        } else if round.was_full {
            // Waiting for a slow peer is no reason to grow past what the link has shown it can carry.
            // An empty queue leaves more slack, since busy peers are slow to use their shares.
            let ceiling =
                self.peak_rate * (CEILING * cycle + 1.3 * target + 6.0 * (target / 2.0 - queueing).max(0.0));
            self.bytes = (self.bytes * ideal.min(MAX_GROWTH)).min(ceiling.max(self.bytes));
        }
        self.is_starting &= before < START && queueing <= LONG_QUEUE_MICROS;
        let least = self.least(before, round.was_full, shortest);
        self.bytes = self.bytes.max(least).max(MIN_RATE * queueing.min(1e6));
    }

    /// How low this round may take the limit. Under the floor it follows a far longer queue than the target.
    /// Such a queue delays every packet, and jitter only some. So it goes by the round's `shortest`.
    fn least(&mut self, before: f64, was_full: bool, shortest: f64) -> f64 {
        let (queueing, packet) = (self.queueing as f64, PACKET_BYTES as f64);
        let is_at_bottom = before <= packet.max(1.1 * MIN_RATE * queueing);
        let believed =
            if is_at_bottom { self.foreign + FOREIGN_STEP_MICROS } else { self.foreign * FOREIGN_KEPT };
        self.foreign = believed.min(queueing);
        let own_queue = (OWN_PART * queueing).min(MAX_OWN_MICROS) / lg_threads::local_nodes() as f64;
        let floor = FLOOR.max(self.best_rate * own_queue);
        let least = match was_full {
            _ if shortest > LONG_QUEUE_MICROS.max(1.25 * self.foreign) => packet,
            true if self.is_starting => (2.0 * before).min(START),
            // The queue may yet prove to be its own, and that shows only a round later.
            true if self.foreign > LONG_QUEUE_MICROS => (before + packet / 2.0).min(FLOOR),
            true => (MAX_GROWTH * before).min(floor),
            false => before.min(floor),
        };
        if self.is_serving { least.max(FLOOR) } else { least }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_queue_of_another_programs_leaves_it_most_of_the_floor() {
        let (mut limit, mut sum) = (Limit::default(), 0);
        for arrival in 1..=3000 {
            limit.was_reached();
            limit.observe(PACKET_BYTES, &News { queueing: 40_000, ..News::default() }, arrival * 15_000);
            sum += limit.bytes();
        }
        assert!(sum / 3000 > FLOOR as u64 * 2 / 3, "{} bytes", sum / 3000);
    }

    #[test]
    fn jitter_does_not_pass_for_a_thin_link() {
        let mut limit = Limit::default();
        for arrival in 1..=3000 {
            limit.was_reached();
            let queueing = if arrival % 3 == 0 { 2000 } else { 25_000 + arrival * 7919 % 35_000 };
            limit.observe(PACKET_BYTES, &News { queueing, ..News::default() }, arrival * 15_000);
            assert!(arrival < 200 || !limit.is_thin(), "{} bytes", limit.bytes());
        }
    }

    /// It has carried 100 bytes a microsecond, for a second.
    fn on_a_fast_link() -> (Limit, u64) {
        let mut limit = Limit::default();
        for arrival in 1..=10_000 {
            limit.was_reached();
            limit.observe(10_000, &News { queueing: limit.bytes() / 100, ..News::default() }, arrival * 100);
        }
        (limit, 1_000_000)
    }

    #[test]
    fn a_queue_that_its_own_bytes_cannot_explain_does_not_stall_a_fast_link() {
        let (mut limit, start) = on_a_fast_link();
        for arrival in 1..=3000 {
            limit.was_reached();
            limit.observe(
                PACKET_BYTES,
                &News { queueing: 15_000, ..News::default() },
                start + arrival * 1000,
            );
        }
        assert!((190_000..=200_000).contains(&limit.bytes()), "{} bytes", limit.bytes());
    }

    #[test]
    fn a_fast_link_that_turns_slow_keeps_no_long_queue() {
        for bytes_a_micro in [0.125, 1.25, 12.5] {
            let (mut limit, mut now) = on_a_fast_link();
            while now < 60_000_000 {
                now += (PACKET_BYTES as f64 / bytes_a_micro) as u64;
                let queueing = (limit.bytes() as f64 / bytes_a_micro) as u64;
                limit.was_reached();
                limit.observe(PACKET_BYTES, &News { queueing, ..News::default() }, now);
                assert!(now < 30_000_000 || queueing < 40_000, "{queueing} µs at {bytes_a_micro} bytes a µs");
            }
        }
    }

    #[test]
    fn a_thin_link_keeps_no_long_queue_of_its_own() {
        for bytes_a_micro in [0.03, 0.0625, 0.125, 0.375] {
            let (mut limit, mut now) = (Limit::default(), 0);
            while now < 30_000_000 {
                now += (PACKET_BYTES as f64 / bytes_a_micro) as u64;
                let queueing = (limit.bytes() as f64 / bytes_a_micro) as u64;
                limit.was_reached();
                limit.observe(PACKET_BYTES, &News { queueing, ..News::default() }, now);
            }
            assert!(limit.micros_a_mib(now) as f64 > 500_000.0 / bytes_a_micro);
            assert_eq!(limit.micros_a_mib(now + 2_000_000), 0);
            assert!(limit.queueing < 100_000, "{} µs at {bytes_a_micro} bytes a µs", limit.queueing);
        }
    }
}
