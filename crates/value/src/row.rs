//! Stored rows: a version byte, then each value as a tag and its payload (docs/formats/row.md).
//!
//! A row describes itself, so reading one needs no types, and an update copies the values it leaves alone.

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, ToPrimitive};
use bytes::Bytes;
use lg_types::release::formats;
use lg_types::{Error, Result, error};
use serde::{Deserialize, Serialize};

use crate::{Interval, Type, Value, ValueRef};

const VERSION: u8 = formats::ROW.fixed();

const NULL: u8 = 0;
const FALSE: u8 = 1;
const TRUE: u8 = 2;
const FLOAT: u8 = 3;
const UUID: u8 = 4;
const INTERVAL: u8 = 5;
// A four-byte length follows these.
const LONG_TEXT: u8 = 6;
const BYTES: u8 = 7;
const NUMERIC: u8 = 8;
const ARRAY: u8 = 9;
const PADDED: u8 = 10;
// The low four bits of these count the bytes that follow.
const INT: u8 = 0x10;
const DATE: u8 = 0x20;
const TIME: u8 = 0x30;
const TIMESTAMP: u8 = 0x40;
const DECIMAL: u8 = 0x50;
// The low seven bits count the bytes that follow.
const TEXT: u8 = 0x80;

/// Past this, a row is damaged. An operator may wrap the deepest value a few times more.
const MAX_NESTING: u32 = Type::MAX_NESTING + 8;

/// One encoded row: a value for each column that its layout had when it was written, key included.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row(pub Bytes);

impl Row {
    /// A row passes through its owner's thread in one piece.
    const MAX_BYTES: usize = 16 << 20;

    pub fn check_size(&self) -> Result<()> {
        match self.0.len() {
            ..=Row::MAX_BYTES => Ok(()),
            bytes => {
                Err(error!(LIMIT_EXCEEDED, "a row of {bytes} bytes is over the limit of {}", Row::MAX_BYTES))
            }
        }
    }

    pub fn encode<'a>(values: impl IntoIterator<Item = &'a Value>) -> Row {
        let mut writer = RowWriter::default();
        values.into_iter().for_each(|value| writer.push(value));
        writer.into_row()
    }

    /// The stored values. [`Layout::decode`](crate::Layout::decode) adds those of newer columns.
    pub fn decode(&self) -> Result<Vec<Value>> {
        let mut values = Vec::with_capacity(16);
        for field in self.fields()? {
            values.push(field?.to_value()?);
        }
        Ok(values)
    }

    /// One stored value, or `None` past the last.
    pub fn get(&self, column: usize) -> Result<Option<Value>> {
        let mut fields = Fields::of(&self.0)?;
        for _ in 0..column {
            fields.split();
        }
        fields.next().map(|field| field?.to_value()).transpose()
    }

    /// The stored values, still encoded.
    pub fn fields(&self) -> Result<impl Iterator<Item = Result<Field<'_>>>> {
        Fields::of(&self.0)
    }

    /// The first value of the row that has these bytes.
    pub fn first(row: &[u8]) -> Result<ValueRef<'_>> {
        Fields::of(row)?.next().ok_or_else(damaged)??.value()
    }
}

#[cold]
fn damaged() -> Error {
    error!(DATA_CORRUPTED, "a stored row is damaged")
}

/// Yields an error for ever once it meets damage, so that skipping cannot hide it.
struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    fn of(row: &[u8]) -> Result<Fields<'_>> {
        match row.split_first() {
            Some((&VERSION, rest)) => Ok(Fields(rest)),
            Some((version, _)) => Err(error!(DATA_CORRUPTED, "row format version {version} is unknown")),
            None => Err(damaged()),
        }
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = Result<Field<'a>>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        (!self.0.is_empty()).then(|| self.split().ok_or_else(damaged))
    }
}

impl<'a> Fields<'a> {
    /// Takes the next field. At the end, and at damage, it takes nothing.
    #[inline]
    fn split(&mut self) -> Option<Field<'a>> {
        let (&tag, rest) = self.0.split_first()?;
        let length = match tag {
            TEXT.. => Some(usize::from(tag - TEXT)),
            INT.. => Some(usize::from(tag & 0xf)),
            NULL | FALSE | TRUE => Some(0),
            FLOAT => Some(8),
            UUID | INTERVAL => Some(16),
            _ => rest.first_chunk().map(|length| 4 + u32::from_le_bytes(*length) as usize),
        };
        let (payload, rest) = rest.split_at_checked(length?)?;
        self.0 = rest;
        Some(Field { tag, payload })
    }
}

/// One encoded value of a row.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    tag: u8,
    payload: &'a [u8],
}

impl<'a> Field<'a> {
    pub fn is_null(self) -> bool {
        self.tag == NULL
    }

    /// An integer or timestamp, the commonest values, without building a [`Value`].
    #[inline]
    pub fn as_i64(self) -> Option<i64> {
        matches!(self.tag & 0xf0, INT | TIMESTAMP).then(|| short(self.payload))
    }

    #[inline]
    pub fn as_str(self) -> Option<&'a str> {
        match self.tag {
            TEXT.. => str::from_utf8(self.payload).ok(),
            LONG_TEXT => str::from_utf8(&self.payload[4..]).ok(),
            _ => None,
        }
    }

    #[inline]
    pub fn value(self) -> Result<ValueRef<'a>> {
        self.read(0).ok_or_else(damaged)
    }

    #[inline]
    fn to_value(self) -> Result<Value> {
        match self.as_str() {
            Some(text) => Ok(text.into()),
            None if self.tag & 0xf0 == INT => Ok(Value::Int(short(self.payload))),
            None => self.value().map(Value::from),
        }
    }

    #[inline]
    fn read(self, depth: u32) -> Option<ValueRef<'a>> {
        let Field { tag, payload } = self;
        let int = || short(payload);
        let value = match (tag, tag & 0xf0) {
            (TEXT.. | LONG_TEXT, _) => return self.as_str().map(ValueRef::Text),
            (_, INT) => Value::Int(int()),
            (_, TIMESTAMP) => Value::Timestamp(int()),
            (_, DATE) => Value::Date(int() as i32),
            (_, TIME) => Value::Time(int()),
            (_, DECIMAL) => {
                let (&scale, digits) = payload.split_first()?;
                return Some(ValueRef::Decimal(signed(digits), scale.into()));
            }
            (NULL, _) => Value::Null,
            (FALSE | TRUE, _) => Value::Bool(tag == TRUE),
            (FLOAT, _) => Value::Float(f64::from_le_bytes(*payload.first_chunk()?)),
            (UUID, _) => Value::Uuid(*payload.first_chunk()?),
            (INTERVAL, _) => Value::Interval(Interval {
                months: signed(&payload[..4]) as i32,
                days: signed(&payload[4..8]) as i32,
                micros: signed(&payload[8..]) as i64,
            }),
            (BYTES, _) => return Some(ValueRef::Bytes(&payload[4..])),
            (NUMERIC, _) => {
                let (scale, digits) = payload[4..].split_first_chunk()?;
                BigDecimal::new(BigInt::from_signed_bytes_le(digits), u16::from_le_bytes(*scale).into())
                    .into()
            }
            (PADDED, _) => Value::Padded(str::from_utf8(&payload[4..]).ok()?.into()),
            (ARRAY, _) if depth < MAX_NESTING => read_array(&payload[4..], depth + 1)?,
            _ => return None,
        };
        Some(ValueRef::Other(value))
    }
}

fn read_array(items: &[u8], depth: u32) -> Option<Value> {
    Fields(items).map(|item| Some(item.ok()?.read(depth)?.into())).collect::<Option<_>>().map(Value::Array)
}

/// Reads a little-endian two's complement number of up to 16 bytes.
#[inline]
fn signed(bytes: &[u8]) -> i128 {
    let sign = bytes.last().map_or(0, |&top| i128::from(top as i8 >> 7));
    bytes.iter().rev().fold(sign, |number, &byte| number << 8 | i128::from(byte))
}

/// As [`signed`], for up to 8 bytes.
#[inline]
fn short(bytes: &[u8]) -> i64 {
    let sign = bytes.last().map_or(0, |&top| i64::from(top as i8 >> 7));
    bytes.iter().rev().fold(sign, |number, &byte| number << 8 | i64::from(byte))
}

/// The fewest bytes that hold `number` in two's complement. Zero takes none.
#[inline]
fn width(number: i128) -> usize {
    let bits = 129 - (number ^ number >> 127).leading_zeros() as usize;
    if number == 0 { 0 } else { bits.div_ceil(8) }
}

/// Builds rows value by value.
pub struct RowWriter(Vec<u8>);

impl Default for RowWriter {
    fn default() -> RowWriter {
        RowWriter::with_capacity(128)
    }
}

impl RowWriter {
    pub fn with_capacity(bytes: usize) -> RowWriter {
        let mut buffer = Vec::with_capacity(bytes);
        buffer.push(VERSION);
        RowWriter(buffer)
    }

    /// Returns the row in an allocation of its exact size, and starts the next one.
    pub fn finish(&mut self) -> Row {
        let row = Row(Bytes::copy_from_slice(&self.0));
        self.clear();
        row
    }

    /// The row so far.
    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn clear(&mut self) {
        self.0.truncate(1);
    }

    pub fn into_row(self) -> Row {
        Row(self.0.into_boxed_slice().into())
    }

    #[inline]
    pub fn push_field(&mut self, field: Field<'_>) {
        self.tagged(field.tag, field.payload);
    }

    #[inline]
    pub fn push_ref(&mut self, value: &ValueRef<'_>) {
        match *value {
            ValueRef::Text(text) => self.text(text),
            ValueRef::Bytes(bytes) => self.sized(BYTES, |writer| writer.0.extend_from_slice(bytes)),
            ValueRef::Decimal(digits, scale) if self.decimal(digits, scale.into()) => {}
            ValueRef::Decimal(..) => self.push(&value.clone().into()),
            ValueRef::Other(ref value) => self.push(value),
        }
    }

    pub fn push(&mut self, value: &Value) {
        match value {
            Value::Null => self.0.push(NULL),
            Value::Bool(b) => self.0.push(if *b { TRUE } else { FALSE }),
            Value::Int(n) => self.int(INT, *n),
            Value::Date(days) => self.int(DATE, (*days).into()),
            Value::Time(micros) => self.int(TIME, *micros),
            Value::Timestamp(micros) => self.int(TIMESTAMP, *micros),
            Value::Float(x) => self.tagged(FLOAT, &x.to_le_bytes()),
            Value::Uuid(bytes) => self.tagged(UUID, bytes),
            Value::Text(text) => self.text(text),
            Value::Padded(text) => self.sized(PADDED, |writer| writer.0.extend_from_slice(text.as_bytes())),
            Value::Bytes(bytes) => self.push_ref(&ValueRef::Bytes(bytes)),
            Value::Interval(Interval { months, days, micros }) => {
                self.tagged(INTERVAL, &months.to_le_bytes());
                self.0.extend(days.to_le_bytes().into_iter().chain(micros.to_le_bytes()));
            }
            Value::Numeric(number) => {
                let (digits, scale) = number.as_bigint_and_scale();
                if !digits.to_i128().is_some_and(|digits| self.decimal(digits, scale)) {
                    self.sized(NUMERIC, |writer| {
                        writer.0.extend((scale as u16).to_le_bytes());
                        writer.0.extend(digits.to_signed_bytes_le());
                    });
                }
            }
            Value::Array(items) => {
                self.sized(ARRAY, |writer| items.iter().for_each(|item| writer.push(item)))
            }
        }
    }

    #[inline]
    fn tagged(&mut self, tag: u8, payload: &[u8]) {
        self.0.push(tag);
        self.0.extend_from_slice(payload);
    }

    #[inline]
    fn int(&mut self, tag: u8, number: i64) {
        let width = width(number.into());
        // Writing all eight bytes and dropping some is faster than a copy of varying length.
        self.tagged(tag | width as u8, &number.to_le_bytes());
        self.0.truncate(self.0.len() - (8 - width));
    }

    #[inline]
    fn text(&mut self, text: &str) {
        match u8::try_from(text.len()) {
            Ok(length @ ..TEXT) => self.tagged(TEXT | length, text.as_bytes()),
            _ => self.sized(LONG_TEXT, |writer| writer.0.extend_from_slice(text.as_bytes())),
        }
    }

    /// Writes the short form of a numeric, if it fits.
    fn decimal(&mut self, digits: i128, scale: i64) -> bool {
        let (width @ ..15, Ok(scale)) = (width(digits), u8::try_from(scale)) else { return false };
        self.tagged(DECIMAL | (width as u8 + 1), &[scale]);
        self.0.extend_from_slice(&digits.to_le_bytes()[..width]);
        true
    }

    fn sized(&mut self, tag: u8, write: impl FnOnce(&mut RowWriter)) {
        self.tagged(tag, &[0; 4]);
        let start = self.0.len();
        write(self);
        let length = (self.0.len() - start) as u32;
        self.0[start - 4..start].copy_from_slice(&length.to_le_bytes());
    }
}
