//! Has DataFusion's sort keep its runs on the [`SpillDisk`].

use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use datafusion_common::{DataFusionError, Result, internal_datafusion_err};
use datafusion_execution::spill_file::{AsyncSpillWriter, SpillFile, SpillWriter, TempFileFactory};
use futures::stream::{self, BoxStream, StreamExt};

use super::{Extent, SpillDisk, Spilled};

/// Each read or write is a hand-off between threads, and a merge holds one read of every run.
const CHUNK_BYTES: usize = 128 << 10;

pub struct Runs(pub Arc<SpillDisk>);

#[derive(Clone)]
struct Run {
    disk: Arc<SpillDisk>,
    finished: Arc<OnceLock<(Spilled, Vec<Extent>)>>,
}

struct Writer {
    run: Run,
    file: Spilled,
    chunks: Vec<Extent>,
    unwritten: Vec<u8>,
}

fn external(error: lg_types::Error) -> DataFusionError {
    DataFusionError::External(error.into())
}

impl TempFileFactory for Runs {
    fn create_temp_file(&self, _: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(Run { disk: self.0.clone(), finished: Arc::default() }))
    }
}

#[async_trait]
impl SpillFile for Run {
    fn size(&self) -> Option<u64> {
        self.finished.get().map(|(file, _)| file.len())
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let (file, chunks) =
            self.finished.get().cloned().ok_or_else(|| internal_datafusion_err!("the run is unfinished"))?;
        let chunks = stream::iter(chunks).then(move |chunk| file.read(chunk));
        Ok(chunks.map(|chunk| chunk.map(Bytes::from).map_err(external)).boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Err(internal_datafusion_err!("a query's thread may not wait for the disk"))
    }

    async fn open_async_writer(&self) -> Result<Box<dyn AsyncSpillWriter>> {
        let file = self.disk.create().await.map_err(external)?;
        Ok(Box::new(Writer { run: self.clone(), file, chunks: Vec::new(), unwritten: Vec::new() }))
    }
}

#[async_trait]
impl AsyncSpillWriter for Writer {
    async fn write_all(&mut self, data: Bytes) -> Result<()> {
        for chunk in data.chunks(CHUNK_BYTES) {
            self.unwritten.extend_from_slice(chunk);
            if self.unwritten.len() >= CHUNK_BYTES {
                self.flush().await?;
            }
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        self.chunks.push(self.file.add(|bytes| bytes.append(&mut self.unwritten)));
        self.file.flush().await.map_err(external)
    }

    async fn finish(&mut self) -> Result<()> {
        self.flush().await?;
        self.run.finished.get_or_init(|| (self.file.clone(), self.chunks.clone()));
        Ok(())
    }
}
