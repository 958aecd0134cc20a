//! What a piece of work has lately made of large values, for the rows that follow.

use std::any::Any;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, PoisonError, RwLock};

use crate::work::{has_room, with_current};

const MAX_KEPT: usize = 16;
/// Of the values that they were made of. Two are kept whatever their size: a constant, and the present row's value.
const MAX_BYTES: usize = 1 << 20;
/// How much larger than its value a result may be, as a tree is than its text.
const GROWTH: usize = 32;

#[derive(Default)]
pub(crate) struct Memo {
    is_used: AtomicBool,
    /// Oldest first.
    kept: RwLock<Vec<Kept>>,
}

struct Kept {
    result: Arc<dyn Any + Send + Sync>,
    bytes: usize,
    was_recalled: AtomicBool,
}

impl Memo {
    pub fn clear(&self) {
        if self.is_used.load(Relaxed) {
            self.is_used.store(false, Relaxed);
            self.kept.write().unwrap_or_else(PoisonError::into_inner).clear();
        }
    }

    fn recall<T: Any + Send + Sync>(&self, is_wanted: impl Fn(&T) -> bool) -> Option<Arc<T>> {
        let kept = self.kept.read().unwrap_or_else(PoisonError::into_inner);
        let found = kept.iter().rfind(|own| own.result.downcast_ref().is_some_and(&is_wanted))?;
        found.was_recalled.store(true, Relaxed);
        found.result.clone().downcast().ok()
    }

    fn keep(&self, result: Arc<dyn Any + Send + Sync>, bytes: usize) {
        self.is_used.store(true, Relaxed);
        let mut kept = self.kept.write().unwrap_or_else(PoisonError::into_inner);
        while kept.len() >= MAX_KEPT
            || kept.len() >= 2 && kept.iter().map(|own| own.bytes).sum::<usize>() + bytes > MAX_BYTES
        {
            let oldest = kept.remove(0);
            kept.extend(oldest.was_recalled.swap(false, Relaxed).then_some(oldest));
        }
        kept.push(Kept { result, bytes, was_recalled: false.into() });
    }
}

/// A recent result that `is_wanted`, or else what `make` makes of a value of this many `bytes`.
pub fn memoized<T: Any + Send + Sync, E>(
    bytes: usize,
    is_wanted: impl Fn(&T) -> bool,
    make: impl FnOnce() -> Result<T, E>,
) -> Result<Arc<T>, E> {
    if let Some(known) = with_current(|work| work.memo.recall(is_wanted)).flatten() {
        return Ok(known);
    }
    let fits = has_room(bytes.saturating_mul(GROWTH));
    if !fits {
        with_current(|work| work.memo.clear());
    }
    let made = Arc::new(make()?);
    if fits {
        with_current(|work| work.memo.keep(made.clone(), bytes));
    }
    Ok(made)
}
