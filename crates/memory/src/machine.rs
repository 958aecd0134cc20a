//! How much memory the process may use before the kernel kills it.

use lg_threads::cgroup::Groups;

/// The machine's memory, or the limit of the process's container or service if that is less.
pub fn machine_bytes() -> usize {
    let info = rustix::system::sysinfo();
    let physical = info.totalram as usize * info.mem_unit as usize;
    Groups::own().memory_bytes().map_or(physical, |limit| limit.min(physical))
}
