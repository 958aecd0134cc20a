//! How much memory values take, as they are and as text.

use lg_types::Result;

use crate::{Type, Value};

/// Making a value this large takes far longer than asking whether to go on.
const LARGE_BYTES: usize = 512;
/// Text this short needs no room set aside.
const SHORT_TEXT_BYTES: usize = 32 << 10;

impl Value {
    pub fn bytes(&self) -> usize {
        size_of::<Value>()
            + match self {
                Value::Text(text) | Value::Padded(text) => text.len(),
                Value::Bytes(bytes) => bytes.len(),
                Value::Numeric(number) => number.as_bigint_and_scale().0.bits() as usize / 8,
                Value::Array(items) => items.iter().map(Value::bytes).sum(),
                _ => 0,
            }
    }

    #[inline]
    pub fn checked(self) -> Result<Value> {
        self.check().map(|()| self)
    }

    /// For a value that is being made or copied. If it is large, this fails once the statement must end.
    #[inline]
    pub fn check(&self) -> Result<()> {
        let is_large = match self {
            Value::Text(text) | Value::Padded(text) => text.len() > LARGE_BYTES,
            Value::Bytes(bytes) => bytes.len() > LARGE_BYTES,
            Value::Numeric(_) | Value::Array(_) => true,
            _ => false,
        };
        if is_large { lg_memory::check() } else { Ok(()) }
    }

    /// About how many bytes could be copied in the time that a simple operation on it takes.
    pub fn weight(&self, ty: &Type) -> usize {
        match (self, ty.element()) {
            (Value::Numeric(_), _) => self.text_bytes(ty).saturating_pow(2) / 16,
            (Value::Array(items), Some(element)) => items
                .iter()
                .fold(0, |sum, item| sum.saturating_add(size_of::<Value>() + item.weight(element))),
            _ => self.text_bytes(ty),
        }
    }

    /// About the length of its text form. Padding, leading zeros and the quotes of nested rows are not stored.
    fn text_bytes(&self, ty: &Type) -> usize {
        let sum = |sum: usize, (item, ty): (&Value, &Type)| sum.saturating_add(item.text_bytes(ty));
        match (self, ty) {
            (Value::Text(text), Type::Char(Some(length))) => text.len() + *length as usize,
            (Value::Text(text) | Value::Padded(text), _) => text.len(),
            (Value::Bytes(bytes), _) => 2 * bytes.len(),
            (Value::Numeric(number), _) => 3 * self.bytes() + number.fractional_digit_count() as usize,
            (Value::Array(fields), Type::Record(types)) => {
                fields.iter().zip(types).fold(1, sum).saturating_mul(2)
            }
            (Value::Array(items), _) => {
                let element = ty.element().unwrap_or(ty);
                // Quoting a row escapes its escapes, so that each level of nesting doubles them.
                let growth = if matches!(element, Type::Record(_) | Type::Array(_)) { 2 } else { 1 };
                items.iter().map(|item| (item, element)).fold(0, sum).saturating_mul(growth)
            }
            _ => size_of::<Value>(),
        }
    }
}

/// Call it before writing these values out, which cannot fail and may take any multiple of their memory.
#[inline]
pub fn reserve_text<'a>(values: impl IntoIterator<Item = (&'a Value, &'a Type)>) -> Result<()> {
    match values.into_iter().fold(0, |sum: usize, (value, ty)| sum.saturating_add(value.text_bytes(ty))) {
        ..=SHORT_TEXT_BYTES => Ok(()),
        bytes => lg_memory::reserve(bytes),
    }
}
