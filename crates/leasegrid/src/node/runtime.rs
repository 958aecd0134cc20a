//! The core runtime, and how it gathers work into batches.
//!
//! A turn of the loop costs much the same for one request as for twenty: a wake-up, a read and a write
//! for each peer, and an fsync. So a busy node that is short of cores naps before it waits for more.
//! Whatever arrives meanwhile shares the next turn, and its senders have no sleeping thread to wake.
//! With a core to itself a node does not nap, since that would only add delay.

use std::sync::Arc;
use std::time::Duration;

use lg_types::Host;
use tokio::runtime::{Builder, Runtime};

use super::Config;

/// Deeply nested SQL is planned on these threads.
pub const STACK_BYTES: usize = 32 << 20;
/// Each waits on the disk. More would only lengthen its queue.
const BLOCKING_THREADS: usize = 64;
/// Tasks to run before the sockets are polled and the transport writes. Tokio's 61 cuts batches short.
const TASKS_PER_TURN: u32 = 400;
/// With fewer requests in flight there is nothing to gather, and a nap would only delay them.
const NAP_FROM_REQUESTS: u64 = 6;
const NAP_PER_REQUEST: Duration = Duration::from_micros(15);
const LONGEST_NAP: Duration = Duration::from_micros(300);

pub fn build(config: &Config, host: Arc<Host>) -> std::io::Result<Runtime> {
    let (threads, cores) = (config.threads, lg_types::threads::cores());
    lg_types::threads::share_cores_among(config.local_nodes);
    let mut builder = if threads == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    if threads == 1 && cores / 2 < config.local_nodes {
        builder.event_interval(TASKS_PER_TURN).on_thread_park(move || {
            let requests = host.meters.requests_in_flight.get();
            if requests >= NAP_FROM_REQUESTS {
                std::thread::sleep(LONGEST_NAP.min(NAP_PER_REQUEST * requests as u32));
            }
        });
    }
    builder.on_thread_start(lg_types::threads::use_all_cores);
    builder.worker_threads(threads).max_blocking_threads(BLOCKING_THREADS);
    builder.thread_name("worker").thread_stack_size(STACK_BYTES).enable_all().build()
}
