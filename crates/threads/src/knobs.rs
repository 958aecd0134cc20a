//! THROWAWAY. Switches and counters in memory that all nodes and the generator share.
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static WORDS: LazyLock<&'static [AtomicU64]> = LazyLock::new(|| {
    let file = std::env::var("KNOBS").ok().and_then(|path| std::fs::File::options().read(true).write(true).open(path).ok());
    let (flags, fd) = file.as_ref().map_or((libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1), |file| (libc::MAP_SHARED, file.as_raw_fd()));
    // SAFETY: the file has this size.
    unsafe { std::slice::from_raw_parts(libc::mmap(std::ptr::null_mut(), 65536, libc::PROT_READ | libc::PROT_WRITE, flags, fd, 0).cast(), 8192) }
});

pub fn get(at: usize) -> u64 { WORDS[at].load(Relaxed) }
pub fn on(at: usize) -> bool { get(at) != 0 }
pub fn or(at: usize, usual: u64) -> u64 { if on(at) { get(at) } else { usual } }
pub fn add(at: usize, count: u64) { WORDS[at].fetch_add(count, Relaxed); }
