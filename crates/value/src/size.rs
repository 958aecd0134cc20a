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
        match (self, ty) {
            (Value::Text(text), Type::Char(Some(length))) => text.len() + *length as usize,
            (Value::Text(text) | Value::Padded(text), _) => text.len(),
            (Value::Bytes(bytes), _) => 2 * bytes.len(),
            (Value::Numeric(number), _) => 3 * self.bytes() + number.fractional_digit_count() as usize,
            (Value::Array(_), _) => self.text_and_escapes(ty).0,
            _ => size_of::<Value>(),
        }
    }

    /// [`Value::text_bytes`], and how many of them are quotes or backslashes. Each row or array around it doubles those.
    fn text_and_escapes(&self, ty: &Type) -> (usize, usize) {
        let add_quoted = |(bytes, escapes): (usize, usize), (item, ty): (&Value, &Type)| {
            let (own_bytes, own_escapes) = item.text_and_escapes(ty);
            let added = own_escapes.saturating_add(2);
            (
                bytes.saturating_add(own_bytes).saturating_add(added).saturating_add(1),
                escapes.saturating_add(own_escapes).saturating_add(added),
            )
        };
        match (self, ty) {
            (Value::Array(fields), Type::Record(types)) => fields.iter().zip(types).fold((2, 0), add_quoted),
            (Value::Array(items), _) => {
                items.iter().map(|item| (item, ty.element().unwrap_or(ty))).fold((2, 0), add_quoted)
            }
            (Value::Text(text) | Value::Padded(text), _) => {
                (self.text_bytes(ty), text.bytes().filter(|byte| matches!(byte, b'"' | b'\\')).count())
            }
            _ => (self.text_bytes(ty), usize::from(matches!(self, Value::Bytes(_)))),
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
