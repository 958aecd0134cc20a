//! Finds deadlocks by following waits from holder to holder.
//!
//! Waiters do nothing. An owner names the holders that they have begun to wait for, and a search starts only if
//! one of those is waiting too. It gathers the waiting holders that it can reach, and only if it meets one twice
//! does it ask exactly who waits for whom. It asks only the tablets where those wait, and not all where they hold leases.

mod chain;
mod cycles;
mod queue;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lg_mux::{Call, Lane};
use lg_tablet::protocol::{Blockers, Op, Suspects, Untangle, WaitsAmong, WaitsFor};
use lg_types::{HashMap, KeyRange, NodeId, Patience, TableId, TxnId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use self::queue::Queue;
use crate::{Gateway, Table};

/// The limit of [`Pace::Hasty`].
const HASTE: Duration = Duration::from_millis(250);

/// Keys at whose tablets a transaction may be waiting.
type Keys = (TableId, KeyRange);

/// A transaction that is asking for a lease, and one place where it may be waiting.
#[derive(Clone, Serialize, Deserialize)]
struct Waiter {
    txn: TxnId,
    keys: Keys,
    can_do_without: bool,
}

/// How long a search waits for each answer.
#[derive(Clone, Copy)]
enum Pace {
    /// Longer whenever one is late, so that far and slow nodes are heard in the end.
    Patient,
    Hasty,
}

/// What a node's searches share.
#[derive(Default)]
pub(crate) struct Searches {
    /// For each question of a patient search.
    patience: Patience<250>,
    /// One for each [`Pace`].
    queues: [Mutex<Queue>; 2],
}

/// Asks a gateway which of its transactions wait, and where.
#[derive(Serialize, Deserialize)]
struct WaitingAt(Vec<TxnId>);

impl Call for WaitingAt {
    const METHOD: u16 = 0x500;
    type Reply = Vec<Waiter>;
}

impl Gateway {
    pub(crate) fn serve_waits(self: &Arc<Self>) {
        self.serve_chains();
        let gateway = self.clone();
        self.net.serve::<WaitingAt>(move |_, WaitingAt(txns), responder| {
            responder.reply(&gateway.waiting_at(txns))
        });
        let gateway = self.clone();
        self.net.serve::<Suspects>(move |_, Suspects { table, mut txns }, _| {
            for &txn in &txns {
                gateway.note_held_up(txn, table);
                gateway.check_entries(txn, table);
            }
            txns.retain(|&txn| gateway.holders.find(txn, |holding| holding.waiting.is_some()) == Some(true));
            gateway.suspect(txns, Pace::Hasty);
        });
    }

    fn waiting_at(&self, txns: Vec<TxnId>) -> Vec<Waiter> {
        let mut waiting = Vec::new();
        for txn in txns {
            self.holders.find(txn, |holding| {
                let tablets = holding.asked.values().filter(|_| holding.waiting.is_some());
                waiting.extend(tablets.map(|tablet| Waiter {
                    txn,
                    keys: (tablet.table, tablet.range.clone()),
                    can_do_without: holding.can_do_without || holding.loses_deadlocks,
                }));
            });
        }
        waiting
    }

    /// Asks their gateways, and leaves out those that are slow to answer.
    async fn waiters_among(&self, txns: Vec<TxnId>, pace: Pace) -> Vec<Waiter> {
        let mut by_node = BTreeMap::<NodeId, Vec<TxnId>>::new();
        txns.into_iter().for_each(|txn| by_node.entry(txn.0.issuer()).or_default().push(txn));
        let ask = |(node, txns)| self.hear(self.net.call(node, Lane::Commit, &WaitingAt(txns)), pace);
        let answers = join_all(by_node.into_iter().map(ask)).await;
        answers.into_iter().filter_map(|answer| answer?.ok()).flatten().collect()
    }

    async fn hear<T>(&self, answer: impl Future<Output = T>, pace: Pace) -> Option<T> {
        match pace {
            Pace::Patient => self.searches.patience.wait(answer).await,
            Pace::Hasty => timeout(HASTE, answer).await.ok(),
        }
    }

    fn suspect(self: &Arc<Self>, txns: Vec<TxnId>, pace: Pace) {
        if self.searches.queues[pace as usize].lock().add(txns) {
            tokio::spawn(self.clone().break_deadlocks(pace));
        }
    }

    /// A hasty search comes first, since a tablet without an owner slows all the suspects of a patient one.
    async fn break_deadlocks(self: Arc<Self>, pace: Pace) {
        let next = |done: &[TxnId]| self.searches.queues[pace as usize].lock().next(done);
        let mut done = Vec::new();
        while let Some(txns) = next(&done) {
            let began = Instant::now();
            self.search(self.waiting_at(txns.clone()), pace).await;
            // A quicker one has missed no answer.
            if matches!(pace, Pace::Hasty) && began.elapsed() >= HASTE {
                self.suspect(txns.clone(), Pace::Patient);
            }
            done = txns;
        }
    }

    async fn search(&self, suspects: Vec<Waiter>, pace: Pace) {
        let Some(reached) = self.reach(suspects, pace).await else { return };
        let txns = Vec::from_iter(reached.iter().map(|waiter| waiter.txn).collect::<BTreeSet<_>>());
        let willing =
            reached.iter().filter(|waiter| waiter.can_do_without).map(|waiter| waiter.txn).collect();
        let everywhere =
            || by_keys(&reached).into_keys().map(|keys| (keys, WaitsAmong { txns: txns.clone() }));
        let first: BTreeSet<WaitsFor> = self.gather(everywhere(), pace).await;
        if cycles::remedies(&first, &willing).is_empty() {
            return;
        }
        // Owners answered at different times. But the waits that they name twice all existed in between.
        let lasting = &first & &self.gather(everywhere(), pace).await;
        let remedies: BTreeMap<TxnId, Vec<Untangle>> = cycles::remedies(&lasting, &willing);
        for Waiter { txn, keys: (table, range), .. } in &reached {
            for remedy in remedies.get(txn).into_iter().flatten() {
                self.tell(*table, range, Lane::Commit, remedy);
            }
        }
    }

    /// All the waiting holders that `suspects` may wait for, and they themselves, unless none is met twice.
    async fn reach(&self, suspects: Vec<Waiter>, pace: Pace) -> Option<Vec<Waiter>> {
        let mut waits: HashMap<TxnId, bool> = suspects.iter().map(|waiter| (waiter.txn, true)).collect();
        let (mut reached, mut done, mut met_twice) = (suspects, 0, false);
        while done < reached.len() {
            let asks = by_keys(&reached[done..]).into_iter().map(|(keys, txns)| (keys, Blockers { txns }));
            let mut new = Vec::new();
            for txn in self.gather(asks, pace).await {
                met_twice |= *waits.entry(txn).or_insert_with(|| {
                    new.push(txn);
                    false
                });
            }
            done = reached.len();
            reached.extend(self.waiters_among(new, pace).await);
            waits.extend(reached[done..].iter().map(|waiter| (waiter.txn, true)));
        }
        met_twice.then_some(reached)
    }

    /// Leaves out owners that are slow to answer. Their suspects will be named again, and then they get longer.
    async fn gather<T: Ord, O: Op<Output = Vec<T>> + Clone>(
        &self,
        asks: impl Iterator<Item = (Keys, O)>,
        pace: Pace,
    ) -> BTreeSet<T> {
        let ask = async |((table, range), op): (Keys, O)| {
            self.hear(self.ask_each(Table::system(table), &range, |_| op.clone()), pace).await?.ok()
        };
        join_all(asks.map(ask)).await.into_iter().flatten().flatten().flatten().collect()
    }
}

fn by_keys(waiting: &[Waiter]) -> HashMap<Keys, Vec<TxnId>> {
    let mut txns = HashMap::<Keys, Vec<TxnId>>::default();
    waiting.iter().for_each(|waiter| txns.entry(waiter.keys.clone()).or_default().push(waiter.txn));
    txns
}
