//! Keeps a busy core thread on one core.
//!
//! The thread is bound by cache misses, and it sleeps thousands of times a second. Left alone, the kernel
//! often wakes it on another core, where nothing is cached. Nodes that share a machine each take a different
//! core, by locking a file for it, and give it back when they are idle or find it crowded.

use std::fs::File;
use std::io;
use std::time::Duration;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const PERIOD: Duration = Duration::from_millis(250);
/// Looking is a tenth of all that an idle node does.
const IDLE_PERIOD: Duration = Duration::from_secs(1);
/// Shares of a core, at which a thread takes one and gives it back.
const BUSY: f64 = 0.2;
const IDLE: f64 = 0.05;

/// Runs for as long as `thread` does. Call it from a thread that may use every core.
pub fn keep(thread: Pid) -> io::Result<()> {
    let all = sched_getaffinity(None)?;
    // From the top, since the low cores take most interrupts.
    let cores: Vec<usize> = (0..CpuSet::MAX_CPU).rev().filter(|&core| all.is_set(core)).collect();
    let mut candidates = cores.iter().copied().cycle();
    let (mut seat, mut before) = (None, seconds_run_and_queued(thread)?);
    let mut period = PERIOD;
    loop {
        std::thread::sleep(period);
        let now = seconds_run_and_queued(thread)?;
        let [ran, queued] = [0, 1].map(|kind| (now[kind] - before[kind]) / period.as_secs_f64());
        period = if ran < IDLE { IDLE_PERIOD } else { PERIOD };
        before = now;
        if seat.take_if(|_| ran < IDLE || queued > ran / 2.0).is_some() {
            sched_setaffinity(Some(thread), &all)?;
        } else if seat.is_none()
            && ran > BUSY
            && queued < ran
            && let Some((core, lock)) = candidates.by_ref().take(cores.len()).find_map(claim)
        {
            let mut one = CpuSet::new();
            one.set(core);
            sched_setaffinity(Some(thread), &one)?;
            seat = Some(lock);
        }
    }
}

fn claim(core: usize) -> Option<(usize, File)> {
    let path = std::env::temp_dir().join(format!("leasegrid-core-{core}.lock"));
    let file = File::open(&path).or_else(|_| File::create_new(&path)).ok()?;
    file.try_lock().ok().map(|()| (core, file))
}

fn seconds_run_and_queued(thread: Pid) -> io::Result<[f64; 2]> {
    let text = std::fs::read_to_string(format!("/proc/self/task/{thread}/schedstat"))?;
    let mut nanoseconds = text.split_whitespace().map(|field| field.parse().unwrap_or(0.0));
    Ok([(); 2].map(|()| nanoseconds.next().unwrap_or(0.0) / 1e9))
}
