//! Huge pages, for a node that has enough in memory to gain from them.
//!
//! A request touches a little of many structures, and in a virtual machine each miss in the page
//! tables is dear. But huge pages would multiply an idle node's size, so they start switched off.

use std::time::Duration;

use rustix::thread::disable_transparent_huge_pages;

const LARGE_BYTES: usize = 24 << 20;

/// jemalloc reads its options from this symbol. Without a thread of its own, it would keep whatever a
/// compaction or a query had freed until that same thread allocated again.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 79] =
    b"thp:always,metadata_thp:always,background_thread:true,max_background_threads:1\0";

/// Switches huge pages off now. The future switches them on again when the node has grown.
pub fn use_huge_pages_once_large() -> std::io::Result<impl Future<Output = std::io::Result<()>>> {
    disable_transparent_huge_pages(true)?;
    Ok(async {
        while private_bytes()? < LARGE_BYTES {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        Ok(disable_transparent_huge_pages(false)?)
    })
}

fn private_bytes() -> std::io::Result<usize> {
    let sizes = std::fs::read_to_string("/proc/self/statm")?;
    let pages: Vec<usize> = sizes.split_whitespace().filter_map(|size| size.parse().ok()).collect();
    let (resident, shared) = (pages[1], pages[2]);
    Ok((resident - shared) * rustix::param::page_size())
}
