//! Functions of text, and members of `jsonb` objects.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array, StringArray, StringBuilder};
use arrow::datatypes::DataType;
use lg_value::{Value, json};

use super::Vector;

/// Its offsets, and its bytes from the first of those to the last, if they are all ASCII.
fn ascii(texts: &StringArray) -> Option<(&[i32], &[u8])> {
    let offsets = texts.value_offsets();
    let bytes = &texts.value_data()[offsets[0] as usize..offsets[texts.len()] as usize];
    bytes.is_ascii().then_some((offsets, bytes))
}

pub fn length(texts: &StringArray) -> ArrayRef {
    Arc::new(match ascii(texts) {
        Some((offsets, _)) => Int32Array::new(
            offsets.windows(2).map(|ends| ends[1] - ends[0]).collect(),
            texts.nulls().cloned(),
        ),
        None => Int32Array::from_unary(texts, |text| text.chars().count() as i32),
    })
}

/// Every locale agrees on the cases of ASCII.
pub fn recased(texts: &StringArray, change: fn(&[u8]) -> Vec<u8>) -> Option<ArrayRef> {
    let (offsets, bytes) = ascii(texts)?;
    let offsets = offsets.iter().map(|offset| offset - offsets[0]).collect();
    lg_columns::from_offsets(&DataType::Utf8, offsets, change(bytes), texts.nulls().cloned()).ok()
}

pub fn substring(texts: &StringArray, skipped: usize, taken: usize) -> Option<ArrayRef> {
    let (offsets, bytes) = ascii(texts)?;
    let (mut ends, mut parts) = (vec![0], Vec::new());
    for own in offsets.windows(2) {
        let text = &bytes[(own[0] - offsets[0]) as usize..(own[1] - offsets[0]) as usize];
        let rest = text.get(skipped..).unwrap_or_default();
        parts.extend_from_slice(rest.get(..taken).unwrap_or(rest));
        ends.push(parts.len() as i32);
    }
    lg_columns::from_offsets(&DataType::Utf8, ends, parts, texts.nulls().cloned()).ok()
}

pub fn joined(parts: [&Vector; 2], rows: usize) -> Option<ArrayRef> {
    let bytes = |part: &Vector| crate::batch::bytes(&part.array) * if part.constant { rows } else { 1 };
    (bytes(parts[0]) + bytes(parts[1]) <= super::MAX_PART_BYTES).then_some(())?;
    let [a, b] = parts.map(|part| part.clone().full(rows).ok());
    let (a, b) = (a?, b?);
    let both =
        arrow::compute::kernels::concat_elements::concat_elements_utf8::<i32>(a.as_string(), b.as_string());
    Some(Arc::new(both.ok()?))
}

/// `->`, or `as_text`, `->>`. A `jsonb` is in its normal form, so its members can be passed over without parsing them.
pub fn member(documents: &StringArray, name: &str, as_text: bool) -> Option<ArrayRef> {
    let (quoted, mut members) = (json::quote(name), StringBuilder::new());
    for document in documents {
        let (mut rest, mut found) = (document.and_then(|own| own.strip_prefix('{')).unwrap_or("}"), None);
        while found.is_none() && rest != "}" {
            let (key, value);
            (key, rest) = split_value(rest.strip_prefix(", ").unwrap_or(rest))?;
            (value, rest) = split_value(rest.strip_prefix(": ")?)?;
            found = (key == quoted).then_some(value);
        }
        match found {
            Some("null") if as_text => members.append_null(),
            Some(text) if as_text && text.starts_with('"') && text.contains('\\') => {
                members.append_option(json::as_text(text).ok().as_ref().map(Value::as_str)?)
            }
            Some(text) if as_text => members.append_value(text.trim_matches('"')),
            found => members.append_option(found),
        }
    }
    Some(Arc::new(members.finish()))
}

/// The value that `text` begins with, and the rest of the object that it is in.
fn split_value(text: &str) -> Option<(&str, &str)> {
    let (bytes, mut at, mut depth, mut is_quoted) = (text.as_bytes(), 0, 0, false);
    loop {
        match bytes.get(at)? {
            b'"' => is_quoted = !is_quoted,
            b'\\' => at += 1,
            _ if is_quoted => {}
            b',' | b':' | b'}' if depth == 0 => return Some(text.split_at(at)),
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth -= 1,
            _ => {}
        }
        at += 1;
    }
}
