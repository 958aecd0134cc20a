//! Finds deadlocks by following waits from holder to holder.
//!
//! Waiters do nothing. An owner names the holders that they have begun to wait for, and a search starts only if
//! one of those is waiting too. It gathers the waiting holders that it can reach, and only if it meets one twice
//! does it ask exactly who waits for whom.

mod cycles;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use lg_mux::{Call, Lane};
use lg_tablet::protocol::{Blockers, Op, Suspects, Untangle, WaitsAmong, WaitsFor};
use lg_types::{HashMap, KeyRange, NodeId, TableId, TxnId};
use serde::{Deserialize, Serialize};

use crate::{Gateway, Table};

/// Keys at whose tablets a transaction may be waiting.
type Keys = (TableId, KeyRange);

/// Asks a gateway which of its transactions wait, and where.
#[derive(Serialize, Deserialize)]
struct WaitingAt(Vec<TxnId>);

impl Call for WaitingAt {
    const METHOD: u16 = 0x500;
    type Reply = Vec<(TxnId, Keys)>;
}

impl Gateway {
    pub(crate) fn serve_waits(self: &Arc<Self>) {
        let gateway = self.clone();
        self.net.serve::<WaitingAt>(move |_, WaitingAt(txns), responder| {
            responder.reply(&gateway.waiting_at(txns))
        });
        let gateway = self.clone();
        self.net.serve::<Suspects>(move |_, Suspects { table, txns }, _| {
            txns.iter().for_each(|&txn| gateway.note_held_up(txn, table));
            let waiting = gateway.waiting_at(txns);
            if !waiting.is_empty() {
                tokio::spawn(gateway.clone().break_deadlocks(waiting));
            }
        });
    }

    fn waiting_at(&self, txns: Vec<TxnId>) -> Vec<(TxnId, Keys)> {
        let mut waiting = Vec::new();
        for txn in txns {
            self.holders.find(txn, |holding| {
                let tablets = holding.tablets.values().filter(|_| holding.waiting.is_some());
                waiting.extend(tablets.map(|tablet| (txn, (tablet.table, tablet.range.clone()))));
            });
        }
        waiting
    }

    /// Whether its gateway says that `txn` is asking for a lease.
    pub(crate) async fn is_waiting(&self, txn: TxnId) -> bool {
        let answer =
            self.searches.wait(self.net.call(txn.0.issuer(), Lane::Commit, &WaitingAt(vec![txn]))).await;
        matches!(answer, Some(Ok(waits)) if !waits.is_empty())
    }

    async fn break_deadlocks(self: Arc<Self>, suspects: Vec<(TxnId, Keys)>) {
        let Some(reached) = self.reach(suspects).await else { return };
        let txns = Vec::from_iter(reached.iter().map(|(txn, _)| *txn).collect::<BTreeSet<_>>());
        let everywhere =
            || by_keys(&reached).into_keys().map(|keys| (keys, WaitsAmong { txns: txns.clone() }));
        let first: BTreeSet<WaitsFor> = self.gather(everywhere()).await;
        if cycles::remedies(&first).is_empty() {
            return;
        }
        // Owners answered at different times. But the waits that they name twice all existed in between.
        let lasting = &first & &self.gather(everywhere()).await;
        let remedies: BTreeMap<TxnId, Vec<Untangle>> = cycles::remedies(&lasting);
        for (txn, (table, range)) in &reached {
            for remedy in remedies.get(txn).into_iter().flatten() {
                self.tell(*table, range, Lane::Commit, remedy);
            }
        }
    }

    /// All the waiting holders that `suspects` may wait for, and they themselves, unless none is met twice.
    async fn reach(&self, suspects: Vec<(TxnId, Keys)>) -> Option<Vec<(TxnId, Keys)>> {
        let mut waits: HashMap<TxnId, bool> = suspects.iter().map(|(txn, _)| (*txn, true)).collect();
        let (mut reached, mut done, mut met_twice) = (suspects, 0, false);
        while done < reached.len() {
            let asks = by_keys(&reached[done..]).into_iter().map(|(keys, txns)| (keys, Blockers { txns }));
            let mut new = BTreeMap::<NodeId, Vec<TxnId>>::new();
            for txn in self.gather(asks).await {
                met_twice |= *waits.entry(txn).or_insert_with(|| {
                    new.entry(txn.0.issuer()).or_default().push(txn);
                    false
                });
            }
            let ask = |(node, txns)| self.searches.wait(self.net.call(node, Lane::Commit, &WaitingAt(txns)));
            let answers = join_all(new.into_iter().map(ask)).await;
            done = reached.len();
            reached.extend(answers.into_iter().filter_map(|answer| answer?.ok()).flatten());
            waits.extend(reached[done..].iter().map(|(txn, _)| (*txn, true)));
        }
        met_twice.then_some(reached)
    }

    /// Leaves out owners that are slow to answer. Their suspects will be named again, and then they get longer.
    async fn gather<T: Ord, O: Op<Output = Vec<T>> + Clone>(
        &self,
        asks: impl Iterator<Item = (Keys, O)>,
    ) -> BTreeSet<T> {
        let ask = async |((table, range), op): (Keys, O)| {
            self.searches.wait(self.ask_each(Table::system(table), &range, |_| op.clone())).await?.ok()
        };
        join_all(asks.map(ask)).await.into_iter().flatten().flatten().flatten().collect()
    }
}

fn by_keys(waiting: &[(TxnId, Keys)]) -> HashMap<Keys, Vec<TxnId>> {
    let mut txns = HashMap::<Keys, Vec<TxnId>>::default();
    waiting.iter().for_each(|(txn, keys)| txns.entry(keys.clone()).or_default().push(*txn));
    txns
}
