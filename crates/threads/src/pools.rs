//! The threads for long work. Each pool starts on first use, so that an idle node costs little.

use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::cores::{cores, local_nodes, own_cores};
use crate::{courtesy, quota, relay};

const STACK_BYTES: usize = 16 << 20;
/// For deeply nested statements. Untouched pages cost nothing.
const STATEMENT_STACK_BYTES: usize = 64 << 20;
/// An idle-class thread that gets the first of these within the second has found time to spare. On a full machine it
/// gets one slice of 3 or 4 ms every few seconds.
const PROBE: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];

static BEFORE_LOWERING: OnceLock<fn()> = OnceLock::new();

/// Has each thread of low priority call this as it starts.
pub fn before_lowering(prepare: fn()) {
    BEFORE_LOWERING.get_or_init(|| prepare);
}

/// Queries begin here, at normal priority.
pub fn prompt() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    POOL.get_or_init(|| start("prompt", own_cores().min(4), STACK_BYTES, || {})).handle()
}

/// Large queries run here, on what every other thread leaves of the machine.
pub fn background() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    // A thread inherits the idle class and may not leave it, so these must not be the ones to start the reserve.
    reserve();
    POOL.get_or_init(|| start_courteous("background", own_cores(), lower_priority, courtesy::starts_work))
        .handle()
}

/// Large queries move here while nothing is left, and get a low share of the machine, in short slices.
/// It fills half the cores at most, so that [`on_spare_time`] can tell when the others are free.
pub fn reserve() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    POOL.get_or_init(|| {
        start_courteous("reserve", reserve_threads(), short_slices, courtesy::starts_work_in_slices)
    })
    .handle()
}

pub fn reserve_threads() -> usize {
    cores().div_ceil(2 * local_nodes())
}

/// Calls `found` once a thread of the idle class gets a fair part of a core.
pub fn on_spare_time(found: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    let probe = || {
        let ([wanted, within], ran, began) = (PROBE, thread_time(), Instant::now());
        courtesy::starts_work();
        while thread_time() - ran < wanted && began.elapsed() < within {}
        courtesy::stops_work();
        began.elapsed() < within
    };
    let watch = move || {
        lower_priority();
        while !probe() {
            // The kernel looks for a free core when a thread wakes.
            std::thread::sleep(PROBE[0]);
        }
        found();
    };
    std::thread::Builder::new().name("probe".into()).spawn(watch).map(drop)
}

/// How long the calling thread has run.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// For flushes, compaction and repair, which must keep up on a busy machine.
pub fn upkeep() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    POOL.get_or_init(|| match quota::applies() {
        true => start_courteous("upkeep", 4, lower_share, courtesy::starts_work),
        false => start("upkeep", 4, STACK_BYTES, lower_share),
    })
    .handle()
}

/// For connections to object stores. It is the only pool with sockets of its own, so it may fail to start.
pub fn archives() -> std::io::Result<Handle> {
    static POOL: Mutex<Option<Runtime>> = Mutex::new(None);
    let mut pool = POOL.lock().unwrap_or_else(PoisonError::into_inner);
    let runtime = match pool.take() {
        Some(runtime) => runtime,
        None => builder("archives", 2, STACK_BYTES, lower_share).enable_io().build()?,
    };
    Ok(pool.insert(runtime).handle().clone())
}

/// For a session's large statements.
pub fn statements() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    POOL.get_or_init(|| start("sql", cores().clamp(2, 4), STATEMENT_STACK_BYTES, || {})).handle()
}

/// A thousand gateways may dial a new owner at once, and on the core thread their signatures would silence it
/// for long enough to be taken for dead.
pub fn handshakes() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    POOL.get_or_init(|| start("handshakes", 1, STACK_BYTES, || {})).handle()
}

fn start(name: &str, threads: usize, stack_bytes: usize, prepare: fn()) -> Runtime {
    builder(name, threads, stack_bytes, prepare).build().expect("the threads start")
}

fn start_courteous(name: &str, threads: usize, prepare: fn(), starts_work: fn()) -> Runtime {
    let mut builder = builder(name, threads, STACK_BYTES, move || {
        prepare();
        courtesy::at_first_step(starts_work);
    });
    builder.on_thread_unpark(starts_work).on_thread_park(courtesy::stops_work);
    builder.build().expect("the threads start")
}

fn builder(
    name: &str,
    threads: usize,
    stack_bytes: usize,
    prepare: impl Fn() + Send + Sync + 'static,
) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(threads).thread_stack_size(stack_bytes);
    // No I/O driver, which takes file descriptors: a pool must also start while the node has none left.
    builder.on_thread_start(prepare).enable_time();
    builder
}

fn prepare_to_lower() {
    relay::prepare_to_lower();
    BEFORE_LOWERING.get().into_iter().for_each(|prepare| prepare());
}

/// Any waking thread of normal priority preempts this one at once.
fn lower_priority() {
    prepare_to_lower();
    #[cfg(target_os = "linux")]
    // SAFETY: the call reads one valid struct and changes only the calling thread's scheduling.
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed());
    }
}

/// About a third of the share of a normal thread, which this one never preempts. Since Linux 6.12 the kernel must be
/// told of the slices, or each yield would forfeit the rest of a long one.
fn short_slices() {
    prepare_to_lower();
    #[cfg(target_os = "linux")]
    // SAFETY: all zeroes are valid attributes, and the call changes only the calling thread's scheduling.
    unsafe {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: libc::SCHED_BATCH as u32,
            sched_nice: niceness(5),
            sched_runtime: courtesy::SLICE.as_nanos() as u64,
            ..std::mem::zeroed()
        };
        libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
    }
}

/// About a tenth of the share of a normal thread.
fn lower_share() {
    prepare_to_lower();
    #[cfg(target_os = "linux")]
    // SAFETY: the call takes no pointer, and on Linux changes only the calling thread's priority.
    unsafe {
        libc::setpriority(libc::PRIO_PROCESS, 0, niceness(10));
    }
}

/// So many steps below the process, whichever thread has started this one. But no thread may rise.
#[cfg(target_os = "linux")]
fn niceness(steps: i32) -> i32 {
    // SAFETY: the calls take no pointer.
    let [process, own] =
        [std::process::id(), 0].map(|id| unsafe { libc::getpriority(libc::PRIO_PROCESS, id) });
    (process + steps).clamp(own, 19)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_has_work_from_its_start_is_courteous_too() {
        static HAS_WORK: std::sync::Barrier = std::sync::Barrier::new(2);
        static STARTED: OnceLock<()> = OnceLock::new();
        let prepare = || {
            prepare_to_lower();
            HAS_WORK.wait();
        };
        let pool = start_courteous("test", 1, prepare, || *STARTED.get_or_init(|| ()));
        let task = pool.spawn(crate::relayed(async { STARTED.get().is_some() }));
        HAS_WORK.wait();
        assert!(futures::executor::block_on(task).unwrap());
    }

    #[test]
    fn a_thread_that_a_lowered_one_starts_sinks_no_further() {
        // SAFETY: the call takes no pointer.
        let read = || unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) };
        let lowered = move || {
            lower_share();
            read()
        };
        let both = move || [lowered(), std::thread::spawn(lowered).join().unwrap()];
        assert_eq!(std::thread::spawn(both).join().unwrap(), [(read() + 10).min(19); 2]);
    }

    #[tokio::test]
    async fn the_reserve_is_not_of_the_idle_class_though_an_idle_thread_asks_for_it_first() {
        // SAFETY: the call takes no pointer.
        let class = || unsafe { libc::sched_getscheduler(0) };
        let (idle, reserve) = background().spawn(async move { (class(), reserve()) }).await.unwrap();
        let reserve = reserve.spawn(async move { class() }).await.unwrap();
        assert_eq!([idle, reserve], [libc::SCHED_IDLE, libc::SCHED_BATCH]);
    }
}
