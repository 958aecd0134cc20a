//! When a gateway refuses those who have waited too long, and how soon it tells them.

use std::time::Duration;

use tokio::time::Instant;

/// With the work itself, an update then takes under 200 ms.
const LONGEST_WAIT: Duration = Duration::from_millis(70);
/// What the admitted wait once others are refused anyway. Past 40 ms, TCP would spend a packet to acknowledge each.
const SHORT_WAIT: Duration = Duration::from_millis(20);
/// A burst that is over sooner is only queued.
const LASTING: Duration = Duration::from_secs(1);
/// Fewer than this waiting at a gateway are a pool that limits itself, however slow the machine.
pub const SMALL_POOL: usize = 128;
/// A refusal and the client's next try cost about a third of what the work would have. So only one is told for this
/// many admitted, and the others' connections stay quiet meanwhile.
const ADMITTED_FOR_EACH: f64 = 4.0;
const LATEST_REFUSAL: Duration = Duration::from_secs(5);
/// The rate of admissions is measured over this long.
const SAMPLE: Duration = Duration::from_millis(250);

pub struct Refusals {
    /// From when until when some line has been too long, with no long break.
    overload: Option<(Instant, Instant)>,
    last_told: Instant,
    spacing: Duration,
    /// When the rate was last measured, and the count of admissions then.
    sample: (Instant, u64),
}

impl Default for Refusals {
    fn default() -> Refusals {
        let now = Instant::now();
        Refusals { overload: None, last_told: now, spacing: Duration::ZERO, sample: (now, 0) }
    }
}

impl Refusals {
    /// `oldest` is when the first in one line arrived, and `crowd` how many wait in all or for their refusal.
    pub fn end_round(&mut self, oldest: Option<Instant>, crowd: usize, admitted: u64, now: Instant) {
        if let (then, before) = self.sample
            && now - then >= SAMPLE
        {
            self.spacing =
                (now - then).mul_f64(ADMITTED_FOR_EACH / admitted.saturating_sub(before).max(1) as f64);
            self.sample = (now, admitted);
        }
        if crowd >= SMALL_POOL && oldest.is_some_and(|since| now - since > LONGEST_WAIT) {
            let goes_on = self.overload.filter(|&(_, until)| now - until < LASTING / 2);
            self.overload = Some((goes_on.map_or(now, |(from, _)| from), now));
        }
    }

    /// When to tell one who has waited `since` then, if they are to be refused.
    pub fn refuse(&mut self, since: Instant, now: Instant) -> Option<Instant> {
        let (_, until) = self
            .overload
            .as_mut()
            .filter(|(from, until)| *until - *from >= LASTING && now - *until < LASTING)?;
        let (waited, last_told) = (now - since, self.last_told.max(now));
        // Had those who are yet to be told stayed in line, they would have added this much.
        let spared = (last_told - now).div_f64(ADMITTED_FOR_EACH);
        if waited <= SHORT_WAIT || waited + spared <= LONGEST_WAIT {
            return None;
        }
        (self.last_told, *until) = ((last_told + self.spacing).min(now + LATEST_REFUSAL), now);
        Some(self.last_told)
    }
}
