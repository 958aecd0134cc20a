//! PostgreSQL's text form of each value.

use std::fmt;

use bigdecimal::BigDecimal;
use lg_types::{Error, Result, error};

use crate::inet::Inet;
use crate::json::Json;
use crate::time::{self, format};
use crate::{Coercion, Context, Interval, IntervalStyle, Type, Value, missing, numeric};

pub(crate) fn invalid(ty: &Type, text: &str) -> Error {
    error!(INVALID_TEXT, "invalid input syntax for type {}: \"{text}\"", ty.base())
}

fn out_of_range(ty: &Type, text: &str) -> Error {
    error!(NUMERIC_OUT_OF_RANGE, "value \"{text}\" is out of range for type {ty}")
}

/// Checks that `bytes` are text: UTF-8 without NUL.
pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let bad = match str::from_utf8(bytes) {
        Ok(text) if memchr::memchr(0, bytes).is_none() => return Ok(text),
        Ok(_) => 0,
        Err(flaw) => bytes[flaw.valid_up_to()],
    };
    Err(error!(INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\": 0x{bad:02x}"))
}

impl Value {
    /// Reads PostgreSQL's text form, and fits it to the type's length or scale as an assignment does.
    pub fn parse(text: &str, ty: &Type, context: &Context) -> Result<Value> {
        parse(text, ty, context)?.fit(ty, Coercion::Assignment)
    }

    /// Appends the text form. NULL appends nothing.
    pub fn write_text(&self, ty: &Type, context: &Context, out: &mut Vec<u8>) {
        match self {
            Value::Null => {}
            Value::Bool(b) => out.push(if *b { b't' } else { b'f' }),
            Value::Int(n) => out.extend_from_slice(itoa::Buffer::new().format(*n).as_bytes()),
            Value::Float(x) => write_float(*x, *ty == Type::Float4, out),
            Value::Numeric(number) => numeric::write(number, out),
            Value::Text(text) if ty.is_reference() => out.extend(Value::split_reference(text).1.bytes()),
            Value::Text(text) | Value::Padded(text) => write_padded(text, ty, out),
            Value::Bytes(rank) if let Type::Enum(own) = ty => out.extend(own.label(rank).bytes()),
            Value::Bytes(bytes)
                if *ty == Type::Cidr
                    && let Some(own) = Inet::from_held(bytes) =>
            {
                out.extend(own.in_full().bytes())
            }
            Value::Bytes(bytes)
                if *ty == Type::Inet
                    && let Some(own) = Inet::from_held(bytes) =>
            {
                out.extend(own.to_string().bytes())
            }
            Value::Bytes(bytes) => out.extend(b"\\x".iter().chain(hex::encode(bytes).as_bytes())),
            Value::Date(days) => format::date(*days, out),
            Value::Time(micros) => format::time(micros.unsigned_abs(), out),
            Value::Timestamp(micros) => {
                format::timestamp(*micros, (*ty == Type::TimestampTz).then_some(context.zone), false, out)
            }
            Value::Interval(interval) => match context.intervals {
                IntervalStyle::Postgres => interval.write(out),
                IntervalStyle::Iso8601 => out.extend(interval.iso_8601().bytes()),
            },
            Value::Uuid(bytes) => {
                out.extend(uuid::Uuid::from_bytes(*bytes).hyphenated().encode_lower(&mut [0; 36]).bytes())
            }
            Value::Array(items) => match ty {
                Type::Vector => {
                    out.extend(items.iter().map(Value::to_string).collect::<Vec<_>>().join(" ").bytes())
                }
                Type::Record(types) => write_record(items, types, context, out),
                _ => write_array(items, ty.element().unwrap_or(ty), context, out),
            },
        }
    }

    pub fn to_text(&self, ty: &Type, context: &Context) -> String {
        let mut out = Vec::new();
        self.write_text(ty, context, &mut out);
        String::from_utf8(out).expect("text forms are UTF-8")
    }
}

/// For messages, where the type is not at hand.
impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Value::Null => f.write_str("null"),
            _ => f.write_str(&self.to_text(&Type::Unknown, &Context::default())),
        }
    }
}

/// Reads a value without fitting it.
pub(crate) fn parse(text: &str, ty: &Type, context: &Context) -> Result<Value> {
    Ok(match ty {
        Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Name | Type::Unknown => text.into(),
        Type::Padded => Value::Padded(text.into()),
        Type::Regtype => Value::regtype(&Type::from_spelling(text).ok_or_else(|| missing::data_type(text))?),
        Type::Byte => match text.as_bytes() {
            [b'\\', b'0'..=b'7', b'0'..=b'7', b'0'..=b'7'] | [0x80..=0xff, ..] => {
                return Err(Error::unsupported("a \"char\" in octal or beyond ASCII"));
            }
            _ => text.into(),
        },
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => {
            let plain = text.parse::<i64>().ok().map(i128::from);
            let n = plain.or_else(|| parse_integer(text.trim_ascii())).ok_or_else(|| invalid(ty, text))?;
            crate::arithmetic::integer(n.try_into().ok(), ty).map_err(|_| out_of_range(ty, text))?
        }
        Type::Bool => parse_bool(text).ok_or_else(|| invalid(ty, text))?.into(),
        Type::Float4 | Type::Float8 => parse_float(text, ty)?.into(),
        Type::Numeric(_) => numeric::parse(text)?.into(),
        Type::Bytea => Value::Bytes(parse_bytes(text)?),
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => {
            time::parse::parse(text, ty, context)?
        }
        Type::Interval => Interval::qualified(text, "", None)?.into(),
        Type::Uuid => Value::Uuid(parse_uuid(text).ok_or_else(|| invalid(ty, text))?),
        Type::Enum(own) => own.value(text)?,
        Type::Cidr => Inet::parse_network(text).ok_or_else(|| invalid(ty, text))?.into(),
        Type::Inet => Inet::parse(text).ok_or_else(|| invalid(ty, text))?.into(),
        Type::Json => Json::outline(text).map(|_| text.into())?,
        Type::Jsonb => Json::parse(text)?.into(),
        Type::Array(element) => parse_array(text, element, context)?,
        Type::Void => "".into(),
        Type::Vector => Value::Array(
            text.split_ascii_whitespace()
                .map(|n| lg_memory::check().and_then(|()| parse(n, &Type::Int2, context)))
                .collect::<Result<_>>()?,
        ),
        Type::Record(fields) if fields.are_named() => parse_record(text, fields, context)?,
        Type::OldRecord(_) | Type::Record(_) | Type::Reference => {
            return Err(Error::unsupported(format!("input of the type {ty}")));
        }
    })
}

/// Reads `-12`, `1_000` or `0xff`. A number too large for the result saturates.
pub(crate) fn parse_integer(text: &str) -> Option<i128> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (radix, digits) = match unsigned.as_bytes() {
        [b'0', b'x' | b'X', ..] => (16, &unsigned[2..]),
        [b'0', b'o' | b'O', ..] => (8, &unsigned[2..]),
        [b'0', b'b' | b'B', ..] => (2, &unsigned[2..]),
        _ => (10, unsigned),
    };
    let (mut number, digits) = (0i128, digits.strip_prefix('_').filter(|_| radix != 10).unwrap_or(digits));
    for run in digits.split('_') {
        for digit in Some(run).filter(|run| !run.is_empty())?.chars() {
            number = number.saturating_mul(radix.into()).saturating_add(digit.to_digit(radix)?.into());
        }
    }
    Some(if text.starts_with('-') { -number } else { number })
}

/// Any unambiguous beginning of a word will do.
fn parse_bool(text: &str) -> Option<bool> {
    let text = text.trim_ascii();
    let begins = |word: &&str| word.get(..text.len()).is_some_and(|start| start.eq_ignore_ascii_case(text));
    let (yes, no) =
        (["true", "yes", "on", "1"].iter().any(begins), ["false", "no", "off", "0"].iter().any(begins));
    (yes != no).then_some(yes)
}

fn parse_float(text: &str, ty: &Type) -> Result<f64> {
    let trimmed = text.trim_ascii();
    let parsed = if *ty == Type::Float4 { trimmed.parse::<f32>().map(f64::from) } else { trimmed.parse() };
    let x = parsed.map_err(|_| match trimmed.trim_start_matches(['+', '-']).as_bytes() {
        [b'0', b'x' | b'X', digit, ..] if digit.is_ascii_hexdigit() => {
            Error::unsupported("a hexadecimal float")
        }
        _ => invalid(ty, text),
    })?;
    let nonzero = || trimmed.bytes().take_while(|b| !b"eE".contains(b)).any(|b| matches!(b, b'1'..=b'9'));
    if (x.is_infinite() || x == 0.0) && nonzero() { Err(out_of_range(ty, text)) } else { Ok(x) }
}

/// The shortest digits that read back the same, with an exponent where `%g` would use one.
fn write_float(x: f64, single: bool, out: &mut Vec<u8>) {
    let mut buffer = ryu::Buffer::new();
    let shortest = if single { buffer.format(x as f32) } else { buffer.format(x) };
    let plain = if single { 1e-4f32.into()..1e6 } else { 1e-4..1e15 };
    if x == 0.0 || !x.is_finite() || plain.contains(&x.abs()) {
        return out.extend_from_slice(match shortest {
            "inf" => b"Infinity",
            "-inf" => b"-Infinity",
            _ => shortest.strip_suffix(".0").unwrap_or(shortest).as_bytes(),
        });
    }
    let longer = (0..17).map(|decimals| format!("{x:.decimals$e}"));
    let reads_back =
        |text: &String| parse_float(text, if single { &Type::Float4 } else { &Type::Float8 }) == Ok(x);
    let mut candidates = [shortest.into()].into_iter().chain(longer.filter(reads_back));
    let chosen =
        candidates.find(|text| !is_halfway(text, x, single)).and_then(|text| text.parse::<BigDecimal>().ok());
    let text = chosen.unwrap_or_default().normalized().to_scientific_notation();
    let (digits, exponent) = text.split_once('e').unwrap_or_default();
    out.extend(format!("{digits}e{:+03}", exponent.parse::<i32>().unwrap_or_default()).bytes());
}

/// These digits lie exactly between `x` and its neighbour. PostgreSQL writes more rather than rely on a tie.
fn is_halfway(digits: &str, x: f64, single: bool) -> bool {
    let neighbours = if single {
        [(x as f32).next_down(), (x as f32).next_up()].map(f64::from)
    } else {
        [x.next_down(), x.next_up()]
    };
    let exact = |x| BigDecimal::try_from(x).ok();
    x.abs() > 1.0
        && neighbours
            .iter()
            .any(|&next| exact(x).zip(exact(next)).map(|(a, b)| (a + b).half()) == digits.parse().ok())
}

pub(crate) fn write_padded(text: &str, ty: &Type, out: &mut Vec<u8>) {
    out.extend_from_slice(text.as_bytes());
    if let Type::Char(Some(length)) = *ty {
        out.extend(std::iter::repeat_n(b' ', (length as usize).saturating_sub(text.chars().count())));
    }
}

pub(crate) fn parse_hex(digits: &str) -> Result<Vec<u8>> {
    hex::decode(digits.split_ascii_whitespace().collect::<String>())
        .map_err(|cause| error!(INVALID_PARAMETER_VALUE, "invalid hexadecimal data: {cause}"))
}

fn parse_bytes(text: &str) -> Result<Vec<u8>> {
    if let Some(digits) = text.strip_prefix("\\x") {
        return parse_hex(digits);
    }
    let (mut rest, mut bytes) = (text.as_bytes(), Vec::new());
    loop {
        let (byte, after) = match rest {
            [] => return Ok(bytes),
            [b'\\', b'\\', after @ ..] => (b'\\', after),
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', after @ ..] => {
                ((a & 7) << 6 | (b & 7) << 3 | c & 7, after)
            }
            [b'\\', ..] => return Err(error!(INVALID_TEXT, "invalid input syntax for type bytea")),
            [byte, after @ ..] => (*byte, after),
        };
        bytes.push(byte);
        rest = after;
    }
}

/// A hyphen may follow any group of four digits.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let bare = text.strip_prefix('{').and_then(|inner| inner.strip_suffix('}')).unwrap_or(text);
    let groups = bare.split('-').map(|group| (!group.is_empty() && group.len() % 4 == 0).then_some(group));
    hex::decode(groups.collect::<Option<String>>()?).ok()?.try_into().ok()
}

fn parse_array(text: &str, element: &Type, context: &Context) -> Result<Value> {
    let malformed = || error!(INVALID_TEXT, "malformed array literal: \"{text}\"");
    let bounds = text.trim_ascii().strip_prefix('[').and_then(|rest| rest.split_once('='));
    if bounds.is_some_and(|(bounds, _)| bounds.chars().all(|c| "0123456789+-:[] ".contains(c))) {
        return Err(Error::unsupported("an array with explicit bounds"));
    }
    let inner = text.trim_ascii().strip_prefix('{').and_then(|inner| inner.strip_suffix('}'));
    let mut rest = inner.ok_or_else(malformed)?.trim_ascii_start();
    if rest.starts_with('{') {
        return Err(Error::unsupported("a multidimensional array"));
    }
    let mut items = Vec::new();
    while !rest.is_empty() {
        let (item, after) = array_item(rest).ok_or_else(malformed)?;
        items.push(item.map_or(Ok(Value::Null), |item| parse(&item, element, context))?);
        lg_memory::check()?;
        rest = match after.strip_prefix(',').map(str::trim_ascii_start) {
            None if after.is_empty() => after,
            Some(next) if !next.is_empty() => next,
            _ => return Err(malformed()),
        };
    }
    Ok(Value::Array(items))
}

/// The first item of a list, `None` if it is NULL, and what follows it.
fn array_item(list: &str) -> Option<(Option<String>, &str)> {
    let quoted = list.starts_with('"');
    let mut chars = list[usize::from(quoted)..].chars();
    let (mut item, mut escaped_to) = (String::new(), 0);
    loop {
        let rest = chars.as_str();
        match (chars.next(), quoted) {
            (Some('\\'), _) => {
                item.push(chars.next()?);
                escaped_to = item.len();
            }
            (Some('"'), true) => return Some((Some(item), chars.as_str().trim_ascii_start())),
            (None | Some(','), false) if !item.is_empty() => {
                item.truncate(item.trim_ascii_end().len().max(escaped_to));
                return Some((
                    Some(item).filter(|item| escaped_to > 0 || !item.eq_ignore_ascii_case("null")),
                    rest,
                ));
            }
            (Some('"' | '{' | '}' | ','), false) | (None, _) => return None,
            (Some(c), _) => item.push(c),
        }
    }
}

/// Quotes an item that would not read back otherwise. `escape` gives what goes before a quote or backslash.
fn write_item(text: &str, quote: bool, special: &[u8], escape: fn(u8) -> u8, out: &mut Vec<u8>) {
    let needs_quotes = |b: u8| special.contains(&b) || b"\"\\,\x0b".contains(&b) || b.is_ascii_whitespace();
    if !(quote || text.is_empty() || text.bytes().any(needs_quotes)) {
        return out.extend_from_slice(text.as_bytes());
    }
    out.push(b'"');
    for byte in text.bytes() {
        out.extend(matches!(byte, b'"' | b'\\').then(|| escape(byte)));
        out.push(byte);
    }
    out.push(b'"');
}

fn write_array(items: &[Value], element: &Type, context: &Context, out: &mut Vec<u8>) {
    out.push(b'{');
    for (index, item) in items.iter().enumerate() {
        out.extend((index > 0).then_some(b','));
        match item.to_text(element, context) {
            _ if item.is_null() => out.extend_from_slice(b"NULL"),
            text => write_item(&text, text.eq_ignore_ascii_case("null"), b"{}", |_| b'\\', out),
        }
    }
    out.push(b'}');
}

fn parse_record(text: &str, types: &[Type], context: &Context) -> Result<Value> {
    let malformed = || error!(INVALID_TEXT, "malformed record literal: \"{text}\"");
    let mut rest = text.trim_ascii_start().strip_prefix('(').ok_or_else(malformed)?.chars().peekable();
    let mut fields = Vec::new();
    for (index, ty) in types.iter().enumerate() {
        let (mut field, mut is_quoted) = (None::<String>, false);
        while let Some(next) = rest.next_if(|&next| is_quoted || !matches!(next, ',' | ')')) {
            let field = field.get_or_insert_default();
            match next {
                '\\' => field.push(rest.next().ok_or_else(malformed)?),
                '"' if is_quoted && rest.next_if_eq(&'"').is_some() => field.push('"'),
                '"' => is_quoted = !is_quoted,
                _ => field.push(next),
            }
        }
        let end = rest.next().ok_or_else(malformed)?;
        fields.push(field.map_or(Ok(Value::Null), |field| Value::parse(&field, ty, context))?);
        if (end == ')') != (index + 1 == types.len()) {
            return Err(malformed());
        }
    }
    if rest.all(|next| next.is_ascii_whitespace()) { Ok(Value::Array(fields)) } else { Err(malformed()) }
}

fn write_record(fields: &[Value], types: &[Type], context: &Context, out: &mut Vec<u8>) {
    out.push(b'(');
    for (index, (field, ty)) in fields.iter().zip(types).enumerate() {
        out.extend((index > 0).then_some(b','));
        if !field.is_null() {
            write_item(&field.to_text(ty, context), false, b"()", |same| same, out);
        }
    }
    out.push(b')');
}
