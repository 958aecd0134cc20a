//! A batch as bytes: an Arrow IPC body, then its metadata, then the metadata's length.
//!
//! The body comes first so that it need not be copied to add the rest, and stays aligned.

use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteOptions};
use arrow::ipc::{CompressionType, MetadataVersion, reader, root_as_message};
use bytes::Bytes;
use lg_types::{Error, Result};

use crate::batch::Batch;

#[derive(Clone, Copy, PartialEq)]
pub enum Packing {
    None,
    Compressed,
}

/// Enough for the widest value, a 128-bit decimal.
const ALIGNMENT: usize = 16;

pub fn encode(batch: &Batch, schema: &SchemaRef, packing: Packing) -> Result<Vec<u8>> {
    let record = batch.to_record(schema)?;
    let encode = || {
        let mut options = IpcWriteOptions::try_new(ALIGNMENT, false, MetadataVersion::V5)?;
        if packing == Packing::Compressed {
            options = options
                .try_with_compression(Some(CompressionType::ZSTD))?
                .try_with_compression_level(Some(1))?;
        }
        CONTEXT.with_borrow_mut(|context| {
            IpcDataGenerator::default().encode(&record, &mut DictionaryTracker::new(false), &options, context)
        })
    };
    let (_, encoded) = encode().map_err(Error::internal)?;
    let mut bytes = encoded.arrow_data;
    bytes.reserve_exact(encoded.ipc_message.len() + 32);
    bytes.extend(&encoded.ipc_message);
    bytes.extend((encoded.ipc_message.len() as u32).to_le_bytes());
    Ok(bytes)
}

thread_local! {
    /// Holds the compressor, which is costly to make.
    static CONTEXT: std::cell::RefCell<arrow::ipc::writer::IpcWriteContext> = Default::default();
}

pub fn decode(bytes: Bytes, schema: &SchemaRef) -> Result<Batch> {
    let damaged = || Error::internal("a batch of query data is damaged");
    let (rest, length) = bytes.split_last_chunk().ok_or_else(damaged)?;
    let body = rest.len().checked_sub(u32::from_le_bytes(*length) as usize).ok_or_else(damaged)?;
    let message = root_as_message(&rest[body..]).map_err(|_| damaged())?;
    let header = message.header_as_record_batch().ok_or_else(damaged)?;
    let body = Buffer::from(bytes.slice(..body));
    let batch = reader::read_record_batch(
        &body,
        header,
        schema.clone(),
        &Default::default(),
        None,
        &message.version(),
    );
    batch.map(Batch::from).map_err(Error::internal)
}
