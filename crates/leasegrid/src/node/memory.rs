//! How a node takes memory from the kernel, and gives it back.

/// jemalloc reads its options from this symbol. Without a thread of its own, it would keep whatever a
/// compaction or a query had freed until that same thread allocated again.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 48] = b"background_thread:true,max_background_threads:1\0";

/// In a virtual machine, the first touch of a huge page can stop the core thread for 10 ms. And they
/// multiply an idle node's size. A sandbox such as gVisor may refuse.
pub fn avoid_huge_pages() {
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}
