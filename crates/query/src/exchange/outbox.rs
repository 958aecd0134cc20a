//! The sending side of an exchange.

use std::future::{pending, poll_fn};
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use lg_mux::{Lane, Sender};
use lg_types::Result;
use tokio::sync::{Mutex, MutexGuard, OwnedSemaphorePermit, RwLock, Semaphore, SetOnce};

use super::frame::{self, Kind};
use super::inbox::Piece;
use super::split::Splitter;
use super::symbols::{Coders, Remembered, Tables};
use super::{Channel, codec, room_for};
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
    links: Vec<Option<Link>>,
    /// A permit for each byte that may still wait for a full stream, while its producer goes on.
    backlog: Arc<Semaphore>,
    backlog_bytes: usize,
    destinations: Vec<usize>,
    sorter: Option<usize>,
    unfinished: AtomicUsize,
    finished: SetOnce<()>,
    /// The exchange that its consumers read first.
    earlier: Option<Arc<Outbox>>,
    coders: Coders,
}

struct Link {
    stream: Mutex<Stream>,
    /// Counted before they wait in the backlog, so that the receiver would miss any that never left it.
    rows: AtomicU64,
    /// Each message in the backlog holds it, and so keeps the end frame back.
    open: Arc<RwLock<()>>,
    ended: SetOnce<()>,
}

struct Stream {
    sender: Sender,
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
            let (sender, mut receipt) = site.engine.net.open(to, Lane::Exchange, &header);
            // A few rows are sent without waiting, and a node that never hears of the stream cannot miss them.
            site.spawn(async move { receipt.recv().await.map(drop).map_err(|cause| lost(to, cause)) });
            let stream = Stream { sender, tables: Tables::new(), remembered: Remembered::default() }.into();
            Link { stream, rows: 0.into(), open: Arc::default(), ended: SetOnce::new() }
        };
        let is_remote = |index| site.roster.receives(index, exchange) && index != site.id.index;
        let links = (0..site.roster.nodes.len()).map(|index| is_remote(index).then(|| link(index))).collect();
        // Other rows keep their order. And the more producers there are, the more streams they keep busy anyway.
        let is_shuffle = matches!(exchange.op, Op::Exchange(Route::Hash { .. }));
        let backlog_bytes = if is_shuffle { room_for(destinations.len()) / producers } else { 0 };
        Outbox {
            links,
            backlog: Arc::new(Semaphore::new(backlog_bytes)),
            backlog_bytes,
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
        Route::Hash { keys, steering, grain } => {
            let mut splitter = Splitter::among_workers(
                roster.workers,
                worker.index % roster.workers,
                steering.clone(),
                *grain,
            );
            if worker.site.shares_evenly.load(Relaxed) {
                splitter = splitter.with_slots(roster.even_slots());
            }
            Some((expr::all_positioned(keys, &input.output)?, splitter))
        }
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

#[derive(Clone)]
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
            if self.outbox.links[to].is_none() {
                return self.keep(std::mem::take(plain)).await;
            }
            full.extend((is_last && open.rows > 0).then(|| open.take()));
            for message in std::mem::take(full) {
                self.send(to, message).await?;
            }
            Ok(())
        };
        let is_due =
            |(_, load): &(usize, &mut Load)| is_last || !load.full.is_empty() || !load.plain.is_empty();
        let sends: Vec<_> = loads.iter_mut().enumerate().filter(is_due).map(send).collect();
        try_join_all(sends).await.map(drop)
    }

    /// The exchange that it must let go first by now.
    fn earlier(&self) -> Option<&Outbox> {
        let is_ahead = self.worker.site.counters[self.number].bytes.load(Relaxed) > HEAD_START_BYTES;
        self.outbox.earlier.as_deref().filter(|_| is_ahead)
    }

    async fn give_way(&self) {
        if let Some(earlier) = self.earlier() {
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
            Some(_) => self.send(to, message.get_or_init(encode).clone()).await,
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

    /// Leaves `message` to a task of its own if its stream is full, and the backlog is not.
    async fn send(&self, to: usize, message: Message) -> Result<()> {
        let link = self.link(to);
        link.rows.fetch_add(message.rows, Relaxed);
        let bytes = u32::try_from(message.bytes.len()).unwrap_or(u32::MAX);
        let room = tokio::select! { biased;
            mut stream = self.until_ready(to) => return self.write(to, &mut stream, message).await,
            room = self.take_room(bytes) => room,
        };
        let (producer, held) = (self.clone(), (room, link.open.clone().read_owned().await));
        self.worker.site.spawn(async move {
            let _held = held;
            producer.write(to, &mut *producer.until_ready(to).await, message).await
        });
        Ok(())
    }

    async fn take_room(&self, bytes: u32) -> OwnedSemaphorePermit {
        // A message that could never fit would stand in the way of the others.
        if bytes as usize > self.outbox.backlog_bytes {
            return pending().await;
        }
        self.outbox.backlog.clone().acquire_many_owned(bytes).await.expect("it is never closed")
    }

    fn link(&self, to: usize) -> &Link {
        self.outbox.links[to].as_ref().expect("the caller saw a link")
    }

    /// Waits until that stream takes a message, or has failed.
    async fn until_ready(&self, to: usize) -> MutexGuard<'_, Stream> {
        if let Some(Some(earlier)) = self.earlier().map(|earlier| &earlier.links[to]) {
            earlier.ended.wait().await;
        }
        let mut stream = self.link(to).stream.lock().await;
        let _ = poll_fn(|cx| stream.sender.poll_ready(cx)).await;
        stream
    }

    async fn write(&self, to: usize, stream: &mut Stream, message: Message) -> Result<()> {
        if !stream.tables.starts_with(&message.tables) {
            let mut tables = Vec::new();
            frame::append(&mut tables, Kind::Symbols, 0, 0, |body| {
                stream.remembered.describe(&message.tables, body)
            });
            self.transmit(to, stream, tables.into()).await?;
            stream.tables = message.tables;
        }
        self.transmit(to, stream, message.bytes).await
    }

    /// The last producer on the node ends its streams.
    async fn finish(&self) -> Result<()> {
        let end = async |to: usize| {
            let Some(link) = &self.outbox.links[to] else {
                self.worker.site.inboxes[&self.number].end_source(None).await;
                return Ok(());
            };
            let (_closed, mut message) = (link.open.write().await, Vec::new());
            frame::append(&mut message, Kind::End, 0, link.rows.load(Relaxed), |_| ());
            let _ = link.ended.set(());
            self.transmit(to, &mut *link.stream.lock().await, message.into()).await
        };
        if self.outbox.unfinished.fetch_sub(1, AcqRel) == 1 {
            let _ = self.outbox.finished.set(());
            try_join_all(self.outbox.destinations.iter().copied().map(end)).await?;
        }
        Ok(())
    }

    async fn transmit(&self, to: usize, stream: &mut Stream, message: Bytes) -> Result<()> {
        let site = &self.worker.site;
        site.counters[self.number].wire_bytes.fetch_add(message.len() as u64, Relaxed);
        stream.sender.send(message).await.map_err(|cause| lost(site.roster.nodes[to], cause))
    }
}
