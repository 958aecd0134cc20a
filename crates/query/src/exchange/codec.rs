//! A batch as bytes: an Arrow IPC body, then its metadata, then the metadata's length.
//!
//! The body comes first so that it need not be copied to add the rest, and stays aligned.

use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteOptions};
use arrow::ipc::{MetadataVersion, reader, root_as_message};
use bytes::Bytes;
use lg_types::{Error, Result};

use crate::batch::Batch;

/// Enough for the widest value, a 128-bit decimal.
const ALIGNMENT: usize = 16;
/// For the metadata's length, and for what the exchange appends.
const TRAILER_BYTES: usize = 32;

pub fn encode(batch: &Batch, schema: &SchemaRef) -> Result<Vec<u8>> {
    let options = IpcWriteOptions::try_new(ALIGNMENT, false, MetadataVersion::V5).map_err(Error::internal)?;
    let (dictionaries, context) = (&mut DictionaryTracker::new(false), &mut Default::default());
    let encoded =
        IpcDataGenerator::default().encode(&batch.to_record(schema)?, dictionaries, &options, context);
    let (_, encoded) = encoded.map_err(Error::internal)?;
    let mut bytes = encoded.arrow_data;
    bytes.reserve_exact(encoded.ipc_message.len() + TRAILER_BYTES);
    bytes.extend(&encoded.ipc_message);
    bytes.extend((encoded.ipc_message.len() as u32).to_le_bytes());
    Ok(bytes)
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
