//! Notices a journal that was put in place by copying its files, and so may be older than what its node once saved.
//!
//! A copy's directory has another time of birth. A snapshot of a whole device cannot be told from the original.

use std::time::SystemTime;

use lg_types::BootId;
use lg_types::release::formats;
use serde::{Deserialize, Serialize};

use crate::Disk;
use crate::disk::Chronicle;
use crate::ring::DIR;

/// Described in `docs/formats/journal.md`.
const FILE: Chronicle = Chronicle::new("copies/origin", formats::JOURNAL_ORIGIN.fixed() as u32);

#[derive(Serialize, Deserialize)]
struct Origin {
    birth: SystemTime,
    copied: Vec<BootId>,
}

/// Those of the journal's `earlier` runs that wrote to another directory than this one.
pub(crate) async fn copied_runs(disk: &dyn Disk, earlier: Vec<BootId>) -> Vec<BootId> {
    let Some(birth) = disk.birth(DIR).await else { return Vec::new() };
    let frames = FILE.read(disk).await.unwrap_or_default();
    let copied = match frames.first().and_then(|frame| postcard::from_bytes::<Origin>(frame).ok()) {
        Some(known) if known.birth == birth => return known.copied,
        Some(_) => earlier,
        None => Vec::new(),
    };
    if !copied.is_empty() {
        tracing::warn!(
            "this directory is a copy, so logs may wait for stores that are away, in case it is old"
        );
    }
    let (origin, mut file) = (Origin { birth, copied }, FILE);
    // A disk that is full or has failed is reported by the journal.
    let _ = file.replace(disk, &postcard::to_stdvec(&origin).unwrap_or_default()).await;
    origin.copied
}
