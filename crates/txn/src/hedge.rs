//! A renewal that is late goes again, through another node.
//!
//! TCP delivers nothing behind a lost packet, and before Linux 6.15 it may take 200 ms to send that again.
//! The copy uses two other connections, and the first answer counts.

use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
pub(crate) use lg_mux::Usual;
use lg_mux::{Lane, NetError};
use lg_tablet::protocol::{Op, Request, Response};
use lg_types::NodeId;
use lg_types::cluster::TabletInfo;
use tokio::time::{Instant, sleep, timeout};

use crate::Gateway;

/// A renewal is late once it has taken this much more than one and a half times the usual.
const SLACK: Duration = Duration::from_millis(20);
const COPIES: usize = 3;

impl Gateway {
    /// Only for a request that may arrive several times, and at any time after it was answered.
    pub(crate) async fn call_hedged<O: Op>(
        &self,
        tablet: &TabletInfo,
        mut request: Request<O>,
    ) -> Result<Response<O::Output>, NetError> {
        let (owner, began, patience) = (tablet.owner.node, Instant::now(), self.renewals.patience(SLACK));
        let (id, sent) = (request.clock.0 % (1 << 40), lg_types::trace::now());
        let direct = self.net.call(owner, Lane::Lease, &request);
        let copies = async move {
            sleep(patience * (1 + 100 * lg_types::trace::NO_HEDGE.load(std::sync::atomic::Ordering::Relaxed) as u32)).await;
            request.forward = Some((owner, Lane::Lease));
            let mut copies = FuturesUnordered::new();
            for relay in self.relays(tablet) {
                lg_types::trace::COPIES.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
                copies.push(self.net.call(relay, Lane::Lease, &request));
                if let Ok(Some(Ok(answer))) = timeout(patience, copies.next()).await {
                    return Some(answer);
                }
            }
            copies.filter_map(|answer| ready(answer.ok())).next().await
        };
        let (answer, via) = tokio::select! {
            biased;
            answer = direct => (answer?, 0),
            Some(answer) = copies, if owner != self.host.node => (answer, 1),
        };
        let took = lg_types::trace::now() - sent;
        if took > 60.0 || self.host.random() % 16 == 0 {
            lg_types::trace::say(format_args!("L {id:x} {sent:.0} {took:.0} {} {via} {}", owner.0, u8::from(tablet.is_open())));
        }
        self.renewals.observe(began.elapsed(), SLACK);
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
