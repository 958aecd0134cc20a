//! Keeps the threads of large queries from holding up any other.
//!
//! The kernel owes even a thread of the idle class a little time, and pays it when a busy thread's slice ends. It may
//! then not look again until its next tick, up to 4 ms later, and several such threads can follow each other. So each
//! has a timer whose signal makes it yield. The timer has run out by the time a thread is given a core that it had to
//! wait for, so one that another thread wants gives it back at once. A thread whose signal comes on time keeps its core,
//! since nobody but its own kind is waiting for that.
//!
//! On a core that is always wanted it would then never run at all, and never reach the end of the step after which
//! its task can move elsewhere. So a thread that has been starved keeps its turns for a while.

use std::cell::Cell;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

use crate::quota;

/// Each signal costs a few microseconds.
const PERIOD: Duration = Duration::from_micros(1000);
/// A longer gap between two signals shows that the thread had to wait for its core.
const LATE: Duration = Duration::from_micros(1250);
/// How long a thread outside the idle class may keep a core that another wants.
pub const SLICE: Duration = Duration::from_micros(250);
/// Nothing else here uses it, and without a handler it is ignored.
const SIGNAL: libc::c_int = libc::SIGURG;

/// A thread that has not run from one signal to the next for this long ignores so many of them.
const STARVED: (Duration, u32) = (Duration::from_millis(500), 200);

thread_local! {
    /// A thread that gets none is only ruder.
    static TIMER: Option<Timer> = Timer::new();
    /// It needs no setting up or dropping, so a signal's handler may use it.
    static TURNS: Cell<Option<Turns>> = const { Cell::new(None) };
    static AT_FIRST_STEP: Cell<Option<fn()>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct Turns {
    signalled: Instant,
    /// When a signal last came on time, which shows that the thread had a core.
    ran: Instant,
    to_keep: u32,
    was_late: bool,
}

impl Turns {
    fn new(now: Instant) -> Turns {
        Turns { signalled: now, ran: now, to_keep: 0, was_late: false }
    }

    fn after_signal(self, now: Instant) -> Turns {
        let ran = if now - self.signalled < 2 * PERIOD { now } else { self.ran };
        let (limit, signals) = STARVED;
        let to_keep = if now - ran > limit { signals } else { self.to_keep.saturating_sub(1) };
        Turns { signalled: now, ran, to_keep, was_late: now - self.signalled > LATE }
    }

    fn gives_way(self) -> bool {
        self.was_late && self.to_keep == 0 && !crate::knobs::on(6)
    }
}

extern "C" fn give_way(_: libc::c_int) {
    TURNS.set(TURNS.get().map(|turns| turns.after_signal(Instant::now())));
    if TURNS.get().is_none_or(Turns::gives_way) {
        // SAFETY: a bare system call with no arguments, which cannot fail and so leaves `errno` alone.
        unsafe { libc::sched_yield() };
    }
    quota::keep_pace();
}

/// Signals the thread that made it.
struct Timer(libc::timer_t);

impl Timer {
    fn new() -> Option<Timer> {
        quota::applies();
crate::knobs::get(0);
        // SAFETY: all zeroes are a valid action and event, and each pointer is to a live value of the right type.
        unsafe {
            let (mut action, mut event): (libc::sigaction, libc::sigevent) = std::mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (give_way as *const () as usize, libc::SA_RESTART);
            libc::sigaction(SIGNAL, &raw const action, null_mut());
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, SIGNAL);
            event.sigev_notify_thread_id = libc::gettid();
            let mut timer = null_mut();
            (libc::timer_create(libc::CLOCK_MONOTONIC, &raw mut event, &raw mut timer) == 0)
                .then(|| Timer(timer))
        }
    }

    fn repeat(&self, period: Duration) {
        let period = libc::timespec { tv_sec: 0, tv_nsec: period.subsec_nanos().into() };
        let times = libc::itimerspec { it_interval: period, it_value: period };
        // SAFETY: the timer exists, and `times` is live.
        unsafe { libc::timer_settime(self.0, 0, &raw const times, null_mut()) };
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.0) };
    }
}

/// A new thread may find work at once, and so not be woken for any. Its timer cannot start with it, since a
/// runtime's blocking threads start in the same way, and would never stop theirs.
pub fn at_first_step(starts_work: fn()) {
    AT_FIRST_STEP.set(Some(starts_work));
}

pub fn takes_step() {
    if let Some(starts_work) = AT_FIRST_STEP.take() {
        starts_work();
    }
}

/// For a thread of the idle class.
pub fn starts_work() {
    TURNS.set(Some(Turns::new(Instant::now())));
    set_period(PERIOD);
}

/// For a thread with a share of its own, which cannot starve, and which a waking thread need not preempt.
pub fn starts_work_in_slices() {
    set_period(SLICE);
}

pub fn stops_work() {
    set_period(Duration::ZERO);
}

fn set_period(period: Duration) {
    TIMER.with(|timer| timer.iter().for_each(|timer| timer.repeat(period)));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the thread gives way at each signal, after gaps of so many milliseconds.
    fn gives_way(gaps: &[u64]) -> Vec<bool> {
        let mut turns = Turns::new(Instant::now());
        let signal = |&gap| {
            turns = turns.after_signal(turns.signalled + Duration::from_millis(gap));
            turns.gives_way()
        };
        gaps.iter().map(signal).collect()
    }

    #[test]
    fn a_timer_ends_with_its_thread() {
        let has_timer = |thread| {
            std::fs::read_to_string("/proc/self/timers").unwrap().contains(&format!("/tid.{thread}\n"))
        };
        let work = move || {
            starts_work();
            let thread = rustix::thread::gettid();
            assert!(has_timer(thread));
            thread
        };
        assert!(!has_timer(std::thread::spawn(work).join().unwrap()));
    }

    #[test]
    fn only_a_starved_thread_keeps_its_turns_and_only_for_a_while() {
        assert_eq!(gives_way(&[400, 1].repeat(10)), [true, false].repeat(10));
        assert_eq!(gives_way(&[200, 200, 200, 1]), [true, true, false, false]);
        let after_one_wait = gives_way(&[&[600][..], &[1, 2].repeat(150)].concat());
        assert_eq!(after_one_wait.iter().position(|&gives| gives), Some(200));
    }
}
