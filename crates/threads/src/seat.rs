//! Gives a busy core thread a core to itself: its *seat*.
//!
//! Left alone, the kernel moves a thread to cores where nothing is cached, and runs whatever it wakes
//! in its place. Each hop of a request then waits for that too. Nodes that share a machine claim seats by
//! locking a file for each core, keep their other threads off all seats, and give theirs back when idle.
//! Idle-class threads delay nobody, so they may use what a seat has to spare, unless it is marked as full.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::cores::times_run_and_queued;

const PERIOD: Duration = Duration::from_millis(250);
/// Looking is a tenth of all that an idle node does.
const IDLE_PERIOD: Duration = Duration::from_secs(1);
/// Shares of a core, at which a thread takes a seat and gives it back.
const BUSY: f64 = 0.2;
const IDLE: f64 = 0.05;
/// Idle-class threads would gather there during its naps and then starve, each with a task that a query waits for.
const FULL: f64 = 0.4;
/// A seat is crowded once its thread has queued half as long as it ran, this many times in a row.
const CROWDED_PERIODS: u32 = 3;

/// A quarter of the cores is left for all other work.
pub fn most_seats(cores: usize) -> usize {
    cores * 3 / 4
}

struct Seat {
    core: usize,
    _taken: File,
    full: Option<File>,
}

/// What a core's lock file says while it is locked.
#[derive(Clone, Copy, Debug)]
enum Mark {
    Taken,
    Full,
}

struct Watched {
    thread: Pid,
    times: [Duration; 2],
    seat: Option<Seat>,
    crowded_periods: u32,
}

/// Seats `thread` whenever it is busy, and returns when it has ended.
pub fn keep(thread: Pid) -> io::Result<()> {
    let all = sched_getaffinity(Some(getpid()))?;
    let (mut seats, mut period) = (quietest_first(&all)?, PERIOD);
    seats.truncate(most_seats(seats.len()));
    let mut watched = Watched { thread, times: [Duration::ZERO; 2], seat: None, crowded_periods: 0 };
    loop {
        std::thread::sleep(period);
        let was_seated = watched.seat.is_some();
        let ran = watched.review(period, &mut seats)?;
        let seated = watched.seat.as_ref().map(|_| thread);
        if was_seated || seated.is_some() {
            let free = |mark| if seated.is_none() { all } else { without(mark, all) };
            confine_others(seated, &free(Mark::Taken), &free(Mark::Full))?;
        }
        period = if ran < IDLE { IDLE_PERIOD } else { PERIOD };
    }
}

impl Watched {
    /// Takes or leaves a seat, and returns the share of `period` for which the thread ran.
    fn review(&mut self, period: Duration, seats: &mut [usize]) -> io::Result<f64> {
        let before = std::mem::replace(&mut self.times, times_run_and_queued(self.thread)?);
        let [ran, queued] = [0, 1].map(|kind| (self.times[kind] - before[kind]).div_duration_f64(period));
        self.crowded_periods = if queued > ran / 2.0 { self.crowded_periods + 1 } else { 0 };
        if let Some(seat) = &mut self.seat {
            seat.full =
                (ran > FULL).then(|| seat.full.take().or_else(|| claim(seat.core, Mark::Full))).flatten();
            self.seat.take_if(|_| ran < IDLE || self.crowded_periods >= CROWDED_PERIODS);
        } else if ran > BUSY
            && queued < ran
            && let Some((place, lock)) =
                (0..seats.len()).find_map(|place| Some((place, claim(seats[place], Mark::Taken)?)))
        {
            sched_setaffinity(Some(self.thread), &only(seats[place]))?;
            self.seat = Some(Seat { core: seats[place], _taken: lock, full: None });
            self.crowded_periods = 0;
            // Should this one prove crowded, the next try starts after it.
            seats.rotate_left(place + 1);
        }
        Ok(ran)
    }
}

fn only(core: usize) -> CpuSet {
    let mut one = CpuSet::new();
    one.set(core);
    one
}

/// By the interrupts that they have had. On the one that serves the disk, a core thread was a third
/// slower than the others, and delayed every fsync.
fn quietest_first(all: &CpuSet) -> io::Result<Vec<usize>> {
    let text = fs::read_to_string("/proc/interrupts")?;
    let mut lines = text.lines().map(str::split_whitespace);
    let cores = lines.next().into_iter().flatten().filter_map(|name| name.strip_prefix("CPU")?.parse().ok());
    let mut counts: Vec<(u64, usize)> = cores.map(|core| (0, core)).collect();
    for mut line in lines {
        // Devices have numbers. Timers and wake-ups have names, and follow the load.
        if line.next().is_some_and(|name| name.starts_with(|c: char| c.is_ascii_digit())) {
            counts.iter_mut().zip(line).for_each(|((sum, _), count)| *sum += count.parse().unwrap_or(0));
        }
    }
    counts.sort_unstable();
    Ok(counts.into_iter().map(|(_, core)| core).filter(|&core| all.is_set(core)).collect())
}

fn without(mark: Mark, mut all: CpuSet) -> CpuSet {
    let is_taken =
        |&core: &usize| File::open(lock_path(core, mark)).is_ok_and(|file| file.try_lock_shared().is_err());
    let taken: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| all.is_set(*core) && is_taken(core)).collect();
    taken.into_iter().for_each(|core| all.unset(core));
    all
}

/// The main thread is left alone, since it remembers which cores the process has.
fn confine_others(seated: Option<Pid>, cores: &CpuSet, idle_class_cores: &CpuSet) -> io::Result<()> {
    let threads = fs::read_dir("/proc/self/task")?.flatten();
    let threads = threads.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
    for thread in threads.filter(|thread| seated != Some(*thread) && *thread != getpid()) {
        // SAFETY: the call takes no pointer.
        let is_idle_class = unsafe { libc::sched_getscheduler(thread.as_raw_pid()) } == libc::SCHED_IDLE;
        // It fails if the thread has just ended.
        let _ = sched_setaffinity(Some(thread), if is_idle_class { idle_class_cores } else { cores });
    }
    Ok(())
}

fn lock_path(core: usize, mark: Mark) -> PathBuf {
    std::env::temp_dir().join(format!("leasegrid-core-{core}-{mark:?}.lock"))
}

fn claim(core: usize, mark: Mark) -> Option<File> {
    let path = lock_path(core, mark);
    let file = File::open(&path).or_else(|_| File::create_new(&path)).ok()?;
    file.try_lock().ok().map(|()| file)
}
