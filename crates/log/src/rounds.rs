//! Whether a small record is sent whole, and saved in one round, or coded, and saved in two.
//!
//! Whole records take four times the bytes, so they lose where bytes are what a save waits for: on thin links and
//! busy disks. A node therefore limits its whole bytes in flight to what it has lately saved without a long queue.
//! It goes by its quickest saves, since a wait for a processor slows only some, and a queue of bytes slows them all.
//! See journal/one-round.md.

use std::time::Duration;

use tokio::time::Instant;

/// How much longer than twice a lone save the quickest may take.
const QUEUE: Duration = Duration::from_millis(10);
/// A save with no more than this in flight counts as a lone one.
const LONE_BYTES: usize = 1 << 10;
const FIRST_LIMIT: f64 = 65_536.0;
/// Under this, a second round's headers weigh as much.
const LEAST_LIMIT: f64 = 512.0;
/// The limit follows slow saves within about this time.
const MEMORY: Duration = Duration::from_millis(250);
/// Once the limit is reached, records are coded for this long. To stay at the limit would keep the queue, and every
/// whole record would wait for the second round of a coded one.
const RELIEF: Duration = Duration::from_millis(250);

/// Sizes are the bytes that one store is sent.
pub(crate) struct Rounds {
    in_flight: usize,
    whole_in_flight: usize,
    limit: f64,
    lone_save: Option<Duration>,
    last_save: Option<Instant>,
    coded_until: Option<Instant>,
}

/// A record that is in flight.
pub(crate) struct Departure {
    is_whole: bool,
    bytes: usize,
    at: Instant,
    /// With its own bytes.
    in_flight: usize,
}

impl Default for Rounds {
    fn default() -> Rounds {
        Rounds {
            in_flight: 0,
            whole_in_flight: 0,
            limit: FIRST_LIMIT,
            lone_save: None,
            last_save: None,
            coded_until: None,
        }
    }
}

impl Rounds {
    pub fn allows_whole(&mut self, bytes: usize, now: Instant) -> bool {
        if let Some(is_whole) = forced() {
            return is_whole;
        }
        let limit = self.limit as usize;
        if bytes <= limit && self.whole_in_flight + bytes > limit {
            self.coded_until = Some(now + RELIEF);
        }
        bytes <= limit && self.coded_until.is_none_or(|until| until <= now)
    }

    pub fn depart(&mut self, is_whole: bool, bytes: usize, now: Instant) -> Departure {
        self.in_flight += bytes;
        self.whole_in_flight += usize::from(is_whole) * bytes;
        Departure { is_whole, bytes, at: now, in_flight: self.in_flight }
    }

    /// Six stores have synced it.
    pub fn saved(&mut self, departure: &Departure, now: Instant) {
        self.abandon(departure);
        let (took, bearable) = (now - departure.at, 2 * self.lone_save.unwrap_or_default() + QUEUE);
        tracing::trace!(target: "probe::stage", stage = "save", micros = took.as_micros());
        let since_last = self.last_save.replace(now).map_or(took, |last| took.min(now - last));
        if departure.in_flight <= LONE_BYTES {
            self.lone_save = Some(self.lone_save.map_or(took, |usual| (usual + took.min(2 * bearable)) / 2));
        }
        let bearable_bytes =
            departure.in_flight as f64 * bearable.div_duration_f64(took.max(Duration::from_micros(500)));
        if bearable_bytes > self.limit {
            self.limit = bearable_bytes;
        } else if took > bearable {
            let weight = since_last.div_duration_f64(MEMORY + since_last);
            self.limit -= weight * (self.limit - bearable_bytes.max(LEAST_LIMIT));
        }
    }

    pub fn abandon(&mut self, departure: &Departure) {
        self.in_flight -= departure.bytes;
        self.whole_in_flight -= usize::from(departure.is_whole) * departure.bytes;
    }
}

/// `LEASEGRID_LAB_ROUNDS=1` or `2` takes the choice away, so that the lab can time each against it.
fn forced() -> Option<bool> {
    static IS_WHOLE: std::sync::LazyLock<Option<bool>> =
        std::sync::LazyLock::new(|| Some(std::env::var("LEASEGRID_LAB_ROUNDS").ok()? == "1"));
    if cfg!(feature = "lab") { *IS_WHOLE } else { None }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The share of records that go whole, in the last five of ten seconds. Each passes one queue, and then `delay`.
    fn whole_share(
        bytes: usize,
        per_second: u32,
        bytes_a_second: f64,
        delay: impl Fn(u32) -> Duration,
    ) -> f64 {
        let (mut rounds, start, mut whole) = (Rounds::default(), Instant::now(), 0);
        let (mut flights, mut free_at) = (VecDeque::<(Instant, Departure)>::new(), start);
        for index in 0..10 * per_second {
            let now = start + Duration::from_secs(index.into()) / per_second;
            while let Some((saved_at, departure)) = flights.pop_front_if(|(saved_at, _)| *saved_at <= now) {
                rounds.saved(&departure, saved_at);
            }
            let is_whole = rounds.allows_whole(bytes, now);
            let sent = if is_whole { bytes } else { bytes / 4 };
            free_at = free_at.max(now) + Duration::from_secs_f64(sent as f64 / bytes_a_second);
            let saved_at = free_at + delay(index);
            let place = flights.partition_point(|(other, _)| *other <= saved_at);
            flights.insert(place, (saved_at, rounds.depart(is_whole, sent, now)));
            whole += u32::from(is_whole && index >= 5 * per_second);
        }
        f64::from(whole) / f64::from(5 * per_second)
    }

    fn ms(millis: u32) -> Duration {
        Duration::from_millis(millis.into())
    }

    #[test]
    fn slow_syncs_long_links_and_waits_for_a_processor_keep_one_round() {
        for delay in [1, 20, 200] {
            assert_eq!(whole_share(400, 5000, 25e6, |_| ms(delay)), 1.0, "{delay} ms");
        }
        assert_eq!(whole_share(400, 5000, 25e6, |index| ms(2 + index * 7919 % 40)), 1.0);
    }

    #[test]
    fn a_queue_of_bytes_brings_two() {
        assert!(whole_share(400, 5000, 1e6, |_| ms(1)) < 0.1);
        assert_eq!(whole_share(8000, 2, 25e3, |_| ms(1)), 0.0);
    }
}
