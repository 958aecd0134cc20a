//! Makes a directory one backup's own.
//!
//! A command may be paused while its directory is deleted and filled by another. So its paths lead through a folder of
//! its own and out again, as in `unfinished-1f3a/../orders`. Once that folder is gone, they reach nothing.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lg_types::directory;

pub struct Claim {
    folder: PathBuf,
}

impl Claim {
    /// `dir` must be new or empty.
    pub fn new(dir: &Path) -> Result<Claim> {
        directory::create(dir)?;
        // No table's folder has a hyphen so early.
        let claim = Claim { folder: dir.join(format!("unfinished-{:016x}", fastrand::u64(..))) };
        fs::create_dir(&claim.folder)?;
        ensure!(claim.contents()?.is_empty(), "it is not empty");
        fs::set_permissions(claim.dir(), Permissions::from_mode(0o700)).context("cannot make it private")?;
        Ok(claim)
    }

    /// The directory, for as long as it is this backup's.
    pub fn dir(&self) -> PathBuf {
        self.folder.join("..")
    }

    pub fn check(&self) -> Result<()> {
        ensure!(self.folder.try_exists()?, "its directory has been deleted or moved meanwhile");
        Ok(())
    }

    /// Deletes the folders of all tables.
    pub fn clear(&self) -> Result<()> {
        Ok(self.contents()?.iter().try_for_each(fs::remove_dir_all)?)
    }

    fn contents(&self) -> Result<Vec<PathBuf>> {
        let mut all = directory::contents(&self.dir())?;
        all.retain(|path| path.file_name() != self.folder.file_name());
        Ok(all)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let _gone = fs::remove_dir(&self.folder);
    }
}
