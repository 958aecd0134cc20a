//! The syntax tree. It has the shape of PostgreSQL's raw parse tree, and holds only what Leasegrid runs.
//!
//! Names are as the catalog holds them: unquoted, and in lower case unless they were quoted. Parentheses
//! leave no node.

mod command;
mod define;
mod expr;
mod query;
mod role;
mod user_type;
mod walk;
mod write;

use std::fmt;

pub use command::*;
pub use define::*;
pub use expr::*;
use lg_types::{Result, error};
pub use query::*;
pub use role::*;
pub use user_type::*;
pub use walk::*;
pub use write::*;

/// Where a node stands in the parsed text, in bytes. It is empty for a node that nobody wrote.
#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    pub start: usize,
    pub end: usize,
}

/// Two trees are equal if they say the same, wherever they say it.
impl PartialEq for Span {
    fn eq(&self, _: &Span) -> bool {
        true
    }
}

/// The name of a column, relation, function, type or collation.
#[derive(Clone, Debug, PartialEq)]
pub struct Name {
    /// The parts before the last.
    pub qualifier: Vec<String>,
    pub name: String,
    /// Covers all parts.
    pub span: Span,
}

impl Name {
    pub fn new(name: impl Into<String>) -> Name {
        Name { qualifier: Vec::new(), name: name.into(), span: Span::default() }
    }

    /// The name, if it has no qualifier.
    pub fn bare(&self) -> Option<&str> {
        self.qualifier.is_empty().then_some(&self.name)
    }

    /// The name, if it may be that of a built-in function, type or collation.
    pub fn builtin(&self) -> Option<&str> {
        (self.qualifier.is_empty() || self.qualifier == ["pg_catalog"]).then_some(&self.name)
    }

    /// The name of a table, view, index or sequence, if it lies in the one schema that users have.
    pub fn relation(&self) -> Result<String> {
        match self.qualifier.join(".").as_str() {
            "" | "public" | "leasegrid.public" => Ok(self.name.clone()),
            schema @ ("pg_catalog" | "information_schema" | "leasegrid") => Err(error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied: schema \"{schema}\" can only be queried"
            )),
            "pg_temp" => Err(lg_types::Error::unsupported("a temporary relation")),
            schema => Err(error!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist")),
        }
    }
}

/// For messages: it quotes nothing.
impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.qualifier.iter().try_for_each(|part| write!(f, "{part}."))?;
        f.write_str(&self.name)
    }
}

/// A statement that reads or changes rows.
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "it is boxed as a whole")]
pub enum Data {
    Query(Query),
    Insert(Insert),
    Modify(Modify),
}
