//! A renewal crosses an ill owner's link twice, and not four times: this node confirms its epoch for it.
//!
//! A renewal of many keys waits for its slowest owner. See journal/renewals-beside-ill-machines.md.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use lg_tablet::confirm_for_owner;
use lg_tablet::protocol::{Renew, RenewSoon};
use lg_types::{Result, Span, Token};
use tokio::time::timeout;

use crate::Gateway;
use crate::explicit::Answers;
use crate::route::{Leg, Route};

/// An owner whose confirmations queue for less keeps them, since they take fewer packets there.
const HARMLESS: Duration = Duration::from_millis(8);
/// After this the owners are asked again, and may have successors by then.
const PATIENCE: Duration = Duration::from_millis(250);

impl Gateway {
    /// Takes every owner for slow. For the simulator, where few would be, and fewer once deposed.
    pub fn bear_no_queue(&self) {
        self.bears_no_queue.store(true, Relaxed);
    }

    /// The live leases at each tablet, as [`Gateway::each`] would give them for `make`.
    pub(crate) async fn renew_each<'a>(
        &self,
        route: Route,
        leases: &'a [(Span, Token)],
        make: impl Fn(&Leg<(Span, Token)>) -> Renew,
    ) -> Result<Answers<'a>> {
        if self.host.active_version() >= RenewSoon::SINCE {
            // By the usual time, so that a cluster which is slow all over sends no more packets.
            let usual = self.renewals.usual().max(HARMLESS);
            let bearable = if self.bears_no_queue.load(Relaxed) { Duration::ZERO } else { usual };
            let soon = |leg: &Leg<_>| RenewSoon {
                renew: make(leg),
                bearable: leg.tablet.is_open().then_some(bearable),
            };
            let answers = self.each(route, leases, soon).await?;
            let confirm = |Leg { tablet, .. }: &Leg<_>| {
                let tablet = tablet.clone();
                async move {
                    let Some(log) = tablet.log.as_ref().filter(|_| tablet.is_open()) else { return false };
                    timeout(PATIENCE, confirm_for_owner(&self.net, tablet.id, log)).await == Ok(true)
                }
            };
            let unconfirmed = answers.iter().filter(|(_, answer)| !answer.is_confirmed);
            let confirmations = Vec::from_iter(unconfirmed.map(|(leg, _)| confirm(leg)));
            if !join_all(confirmations).await.contains(&false) {
                return Ok(answers.into_iter().map(|(leg, answer)| (leg, answer.live)).collect());
            }
        }
        self.each(route, leases, make).await
    }
}
