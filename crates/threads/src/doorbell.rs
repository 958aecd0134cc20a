//! Wakes a thread's loop once for a batch of work, and not for each item.
//!
//! A thread that is woken by a batch's first item handles that alone, sleeps, and is woken again by the second.
//! Each time costs both threads a system call, and the one that is woken a whole turn.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::task::Poll;

use futures::task::AtomicWaker;

thread_local! {
    static IS_IN_BATCH: Cell<bool> = const { Cell::new(false) };
    static RUNG_IN_BATCH: RefCell<Vec<Arc<Doorbell>>> = const { RefCell::new(Vec::new()) };
}

/// Any thread leaves work somewhere and rings. One loop answers, looks for work, and waits if there is none.
/// It has no lock, which a thread of low priority could be holding.
#[derive(Default)]
pub struct Doorbell {
    has_rung: AtomicBool,
    sleeper: AtomicWaker,
}

impl Doorbell {
    /// Inside a [`batch`], a loop that is asleep is left so until that ends.
    pub fn ring(self: &Arc<Self>) {
        self.has_rung.swap(true, AcqRel);
        if !IS_IN_BATCH.get() {
            return self.sleeper.wake();
        }
        RUNG_IN_BATCH.with_borrow_mut(|rung| {
            if !rung.iter().any(|bell| Arc::ptr_eq(bell, self)) {
                rung.push(self.clone());
            }
        });
    }

    /// Call it before looking for work.
    pub fn answer(&self) {
        self.has_rung.swap(false, AcqRel);
    }

    /// Waits until it has rung since it was last answered.
    pub fn rung(&self) -> impl Future<Output = ()> {
        poll_fn(|context| {
            if !self.has_rung.load(Acquire) {
                self.sleeper.register(context.waker());
            }
            if self.has_rung.load(Acquire) { Poll::Ready(()) } else { Poll::Pending }
        })
    }
}

/// Runs `work`, which must not wait, and then wakes the loops that it rang for.
pub fn batch<T>(work: impl FnOnce() -> T) -> T {
    /// It also wakes them if `work` panics.
    struct End;

    impl Drop for End {
        fn drop(&mut self) {
            IS_IN_BATCH.set(false);
            while let Some(bell) = RUNG_IN_BATCH.with_borrow_mut(Vec::pop) {
                if bell.has_rung.load(Acquire) {
                    bell.sleeper.wake();
                }
            }
        }
    }

    let _end = End;
    IS_IN_BATCH.set(true);
    work()
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::atomic::AtomicUsize;
    use std::task::{Context, Wake, Waker};

    use super::*;

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl Wake for Wakes {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, AcqRel);
        }
    }

    fn asleep() -> (Arc<Doorbell>, impl Fn() -> usize) {
        let (bell, wakes) = (Arc::<Doorbell>::default(), Arc::<Wakes>::default());
        assert!(pin!(bell.rung()).poll(&mut Context::from_waker(&Waker::from(wakes.clone()))).is_pending());
        (bell, move || wakes.0.load(Acquire))
    }

    #[test]
    fn a_batch_wakes_once_at_its_end_even_if_it_panics() {
        let (bell, wakes) = asleep();
        batch(|| {
            (0..3).for_each(|_| bell.ring());
            assert_eq!(wakes(), 0);
        });
        assert_eq!(wakes(), 1);

        let (bell, wakes) = asleep();
        let work = std::panic::AssertUnwindSafe(|| {
            bell.ring();
            panic!("on purpose")
        });
        assert!(std::panic::catch_unwind(|| batch(work)).is_err());
        assert_eq!(wakes(), 1);
    }

    #[test]
    fn a_slow_batch_holds_up_no_other_threads_ring() {
        let (bell, wakes) = asleep();
        batch(|| {
            bell.ring();
            std::thread::scope(|scope| drop(scope.spawn(|| bell.ring())));
            assert_eq!(wakes(), 1);
        });
    }
}
