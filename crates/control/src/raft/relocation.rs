//! Noticing that a node and all its peers have new addresses.
//!
//! That is a cluster which has moved, or a copy of one whose original still runs. The two look alike, so neither dials an
//! address from its disks, or passes one on. Its first leader takes them all out of the map.
//!
//! With only some new addresses, a node must first find that it no longer runs at its old one. Its dials would otherwise
//! displace that process's connections.

use std::io;

use lg_mux::Net;
use lg_types::NodeId;
use lg_types::cluster::ClusterMap;
use tokio::time::{Instant, sleep};

use crate::Config;
use crate::join::{ASK_AGAIN, OUTWAIT_OLD_SELF, already_up};

/// Call before any dial.
pub async fn outwait_old_self(net: &Net, config: &Config, saved: &ClusterMap) -> io::Result<()> {
    let (me, began) = (net.id(), Instant::now());
    let Some(old) = saved.nodes.get(&me).map(|node| &node.peer_addr) else { return Ok(()) };
    while !["", &config.peer_addr].contains(&old.as_str()) && net.has_twin_at(old.clone()).await {
        if began.elapsed() > OUTWAIT_OLD_SELF {
            return Err(io::Error::other(already_up(me, old)));
        }
        tracing::warn!("waiting to start: node {me} still runs at {old}");
        sleep(ASK_AGAIN).await;
    }
    Ok(())
}

pub fn has_relocated(me: NodeId, config: &Config, saved: &ClusterMap) -> bool {
    let was_at = |node: &NodeId| saved.nodes.get(node).map(|node| &node.peer_addr);
    let mut peers = config.seeds.iter().filter(|(seed, _)| **seed != me);
    was_at(&me).is_some_and(|address| *address != config.peer_addr)
        && peers.all(|(peer, address)| was_at(peer) != Some(address))
}
