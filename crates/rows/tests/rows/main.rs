//! Tablets' rows on eight simulated stores.

mod caches;
mod cluster;
mod defaults;
mod faults;
mod loads;
mod machines;
mod model;
mod placement;
mod queues;
mod slow_store;
mod space;
mod surveys;
mod twins;
