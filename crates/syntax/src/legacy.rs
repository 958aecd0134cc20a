//! Version 1 of the catalog and of backups holds definitions as a more lenient parser printed them.

use std::ops::Range;

use lg_types::{Result, SqlState};

use crate::ast::Span;
use crate::keyword::{Class, class};
use crate::lexer::{Kind, Token, tokens};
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
    let mut text = interval_units(old).iter().rev().fold(old.to_owned(), |text, edit| edited(&text, edit));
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

/// In `INTERVAL '2' DAYS`, the unit would pass for an alias.
fn interval_units(text: &str) -> Vec<Edit> {
    let of = |token: &Token| &text[token.start..token.end];
    let edit = |[keyword, count, unit]: &[Token; 3]| match of(unit) {
        _ if of(keyword) != "INTERVAL" || count.kind != Kind::PlainString => None,
        "WEEK" | "WEEKS" => Some((count.end - 1..unit.end, " weeks'".into())),
        "YEARS" | "MONTHS" | "DAYS" | "HOURS" | "MINUTES" | "SECONDS" => {
            Some((unit.end - 1..unit.end, String::new()))
        }
        _ => None,
    };
    Vec::from_iter(tokens(text)).array_windows().filter_map(edit).collect()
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
        }
    }
    edits
}
