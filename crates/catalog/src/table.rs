//! A table with its columns, constraints and indexes.

use std::collections::BTreeSet;

use lg_types::{Error, Result, TableId, error};
use lg_value::typing::Typer;
use lg_value::{Collation, Expr, Layout, Type, Value};
use serde::{Deserialize, Serialize};

use crate::{
    Access, Catalog, Comments, Definition, Feed, ForeignKey, FullName, Index, Oid, ROW_ID, is_default,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Table {
    pub oid: Oid,
    pub name: FullName,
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
    #[serde(default, skip_serializing_if = "is_default")]
    pub foreign_keys: Vec<ForeignKey>,
    /// The foreign keys, its own or others', that its writes ignore since `DISABLE TRIGGER ALL`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub disabled_keys: BTreeSet<Oid>,
    /// In the order of their names, which is that of their firing.
    #[serde(default, skip_serializing_if = "is_default")]
    pub triggers: Vec<crate::Trigger>,
    pub require_lease: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub feed: Option<Feed>,
    /// If it has any, it has a `feed`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub publications: std::collections::BTreeMap<Oid, crate::Joined>,
    /// If it is a materialized view.
    #[serde(default, skip_serializing_if = "is_default")]
    pub materialized: Option<Box<Materialized>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub on_commit: OnCommit,
    pub access: Access,
    #[serde(default, skip_serializing_if = "is_default")]
    pub comments: Comments,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    /// The digits of a second that it or its domain was declared with, as in `timestamp(3)`. Writes are rounded to them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub time_precision: Option<u8>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub not_null: bool,
    /// Of that constraint, if it was given one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub not_null_name: Option<String>,
    /// Releases up to 0.2.0 kept none, so that of a text column may be unknown.
    #[serde(default, skip_serializing_if = "is_default")]
    pub collation: Option<Collation>,
    /// For a serial or identity column, a call of `nextval`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub default: Option<Definition>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub identity: Option<Identity>,
    /// What each write computes it from. It names columns as a check does.
    #[serde(default, skip_serializing_if = "is_default")]
    pub generated: Option<Definition>,
    /// If it was declared with one. `ty` is then that domain's base type.
    #[serde(default, skip_serializing_if = "is_default")]
    pub domain: Option<Oid>,
    /// Its value in rows that were written before it was added.
    #[serde(default, skip_serializing_if = "is_default")]
    pub missing: Value,
    /// Dropped, or the key of a table that has no primary key. SQL cannot name it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub hidden: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    Always,
    ByDefault,
}

/// What the end of a transaction does to a temporary table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnCommit {
    #[default]
    PreserveRows,
    DeleteRows,
    Drop,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Materialized {
    pub query: Definition,
    /// Otherwise it cannot be read.
    pub is_populated: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PrimaryKey {
    pub oid: Oid,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Check {
    pub oid: Oid,
    pub name: String,
    pub condition: Definition,
    /// Positions of the columns that it names.
    pub columns: Vec<usize>,
    /// Rows from before it may break it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_not_valid: bool,
}

impl Table {
    /// It has no columns, storage or owner yet.
    pub fn new(oid: Oid, name: FullName) -> Table {
        let (columns, key, primary_key, indexes, checks, require_lease, access, comments) =
            Default::default();
        Table {
            oid,
            name,
            id: TableId(0),
            version: 1,
            columns,
            key,
            primary_key,
            indexes,
            checks,
            foreign_keys: Vec::new(),
            disabled_keys: BTreeSet::new(),
            triggers: Vec::new(),
            materialized: None,
            on_commit: OnCommit::default(),
            require_lease,
            feed: None,
            publications: Default::default(),
            access,
            comments,
        }
    }

    /// Fails for a materialized view.
    pub fn check_is_plain(&self) -> Result<()> {
        self.materialized.as_ref().map_or(Ok(()), |_| {
            Err(error!(WRONG_OBJECT_TYPE, "\"{}\" is a materialized view, and not a table", self.name))
        })
    }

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

    /// With their numbers. The primary key counts as an index.
    pub fn index_names(&self) -> impl Iterator<Item = (Oid, &str)> {
        let key = self.primary_key.iter().map(|key| (key.oid, &*key.name));
        key.chain(self.indexes.iter().map(|index| (index.oid, &*index.name)))
    }

    /// The column whose `NOT NULL` has this name.
    pub fn not_null_named(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.not_null_name.as_deref() == Some(name))
    }

    /// That which a column's `NOT NULL` was given, or else has by default.
    pub fn not_null_name(&self, column: &Column) -> String {
        let default = || crate::default_names(&[&self.name, &column.name], "not_null").next();
        column.not_null_name.clone().or_else(default).unwrap_or_default()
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
    pub fn new(name: String, ty: Type) -> Column {
        let (not_null, not_null_name, collation, default, identity, missing, hidden) = Default::default();
        Column {
            name,
            ty,
            time_precision: None,
            generated: None,
            domain: None,
            not_null,
            not_null_name,
            collation,
            default,
            identity,
            missing,
            hidden,
        }
    }

    /// As PostgreSQL packs a length, a precision or a scale.
    pub fn type_modifier(&self) -> i32 {
        const ALL_FIELDS: i32 = 0x7fff << 16;
        match self.time_precision.map(i32::from) {
            None => self.ty.modifier(),
            Some(digits) if self.ty.holds(&Type::Interval) => ALL_FIELDS | digits,
            Some(digits) => digits,
        }
    }

    /// Converts a value for storing here.
    pub fn assign(&self, typer: &mut Typer, value: Expr) -> Result<Expr> {
        let value = typer.assign(value, &self.name, &self.ty)?;
        typer.round_time(value, self.time_precision)
    }

    /// The users' types that it has.
    pub fn user_types(&self) -> impl Iterator<Item = Oid> {
        self.ty.enumeration().filter(|_| !self.hidden).map(|own| own.oid).into_iter().chain(self.domain)
    }

    pub fn not_for_copy(&self) -> Error {
        error!(INVALID_COLUMN_REFERENCE, "column \"{}\" is a generated column", self.name)
            .with_detail("COPY leaves generated columns out.")
    }

    /// Whether it is generated from the column at `position`.
    pub fn follows(&self, position: usize) -> bool {
        self.generated.as_ref().is_some_and(|own| own.parts.contains(&crate::Part::Column(position)))
    }

    /// It is, or was, the key of a table without a primary key.
    pub fn is_row_id(&self) -> bool {
        self.hidden && self.name.starts_with(ROW_ID)
    }

    /// The sequence that numbers it, if it is an identity column.
    pub fn identity_sequence(&self) -> Option<Oid> {
        self.identity.and(self.default.as_ref())?.relations().next()
    }
}

impl Check {
    /// As [`Definition::sql`].
    pub fn sql(&self, catalog: &Catalog, table: &Table) -> String {
        self.condition.sql_in(catalog, Some(table))
    }
}
