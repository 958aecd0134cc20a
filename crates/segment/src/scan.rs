//! Scanning one file: its pages are read at once, and decoded a few blocks at a time, so that the rows
//! are still in the processor's cache when they are used.

use std::slice::from_ref;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BinaryArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use lg_mux::Lane;
use lg_threads::prefetch::Lines;
use lg_types::{KeyRange, Result};
use lg_value::Layout;

use crate::cache::FadingCache;
use crate::descriptor::Extent;
use crate::format::{DELETED, FIRST_VALUE, Index, KEY, Pages, from_section};
use crate::layer::Values;
use crate::rebuild::Access;
use crate::{ColumnBounds, Fingerprint, Layer, Segment, Segments, Weighed};

/// Of a band's next piece. The processor follows a longer page by itself.
const PREFETCHED_BYTES: usize = 2560;

/// What a scan wants of a file.
#[derive(Clone, Copy)]
pub struct Projection<'a> {
    pub layout: &'a Layout,
    /// Positions in the layout.
    pub columns: &'a [usize],
    pub keys: bool,
    /// Blocks with no row inside these are passed over.
    pub bounds: &'a [ColumnBounds],
}

/// A file's pages that have been read and checked.
pub struct Scan<'a> {
    /// Text that is stored in codes may come as a [`lg_columns::Coded`] column.
    pub keeps_codes: bool,
    wanted: Projection<'a>,
    /// Unless the whole file is inside it.
    range: Option<&'a KeyRange>,
    index: Arc<Index>,
    blocks: Vec<usize>,
    decoded_blocks: usize,
    /// Among the file's.
    columns: Vec<usize>,
    /// Where in `bytes` the next piece of each band begins.
    cursors: Vec<usize>,
    bytes: Bytes,
}

#[derive(Clone)]
pub(crate) struct Keys(BinaryArray);

impl Weighed for Keys {
    fn bytes(&self) -> usize {
        // The ends of its range are about as long as its keys.
        let range = 2 * self.0.value_data().len() / self.0.len().max(1);
        size_of::<(Fingerprint, KeyRange, Keys)>() + range + self.0.get_array_memory_size()
    }
}

impl Segments {
    /// A file's keys in `range`, deleted ones included. They are cached, since each scan of an older file needs them again.
    pub async fn keys(
        &self,
        segment: &Segment,
        position: usize,
        range: &KeyRange,
        layout: &Layout,
    ) -> Result<BinaryArray> {
        let own = range.intersect(&segment.files[position].range());
        let name = (segment.fingerprint(position), own.unwrap_or_else(|| range.clone()));
        if let Some(Keys(keys)) = self.scan_keys.get(&name) {
            return Ok(keys);
        }
        let wanted = Projection { layout, columns: &[], keys: true, bounds: &[] };
        let keys = self.scan(segment, position, range, wanted, Lane::Exchange).await?.keys;
        self.scan_keys.insert(name, Keys(keys.clone()));
        Ok(keys)
    }

    /// Whether a file is this node's own, and by one byte of it seems to be in the page cache.
    pub fn is_at_hand(&self, segment: &Segment, position: usize) -> bool {
        let middle = segment.bodies[position].range().end / 2;
        segment.stores[position] == self.host.node
            && self.store.read_cached(segment.shard(position), from_ref(&(middle..middle + 1))).is_some()
    }

    /// A file's rows in `range`. It blocks and computes, so poll it off the core thread.
    pub async fn scan<'a>(
        &self,
        segment: &Segment,
        position: usize,
        range: &'a KeyRange,
        wanted: Projection<'a>,
        lane: Lane,
    ) -> Result<Layer<'a>> {
        self.open_scan(segment, position, range, wanted, lane).await?.rest()
    }

    /// As [`Segments::scan`], but leaves the decoding for later.
    pub async fn open_scan<'a>(
        &self,
        segment: &Segment,
        position: usize,
        range: &'a KeyRange,
        wanted: Projection<'a>,
        lane: Lane,
    ) -> Result<Scan<'a>> {
        let file = &segment.files[position];
        let access = segment.access(position, lane);
        let index = self.section(&self.scan_indexes, access, file.index, Index::decode).await?;
        let mut blocks: Vec<usize> = index.blocks_in(range).collect();
        if !wanted.bounds.is_empty() {
            let bounds = self.section(&self.scan_bounds, access, file.bounds, from_section).await?;
            blocks.retain(|&block| bounds.admit(block, wanted.bounds));
        }

        let range = (!file.is_within(range)).then_some(range);
        let mut columns: Vec<usize> = wanted.columns.iter().map(|column| FIRST_VALUE + column).collect();
        columns.retain(|&column| column < index.columns());
        columns.extend((wanted.keys || range.is_some()).then_some(KEY));
        columns.extend((file.deletions > 0).then_some(DELETED));
        columns.sort_unstable();
        columns.dedup();
        let extents = index.extents(&blocks, &columns);
        let bytes = match extents.is_empty() {
            true => Bytes::new(),
            false => self.read(access, &extents).await?,
        };
        let start = |end: &mut usize, pages: &[Extent]| {
            Some(std::mem::replace(end, *end + pages.iter().map(|page| page.len as usize).sum::<usize>()))
        };
        let cursors = extents.chunks(blocks.len().max(1)).scan(0, start).collect();
        Ok(Scan {
            keeps_codes: false,
            wanted,
            range,
            index,
            blocks,
            decoded_blocks: 0,
            columns,
            cursors,
            bytes,
        })
    }

    async fn section<T: Weighed + Clone>(
        &self,
        cache: &FadingCache<Fingerprint, T>,
        access: Access<'_>,
        extent: Extent,
        decode: fn(&[u8]) -> Result<T>,
    ) -> Result<T> {
        if let Some(section) = cache.get(&access.fingerprint()) {
            return Ok(section);
        }
        let section = decode(&self.read(access, &[extent]).await?)?;
        cache.insert(access.fingerprint(), section.clone());
        Ok(section)
    }
}

impl<'a> Scan<'a> {
    /// The next whole blocks, up to about `rows` rows or `stored_bytes` of pages.
    pub fn next(&mut self, rows: usize, stored_bytes: usize) -> Result<Option<Layer<'a>>> {
        let Scan { wanted, index, columns, cursors, bytes, .. } = self;
        let most = stored_bytes.saturating_mul(self.blocks.len()).div_ceil(bytes.len().max(1));
        let blocks = index.leading(&self.blocks[self.decoded_blocks..], rows);
        let blocks = &blocks[..blocks.len().min(most)];
        if blocks.is_empty() {
            return Ok(None);
        }
        let is_outer = self.decoded_blocks == 0 || blocks.last() == self.blocks.last();
        self.decoded_blocks += blocks.len();
        let mut pages = Pages::with(index, blocks, columns, |nth, len| {
            cursors[nth] += len;
            // Each page's header says where the next is, so their cache misses would come one by one.
            Lines::of(&bytes[cursors[nth]..]).first(len.min(PREFETCHED_BYTES)).prefetch();
            &bytes[cursors[nth] - len..cursors[nth]]
        });
        if let Some(range) = self.range.filter(|_| is_outer) {
            pages.clip(range)?;
        }
        let rows = pages.rows();
        let keys = match wanted.keys {
            true => pages.decode(KEY)?.as_binary().clone(),
            false => BinaryArray::new_null(0),
        };
        let deleted = match columns.contains(&DELETED) {
            true => pages.decode(DELETED)?.as_boolean().clone(),
            false => BooleanArray::new(BooleanBuffer::new_unset(rows), None),
        };
        let decode = |&column: &usize| {
            let read = if self.keeps_codes { Pages::gather } else { Pages::decode };
            (FIRST_VALUE + column < index.columns())
                .then(|| read(&mut pages, FIRST_VALUE + column))
                .transpose()
        };
        let values = Values::Columns(wanted.columns.iter().map(decode).collect::<Result<_>>()?);
        Ok(Some(Layer { keys, deleted, layout: wanted.layout, columns: wanted.columns, values }))
    }

    pub fn rest(mut self) -> Result<Layer<'a>> {
        let Projection { layout, columns, .. } = self.wanted;
        let empty = || Layer::of_entries(layout, columns, Vec::new().into());
        Ok(self.next(usize::MAX, usize::MAX)?.unwrap_or_else(empty))
    }
}
