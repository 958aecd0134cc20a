//! Watches what the process really holds, which is more than its clients are charged: caches, tablets, messages on
//! their way, and freed memory that the allocator keeps for later.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::ptr::null_mut;
use std::time::Duration;

/// An idle node looks seldom, as a thousand may share a machine.
const PAUSES: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(200)];
const QUIET_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Limits {
    /// The budget for clients.
    pub clients: usize,
    /// Near this, they get less than their budget.
    pub process: usize,
}

/// Call it on the main thread, whose cores the watcher inherits.
pub fn watch(limits: Limits) -> std::io::Result<()> {
    lg_memory::set_budget(limits.clients);
    let sizes = File::open("/proc/self/statm")?;
    let watcher = move || {
        // `least` is since it last gave memory back.
        let (mut last, mut least) = (0, 0);
        loop {
            let mut bytes = resident_bytes(&sizes).unwrap_or(last);
            let is_quiet = bytes.abs_diff(last) < QUIET_BYTES;
            if is_quiet || bytes > limits.clients {
                super::allocator::empty_stashes();
            }
            // Each thread keeps what it has freed for some seconds, so statements that take turns would add up.
            if bytes > limits.clients && bytes > least + limits.clients / 8 {
                give_back();
                bytes = resident_bytes(&sizes).unwrap_or(bytes);
                least = bytes;
            }
            (last, least) = (bytes, least.min(bytes));
            lg_memory::set_spare(limits.process as isize - bytes as isize);
            std::thread::sleep(PAUSES[usize::from(is_quiet)]);
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watcher).map(drop)
}

/// Without the pages of files, which the kernel can take back.
fn resident_bytes(sizes: &File) -> Option<usize> {
    let mut text = [0; 128];
    let length = sizes.read_at(&mut text, 0).ok()?;
    let mut pages = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1).map(str::parse::<usize>);
    let (all, of_files) = (pages.next()?.ok()?, pages.next()?.ok()?);
    Some(all.saturating_sub(of_files) * rustix::param::page_size())
}

fn give_back() {
    // SAFETY: the name is a C string, and this control reads and writes nothing. 4096 stands for all arenas.
    unsafe {
        tikv_jemalloc_sys::mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0)
    };
}
