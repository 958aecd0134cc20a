//! Directories that outlast a power cut.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

/// Creates `dir` and its missing ancestors, for their owner alone, and syncs the parent of each.
/// Until then, a power cut may take a new directory with every synced file in it.
pub fn create(dir: &Path) -> io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let parents = dir.ancestors().take_while(|dir| !dir.is_dir()).filter_map(Path::parent);
    let parents: Vec<_> = parents.collect();
    if !parents.is_empty() {
        DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    }
    parents.into_iter().try_for_each(sync)
}

/// Without `lost+found`, so that a new volume counts as empty.
pub fn contents(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = dir.read_dir()?.map(|entry| Ok(entry?.path()));
    paths.filter(|path| !path.as_ref().is_ok_and(|path| path.ends_with("lost+found"))).collect()
}

/// Makes the names in `dir` durable.
pub fn sync(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}
