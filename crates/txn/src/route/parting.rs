//! A renewal does not wait for a move: the last owner answers it until the next has opened the tablet.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use lg_mux::{Lane, NetError};
use lg_tablet::protocol::{Op, Refusal, Request, Response};
use lg_types::cluster::TabletInfo;
use tokio::time::{sleep, timeout};

use crate::Gateway;

/// How long an owner that has handed its tablet over has to answer a renewal.
const LAST_ANSWER: Duration = Duration::from_millis(200);

impl Gateway {
    /// While the tablet is not open, asks both owners. The last one can only say yes.
    pub(super) async fn call_renewal<O: Op>(
        &self,
        tablet: &TabletInfo,
        mut request: Request<O>,
    ) -> Result<Response<O::Output>, NetError> {
        let last = tablet.log.as_ref().filter(|_| !tablet.is_open()).and_then(|log| {
            let writer = log.writer().filter(|writer| self.control.map().is_live(*writer))?;
            request.epoch = log.epoch;
            let call = self.net.call(writer.node, Lane::Lease, &request);
            request.epoch = tablet.epoch;
            Some(call)
        });
        let last = pin!(async { last?.await.ok().filter(|response| response.result.is_ok()) });
        match select(pin!(self.call_hedged(tablet, request)), last).await {
            Either::Right((Some(response), _)) => Ok(response),
            Either::Right((None, next)) => next.await,
            // The next owner may be out of reach, or have yet to hear of its epoch.
            Either::Left((
                refusal @ (Err(_) | Ok(Response { result: Err(Refusal::Unserved), .. })),
                last,
            )) => timeout(LAST_ANSWER, last).await.ok().flatten().map_or(refusal, Ok),
            Either::Left((response, _)) => response,
        }
    }

    /// Ready once a renewal that was sent to `tablet` is better sent again.
    pub(super) async fn renewal_superseded(&self, tablet: &Arc<TabletInfo>) {
        self.atlas.superseded(tablet).await;
        if !self.control.map().is_live(tablet.owner) {
            return;
        }
        let (mut maps, mut over) = (self.control.watch(), pin!(sleep(LAST_ANSWER)));
        let has_same_log = || {
            let map = self.control.map();
            let now = map.tablet_at(tablet.table, &tablet.range.start);
            now.is_some_and(|now| now.id == tablet.id && now.log == tablet.log)
        };
        while tablet.is_open() && has_same_log() {
            tokio::select! {
                biased;
                Ok(()) = maps.changed() => {}
                () = &mut over => return,
            }
        }
    }
}
