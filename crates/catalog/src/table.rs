//! A table with its columns, constraints and indexes.

use lg_types::{Error, Result, TableId, error};
use lg_value::{Layout, Type, Value};
use serde::{Deserialize, Serialize};

use crate::{Access, Catalog, Definition, Labels, Object, Oid, ROW_ID};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub oid: Oid,
    pub name: String,
    /// Where its rows are. Rewriting the table changes this, and keeps `oid`.
    pub id: TableId,
    /// The layout version. Every change to this definition raises it.
    pub version: u32,
    /// Every column that a stored row has a place for, hidden ones included.
    pub columns: Vec<Column>,
    /// Positions of the columns that rows are keyed by: the primary key's, or one hidden `bigint`.
    pub key: Vec<usize>,
    pub primary_key: Option<PrimaryKey>,
    pub indexes: Vec<Index>,
    pub checks: Vec<Check>,
    pub require_lease: bool,
    pub access: Access,
    /// Stored after the rest, where older formats have nothing.
    #[serde(skip)]
    pub labels: Labels,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub not_null: bool,
    /// For a serial or identity column, a call of `nextval`.
    pub default: Option<Definition>,
    pub identity: Option<Identity>,
    /// Its value in rows that were written before it was added.
    pub missing: Value,
    /// Dropped, or the key of a table that has no primary key. SQL cannot name it.
    pub hidden: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    Always,
    ByDefault,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PrimaryKey {
    pub oid: Oid,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Index {
    pub oid: Oid,
    pub name: String,
    /// Where its entries are.
    pub id: TableId,
    pub columns: Vec<usize>,
    pub kind: IndexKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexKind {
    Plain,
    Unique,
    /// Unique, and declared as a constraint of the same name.
    Constraint,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    pub oid: Oid,
    pub name: String,
    pub condition: Definition,
    /// Positions of the columns that it names.
    pub columns: Vec<usize>,
}

impl Table {
    pub fn layout(&self) -> Layout {
        let stored =
            |column: &Column| lg_value::Column { ty: column.ty.clone(), missing: column.missing.clone() };
        Layout {
            version: self.version,
            columns: self.columns.iter().map(stored).collect(),
            key: self.key.clone(),
            require_lease: self.require_lease,
        }
    }

    /// The columns that `*` stands for, with their positions.
    pub fn visible(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.hidden)
    }

    /// What clients call the column at `position`. They count from 1, dropped columns too, but know of no row ids.
    pub fn column_number(&self, position: usize) -> i64 {
        self.columns[..=position].iter().filter(|column| !column.is_row_id()).count() as i64
    }

    /// These columns as `a, b`.
    pub fn names(&self, columns: &[usize]) -> String {
        columns.iter().map(|&column| self.columns[column].name.as_str()).collect::<Vec<_>>().join(", ")
    }

    pub fn key_name(&self) -> &str {
        self.primary_key.as_ref().map_or(ROW_ID, |key| &key.name)
    }

    pub fn no_such_constraint(&self, name: &str) -> Error {
        error!(UNDEFINED_OBJECT, "constraint \"{name}\" of relation \"{}\" does not exist", self.name)
    }

    pub fn position(&self, name: &str) -> Result<usize> {
        let found = self.visible().find(|(_, column)| column.name == name).map(|(position, _)| position);
        found.ok_or_else(|| {
            error!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{}\" does not exist", self.name)
        })
    }
}

impl Column {
    /// It is, or was, the key of a table without a primary key.
    pub fn is_row_id(&self) -> bool {
        self.hidden && self.name.starts_with(ROW_ID)
    }

    /// The sequence that numbers it, if it is an identity column.
    pub fn identity_sequence(&self) -> Option<&Object> {
        self.identity.and(self.default.as_ref())?.objects().next()
    }
}

impl Check {
    /// As [`Definition::sql`].
    pub fn sql(&self, catalog: &Catalog, table: &Table) -> String {
        self.condition.sql_in(catalog, Some(table))
    }
}

impl Index {
    pub fn is_unique(&self) -> bool {
        self.kind != IndexKind::Plain
    }
}
