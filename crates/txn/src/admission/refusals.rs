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
/// They are told within this all the same, if that takes no more than one for this many at the gateway's best rate. So a
/// gateway whose link or owners leave it few admissions does not keep its clients' connections for seconds.
const PROMPT_REFUSAL: Duration = Duration::from_millis(850);
const FEWEST_ADMITTED_FOR_EACH: f64 = 2.0;
/// More than this may keep a starved gateway busy with their next tries, though its own line is empty.
const LARGE_POOL: usize = 512;
const LATEST_REFUSAL: Duration = Duration::from_secs(5);
/// The rate of admissions is measured over this long.
const SAMPLE: Duration = Duration::from_millis(250);
/// With this long a line of refusals, far more is offered than longer queues would serve.
const STRICT_BACKLOG: Duration = Duration::from_millis(200);
/// Some clusters do more the longer their queues are. So they are kept short only while this much of the best rate is left.
const STRICT_SHARE: f64 = 0.9;

pub struct Refusals {
    /// From when until when some line has been too long, with no long break.
    overload: Option<(Instant, Instant)>,
    /// Its own line has had waiters in this sample. Otherwise only owners are slow, and a refusal takes nothing from them.
    pub is_gateway_full: bool,
    last_told: Instant,
    spacing: Duration,
    latest: Duration,
    /// Admissions a second, over the last few samples, and the most that this has been in the present overload.
    rate: f64,
    best_rate: f64,
    /// When the rate was last measured, and the count of admissions then.
    sample: (Instant, u64),
}

impl Default for Refusals {
    fn default() -> Refusals {
        let now = Instant::now();
        Refusals {
            overload: None,
            is_gateway_full: false,
            last_told: now,
            spacing: Duration::ZERO,
            latest: LATEST_REFUSAL,
            rate: 0.0,
            best_rate: 0.0,
            sample: (now, 0),
        }
    }
}

impl Refusals {
    /// `oldest` is when the first in one line arrived, and `crowd` how many wait in all or for their refusal.
    /// A slow owner's rounds are long, so the time since this one `began` is no break in the overload.
    pub fn end_round(
        &mut self,
        oldest: Option<Instant>,
        crowd: usize,
        admitted: u64,
        [began, now]: [Instant; 2],
    ) {
        if let (then, before) = self.sample
            && now - then >= SAMPLE
        {
            let rate = admitted.saturating_sub(before).max(1) as f64 / (now - then).as_secs_f64();
            self.spacing = Duration::from_secs_f64(ADMITTED_FOR_EACH / rate);
            self.rate += (rate - self.rate) / 4.0;
            self.best_rate = self.best_rate.max(self.rate);
            let can_be_prompt = crowd as f64 * FEWEST_ADMITTED_FOR_EACH
                <= self.best_rate.max(rate) * PROMPT_REFUSAL.as_secs_f64();
            let is_free = !std::mem::take(&mut self.is_gateway_full) && crowd <= LARGE_POOL;
            self.latest = if is_free || can_be_prompt { PROMPT_REFUSAL } else { LATEST_REFUSAL };
            self.sample = (now, admitted);
        }
        if crowd >= SMALL_POOL && oldest.is_some_and(|since| now - since > LONGEST_WAIT) {
            let goes_on = self.overload.filter(|&(_, until)| began < until + LASTING / 2);
            if goes_on.is_none() && self.last_told < now {
                (self.rate, self.best_rate) = (0.0, 0.0);
            }
            self.overload = Some((goes_on.map_or(now, |(from, _)| from), now));
        }
    }

    /// Whether queues are to be shorter than usual.
    pub fn is_strict(&self, now: Instant) -> bool {
        self.last_told > now + STRICT_BACKLOG && self.rate >= self.best_rate * STRICT_SHARE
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
        (self.last_told, *until) = ((last_told + self.spacing).min(now + self.latest), now);
        Some(self.last_told)
    }
}
