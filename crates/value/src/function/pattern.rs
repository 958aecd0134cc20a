//! `LIKE`, `SIMILAR TO` and regular expressions.

use std::cell::RefCell;
use std::rc::Rc;

use lg_types::{Error, HashMap, Result};
use regex::{Captures, Regex, RegexBuilder};

use super::{Call, Table, affordable, failure, within_limit};
use crate::{Type, Value};

pub const TABLE: Table = &[
    ("~~(text, text) bool; ~~*(text, text) bool", |c| {
        Ok(like(&subject(c)?, c.text(1)?, c.name.ends_with('*'))?.into())
    }),
    ("~(text, text) bool", |c| Ok(compile(c.text(1)?, "")?.is_match(&subject(c)?).into())),
    ("~*(text, text) bool", |c| Ok(compile(c.text(1)?, "i")?.is_match(&subject(c)?).into())),
    ("like_escape(text, text) text", |c| {
        let plain = |x, out: &mut String| out.extend((x == '\\').then_some('\\').into_iter().chain([x]));
        rewrite(c, plain).map(Value::from)
    }),
    ("similar_to_escape(text) text; similar_to_escape(text, text) text", |c| {
        let mut in_class = false;
        let body = rewrite(c, |x, out| {
            in_class = x == '[' || in_class && x != ']';
            match x {
                '%' if !in_class => out.push_str(".*"),
                '_' if !in_class => out.push('.'),
                '.' | '^' | '$' | '\\' if !in_class => out.extend(['\\', x]),
                _ => out.push(x),
            }
        })?;
        Ok(format!("^(?:{body})$").into())
    }),
    ("regexp_like(text, text) bool; regexp_like(text, text, text) bool", |c| {
        Ok(compile(c.text(1)?, c.text_or(2, ""))?.is_match(c.text(0)?).into())
    }),
    ("substring(text, text) text", |c| {
        Ok(compile(c.text(1)?, "")?.captures(c.text(0)?).map(|found| groups(&found).swap_remove(0)).into())
    }),
    ("regexp_match(text, text) text[]; regexp_match(text, text, text) text[]", |c| {
        Ok(compile(c.text(1)?, c.text_or(2, ""))?.captures(c.text(0)?).map(|found| groups(&found)).into())
    }),
    ("regexp_replace(text, text, text) text; regexp_replace(text, text, text, text) text", replace),
    ("regexp_split_to_array(text, text) text[]", |c| {
        let (text, mut start, mut parts) = (c.text(0)?, 0, Vec::new());
        for found in compile(c.text(1)?, "")?.find_iter(text) {
            if found.end() > start && found.start() < text.len() {
                parts.push(text[start..found.start()].into());
                start = found.end();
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
fn like(text: &str, pattern: &str, any_case: bool) -> Result<bool> {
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
                Some(wanted) => {
                    text.next().is_some_and(|c| c == wanted || any_case && c.eq_ignore_ascii_case(&wanted))
                }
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

/// Turns the call's escape character into a backslash, and passes the other characters to `plain`.
fn rewrite(call: &Call, mut plain: impl FnMut(char, &mut String)) -> Result<String> {
    let mut escapes = call.text_or(1, "\\").chars();
    let (escape, None) = (escapes.next(), escapes.next()) else {
        return failure(b"22025", "invalid escape string");
    };
    let (mut chars, mut out) = (call.text(0)?.chars(), String::new());
    while let Some(c) = chars.next() {
        if Some(c) == escape {
            out.extend(['\\'].into_iter().chain(chars.next()))
        } else {
            plain(c, &mut out)
        }
    }
    Ok(out)
}

/// A statement uses its few patterns on every row, so each thread keeps the latest ones compiled.
fn compile(pattern: &str, flags: &str) -> Result<Rc<Regex>> {
    const KEPT: usize = 32;
    thread_local! {
        static COMPILED: RefCell<[HashMap<String, Rc<Regex>>; 2]> = RefCell::default();
    }
    if let Some(flag) = flags.chars().find(|flag| !"ic".contains(*flag)) {
        return Err(Error::unsupported(format!("the regular expression option \"{flag}\"")));
    }
    let any_case = flags.ends_with('i');
    COMPILED.with_borrow_mut(|compiled| {
        let compiled = &mut compiled[usize::from(any_case)];
        if let Some(regex) = compiled.get(pattern) {
            return Ok(regex.clone());
        }
        let built = RegexBuilder::new(&translate(pattern))
            .case_insensitive(any_case)
            .dot_matches_new_line(true)
            .build();
        let regex = Rc::new(
            built.or_else(|cause| failure(b"2201B", format!("invalid regular expression: {cause}")))?,
        );
        if compiled.len() == KEPT {
            compiled.clear();
        }
        compiled.insert(pattern.into(), regex.clone());
        Ok(regex)
    })
}

/// Respells the escapes that mean something else to the `regex` crate.
fn translate(pattern: &str) -> String {
    let (mut chars, mut out) = (pattern.chars(), String::new());
    while let Some(c) = chars.next() {
        match (c == '\\').then(|| chars.next()).flatten() {
            Some('y') => out.push_str("\\b"),
            Some('Y') => out.push_str("\\B"),
            Some('m') => out.push_str("\\<"),
            Some('M') => out.push_str("\\>"),
            Some('Z') => out.push_str("\\z"),
            Some('b') => out.push('\u{8}'),
            Some(literal @ ('<' | '>')) => out.push(literal),
            escaped => out.extend([c].into_iter().chain(escaped)),
        }
    }
    out
}

/// The parenthesised groups, or the whole match if there are none.
fn groups(found: &Captures) -> Vec<Value> {
    found
        .iter()
        .skip(usize::from(found.len() > 1))
        .map(|group| group.map(|group| group.as_str()).into())
        .collect()
}

fn replace(call: &Call) -> Result<Value> {
    let (text, flags) = (call.text(0)?, call.text_or(3, ""));
    let regex = compile(call.text(1)?, &flags.replace('g', ""))?;
    let (mut out, mut copied) = (String::new(), 0);
    for found in regex.captures_iter(text).take(if flags.contains('g') { usize::MAX } else { 1 }) {
        let whole = found.get_match();
        out.push_str(&text[std::mem::replace(&mut copied, whole.end())..whole.start()]);
        let mut template = call.text(2)?.chars();
        while let Some(c) = template.next() {
            match (c == '\\').then(|| template.next()).flatten() {
                Some('&') => out.push_str(whole.as_str()),
                Some(n @ '1'..='9') => {
                    out.extend(found.get(n as usize - '0' as usize).map(|group| group.as_str()))
                }
                None | Some('\\') => out.push(c),
                Some(other) => out.extend([c, other]),
            }
            within_limit(out.len())?;
        }
    }
    Ok((out + &text[copied..]).into())
}
