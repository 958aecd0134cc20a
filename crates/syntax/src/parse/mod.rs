//! A cursor over one statement's tokens. Each of the other files adds a part of the grammar to it.

mod alter;
mod call;
mod command;
mod comment;
mod copy;
mod create;
mod expr;
mod foreign_key;
mod from;
pub mod loose;
mod merge;
mod operand;
mod publication;
mod query;
mod role;
mod routine;
mod schema;
mod sequence;
mod session;
mod table;
mod terminal;
mod trigger;
mod types;
mod user_type;
mod write;

use std::cell::Cell;
use std::fmt::Display;

use lg_types::{Error, Result, error};

use crate::ast::Span;
use crate::lexer::{self, Kind};

/// A tree takes up to a hundred bytes a token.
const MAX_TOKENS: usize = 2_000_000;

const MAX_BRACKETS: usize = 200;

/// A tree is built, walked and dropped by recursion. Each operator of a chain adds a level.
const MAX_HEIGHT: usize = 2_500;

/// Each level that the parser itself descends takes up to 3 KiB of stack.
const MAX_DEPTH: usize = 1_000;

/// A join or a set operation costs as much stack to plan as this many operators.
const LINK_HEIGHT: usize = 5;

#[derive(Clone, Copy)]
struct Token<'a> {
    /// In lower case. Quotes are part of it, so only a keyword or a symbol can equal one.
    text: &'a str,
    start: usize,
    kind: Kind,
    /// For a `(`, the token after its `)`.
    past: u32,
    /// A `(` around a query, and not around an expression or a join that starts with one.
    opens_query: bool,
}

pub struct Parser<'a> {
    text: &'a str,
    /// The last is [`Kind::End`].
    tokens: Vec<Token<'a>>,
    at: usize,
    /// The token after the longest start of a phrase. In `GROUP x`, the fault is not with `GROUP`.
    farthest: Cell<usize>,
    /// How many nodes lie around the one being read, and how many levels lie under it so far.
    depth: usize,
    height: usize,
    /// The operations so far, if the text is of 0.1.0.
    loose: Option<Vec<Span>>,
    /// The outputs so far that have no alias, each with its end, if those are asked for.
    pub unnamed: Option<Vec<(crate::ast::Expr, usize)>>,
}

fn tokens(folded: &str) -> Result<Vec<Token<'_>>> {
    let token =
        |kind, start, end| Token { text: &folded[start..end], start, kind, past: 0, opens_query: false };
    let (mut tokens, mut open) = (Vec::with_capacity(64), Vec::new());
    for lexer::Token { kind, start, end } in lexer::tokens(folded) {
        lg_memory::reserve(0)?;
        tokens.push(token(kind, start, end));
        match &folded[start..end] {
            "(" | "[" => open.push(tokens.len() - 1),
            ")" | "]" if let Some(opener) = open.pop() => tokens[opener].past = tokens.len() as u32,
            _ => {}
        }
        if open.len() > MAX_BRACKETS {
            return Err(error!(
                STATEMENT_TOO_COMPLEX,
                "a statement is nested more than {MAX_BRACKETS} levels deep"
            ));
        } else if tokens.len() > MAX_TOKENS {
            return Err(error!(LIMIT_EXCEEDED, "a statement has more than {MAX_TOKENS} tokens: use COPY"));
        }
    }
    open.into_iter().for_each(|opener| tokens[opener].past = tokens.len() as u32);
    tokens.push(token(Kind::End, folded.len(), folded.len()));
    mark_queries(&mut tokens);
    Ok(tokens)
}

/// Only what follows the inner brackets tells `((SELECT 1) + 1)` from `((SELECT 1) UNION SELECT 2)`.
fn mark_queries(tokens: &mut [Token]) {
    for at in (1..tokens.len()).rev() {
        let first = tokens[at];
        tokens[at - 1].opens_query = tokens[at - 1].text == "("
            && match first.text {
                "select" | "with" | "table" => true,
                "values" => tokens[at + 1].text == "(",
                _ => {
                    first.opens_query
                        && matches!(
                            tokens[first.past as usize].text,
                            ")" | "union"
                                | "intersect"
                                | "except"
                                | "order"
                                | "limit"
                                | "offset"
                                | "fetch"
                                | "for"
                        )
                }
            };
    }
}

fn too_deep() -> Error {
    error!(STATEMENT_TOO_COMPLEX, "a statement has too long a chain of operators, joins or set operations")
}

fn unsupported<T>(feature: impl Display) -> Result<T> {
    Err(Error::unsupported(feature))
}

impl<'a> Parser<'a> {
    /// Reads all of `text` by one `rule`.
    pub fn read<T>(text: &str, rule: impl FnOnce(&mut Parser) -> Result<T>) -> Result<T> {
        let folded = text.to_ascii_lowercase();
        let mut parser = Parser {
            text,
            tokens: tokens(&folded)?,
            at: 0,
            farthest: Cell::new(0),
            depth: 0,
            height: 0,
            loose: None,
            unnamed: None,
        };
        let node = rule(&mut parser)?;
        if parser.at_end() { Ok(node) } else { Err(parser.unexpected()) }
    }

    fn ahead(&self, distance: usize) -> &Token<'a> {
        &self.tokens[(self.at + distance).min(self.tokens.len() - 1)]
    }

    fn peek(&self) -> &'a str {
        self.ahead(0).text
    }

    fn kind(&self) -> Kind {
        self.ahead(0).kind
    }

    fn at_end(&self) -> bool {
        self.kind() == Kind::End
    }

    /// Takes the next token, and gives it as it was written.
    fn take(&mut self) -> &'a str {
        let Token { start, text, kind, .. } = *self.ahead(0);
        self.at += usize::from(kind != Kind::End);
        &self.text[start..start + text.len()]
    }

    /// The number of tokens in `phrase`, if they come next. Spaces separate them.
    fn length_of(&self, mut phrase: &str) -> Option<usize> {
        for (token, length) in self.tokens[self.at..].iter().zip(1..) {
            match phrase.strip_prefix(token.text)? {
                "" => return Some(length),
                rest => phrase = rest.strip_prefix(' ')?,
            }
            self.farthest.set(self.farthest.get().max(self.at + length));
        }
        None
    }

    fn sees(&self, phrase: &str) -> bool {
        self.length_of(phrase).is_some()
    }

    fn eat(&mut self, phrase: &str) -> bool {
        self.length_of(phrase).map(|length| self.at += length).is_some()
    }

    /// Takes the first of `phrases` that comes next.
    fn eat_any(&mut self, phrases: &[&'static str]) -> Option<&'static str> {
        phrases.iter().copied().find(|phrase| self.eat(phrase))
    }

    fn expect(&mut self, phrase: &'static str) -> Result<()> {
        self.expect_any(&[phrase]).map(drop)
    }

    fn expect_any(&mut self, phrases: &[&'static str]) -> Result<&'static str> {
        self.eat_any(phrases).ok_or_else(|| self.unexpected())
    }

    /// Reads by `rule` if `phrase` comes first.
    fn after<T>(&mut self, phrase: &str, rule: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        if self.eat(phrase) { rule(self).map(Some) } else { Ok(None) }
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Empty unless `phrase` comes first.
    fn list_after<T>(&mut self, phrase: &str, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if self.eat(phrase) { self.list(item) } else { Ok(Vec::new()) }
    }

    fn bracketed<T>(&mut self, rule: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.expect("(")?;
        let node = rule(self)?;
        self.expect(")").map(|()| node)
    }

    fn bracketed_list<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.bracketed(|parser| parser.list(item))
    }

    /// Empty unless a bracket comes next.
    fn optional_list<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if self.sees("(") { self.bracketed_list(item) } else { Ok(Vec::new()) }
    }

    /// Reads a node that may hold others of its kind.
    fn nested<T>(&mut self, rule: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let beside = std::mem::take(&mut self.height);
        self.depth += 1;
        self.grow(0)?;
        let node = rule(self)?;
        (self.depth, self.height) = (self.depth - 1, beside.max(self.height + 1));
        Ok(node)
    }

    /// Counts the levels that a loop puts on top of what it has read.
    fn grow(&mut self, levels: usize) -> Result<()> {
        lg_memory::reserve(0)?;
        self.height += levels;
        if self.depth > MAX_DEPTH || self.depth + self.height > MAX_HEIGHT { Err(too_deep()) } else { Ok(()) }
    }

    /// From the token at `first` through the last that was taken.
    fn span(&self, first: usize) -> Span {
        let last = &self.tokens[self.at - 1];
        Span { start: self.tokens[first].start, end: last.start + last.text.len() }
    }

    /// The text that `rule` reads.
    fn written<T>(&mut self, rule: impl FnOnce(&mut Self) -> Result<T>) -> Result<String> {
        let first = self.at;
        rule(self)?;
        let Span { start, end } = self.span(first);
        Ok(self.text[start..end].into())
    }

    /// Points `error` at the token at `first`.
    fn locate(&self, error: Error, first: usize) -> Error {
        error.at_start().within(self.text, &self.text[self.tokens[first].start..])
    }

    /// Blames the next token.
    fn mistake(&self, cause: impl Display) -> Error {
        self.locate(error!(SYNTAX_ERROR, "{cause}"), self.at)
    }

    fn unexpected(&self) -> Error {
        let culprit = self.at.max(self.farthest.get());
        let Token { start, text, kind, .. } = self.tokens[culprit];
        let near = &self.text[start..start + text.floor_char_boundary(100)];
        let error = match kind {
            Kind::End => error!(SYNTAX_ERROR, "syntax error at end of input"),
            Kind::Malformed(flaw) => error!(SYNTAX_ERROR, "{} at or near \"{near}\"", flaw.describe()),
            _ => error!(SYNTAX_ERROR, "syntax error at or near \"{near}\""),
        };
        self.locate(error, culprit)
    }

    /// Refuses `feature` if `phrase` comes next.
    fn refuse(&self, phrase: &str, feature: &str) -> Result<()> {
        if self.sees(phrase) { unsupported(feature) } else { Ok(()) }
    }

    /// Refuses any of `phrases` by its own words, put after `context`.
    fn refuse_any(&self, context: &str, phrases: &[&str]) -> Result<()> {
        match phrases.iter().find(|phrase| self.sees(phrase)) {
            Some(phrase) => {
                unsupported(format!("{context} {}", phrase.trim_end_matches(" (").to_uppercase()).trim())
            }
            None => Ok(()),
        }
    }
}
