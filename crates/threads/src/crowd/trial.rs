//! Temporary switches and counters, in a file that all processes map.
#![allow(clippy::all, clippy::undocumented_unsafe_blocks)]
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static PAGE: LazyLock<&'static [AtomicU64; 8192]> = LazyLock::new(|| {
    match std::env::var("LG_TRIAL")
        .ok()
        .and_then(|p| std::fs::File::options().read(true).write(true).open(p).ok())
    {
        Some(file) => unsafe {
            &*libc::mmap(std::ptr::null_mut(), 65536, 3, libc::MAP_SHARED, file.as_raw_fd(), 0).cast()
        },
        None => Box::leak(Box::new([const { AtomicU64::new(0) }; 8192])),
    }
});
thread_local!(static ROW: usize = {
    let row = 32 + 16 * (PAGE[16].fetch_add(1, Relaxed) as usize % 500);
    PAGE[row].store(unsafe { libc::gettid() } as u64, Relaxed);
    row
});

#[inline]
pub fn on(bit: u8) -> bool {
    PAGE[0].load(Relaxed) >> bit & 1 == 1
}

pub fn count(column: usize, amount: u64) {
    ROW.with(|row| PAGE[row + column].store(PAGE[row + column].load(Relaxed) + amount, Relaxed));
}
