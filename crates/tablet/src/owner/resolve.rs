//! What participants settle among themselves, so that no transaction's fate rests on its gateway.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lg_mux::Lane;
use lg_types::cluster::{ClusterMap, Command, TabletInfo};
use lg_types::{HashMap, HashSet, KeyRange, RequestId, Timestamp};
use tokio::time::{Instant, sleep};

use super::Node;
use super::slot::Slot;
use crate::ledger::{MANY_COMMITTED, Prepared};
use crate::participants::{Participants, Peers, lies_in};
use crate::protocol::{Inquire, Op, OpenPrepares, Request, Retire, Vote};
use crate::tablet::Tablet;

/// A question that goes unanswered is asked again, of whoever owns those keys by then.
type Patience = lg_types::Patience<1000>;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A hub soon has its verdict. But thousands may be asking it, so the pause doubles from the first to the second.
const ASK_HUB_AGAIN_AFTER: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(500)];

/// Each round costs one message to every tablet that shared a transaction with this one since the last.
const FORGET_EVERY: Duration = Duration::from_secs(2);

/// Decides the prepares whose gateway has gone quiet.
pub async fn resolve_prepares(node: &Node, slot: &Arc<Slot>) -> Infallible {
    let (mut asking, patience) = (HashSet::default(), &Patience::default());
    let mut inquiries = FuturesUnordered::new();
    loop {
        let overdue = |tablet: &mut Tablet| {
            let (now, map) = (tablet.uptime.now(), node.control.map());
            let overdue = tablet
                .ledger
                .prepared
                .iter()
                .filter(|(id, prepared)| is_overdue(**id, prepared, now, &map) && !asking.contains(*id));
            let overdue: Vec<_> =
                overdue.map(|(id, prepared)| (*id, Peers::of(&slot.info, &prepared.participants))).collect();
            (!overdue.is_empty()).then_some(overdue)
        };
        tokio::select! {
            biased;
            Some(id) = inquiries.next() => drop(asking.remove(&id)),
            overdue = slot.until(|| slot.with(overdue).flatten()) => {
                for (id, peers) in overdue {
                    asking.insert(id);
                    inquiries.push(async move {
                        resolve(node, slot, id, peers, patience).await;
                        id
                    });
                }
            }
        }
    }
}

fn is_overdue(id: RequestId, prepared: &Prepared, now: Duration, map: &ClusterMap) -> bool {
    prepared.resolve_at <= now || map.nodes.get(&id.0.issuer()).is_some_and(|node| !node.state.is_live())
}

/// Asks until the prepare is decided, or its gateway is heard from again.
async fn resolve(node: &Node, slot: &Arc<Slot>, id: RequestId, peers: Peers, patience: &Patience) {
    let [mut pause, longest] = if peers.are_all { [ASK_AGAIN_AFTER; 2] } else { ASK_HUB_AGAIN_AFTER };
    let is_due = |tablet: &mut Tablet| {
        let open = tablet.ledger.prepared.get(&id);
        open.is_some_and(|open| is_overdue(id, open, tablet.uptime.now(), &node.control.map()))
    };
    while slot.with(is_due) == Some(true) {
        if let Some(commit) = verdict(node, id, &peers, patience).await {
            // Not at once: a deposed owner may hear "refused" from those who have forgotten.
            slot.with(|tablet| tablet.decide(id, commit, false));
            return;
        }
        sleep(pause).await;
        pause = longest.min(2 * pause);
    }
}

/// The commit's timestamp or `None` to abort, unless a vote that matters is still unknown.
async fn verdict(
    node: &Node,
    id: RequestId,
    peers: &Peers,
    patience: &Patience,
) -> Option<Option<Timestamp>> {
    let tablets = node.tablets_of(&[&peers.keys]).await?;
    let votes = node.ask_all(&tablets, Inquire { id }, patience).await;
    let committed = |vote: &_| if let Some(Some(Vote::Committed(at))) = vote { Some(*at) } else { None };
    if let Some(at) = votes.iter().find_map(committed) {
        return Some(Some(at));
    }
    // A table is dropped only once every participant has heard of each transaction that it committed.
    let tables: HashSet<_> = tablets.iter().map(|tablet| tablet.table).collect();
    if votes.contains(&Some(None)) || peers.keys.iter().any(|(table, _)| !tables.contains(table)) {
        return Some(None);
    } else if !peers.are_all {
        return None;
    }
    let prepared = |vote| if let Some(Some(Vote::Prepared(at))) = vote { Some(at) } else { None };
    votes.into_iter().try_fold(Timestamp::MIN, |highest, vote| Some(highest.max(prepared(vote)?))).map(Some)
}

/// Lets go of committed prepares that none of their [`Peers`] still has open.
pub async fn forget_outcomes(node: &Node, slot: &Arc<Slot>) -> Infallible {
    let (mut last_round, patience) = (Instant::now(), Patience::default());
    loop {
        let due = |tablet: &mut Tablet| {
            let gap = match tablet.ledger.committed.len() {
                _ if tablet.ledger.retired => Duration::from_millis(5),
                MANY_COMMITTED.. => FORGET_EVERY / 100,
                _ => FORGET_EVERY,
            };
            let committed = tablet.ledger.committed.iter();
            let peers = committed.map(|(id, (_, listed))| (*id, Peers::of(&slot.info, listed).keys));
            (last_round.elapsed() >= gap && peers.len() > 0).then(|| Vec::from_iter(peers))
        };
        // Chosen before asking: these were prepared everywhere by then, so not open means decided.
        let committed = slot.until(|| slot.with(due).flatten()).await;
        last_round = Instant::now();
        let all: Vec<_> = committed.iter().map(|(_, peers)| peers).collect();
        let Some(tablets) = node.tablets_of(&all).await else { continue };
        let answers = node.ask_all(&tablets, OpenPrepares, &patience).await;
        let (mut open, mut silent) = (HashSet::default(), Vec::new());
        for (tablet, answer) in tablets.iter().zip(answers) {
            match answer {
                Some(ids) => open.extend(ids),
                None => silent.push(tablet),
            }
        }
        let unheard = |peers: &Participants| {
            silent.iter().any(|tablet| peers.iter().any(|peer| lies_in(peer, tablet.table, &tablet.range)))
        };
        slot.with(|tablet| {
            for (id, peers) in &committed {
                if !open.contains(id) && !unheard(peers) {
                    tablet.ledger.all_decided(*id);
                }
            }
            tablet.parked.wake_on_change();
        });
    }
}

/// Drops a retired table that was left for the readers of its changes. Its first tablet sees to that.
pub async fn drop_when_spent(node: &Node, slot: &Arc<Slot>) -> Infallible {
    let (table, patience) = (slot.info.table, Patience::default());
    let is_spent = |tablet: &mut Tablet| tablet.range.start.is_empty() && tablet.rows.has_spent_history();
    loop {
        slot.until(|| slot.with(is_spent)?.then_some(())).await;
        if let Some(tablets) = node.tablets_of(&[&vec![(table, KeyRange::default())]]).await
            && !node.ask_all(&tablets, Retire, &patience).await.contains(&None)
        {
            let _ = node.control.propose(Command::DropTable { table }).await;
        }
        sleep(FORGET_EVERY).await;
    }
}

impl Node {
    /// The tablets that hold any of these keys. A table that is left out has been dropped.
    async fn tablets_of(&self, all: &[&Participants]) -> Option<Vec<Arc<TabletInfo>>> {
        let (ranges, map) = (|| all.iter().copied().flatten(), self.control.map());
        if !ranges().all(|(table, _)| map.tables.contains_key(table)) {
            self.control.refresh().await.ok()?;
        }
        let map = self.control.map();
        let (mut tablets, mut last) = (BTreeMap::new(), HashMap::<_, &KeyRange>::default());
        for (table, range) in ranges() {
            if !last.get(table).is_some_and(|known| known.covers(range)) {
                for tablet in map.tablets_in(*table, range) {
                    tablets.insert(tablet.id, tablet);
                    last.insert(table, &tablet.range);
                }
            }
        }
        Some(tablets.into_values().cloned().collect())
    }

    async fn ask_all<O: Op + Clone>(
        &self,
        tablets: &[Arc<TabletInfo>],
        op: O,
        patience: &Patience,
    ) -> Vec<Option<O::Output>> {
        let questions: Vec<_> = tablets.iter().map(|tablet| self.ask(tablet, op.clone(), patience)).collect();
        join_all(questions).await
    }

    async fn ask<O: Op>(&self, tablet: &TabletInfo, op: O, patience: &Patience) -> Option<O::Output> {
        let request = Request::to(tablet, self.host.clock.now(), op);
        let reply = self.net.call(tablet.owner.node, Lane::Commit, &request);
        let response = patience.wait(reply).await?.ok()?;
        self.host.clock.observe(response.clock);
        response.result.ok()
    }
}
