//! Caches that are bounded by memory, and that evict alike on every run.

mod fading;

use std::hash::Hash;

use foldhash::fast::FixedState;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};

pub use self::fading::FadingCache;

pub type Cache<K, V> = quick_cache::sync::Cache<K, V, ByMemory, FixedState>;

pub trait Weighed {
    /// The memory that it takes in a cache, its key and slot included.
    fn bytes(&self) -> usize;
}

#[derive(Clone, Default)]
pub struct ByMemory;

impl<K, V: Weighed> Weighter<K, V> for ByMemory {
    fn weight(&self, _: &K, value: &V) -> u64 {
        value.bytes() as u64
    }
}

/// Each shard's table grows by itself, so more shards make shorter pauses. No value may outweigh one.
pub fn cache<K: Eq + Hash, V: Weighed + Clone>(bytes: u64, shards: usize) -> Cache<K, V> {
    let options = OptionsBuilder::new().weight_capacity(bytes).shards(shards).build();
    let options = options.expect("the capacity is set");
    Cache::with_options(options, ByMemory, FixedState::default(), DefaultLifecycle::default())
}
