//! PL/pgSQL's grammar, read in one pass. This file has the cursor over its tokens.
//!
//! An expression or a statement of SQL reaches up to the word that must follow it, and stays text.

mod block;
mod control;
mod raise;
mod statement;

use lg_catalog::Precedence;
use lg_syntax::{Token, TokenKind, ast};
use lg_types::{Error, Result, error};

use crate::builder::Builder;
use crate::code::{Code, Label, Slot, Source, Sql, Step};

/// Statements are read by recursion.
const MAX_DEPTH: usize = 200;

struct Parser<'a> {
    text: &'a str,
    /// The same in lower case.
    folded: &'a str,
    tokens: Vec<Token>,
    at: usize,
    out: Builder,
    /// The blocks and loops around the next token.
    enclosing: Vec<Enclosing>,
    /// How many blocks have it between their `BEGIN` and their handlers.
    blocks: usize,
    /// That of the innermost handler: see [`Step::Guard`].
    caught: Option<Slot>,
    nesting: usize,
}

struct Enclosing {
    label: Option<String>,
    /// A loop's.
    start: Option<Label>,
    end: Label,
    /// It is a `FOR` or a `FOREACH`.
    has_items: bool,
    /// As [`Parser::blocks`], at its start.
    depth: usize,
}

pub fn compile(text: &str, out: Builder) -> Result<Code> {
    lg_memory::reserve(text.len() * size_of::<Token>())?;
    let (folded, tokens) = (&text.to_ascii_lowercase(), lg_syntax::tokens(text).collect());
    let (at, enclosing, blocks, caught, nesting) = Default::default();
    let mut parser = Parser { text, folded, tokens, at, out, enclosing, blocks, caught, nesting };
    while parser.eat("#") {
        parser.directive()?;
    }
    let label = parser.label()?;
    parser.block(label)?;
    parser.eat(";");
    if parser.peek().is_empty() { Ok(parser.out.finish()) } else { Err(parser.unexpected()) }
}

impl<'a> Parser<'a> {
    /// In lower case, and empty at the end. Quotes are part of it, so only a keyword or a symbol can equal one.
    fn ahead(&self, distance: usize) -> &'a str {
        self.tokens.get(self.at + distance).map_or("", |token| &self.folded[token.start..token.end])
    }

    fn peek(&self) -> &'a str {
        self.ahead(0)
    }

    fn kind(&self) -> TokenKind {
        self.tokens.get(self.at).map_or(TokenKind::End, |token| token.kind)
    }

    /// Spaces separate the tokens of `phrase`.
    fn eat(&mut self, phrase: &str) -> bool {
        let is_next = phrase.split(' ').enumerate().all(|(distance, word)| self.ahead(distance) == word);
        self.at += if is_next { phrase.split(' ').count() } else { 0 };
        is_next
    }

    fn eat_any(&mut self, phrases: &[&'static str]) -> Option<&'static str> {
        phrases.iter().copied().find(|phrase| self.eat(phrase))
    }

    fn expect(&mut self, phrase: &str) -> Result<()> {
        if self.eat(phrase) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// The text from the token at `first` through the last that was taken.
    fn since(&self, first: usize) -> &'a str {
        if first < self.at { &self.text[self.tokens[first].start..self.tokens[self.at - 1].end] } else { "" }
    }

    fn take(&mut self) -> &'a str {
        self.at += 1;
        self.since(self.at - 1)
    }

    fn unexpected(&self) -> Error {
        match self.tokens.get(self.at) {
            None => error!(SYNTAX_ERROR, "syntax error at end of input"),
            Some(&Token { start, end, .. }) => {
                let (near, line) = (&self.text[start..end], self.text[..start].matches('\n').count() + 1);
                error!(SYNTAX_ERROR, "syntax error at or near \"{}\"", &near[..near.floor_char_boundary(100)])
                    .with_detail(format!("It is in line {line} of the body."))
            }
        }
    }

    fn sees_name(&self) -> bool {
        matches!(self.kind(), TokenKind::Word | TokenKind::QuotedName)
    }

    fn name(&mut self) -> Result<String> {
        lg_memory::check()?;
        if self.sees_name() {
            placeless(lg_syntax::qualified_name(self.take())).map(|own| own.name)
        } else {
            Err(self.unexpected())
        }
    }

    fn string(&mut self) -> Result<String> {
        if matches!(self.kind(), TokenKind::PlainString | TokenKind::String)
            && let ast::Expr::Literal(ast::Literal::String(text), _) =
                placeless(lg_syntax::expression(self.take()))?
        {
            return Ok(text);
        }
        Err(self.unexpected())
    }

    /// Takes all before the first of `ends` that is outside brackets.
    fn until(&mut self, ends: &[&str]) -> Result<&'a str> {
        let (first, mut depth) = (self.at, 0usize);
        while depth > 0 || !ends.contains(&self.peek()) {
            match self.peek() {
                "(" | "[" => depth += 1,
                ")" | "]" if depth > 0 => depth -= 1,
                ")" | "]" | ";" | "" => return Err(self.unexpected()),
                _ => {}
            }
            self.at += 1;
        }
        Ok(self.since(first))
    }

    fn text_until(&mut self, ends: &[&str]) -> Result<&'a str> {
        Some(self.until(ends)?).filter(|text| !text.is_empty()).ok_or_else(|| self.unexpected())
    }

    fn expression_until(&mut self, ends: &[&str]) -> Result<Sql> {
        self.text_until(ends).and_then(|text| self.out.expression(text))
    }

    /// As [`Builder::expression_or_arguments`].
    fn value_until(&mut self, ends: &[&str]) -> Result<(Sql, Option<Slot>)> {
        self.text_until(ends).and_then(|text| self.out.expression_or_arguments(text))
    }

    fn expression_after(&mut self, word: &str, ends: &[&str]) -> Result<Option<Sql>> {
        self.eat(word).then(|| self.expression_until(ends)).transpose()
    }

    /// Whatever name comes next, with what it means as a variable.
    fn variable(&mut self) -> Result<Option<Source>> {
        if self.kind() == TokenKind::Parameter {
            let number = self.take()[1..].parse().unwrap_or(usize::MAX);
            if number == 0 {
                return Err(Error::unsupported("the variable $0"));
            }
            let (slot, field) = (self.out.numbered(number)?, self.eat(".").then(|| self.name()).transpose()?);
            return Ok(Some(Source { slot, field }));
        }
        let mut parts = vec![self.name()?];
        while self.eat(".") {
            parts.push(self.name()?);
        }
        Ok(self.out.find(&parts))
    }

    /// A variable that is assigned to.
    fn target(&mut self) -> Result<Source> {
        let first = self.at;
        match self.variable()? {
            None => Err(error!(SYNTAX_ERROR, "\"{}\" is not a known variable", self.since(first))),
            Some(own) if self.out.code.variables[own.slot].is_constant => Err(Error::new(
                lg_types::SqlState(*b"22005"),
                format!("variable \"{}\" is declared CONSTANT", self.since(first)),
            )),
            Some(own) => self.out.trigger_arguments.note_write(own.slot).map(|()| own),
        }
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Passes over the rest of a statement, which fails if it is reached.
    fn refuse(&mut self, feature: impl std::fmt::Display) -> Result<Step> {
        self.until(&[";"]).map(|_| self.out.refusal(feature))
    }

    /// What follows `#`.
    fn directive(&mut self) -> Result<()> {
        if !self.eat("variable_conflict") {
            return Err(Error::unsupported(format_args!("the directive #{}", self.peek())));
        }
        let chosen = match self.eat_any(&["error", "use_variable", "use_column"]) {
            Some("error") => Precedence::Neither,
            Some("use_variable") => Precedence::Variable,
            Some(_) => Precedence::Column,
            None => return Err(self.unexpected()),
        };
        self.out.code.precedence = Some(chosen);
        Ok(())
    }
}

/// A position in a body would be taken for one in the client's statement.
fn placeless<T>(parsed: Result<T>) -> Result<T> {
    parsed.map_err(|error| Error { position: None, ..error })
}
