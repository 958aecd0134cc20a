//! Reads that wait for the device. They run on threads of their own, so that a disk that hangs holds up nobody.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use lg_types::{Host, Result};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::stalled_disk;

/// Each takes a blocking thread, for good if the disk hangs, and tablets need the other threads to open.
const MAX_READS: usize = 64;
/// A disk that finishes any read in this time is only busy, and a rebuild would add to the others' load.
const STALLED: Duration = Duration::from_secs(5);
/// Every read gets this long, since it may be one sector that hangs, and not the disk.
const CHANCE: Duration = Duration::from_millis(100);

pub(crate) enum Reader {
    Caller,
    OwnScan,
}

pub(crate) struct Reads {
    host: Arc<Host>,
    /// Apart for each [`Reader`], so that no lookup waits for a turn that a low-priority thread holds.
    turns: [Arc<Semaphore>; 2],
    running: AtomicUsize,
    /// When a read last ended, or began on an idle disk, in milliseconds from `origin`.
    moved_at: AtomicU64,
    origin: Instant,
}

impl Reads {
    pub fn new(host: Arc<Host>) -> Reads {
        let turns = std::array::from_fn(|_| Arc::new(Semaphore::new(MAX_READS)));
        Reads { host, turns, running: 0.into(), moved_at: 0.into(), origin: Instant::now() }
    }

    /// Fails if the disk stalls.
    pub async fn run<T: Send + 'static>(
        &self,
        reader: Reader,
        read: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let done = async {
            let turn = self.turns[reader as usize].clone().acquire_owned().await;
            self.host
                .blocking(move || {
                    let _turn = turn;
                    read()
                })
                .await
        };
        let stalled = async {
            sleep(CHANCE).await;
            while !self.is_stalled() {
                sleep(CHANCE).await;
            }
        };
        tokio::select! { biased;
            result = done => result,
            () = stalled => Err(stalled_disk()),
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.running.load(SeqCst) > 0
            && self.origin.elapsed() >= Duration::from_millis(self.moved_at.load(SeqCst)) + STALLED
    }

    /// Only for the wait on the device, since reads from the page cache go on while it hangs.
    pub fn timed<T>(&self, read: impl FnOnce() -> T) -> T {
        let note_move = || self.moved_at.fetch_max(self.origin.elapsed().as_millis() as u64, SeqCst);
        if self.running.load(SeqCst) == 0 {
            note_move();
        }
        self.running.fetch_add(1, SeqCst);
        let result = read();
        note_move();
        self.running.fetch_sub(1, SeqCst);
        result
    }
}

#[cfg(test)]
mod tests {
    use lg_types::NodeId;

    use super::*;

    #[tokio::test]
    async fn a_read_that_hangs_fails_and_keeps_no_other_from_the_disk() {
        let reads = Arc::new(Reads::new(Host::real(NodeId(1))));
        let (hung, (end, hang)) = (reads.clone(), std::sync::mpsc::channel::<()>());
        let result = reads.run(Reader::OwnScan, move || Ok(hung.timed(|| hang.recv()))).await;
        assert_eq!((result, reads.is_stalled()), (Err(stalled_disk()), true));
        let (ran, has_run) = tokio::sync::oneshot::channel();
        _ = reads.run(Reader::OwnScan, move || Ok(ran.send(()))).await;
        has_run.await.unwrap();
        drop(end);
        while reads.is_stalled() {
            sleep(CHANCE).await;
        }
    }
}
