//! The transactions that a lost log leaves undecided in other tablets.
//!
//! Such a one may have been acknowledged, and may even be applied elsewhere. But an emptied tablet knows nothing of
//! it, so its other participants roll it back. `accept-loss` names those writes first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::{Call, Lane};
use lg_types::cluster::{Loss, LossKind};
use lg_types::{HashSet, KeyRange, RequestId, TableId, TabletId};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Node, Slot, Tablets};
use crate::participants::{Participants, Peers, lies_in};
use crate::tablet::Tablet;

const PATIENCE: Duration = Duration::from_secs(5);
const ASK_AGAIN: Duration = Duration::from_millis(200);

/// Asks a node for the prepares of each tablet that it has open.
#[derive(Serialize, Deserialize)]
pub struct AllPrepares;

impl Call for AllPrepares {
    const METHOD: u16 = 0x450;
    type Reply = Vec<(TabletId, Vec<Undecided>)>;
}

#[derive(Serialize, Deserialize)]
pub struct Undecided {
    id: RequestId,
    /// From its first row to its last, if it writes any.
    writes: Option<(TableId, KeyRange)>,
    peers: Participants,
}

impl Node {
    pub(super) fn all_prepares(&self) -> Vec<(TabletId, Vec<Undecided>)> {
        let of_slot = |slot: Arc<Slot>| {
            let list = |tablet: &mut Tablet| {
                Vec::from_iter(tablet.ledger.prepared.iter().map(|(id, prepared)| {
                    let rows = prepared
                        .batch
                        .rows
                        .iter()
                        .map(|(key, _)| KeyRange { start: key.clone(), end: Some(key.next()) });
                    let all =
                        KeyRange::union(rows.chain(prepared.loads.iter().map(|load| load.range())).collect());
                    let range = all.first().zip(all.last());
                    let range = range
                        .map(|(first, last)| KeyRange { start: first.start.clone(), end: last.end.clone() });
                    let peers = Peers::of(&slot.info, &prepared.participants).keys;
                    Undecided { id: *id, writes: range.map(|range| (slot.info.table, range)), peers }
                }))
            };
            Some((slot.info.id, slot.with(list)?))
        };
        self.all_slots().into_iter().filter_map(of_slot).collect()
    }
}

impl Tablets {
    /// The keys whose undecided writes are rolled back if `losses` are given up. Waits until all other tablets have answered.
    pub async fn rolled_back_with(&self, losses: &[Loss]) -> Participants {
        let lost = Vec::from_iter(losses.iter().filter(|loss| loss.kind == LossKind::Log));
        let mut answers = BTreeMap::from_iter(lost.iter().map(|loss| (loss.tablet, Vec::new())));
        let mut unheard =
            Vec::from_iter(self.node.control.map().tablets().filter(|_| !lost.is_empty()).cloned());
        loop {
            unheard.retain(|tablet| !answers.contains_key(&tablet.id));
            let owners = BTreeSet::from_iter(unheard.iter().map(|tablet| tablet.owner.node));
            let ask = |owner| timeout(PATIENCE, self.node.net.call(owner, Lane::Commit, &AllPrepares));
            answers.extend(
                join_all(owners.into_iter().map(ask)).await.into_iter().flatten().flatten().flatten(),
            );
            unheard.retain(|tablet| !answers.contains_key(&tablet.id));
            if unheard.is_empty() {
                break;
            }
            sleep(ASK_AGAIN).await;
            // They may have moved, split or merged. Any other new tablet has no prepare from before the loss.
            let map = self.node.control.map();
            let heirs = unheard.iter().flat_map(|old| {
                let tablets = map.tables.get(&old.table).into_iter().flat_map(|tablets| tablets.values());
                tablets.filter(|new| new.range.overlaps(&old.range)).map(|new| (new.id, new.clone()))
            });
            unheard = BTreeMap::from_iter(heirs).into_values().collect();
        }
        let is_lost =
            |peer| lost.iter().any(|loss| loss.ranges.iter().any(|range| lies_in(peer, loss.table, range)));
        // Those that follow a hub do not know who else takes part.
        let stuck = answers.values().flatten().filter(|prepare| prepare.peers.iter().any(is_lost));
        let stuck = HashSet::from_iter(stuck.map(|prepare| prepare.id));
        let prepares = answers.values().flatten().filter(|prepare| stuck.contains(&prepare.id));
        prepares.filter_map(|prepare| prepare.writes.clone()).collect()
    }
}
