//! Keeps the map's ceiling ahead of the clocks.

use std::time::Duration;

use super::Term;

/// Whoever noted a leap has died if it has not made it by then. Nothing ages until it is made.
const LEAP_WITHIN: Duration = Duration::from_secs(30);

impl Term {
    pub(super) fn keep_timeline(&mut self) {
        let now = self.leader.host.clock.now();
        self.planner.change_timeline(|timeline| timeline.keep_ceiling_above(now));
        if let Some(leap) = self.leader.feed.map().timeline.last_leap()
            && (leap.start.plus(LEAP_WITHIN)..leap.end).contains(&now)
        {
            self.leader.feed.spread_leap(self.leader.reign(), leap.end);
        }
    }
}
