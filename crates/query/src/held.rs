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
    disk: Arc<SpillDisk>,
    file: Spilled,
    schema: SchemaRef,
    batches: Vec<Extent>,
    rows: usize,
}

impl HeldRows {
    /// What stays in memory is added to `memory`.
    pub async fn collect(
        mut input: Batches,
        schema: SchemaRef,
        memory: &MemoryReservation,
        disk: &Arc<SpillDisk>,
    ) -> Result<HeldRows> {
        let (mut batches, mut reserved) = (Vec::new(), 0);
        while let Some(batch) = input.try_next().await? {
            let bytes = batch.bytes();
            batches.push(batch);
            if memory.try_grow(bytes).is_err() {
                memory.shrink(reserved);
                let all = stream::iter(batches).map(Ok).chain(input).boxed();
                return disk.unless_hung(OnDisk::write(all, schema, disk)).await.map(HeldRows::Disk);
            }
            reserved += bytes;
        }
        Ok(HeldRows::Memory(batches))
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
    async fn write(mut input: Batches, schema: SchemaRef, disk: &Arc<SpillDisk>) -> Result<Arc<OnDisk>> {
        let (mut file, mut batches, mut rows) = (disk.create().await?, Vec::new(), 0);
        while let Some(batch) = input.try_next().await? {
            batches.push(file.add(|bytes| codec::encode(&batch, None, bytes)));
            file.flush().await?;
            rows += batch.rows;
        }
        Ok(Arc::new(OnDisk { disk: disk.clone(), file, schema, batches, rows }))
    }

    async fn read(self: Arc<Self>, place: Extent) -> Result<Batch> {
        let bytes = self.disk.unless_hung(self.file.read(place)).await?;
        codec::decode(&bytes, &self.schema, &Default::default())
    }
}

impl fmt::Debug for HeldRows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} rows", self.count())
    }
}
