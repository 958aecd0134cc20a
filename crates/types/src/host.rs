//! What a node takes from its machine: time, randomness and threads. A simulator supplies its own.
//!
//! Leases, logs and the transport share the node's core runtime, where nothing may block or compute
//! for more than about 100 µs. Everything longer goes to [`Host::blocking`] or [`Host::background`].

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;

use crate::{BootId, Clock, Meters, NodeId, WallClock, threads};

pub struct Host {
    pub node: NodeId,
    pub boot: BootId,
    pub clock: Clock,
    pub wall: WallClock,
    pub meters: Meters,
    rng: Mutex<fastrand::Rng>,
    simulated: bool,
}

impl Host {
    pub fn real(node: NodeId) -> Arc<Host> {
        // The standard library keys this hasher from the operating system's entropy.
        let seed = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), WallClock::REAL.now());
        Host::new(node, WallClock::REAL, seed, false)
    }

    /// Runs everything on the current runtime, so that a seed decides the whole run.
    pub fn simulated(node: NodeId, unix_time: Duration, seed: u64) -> Arc<Host> {
        Host::new(node, WallClock::simulated(unix_time), seed, true)
    }

    fn new(node: NodeId, wall: WallClock, seed: u64, simulated: bool) -> Arc<Host> {
        let mut rng = fastrand::Rng::with_seed(seed);
        let boot = BootId(rng.u64(..));
        Arc::new(Host {
            node,
            boot,
            clock: Clock::new(node),
            wall,
            meters: Meters::default(),
            rng: Mutex::new(rng),
            simulated,
        })
    }

    pub fn random(&self) -> u64 {
        self.rng.lock().u64(..)
    }

    /// Short work that a client is waiting for, such as a disk read or a page's decoding.
    pub async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.simulated { work() } else { join(tokio::task::spawn_blocking(work)).await }
    }

    /// [`Host::blocking`] for work that delivers its own result, which saves a task and a wake-up.
    pub fn spawn_blocking(&self, work: impl FnOnce() + Send + 'static) {
        if self.simulated { work() } else { drop(tokio::task::spawn_blocking(work)) }
    }

    /// Heavy work, such as a query's, on threads that give way to all others.
    pub async fn background<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        join(self.background_runtime().spawn(async { work() })).await
    }

    /// Queries begin here, at normal priority. Like the runtimes below, it is started on first use.
    pub fn prompt_runtime(&self) -> Handle {
        static RUNTIME: OnceLock<Runtime> = OnceLock::new();
        self.runtime(&RUNTIME, "prompt", threads::own_cores().min(4), threads::use_all_cores)
    }

    /// Large queries run here, on what every other thread leaves of the machine.
    pub fn background_runtime(&self) -> Handle {
        static RUNTIME: OnceLock<Runtime> = OnceLock::new();
        // A thread inherits the idle class and may not leave it, so these must not be the ones to start the reserve.
        self.reserve_runtime();
        self.runtime(&RUNTIME, "background", threads::own_cores(), lower_priority)
    }

    /// Large queries move here while nothing is left, and get a low share of the machine.
    pub fn reserve_runtime(&self) -> Handle {
        static RUNTIME: OnceLock<Runtime> = OnceLock::new();
        self.runtime(&RUNTIME, "reserve", threads::own_cores(), lower_share)
    }

    /// For flushes, compaction and repair, which must keep up on a busy machine.
    pub fn upkeep_runtime(&self) -> Handle {
        static RUNTIME: OnceLock<Runtime> = OnceLock::new();
        self.runtime(&RUNTIME, "upkeep", 4, lower_share)
    }

    fn runtime(&self, once: &OnceLock<Runtime>, name: &str, threads: usize, prepare: fn()) -> Handle {
        if self.simulated {
            return Handle::current();
        }
        let start = || {
            let mut builder = Builder::new_multi_thread();
            builder.thread_name(name).worker_threads(threads).thread_stack_size(16 << 20);
            builder.on_thread_start(prepare).enable_all().build().expect("the threads start")
        };
        once.get_or_init(start).handle().clone()
    }
}

async fn join<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        // A new panic, since resuming the old one would bypass the hook that ends the process.
        Err(Ok(_reported)) => panic!("work on another thread panicked"),
        // The runtime is shutting down, and will drop this task too.
        Err(Err(_cancelled)) => std::future::pending().await,
    }
}

/// Any waking thread of normal priority preempts this one at once.
fn lower_priority() {
    threads::use_all_cores();
    #[cfg(target_os = "linux")]
    // SAFETY: the call reads one valid struct and changes only the calling thread's scheduling.
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed());
    }
}

/// About a tenth of the share of a normal thread.
fn lower_share() {
    threads::use_all_cores();
    #[cfg(target_os = "linux")]
    // SAFETY: the call takes no pointer, and on Linux changes only the calling thread's priority.
    unsafe {
        libc::nice(10);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_reserve_is_not_of_the_idle_class_though_an_idle_thread_asks_for_it_first() {
        // SAFETY: the call takes no pointer.
        let class = || unsafe { libc::sched_getscheduler(0) };
        let (host, asking) = (Host::real(NodeId(1)), Host::real(NodeId(1)));
        let (idle, reserve) = host.background(move || (class(), asking.reserve_runtime())).await;
        let reserve = reserve.spawn(async move { class() }).await.unwrap();
        assert_eq!([idle, reserve], [libc::SCHED_IDLE, class()]);
    }
}
