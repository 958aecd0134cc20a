//! Lets answered requests go on a few at a time.
//!
//! When 10,000 waiters are granted at once, their sessions would fill the core thread's run queue, and
//! the transport and every renewal would wait behind all of them. Here they wait outside that queue.

use tokio::sync::{Notify, Semaphore};

/// Each then writes to its client, so this many make a turn of a few milliseconds.
const PER_TURN: usize = 64;

pub(crate) struct Turnstile {
    places: Semaphore,
    exhausted: Notify,
}

impl Turnstile {
    pub fn new() -> Turnstile {
        Turnstile { places: Semaphore::new(PER_TURN), exhausted: Notify::new() }
    }

    pub async fn pass(&self) {
        let place = match self.places.try_acquire() {
            Ok(place) => place,
            Err(_) => {
                self.exhausted.notify_one();
                self.places.acquire().await.expect("it is never closed")
            }
        };
        place.forget();
        if self.places.available_permits() == 0 {
            self.exhausted.notify_one();
        }
    }

    /// Makes new places once the sockets have been polled and every runnable task has had its turn.
    pub async fn turn(&self) {
        loop {
            self.exhausted.notified().await;
            tokio::task::yield_now().await;
            self.places.add_permits(PER_TURN.saturating_sub(self.places.available_permits()));
        }
    }
}
