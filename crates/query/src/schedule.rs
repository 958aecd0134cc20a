//! Which threads a query's tasks run on.
//!
//! A query starts at normal priority, so a small one is answered promptly on any machine. Once it has had
//! a few milliseconds, it moves to threads that get only what leases and writes leave over. If those find
//! that nothing is left, it moves to threads with a low but certain share, until there is time to spare again.
//! On both, roles take [`turns`].

mod turns;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, poll_fn};
use lg_memory::Work;
use lg_threads::pools::{on_spare_time, thread_time};
use lg_threads::times_run_and_queued;
use lg_types::Host;
use rustix::thread::gettid;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::turns::Turns;
use crate::share::Claim;
use crate::straggler::Steps;

/// The processor time that a query may take on one node at normal priority.
const PROMPT_TIME: Duration = Duration::from_millis(30);
/// A query that has had this much on one node is not short, whatever was expected.
const SHORT_TIME: Duration = Duration::from_secs(1);
/// A thread that has waited this long for a core, and run for under a twentieth of that, is starved.
/// Queries that only wait for each other do not come near it.
const STALL: Duration = Duration::from_millis(500);
const STALL_RATIO: u32 = 20;

thread_local! {
    static LAST_READING: Cell<Reading> = Cell::new(Reading { at: Instant::now(), times: [Duration::ZERO; 3] });
}

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    /// A thread's [`times_run_and_queued`], and how long all background threads had run.
    times: [Duration; 3],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Tier {
    Prompt,
    Background,
    Reserve,
}

pub struct Scheduler {
    host: Arc<Host>,
    is_machine_full: AtomicBool,
    background_micros: AtomicU64,
    background_turns: Arc<Turns>,
    reserve_turns: Arc<Turns>,
    read_times: fn() -> Option<[Duration; 2]>,
    on_spare_time: fn(Box<dyn FnOnce() + Send>) -> std::io::Result<()>,
}

/// The tasks of one query on one node, which change threads together.
pub struct Tasks {
    scheduler: Arc<Scheduler>,
    claim: Claim,
    spent_micros: AtomicU64,
    /// As in [`Steps`].
    step_micros: [AtomicU64; 2],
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
            is_machine_full: false.into(),
            background_micros: 0.into(),
            background_turns: Turns::new(lg_threads::own_cores()),
            reserve_turns: Turns::new(lg_threads::pools::reserve_threads()),
            read_times: || times_run_and_queued(gettid()).ok(),
            on_spare_time,
        })
    }

    pub fn tasks(self: &Arc<Self>) -> Arc<Tasks> {
        self.tasks_of(Claim::NOBODY)
    }

    pub fn tasks_of(self: &Arc<Self>, claim: Claim) -> Arc<Tasks> {
        Arc::new(Tasks {
            scheduler: self.clone(),
            claim,
            spent_micros: 0.into(),
            step_micros: Default::default(),
            work: Work::default(),
        })
    }

    /// Most of a starved thread's wait lies between its steps, where only the kernel can count it.
    /// That thread may only be on the wrong core, so the machine is full only if the others starve too.
    fn look_for_stall(self: &Arc<Self>) {
        let (last, at) = (LAST_READING.get(), Instant::now());
        if at - last.at > STALL
            && let Some([ran, waited]) = (self.read_times)()
        {
            let times = [ran, waited, Duration::from_micros(self.background_micros.load(Relaxed))];
            LAST_READING.set(Reading { at, times });
            let [ran, waited, all_ran] = [0, 1, 2].map(|kind| times[kind].saturating_sub(last.times[kind]));
            if waited > STALL.max(STALL_RATIO * ran.max(all_ran / lg_threads::own_cores() as u32)) {
                self.use_reserve_while_full();
            }
        }
    }

    fn use_reserve_while_full(self: &Arc<Self>) {
        let scheduler = self.clone();
        let leave = move || scheduler.is_machine_full.store(false, Relaxed);
        if !self.is_machine_full.swap(true, Relaxed) && (self.on_spare_time)(Box::new(leave.clone())).is_err()
        {
            leave();
        }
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

    pub fn steps(&self) -> Steps {
        let [lasted, ran] =
            self.step_micros.each_ref().map(|micros| Duration::from_micros(micros.load(Relaxed)));
        Steps { lasted, ran }
    }

    /// Fails whatever they are computing.
    pub fn cancel(&self) {
        self.work.cancel();
    }

    fn place(self: Arc<Self>, work: BoxFuture<'static, ()>) {
        let (tier, scheduler, mut work) = (self.tier(), self.scheduler.clone(), Some(work));
        let own = self.clone();
        let task = poll_fn(move |cx| {
            match tier {
                // The other threads do this at a timer's signal, but these may hold locks that requests need.
                Tier::Prompt => lg_threads::keep_pace(),
                Tier::Background => self.scheduler.look_for_stall(),
                Tier::Reserve => {}
            }
            if let Some(work) = work.take_if(|_| self.tier() != tier) {
                self.clone().place(work);
            }
            let (began, before) = (Instant::now(), thread_time());
            let step = work.as_mut().map_or(Poll::Ready(()), |work| self.work.run(|| work.poll_unpin(cx)));
            let ran = (thread_time() - before).as_micros() as u64;
            self.spent_micros.fetch_add(ran, Relaxed);
            if tier == Tier::Background {
                self.scheduler.background_micros.fetch_add(ran, Relaxed);
            }
            self.step_micros[0].fetch_add(began.elapsed().as_micros() as u64, Relaxed);
            self.step_micros[1].fetch_add(ran, Relaxed);
            step
        });
        let (runtime, turns) = match tier {
            Tier::Prompt => return drop(scheduler.host.prompt_runtime().spawn(task)),
            Tier::Background => (scheduler.host.background_runtime(), &scheduler.background_turns),
            Tier::Reserve => (scheduler.host.reserve_runtime(), &scheduler.reserve_turns),
        };
        runtime.spawn(turns.clone().run(move || own.claim(), task));
    }

    fn claim(&self) -> Claim {
        let is_short = self.claim.is_short && self.spent_micros.load(Relaxed) < SHORT_TIME.as_micros() as u64;
        Claim { is_short, ..self.claim }
    }

    fn tier(&self) -> Tier {
        if self.spent_micros.load(Relaxed) < PROMPT_TIME.as_micros() as u64 {
            Tier::Prompt
        } else if self.scheduler.is_machine_full.load(Relaxed) {
            Tier::Reserve
        } else {
            Tier::Background
        }
    }
}

#[cfg(test)]
mod tests {
    use lg_types::NodeId;
    use parking_lot::Mutex;

    use super::*;

    static RUN_MILLIS: AtomicU64 = AtomicU64::new(1000);
    static FOUND: Mutex<Option<Box<dyn FnOnce() + Send>>> = Mutex::new(None);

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
    async fn a_query_leaves_the_prompt_threads_and_uses_the_reserve_only_while_all_starve() {
        let real = Arc::into_inner(Scheduler::new(Host::real(NodeId(1)))).unwrap();
        let on_spare_time = |found| {
            *FOUND.lock() = Some(found);
            Ok(())
        };
        let scheduler = Arc::new(Scheduler { read_times: made_up_times, on_spare_time, ..real });
        let ((done, names), shared) = (tokio::sync::oneshot::channel(), scheduler.clone());
        scheduler.tasks().spawn(async move {
            let mut names = vec![thread_after_steps(1).await];
            let start = thread_time();
            while thread_time() - start <= PROMPT_TIME {}
            names.push(thread_after_steps(3).await);
            RUN_MILLIS.store(1, Relaxed);
            for _ in 0..6 {
                // Meanwhile other threads run, for an hour.
                shared.background_micros.fetch_add(3_600_000_000, Relaxed);
                assert_eq!(thread_after_steps(1).await, "background");
            }
            // A thread judges on its third step, and the task may wander over all of them.
            for _ in 0..3 * lg_threads::own_cores() {
                if thread_after_steps(1).await != "background" {
                    break;
                }
            }
            names.push(thread_after_steps(0).await);
            RUN_MILLIS.store(1000, Relaxed);
            FOUND.lock().take().unwrap()();
            names.push(thread_after_steps(1).await);
            done.send(names).unwrap();
        });
        assert_eq!(names.await.unwrap(), ["prompt", "background", "reserve", "background"]);
    }
}
