//! The sending side of an exchange.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::{Arc, OnceLock};

use futures::TryStreamExt;
use lg_types::Result;
use tokio::sync::SetOnce;

use super::frame::{self, Kind};
use super::inbox::Piece;
use super::link::{Link, Message};
use super::room::Room;
use super::split::Splitter;
use super::symbols::Coders;
use super::{Channel, codec};
use crate::batch::Batch;
use crate::hash::Keys;
use crate::operator::{Worker, positions};
use crate::plan::{Op, Plan, Route, expr};
use crate::site::{Site, SiteId};

/// Frames for one node share a message, since each message wakes the transport's thread at both ends. A producer
/// divides this much among the nodes, within the bounds below.
const OPEN_BYTES: usize = 7 << 19;
const MESSAGE_BYTES: [usize; 2] = [128 << 10, 384 << 10];
/// Rows for the gateway, or for all nodes, leave in pieces of this size before encoding.
const PIECE_BYTES: usize = 256 << 10;
/// A node sends this much of a join's probing side before it has sent the side that is built. A small query
/// then waits for nothing, and a large one keeps its consumers' room for the time in which they build.
const HEAD_START_BYTES: u64 = 2 << 20;
/// What each producer of a shuffle adds to the room before the streams, and the most in all. One node can then be too
/// busy for its share for a second or two, while the others go on at 1 Gbit/s.
const ROOM_BYTES: [usize; 2] = [2 << 20, 16 << 20];

/// One exchange's producers on one node.
pub struct Outbox {
    /// By site. It has none for its own.
    links: Vec<Option<Link>>,
    room: Room,
    destinations: std::ops::Range<usize>,
    sorter: Option<usize>,
    unfinished: AtomicUsize,
    finished: SetOnce<()>,
    /// The exchange that its consumers read first.
    earlier: Option<Arc<Outbox>>,
    coders: Coders,
}

impl Outbox {
    pub fn open(
        site: &Arc<Site>,
        exchange: &Plan,
        producers: usize,
        sorter: Option<usize>,
        earlier: Option<Arc<Outbox>>,
    ) -> Outbox {
        let destinations = if exchange.spread { site.roster.worker_sites() } else { 0..1 };
        let link = |index| {
            Link::open(site, Channel { site: SiteId { index, ..site.id }, exchange: exchange.number, sorter })
        };
        let is_remote = |index| destinations.contains(&index) && index != site.id.index;
        let links = (0..site.roster.nodes.len()).map(|index| is_remote(index).then(|| link(index))).collect();
        let room = match exchange.op {
            Op::Exchange(Route::Hash { .. }) => lg_threads::knobs::knob(
                lg_threads::knobs::Knob::B,
                (producers * ROOM_BYTES[0]).min(ROOM_BYTES[1]) as u64,
            ) as usize,
            // Enough for a piece to leave for all nodes at once.
            _ => destinations.len().saturating_sub(1) * PIECE_BYTES,
        };
        Outbox {
            links,
            room: Room::new(room),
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
        Route::Hash { keys, hot, grain } => Some((
            expr::all_positioned(keys, &input.output)?,
            Splitter::among_workers(roster.workers, worker.index, hot.clone(), *grain),
        )),
        _ => None,
    };
    let mut loads = vec![Load::default(); roster.nodes.len()];
    let producer = Producer { number: exchange.number, worker, outbox };
    Ok(async move {
        while let Some(batch) = batches.try_next().await? {
            let Some((keys, splitter)) = &mut hashed else {
                for chunk in batch.select(&kept).chunks(usize::MAX, PIECE_BYTES) {
                    producer.to_all(&chunk).await;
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
            producer.deal(&mut loads, false).await;
            producer.give_way().await;
        }
        drop(batches);
        if let Some((_, splitter)) = &mut hashed {
            producer.load(splitter.drain()?, &mut loads).await?;
            producer.deal(&mut loads, true).await;
        }
        producer.finish().await;
        Ok(())
    })
}

struct Producer {
    worker: Worker,
    outbox: Arc<Outbox>,
    number: usize,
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
        let message_bytes = (OPEN_BYTES / loads.len()).clamp(MESSAGE_BYTES[0], MESSAGE_BYTES[1]);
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

    async fn deal(&self, loads: &mut [Load], is_last: bool) {
        let mut own = Vec::new();
        for (link, Load { open, full, plain }) in self.outbox.links.iter().zip(loads) {
            own.append(plain);
            let Some(link) = link else { continue };
            full.extend((is_last && open.rows > 0).then(|| open.take()));
            for message in full.drain(..) {
                self.send(link, message).await;
            }
        }
        self.keep(own).await
    }

    async fn give_way(&self) {
        let is_ahead = self.worker.site.counters[self.number].bytes.load(Relaxed)
            > lg_threads::knobs::knob(lg_threads::knobs::Knob::Head, HEAD_START_BYTES);
        if let Some(earlier) = self.outbox.earlier.as_ref().filter(|_| is_ahead) {
            earlier.finished.wait().await;
        }
    }

    /// Sends the same rows to the one consumer on every destination.
    async fn to_all(&self, batch: &Batch) {
        self.count_and_learn(&[batch], self.outbox.destinations.len()).await;
        let (consumer, message) = (self.outbox.sorter.unwrap_or(0), OnceLock::new());
        let encode = || {
            let mut message = Message::<Vec<u8>>::default();
            message.add(consumer, batch, &self.outbox.coders);
            message.take()
        };
        for link in &self.outbox.links[self.outbox.destinations.clone()] {
            match link {
                Some(link) => self.send(link, message.get_or_init(encode).clone()).await,
                None => self.keep(vec![(consumer, batch.clone())]).await,
            }
        }
    }

    async fn count_and_learn(&self, batches: &[&Batch], copies: usize) {
        let bytes = batches.iter().map(|batch| batch.bytes()).sum::<usize>() * copies;
        self.worker.site.counters[self.number].bytes.fetch_add(bytes as u64, Relaxed);
        if self.outbox.links.iter().any(Option::is_some) {
            self.outbox.coders.learn(batches).await;
        }
    }

    /// For the consumers on this node.
    async fn keep(&self, pieces: Vec<(usize, Batch)>) {
        for (consumer, batch) in pieces {
            self.worker.site.inboxes[&self.number].deliver(consumer, Piece::Local(batch)).await;
        }
    }

    async fn send(&self, link: &Link, message: Message) {
        let room = self.outbox.room.take(message.bytes.len()).await;
        link.send(message, room);
    }

    /// The last producer on the node ends its streams.
    async fn finish(&self) {
        let Outbox { links, room, destinations, unfinished, finished, .. } = &*self.outbox;
        if unfinished.fetch_sub(1, AcqRel) == 1 {
            links.iter().flatten().for_each(Link::end);
            if destinations.contains(&self.worker.site.id.index) {
                self.worker.site.inboxes[&self.number].end_source(None).await;
            }
            room.until_mostly_free().await;
            lg_threads::knobs::mark(lg_threads::knobs::Mark::Sent, 1);
            let _ = finished.set(());
        }
    }
}
