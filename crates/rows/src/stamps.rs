//! When the keys in a tablet's segments were last written. Segments keep no times, and checks for conflicts need them.
//!
//! A few hundred stretches of keys are told apart. Beyond that some take a neighbour's later time, which can
//! only make a conflict seem to be where there is none.

use lg_types::{Key, KeyRange, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Manifest, Rows};

/// They are logged with every checkpoint.
const MAX_BYTES: usize = 16 << 10;

/// In key order. No key from one up to the next was written after its time, and none before the first at all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stamps(pub(crate) Vec<(Key, Timestamp)>);

impl Stamps {
    /// The ranges come in order, and do not overlap.
    pub(crate) fn of(writes: impl IntoIterator<Item = (KeyRange, Timestamp)>) -> Stamps {
        let mut stamps = Stamps::default();
        for (KeyRange { start, end }, at) in writes {
            stamps.push(start, at);
            end.into_iter().for_each(|end| stamps.push(end, Timestamp::MIN));
        }
        stamps
    }

    fn push(&mut self, from: Key, at: Timestamp) {
        self.0.pop_if(|(last, _)| *last == from);
        if self.time_before(self.0.len()) != at {
            self.0.push((from, at));
        }
    }

    fn time_before(&self, nth: usize) -> Timestamp {
        self.0[..nth].last().map_or(Timestamp::MIN, |(_, at)| *at)
    }

    fn position_after(&self, key: &Key) -> usize {
        self.0.partition_point(|(from, _)| from <= key)
    }

    pub(crate) fn at(&self, key: &Key) -> Timestamp {
        self.time_before(self.position_after(key))
    }

    /// Those that begin after the start of `range`, and before its end.
    fn inside(&self, range: &KeyRange) -> impl Iterator<Item = &(Key, Timestamp)> {
        self.0[self.position_after(&range.start)..].iter().take_while(|(from, _)| range.ends_after(from))
    }

    pub(crate) fn newest_in(&self, range: &KeyRange) -> Timestamp {
        self.inside(range).map(|(_, at)| *at).fold(self.at(&range.start), Ord::max)
    }

    pub(crate) fn clip(&self, range: &KeyRange) -> Stamps {
        let mut part = Stamps::default();
        part.push(range.start.clone(), self.at(&range.start));
        part.0.extend(self.inside(range).cloned());
        range.end.iter().for_each(|end| part.push(end.clone(), Timestamp::MIN));
        part
    }

    /// The later of the two for each key.
    pub(crate) fn with(&self, other: &Stamps) -> Stamps {
        let mut edges =
            Vec::from_iter(self.0.iter().map(|own| (own, 0)).chain(other.0.iter().map(|own| (own, 1))));
        edges.sort_by(|a, b| a.0.0.cmp(&b.0.0));
        let (mut both, mut times) = (Stamps::default(), [Timestamp::MIN; 2]);
        for ((from, at), side) in edges {
            times[side] = *at;
            both.push(from.clone(), times[0].max(times[1]));
        }
        both.blurred()
    }

    /// Raises the stretches that lose least by it, until it is small enough.
    pub(crate) fn blurred(mut self) -> Stamps {
        let newest = self.newest_in(&KeyRange::default());
        loop {
            let bytes: usize = self.0.iter().map(|(from, at)| from.len() + size_of_val(at)).sum();
            if bytes <= MAX_BYTES {
                self.0.shrink_to_fit();
                return self;
            }
            let rises = Vec::from_iter((0..self.0.len()).map(|nth| self.least_rise(nth, newest)));
            let mut costs = Vec::from_iter(rises.iter().flatten().map(|(_, cost)| *cost));
            if costs.is_empty() {
                return Stamps::of([(KeyRange::default(), newest)]);
            }
            let excess = (costs.len() * (bytes - MAX_BYTES) / bytes).min(costs.len() / 2);
            let most = *costs.select_nth_unstable_by(excess, f64::total_cmp).1;
            // No two neighbours rise together, so each that does joins another.
            let mut has_risen = false;
            for ((from, at), rise) in std::mem::take(&mut self.0).into_iter().zip(rises) {
                let rise = rise.filter(|(_, cost)| *cost <= most && !has_risen);
                has_risen = rise.is_some();
                self.push(from, rise.map_or(at, |(to, _)| to));
            }
        }
    }

    /// The time at which a stretch would join a neighbour, and a guess at how many checks would then fail needlessly.
    fn least_rise(&self, nth: usize, newest: Timestamp) -> Option<(Timestamp, f64)> {
        let ((from, at), next) = (&self.0[nth], self.0.get(nth + 1));
        let neighbours = next.map(|(_, at)| *at).into_iter().chain([self.time_before(nth)]);
        let to = neighbours.filter(|other| other > at).min()?;
        // Most snapshots are young.
        let earlier_snapshots = |at| 1.0 / (1.0 + newest.since(at).as_secs_f64());
        let width = next.map_or(f64::from(u16::MAX), |(end, _)| bits_between(from, end));
        Some((to, width * (earlier_snapshots(to) - earlier_snapshots(*at))))
    }
}

impl Rows {
    /// Notes in its `next` manifest the times of the writes that it adds.
    pub(crate) fn stamp(&self, next: &mut Manifest, added: &Stamps) {
        next.stamps = Some(next.stamps_in(&self.range).with(added).into());
        next.newest = next.newest.max(added.newest_in(&KeyRange::default()));
    }
}

/// About how many bits would count the keys of their kind in `start..end`. Either may be a [`Key::next`].
fn bits_between(start: &Key, end: &Key) -> f64 {
    let digits = start.iter().zip(end.iter()).skip_while(|(low, high)| low == high).take(32);
    let between = digits.fold(0.0, |sum, (&low, &high)| 256.0 * sum + f64::from(high) - f64::from(low));
    (1.0 + between + f64::from(end.len().cmp(&start.len()) as i8)).log2()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lg_types::Span;

    use super::*;

    fn key(id: u64) -> Key {
        Key::from(&id.to_be_bytes()[..])
    }

    fn time(millis: u64) -> Timestamp {
        Timestamp::MIN.plus(Duration::from_millis(1_000_000 + millis))
    }

    fn written(keys: impl Iterator<Item = (Key, Timestamp)>) -> Stamps {
        Stamps::of(keys.map(|(key, at)| (Span::Key(key).to_range(), at))).blurred()
    }

    #[test]
    fn no_write_is_ever_taken_for_an_earlier_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for padding in [0, 100, MAX_BYTES] {
            let key = |id: usize| Key::from(&[&id.to_be_bytes()[..], &vec![7; padding]].concat()[..]);
            let (mut stamps, mut truth) =
                (Stamps::default(), vec![Timestamp::MIN; 20 + 4000 / (1 + padding / 20)]);
            for round in 0..40 {
                let share = rng.f64().powi(3);
                let ids = Vec::from_iter((0..truth.len()).filter(|_| rng.f64() < share));
                ids.iter().for_each(|&id| truth[id] = time(100 * round + rng.u64(..100)));
                stamps = stamps.with(&written(ids.iter().map(|&id| (key(id), truth[id]))));
                let halves = KeyRange::default().cut(&[key(rng.usize(..truth.len()))]);
                stamps = stamps.clip(&halves[0]).with(&stamps.clip(&halves[1]));
                for (id, at) in truth.iter().enumerate() {
                    let around = KeyRange { start: key(id.saturating_sub(2)), end: Some(key(id).next()) };
                    assert!(stamps.at(&key(id)) >= *at && stamps.newest_in(&around) >= *at);
                }
                assert!(stamps.0.iter().map(|(from, _)| from.len()).sum::<usize>() <= MAX_BYTES);
            }
        }
    }

    #[test]
    fn an_old_row_keeps_its_time_among_many_new_ones() {
        let old = [9, 255, 40_000, 89_999];
        for pace in [0, 1] {
            let at = |id| if old.contains(&id) { time(0) } else { time(5 + pace * id / 100) };
            let stamps = written((9..90_000).map(|id| (key(id), at(id))));
            assert_eq!(old.map(|id| stamps.at(&key(id))), [time(0); 4]);
            assert_eq!([1, 100_000].map(|id| stamps.at(&key(id))), [Timestamp::MIN; 2]);
        }
    }
}
