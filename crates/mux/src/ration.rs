//! Bounds what bulk takes of the transport's thread, while that thread also serves many small requests.
//!
//! Bulk is encrypted and copied there. A request waits for about one turn at each of a dozen hops, and as the thread
//! fills, its turns grow without bound, however short the links' queues are. So queries, compaction and repair may
//! have only as many bytes in flight as keep turns short, and always a few.

/// A leased update then spends about 12 ms in turns.
const TURN_MICROS: u64 = 1000;
/// With turns of a millisecond, about 10 MB/s each way, for a twentieth of the thread.
const FLOOR: u64 = 32 << 10;
/// That rate in bytes a microsecond, which a long or crowded path needs more bytes in flight to reach.
const FLOOR_RATE: u64 = 10;
/// A change shows within a few turns.
const ROUND_MICROS: u64 = 10_000;

#[derive(Default)]
pub(crate) struct Ration {
    /// `None` while nothing is rationed.
    bytes: Option<u64>,
    since: u64,
    /// Of this round's turns. A request is likelier to meet a long one, so it sees their ratio as the average.
    sum: u64,
    squares: u64,
}

impl Ration {
    pub fn bytes(&self) -> u64 {
        self.bytes.unwrap_or(u64::MAX).max(lg_threads::knobs::get(13))
    }

    /// Notes a turn of a node that is serving. `limit` is what its link allows.
    pub fn note_turn(&mut self, micros: u64, limit: u64, flight_micros: u64, now: u64) {
        // One stall says nothing of bulk.
        let micros = micros.min(2 * lg_threads::knobs::or(0, TURN_MICROS));
        (self.sum, self.squares) = (self.sum + micros, self.squares + micros * micros);
        if now - self.since < ROUND_MICROS {
            return;
        }
        let bytes = self.bytes().min(limit);
        let bytes = if self.squares > self.sum * lg_threads::knobs::or(0, TURN_MICROS) { bytes - bytes / 4 } else { bytes + bytes / 8 };
        *self = Ration {
            bytes: Some(bytes.max(FLOOR + FLOOR_RATE * flight_micros)),
            since: now,
            sum: 0,
            squares: 0,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 1 << 20;

    /// The ration after two seconds, on a thread whose turns take `base` µs, and 5 more for each kB of bulk.
    fn settled(base: u64) -> u64 {
        let (mut ration, mut now) = (Ration::default(), 0);
        while now < 2_000_000 {
            let turn = base + ration.bytes().min(LIMIT) / 200;
            now += turn;
            ration.note_turn(turn, LIMIT, 0, now);
        }
        ration.bytes()
    }

    #[test]
    fn bulk_gets_what_requests_leave_of_a_turn_and_never_nothing() {
        assert!((135_000..=205_000).contains(&settled(100)));
        assert!((60_000..=90_000).contains(&settled(600)));
        assert_eq!(settled(3000), FLOOR);
    }

    #[test]
    fn a_stall_in_each_round_takes_nothing_from_bulk() {
        let (mut ration, mut now) = (Ration::default(), 0);
        for turn in (0..1000).map(|nth| if nth % 20 == 0 { 4000 } else { 400 }) {
            now += turn;
            ration.note_turn(turn, LIMIT, 0, now);
        }
        assert!(ration.bytes() >= LIMIT);
    }

    #[test]
    fn a_thread_with_short_turns_leaves_the_limit_to_the_link() {
        let mut ration = Ration::default();
        (1..1000).for_each(|turn| ration.note_turn(300, LIMIT, 0, 300 * turn));
        assert!(ration.bytes() >= LIMIT);
    }
}
