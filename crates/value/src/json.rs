//! JSON documents. `json` keeps its text, and `jsonb` is held as the text of its normal form.
//!
//! The parser is ours because numbers must stay exact, and members of a `json` must keep their spelling.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::sync::Arc;

use bigdecimal::BigDecimal;
use lg_types::{Error, Result, SqlState, error};

use crate::function::within_limit;
use crate::time::format;
use crate::{Context, Type, Value, numeric};

/// Bounds the parser's stack.
const MAX_DEPTH: u32 = 256;
/// A shorter document is read again sooner than it could be remembered.
const SHORT_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq)]
pub enum Json {
    Null,
    Bool(bool),
    Number(BigDecimal),
    String(String),
    Array(Vec<Json>),
    Object(BTreeMap<Name, Json>),
}

/// An object's key. Shorter ones sort first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(usize, pub String);

impl From<String> for Name {
    fn from(name: String) -> Name {
        Name(name.len(), name)
    }
}

impl Json {
    pub fn parse(text: &str) -> Result<Json> {
        Parser::new(text).document()
    }

    /// Only the shape of a `json`, which may hold escapes and numbers that no text or numeric can.
    pub fn outline(text: &str) -> Result<Json> {
        Parser { reads_strings: false, reads_numbers: false, ..Parser::new(text) }.document()
    }

    /// `@>`
    pub fn contains(&self, other: &Json) -> bool {
        match (self, other) {
            (Json::Object(own), Json::Object(wanted)) => {
                wanted.iter().all(|(name, value)| own.get(name).is_some_and(|own| own.contains(value)))
            }
            (Json::Array(own), Json::Array(wanted)) => {
                wanted.iter().all(|item| own.iter().any(|own| own.contains(item)))
            }
            _ => self == other,
        }
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Json::Null => "null",
            Json::Bool(_) => "boolean",
            Json::Number(_) => "number",
            Json::String(_) => "string",
            Json::Array(_) => "array",
            Json::Object(_) => "object",
        }
    }

    /// Bytes that sort as `jsonb` does: by kind, then by length, and then by each member in turn.
    pub fn sort_key(&self) -> Vec<u8> {
        let mut parts = Vec::new();
        // PostgreSQL puts an empty array first, but only at the top.
        if *self != Json::Array(Vec::new()) {
            self.flatten(&mut parts);
        }
        crate::key::encode(&parts).to_vec()
    }

    fn flatten(&self, parts: &mut Vec<Value>) {
        let (rank, first) = match self {
            Json::Null => (0, Value::Null),
            Json::String(text) => (1, text.as_str().into()),
            Json::Number(number) => (2, number.clone().into()),
            Json::Bool(value) => (3, (*value).into()),
            Json::Array(items) => (4, Value::Int(items.len() as i64)),
            Json::Object(members) => (5, Value::Int(members.len() as i64)),
        };
        parts.extend([Value::Int(rank), first]);
        match self {
            Json::Array(items) => items.iter().for_each(|item| item.flatten(parts)),
            Json::Object(members) => members.iter().for_each(|(name, value)| {
                parts.push(name.1.as_str().into());
                value.flatten(parts)
            }),
            _ => {}
        }
    }

    fn trim_numbers(&mut self) {
        match self {
            Json::Number(number) => *number = numeric::trim(number),
            Json::Array(items) => items.iter_mut().for_each(Json::trim_numbers),
            Json::Object(members) => members.values_mut().for_each(Json::trim_numbers),
            _ => {}
        }
    }

    fn write(&self, out: &mut String) {
        match self {
            Json::Null => out.push_str("null"),
            Json::Bool(b) => out.push_str(if *b { "true" } else { "false" }),
            Json::Number(number) => out.push_str(&numeric::to_string(number)),
            Json::String(text) => out.push_str(&quote(text)),
            Json::Array(items) => {
                out.push('[');
                for (index, item) in items.iter().enumerate() {
                    out.push_str(if index == 0 { "" } else { ", " });
                    item.write(out);
                }
                out.push(']');
            }
            Json::Object(members) => {
                out.push('{');
                for (index, (name, value)) in members.iter().enumerate() {
                    out.extend([if index == 0 { "" } else { ", " }, &quote(&name.1), ": "]);
                    value.write(out);
                }
                out.push('}');
            }
        }
    }
}

impl From<Json> for Value {
    fn from(json: Json) -> Value {
        let mut text = String::new();
        json.write(&mut text);
        Value::Text(text)
    }
}

impl Value {
    /// A form in which [`Value::compare`] finds equal what SQL does: the numbers in a `jsonb` lose trailing zeros.
    pub fn comparable(&self, ty: &Type) -> Cow<'_, Value> {
        Cow::Owned(match (self, ty) {
            (Value::Text(text), Type::Jsonb)
                if text.contains('.')
                    && let Ok(mut json) = Json::parse(text) =>
            {
                json.trim_numbers();
                json.into()
            }
            (Value::Array(items), Type::Array(element)) if element.holds(&Type::Jsonb) => {
                Value::Array(items.iter().map(|item| item.comparable(element).into_owned()).collect())
            }
            (Value::Array(fields), Type::Record(types)) if ty.holds(&Type::Jsonb) => Value::Array(
                fields.iter().zip(types).map(|(field, ty)| field.comparable(ty).into_owned()).collect(),
            ),
            _ => return Cow::Borrowed(self),
        })
    }

    /// `IS NOT DISTINCT FROM`, for two values of `ty`.
    pub fn is_same(&self, other: &Value, ty: &Type) -> bool {
        self.comparable(ty).compare(&other.comparable(ty)).is_eq()
    }
}

pub fn quote(text: &str) -> String {
    let mut out = String::from('"');
    for c in text.chars() {
        if c >= ' ' && c != '"' && c != '\\' {
            out.push(c);
        } else if let Some(escape) = "\"\\\u{8}\u{c}\n\r\t".find(c) {
            out.extend(['\\', char::from(b"\"\\bfnrt"[escape])]);
        } else {
            out.push_str(&format!("\\u{:04x}", u32::from(c)));
        }
    }
    out + "\""
}

/// At most how many bytes the escapes of control characters add to `to_json` of this value.
pub(crate) fn escape_bytes(value: &Value) -> usize {
    match value {
        Value::Text(text) | Value::Padded(text) => {
            5 * text.bytes().filter(|byte| *byte < b' ' && !b"\n\r\t".contains(byte)).count()
        }
        Value::Array(items) => items.iter().map(escape_bytes).sum(),
        _ => 0,
    }
}

/// `to_json`
pub fn from_value(value: &Value, ty: &Type, context: &Context) -> String {
    match (value, ty) {
        (Value::Null, _) => "null".into(),
        (Value::Bool(b), _) => b.to_string(),
        (Value::Text(text), Type::Json | Type::Jsonb) => text.clone(),
        (Value::Float(x), _) if !x.is_finite() => quote(&value.to_text(ty, context)),
        _ if ty.is_number() => value.to_text(ty, context),
        (Value::Array(items), Type::Array(element)) => {
            let items: Vec<_> = items.iter().map(|item| from_value(item, element, context)).collect();
            format!("[{}]", items.join(","))
        }
        (Value::Array(items), Type::Record(types)) => {
            let member = |(name, (item, ty)): (String, _)| {
                format!("{}:{}", quote(&name), from_value(item, ty, context))
            };
            format!(
                "{{{}}}",
                types.names().zip(items.iter().zip(types)).map(member).collect::<Vec<_>>().join(",")
            )
        }
        (Value::Timestamp(micros), _) => {
            let mut out = Vec::new();
            format::timestamp(*micros, (*ty == Type::TimestampTz).then_some(context.zone), true, &mut out);
            quote(&String::from_utf8_lossy(&out))
        }
        _ => quote(&value.to_text(ty, context)),
    }
}

/// What was made of a document. A long one is read once for all the calls and rows that have it.
pub(crate) enum Read<T> {
    Short(T),
    Long(Arc<(String, T)>),
}

impl<T: Send + Sync + 'static> Read<T> {
    /// Each type must have only one way to `read` it.
    pub fn new(document: &str, read: impl FnOnce(&str) -> Result<T>) -> Result<Read<T>> {
        if document.len() < SHORT_BYTES {
            return read(document).map(Read::Short);
        }
        let make = || Ok((document.to_owned(), read(document)?));
        lg_memory::memoized(document.len(), |(text, _): &(String, T)| text == document, make).map(Read::Long)
    }
}

impl<T> Deref for Read<T> {
    type Target = T;

    fn deref(&self) -> &T {
        match self {
            Read::Short(made) => made,
            Read::Long(kept) => &kept.1,
        }
    }
}

/// Where a document has the items of its array, or the members of its object. A scalar has neither.
#[derive(Default)]
pub(crate) struct Members {
    pub items: Vec<Range<usize>>,
    /// By name, and then in the order written.
    named: Vec<(String, Range<usize>)>,
}

impl Members {
    pub fn of(document: &str) -> Result<Members> {
        let mut parser = Parser { reads_numbers: false, ..Parser::new(document) };
        let mut members = Members::default();
        if matches!(parser.peek(), Some(b'[' | b'{')) {
            parser.each_member(|parser, name| {
                parser.peek();
                let start = parser.at;
                parser.value()?;
                match name {
                    Some(name) => members.named.push((name, start..parser.at)),
                    None => members.items.push(start..parser.at),
                }
                Ok(())
            })?;
        } else {
            parser.value()?;
        }
        members.named.sort_by(|a, b| a.0.cmp(&b.0));
        Ok(members)
    }

    pub fn named(&self, name: &str) -> impl Iterator<Item = &Range<usize>> {
        let from = self.named.partition_point(|(own, _)| own.as_str() < name);
        self.named[from..].iter().take_while(move |(own, _)| own == name).map(|(_, place)| place)
    }

    /// Each with its name, if it has one, in the order written.
    pub fn listed(document: &str) -> Result<Vec<(Option<String>, &str)>> {
        let Members { items, mut named } = Members::of(document)?;
        named.sort_unstable_by_key(|(_, place)| place.start);
        let named = named.into_iter().map(|(name, place)| (Some(name), &document[place]));
        Ok(items.into_iter().map(|place| (None, &document[place])).chain(named).collect())
    }
}

/// As `->>` gives it: a string without its quotes, and NULL for `null`.
pub fn as_text(document: &str) -> Result<Value> {
    Ok(match document.trim_ascii() {
        "null" => Value::Null,
        quoted if quoted.starts_with('"') => Parser::new(quoted).string()?.into(),
        other => other.into(),
    })
}

struct Parser<'a> {
    text: &'a str,
    at: usize,
    depth: u32,
    /// The digits that exponents have stood for, which the normal form spells out.
    implied_digits: usize,
    /// Without these, only the spelling of escapes and of numbers is checked.
    reads_strings: bool,
    reads_numbers: bool,
}

impl Parser<'_> {
    fn new(text: &str) -> Parser<'_> {
        Parser { text, at: 0, depth: 0, implied_digits: 0, reads_strings: true, reads_numbers: true }
    }

    fn document(mut self) -> Result<Json> {
        let json = self.value()?;
        if self.peek().is_none() { Ok(json) } else { Err(self.unexpected()) }
    }

    fn unexpected(&self) -> Error {
        error!(INVALID_TEXT, "invalid input syntax for type json").with_detail(
            match self.text[self.at..].chars().next() {
                Some(c) => format!("Character {c:?} at byte {} is unexpected.", self.at + 1),
                None => "The input string ended unexpectedly.".into(),
            },
        )
    }

    /// The next byte that is not white space.
    fn peek(&mut self) -> Option<u8> {
        self.at += self.text[self.at..].bytes().take_while(|b| b" \t\r\n".contains(b)).count();
        self.text.as_bytes().get(self.at).copied()
    }

    fn eat(&mut self, token: &str) -> bool {
        let found = self.text[self.at..].starts_with(token);
        self.at += if found { token.len() } else { 0 };
        found
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        self.peek();
        if self.eat(token) { Ok(()) } else { Err(self.unexpected()) }
    }

    fn value(&mut self) -> Result<Json> {
        match self.peek() {
            Some(b'"') => self.string().map(Json::String),
            Some(b'-' | b'0'..=b'9') => self.number(),
            Some(open @ (b'[' | b'{')) => {
                let (mut items, mut members) = (Vec::new(), BTreeMap::new());
                self.each_member(|parser, name| {
                    match name {
                        Some(name) => drop(members.insert(name.into(), parser.value()?)),
                        None => items.push(parser.value()?),
                    }
                    Ok(())
                })?;
                Ok(if open == b'[' { Json::Array(items) } else { Json::Object(members) })
            }
            _ if self.eat("true") => Ok(Json::Bool(true)),
            _ if self.eat("false") => Ok(Json::Bool(false)),
            _ => self.expect("null").map(|()| Json::Null),
        }
    }

    /// At an opening bracket. `read` must consume one value each time.
    fn each_member(&mut self, mut read: impl FnMut(&mut Self, Option<String>) -> Result<()>) -> Result<()> {
        let close = if self.peek() == Some(b'[') { b']' } else { b'}' };
        (self.at, self.depth) = (self.at + 1, self.depth + 1);
        if self.depth > MAX_DEPTH {
            return Err(error!(STATEMENT_TOO_COMPLEX, "JSON is nested more than {MAX_DEPTH} deep"));
        }
        let mut first = true;
        while self.peek() != Some(close) {
            if !std::mem::take(&mut first) {
                self.expect(",")?;
            }
            let name =
                (close == b'}').then(|| self.string().and_then(|name| self.expect(":").map(|()| name)));
            read(self, name.transpose()?)?;
            // A short document is soon read.
            if self.at > 4096 {
                lg_memory::check()?;
            }
        }
        (self.at, self.depth) = (self.at + 1, self.depth - 1);
        Ok(())
    }

    fn digits(&mut self) -> Result<()> {
        let count = self.text[self.at..].bytes().take_while(u8::is_ascii_digit).count();
        self.at += count;
        if count > 0 { Ok(()) } else { Err(self.unexpected()) }
    }

    fn number(&mut self) -> Result<Json> {
        let start = self.at;
        self.eat("-");
        if !self.eat("0") {
            self.digits()?;
        }
        if self.eat(".") {
            self.digits()?;
        }
        let has_exponent = self.eat("e") || self.eat("E");
        if has_exponent {
            let _signed = self.eat("+") || self.eat("-");
            self.digits()?;
        }
        if !self.reads_numbers {
            return Ok(Json::Number(0.into()));
        }
        let number = numeric::parse(&self.text[start..self.at])?;
        if has_exponent {
            let (digits, scale) = number.as_bigint_and_scale();
            self.implied_digits += digits.bits() as usize / 3 + scale as usize;
            within_limit(self.implied_digits)?;
        }
        Ok(Json::Number(number))
    }

    fn string(&mut self) -> Result<String> {
        self.expect("\"")?;
        let mut out = String::new();
        loop {
            let plain =
                self.text[self.at..].bytes().take_while(|&b| b >= b' ' && b != b'"' && b != b'\\').count();
            out.push_str(&self.text[self.at..self.at + plain]);
            self.at += plain;
            if self.eat("\"") {
                return Ok(out);
            }
            let escapes = ["\\\"", "\\\\", "\\/", "\\b", "\\f", "\\n", "\\r", "\\t"];
            out.push(match escapes.iter().position(|escape| self.eat(escape)) {
                Some(escape) => char::from(b"\"\\/\x08\x0c\n\r\t"[escape]),
                None => self.code_point()?,
            });
        }
    }

    fn code_point(&mut self) -> Result<char> {
        let mut units = vec![self.code_unit()?];
        match units[0] {
            _ if !self.reads_strings => return Ok(char::REPLACEMENT_CHARACTER),
            0 => return Err(Error::new(SqlState(*b"22P05"), "\\u0000 cannot be converted to text")),
            0xd800..0xdc00 => units.push(self.code_unit()?),
            _ => {}
        }
        char::decode_utf16(units).next().and_then(Result::ok).ok_or_else(|| self.unexpected())
    }

    fn code_unit(&mut self) -> Result<u16> {
        let digits = self.text[self.at..].strip_prefix("\\u").and_then(|rest| rest.get(..4));
        let unit =
            digits.filter(|digits| !digits.starts_with('+')).and_then(|d| u16::from_str_radix(d, 16).ok());
        let unit = unit.ok_or_else(|| self.unexpected())?;
        self.at += 6;
        Ok(unit)
    }
}
