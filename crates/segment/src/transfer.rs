//! Bringing a shard to a new store: from the store that has it, or else from four others. Its owner only asks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use lg_mux::Lane;
use lg_shard::coding::DATA;
use lg_types::cluster::Member;
use lg_types::{NodeId, Pacer, Result, error};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{sleep, timeout};

use crate::descriptor::Extent;
use crate::protocol::{Backlog, Forward, HasFile, HasStalled, Restore};
use crate::rebuild::BULK_PATIENCE;
use crate::store::{another_run, stalled_disk};
use crate::writer::no_answer;
use crate::{Segment, Segments};

/// Each holds four shards in memory. Those that wait are bounded by the owners' turns at repair.
const MAX_RESTORES: usize = 4;
const MAX_FORWARDS: usize = 4;
const SEGMENT_LOCKS: usize = 64;
/// After this long, a shard is rebuilt without the store that should have it.
const SOURCE_PATIENCE: Duration = Duration::from_secs(5);
const ASK_AGAIN: Duration = Duration::from_secs(1);

pub(crate) struct Transfers {
    /// Tablets that share a segment ask for the same shard, and take turns here.
    segments: [Mutex<()>; SEGMENT_LOCKS],
    restores: Semaphore,
    backlog: AtomicUsize,
    forwards: Semaphore,
    inbound: Pacer,
    outbound: Pacer,
}

impl Default for Transfers {
    fn default() -> Transfers {
        Transfers {
            segments: std::array::from_fn(|_| Mutex::default()),
            restores: Semaphore::new(MAX_RESTORES),
            backlog: AtomicUsize::new(0),
            forwards: Semaphore::new(MAX_FORWARDS),
            inbound: Pacer::default(),
            outbound: Pacer::default(),
        }
    }
}

impl Segments {
    pub(crate) fn serve_transfers(self: &Arc<Self>) {
        let weak = Arc::downgrade(self);
        self.net.serve(move |_, Restore { boot, segment, position }, responder| {
            let Some(this) = weak.upgrade() else { return };
            if boot != this.host.boot {
                return responder.reply(&Err(another_run()));
            }
            this.transfers.backlog.fetch_add(1, Relaxed);
            this.host.clone().spawn_upkeep(async move {
                responder.reply(&this.restore(&segment, position).await);
                this.transfers.backlog.fetch_sub(1, Relaxed);
            });
        });
        let weak = Arc::downgrade(self);
        self.net.serve(move |_, Backlog, responder| {
            let Some(this) = weak.upgrade() else { return };
            responder.reply(&this.transfers.backlog.load(Relaxed));
        });
        let weak = Arc::downgrade(self);
        self.net.serve(move |_, Forward { segment, position, to }, responder| {
            let Some(this) = weak.upgrade() else { return };
            let host = this.host.clone();
            host.spawn_upkeep(async move { responder.reply(&this.forward(&segment, position, to).await) });
        });
        let store = self.store.clone();
        self.net.serve(move |_, HasFile(shard), responder| {
            responder.reply(&store.files.load().contains_key(&shard))
        });
    }

    /// Whether several tablets have rows in the segment, since a split.
    fn is_shared(&self, segment: &Segment) -> bool {
        self.control.map().tablets_in(segment.table, &segment.range()).nth(1).is_some()
    }

    /// Those of the stores that could rebuild this shard. A new store is a spare of nearly all its sets' segments,
    /// and by lot alone every owner would soon be waiting for it, or for a slow one.
    pub(crate) async fn backlogs(&self, segment: &Segment, position: usize) -> BTreeMap<NodeId, usize> {
        // Tablets that share a segment must pick the same store, so that it is rebuilt once.
        if self.is_shared(segment) {
            return BTreeMap::new();
        }
        let ask = |store| async move {
            let answer = timeout(ASK_AGAIN, self.ask(store, Lane::Commit, &Backlog)).await;
            (store, answer.ok().and_then(Result::ok).unwrap_or(usize::MAX))
        };
        let asks = join_all(self.placer(&self.control.map()).spares(segment, position).map(ask));
        asks.await.into_iter().collect()
    }

    /// Whether the shard's store answers, and has a file for it, sound or not.
    pub(crate) async fn has_file(&self, segment: &Segment, position: usize) -> bool {
        let (store, question) = (segment.stores[position], HasFile(segment.shard(position)));
        self.state(store).can_save()
            && matches!(
                timeout(SOURCE_PATIENCE, self.ask(store, Lane::Commit, &question)).await,
                Ok(Ok(true))
            )
    }

    /// Returns once `to` has a durable copy of the shard. That may wait long for its turn, so time says little of
    /// a store. It is given up once it is down, or if another could be tried, once its disk stalls.
    pub(crate) async fn transfer(
        &self,
        segment: &Segment,
        position: usize,
        has_file: bool,
        to: Member,
        is_last_resort: bool,
    ) -> Result<()> {
        let from = segment.stores[position];
        let either_way = async {
            if !is_last_resort && self.has_stalled(to.node).await {
                return Err(stalled_disk());
            }
            // Every tablet that shares the segment comes here, and only the new store can do the work once for all.
            if has_file && from != to.node && !self.is_shared(segment) {
                let forward = Forward { segment: segment.clone(), position, to };
                tokio::select! { biased;
                    answer = self.ask(from, Lane::Commit, &forward) => if let Ok(Some(outcome)) = answer {
                        return outcome;
                    },
                    () = self.until_down(from) => {}
                }
            }
            self.ask(to.node, Lane::Commit, &Restore { boot: to.boot, segment: segment.clone(), position })
                .await?
        };
        tokio::select! { biased;
            outcome = timeout(BULK_PATIENCE, either_way) => outcome.map_err(|_| no_answer())?,
            () = self.until_down(to.node) => Err(no_answer()),
            () = self.until_stalled(to.node), if !is_last_resort => Err(stalled_disk()),
        }
    }

    async fn has_stalled(&self, store: NodeId) -> bool {
        matches!(self.ask(store, Lane::Commit, &HasStalled).await, Ok(true))
    }

    async fn until_stalled(&self, store: NodeId) {
        sleep(ASK_AGAIN).await;
        while !self.has_stalled(store).await {
            sleep(ASK_AGAIN).await;
        }
    }

    async fn until_down(&self, store: NodeId) {
        while self.is_live(store) {
            sleep(ASK_AGAIN).await;
        }
    }

    /// `None` if this store has no sound copy to send, or will not keep other sends waiting for `to`.
    async fn forward(&self, segment: &Segment, position: usize, to: Member) -> Option<Result<()>> {
        let _turn = self.transfers.forwards.acquire().await;
        let body = timeout(SOURCE_PATIENCE, self.own_copy(segment, position)).await.ok()??;
        let bytes = body.len() as u64;
        sleep(self.transfers.outbound.book(self.config.time_to_repair(bytes))).await;
        let sent = tokio::select! { biased;
            sent = self.put(segment, position, to, body, Lane::Background, false) => sent,
            () = self.until_down(to.node) => return None,
            () = self.until_stalled(to.node) => return None,
        };
        Some(sent.inspect(|()| self.host.meters.segment_bytes_moved.add(bytes)))
    }

    /// Gives this node's store a new copy of a shard, which only the first request has to rebuild.
    /// A copy that is already here is written again, since a sweep may have decided to delete it.
    async fn restore(&self, segment: &Segment, position: usize) -> Result<()> {
        let extent = *segment.bodies.get(position).ok_or_else(|| error!(IO_ERROR, "no such shard"))?;
        let _alone = self.transfers.segments[segment.id.0 as usize % SEGMENT_LOCKS].lock().await;
        let _turn = self.transfers.restores.acquire().await;
        let (body, fetched) = match self.own_copy(segment, position).await {
            Some(body) => (body, 0),
            None => {
                let bytes = u64::from(extent.len);
                sleep(self.transfers.inbound.book(self.config.time_to_repair(DATA as u64 * bytes))).await;
                (self.read(segment.access(position, Lane::Background), &[extent]).await?, bytes)
            }
        };
        let me = Member { node: self.host.node, boot: self.host.boot };
        self.put(segment, position, me, body, Lane::Background, false).await?;
        self.host.meters.segment_bytes_repaired.add(fetched);
        Ok(())
    }

    async fn own_copy(&self, segment: &Segment, position: usize) -> Option<Bytes> {
        let extent = *segment.bodies.get(position)?;
        let body = self.store.read_own(segment.shard(position), &[extent.range()]).await.ok()?;
        Extent::verify(&[extent], &body).then_some(body)
    }
}
