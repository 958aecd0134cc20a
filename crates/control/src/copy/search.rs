//! Asking every node for its copy of the map, to find the latest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use lg_mux::Lane;
use lg_types::cluster::ClusterMap;
use lg_types::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::MapCopy;
use crate::MIN_NODES;
use crate::delta::encode;
use crate::history::{History, Mark};
use crate::protocol::calls;

const PATIENCE: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
/// A thousand handshakes at once would keep a leader from its heartbeats.
const ASKED_AT_ONCE: usize = 32;

calls! {
    0x251 WhichCopy => Held,
    0x252 SendCopy => Bytes,
}

#[derive(Serialize, Deserialize)]
pub struct WhichCopy;

#[derive(Serialize, Deserialize)]
pub struct SendCopy;

#[derive(Default, Serialize, Deserialize)]
pub struct Held {
    cluster: Option<ClusterId>,
    history: History,
    /// Its disk was full, so it may have had later maps.
    is_stale: bool,
}

pub struct Found {
    pub map: Arc<ClusterMap>,
    /// The nodes that are live in `map`, and did not answer.
    pub away: Vec<NodeId>,
    /// How many others of them have no copy, or a stale one.
    blank: usize,
}

impl Found {
    /// Whether the map names every log that has been used, since too few copies are missing to hide a later one.
    pub fn is_sure(&self) -> bool {
        self.away.len() + self.blank < MIN_NODES
    }

    pub fn give_up_on(&mut self, nodes: &BTreeSet<NodeId>) {
        self.blank += self.away.extract_if(.., |node| nodes.contains(node)).count();
    }

    /// Those that may have a map which must not be given up.
    pub fn awaited(&self) -> &[NodeId] {
        if self.is_sure() { &[] } else { &self.away }
    }
}

impl MapCopy {
    pub(super) fn serve_searches(self: &Arc<Self>) {
        let this = self.clone();
        self.net.serve(move |_, WhichCopy, responder| {
            let map = this.latest();
            responder.reply(&Held {
                cluster: map.cluster,
                history: History::of(&map),
                is_stale: this.is_stale(),
            });
        });
        let this = self.clone();
        self.net.serve(move |_, SendCopy, responder| {
            let (host, map) = (this.host.clone(), this.latest());
            tokio::spawn(async move { responder.reply(&host.blocking(move || encode(&*map)).await) });
        });
    }

    /// Asks `contacts`, whose addresses are known, and the nodes of `own` and of each later map that it finds.
    pub async fn search(&self, own: Arc<ClusterMap>, contacts: Vec<NodeId>, is_relocating: bool) -> Found {
        let (mut map, mut answers) = (own.clone(), BTreeMap::new());
        let mut unasked = BTreeSet::from_iter(contacts.iter().copied().filter(|_| own.nodes.is_empty()));
        loop {
            for node in map.nodes.values().filter(|node| !node.state.is_written_off()) {
                // A later map may have it at another address.
                if answers.get(&node.id).is_none_or(Option::is_none) && unasked.insert(node.id) {
                    let is_known =
                        contacts.contains(&node.id) || self.feed.map().nodes.contains_key(&node.id);
                    if !is_known && !is_relocating {
                        self.net.set_address(node.id, &node.peer_addr);
                    }
                }
            }
            let asking = std::mem::take(&mut unasked).into_iter().map(|node| self.held_by(node));
            answers.extend(futures::stream::iter(asking).buffered(ASKED_AT_ONCE).collect::<Vec<_>>().await);
            let copies = answers.iter().filter_map(|(node, held)| Some((*node, &held.as_ref()?.history)));
            let later =
                copies.filter(|(_, copy)| copy.version > map.version && copy.includes(Mark::of(&own)));
            let Some((node, _)) = later.max_by_key(|(_, copy)| copy.version) else { break };
            match self.copy_of(node).await.filter(|copy| copy.version > map.version) {
                Some(copy) => map = Arc::new(copy),
                // It is known to have a later map, so nothing is sure without it.
                None => return Found { map, away: vec![node], blank: MIN_NODES },
            }
        }
        let live = || map.nodes.values().filter(|node| node.state.is_live()).map(|node| node.id);
        let away = live().filter(|node| answers[node].is_none()).collect();
        let is_blank = |held: &Held| held.history.version == 0 || held.is_stale;
        let blank = live().filter(|node| answers[node].as_ref().is_some_and(is_blank)).count();
        Found { map, away, blank }
    }

    /// Another cluster's copy counts as none.
    async fn held_by(&self, node: NodeId) -> (NodeId, Option<Held>) {
        let patience = PATIENCE + 4 * self.net.round_trip();
        let answer = timeout(patience, self.net.call(node, Lane::Lease, &WhichCopy)).await;
        let is_own = |cluster| self.feed.identity.get().is_none_or(|own| cluster == Some(own));
        let own = |held: Held| if is_own(held.cluster) { held } else { Held::default() };
        (node, answer.ok().and_then(Result::ok).map(own))
    }

    async fn copy_of(&self, node: NodeId) -> Option<ClusterMap> {
        let bytes = timeout(FETCH_TIMEOUT, self.net.call(node, Lane::Commit, &SendCopy)).await.ok()?.ok()?;
        self.host.blocking(move || postcard::from_bytes(&bytes).ok()).await
    }
}
