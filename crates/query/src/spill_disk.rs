//! The disk that queries spill to. Its work has threads of its own, so that a disk that hangs holds none of the
//! queries', and it is timed, so that they can go round the node.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lg_types::{Error, Host, Result, error};
use parking_lot::Mutex;

/// A disk that finishes anything in this time is only busy.
const HUNG: Duration = Duration::from_secs(5);
const CHECK_EVERY: Duration = Duration::from_millis(500);

pub struct SpillDisk {
    host: Arc<Host>,
    dir: PathBuf,
    /// How many threads wait for it, and when one last finished, or began while it was idle.
    waiting: Mutex<(usize, Instant)>,
}

impl SpillDisk {
    pub fn new(host: Arc<Host>, dir: PathBuf) -> Arc<SpillDisk> {
        Arc::new(SpillDisk { host, dir, waiting: Mutex::new((0, Instant::now())) })
    }

    /// Gives `work` the directory for its files.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let disk = self.clone();
        self.host.blocking(move || disk.timed(work)).await.map_err(failed)
    }

    fn timed<T>(&self, work: impl FnOnce(&Path) -> T) -> T {
        {
            let (threads, since) = &mut *self.waiting.lock();
            (*threads, *since) = (*threads + 1, if *threads == 0 { Instant::now() } else { *since });
        }
        let result = work(&self.dir);
        let (threads, since) = &mut *self.waiting.lock();
        (*threads, *since) = (*threads - 1, Instant::now());
        result
    }

    /// Returns once it has hung while it `is_needed`.
    pub async fn until_hung(self: &Arc<Self>, is_needed: impl Fn() -> bool) {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let waiting = *self.waiting.lock();
            match waiting {
                _ if !is_needed() => {}
                (0, _) => self.probe(),
                (_, since) if since.elapsed() > HUNG => return,
                _ => {}
            }
        }
    }

    /// DataFusion's sort reads and writes its own files, so this does the same where it can be timed.
    fn probe(self: &Arc<Self>) {
        let spill = |dir: &Path| {
            let file = tempfile::tempfile_in(dir)?;
            file.write_all_at(&[0], 0).and_then(|()| file.read_exact_at(&mut [0], 0))
        };
        let disk = self.clone();
        self.host.spawn_blocking(move || drop(disk.timed(spill)));
    }
}

fn failed(cause: io::Error) -> Error {
    match cause.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            error!(DISK_FULL, "could not spill to disk: {cause}")
        }
        _ => error!(IO_ERROR, "could not spill to disk: {cause}"),
    }
}
