//! Keeps threads of the idle class from holding up any other.
//!
//! The kernel owes such a thread a little time, and pays it when a busy thread's slice ends. It then does not look
//! again until its next tick, up to 4 ms later, and several such threads can follow each other. So each has a timer
//! whose signal makes it yield. The timer has run out by the time a thread is given a core that it had to wait for,
//! so one that another thread wants gives it back at once.

use std::cell::Cell;
use std::ptr::null_mut;
use std::time::Duration;

/// Each signal costs a few microseconds.
const PERIOD: Duration = Duration::from_micros(1000);
/// Nothing else here uses it, and without a handler it is ignored.
const SIGNAL: libc::c_int = libc::SIGURG;

thread_local!(static TIMER: Cell<Option<libc::timer_t>> = const { Cell::new(None) });

extern "C" fn give_way(_: libc::c_int) {
    // SAFETY: a bare system call with no arguments, which cannot fail and so leaves `errno` alone.
    unsafe { libc::sched_yield() };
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
