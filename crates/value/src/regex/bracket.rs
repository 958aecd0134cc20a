//! Sets of characters. In the C locale only ASCII has letters, digits, spaces and cases.

use lg_types::{Error, Result};
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use super::invalid;
use super::parse::{Escape, Parser};

pub fn range(first: char, last: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(first, last)])
}

fn named(name: &str) -> Option<ClassUnicode> {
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
pub fn shorthand(letter: char) -> ClassUnicode {
    let name = match letter.to_ascii_lowercase() {
        'd' => "digit",
        's' => "space",
        _ => "word",
    };
    let mut class = named(name).expect("these classes exist");
    if letter.is_ascii_uppercase() {
        class.negate();
    }
    class
}

pub fn in_both_cases(mut class: ClassUnicode) -> ClassUnicode {
    let letters =
        class.iter().flat_map(|range| range.start()..=range.end().min('z')).filter(char::is_ascii_alphabetic);
    let twins = letters.map(|letter| char::from(letter as u8 ^ 0x20));
    class.union(&ClassUnicode::new(twins.map(|twin| ClassUnicodeRange::new(twin, twin))));
    class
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
                Escape::Char(last) if first <= last => ranges.push(ClassUnicodeRange::new(first, last)),
                _ => return Err(invalid("invalid character range")),
            },
            Escape::Char(c) => ranges.push(ClassUnicodeRange::new(c, c)),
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
            named(name).map(Escape::Class).ok_or_else(|| invalid("invalid character class"))
        }
        '[' if parser.rest.starts_with(['.', '=']) => {
            Err(Error::unsupported("a collating element or equivalence class in a regular expression"))
        }
        c => Ok(Escape::Char(c)),
    }
}
