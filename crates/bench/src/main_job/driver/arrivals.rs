//! One Poisson stream of planned times, which all of a generator's threads take from.
//!
//! With a stream each, a thread that was short of a core fell behind alone, and its queue passed for the cluster's
//! slowest updates (journal/the-slowest-updates.md).

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fastrand::Rng;
use tokio::time::Instant;

#[derive(Default)]
pub struct Arrivals {
    /// When it was first asked.
    start: OnceLock<Instant>,
    next_nanos: AtomicU64,
}

impl Arrivals {
    /// The earliest that nobody has taken.
    pub fn next(&self) -> Instant {
        self.at(self.next_nanos.load(Relaxed))
    }

    /// Takes that one, unless it is later than `until`.
    pub fn take(&self, until: Instant, per_second: f64, rng: &mut Rng) -> Option<Instant> {
        let mut gap = || (-(1.0 - rng.f64()).ln() / per_second * 1e9).round() as u64;
        let following = |nanos| (self.at(nanos) <= until).then(|| nanos + gap());
        self.next_nanos.fetch_update(Relaxed, Relaxed, following).ok().map(|nanos| self.at(nanos))
    }

    fn at(&self, nanos: u64) -> Instant {
        *self.start.get_or_init(Instant::now) + Duration::from_nanos(nanos)
    }
}

#[test]
fn threads_together_take_each_arrival_once_at_the_whole_rate() {
    let arrivals = &Arrivals::default();
    let until = arrivals.next() + Duration::from_secs(100);
    let take_all =
        move |mut rng| Vec::from_iter(std::iter::from_fn(|| arrivals.take(until, 1000.0, &mut rng)));
    let mut taken = std::thread::scope(|scope| {
        let threads = [1, 2, 3].map(|seed| scope.spawn(move || take_all(Rng::with_seed(seed))));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    assert!((97_000..103_000).contains(&taken.len()), "{}", taken.len());
    taken.sort_unstable();
    taken.dedup();
    assert!(taken.len() > 96_000 && taken.iter().all(|&at| at <= until) && arrivals.next() > until);
}
