//! The cores that a process may use.

use std::num::NonZero;
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use rustix::process::Pid;

pub fn cores() -> usize {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get));
    *CORES
}

static LOCAL_NODES: OnceLock<usize> = OnceLock::new();

pub fn share_cores_among(local_nodes: usize) {
    let _ = LOCAL_NODES.set(local_nodes.max(1));
}

pub fn local_nodes() -> usize {
    LOCAL_NODES.get().copied().unwrap_or(1)
}

/// Twice this node's share, since nodes are not all busy at once. More threads would only each keep
/// memory of their own, and wake to find nothing to do.
pub fn own_cores() -> usize {
    (2 * cores()).div_ceil(local_nodes()).max(2).min(cores())
}

/// How long a thread of this process has been on a core, and how long it has been ready but without one.
pub fn times_run_and_queued(thread: Pid) -> std::io::Result<[Duration; 2]> {
    let text = std::fs::read_to_string(format!("/proc/self/task/{thread}/schedstat"))?;
    let mut nanoseconds = text.split_whitespace().map(|field| field.parse().unwrap_or(0));
    Ok([(); 2].map(|()| Duration::from_nanos(nanoseconds.next().unwrap_or(0))))
}
