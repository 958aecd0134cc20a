//! What a node's statements have cost, for `pg_stat_statements` and `/metrics` (journal/diagnosis.md).
//!
//! A plan keeps the tally of its shape, in which each thread has counters of its own. So running it takes no lock or
//! search, and writes nothing that another core has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use lg_catalog::Oid;
use lg_types::{HashMap, Latencies, SqlState};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thread_local::ThreadLocal;

use crate::activity::SHOWN_BYTES;

/// When a node has this many, it forgets the quarter that have taken the least time.
const MAX_SHAPES: usize = 2000;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    pub role: Oid,
    pub database: Oid,
    pub id: i64,
}

/// Times are in microseconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Totals {
    pub calls: u64,
    pub rows: u64,
    pub time: u64,
    pub shortest: u64,
    pub longest: u64,
    pub squares: f64,
}

impl Totals {
    pub const NONE: Totals =
        Totals { calls: 0, rows: 0, time: 0, shortest: u64::MAX, longest: 0, squares: 0.0 };

    pub fn of_call(time: u64, rows: u64) -> Totals {
        Totals { calls: 1, rows, time, shortest: time, longest: time, squares: (time as f64).powi(2) }
    }

    /// For further rows of a call that has been counted.
    pub fn of_more(time: u64, rows: u64) -> Totals {
        Totals { calls: 0, shortest: u64::MAX, ..Totals::of_call(time, rows) }
    }

    pub fn plus(self, other: Totals) -> Totals {
        Totals {
            calls: self.calls + other.calls,
            rows: self.rows + other.rows,
            time: self.time + other.time,
            shortest: self.shortest.min(other.shortest),
            longest: self.longest.max(other.longest),
            squares: self.squares + other.squares,
        }
    }
}

/// One thread's [`Totals`], and the era that they belong to.
#[derive(Default)]
#[repr(align(64))]
struct Counters {
    era: AtomicU64,
    calls: AtomicU64,
    rows: AtomicU64,
    time: AtomicU64,
    shortest: AtomicU64,
    longest: AtomicU64,
    squares: AtomicU64,
}

impl Counters {
    #[inline]
    fn get(&self, era: u64) -> Totals {
        if self.era.load(Acquire) != era {
            return Totals::NONE;
        }
        Totals {
            calls: self.calls.load(Relaxed),
            rows: self.rows.load(Relaxed),
            time: self.time.load(Relaxed),
            shortest: self.shortest.load(Relaxed),
            longest: self.longest.load(Relaxed),
            squares: f64::from_bits(self.squares.load(Relaxed)),
        }
    }

    #[inline]
    fn set(&self, era: u64, totals: Totals) {
        self.calls.store(totals.calls, Relaxed);
        self.rows.store(totals.rows, Relaxed);
        self.time.store(totals.time, Relaxed);
        self.shortest.store(totals.shortest, Relaxed);
        self.longest.store(totals.longest, Relaxed);
        self.squares.store(totals.squares.to_bits(), Relaxed);
        self.era.store(era, Release);
    }
}

pub struct Tally {
    pub shape: Shape,
    pub text: Arc<str>,
    /// Plans keep it after the node has forgotten it.
    is_listed: AtomicBool,
    /// Rises when it is forgotten, since only a thread itself may clear its counters.
    era: AtomicU64,
    threads: ThreadLocal<Box<Counters>>,
}

impl Tally {
    pub fn totals(&self) -> Totals {
        let era = self.era.load(Relaxed);
        self.threads.iter().map(|counters| counters.get(era)).fold(Totals::NONE, Totals::plus)
    }

    #[inline]
    fn add(&self, more: Totals) {
        let (counters, era) = (self.threads.get_or_default(), self.era.load(Relaxed));
        counters.set(era, counters.get(era).plus(more));
    }

    fn forget(&self) {
        self.is_listed.store(false, Relaxed);
        self.era.fetch_add(1, Relaxed);
    }
}

#[derive(Default)]
#[repr(align(64))]
struct OwnLatencies(Latencies);

#[derive(Default)]
pub struct Usage {
    latencies: ThreadLocal<OwnLatencies>,
    tallies: Mutex<HashMap<Shape, Arc<Tally>>>,
    errors: Mutex<BTreeMap<String, u64>>,
}

impl Usage {
    pub(crate) fn tally_of(&self, role: Oid, database: Oid, statement: &str) -> Arc<Tally> {
        let shape = Shape { role, database, id: lg_syntax::shape_id(statement) as i64 };
        self.list(shape, || {
            let (text, threads) = (lg_syntax::shape(statement, SHOWN_BYTES).into(), ThreadLocal::new());
            Arc::new(Tally { shape, text, is_listed: false.into(), era: 1.into(), threads })
        })
    }

    fn list(&self, shape: Shape, new: impl FnOnce() -> Arc<Tally>) -> Arc<Tally> {
        if let Some(known) = self.tallies.lock().get(&shape) {
            return known.clone();
        }
        let (new, mut all) = (new(), self.tallies.lock());
        if all.len() >= MAX_SHAPES {
            let mut by_time = Vec::from_iter(all.values().map(|tally| (tally.totals().time, tally.shape)));
            let (cheapest, ..) = by_time.select_nth_unstable_by_key(MAX_SHAPES / 4, |(time, _)| *time);
            cheapest.iter().filter_map(|(_, shape)| all.remove(shape)).for_each(|tally| tally.forget());
        }
        let listed = all.entry(shape).or_insert(new);
        listed.is_listed.store(true, Relaxed);
        listed.clone()
    }

    #[inline]
    pub(crate) fn record(&self, tally: &Arc<Tally>, cost: Totals) {
        self.latencies.get_or_default().0.record_alone(cost.time);
        if tally.is_listed.load(Relaxed) { tally.add(cost) } else { self.record_forgotten(tally, cost) }
    }

    #[cold]
    fn record_forgotten(&self, tally: &Arc<Tally>, cost: Totals) {
        self.list(tally.shape, || tally.clone()).add(cost);
    }

    pub(crate) fn tallies(&self) -> Vec<Arc<Tally>> {
        self.tallies.lock().values().cloned().collect()
    }

    pub(crate) fn forget(&self, is_meant: impl Fn(&Shape) -> bool) {
        self.tallies.lock().extract_if(|shape, _| is_meant(shape)).for_each(|(_, tally)| tally.forget());
    }

    pub(crate) fn record_error(&self, state: SqlState) {
        *self.errors.lock().entry(state.class().into()).or_default() += 1;
    }

    /// Each thread's.
    pub fn latencies(&self) -> impl Iterator<Item = &Latencies> {
        self.latencies.iter().map(|own| &own.0)
    }

    /// By the first two characters of their SQLSTATE.
    pub fn errors(&self) -> BTreeMap<String, u64> {
        self.errors.lock().clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_lose_no_call() {
        let usage = Usage::default();
        let tally = usage.tally_of(1, 1, "SELECT 1");
        let run = |time| (0..10_000).for_each(|_| usage.record(&tally, Totals::of_call(time, 2)));
        std::thread::scope(|scope| (1..=4).for_each(|time| _ = scope.spawn(move || run(time))));
        let Totals { calls, rows, time, shortest, longest, .. } = tally.totals();
        assert_eq!([calls, rows, time, shortest, longest], [40_000, 80_000, 100_000, 1, 4]);
    }

    #[test]
    fn a_flood_of_shapes_spares_the_costly_and_a_forgotten_plan_counts_again() {
        let usage = Usage::default();
        let [costly, cheap] = ["SELECT costly", "SELECT cheap"].map(|text| usage.tally_of(1, 1, text));
        usage.record(&costly, Totals::of_call(100, 0));
        usage.record(&cheap, Totals::of_call(1, 0));
        for number in 0..3 * MAX_SHAPES {
            usage.record(&usage.tally_of(1, 1, &format!("SELECT c{number}")), Totals::of_call(10, 0));
        }
        assert!(usage.tallies().len() <= MAX_SHAPES);
        usage.record(&cheap, Totals::of_call(7, 0));
        let time = |text| usage.tally_of(1, 1, text).totals().time;
        assert_eq!(["SELECT costly", "SELECT cheap"].map(time), [100, 7]);
    }
}
