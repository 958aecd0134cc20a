//! A node vouches for the files that it starts on, and a copy of them may not have reached the device yet.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result};
use lg_types::directory::contents;

/// Syncs that wait together share a flush of the device.
const AT_ONCE: usize = 32;

/// Syncs each file by itself. A sync of the whole file system would wait for all that its other users have written.
pub fn sync(dir: &Path) -> Result<()> {
    let dir = dir.canonicalize()?;
    let device = |path: &Path| path.metadata().map(|found| found.dev()).ok();
    let above = dir.ancestors().take_while(|path| device(path) == device(&dir));
    let mut paths: Vec<_> = above.map(Path::to_path_buf).collect();
    add_contents(&dir, &mut paths);
    thread::scope(|scope| {
        let shares = paths.chunks(paths.len().div_ceil(AT_ONCE));
        let threads: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().try_for_each(|path| sync_one(path)))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
    })
}

// These two pass over what cannot be read. Nothing vouches for that, and its damage is reported where it is needed.

fn add_contents(dir: &Path, paths: &mut Vec<PathBuf>) {
    for path in contents(dir).unwrap_or_default() {
        if path.is_file() {
            paths.push(path);
        } else if path.is_dir() {
            add_contents(&path, paths);
            paths.push(path);
        }
    }
}

fn sync_one(path: &Path) -> Result<()> {
    let Ok(file) = File::open(path) else { return Ok(()) };
    // The first call also reports any earlier failure, such as the one that ended the last run.
    file.sync_all().or_else(|_| file.sync_all()).with_context(|| format!("cannot sync {}", path.display()))
}
