//! Noticing that a node and all its peers have new addresses.
//!
//! That is a cluster which has moved, or a copy of one whose original still runs. The two look alike, so neither dials an
//! address from its disks, or passes one on. Its first leader takes them all out of the map.

use lg_types::NodeId;
use lg_types::cluster::ClusterMap;

use crate::Config;

pub fn has_relocated(me: NodeId, config: &Config, saved: &ClusterMap) -> bool {
    let was_at = |node: &NodeId| saved.nodes.get(node).map(|node| &node.peer_addr);
    let mut peers = config.seeds.iter().filter(|(seed, _)| **seed != me);
    was_at(&me).is_some_and(|address| *address != config.peer_addr)
        && peers.all(|(peer, address)| was_at(peer) != Some(address))
}
