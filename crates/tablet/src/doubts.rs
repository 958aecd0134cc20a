//! How long a request that does not queue waits for a prepared transaction, whose client may have been answered.

use std::time::Duration;

use lg_lease::Holder;
use lg_types::TxnId;
use serde::{Deserialize, Serialize};

use crate::ops::GATEWAY_PATIENCE;
use crate::tablet::Tablet;

/// After this long the gateway is asked. A decision that is on its way takes a round trip.
pub const DECISION_PATIENCE: Duration = Duration::from_millis(500);

/// An owner asks a gateway whether it has decided this transaction, as it does before it tells its client.
#[derive(Debug, Serialize, Deserialize)]
pub struct IsDecided(pub TxnId);

impl lg_mux::Call for IsDecided {
    const METHOD: u16 = 0x503;
    type Reply = bool;
}

impl Tablet {
    /// Whether a prepared transaction that was met at `since` may have been over by then, and will soon end here too.
    /// Only its gateway can say that it was not, since whatever else that has sent may be older than its decision.
    pub fn is_worth_awaiting(&mut self, holder: Holder, since: Duration) -> bool {
        let mut open = self.ledger.prepared.values_mut();
        let Some(prepared) = open.find(|prepared| Holder::Txn(prepared.txn) == holder) else { return true };
        // Participants decide by then if the gateway falls silent, even if its last words were still on their way.
        let settled_by = since + DECISION_PATIENCE / 2 + GATEWAY_PATIENCE;
        let is_at_work = prepared.undecided_at > since && prepared.resolve_at >= settled_by;
        if is_at_work || self.uptime.now() >= prepared.resolve_at.min(settled_by) + DECISION_PATIENCE {
            return false;
        }
        (prepared.is_in_doubt, self.urgent) = (true, true);
        true
    }
}
