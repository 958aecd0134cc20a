//! The limits of the process's container or service.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};

/// The control groups that a process is in, of version 1 or 2.
pub struct Groups {
    /// As in `/proc/self/cgroup`.
    listing: String,
    mount: PathBuf,
}

impl Groups {
    pub fn own() -> Groups {
        let listing = read_to_string("/proc/self/cgroup").unwrap_or_default();
        Groups { listing, mount: "/sys/fs/cgroup".into() }
    }

    pub fn memory_bytes(&self) -> Option<usize> {
        let names = ["memory.max", "memory.high", "memory.limit_in_bytes"];
        self.enclosing("memory").flat_map(|group| numbers(&group, &names)).min()
    }

    /// The quota of processor time, in cores.
    pub fn cores(&self) -> Option<f64> {
        let cores =
            |group: PathBuf| match numbers(&group, &["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"])[..]
            {
                [quota, period] => Some(quota as f64 / period as f64),
                _ => None,
            };
        self.enclosing("cpu").filter_map(cores).min_by(f64::total_cmp)
    }

    /// Not all of these directories exist, since a container may see its own group as the root.
    fn enclosing(&self, controller: &str) -> impl Iterator<Item = PathBuf> {
        let groups = self.listing.lines().filter_map(move |line| {
            let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
            let root = controllers.split(',').find(|name| ["", controller].contains(name))?;
            Some(Path::new(group).ancestors().map(move |group| self.mount.join(root).join(group)))
        });
        groups.flatten()
    }
}

/// Without `max` and `-1`, which stand for no limit.
fn numbers(group: &Path, files: &[&str]) -> Vec<usize> {
    let text: String = files.iter().filter_map(|name| read_to_string(group.join(name)).ok()).collect();
    text.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}

#[test]
fn the_tightest_enclosing_group_decides() {
    let mount = tempfile::tempdir().unwrap();
    for (file, limit) in [
        ("pod/memory.max", "3000\n"),
        ("pod/cpu.max", "400000 100000\n"),
        ("pod/node/memory.max", "max\n"),
        ("pod/node/cpu.max", "25000 50000\n"),
        ("pod/other/memory.max", "10\n"),
        ("pod/other/cpu.max", "max 100000\n"),
        ("memory/memory.limit_in_bytes", "2000\n"),
        ("cpu/cpu.cfs_quota_us", "-1\n"),
        ("cpu/cpu.cfs_period_us", "100000\n"),
        ("cpu/pod/cpu.cfs_quota_us", "150000\n"),
        ("cpu/pod/cpu.cfs_period_us", "100000\n"),
    ] {
        let file = mount.path().join(file);
        std::fs::create_dir_all(file.parent().unwrap()).unwrap();
        std::fs::write(file, limit).unwrap();
    }
    let limits = |listing: &str| {
        let groups = Groups { listing: listing.into(), mount: mount.path().into() };
        (groups.memory_bytes(), groups.cores())
    };
    assert_eq!(limits("0::/pod/node\n"), (Some(3000), Some(0.5)));
    assert_eq!(limits("0::/pod/other\n"), (Some(10), Some(4.0)));
    assert_eq!(limits("5:cpu,cpuacct:/pod\n4:memory:/docker/hidden\n0::/\n"), (Some(2000), Some(1.5)));
    assert_eq!(limits("5:cpu:/\n0::/\n"), (None, None));
}
