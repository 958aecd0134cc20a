//! Rows that a statement reads again and again. Those that do not fit in memory wait on disk.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion_execution::memory_pool::MemoryReservation;
use futures::{StreamExt, TryStreamExt, stream};
use lg_types::Result;

use crate::batch::{Batch, Batches};
use crate::exchange::codec;
use crate::spill_disk::{Extent, SpillDisk, Spilled};

pub enum HeldRows {
    Memory(Vec<Batch>),
    Disk(Arc<OnDisk>),
}

pub struct OnDisk {
    /// At the gateway, the disk for which a read waits only so long. A worker's site watches its own.
    watched: Option<Arc<SpillDisk>>,
    file: Spilled,
    schema: SchemaRef,
    batches: Vec<Extent>,
    rows: usize,
}

/// Takes the rows one batch at a time.
pub struct Holder {
    disk: Arc<SpillDisk>,
    schema: SchemaRef,
    in_memory: Vec<Batch>,
    reserved: usize,
    on_disk: Option<OnDisk>,
}

impl Holder {
    pub fn new(schema: SchemaRef, disk: Arc<SpillDisk>) -> Holder {
        Holder { disk, schema, in_memory: Vec::new(), reserved: 0, on_disk: None }
    }

    /// What stays in memory is added to `memory`.
    pub async fn push(&mut self, batch: Batch, memory: &MemoryReservation) -> Result<()> {
        let bytes = batch.bytes();
        self.in_memory.push(batch);
        if self.on_disk.is_none() && memory.try_grow(bytes).is_ok() {
            self.reserved += bytes;
            return Ok(());
        }
        let own = match &mut self.on_disk {
            Some(own) => own,
            none => {
                let (file, schema) = (self.disk.create().await?, self.schema.clone());
                none.insert(OnDisk { watched: None, file, schema, batches: Vec::new(), rows: 0 })
            }
        };
        for batch in self.in_memory.drain(..) {
            own.batches.push(own.file.add(|bytes| codec::encode(&batch, None, bytes)));
            own.file.flush().await?;
            own.rows += batch.rows;
        }
        memory.shrink(std::mem::take(&mut self.reserved));
        Ok(())
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.on_disk.as_ref().map_or(0, |own| own.file.len())
    }

    pub fn finish(self) -> HeldRows {
        self.on_disk.map_or(HeldRows::Memory(self.in_memory), |own| HeldRows::Disk(own.into()))
    }
}

impl HeldRows {
    /// For the gateway. What stays in memory is added to `memory`.
    pub async fn collect(
        mut input: Batches,
        schema: SchemaRef,
        memory: &MemoryReservation,
        disk: &Arc<SpillDisk>,
    ) -> Result<HeldRows> {
        let mut holder = Holder::new(schema, disk.clone());
        while let Some(batch) = input.try_next().await? {
            disk.unless_hung(holder.push(batch, memory)).await?;
        }
        holder.on_disk.iter_mut().for_each(|own| own.watched = Some(disk.clone()));
        Ok(holder.finish())
    }

    pub fn count(&self) -> usize {
        match self {
            HeldRows::Memory(batches) => batches.iter().map(|batch| batch.rows).sum(),
            HeldRows::Disk(own) => own.rows,
        }
    }

    /// The columns at these positions, in the order in which the rows came.
    pub fn read(&self, kept: Vec<usize>) -> Batches {
        let whole = match self {
            HeldRows::Memory(batches) => stream::iter(batches.clone()).map(Ok).boxed(),
            HeldRows::Disk(own) => {
                let own = own.clone();
                stream::iter(own.batches.clone()).then(move |place| own.clone().read(place)).boxed()
            }
        };
        whole.map_ok(move |batch| batch.select(&kept)).boxed()
    }
}

impl OnDisk {
    async fn read(self: Arc<Self>, place: Extent) -> Result<Batch> {
        let bytes = match &self.watched {
            Some(disk) => disk.unless_hung(self.file.read(place)).await?,
            None => self.file.read(place).await?,
        };
        codec::decode(&bytes, &self.schema, &Default::default())
    }
}

impl fmt::Debug for HeldRows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows", self.count())
    }
}
