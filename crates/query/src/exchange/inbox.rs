//! The receiving side of an exchange.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_stream::try_stream;
use bytes::Bytes;
use lg_memory::Charged;
use lg_mux::Receiver;
use lg_types::{Error, NodeId, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::frame::{self, Frame, Kind};
use super::symbols::{Remembered, Tables};
use super::{codec, room_for};
use crate::batch::{Batch, Batches};
use crate::plan::{Op, Plan, Route};
use crate::site::{Roster, lost};

/// What each consumer adds to the room that they share. Eight of them can all stop for 200 ms, to build their
/// tables or to wait for cores, before 1 Gbit/s has to.
const ROOM_BYTES: usize = 3 << 20;
/// Counted for each piece besides its rows.
const PIECE_BYTES: usize = 1 << 10;

pub(super) enum Piece {
    Local(Batch),
    /// Its consumer decodes it, and so finds the rows in its own cache.
    Encoded(Bytes, Arc<Tables>),
    /// One source has sent all its rows.
    End,
}

impl Piece {
    fn bytes(&self) -> usize {
        match self {
            Piece::Local(batch) => batch.bytes(),
            Piece::Encoded(bytes, _) => bytes.len(),
            Piece::End => 0,
        }
    }
}

type Queued = (Piece, OwnedSemaphorePermit);

struct Queue {
    pieces: mpsc::UnboundedSender<Queued>,
    /// A permit for each byte that may still be queued.
    room: Arc<Semaphore>,
}

/// One exchange's consumers on one node.
pub struct Inbox {
    queues: Vec<Queue>,
    room_bytes: usize,
    unclaimed: parking_lot::Mutex<Vec<Option<mpsc::UnboundedReceiver<Queued>>>>,
    sources: usize,
}

impl Inbox {
    pub fn new(exchange: &Plan, roster: &Roster, site: usize) -> Inbox {
        let producers = roster.runners(&exchange.inputs[0]);
        let nodes = if roster.receives(site, exchange) { roster.sites_of(producers) } else { 0 };
        let is_sorted = matches!(exchange.op, Op::Exchange(Route::Sorted));
        let (consumers, sources) = match exchange.op {
            Op::Exchange(Route::Hash { .. }) => (roster.workers_at(site).count(), nodes),
            _ if is_sorted => (producers, 1),
            _ => (1, nodes),
        };
        // A merge chooses whose rows it takes next, so the others' must not fill that one's room.
        let room_bytes = match exchange.op {
            _ if is_sorted => 1,
            Op::Exchange(Route::Hash { .. }) => {
                (consumers * ROOM_BYTES).max(room_for(sources)).min(u32::MAX as usize)
            }
            _ => ROOM_BYTES,
        };
        let (shared, room) = (Arc::new(Semaphore::new(room_bytes)), || Arc::new(Semaphore::new(room_bytes)));
        let queue = |_| {
            let (pieces, receiver) = mpsc::unbounded_channel();
            (Queue { pieces, room: if is_sorted { room() } else { shared.clone() } }, Some(receiver))
        };
        let (queues, receivers): (_, Vec<_>) = (0..consumers).map(queue).unzip();
        Inbox { queues, room_bytes, unclaimed: receivers.into(), sources }
    }

    pub fn claim(&self, consumer: usize, schema: SchemaRef) -> Result<Batches> {
        let queue = self.unclaimed.lock().get_mut(consumer).and_then(Option::take);
        let (mut queue, mut sources) =
            (queue.ok_or_else(|| Error::internal("an exchange was read twice"))?, self.sources);
        Ok(Box::pin(try_stream! {
            while sources > 0 {
                let (piece, _) = queue.recv().await.ok_or_else(|| Error::internal("an exchange was closed early"))?;
                match piece {
                    Piece::Local(batch) => yield batch.plain()?,
                    Piece::Encoded(bytes, symbols) => yield codec::decode(&bytes, &schema, &symbols)?,
                    Piece::End => sources -= 1,
                }
            }
        }))
    }

    /// A consumer that has stopped reading wants no more rows.
    pub(super) async fn deliver(&self, consumer: usize, piece: Piece) {
        let Queue { pieces, room } = &self.queues[consumer];
        // However large a piece is, it fits an empty room.
        let bytes = (PIECE_BYTES + piece.bytes()).min(self.room_bytes) as u32;
        tokio::select! { biased;
            () = pieces.closed() => {}
            Ok(taken) = room.clone().acquire_many_owned(bytes) => drop(pieces.send((piece, taken))),
        }
    }

    pub(super) async fn end_source(&self, sorter: Option<usize>) {
        for consumer in sorter.map_or(0..self.queues.len(), |own| own..own + 1) {
            self.deliver(consumer, Piece::End).await;
        }
    }

    /// Passes one node's stream on to the consumers.
    pub async fn fill(&self, from: NodeId, sorter: Option<usize>, mut stream: Receiver) -> Result<()> {
        let (mut received, broken) = (0, || lost(from, "its rows do not match their end frame"));
        let (mut symbols, mut remembered) = (Arc::default(), Remembered::default());
        loop {
            let message = stream.recv().await.map_err(|cause| lost(from, cause))?;
            let message = message.map(|bytes| Bytes::from_owner(Charged::new(bytes)));
            for Frame { kind, consumer, rows, body } in message.and_then(frame::split).ok_or_else(broken)? {
                match kind {
                    Kind::Rows if consumer < self.queues.len() => {
                        received += rows;
                        self.deliver(consumer, Piece::Encoded(body, Arc::clone(&symbols))).await;
                    }
                    Kind::Symbols => symbols = Arc::new(remembered.parse(&body).ok_or_else(broken)?),
                    Kind::End if rows == received => {
                        self.end_source(sorter).await;
                        return Ok(());
                    }
                    _ => return Err(broken()),
                }
            }
        }
    }
}
