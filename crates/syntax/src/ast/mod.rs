//! The syntax tree. It has the shape of PostgreSQL's raw parse tree, and holds only what Leasegrid runs.
//!
//! Names are as the catalog holds them: unquoted, and in lower case unless they were quoted. Parentheses
//! leave no node.

mod command;
mod define;
mod expr;
mod publication;
mod query;
mod role;
mod routine;
mod trigger;
mod user_type;
mod walk;
mod write;

use std::fmt;

pub use command::*;
pub use define::*;
pub use expr::*;
use lg_catalog::{Catalog, FullName, Space};
use lg_types::Result;
pub use publication::*;
pub use query::*;
pub use role::*;
pub use routine::*;
pub use trigger::*;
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

    /// `merge_action()` reads a column that no text can name.
    pub fn merge_action() -> Name {
        Name { qualifier: vec![String::new()], ..Name::new("merge_action") }
    }

    /// The name, if it has no qualifier.
    pub fn bare(&self) -> Option<&str> {
        self.qualifier.is_empty().then_some(&self.name)
    }

    /// The name, if it may be that of a built-in function, type or collation.
    pub fn builtin(&self) -> Option<&str> {
        (self.qualifier.is_empty() || self.qualifier == ["pg_catalog"]).then_some(&self.name)
    }

    /// With all that it needs to mean `name` in `catalog`.
    pub fn full(name: &FullName, catalog: &Catalog) -> Name {
        Name { qualifier: catalog.qualifier(name.schema), ..Name::new(&name.local) }
    }

    /// The table, view, index or sequence that it names. There may be none.
    pub fn relation(&self, catalog: &Catalog) -> Result<FullName> {
        catalog.resolve(Space::Relations, &self.qualifier, &self.name)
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
    Merge(Merge),
}
