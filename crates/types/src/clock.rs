//! One hybrid logical clock per node yields timestamps and fencing tokens.
//!
//! A value is microseconds since 2026 above the issuing node's number, so no two nodes issue the same
//! one. The clock follows wall time, but never runs backwards or behind a value it has observed.

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::NodeId;

/// 2026-01-01 in Unix time. Values stay below 2^63 for 71 years from then.
const ORIGIN: Duration = Duration::from_secs(1_767_225_600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

/// Names one lease. Each key's tokens strictly increase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token(pub u64);

impl Timestamp {
    pub const MIN: Timestamp = Timestamp(0);
    pub const MAX: Timestamp = Timestamp(i64::MAX as u64);

    pub fn issuer(self) -> NodeId {
        NodeId(self.0 as u16 & NodeId::MAX.0)
    }

    pub fn plus(self, time: Duration) -> Timestamp {
        Timestamp(self.0 + ((time.as_micros() as u64) << NodeId::BITS))
    }

    pub fn minus(self, time: Duration) -> Timestamp {
        Timestamp(self.0.saturating_sub((time.as_micros() as u64) << NodeId::BITS))
    }

    /// The wall time it stands for, since the Unix epoch.
    pub fn unix_time(self) -> Duration {
        ORIGIN + Duration::from_micros(self.0 >> NodeId::BITS)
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
    /// Wall time is read once; from then on the monotonic clock carries it, so it cannot jump.
    started: Instant,
    started_micros: u64,
    last_micros: AtomicU64,
}

impl Clock {
    pub fn new(node: NodeId, unix_time: Duration) -> Clock {
        let started_micros = unix_time.saturating_sub(ORIGIN).as_micros() as u64;
        Clock { node, started: Instant::now(), started_micros, last_micros: AtomicU64::new(0) }
    }

    /// A value above every one that this clock has issued or observed.
    pub fn now(&self) -> Timestamp {
        let wall = self.started_micros + self.started.elapsed().as_micros() as u64;
        self.last_micros.fetch_max(wall, Relaxed);
        let micros = self.last_micros.fetch_add(1, Relaxed) + 1;
        Timestamp(micros << NodeId::BITS | u64::from(self.node.0))
    }

    pub fn token(&self) -> Token {
        Token(self.now().0)
    }

    /// Makes every later reading higher than `seen`.
    pub fn observe(&self, seen: Timestamp) {
        self.last_micros.fetch_max(seen.0 >> NodeId::BITS, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readings_rise_above_what_was_observed_and_name_their_issuer() {
        let (slow, fast) = (Clock::new(NodeId(1), ORIGIN), Clock::new(NodeId::MAX, ORIGIN * 2));
        let seen = fast.now();
        assert!(slow.now() < seen);
        slow.observe(seen);
        let (first, second) = (slow.now(), slow.now());
        assert!(seen < first && first < second);
        assert_eq!((first.issuer(), seen.issuer()), (NodeId(1), NodeId::MAX));
    }
}
