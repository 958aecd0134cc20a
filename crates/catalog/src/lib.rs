//! What the database contains: tables, indexes, views, sequences and roles.
//!
//! These are plain definitions. The SQL layer stores them as rows of `TableId::CATALOG` and hands out
//! immutable copies. There is one database and one schema, `public`.

mod definition;
mod labels;
mod role;
mod table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lg_types::{Error, Result, error};
use lg_value::Type;
use serde::{Deserialize, Serialize};

pub use definition::{Definition, Object, Part, Read, name_list, type_sql};
pub use labels::{Collation, Labels};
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
    /// Its output is `columns`.
    pub query: Definition,
    pub columns: Vec<(String, Type)>,
    pub access: Access,
    /// How often its query was replaced. That is stored beside the rest, where older formats have nothing.
    #[serde(skip)]
    pub version: u32,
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

impl View {
    /// The tables and views that its query reads, each once.
    pub fn reads<'a>(&'a self, catalog: &'a Catalog) -> BTreeSet<&'a str> {
        self.query.reads().map(|read| read.object.name_in(catalog)).collect()
    }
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
        self.oid(name).is_some()
    }

    /// Of a table, view, sequence or index.
    pub fn oid(&self, name: &str) -> Option<Oid> {
        let table = self.tables.get(name).map(|table| table.oid);
        let view = || self.views.get(name).map(|view| view.oid);
        let sequence = || self.sequences.get(name).map(|sequence| sequence.oid);
        let index = || self.indexes().find(|(_, own)| *own == name).map(|(oid, _)| oid);
        table.or_else(view).or_else(sequence).or_else(index)
    }

    /// The opposite of [`Catalog::oid`]. It searches the whole catalog.
    pub fn name_of(&self, oid: Oid) -> Option<&str> {
        let tables = self.tables.values().map(|own| (own.oid, &*own.name));
        let views = self.views.values().map(|own| (own.oid, &*own.name));
        let sequences = self.sequences.values().map(|own| (own.oid, &*own.name));
        let mut all = tables.chain(views).chain(sequences).chain(self.indexes());
        all.find(|own| own.0 == oid).map(|own| own.1)
    }

    fn indexes(&self) -> impl Iterator<Item = (Oid, &str)> {
        self.tables.values().flat_map(|table| {
            let key = table.primary_key.iter().map(|key| (key.oid, &*key.name));
            key.chain(table.indexes.iter().map(|index| (index.oid, &*index.name)))
        })
    }

    /// The columns that `*` stands for in a table or view, with their positions.
    pub fn columns(&self, name: &str) -> Vec<(usize, &str)> {
        match (self.tables.get(name), self.views.get(name)) {
            (Some(table), _) => table.visible().map(|(at, column)| (at, &*column.name)).collect(),
            (_, Some(view)) => view.columns.iter().map(|(name, _)| &**name).enumerate().collect(),
            _ => Vec::new(),
        }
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
