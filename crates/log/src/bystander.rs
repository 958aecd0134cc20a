//! Confirms an epoch for an owner whose own confirmations are slow. Any node can ask its stores.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_mux::{Lane, Net};
use lg_shard::protocol::{Confirm, LogId};
use lg_types::TabletId;
use lg_types::cluster::{LogRef, Member};

use crate::backing;

/// Whether `log` was unsealed when this began, so that what its owner had answered by then has authority. It takes as many
/// stores as [`backing`] does, since this node has no earlier answers to count. It may wait for ever.
pub async fn confirm_for_owner(net: &Net, tablet: TabletId, log: &LogRef) -> bool {
    let ask = |(seat, &Member { node, boot })| async move {
        let request = Confirm { boot, logs: vec![LogId { tablet, epoch: log.epoch }] };
        matches!(net.call(node, Lane::Lease, &request).await, Ok(Ok(refusals)) if refusals.is_empty())
            .then_some(seat)
    };
    let (mut answers, mut seats) =
        (FuturesUnordered::from_iter(log.members.iter().enumerate().map(ask)), Vec::new());
    while let Some(seat) = answers.next().await {
        seats.extend(seat);
        if backing::is_enough(log.trios, seats.iter().copied()) {
            return true;
        }
    }
    false
}
