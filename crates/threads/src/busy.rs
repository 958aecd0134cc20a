//! A node's busy threads: the core thread, and those that take SQL sessions off it where cores allow.
//!
//! The core thread has every connection to a peer, so each of its turns writes to all of them at once.
//! Sessions are about half of the work. The other threads are in pairs, each of them a [home](Home) for sessions and its spare.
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
use crate::crowd::{Home, Homes};

/// Deeply nested SQL is planned on these threads.
const STACK_BYTES: usize = 32 << 20;
/// Shards' reads and writes may take 80 between them. The rest go on computing while the disk hangs.
const BLOCKING_THREADS: usize = 112;
/// Tasks to run before the sockets are polled and the transport writes. Tokio's 61 cuts batches short.
const TASKS_PER_TURN: u32 = 400;
/// After a shorter turn there is little to gather.
const NAP_AFTER: Duration = Duration::from_micros(100);
const LONGEST_NAP: Duration = Duration::from_micros(200);
/// As many as the core thread can feed, if the node is only a gateway.
const MOST_HOMES: usize = 6;

pub fn default_threads(local_nodes: usize) -> usize {
    threads_for(cores() / local_nodes)
}

/// Sessions get half of a large node's cores. Journals and queries need the rest.
fn threads_for(cores: usize) -> usize {
    match cores / 4 {
        0 => cores.saturating_sub(1).max(1),
        homes => 1 + 2 * homes.min(MOST_HOMES),
    }
}

#[derive(Clone, Copy)]
pub struct Config {
    pub threads: usize,
    pub local_nodes: usize,
    pub naps: bool,
}

/// Runs `serve` on the core thread, and gives it the homes for sessions.
pub fn run<F: Future<Output: Send + 'static>>(
    config: Config,
    serve: impl FnOnce(Homes) -> F + Send + 'static,
) -> io::Result<F::Output> {
    share_cores_among(config.local_nodes);
    let core = build(&config)?;
    let homes = match config.threads - 1 {
        0 => Homes::new(Home::start(core.handle().clone(), 0)?, []),
        threads => {
            let pairs = (threads / 2).max(1);
            let others = (1..pairs).map(|_| start_home(&config, "more sessions", 1));
            // Only the first has a seat, and any odd thread.
            let first = start_home(&config, "sessions", threads + 1 - 2 * pairs)?;
            Homes::new(first, others.collect::<io::Result<Vec<_>>>()?)
        }
    };
    Ok(start("core", core, || serve(homes))?.join().expect("a panic aborts"))
}

fn start_home(config: &Config, name: &str, spare_threads: usize) -> io::Result<Home> {
    let runtime = build(config)?;
    let home = Home::start(runtime.handle().clone(), spare_threads)?;
    start(name, runtime, std::future::pending::<()>).map(|_| home)
}

fn build(config: &Config) -> io::Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    if config.naps && cores() <= config.local_nodes {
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

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn a_larger_node_has_more_threads() {
        assert_eq!([0, 1, 2, 3, 4, 7, 8, 16, 24, 192].map(threads_for), [1, 1, 1, 2, 3, 3, 5, 9, 13, 13]);
    }

    #[test]
    fn members_spread_evenly_over_a_home_for_each_pair_of_threads() {
        let spread = async |homes: Homes| {
            let ((ran, mut threads), mut counts) = (tokio::sync::mpsc::unbounded_channel(), HashMap::new());
            for _ in 0..12 {
                let ran = ran.clone();
                let member = async move {
                    ran.send(std::thread::current().id()).unwrap();
                    std::future::pending::<()>().await
                };
                homes.emptiest().spawn(member, Vec::new());
                *counts.entry(threads.recv().await.unwrap()).or_insert(0) += 1;
            }
            Vec::from_iter(counts.into_values())
        };
        for (threads, expected) in [(1, &[12][..]), (2, &[12]), (4, &[12]), (5, &[6, 6]), (8, &[4, 4, 4])] {
            assert_eq!(run(Config { threads, local_nodes: 1, naps: false }, spread).unwrap(), expected);
        }
    }
}
