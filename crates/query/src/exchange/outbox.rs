//! The sending side of an exchange.

use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join_all;
use lg_mux::{Lane, Sender};
use lg_types::Result;
use tokio::sync::Mutex;

use super::frame::{self, Kind};
use super::inbox::Piece;
use super::split::Splitter;
use super::symbols::Encoders;
use super::{Channel, codec};
use crate::batch::Batch;
use crate::hash::Keys;
use crate::operator::{Worker, positions};
use crate::plan::{Op, Plan, Route, expr};
use crate::site::{Site, SiteId, lost};

/// Frames for one node share a message of about this size before encoding, since each message wakes the
/// transport's thread at both ends.
const MESSAGE_BYTES: usize = 256 << 10;
/// Learning symbols takes longer than sending this much without them.
const COMPRESS_AFTER_BYTES: u64 = 512 << 10;

/// One exchange's producers on one node.
pub struct Outbox {
    /// By site. It has none for its own.
    links: Vec<Option<Mutex<Link>>>,
    destinations: std::ops::Range<usize>,
    sorter: Option<usize>,
    unfinished: AtomicUsize,
    symbols: OnceLock<Encoders>,
    /// Some producer is learning them. The others do not wait for it.
    is_training: AtomicBool,
}

struct Link {
    stream: Sender,
    rows: u64,
    has_symbols: bool,
}

impl Outbox {
    pub fn open(site: &Site, exchange: &Plan, producers: usize, sorter: Option<usize>) -> Outbox {
        let destinations = if exchange.spread { site.roster.worker_sites() } else { 0..1 };
        let link = |index| {
            let header = Channel { site: SiteId { index, ..site.id }, exchange: exchange.number, sorter };
            let (stream, _) = site.engine.net.open(site.roster.nodes[index], Lane::Exchange, &header);
            Mutex::new(Link { stream, rows: 0, has_symbols: false })
        };
        let is_remote = |index| destinations.contains(&index) && index != site.id.index;
        let links = (0..site.roster.nodes.len()).map(|index| is_remote(index).then(|| link(index))).collect();
        Outbox {
            links,
            destinations,
            sorter,
            unfinished: producers.into(),
            symbols: OnceLock::new(),
            is_training: false.into(),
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
    let (mut batches, kept) = (worker.start(input)?, positions(&exchange.output, &input.output)?);
    let roster = &worker.site.roster;
    let mut hashed = match route {
        Route::Hash { keys, hot } => Some((
            expr::all_positioned(keys, &input.output)?,
            Splitter::among_workers(roster.workers, worker.index, hot.clone()),
        )),
        _ => None,
    };
    let producer = Producer { number: exchange.number, worker, outbox };
    Ok(async move {
        while let Some(batch) = batches.try_next().await? {
            let Some((keys, splitter)) = &mut hashed else {
                for chunk in batch.select(&kept).chunks(usize::MAX, MESSAGE_BYTES) {
                    producer.to_all(&chunk).await?;
                }
                continue;
            };
            splitter.push(&Keys::compute(keys, &batch, &producer.worker.site.eval)?, &batch.select(&kept));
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
}

/// Rows for one node, as they will be sent.
#[derive(Clone)]
struct Message {
    bytes: Bytes,
    rows: u64,
}

impl Producer {
    /// Sends to all nodes at once, so that one full stream leaves no other link idle.
    async fn deal(&self, splitter: &mut Splitter) -> Result<()> {
        let (shares, roster) = (splitter.drain()?, &self.worker.site.roster);
        let symbols = self.count_and_learn(&shares.iter().map(|(_, batch)| batch).collect::<Vec<_>>(), 1);
        let mut by_site = vec![Vec::new(); roster.nodes.len()];
        for (worker, batch) in shares {
            let (site, consumer) = roster.place(worker);
            by_site[site].push((consumer, batch));
        }
        let send = async |(to, pieces): (usize, Vec<(usize, Batch)>)| {
            let Some(link) = &self.outbox.links[to] else { return self.keep(pieces).await };
            let count =
                pieces.iter().map(|(_, batch)| batch.bytes()).sum::<usize>() / (2 * MESSAGE_BYTES) + 1;
            let messages = pieces.chunks(pieces.len().div_ceil(count).max(1));
            let messages: Vec<_> = messages.map(|pieces| encode(pieces, symbols)).collect();
            drop(pieces);
            for message in messages {
                self.send(to, link, message, symbols).await?;
            }
            Ok(())
        };
        try_join_all(by_site.into_iter().enumerate().map(send)).await.map(drop)
    }

    /// Sends the same rows to the one consumer on every destination.
    async fn to_all(&self, batch: &Batch) -> Result<()> {
        let symbols = self.count_and_learn(&[batch], self.outbox.destinations.len());
        let (pieces, message) = ([(self.outbox.sorter.unwrap_or(0), batch.clone())], OnceLock::new());
        let send = async |to: usize| match &self.outbox.links[to] {
            Some(link) => {
                self.send(to, link, message.get_or_init(|| encode(&pieces, symbols)).clone(), symbols).await
            }
            None => self.keep(pieces.to_vec()).await,
        };
        try_join_all(self.outbox.destinations.clone().map(send)).await.map(drop)
    }

    /// Returns the node's symbols for this exchange, once it has sent enough to repay learning them.
    fn count_and_learn(&self, batches: &[&Batch], copies: usize) -> Option<&Encoders> {
        let Outbox { symbols, is_training, links, .. } = &*self.outbox;
        let bytes = (batches.iter().map(|batch| batch.bytes()).sum::<usize>() * copies) as u64;
        let total = self.worker.site.counters[self.number].bytes.fetch_add(bytes, Relaxed) + bytes;
        let is_due = bytes > 0 && total > COMPRESS_AFTER_BYTES && links.iter().any(Option::is_some);
        if is_due && !is_training.swap(true, Relaxed) {
            let _ = symbols.set(Encoders::train(batches));
        }
        symbols.get()
    }

    /// For the consumers on this node.
    async fn keep(&self, pieces: Vec<(usize, Batch)>) -> Result<()> {
        for (consumer, batch) in pieces {
            self.worker.site.inboxes[&self.number].deliver(consumer, Piece::Local(batch)).await;
        }
        Ok(())
    }

    async fn send(
        &self,
        to: usize,
        link: &Mutex<Link>,
        message: Message,
        symbols: Option<&Encoders>,
    ) -> Result<()> {
        let link = &mut *link.lock().await;
        if let Some(symbols) = symbols.filter(|_| !link.has_symbols) {
            let mut tables = Vec::new();
            frame::append(&mut tables, Kind::Symbols, 0, 0, |body| body.extend(&symbols.description));
            self.transmit(to, link, tables.into()).await?;
            link.has_symbols = true;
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
            try_join_all(self.outbox.destinations.clone().map(end)).await?;
        }
        Ok(())
    }

    async fn transmit(&self, to: usize, link: &mut Link, message: Bytes) -> Result<()> {
        let site = &self.worker.site;
        site.counters[self.number].wire_bytes.fetch_add(message.len() as u64, Relaxed);
        link.stream.send(message).await.map_err(|cause| lost(site.roster.nodes[to], cause))
    }
}

fn encode(pieces: &[(usize, Batch)], symbols: Option<&Encoders>) -> Message {
    let mut bytes = Vec::with_capacity(pieces.iter().map(|(_, batch)| batch.bytes() + 64).sum());
    for (consumer, batch) in pieces {
        frame::append(&mut bytes, Kind::Rows, *consumer, batch.rows as u64, |body| {
            codec::encode(batch, symbols, body)
        });
    }
    Message {
        bytes: Bytes::copy_from_slice(&bytes),
        rows: pieces.iter().map(|(_, batch)| batch.rows as u64).sum(),
    }
}
