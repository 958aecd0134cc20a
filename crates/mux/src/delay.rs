//! How long bytes queue in each direction of a link, from clocks that do not agree.
//!
//! A *lag* is the receiver's clock minus the sender's stamp: travel time, queueing and the clocks'
//! offset. The offset cancels in the sum of the two lags, which is a round trip. Each direction's
//! *base* is its lag with no queue, and the two bases add up to the shortest round trip. So when
//! drift lowers one base, the other rises by as much, and drift never looks like a queue.

/// A path that gets longer is noticed after one to two of these. A shorter memory would take the
/// standing queue of a long shuffle for part of the path.
const MEMORY_MICROS: u64 = 30_000_000;

/// All times are in microseconds.
#[derive(Default)]
pub(crate) struct Delays {
    bases: Option<Bases>,
    pub inbound: u64,
    pub outbound: u64,
}

struct Bases {
    inbound: i64,
    /// The shortest round trip in the last period and in this one.
    shortest: [i64; 2],
    period_start: u64,
}

impl Delays {
    pub fn round_trip(&self) -> u64 {
        self.bases.as_ref().map_or(0, |bases| bases.round_trip() as u64)
    }

    /// Takes the lag of a report that just arrived, and the one that it carried, if any.
    pub fn observe(&mut self, lag_in: i64, lag_out: Option<i64>, now: u64) {
        if let Some(lag_out) = lag_out {
            let round_trip = lag_in.saturating_add(lag_out).max(0);
            let first = Bases { inbound: lag_in, shortest: [round_trip; 2], period_start: now };
            let bases = self.bases.get_or_insert(first);
            if now - bases.period_start > MEMORY_MICROS {
                (bases.shortest, bases.period_start) = ([bases.shortest[1], round_trip], now);
            }
            bases.shortest[1] = bases.shortest[1].min(round_trip);
            let lowest = bases.round_trip().saturating_sub(lag_out);
            bases.inbound = bases.inbound.max(lowest).min(lag_in);
            self.outbound = bases.inbound.saturating_sub(lowest).max(0) as u64;
        }
        if let Some(bases) = &mut self.bases {
            bases.inbound = bases.inbound.min(lag_in);
            self.inbound = lag_in.abs_diff(bases.inbound);
        }
    }
}

impl Bases {
    fn round_trip(&self) -> i64 {
        self.shortest[0].min(self.shortest[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_each_directions_queue_despite_offset_and_drift() {
        for drift_ppm in [-200, 0, 200] {
            let mut delays = Delays::default();
            let mut observe = |second: i64, queue_in, queue_out| {
                let offset = 5_000_000 + second * drift_ppm;
                delays.observe(
                    500 + offset + queue_in,
                    Some(500 - offset + queue_out),
                    second as u64 * 1_000_000,
                );
                (delays.inbound, delays.outbound, delays.round_trip())
            };
            (0..600).for_each(|second| assert_eq!(observe(second, 0, 0), (0, 0, 1000)));
            assert_eq!(observe(599, 3000, 700), (3000, 700, 1000));
        }
    }

    #[test]
    fn a_longer_path_stops_counting_as_a_queue() {
        let mut delays = Delays::default();
        delays.observe(100, Some(100), 0);
        (1..70).for_each(|second| delays.observe(10_000, Some(10_000), second * 1_000_000));
        assert_eq!((delays.inbound, delays.outbound, delays.round_trip()), (0, 0, 20_000));
    }
}
