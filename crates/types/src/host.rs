//! What a node takes from its machine: time, randomness and threads. A simulator supplies its own.
//!
//! Leases, logs and the transport share the node's core runtime, where nothing may block or compute
//! for more than about 100 µs. Everything longer goes to [`Host::blocking`] or [`Host::background`].

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use lg_threads::{Sleeper, pools};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::cluster::Timeline;
use crate::release::{Release, Version, Versions};
use crate::{BootId, Clock, Meters, NodeId, Timestamp, WallClock};

pub struct Host {
    pub node: NodeId,
    pub boot: BootId,
    pub clock: Clock,
    pub wall: WallClock,
    pub meters: Meters,
    pub release: Release,
    /// Zero until a disk or a map has named one.
    active: AtomicU8,
    /// That of the latest map.
    finalized: AtomicU8,
    timeline: Mutex<Arc<Timeline>>,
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
            release: Release::own(),
            active: AtomicU8::new(0),
            finalized: AtomicU8::new(Version::MAX),
            timeline: Mutex::default(),
            rng: Mutex::new(rng),
            simulated,
        })
    }

    /// For a host that has only just been made.
    pub fn running(self: Arc<Host>, release: Release) -> Arc<Host> {
        Arc::new(Host { release, ..Arc::into_inner(self).expect("nothing shares it yet") })
    }

    /// What to write to disks and to other nodes. It only rises, and others may know of a rise first.
    pub fn active_version(&self) -> Version {
        self.active.load(Relaxed).max(self.release.oldest)
    }

    /// Whose answers and features clients get. It is below the active one only if a release has been skipped.
    pub fn finalized_version(&self) -> Version {
        self.finalized.load(Relaxed).min(self.active_version())
    }

    pub fn set_finalized(&self, version: Version) {
        self.finalized.store(version, Relaxed);
    }

    pub fn versions(&self) -> Versions {
        self.release.versions(self.active.load(Relaxed))
    }

    /// For control, once this version is committed. Returns whether that is news.
    pub fn activate(&self, version: Version) -> bool {
        self.active.fetch_max(version, Relaxed) < version
    }

    /// That of the latest map.
    pub fn timeline(&self) -> Arc<Timeline> {
        self.timeline.lock().clone()
    }

    pub fn set_timeline(&self, timeline: Arc<Timeline>) {
        *self.timeline.lock() = timeline;
    }

    /// How long the cluster has run since `then`, whatever leaps its clock has made.
    pub fn age(&self, then: Timestamp) -> Duration {
        let now = self.clock.now();
        self.timeline().between(then, now)
    }

    /// The time that has this [`Host::age`].
    pub fn ago(&self, age: Duration) -> Timestamp {
        let now = self.clock.now();
        self.timeline().before(now, age)
    }

    pub fn random(&self) -> u64 {
        self.rng.lock().u64(..)
    }

    /// How long the calling thread has run. A simulated one takes no time.
    pub fn thread_time(&self) -> Duration {
        if self.simulated { Duration::ZERO } else { pools::thread_time() }
    }

    /// Starts a [`Sleeper`], and returns what reads it. A simulated node has none, which keeps no time.
    pub fn start_sleeper(&self) -> impl Fn() -> Duration + Send + use<> {
        let sleeper = (!self.simulated).then(Sleeper::start).and_then(Result::ok);
        move || sleeper.as_ref().map_or(Duration::ZERO, Sleeper::time_kept)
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

    pub fn statement_runtime(&self) -> Handle {
        self.runtime(pools::statements)
    }

    pub fn prompt_runtime(&self) -> Handle {
        self.runtime(pools::prompt)
    }

    pub fn background_runtime(&self) -> Handle {
        self.runtime(pools::background)
    }

    pub fn reserve_runtime(&self) -> Handle {
        self.runtime(pools::reserve)
    }

    pub fn upkeep_runtime(&self) -> Handle {
        self.runtime(pools::upkeep)
    }

    /// For a task that serving threads will wake.
    pub fn spawn_upkeep<F: Future<Output: Send> + Send + 'static>(&self, task: F) -> JoinHandle<F::Output> {
        self.upkeep_runtime().spawn(lg_threads::relayed(task))
    }

    fn runtime(&self, pool: fn() -> &'static Handle) -> Handle {
        if self.simulated { Handle::current() } else { pool().clone() }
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
