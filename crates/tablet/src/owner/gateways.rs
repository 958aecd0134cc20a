//! What an owner takes up with gateways of its own accord.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use lg_mux::Lane;
use lg_types::cluster::ClusterMap;
use lg_types::{HashSet, NodeId, TxnId};
use tokio::time::{Instant, sleep, timeout};

use super::Node;
use super::slot::Slot;
use crate::doubts::IsDecided;
use crate::ops::GATEWAY_PATIENCE;
use crate::protocol::{Suspects, WhatIsSettled};
use crate::tablet::Tablet;
use crate::time::BUSY_TICK;

/// Most waits are over by then, and the rest share one report.
const REPORT_AFTER: Duration = Duration::from_millis(4);
/// A report or a search may be lost.
const REPORT_ALL_EVERY: Duration = Duration::from_secs(2);
/// Several times what it costs to find a suspect and clear it, so that crowds of them take a small share.
const REST_PER_SUSPECT: Duration = Duration::from_micros(10);

/// Names to their gateways the transactions that hold others up. Those that also wait may be deadlocked.
pub async fn report_suspects(node: &Node, slot: &Arc<Slot>) -> Infallible {
    let mut reported_all = Instant::now();
    loop {
        if timeout(REPORT_ALL_EVERY, slot.waits_changed()).await.is_ok() {
            sleep(REPORT_AFTER).await;
        }
        let all = reported_all.elapsed() >= REPORT_ALL_EVERY;
        if all {
            reported_all = Instant::now();
        }
        let suspects = slot.on(|tablet| tablet.locks.take_suspects(all)).await;
        let mut by_gateway = BTreeMap::<NodeId, Vec<TxnId>>::new();
        suspects.iter().for_each(|&txn| by_gateway.entry(txn.0.issuer()).or_default().push(txn));
        for (gateway, txns) in by_gateway {
            node.net.notify(gateway, Lane::Commit, &Suspects { table: slot.info.table, txns });
        }
        sleep(REST_PER_SUSPECT * suspects.len() as u32).await;
    }
}

/// Ends the terms of a node's transactions when that node is taken for dead. Explicit leases outlive their nodes.
pub async fn end_orphans(node: &Node, slot: &Arc<Slot>) -> Infallible {
    let mut known = ClusterMap::default();
    loop {
        let changed = || Some(node.control.map()).filter(|map| !map.nodes.ptr_eq(&known.nodes));
        let now = ClusterMap { nodes: slot.until(changed).await.nodes.clone(), ..ClusterMap::default() };
        let is_down = |map: &ClusterMap, id| map.nodes.get(&id).is_some_and(|node| !node.state.is_live());
        slot.on(|tablet| tablet.end_terms(|gateway| is_down(&now, gateway) && !is_down(&known, gateway)))
            .await;
        known = now;
    }
}

/// Asks whether the prepares that hold up a request which does not queue are still undecided.
pub async fn clear_doubts(node: &Node, slot: &Arc<Slot>) -> Infallible {
    let (mut asking, mut questions) = (HashSet::default(), FuturesUnordered::new());
    let ask = async |(id, txn, asked_at): (_, TxnId, _)| {
        let answer = node.net.call(txn.0.issuer(), Lane::Commit, &IsDecided(txn));
        if let Ok(Ok(false)) = timeout(GATEWAY_PATIENCE, answer).await {
            slot.with(|tablet| tablet.ledger.prepared.get_mut(&id).map(|open| open.undecided_at = asked_at));
        }
        id
    };
    loop {
        let doubted = |tablet: &mut Tablet| {
            let (now, mut doubted) = (tablet.uptime.now(), Vec::new());
            for (&id, prepared) in &mut tablet.ledger.prepared {
                if std::mem::take(&mut prepared.is_in_doubt) && !asking.contains(&id) {
                    doubted.push((id, prepared.txn, now));
                }
            }
            (!doubted.is_empty()).then_some(doubted)
        };
        tokio::select! {
            biased;
            Some(id) = questions.next() => drop(asking.remove(&id)),
            doubted = slot.until(|| slot.with(doubted).flatten()) => {
                asking.extend(doubted.iter().map(|(id, ..)| *id));
                questions.extend(doubted.into_iter().map(&ask));
            }
        }
    }
}

/// Forgets the outcomes that have piled up behind a long wait, which may be at any tablet.
pub async fn forget_settled(node: &Node, slot: &Arc<Slot>) -> Infallible {
    let lagging = |tablet: &mut Tablet| {
        let mut gateways = tablet.ledger.lagging_gateways(node.host.clock.now());
        gateways.retain(|id| node.control.map().nodes.get(id).is_none_or(|node| node.state.is_live()));
        (!gateways.is_empty()).then_some(gateways)
    };
    let ask = async |gateway| {
        if let Ok(Ok(settled)) =
            timeout(4 * BUSY_TICK, node.net.call(gateway, Lane::Commit, &WhatIsSettled)).await
        {
            slot.with(|tablet| tablet.ledger.forget(gateway, settled));
        }
    };
    loop {
        join_all(slot.until(|| slot.with(lagging).flatten()).await.into_iter().map(ask)).await;
        sleep(BUSY_TICK / 2).await;
    }
}
