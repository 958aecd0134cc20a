//! How a node takes memory from the kernel, and gives it back.

/// jemalloc reads its options from this symbol. Without a thread of its own, it would keep whatever a
/// compaction or a query had freed until that same thread allocated again.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 48] = b"background_thread:true,max_background_threads:1\0";

/// In a virtual machine, the first touch of a huge page can stop the core thread for 10 ms. And they
/// multiply an idle node's size.
pub fn avoid_huge_pages() -> std::io::Result<()> {
    if std::env::var("LG_TEXT").is_ok() {
        let maps = std::fs::read_to_string("/proc/self/maps")?;
        let line = maps.lines().find(|line| line.contains("r-xp")).unwrap();
        let (a, b) = line.split_whitespace().next().unwrap().split_once('-').unwrap();
        let (a, b) = (usize::from_str_radix(a, 16).unwrap().next_multiple_of(2 << 20), usize::from_str_radix(b, 16).unwrap() & !((2 << 20) - 1));
        unsafe {
            let room = libc::mmap(std::ptr::null_mut(), b - a + (2 << 20), 3, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0) as usize;
            let room = room.next_multiple_of(2 << 20) as *mut libc::c_void;
            libc::madvise(room, b - a, libc::MADV_HUGEPAGE);
            std::ptr::copy(a as *const u8, room as *mut u8, b - a);
            libc::mprotect(room, b - a, 5);
            libc::mremap(room, b - a, b - a, libc::MREMAP_FIXED | libc::MREMAP_MAYMOVE, a);
        }
    }
    if std::env::var("LG_THP").is_ok() {
        return Ok(());
    }
    Ok(rustix::thread::disable_transparent_huge_pages(true)?)
}
