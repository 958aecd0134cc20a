//! Finding a file's pages, and decoding chosen rows of them.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray};
use arrow::datatypes::DataType;
use bytes::Bytes;
use lg_columns::symbols::Symbols;
use lg_types::release::formats;
use lg_types::{Key, KeyRange, Result};
use lg_value::Layout;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::band::Band;
use super::page::{Decoder, Page, Scratch};
use super::{FIRST_VALUE, KEY, decode_section, from_section};
use crate::descriptor::Extent;
use crate::{Batch, Weighed};

const BANDED_VERSION: u8 = 2;
const CODED_VERSION: u8 = formats::SEGMENT_INDEX.fixed();

#[derive(Serialize, Deserialize)]
pub(crate) struct Index {
    /// The table as it was when the file was written.
    pub layout: Layout,
    /// For each block.
    pub(super) first_keys: Vec<Key>,
    pub(super) rows: Vec<u16>,
    /// For each piece, band by band; then where the last one ends.
    pub(super) offsets: Vec<u32>,
    pub(super) crcs: Vec<u32>,
    /// Stored after the rest, since version 1 has none.
    #[serde(skip)]
    pub(super) bands: Vec<Band>,
    /// For each column, those of its coded pages. Stored last, since version 2 has none.
    #[serde(skip)]
    pub(super) symbols: Vec<Option<Arc<Symbols>>>,
}

/// For each integer column, each block's least and greatest value.
#[derive(Serialize, Deserialize)]
pub struct Bounds(pub(super) Vec<Option<Vec<(i64, i64)>>>);

/// `min <= column <= max`, for a column that Arrow holds as an integer (dates, times and decimals too).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnBounds {
    pub column: usize,
    pub min: i64,
    pub max: i64,
}

pub(super) fn stored_types(layout: &Layout) -> impl Iterator<Item = DataType> + '_ {
    let values = layout.columns.iter().map(|column| lg_columns::data_type(&column.ty));
    [DataType::Binary, DataType::Boolean].into_iter().chain(values)
}

impl Index {
    pub(super) fn encode(&self) -> Vec<u8> {
        let symbols = Vec::from_iter(
            self.symbols.iter().map(|own| own.as_deref().map_or(Vec::new(), Symbols::describe)),
        );
        postcard::to_extend(&(self, &self.bands, symbols), vec![CODED_VERSION])
            .expect("a vector takes any section")
    }

    /// In version 1, each column is a band.
    pub fn decode(bytes: &[u8]) -> Result<Arc<Index>> {
        let ((index, bands), symbols): ((Index, Vec<Band>), Vec<&[u8]>) = match bytes {
            [CODED_VERSION, rest @ ..] => decode_section(rest)?,
            [BANDED_VERSION, rest @ ..] => (decode_section(rest)?, Vec::new()),
            _ => {
                let index: Index = from_section(bytes)?;
                let bands = (0..index.columns()).map(|column| vec![column]).collect();
                ((index, bands), Vec::new())
            }
        };
        let symbols = symbols.into_iter().map(|mut own| Symbols::parse(&mut own).map(Arc::new)).collect();
        Ok(Arc::new(Index { bands, symbols, ..index }))
    }

    /// The page of this column that `bytes` start with.
    pub(super) fn take_page<'a>(&'a self, column: usize, bytes: &mut &'a [u8]) -> Page<'a> {
        Page::take(bytes, self.symbols.get(column).and_then(Option::as_ref))
    }

    pub fn columns(&self) -> usize {
        FIRST_VALUE + self.layout.columns.len()
    }

    /// The blocks that may hold keys of `range`.
    pub fn blocks_in(&self, range: &KeyRange) -> Range<usize> {
        let start = self.first_keys.partition_point(|first| *first <= range.start).saturating_sub(1);
        start..self.first_keys.partition_point(|first| range.ends_after(first))
    }

    /// As many of `blocks` as hold at most `rows` rows, but at least one.
    pub fn leading<'b>(&self, blocks: &'b [usize], rows: usize) -> &'b [usize] {
        let mut total = 0;
        let exceeds = |&block: &usize| {
            total += usize::from(self.rows[block]);
            total > rows
        };
        &blocks[..blocks.iter().position(exceeds).map_or(blocks.len(), |count| count.max(1))]
    }

    /// As stored.
    pub(super) fn block_bytes(&self, block: usize) -> usize {
        (0..self.bands.len()).map(|band| self.piece_bytes(band, block)).sum()
    }

    pub(super) fn piece_bytes(&self, band: usize, block: usize) -> usize {
        let piece = band * self.rows.len() + block;
        (self.offsets[piece + 1] - self.offsets[piece]) as usize
    }

    /// The bands that have any of these columns, which ascend.
    fn bands_with(&self, columns: &[usize]) -> impl Iterator<Item = (usize, &Band)> {
        let is_wanted = |column: &usize| columns.binary_search(column).is_ok();
        self.bands.iter().enumerate().filter(move |(_, band)| band.iter().any(is_wanted))
    }

    /// The pieces that have these blocks of these columns, band by band. Both ascend, so the extents do too.
    pub fn extents(&self, blocks: &[usize], columns: &[usize]) -> Vec<Extent> {
        let mut extents = Vec::with_capacity(blocks.len() * self.bands.len().min(columns.len()));
        for (band, _) in self.bands_with(columns) {
            extents.extend(blocks.iter().map(|&block| {
                let (piece, len) = (band * self.rows.len() + block, self.piece_bytes(band, block) as u32);
                Extent { offset: self.offsets[piece], len, crc: self.crcs[piece] }
            }));
        }
        extents
    }
}

impl Weighed for Arc<Index> {
    fn bytes(&self) -> usize {
        let keys: usize = self.first_keys.iter().map(|key| size_of::<Key>() + key.len()).sum();
        let symbols = self.symbols.iter().flatten().count() * size_of::<Symbols>();
        keys + symbols + 8 * self.crcs.len() + 128 * self.columns()
    }
}

impl Weighed for Arc<Bounds> {
    fn bytes(&self) -> usize {
        self.0.iter().map(|column| 32 + column.as_ref().map_or(0, |blocks| size_of_val(&blocks[..]))).sum()
    }
}

impl Bounds {
    /// Over all blocks. `column` is a position in the layout.
    pub(crate) fn of_column(&self, column: usize) -> Option<ColumnBounds> {
        let blocks = self.0.get(FIRST_VALUE + column)?.as_ref()?;
        let (min, max) = blocks.iter().copied().reduce(|all, own| (all.0.min(own.0), all.1.max(own.1)))?;
        Some(ColumnBounds { column, min, max })
    }

    pub fn admit(&self, block: usize, wanted: &[ColumnBounds]) -> bool {
        wanted.iter().all(|wanted| match self.0.get(FIRST_VALUE + wanted.column) {
            Some(Some(blocks)) => blocks[block].0 <= wanted.max && wanted.min <= blocks[block].1,
            _ => true,
        })
    }
}

/// Pages that have been read, and for each of their blocks the rows that are wanted.
pub(crate) struct Pages<'a> {
    index: &'a Index,
    blocks: &'a [usize],
    columns: &'a [usize],
    /// For each column, block by block.
    pages: Vec<Vec<Page<'a>>>,
    /// Ascending ranges. At first, every row.
    pub(super) wanted: Vec<SmallVec<[Range<usize>; 1]>>,
    scratch: Scratch,
}

impl<'a> Pages<'a> {
    /// `bytes` are [`Index::extents`] of the same blocks and columns.
    pub fn new(index: &'a Index, blocks: &'a [usize], columns: &'a [usize], bytes: &'a Bytes) -> Pages<'a> {
        let mut rest = &bytes[..];
        Pages::with(index, blocks, columns, |_, len| rest.split_off(..len).unwrap_or_default())
    }

    /// `next_piece` is given a position among the bands that were read, and the length of that band's next piece.
    pub fn with(
        index: &'a Index,
        blocks: &'a [usize],
        columns: &'a [usize],
        mut next_piece: impl FnMut(usize, usize) -> &'a [u8],
    ) -> Pages<'a> {
        let mut pages = Vec::from_iter(columns.iter().map(|_| Vec::with_capacity(blocks.len())));
        for (nth_band, (number, band)) in index.bands_with(columns).enumerate() {
            let places: Vec<_> = band.iter().map(|column| columns.binary_search(column).ok()).collect();
            let needed = places.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
            for &block in blocks {
                let mut piece = next_piece(nth_band, index.piece_bytes(number, block));
                for (place, &column) in places[..needed].iter().zip(band) {
                    let page = index.take_page(column, &mut piece);
                    place.inspect(|&place| pages[place].push(page));
                }
            }
        }
        let every_row = |&block: &usize| std::iter::once(0..index.rows[block].into()).collect();
        let wanted = blocks.iter().map(every_row).collect();
        Pages { index, blocks, columns, pages, wanted, scratch: Scratch::default() }
    }

    pub fn rows(&self) -> usize {
        self.wanted.iter().flatten().map(Range::len).sum()
    }

    /// Drops the rows outside `range`, which only the outer blocks can have. Needs the key column.
    pub fn clip(&mut self, range: &KeyRange) -> Result<()> {
        for nth in [0, self.blocks.len() - 1] {
            self.wanted[nth] = [rows_in(&self.keys(nth)?, range)].into();
        }
        Ok(())
    }

    /// All the keys of the `nth` block that was read.
    pub(super) fn keys(&mut self, nth: usize) -> Result<BinaryArray> {
        assert_eq!(self.columns[0], KEY);
        let rows = 0..self.index.rows[self.blocks[nth]].into();
        let mut decoder = Decoder::new(DataType::Binary, rows.len());
        decoder.append(&self.pages[0][nth], &[rows], &mut self.scratch)?;
        Ok(decoder.finish()?.as_binary().clone())
    }

    /// The wanted rows of one of the columns that were read.
    pub fn decode(&mut self, column: usize) -> Result<ArrayRef> {
        lg_columns::plain(&self.gather(column)?)
    }

    /// The same, but text stays [`lg_columns::Coded`] if all its pages are.
    pub fn gather(&mut self, column: usize) -> Result<ArrayRef> {
        let ty = stored_types(&self.index.layout).nth(column).expect("the file has this column");
        let pages = &self.pages[self.columns.binary_search(&column).expect("the column was read")];
        let (mut rest, mut parts) = (&self.wanted[..], Vec::new());
        for pages in pages.chunk_by(|one, next| one.is_coded() == next.is_coded()) {
            let wanted = rest.split_off(..pages.len()).unwrap_or_default();
            let mut decoder = Decoder::new(ty.clone(), wanted.iter().flatten().map(Range::len).sum());
            if pages.len() > 2 {
                decoder.reserve(pages);
            }
            for (page, wanted) in pages.iter().zip(wanted).filter(|(_, wanted)| !wanted.is_empty()) {
                decoder.append(page, wanted, &mut self.scratch)?;
            }
            parts.push(decoder.finish()?);
        }
        if parts.len() == 1 { Ok(parts.remove(0)) } else { lg_columns::concat(&parts) }
    }
}

pub(super) fn rows_in(keys: &BinaryArray, range: &KeyRange) -> Range<usize> {
    let start = Batch::seek(keys, &range.start);
    let end = range.end.as_ref().map_or(keys.value_offsets().len() - 1, |end| Batch::seek(keys, end));
    start..end.max(start)
}
