//! Decides whose task a pool's threads run next (journal/fair-shares.md).
//!
//! Tokio runs tasks in the order in which they wake, so a query's speed would follow its number of tasks. Here a woken
//! task waits for a turn instead, and there are few more turns than threads. They go by start-time fair queuing.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use futures::pending;
use lg_threads::relayed;
use parking_lot::Mutex;

use crate::share::Claim;

/// A role's short queries count for this many times its share.
const SHORT_WEIGHT: u32 = 8;

pub struct Turns(Mutex<Line<Arc<Ticket>>>);

struct Line<T> {
    free: usize,
    /// A flow that has been idle goes on from this time, and so saves nothing up.
    now: Duration,
    flows: Vec<Flow<T>>,
}

/// One role's short queries, or its others.
struct Flow<T> {
    claim: Claim,
    /// How long its turns have taken, over its weight.
    time: Duration,
    waiting: VecDeque<T>,
}

impl<T> Line<T> {
    fn flow(&mut self, claim: Claim) -> &mut Flow<T> {
        let is_own = |flow: &Flow<T>| (flow.claim.role, flow.claim.is_short) == (claim.role, claim.is_short);
        let index = self.flows.iter().position(is_own).unwrap_or_else(|| {
            self.flows.push(Flow { claim, time: self.now, waiting: VecDeque::new() });
            self.flows.len() - 1
        });
        &mut self.flows[index]
    }

    fn end_turn(&mut self, claim: Claim, took: Duration) {
        self.free += 1;
        self.flow(claim).time += took / (claim.share * if claim.is_short { SHORT_WEIGHT } else { 1 });
    }

    fn next(&mut self) -> Option<T> {
        let waiting = self.flows.iter_mut().filter(|flow| !flow.waiting.is_empty());
        let flow = waiting.min_by_key(|flow| flow.time).filter(|_| self.free > 0)?;
        let next = flow.waiting.pop_front();
        (self.free, self.now) = (self.free - 1, self.now.max(flow.time));
        self.flows.retain(|flow| !flow.waiting.is_empty() || flow.time >= self.now);
        next
    }
}

/// A task's waker.
struct Ticket {
    turns: Arc<Turns>,
    task: Waker,
    /// Locked after the line.
    state: Mutex<(Phase, Claim)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Asleep,
    Waiting,
    Granted,
    Running { is_woken: bool },
    Ended,
}

impl Wake for Ticket {
    fn wake(self: Arc<Self>) {
        self.turns.change(|line| match &mut *self.state.lock() {
            (phase @ Phase::Asleep, claim) => {
                *phase = Phase::Waiting;
                line.flow(*claim).waiting.push_back(self.clone());
            }
            (Phase::Running { is_woken }, _) => *is_woken = true,
            _ => {}
        });
    }
}

impl Ticket {
    fn begin_turn(&self) -> Poll<()> {
        let (phase, _) = &mut *self.state.lock();
        if *phase != Phase::Granted {
            return Poll::Pending;
        }
        *phase = Phase::Running { is_woken: false };
        Poll::Ready(())
    }

    fn end_turn(self: &Arc<Self>, claim: Claim, took: Duration, has_ended: bool) {
        self.turns.change(|line| {
            let mut state = self.state.lock();
            line.end_turn(state.1, took);
            let phase = match state.0 {
                _ if has_ended => Phase::Ended,
                Phase::Running { is_woken: true } => Phase::Waiting,
                _ => Phase::Asleep,
            };
            if phase == Phase::Waiting {
                line.flow(claim).waiting.push_back(self.clone());
            }
            *state = (phase, claim);
        });
    }
}

/// Gives up the turn of a task that panics too.
struct Ending<'a>(&'a Arc<Ticket>, Claim, Instant);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.end_turn(self.1, self.2.elapsed(), true);
    }
}

impl Turns {
    /// Tokio holds a woken task back for the thread that woke it, so as many turns as threads would leave some idle.
    pub fn new(threads: usize) -> Arc<Turns> {
        let free = threads + threads / 2;
        Arc::new(Turns(Mutex::new(Line { free, now: Duration::ZERO, flows: Vec::new() })))
    }

    /// No `change` may free more than one turn, or add more than one task to a line that has some free.
    fn change(&self, change: impl FnOnce(&mut Line<Arc<Ticket>>)) {
        let mut line = self.0.lock();
        change(&mut line);
        let next = line.next().inspect(|next| next.state.lock().0 = Phase::Granted);
        drop(line);
        next.inspect(|next| next.task.wake_by_ref());
    }

    /// Runs all of a task, which is never dropped before its end.
    pub async fn run(self: Arc<Self>, claim: impl Fn() -> Claim, task: impl Future<Output = ()>) {
        let own = poll_fn(|context| context.waker().clone().into()).await;
        let ticket =
            Arc::new(Ticket { turns: self.clone(), task: own, state: (Phase::Asleep, claim()).into() });
        // The relay keeps serving threads from the line's lock.
        let (mut task, waker) = (pin!(relayed(task)), Waker::from(ticket.clone()));
        waker.wake_by_ref();
        loop {
            poll_fn(|_| ticket.begin_turn()).await;
            let (began, claim) = (Instant::now(), claim());
            let ending = Ending(&ticket, claim, began);
            if task.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
                return;
            }
            std::mem::forget(ending);
            let took = began.elapsed();
            // A thread wakes the tasks that have yielded, and fires timers, only when it runs out of others.
            if self.0.lock().flows.iter().any(|flow| !flow.waiting.is_empty()) {
                tokio::task::yield_now().await;
            }
            ticket.end_turn(claim, took, false);
            pending!();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    fn claim(role: u32, share: u32, is_short: bool) -> Claim {
        Claim { role, share, is_short }
    }

    fn take_turns(line: &mut Line<Claim>, count: usize) -> Vec<Claim> {
        let mut turn = || {
            let next = line.next().unwrap();
            line.end_turn(next, STEP);
            line.flow(next).waiting.push_back(next);
            next
        };
        (0..count).map(|_| turn()).collect()
    }

    #[test]
    fn turns_follow_shares_whatever_the_number_of_tasks_and_however_late_they_come() {
        let mut line = Line { free: 1, now: Duration::ZERO, flows: Vec::new() };
        let (crowd, favoured, short) = (claim(1, 100, false), claim(2, 300, false), claim(1, 100, true));
        line.flow(crowd).waiting.extend([crowd; 50]);
        take_turns(&mut line, 1000);
        line.flow(favoured).waiting.push_back(favoured);
        line.flow(short).waiting.push_back(short);
        let turns = take_turns(&mut line, 1200);
        for (claim, expected) in [(crowd, 100), (favoured, 300), (short, 800)] {
            let had = turns.iter().filter(|own| **own == claim).count();
            assert!(had.abs_diff(expected) <= 8, "{claim:?} had {had}");
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn no_more_run_than_there_are_turns_and_a_panic_loses_none() {
        let (turns, running) = (Turns::new(1), Arc::new(AtomicUsize::new(0)));
        assert!(tokio::spawn(turns.clone().run(|| Claim::NOBODY, async { panic!() })).await.is_err());
        let task = |role: u32| {
            let running = running.clone();
            tokio::spawn(turns.clone().run(move || claim(role % 3, 100, false), async move {
                for step in 0..100 {
                    assert_eq!(running.fetch_add(1, SeqCst), 0);
                    std::thread::yield_now();
                    running.fetch_sub(1, SeqCst);
                    match step % 20 {
                        0 => tokio::time::sleep(Duration::from_millis(1)).await,
                        _ => tokio::task::yield_now().await,
                    }
                }
            }))
        };
        futures::future::try_join_all((0..8).map(task)).await.unwrap();
    }
}
