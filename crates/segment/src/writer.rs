//! Storing a segment's shards on six distinct stores, and replacing those that are lost.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lg_mux::Lane;
use lg_shard::coding::SHARDS;
use lg_types::{NodeId, Result, TableId, error};
use tokio::time::timeout;

use crate::descriptor::Extent;
use crate::format::Label;
use crate::protocol::Put;
use crate::{Encoded, Segment, SegmentId, Segments, placement};

const CHUNK_BYTES: usize = 256 << 10;

/// How long a store may make no progress before a spare takes its place. Each failure adds as much again.
const PATIENCE: Duration = Duration::from_secs(2);
const MAX_FAILURES: usize = 8;

impl Segments {
    /// Returns once all six shards are durable. `id` must already count as in use.
    pub async fn write(
        &self,
        table: TableId,
        id: SegmentId,
        encoded: &Encoded,
        group: &[NodeId],
    ) -> Result<Segment> {
        let bodies = encoded.bodies.each_ref().map(|body| Extent::of(Label::BYTES, body));
        let files = encoded.files.as_slice().into();
        let segment = Segment { id, table, stores: [NodeId(0); SHARDS], bodies, files };
        self.host.meters.segment_bytes_written.add(segment.stored_bytes());
        self.place(segment, encoded.bodies.iter().cloned().enumerate().collect(), group).await
    }

    /// Copies or rebuilds the shards at `positions` onto sound stores. The segment must count as in use
    /// on every store meanwhile. It blocks and computes, so poll it off the core thread.
    pub async fn repair(&self, segment: &Segment, positions: &[usize], group: &[NodeId]) -> Result<Segment> {
        let read = |&position: &usize| async move {
            let body = self.read(segment, position, &[segment.bodies[position]], Lane::Background).await;
            body.map(|body| (position, body))
        };
        let bodies = futures::future::try_join_all(positions.iter().map(read)).await?;
        let bytes = bodies.iter().map(|(_, body)| body.len() as u64).sum();
        let repaired = self.place(segment.clone(), bodies, group).await?;
        self.host.meters.segment_bytes_repaired.add(bytes);
        Ok(repaired)
    }

    async fn place(
        &self,
        mut segment: Segment,
        bodies: Vec<(usize, Bytes)>,
        group: &[NodeId],
    ) -> Result<Segment> {
        let mut stores = segment.stores.map(Some);
        bodies.iter().for_each(|(position, _)| stores[*position] = None);
        let (mut waiting, mut failed, mut cause) = (bodies, Vec::new(), String::new());
        let (labelled, mut puts) = (&segment.clone(), FuturesUnordered::new());
        loop {
            for (position, body) in waiting.drain(..) {
                let holders: Vec<NodeId> = stores.iter().flatten().copied().collect();
                let store = placement::choose(&self.control.map(), segment.id, group, &holders, &failed);
                let store = store.filter(|_| failed.len() < MAX_FAILURES).ok_or_else(|| {
                    error!(INSUFFICIENT_RESOURCES, "fewer than six nodes can store a segment{cause}")
                })?;
                (stores[position], segment.stores[position]) = (Some(store), store);
                let patience = PATIENCE * (1 + failed.len() as u32);
                puts.push(async move {
                    (position, self.put(labelled, position, store, &body, patience).await, body)
                });
            }
            match puts.next().await {
                None => return Ok(segment),
                Some((_, Ok(()), _)) => {}
                Some((position, Err(error), body)) => {
                    cause = format!(" (node {}: {})", segment.stores[position], error.message);
                    failed.extend(stores[position].take());
                    waiting.push((position, body));
                }
            }
        }
    }

    async fn put(
        &self,
        segment: &Segment,
        position: usize,
        store: NodeId,
        body: &Bytes,
        patience: Duration,
    ) -> Result<()> {
        let put = Put { table: segment.table, shard: segment.shard(position) };
        let (mut sender, mut done) = self.net.open(store, Lane::Background, &put);
        let stalled = |_| error!(SYSTEM_ERROR, "the store made no progress for {patience:?}");
        let label = Bytes::from(Label::encode(segment, position));
        for chunk in [label].into_iter().chain(body.chunks(CHUNK_BYTES).map(|chunk| body.slice_ref(chunk))) {
            // A store that stopped reading says why on its own side of the stream.
            if timeout(patience, sender.send(chunk)).await.map_err(stalled)?.is_err() {
                timeout(patience, done.recv()).await.map_err(stalled)??;
                return Err(error!(SYSTEM_ERROR, "the store did not take the whole shard"));
            }
        }
        sender.finish();
        timeout(2 * patience, done.recv()).await.map_err(stalled)??;
        Ok(())
    }
}
