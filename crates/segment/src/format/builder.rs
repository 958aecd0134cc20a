//! Turns sorted rows into a segment's six shards.

use std::ops::Range;

use arrow::array::{Array, BinaryArray};
use arrow::datatypes::DataType;
use bytes::Bytes;
use lg_shard::coding::{self, DATA, SHARDS};
use lg_types::{Key, TableId};
use lg_value::Layout;

use super::codebook::{Codebooks, TextWriter};
use super::footer::{self, Chunk, Group};
use super::index::{Bounds, Index, stored_types};
use super::page::{Kind, Packing, Source, Summary};
use super::{Filter, KEY, Label, band, to_section};
use crate::batch::partition_point;
use crate::descriptor::Extent;
use crate::{Batch, File};

/// A lookup reads and decodes one block, and a scan pays a little for each.
pub(super) const BLOCK_BYTES: usize = 16 << 10;
const BLOCK_ROWS: usize = 512;

pub struct Builder {
    layout: Layout,
    columns: Vec<Column>,
    blocks: Vec<Block>,
    hashes: Vec<u64>,
    bytes: usize,
    target_bytes: usize,
    ends_at_gaps: bool,
    met_gap: bool,
}

struct Column {
    ty: DataType,
    text: Option<TextWriter>,
    bytes: Vec<u8>,
    pages: Vec<(Range<usize>, Summary)>,
}

struct Block {
    first: Key,
    last: Key,
    rows: Range<usize>,
    deletions: usize,
    bytes: usize,
    /// The encoded size of all the blocks before it.
    stored_before: usize,
}

/// A segment that has not been stored yet.
pub struct Encoded {
    pub(crate) bodies: [Bytes; SHARDS],
    pub(crate) files: Vec<File>,
    /// One for each file.
    pub filters: Vec<Filter>,
}

impl Builder {
    /// The segment is full once it holds `target_bytes` of values.
    ///
    /// With `ends_at_gaps` it also ends before a wide gap in the keys. Loaders that each add keys in
    /// order then make segments that do not overlap, and need no merging.
    pub fn new(layout: &Layout, target_bytes: usize, ends_at_gaps: bool) -> Builder {
        let columns =
            stored_types(layout).map(|ty| Column { ty, text: None, bytes: Vec::new(), pages: Vec::new() });
        let (layout, columns) = (layout.clone(), columns.collect());
        Builder {
            layout,
            columns,
            blocks: Vec::new(),
            hashes: Vec::new(),
            bytes: 0,
            target_bytes,
            ends_at_gaps,
            met_gap: false,
        }
    }

    /// Stores text in codes where that pays.
    pub fn with_codebooks(mut self, codebooks: &Codebooks, table: TableId) -> Builder {
        for (position, column) in self.columns.iter_mut().enumerate() {
            column.text = (column.ty == DataType::Utf8).then(|| codebooks.writer(table, position));
        }
        self
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= self.target_bytes || self.met_gap
    }

    /// Adds rows from `start` until the segment is full, and returns where it stopped.
    /// The batch has keys, above all earlier ones, and every column of the layout.
    pub fn push(&mut self, batch: &Batch, mut start: usize) -> usize {
        let arrays = [&batch.keys as &dyn Array, &batch.deleted].into_iter();
        let sources: Vec<_> =
            arrays.chain(batch.columns.iter().map(|array| &**array)).map(Source::new).collect();
        assert_eq!(sources.len(), self.columns.len());
        let bytes_before = |row| sources.iter().map(|source| source.bytes_before(row)).sum::<usize>();
        let block_bytes = BLOCK_BYTES.min(self.target_bytes / (2 * DATA));

        while start < batch.len() && !self.is_full() {
            let before = bytes_before(start);
            let longest = batch.len().min(start + BLOCK_ROWS);
            let end = partition_point(start + 1..longest, |end| bytes_before(end) - before < block_bytes);
            let gap = self.find_gap(&batch.keys, start..end);
            let end = gap.unwrap_or(end);
            self.met_gap = gap.is_some();
            if end == start {
                break;
            }
            let bytes = bytes_before(end) - before;
            self.blocks.push(Block {
                first: batch.keys.value(start).into(),
                last: batch.keys.value(end - 1).into(),
                rows: self.hashes.len()..self.hashes.len() + end - start,
                deletions: batch.deleted.slice(start, end - start).true_count(),
                bytes,
                stored_before: self.stored_bytes(),
            });
            for (position, (column, source)) in self.columns.iter_mut().zip(&sources).enumerate() {
                let offset = column.bytes.len();
                let summary = match &mut column.text {
                    Some(text) => text.encode(source, start..end, &mut column.bytes),
                    // Every merge and lookup decodes the keys, so they are kept quick rather than small.
                    None if position == KEY => source.encode(start..end, Packing::None, &mut column.bytes),
                    None => source.encode(start..end, Packing::Lz4, &mut column.bytes),
                };
                column.pages.push((offset..column.bytes.len(), summary));
            }
            self.hashes.extend((start..end).map(|row| Filter::hash(batch.keys.value(row))));
            self.bytes += bytes;
            start = end;
        }
        start
    }

    /// The first of `rows` that lies farther from its predecessor than an eighth of all keys so far span.
    fn find_gap(&self, keys: &BinaryArray, mut rows: Range<usize>) -> Option<usize> {
        let is_sizeable = self.bytes >= self.target_bytes / 128 && self.hashes.len() >= 256;
        let (first, last) =
            self.blocks.first().zip(self.blocks.last()).filter(|_| self.ends_at_gaps && is_sizeable)?;
        let mut previous = position(&last.last);
        let wide = (previous - position(&first.first)) / 8;
        if position(keys.value(rows.end - 1)) - previous <= wide || wide == 0 {
            return None;
        }
        rows.find(|&row| {
            position(keys.value(row)) - std::mem::replace(&mut previous, position(keys.value(row))) > wide
        })
    }

    fn stored_bytes(&self) -> usize {
        self.columns.iter().map(|column| column.bytes.len()).sum()
    }

    /// Shares the blocks evenly among four files, since each parity file is as long as the longest.
    pub fn finish(self) -> Encoded {
        let stored = self.stored_bytes();
        let mut cuts: Vec<usize> = (0..=DATA)
            .map(|file| self.blocks.partition_point(|block| block.stored_before * DATA < stored * file))
            .collect();
        cuts.dedup();
        let mut encoded = Encoded { bodies: Default::default(), files: Vec::new(), filters: Vec::new() };
        cuts.windows(2).for_each(|cut| self.write_file(cut[0]..cut[1], &mut encoded));
        let parity = coding::parity(std::array::from_fn(|position| &encoded.bodies[position][..]));
        encoded.bodies[DATA..].clone_from_slice(&parity.map(Bytes::from));
        encoded
    }

    fn write_file(&self, numbers: Range<usize>, encoded: &mut Encoded) {
        let blocks = &self.blocks[numbers.clone()];
        let (first, last) = (&blocks[0], &blocks[blocks.len() - 1]);
        let rows = first.rows.start..last.rows.end;
        let page = |column: usize, block: usize| {
            let Column { bytes, pages, .. } = &self.columns[column];
            &bytes[pages[block].0.clone()]
        };
        let stored = |column| numbers.clone().map(|block| page(column, block).len()).sum();
        let stored: Vec<usize> = (0..self.columns.len()).map(stored).collect();
        let mut index = Index {
            layout: self.layout.clone(),
            first_keys: blocks.iter().map(|block| block.first.clone()).collect(),
            rows: blocks.iter().map(|block| block.rows.len() as u16).collect(),
            offsets: Vec::new(),
            crcs: Vec::new(),
            bands: band::choose(&stored, rows.len()),
            symbols: self.columns.iter().map(|column| column.text.as_ref()?.symbols()).collect(),
        };
        let group =
            |block: &Block| Group { rows: block.rows.len(), chunks: vec![Chunk::default(); stored.len()] };
        let mut groups: Vec<Group> = blocks.iter().map(group).collect();
        let mut body = Vec::with_capacity(self.stored_bytes() / 3 + 2 * rows.len());
        for band in &index.bands {
            for (block, group) in numbers.clone().zip(&mut groups) {
                let start = body.len();
                for &column in band {
                    let (page, offset) = (page(column, block), Label::BYTES + body.len());
                    let Summary { uncompressed_bytes, .. } = self.columns[column].pages[block].1;
                    group.chunks[column] = Chunk { offset, stored_bytes: page.len(), uncompressed_bytes };
                    body.extend_from_slice(page);
                }
                index.offsets.push((Label::BYTES + start) as u32);
                index.crcs.push(crc32fast::hash(&body[start..]));
            }
        }
        let bounds = |column: &Column| {
            let bounds = column.pages[numbers.clone()].iter().map(|(_, summary)| summary.bounds);
            (Kind::of(&column.ty) == Kind::Integer).then(|| bounds.collect())
        };
        let bounds = Bounds(self.columns.iter().map(bounds).collect());
        index.offsets.push((Label::BYTES + body.len()) as u32);

        let filter = Filter::new(&self.hashes[rows.clone()]);
        let file = File {
            first: first.first.clone(),
            last: last.last.clone(),
            rows: rows.len() as u32,
            deletions: blocks.iter().map(|block| block.deletions as u32).sum(),
            bytes: blocks.iter().map(|block| block.bytes as u32).sum(),
            index: append(&mut body, &index.encode()),
            filter: append(&mut body, &to_section(&filter)),
            bounds: append(&mut body, &to_section(&bounds)),
            summary: crate::Summary::new(&self.layout, &bounds),
        };
        let types = stored_types(&self.layout).zip(&index.symbols);
        let types = types.map(|(ty, symbols)| if symbols.is_some() { DataType::Binary } else { ty });
        footer::write(&Vec::from_iter(types), &groups, &mut body);
        encoded.bodies[encoded.files.len()] = body.into();
        encoded.files.push(file);
        encoded.filters.push(filter);
    }
}

/// Where a key lies among all keys, going by its first bytes.
fn position(key: &[u8]) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|nth| key.get(nth).copied().unwrap_or(0)))
}

fn append(body: &mut Vec<u8>, bytes: &[u8]) -> Extent {
    let extent = Extent::of(Label::BYTES + body.len(), bytes);
    body.extend_from_slice(bytes);
    extent
}
