//! Runs the hundreds of connections that share a thread, a batch at a time and a stage at a time.
//!
//! One statement passes through more code than a core's caches hold, half of it the kernel's. So a pass first lets
//! each member of its batch read, then lets each run, and then sends what they have queued.
//!
//! A pass takes only a few of those that are ready, and the rest keep their place in line. Urgent members, and the
//! thread's other tasks, therefore never wait behind more than one pass, even when 10,000 are woken at once.

mod home;
mod line;
mod pace;
mod socket;
#[cfg(test)]
mod tests;
pub mod trial;
mod wishes;

use std::pin::Pin;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

pub use self::home::Home;
use self::line::{Line, Member};
use self::pace::Pace;
pub use self::socket::Socket;
use self::socket::{OUTBOX, Outbox};
pub use self::wishes::{
    Stage, is_reading, poll_step, reach, resume_by_reading, resume_first, resume_with, take_step,
};
use crate::doorbell::{self, Doorbell};
use crate::prefetch::Lines;

pub struct Crowd<T: ?Sized> {
    line: Mutex<Line<T>>,
    doorbell: Arc<Doorbell>,
    pace: Pace,
}

/// The members that one thread has taken, by the stage that each waits for, and then those that are done.
struct Batch<T: ?Sized>([Vec<Member<T>>; 3]);

impl<T: ?Sized> Default for Crowd<T> {
    fn default() -> Self {
        let line = Line::default();
        Crowd { doorbell: line.doorbell(), line: Mutex::new(line), pace: Pace::default() }
    }
}

impl<T: ?Sized> Default for Batch<T> {
    fn default() -> Self {
        Batch(Default::default())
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
        while self.line.lock().has_members() {
            self.pass(&mut batch, |_| self.pace.per_pass(), |_| {}).await;
        }
    }

    /// Waits until some members are ready, and takes its `share` of them through the stages.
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
    fn serve(&self, Batch(batch): &mut Batch<T>, most: usize, hand_over: impl FnOnce(&mut Outbox)) -> usize {
        let (began, mut count) = (Instant::now(), 0);
        let part = if trial::on(3) { 16 } else { most };
        let mut serve_part = |most: usize| {
            let straight = trial::on(5);
            self.line.lock().take(most, |member| {
                batch[if straight { 1 } else { member.wishes.stage as usize }].push(member)
            });
            let count = batch[0].len() + batch[1].len();
            for stage in [Stage::Read, Stage::Run] {
                let mut members = std::mem::take(&mut batch[stage as usize]);
                members.first().into_iter().for_each(Member::prefetch);
                let mut rest = members.drain(..);
                let mut work = || {
                    while let Some(mut member) = rest.next() {
                        if trial::on(4) {
                            crate::prefetch::start_ahead(
                                rest.as_slice().first().map_or(&[], Member::cold_state),
                            );
                            crate::prefetch::continue_ahead();
                        } else if !trial::on(7) {
                            rest.as_slice().first().into_iter().for_each(Member::prefetch);
                        }
                        member.poll(stage);
                        batch[if member.wishes.at_once { member.wishes.stage as usize } else { 2 }]
                            .push(member);
                    }
                };
                work();
                drop(rest);
                batch[stage as usize] = members;
            }
            count
        };
        let ready = self.line.lock().gather();
        doorbell::batch(|| {
            let most = most.min(ready);
            for done in (0..most).step_by(part.max(1)) {
                count += serve_part(part.min(most - done));
            }
        });
        trial::count(2, OUTBOX.with_borrow(Outbox::len) as u64);
        let mut line = self.line.lock();
        batch[2].drain(..).for_each(|member| line.give_back(member));
        drop(line);
        OUTBOX.with_borrow_mut(hand_over);
        OUTBOX.with_borrow_mut(Outbox::send);
        self.pace.note(count, began.elapsed());
        self.line.lock().gather()
    }
}
