//! Rows that are read by their number, in any order. Those that do not fit in memory wait on disk.
//!
//! A read never waits. It fails if its page is on disk, and its caller then [fetches](Pages::fetch_missing) that page
//! and tries again. So a caller must keep the progress that it has made.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::SchemaRef;
use datafusion_execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use lg_types::{Error, Result};
use lg_value::{Type, Value};

use super::frame::Rows;
use crate::batch::{self, Batch};
use crate::exchange::codec;
use crate::spill_disk::{Extent, SpillDisk, Spilled};

const NONE: usize = usize::MAX;

pub struct Pages {
    /// Of the columns that are read as values, which come first.
    types: Vec<Type>,
    schema: SchemaRef,
    pages: VecDeque<Page>,
    /// The first rows of the pages that are in memory.
    resident: Vec<usize>,
    /// So many stay in memory, whatever the pool says.
    least_resident: usize,
    pool: Arc<dyn MemoryPool>,
    disk: Arc<SpillDisk>,
    file: Option<Spilled>,
    end: usize,
    /// Counts the pages that have come into memory.
    clock: usize,
    /// The row whose read failed last.
    missing: AtomicUsize,
}

struct Page {
    first: usize,
    loaded: Option<Loaded>,
    stored: Option<Extent>,
}

struct Loaded {
    batch: Batch,
    /// Row after row.
    values: OnceLock<Result<Vec<Value>>>,
    last_read: AtomicUsize,
    _memory: MemoryReservation,
}

impl Pages {
    /// The first `read` of `types` are read as values. A try that makes no progress reads under `least_resident` pages.
    pub fn new(
        types: &[Type],
        read: usize,
        least_resident: usize,
        pool: Arc<dyn MemoryPool>,
        disk: Arc<SpillDisk>,
    ) -> Pages {
        Pages {
            types: types[..read].into(),
            schema: batch::schema(types),
            pages: VecDeque::new(),
            resident: Vec::new(),
            least_resident,
            pool,
            disk,
            file: None,
            end: 0,
            clock: 0,
            missing: NONE.into(),
        }
    }

    pub fn end(&self) -> usize {
        self.end
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.file.as_ref().map_or(0, Spilled::len)
    }

    pub async fn push(&mut self, batch: Batch) -> Result<()> {
        self.pages.push_back(Page { first: self.end, loaded: None, stored: None });
        self.end += batch.rows;
        self.load(self.pages.len() - 1, batch).await
    }

    /// Drops the pages that end at or before `row`.
    pub fn forget_before(&mut self, row: usize) {
        self.pages.drain(..self.place(row));
        let first = self.pages[0].first;
        self.resident.retain(|&own| own >= first);
    }

    /// The row after the last of `row`'s page.
    pub fn page_end(&self, row: usize) -> usize {
        self.pages.get(self.place(row) + 1).map_or(self.end, |next| next.first)
    }

    /// The columns that are not read as values, for some rows of one page.
    pub async fn others(&mut self, rows: Range<usize>) -> Result<Batch> {
        let place = self.place(rows.start);
        self.fetch(place).await?;
        let Page { first, loaded, .. } = &self.pages[place];
        let mut batch = loaded.as_ref().expect("it was fetched").batch.slice(rows.start - first, rows.len());
        batch.columns.drain(..self.types.len());
        Ok(batch)
    }

    /// Returns `error`, unless it came of a page that was on disk.
    pub async fn fetch_missing(&mut self, error: Error) -> Result<()> {
        match self.missing.swap(NONE, Relaxed) {
            NONE => Err(error),
            row => self.fetch(self.place(row)).await,
        }
    }

    fn place(&self, row: usize) -> usize {
        self.pages.partition_point(|page| page.first <= row) - 1
    }

    async fn fetch(&mut self, place: usize) -> Result<()> {
        let (Page { loaded: None, stored: Some(extent), .. }, Some(file)) = (&self.pages[place], &self.file)
        else {
            return Ok(());
        };
        let bytes = file.read(*extent).await?;
        self.load(place, codec::decode(&bytes, &self.schema, &Default::default())?).await
    }

    async fn load(&mut self, place: usize, batch: Batch) -> Result<()> {
        let bytes = 2 * batch.bytes() + batch.rows * self.types.len() * size_of::<Value>();
        let memory = MemoryConsumer::new("window").register(&self.pool);
        while memory.try_grow(bytes).is_err() {
            if self.resident.len() < self.least_resident {
                memory.grow(bytes);
                break;
            }
            self.evict().await?;
        }
        self.clock += 1;
        self.resident.push(self.pages[place].first);
        self.pages[place].loaded =
            Some(Loaded { batch, values: OnceLock::new(), last_read: self.clock.into(), _memory: memory });
        Ok(())
    }

    /// Frees the page that was read longest ago.
    async fn evict(&mut self) -> Result<()> {
        let last_read = |&nth: &usize| {
            self.pages[self.place(self.resident[nth])].loaded.as_ref().map(|own| own.last_read.load(Relaxed))
        };
        let oldest = (0..self.resident.len()).min_by_key(last_read).expect("some are resident");
        let first = self.resident.swap_remove(oldest);
        let place = self.place(first);
        let page = &mut self.pages[place];
        if let (Some(Loaded { batch, .. }), None) = (page.loaded.take(), page.stored) {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(self.disk.create().await?),
            };
            page.stored = Some(file.add(|bytes| codec::encode(&batch, None, bytes)));
            file.flush().await?;
        }
        Ok(())
    }
}

impl Rows for Pages {
    fn row(&self, row: usize) -> Result<&[Value]> {
        let page = &self.pages[self.place(row)];
        let Some(Loaded { batch, values, last_read, .. }) = &page.loaded else {
            self.missing.store(row, Relaxed);
            return Err(Error::internal("a row is on disk"));
        };
        last_read.store(self.clock, Relaxed);
        let values = values.get_or_init(|| batch.to_values(&self.types)).as_ref().map_err(Error::clone)?;
        Ok(&values[(row - page.first) * self.types.len()..][..self.types.len()])
    }
}
