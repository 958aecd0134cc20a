//! Answers renewals for a tablet that has stopped, until its successor opens.
//!
//! No lease ends in between, so those that were live at the stop still are. The log cannot confirm that, since the
//! successor seals it, so control does: nothing serves these keys while the map names this log. The successor asks
//! which leases were renewed once the map names its own, and so hears of every renewal that was or will be answered.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_mux::{Call, Lane};
use lg_types::cluster::{ClusterMap, Control, TabletInfo};
use lg_types::{Epoch, HashMap, HashSet, Span, TabletId, Token};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use super::{Node, Slot};
use crate::ledger::Lease;
use crate::protocol::{LeaseRef, Renew};
use crate::tablet::Tablet;

/// Renewals that arrive within this time share one question to control.
const GATHER: Duration = Duration::from_millis(5);
/// How long a successor waits to hear which leases were renewed, and how long that is kept for it.
const PATIENCE: Duration = Duration::from_secs(1);
const LINGER: Duration = Duration::from_secs(10);

/// Asks the last owner which leases it renewed after it stopped. `None` if it no longer knows.
#[derive(Serialize, Deserialize)]
pub struct RenewedSinceStop(pub TabletId, pub Epoch);

impl Call for RenewedSinceStop {
    const METHOD: u16 = 0x458;
    type Reply = Option<Vec<Token>>;
}

/// Sends a renewal's answer if it has authority, and else refuses.
type Answer = Box<dyn FnOnce(bool) + Send>;

pub struct Parting {
    /// As of the stop. Emptied once the map names another log.
    leases: Mutex<HashMap<Token, Lease>>,
    renewed: Mutex<HashSet<Token>>,
    unconfirmed: mpsc::UnboundedSender<Answer>,
}

impl Parting {
    /// `None` unless all are live and the sender's. Only the successor may say that one is not.
    pub fn renew(&self, renew: &Renew) -> Option<Vec<(Token, Span)>> {
        let leases = self.leases.lock();
        let live = |LeaseRef { key, token }: &LeaseRef| {
            let lease = leases.get(token)?;
            (lease.span.contains(key) && lease.belongs_to(&renew.role)).then(|| (*token, lease.span.clone()))
        };
        let live: Vec<_> = renew.leases.iter().map(live).collect::<Option<_>>()?;
        self.renewed.lock().extend(live.iter().map(|(token, _)| *token));
        Some(live)
    }

    pub fn confirm(&self, answer: impl FnOnce(bool) + Send + 'static) {
        if let Err(unsent) = self.unconfirmed.send(Box::new(answer)) {
            unsent.0(false);
        }
    }
}

impl Node {
    /// Stops a tablet for a move, split or merge.
    pub(super) fn stop(self: &Arc<Self>, slot: &Arc<Slot>) {
        slot.pause();
        let Some(leases) = slot.with(|tablet| tablet.ledger.leases.clone()) else { return };
        // One that was stopped for a merge may go on to stop for a move.
        self.partings.lock().entry((slot.info.id, slot.info.epoch)).or_insert_with(|| {
            let (unconfirmed, answers) = mpsc::unbounded_channel();
            tokio::spawn(stand_in(Arc::downgrade(self), self.control.clone(), slot.info.clone(), answers));
            Arc::new(Parting { leases: Mutex::new(leases), renewed: Mutex::default(), unconfirmed })
        });
    }

    pub(super) fn parting(&self, id: TabletId, epoch: Epoch) -> Option<Arc<Parting>> {
        self.partings.lock().get(&(id, epoch)).cloned()
    }

    pub(super) fn renewed_since_stop(&self, id: TabletId, epoch: Epoch) -> Option<Vec<Token>> {
        Some(self.parting(id, epoch)?.renewed.lock().iter().copied().collect())
    }
}

async fn stand_in(
    node: Weak<Node>,
    control: Arc<dyn Control>,
    info: Arc<TabletInfo>,
    answers: mpsc::UnboundedReceiver<Answer>,
) {
    confirm_until_succeeded(&*control, &info, answers).await;
    if let Some(parting) = node.upgrade().and_then(|node| node.parting(info.id, info.epoch)) {
        *parting.leases.lock() = HashMap::default();
    }
    sleep(LINGER).await;
    if let Some(node) = node.upgrade() {
        node.partings.lock().remove(&(info.id, info.epoch));
    }
}

async fn confirm_until_succeeded(
    control: &dyn Control,
    info: &TabletInfo,
    mut answers: mpsc::UnboundedReceiver<Answer>,
) {
    let is_named = |map: &ClusterMap| {
        let now = map.tablet_at(info.table, &info.range.start).filter(|now| now.id == info.id);
        now.and_then(|now| now.log.as_ref()).is_some_and(|log| log.epoch == info.epoch)
    };
    let confirm = async |batch: Vec<Answer>| {
        let has_authority = control.catch_up().await.is_ok() && is_named(&control.map());
        batch.into_iter().for_each(|answer| answer(has_authority));
    };
    let (mut maps, mut asked) = (control.watch(), FuturesUnordered::new());
    let mut rest = std::pin::pin!(sleep(Duration::ZERO));
    while is_named(&control.map()) {
        let mut batch = Vec::new();
        let gather = async {
            rest.as_mut().await;
            answers.recv_many(&mut batch, usize::MAX).await
        };
        tokio::select! {
            biased;
            Some(()) = asked.next() => {}
            Ok(()) = maps.changed() => {}
            count = gather => {
                if count == 0 {
                    return;
                }
                asked.push(confirm(batch));
                rest.set(sleep(GATHER));
            }
        }
    }
    answers.close();
    while let Some(answer) = answers.recv().await {
        answer(false);
    }
    asked.count().await;
}

/// For a tablet that has just opened with the terms of a handover.
pub async fn hear_renewals(node: &Node, slot: &Arc<Slot>) {
    let is_due = slot.on(|tablet| tablet.awaits_renewals).await;
    let Some(log) = slot.info.log.as_ref().filter(|_| is_due) else { return };
    let question = RenewedSinceStop(slot.info.id, log.epoch);
    let ask = async { node.net.call(log.writer()?.node, Lane::Lease, &question).await.ok()? };
    let renewed = timeout(PATIENCE, ask).await.ok().flatten();
    slot.on(|tablet| tablet.inherit_renewals(renewed.as_deref())).await;
}

impl Tablet {
    /// Without word of which leases were renewed, any may have been.
    pub(super) fn inherit_renewals(&mut self, renewed: Option<&[Token]>) {
        let tokens = renewed.map_or_else(|| self.ledger.leases.keys().copied().collect(), Vec::from);
        tokens.into_iter().for_each(|token| self.start_term(token));
        self.awaits_renewals = false;
    }
}
