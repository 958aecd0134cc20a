//! Converts rows and values to Arrow columns and back, losing nothing. Every column is flat.
//!
//! | SQL | Arrow |
//! |---|---|
//! | bool, int2, int4, int8, float4, float8 | their namesakes; oid is Int64 |
//! | numeric(p, s) of up to 38 digits | Decimal128 |
//! | strings, json, jsonb | Utf8; char(n) without its padding |
//! | bytea, enum, inet; uuid | Binary; FixedSizeBinary(16) |
//! | date, time, timestamp | Date32, Time64 and Timestamp in microseconds; `+00:00` marks timestamptz |
//! | other numerics, interval, array, record, char that keeps its spaces | Binary: a stored row of that one value |
//!
//! Where Arrow's order or equality is not SQL's, [`comparable`] gives a column whose are.

mod builder;
mod coded;
mod reader;
mod strings;
pub mod symbols;

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BinaryBuilder, StringArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Float32Type, Float64Type, TimeUnit};
use lg_types::{Error, Result};
use lg_value::{Layout, Row, RowWriter, Type, Value, key};

pub use builder::Builder;
pub use coded::{Coded, CodedBuilder, concat, filter, plain};
pub use reader::Reader;
use strings::append_bytes;
pub use strings::{SHORT, pick_strings};

pub fn data_type(ty: &Type) -> DataType {
    match *ty {
        Type::Bool => DataType::Boolean,
        Type::Int2 => DataType::Int16,
        Type::Int4 => DataType::Int32,
        Type::Int8 | Type::Oid => DataType::Int64,
        Type::Float4 => DataType::Float32,
        Type::Float8 => DataType::Float64,
        Type::Numeric(Some((precision @ ..=38, scale @ 0..))) if scale as u16 <= precision => {
            DataType::Decimal128(precision as u8, scale as i8)
        }
        Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Name | Type::Byte => DataType::Utf8,
        Type::Json | Type::Jsonb | Type::Void | Type::Unknown => DataType::Utf8,
        Type::Reference | Type::Regtype => DataType::Utf8,
        Type::Padded | Type::Enum(_) | Type::Inet | Type::Cidr => DataType::Binary,
        Type::Uuid => DataType::FixedSizeBinary(16),
        Type::Date => DataType::Date32,
        Type::Time => DataType::Time64(TimeUnit::Microsecond),
        Type::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        Type::TimestampTz => DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into())),
        Type::Bytea
        | Type::Numeric(_)
        | Type::Interval
        | Type::Array(_)
        | Type::Vector
        | Type::Record(_)
        | Type::OldRecord(_) => DataType::Binary,
    }
}

/// Arrow has no exact counterpart, so each value is held as a stored row.
pub fn is_packed(ty: &Type) -> bool {
    !ty.is_bytes() && data_type(ty) == DataType::Binary
}

pub fn from_values<'a>(ty: &Type, values: impl IntoIterator<Item = &'a Value>) -> Result<ArrayRef> {
    let mut values = values.into_iter();
    let mut builder = Builder::new(ty, values.size_hint().0);
    values.try_for_each(|value| builder.push(value))?;
    Ok(builder.finish())
}

/// A text or binary column, of the bytes between each offset and the next.
pub fn from_offsets(
    ty: &DataType,
    offsets: Vec<i32>,
    bytes: Vec<u8>,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    assemble(ty, OffsetBuffer::new(offsets.into()), bytes, nulls, false)
}

fn assemble(
    ty: &DataType,
    offsets: OffsetBuffer<i32>,
    bytes: Vec<u8>,
    nulls: Option<NullBuffer>,
    is_surely_ascii: bool,
) -> Result<ArrayRef> {
    let is_ascii = *ty == DataType::Utf8 && (is_surely_ascii || bytes.is_ascii());
    let binary = BinaryArray::try_new(offsets, bytes.into(), nulls).map_err(Error::internal)?;
    Ok(if is_ascii {
        let (offsets, bytes, nulls) = binary.into_parts();
        // SAFETY: the parts made a valid binary column, and ASCII is UTF-8 wherever it is cut.
        Arc::new(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) })
    } else if *ty == DataType::Utf8 {
        Arc::new(StringArray::try_from_binary(binary).map_err(Error::internal)?)
    } else {
        Arc::new(binary)
    })
}

pub fn to_values(ty: &Type, array: &dyn Array) -> Result<Vec<Value>> {
    let reader = Reader::new(ty, array)?;
    (0..array.len()).map(|index| reader.value(index)).collect()
}

/// One array for each position in `projection`, in that order. Short rows get the `missing` values.
pub fn from_rows<'a>(
    layout: &Layout,
    projection: &[usize],
    rows: impl IntoIterator<Item = &'a Row>,
) -> Result<Vec<ArrayRef>> {
    let rows = rows.into_iter();
    let mut builders: Vec<Option<Builder>> = Vec::new();
    builders.resize_with(projection.iter().max().map_or(0, |last| last + 1), || None);
    for &position in projection {
        builders[position] = Some(Builder::new(&layout.columns[position].ty, rows.size_hint().0));
    }
    for row in rows {
        let mut fields = row.fields()?;
        for (builder, column) in builders.iter_mut().zip(&layout.columns) {
            match (builder, fields.next().transpose()?) {
                (Some(builder), Some(field)) => builder.push_field(field)?,
                (Some(builder), None) => builder.push(&column.missing)?,
                (None, _) => {}
            }
        }
    }
    let arrays: Vec<_> = builders.iter_mut().map(|builder| builder.as_mut().map(Builder::finish)).collect();
    Ok(projection.iter().filter_map(|&position| arrays[position].clone()).collect())
}

/// Rows from the layout's first `arrays.len()` columns.
pub fn to_rows(layout: &Layout, arrays: &[ArrayRef]) -> Result<Vec<Row>> {
    let readers = layout.columns.iter().zip(arrays).map(|(column, array)| Reader::new(&column.ty, array));
    let readers = readers.collect::<Result<Vec<_>>>()?;
    let mut writer = RowWriter::default();
    let row = |index| {
        readers.iter().try_for_each(|reader| reader.write(index, &mut writer))?;
        Ok(writer.finish())
    };
    (0..arrays.first().map_or(0, |array| array.len())).map(row).collect()
}

/// Arrow compares this type's values as SQL does.
pub fn compares_natively(ty: &Type) -> bool {
    !is_packed(ty) && !matches!(ty, Type::Float4 | Type::Float8 | Type::Jsonb)
}

/// A column that Arrow sorts, hashes and compares as SQL does this one: `1.0` equals `1.00`, `1 day`
/// equals `24 hours`, and `-0` equals `0`. It has the same Arrow type, but packed values become keys.
pub fn comparable(ty: &Type, array: &ArrayRef) -> Result<ArrayRef> {
    // Adding zero turns -0 into 0.
    let plain = |x: f64| if x.is_nan() { f64::NAN.abs() } else { x + 0.0 };
    if let Some(floats) = array.as_primitive_opt::<Float64Type>() {
        return Ok(Arc::new(floats.unary::<_, Float64Type>(plain)));
    }
    if let Some(floats) = array.as_primitive_opt::<Float32Type>() {
        return Ok(Arc::new(floats.unary::<_, Float32Type>(|x| plain(x.into()) as f32)));
    }
    if *ty == Type::Jsonb {
        let values = to_values(ty, array)?;
        return from_values(
            ty,
            &Vec::from_iter(values.iter().map(|value| value.comparable(ty).into_owned())),
        );
    }
    if !is_packed(ty) {
        return Ok(array.clone());
    }
    let mut keys = BinaryBuilder::new();
    for value in to_values(ty, array)? {
        keys.append_option((!value.is_null()).then(|| key::encode([&*value.comparable(ty)])).as_deref());
    }
    Ok(Arc::new(keys.finish()))
}
