//! Keeps a node that has just started from drawing the ids of its last run.
//!
//! Ids come from the clock, and one matters only to a tablet that has seen it. That tablet's clock is higher,
//! whoever owns it now. Joining passes the clocks of the nodes that answer, but an owner may be silent, or its
//! successor not have opened yet. So the first clients wait until each tablet has been asked.

use std::sync::OnceLock;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::time::{Instant, timeout_at};

use crate::server::Node;

/// Outlasts a takeover. A tablet that stays closed must not keep clients from the others, so from then on
/// only its own writes wait for it.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

pub struct LastRun {
    deadline: Instant,
    passed: OnceLock<Shared<BoxFuture<'static, ()>>>,
}

impl LastRun {
    pub fn just_ended() -> LastRun {
        LastRun { deadline: Instant::now() + LONGEST_WAIT, passed: OnceLock::new() }
    }

    pub async fn pass(&self, node: &Node) {
        let ask = || tokio::spawn(node.gateway.clone().hear_every_tablet()).map(drop).boxed().shared();
        let passed = self.passed.get_or_init(ask);
        if Instant::now() < self.deadline {
            let _ = timeout_at(self.deadline, passed.clone()).await;
        }
    }
}
