//! State that each thread has a copy of, so that a request takes no lock that another core has just used.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

/// Threads beyond this many share copies, which is only slower.
const COPIES: usize = 16;

/// A future may move to another thread, and the gateway's timer visits all copies, so each still has a lock.
pub(crate) struct PerThread<T>([Apart<T>; COPIES]);

/// Processors fetch cache lines in pairs.
#[repr(align(128))]
struct Apart<T>(Mutex<T>);

/// Names one thread's copy.
#[derive(Clone, Copy)]
pub(crate) struct Thread(usize);

impl Thread {
    pub fn current() -> Thread {
        static NEXT: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static OWN: Thread = Thread(NEXT.fetch_add(1, Relaxed) % COPIES));
        OWN.with(|own| *own)
    }
}

impl<T> PerThread<T> {
    pub fn new(new: impl Fn() -> T) -> PerThread<T> {
        PerThread(std::array::from_fn(|_| Apart(Mutex::new(new()))))
    }

    pub fn of(&self, thread: Thread) -> &Mutex<T> {
        &self.0[thread.0].0
    }

    pub fn all(&self) -> impl Iterator<Item = &Mutex<T>> {
        self.0.iter().map(|copy| &copy.0)
    }
}
