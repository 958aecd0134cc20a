//! The mix of requests, and the keys that they fall on.

use std::sync::LazyLock;

use fastrand::Rng;

use super::data::HUBS;

/// For every 100 leased updates: 100 tracking reads, 20 inserts and 5 hub counters.
pub const REQUESTS_PER_UPDATE: f64 = 2.25;
pub const RANGE_ROWS: u64 = 10;

#[derive(Clone, Copy, Debug)]
pub enum Order {
    /// Read one shipment under a lease, and write it.
    Update {
        id: u64,
        explicit: bool,
    },
    /// Lease a range of shipments, and move a charge from the first to the last.
    Transfer {
        first: u64,
        explicit: bool,
        cents: i64,
    },
    Track {
        id: u64,
    },
    /// Its id is the next free one when it is sent.
    Insert {
        id: u64,
    },
    CountScan {
        hub: u64,
    },
}

impl Order {
    /// `newest` is the highest id up to which every shipment exists.
    pub fn draw(rng: &mut Rng, newest: u64) -> Order {
        let hot = rng.u8(..100) < 80;
        let id = rng.u64(if hot { newest - newest / 100 + 1 } else { 1 }..=newest);
        let explicit = rng.bool();
        match rng.u32(..225) {
            0 => Order::Transfer {
                first: id.min(newest + 1 - RANGE_ROWS),
                explicit,
                cents: rng.i64(1..10_000),
            },
            1..100 => Order::Update { id, explicit },
            100..200 => Order::Track { id },
            200..220 => Order::Insert { id: 0 },
            _ => Order::CountScan { hub: zipf_hub(rng) },
        }
    }

    pub fn is_leased_update(self) -> bool {
        matches!(self, Order::Update { .. } | Order::Transfer { .. })
    }
}

fn zipf_hub(rng: &mut Rng) -> u64 {
    static SUMS: LazyLock<Vec<f64>> = LazyLock::new(|| {
        let add = |sum: &mut f64, rank| {
            *sum += (rank as f64).powf(-0.99);
            Some(*sum)
        };
        (1..=HUBS).scan(0.0, add).collect()
    });
    let point = rng.f64() * SUMS[SUMS.len() - 1];
    1 + SUMS.partition_point(|&sum| sum < point) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mix_is_as_stated() {
        let mut rng = Rng::with_seed(1);
        let orders: Vec<_> = (0..2_250_000).map(|_| Order::draw(&mut rng, 1_000_000)).collect();
        let near = |wanted: f64, kind: fn(&Order) -> bool| {
            let count = orders.iter().filter(|order| kind(order)).count() as f64;
            assert!((count / wanted - 1.0).abs() < 0.03, "{count} is not near {wanted}");
        };
        near(1_000_000.0, |order| order.is_leased_update());
        near(10_000.0, |order| matches!(order, Order::Transfer { .. }));
        near(495_000.0, |order| matches!(order, Order::Update { explicit: true, .. }));
        near(794_000.0, |order| matches!(order, Order::Update { id: 990_001.., .. }));
        near(1_000_000.0, |order| matches!(order, Order::Track { .. }));
        near(200_000.0, |order| matches!(order, Order::Insert { .. }));
        near(9_440.0, |order| matches!(order, Order::CountScan { hub: 1 }));
    }
}
