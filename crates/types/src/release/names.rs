//! The settings, functions and system tables of the last release. Any other is of [`super::NEWEST`], with no need to say so.

use std::collections::BTreeSet;
use std::sync::LazyLock;

/// Each is a kind, a space and a name. A table's name goes on with its columns.
pub fn released() -> impl Iterator<Item = &'static str> {
    include_str!("names.txt").lines()
}

pub fn is_released(kind: &str, name: &str) -> bool {
    static ALL: LazyLock<BTreeSet<(&str, &str)>> =
        LazyLock::new(|| released().filter_map(|line| line.split_once(' ')).collect());
    ALL.contains(&(kind, name))
}
