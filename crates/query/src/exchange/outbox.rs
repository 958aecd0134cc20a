//! The sending side of an exchange.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use lg_mux::{Lane, Sender};
use lg_types::Result;
use tokio::sync::{Mutex, SetOnce};

use super::frame::{self, Kind};
use super::inbox::Piece;
use super::split::Splitter;
use super::symbols::{Coders, Remembered, Tables};
use super::{Channel, codec};
use crate::batch::Batch;
use crate::hash::Keys;
use crate::operator::{Worker, positions};
use crate::plan::{Op, Plan, Route, expr};
use crate::site::{Site, SiteId, lost};

/// Frames for one node share a message, since each message wakes the transport's thread at both ends. A producer
/// divides this much among the nodes, within the bounds below.
const OPEN_BYTES: usize = 7 << 19;
const MESSAGE_BYTES: [usize; 2] = [128 << 10, 384 << 10];
/// Rows for the gateway, or for all nodes, leave in pieces of this size before encoding.
const PIECE_BYTES: usize = 256 << 10;
/// A node sends this much of a join's probing side before it has sent the side that is built. A small query
/// then waits for nothing, and a large one keeps its consumers' room for the time in which they build.
const HEAD_START_BYTES: u64 = 2 << 20;

/// One exchange's producers on one node.
pub struct Outbox {
    /// By site. It has none for its own.
    links: Vec<Option<Mutex<Link>>>,
    destinations: Vec<usize>,
    sorter: Option<usize>,
    unfinished: AtomicUsize,
    finished: SetOnce<()>,
    /// The exchange that its consumers read first.
    earlier: Option<Arc<Outbox>>,
    coders: Coders,
}

struct Link {
    stream: Sender,
    rows: u64,
    /// Those that the receiver will decode the next rows by.
    tables: Tables,
    remembered: Remembered,
}

impl Outbox {
    pub fn open(
        site: &Arc<Site>,
        exchange: &Plan,
        producers: usize,
        sorter: Option<usize>,
        earlier: Option<Arc<Outbox>>,
    ) -> Outbox {
        let destinations =
            Vec::from_iter((0..site.roster.nodes.len()).filter(|&to| site.roster.receives(to, exchange)));
        let link = |index| {
            let header = Channel { site: SiteId { index, ..site.id }, exchange: exchange.number, sorter };
            let to = site.roster.nodes[index];
            let (stream, mut receipt) = site.engine.net.open(to, Lane::Exchange, &header);
            // A few rows are sent without waiting, and a node that never hears of the stream cannot miss them.
            site.spawn(async move { receipt.recv().await.map(drop).map_err(|cause| lost(to, cause)) });
            Mutex::new(Link { stream, rows: 0, tables: Tables::new(), remembered: Remembered::default() })
        };
        let is_remote = |index| site.roster.receives(index, exchange) && index != site.id.index;
        let links = (0..site.roster.nodes.len()).map(|index| is_remote(index).then(|| link(index))).collect();
        Outbox {
            links,
            destinations,
            sorter,
            unfinished: producers.into(),
            finished: SetOnce::new(),
            earlier,
            coders: Coders::new(
                exchange.output.len(),
                exchange.rows as usize / site.roster.worker_sites().len().max(1),
            ),
        }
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
    let (mut batches, kept) = (worker.start_coded(input)?, positions(&exchange.output, &input.output)?);
    let roster = &worker.site.roster;
    let mut hashed = match route {
        Route::Hash { keys, steering, grain } => Some((
            expr::all_positioned(keys, &input.output)?,
            Splitter::among_workers(roster.workers, worker.index % roster.workers, steering.clone(), *grain),
        )),
        _ => None,
    };
    let mut loads = vec![Load::default(); roster.nodes.len()];
    let producer = Producer { number: exchange.number, worker, outbox };
    Ok(async move {
        while let Some(batch) = batches.try_next().await? {
            let Some((keys, splitter)) = &mut hashed else {
                for chunk in batch.select(&kept).chunks(usize::MAX, PIECE_BYTES) {
                    producer.to_all(&chunk).await?;
                }
                continue;
            };
            let keys = Keys::compute(keys, &batch, &producer.worker.site.eval)?;
            let mut shares = splitter.push(&keys, &batch.select(&kept));
            drop((keys, batch));
            if splitter.is_full() {
                shares.extend(splitter.drain()?);
            }
            producer.load(shares, &mut loads).await?;
            producer.deal(&mut loads, false).await?;
            producer.give_way().await;
        }
        drop(batches);
        if let Some((_, splitter)) = &mut hashed {
            producer.load(splitter.drain()?, &mut loads).await?;
            producer.deal(&mut loads, true).await?;
        }
        let (site, number) = (producer.worker.site.clone(), producer.number);
        producer.finish().await.inspect(|()| site.probe(format_args!("sent_{number}")))
    })
}

struct Producer {
    worker: Worker,
    outbox: Arc<Outbox>,
    number: usize,
}

/// Rows for one node, as they will be sent.
#[derive(Clone, Default)]
struct Message<B = Bytes> {
    bytes: B,
    rows: u64,
    tables: Tables,
}

impl Message<Vec<u8>> {
    fn add(&mut self, consumer: usize, batch: &Batch, coders: &Coders) {
        self.rows += batch.rows as u64;
        frame::append(&mut self.bytes, Kind::Rows, consumer, batch.rows as u64, |body| {
            codec::encode(batch, Some((coders, &mut self.tables)), body)
        });
    }

    fn take(&mut self) -> Message {
        let Message { bytes, rows, tables } = std::mem::take(self);
        Message { bytes: bytes.into(), rows, tables }
    }
}

/// What one producer has yet to hand to one site.
#[derive(Clone, Default)]
struct Load {
    open: Message<Vec<u8>>,
    full: Vec<Message>,
    /// For its own site.
    plain: Vec<(usize, Batch)>,
}

impl Producer {
    /// Encodes each worker's rows at once, while they are in the processor's cache.
    async fn load(&self, shares: Vec<(usize, Batch)>, loads: &mut [Load]) -> Result<()> {
        self.count_and_learn(&shares.iter().map(|(_, batch)| batch).collect::<Vec<_>>(), 1).await;
        let message_bytes =
            (OPEN_BYTES / (self.outbox.destinations.len() + 1)).clamp(MESSAGE_BYTES[0], MESSAGE_BYTES[1]);
        for (worker, batch) in shares {
            let (site, consumer) = self.worker.site.roster.place(worker);
            let Load { open, full, plain } = &mut loads[site];
            if self.outbox.links[site].is_none() {
                plain.push((consumer, batch.compacted()?));
                continue;
            }
            if open.rows == 0 {
                // Growing would copy it. A small query takes little room all the same.
                open.bytes.reserve(batch.bytes() / 2 + message_bytes.min(8 * batch.bytes()));
            }
            open.add(consumer, &batch, &self.outbox.coders);
            if open.bytes.len() >= message_bytes {
                full.push(open.take());
            }
        }
        Ok(())
    }

    /// Sends to all nodes at once, so that one full stream leaves no other link idle.
    async fn deal(&self, loads: &mut [Load], is_last: bool) -> Result<()> {
        let send = async |(to, Load { open, full, plain }): (usize, &mut Load)| {
            let Some(link) = &self.outbox.links[to] else { return self.keep(std::mem::take(plain)).await };
            full.extend((is_last && open.rows > 0).then(|| open.take()));
            for message in std::mem::take(full) {
                self.send(to, link, message).await?;
            }
            Ok(())
        };
        let is_due =
            |(_, load): &(usize, &mut Load)| is_last || !load.full.is_empty() || !load.plain.is_empty();
        let sends: Vec<_> = loads.iter_mut().enumerate().filter(is_due).map(send).collect();
        try_join_all(sends).await.map(drop)
    }

    async fn give_way(&self) {
        let is_ahead = self.worker.site.counters[self.number].bytes.load(Relaxed) > HEAD_START_BYTES;
        if let Some(earlier) = self.outbox.earlier.as_ref().filter(|_| is_ahead) {
            earlier.finished.wait().await;
        }
    }

    /// Sends the same rows to the one consumer on every destination.
    async fn to_all(&self, batch: &Batch) -> Result<()> {
        self.count_and_learn(&[batch], self.outbox.destinations.len()).await;
        let (consumer, message) = (self.outbox.sorter.unwrap_or(0), OnceLock::new());
        let encode = || {
            let mut message = Message::<Vec<u8>>::default();
            message.add(consumer, batch, &self.outbox.coders);
            message.take()
        };
        let send = async |to: usize| match &self.outbox.links[to] {
            Some(link) => self.send(to, link, message.get_or_init(encode).clone()).await,
            None => self.keep(vec![(consumer, batch.clone())]).await,
        };
        try_join_all(self.outbox.destinations.iter().copied().map(send)).await.map(drop)
    }

    async fn count_and_learn(&self, batches: &[&Batch], copies: usize) {
        let bytes = batches.iter().map(|batch| batch.bytes()).sum::<usize>() * copies;
        self.worker.site.counters[self.number].bytes.fetch_add(bytes as u64, Relaxed);
        if self.outbox.links.iter().any(Option::is_some) {
            self.outbox.coders.learn(batches).await;
        }
    }

    /// For the consumers on this node.
    async fn keep(&self, pieces: Vec<(usize, Batch)>) -> Result<()> {
        for (consumer, batch) in pieces {
            self.worker.site.inboxes[&self.number].deliver(consumer, Piece::Local(batch)).await;
        }
        Ok(())
    }

    async fn send(&self, to: usize, link: &Mutex<Link>, message: Message) -> Result<()> {
        let link = &mut *link.lock().await;
        if !link.tables.starts_with(&message.tables) {
            let mut tables = Vec::new();
            frame::append(&mut tables, Kind::Symbols, 0, 0, |body| {
                link.remembered.describe(&message.tables, body)
            });
            self.transmit(to, link, tables.into()).await?;
            link.tables = message.tables;
        }
        link.rows += message.rows;
        self.transmit(to, link, message.bytes).await
    }

    /// The last producer on the node ends its streams.
    async fn finish(&self) -> Result<()> {
        let end = async |to: usize| {
            let Some(link) = &self.outbox.links[to] else {
                self.worker.site.inboxes[&self.number].end_source(None).await;
                return Ok(());
            };
            let (link, mut message) = (&mut *link.lock().await, Vec::new());
            frame::append(&mut message, Kind::End, 0, link.rows, |_| ());
            self.transmit(to, link, message.into()).await
        };
        if self.outbox.unfinished.fetch_sub(1, AcqRel) == 1 {
            let _ = self.outbox.finished.set(());
            try_join_all(self.outbox.destinations.iter().copied().map(end)).await?;
        }
        Ok(())
    }

    async fn transmit(&self, to: usize, link: &mut Link, message: Bytes) -> Result<()> {
        let site = &self.worker.site;
        site.counters[self.number].wire_bytes.fetch_add(message.len() as u64, Relaxed);
        link.stream.send(message).await.map_err(|cause| lost(site.roster.nodes[to], cause))
    }
}
