//! Which threads a query's tasks run on.
//!
//! A query starts at normal priority, so a small one is answered promptly on any machine. Once it has had
//! a few milliseconds, it moves to threads that get only what leases and writes leave over. If those find
//! that nothing is left, it moves to threads with a low but certain share.
//!
//! It never moves back. A starved thread can take seconds to hand over the task that it holds, and a query
//! that paid for that again and again might never end.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use lg_memory::Work;
use lg_threads::times_run_and_queued;
use lg_types::Host;
use rustix::thread::gettid;
use rustix::time::{ClockId, clock_gettime};
use tokio_util::sync::{CancellationToken, DropGuard};

/// The processor time that a query may take on one node at normal priority.
const PROMPT_TIME: Duration = Duration::from_millis(30);
/// A thread that has waited this long for a core, and run for under a twentieth of that, shows that the
/// machine is full. Queries that only wait for each other do not come near it.
const STALL: Duration = Duration::from_millis(500);
const STALL_RATIO: u32 = 20;
/// For this long, new queries do not try the background threads.
const STAYS_FULL: Duration = Duration::from_secs(10);

thread_local! {
    /// When this thread last read its [`times_run_and_queued`], and what they were.
    static LAST_READING: Cell<(Instant, [Duration; 2])> = Cell::new((Instant::now(), [Duration::ZERO; 2]));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Tier {
    Prompt,
    Background,
    Reserve,
}

pub struct Scheduler {
    host: Arc<Host>,
    epoch: Instant,
    /// In microseconds from the epoch.
    full_until: AtomicU64,
    read_times: fn() -> Option<[Duration; 2]>,
}

/// The tasks of one query on one node, which change threads together.
pub struct Tasks {
    scheduler: Arc<Scheduler>,
    spent_micros: AtomicU64,
    is_on_reserve: AtomicBool,
    /// At the gateway it shares its session's account.
    work: Work,
}

/// Dropping this stops a query's tasks, also in the middle of a step.
pub struct Owned {
    tasks: Arc<Tasks>,
    _stop: DropGuard,
}

impl Drop for Owned {
    fn drop(&mut self) {
        self.tasks.cancel();
    }
}

impl Scheduler {
    pub fn new(host: Arc<Host>) -> Arc<Scheduler> {
        Arc::new(Scheduler {
            host,
            epoch: Instant::now(),
            full_until: 0.into(),
            read_times: || times_run_and_queued(gettid()).ok(),
        })
    }

    pub fn tasks(self: &Arc<Self>) -> Arc<Tasks> {
        Arc::new(Tasks {
            scheduler: self.clone(),
            spent_micros: 0.into(),
            is_on_reserve: false.into(),
            work: Work::default(),
        })
    }

    /// Most of a starved thread's wait lies between its steps, where only the kernel can count it.
    fn look_for_stall(&self, now: Instant) {
        let (then, [ran_before, waited_before]) = LAST_READING.get();
        if now.saturating_duration_since(then) > STALL
            && let Some([ran, waited]) = (self.read_times)()
        {
            LAST_READING.set((now, [ran, waited]));
            if waited - waited_before > STALL.max(STALL_RATIO * (ran - ran_before)) {
                self.full_until.store(self.micros(now + STAYS_FULL), Relaxed);
            }
        }
    }

    fn micros(&self, at: Instant) -> u64 {
        at.saturating_duration_since(self.epoch).as_micros() as u64
    }
}

impl Tasks {
    /// For work that is known to be large.
    pub fn skip_prompt_time(&self) {
        self.spent_micros.fetch_add(PROMPT_TIME.as_micros() as u64, Relaxed);
    }

    pub fn spawn(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        self.clone().place(work.boxed());
    }

    pub fn spawn_owned(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) -> Owned {
        let stop = CancellationToken::new();
        self.spawn(stop.clone().run_until_cancelled_owned(work).map(drop));
        Owned { tasks: self.clone(), _stop: stop.drop_guard() }
    }

    /// Fails whatever they are computing.
    pub fn cancel(&self) {
        self.work.cancel();
    }

    fn place(self: Arc<Self>, work: BoxFuture<'static, ()>) {
        let (tier, host, mut work) = (self.tier(Instant::now()), &self.scheduler.host, Some(work));
        let runtime = match tier {
            Tier::Prompt => host.prompt_runtime(),
            Tier::Background => host.background_runtime(),
            Tier::Reserve => host.reserve_runtime(),
        };
        runtime.spawn(poll_fn(move |cx| {
            let now = Instant::now();
            if tier == Tier::Background {
                self.scheduler.look_for_stall(now);
            }
            if let Some(work) = work.take_if(|_| self.tier(now) != tier) {
                self.clone().place(work);
            }
            let before = (tier == Tier::Prompt).then(thread_time);
            let step = work.as_mut().map_or(Poll::Ready(()), |work| self.work.run(|| work.poll_unpin(cx)));
            if let Some(before) = before {
                self.spent_micros.fetch_add((thread_time() - before).as_micros() as u64, Relaxed);
            }
            step
        }));
    }

    fn tier(&self, now: Instant) -> Tier {
        if self.spent_micros.load(Relaxed) < PROMPT_TIME.as_micros() as u64 {
            return Tier::Prompt;
        }
        if self.scheduler.micros(now) < self.scheduler.full_until.load(Relaxed) {
            self.is_on_reserve.store(true, Relaxed);
        }
        if self.is_on_reserve.load(Relaxed) { Tier::Reserve } else { Tier::Background }
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use lg_types::NodeId;

    use super::*;

    static RUN_MILLIS: AtomicU64 = AtomicU64::new(1000);

    /// Between two readings a thread waits for a second, and runs for `RUN_MILLIS`. It ran for an hour before.
    fn made_up_times() -> Option<[Duration; 2]> {
        thread_local!(static TIMES: Cell<[u64; 2]> = const { Cell::new([3_600_000, 0]) });
        TIMES.set([TIMES.get()[0] + RUN_MILLIS.load(Relaxed), TIMES.get()[1] + 1000]);
        Some(TIMES.get().map(Duration::from_millis))
    }

    /// Each step is long enough for its thread to take a reading.
    async fn thread_after_steps(steps: usize) -> String {
        for _ in 0..steps {
            std::thread::sleep(STALL);
            tokio::task::yield_now().await;
        }
        std::thread::current().name().unwrap_or_default().to_owned()
    }

    #[tokio::test]
    async fn a_query_leaves_the_prompt_threads_and_keeps_to_the_reserve_once_it_stalls() {
        let real = Arc::into_inner(Scheduler::new(Host::real(NodeId(1)))).unwrap();
        let scheduler = Arc::new(Scheduler { read_times: made_up_times, ..real });
        let ((done, names), shared) = (tokio::sync::oneshot::channel(), scheduler.clone());
        scheduler.tasks().spawn(async move {
            let mut names = vec![thread_after_steps(1).await];
            let start = thread_time();
            while thread_time() - start <= PROMPT_TIME {}
            names.push(thread_after_steps(3).await);
            RUN_MILLIS.store(1, Relaxed);
            // A thread judges on its third step, and the task may wander over all of them.
            for _ in 0..3 * lg_threads::own_cores() {
                if thread_after_steps(1).await != "background" {
                    break;
                }
            }
            names.push(thread_after_steps(0).await);
            shared.full_until.store(0, Relaxed);
            names.push(thread_after_steps(1).await);
            done.send(names).unwrap();
        });
        assert_eq!(names.await.unwrap(), ["prompt", "background", "reserve", "reserve"]);
        let next = scheduler.tasks();
        next.skip_prompt_time();
        assert_eq!(next.tier(Instant::now()), Tier::Background);
    }
}
