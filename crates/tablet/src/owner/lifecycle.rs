//! A tablet's life in one epoch: takeover, service, and an end by move, split, merge or deposition.
//!
//! Every new epoch starts the same way: seal and replay the last log, save that state in a new one, and put
//! the new log in the map by compare-and-set. A graceful move only adds a last entry for the successor.

use std::sync::Arc;
use std::time::Duration;

use lg_log::{Delay, Health};
use lg_rows::Rows;
use lg_shard::coding::SHARDS;
use lg_types::cluster::{Command, Heir, LogRef, Loss, TabletInfo};
use lg_types::{NodeId, Timestamp};
use tokio::time::{Instant, sleep, sleep_until};

use super::recut::recut;
use super::slot::Slot;
use super::upkeep::{self, Change};
use super::{Node, forfeit, gateways, parting, readers, regroup, resolve};
use crate::inheritance::Inheritance;
use crate::record::{Replayed, replay};
use crate::snapshots::Snapshots;
use crate::tablet::{SLICE, Tablet};

/// A log that ends at once, for want of stores, must not make epochs as fast as control can count them.
const REOPEN_DELAY: Duration = Duration::from_millis(50);

/// Returns its heirs, if the tablet ends by splitting or merging.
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
        let upkeep = async {
            parting::hear_renewals(&node, &slot).await;
            upkeep::flush_until_change(&node, &slot).await
        };
        let change = tokio::select! {
            biased;
            never = readers::follow(&node, &slot) => match never {},
            change = upkeep => change,
            never = regroup::take_turn(&node, &slot) => match never {},
            never = upkeep::compact(&node, &slot) => match never {},
            never = resolve::resolve_prepares(&node, &slot) => match never {},
            never = resolve::forget_outcomes(&node, &slot) => match never {},
            never = resolve::drop_when_spent(&node, &slot) => match never {},
            never = gateways::forget_settled(&node, &slot) => match never {},
            never = gateways::end_orphans(&node, &slot) => match never {},
            never = gateways::clear_doubts(&node, &slot) => match never {},
            never = gateways::report_suspects(&node, &slot) => match never {},
        };
        match &change {
            // Nothing is awaited here, so whatever happens, the merge goes on to release the others.
            Change::Merge(all) => all.iter().for_each(|slot| node.stop(slot)),
            _ => {
                node.stop(&slot);
                slot.settled().await;
            }
        }
        match &change {
            Change::Move(to) => hand_over(&node, &slot, *to).await,
            Change::Forfeit(loss) => match forfeit::segments(&node, &slot, loss).await {
                // No transaction's lease is handed over, or its new layout could hide the loss.
                Ok(()) => {
                    tracing::warn!("tablet {} has given up its lost rows", slot.info.id);
                    slot.settled().await;
                    reassign(&node, &slot, node.host.node).await;
                }
                Err(error) => {
                    tracing::warn!("tablet {} could not give up its lost rows: {error}", slot.info.id);
                    hand_over(&node, &slot, node.host.node).await;
                }
            },
            Change::Split(_) | Change::Merge(_) => {}
        }
        change
    };
    let heirs = match unless_over(&node, &slot, life).await {
        Some(Change::Split(cuts)) => recut(&node, std::slice::from_ref(&slot), cuts).await,
        Some(Change::Merge(all)) => recut(&node, &all, Vec::new()).await,
        Some(Change::Move(_) | Change::Forfeit(_)) | None => Vec::new(),
    };
    node.remove_slot(&slot);
    heirs
}

/// Runs `work`, unless the epoch is superseded or its log ends first.
pub async fn unless_over<T>(node: &Node, slot: &Arc<Slot>, work: impl Future<Output = T>) -> Option<T> {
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

/// Its log can save nothing, not even the last entry that a planned move needs, and a new epoch's could.
fn is_stranded(node: &Node, slot: &Arc<Slot>) -> bool {
    let Some(info) = node.current(&slot.info) else { return false };
    let map = node.control.map();
    let is_short = |log: &LogRef| log.members.iter().filter(|member| map.is_live(**member)).count() < SHARDS;
    if info.is_open() {
        return info.move_to.is_some() && info.log.as_ref().is_none_or(is_short);
    }
    // Control offers no better group to a tablet that is opening, but the same one will do if stores have restarted.
    info.group.iter().filter(|store| map.state(**store).is_live()).count() >= SHARDS
        && slot.with(|tablet| is_short(tablet.saving.log().reference())) == Some(true)
}

/// Keeps the tablet's time until then.
pub async fn log_ended(slot: &Arc<Slot>) -> String {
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

/// Returns what its last log held, and that log's size. Waits for ever if it cannot.
async fn read_log(node: &Node, slot: &Arc<Slot>) -> (Replayed, usize) {
    let (info, (give_up, mut given_up)) = (&slot.info, tokio::sync::mpsc::channel(1));
    let delayed = |delay: Delay| {
        let (map, Delay::Awaiting(nodes) | Delay::Lost(nodes)) = (node.control.map(), &delay) else {
            return slot.clear_trouble();
        };
        let (loss, is_lost) = (Loss::of_log(info, nodes.clone()), matches!(delay, Delay::Lost(_)));
        if let Some(above) = forfeit::is_wished(slot.wish().as_ref(), &loss, &map).filter(|_| is_lost) {
            let _ = give_up.try_send(above);
        }
        slot.set_trouble(delay.to_string());
        // A node that is up, and only slow to answer, is no loss.
        slot.set_lost_log((is_lost || loss.awaited(&map) == *nodes).then_some(loss), map);
    };
    let recovered = tokio::select! {
        biased;
        recovered = node.logs.recover(info, delayed) => recovered,
        Some(above) = given_up.recv() => {
            tracing::warn!("tablet {} gives up its lost log, and starts empty", info.id);
            return (forfeit::nothing(above), 0);
        }
    };
    let Ok(recovered) = recovered else {
        let _ = node.control.refresh().await;
        return std::future::pending().await;
    };
    let bytes: usize = recovered.payloads.iter().map(|(_, payload)| payload.len()).sum();
    let (host, contested_until) = (node.host.clone(), recovered.contested_until);
    match node.host.blocking(move || replay(recovered.payloads, &host.release)).await {
        Ok(replayed) => {
            let writer = info.log.as_ref().and_then(|log| log.writer());
            let has_stopped =
                replayed.is_handed_over || writer.is_some_and(|writer| writer.boot == node.host.boot);
            if let Some(until) = contested_until.filter(|_| !has_stopped) {
                // Another owner would only wait again.
                slot.clear_trouble();
                slot.set_lost_log(None, node.control.map());
                sleep_until(until).await;
            }
            (replayed, bytes)
        }
        Err(error) => {
            tracing::error!("tablet {} cannot be opened: {}", info.id, error.message);
            slot.set_trouble(error.message);
            std::future::pending().await
        }
    }
}

async fn open(node: &Node, slot: &Arc<Slot>) {
    let (info, started) = (&slot.info, Instant::now());
    let (mut replayed, bytes) = read_log(node, slot).await;
    let read = started.elapsed();
    // A handover brings the last owner's very clock, which has passed all that it has let scans read.
    if !replayed.is_handed_over {
        replayed.ledger.ceiling = replayed.ledger.ceiling.max(node.control.map().scan_ceiling);
    }
    while node.control.leap(replayed.ledger.ceiling).await.is_err() {
        sleep(REOPEN_DELAY).await;
    }
    let leapt = started.elapsed();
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
    let has_terms = replayed.terms.keys().any(|token| replayed.ledger.leases.contains_key(token));
    let inheritance = Inheritance {
        range: info.range.clone(),
        ledger: replayed.ledger,
        rows,
        txns: replayed.txns,
        loaders: replayed.loaders,
        batches: replayed.batches,
        table_unlocked: replayed.table_unlocked.unwrap_or((Timestamp::MAX, false)),
        key_history: replayed.key_history,
        terms: replayed.terms,
        snapshots: Snapshots::inherit(replayed.oldest_snapshot, replayed.kept, replayed.snapshots, open_rows),
        requests_per_second: 0.0,
        first_floor: None,
    };
    let Heir { id, log } = start_log(node, slot, info, inheritance).await;
    slot.on(|tablet| tablet.awaits_renewals = has_terms).await;
    slot.settled().await;
    let saved = started.elapsed();
    propose(node, Command::Open { table: info.table, tablet: id, log }).await;
    if !node.current(info).is_some_and(|info| info.is_open()) {
        std::future::pending().await
    }
    node.host.meters.tablets_opened.add(1);
    let (epoch, took) = (info.epoch, started.elapsed());
    tracing::info!("opened tablet {id} in epoch {epoch} after {took:.1?}, from {bytes} bytes of log");
    tracing::debug!(tablet = %id, ?read, ?leapt, ?saved, ?took, "the steps of its opening");
}

/// `origin` is what the map says of the tablet, or of the one that it comes from.
pub async fn start_log(node: &Node, slot: &Arc<Slot>, origin: &TabletInfo, from: Inheritance) -> Heir {
    let (is_large, active) = (from.is_large(), node.host.active_version());
    let unpack = move || from.unpack(active);
    let unpacked = if is_large { node.host.blocking(unpack).await } else { unpack() };
    let flush_after = node.flush_after();
    slot.install(|observer| {
        let log = node.logs.create(origin, slot.info.id, observer);
        Tablet::new(node.host.clone(), log, unpacked, flush_after)
    });
    Heir { id: slot.info.id, log: slot.on(|tablet| tablet.saving.log().reference().clone()).await }
}

pub async fn hand_over(node: &Node, slot: &Arc<Slot>, to: NodeId) {
    slot.on(Tablet::hand_over).await;
    slot.settled().await;
    reassign(node, slot, to).await;
}

pub async fn reassign(node: &Node, slot: &Slot, to: NodeId) {
    let TabletInfo { table, id, epoch, .. } = *slot.info;
    propose(node, Command::Reassign { table, tablet: id, epoch, to: Some(to) }).await;
}

/// Returns once the cached map shows what came of `command`.
pub async fn propose(node: &Node, command: Command) {
    while node.control.propose(command.clone()).await.is_err() {
        sleep(REOPEN_DELAY).await;
    }
}
