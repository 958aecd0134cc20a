//! The bytes of a segment, free of I/O.
//!
//! The data files are Parquet, but only a small part of it, written and read here: a general reader
//! spends more time setting up than a lookup may take in all. Rows are cut into small *blocks*, and each
//! block has one page in every column, so a lookup decodes one block and a scan decodes whole columns.

mod band;
mod builder;
mod codebook;
mod delta;
mod filter;
mod footer;
mod index;
mod label;
mod lookup;
mod page;
mod point;
mod prefix;
#[cfg(test)]
mod tests;
mod thrift;

pub use builder::{Builder, Encoded};
pub use codebook::Codebooks;
pub use filter::Filter;
pub use index::ColumnBounds;
pub(crate) use index::{Bounds, Index, Pages};
pub(crate) use label::Label;
pub(crate) use lookup::Search;
pub use lookup::{Found, Limit};
pub(crate) use point::Block;

use lg_types::release::formats;
use lg_types::{Result, error};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A file's columns are the key, the deletion flag, and then the table's.
pub(crate) const KEY: usize = 0;
pub(crate) const DELETED: usize = 1;
pub(crate) const FIRST_VALUE: usize = 2;

/// This much may be read from the page cache and decoded on the core thread: a block of ordinary rows.
pub(crate) const QUICK_BYTES: usize = 24 << 10;

const VERSION: u8 = formats::SEGMENT_SECTION.fixed();

/// Encodes a part of a file that is ours, not Parquet's.
pub(crate) fn to_section(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![VERSION]).expect("a vector takes any section")
}

pub(crate) fn from_section<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match bytes {
        [VERSION, rest @ ..] => decode_section(rest),
        [version, ..] => Err(error!(DATA_CORRUPTED, "segment format version {version} is unknown")),
        [] => Err(error!(DATA_CORRUPTED, "a segment has an empty section")),
    }
}

fn decode_section<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|cause| error!(DATA_CORRUPTED, "a segment cannot be decoded: {cause}"))
}
