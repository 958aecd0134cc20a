//! What a node counts for `/metrics` and the console. Counting is one relaxed atomic add.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::NodeId;

#[derive(Default)]
pub struct Meters {
    /// Transactions and single statements whose writes this node's gateway saw saved.
    pub commits: Counter,
    /// Requests to owners whose answers this node's gateway has waited for.
    pub owner_requests: Counter,
    /// Calls that renew explicit leases, as this node's gateway timed them.
    pub renewals: Latencies,
    /// Leases that ran out, at tablets that this node owns.
    pub leases_expired: Counter,
    /// Epochs that this node has opened: takeovers, moves and changes of group.
    pub tablets_opened: Counter,
    /// Lookups that this node's tablets sent to segments.
    pub cold_lookups: Counter,
    /// Reads that this node rebuilt from four other shards.
    pub reads_rebuilt: Counter,
    /// Of new segments, parity included, by this node's flushes and compactions.
    pub segment_bytes_written: Counter,
    /// Of shards that this node's store has rebuilt for itself.
    pub segment_bytes_repaired: Counter,
    /// Of shards that it has sent to other stores.
    pub segment_bytes_moved: Counter,
    /// Files that this node's store found damaged.
    pub shards_damaged: Counter,
    /// Times that a scrub found the store's journal or control's damaged.
    pub journals_damaged: Counter,
    /// Times that such a journal was then written again from memory.
    pub journals_repaired: Counter,
    /// Durable writes of the store's journal, which every commit waits for.
    pub journal_writes: Latencies,
    /// What the compactions that run or wait for a turn have to rewrite, parity included.
    pub bytes_to_compact: Gauge,
    /// Queries of other gateways that have workers here.
    pub guest_queries: Gauge,
    scrub: Mutex<Option<Scrub>>,
}

struct Scrub {
    checked_since: Instant,
    next_file: Option<String>,
    period: Duration,
}

/// The file that has waited longest for its store's scrub.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unchecked {
    pub node: NodeId,
    pub file: String,
    /// Since the last whole pass began. Every file has been checked or written in that time.
    pub seconds: u64,
    pub period_seconds: u64,
}

impl Unchecked {
    pub fn is_overdue(&self) -> bool {
        self.seconds >= self.period_seconds
    }
}

impl Meters {
    pub fn set_scrub(&self, checked_since: Instant, next_file: Option<String>, period: Duration) {
        *self.scrub.lock() = Some(Scrub { checked_since, next_file, period });
    }

    pub fn oldest_unchecked(&self, node: NodeId) -> Option<Unchecked> {
        let scrub = self.scrub.lock();
        let Scrub { checked_since, next_file, period } = scrub.as_ref()?;
        let (seconds, period_seconds) = (checked_since.elapsed().as_secs(), period.as_secs());
        Some(Unchecked { node, file: next_file.clone()?, seconds, period_seconds })
    }
}

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: u64) {
        self.0.fetch_add(count, Relaxed);
    }

    /// Cheaper, for a counter that no other thread adds to.
    #[inline]
    fn add_alone(&self, count: u64) {
        self.0.store(self.get() + count, Relaxed);
    }

    #[inline]
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub struct Gauge(AtomicU64);

/// Lowers its gauge again when dropped.
pub struct Raised<'a>(&'a Gauge, u64);

impl Gauge {
    pub fn raise(&self, by: u64) -> Raised<'_> {
        self.0.fetch_add(by, Relaxed);
        Raised(self, by)
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Drop for Raised<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(self.1, Relaxed);
    }
}

#[derive(Default)]
pub struct Latencies {
    /// One for each of [`Latencies::BOUNDS_MS`], and one for the rest.
    pub buckets: [Counter; Latencies::BOUNDS_MS.len() + 1],
    pub total_micros: Counter,
}

impl Latencies {
    /// 200 ms, the promised bound on renewals, is one of them.
    pub const BOUNDS_MS: [f64; 14] =
        [0.2, 0.5, 1.0, 2.0, 3.0, 5.0, 10.0, 20.0, 50.0, 100.0, 200.0, 500.0, 1000.0, 3000.0];

    pub fn record(&self, took: Duration) {
        let micros = took.as_micros() as u64;
        self.bucket(micros).add(1);
        self.total_micros.add(micros);
    }

    /// Cheaper, if no other thread records here.
    #[inline]
    pub fn record_alone(&self, micros: u64) {
        self.bucket(micros).add_alone(1);
        self.total_micros.add_alone(micros);
    }

    #[inline]
    fn bucket(&self, micros: u64) -> &Counter {
        let millis = micros as f64 / 1000.0;
        &self.buckets[Self::BOUNDS_MS.partition_point(|bound| *bound < millis)]
    }
}
