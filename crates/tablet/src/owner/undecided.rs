//! The transactions that a lost log leaves undecided in other tablets.
//!
//! Such a one may have been acknowledged, and may even be applied elsewhere. But an emptied tablet knows nothing of
//! it, so its other participants roll it back. `accept-loss` first commits those that any tablet knows to have
//! committed, and names the writes of the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::{Call, Lane};
use lg_types::cluster::{Loss, LossKind};
use lg_types::{HashSet, KeyRange, RequestId, TableId, TabletId, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{Node, Slot, Tablets};
use crate::ledger::Outcome;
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

/// Has a node's tablets commit those that have a time. It answers with the times that any of them knows.
#[derive(Serialize, Deserialize)]
pub struct ShareCommits(BTreeMap<RequestId, Option<Timestamp>>);

impl Call for ShareCommits {
    const METHOD: u16 = 0x451;
    type Reply = Vec<(RequestId, Timestamp)>;
}

#[derive(Serialize, Deserialize)]
pub struct Undecided {
    pub(super) id: RequestId,
    /// From its first row to its last, if it writes any.
    pub(super) writes: Option<(TableId, KeyRange)>,
    peers: Participants,
}

impl Node {
    pub(super) fn share_commits(&self, ShareCommits(commits): &ShareCommits) -> Vec<(RequestId, Timestamp)> {
        let mut known = Vec::new();
        for slot in self.all_slots() {
            let is_serving = slot.is_serving();
            slot.with(|tablet| {
                for (&id, &commit) in commits {
                    if let Some(Outcome::Committed(at)) = tablet.ledger.outcome(id) {
                        known.push((id, at));
                    } else if commit.is_some() && is_serving {
                        tablet.decide(id, commit, false);
                    }
                }
            });
        }
        known
    }

    /// Returns whether none of these has committed anywhere. Those that follow a hub would ask nobody else.
    async fn complete_commits(&self, stuck: &HashSet<RequestId>) -> bool {
        let owners = BTreeSet::from_iter(self.control.map().tablets().map(|tablet| tablet.owner.node));
        let ask_all = |commits| {
            let question = ShareCommits(commits);
            join_all(
                owners.iter().map(|&owner| timeout(PATIENCE, self.net.call(owner, Lane::Commit, &question))),
            )
        };
        let answers = ask_all(stuck.iter().map(|&id| (id, None)).collect()).await;
        let have_answered = answers.iter().all(|answer| matches!(answer, Ok(Ok(_))));
        let known = answers.into_iter().flatten().flatten().flatten();
        let known = BTreeMap::from_iter(known.map(|(id, at)| (id, Some(at))));
        if known.is_empty() {
            return have_answered;
        }
        ask_all(known).await;
        false
    }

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
        loop {
            let stuck = self.stuck_with(losses).await;
            let ids = HashSet::from_iter(stuck.iter().map(|prepare| prepare.id));
            if ids.is_empty() || self.node.complete_commits(&ids).await {
                return stuck.into_iter().filter_map(|prepare| prepare.writes).collect();
            }
            sleep(ASK_AGAIN).await;
        }
    }

    pub(super) async fn stuck_with(&self, losses: &[Loss]) -> Vec<Undecided> {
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
        answers.into_values().flatten().filter(|prepare| stuck.contains(&prepare.id)).collect()
    }
}
