//! Ways round a link that has failed.
//!
//! Control moves no tablet from an owner that the rest of the cluster reaches. So a gateway that is cut off
//! from it alone sends its requests through another node, until the owner answers it directly again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lg_mux::{Lane, Net};
use lg_tablet::protocol::{KeepAlive, Request};
use lg_types::cluster::{ClusterMap, Control, TabletInfo};
use lg_types::{HashMap, NodeId};
use parking_lot::Mutex;

use crate::Gateway;

const PROBE_EVERY: Duration = Duration::from_millis(250);

/// By owner, the node that passes its requests on.
#[derive(Clone, Default)]
pub(crate) struct Detours {
    via: Arc<Mutex<HashMap<NodeId, NodeId>>>,
    /// Whether `via` has any, so that requests need not lock it.
    any: Arc<AtomicBool>,
}

impl Gateway {
    /// The node to send a request for `owner` to.
    pub(crate) fn first_hop(&self, owner: NodeId) -> NodeId {
        match self.detours.any.load(Relaxed) {
            true => self.detours.via.lock().get(&owner).copied().unwrap_or(owner),
            false => owner,
        }
    }

    /// Picks another way to a tablet's owner, since the one through `hop` has failed.
    pub(crate) fn avoid(&self, hop: NodeId, tablet: &TabletInfo) {
        let (map, owner, mut detours) = (self.control.map(), tablet.owner.node, self.detours.via.lock());
        if detours.get(&owner).is_some_and(|via| *via != hop) {
            return;
        }
        // The owner keeps connections to its group anyway.
        let usable = |node: &&NodeId| ![self.host.node, owner, hop].contains(node) && is_live(&map, **node);
        let others: Vec<_> = tablet.group.iter().filter(usable).collect();
        // With no other way left, it must still leave one that is down.
        let via = others.get(self.host.random() as usize % others.len().max(1)).map_or(owner, |via| **via);
        self.detours.any.store(true, Relaxed);
        if detours.insert(owner, via).is_none() {
            let probe = Request::to(tablet, self.host.clock.now(), KeepAlive { txns: Vec::new() });
            let (detours, net, control) = (self.detours.clone(), self.net.clone(), self.control.clone());
            self.runtime.spawn(detours.end_when_mended(owner, probe, net, control));
        }
    }
}

impl Detours {
    async fn end_when_mended(
        self,
        owner: NodeId,
        probe: Request<KeepAlive>,
        net: Net,
        control: Arc<dyn Control>,
    ) {
        while is_live(&control.map(), owner) && net.call(owner, Lane::Lease, &probe).await.is_err() {
            tokio::time::sleep(PROBE_EVERY).await;
        }
        let mut via = self.via.lock();
        via.remove(&owner);
        self.any.store(!via.is_empty(), Relaxed);
    }
}

pub(crate) fn is_live(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_some_and(|node| node.state.is_live())
}
