//! The cheapest durable write: one request to the device for the data, and one flush. See journal/the-logs-cpu.md.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_setfl, statx};

use super::BLOCK;

pub struct CommitFile {
    pub path: PathBuf,
    pub file: File,
    /// A direct write needs memory that starts at a block.
    staging: Vec<u8>,
}

impl CommitFile {
    /// Past the page cache, unless the file system refuses that.
    pub fn open(path: &Path) -> io::Result<CommitFile> {
        let file = File::options().write(true).custom_flags(libc::O_DSYNC).open(path)?;
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        Ok(CommitFile { path: path.into(), file, staging: Vec::new() })
    }

    pub fn write(&mut self, offset: u64, blocks: &[u8]) -> io::Result<()> {
        self.staging.clear();
        self.staging.reserve(BLOCK + blocks.len());
        let start = self.staging.as_ptr().addr().wrapping_neg() % BLOCK;
        self.staging.resize(start, 0);
        self.staging.extend_from_slice(blocks);
        let write = || self.file.write_all_at(&self.staging[start..], offset);
        match write() {
            // The device's blocks are larger than ours.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                fcntl_setfl(&self.file, OFlags::empty())?;
                write()
            }
            written => written,
        }
    }

    /// A file that was deleted while it was open takes writes, and loses them.
    ///
    /// This must not ask for the file's times, as `metadata` does. Linux then gives the next write an exact time,
    /// so every commit would change the inode, and might have to write that too.
    pub fn is_deleted(&self) -> io::Result<bool> {
        Ok(statx(&self.file, "", AtFlags::EMPTY_PATH, StatxFlags::NLINK)?.stx_nlink == 0)
    }
}

#[test]
fn it_takes_writes_that_cannot_be_direct_and_notices_its_deletion() {
    let path = std::env::temp_dir().join(format!("leasegrid-commits-{}", fastrand::u64(..)));
    std::fs::write(&path, [0; 2 * BLOCK]).unwrap();
    let mut commits = CommitFile::open(&path).unwrap();
    commits.write(0, &[1; BLOCK]).unwrap();
    commits.write(BLOCK as u64, &[2; 3]).unwrap();
    assert_eq!(std::fs::read(&path).unwrap(), [&[1; BLOCK][..], &[2; 3], &[0; BLOCK - 3]].concat());
    assert!(!commits.is_deleted().unwrap());
    std::fs::remove_file(&path).unwrap();
    assert!(commits.is_deleted().unwrap());
}
