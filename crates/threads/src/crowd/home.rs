//! A crowd on a thread of its own. Spare threads send its larger batches of messages, and run members only while its
//! line is long.
//!
//! Two threads that both run members cost more than one that is busy: their batches are smaller, and they pass members'
//! state and shared counts back and forth (journal/the-gateways-cost.md).

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::{Batch, Crowd, Outbox};
use crate::prefetch::Lines;

/// In passes. A shorter line is left to one thread.
const LONG_LINE: usize = 2;
/// Fewer are not worth waking a spare to send.
const MANY_MESSAGES: usize = 24;

type Shared = Arc<Crowd<dyn Future<Output = ()> + Send>>;

#[derive(Clone)]
pub struct Home {
    crowd: Shared,
    /// Messages for a spare to send. It keeps the lock while it does.
    handed: Arc<Mutex<Outbox>>,
    /// It watches the members' sockets and timers, and runs the tasks that they start.
    pub runtime: Handle,
}

/// All of a node's. They share nothing, so they scale where more spares for one crowd do not (journal/express-lane.md).
#[derive(Clone)]
pub struct Homes(Arc<[Home]>);

impl Homes {
    pub fn new(first: Home, others: impl IntoIterator<Item = Home>) -> Homes {
        Homes([first].into_iter().chain(others).collect())
    }

    /// The one with the fewest members.
    pub fn emptiest(&self) -> &Home {
        self.0.iter().min_by_key(|home| home.crowd.line.lock().members()).expect("there is a first")
    }

    /// Waits as long as a member that is woken now in the longest line.
    pub async fn wait_in_line(&self) {
        futures::future::join_all(self.0.iter().map(Home::wait_in_line)).await;
    }
}

impl Home {
    /// `runtime` has one thread.
    pub fn start(runtime: Handle, spare_threads: usize) -> io::Result<Home> {
        let home = Home { crowd: Shared::default(), handed: Arc::default(), runtime };
        let start_spare = |_| {
            let home = home.clone();
            crate::busy::thread("spare").spawn(move || home.help()).map(|spare| spare.thread().clone())
        };
        let spares = (0..spare_threads).map(start_spare).collect::<io::Result<Vec<_>>>()?;
        let Home { crowd, handed, .. } = home.clone();
        home.runtime.spawn(async move {
            let mut batch = Batch::default();
            let share = |ready: usize| {
                let per_pass = crowd.pace.per_pass();
                let called = &spares[..spares.len().min(ready / (LONG_LINE * per_pass))];
                called.iter().for_each(std::thread::Thread::unpark);
                ready.div_ceil(1 + called.len()).min(per_pass)
            };
            let hand_over = |outbox: &mut Outbox| {
                if outbox.len() >= MANY_MESSAGES
                    && let (Some(spare), Some(mut handed)) = (spares.last(), handed.try_lock())
                {
                    // If the spare has had no core since the last pass, this takes those back.
                    std::mem::swap(outbox, &mut handed);
                    drop(handed);
                    spare.unpark();
                }
            };
            loop {
                crowd.pass(&mut batch, share, hand_over).await;
            }
        });
        Ok(home)
    }

    fn help(self) {
        let (_home, mut batch) = (self.runtime.enter(), Batch::default());
        loop {
            std::thread::park();
            self.handed.lock().send();
            while let per_pass = self.crowd.pace.per_pass()
                && self.crowd.line.lock().gather() >= per_pass
            {
                self.crowd.serve(&mut batch, per_pass, |_| {});
                self.handed.lock().send();
            }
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
