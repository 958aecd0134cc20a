//! How many places a line should have, given how long its probes take.

use std::time::Duration;

use super::places::MOST;

/// Queueing that a probe should meet. A renewal meets it once, and a leased update about four times. Less would
/// cost throughput, since requests that queue share their packets.
const TARGET: Duration = Duration::from_millis(20);
/// While much is refused anyway, probes should meet less, and nothing is put down to [`NOISE`]. A statement then ends within
/// the 40 ms after which TCP spends a packet to acknowledge it, and keys are held half as long (journal/past-the-peak.md).
const STRICT_TARGET: Duration = Duration::from_millis(13);
/// The size changes by this power of the target over the delay. More would swing, since a change shows two rounds later.
const GAIN: f64 = 0.25;
/// Far past the target, swinging is the lesser harm: rounds are long until the queue is gone, and short afterwards.
const FAR: f64 = 2.5;
/// A queue of one's own making is shorter by a third, once the window has been this many times smaller for two rounds.
const FUTILE_CUT: f64 = 4.0;
/// The most seconds, beyond the shortest probe, that are put down to others' use of the link or the cores. They may as
/// well be other gateways' queue, and with no bound each would learn to bear the last one's.
const NOISE: f64 = 0.03;
/// Of the delay that cuts did not shorten, this share is doubted again in each round.
const DOUBT: f64 = 1.0 / 256.0;

/// Times are in seconds.
pub struct Window {
    pub size: f64,
    usual: f64,
    least: f64,
    pub last_probe: f64,
    shortest: f64,
    /// Delay that admitting less does not shorten: distance, or somebody else's use of the link or the cores.
    pub base: f64,
    /// From its target, as of the last probe.
    pub is_far: bool,
    descent: Option<Descent>,
}

/// A run of cuts that hold requests back.
struct Descent {
    from_size: f64,
    longest_delay: f64,
    rounds_far_down: u32,
}

impl Window {
    pub fn new(size: f64) -> Window {
        let least = (size / 32.0).max(1.0);
        Window {
            size,
            usual: size,
            least,
            last_probe: 0.0,
            shortest: f64::INFINITY,
            base: 0.0,
            is_far: false,
            descent: None,
        }
    }

    /// After a lull, what was measured no longer holds.
    pub fn restart(&mut self) {
        (self.size, self.last_probe, self.descent) = (self.size.max(self.usual), 0.0, None);
    }

    /// It grows past its usual size only as far as is `wanted`. `is_full` says that requests are waiting.
    pub fn observe(&mut self, probe: Duration, wanted: f64, is_full: bool, is_strict: bool) {
        let probe = probe.as_secs_f64();
        let last = std::mem::replace(&mut self.last_probe, probe);
        // One slow probe may have met a move, or a lost packet.
        let delay = probe.min(last);
        self.shortest = self.shortest.min(probe);
        self.base = (self.base - (self.base - self.shortest).max(0.0) * DOUBT).min(probe.max(last));

        // A small window bears more delay. So gateways that share a queue come to equal shares of it.
        let bias = 1.0 + 1.0 / self.size.sqrt();
        let excess_over =
            |base: f64, target: Duration| (delay - base).max(0.0) / (target.as_secs_f64() * bias);
        let excess = excess_over(self.base, TARGET);
        self.is_far = excess > FAR;
        let strict = excess_over(self.base.min(self.shortest), STRICT_TARGET);
        if excess <= 1.0 || !is_full {
            self.descent = None;
        } else if self.are_cuts_futile(delay) {
            // Only a longer path explains that nothing at all is quick.
            if self.size <= self.least && delay > self.shortest + NOISE {
                self.shortest += NOISE;
            }
            self.base = delay.min(self.shortest + NOISE);
        }
        let excess = if is_strict { strict.min(FAR).max(excess) } else { excess };
        let change = (excess.powf(-GAIN) * (FAR / excess).sqrt().min(1.0)).clamp(0.25, 2.0);
        let most = if self.is_far { wanted } else { wanted.max(self.size).max(self.usual) };
        self.size = (self.size * change).min(most).clamp(self.least, MOST.into());
    }

    fn are_cuts_futile(&mut self, delay: f64) -> bool {
        let start = Descent { from_size: self.size, longest_delay: delay, rounds_far_down: 0 };
        let descent = self.descent.get_or_insert(start);
        descent.longest_delay = descent.longest_delay.max(delay);
        descent.rounds_far_down += u32::from(self.size <= (descent.from_size / FUTILE_CUT).max(self.least));
        let judged = self.descent.take_if(|descent| descent.rounds_far_down > 2);
        judged.is_some_and(|descent| delay > descent.longest_delay * 2.0 / 3.0)
    }
}
