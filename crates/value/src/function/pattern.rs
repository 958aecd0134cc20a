//! `LIKE`, `SIMILAR TO` and regular expressions.

use std::rc::Rc;

use lg_types::Result;

use super::array::few_enough;
use super::{Call, Table, affordable, failure, within_limit};
use crate::regex::{Flags, Regex};
use crate::{Type, Value};

pub const TABLE: Table = &[
    ("~~(text, text) bool", |c| Ok(like(&subject(c)?, c.text(1)?, |a, b| a == b)?.into())),
    ("like_escape(text, text) text", |c| {
        let mut out = String::new();
        for (x, escaped) in escaped(c, 0)? {
            out.extend((escaped || x == Some('\\')).then_some('\\').into_iter().chain(x));
        }
        Ok(out.into())
    }),
    ("similar_to_escape(text) text; similar_to_escape(text, text) text", |c| similar(c, 0).map(Value::from)),
];

pub const BY_LETTERS: Table = &[
    ("~~*(text, text) bool", |c| {
        let (text, pattern, letters) = (subject(c)?, c.text(1)?, c.letters);
        Ok(like(&text, pattern, |a, b| a == b || letters.lower(a) == letters.lower(b))?.into())
    }),
    ("~(text, text) bool", |c| Ok(compile(c, "")?.is_match(&subject(c)?)?.into())),
    ("~*(text, text) bool", |c| Ok(compile(c, "i")?.is_match(&subject(c)?)?.into())),
    ("regexp_like(text, text) bool; regexp_like(text, text, text) bool", |c| {
        Ok(compile(c, c.text_or(2, ""))?.is_match(c.text(0)?)?.into())
    }),
    ("substring(text, text) text", |c| first_group(&*compile(c, "")?, c.text(0)?)),
    ("substring(text, text, text) text", |c| {
        first_group(&*Regex::cached(&similar(c, 1)?, Flags::new(c.letters, c.text(0)?))?, c.text(0)?)
    }),
    ("regexp_match(text, text) text[]; regexp_match(text, text, text) text[]", |c| {
        Ok(groups(&*compile(c, c.text_or(2, ""))?, c.text(0)?)?.into())
    }),
    ("regexp_replace(text, text, text) text; regexp_replace(text, text, text, text) text", replace),
    ("regexp_split_to_array(text, text) text[]", |c| {
        let (text, regex) = (c.text(0)?, compile(c, "")?);
        let (mut search, mut start, mut parts) = (regex.search(text)?, 0, Vec::new());
        while let Some(found) = search.next_match()? {
            if found.end > start && found.start < text.len() {
                parts.push(text[start..found.start].into());
                few_enough(parts.len())?;
                start = found.end;
            }
        }
        parts.push(text[start..].into());
        Ok(Value::Array(parts))
    }),
];

/// Patterns see the padding of a `char(n)`.
fn subject<'a>(call: &Call<'a>) -> Result<std::borrow::Cow<'a, str>> {
    Ok(if matches!(call.ty(0), Type::Char(Some(_))) { call.shown(0).into() } else { call.text(0)?.into() })
}

/// On a mismatch it only goes back to the last `%`, so the time is at most the product of the lengths.
fn like(text: &str, pattern: &str, same: impl Fn(char, char) -> bool) -> Result<bool> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let (mut retry, mut steps) = (None, 0);
    loop {
        steps += 1;
        let matched = match pattern.next() {
            Some('%') if pattern.as_str().is_empty() => return Ok(true),
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            None if text.as_str().is_empty() => return Ok(true),
            None => false,
            Some(_) if text.as_str().is_empty() => return Ok(false),
            Some('_') => text.next().is_some(),
            Some(first) => match if first == '\\' { pattern.next() } else { Some(first) } {
                Some(wanted) => text.next().is_some_and(|c| same(c, wanted)),
                None => return failure(b"22025", "LIKE pattern must not end with escape character"),
            },
        };
        if !matched {
            let Some((from, rest)) = &mut retry else { return Ok(false) };
            affordable(steps)?;
            from.next();
            (text, pattern) = (from.clone(), rest.clone());
        }
    }
}

/// The characters of the argument `index`, each with whether it follows the escape that the next argument names.
fn escaped<'a>(call: &Call<'a>, index: usize) -> Result<impl Iterator<Item = (Option<char>, bool)> + 'a> {
    let mut escapes = call.text_or(index + 1, "\\").chars();
    let (escape, None) = (escapes.next(), escapes.next()) else {
        return failure(b"22025", "invalid escape string");
    };
    let mut chars = call.text(index)?.chars();
    Ok(std::iter::from_fn(move || {
        chars.next().map(|c| if Some(c) == escape { (chars.next(), true) } else { (Some(c), false) })
    }))
}

/// A pattern of `SIMILAR TO` as a regular expression. Two escaped quotes mark its only group.
fn similar(call: &Call, index: usize) -> Result<String> {
    let (mut out, mut markers) = (String::from("^(?:"), ["){1,1}?(", "){1,1}(?:"].into_iter());
    // Where the open bracket's members start, and how deep in brackets we are.
    let (mut members, mut depth) = (0, 0);
    for (c, escaped) in escaped(call, index)? {
        match c {
            None => {}
            Some('"') if escaped && depth == 0 => match markers.next() {
                Some(marker) => out.push_str(marker),
                None => {
                    return failure(b"2200C", "a pattern may not have more than two escaped double quotes");
                }
            },
            Some(c) if escaped || c == '\\' || depth == 0 && ".^$".contains(c) => out.extend(['\\', c]),
            Some('%') if depth == 0 => out.push_str(".*"),
            Some('_') if depth == 0 => out.push('.'),
            Some('(') if depth == 0 => out.push_str("(?:"),
            Some(c) => {
                match c {
                    '[' if depth == 0 => (members, depth) = (out.len() + 1, 1),
                    '[' => depth += 1,
                    ']' if depth > 0 && !matches!(&out[members..], "" | "^") => depth -= 1,
                    _ => {}
                }
                out.push(c);
            }
        }
    }
    Ok(out + ")$")
}

/// The pattern is the second argument.
fn compile(call: &Call, flags: &str) -> Result<Rc<Regex>> {
    let letters = flags.chars().filter(|&letter| letter != 'g' || call.name != "regexp_replace");
    Regex::cached(call.text(1)?, Flags::new(call.letters, call.text(0)?).with(letters)?)
}

/// The groups of the first match, or the whole match if the pattern has none.
fn groups(regex: &Regex, text: &str) -> Result<Option<Vec<Value>>> {
    let mut search = regex.search(text)?;
    let Some(found) = search.next_match()? else { return Ok(None) };
    let groups = search.groups()?;
    Ok(Some(if groups.is_empty() {
        vec![text[found].into()]
    } else {
        groups.into_iter().map(Value::from).collect()
    }))
}

fn first_group(regex: &Regex, text: &str) -> Result<Value> {
    Ok(groups(regex, text)?.map(|mut groups| groups.swap_remove(0)).into())
}

fn replace(call: &Call) -> Result<Value> {
    let (text, template, flags) = (call.text(0)?, call.text(2)?, call.text_or(3, ""));
    let regex = compile(call, flags)?;
    let uses_groups = template.as_bytes().windows(2).any(|pair| matches!(pair, [b'\\', b'1'..=b'9']));
    let (mut search, mut out, mut copied) = (regex.search(text)?, String::new(), 0);
    while let Some(found) = search.next_match()? {
        out.push_str(&text[std::mem::replace(&mut copied, found.end)..found.start]);
        let groups = if uses_groups { search.groups()? } else { Vec::new() };
        let mut template = template.chars();
        while let Some(c) = template.next() {
            match (c == '\\').then(|| template.next()).flatten() {
                Some('&') => out.push_str(&text[found.clone()]),
                Some(n @ '1'..='9') => out.extend(groups.get(n as usize - '1' as usize).copied().flatten()),
                None | Some('\\') => out.push(c),
                Some(other) => out.extend([c, other]),
            }
            if c == '\\' {
                within_limit(out.len())?;
            }
        }
        within_limit(out.len())?;
        if !flags.contains('g') {
            break;
        }
    }
    Ok((out + &text[copied..]).into())
}
