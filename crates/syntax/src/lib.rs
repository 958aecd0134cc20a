//! SQL's syntax tree, and the way from text to it.
//!
//! The parser follows PostgreSQL's grammar, in one pass and without backtracking. Where a statement first
//! leaves what the tree can hold, it is refused with `0A000` and the feature's name. Where it first leaves the
//! grammar, it fails with `42601` and that position. `tests/oracle` compares both with PostgreSQL's parser.

pub mod ast;
mod keyword;
mod legacy;
mod legacy_backup;
mod legacy_view;
mod lexer;
mod literal;
mod parse;
mod shape;

use lg_types::{Result, error};

use self::ast::{Command, Expr, Name, Query, TypeName};
pub use self::legacy::{modern_expression, modern_query};
pub use self::legacy_backup::{is_surely_old, restorable, with_sequence_names};
pub use self::legacy_view::{query_of_version_3, query_of_version_5, view_of_version};
pub use self::lexer::{Kind as TokenKind, Token, statements, tokens};
use self::parse::Parser;
pub use self::shape::{shape, shape_id};

/// Parses at most one statement.
pub fn parse(text: &str) -> Result<Command> {
    let mut all = statements(text);
    let Some(statement) = all.next() else { return Ok(Command::Empty) };
    let command = Parser::read(statement, |parser| parser.command());
    let command = command.map_err(|error| error.within(text, statement))?;
    match all.next() {
        Some(_) => Err(error!(SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement")),
        None => Ok(command),
    }
}

pub fn expression(text: &str) -> Result<Expr> {
    Parser::read(text, |parser| parser.expr())
}

pub fn query(text: &str) -> Result<Query> {
    Parser::read(text, |parser| parser.query())
}

/// The items of a query's select lists that have no alias, each with the place where that would go.
pub fn unnamed_outputs(text: &str) -> Result<Vec<(Expr, usize)>> {
    Parser::read(text, |parser| {
        parser.unnamed = Some(Vec::new());
        parser.query().map(|_| parser.unnamed.take().unwrap_or_default())
    })
}

pub fn type_name(text: &str) -> Result<TypeName> {
    Parser::read(text, |parser| parser.type_name())
}

/// A name as a function's argument spells it: `Orders`, `public."Orders"`. Keywords need no quotes.
pub fn qualified_name(text: &str) -> Result<Name> {
    Parser::read(text, |parser| parser.dotted(Parser::label))
}

/// The names in a setting such as `search_path`: `"$user", Public`. `None` if it is no such list.
pub fn name_list(text: &str) -> Option<Vec<String>> {
    let mut is_quoted = false;
    let items = text.split(|own| {
        is_quoted ^= own == '"';
        own == ',' && !is_quoted
    });
    let name = |item: &str| match item.strip_prefix('"') {
        Some(rest) => Some(rest.strip_suffix('"')?.replace("\"\"", "\"")),
        None => (!item.is_empty() && !item.contains(char::is_whitespace)).then(|| item.to_ascii_lowercase()),
    };
    items.filter(|_| !text.trim().is_empty()).map(str::trim).map(name).collect()
}
