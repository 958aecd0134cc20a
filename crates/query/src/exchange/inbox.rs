//! The receiving side of an exchange.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_stream::try_stream;
use bytes::Bytes;
use lg_mux::Receiver;
use lg_types::{Error, NodeId, Result};
use tokio::sync::mpsc;

use super::codec;
use super::frame::{self, Frame, Kind};
use super::symbols::Decoders;
use crate::batch::{Batch, Batches};
use crate::plan::{Op, Plan, Route};
use crate::site::{Roster, lost};

/// Enough that a burst for one worker seldom holds up the others on its node.
const QUEUED_FRAMES: usize = 16;

pub(super) enum Piece {
    Local(Batch),
    /// Its consumer decodes it, and so finds the rows in its own cache.
    Encoded(Bytes, Arc<Decoders>),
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
        let nodes = if exchange.inputs[0].spread { roster.worker_sites().len() } else { 1 };
        let (consumers, queued, sources) = match exchange.op {
            Op::Exchange(Route::Hash { .. }) => (roster.workers_at(site).count(), QUEUED_FRAMES, nodes),
            Op::Exchange(Route::Sorted) => (roster.workers, 1, 1),
            _ => (1, QUEUED_FRAMES, nodes),
        };
        let channels = (0..consumers).map(|_| mpsc::channel(queued));
        let (queues, receivers): (_, Vec<_>) =
            channels.map(|(queue, receiver)| (queue, Some(receiver))).unzip();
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
                    Piece::Encoded(bytes, symbols) => yield codec::decode(&bytes, &schema, &symbols)?,
                    Piece::End => sources -= 1,
                }
            }
        }))
    }

    /// A consumer that has stopped reading wants no more rows.
    pub(super) async fn deliver(&self, consumer: usize, piece: Piece) {
        let _ = self.queues[consumer].send(piece).await;
    }

    pub(super) async fn end_source(&self, sorter: Option<usize>) {
        for consumer in sorter.map_or(0..self.queues.len(), |own| own..own + 1) {
            self.deliver(consumer, Piece::End).await;
        }
    }

    /// Passes one node's stream on to the consumers.
    pub async fn fill(&self, from: NodeId, sorter: Option<usize>, mut stream: Receiver) -> Result<()> {
        let (mut received, broken) = (0, || lost(from, "its rows do not match their end frame"));
        let mut symbols = Arc::default();
        loop {
            let message = stream.recv().await.map_err(|cause| lost(from, cause))?;
            for Frame { kind, consumer, rows, body } in message.and_then(frame::split).ok_or_else(broken)? {
                match kind {
                    Kind::Rows if consumer < self.queues.len() => {
                        received += rows;
                        self.deliver(consumer, Piece::Encoded(body, Arc::clone(&symbols))).await;
                    }
                    Kind::Symbols => symbols = Arc::new(Decoders::parse(&body).ok_or_else(broken)?),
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
