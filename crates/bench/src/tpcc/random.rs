//! The specification's sizes and random values.

use std::ops::RangeInclusive;

use fastrand::Rng;

pub const ITEMS: u32 = 100_000;
pub const DISTRICTS: u32 = 10;
/// In a district. Each starts with one order.
pub const CUSTOMERS: u32 = 3000;

/// The common last names of the load must not be those that are asked for most (clause 2.1.6.1).
pub const LOADED_NAMES: u32 = 157;
pub const ASKED_NAMES: u32 = 223;

/// `NURand` of clause 2.1.6.
fn uneven(rng: &mut Rng, bits: u32, range: RangeInclusive<u32>, shift: u32) -> u32 {
    ((rng.u32(0..=bits) | rng.u32(range.clone())) + shift) % (range.end() - range.start() + 1) + range.start()
}

pub fn customer(rng: &mut Rng) -> u32 {
    uneven(rng, 1023, 1..=CUSTOMERS, 259)
}

pub fn item(rng: &mut Rng) -> u32 {
    uneven(rng, 8191, 1..=ITEMS, 7911)
}

pub fn last_name(rng: &mut Rng, shift: u32) -> String {
    numbered_name(uneven(rng, 255, 0..=999, shift))
}

pub fn numbered_name(number: u32) -> String {
    let syllables = ["BAR", "OUGHT", "ABLE", "PRI", "PRES", "ESE", "ANTI", "CALLY", "ATION", "EING"];
    [100, 10, 1].map(|unit| syllables[(number / unit % 10) as usize]).concat()
}

pub fn percent(rng: &mut Rng, chance: u8) -> bool {
    rng.u8(..100) < chance
}

pub fn text(rng: &mut Rng, length: RangeInclusive<usize>) -> String {
    (0..rng.usize(length)).map(|_| rng.alphanumeric()).collect()
}

pub fn money(cents: u64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}
