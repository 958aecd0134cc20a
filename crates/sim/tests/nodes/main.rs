//! Whole nodes on an in-memory network and disks.

mod common;
mod outages;
mod ranges;
mod slow_parts;
mod snapshots;
mod sudden_load;
mod zones;
