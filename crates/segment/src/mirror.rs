//! An owner's cache of whole files, as they are stored.
//!
//! A file holds its rows in a third of the memory that they take decoded, so this cache both warms up and
//! reaches much further than the one of rows. Files are *mirrored* in the background, and no lookup waits for
//! that: at 25 times a row's bytes, blocks fetched on demand would fill the link that grants travel on.

use std::sync::Arc;

use bytes::Bytes;
use lg_mux::Lane;
use lg_types::cluster::NodeState;
use lg_types::{Error, Key, KeyRange, Result, Span};
use lg_value::Row;

use crate::descriptor::Extent;
use crate::format::{Block, Index, Search};
use crate::{Entry, Found, Limit, Segment, Segments, Weighed};

/// A file enters the cache once for this many of its bytes' worth of lookups. While there is room, that is well before
/// the lookups have cost as much as the copy will, since the room bounds what can be wasted. After that, it only
/// follows a change in the load.
const BYTES_PER_LOOKUP: u64 = 64_000;
const BYTES_PER_LOOKUP_WHEN_FULL: u64 = 1000;
const MAX_COPIES: usize = 4;
const CACHE_LINE: usize = 64;

pub(crate) struct Mirror {
    index: Arc<Index>,
    /// Each block's pieces lie together here, where the file has them band by band.
    pieces: Bytes,
    /// Where each block starts, and where the last one ends.
    starts: Vec<u32>,
}

impl Weighed for Arc<Mirror> {
    fn bytes(&self) -> usize {
        self.pieces.len() + size_of_val(&self.starts[..])
    }
}

impl Mirror {
    /// `body` is the bytes at `place` in the file.
    fn new(body: &[u8], place: Extent, index: Extent) -> Result<Mirror> {
        let part = |extent: Extent| {
            let start = extent.offset.checked_sub(place.offset).map(|start| start as usize);
            let bytes = start.and_then(|start| body.get(start..start + extent.len as usize));
            bytes.ok_or_else(|| Error::internal("a page lies outside its file"))
        };
        let index = Index::decode(part(index)?)?;
        let columns: Vec<usize> = (0..index.columns()).collect();
        let (mut pieces, mut starts) = (Vec::with_capacity(body.len()), vec![0]);
        for block in 0..index.blocks() {
            for extent in index.extents(&[block], &columns) {
                pieces.extend_from_slice(part(extent)?);
            }
            starts.push(pieces.len() as u32);
        }
        Ok(Mirror { index, pieces: pieces.into(), starts })
    }

    fn bytes_of(&self, block: usize) -> &[u8] {
        &self.pieces[self.starts[block] as usize..self.starts[block + 1] as usize]
    }

    fn block(&self, block: usize) -> impl Block<'_> {
        // Touching it all now overlaps the waits for memory, which the decoder would meet one by one.
        std::hint::black_box(self.bytes_of(block).iter().step_by(CACHE_LINE).fold(0, |all, byte| all | byte));
        self.index.pages(block, self.bytes_of(block))
    }
}

impl Segments {
    /// What a file has for `key`, if it is in memory. `Some(None)` inside is a deletion.
    pub fn cached(&self, segment: &Segment, file: usize, key: &Key) -> Option<Option<Option<Row>>> {
        let mirror = self.mirrors.get(&segment.fingerprint(file))?;
        let block = mirror.index.block_of(key);
        mirror.index.find(mirror.block(block), key).ok()
    }

    /// The same for a range that holds only a few entries, as the equal values of an index do.
    pub fn cached_few(&self, segment: &Segment, file: usize, range: &KeyRange) -> Option<Vec<Entry>> {
        let mirror = self.mirrors.get(&segment.fingerprint(file))?;
        let block = Some(mirror.index.blocks_in(range)).filter(|blocks| blocks.len() == 1)?.start;
        mirror.index.find_few(mirror.block(block), range).ok()?
    }

    /// Answers a lookup that needs one block of a mirrored file. It may start a mirror, for later lookups.
    pub(crate) fn look_up_in_mirror(
        self: &Arc<Self>,
        segment: &Arc<Segment>,
        file: usize,
        spans: &[Span],
        limit: Limit,
    ) -> Option<Result<Found>> {
        let Some(mirror) = self.mirrors.get(&segment.fingerprint(file)) else {
            if spans.len() == 1 && self.admits(segment.bodies[file].len.into()) {
                self.start_mirror(segment, file);
            }
            return None;
        };
        let (index, search) = (&mirror.index, Search::new(&mirror.index, spans, limit));
        let block = search.first_block().filter(|_| search.is_quick(index))?;
        Some(search.finish(index, &mirror.pieces.slice_ref(mirror.bytes_of(block))))
    }

    /// Starts to mirror a file that nobody has asked for yet. A quarter of the cache is left for those that are asked for.
    /// Returns whether there was room.
    pub fn prefetch(self: &Arc<Self>, segment: &Arc<Segment>, file: usize) -> bool {
        let weight = self.mirrors.weight() + u64::from(segment.bodies[file].len);
        let has_room = weight <= self.mirrors.capacity() / 4 * 3;
        if has_room
            && !self.mirrors.contains_key(&segment.fingerprint(file))
            && self.state(segment.stores[file]) == NodeState::Up
        {
            self.start_mirror(segment, file);
        }
        has_room
    }

    /// Evicts its files in `range`. Since a split, another tablet here may have the rest.
    pub fn forget(&self, segment: &Segment, range: &KeyRange) {
        let files = (0..segment.files.len()).filter(|&file| segment.files[file].overlaps(range));
        for shard in files.map(|file| segment.fingerprint(file)) {
            self.mirrors.remove(&shard);
            self.copying.lock().entry(shard).and_modify(|is_wanted| *is_wanted = false);
        }
    }

    /// Should this fail or find no turn, a later lookup tries again.
    fn start_mirror(self: &Arc<Self>, segment: &Arc<Segment>, file: usize) {
        let mut copying = self.copying.lock();
        if copying.len() == MAX_COPIES || copying.contains_key(&segment.fingerprint(file)) {
            return;
        }
        copying.insert(segment.fingerprint(file), true);
        let (this, segment) = (self.clone(), segment.clone());
        let (shard, place) = (segment.fingerprint(file), segment.bodies[file]);
        let copy = self.host.spawn_upkeep(async move {
            let body = this.read(segment.access(file, Lane::Background), &[place]).await?;
            Mirror::new(&body, place, segment.files[file].index)
        });
        // Not on that thread, whose low priority would make lookups wait for the cache's lock.
        let this = self.clone();
        tokio::spawn(async move {
            if let (Ok(Ok(mirror)), Some(true)) = (copy.await, this.copying.lock().remove(&shard)) {
                this.mirrors.insert(shard, Arc::new(mirror));
            }
        });
    }

    fn admits(&self, bytes: u64) -> bool {
        let (used, capacity) = (self.mirrors.weight(), self.mirrors.capacity());
        let worth = if used + bytes <= capacity { BYTES_PER_LOOKUP } else { BYTES_PER_LOOKUP_WHEN_FULL };
        bytes <= capacity / 2 && self.host.random() % bytes < worth
    }
}
