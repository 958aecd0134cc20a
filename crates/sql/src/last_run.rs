//! Keeps a node that has just started from drawing the ids of its last run.
//!
//! Ids come from the clock, and one matters only to a tablet that has seen it. That tablet's clock is higher,
//! whoever owns it now. Joining passes the clocks of the nodes that answer, but an owner may be silent, or its
//! successor not have opened yet. So the first clients wait until each tablet has been asked.

use std::time::Duration;

use lg_types::Result;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout_at};

use crate::server::Node;

/// Outlasts a takeover. A tablet that stays closed must not keep clients from the others, and from then on
/// a successor's clock spreads by the neighbours' rounds.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const ASK_AGAIN: Duration = Duration::from_millis(50);

pub struct LastRun {
    deadline: Instant,
    passed: OnceCell<()>,
}

impl LastRun {
    pub fn just_ended() -> LastRun {
        LastRun { deadline: Instant::now() + LONGEST_WAIT, passed: OnceCell::new() }
    }

    pub async fn pass(&self, node: &Node) {
        let ask = async || {
            while ask_every_tablet(node).await.is_err() {
                sleep(ASK_AGAIN).await;
            }
        };
        if Instant::now() < self.deadline {
            let _ = timeout_at(self.deadline, self.passed.get_or_init(ask)).await;
        }
    }
}

async fn ask_every_tablet(node: &Node) -> Result<()> {
    let _ = node.control.watch().wait_for(|map| map.version > 0).await;
    node.gateway.session(crate::ADMIN).transaction_snapshot().await.map(drop)
}
