//! A renewal that is late goes again, through another node.
//!
//! TCP delivers nothing behind a lost packet, and before Linux 6.15 it may take 200 ms to send that again.
//! The copy uses two other connections, and the first answer counts.

use std::future::ready;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_mux::{Lane, NetError};
use lg_tablet::protocol::{Op, Request, Response};
use lg_types::NodeId;
use lg_types::cluster::TabletInfo;
use tokio::time::{Instant, sleep, timeout};

use crate::Gateway;

/// A renewal is late once it has taken this much more than one and a half times the usual.
const SLACK: Duration = Duration::from_millis(20);
const COPIES: usize = 3;

/// How long renewals have lately taken, in microseconds. Load slows them all, and so causes few copies.
#[derive(Default)]
pub(crate) struct Usual(AtomicU64);

impl Usual {
    fn patience(&self) -> Duration {
        SLACK + Duration::from_micros(self.0.load(Relaxed) * 3 / 2)
    }

    /// One very late answer says little of the next, so it counts as only somewhat late.
    fn observe(&self, took: Duration) {
        let took = took.min(2 * self.patience()).as_micros() as u64;
        self.0.store((self.0.load(Relaxed) * 31 + took) / 32, Relaxed);
    }
}

impl Gateway {
    /// Only for a request that may arrive several times, and at any time after it was answered.
    pub(crate) async fn call_hedged<O: Op>(
        &self,
        tablet: &TabletInfo,
        mut request: Request<O>,
    ) -> Result<Response<O::Output>, NetError> {
        let (owner, began, patience) = (tablet.owner.node, Instant::now(), self.renewals.patience());
        let direct = self.net.call(owner, Lane::Lease, &request);
        let copies = async move {
            sleep(patience).await;
            request.forward = Some((owner, Lane::Lease));
            let mut copies = FuturesUnordered::new();
            for relay in self.relays(tablet) {
                copies.push(self.net.call(relay, Lane::Lease, &request));
                if let Ok(Some(Ok(answer))) = timeout(patience, copies.next()).await {
                    return Some(answer);
                }
            }
            copies.filter_map(|answer| ready(answer.ok())).next().await
        };
        let answer = tokio::select! {
            biased;
            answer = direct => answer?,
            Some(answer) = copies, if owner != self.host.node => answer,
        };
        self.renewals.observe(began.elapsed());
        Ok(answer)
    }

    /// A few at random. The owner keeps connections to its group anyway.
    fn relays(&self, tablet: &TabletInfo) -> Vec<NodeId> {
        let (map, ends) = (self.control.map(), [self.host.node, tablet.owner.node]);
        let usable = |node: &NodeId| !ends.contains(node) && map.state(*node).is_live();
        let mut relays: Vec<_> = tablet.group.iter().copied().filter(usable).collect();
        relays.sort_by_cached_key(|_| self.host.random());
        relays.truncate(COPIES);
        relays
    }
}
