//! An owner's cache of blocks, as they are stored.
//!
//! A block holds dozens of rows in a third of the memory that they take decoded, so this cache both warms
//! up and reaches much further than the one of rows. But fetching a block moves far more bytes than a
//! lookup does. So files are *mirrored* only while there is room for the whole of them, and after that only
//! rarely, enough for the cache to follow a change in the load.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lg_mux::Lane;
use lg_types::{Error, Key, Result, Span};
use lg_value::Row;

use crate::format::{Index, Search, from_section};
use crate::{Found, Limit, Segment, Segments, Weighed};

/// When the cache is full, a file enters it once for this many of its bytes' worth of lookups, so filling it
/// adds about this much to each.
const BYTES_PER_LOOKUP: u64 = 1000;

pub(crate) struct Mirror {
    index: Index,
    blocks: Box<[OnceLock<Bytes>]>,
    /// Once it has every block.
    bytes: usize,
}

impl Weighed for Arc<Mirror> {
    fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Segments {
    /// What a file has for `key`, if that block is in memory. `Some(None)` inside is a deletion.
    pub fn cached(&self, segment: &Segment, file: usize, key: &Key) -> Option<Option<Option<Row>>> {
        let mirror = self.mirrors.get(&segment.shard(file))?;
        let block = mirror.index.block_of(key);
        mirror.index.find(block, mirror.blocks[block].get()?, key).ok()
    }

    /// Answers a lookup that needs one block of a mirrored file, and keeps that block. It may also start a
    /// mirror, for later lookups.
    pub(crate) async fn look_up_in_mirror(
        self: &Arc<Self>,
        segment: &Arc<Segment>,
        file: usize,
        spans: &[Span],
        limit: Limit,
    ) -> Result<Option<Found>> {
        let Some(mirror) = self.mirrors.get(&segment.shard(file)) else {
            if spans.len() == 1 && self.admits(segment.bodies[file].len.into()) {
                tokio::spawn(self.clone().start_mirror(segment.clone(), file));
            }
            return Ok(None);
        };
        let (index, search) = (&mirror.index, Search::new(&mirror.index, spans, limit));
        let Some(block) = search.first_block().filter(|_| search.is_quick(index)) else { return Ok(None) };
        let pages = match mirror.blocks[block].get() {
            Some(pages) => pages,
            None => {
                let pages = Box::pin(self.read(segment, file, &search.extents(index), Lane::Commit)).await?;
                // Copied, since they may be part of a larger buffer.
                mirror.blocks[block].get_or_init(|| Bytes::copy_from_slice(&pages))
            }
        };
        search.finish(index, pages).map(Some)
    }

    /// Makes room for other files' blocks.
    pub fn forget(&self, segment: &Segment) {
        (0..segment.files.len()).for_each(|file| drop(self.mirrors.remove(&segment.shard(file))));
    }

    /// Should this fail, a later lookup tries again.
    async fn start_mirror(self: Arc<Self>, segment: Arc<Segment>, file: usize) {
        let load = async {
            let section = self.read(&segment, file, &[segment.files[file].index], Lane::Commit).await?;
            let index: Index = self.host.blocking(move || from_section(&section)).await?;
            let blocks = (0..index.blocks()).map(|_| OnceLock::new()).collect();
            Ok::<_, Error>(Arc::new(Mirror { index, blocks, bytes: segment.bodies[file].len as usize }))
        };
        let _ = self.mirrors.get_or_insert_async(&segment.shard(file), load).await;
    }

    fn admits(&self, bytes: u64) -> bool {
        let (used, capacity) = (self.mirrors.weight(), self.mirrors.capacity());
        bytes <= capacity / 2 && (used + bytes <= capacity || self.host.random() % bytes < BYTES_PER_LOOKUP)
    }
}
