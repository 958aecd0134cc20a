//! Replaces the operating system's entropy, which decides the order of hash maps inside libraries and
//! the order in which tokio wakes a channel's watchers.

use std::ffi::c_uint;

use parking_lot::Mutex;

static RNG: Mutex<fastrand::Rng> = Mutex::new(fastrand::Rng::with_seed(0));

pub fn seed(seed: u64) {
    RNG.lock().seed(seed);
}

/// The standard library links to this symbol weakly, so that a program can supply its own.
///
/// # Safety
///
/// `buffer` must be valid for writing `len` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, len: usize, _flags: c_uint) -> isize {
    let mut rng = RNG.lock();
    for offset in 0..len {
        // SAFETY: the caller vouches for `len` bytes.
        unsafe { buffer.add(offset).write(rng.u8(..)) };
    }
    len as isize
}
