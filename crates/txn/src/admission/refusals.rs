//! When a line refuses those who have waited too long, and how soon it tells them.

use std::time::Duration;

use tokio::time::Instant;

use super::window::knob;

/// With the work itself, an update then takes under 200 ms.
const LONGEST_WAIT: Duration = Duration::from_millis(70);
/// What the admitted wait once others are refused anyway. Past 40 ms, TCP would spend a packet to acknowledge each.
const SHORT_WAIT: Duration = Duration::from_millis(20);
/// A burst that is over sooner is only queued.
const LASTING: Duration = Duration::from_secs(1);
/// Fewer than this waiting at a gateway are a pool that limits itself, however slow the machine.
pub const SMALL_POOL: usize = 128;
/// A refusal and the client's next try cost about a third of what the work would have. So a line tells of only one
/// for this many admitted, and the others keep their connections quiet meanwhile.
const ADMITTED_FOR_EACH: f64 = 4.0;
const LATEST_REFUSAL: Duration = Duration::from_secs(5);
/// The flow is an average over about eight rounds.
const MEMORY: f64 = 7.0 / 8.0;

#[derive(Default)]
pub struct Refusals {
    /// Requests that the line let in, and that ended while it had anyone waiting.
    pub admitted: f64,
    pub answered: f64,
    seconds: f64,
    long_since: Option<Instant>,
    refusing_until: Option<Instant>,
    last_told: Option<Instant>,
}

impl Refusals {
    /// `oldest` is when the first in line arrived, and `crowd` how many wait in all the gateway's lines.
    pub fn end_round(&mut self, took: Duration, oldest: Option<Instant>, crowd: usize, now: Instant) {
        self.seconds = self.seconds * MEMORY + took.as_secs_f64();
        (self.admitted, self.answered) = (self.admitted * MEMORY, self.answered * MEMORY);
        let is_long = crowd >= knob("LG_S", SMALL_POOL as f64) as usize && oldest.is_some_and(|since| now - since > Duration::from_secs_f64(knob("LG_W", LONGEST_WAIT.as_secs_f64())));
        self.long_since = (is_long && self.is_flowing()).then(|| self.long_since.unwrap_or(now));
        if self.long_since.is_some_and(|since| now - since >= LASTING) {
            self.refusing_until = Some(now + LASTING);
        }
    }

    /// A line behind requests that wait for a key, or for an owner that is away, is no sign of overload.
    fn is_flowing(&self) -> bool {
        self.answered > self.admitted / 2.0
    }

    /// When to tell one who has waited `since` then, if they are to be refused.
    pub fn refuse(&mut self, since: Instant, now: Instant) -> Option<Instant> {
        if self.refusing_until.is_none_or(|until| until <= now) || !self.is_flowing() {
            return None;
        }
        let k = |name, default: Duration| Duration::from_secs_f64(knob(name, default.as_secs_f64()));
        let r = knob("LG_R", ADMITTED_FOR_EACH);
        let (waited, last_told) = (now - since, self.last_told.map_or(now, |told| told.max(now)));
        // Had those who are yet to be told stayed in line, they would have added this much.
        let spared = (last_told - now).div_f64(r);
        if waited <= k("LG_Q", SHORT_WAIT) || waited + spared <= k("LG_W", LONGEST_WAIT) {
            return None;
        }
        let spacing = Duration::from_secs_f64(r * self.seconds / self.admitted.max(1.0));
        let tell = (last_told + spacing).min(now + k("LG_L", LATEST_REFUSAL));
        (self.last_told, self.refusing_until) = (Some(tell), Some(now + LASTING));
        Some(tell)
    }
}
