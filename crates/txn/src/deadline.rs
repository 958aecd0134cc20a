//! The time limit of one wait for a lease.
//!
//! The owner keeps it. But a request may be sent again to a successor, which must get only what is left, and an
//! owner may not answer at all.

use std::time::Duration;

use lg_tablet::protocol::Wait;
use lg_types::{Error, SqlState, error};
use tokio::time::Instant;

/// How long past the limit an owner has to answer.
const GRACE: Duration = Duration::from_secs(1);
/// A request that does not queue sets no time of its own, so it gets enough for a takeover.
const UNQUEUED: Duration = Duration::from_secs(3);
const UNANSWERED: &str = "could not obtain the lease in time: its owner did not answer";

#[derive(Clone, Copy)]
pub(crate) struct Deadline {
    wait: Wait,
    at: Option<Instant>,
}

/// No owner answered in time.
pub(crate) struct Overdue;

impl Deadline {
    pub fn start(wait: Wait) -> Deadline {
        let at = if let Wait::For(limit) = wait { Instant::now().checked_add(limit) } else { None };
        Deadline { wait, at }
    }

    pub fn left(self) -> Wait {
        self.at.map_or(self.wait, |at| Wait::For(at - Instant::now()))
    }

    /// When to stop waiting for an answer.
    pub fn overdue_at(self) -> Option<Instant> {
        self.at?.checked_add(if self.wait == Wait::For(Duration::ZERO) { UNQUEUED } else { GRACE })
    }
}

impl From<Overdue> for Error {
    fn from(_: Overdue) -> Error {
        error!(LOCK_NOT_AVAILABLE, "{UNANSWERED}")
    }
}

/// Whether a wait ended with no word from the owner, which says nothing of who holds the lease.
pub fn went_unanswered(error: &Error) -> bool {
    error.state == SqlState::LOCK_NOT_AVAILABLE && error.message == UNANSWERED
}
