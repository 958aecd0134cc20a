//! A cache that lets go of what is no longer used.
//!
//! Any node may scan a file, and is not told when that is deleted. In a plain cache, such files' entries would pile
//! up to its limit, however small the tables are.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Cache, Weighed, cache};

/// An entry stays for at least this long after its last use, if there is room.
const KEPT: Duration = Duration::from_secs(60);
const SHARDS: usize = 4;

pub struct FadingCache<K, V> {
    entries: Cache<K, Entry<V>>,
    swept: Mutex<Instant>,
}

#[derive(Clone)]
struct Entry<V> {
    value: V,
    /// Since the last sweep.
    is_used: Arc<AtomicBool>,
}

impl<V: Weighed> Weighed for Entry<V> {
    fn bytes(&self) -> usize {
        self.value.bytes()
    }
}

impl<K: Eq + Hash, V: Weighed + Clone> FadingCache<K, V> {
    pub fn new(bytes: u64) -> Self {
        FadingCache { entries: cache(bytes, SHARDS), swept: Mutex::new(Instant::now()) }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        let entry = self.entries.get(key)?;
        entry.is_used.store(true, Relaxed);
        Some(entry.value)
    }

    /// Only this sweeps, so a cache that is not growing keeps all that it has.
    pub fn insert(&self, key: K, value: V) {
        if let Some(mut swept) = self.swept.try_lock().filter(|swept| swept.elapsed() >= KEPT) {
            *swept = Instant::now();
            self.entries.retain(|_, entry| entry.is_used.swap(false, Relaxed));
        }
        self.entries.insert(key, Entry { value, is_used: Arc::new(true.into()) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Weighed for () {
        fn bytes(&self) -> usize {
            1
        }
    }

    #[tokio::test(start_paused = true)]
    async fn replaced_files_do_not_pile_up_and_a_used_one_stays() {
        let cache = FadingCache::new(1 << 20);
        for file in 0..100 {
            cache.insert(file, ());
            assert!(cache.get(&0).is_some() && cache.entries.len() <= 5);
            tokio::time::sleep(KEPT / 2).await;
        }
    }
}
