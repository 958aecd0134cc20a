//! Tidewater Freight's tables. Every row follows from the seed and its key, so any answer can be checked.

use std::fmt::Write;

use fastrand::Rng;

pub const HUBS: u64 = 100;
pub const REGIONS: u64 = 25;
pub const SCANS_PER_SHIPMENT: u64 = 2;
pub const STATUSES: [&str; 6] = ["booked", "collected", "sorted", "loaded", "in transit", "out for delivery"];

/// The history was last updated before this, and every other shipment since.
pub const PRESENT: &str = "timestamptz '2026-01-01 00:00+00'";

pub const TABLES: [&str; 5] =
    ["bench_shipments", "bench_events", "bench_customers", "bench_hubs", "bench_setup"];

pub const SCHEMA: [&str; 5] = [
    "CREATE TABLE bench_shipments (
        id bigint PRIMARY KEY, customer_id bigint NOT NULL, hub_id int NOT NULL, weight_grams int NOT NULL,
        origin text NOT NULL, destination text NOT NULL, manifest text NOT NULL, status text NOT NULL,
        version bigint NOT NULL, last_token bigint NOT NULL, balance_cents bigint NOT NULL,
        updated_at timestamptz NOT NULL)",
    "CREATE TABLE bench_events (
        shipment_id bigint, seq int, hub_id int NOT NULL, parcel text NOT NULL, scanned_at timestamptz NOT NULL,
        PRIMARY KEY (shipment_id, seq))",
    "CREATE TABLE bench_customers (id bigint PRIMARY KEY, name text NOT NULL, region int NOT NULL)",
    "CREATE TABLE bench_hubs (id int PRIMARY KEY, name text NOT NULL, scans bigint NOT NULL)",
    "CREATE TABLE bench_setup (seed bigint PRIMARY KEY, shipments bigint NOT NULL)",
];

const GOODS: [&str; 16] = [
    "ball bearings",
    "cotton fabric",
    "coffee beans",
    "floor tiles",
    "copper wire",
    "glassware",
    "printer paper",
    "brake pads",
    "garden tools",
    "olive oil",
    "circuit boards",
    "rubber seals",
    "office chairs",
    "dried fruit",
    "steel bolts",
    "winter coats",
];
const PACKING: [&str; 8] = ["pallets", "crates", "cartons", "drums", "sacks", "rolls", "cases", "bundles"];
const STREETS: [&str; 8] = ["Harbour", "Mill", "Station", "Canal", "Foundry", "Market", "Quarry", "Orchard"];
const TOWNS: [&str; 8] =
    ["Northport", "Eastmere", "Southwick", "Westhaven", "Ashford", "Brookvale", "Clayton", "Dunmore"];

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Tidewater {
    pub seed: u64,
    /// Loaded at the start, with ids from 1. Later ones have no scan events.
    pub shipments: u64,
    /// Shipments of earlier years, with ids from -1 down. No traffic touches them.
    pub history: u64,
}

/// The columns that never change.
pub struct Shipment {
    pub customer: u64,
    pub hub: u64,
    pub weight_grams: u32,
    pub origin: String,
    pub destination: String,
    /// Names each of the shipment's parcels.
    pub manifest: String,
}

impl Tidewater {
    pub fn customers(&self) -> u64 {
        self.shipments / 100
    }

    /// A clause that leaves the history out, by a column that is no part of the key.
    pub fn without_history(&self) -> String {
        if self.history == 0 { String::new() } else { format!(" WHERE updated_at >= {PRESENT}") }
    }

    fn rng(&self, stream: u64, id: u64) -> Rng {
        Rng::with_seed(Rng::with_seed(self.seed ^ stream << 56).u64(..) ^ Rng::with_seed(id).u64(..))
    }

    pub fn customer_of(&self, shipment: u64) -> u64 {
        self.rng(1, shipment).u64(1..=self.customers())
    }

    pub fn region_of(&self, customer: u64) -> u64 {
        self.rng(2, customer).u64(..REGIONS)
    }

    fn parcel(&self, shipment: u64, seq: u64) -> u64 {
        self.rng(3, shipment * SCANS_PER_SHIPMENT + seq).u64(..) >> 16
    }

    /// Every read is held against one, so it is made with little formatting.
    pub fn shipment(&self, id: u64) -> Shipment {
        let (mut rng, mut short, mut long) = (self.rng(4, id), itoa::Buffer::new(), itoa::Buffer::new());
        let mut address = || {
            let (street, town) = (STREETS[rng.usize(..8)], TOWNS[rng.usize(..8)]);
            let (house, postcode) = (short.format(rng.u32(1..1000)), long.format(rng.u32(10_000..100_000)));
            [house, " ", street, " Road, ", town, " ", postcode].concat()
        };
        let (origin, destination) = (address(), address());
        let mut manifest = String::with_capacity(192);
        for seq in 1..=SCANS_PER_SHIPMENT {
            let _ = write!(manifest, "PK{:012X}:", self.parcel(id, seq));
            for _ in 0..2 {
                let (packing, goods) = (PACKING[rng.usize(..8)], GOODS[rng.usize(..16)]);
                let (count, code) = (short.format(rng.u32(2..100)), long.format(rng.u32(100_000..1_000_000)));
                manifest.extend([" ", count, " ", packing, " of ", goods, " (", code, ");"]);
            }
        }
        let (hub, weight_grams) = (rng.u64(1..=HUBS), rng.u32(100..2_000_000));
        Shipment { customer: self.customer_of(id), hub, weight_grams, origin, destination, manifest }
    }

    // The rest write COPY's text format.

    pub fn write_shipment(&self, id: u64, out: &mut String) {
        let Shipment { customer, hub, weight_grams, origin, destination, manifest } = self.shipment(id);
        let _ = write!(
            out,
            "{id}\t{customer}\t{hub}\t{weight_grams}\t{origin}\t{destination}\t{manifest}\tbooked\t0\t0\t0\t"
        );
        write_time(&mut self.rng(5, id), out);
    }

    pub fn write_events(&self, id: u64, out: &mut String) {
        let mut rng = self.rng(6, id);
        for seq in 1..=SCANS_PER_SHIPMENT {
            let _ = write!(out, "{id}\t{seq}\t{}\tPK{:012X}\t", rng.u64(1..=HUBS), self.parcel(id, seq));
            write_time(&mut rng, out);
        }
    }

    pub fn write_customer(&self, id: u64, out: &mut String) {
        let _ = writeln!(out, "{id}\t{} Trading {id}\t{}", TOWNS[id as usize % 8], self.region_of(id));
    }

    pub fn write_hub(&self, id: u64, out: &mut String) {
        let _ = writeln!(out, "{id}\t{} hub {id}\t0", TOWNS[id as usize % 8]);
    }
}

fn write_time(rng: &mut Rng, out: &mut String) {
    let (month, day, hour, minute) = (rng.u8(1..=12), rng.u8(1..=28), rng.u8(..24), rng.u8(..60));
    let _ = writeln!(out, "2026-{month:02}-{day:02} {hour:02}:{minute:02}:00+00");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shipment_is_about_300_bytes() {
        let (data, mut out) = (Tidewater { seed: 7, shipments: 1_000_000, history: 0 }, String::new());
        (999_001..=1_000_000).for_each(|id| data.write_shipment(id, &mut out));
        assert!((280_000..320_000).contains(&out.len()), "{}", out.len());
    }
}
