//! Tablets' rows on eight simulated stores.

mod cluster;
mod faults;
mod model;
mod queues;
mod space;
