//! Holds an operator's input: in memory if it fits, and otherwise on disk, split into shares by key.

mod held;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::SchemaRef;
use async_stream::try_stream;
use datafusion_execution::memory_pool::MemoryReservation;
use futures::{StreamExt, TryStreamExt, stream};
use lg_types::Result;
use lg_value::{Expr, Type};

use self::held::Held;
use super::Turn;
use crate::batch::{self, BATCH_BYTES, BATCH_ROWS, Batch, Batches};
use crate::eval::Evaluator;
use crate::exchange::codec;
use crate::exchange::split::Splitter;
use crate::hash::Keys;
use crate::memory;
use crate::site::Site;
use crate::spill_disk::{Extent, Spilled};

pub const SHARES: usize = 32;
/// A share that is still too large after this many splits is made of one key.
pub const MAX_ROUNDS: u64 = 4;
/// So little is never worth a split, whatever the query's other workers hold.
pub const ALWAYS_FITS: usize = 2 << 20;
/// Arrow counts a text column's bytes in 31 bits, and a table numbers its rows in 32.
const MAX_IN_MEMORY: usize = 3 << 30;

/// The columns of some rows, and the keys that they are split by.
#[derive(Clone)]
pub struct Shape {
    pub schema: SchemaRef,
    pub keys: Vec<Expr>,
    /// As in a join, and unlike in a group, NULL equals nothing.
    pub nulls_differ: bool,
}

impl Shape {
    pub fn new(types: Vec<Type>, keys: Vec<Expr>) -> Shape {
        Shape { schema: batch::schema(&types), keys, nulls_differ: false }
    }

    pub fn keys_of(&self, batch: &Batch, eval: &Evaluator) -> Result<Keys> {
        Keys::compute(&self.keys, batch, eval)
    }
}

pub enum Gathered {
    Memory(Vec<Batch>, MemoryReservation),
    Disk(Arc<Spill>),
}

/// `cost` is the memory that the operator will need for a batch. `round` counts splits, from 1.
/// An operator that will join up the batches gives its `expected_rows`, and any other zero.
pub async fn gather(
    site: &Site,
    mut input: Batches,
    shape: &Shape,
    round: u64,
    expected_rows: usize,
    cost: impl Fn(&Batch) -> usize,
) -> Result<Gathered> {
    let (mut held, memory, mut turn) =
        (Held::new(shape.schema.clone(), expected_rows), site.budget.reservation(), Turn::new());
    while let Some(batch) = input.try_next().await? {
        let (bytes, total) = (cost(&batch), memory.size() + cost(&batch));
        held.push(batch)?;
        if total <= ALWAYS_FITS {
            memory.grow(bytes);
        } else if total > MAX_IN_MEMORY || memory.try_grow(bytes).is_err() {
            if round > MAX_ROUNDS || shape.keys.is_empty() {
                return Err(memory::exhausted("the set of rows that share one join or group key"));
            }
            let batches = held.finish()?.into_iter().flat_map(|batch| batch.chunks(BATCH_ROWS, BATCH_BYTES));
            let held = stream::iter(batches).map(move |batch| {
                let _until_all_are_written = &memory;
                Ok(batch)
            });
            return Spill::write(site, held.chain(input).boxed(), shape, round).await.map(Gathered::Disk);
        }
        turn.share().await;
    }
    Ok(Gathered::Memory(held.finish()?, memory))
}

pub struct Spill {
    file: Spilled,
    schema: SchemaRef,
    /// Where each share's batches are.
    shares: Vec<Vec<Extent>>,
}

impl Spill {
    pub async fn write(site: &Site, mut input: Batches, shape: &Shape, round: u64) -> Result<Arc<Spill>> {
        let file = site.engine.spill_disk.create().await?;
        let mut spill = Spill { file, schema: shape.schema.clone(), shares: vec![Vec::new(); SHARES] };
        let (mut splitter, mut turn) = (Splitter::new(SHARES, round), Turn::new());
        splitter.scatters_nulls = shape.nulls_differ;
        while let Some(batch) = input.try_next().await? {
            splitter.push(&shape.keys_of(&batch, &site.eval)?, &batch);
            if splitter.is_full() {
                spill.append(&mut splitter).await?;
                turn.share().await;
            }
        }
        spill.append(&mut splitter).await?;
        site.spilled.fetch_add(spill.file.len(), Relaxed);
        Ok(Arc::new(spill))
    }

    async fn append(&mut self, splitter: &mut Splitter) -> Result<()> {
        for (share, batch) in splitter.drain()? {
            self.shares[share].push(self.file.add(|bytes| codec::encode(&batch, None, bytes)));
        }
        self.file.flush().await
    }

    pub fn read(self: &Arc<Self>, share: usize) -> Batches {
        let spill = self.clone();
        Box::pin(try_stream! {
            for extent in spill.shares[share].clone() {
                let bytes = spill.file.read(extent).await?;
                yield codec::decode(&bytes, &spill.schema, &Default::default())?;
            }
        })
    }
}
