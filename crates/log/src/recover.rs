//! Seals a log's stores and gathers their shards, all at once, until the answers decide its end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use lg_mux::{Lane, Net};
use lg_shard::protocol::{LogId, Origin, Page, Seal, Standing, Vet};
use lg_types::cluster::{ClusterMap, LogRef, MIN_NODES, Member, NodeState, TRIO};
use lg_types::{Host, NodeId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::quorum::{self, Assembled, Holding, Unsure, Witness};
use crate::remains::{Recall, Recalled};
use crate::{Delay, Recovered, Superseded, backing};

const FIRST_RETRY: Duration = Duration::from_millis(10);
const LAST_RETRY: Duration = Duration::from_millis(250);
/// A recovery that has taken this long reports why, and then again at this pace.
const REPORT_EVERY: Duration = Duration::from_millis(500);
/// A long log on a slow link is no delay while pages come this often. Another owner would only start again.
const FLOWING: Duration = Duration::from_secs(2);
const FLOWING_ROUND_TRIPS: u32 = 20;
/// So much from a store that has yet to answer is taken for part of its page, which may take longer than that.
const FLOWING_BYTES: u64 = 4 << 10;

pub(crate) struct Recovery<'a> {
    pub host: &'a Host,
    pub net: &'a Net,
    pub map: &'a watch::Receiver<Arc<ClusterMap>>,
    pub id: LogId,
    pub origin: Origin,
    pub log: &'a LogRef,
}

impl Recovery<'_> {
    pub async fn run(&self, delayed: impl Fn(Delay)) -> Result<Recovered, Superseded> {
        let last_page = &Mutex::new(None);
        let fetch = |(seat, &member)| async move { (seat, self.fetch(member, last_page).await) };
        let mut fetches: FuturesUnordered<_> = self.log.members.iter().enumerate().map(fetch).collect();
        let mut holdings = vec![None; self.log.members.len()];
        let (mut report_at, mut received) = (Instant::now() + REPORT_EVERY, BTreeMap::new());
        loop {
            let is_report_due = tokio::select! {
                biased;
                Some((seat, holding)) = fetches.next() => {
                    holdings[seat] = Some(holding?);
                    false
                }
                () = sleep_until(report_at) => true,
            };
            let map = self.map.borrow().clone();
            if self.origin.is_superseded(self.id, &map) {
                return Err(Superseded);
            }
            let (trios, unheard) =
                (self.log.trios, (0..holdings.len()).filter(|&seat| holdings[seat].is_none()));
            if !is_report_due && (fetches.len() > TRIO || !trios.can_do_without(unheard)) {
                continue;
            }
            let witnesses = self.witnesses(&holdings, &map);
            let flowing = FLOWING + FLOWING_ROUND_TRIPS * self.net.round_trip();
            let outcome = match self.host.blocking(move || quorum::decide(&witnesses, trios)).await {
                Ok(assembled) => self.vet(assembled, &holdings, flowing).await,
                Err(delay) => Err(delay),
            };
            match outcome {
                Ok(recovered) => {
                    let may_confirm = |&seat: &usize| {
                        holdings[seat].as_ref().is_none_or(|holding| holding.standing != Standing::Intact)
                    };
                    let is_contested = !trios.can_do_without((0..holdings.len()).filter(may_confirm));
                    let contested_until = is_contested.then(|| Instant::now() + backing::OUTWAIT);
                    return Ok(Recovered { contested_until, ..recovered });
                }
                Err(delay) if is_report_due => {
                    if is_beyond_its_stores(&delay, &map)
                        && let Some(recovered) = self.recall(&map, flowing).await
                    {
                        tracing::warn!(
                            "tablet {} goes on from its last owner's memory: {delay}",
                            self.id.tablet
                        );
                        return Ok(recovered);
                    }
                    // An operator may yet bring back the right disk.
                    if fetches.is_empty() {
                        fetches.extend(self.log.members.iter().enumerate().map(fetch));
                    }
                    report_at = Instant::now() + REPORT_EVERY;
                    tracing::debug!(tablet = %self.id.tablet, epoch = %self.id.epoch, "{delay}");
                    if let Delay::Awaiting(stores) = &delay
                        && self.has_received_more(stores, &mut received).await
                    {
                        *last_page.lock() = Some(Instant::now());
                    }
                    let is_flowing = last_page.lock().is_some_and(|at| at.elapsed() < flowing);
                    delayed(if is_flowing && matches!(delay, Delay::Awaiting(_)) {
                        Delay::Reading
                    } else {
                        delay
                    });
                }
                Err(_) => {}
            }
        }
    }

    /// Whether one of `stores` has sent [`FLOWING_BYTES`] more than `known` says, which it then updates.
    async fn has_received_more(&self, stores: &[NodeId], known: &mut BTreeMap<NodeId, u64>) -> bool {
        let mut has_more = false;
        for link in self.net.links().await.into_iter().filter(|link| stores.contains(&link.peer)) {
            let bytes = link.lanes[Lane::Commit as usize].bytes_received;
            let known = known.entry(link.peer).or_insert(bytes);
            // A new link counts from zero.
            if bytes.abs_diff(*known) >= FLOWING_BYTES {
                (*known, has_more) = (bytes, true);
            }
        }
        has_more
    }

    /// Ends the log before the first doubtful payload that any store calls stale. All but one of the six that saved its fence
    /// may have forgotten it, so every store that was sealed must answer, unless it is down and the log can do without it.
    async fn vet(
        &self,
        assembled: Assembled,
        holdings: &[Option<Holding>],
        patience: Duration,
    ) -> Result<Recovered, Delay> {
        let Assembled { mut recovered, doubtful } = assembled;
        if doubtful.is_empty() {
            return Ok(recovered);
        }
        let ask = |(&Member { node, boot }, _)| {
            let reply =
                self.net.call(node, Lane::Commit, &Vet { log: self.id, boot, records: doubtful.clone() });
            async move { (node, timeout(patience, reply).await) }
        };
        let sealed = self.log.members.iter().zip(holdings).filter(|(_, holding)| holding.is_some());
        let (mut heard, mut silent) = (Vec::new(), Vec::new());
        for (node, reply) in join_all(sealed.map(ask)).await {
            let Ok(Ok(stale)) = reply else {
                silent.push(node);
                continue;
            };
            heard.push(node);
            if let Some(stale) = stale {
                tracing::warn!(tablet = %self.id.tablet, "node {node} calls record {stale} of its log stale");
                recovered.payloads.retain(|(lsn, _)| lsn.0 < stale);
            }
        }
        let are_enough = self.log.can_do_without(|member| !heard.contains(&member.node));
        let is_awaited = |node: &NodeId| !are_enough || self.map.borrow().state(*node).is_live();
        if silent.iter().any(is_awaited) { Err(Delay::Awaiting(silent)) } else { Ok(recovered) }
    }

    /// The log as its owner remembers it, if that still runs.
    async fn recall(&self, map: &ClusterMap, patience: Duration) -> Option<Recovered> {
        let owner = self.log.members.first().filter(|owner| map.is_live(**owner))?.node;
        let (mut pages, mut after) = (Vec::new(), 0);
        loop {
            let page = timeout(patience, self.net.call(owner, Lane::Commit, &Recall(self.id, after)));
            let Recalled { trimmed, saved, shards, through } = page.await.ok()?.ok()??;
            pages.push(shards);
            after = through;
            if through == saved {
                let whole = Holding { standing: Standing::Intact, saved, trimmed, pages };
                let assembled = self.host.blocking(move || quorum::assemble(&[&whole], Unsure::default()));
                return Some(assembled.await?.recovered);
            }
        }
    }

    fn witnesses(&self, holdings: &[Option<Holding>], map: &ClusterMap) -> Vec<(NodeId, Witness)> {
        let witness = |(member, holding): (&Member, &Option<Holding>)| {
            let absent = match map.state(member.node) {
                // A log names a removed node only if an operator has sworn that its disk is gone.
                NodeState::Removed => Witness::WrittenOff,
                NodeState::Lost => Witness::Removed,
                state if state.is_live() => Witness::Expected,
                _ => Witness::Silent,
            };
            (member.node, holding.clone().map_or(absent, Witness::Sealed))
        };
        self.log.members.iter().zip(holdings).map(witness).collect()
    }

    /// Asks until one run of the store has given every page.
    async fn fetch(&self, member: Member, last_page: &Mutex<Option<Instant>>) -> Result<Holding, Superseded> {
        let mut seal = Seal { log: self.id, origin: self.origin.clone(), boot: member.boot, page: 0 };
        let (mut pages, mut answering, mut pause) = (Vec::new(), None, FIRST_RETRY);
        loop {
            let Ok(page) = self.net.call(member.node, Lane::Commit, &seal).await else {
                sleep(pause).await;
                pause = LAST_RETRY.min(pause * 2);
                continue;
            };
            let Page { boot, standing, saved, trimmed, shards, next } = page.ok_or(Superseded)?;
            if answering.replace(boot) != Some(boot) && seal.page != 0 {
                (seal.page, pages) = (0, Vec::new());
                continue;
            }
            pages.push(shards);
            let Some(next) = next else { return Ok(Holding { standing, saved, trimmed, pages }) };
            (seal.page, *last_page.lock()) = (next, Some(Instant::now()));
        }
    }
}

/// Whether waiting is unlikely to help, and enough nodes are left for a new log.
fn is_beyond_its_stores(delay: &Delay, map: &ClusterMap) -> bool {
    let is_awaiting =
        matches!(delay, Delay::Awaiting(nodes) if nodes.iter().any(|node| map.state(*node).is_live()));
    !is_awaiting && map.nodes.values().filter(|node| node.state.is_live()).count() >= MIN_NODES
}
