//! Runs the hundreds of connections that share a thread, a batch at a time.
//!
//! Their state is far larger than a core's caches. So a pass prefetches each member's state while the one before it
//! runs, and at its end sends what they all have queued.
//!
//! A pass takes only a few of those that are ready, and the rest keep their place in line. Urgent members, and the
//! thread's other tasks, therefore never wait behind more than one pass, even when 10,000 are woken at once.

mod home;
mod line;
mod pace;
mod socket;
#[cfg(test)]
mod tests;
mod wishes;

use std::pin::Pin;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

pub use self::home::{Home, Homes};
use self::line::{Line, Member};
use self::pace::Pace;
pub use self::socket::Socket;
use self::socket::{OUTBOX, Outbox};
pub use self::wishes::{hold_back, poll_step, release_held, resume_first, take_step};
use crate::doorbell::{self, Doorbell};
use crate::prefetch::{self, Lines};

pub struct Crowd<T: ?Sized> {
    line: Mutex<Line<T>>,
    doorbell: Arc<Doorbell>,
    pace: Pace,
}

/// The members that one thread has taken.
type Batch<T> = Vec<Member<T>>;

impl<T: ?Sized> Default for Crowd<T> {
    fn default() -> Self {
        let line = Line::default();
        Crowd { doorbell: line.doorbell(), line: Mutex::new(line), pace: Pace::default() }
    }
}

impl<T: Future<Output = ()> + ?Sized> Crowd<T> {
    /// `state` is prefetched whenever `task` is woken.
    pub fn add(&self, task: Pin<Box<T>>, state: Vec<Lines>) {
        self.line.lock().add(task, state);
    }

    /// Runs all members to their ends.
    pub async fn run(&self) {
        let mut batch = Batch::default();
        while self.line.lock().members() > 0 {
            self.pass(&mut batch, |_| self.pace.per_pass(), |_| {}).await;
        }
    }

    /// Waits until some members are ready, and runs its `share` of them.
    async fn pass(
        &self,
        batch: &mut Batch<T>,
        share: impl FnOnce(usize) -> usize,
        hand_over: impl FnOnce(&mut Outbox),
    ) {
        let most = loop {
            self.doorbell.answer();
            let ready = self.line.lock().gather();
            match ready {
                0 => self.doorbell.rung().await,
                ready => break share(ready),
            }
        };
        // Members would share this task's budget. Each has its own in `poll_step`.
        let left = tokio::task::coop::unconstrained(async { self.serve(batch, most, hand_over) }).await;
        // Unlike a wake-up, this lets the runtime look at its sockets and timers first.
        if left > 0 {
            tokio::task::yield_now().await;
        }
    }

    /// Sends the messages that `hand_over` leaves, and returns how many members are ready afterwards.
    fn serve(&self, batch: &mut Batch<T>, most: usize, hand_over: impl FnOnce(&mut Outbox)) -> usize {
        self.line.lock().take(most, |member| batch.push(member));
        let (began, count) = (Instant::now(), batch.len());
        let look_ahead = |next: Option<&Member<T>>| prefetch::begin(next.map_or(&[], |next| &next.state));
        look_ahead(batch.first());
        doorbell::batch(|| {
            for nth in 0..count {
                look_ahead(batch.get(nth + 1));
                prefetch::step();
                batch[nth].poll();
            }
            release_held();
        });
        let mut line = self.line.lock();
        batch.drain(..).for_each(|member| line.give_back(member));
        drop(line);
        OUTBOX.with_borrow_mut(hand_over);
        OUTBOX.with_borrow_mut(Outbox::send);
        self.pace.note(count, began.elapsed());
        self.line.lock().gather()
    }
}
