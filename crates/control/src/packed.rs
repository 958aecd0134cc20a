//! Compresses large changes of the map, so that they can travel on the lease lane (journal/a-lost-zone.md).
//!
//! Takeovers wait for the map. On the commit lane a large message is bulk, and the leader's copies for all nodes
//! share one budget with its next Raft entry. Tablets' entries mostly repeat the same few groups, and so shrink well.

use std::marker::PhantomData;

use bytes::Bytes;
use lg_mux::Lane;
use lg_types::release::Version;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::delta::encode;

/// Enough for the tablets that move in one commit.
const SMALL_BYTES: usize = 8 << 10;
/// Packed, this holds the takeovers of a few thousand tablets.
const URGENT_BYTES: usize = 128 << 10;
/// No LZ4 block grows by more.
const MOST_GROWTH: usize = 255;

pub const SINCE: Version = 7;

#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Packed<T> {
    len: usize,
    block: Bytes,
    of: PhantomData<fn() -> T>,
}

impl<T> Clone for Packed<T> {
    fn clone(&self) -> Packed<T> {
        Packed { block: self.block.clone(), ..*self }
    }
}

pub fn is_small(value: &impl Serialize) -> bool {
    postcard::experimental::serialized_size(value).is_ok_and(|bytes| bytes <= SMALL_BYTES)
}

impl<T: Serialize + DeserializeOwned> Packed<T> {
    pub fn new(value: &T) -> Packed<T> {
        let plain = encode(value);
        Packed { len: plain.len(), block: lz4_flex::block::compress(&plain).into(), of: PhantomData }
    }

    pub fn unpack(&self) -> Option<T> {
        let len = Some(self.len).filter(|&len| len <= MOST_GROWTH * self.block.len())?;
        postcard::from_bytes(&lz4_flex::block::decompress(&self.block, len).ok()?).ok()
    }

    pub fn lane(&self) -> Lane {
        if self.block.len() <= URGENT_BYTES { Lane::Lease } else { Lane::Commit }
    }
}
