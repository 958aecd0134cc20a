//! What a flow may have in flight outside the limit, because its path is late.
//!
//! Late packets look like a queue, but no cut in the limit shortens that one. A flow needs its rate times its delay in
//! flight, and a query waits for its slowest flow. So a late flow gets a share of a rate under the link's best,
//! which cannot keep a queue. If the path has become slower than that, the delay grows, and the flow halves its rate.

use crate::budget::News;

/// The limit's own queues stay under this, both ways together.
const USUAL_MICROS: u64 = 5000;
/// The limit drains a queue of its own within this time.
const LASTING_MICROS: u64 = 250_000;
/// A longer delay in either direction shows that the path does not carry the rate.
const LONGEST_MICROS: u64 = 35_000;
/// The rate is halved for that at most this often, and doubled again after this long without.
const HALVING_MICROS: u64 = 100_000;
const DOUBLING_MICROS: u64 = 10_000_000;
const MOST_HALVINGS: u32 = 10;
/// Slack covers no more delay than this. All of it queues if the link suddenly slows, and at a fiftieth of the rate a
/// renewal then waits for 160 ms (journal/late-packets.md).
const MOST_MICROS: u64 = 4500;
/// The delays are moving averages over about this many reports.
const SAMPLES: u64 = 4;

/// All times are in microseconds.
#[derive(Default)]
pub(crate) struct Slack {
    pub bytes: u64,
    /// On the way of the bytes, and on that of the grants and receipts.
    delays: [u64; 2],
    late_since: Option<u64>,
    halvings: u32,
    changed_at: u64,
}

impl Slack {
    pub fn delay(&self) -> u64 {
        self.delays[0] + self.delays[1]
    }

    /// `rate` is this flow's part of what is safe, in bytes a microsecond.
    pub fn fit(&mut self, news: &News, arrived: u64, outstanding: u64, rate: f64, now: u64) {
        for (delay, sample) in self.delays.iter_mut().zip([news.queueing, news.queueing_back]) {
            *delay = (*delay * (SAMPLES - 1) + sample.min(2 * LONGEST_MICROS)) / SAMPLES;
        }
        self.late_since = (self.delay() > USUAL_MICROS).then(|| self.late_since.unwrap_or(now));
        let is_lasting = self.late_since.is_some_and(|since| now - since >= LASTING_MICROS);
        let is_too_long = self.delays.iter().any(|&delay| delay > LONGEST_MICROS);
        if is_too_long && self.bytes > 0 && now - self.changed_at >= HALVING_MICROS {
            (self.halvings, self.changed_at) = (MOST_HALVINGS.min(self.halvings + 1), now);
        } else if self.halvings > 0 && now - self.changed_at >= DOUBLING_MICROS {
            (self.halvings, self.changed_at) = (self.halvings - 1, now);
        }
        // The limit itself covers a short delay.
        let micros = if is_lasting && !is_too_long { self.delay() - USUAL_MICROS / 2 } else { 0 };
        let needed = (rate * micros.min(MOST_MICROS) as f64) as u64 >> self.halvings;
        // It grows no faster than TCP's own window, and only while in use. It shrinks only as its bytes arrive,
        // or they would fill the limit, and stop every other flow.
        let most = self.bytes.saturating_add(arrived).min(self.bytes.max(outstanding.saturating_mul(2)));
        self.bytes = needed.clamp(self.bytes.saturating_sub(arrived), most);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The slack at each millisecond for so many seconds, at 50 bytes a microsecond, on a path whose delay follows from it.
    fn history(seconds: u64, delay: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut slack = Slack::default();
        let step = |millis: u64| {
            let news = News { queueing: delay(slack.bytes), ..News::default() };
            slack.fit(&news, 5000, 10_000 + slack.bytes, 50.0, 1000 * millis);
            slack.bytes
        };
        (0..1000 * seconds).map(step).collect()
    }

    #[test]
    fn only_a_lasting_delay_within_bounds_gets_slack() {
        let late = history(2, |_| 20_000);
        assert!(late[249] == 0 && late[1999] == 50 * MOST_MICROS);
        for delay in [USUAL_MICROS, LONGEST_MICROS + 10, u64::MAX] {
            assert_eq!(history(2, |_| delay).into_iter().max(), Some(0));
        }
    }

    #[test]
    fn a_path_that_queues_the_slack_gets_less_and_is_seldom_tried_again() {
        let delay = |bytes| 10_000 + bytes / 5;
        let slow = history(60, delay);
        let too_long = slow[2000..].iter().filter(|&&bytes| delay(bytes) > LONGEST_MICROS).count();
        assert!(too_long < 1000, "{too_long} ms");
    }

    #[test]
    fn a_passing_queue_costs_half_the_slack_for_a_while() {
        let millis = std::cell::Cell::new(0);
        let late = history(12, |_| {
            if (1000..1020).contains(&millis.replace(millis.get() + 1)) { 60_000 } else { 20_000 }
        });
        assert_eq!([999, 2000, 11_999].map(|at| late[at] / 1000), [225, 112, 225]);
    }
}
