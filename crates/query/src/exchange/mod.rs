//! Moves rows from one fragment's workers to the next one's.
//!
//! An exchange has one credit-controlled stream for each pair of nodes, which their workers share, and a
//! short queue before each consumer. A producer waits when any of those is full, so memory is bounded.
//!
//! Waiting cannot deadlock. A plan is a tree; every worker reads its inputs in the same order, each to
//! its end or until it drops it; and it takes an input's rows from all producers in whatever order they
//! come. So the first unfinished input in that order is always being drained everywhere.
//!
//! A consumer's input ends only when every source has sent an end frame whose row count matches what
//! arrived. Anything else fails the query.

pub mod codec;
pub mod compress;
mod frame;
pub mod sieve;
pub mod split;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::time::Instant;

use arrow::datatypes::SchemaRef;
use async_stream::try_stream;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use lg_mux::{Lane, NetError, Open, Receiver, Sender};
use lg_types::{Error, NodeId, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc};

use self::frame::{Frame, Kind};
use self::split::Splitter;
use crate::batch::{self, Batch, Batches};
use crate::hash::Keys;
use crate::operator::{Worker, positions};
use crate::plan::{Op, Plan, Route, expr};
use crate::site::{Roster, Site, SiteId, lost};

/// Enough that a burst for one worker seldom holds up the others on its node.
const QUEUED_MESSAGES: usize = 16;
/// Rows that are not split by key travel in messages of this size.
const MESSAGE_BYTES: usize = 128 << 10;
/// Smaller frames for one node share a message, since each message wakes the transport's thread twice.
const MIN_MESSAGE_BYTES: usize = 32 << 10;

/// Opens one exchange's stream to one node.
#[derive(Serialize, Deserialize)]
pub struct Channel {
    pub site: SiteId,
    pub exchange: usize,
}

impl Open for Channel {
    const METHOD: u16 = 0x601;
}

enum Piece {
    Local(Batch),
    Encoded(Bytes),
    Compressed(Bytes),
    /// One source has sent all its rows.
    End,
}

/// One exchange's consumers on one node.
pub struct Inbox {
    queues: Vec<mpsc::Sender<Piece>>,
    unclaimed: parking_lot::Mutex<Vec<Option<mpsc::Receiver<Piece>>>>,
    sources: usize,
}

impl Inbox {
    pub fn new(exchange: &Plan, roster: &Roster, site: usize) -> Inbox {
        let consumers = if matches!(exchange.op, Op::Exchange(Route::Hash { .. })) {
            roster.workers_at(site).count()
        } else {
            1
        };
        let channels = (0..consumers).map(|_| mpsc::channel(QUEUED_MESSAGES));
        let (queues, receivers): (_, Vec<_>) =
            channels.map(|(queue, receiver)| (queue, Some(receiver))).unzip();
        let sources = if exchange.inputs[0].spread { roster.worker_sites().len() } else { 1 };
        Inbox { queues, unclaimed: receivers.into(), sources }
    }

    pub fn claim(&self, consumer: usize, schema: SchemaRef) -> Result<Batches> {
        let queue = self.unclaimed.lock().get_mut(consumer).and_then(Option::take);
        let (mut queue, mut sources) =
            (queue.ok_or_else(|| Error::internal("an exchange was read twice"))?, self.sources);
        Ok(Box::pin(try_stream! {
            while sources > 0 {
                match queue.recv().await.ok_or_else(|| Error::internal("an exchange was closed early"))? {
                    Piece::Local(batch) => yield batch,
                    Piece::Encoded(bytes) => yield codec::decode(bytes, &schema)?,
                    Piece::Compressed(bytes) => yield codec::decode(compress::decompress(&bytes)?.into(), &schema)?,
                    Piece::End => sources -= 1,
                }
            }
        }))
    }

    /// A consumer that has stopped reading wants no more rows.
    async fn deliver(&self, consumer: usize, piece: Piece) {
        let _ = self.queues[consumer].send(piece).await;
    }

    async fn end_source(&self) {
        for consumer in 0..self.queues.len() {
            self.deliver(consumer, Piece::End).await;
        }
    }

    /// Passes one node's stream on to the consumers.
    pub async fn fill(&self, from: NodeId, mut stream: Receiver) -> Result<()> {
        let (mut received, broken) = (0, || lost(from, "its rows do not match their end frame"));
        loop {
            let message = stream.recv().await.map_err(|cause| lost(from, cause))?;
            for Frame { kind, consumer, rows, body } in message.and_then(frame::split).ok_or_else(broken)? {
                let piece = match kind {
                    Kind::End if rows == received => {
                        self.end_source().await;
                        return Ok(());
                    }
                    Kind::Plain if consumer < self.queues.len() => Piece::Encoded(body),
                    Kind::Compressed if consumer < self.queues.len() => Piece::Compressed(body),
                    _ => return Err(broken()),
                };
                received += rows;
                self.deliver(consumer, piece).await;
            }
        }
    }
}

/// One exchange's producers on one node.
pub struct Outbox {
    /// By site. It has none for its own.
    links: Vec<Option<Link>>,
    destinations: std::ops::Range<usize>,
    unfinished: AtomicUsize,
}

struct Link {
    /// The stream, and how many rows it has carried.
    stream: Mutex<(Sender, u64)>,
    /// Between nodes on one machine there is no wire to spare.
    leaves_machine: bool,
}

impl Outbox {
    pub fn open(site: &Site, exchange: &Plan, producers: usize) -> Outbox {
        let destinations = if exchange.spread { site.roster.worker_sites() } else { 0..1 };
        let map = site.engine.control.map();
        let machine = |node| map.nodes.get(&node).map(|node| &node.machine);
        let link = |index| {
            let header = Channel { site: SiteId { index, ..site.id }, exchange: exchange.number };
            let (stream, _) = site.engine.net.open(site.roster.nodes[index], Lane::Exchange, &header);
            Link {
                stream: Mutex::new((stream, 0)),
                leaves_machine: machine(site.roster.nodes[index]) != machine(site.engine.host.node),
            }
        };
        let is_remote = |index| destinations.contains(&index) && index != site.id.index;
        let links = (0..site.roster.nodes.len()).map(|index| is_remote(index).then(|| link(index))).collect();
        Outbox { links, destinations, unfinished: producers.into() }
    }
}

/// Runs the fragment beneath `exchange` on one worker, and sends on its rows.
pub fn produce(
    worker: Worker,
    exchange: &Plan,
    outbox: Arc<Outbox>,
) -> Result<impl Future<Output = Result<()>> + use<>> {
    let (input, Op::Exchange(route)) = (&exchange.inputs[0], &exchange.op) else {
        unreachable!("the caller saw an exchange")
    };
    let (mut batches, kept) = (worker.start(input)?, positions(&exchange.output, &input.output)?);
    let roster = &worker.site.roster;
    let mut hashed = match route {
        Route::Hash { keys, hot } => Some((
            expr::all_positioned(keys, &input.output)?,
            Splitter::among_workers(roster.workers, worker.index, hot.clone()),
        )),
        _ => None,
    };
    let producer = Producer {
        schema: batch::schema(batch::types(&exchange.output)),
        number: exchange.number,
        worker,
        outbox,
    };
    Ok(async move {
        while let Some(batch) = batches.try_next().await? {
            let Some((keys, splitter)) = &mut hashed else {
                for chunk in batch.select(&kept).chunks(usize::MAX, MESSAGE_BYTES) {
                    producer.to_each_node(|_| vec![(0, &chunk)]).await?;
                }
                continue;
            };
            splitter.push(&Keys::compute(keys, &batch, &producer.worker.site.eval)?, batch.select(&kept));
            if splitter.is_full() {
                producer.deal(splitter).await?;
            }
        }
        drop(batches);
        if let Some((_, splitter)) = &mut hashed {
            producer.deal(splitter).await?;
        }
        producer.finish().await
    })
}

struct Producer {
    worker: Worker,
    outbox: Arc<Outbox>,
    number: usize,
    schema: SchemaRef,
}

impl Producer {
    async fn deal(&self, splitter: &mut Splitter) -> Result<()> {
        let (shares, roster) = (splitter.drain()?, &self.worker.site.roster);
        let at_site = |site| {
            let placed = shares.iter().map(|(worker, batch)| (roster.place(*worker), batch));
            placed
                .filter(|((own, _), _)| *own == site)
                .map(|((_, consumer), batch)| (consumer, batch))
                .collect()
        };
        self.to_each_node(at_site).await
    }

    /// Sends to all nodes at once, so that one full stream leaves no other link idle.
    async fn to_each_node<'b>(&self, pieces: impl Fn(usize) -> Vec<(usize, &'b Batch)>) -> Result<()> {
        let sends = self.outbox.destinations.clone().map(|site| self.send(site, pieces(site)));
        try_join_all(sends).await.map(drop)
    }

    async fn send(&self, to: usize, pieces: Vec<(usize, &Batch)>) -> Result<()> {
        let site = &self.worker.site;
        let counters = &site.counters[self.number];
        let (mut message, mut rows, count) = (Vec::new(), 0, pieces.len());
        for ((consumer, batch), sent) in pieces.into_iter().zip(1..) {
            counters.bytes.fetch_add(batch.bytes() as u64, Relaxed);
            let Some(link) = &self.outbox.links[to] else {
                site.inboxes[&self.number].deliver(consumer, Piece::Local(batch.clone())).await;
                continue;
            };
            let plain = codec::encode(batch, &self.schema)?;
            let gauge = link.leaves_machine.then_some(&site.engine.gauge);
            let packed = gauge
                .filter(|gauge| gauge.should_compress(Instant::now()))
                .and_then(|_| compress::compress(&plain));
            let (body, kind) = packed.map_or((plain, Kind::Plain), |packed| (packed, Kind::Compressed));
            frame::append(&mut message, kind, consumer, batch.rows as u64, body);
            rows += batch.rows as u64;
            if message.len() >= MIN_MESSAGE_BYTES || sent == count {
                counters.wire_bytes.fetch_add(message.len() as u64, Relaxed);
                let (stream, carried) = &mut *link.stream.lock().await;
                gauge.inspect(|gauge| gauge.record(message.len(), stream.is_link_bound(), Instant::now()));
                *carried += std::mem::take(&mut rows);
                self.check(to, stream.send(std::mem::take(&mut message).into()).await)?;
            }
        }
        Ok(())
    }

    /// The last producer on the node ends its streams.
    async fn finish(&self) -> Result<()> {
        let end = async |to: usize| {
            let Some(link) = &self.outbox.links[to] else {
                self.worker.site.inboxes[&self.number].end_source().await;
                return Ok(());
            };
            let (stream, rows) = &mut *link.stream.lock().await;
            let mut message = Vec::new();
            frame::append(&mut message, Kind::End, 0, *rows, Vec::new());
            self.check(to, stream.send(message.into()).await)
        };
        if self.outbox.unfinished.fetch_sub(1, AcqRel) == 1 {
            try_join_all(self.outbox.destinations.clone().map(end)).await?;
        }
        Ok(())
    }

    fn check(&self, to: usize, sent: Result<(), NetError>) -> Result<()> {
        sent.map_err(|cause| lost(self.worker.site.roster.nodes[to], cause))
    }
}
