//! A tablet's life in one epoch: takeover, service, and an end by move, split or deposition.
//!
//! Every new epoch starts the same way: seal and replay the last log, save that state in a new one, and put
//! the new log in the map by compare-and-set. A graceful move only adds a last entry for the successor.

use std::sync::Arc;
use std::time::Duration;

use lg_log::Health;
use lg_rows::Rows;
use lg_shard::coding::SHARDS;
use lg_types::cluster::{Command, Half, TabletInfo};
use lg_types::{Key, KeyRange, NodeId, TabletId};
use tokio::time::{Instant, sleep, timeout};

use super::slot::Slot;
use super::upkeep::{self, Change};
use super::{Node, resolve};
use crate::ledger::clip;
use crate::record::{TxnLeases, replay};
use crate::snapshots::Snapshots;
use crate::tablet::{Inheritance, SLICE, Tablet};

/// A log that ends at once, for want of stores, must not make epochs as fast as control can count them.
const REOPEN_DELAY: Duration = Duration::from_millis(50);

/// How long a paused tablet waits for its halves' first records before it gives up the split.
const SPLIT_PATIENCE: Duration = Duration::from_secs(2);

/// Returns the halves, if the tablet ends by splitting.
pub async fn take_over(node: Arc<Node>, slot: Arc<Slot>) -> Vec<Arc<Slot>> {
    if unless_over(&node, &slot, open(&node, &slot)).await.is_none() {
        node.remove_slot(&slot);
        return Vec::new();
    }
    serve(node, slot).await
}

pub async fn serve(node: Arc<Node>, slot: Arc<Slot>) -> Vec<Arc<Slot>> {
    slot.open();
    let life = async {
        let change = tokio::select! {
            biased;
            change = upkeep::flush_until_change(&node, &slot) => change,
            never = upkeep::compact(&node, &slot) => match never {},
            never = resolve::resolve_prepares(&node, &slot) => match never {},
            never = resolve::forget_outcomes(&node, &slot) => match never {},
        };
        slot.pause();
        slot.settled().await;
        if let Change::Move(to) = change {
            hand_over(&node, &slot, to).await;
        }
        change
    };
    let halves = match unless_over(&node, &slot, life).await {
        Some(Change::Split(at)) => split(&node, &slot, at).await,
        Some(Change::Move(_)) | None => Vec::new(),
    };
    node.remove_slot(&slot);
    halves
}

/// Runs `work`, unless the epoch is superseded or its log ends first.
async fn unless_over<T>(node: &Node, slot: &Arc<Slot>, work: impl Future<Output = T>) -> Option<T> {
    let superseded = || slot.until(|| node.current(&slot.info).is_none().then_some(()));
    let why = tokio::select! {
        biased;
        () = superseded() => return None,
        why = log_ended(slot) => why,
        () = slot.until(|| is_stranded(node, slot).then_some(())) => "too few of its stores are up".into(),
        result = work => return Some(result),
    };
    let TabletInfo { id, epoch, .. } = *slot.info;
    tracing::warn!("tablet {id} has lost epoch {epoch}: {why}");
    slot.close();
    slot.set_trouble(why);
    if node.current(&slot.info).is_some_and(|info| !info.is_open()) {
        sleep(REOPEN_DELAY).await;
    }
    // If a successor sealed it, this changes nothing, and brings the map that says so.
    reassign(node, slot, node.host.node).await;
    None
}

/// Control offers a better group, but the last entry that a planned move needs cannot be saved.
fn is_stranded(node: &Node, slot: &Slot) -> bool {
    let Some(info) = node.current(&slot.info).filter(|info| info.is_open() && info.move_to.is_some()) else {
        return false;
    };
    let (map, members) = (node.control.map(), info.log.iter().flat_map(|log| &log.members));
    members.filter(|member| map.is_live(**member)).count() < SHARDS
}

/// Keeps the tablet's time until then.
async fn log_ended(slot: &Arc<Slot>) -> String {
    let ended = |tablet: &mut Tablet| match tablet.saving.health() {
        Health::Ended(why) => Some(why.clone()),
        _ => None,
    };
    tokio::select! {
        biased;
        never = slot.keep_time() => match never {},
        why = slot.until(|| slot.with(ended).flatten()) => why,
    }
}

async fn open(node: &Node, slot: &Arc<Slot>) {
    let (info, started) = (&slot.info, Instant::now());
    let Ok(recovered) = node.logs.recover(info, |delay| slot.set_trouble(delay.to_string())).await else {
        let _ = node.control.refresh().await;
        return std::future::pending().await;
    };
    let bytes: usize = recovered.payloads.iter().map(|(_, payload)| payload.len()).sum();
    let replayed = match node.host.blocking(|| replay(recovered.payloads)).await {
        Ok(replayed) => replayed,
        Err(error) => {
            tracing::error!("tablet {} cannot be opened: {}", info.id, error.message);
            slot.set_trouble(error.message);
            return std::future::pending().await;
        }
    };
    let layout = replayed.ledger.layout.clone();
    let open_rows = |manifest| {
        let mut rows = Rows::open(node.storage.clone(), info.table, info.range.clone(), manifest);
        layout.iter().for_each(|layout| rows.set_layout(layout.clone()));
        rows
    };
    let mut rows = open_rows(replayed.manifest);
    for (count, (key, at, row)) in (1..).zip(replayed.rows) {
        rows.put(key, at, row);
        if count % SLICE == 0 {
            tokio::task::yield_now().await;
        }
    }
    let inheritance = Inheritance {
        range: info.range.clone(),
        ledger: replayed.ledger,
        rows,
        txns: replayed.txns,
        terms: replayed.terms,
        snapshots: Snapshots::inherit(replayed.oldest_snapshot, replayed.snapshots, open_rows),
        requests_per_second: 0.0,
    };
    let Half { id, log } = start_log(node, slot, info, inheritance).await;
    slot.settled().await;
    propose(node, Command::Open { table: info.table, tablet: id, log }).await;
    if !node.current(info).is_some_and(|info| info.is_open()) {
        std::future::pending().await
    }
    node.host.meters.tablets_opened.add(1);
    let (epoch, took) = (info.epoch, started.elapsed());
    tracing::info!("opened tablet {id} in epoch {epoch} after {took:.1?}, from {bytes} bytes of log");
}

/// `origin` is what the map says of the tablet, or of the one that it is half of.
async fn start_log(node: &Node, slot: &Arc<Slot>, origin: &TabletInfo, from: Inheritance) -> Half {
    let flush_after = node.flush_after();
    slot.install(|observer| {
        let log = node.logs.create(origin, slot.info.id, observer);
        Tablet::new(node.host.clone(), log, from, flush_after)
    });
    Half { id: slot.info.id, log: slot.on(|tablet| tablet.saving.log().reference().clone()).await }
}

async fn hand_over(node: &Node, slot: &Arc<Slot>, to: NodeId) {
    slot.on(Tablet::hand_over).await;
    slot.settled().await;
    reassign(node, slot, to).await;
}

async fn reassign(node: &Node, slot: &Slot, to: NodeId) {
    let TabletInfo { table, id, epoch, .. } = *slot.info;
    propose(node, Command::Reassign { table, tablet: id, epoch, to: Some(to) }).await;
}

/// The parent has stopped and settled. It never serves again, since a split that seems to have failed may
/// yet apply; if it really has, the parent gets a new epoch.
async fn split(node: &Node, parent: &Arc<Slot>, at: Key) -> Vec<Arc<Slot>> {
    let (info, started) = (&parent.info, Instant::now());
    let mut slots = Vec::new();
    let mut halves = Vec::new();
    for half in parent.on(|tablet| divide(tablet, info, &at)).await {
        let (id, range) = (TabletId(node.host.random()), half.range.clone());
        let slot = node.add_slot(Arc::new(TabletInfo { id, range, ..TabletInfo::clone(info) }));
        halves.push(start_log(node, &slot, info, half).await);
        slots.push(slot);
    }
    let saved = |slot| async move {
        tokio::select! {
            biased;
            _ = log_ended(slot) => Err(()),
            () = slot.settled() => Ok(()),
        }
    };
    // A half that is stuck is not in the map, so control would never hear of it.
    let both = futures::future::try_join(saved(&slots[0]), saved(&slots[1]));
    if let Some(Ok(Ok(_))) = unless_over(node, parent, timeout(SPLIT_PATIENCE, both)).await {
        let [left, right] = halves.try_into().expect("two halves");
        let (table, tablet, epoch) = (info.table, info.id, info.epoch);
        propose(node, Command::Split { table, tablet, epoch, at, left, right }).await;
        if node.control.map().tablet_at(table, &info.range.start).is_none_or(|now| now.id != tablet) {
            // Should a successor's split have won instead, each half finds that it is not in the map.
            let (left, right, took) = (slots[0].info.id, slots[1].info.id, started.elapsed());
            tracing::info!("split tablet {tablet} into {left} and {right} in {took:.1?}");
            return slots;
        }
    }
    for slot in &slots {
        if let Some(half) = slot.close() {
            half.saving.into_log().discard();
        }
        node.remove_slot(slot);
    }
    if node.current(info).is_some() {
        unless_over(node, parent, hand_over(node, parent, node.host.node)).await;
    }
    Vec::new()
}

fn divide(tablet: &mut Tablet, info: &TabletInfo, at: &Key) -> [Inheritance; 2] {
    let (left, right) = tablet.rows.split(at);
    let txns = tablet.txn_leases();
    let below = KeyRange { start: info.range.start.clone(), end: Some(at.clone()) };
    let above = KeyRange { start: at.clone(), end: info.range.end.clone() };
    let [left_snapshots, right_snapshots] = tablet.snapshots.split(at);
    [(below, left, left_snapshots), (above, right, right_snapshots)].map(|(range, rows, snapshots)| {
        let mut ledger = tablet.ledger.half(info.table, &range);
        // The halves keep this clock, so they need no leap past the parent's ceiling.
        ledger.ceiling = tablet.host.clock.now();
        let part = |txn: &TxnLeases| TxnLeases { grants: clip(&txn.grants, &range), ..*txn };
        let txns = txns.iter().map(part).filter(|txn| !txn.grants.is_empty()).collect();
        let requests_per_second = tablet.load.per_second / 2.0;
        Inheritance { range, ledger, rows, txns, terms: tablet.terms(), snapshots, requests_per_second }
    })
}

/// Returns once the cached map shows what came of `command`.
async fn propose(node: &Node, command: Command) {
    while node.control.propose(command.clone()).await.is_err() {
        sleep(REOPEN_DELAY).await;
    }
}
