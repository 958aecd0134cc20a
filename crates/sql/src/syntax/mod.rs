//! From text to a [`Command`].
//!
//! sqlparser parses queries, writes and table definitions. The short utility statements are read here word
//! by word, since it lacks many of their PostgreSQL spellings.

mod admin;
mod lexer;
mod unparsed;
mod utility;
mod words;

use lg_types::{Error, Result, SqlState, error};
use lg_value::Type;
use sqlparser::ast;

pub use admin::{Admin, Grant, GrantOn, RoleOption, SequenceOption};
pub use lexer::{Shape, statements};
use words::Words;

use crate::settings::Isolation;

pub enum Command {
    Empty,
    /// `SELECT`, `INSERT`, `UPDATE` or `DELETE`.
    Data(Box<Data>),
    Explain {
        analyze: bool,
        data: Box<Data>,
    },
    Transaction(TransactionControl),
    /// A value of `None` is the default.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    SetTransaction {
        modes: Modes,
        session: bool,
    },
    /// `None` is `ALL`, here and below.
    Reset(Option<String>),
    Show(Option<String>),
    Deallocate(Option<String>),
    Close(Option<String>),
    DiscardAll,
    Prepare {
        name: String,
        types: Vec<Type>,
        text: String,
    },
    Execute {
        name: String,
        arguments: Vec<ast::Expr>,
    },
    Declare {
        name: String,
        binary: bool,
        hold: bool,
        data: Box<Data>,
    },
    /// A count of `None` is all that remain. `MOVE` skips them.
    Fetch {
        name: String,
        count: Option<u64>,
        skip: bool,
    },
    CopyFrom {
        table: String,
        columns: Vec<String>,
        options: Vec<CopyOption>,
    },
    CopyTo {
        data: Box<Data>,
        options: Vec<CopyOption>,
    },
    Lock {
        tables: Vec<String>,
        mode: lg_types::Mode,
        nowait: bool,
    },
    /// With the options of its identity columns. Each column's `START WITH` is a position among these.
    Define(Box<ast::Statement>, Vec<Vec<SequenceOption>>),
    Admin(Admin),
    /// Cannot change any result, so it only answers with this tag.
    Hint {
        tag: &'static str,
        tables: Vec<String>,
    },
}

#[derive(Clone)]
pub struct Data {
    pub statement: ast::Statement,
    pub overriding_identity: bool,
}

pub enum TransactionControl {
    Begin { modes: Modes, tag: &'static str },
    Commit { chain: bool },
    Rollback { chain: bool },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

#[derive(Clone, Copy, Default)]
pub struct Modes {
    pub isolation: Option<Isolation>,
    pub read_only: Option<bool>,
}

/// A name in lower case, and its argument: nothing, one value or a list of columns.
pub type CopyOption = (String, Vec<String>);

/// Parses at most one statement.
pub fn parse(text: &str) -> Result<Command> {
    let mut all = statements(text);
    let Some(statement) = all.next() else { return Ok(Command::Empty) };
    if all.next().is_some() {
        return Err(error!(SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement"));
    }
    lexer::check_size(statement)?;
    let mut words = Words::new(statement)?;
    let command = utility::command(&mut words).and_then(|command| words.end().map(|()| command));
    command.map_err(|error| match error.state {
        SqlState::SYNTAX_ERROR => unparsed::refusal(statement).unwrap_or(error),
        _ => error,
    })
}

/// Parses an expression that the catalog holds.
pub fn expression(text: &str) -> Result<ast::Expr> {
    Words::new(text)?.expression()
}

/// Parses a query that the catalog holds, or that the planner has put together.
pub fn query(text: &str) -> Result<ast::Query> {
    match Words::new(text)?.statement()? {
        ast::Statement::Query(query) => Ok(*query),
        _ => Err(Error::internal("expected a query")),
    }
}

/// Text that parses back to `expr`, for the catalog.
pub fn expression_text(expr: &ast::Expr) -> Result<String> {
    let mut expr = expr.clone();
    // Only its own table is in scope, which may be renamed.
    crate::plan::rewrite(&mut expr, |part| {
        if let ast::Expr::CompoundIdentifier(parts) = part
            && let Some(column) = parts.pop()
        {
            *part = ast::Expr::Identifier(column);
        }
    });
    stored_text(expr, expression)
}

pub fn query_text(query: &ast::Query) -> Result<String> {
    stored_text(query.clone(), self::query)
}

fn stored_text<T: ast::VisitMut + ToString + PartialEq>(
    mut node: T,
    parse: fn(&str) -> Result<T>,
) -> Result<String> {
    let mut has_parameter = false;
    crate::plan::rewrite(&mut node, |expr| {
        // A dump names each sequence with its schema.
        if let ast::Expr::Cast { expr, data_type: ast::DataType::Regclass, .. } = expr
            && let ast::Expr::Value(literal) = &mut **expr
            && let ast::Value::SingleQuotedString(name) = &mut literal.value
            && let Some(plain) = name.strip_prefix("public.")
        {
            *name = plain.into();
        }
        let ast::Expr::Value(ast::ValueWithSpan { value, .. }) = expr else { return };
        match value {
            // The printer would take these quotes for already escaped.
            ast::Value::SingleQuotedString(text) if text.contains("''") || text.contains("\\'") => {
                *value = ast::Value::EscapedStringLiteral(std::mem::take(text));
            }
            _ => has_parameter |= matches!(value, ast::Value::Placeholder(_)),
        }
    });
    if has_parameter {
        return Err(error!(UNDEFINED_PARAMETER, "a definition cannot have parameters"));
    }
    // As PostgreSQL prints it, and as a serial column's default has it.
    let text = node.to_string();
    let text = text.strip_suffix("'::REGCLASS)").map_or(text.clone(), |call| format!("{call}'::regclass)"));
    if parse(&text).is_ok_and(|parsed| parsed == node) {
        Ok(text)
    } else {
        Err(Error::unsupported(format_args!("storing {text}")))
    }
}

pub fn name_parts(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().map(|part| part.as_ident().map_or_else(|| part.to_string(), lg_bind::identifier)).collect()
}

/// The name of a table, view, index or sequence, if it lies in the one schema that users have.
pub fn relation_name(name: &ast::ObjectName) -> Result<String> {
    let mut parts = name_parts(name);
    let name = parts.pop().unwrap_or_default();
    match parts.join(".").as_str() {
        "" | "public" | "leasegrid.public" => Ok(name),
        schema @ ("pg_catalog" | "information_schema" | "leasegrid") => {
            Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied: schema \"{schema}\" can only be queried"))
        }
        schema => Err(error!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist")),
    }
}

/// A relation's name as a function's argument spells it: `Orders`, `public."Orders"`.
pub fn relation_in_text(text: &str) -> Result<std::borrow::Cow<'_, str>> {
    if text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_')) {
        return Ok(text.into());
    }
    let name =
        Words::new(text).and_then(|mut words| words.relation().and_then(|name| words.end().map(|()| name)));
    name.map(Into::into).map_err(|_| lg_catalog::no_such_relation(text))
}

pub fn quoted(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Refuses the first feature that is present.
pub fn refuse<const N: usize>(features: [(bool, &str); N]) -> Result<()> {
    features
        .into_iter()
        .find(|(present, _)| *present)
        .map_or(Ok(()), |(_, name)| Err(Error::unsupported(name)))
}
