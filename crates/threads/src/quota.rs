//! Keeps long work from spending all of a container's quota of processor time.
//!
//! Priorities mean nothing to a quota: once it is spent, the kernel stops every thread until the next period, which is
//! as a rule 100 ms long. So the threads for long work rest whenever the whole process is ahead of an even pace that
//! leaves some over. See journal/cpu-quotas.md.

use std::cell::Cell;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use rustix::thread::{nanosleep, sched_getaffinity};
use rustix::time::{ClockId, Timespec, clock_gettime};

use crate::cgroup::Groups;
use crate::cores::local_nodes;
use crate::pools::thread_time;

/// The rest is for bursts of requests.
const SHARE: f64 = 0.8;
/// Long statements hold leases, so queries must give way to them.
const STATEMENTS_SHARE: f64 = 0.85;
/// A thread runs for at least this long between two rests, so its work ends even if requests take all the quota.
const SHORTEST_RUN: Duration = Duration::from_micros(900);
const LONGEST_REST_NANOS: i64 = 20_000_000;

static PACE: LazyLock<Option<Pace>> = LazyLock::new(|| Pace::of_quota(SHARE));
static STATEMENTS_PACE: LazyLock<Option<Pace>> = LazyLock::new(|| Pace::of_quota(STATEMENTS_SHARE));

thread_local! {
    /// Its [`thread_time`] when it last looked. A signal's handler may use it.
    static LOOKED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

struct Pace {
    cores: f64,
    /// The lead at which nothing is owed. It follows the lead down, so that time which went unused is not saved up.
    even: AtomicI64,
}

impl Pace {
    fn new(cores: f64) -> Pace {
        Pace { cores, even: i64::MAX.into() }
    }

    fn of_quota(share: f64) -> Option<Pace> {
        let allowed = sched_getaffinity(None).map_or(f64::MAX, |cores| cores.count().into());
        let quota = Groups::own().cores().filter(|&quota| quota < allowed)?;
        Some(Pace::new(share * quota / local_nodes() as f64))
    }

    fn owed_now(&self) -> i64 {
        let [used, now] = [ClockId::ProcessCPUTime, ClockId::Monotonic]
            .map(clock_gettime)
            .map(|time| time.tv_sec * 1_000_000_000 + time.tv_nsec);
        self.owed(used, now)
    }

    /// How long to rest, if the process has `used` so much processor time by `now`. All are nanoseconds.
    fn owed(&self, used: i64, now: i64) -> i64 {
        let lead = (used as f64 / self.cores) as i64 - now;
        let even = self.even.load(Relaxed).clamp(lead - LONGEST_REST_NANOS, lead);
        // Of two threads' values, either will do.
        self.even.store(even, Relaxed);
        lead - even
    }
}

/// Its first call reads files, so that must come before any signal's handler calls [`keep_pace`].
pub fn applies() -> bool {
    PACE.is_some()
}

/// Sleeps if the process is ahead. It takes no lock, and leaves `errno` alone.
pub fn keep_pace() {
    if let Some(pace) = &*PACE
        && has_run_enough()
        && let tv_nsec @ 1.. = pace.owed_now()
    {
        let _ = nanosleep(&Timespec { tv_sec: 0, tv_nsec });
    }
}

/// The same for a long statement. It leaves its thread free, since a batch of renewals may need that.
pub async fn rest_statement() {
    // One at a time, or the least that each gets would add up to more than the quota.
    static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    if let Some(pace) = &*STATEMENTS_PACE
        && has_run_enough()
    {
        let _turn = TURN.lock().await;
        if let nanos @ 1.. = pace.owed_now() {
            tokio::time::sleep(Duration::from_nanos(nanos as u64)).await;
        }
    }
}

fn has_run_enough() -> bool {
    let ran = thread_time();
    let is_enough = ran - LOOKED.get() >= SHORTEST_RUN;
    if is_enough {
        LOOKED.set(ran);
    }
    is_enough
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: i64 = 1_000_000;

    /// The most milliseconds that a query gets in any 100 after an idle hour, beside requests that take so many.
    fn query_time(cores: f64, requests: i64) -> i64 {
        let (pace, mut used, mut wakes) = (Pace::new(cores), 0, 0);
        assert_eq!(pace.owed(0, -3_600_000 * MS), 0);
        let mut periods = [0; 10];
        for now in (0..1000).map(|now| now * MS) {
            used += requests * MS / 100;
            if now >= wakes {
                used += MS;
                periods[(now / (100 * MS)) as usize] += 1;
                wakes = now + pace.owed(used, now);
            }
        }
        assert!(periods.iter().all(|&ran| ran >= 5), "it starves: {periods:?}");
        periods.into_iter().max().unwrap()
    }

    #[test]
    fn a_query_gets_what_requests_leave_and_never_nothing() {
        assert_eq!(query_time(1.6, 30), 100);
        assert!((39..=42).contains(&query_time(0.4, 0)));
        assert!((29..=33).contains(&query_time(0.8, 50)));
        assert!(query_time(0.4, 50) < 12);
    }
}
