//! Tablets' rows on eight simulated stores.

mod cluster;
mod defaults;
mod faults;
mod machines;
mod model;
mod queues;
mod space;
mod twins;
