//! How much memory the process may use before the kernel kills it.

use std::fs::read_to_string;
use std::path::Path;

/// The machine's memory, or the limit of the process's container or service if that is less.
pub fn machine_bytes() -> usize {
    let info = rustix::system::sysinfo();
    let physical = info.totalram as usize * info.mem_unit as usize;
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    group_limit(&groups, Path::new("/sys/fs/cgroup")).map_or(physical, |limit| limit.min(physical))
}

/// The least limit of any enclosing control group, of version 1 or 2. A container may see its own as the root.
fn group_limit(groups: &str, mount: &Path) -> Option<usize> {
    let mut files = Vec::new();
    for (controllers, group) in groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/")) {
        let (root, names): (_, &[&str]) = match controllers {
            "" => (mount.to_owned(), &["memory.max", "memory.high"]),
            "memory" => (mount.join(controllers), &["memory.limit_in_bytes"]),
            _ => continue,
        };
        for group in Path::new(group).ancestors() {
            files.extend(names.iter().map(|name| root.join(group).join(name)));
        }
    }
    files.iter().filter_map(|file| read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_enclosing_group_decides() {
        let mount = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("pod/memory.max", "3000\n"),
            ("pod/node/memory.max", "max\n"),
            ("pod/other/memory.max", "10\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let file = mount.path().join(file);
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, limit).unwrap();
        }
        assert_eq!(group_limit("0::/pod/node\n", mount.path()), Some(3000));
        assert_eq!(group_limit("5:cpu:/pod\n4:memory:/docker/hidden\n0::/\n", mount.path()), Some(2000));
        assert_eq!(group_limit("0::/\n", mount.path()), None);
    }
}
