//! One block of one column, as a Parquet version 2 data page.
//!
//! A page's checksum is verified before it is decoded, so the decoder trusts its input.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::*;
use arrow::buffer::{BooleanBuffer, Buffer};
use arrow::datatypes::*;
use lg_columns::Coded;
use lg_columns::symbols::{Coder, LONGEST_SYMBOL, Symbols};
use lg_types::{Error, Result, error};

use super::prefix::Prefix;
use super::{QUICK_BYTES, delta, thrift};

const DATA_PAGE_V2: usize = 3;
/// Our own field of a coded page's header, which other readers pass over. It gives the size of the texts' lengths,
/// which follow the codes.
const TEXT_LENGTHS_FIELD: u8 = 22;

/// Shorter values take longer to decompress than to read.
const LEAST_COMPRESSED_BYTES: usize = 128;

/// How a column's values are stored.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// Whatever fits a 64-bit integer.
    Integer,
    /// Arrow's own bytes, this many a value.
    Fixed(usize),
    Bytes,
}

impl Kind {
    pub fn of(ty: &DataType) -> Kind {
        match *ty {
            DataType::Utf8 | DataType::Binary => Kind::Bytes,
            DataType::Float32 => Kind::Fixed(4),
            DataType::Float64 => Kind::Fixed(8),
            DataType::Decimal128(19.., _) => Kind::Fixed(16),
            DataType::FixedSizeBinary(width) => Kind::Fixed(width as usize),
            _ => Kind::Integer,
        }
    }

    /// Parquet's number for the encoding.
    pub fn encoding(self) -> usize {
        match self {
            Kind::Fixed(_) => 0,
            Kind::Integer => 5,
            Kind::Bytes => 6,
        }
    }
}

#[derive(Clone, Copy)]
pub enum Packing<'a> {
    None,
    /// If that saves a quarter.
    Lz4,
    /// Only for text.
    Codes(&'a Coder),
}

/// A column that is being written.
pub struct Source(ArrayData);

/// What [`Source::encode`] learned about a page.
pub struct Summary {
    pub uncompressed_bytes: usize,
    /// The least and greatest value of an integer column.
    pub bounds: (i64, i64),
}

impl Source {
    pub fn new(array: &dyn Array) -> Source {
        Source(array.to_data())
    }

    /// The size of the first `rows` values.
    pub fn bytes_before(&self, rows: usize) -> usize {
        match Kind::of(self.0.data_type()) {
            Kind::Bytes => self.0.buffer::<i32>(0)[rows] as usize + rows,
            Kind::Fixed(width) => width * rows,
            Kind::Integer => self.0.data_type().primitive_width().unwrap_or(1).min(8) * rows,
        }
    }

    pub fn rows(&self) -> usize {
        self.0.len()
    }

    /// Of a column of [`Kind::Bytes`].
    pub fn values(&self, rows: impl Iterator<Item = usize>) -> Vec<&[u8]> {
        let (offsets, bytes) = (self.0.buffer::<i32>(0), &self.0.buffers()[1]);
        rows.map(|row| &bytes[offsets[row] as usize..offsets[row + 1] as usize]).collect()
    }

    pub fn encode(&self, rows: Range<usize>, packing: Packing, out: &mut Vec<u8>) -> Summary {
        let kind = Kind::of(self.0.data_type());
        let present: Vec<usize> = rows.clone().filter(|&row| self.0.is_valid(row)).collect();
        let mut levels = Vec::new();
        if present.len() == rows.len() {
            thrift::put_varint(&mut levels, (rows.len() << 1) as u64);
            levels.push(1);
        } else {
            let bits: BooleanBuffer = rows.clone().map(|row| self.0.is_valid(row)).collect();
            thrift::put_varint(&mut levels, (rows.len().div_ceil(8) << 1 | 1) as u64);
            levels.extend_from_slice(&bits.values()[..rows.len().div_ceil(8)]);
        }

        let mut values = Vec::with_capacity(self.bytes_before(rows.end) - self.bytes_before(rows.start) + 64);
        let (mut bounds, mut text_lengths_start) = ((i64::MAX, i64::MIN), None);
        match kind {
            Kind::Integer => {
                let numbers = self.integers(&present);
                bounds = numbers.iter().fold(bounds, |(least, most), &n| (least.min(n), most.max(n)));
                delta::encode(&numbers, &mut values);
            }
            Kind::Fixed(width) => {
                let bytes = &self.0.buffers()[0][self.0.offset() * width..];
                present.iter().for_each(|row| values.extend_from_slice(&bytes[row * width..][..width]));
            }
            Kind::Bytes => {
                let texts = self.values(present.iter().copied());
                let lengths: Vec<i64> = texts.iter().map(|text| text.len() as i64).collect();
                if let Packing::Codes(coder) = packing {
                    let (codes, counts) = coder.code_each(&texts);
                    delta::encode(&counts, &mut values);
                    values.extend_from_slice(&codes);
                    text_lengths_start = Some(values.len());
                    delta::encode(&lengths, &mut values);
                } else {
                    delta::encode(&lengths, &mut values);
                    texts.iter().for_each(|text| values.extend_from_slice(text));
                }
            }
        }

        let worth_trying = matches!(packing, Packing::Lz4)
            && kind != Kind::Integer
            && values.len() >= LEAST_COMPRESSED_BYTES;
        let compressed = worth_trying.then(|| lz4_flex::block::compress(&values));
        let compressed = compressed.filter(|compressed| compressed.len() <= values.len() * 3 / 4);
        let stored = compressed.as_ref().unwrap_or(&values);
        let start = out.len();
        thrift::put_struct(out, |page| {
            page.i32(1, DATA_PAGE_V2);
            page.i32(2, levels.len() + values.len());
            page.i32(3, levels.len() + stored.len());
            page.nested(8, |data| {
                let nulls = rows.len() - present.len();
                let numbers = [rows.len(), nulls, rows.len(), kind.encoding(), levels.len(), 0];
                (1..).zip(numbers).for_each(|(id, number)| data.i32(id, number));
                data.flag(7, compressed.is_some());
                text_lengths_start.inspect(|start| data.i32(TEXT_LENGTHS_FIELD, values.len() - start));
            });
        });
        out.extend_from_slice(&levels);
        let uncompressed_bytes = out.len() - start + values.len();
        out.extend_from_slice(stored);
        Summary { uncompressed_bytes, bounds }
    }

    fn integers(&self, rows: &[usize]) -> Vec<i64> {
        fn gather<T: ArrowNativeType>(
            data: &ArrayData,
            rows: &[usize],
            widen: impl Fn(T) -> i64,
        ) -> Vec<i64> {
            let values = data.buffer::<T>(0);
            rows.iter().map(|&row| widen(values[row])).collect()
        }
        match self.0.data_type().primitive_width() {
            Some(2) => gather::<i16>(&self.0, rows, i64::from),
            Some(4) => gather::<i32>(&self.0, rows, i64::from),
            Some(8) => gather::<i64>(&self.0, rows, |n| n),
            Some(_) => gather::<i128>(&self.0, rows, |n| n as i64),
            None => rows.iter().map(|row| bit(&self.0.buffers()[0], self.0.offset() + row).into()).collect(),
        }
    }
}

fn bit(bits: &[u8], position: usize) -> bool {
    bits[position / 8] >> (position % 8) & 1 == 1
}

/// Buffers that successive pages reuse.
#[derive(Default)]
pub struct Scratch {
    numbers: Vec<i64>,
    decompressed: Vec<u8>,
}

impl Scratch {
    /// Lends the thread's buffers, which a lookup would otherwise allocate, grow and zero.
    pub fn with<T>(work: impl FnOnce(&mut Scratch) -> T) -> T {
        thread_local!(static SPARE: Cell<Scratch> = Cell::default());
        let mut scratch = SPARE.take();
        let result = work(&mut scratch);
        if scratch.decompressed.capacity() <= 2 * QUICK_BYTES {
            SPARE.set(scratch);
        }
        result
    }
}

/// Gathers chosen rows of successive pages into one array. Either all are coded, or none is.
pub struct Decoder {
    ty: DataType,
    kind: Kind,
    nulls: NullBufferBuilder,
    integers: Integers,
    offsets: Vec<i32>,
    bytes: Vec<u8>,
    /// If the bytes are codes. The integers are then the lengths of their texts.
    symbols: Option<Arc<Symbols>>,
}

/// Flags and small integers are narrowed further at the end.
enum Integers {
    Four(Vec<i32>),
    Eight(Vec<i64>),
    Sixteen(Vec<i128>),
}

macro_rules! of_any_width {
    ($integers:expr, |$own:ident| $work:expr) => {
        match $integers {
            Integers::Four($own) => $work,
            Integers::Eight($own) => $work,
            Integers::Sixteen($own) => $work,
        }
    };
}

fn extend<T: delta::Number>(integers: &mut Vec<T>, numbers: &[i64]) {
    integers.extend(numbers.iter().map(|&number| T::of(number)));
}

impl Decoder {
    pub fn new(ty: DataType, rows: usize) -> Decoder {
        let kind = Kind::of(&ty);
        let (mut offsets, mut bytes) = (Vec::new(), Vec::new());
        let mut integers = match ty.primitive_width() {
            Some(8) => Integers::Eight(Vec::new()),
            Some(16) => Integers::Sixteen(Vec::new()),
            _ => Integers::Four(Vec::new()),
        };
        match kind {
            Kind::Integer => of_any_width!(&mut integers, |own| own.reserve_exact(rows + delta::GROUP)),
            Kind::Fixed(width) => bytes.reserve_exact(rows * width),
            Kind::Bytes => {
                offsets.reserve_exact(rows + 1);
                offsets.push(0);
            }
        }
        Decoder { ty, kind, nulls: NullBufferBuilder::new(rows), integers, offsets, bytes, symbols: None }
    }

    /// Makes room for all the values of these pages, which saves growing step by step.
    pub fn reserve(&mut self, pages: &[Page]) {
        if self.kind == Kind::Bytes {
            self.bytes.reserve_exact(pages.iter().map(|page| page.values_bytes).sum());
        }
    }

    /// Appends these rows of `page`. The ranges ascend, and there is at least one.
    pub fn append(&mut self, page: &Page, ranges: &[Range<usize>], scratch: &mut Scratch) -> Result<()> {
        let (mut levels, mut values) = (page.levels, page.decompress(&mut scratch.decompressed)?);
        let wanted = ranges.last().map_or(0, |last| last.end).min(page.present);
        if self.kind == Kind::Integer && page.present == page.rows && ranges[0] == (0..page.rows) {
            of_any_width!(&mut self.integers, |own| {
                let end = own.len() + wanted;
                delta::decode(values, wanted, own);
                own.truncate(end);
            });
            self.nulls.append_n_non_nulls(wanted);
            return Ok(());
        }
        scratch.numbers.clear();
        if !matches!(self.kind, Kind::Fixed(_)) {
            values = delta::decode(values, wanted, &mut scratch.numbers);
        }
        let counted = scratch.numbers.len();
        if let Some((symbols, text_lengths)) = page.coded {
            self.symbols.get_or_insert_with(|| {
                self.integers = Integers::Four(Vec::with_capacity(self.offsets.capacity()));
                symbols.clone()
            });
            delta::decode(text_lengths, wanted, &mut scratch.numbers);
        }
        let (numbers, text_lengths) = scratch.numbers.split_at(counted);
        let mut cursor = Cursor { numbers, text_lengths, bytes: values, next: 0 };

        if page.present == page.rows {
            for range in ranges {
                cursor.take(self.kind, range.start - cursor.next);
                self.append_values(&mut cursor, range.len());
                self.nulls.append_n_non_nulls(range.len());
            }
            return Ok(());
        }
        thrift::take_varint(&mut levels);
        let mut row = 0;
        for range in ranges {
            cursor.take(self.kind, (row..range.start).filter(|&row| bit(levels, row)).count());
            row = range.start;
            while row < range.end {
                let present = bit(levels, row);
                let run = (row..range.end).take_while(|&row| bit(levels, row) == present).count();
                if present {
                    self.append_values(&mut cursor, run);
                    self.nulls.append_n_non_nulls(run);
                } else {
                    self.append_nulls(run);
                }
                row += run;
            }
        }
        Ok(())
    }

    #[inline]
    fn append_values(&mut self, cursor: &mut Cursor, count: usize) {
        let (numbers, bytes) = cursor.take(self.kind, count);
        match self.kind {
            Kind::Integer => of_any_width!(&mut self.integers, |own| extend(own, numbers)),
            Kind::Fixed(_) => {}
            Kind::Bytes => {
                let mut end = self.bytes.len() as i32;
                self.offsets.extend(numbers.iter().map(|&length| {
                    end = end.wrapping_add(length as i32);
                    end
                }));
                if self.symbols.is_some() {
                    let lengths = &cursor.text_lengths[cursor.next - count..cursor.next];
                    of_any_width!(&mut self.integers, |own| extend(own, lengths));
                }
            }
        }
        self.bytes.extend_from_slice(bytes);
    }

    fn append_nulls(&mut self, count: usize) {
        self.nulls.append_n_nulls(count);
        if self.kind == Kind::Integer || self.symbols.is_some() {
            of_any_width!(&mut self.integers, |own| own.resize(own.len() + count, 0));
        }
        match self.kind {
            Kind::Integer => {}
            Kind::Fixed(width) => self.bytes.resize(self.bytes.len() + count * width, 0),
            Kind::Bytes => self.offsets.resize(self.offsets.len() + count, self.bytes.len() as i32),
        }
    }

    pub fn finish(self) -> Result<ArrayRef> {
        let Decoder { ty, kind, mut nulls, integers, offsets, bytes, symbols } = self;
        if i32::try_from(bytes.len()).is_err() {
            return Err(error!(LIMIT_EXCEEDED, "neighbouring rows hold over 2 GiB in one column"));
        }
        let (rows, nulls) = (nulls.len(), nulls.finish());
        let values = match (kind, integers, ty.primitive_width()) {
            (Kind::Bytes, Integers::Four(mut lengths), _) if let Some(symbols) = symbols => {
                let end = lengths
                    .iter_mut()
                    .fold(0, |start: i32, own| start.wrapping_add(std::mem::replace(own, start)));
                lengths.push(end);
                return Ok(Arc::new(Coded::new(symbols, bytes, [offsets, lengths], nulls)?));
            }
            (Kind::Bytes, ..) => return lg_columns::from_offsets(&ty, offsets, bytes, nulls),
            (Kind::Fixed(_), ..) => Buffer::from(bytes),
            (_, Integers::Four(flags), None) => {
                BooleanBuffer::collect_bool(rows, |row| flags[row] != 0).into_inner()
            }
            (_, Integers::Four(small), Some(2)) => small.iter().map(|&n| n as i16).collect::<Vec<_>>().into(),
            (_, integers, _) => of_any_width!(integers, |own| own.into()),
        };
        let data = ArrayData::builder(ty).len(rows).add_buffer(values).nulls(nulls).align_buffers(true);
        Ok(make_array(data.build().map_err(Error::internal)?))
    }
}

/// The length of the page that `bytes` start with.
pub fn len(bytes: &[u8]) -> usize {
    let mut rest = bytes;
    Page::take(&mut rest, None);
    bytes.len() - rest.len()
}

/// The values of a page of keys, which has no nulls and is never compressed.
pub fn keys<'a>(
    mut page: &'a [u8],
    Scratch { numbers, .. }: &'a mut Scratch,
) -> impl Iterator<Item = &'a [u8]> {
    let Page { rows, values, .. } = Page::take(&mut page, None);
    numbers.clear();
    let mut keys = delta::decode(values, rows, numbers);
    numbers[..rows].iter().map(move |&len| keys.split_off(..len as usize).unwrap_or_default())
}

pub struct Page<'a> {
    rows: usize,
    /// The rows that are not null.
    present: usize,
    levels: &'a [u8],
    values: &'a [u8],
    /// Before LZ4.
    values_bytes: usize,
    compressed: bool,
    /// If the values are codes: their symbols, and the encoded lengths of their texts.
    coded: Option<(&'a Arc<Symbols>, &'a [u8])>,
}

impl<'a> Page<'a> {
    /// Takes what [`Source::encode`] wrote. `symbols` are its column's.
    #[inline(always)]
    pub fn take(input: &mut &'a [u8], symbols: Option<&'a Arc<Symbols>>) -> Page<'a> {
        // The first field, the page's type, takes two bytes.
        let mut rest = &input[2..];
        let [uncompressed, stored] = [(); 2].map(|()| thrift::take_number(&mut rest));
        rest = &rest[1..];
        let mut next = || thrift::take_number(&mut rest);
        let [rows, nulls, _, _, levels, _] = [next(), next(), next(), next(), next(), next()];
        let compressed = thrift::take_flag(&mut rest);
        let text_lengths = (rest[0] != 0).then(|| thrift::take_number(&mut rest));
        // Two structs end here.
        let body;
        (body, *input) = rest[2..].split_at(stored);
        let coded = symbols.zip(text_lengths.map(|bytes| &body[stored - bytes..]));
        let (levels, values) = body.split_at(levels);
        Page {
            rows,
            present: rows - nulls,
            levels,
            values,
            values_bytes: uncompressed - levels.len(),
            compressed,
            coded,
        }
    }

    pub fn is_coded(&self) -> bool {
        self.coded.is_some()
    }

    /// One row's integer, or its bytes. `None` if it is null.
    pub fn cell<'s>(
        &'s self,
        kind: Kind,
        row: usize,
        scratch: &'s mut Scratch,
    ) -> Result<Option<(i64, &'s [u8])>> {
        let (mut levels, mut nth) = (self.levels, row);
        if self.present < self.rows {
            thrift::take_varint(&mut levels);
            if !bit(levels, row) {
                return Ok(None);
            }
            nth = (0..row).filter(|&row| bit(levels, row)).count();
        }
        let Scratch { numbers, decompressed } = scratch;
        numbers.clear();
        if self.compressed {
            let mut values = Prefix::new(self.values, self.values_bytes, decompressed);
            let first = values.first(delta::most_bytes_of_lengths(self.present));
            let lengths_end = first.len() - delta::decode(first, nth + 1, numbers).len();
            let start = lengths_end + numbers[..nth].iter().sum::<i64>() as usize;
            let end = start + numbers[nth] as usize;
            values.first(end);
            return Ok(Some((numbers[nth], &decompressed[start..end])));
        }
        let bytes = delta::decode(self.values, nth + 1, numbers);
        let mut cursor = Cursor { numbers, text_lengths: &[], bytes, next: 0 };
        cursor.take(kind, nth);
        let (number, mut bytes) = cursor.take(kind, 1);
        if let Some((symbols, _)) = self.coded {
            decompressed.clear();
            symbols.decode(bytes, LONGEST_SYMBOL * bytes.len(), decompressed)?;
            bytes = decompressed;
        }
        Ok(Some((number[0], bytes)))
    }

    #[inline]
    fn decompress<'s>(&'s self, buffer: &'s mut Vec<u8>) -> Result<&'s [u8]> {
        if !self.compressed {
            return Ok(self.values);
        }
        buffer.resize(buffer.len().max(self.values_bytes), 0);
        let len = lz4_flex::block::decompress_into(self.values, buffer).map_err(Error::internal)?;
        Ok(&buffer[..len])
    }
}

/// Walks the values of a page that are not null.
struct Cursor<'a> {
    /// Integers, or the lengths of byte strings.
    numbers: &'a [i64],
    /// If the strings are codes.
    text_lengths: &'a [i64],
    bytes: &'a [u8],
    next: usize,
}

impl<'a> Cursor<'a> {
    #[inline]
    fn take(&mut self, kind: Kind, count: usize) -> (&'a [i64], &'a [u8]) {
        let taken = self.next..self.next + count;
        self.next += count;
        let (numbers, len) = match kind {
            Kind::Integer => (&self.numbers[taken], 0),
            Kind::Fixed(width) => (&[][..], count * width),
            Kind::Bytes => (&self.numbers[taken.clone()], self.numbers[taken].iter().sum::<i64>() as usize),
        };
        let bytes;
        (bytes, self.bytes) = self.bytes.split_at(len);
        (numbers, bytes)
    }
}
