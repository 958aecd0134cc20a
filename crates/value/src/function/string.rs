//! Functions of text and bytes.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use lg_types::{Error, Result, error};
use md5::{Digest, Md5};

use super::{Call, Table, affordable, failure, within_limit};
use crate::arithmetic::integer;
use crate::text::{parse_hex, utf8};
use crate::{Coercion, Letters, Type, Value, letters};

pub const BY_LETTERS: Table = &[
    ("lower(text) text", |c| Ok(c.letters.lowercase(c.text(0)?).into())),
    ("upper(text) text", |c| Ok(c.letters.uppercase(c.text(0)?).into())),
    ("initcap(text) text", initcap),
];

pub const TABLE: Table = &[
    ("||(text, text) text", |c| Ok([c.text(0)?, c.text(1)?].concat().into())),
    ("||(text, scalar) text; ||(scalar, text) text", |c| Ok((as_text(c, 0)? + &as_text(c, 1)?).into())),
    ("||(bytea, bytea) bytea", |c| {
        within_limit(c.bytes(0)?.len() + c.bytes(1)?.len())?;
        Ok(Value::Bytes([c.bytes(0)?, c.bytes(1)?].concat()))
    }),
    ("concat(any..) text lax", |c| join(c, 0, "")),
    ("concat_ws(text, any..) text lax", |c| {
        c.args[0].as_str().map_or(Ok(Value::Null), |between| join(c, 1, between))
    }),
    ("format(text) text lax; format(text, any..) text lax", format),
    ("length(text) int4; char_length(text) int4; character_length(text) int4", |c| {
        Ok(count(c.text(0)?).into())
    }),
    ("length(bytea) int4; octet_length(bytea) int4", |c| Ok((c.bytes(0)?.len() as i64).into())),
    ("octet_length(text) int4", |c| Ok((c.shown(0).len() as i64).into())),
    (
        "substring(text, int4) text; substring(text, int4, int4) text; substr(text, int4) text; substr(text, int4, int4) text",
        |c| {
            let (skip, take) = window(c)?;
            Ok(prefix(suffix(c.text(0)?, skip), take).into())
        },
    ),
    (
        "substring(bytea, int4) bytea; substring(bytea, int4, int4) bytea; substr(bytea, int4) bytea; substr(bytea, int4, int4) bytea",
        |c| {
            let (skip, take) = window(c)?;
            Ok(Value::Bytes(c.bytes(0)?.iter().skip(skip as usize).take(take as usize).copied().collect()))
        },
    ),
    ("left(text, int4) text", |c| {
        let (text, n) = (c.text(0)?, c.int(1)?);
        Ok(prefix(text, if n < 0 { count(text) + n } else { n }).into())
    }),
    ("right(text, int4) text", |c| {
        let (text, n) = (c.text(0)?, c.int(1)?);
        Ok(suffix(text, if n < 0 { -n } else { count(text) - n }).into())
    }),
    ("overlay(text, text, int4) text; overlay(text, text, int4, int4) text", |c| {
        let (text, new, start) = (c.text(0)?, c.text(1)?, c.int(2)? - 1);
        if start < 0 {
            return negative_length();
        }
        let end = start + c.int_or(3, count(new));
        integer(Some(end + 1), &Type::Int4)?;
        Ok([prefix(text, start), new, suffix(text, end)].concat().into())
    }),
    ("strpos(text, text) int4; position(text, text) int4", |c| {
        let text = c.text(0)?;
        Ok(text.find(c.text(1)?).map_or(0, |at| count(&text[..at]) + 1).into())
    }),
    ("starts_with(text, text) bool; ^@(text, text) bool", |c| Ok(c.text(0)?.starts_with(c.text(1)?).into())),
    ("btrim(text) text; btrim(text, text) text", trim),
    ("ltrim(text) text; ltrim(text, text) text", trim),
    ("rtrim(text) text; rtrim(text, text) text", trim),
    (
        "lpad(text, int4) text; lpad(text, int4, text) text; rpad(text, int4) text; rpad(text, int4, text) text",
        |c| {
            let text = prefix(c.text(0)?, c.int(1)?);
            let missing = (c.int(1)? - count(text)).max(0) as usize;
            within_limit(missing * c.text_or(2, " ").len().min(1))?;
            let fill: String = c.text_or(2, " ").chars().cycle().take(missing).collect();
            Ok(if c.name == "lpad" { [&fill, text] } else { [text, &fill] }.concat().into())
        },
    ),
    ("repeat(text, int4) text", |c| {
        let times = c.int(1)?.max(0) as usize;
        within_limit(c.text(0)?.len() * times)?;
        Ok(c.text(0)?.repeat(times).into())
    }),
    ("replace(text, text, text) text", |c| match (c.text(0)?, c.text(1)?, c.text(2)?) {
        (text, "", _) => Ok(text.into()),
        (text, from, to) => {
            within_limit(text.matches(from).count() * to.len()).map(|()| text.replace(from, to).into())
        }
    }),
    ("translate(text, text, text) text", |c| {
        let (from, to) = (c.text(1)?, c.text(2)?);
        affordable(c.text(0)?.len() * from.len())?;
        let translate =
            |x| from.chars().position(|known| known == x).map_or(Some(x), |at| to.chars().nth(at));
        Ok(c.text(0)?.chars().filter_map(translate).collect::<String>().into())
    }),
    ("reverse(text) text", |c| Ok(c.text(0)?.chars().rev().collect::<String>().into())),
    ("split_part(text, text, int4) text", |c| {
        // No text has a NUL, so an empty separator leaves it whole.
        let mut parts =
            c.text(0)?.split(Some(c.text(1)?).filter(|between| !between.is_empty()).unwrap_or("\0"));
        let index = match c.int(2)? {
            0 => return failure(b"22023", "field position must not be zero"),
            n @ 1.. => n - 1,
            n => parts.clone().count() as i64 + n,
        };
        Ok(usize::try_from(index).ok().and_then(|index| parts.nth(index)).unwrap_or("").into())
    }),
    ("ascii(text) int4", |c| Ok(c.text(0)?.chars().next().map_or(0, u32::from).into())),
    ("chr(int4) text", |c| match c.int(0)? {
        ..0 => failure(b"22023", "character number must be positive"),
        code => match char::from_u32(code as u32).filter(|&x| x != '\0') {
            Some(x) => Ok(x.to_string().into()),
            None => failure(b"54000", format!("requested character is not valid for encoding: {code}")),
        },
    }),
    ("to_hex(int4) text", |c| Ok(format!("{:x}", c.int(0)? as i32).into())),
    ("to_hex(int8) text", |c| Ok(format!("{:x}", c.int(0)?).into())),
    ("quote_ident(text) text", |c| Ok(quote_identifier(c.text(0)?).into())),
    ("quote_literal(any) text", |c| Ok(quote_literal(&as_text(c, 0)?).into())),
    ("quote_nullable(any) text lax", |c| {
        Ok(if c.args[0].is_null() { "NULL".into() } else { quote_literal(&as_text(c, 0)?).into() })
    }),
    ("hashtext(text) int4", |c| Ok((super::hash::lookup3(c.text(0)?.as_bytes(), 0) as i32).into())),
    ("hashtextextended(text, int8) int8", |c| {
        Ok((super::hash::lookup3(c.text(0)?.as_bytes(), c.int(1)? as u64) as i64).into())
    }),
    ("md5(text) text", |c| Ok(hex::encode(Md5::digest(c.text(0)?)).into())),
    ("md5(bytea) text", |c| Ok(hex::encode(Md5::digest(c.bytes(0)?)).into())),
    ("sha256(bytea) bytea", |c| {
        Ok(Value::Bytes(ring::digest::digest(&ring::digest::SHA256, c.bytes(0)?).as_ref().to_vec()))
    }),
    ("encode(bytea, text) text", |c| match c.text(1)? {
        "hex" => Ok(hex::encode(c.bytes(0)?).into()),
        "base64" => Ok(c
            .bytes(0)?
            .chunks(57)
            .map(|line| BASE64_STANDARD.encode(line))
            .collect::<Vec<_>>()
            .join("\n")
            .into()),
        other => unknown_encoding(other),
    }),
    ("decode(text, text) bytea", |c| match c.text(1)? {
        "hex" => parse_hex(c.text(0)?).map(Value::Bytes),
        "base64" => BASE64_STANDARD
            .decode(c.text(0)?.split_ascii_whitespace().collect::<String>())
            .map(Value::Bytes)
            .map_err(|cause| error!(INVALID_PARAMETER_VALUE, "invalid base64: {cause}")),
        other => unknown_encoding(other),
    }),
    ("convert_to(text, name) bytea", |c| is_utf8(c.text(1)?).and(Ok(Value::Bytes(c.text(0)?.into())))),
    ("convert_from(bytea, name) text", |c| is_utf8(c.text(1)?).and(Ok(utf8(c.bytes(0)?)?.into()))),
    // Stands in for a stored view, check or default that this version cannot read.
    ("leasegrid_unusable(text) bool volatile", |c| {
        let message = format!("a stored definition must be replaced: {}", c.text(0)?);
        Err(lg_types::Error::new(lg_types::SqlState(*b"42P17"), message))
    }),
    ("pinned_zones(text) text", |c| Ok(crate::Zone::pinned(c.text(0)?).into())),
    ("interval_with_repeats(text) interval", |c| {
        let text = c.text(0)?;
        let summed = |error| crate::Interval::with_repeated_units(text).map_err(|_| error);
        crate::Interval::qualified(text, "", None).or_else(summed).map(Value::Interval)
    }),
    ("rethrow(text) bool", |c| Err(crate::expr::thrown(c.text(0)?))),
    ("domain_check(bool, text) bool lax", |c| match c.args[0] {
        Value::Bool(false) => Err(crate::expr::thrown(c.text_or(1, ""))),
        _ => Ok(true.into()),
    }),
    ("parse_ident(text) text[]", |c| parse_identifiers(c.text(0)?, true)),
    ("parse_ident(text, bool) text[]", |c| parse_identifiers(c.text(0)?, *c.args[1] == true.into())),
];

fn initcap(call: &Call) -> Result<Value> {
    let (text, letters) = (call.text(0)?, call.letters);
    if letters.for_text(text) == Letters::Ascii {
        let mut text = text.to_ascii_lowercase().into_bytes();
        text.split_mut(|b| !b.is_ascii_alphanumeric())
            .flat_map(<[u8]>::first_mut)
            .for_each(u8::make_ascii_uppercase);
        return Ok(utf8(&text)?.into());
    }
    let (of_words, mut was_in_word) = (letters::unicode_class("alnum").expect("it exists"), false);
    let cased = |c| {
        let is_in_word = letters::contains(of_words, c);
        if std::mem::replace(&mut was_in_word, is_in_word) == is_in_word {
            letters.lower(c)
        } else {
            letters.upper(c)
        }
    };
    Ok(String::from_iter(text.chars().map(cased)).into())
}

/// The parts of a name such as `public."Orders"`. Unless it is `strict`, anything may follow.
fn parse_identifiers(text: &str, strict: bool) -> Result<Value> {
    let invalid = || error!(INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"{text}\"");
    let starts_word = |c: char| c.is_ascii_alphabetic() || c == '_' || !c.is_ascii();
    let (mut parts, mut rest) = (Vec::new(), text.trim_ascii_start());
    loop {
        let mut part = String::new();
        if rest.starts_with(starts_word) {
            let end = rest.find(|c: char| !starts_word(c) && !c.is_ascii_digit() && c != '$');
            let (word, after) = rest.split_at(end.unwrap_or(rest.len()));
            (part, rest) = (word.to_ascii_lowercase(), after);
        } else {
            // A doubled quote ends one stretch and starts the next.
            while let Some(quoted) = rest.strip_prefix('"') {
                let (stretch, after) = quoted.split_once('"').ok_or_else(invalid)?;
                part.extend([stretch, if after.starts_with('"') { "\"" } else { "" }]);
                rest = after;
            }
        }
        parts.push(Some(part).filter(|part| !part.is_empty()).ok_or_else(invalid)?.into());
        match rest.trim_ascii_start().strip_prefix('.') {
            Some(after) => rest = after.trim_ascii_start(),
            None if strict && !rest.trim_ascii().is_empty() => return Err(invalid()),
            None => return Ok(Value::Array(parts)),
        }
    }
}

/// Words that cannot name a column without quotes.
const RESERVED: &str = "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently constraint create \
    cross current_catalog current_date current_role current_schema current_time current_timestamp current_user dec \
    decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign freeze \
    from full grant greatest group grouping having ilike in initially inner inout int integer intersect interval \
    into is isnull join json lateral leading least left like limit localtime localtimestamp national natural nchar \
    none not notnull null nullif numeric offset on only or order out outer overlaps overlay placing position \
    precision primary real references returning right row select session_user setof similar smallint some substring \
    symmetric system_user table tablesample then time timestamp to trailing treat trim true union unique user using values \
    varchar variadic verbose when where window with";

/// A name as SQL must spell it.
pub fn quote_identifier(name: &str) -> String {
    let plain = name.starts_with(|c: char| !c.is_ascii_digit())
        && name.bytes().all(|b| matches!(b, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !RESERVED.split(' ').any(|word| word == name);
    if plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// A string as SQL must spell it.
pub fn quote_literal(text: &str) -> String {
    format!(
        "{}'{}'",
        if text.contains('\\') { "E" } else { "" },
        text.replace('\'', "''").replace('\\', "\\\\")
    )
}

fn trim(call: &Call) -> Result<Value> {
    let (text, unwanted) = (call.text(0)?, call.text_or(1, " "));
    affordable(text.len() * unwanted.len())?;
    let text = if call.name == "rtrim" { text } else { text.trim_start_matches(|c| unwanted.contains(c)) };
    Ok(if call.name == "ltrim" { text } else { text.trim_end_matches(|c| unwanted.contains(c)) }.into())
}

fn as_text(call: &Call, index: usize) -> Result<String> {
    Ok(call.args[index]
        .clone()
        .cast(call.ty(index), &Type::Text, Coercion::Explicit, call.context)?
        .to_string())
}

fn nullable(call: &Call, index: usize) -> String {
    if call.args[index].is_null() { "NULL".into() } else { quote_literal(&call.shown(index)) }
}

fn count(text: &str) -> i64 {
    text.chars().count() as i64
}

/// The first `n` characters.
fn prefix(text: &str, n: i64) -> &str {
    text.char_indices().nth(n.max(0) as usize).map_or(text, |(end, _)| &text[..end])
}

/// All but the first `n` characters.
fn suffix(text: &str, n: i64) -> &str {
    &text[prefix(text, n).len()..]
}

/// How much `substring` skips, and how much it then takes.
fn window(call: &Call) -> Result<(i64, i64)> {
    match (call.int(1)? - 1, call.int_or(2, 1 << 40)) {
        (_, ..0) => negative_length(),
        (start, length) => Ok((start.max(0), (length + start.min(0)).max(0))),
    }
}

fn negative_length<T>() -> Result<T> {
    failure(b"22011", "negative substring length not allowed")
}

fn unknown_encoding<T>(name: &str) -> Result<T> {
    Err(Error::unsupported(format!("the encoding \"{name}\"")))
}

fn is_utf8(name: &str) -> Result<()> {
    if name.replace('-', "").eq_ignore_ascii_case("utf8") { Ok(()) } else { unknown_encoding(name) }
}

fn join(call: &Call, first: usize, between: &str) -> Result<Value> {
    within_limit(call.args.len() * between.len())?;
    let present = (first..call.args.len()).filter(|&index| !call.args[index].is_null());
    Ok(present.map(|index| call.shown(index)).collect::<Vec<_>>().join(between).into())
}

fn format(call: &Call) -> Result<Value> {
    let Some(template) = call.args[0].as_str() else { return Ok(Value::Null) };
    let (mut chars, mut unused, mut out) = (template.chars(), 1..call.args.len(), String::new());
    while let Some(c) = chars.next() {
        let mut specifier = (c == '%').then(|| chars.next());
        if let Some(Some('1'..='9')) = specifier
            && let Some((position, rest)) =
                template[template.len() - chars.as_str().len() - 1..].split_once('$')
            && let Ok(position) = position.parse::<u16>()
        {
            (chars, unused.start) = (rest.chars(), position.into());
            specifier = Some(chars.next().filter(|&own| own != '%'));
        }
        let mut next =
            || unused.next().ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "too few arguments for format()"));
        match specifier {
            None | Some(Some('%')) => out.push(c),
            Some(Some('s')) => out.push_str(&call.shown(next()?)),
            Some(Some('L')) => out.push_str(&nullable(call, next()?)),
            Some(Some('I')) => match next()? {
                index if call.args[index].is_null() => {
                    return failure(b"22004", "null cannot be formatted as an identifier");
                }
                index => out.push_str(&quote_identifier(&call.shown(index))),
            },
            Some(Some('0'..='9' | '-' | '*')) => {
                return Err(Error::unsupported("a width in format()"));
            }
            Some(_) => return failure(b"22023", "unrecognized format() type specifier"),
        }
    }
    Ok(out.into())
}
