//! A batch as bytes: its row count, and then each column. Both ends know the types.
//!
//! A column is a flag and a bitmap for its NULLs, and then its values. Whatever is held as an integer is
//! packed in [`bits`]. Text is its packed lengths, and then its bytes or their [`symbols`](super::symbols).

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Schema};
use bytes::BufMut;
use lg_types::{Error, Result};

use super::bits;
use super::symbols::{Decoders, Encoders};
use crate::batch::{self, Batch};

pub fn encode(batch: &Batch, symbols: Option<&Encoders>, out: &mut Vec<u8>) {
    out.put_u32_le(batch.rows as u32);
    for (position, column) in batch.columns.iter().enumerate() {
        let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
        out.put_u8(nulls.is_some().into());
        nulls.inspect(|nulls| put_bitmap(nulls.inner(), out));
        if let Some((offsets, bytes)) = batch::strings(column) {
            let lengths = offsets.iter().zip(&offsets[1..]).map(|(start, end)| i64::from(end - start));
            bits::pack(&Vec::from_iter(lengths), out);
            let (bytes, header) = (&bytes[offsets[0] as usize..offsets[batch.rows] as usize], out.len());
            // The length of the codes, or zero if the bytes follow as they are.
            out.put_u32_le(0);
            if symbols.is_some_and(|symbols| symbols.compress(position, bytes, out)) {
                let codes = (out.len() - header - 4) as u32;
                out[header..header + 4].copy_from_slice(&codes.to_le_bytes());
            } else {
                out.extend_from_slice(bytes);
            }
        } else if let Some(flags) = column.as_boolean_opt() {
            put_bitmap(flags.values(), out);
        } else if let Some(fixed) = column.as_fixed_size_binary_opt() {
            out.extend_from_slice(fixed.value_data());
        } else {
            put_numbers(&column.to_data(), out);
        }
    }
}

fn put_bitmap(bitmap: &BooleanBuffer, out: &mut Vec<u8>) {
    out.extend_from_slice(&bitmap.sliced()[..bitmap.len().div_ceil(8)]);
}

fn put_numbers(data: &ArrayData, out: &mut Vec<u8>) {
    fn put<T: ArrowNativeType>(data: &ArrayData, out: &mut Vec<u8>, part: impl Fn(T) -> i64) {
        bits::pack(
            &Vec::from_iter(data.buffer::<T>(0)[..data.len()].iter().map(|&number| part(number))),
            out,
        );
    }
    match data.data_type().primitive_width() {
        Some(2) => put::<i16>(data, out, i64::from),
        Some(4) => put::<i32>(data, out, i64::from),
        Some(8) => bits::pack(&data.buffer(0)[..data.len()], out),
        _ => {
            // The second half is what the first leaves over, so it is usually zero and takes no room.
            put::<i128>(data, out, |number| number as i64);
            put::<i128>(data, out, |number| (number.wrapping_sub((number as i64).into()) >> 64) as i64);
        }
    }
}

pub fn decode(mut input: &[u8], schema: &Schema, symbols: &Decoders) -> Result<Batch> {
    let mut batch = || {
        let rows = take_length(&mut input)?;
        let fields = schema.fields().iter().enumerate();
        let columns = fields.map(|(position, field)| {
            take_column(&mut input, field.data_type(), rows, |codes, length| {
                symbols.decompress(position, codes, length)
            })
        });
        Some(Batch { columns: columns.collect::<Option<_>>()?, rows }).filter(|_| input.is_empty())
    };
    batch().ok_or_else(|| Error::internal("a batch of query data is damaged"))
}

fn take_column(
    input: &mut &[u8],
    ty: &DataType,
    rows: usize,
    decompress: impl Fn(&[u8], usize) -> Option<Vec<u8>>,
) -> Option<ArrayRef> {
    let nulls = match input.split_off_first()? {
        0 => None,
        _ => Some(NullBuffer::new(BooleanBuffer::new(input.split_off(..rows.div_ceil(8))?.into(), 0, rows))),
    };
    let values: Buffer = match (ty, ty.primitive_width()) {
        (DataType::Utf8 | DataType::Binary, _) => {
            let (mut offsets, mut end) = (Vec::with_capacity(rows + 1), 0i32);
            offsets.push(0);
            bits::unpack(input, rows, &mut offsets, move |length| {
                end = end.wrapping_add(length as i32);
                end
            })?;
            let bytes = match (take_length(input)?, usize::try_from(offsets[rows]).ok()?) {
                (0, length) => input.split_off(..length)?.to_vec(),
                (codes, length) => decompress(input.split_off(..codes)?, length)?,
            };
            return lg_columns::from_offsets(ty, offsets, bytes, nulls).ok();
        }
        (DataType::Boolean, _) => input.split_off(..rows.div_ceil(8))?.into(),
        (DataType::FixedSizeBinary(width), _) => input.split_off(..rows * *width as usize)?.into(),
        (_, Some(2)) => take_numbers(input, rows, |number| number as i16)?.into(),
        (_, Some(4)) => take_numbers(input, rows, |number| number as i32)?.into(),
        (_, Some(8)) => take_numbers(input, rows, |number| number)?.into(),
        _ => {
            let mut numbers = take_numbers(input, rows, i128::from)?;
            for (number, high) in numbers.iter_mut().zip(take_numbers(input, rows, |high| high)?) {
                *number = number.wrapping_add(i128::from(high) << 64);
            }
            numbers.into()
        }
    };
    ArrayData::builder(ty.clone()).len(rows).add_buffer(values).nulls(nulls).build().map(make_array).ok()
}

fn take_length(input: &mut &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(input.split_off(..4)?.try_into().ok()?) as usize)
}

fn take_numbers<T: Copy + Default>(
    input: &mut &[u8],
    rows: usize,
    convert: impl FnMut(i64) -> T,
) -> Option<Vec<T>> {
    let mut numbers = Vec::with_capacity(rows);
    bits::unpack(input, rows, &mut numbers, convert).map(|()| numbers)
}

#[cfg(test)]
pub mod tests {
    use std::sync::Arc;

    use arrow::array::*;
    use arrow::datatypes::{Field, SchemaRef};

    use super::*;

    /// A column of each kind of layout, with NULLs and extremes. It starts in the middle of its buffers.
    pub fn sample(rows: usize) -> (Batch, SchemaRef) {
        let rng = &mut fastrand::Rng::with_seed(rows as u64);
        let numbers: Vec<_> =
            (0..rows + 3).map(|_| (rng.u8(..5) > 0).then(|| rng.i128(..) >> rng.u32(..128))).collect();
        let each = || numbers.iter().copied();
        let columns: Vec<ArrayRef> = vec![
            Arc::new(BooleanArray::from_iter(each().map(|n| n.map(|n| n % 2 == 0)))),
            Arc::new(Int16Array::from_iter(each().map(|n| n.map(|n| n as i16)))),
            Arc::new(Date32Array::from_iter_values(each().map(|n| n.unwrap_or(0) as i32 % 100))),
            Arc::new(Float64Array::from_iter(each().map(|n| n.map(|n| n as f64)))),
            Arc::new(Decimal128Array::from_iter(each().map(|n| n.or(Some(i128::MAX))))),
            Arc::new(StringArray::from_iter(each().map(|n| n.map(|n| format!("crate {} of tea", n % 1000))))),
            Arc::new(StringArray::from_iter(each().map(|n| n.map(|n| "ж".repeat(n as usize % 30))))),
            Arc::new(BinaryArray::from_iter(each().map(|n| n.map(i128::to_le_bytes)))),
            Arc::new(
                FixedSizeBinaryArray::try_from_sparse_iter_with_size(
                    each().map(|n| n.map(i128::to_le_bytes)),
                    16,
                )
                .unwrap(),
            ),
        ];
        let fields: Vec<_> =
            columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect();
        (Batch { columns, rows: rows + 3 }.slice(3, rows), Arc::new(Schema::new(fields)))
    }

    #[test]
    fn batches_come_back_with_any_symbols_and_cut_ones_are_refused() {
        let encoders = Encoders::train(&[&sample(500).0], usize::MAX);
        let decoders = Decoders::parse(&encoders.description).unwrap();
        for rows in [0, 1, 9, 2000] {
            let (batch, schema) = sample(rows);
            let sizes = [None, Some(&encoders)].map(|symbols| {
                let mut bytes = Vec::new();
                encode(&batch, symbols, &mut bytes);
                assert_eq!(decode(&bytes, &schema, &decoders).unwrap().columns, batch.columns);
                assert!(decode(&bytes[..bytes.len() - 1], &schema, &decoders).is_err());
                bytes.len()
            });
            assert!(rows < 9 || sizes[1] < sizes[0], "{sizes:?}");
        }
    }
}
