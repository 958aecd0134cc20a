//! Switches and counters in memory that all processes of one machine share. See `scripts/join-trials`.

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

const WORDS: usize = 16384;

static WORD: LazyLock<&[AtomicU64]> = LazyLock::new(|| {
    let Ok(file) = std::fs::File::options().read(true).write(true).open("/dev/shm/join-trials") else {
        return Vec::from_iter((0..WORDS).map(|_| AtomicU64::new(0))).leak();
    };
    // SAFETY: the script has made the file this long, and the mapping is never undone.
    unsafe {
        let start = libc::mmap(std::ptr::null_mut(), 8 * WORDS, 3, libc::MAP_SHARED, file.as_raw_fd(), 0);
        std::slice::from_raw_parts(start.cast(), WORDS)
    }
});

#[derive(Clone, Copy)]
pub enum Knob {
    Turn,
    Floor,
    OneWrite,
    Share,
    Target,
    Fixed,
    Even,
    Courtesy,
    Room,
    Head,
    Unsent,
    Message,
    Batch,
    Methods,
    Credit,
    A,
    B,
    C,
    D,
    E,
    F,
}

pub fn knob(knob: Knob, usual: u64) -> u64 {
    Some(WORD[knob as usize].load(Relaxed)).filter(|&set| set > 0).unwrap_or(usual)
}

#[derive(Clone, Copy)]
pub enum Count {
    Turns,
    TurnSum,
    TurnSquares,
    Backlogged,
    Links,
    RationIn,
    RationOut,
    LimitIn,
    LimitOut,
    QueueIn,
    QueueOut,
    Lease,
    Commit,
    Exchange,
    Background,
    Writes,
    Behind,
}

pub fn count(node: u16, what: Count, amount: u64) {
    WORD[512 + 32 * (usize::from(node) % 8) + what as usize].fetch_add(amount, Relaxed);
}

#[derive(Clone, Copy)]
pub enum Mark {
    Began,
    Located,
    Sampled,
    Admitted,
    Sent,
    Built,
    Ended,
    Micros,
}

pub fn mark(what: Mark, amount: u64) {
    WORD[64 + what as usize].fetch_add(amount, Relaxed);
}

pub fn update(latency: std::time::Duration) {
    WORD[256 + (latency.as_millis() as usize).min(255)].fetch_add(1, Relaxed);
}

pub fn renewal(latency: std::time::Duration) {
    WORD[128 + (latency.as_millis() as usize).min(127)].fetch_add(1, Relaxed);
}

pub fn method(method: u16, is_reply: bool, bytes: usize) {
    if knob(Knob::Methods, 0) > 0 {
        let at = 1024 + 4 * usize::from(method % 0xf00) + 2 * usize::from(is_reply);
        WORD[at].fetch_add(1, Relaxed);
        WORD[at + 1].fetch_add(bytes as u64, Relaxed);
    }
}
