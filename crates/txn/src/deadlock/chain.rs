//! Finds whether a transaction waits for a connection, by a chain that the search for deadlocks does not follow.
//!
//! That search knows nothing of connections. But one that waits keeps its explicit leases meanwhile, and one that
//! waits in an acquire keeps its transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::pin::pin;
use std::sync::Arc;

use futures::future::{join, join_all, select};
use lg_mux::{Call, Lane};
use lg_tablet::protocol::{Obstacle, Obstacles, Untangle, WaitsAmong, WaitsFor};
use lg_types::{NodeId, TxnId};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{HASTE, Pace, by_keys};
use crate::Gateway;
use crate::leases::Asker;

/// Asks a gateway under which names the connections wait that keep these.
#[derive(Serialize, Deserialize)]
struct WaitingWith(Vec<Obstacle>);

impl Call for WaitingWith {
    const METHOD: u16 = 0x504;
    type Reply = Vec<TxnId>;
}

#[derive(Clone, Copy)]
enum Hop {
    /// From a transaction to what it waits for.
    Wait { only_direct: bool },
    /// From what a connection keeps to the name that it waits under.
    Connection,
}

impl Gateway {
    pub(super) fn serve_chains(self: &Arc<Self>) {
        let gateway = self.clone();
        self.net.serve::<WaitingWith>(move |_, WaitingWith(obstacles), responder| {
            responder.reply(&gateway.holders.waiting_with(&obstacles))
        });
    }

    /// Whether `txn` waits for an explicit lease of `asker`, which is itself waiting. With `or_its_txn`, a wait for its
    /// transaction counts too, if that leads through another connection.
    pub(crate) async fn is_held_up_by(&self, txn: TxnId, asker: &Asker, or_its_txn: bool) -> bool {
        let search = |pace| self.chain_to([Obstacle::Txn(txn)].into(), asker, or_its_txn, false, pace);
        at_both_paces(search).await.is_some()
    }

    /// Whether `asker`, which waits as `txn`, waits for another connection that waits for it.
    pub(crate) async fn holds_up_itself(&self, txn: TxnId, asker: &Asker, only_direct: bool) -> bool {
        self.cycle_of(txn, asker, only_direct).await.is_some()
    }

    /// Sends the transactions on such a cycle to the front of their lines, if they wait for it only by way of those.
    pub(crate) async fn let_others_pass(&self, txn: TxnId, asker: &Asker) {
        let cycle = self.cycle_of(txn, asker, false).await.unwrap_or_default();
        let txns = Vec::from_iter(cycle.iter().filter_map(as_txn));
        join(self.let_pass(&txns, Pace::Patient), self.let_pass(&txns, Pace::Hasty)).await;
    }

    async fn let_pass(&self, txns: &[TxnId], pace: Pace) {
        for keys in by_keys(&self.waiters_among(txns.into(), pace).await).into_keys() {
            let waits =
                self.gather([(keys.clone(), WaitsAmong { txns: txns.into() })].into_iter(), pace).await;
            for WaitsFor { waiter, wait, .. } in waits.into_iter().filter(|own| !own.is_direct) {
                self.tell(keys.0, &keys.1, Lane::Commit, &Untangle::Pass(waiter, wait));
            }
        }
    }

    async fn cycle_of(&self, txn: TxnId, asker: &Asker, only_direct: bool) -> Option<BTreeSet<Obstacle>> {
        let search = |pace| async move {
            let mut others = self.follow(Hop::Wait { only_direct }, &[Obstacle::Txn(txn)], pace).await;
            others.retain(|obstacle| !asker.keeps(obstacle));
            self.chain_to(others, asker, true, only_direct, pace).await
        };
        at_both_paces(search).await
    }

    /// Whether `txn` waits only for those ahead of it in line, as far as can be told.
    pub(crate) async fn is_only_in_line(&self, txn: TxnId) -> bool {
        self.follow(Hop::Wait { only_direct: true }, &[Obstacle::Txn(txn)], Pace::Patient).await.is_empty()
    }

    /// All that was found to wait for `asker`, if one of `first` does.
    async fn chain_to(
        &self,
        first: BTreeSet<Obstacle>,
        asker: &Asker,
        or_its_txn: bool,
        only_direct: bool,
        pace: Pace,
    ) -> Option<BTreeSet<Obstacle>> {
        let (mut met, mut new, mut kept) = (first.clone(), Vec::from_iter(first.clone()), Vec::new());
        let (mut hops, mut stuck, mut counts_txn) = (Vec::new(), BTreeSet::new(), false);
        while stuck.is_empty() {
            let (hop, from) = if !new.is_empty() {
                kept.extend(&new);
                (Hop::Wait { only_direct }, take(&mut new))
            } else if !kept.is_empty() {
                counts_txn = or_its_txn;
                (Hop::Connection, take(&mut kept))
            } else {
                return None;
            };
            new = Vec::from_iter(
                self.follow(hop, &from, pace).await.into_iter().filter(|&next| met.insert(next)),
            );
            let counts = |next: &&Obstacle| counts_txn || matches!(next, Obstacle::Lease(..));
            stuck.extend(new.iter().filter(counts).filter(|next| asker.keeps(next)));
            hops.push((hop, from));
        }
        // Those waits were seen at different times, and an earlier one may have ended. But a wait for something that
        // is stuck lasts, so they all hold together if they are seen again from the far end.
        for (hop, from) in hops.into_iter().rev() {
            let next = join_all(from.chunks(1).map(|one| self.follow(hop, one, pace))).await;
            let waiting = from.iter().zip(next).filter(|(_, next)| !next.is_disjoint(&stuck));
            stuck.extend(Vec::from_iter(waiting.map(|(&one, _)| one)));
        }
        (!stuck.is_disjoint(&first)).then_some(stuck)
    }

    /// Leaves out the nodes that are slow to answer.
    async fn follow(&self, hop: Hop, from: &[Obstacle], pace: Pace) -> BTreeSet<Obstacle> {
        match hop {
            Hop::Wait { only_direct } => {
                let waiting = self.waiters_among(from.iter().filter_map(as_txn).collect(), pace).await;
                self.gather(
                    by_keys(&waiting).into_iter().map(|(keys, txns)| (keys, Obstacles { txns, only_direct })),
                    pace,
                )
                .await
            }
            Hop::Connection => {
                let mut by_node = BTreeMap::<NodeId, Vec<Obstacle>>::new();
                from.iter().for_each(|&one| by_node.entry(gateway_of(one)).or_default().push(one));
                let ask =
                    |(node, kept)| self.hear(self.net.call(node, Lane::Commit, &WaitingWith(kept)), pace);
                let answers = join_all(by_node.into_iter().map(ask)).await;
                answers.into_iter().filter_map(|answer| answer?.ok()).flatten().map(Obstacle::Txn).collect()
            }
        }
    }
}

/// A patient search waits for every tablet where its suspects wait, so hasty ones run for as long as it takes.
async fn at_both_paces<T, F: Future<Output = Option<T>>>(search: impl Fn(Pace) -> F) -> Option<T> {
    let hasty = async {
        loop {
            sleep(HASTE).await;
            if let found @ Some(_) = search(Pace::Hasty).await {
                return found;
            }
        }
    };
    select(pin!(search(Pace::Patient)), pin!(hasty)).await.factor_first().0
}

fn as_txn(obstacle: &Obstacle) -> Option<TxnId> {
    if let Obstacle::Txn(txn) = obstacle { Some(*txn) } else { None }
}

fn gateway_of(obstacle: Obstacle) -> NodeId {
    match obstacle {
        Obstacle::Txn(txn) => txn.0.issuer(),
        Obstacle::Lease(_, user) => user.0.issuer(),
    }
}
