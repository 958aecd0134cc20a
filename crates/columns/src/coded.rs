//! A text column that is still in the codes that it was stored in.
//!
//! Its rows can be picked and sent on at a third of their size, and those that a query drops are never decoded.
//! Arrow's kernels do not know this array, so only code that asks for one may be given it.

use std::any::Any;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayData, ArrayRef, BooleanArray, NullBufferBuilder};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::compute::{self, FilterBuilder};
use arrow::datatypes::DataType;
use lg_types::{Error, Result, error};

use crate::strings::{SHORT, append_bytes, pick_offsets, pick_strings};
use crate::symbols::Symbols;

#[derive(Debug)]
pub struct Coded {
    symbols: Arc<Symbols>,
    codes: Buffer,
    code_offsets: ScalarBuffer<i32>,
    text_offsets: ScalarBuffer<i32>,
    nulls: Option<NullBuffer>,
    /// For expressions that name the column more than once.
    decoded: OnceLock<Result<ArrayRef>>,
}

impl Coded {
    /// Both kinds of offsets start at zero.
    pub fn new(
        symbols: Arc<Symbols>,
        codes: Vec<u8>,
        [code_offsets, text_offsets]: [Vec<i32>; 2],
        nulls: Option<NullBuffer>,
    ) -> Result<Coded> {
        if i32::try_from(codes.len()).is_err() || text_offsets.iter().fold(0, |bits, end| bits | end) < 0 {
            return Err(error!(LIMIT_EXCEEDED, "neighbouring rows hold over 2 GiB in one column"));
        }
        let (codes, code_offsets, text_offsets) = (codes.into(), code_offsets.into(), text_offsets.into());
        Ok(Coded { symbols, codes, code_offsets, text_offsets, nulls, decoded: OnceLock::new() })
    }

    pub fn of(column: &dyn Array) -> Option<&Coded> {
        column.as_any().downcast_ref()
    }

    pub fn symbols(&self) -> &Arc<Symbols> {
        &self.symbols
    }

    /// Those of all its rows.
    pub fn codes(&self) -> &[u8] {
        &self.codes[self.code_offsets[0] as usize..self.code_offsets[self.len()] as usize]
    }

    /// As they would be if it were decoded.
    pub fn text_offsets(&self) -> &[i32] {
        &self.text_offsets
    }

    fn decode(&self) -> Result<ArrayRef> {
        let decode = || {
            let first = self.text_offsets[0];
            let offsets = OffsetBuffer::new(self.text_offsets.iter().map(|offset| offset - first).collect());
            self.symbols.column(&DataType::Utf8, offsets, self.codes(), self.nulls.clone())
        };
        self.decoded.get_or_init(decode).clone()
    }
}

/// The column as Arrow knows it.
pub fn plain(column: &ArrayRef) -> Result<ArrayRef> {
    Coded::of(column).map_or_else(|| Ok(column.clone()), Coded::decode)
}

/// The rows where `mask` is true, of columns that may be coded, and their number.
pub fn filter(columns: &[ArrayRef], mask: &BooleanArray) -> Result<(Vec<ArrayRef>, usize)> {
    let mask = if mask.null_count() > 0 { &compute::prep_null_mask_filter(mask) } else { mask };
    let builder = FilterBuilder::new(mask);
    let filter = if columns.len() > 1 { builder.optimize() } else { builder }.build();
    let keep = |column: &ArrayRef| {
        lg_memory::check()?;
        match Coded::of(column) {
            _ if filter.count() == column.len() => Ok(column.clone()),
            None => filter.filter(column).map_err(Error::internal),
            Some(coded) => {
                let mut kept = CodedBuilder::new(coded, filter.count());
                mask.values().set_slices().for_each(|(start, end)| kept.append(coded, start..end));
                kept.finish()
            }
        }
    };
    Ok((columns.iter().map(keep).collect::<Result<_>>()?, filter.count()))
}

/// One or more pieces, end to end. The result is coded if all have the same symbols.
pub fn concat(pieces: &[ArrayRef]) -> Result<ArrayRef> {
    let coded = pieces.iter().map(|piece| Coded::of(piece)).collect::<Option<Vec<_>>>();
    if let Some(coded) = coded.filter(|all| all.iter().all(|piece| piece.symbols == all[0].symbols)) {
        let mut whole = CodedBuilder::new(coded[0], pieces.iter().map(Array::len).sum());
        coded.iter().for_each(|piece| whole.append(piece, 0..piece.len()));
        return whole.finish();
    }
    let pieces = pieces.iter().map(plain).collect::<Result<Vec<_>>>()?;
    compute::concat(&Vec::from_iter(pieces.iter().map(AsRef::as_ref))).map_err(Error::internal)
}

/// Gathers rows of columns that all have the same symbols.
pub struct CodedBuilder {
    symbols: Arc<Symbols>,
    codes: Vec<u8>,
    /// Of the codes, and of the text.
    offsets: [Vec<i32>; 2],
    nulls: NullBufferBuilder,
}

impl CodedBuilder {
    /// With room for `rows` rows like those of `like`.
    pub fn new(like: &Coded, rows: usize) -> CodedBuilder {
        let offsets = std::array::from_fn(|_| {
            let mut offsets = Vec::with_capacity(rows + 1);
            offsets.push(0);
            offsets
        });
        let codes = Vec::with_capacity(like.codes().len() * rows / like.len().max(1) + SHORT);
        CodedBuilder { symbols: like.symbols.clone(), codes, offsets, nulls: NullBufferBuilder::new(rows) }
    }

    #[inline]
    pub fn append(&mut self, from: &Coded, rows: Range<usize>) {
        for (own, theirs) in self.offsets.iter_mut().zip([&from.code_offsets, &from.text_offsets]) {
            let shift = own[own.len() - 1].wrapping_sub(theirs[rows.start]);
            own.extend(theirs[rows.start + 1..][..rows.len()].iter().map(|end| end.wrapping_add(shift)));
        }
        let codes = from.code_offsets[rows.start] as usize..from.code_offsets[rows.end] as usize;
        append_bytes(&mut self.codes, &from.codes, codes);
        self.append_nulls(from, rows);
    }

    pub fn pick(&mut self, from: &Coded, rows: &[u32]) {
        let [code_offsets, text_offsets] = &mut self.offsets;
        pick_strings(&from.code_offsets, &from.codes, rows, code_offsets, &mut self.codes);
        pick_offsets(&from.text_offsets, rows, text_offsets);
        self.append_nulls(from, rows.iter().map(|&row| row as usize));
    }

    fn append_nulls(&mut self, from: &Coded, rows: impl ExactSizeIterator<Item = usize>) {
        match &from.nulls {
            None => self.nulls.append_n_non_nulls(rows.len()),
            Some(nulls) => rows.for_each(|row| self.nulls.append(nulls.is_valid(row))),
        }
    }

    pub fn finish(mut self) -> Result<ArrayRef> {
        Ok(Arc::new(Coded::new(self.symbols, self.codes, self.offsets, self.nulls.finish())?))
    }
}

// SAFETY: its length, nulls and data are those of the valid text column that it decodes to.
unsafe impl Array for Coded {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn to_data(&self) -> ArrayData {
        self.decode().expect("the codes have passed a checksum").to_data()
    }

    fn into_data(self) -> ArrayData {
        self.to_data()
    }

    fn data_type(&self) -> &DataType {
        &DataType::Utf8
    }

    fn slice(&self, start: usize, rows: usize) -> ArrayRef {
        Arc::new(Coded {
            symbols: self.symbols.clone(),
            codes: self.codes.clone(),
            code_offsets: self.code_offsets.slice(start, rows + 1),
            text_offsets: self.text_offsets.slice(start, rows + 1),
            nulls: self.nulls.as_ref().map(|nulls| nulls.slice(start, rows)),
            decoded: OnceLock::new(),
        })
    }

    fn len(&self) -> usize {
        self.text_offsets.len() - 1
    }

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn offset(&self) -> usize {
        0
    }

    fn nulls(&self) -> Option<&NullBuffer> {
        self.nulls.as_ref()
    }

    fn get_buffer_memory_size(&self) -> usize {
        let decoded = self.decoded.get().into_iter().flatten().map(Array::get_buffer_memory_size);
        let own = [&self.codes, self.code_offsets.inner(), self.text_offsets.inner()].map(Buffer::capacity);
        decoded.chain(own).sum()
    }

    fn get_array_memory_size(&self) -> usize {
        size_of::<Coded>() + self.get_buffer_memory_size()
    }
}
