//! The files that no other file vouches for. They are JSON, with the format's version and a checksum.

use bytes::Bytes;
use lg_types::release::{NEWEST, Version, formats};
use lg_types::{Error, Result, error};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::archive::damaged;

const FORMAT: Version = formats::ARCHIVE.fixed();
const NEWEST_FORMAT: Version = formats::ARCHIVE_ROUND.at(NEWEST);

fn checksum(mut value: Value) -> u32 {
    value.sort_all_objects();
    crc32fast::hash(value.to_string().as_bytes())
}

pub fn seal(value: &impl Serialize) -> Result<Bytes> {
    seal_as(FORMAT, value)
}

/// For a round, a fold or a backup of that `version`. A release that cannot find the rounds after a backup must refuse
/// the backup too, or it would take the archive for shorter once the first rounds are pruned.
pub fn seal_at(version: Version, value: &impl Serialize) -> Result<Bytes> {
    seal_as(formats::ARCHIVE_ROUND.at(version), value)
}

fn seal_as(format: Version, value: &impl Serialize) -> Result<Bytes> {
    let value = serde_json::to_value(value).map_err(Error::internal)?;
    Ok(format!("{}\n", json!({ "format": format, "crc": checksum(value.clone()), "value": value })).into())
}

pub fn unseal<T: DeserializeOwned>(path: &str, bytes: &[u8]) -> Result<T> {
    let file: Value = serde_json::from_slice(bytes).map_err(|_| damaged(path))?;
    let format = file["format"].as_u64().ok_or_else(|| damaged(path))?;
    if ![FORMAT, NEWEST_FORMAT].map(u64::from).contains(&format) {
        return Err(error!(
            FEATURE_NOT_SUPPORTED,
            "the archive's file {path} has format {format}, and this program reads {FORMAT} and {NEWEST_FORMAT}"
        ));
    }
    let value = T::deserialize(&file["value"]).ok();
    value.filter(|_| file["crc"] == checksum(file["value"].clone())).ok_or_else(|| damaged(path))
}
