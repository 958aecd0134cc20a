//! Finds deadlocks by following waits from gateway to gateway.
//!
//! Every cycle includes a transaction that holds something, and each of those searches for a path back
//! to itself. A search stops at younger searchers, so only the youngest finds the cycle and aborts.

use std::sync::Arc;

use futures::future::join_all;
use lg_mux::{Call, Lane};
use lg_tablet::protocol::Blockers;
use lg_types::{HashSet, TxnId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::gateway::TICK;
use crate::holder::Waiting;
use crate::{Gateway, Table};

/// Asks a transaction's gateway whom it waits for, on behalf of `searcher`.
#[derive(Serialize, Deserialize)]
struct WaitsFor {
    txn: TxnId,
    searcher: TxnId,
}

impl Call for WaitsFor {
    const METHOD: u16 = 0x500;
    type Reply = Vec<TxnId>;
}

impl Gateway {
    pub(crate) fn serve_waits(self: &Arc<Self>) {
        let gateway = self.clone();
        self.net.serve::<WaitsFor>(move |_, call, responder| {
            let gateway = gateway.clone();
            tokio::spawn(async move { responder.reply(&gateway.blockers(call).await) });
        });
    }

    async fn blockers(&self, WaitsFor { txn, searcher }: WaitsFor) -> Vec<TxnId> {
        let followed = self.holders.find(txn, |holding| {
            let follows =
                holding.waiting.as_ref().is_some_and(|waiting| txn <= searcher || waiting.abort.is_none());
            follows.then(|| Vec::from_iter(holding.tablets.values().cloned()))
        });
        let tablets = followed.flatten().unwrap_or_default();
        let asks = tablets.iter().map(|tablet| {
            timeout(
                TICK,
                self.ask_each(Table::system(tablet.table), &tablet.range, move |_| Blockers { txn }),
            )
        });
        let answered = join_all(asks).await.into_iter().filter_map(|answer| answer.ok()?.ok());
        answered.flatten().flatten().collect()
    }

    pub(crate) fn search_for_deadlocks(self: &Arc<Self>) {
        let now = Instant::now();
        self.holders.for_each(|txn, holding| {
            if let Some(waiting) = &mut holding.waiting
                && waiting.abort.is_some()
                && waiting.next_search <= now
            {
                // A long wait is rarely a deadlock, so it searches less often.
                waiting.next_search = now + (now - waiting.since).min(8 * TICK);
                tokio::spawn(self.clone().abort_if_on_cycle(txn, waiting.since));
            }
        });
    }

    async fn abort_if_on_cycle(self: Arc<Self>, searcher: TxnId, since: Instant) {
        let (mut seen, mut frontier) = (HashSet::default(), vec![searcher]);
        while !seen.contains(&searcher) {
            if frontier.is_empty() {
                return;
            }
            let asks = frontier.iter().map(|&txn| {
                timeout(2 * TICK, self.net.call(txn.0.issuer(), Lane::Commit, &WaitsFor { txn, searcher }))
            });
            let answered = join_all(asks).await.into_iter().filter_map(|answer| answer.ok()?.ok());
            frontier = answered.flatten().filter(|&txn| seen.insert(txn)).collect();
        }
        let same_wait = |waiting: &&mut Waiting| waiting.since == since;
        let abort =
            self.holders.find(searcher, |holding| holding.waiting.as_mut().filter(same_wait)?.abort.take());
        if let Some(abort) = abort.flatten() {
            let _ = abort.send(());
        }
    }
}
