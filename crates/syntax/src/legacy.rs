//! Version 1 of the catalog and of backups holds definitions as a more lenient parser printed them.

use std::ops::Range;

use lg_types::{Result, SqlState};

use crate::ast::Expr;
use crate::expression;
use crate::keyword::{Class, class};
use crate::lexer::{Kind, Token, tokens};

type Edit = (Range<usize>, String);

/// Spells a query, an expression or a statement of version 1 as PostgreSQL would. Text that it cannot mend
/// stays as it is, and fails where it is used.
pub fn modernized<T>(old: &str, parse: fn(&str) -> Result<T>) -> String {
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
    let loose = first_comparison(text, &read, fault);
    edits.extend(loose.map(|range| (range.clone(), format!("({})", &text[range]))));
    edits
}

/// `a > 0 = true` was read from the left.
fn first_comparison(text: &str, read: &[Token], fault: usize) -> Option<Range<usize>> {
    let end = text[fault..].starts_with(['=', '<', '>']).then(|| text[..fault].trim_end().len())?;
    let mut ranges = read.iter().filter(|token| token.start < end).map(|token| token.start..end);
    ranges.find(|range| matches!(expression(&text[range.clone()]), Ok(Expr::Operator { left: Some(_), .. })))
}
