//! What a flow may have in flight outside the limit, because its path is late.
//!
//! Late packets look like a queue, but no cut in the limit shortens that one. A flow needs its rate times its delay in
//! flight, and a query waits for its slowest flow. So late flows share a rate under the best that the link has carried,
//! which cannot keep a queue. If the path has become slower than that, the delay grows, and the flow does without.

use crate::budget::News;

/// The limit's own queues stay under this, both ways together.
const USUAL_MICROS: u64 = 5000;
/// The limit drains a queue of its own within this time.
const LASTING_MICROS: u64 = 250_000;
/// A longer delay in either direction shows that the path does not carry the rate.
const LONGEST_MICROS: u64 = 35_000;
/// The flow then has no slack for the first of these. Each further failure makes that four times longer, up to the second.
const REST_MICROS: [u64; 2] = [1_000_000, 64_000_000];
/// The delays are moving averages over about this many reports.
const SAMPLES: u64 = 4;

/// All times are in microseconds.
#[derive(Default)]
pub(crate) struct Slack {
    pub bytes: u64,
    /// On the way of the bytes, and on that of the grants and receipts.
    delays: [u64; 2],
    late_since: Option<u64>,
    /// The length of the last rest, and its end.
    rest: u64,
    rests_until: u64,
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
        let excess = self.delay().saturating_sub(USUAL_MICROS);
        self.late_since = (excess > 0).then(|| self.late_since.unwrap_or(now));
        let is_lasting = self.late_since.is_some_and(|since| now - since >= LASTING_MICROS);
        let is_too_long = self.delays.iter().any(|&delay| delay > LONGEST_MICROS);
        if is_too_long && self.bytes > 0 {
            let [shortest, longest] = REST_MICROS;
            let is_again = now < self.rests_until + longest;
            self.rest = if is_again { 4 * self.rest } else { 0 }.clamp(shortest, longest);
            self.rests_until = now + self.rest;
        }
        let has_slack = is_lasting && !is_too_long && now >= self.rests_until;
        let needed = if has_slack { (rate * excess as f64) as u64 } else { 0 };
        // No faster than TCP's own window grows, and only while in use.
        self.bytes =
            self.bytes.saturating_add(arrived).min(self.bytes.max(outstanding.saturating_mul(2))).min(needed);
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
        assert!(late[249] == 0 && (749_000..=750_000).contains(&late[1999]));
        for delay in [USUAL_MICROS, LONGEST_MICROS + 10, u64::MAX] {
            assert_eq!(history(2, |_| delay).into_iter().max(), Some(0));
        }
    }

    #[test]
    fn a_path_that_queues_the_slack_is_tried_ever_more_seldom() {
        let slow = history(200, |bytes| 10_000 + bytes / 10);
        let tries = (1..slow.len()).filter(|&at| slow[at - 1] == 0 && slow[at] > 0);
        assert_eq!(Vec::from_iter(tries.map(|millis| millis / 1000)), [0, 1, 5, 21, 85, 149]);
    }
}
