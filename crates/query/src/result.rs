//! Hands a query's rows to its session.
//!
//! The session's pace usually sets the query's. But once other queries wait for what this one holds, rows that the
//! client is slow to take go to disk, so that the query can end (journal/fair-shares.md).

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lg_types::{Error, Result};
use lg_value::Value;
use tokio::sync::{SemaphorePermit, mpsc};
use tokio::time::{Instant, sleep_until};

use crate::batch::{self, Batch, Batches};
use crate::exchange::codec;
use crate::spill_disk::{Extent, Spilled};
use crate::statement::Statement;

/// The session's thread encodes each chunk of a result without a break, so chunks are small.
const CHUNK_ROWS: usize = 256;
const CHUNK_BYTES: usize = 64 << 10;
/// Enough for the next chunk to be ready when the session wants it.
pub const QUEUED_CHUNKS: usize = 4;

/// For how long, in all, a client may keep its query waiting before that runs ahead.
const PATIENCE: Duration = Duration::from_secs(1);
/// The unit of the node's room for unread rows.
pub const SPOOL_UNIT: usize = 1 << 10;

/// `None` follows the last rows.
pub type Chunk = Result<Option<Vec<Vec<Value>>>>;

pub async fn send(statement: &Statement, rest: Batches, chunks: &mpsc::Sender<Chunk>) -> Result<()> {
    let (mut source, mut patience) = (Source { statement, spool: None, last: None, rest }, PATIENCE);
    while let Some(batch) = source.next().await? {
        for chunk in batch.chunks(CHUNK_ROWS, CHUNK_BYTES) {
            let rows = chunk.to_rows(batch::types(&statement.part.root.columns))?;
            statement.progress.rows_sent.fetch_add(rows.len() as u64, Relaxed);
            let (mut room, began) = (pin!(chunks.reserve()), Instant::now());
            let room = loop {
                tokio::select! {
                    biased;
                    room = &mut room => break room.map_err(Error::internal)?,
                    Some(ahead) = source.run_ahead(began + patience) => source.keep(ahead).await,
                }
            };
            patience = patience.saturating_sub(began.elapsed());
            room.send(Ok(Some(rows)));
        }
    }
    Ok(())
}

/// The rows that are yet to be sent: those of the `spool`, the `last`, and then the `rest`.
struct Source<'a> {
    statement: &'a Statement,
    spool: Option<Spool<'a>>,
    /// What the spool could not take, or how the query ended.
    last: Option<Result<Option<Batch>>>,
    rest: Batches,
}

struct Spool<'a> {
    file: Spilled,
    unread: VecDeque<Extent>,
    room: SemaphorePermit<'a>,
}

impl<'a> Source<'a> {
    async fn next(&mut self) -> Result<Option<Batch>> {
        if let Some(spool) = &mut self.spool
            && let Some(extent) = spool.unread.pop_front()
        {
            let bytes = self.statement.engine.spill_disk.unless_hung(spool.file.read(extent)).await?;
            let schema = batch::schema(batch::types(&self.statement.part.root.columns));
            return codec::decode(&bytes, &schema, &Default::default()).map(Some);
        }
        self.spool = None;
        match self.last.take() {
            Some(last) => last,
            None => self.rest.try_next().await,
        }
    }

    /// What the query gives next, once it is `due` and others wait. Safe to cancel.
    async fn run_ahead(&mut self, due: Instant) -> Option<Result<Option<Batch>>> {
        if self.last.is_some() {
            return None;
        }
        self.statement.is_wanted.wait().await;
        if due > Instant::now() {
            sleep_until(due).await;
        }
        Some(self.rest.try_next().await)
    }

    async fn keep(&mut self, ahead: Result<Option<Batch>>) {
        match &ahead {
            Ok(Some(batch)) if self.write(batch).await.is_some() => return,
            // The query waits for its client after all.
            Ok(Some(_)) => {}
            _ => self.rest = stream::empty().boxed(),
        }
        self.last = Some(ahead);
    }

    async fn write(&mut self, batch: &Batch) -> Option<()> {
        let (engine, mut bytes) = (&self.statement.engine, Vec::new());
        codec::encode(batch, None, &mut bytes);
        let room =
            engine.spool_room.try_acquire_many(bytes.len().div_ceil(SPOOL_UNIT).try_into().ok()?).ok()?;
        let spool = match &mut self.spool {
            Some(spool) => {
                spool.room.merge(room);
                spool
            }
            None => {
                let file = engine.spill_disk.unless_hung(engine.spill_disk.create()).await.ok()?;
                self.spool.insert(Spool { file, unread: VecDeque::new(), room })
            }
        };
        let extent = spool.file.add(|unwritten| *unwritten = bytes);
        engine.spill_disk.unless_hung(spool.file.flush()).await.ok()?;
        spool.unread.push_back(extent);
        Some(())
    }
}
