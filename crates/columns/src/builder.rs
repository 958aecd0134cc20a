//! From values to a column.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::DataType;
use bigdecimal::ToPrimitive;
use lg_types::{Error, Result};
use lg_value::{Field, RowWriter, Type, Value, ValueRef};

/// Builds one column, value by value.
pub struct Builder(Column);

enum Column {
    Bool(BooleanBuilder),
    Int2(Int16Builder),
    Int4(Int32Builder),
    Int8(Int64Builder),
    Float4(Float32Builder),
    Float8(Float64Builder),
    Decimal(Decimal128Builder, u32),
    Text(StringBuilder),
    Bytes(BinaryBuilder),
    Uuid(FixedSizeBinaryBuilder),
    Date(Date32Builder),
    Time(Time64MicrosecondBuilder),
    Timestamp(TimestampMicrosecondBuilder),
    Packed(BinaryBuilder, RowWriter),
}

/// Runs `$body` on whichever Arrow builder the column has.
macro_rules! each {
    ($column:expr, $builder:ident => $body:expr) => {
        each!($column, $builder => $body; Bool Int2 Int4 Int8 Float4 Float8 Decimal Text Bytes Uuid Date Time Timestamp Packed)
    };
    ($column:expr, $builder:ident => $body:expr; $($variant:ident)*) => {
        match $column {
            $(Column::$variant($builder, ..) => $body,)*
        }
    };
}

impl Builder {
    pub fn new(ty: &Type, capacity: usize) -> Builder {
        let binary = || BinaryBuilder::with_capacity(capacity, capacity * 8);
        Builder(match crate::data_type(ty) {
            DataType::Boolean => Column::Bool(BooleanBuilder::with_capacity(capacity)),
            DataType::Int16 => Column::Int2(PrimitiveBuilder::with_capacity(capacity)),
            DataType::Int32 => Column::Int4(PrimitiveBuilder::with_capacity(capacity)),
            DataType::Int64 => Column::Int8(PrimitiveBuilder::with_capacity(capacity)),
            DataType::Float32 => Column::Float4(PrimitiveBuilder::with_capacity(capacity)),
            DataType::Float64 => Column::Float8(PrimitiveBuilder::with_capacity(capacity)),
            DataType::Date32 => Column::Date(PrimitiveBuilder::with_capacity(capacity)),
            DataType::Time64(_) => Column::Time(PrimitiveBuilder::with_capacity(capacity)),
            DataType::Utf8 => Column::Text(StringBuilder::with_capacity(capacity, capacity * 8)),
            DataType::FixedSizeBinary(n) => Column::Uuid(FixedSizeBinaryBuilder::with_capacity(capacity, n)),
            exact @ DataType::Decimal128(_, scale) => {
                Column::Decimal(PrimitiveBuilder::with_capacity(capacity).with_data_type(exact), scale as u32)
            }
            exact @ DataType::Timestamp(..) => {
                Column::Timestamp(PrimitiveBuilder::with_capacity(capacity).with_data_type(exact))
            }
            _ if crate::is_packed(ty) => Column::Packed(binary(), RowWriter::default()),
            _ => Column::Bytes(binary()),
        })
    }

    #[inline]
    pub fn push(&mut self, value: &Value) -> Result<()> {
        value.check()?;
        match (&mut self.0, value) {
            (column, Value::Null) => each!(column, builder => builder.append_null()),
            (Column::Bool(builder), Value::Bool(b)) => builder.append_value(*b),
            (Column::Int2(builder), Value::Int(n)) => builder.append_value(n.to_i16().ok_or_else(misfit)?),
            (Column::Int4(builder), Value::Int(n)) => builder.append_value(n.to_i32().ok_or_else(misfit)?),
            (Column::Int8(builder), Value::Int(n)) => builder.append_value(*n),
            (Column::Float4(builder), Value::Float(x)) => builder.append_value(*x as f32),
            (Column::Float8(builder), Value::Float(x)) => builder.append_value(*x),
            (Column::Text(builder), Value::Text(text)) => builder.append_value(text),
            (Column::Bytes(builder), Value::Bytes(bytes)) => builder.append_value(bytes),
            (Column::Uuid(builder), Value::Uuid(bytes)) => {
                builder.append_value(bytes).map_err(Error::internal)?
            }
            (Column::Date(builder), Value::Date(days)) => builder.append_value(*days),
            (Column::Time(builder), Value::Time(micros)) => builder.append_value(*micros),
            (Column::Timestamp(builder), Value::Timestamp(micros)) => builder.append_value(*micros),
            (Column::Decimal(builder, scale), Value::Numeric(number)) => {
                let (digits, own) = number.as_bigint_and_scale();
                let factor =
                    u32::try_from(i64::from(*scale) - own).ok().and_then(|up| 10i128.checked_pow(up));
                let digits =
                    digits.to_i128().zip(factor).and_then(|(digits, factor)| digits.checked_mul(factor));
                builder.append_value(digits.ok_or_else(misfit)?);
            }
            (Column::Packed(builder, writer), value) => {
                writer.push(value);
                builder.append_value(writer.bytes());
                writer.clear();
            }
            _ => return Err(misfit()),
        }
        Ok(())
    }

    #[inline]
    pub fn push_ref(&mut self, value: ValueRef<'_>) -> Result<()> {
        match (&mut self.0, value) {
            (_, ValueRef::Other(value)) => return self.push(&value),
            (Column::Text(builder), ValueRef::Text(text)) => builder.append_value(text),
            (Column::Bytes(builder), ValueRef::Bytes(bytes)) => builder.append_value(bytes),
            (Column::Decimal(builder, scale), ValueRef::Decimal(digits, own)) if own == *scale => {
                builder.append_value(digits)
            }
            (Column::Packed(builder, writer), value) => {
                writer.push_ref(&value);
                builder.append_value(writer.bytes());
                writer.clear();
            }
            (_, value) => return self.push(&value.into()),
        }
        Ok(())
    }

    #[inline]
    pub fn push_field(&mut self, field: Field<'_>) -> Result<()> {
        match &mut self.0 {
            Column::Int8(builder) if let Some(n) = field.as_i64() => builder.append_value(n),
            Column::Int4(builder) if let Some(Ok(n)) = field.as_i64().map(i32::try_from) => {
                builder.append_value(n)
            }
            Column::Timestamp(builder) if let Some(micros) = field.as_i64() => builder.append_value(micros),
            Column::Text(builder) if let Some(text) = field.as_str() => builder.append_value(text),
            _ => return self.push_ref(field.value()?),
        }
        Ok(())
    }

    /// Returns the column, and starts an empty one.
    pub fn finish(&mut self) -> ArrayRef {
        each!(&mut self.0, builder => Arc::new(builder.finish()))
    }
}

#[cold]
fn misfit() -> Error {
    Error::internal("a value does not have its column's type")
}
