//! Keeps a crowd of ready connections from standing in front of a renewal.
//!
//! A thread runs its tasks in the order they woke. A renewal needs about a dozen tasks on five nodes,
//! and when 10,000 waiters are granted at once, each of those would queue behind a thousand connections.
//! So connections wait in a line of their own, and only a few of them join each pass over the tasks.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

/// About a millisecond's work, and enough that they share their messages.
const PER_PASS: usize = 32;

pub struct Turns {
    left: Semaphore,
    asked: Notify,
}

impl Turns {
    pub fn start(home: &Handle) -> Arc<Turns> {
        let turns = Arc::new(Turns { left: Semaphore::new(PER_PASS), asked: Notify::new() });
        home.spawn(turns.clone().hand_out());
        turns
    }

    /// Takes a turn, unless this pass has had its share.
    pub fn try_take(&self) -> bool {
        self.asked.notify_one();
        self.left.try_acquire().map(SemaphorePermit::forget).is_ok()
    }

    /// Waits in line, after [`Turns::try_take`] has failed.
    pub async fn take(&self) {
        self.left.acquire().await.expect("it is never closed").forget();
    }

    /// A woken task goes behind all that are ready, so this runs once in each pass.
    async fn hand_out(self: Arc<Self>) {
        loop {
            self.asked.notified().await;
            while self.left.available_permits() == 0 {
                // Unlike a wake-up, this lets the runtime look at its sockets and timers first.
                tokio::task::yield_now().await;
                self.left.add_permits(PER_PASS);
            }
            self.left.add_permits(PER_PASS - self.left.available_permits());
        }
    }
}
