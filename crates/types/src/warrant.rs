//! Keeps a statement from running by rights that ended while its node stood still with all its clocks.
//!
//! Such a node cannot tell that its copy of the catalog is old. So a statement that relies on that copy holds a warrant,
//! until an owner has served one of its requests. An owner turns such a request away if its time is from before the
//! last change of the catalog. That answer moves the node's clock on, and nothing more is sent until the warrant is confirmed.
//!
//! It goes with the connection's task, so that no path to an owner can lack it.

use std::cell::RefCell;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::futures::TaskLocalFuture;

use crate::{Result, Timestamp};

/// As the time that a request has waited, marks one under a warrant. An owner of 0.4.0 takes it for any first copy.
pub const WARRANTED: Duration = Duration::ZERO;

tokio::task_local!(static HELD: RefCell<Option<Warrant>>);

#[derive(Clone)]
pub struct Warrant {
    pub since: Timestamp,
    /// No change of which the node was not told can have committed before this time.
    pub until: Timestamp,
    pub grounds: Arc<dyn Grounds>,
}

pub trait Grounds: Send + Sync {
    /// Fails unless the rights that the node knew at `time` had yet to be replaced.
    fn confirm(&self, time: Timestamp) -> Pin<Box<dyn Future<Output = Result<()>> + Send + '_>>;
}

/// Lets `work` hold a warrant. It begins with none, whatever its caller has.
pub fn scope<F: Future>(work: F) -> TaskLocalFuture<RefCell<Option<Warrant>>, F> {
    HELD.scope(RefCell::default(), work)
}

/// An earlier one stays, since its statement may have buffered writes.
pub fn hold(warrant: impl FnOnce() -> Warrant) {
    let _ = HELD.try_with(|held| _ = held.borrow_mut().get_or_insert_with(warrant));
}

pub fn discard() {
    let _ = HELD.try_with(RefCell::take);
}

/// When the one that is held ends.
pub fn until() -> Option<Timestamp> {
    HELD.try_with(|held| Some(held.borrow().as_ref()?.until)).ok()?
}

/// One that fails stays, so that no other request of its statement gets through.
pub async fn confirm() -> Result<()> {
    if let Ok(Some(warrant)) = HELD.try_with(|held| held.borrow().clone()) {
        warrant.grounds.confirm(warrant.since).await?;
        discard();
    }
    Ok(())
}
