//! A node's busy threads: the core thread, and those that take SQL sessions off it where cores allow.
//!
//! The core thread has every connection to a peer, so each of its turns writes to all of them at once.
//! Sessions are about half of the work. They have the second thread, and any more are [spares](Home).
//!
//! A turn of the loop costs much the same for one request as for twenty: a wake-up, a read and a write
//! for each peer, and an fsync. So a node with one core at most naps before it waits for more. Whatever arrives
//! meanwhile shares the next turn. With more cores that saves little, and delays every hop.

use std::cell::Cell;
use std::io;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

use crate::cores::{cores, share_cores_among};
use crate::crowd::Home;

/// Deeply nested SQL is planned on these threads.
const STACK_BYTES: usize = 32 << 20;
/// Shards' reads and writes may take 80 between them. The rest go on computing while the disk hangs.
const BLOCKING_THREADS: usize = 112;
/// Tasks to run before the sockets are polled and the transport writes. Tokio's 61 cuts batches short.
const TASKS_PER_TURN: u32 = 400;
/// After a shorter turn there is little to gather.
const NAP_AFTER: Duration = Duration::from_micros(100);
const LONGEST_NAP: Duration = Duration::from_micros(200);

/// Two threads of sessions are as many as the core thread can feed.
pub fn default_threads(local_nodes: usize) -> usize {
    (cores() / local_nodes).saturating_sub(1).clamp(1, 3)
}

#[derive(Clone, Copy)]
pub struct Config {
    pub threads: usize,
    pub local_nodes: usize,
    pub naps: bool,
}

/// Runs `serve` on the core thread, and gives it the home for sessions.
pub fn run<F: Future<Output: Send + 'static>>(
    config: Config,
    serve: impl FnOnce(Home) -> F + Send + 'static,
) -> io::Result<F::Output> {
    share_cores_among(config.local_nodes);
    let core = build(&config)?;
    let home = match config.threads {
        1 => Home::start(core.handle().clone(), 0)?,
        threads => {
            let runtime = build(&config)?;
            let home = Home::start(runtime.handle().clone(), threads - 2)?;
            start("sessions", runtime, std::future::pending::<()>)?;
            home
        }
    };
    Ok(start("core", core, || serve(home))?.join().expect("a panic aborts"))
}

fn build(config: &Config) -> io::Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    if cores() > config.local_nodes {
        thread_local!(static WOKE: Cell<Instant> = Cell::new(Instant::now()));
        builder.on_thread_unpark(|| WOKE.set(Instant::now())).on_thread_park(|| {
            if crate::knobs::on(11) || crate::knobs::on(12) {
                let turn = crate::knobs::get(if std::thread::current().name() == Some("core") { 11 } else { 12 });
                let left = Duration::from_micros(turn).saturating_sub(WOKE.get().elapsed());
                if left > Duration::from_micros(100) { std::thread::sleep(left - Duration::from_micros(50)); }
            }
        });
    } else if config.naps {
        thread_local!(static WOKE: Cell<Instant> = Cell::new(Instant::now()));
        builder.on_thread_unpark(|| WOKE.set(Instant::now())).on_thread_park(|| {
            let worked = WOKE.get().elapsed();
            if worked > NAP_AFTER {
                std::thread::sleep(LONGEST_NAP.min(worked));
            }
        });
    }
    builder.event_interval(TASKS_PER_TURN).max_blocking_threads(BLOCKING_THREADS);
    builder.thread_name("worker").thread_stack_size(STACK_BYTES).enable_all().build()
}

pub(crate) fn thread(name: &str) -> std::thread::Builder {
    std::thread::Builder::new().name(name.into()).stack_size(STACK_BYTES)
}

/// Runs `runtime` on a thread of its own, until `work` ends.
fn start<F: Future<Output: Send + 'static>>(
    name: &str,
    runtime: Runtime,
    work: impl FnOnce() -> F + Send + 'static,
) -> io::Result<JoinHandle<F::Output>> {
    thread(name).spawn(move || {
        let result = runtime.block_on(work());
        // Dropping it would wait for a disk that may have hung.
        std::mem::forget(runtime);
        result
    })
}
