//! An owner's cache of blocks, as they are stored.
//!
//! A block holds dozens of rows in a third of the memory that they take decoded, so this cache both warms
//! up and reaches much further than the one of rows. But fetching a block moves far more bytes than a
//! lookup does. So files are *mirrored* only while there is room for the whole of them, and after that only
//! rarely, enough for the cache to follow a change in the load.

use std::sync::{Arc, OnceLock};

use lg_mux::Lane;
use lg_types::{Error, Key, Result};
use lg_value::Row;

use crate::format::{Index, QUICK_BYTES, from_section};
use crate::{Segment, Segments, Weighed};

/// When the cache is full, a file enters it once for this many of its bytes' worth of lookups, so filling it
/// adds about this much to each.
const BYTES_PER_LOOKUP: u64 = 1000;

pub(crate) struct Mirror {
    index: Index,
    blocks: Box<[OnceLock<Box<[u8]>>]>,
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

    /// Brings the block of `key` into memory if its file is mirrored, and otherwise may start on that.
    pub(crate) async fn mirror(
        self: &Arc<Self>,
        segment: &Arc<Segment>,
        file: usize,
        key: &Key,
    ) -> Result<()> {
        let Some(mirror) = self.mirrors.get(&segment.shard(file)) else {
            if self.admits(segment.bodies[file].len.into()) {
                tokio::spawn(self.clone().start_mirror(segment.clone(), file));
            }
            return Ok(());
        };
        let (index, block) = (&mirror.index, mirror.index.block_of(key));
        if mirror.blocks[block].get().is_none() && index.block_bytes(block) <= QUICK_BYTES {
            let extents = index.extents(&[block], &Vec::from_iter(0..index.columns()));
            let pages = Box::pin(self.read(segment, file, &extents, Lane::Commit)).await?;
            mirror.blocks[block].get_or_init(|| pages[..].into());
        }
        Ok(())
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
