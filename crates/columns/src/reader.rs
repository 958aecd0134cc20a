//! From a column to values.

use arrow::array::*;
use arrow::buffer::NullBuffer;
use arrow::datatypes::*;
use lg_types::{Error, Result};
use lg_value::{Row, RowWriter, Type, Value, ValueRef};

/// Reads one column, value by value.
pub struct Reader<'a> {
    nulls: Option<&'a NullBuffer>,
    column: Column<'a>,
}

enum Column<'a> {
    Null,
    Bool(&'a BooleanArray),
    Int2(&'a [i16]),
    Int4(&'a [i32]),
    Int8(&'a [i64]),
    Float4(&'a [f32]),
    Float8(&'a [f64]),
    Decimal(&'a [i128], u32),
    Text(&'a StringArray),
    TextView(&'a StringViewArray),
    Bytes(&'a BinaryArray),
    Uuid(&'a [[u8; 16]]),
    Date(&'a [i32]),
    Time(&'a [i64]),
    Timestamp(&'a [i64]),
    Packed(&'a BinaryArray),
}

impl<'a> Reader<'a> {
    /// Also accepts Utf8View for text, any width of integer, and an array of Arrow's null type.
    pub fn new(ty: &Type, array: &'a dyn Array) -> Result<Reader<'a>> {
        fn values<T: ArrowPrimitiveType>(array: &dyn Array) -> &[T::Native] {
            array.as_primitive::<T>().values()
        }
        let column = match *array.data_type() {
            DataType::Null => Column::Null,
            DataType::Boolean => Column::Bool(array.as_boolean()),
            DataType::Int16 => Column::Int2(values::<Int16Type>(array)),
            DataType::Int32 => Column::Int4(values::<Int32Type>(array)),
            DataType::Int64 => Column::Int8(values::<Int64Type>(array)),
            DataType::Float32 => Column::Float4(values::<Float32Type>(array)),
            DataType::Float64 => Column::Float8(values::<Float64Type>(array)),
            DataType::Decimal128(_, scale @ 0..) => {
                Column::Decimal(values::<Decimal128Type>(array), scale as u32)
            }
            DataType::Utf8 => Column::Text(array.as_string()),
            DataType::Utf8View => Column::TextView(array.as_string_view()),
            DataType::Binary if ty.is_bytes() => Column::Bytes(array.as_binary()),
            DataType::Binary => Column::Packed(array.as_binary()),
            DataType::FixedSizeBinary(16) => {
                Column::Uuid(array.as_fixed_size_binary().value_data().as_chunks().0)
            }
            DataType::Date32 => Column::Date(values::<Date32Type>(array)),
            DataType::Time64(TimeUnit::Microsecond) => Column::Time(values::<Time64MicrosecondType>(array)),
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                Column::Timestamp(values::<TimestampMicrosecondType>(array))
            }
            ref other => return Err(Error::internal(format!("a column of {ty} is held as {other}"))),
        };
        Ok(Reader { nulls: array.nulls(), column })
    }

    #[inline]
    pub fn get(&self, index: usize) -> Result<ValueRef<'a>> {
        Ok(ValueRef::Other(match self.column {
            _ if self.nulls.is_some_and(|nulls| nulls.is_null(index)) => Value::Null,
            Column::Null => Value::Null,
            Column::Bool(array) => array.value(index).into(),
            Column::Int2(values) => values[index].into(),
            Column::Int4(values) => values[index].into(),
            Column::Int8(values) => values[index].into(),
            Column::Float4(values) => f64::from(values[index]).into(),
            Column::Float8(values) => values[index].into(),
            Column::Uuid(values) => Value::Uuid(values[index]),
            Column::Date(values) => Value::Date(values[index]),
            Column::Time(values) => Value::Time(values[index]),
            Column::Timestamp(values) => Value::Timestamp(values[index]),
            Column::Decimal(values, scale) => return Ok(ValueRef::Decimal(values[index], scale)),
            Column::Text(array) => return Ok(ValueRef::Text(array.value(index))),
            Column::TextView(array) => return Ok(ValueRef::Text(array.value(index))),
            Column::Bytes(array) => return Ok(ValueRef::Bytes(array.value(index))),
            Column::Packed(array) => return Row::first(array.value(index)),
        }))
    }

    pub fn value(&self, index: usize) -> Result<Value> {
        self.get(index).map(Value::from)
    }

    #[inline]
    pub(crate) fn write(&self, index: usize, writer: &mut RowWriter) -> Result<()> {
        self.get(index).map(|value| writer.push_ref(&value))
    }
}
