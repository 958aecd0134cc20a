//! What the database contains: tables, indexes, views, sequences and roles.
//!
//! These are plain definitions. The SQL layer stores them as rows of `TableId::CATALOG` and hands out
//! immutable copies. There is one database and one schema, `public`. Expressions are kept as SQL text.

mod role;
mod table;

use std::collections::BTreeMap;
use std::sync::Arc;

use lg_types::{Error, Result, error};
use lg_value::Type;
use serde::{Deserialize, Serialize};

pub use role::{Access, PUBLIC, Privilege, Role};
pub use table::{Check, Column, Identity, Index, IndexKind, PrimaryKey, Table};

pub const DATABASE: &str = "leasegrid";
pub const SCHEMA: &str = "public";

/// The hidden key of a table that has no primary key.
pub const ROW_ID: &str = "leasegrid_rowid";

/// PostgreSQL's name for an object's number. Each table, index, constraint, view, sequence and role has one.
pub type Oid = u32;

/// The first number that PostgreSQL leaves to users' objects.
pub const FIRST_OID: Oid = 16384;

#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// Rises with every committed change.
    pub version: u64,
    pub tables: BTreeMap<String, Arc<Table>>,
    pub views: BTreeMap<String, Arc<View>>,
    pub sequences: BTreeMap<String, Arc<Sequence>>,
    pub roles: BTreeMap<String, Arc<Role>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub oid: Oid,
    pub name: String,
    /// A `SELECT` whose output columns are, by position, `columns`.
    pub query: String,
    pub columns: Vec<(String, Type)>,
    /// The tables and views that `query` names.
    pub reads: Vec<String>,
    pub access: Access,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sequence {
    pub oid: Oid,
    pub name: String,
    pub ty: Type,
    pub start: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    /// How many values a session takes at a time.
    pub cache: i64,
    /// Names the row that counts. A restart takes a new one, which begins at `first`.
    pub counter: u64,
    pub first: i64,
    /// The table and the column position that it is dropped with.
    pub owned_by: Option<(Oid, usize)>,
    pub access: Access,
}

impl Catalog {
    pub fn table(&self, name: &str) -> Result<&Arc<Table>> {
        self.tables.get(name).ok_or_else(|| no_such_relation(name))
    }

    /// The table that has this index, or this primary key.
    pub fn table_with_index(&self, name: &str) -> Option<&Arc<Table>> {
        self.tables.values().find(|table| {
            table.indexes.iter().any(|index| index.name == name)
                || table.primary_key.as_ref().is_some_and(|key| key.name == name)
        })
    }

    /// Tables, views, sequences and indexes share one set of names.
    pub fn has_relation(&self, name: &str) -> bool {
        self.access(name).is_some() || self.table_with_index(name).is_some()
    }

    /// Who may use this table, view or sequence.
    pub fn access(&self, name: &str) -> Option<&Access> {
        let table = self.tables.get(name).map(|table| &table.access);
        let view = || self.views.get(name).map(|view| &view.access);
        table.or_else(view).or_else(|| self.sequences.get(name).map(|sequence| &sequence.access))
    }
}

pub fn no_such_relation(name: &str) -> Error {
    error!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")
}
