//! Which nodes have no way to each other, not even a detour. The leader may reach both, so only they can tell.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::{Call, Lane, Net, PeerChange, PeerEvent};
use lg_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::timeout;

use crate::protocol::Ping;

/// Time for a dial to find a detour, and less than the leader waits.
const ANSWER_WITHIN: Duration = Duration::from_millis(750);
/// After a partition every node may doubt hundreds, and each try costs a handshake.
const MOST_TRIED: usize = 8;

/// Asks a node for those that it failed to dial, and that still do not answer it.
#[derive(Serialize, Deserialize)]
pub struct OutOfReach;

impl Call for OutOfReach {
    const METHOD: u16 = 0x26a;
    type Reply = Vec<NodeId>;
}

pub async fn serve(net: Net, is_live: impl Fn(NodeId) -> bool + Send + 'static) {
    let (mut events, doubted) = (net.events(), Arc::new(Mutex::new(BTreeSet::new())));
    let (asker, peers) = (net.clone(), doubted.clone());
    net.serve(move |_, OutOfReach, responder| {
        let try_again = |peer| {
            let pong = timeout(ANSWER_WITHIN, asker.call(peer, Lane::Lease, &Ping { beats: 0 }));
            async move { (!matches!(pong.await, Ok(Ok(_)))).then_some(peer) }
        };
        let tries = join_all(
            peers.lock().iter().copied().filter(|peer| is_live(*peer)).take(MOST_TRIED).map(try_again),
        );
        tokio::spawn(async move { responder.reply(&tries.await.into_iter().flatten().collect()) });
    });
    loop {
        match events.recv().await {
            Ok(PeerEvent { peer, change: PeerChange::Unreachable | PeerChange::Refused }) => {
                doubted.lock().insert(peer);
            }
            Ok(PeerEvent { peer, .. }) => drop(doubted.lock().remove(&peer)),
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
}
