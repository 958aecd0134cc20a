//! A batch as bytes: its row count, and then each column. Both ends know the types.
//!
//! A column is a flag and a bitmap for its NULLs, and then its values. Whatever is held as an integer is
//! packed in [`bits`]. Text is its packed lengths, and then its bytes, or their codes by one of the [`Tables`].

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Schema};
use bytes::BufMut;
use lg_columns::Coded;
use lg_columns::symbols::{Coder, Symbols};
use lg_types::{Error, Result};

use super::bits;
use super::symbols::{Coders, Tables};
use crate::batch::{self, Batch};

/// Adds the tables that it names to `symbols`. Without those, no column may be [`Coded`].
pub fn encode(batch: &Batch, symbols: Option<(&Coders, &mut Tables)>, out: &mut Vec<u8>) {
    let (coders, mut tables) = symbols.unzip();
    out.put_u32_le(batch.rows as u32);
    for (position, column) in batch.columns.iter().enumerate() {
        let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
        out.put_u8(nulls.is_some().into());
        nulls.inspect(|nulls| put_bitmap(nulls.inner(), out));
        if let Some(offsets) = batch::offsets(column) {
            let lengths = offsets.iter().zip(&offsets[1..]).map(|(start, end)| i64::from(end - start));
            bits::pack(&Vec::from_iter(lengths), out);
            // The position of their table, from one, or zero for plain bytes. Then how many there are.
            out.put_u64_le(0);
            let start = out.len();
            let table =
                put_text(column, coders.and_then(|coders| coders.get(position)), out).map_or(0, |own| {
                    let tables = tables.as_deref_mut().expect("codes travel with their tables");
                    1 + tables.iter().position(|known| known == own).unwrap_or_else(|| {
                        tables.push(own.clone());
                        tables.len() - 1
                    })
                });
            let header = [table, out.len() - start].map(|number| (number as u32).to_le_bytes());
            out[start - 8..start].copy_from_slice(header.as_flattened());
        } else if let Some(flags) = column.as_boolean_opt() {
            put_bitmap(flags.values(), out);
        } else if let Some(fixed) = column.as_fixed_size_binary_opt() {
            out.extend_from_slice(fixed.value_data());
        } else {
            put_numbers(&column.to_data(), out);
        }
    }
}

/// Appends a column's codes, and returns their table. Or appends its bytes, if codes would be no shorter.
fn put_text<'a>(
    column: &'a dyn Array,
    coder: Option<&'a Coder>,
    out: &mut Vec<u8>,
) -> Option<&'a Arc<Symbols>> {
    if let Some(coded) = Coded::of(column) {
        out.extend_from_slice(coded.codes());
        return Some(coded.symbols());
    }
    let ((offsets, bytes), start) = (batch::strings(column)?, out.len());
    let text = &bytes[offsets[0] as usize..offsets[column.len()] as usize];
    if let Some(coder) = coder {
        coder.code(text, out);
        if out.len() - start < text.len() {
            return Some(coder.symbols());
        }
        out.truncate(start);
    }
    out.extend_from_slice(text);
    None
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

pub fn decode(mut input: &[u8], schema: &Schema, tables: &Tables) -> Result<Batch> {
    let mut batch = || {
        let rows = take_length(&mut input)?;
        let columns =
            schema.fields().iter().map(|field| take_column(&mut input, field.data_type(), rows, tables));
        Some(Batch { columns: columns.collect::<Option<_>>()?, rows }).filter(|_| input.is_empty())
    };
    batch().ok_or_else(|| Error::internal("a batch of query data is damaged"))
}

fn take_column(input: &mut &[u8], ty: &DataType, rows: usize, tables: &Tables) -> Option<ArrayRef> {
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
            let (table, length) = (take_length(input)?, take_length(input)?);
            let bytes = input.split_off(..length)?;
            return match table.checked_sub(1) {
                None => lg_columns::from_offsets(ty, offsets, bytes.to_vec(), nulls).ok(),
                Some(table) => {
                    tables.get(table)?.column(ty, OffsetBuffer::new(offsets.into()), bytes, nulls).ok()
                }
            };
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

    /// As a scan gives it, with symbols that were learnt from `like`.
    pub fn coded(batch: &Batch, like: &str) -> Batch {
        let coder = Coder::learn(&[like.repeat(50).as_bytes()], false);
        let code = |column: &ArrayRef| -> ArrayRef {
            let Some(texts) = column.as_string_opt::<i32>() else { return column.clone() };
            let values = Vec::from_iter(texts.iter().map(|text| text.unwrap_or("").as_bytes()));
            let (codes, counts) = coder.code_each(&values);
            let offsets = [
                OffsetBuffer::from_lengths(counts.iter().map(|&count| count as usize)).to_vec(),
                OffsetBuffer::from_lengths(values.iter().map(|value| value.len())).to_vec(),
            ];
            Arc::new(Coded::new(coder.symbols().clone(), codes, offsets, column.nulls().cloned()).unwrap())
        };
        Batch { columns: batch.columns.iter().map(code).collect(), rows: batch.rows }
    }

    #[tokio::test]
    async fn batches_come_back_with_any_symbols_and_cut_ones_are_refused() {
        let (none, learnt) = (Coders::new(0, 0), Coders::new(9, usize::MAX));
        learnt.learn(&[&sample(30_000).0]).await;
        for rows in [0, 1, 9, 2000] {
            let (batch, schema) = sample(rows);
            let stored = coded(&batch, "crate of tea жжжж");
            let sizes = [(&batch, &none), (&batch, &learnt), (&stored, &none)].map(|(sent, coders)| {
                let (mut bytes, mut tables) = (Vec::new(), Tables::new());
                encode(sent, Some((coders, &mut tables)), &mut bytes);
                assert_eq!(decode(&bytes, &schema, &tables).unwrap().columns, batch.columns);
                assert!(decode(&bytes[..bytes.len() - 1], &schema, &tables).is_err());
                bytes.len()
            });
            assert!(rows < 9 || sizes[1].max(sizes[2]) < sizes[0], "{sizes:?}");
        }
    }

    #[test]
    fn coded_rows_are_picked_and_joined_up_as_plain_ones_are() {
        let (whole, schema) = sample(300);
        let [batch, one, other] =
            [whole.clone(), coded(&whole, "of tea"), coded(&whole, "жж")].map(|all| all.slice(7, 200));
        let mask = BooleanArray::from_iter((0..200).map(|row| (row % 11 > 0).then_some(row % 7 < 5)));
        let picks = UInt32Array::from_iter_values((0..500).map(|nth| nth * 7 % 200));
        let work = |first: &Batch, second: &Batch| {
            Batch::concat(vec![first.filter(&mask).unwrap(), second.take(&picks).unwrap()], &schema).unwrap()
        };
        let expected = work(&batch, &batch);
        for (second, stays_coded) in [(&one, true), (&other, false), (&batch, false)] {
            let result = work(&one, second);
            assert_eq!(
                (Coded::of(&result.columns[5]).is_some(), result.bytes()),
                (stays_coded, expected.bytes())
            );
            assert_eq!(
                result.slice(9, 5).compacted().unwrap().plain().unwrap().columns,
                expected.slice(9, 5).columns
            );
            assert_eq!(result.plain().unwrap().columns, expected.columns);
        }
    }
}
