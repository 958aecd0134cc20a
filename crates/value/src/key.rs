//! Keys: values encoded so that their bytes sort as the values do (docs/formats/key.md).
//!
//! Equal values give equal bytes, NULL sorts last, and no value's encoding begins with another's. So the
//! key of some leading columns is a prefix of exactly those keys that share them, and the keys above a
//! prefix start where [`KeyRange::with_prefix`](lg_types::KeyRange::with_prefix) ends.

use bigdecimal::num_bigint::{BigInt, Sign};
use bigdecimal::{BigDecimal, Zero};
use lg_types::{Key, Result, error};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Interval, Type, Value};

/// Ends an array, and sorts below any further item.
const END: u8 = 0x00;
const EARLY_NULL: u8 = 0x01;
const FALSE: u8 = 0x02;
const TRUE: u8 = 0x03;
/// Zero. A number of n bytes is tagged n above this, or n below if negative.
const INT: u8 = 0x18;
const FLOAT: u8 = 0x30;
const NEGATIVE: u8 = 0x34;
const ZERO: u8 = 0x35;
const POSITIVE: u8 = 0x36;
const TEXT: u8 = 0x40;
const BYTES: u8 = 0x41;
const DATE: u8 = 0x50;
const TIME: u8 = 0x51;
const TIMESTAMP: u8 = 0x52;
const INTERVAL: u8 = 0x53;
const UUID: u8 = 0x60;
const ARRAY: u8 = 0x70;
const NULL: u8 = 0xf0;

type Buffer = SmallVec<[u8; 64]>;

/// How one column of a key sorts. A table's own key always has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub descending: bool,
    pub nulls_first: bool,
}

/// The key, or key prefix, of these values. Each must already have its column's type.
pub fn encode<'a>(values: impl IntoIterator<Item = &'a Value>) -> Key {
    let mut out = Buffer::new();
    values.into_iter().for_each(|value| write(value, &mut out));
    out[..].into()
}

/// As [`encode`], with an order for each value.
pub fn encode_ordered<'a>(values: impl IntoIterator<Item = (&'a Value, Order)>) -> Key {
    let mut out = Buffer::new();
    for (value, Order { descending, nulls_first }) in values {
        let start = out.len();
        match value {
            Value::Null if nulls_first != descending => out.push(EARLY_NULL),
            _ => write(value, &mut out),
        }
        if descending {
            out[start..].iter_mut().for_each(|byte| *byte = !*byte);
        }
    }
    out[..].into()
}

/// How a stretch of a `bytea` is spelt in a key, at its start or further on.
pub fn within_bytes(stretch: &[u8], is_start: bool) -> Key {
    let mut out = Buffer::new();
    write_bytes(BYTES, stretch, &mut out);
    out[usize::from(!is_start)..out.len() - 1].into()
}

fn write(value: &Value, out: &mut Buffer) {
    let mut tagged = |tag: u8, payload: &[u8]| {
        out.push(tag);
        out.extend_from_slice(payload);
    };
    match value {
        Value::Null => out.push(NULL),
        Value::Bool(b) => out.push(if *b { TRUE } else { FALSE }),
        Value::Int(n) => write_int(*n, out),
        Value::Float(x) => {
            // Adding zero turns -0 into 0.
            let bits = if x.is_nan() { f64::NAN.abs() } else { x + 0.0 }.to_bits();
            tagged(FLOAT, &(if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }).to_be_bytes());
        }
        Value::Numeric(number) => write_numeric(number, out),
        Value::Text(text) => write_bytes(TEXT, text.as_bytes(), out),
        Value::Padded(text) => write_bytes(TEXT, text.trim_end_matches(' ').as_bytes(), out),
        Value::Bytes(bytes) => write_bytes(BYTES, bytes, out),
        Value::Date(days) => tagged(DATE, &(days ^ i32::MIN).to_be_bytes()),
        Value::Time(micros) => tagged(TIME, &(micros ^ i64::MIN).to_be_bytes()),
        Value::Timestamp(micros) => tagged(TIMESTAMP, &(micros ^ i64::MIN).to_be_bytes()),
        Value::Interval(interval) => tagged(INTERVAL, &(interval.span() ^ i128::MIN).to_be_bytes()),
        Value::Uuid(bytes) => tagged(UUID, bytes),
        Value::Array(items) => {
            out.push(ARRAY);
            items.iter().for_each(|item| write(item, out));
            out.push(END);
        }
    }
}

fn write_int(n: i64, out: &mut Buffer) {
    let width = (8 - (n ^ n >> 63).leading_zeros() as u8 / 8).max(u8::from(n < 0));
    out.push(if n < 0 { INT - width } else { INT + width });
    out.extend_from_slice(&n.to_be_bytes()[8 - usize::from(width)..]);
}

/// Ends with 0. The bytes 0 and 1 become 1 1 and 1 2.
fn write_bytes(tag: u8, mut bytes: &[u8], out: &mut Buffer) {
    out.push(tag);
    while let Some(low) = memchr::memchr2(0, 1, bytes) {
        out.extend_from_slice(&bytes[..low]);
        out.extend_from_slice(&[1, bytes[low] + 1]);
        bytes = &bytes[low + 1..];
    }
    out.extend_from_slice(bytes);
    out.push(0);
}

/// The place of the first digit, then the digits in pairs, then 0; all inverted if negative.
fn write_numeric(number: &BigDecimal, out: &mut Buffer) {
    if number.is_zero() {
        return out.push(ZERO);
    }
    let (digits, scale) = number.as_bigint_and_scale();
    let (sign, digits) = digits.to_radix_be(10);
    out.push(if sign == Sign::Minus { NEGATIVE } else { POSITIVE });
    let start = out.len();
    write_int(digits.len() as i64 - scale, out);
    let significant = digits.iter().rposition(|&digit| digit != 0).map_or(0, |last| last + 1);
    out.extend(digits[..significant].chunks(2).map(|pair| 1 + pair[0] * 10 + pair.get(1).unwrap_or(&0)));
    out.push(0);
    if sign == Sign::Minus {
        out[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
}

/// Values equal to those that were encoded. A numeric loses its trailing zeros, and an interval its units.
pub fn decode(key: &[u8]) -> Result<Vec<Value>> {
    let mut reader = Reader { rest: key, mask: 0 };
    let mut values = Vec::new();
    while !reader.rest.is_empty() {
        values.push(reader.column().ok_or_else(|| error!(DATA_CORRUPTED, "a key is damaged"))?);
    }
    Ok(values)
}

/// The part of `key` that holds its first `columns`.
pub fn prefix(key: &[u8], columns: usize) -> &[u8] {
    let mut reader = Reader { rest: key, mask: 0 };
    let read = (0..columns).try_for_each(|_| reader.column().map(drop));
    read.map_or(key, |()| &key[..key.len() - reader.rest.len()])
}

/// A key for people: `42`, `(42, abc)`. Bytes that are no whole key, as a range's end may be, show in hex.
pub fn display(key: &[u8]) -> String {
    display_as(key, &[])
}

/// The same, given its columns' types. Without them, an enum or an `inet` shows as the bytes that it is held as.
pub fn display_as(key: &[u8], types: &[&Type]) -> String {
    let show = |(at, value): (usize, &Value)| match types.get(at) {
        Some(ty) if ty.element().unwrap_or(ty).is_bytes() && !value.is_null() => {
            value.to_text(ty, &Default::default())
        }
        _ => value.to_string(),
    };
    match decode(key).as_deref() {
        Ok([]) => String::new(),
        Ok([value]) => show((0, value)),
        Ok(values) => format!("({})", values.iter().enumerate().map(show).collect::<Vec<_>>().join(", ")),
        Err(_) => format!("\\x{}", hex::encode(key)),
    }
}

struct Reader<'a> {
    rest: &'a [u8],
    /// All ones where bytes are inverted: in a descending column, or in a negative numeric, but not in both.
    mask: u8,
}

impl Reader<'_> {
    fn byte(&mut self) -> Option<u8> {
        Some(self.rest.split_off_first()? ^ self.mask)
    }

    fn chunk<const N: usize>(&mut self) -> Option<[u8; N]> {
        Some(<[u8; N]>::try_from(self.rest.split_off(..N)?).ok()?.map(|byte| byte ^ self.mask))
    }

    fn int(&mut self, tag: u8) -> Option<i64> {
        let width = Some(tag.abs_diff(INT)).filter(|&width| width <= 8)?;
        (0..width).try_fold(-i64::from(tag < INT), |n, _| Some(n << 8 | i64::from(self.byte()?)))
    }

    fn bytes(&mut self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            match self.byte()? {
                0 => return Some(bytes),
                1 => bytes.push(self.byte()?.checked_sub(1)?),
                byte => bytes.push(byte),
            }
        }
    }

    fn numeric(&mut self, sign: Sign) -> Option<Value> {
        let flip = if sign == Sign::Minus { u8::MAX } else { 0 };
        self.mask ^= flip;
        let tag = self.byte()?;
        let place = self.int(tag).filter(|place| place.unsigned_abs() < 1 << 18)?;
        let mut pairs = Vec::new();
        while let Some(pair) = self.byte()?.checked_sub(1) {
            pairs.push(pair);
        }
        self.mask ^= flip;
        let scale = 2 * pairs.len() as i64 - place;
        let number = BigDecimal::new(BigInt::from_radix_be(sign, &pairs, 100)?, scale).normalized();
        Some(number.with_scale(number.fractional_digit_count().max(0)).into())
    }

    fn column(&mut self) -> Option<Value> {
        let tag = *self.rest.first()?;
        self.mask = if tag == !NULL || tag > ARRAY && tag != NULL { u8::MAX } else { 0 };
        self.value(false)
    }

    fn value(&mut self, in_array: bool) -> Option<Value> {
        Some(match self.byte()? {
            NULL | EARLY_NULL => Value::Null,
            tag @ (FALSE | TRUE) => Value::Bool(tag == TRUE),
            FLOAT => {
                let bits = u64::from_be_bytes(self.chunk()?);
                Value::Float(f64::from_bits(if bits >> 63 == 1 { bits ^ 1 << 63 } else { !bits }))
            }
            NEGATIVE => self.numeric(Sign::Minus)?,
            ZERO => BigDecimal::zero().into(),
            POSITIVE => self.numeric(Sign::Plus)?,
            TEXT => Value::Text(String::from_utf8(self.bytes()?).ok()?),
            BYTES => Value::Bytes(self.bytes()?),
            DATE => Value::Date(i32::from_be_bytes(self.chunk()?) ^ i32::MIN),
            TIME => Value::Time(i64::from_be_bytes(self.chunk()?) ^ i64::MIN),
            TIMESTAMP => Value::Timestamp(i64::from_be_bytes(self.chunk()?) ^ i64::MIN),
            INTERVAL => {
                let span = i128::from_be_bytes(self.chunk()?) ^ i128::MIN;
                let day = Interval { days: 1, ..Interval::default() }.span();
                // What one unit cannot hold goes to the next.
                let count =
                    |span: i128, unit: i128| (span / unit).clamp(i32::MIN.into(), i32::MAX.into()) as i32;
                let mut interval = Interval { months: count(span, 30 * day), ..Interval::default() };
                interval.days = count(span - interval.span(), day);
                interval.micros = (span - interval.span()).try_into().ok()?;
                interval.into()
            }
            UUID => Value::Uuid(self.chunk()?),
            ARRAY if !in_array => {
                let mut items = Vec::new();
                while self.rest.first()? ^ self.mask != END {
                    items.push(self.value(true)?);
                }
                self.byte()?;
                Value::Array(items)
            }
            tag => Value::Int(self.int(tag)?),
        })
    }
}
