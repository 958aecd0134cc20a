//! What one node's disk holds, as it tells those that poll it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lg_types::{BootId, ClusterId, NodeId, TableId, TabletId};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::journal::Saved;
use super::recovery::Verdicts;
use super::{Addresses, Floor, Voter};
use crate::delta::Delta;
use crate::history::{History, Mark};
use crate::identity::Marks;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Account {
    pub cluster: Option<ClusterId>,
    /// `None` if it has never been in a cluster.
    pub marks: Option<Marks>,
    pub reached: Floor,
    /// The voters as of the end of its log.
    pub voters: Addresses,
    /// The map's, as of the end of its log.
    pub history: History,
    /// The latest map that it has seen.
    pub seen: Mark,
    /// The voters of that map.
    pub contacts: Addresses,
    /// It leads and a majority follows, so joining will work.
    pub leading: bool,
    /// As of the end of its log. A voter may have been declared lost, and not yet replaced.
    pub written_off: BTreeSet<NodeId>,
    pub verdicts: Verdicts,
    /// Where the nodes that have just polled it say that they listen. A log has only their addresses of old.
    pub pollers: Addresses,
}

/// What the node's stores found on its disk.
pub struct Shards {
    pub boots: Vec<BootId>,
    pub tables: BTreeSet<TableId>,
    /// Those that it holds logs or fences of.
    pub tablets: Vec<TabletId>,
}

impl Voter {
    pub fn marks(&self) -> Option<Marks> {
        let (cluster, applied, shards) = (self.feed.identity.get(), self.machine.map(), self.shards.get());
        // With no voter's log left, only a copy of the map may tie this disk to the others.
        let known = if applied.version > 0 { Arc::new(applied.clone()) } else { self.copy.latest() };
        let mut marks = Marks::of(&known);
        marks.add(cluster, None, None);
        if let Some(shards) = shards {
            marks.add(None, shards.boots.clone(), shards.tables.clone());
            marks.add_tablets(shards.tablets.clone());
        }
        let has_joined = self.journal.read(|saved| {
            deltas(saved).for_each(|delta| marks.add_delta(delta));
            !saved.contacts.is_empty() || deltas(saved).any(|delta| delta.nodes().next().is_some())
        });
        let has_shards = shards.is_some_and(|shards| !shards.tablets.is_empty() || !shards.tables.is_empty());
        (cluster.is_some() || has_joined || has_shards || !applied.nodes.is_empty()).then_some(marks)
    }

    pub(super) fn account(&self, verdicts: Verdicts, pollers: Addresses) -> Account {
        let (applied, marks, seen) = (self.machine.map(), self.marks(), self.feed.seen());
        // A founder admits nobody until the other voters have the log, so their floors must come from polling.
        let leading = self.is_followed() && applied.version > 0;
        let (is_relocating, latest) = (self.is_relocating(), self.copy.latest());
        // A voter keeps its address in the log however often it moves.
        let current = |(node, saved): (NodeId, String)| {
            (node, latest.nodes.get(&node).map_or(saved, |known| known.peer_addr.clone()))
        };
        let shown = |(node, address)| (node, if is_relocating { String::new() } else { address });
        self.journal.read(|saved| {
            let in_log = saved.entries.values().rev().find_map(|entry| match &entry.payload {
                EntryPayload::Membership(membership)
                    if Some(entry.log_id) > saved.snapshot.as_ref().and_then(|s| s.0.last_log_id) =>
                {
                    Some(membership)
                }
                _ => None,
            });
            let membership =
                in_log.or(saved.snapshot.as_ref().map(|(meta, _)| meta.last_membership.membership()));
            let voters = membership.iter().flat_map(|membership| {
                membership.voter_ids().filter_map(|id| Some((id, membership.get_node(&id)?.addr.clone())))
            });
            let nodes = applied.nodes.values().chain(deltas(saved).flat_map(Delta::nodes));
            let states: BTreeMap<_, _> = nodes.map(|node| (node.id, node.state)).collect();
            let mut history = History::of(&applied);
            deltas(saved).for_each(|delta| delta.extend(&mut history));
            Account {
                cluster: self.feed.identity.get(),
                marks,
                reached: Floor { vote: saved.vote, last: saved.last() },
                voters: voters.map(current).map(shown).collect(),
                history,
                seen,
                contacts: saved.contacts.clone().into_iter().map(shown).collect(),
                leading,
                written_off: states
                    .into_iter()
                    .filter(|(_, state)| state.is_written_off())
                    .map(|(id, _)| id)
                    .collect(),
                verdicts,
                pollers,
            }
        })
    }
}

fn deltas(saved: &Saved) -> impl Iterator<Item = &Delta> {
    saved.entries.values().filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(delta) => Some(&**delta),
        _ => None,
    })
}
