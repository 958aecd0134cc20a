//! Keeps threads of the idle class from holding up any other.
//!
//! The kernel owes such a thread a little time, and pays it when a busy thread's slice ends. It then does not look
//! again until its next tick, up to 4 ms later, and several such threads can follow each other. So each has a timer
//! whose signal makes it yield. The timer has run out by the time a thread is given a core that it had to wait for,
//! so one that another thread wants gives it back at once.
//!
//! On a core that is always wanted it would then never run at all, and never reach the end of the step after which
//! its task can move elsewhere. So a thread that has been starved keeps its turns for a while.

use std::cell::Cell;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

/// Each signal costs a few microseconds.
const PERIOD: Duration = Duration::from_micros(1000);
/// Nothing else here uses it, and without a handler it is ignored.
const SIGNAL: libc::c_int = libc::SIGURG;

/// A thread that has not run from one signal to the next for this long ignores so many of them.
const STARVED: (Duration, u32) = (Duration::from_millis(500), 200);

// None needs to be set up or dropped, so a signal's handler may use them.
thread_local! {
    static TIMER: Cell<Option<libc::timer_t>> = const { Cell::new(None) };
    static TURNS: Cell<Option<Turns>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct Turns {
    signalled: Instant,
    /// When a signal last came on time, which shows that the thread had a core.
    ran: Instant,
    to_keep: u32,
}

impl Turns {
    fn new(now: Instant) -> Turns {
        Turns { signalled: now, ran: now, to_keep: 0 }
    }

    fn after_signal(self, now: Instant) -> Turns {
        let ran = if now - self.signalled < 2 * PERIOD { now } else { self.ran };
        let (limit, signals) = STARVED;
        let to_keep = if now - ran > limit { signals } else { self.to_keep.saturating_sub(1) };
        Turns { signalled: now, ran, to_keep }
    }
}

extern "C" fn give_way(_: libc::c_int) {
    TURNS.set(TURNS.get().map(|turns| turns.after_signal(Instant::now())));
    if TURNS.get().is_none_or(|turns| turns.to_keep == 0) {
        // SAFETY: a bare system call with no arguments, which cannot fail and so leaves `errno` alone.
        unsafe { libc::sched_yield() };
    }
}

/// Gives the calling thread its timer, which lasts as long as the process. A thread that gets none is only ruder.
pub fn prepare() {
    // SAFETY: all zeroes are a valid action and event, and each pointer is to a live value of the right type.
    unsafe {
        let (mut action, mut event): (libc::sigaction, libc::sigevent) = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (give_way as *const () as usize, libc::SA_RESTART);
        libc::sigaction(SIGNAL, &raw const action, null_mut());
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, SIGNAL);
        event.sigev_notify_thread_id = libc::gettid();
        let mut timer = null_mut();
        let is_made = libc::timer_create(libc::CLOCK_MONOTONIC, &raw mut event, &raw mut timer) == 0;
        TIMER.set(is_made.then_some(timer));
    }
}

pub fn starts_work() {
    TURNS.set(Some(Turns::new(Instant::now())));
    set_period(PERIOD);
}

pub fn stops_work() {
    set_period(Duration::ZERO);
}

fn set_period(period: Duration) {
    let period = libc::timespec { tv_sec: 0, tv_nsec: period.subsec_nanos().into() };
    let times = libc::itimerspec { it_interval: period, it_value: period };
    if let Some(timer) = TIMER.get() {
        // SAFETY: the timer is never deleted, and `times` is live.
        unsafe { libc::timer_settime(timer, 0, &raw const times, null_mut()) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the thread gives way at each signal, after gaps of so many milliseconds.
    fn gives_way(gaps: &[u64]) -> Vec<bool> {
        let mut turns = Turns::new(Instant::now());
        let signal = |&gap| {
            turns = turns.after_signal(turns.signalled + Duration::from_millis(gap));
            turns.to_keep == 0
        };
        gaps.iter().map(signal).collect()
    }

    #[test]
    fn only_a_starved_thread_keeps_its_turns_and_only_for_a_while() {
        assert!(!gives_way(&[400, 1].repeat(10)).contains(&false));
        assert_eq!(gives_way(&[200, 200, 200, 1]), [true, true, false, false]);
        let after_one_wait = gives_way(&[&[600][..], &[1; 300]].concat());
        assert_eq!(after_one_wait.iter().position(|&gives| gives), Some(200));
    }
}
