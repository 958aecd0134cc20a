//! Giving a lease back must outlast an outage, since the lease does.

use std::time::Duration;

use lg_types::{Error, SqlState};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_millis(500);
/// Bounds the memory of those that wait. The leases of any more run out by themselves.
static PLACES: Semaphore = Semaphore::const_new(10_000);

/// The owner has not said what became of a request.
pub(crate) fn is_outage(error: &Error) -> bool {
    matches!(error.state, SqlState::SYSTEM_ERROR | SqlState::DISK_FULL | SqlState::OUTCOME_UNKNOWN)
}

#[derive(Default)]
pub(crate) struct Outwait(Option<SemaphorePermit<'static>>);

impl Outwait {
    /// Waits until it is time to try again. `false` if too many are waiting.
    pub async fn pause(&mut self) -> bool {
        self.0 = self.0.take().or_else(|| PLACES.try_acquire().ok());
        if self.0.is_some() {
            sleep(PAUSE).await;
        }
        self.0.is_some()
    }
}
