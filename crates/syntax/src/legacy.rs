//! Version 1 of the catalog and of backups holds definitions as a more lenient parser printed them.

use std::ops::Range;

use lg_types::{Result, SqlState};

use crate::ast::Span;
use crate::keyword::{Class, class};
use crate::lexer::{Kind, tokens};
use crate::parse::{Parser, loose};

type Edit = (Range<usize>, String);

/// Spells an expression of version 1 so that PostgreSQL would read it as 0.1.0 did. Text that it cannot mend
/// stays as it is, and fails where it is used.
pub fn modern_expression(old: &str) -> String {
    modernized(old, |parser| parser.expr())
}

/// As [`modern_expression`].
pub fn modern_query(old: &str) -> String {
    modernized(old, |parser| parser.query())
}

/// Brackets are added only if today's grammar would group the operators otherwise.
fn modernized<T: PartialEq>(old: &str, rule: fn(&mut Parser) -> Result<T>) -> String {
    let text = respelt(old, |text| loose::operations(text, rule));
    let ends = |span: &Span| [(span.start, "("), (span.end, ")")];
    let mut brackets =
        Vec::from_iter(loose::operations(&text, rule).unwrap_or_default().iter().flat_map(ends));
    brackets.sort_unstable();
    let mut bracketed = text.clone();
    brackets.into_iter().rev().for_each(|(at, bracket)| bracketed.insert_str(at, bracket));
    match Parser::read(&bracketed, rule) {
        Ok(meant) if Parser::read(&text, rule).ok().as_ref() != Some(&meant) => bracketed,
        _ => text,
    }
}

/// Mends the words that `parse` would reject or misread.
pub(crate) fn respelt<T>(old: &str, parse: impl Fn(&str) -> Result<T>) -> String {
    // The byte at which it stops making sense, counted from the end, which edits before it do not move.
    let unread = |text: &str| match parse(text) {
        Err(error) if error.state == SqlState::SYNTAX_ERROR => error
            .position
            .map(|position| text.chars().skip(position.get() as usize - 1).map(char::len_utf8).sum()),
        _ => None::<usize>,
    };
    let edited = |text: &str, (range, new): &Edit| [&text[..range.start], new, &text[range.end..]].concat();
    let mut text = misreadings(old).iter().rev().fold(old.to_owned(), |text, edit| edited(&text, edit));
    while let Some(rest) = unread(&text) {
        let attempts = remedies(&text, text.len() - rest).into_iter().map(|edit| edited(&text, &edit));
        let best = attempts.map(|attempt| (unread(&attempt), attempt)).min_by_key(|(left, _)| *left);
        match best {
            Some((left, better)) if left < Some(rest) => text = better,
            _ => return old.into(),
        }
    }
    text
}

/// Edits, in order, for what today's grammar could take for something else.
fn misreadings(text: &str) -> Vec<Edit> {
    let all = Vec::from_iter(tokens(text));
    let words = Vec::from_iter(all.iter().map(|token| &text[token.start..token.end]));
    let edit = |at: usize| {
        let through = |last: usize, new: &str| Some((all[at].start..all[at + last].end, new.to_owned()));
        let is_string = all.get(at + 1).is_some_and(|next| next.kind == Kind::PlainString);
        match words[at..] {
            ["INTERVAL", count, unit, ..] if is_string && let Some(new) = interval(count, unit) => {
                through(2, &new)
            }
            // `'1:2'` was read as for any other unit.
            ["MINUTE", "TO", "SECOND", ..] => through(2, "SECOND"),
            ["CHAR" | "CHARACTER", ..] if is_string => through(0, "CHAR(1)"),
            ["N", ..] if is_string && all[at].end == all[at + 1].start => through(0, ""),
            // It had no effect, and could follow any type.
            ["COLLATE", _, ".", _, ..] => through(3, ""),
            ["COLLATE", _, ..] => through(1, ""),
            // Prefixes were printed without spaces, and other operators with them.
            [symbols, _, ..]
                if all[at].kind == Kind::Operator && !text[all[at].end..].starts_with([' ', ')']) =>
            {
                through(0, &Vec::from_iter(symbols.split_inclusive(['@', '~', '+', '-', '/'])).join(" "))
            }
            _ => None,
        }
    };
    (0..all.len()).filter_map(edit).collect()
}

/// In `INTERVAL '2' DAYS`, the unit would pass for an alias.
fn interval(count: &str, unit: &str) -> Option<String> {
    let (number, one) =
        (count.trim_matches('\''), unit.strip_suffix('S').unwrap_or(unit).to_ascii_lowercase());
    let is_number = number.trim().parse::<f64>().is_ok();
    let whole = if is_number { format!("'{number} {one}s'") } else { count.into() };
    Some(match one.as_str() {
        _ if unit.bytes().any(|letter| letter.is_ascii_lowercase()) => return None,
        "year" | "month" | "day" | "hour" | "minute" | "second" => {
            format!("INTERVAL {count} {}", unit.strip_suffix('S')?)
        }
        "week" => format!("INTERVAL {whole}"),
        "quarter" if is_number => format!("date_trunc('quarter', INTERVAL '3 months' * {number})"),
        "microsecond" | "millisecond" | "quarter" | "decade" | "century" | "millennium" => {
            format!("date_trunc('{one}', INTERVAL {})", whole.replace("centurys", "centuries"))
        }
        _ => return None,
    })
}

/// Edits that may cure the mistake at the byte `fault`.
fn remedies(text: &str, fault: usize) -> Vec<Edit> {
    let read = Vec::from_iter(tokens(text).take_while(|token| token.start <= fault));
    let mut edits = Vec::new();
    for (distance, token) in read.iter().rev().enumerate() {
        let (range, word) = (token.start..token.end, text[token.start..token.end].to_ascii_lowercase());
        // A reserved word as a name shows as a mistake at itself, or at the next token.
        if distance < 2 && class(&word) != Class::Free {
            edits.push((range, format!("\"{word}\"")));
        } else if distance == 0 && token.kind == Kind::PlainString {
            let alias = text[token.start + 1..token.end - 1].replace("''", "'").replace('"', "\"\"");
            edits.push((range, format!("\"{alias}\"")));
        } else if word == "substr" {
            edits.push((range, "substring".into()));
        } else if lg_value::Type::from_name(&word).is_some()
            && text[token.end..].trim_start().starts_with('(')
        {
            // A cast that is spelt as a call.
            edits.push((range, format!("\"{word}\"")));
        }
    }
    // `[1]` was an array, and any operand could take a subscript without brackets around it.
    if text[fault..].starts_with('[') {
        edits.push((fault..fault, " ARRAY".into()));
        let mut operands = read.iter().rev().map(|token| token.start..fault);
        let is_operand = |range: &Range<usize>| {
            !text[range.start..].starts_with('(') && crate::expression(&text[range.clone()]).is_ok()
        };
        edits.extend(operands.find(is_operand).map(|range| (range.clone(), format!("({})", &text[range]))));
    }
    edits
}
