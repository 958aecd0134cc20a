//! Gathers chosen rows of successive batches into one.

use arrow::array::{Array, ArrayData, ArrayRef, BooleanBufferBuilder, NullBufferBuilder, make_array};
use arrow::buffer::Buffer;
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::util::bit_util::get_bit;
use lg_columns::{Coded, CodedBuilder, SHORT};
use lg_types::{Result, error};

/// A column that rows are chosen from.
pub enum Source<'a> {
    Plain(ArrayData),
    Coded(&'a Coded),
}

impl Source<'_> {
    pub fn new(column: &dyn Array) -> Source<'_> {
        Coded::of(column).map_or_else(|| Source::Plain(column.to_data()), Source::Coded)
    }
}

/// One column. Its sources are all plain, or all have the same symbols.
pub enum Pile {
    Plain(Plain),
    Coded(CodedBuilder),
}

impl Pile {
    /// With room for `rows` rows like those of `source`.
    pub fn new(source: &Source, rows: usize) -> Pile {
        match source {
            Source::Plain(data) => Pile::Plain(Plain::new(data, rows)),
            Source::Coded(coded) => Pile::Coded(CodedBuilder::new(coded, rows)),
        }
    }

    pub fn add(&mut self, source: &Source, rows: &[u32]) {
        match (self, source) {
            (Pile::Plain(pile), Source::Plain(data)) => pile.add(data, rows),
            (Pile::Coded(pile), Source::Coded(coded)) => pile.pick(coded, rows),
            _ => unreachable!("a pile's sources are alike"),
        }
    }

    pub fn finish(self) -> Result<ArrayRef> {
        match self {
            Pile::Plain(pile) => pile.finish(),
            Pile::Coded(pile) => pile.finish(),
        }
    }
}

pub struct Plain {
    ty: DataType,
    nulls: NullBufferBuilder,
    values: Values,
}

enum Values {
    Flags(BooleanBufferBuilder),
    Two(Vec<i16>),
    Four(Vec<i32>),
    Eight(Vec<i64>),
    Sixteen(Vec<i128>),
    Fixed(usize, Vec<u8>),
    Strings(Vec<i32>, Vec<u8>),
}

impl Plain {
    fn new(data: &ArrayData, rows: usize) -> Plain {
        let ty = data.data_type().clone();
        let values = match (&ty, ty.primitive_width()) {
            (DataType::Boolean, _) => Values::Flags(BooleanBufferBuilder::new(rows)),
            (&DataType::FixedSizeBinary(width), _) => Values::Fixed(width as usize, Vec::new()),
            (_, Some(2)) => Values::Two(Vec::with_capacity(rows)),
            (_, Some(4)) => Values::Four(Vec::with_capacity(rows)),
            (_, Some(8)) => Values::Eight(Vec::with_capacity(rows)),
            (_, Some(_)) => Values::Sixteen(Vec::with_capacity(rows)),
            (_, None) => {
                let (mut offsets, own) = (Vec::with_capacity(rows + 1), data.buffer::<i32>(0));
                offsets.push(0);
                Values::Strings(
                    offsets,
                    Vec::with_capacity(
                        (own[data.len()] - own[0]) as usize * rows / data.len().max(1) + SHORT,
                    ),
                )
            }
        };
        Plain { ty, nulls: NullBufferBuilder::new(rows), values }
    }

    fn add(&mut self, data: &ArrayData, rows: &[u32]) {
        fn gather<T: ArrowNativeType>(data: &ArrayData, rows: &[u32], out: &mut Vec<T>) {
            let values = data.buffer::<T>(0);
            out.extend(rows.iter().map(|&row| values[row as usize]));
        }
        let positions = rows.iter().map(|&row| row as usize);
        match data.nulls() {
            None => self.nulls.append_n_non_nulls(rows.len()),
            Some(nulls) => positions.clone().for_each(|row| self.nulls.append(nulls.is_valid(row))),
        }
        match &mut self.values {
            Values::Flags(flags) => {
                positions.for_each(|row| flags.append(get_bit(&data.buffers()[0], data.offset() + row)))
            }
            Values::Two(out) => gather(data, rows, out),
            Values::Four(out) => gather(data, rows, out),
            Values::Eight(out) => gather(data, rows, out),
            Values::Sixteen(out) => gather(data, rows, out),
            Values::Fixed(width, out) => {
                let bytes = &data.buffers()[0][data.offset() * *width..];
                positions.for_each(|row| out.extend_from_slice(&bytes[row * *width..][..*width]));
            }
            Values::Strings(ends, out) => {
                lg_columns::pick_strings(data.buffer(0), &data.buffers()[1], rows, ends, out)
            }
        }
    }

    fn finish(mut self) -> Result<ArrayRef> {
        let (rows, nulls) = (self.nulls.len(), self.nulls.finish());
        let buffers: Vec<Buffer> = match self.values {
            Values::Flags(mut flags) => vec![flags.finish().into_inner()],
            Values::Two(values) => vec![values.into()],
            Values::Four(values) => vec![values.into()],
            Values::Eight(values) => vec![values.into()],
            Values::Sixteen(values) => vec![values.into()],
            Values::Fixed(_, bytes) => vec![bytes.into()],
            Values::Strings(offsets, bytes) if i32::try_from(bytes.len()).is_ok() => {
                vec![offsets.into(), bytes.into()]
            }
            Values::Strings(..) => {
                return Err(error!(LIMIT_EXCEEDED, "neighbouring rows hold over 2 GiB in one column"));
            }
        };
        let data = ArrayData::builder(self.ty).len(rows).buffers(buffers).nulls(nulls);
        // SAFETY: every value was copied whole from a valid column of this type, and the offsets fit.
        Ok(make_array(unsafe { data.build_unchecked() }))
    }
}
