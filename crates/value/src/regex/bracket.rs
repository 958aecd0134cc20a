//! Sets of characters.

use lg_types::{Error, Result};
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use super::invalid;
use super::parse::{Escape, Flags, Parser};
use crate::Letters;
use crate::letters::unicode_class;

pub fn range(first: char, last: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(first, last)])
}

fn named(name: &str, flags: Flags) -> Option<ClassUnicode> {
    let name = if flags.any_case && matches!(name, "lower" | "upper") { "alpha" } else { name };
    if !flags.reads_ascii
        && flags.letters == Letters::Unicode
        && let Some(class) = unicode_class(name)
    {
        return Some(class.clone());
    }
    // The first and last character of each range.
    let ranges: &[u8] = match name {
        "alnum" => b"09AZaz",
        "alpha" => b"AZaz",
        "ascii" => b"\0\x7f",
        "blank" => b"\t\t  ",
        "cntrl" => b"\0\x1f\x7f\x9f",
        "digit" => b"09",
        "graph" => b"!~",
        "lower" => b"az",
        "print" => b" ~",
        "punct" => b"!/:@[`{~",
        "space" => b"\t\r  ",
        "upper" => b"AZ",
        "word" => b"09AZ__az",
        "xdigit" => b"09AFaf",
        _ => return None,
    };
    Some(ClassUnicode::new(
        ranges.chunks(2).map(|ends| ClassUnicodeRange::new(ends[0].into(), ends[1].into())),
    ))
}

/// `\d`, `\s` or `\w`. A capital is the opposite.
pub fn shorthand(letter: char, flags: Flags) -> ClassUnicode {
    let name = match letter.to_ascii_lowercase() {
        'd' => "digit",
        's' => "space",
        _ => "word",
    };
    let mut class = named(name, flags).expect("these classes exist");
    if letter.is_ascii_uppercase() {
        class.negate();
    }
    class
}

/// What one character of a pattern matches. As in PostgreSQL, `ǅ` in any case is only `Ǆ` and `ǆ`.
pub fn single(c: char, flags: Flags) -> ClassUnicode {
    let all = if flags.any_case { [flags.letters.lower(c), flags.letters.upper(c)] } else { [c, c] };
    ClassUnicode::new(all.map(|c| ClassUnicodeRange::new(c, c)))
}

/// What `first-last` matches.
fn between(first: char, last: char, flags: Flags) -> impl Iterator<Item = ClassUnicodeRange> {
    let cased = flags.any_case.then(|| flags.letters.cased(first, last)).into_iter().flatten();
    let twins = cased.flat_map(move |c| [flags.letters.lower(c), flags.letters.upper(c)]);
    twins.map(|c| ClassUnicodeRange::new(c, c)).chain([ClassUnicodeRange::new(first, last)])
}

/// Reads what follows `[` or `[^`.
pub fn parse(parser: &mut Parser) -> Result<ClassUnicode> {
    let mut ranges = Vec::new();
    while ranges.is_empty() || !parser.eat("]") {
        let is_dash = |parser: &Parser| parser.rest.starts_with('-') && !parser.rest.starts_with("-]");
        if is_dash(parser) && !ranges.is_empty() {
            return Err(invalid("invalid character range"));
        }
        match member(parser)? {
            Escape::Char(first) if is_dash(parser) && parser.eat("-") => match member(parser)? {
                Escape::Char(last) if first <= last => {
                    ranges.extend(ClassUnicode::new(between(first, last, parser.flags)).iter())
                }
                _ => return Err(invalid("invalid character range")),
            },
            Escape::Char(c) => ranges.extend(single(c, parser.flags).iter()),
            Escape::Class(class) => ranges.extend(class.iter()),
            Escape::Constraint(_) => return Err(invalid("invalid escape \\ sequence")),
        }
    }
    Ok(ClassUnicode::new(ranges))
}

fn member(parser: &mut Parser) -> Result<Escape> {
    let unbalanced = || invalid("brackets [] not balanced");
    match parser.next().ok_or_else(unbalanced)? {
        '\\' => parser.escape(),
        '[' if parser.eat(":") => {
            let name;
            (name, parser.rest) = parser.rest.split_once(":]").ok_or_else(unbalanced)?;
            named(name, parser.flags).map(Escape::Class).ok_or_else(|| invalid("invalid character class"))
        }
        '[' if parser.rest.starts_with(['.', '=']) => {
            Err(Error::unsupported("a collating element or equivalence class in a regular expression"))
        }
        c => Ok(Escape::Char(c)),
    }
}
