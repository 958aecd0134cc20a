//! How busy a tablet is, and where a split would share that out.
//!
//! A cut is chosen from one window's requests and must also divide the next window's. One hot key fails that
//! test, and so do rising keys, which would only pile onto the new last tablet.

use std::time::Duration;

use lg_types::{Key, KeyRange};
use tokio::time::Instant;

/// A window ends at the first tick after this.
const LEAST_WINDOW: Duration = Duration::from_millis(100);
/// Or after this, if it has all its samples.
const LEAST_FULL_WINDOW: Duration = Duration::from_millis(50);
/// Enough to cut 32 pieces that differ by about a fifth.
const SAMPLES: usize = 2048;
const LEAST_SAMPLES: usize = 96;
/// No row has a longer key, but a request may name one, and a cut enters every node's map.
const MAX_SAMPLE_BYTES: usize = 4096;

pub struct Load {
    pub per_second: f32,
    /// In each of the last two windows.
    rates: [f32; 2],
    /// A key that divided the last two windows' requests.
    cut: Option<Key>,
    candidate: Option<Key>,
    /// How many of the window's requests that would have parted.
    parted: usize,
    /// The last window's samples, sorted.
    last_samples: Vec<Key>,
    /// Those of the window before.
    earlier_samples: Vec<Key>,
    requests: usize,
    /// The window's latest keys.
    samples: Vec<Key>,
    since: Instant,
}

impl Load {
    pub fn new(per_second: f32) -> Load {
        Load {
            per_second,
            rates: [0.0; 2],
            last_samples: Vec::new(),
            earlier_samples: Vec::new(),
            cut: None,
            candidate: None,
            parted: 0,
            requests: 0,
            samples: Vec::new(),
            since: Instant::now(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.requests == 0 && self.per_second == 0.0
    }

    /// When its window can end, if that has all the samples that it needs. A sudden load queues up until it is cut.
    pub fn early_end(&self) -> Option<Instant> {
        (self.requests >= SAMPLES).then(|| self.since + LEAST_FULL_WINDOW)
    }

    pub fn count(&mut self, key: &Key, now: Instant) {
        if self.is_idle() {
            self.since = now;
        }
        if key.len() <= MAX_SAMPLE_BYTES {
            match self.samples.get_mut(self.requests % SAMPLES) {
                Some(oldest) => oldest.clone_from(key),
                None => self.samples.push(key.clone()),
            }
        }
        self.requests += 1;
    }

    /// A queue's worker asks for these in turn. With a cut among them, each job would take a round trip of every worker.
    pub fn keep_together<'a>(&mut self, mut keys: impl Iterator<Item = &'a Key>) {
        if let Some((cut, first)) = self.candidate.as_ref().zip(keys.next()) {
            self.parted += usize::from(keys.any(|key| (key < cut) != (first < cut)));
        }
    }

    pub fn tick(&mut self, now: Instant) {
        let elapsed = now - self.since;
        if now < self.early_end().unwrap_or(self.since + LEAST_WINDOW) {
            return;
        }
        if 8 * std::mem::take(&mut self.parted) > self.requests {
            self.candidate = None;
        }
        let rate = std::mem::take(&mut self.requests) as f32 / elapsed.as_secs_f32();
        // Smoothed over about a second, so that control does not chase noise; but starts and stops are sharp.
        let is_sharp = self.per_second == 0.0 || self.per_second + rate < 1.0;
        self.per_second = if is_sharp { rate } else { 0.75 * self.per_second + 0.25 * rate };
        self.rates = [self.rates[1], rate];
        self.since = now;
        let mut samples = std::mem::take(&mut self.samples);
        samples.sort_unstable();
        let smaller_side = |cut: &Key| {
            let below = samples.partition_point(|key| key < cut);
            below.min(samples.len() - below)
        };
        let enough = samples.len() >= LEAST_SAMPLES;
        self.cut = self.candidate.take().filter(|cut| enough && 4 * smaller_side(cut) >= samples.len());
        // The best cut is at the median's key, or at the next one.
        let median = samples.get(samples.len() / 2);
        let next = samples.get(samples.partition_point(|key| Some(key) <= median));
        self.candidate = median.into_iter().chain(next).max_by_key(|cut| smaller_side(cut)).cloned();
        self.earlier_samples = std::mem::replace(&mut self.last_samples, samples);
    }

    /// Requests a second that were no passing burst.
    pub fn sustained(&self) -> f32 {
        self.rates.into_iter().fold(f32::MAX, f32::min)
    }

    /// In the last window.
    pub fn latest(&self) -> f32 {
        self.rates[1]
    }

    pub fn per_second_in(&self, range: &KeyRange) -> f32 {
        let inside = self.last_samples.iter().filter(|key| range.contains(key)).count();
        self.per_second.max(self.sustained()) * inside as f32 / self.last_samples.len().max(1) as f32
    }

    /// Keys that would share the requests among this many tablets, if any would. Some may repeat.
    pub fn cuts(&self, pieces: usize) -> Option<Vec<Key>> {
        let cut = self.cut.clone()?;
        let quantile = |nth: usize| self.last_samples[self.last_samples.len() * nth / pieces].clone();
        // Keys that rise in two places pass the test of `cut`. A piece that only one window used would soon be idle.
        let (earlier, mut before) = (&self.earlier_samples, 0);
        let lasts = |cut: &Key| {
            let below = earlier.partition_point(|key| key < cut);
            let lasts = 4 * pieces * (below - before).min(earlier.len() - below) >= earlier.len();
            before = if lasts { below } else { before };
            lasts
        };
        let lasting: Vec<_> = (1..pieces).map(quantile).filter(lasts).collect();
        Some(if lasting.len() > 1 { lasting } else { vec![cut] })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_of(mut key: impl FnMut(u32) -> u32) -> Load {
        let mut load = Load::new(0.0);
        let start = load.since;
        for n in 1..=3000 {
            load.count(&key(n).to_be_bytes()[..].into(), start);
            if n % 1000 == 0 {
                load.tick(start + LEAST_WINDOW * (n / 1000));
            }
        }
        load
    }

    fn cut_for(key: impl FnMut(u32) -> u32) -> Option<u32> {
        load_of(key).cuts(2).map(|cuts| u32::from_be_bytes(cuts[0][..].try_into().unwrap()))
    }

    #[test]
    fn a_key_that_no_row_could_have_is_never_a_cut() {
        let mut load = Load::new(0.0);
        let (start, keys) = (load.since, [&b"a"[..], b"a", &[b'm'; 5000], b"z", b"z"].map(Key::from));
        for window in 1..=3 {
            keys.iter().cycle().take(1500).for_each(|key| load.count(key, start));
            load.tick(start + LEAST_WINDOW * window);
        }
        let cuts = load.cuts(8).unwrap();
        assert!(cuts.iter().all(|cut| cut.len() == 1));
    }

    #[test]
    fn a_cut_may_lie_between_queues_but_not_among_the_next_jobs_of_one() {
        for (jobs, is_cut) in [([[b"a", b"b"], [b"y", b"z"]], true), ([[b"a", b"z"], [b"y", b"b"]], false)] {
            let (mut load, claims) = (Load::new(0.0), jobs.map(|keys| keys.map(|key| Key::from(&key[..]))));
            for _ in 0..3 {
                for keys in claims.iter().cycle().take(1000) {
                    load.count(&keys[0], load.since);
                    load.keep_together(keys.iter());
                }
                load.tick(load.since + LEAST_WINDOW);
            }
            assert_eq!(load.cuts(2).is_some(), is_cut);
        }
    }

    #[test]
    fn only_full_windows_end_early() {
        for (requests, is_cut) in [(SAMPLES, true), (SAMPLES - 1, false)] {
            let mut load = Load::new(0.0);
            let start = load.since;
            for window in 1..=2 {
                (0..requests).for_each(|n| load.count(&n.to_be_bytes()[..].into(), start));
                load.tick(start + LEAST_FULL_WINDOW * window);
            }
            assert_eq!(load.cuts(2).is_some(), is_cut);
        }
    }

    #[test]
    fn only_a_cut_that_would_share_the_load_is_offered() {
        let mut rng = fastrand::Rng::with_seed(1);
        assert!(cut_for(|_| rng.u32(9900..10_000)).is_some_and(|cut| (9925..9975).contains(&cut)));
        assert_eq!(cut_for(|_| if rng.u8(..10) == 0 { rng.u32(..10_000) } else { 5000 }), None);
        assert_eq!(cut_for(|n| n), None);
        assert_eq!(load_of(|_| rng.u32(..10_000)).cuts(8).unwrap().len(), 7);
        assert_eq!(load_of(|n| n + n % 2 * 10_000).cuts(8).unwrap().len(), 1);
    }
}
