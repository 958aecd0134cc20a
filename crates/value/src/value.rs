//! Values, owned and borrowed, and their order.

use std::cmp::Ordering;
use std::mem::discriminant;

use bigdecimal::BigDecimal;
use serde::{Deserialize, Serialize};

/// A value of some [`Type`](crate::Type). Types that are held alike share a variant.
///
/// `==` compares representations. SQL's order and equality are [`Value::compare`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    Int(i64),
    Float(f64),
    /// Its scale is the number of decimals shown, and is never negative.
    Numeric(#[serde(with = "decimal")] Box<BigDecimal>),
    /// Never contains NUL. Also `jsonb`, in its normal form.
    Text(String),
    /// Also an enum and an `inet`, in forms that sort as they do.
    Bytes(Vec<u8>),
    /// Days since 1970. The extremes stand for the infinities.
    Date(i32),
    /// Microseconds since midnight.
    Time(i64),
    /// Microseconds since 1970. The extremes stand for the infinities.
    Timestamp(i64),
    Interval(Interval),
    Uuid([u8; 16]),
    Array(Vec<Value>),
    /// A text whose trailing spaces show, but do not count in comparisons.
    Padded(String),
}

/// Equal values can stand for each other: NaN equals itself, but -0 is not 0, and 1.5 is not 1.50.
impl PartialEq for Value {
    fn eq(&self, other: &Value) -> bool {
        use Value::*;
        match (self, other) {
            (Float(a), Float(b)) => a.to_bits() == b.to_bits() || (a.is_nan() && b.is_nan()),
            (Numeric(a), Numeric(b)) => a.as_bigint_and_scale() == b.as_bigint_and_scale(),
            (Interval(a), Interval(b)) => a == b,
            (Array(a), Array(b)) => a == b,
            (Padded(a), Padded(b)) => a == b,
            _ => discriminant(self) == discriminant(other) && self.compare(other).is_eq(),
        }
    }
}

/// A value that is read in place, so that converting a row needs no allocation.
#[derive(Clone, Debug, PartialEq)]
pub enum ValueRef<'a> {
    Text(&'a str),
    Bytes(&'a [u8]),
    /// A numeric's digits and scale.
    Decimal(i128, u32),
    Other(Value),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    /// Its length for comparison, with 30 days to a month and 24 hours to a day.
    pub fn span(self) -> i128 {
        (i128::from(self.months) * 30 + i128::from(self.days)) * 86_400_000_000 + i128::from(self.micros)
    }
}

impl Value {
    /// A value of `Type::Reference`. It carries both halves, so that using it needs no catalog.
    pub fn reference(oid: u32, name: &str) -> Value {
        Value::Text(format!("{oid:010}{name}"))
    }

    /// A value of `Type::Regtype`.
    pub fn regtype(ty: &crate::Type) -> Value {
        Value::reference(ty.oid(), &ty.base().to_string())
    }

    pub(crate) fn split_reference(text: &str) -> (u32, &str) {
        let (oid, name) = text.split_at_checked(10).unwrap_or_default();
        (oid.parse().unwrap_or_default(), name)
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    pub fn as_bool(&self) -> Option<bool> {
        if let Value::Bool(b) = self { Some(*b) } else { None }
    }

    pub fn as_int(&self) -> Option<i64> {
        if let Value::Int(n) = self { Some(*n) } else { None }
    }

    pub fn as_str(&self) -> Option<&str> {
        if let Value::Text(text) | Value::Padded(text) = self { Some(text) } else { None }
    }

    pub fn as_array(&self) -> Option<&[Value]> {
        if let Value::Array(items) = self { Some(items) } else { None }
    }

    /// The order of two values of one type, as `ORDER BY` has it: text by its bytes, NaN above every
    /// number, NULL last and equal to itself.
    pub fn compare(&self, other: &Value) -> Ordering {
        use Value::*;
        match (self, other) {
            (Int(a), Int(b)) | (Time(a), Time(b)) | (Timestamp(a), Timestamp(b)) => a.cmp(b),
            (Text(a), Text(b)) => a.cmp(b),
            (Padded(a), Padded(b)) => a.trim_end_matches(' ').cmp(b.trim_end_matches(' ')),
            (Bool(a), Bool(b)) => a.cmp(b),
            (Float(a), Float(b)) => a.partial_cmp(b).unwrap_or_else(|| a.is_nan().cmp(&b.is_nan())),
            (Numeric(a), Numeric(b)) => a.cmp(b),
            (Bytes(a), Bytes(b)) => a.cmp(b),
            (Date(a), Date(b)) => a.cmp(b),
            (Interval(a), Interval(b)) => a.span().cmp(&b.span()),
            (Uuid(a), Uuid(b)) => a.cmp(b),
            (Array(a), Array(b)) => {
                let mut orders = a.iter().zip(b).map(|(a, b)| a.compare(b));
                orders.find(|order| order.is_ne()).unwrap_or(a.len().cmp(&b.len()))
            }
            _ => self.is_null().cmp(&other.is_null()),
        }
    }
}

impl From<ValueRef<'_>> for Value {
    fn from(value: ValueRef<'_>) -> Value {
        match value {
            ValueRef::Text(text) => text.into(),
            ValueRef::Bytes(bytes) => Value::Bytes(bytes.to_vec()),
            ValueRef::Decimal(digits, scale) => BigDecimal::new(digits.into(), scale.into()).into(),
            ValueRef::Other(value) => value,
        }
    }
}

macro_rules! conversions {
    ($($from:ty => $variant:ident,)*) => {
        $(impl From<$from> for Value {
            fn from(value: $from) -> Value {
                Value::$variant(value.into())
            }
        })*
    };
}

conversions! {
    bool => Bool,
    i16 => Int,
    i32 => Int,
    u32 => Int,
    i64 => Int,
    f64 => Float,
    BigDecimal => Numeric,
    &str => Text,
    String => Text,
    Interval => Interval,
    Vec<Value> => Array,
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Value {
        value.map_or(Value::Null, Into::into)
    }
}

/// `BigDecimal`'s own form needs a self-describing format, and may drop trailing zeros.
mod decimal {
    use bigdecimal::BigDecimal;
    use bigdecimal::num_bigint::BigInt;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(number: &BigDecimal, serializer: S) -> Result<S::Ok, S::Error> {
        let (digits, scale) = number.as_bigint_and_scale();
        (digits.to_signed_bytes_le(), scale as u16).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Box<BigDecimal>, D::Error> {
        let (digits, scale) = <(Vec<u8>, u16)>::deserialize(deserializer)?;
        Ok(Box::new(BigDecimal::new(BigInt::from_signed_bytes_le(&digits), scale.into())))
    }
}
