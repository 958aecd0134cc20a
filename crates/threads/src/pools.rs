//! The threads for long work. Each pool starts on first use, so that an idle node costs little.

use std::sync::OnceLock;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::cores::{cores, own_cores, use_all_cores};
use crate::courtesy;

const STACK_BYTES: usize = 16 << 20;
/// For deeply nested statements. Untouched pages cost nothing.
const STATEMENT_STACK_BYTES: usize = 64 << 20;

/// Queries begin here, at normal priority.
pub fn prompt() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    POOL.get_or_init(|| start("prompt", own_cores().min(4), STACK_BYTES, use_all_cores)).handle()
}

/// Large queries run here, on what every other thread leaves of the machine.
pub fn background() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    // A thread inherits the idle class and may not leave it, so these must not be the ones to start the reserve.
    reserve();
    POOL.get_or_init(|| {
        let mut builder = builder("background", own_cores(), STACK_BYTES, lower_priority);
        builder.on_thread_unpark(courtesy::starts_work).on_thread_park(courtesy::stops_work);
        builder.build().expect("the threads start")
    })
    .handle()
}

/// Large queries move here while nothing is left, and get a low share of the machine.
pub fn reserve() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    POOL.get_or_init(|| start("reserve", own_cores(), STACK_BYTES, lower_share)).handle()
}

/// For flushes, compaction and repair, which must keep up on a busy machine.
pub fn upkeep() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    POOL.get_or_init(|| start("upkeep", 4, STACK_BYTES, lower_share)).handle()
}

/// For a session's large statements.
pub fn statements() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    POOL.get_or_init(|| start("sql", cores().clamp(2, 4), STATEMENT_STACK_BYTES, use_all_cores)).handle()
}

/// A thousand gateways may dial a new owner at once, and on the core thread their signatures would silence it
/// for long enough to be taken for dead.
pub fn handshakes() -> &'static Handle {
    static POOL: OnceLock<Runtime> = OnceLock::new();
    POOL.get_or_init(|| start("handshakes", 1, STACK_BYTES, use_all_cores)).handle()
}

fn start(name: &str, threads: usize, stack_bytes: usize, prepare: fn()) -> Runtime {
    builder(name, threads, stack_bytes, prepare).build().expect("the threads start")
}

fn builder(name: &str, threads: usize, stack_bytes: usize, prepare: fn()) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.thread_name(name).worker_threads(threads).thread_stack_size(stack_bytes);
    // No I/O driver, which takes file descriptors: a pool must also start while the node has none left.
    builder.on_thread_start(prepare).enable_time();
    builder
}

/// Any waking thread of normal priority preempts this one at once.
fn lower_priority() {
    use_all_cores();
    courtesy::prepare();
    #[cfg(target_os = "linux")]
    // SAFETY: the call reads one valid struct and changes only the calling thread's scheduling.
    unsafe {
        libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed());
    }
}

/// About a tenth of the share of a normal thread.
fn lower_share() {
    use_all_cores();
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
        let (idle, reserve) = background().spawn(async move { (class(), reserve()) }).await.unwrap();
        let reserve = reserve.spawn(async move { class() }).await.unwrap();
        assert_eq!([idle, reserve], [libc::SCHED_IDLE, class()]);
    }
}
