//! Lets large shuffles run a few at a time (journal/queued-shuffles.md).
//!
//! Memory alone would admit dozens. They would all end late, and owners would keep each one's snapshot until then.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use lg_types::{Result, error};
use tokio::time::{sleep, timeout};

use super::Statement;
use crate::places::Counted;
use crate::run::Staged;

/// On all nodes together, as estimated.
const LARGE_BYTES: f64 = 256e6;
/// Owners begin to log and freeze a snapshot a second after this.
const BRIEF_WAIT: Duration = Duration::from_secs(2);
const KEPT_FOR_NEXT_ATTEMPT: Duration = Duration::from_secs(30);

impl Statement {
    /// Returns whether `staged` is still fresh. It names memtables and stores, which a long wait may outlast.
    pub(super) async fn await_turn(&self, staged: &Staged) -> Result<bool> {
        let quota = &self.request.quota;
        if !self.needs_turn(staged) || self.turn.lock().is_some() {
            return Ok(true);
        }
        let active = self.engine.host.active_version();
        let mut taking = pin!(self.engine.places.take_turn(quota.role, staged.memory.is_short, active));
        self.progress.queued.store(true, Relaxed);
        let (turn, is_fresh) = match timeout(BRIEF_WAIT, &mut taking).await {
            Ok(turn) => (turn, true),
            Err(_) if self.may_start_again.load(Relaxed) => {
                self.snapshot.give_up();
                *quota.place.turn.lock() = taking.await;
                // The statement may fail or be cancelled first, and its session then be idle.
                let session = quota.place.clone();
                tokio::spawn(sleep(KEPT_FOR_NEXT_ATTEMPT).map(move |()| drop(session.turn.lock().take())));
                return Err(error!(SNAPSHOT_TOO_OLD, "the query gave up its snapshot while it was queued"));
            }
            Err(_) => (taking.await, false),
        };
        self.progress.queued.store(false, Relaxed);
        *self.turn.lock() = turn;
        Ok(is_fresh)
    }

    /// A role's own limit takes the place of this one. Queries on few of the nodes are seldom in each other's way.
    fn needs_turn(&self, staged: &Staged) -> bool {
        staged.memory.shuffled_bytes >= LARGE_BYTES
            && self.request.quota.max_queries.is_none()
            && 2 * staged.roster.worker_sites().len() > self.engine.control.map().nodes.len()
            && self.engine.host.active_version() >= Counted::SINCE
    }
}
