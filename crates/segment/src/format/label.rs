//! The first bytes of every shard, from which a store can check it and tell whom to ask about it.
//!
//! The label lies outside the coded part. In a data file it sits after Parquet's magic number, where
//! nothing in the footer points.

use lg_types::{Key, KeyRange, Result, error};
use serde::{Deserialize, Serialize};

use super::{footer, from_section, to_section};
use crate::descriptor::Extent;
use crate::{Segment, ShardRef};

/// Longer keys are cut, which only widens the range.
const KEY_BYTES: usize = 96;

#[derive(Serialize, Deserialize)]
pub struct Label {
    pub shard: ShardRef,
    /// Holds every key of the whole segment.
    pub range: KeyRange,
    pub body: Extent,
}

impl Label {
    pub const BYTES: usize = 256;

    pub fn encode(segment: &Segment, position: usize) -> Vec<u8> {
        let cut = |key: &Key| Key::from(&key[..key.len().min(KEY_BYTES)]);
        let end = KeyRange::with_prefix(cut(segment.last())).end;
        let range = KeyRange { start: cut(segment.first()), end };
        let label = Label { shard: segment.shard(position), range, body: segment.bodies[position] };
        let mut bytes = [&footer::MAGIC[..], &to_section(&label)].concat();
        assert!(bytes.len() <= Label::BYTES - 4);
        bytes.resize(Label::BYTES - 4, 0);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Label> {
        match bytes.split_last_chunk() {
            Some((label, crc))
                if bytes.len() == Label::BYTES && crc32fast::hash(label).to_le_bytes() == *crc =>
            {
                from_section(&label[footer::MAGIC.len()..])
            }
            _ => Err(error!(DATA_CORRUPTED, "its label fails its checksum")),
        }
    }
}
