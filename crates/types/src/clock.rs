//! One hybrid logical clock per node yields timestamps and fencing tokens.
//!
//! A value is a count of microseconds above the issuing node's number, so no two nodes issue the same one.
//! The clock never runs backwards or behind a value it has observed, so one reading that is too high would
//! spread for good. That is why it ignores the date, and follows a *pace* that the control plane agrees on.
//!
//! A start or a takeover makes all clocks leap ahead of the pace. To wait there, they would have to count their
//! readings, and a busy node's would run ahead. So they go on at half speed, and meet the pace at a *horizon*.

use std::fmt;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Error, NodeId, Result, invariant};

pub const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
/// 2026-01-01 in Unix time.
const ORIGIN: Duration = Duration::from_secs(1_767_225_600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

/// Names one lease. Each key's tokens strictly increase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token(pub u64);

impl Timestamp {
    pub const MIN: Timestamp = Timestamp(0);
    pub const MAX: Timestamp = Timestamp(u64::MAX);
    /// The highest that SQL can show as a positive `bigint`, 71 years after [`Timestamp::MIN`].
    pub const LAST_TOKEN: Timestamp = Timestamp(i64::MAX as u64);

    /// Where a new cluster's time starts, so that its tokens pass those of earlier clusters. A date that
    /// would use up over half of all tokens is not believed.
    pub fn of_date(unix_time: Duration) -> Timestamp {
        let age = unix_time.checked_sub(ORIGIN).filter(|age| *age < 35 * YEAR);
        Timestamp::MIN.plus(age.unwrap_or_default())
    }

    /// Whether less than ten years' worth of tokens lie above it.
    pub fn is_near_the_end(self) -> bool {
        self.plus(10 * YEAR) > Timestamp::LAST_TOKEN
    }

    pub fn issuer(self) -> NodeId {
        NodeId(self.0 as u16 & NodeId::MAX.0)
    }

    pub fn plus(self, time: Duration) -> Timestamp {
        Timestamp(self.0.saturating_add((micros(time) as u64).saturating_mul(1 << NodeId::BITS)))
    }

    pub fn minus(self, time: Duration) -> Timestamp {
        Timestamp(self.0.saturating_sub(Timestamp::MIN.plus(time).0))
    }

    /// Zero if `earlier` is later.
    pub fn since(self, earlier: Timestamp) -> Duration {
        Duration::from_micros(self.micros().saturating_sub(earlier.micros()))
    }

    fn micros(self) -> u64 {
        self.0 >> NodeId::BITS
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Debug)]
pub struct Clock {
    node: NodeId,
    started: Instant,
    /// The pace, less the time since `started`. Like `limit` and `last`, it counts microseconds.
    offset: AtomicI64,
    /// Where the pace stops. Zero until the clock has one.
    limit: AtomicI64,
    horizon: AtomicU64,
    /// A reading from when this node last heard that the catalog had changed.
    catalog_changed: AtomicU64,
    last: Apart,
}

/// Every busy thread writes this, so nothing that they only read shares its cache line.
#[derive(Debug, Default)]
#[repr(align(64))]
struct Apart(AtomicU64);

impl Clock {
    pub fn new(node: NodeId) -> Clock {
        let (offset, limit, horizon, catalog_changed, last) = Default::default();
        Clock { node, started: Instant::now(), offset, limit, horizon, catalog_changed, last }
    }

    /// A value above every one that this clock has issued or observed.
    pub fn now(&self) -> Timestamp {
        let least = self.reading_at(self.pace().unwrap_or_default()).micros();
        let next = |last: u64| last.max(least) + 1;
        let micros = next(self.last.0.update(Relaxed, Relaxed, next));
        invariant!(micros <= Timestamp::MAX.micros(), "the clock has run out of values");
        Timestamp(micros << NodeId::BITS | u64::from(self.node.0))
    }

    /// Whoever observes this has observed all that this clock has. It is not a reading of its own, and far cheaper.
    pub fn latest(&self) -> Timestamp {
        Timestamp(self.last.0.load(Relaxed) << NodeId::BITS | u64::from(NodeId::MAX.0))
    }

    pub fn token(&self) -> Token {
        Token(self.now().0)
    }

    /// Makes every later reading higher than `seen`.
    pub fn observe(&self, seen: Timestamp) {
        // Most values are old, and a write would take the cache line from the node's other threads.
        if self.last.0.load(Relaxed) < seen.micros() {
            self.last.0.fetch_max(seen.micros(), Relaxed);
        }
    }

    /// [`Clock::observe`] for a value that a request brings, which must not be what exhausts the clock.
    pub fn hear(&self, seen: Timestamp) -> Result<()> {
        if seen > Timestamp::MAX.minus(YEAR) {
            return Err(Error::internal("a request carries a time that no clock can have given"));
        }
        self.observe(seen);
        Ok(())
    }

    /// The cluster's time, by this node's reckoning. Readings are never below it.
    pub fn pace(&self) -> Option<Timestamp> {
        let limit = self.limit.load(Relaxed);
        let pace = self.offset.load(Relaxed).saturating_add(micros(self.started.elapsed()));
        (limit > 0).then(|| Timestamp((pace.clamp(0, limit) as u64) << NodeId::BITS))
    }

    /// What the clock reads, at the least, when the cluster's time is `pace`.
    fn reading_at(&self, pace: Timestamp) -> Timestamp {
        pace.max(Timestamp(pace.0.midpoint(self.horizon().0)))
    }

    /// What every clock will read after `time`, at the least. `None` without a pace.
    pub fn reading_in(&self, time: Duration) -> Option<Timestamp> {
        Some(self.reading_at(self.pace()?.plus(time)))
    }

    pub fn note_catalog_change(&self) {
        self.catalog_changed.fetch_max(self.now().0, Relaxed);
    }

    pub fn predates_catalog(&self, time: Timestamp) -> bool {
        time.0 < self.catalog_changed.load(Relaxed)
    }

    /// The pace at which the leaps so far are worked off.
    pub fn horizon(&self) -> Timestamp {
        Timestamp(self.horizon.load(Relaxed))
    }

    pub fn raise_horizon(&self, horizon: Timestamp) {
        self.horizon.fetch_max(horizon.0, Relaxed);
    }

    /// The monotonic clock carries `pace` on, but by no more than `leash`, since it may be wrong too.
    pub fn set_pace(&self, pace: Timestamp, leash: Duration) {
        self.offset.store(pace.micros() as i64 - micros(self.started.elapsed()), Relaxed);
        self.limit.store(pace.plus(leash).micros() as i64, Relaxed);
    }
}

/// The machine's date, which may be anything and may jump. A simulator can make it so.
pub struct WallClock(Option<Mutex<(Instant, Duration)>>);

impl WallClock {
    pub(crate) const REAL: WallClock = WallClock(None);

    pub(crate) fn simulated(unix_time: Duration) -> WallClock {
        WallClock(Some(Mutex::new((Instant::now(), unix_time))))
    }

    /// Since the Unix epoch.
    pub fn now(&self) -> Duration {
        match self.0.as_ref().map(|simulated| *simulated.lock()) {
            Some((set_at, unix_time)) => unix_time + set_at.elapsed(),
            None => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        }
    }

    pub fn set_simulated(&self, unix_time: Duration) {
        *self.0.as_ref().expect("the clock is simulated").lock() = (Instant::now(), unix_time);
    }
}

fn micros(time: Duration) -> i64 {
    time.as_micros().try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn readings_rise_above_what_was_observed_and_name_their_issuer() {
        let (slow, fast) = (Clock::new(NodeId(1)), Clock::new(NodeId::MAX));
        fast.set_pace(Timestamp::MIN.plus(YEAR), SECOND);
        let seen = fast.now();
        assert!(slow.now() < seen);
        slow.observe(seen);
        let (first, second) = (slow.now(), slow.now());
        assert!(seen < first && first < second);
        assert_eq!((first.issuer(), seen.issuer()), (NodeId(1), NodeId::MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn the_pace_stops_at_its_leash_and_readings_outlast_its_correction() {
        let (clock, start) = (Clock::new(NodeId(1)), Timestamp::MIN.plus(YEAR));
        clock.set_pace(start, 2 * SECOND);
        tokio::time::advance(SECOND).await;
        assert_eq!(clock.pace(), Some(start.plus(SECOND)));
        tokio::time::advance(YEAR).await;
        assert_eq!(clock.pace(), Some(start.plus(2 * SECOND)));
        let before = clock.now();
        clock.set_pace(start, SECOND);
        assert!(clock.now() > before);
    }

    #[test]
    fn a_date_that_would_leave_too_few_tokens_is_not_believed() {
        assert_eq!(Timestamp::of_date(ORIGIN + YEAR), Timestamp::MIN.plus(YEAR));
        assert_eq!([Duration::ZERO, ORIGIN + 36 * YEAR].map(Timestamp::of_date), [Timestamp::MIN; 2]);
    }
}
