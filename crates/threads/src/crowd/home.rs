//! A crowd on a thread of its own, with spare threads that join in only while its line is long.
//!
//! Two threads that are half busy cost more than one that is busy: their batches are smaller, they wake more often,
//! and they pass shared counts back and forth.

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::{Batch, Crowd, PER_PASS};
use crate::prefetch::Lines;

/// A shorter line is left to one thread.
const LONG_LINE: usize = 40;

type Shared = Arc<Crowd<dyn Future<Output = ()> + Send>>;

#[derive(Clone)]
pub struct Home {
    crowd: Shared,
    /// It watches the members' sockets and timers, and runs the tasks that they start.
    pub runtime: Handle,
}

impl Home {
    /// `runtime` has one thread.
    pub fn start(runtime: Handle, spare_threads: usize) -> io::Result<Home> {
        let home = Home { crowd: Shared::default(), runtime };
        let start_spare = |_| {
            let home = home.clone();
            crate::busy::thread("spare").spawn(move || home.help()).map(|spare| spare.thread().clone())
        };
        let (spares, crowd) =
            ((0..spare_threads).map(start_spare).collect::<io::Result<Vec<_>>>()?, home.crowd.clone());
        home.runtime.spawn(async move {
            let mut batch = Batch::default();
            let share = |ready: usize| {
                let called = &spares[..spares.len().min(ready / LONG_LINE)];
                called.iter().for_each(std::thread::Thread::unpark);
                ready.div_ceil(1 + called.len()).min(PER_PASS)
            };
            loop {
                crowd.pass(&mut batch, share).await;
            }
        });
        Ok(home)
    }

    fn help(self) {
        let (_home, mut batch) = (self.runtime.enter(), Batch::default());
        loop {
            std::thread::park();
            while self.crowd.serve(&mut batch, PER_PASS) >= LONG_LINE / 2 {}
        }
    }

    /// `state` is prefetched whenever `task` is woken. A panic ends that task alone.
    pub fn spawn(&self, task: impl Future + Send + 'static, state: Vec<Lines>) {
        self.crowd.add(Box::pin(AssertUnwindSafe(task).catch_unwind().map(drop)), state);
    }

    /// Waits as long as a member that is woken now.
    pub async fn wait_in_line(&self) {
        let (reached, wait) = oneshot::channel::<()>();
        self.spawn(async move { drop(reached) }, Vec::new());
        let _ = wait.await;
    }
}
