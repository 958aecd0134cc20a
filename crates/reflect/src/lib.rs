//! `pg_catalog` and `information_schema`, computed from the catalog each time a query reads them.
//!
//! They hold what psql and drivers ask for when they describe a database. Tables for features that
//! Leasegrid lacks exist too, and are empty.

mod absent;
mod acl;
mod comments;
mod defaults;
mod depend;
mod functions;
mod index;
pub mod like;
mod objects;
mod opclass;
mod pg_catalog;
mod privileges;
mod publications;
mod rights;
mod routines;
mod schemas;
mod script;
mod sizes;
mod standard;
mod syntax;
mod triggers;
mod usage;
mod user_types;

use lg_catalog::Catalog;
use lg_types::Result;
use lg_value::{Context, Type, Value};

pub use functions::{FIRST_ID, call, function, function_names, is_system_relation};
pub use rights::rights_script;
pub use script::{Script, TableColumns};
pub use sizes::{Sizes, needs_sizes};
pub use syntax::intercept;

const PG_CATALOG: &str = "pg_catalog";
const INFORMATION_SCHEMA: &str = "information_schema";

type Rows = Vec<Vec<Value>>;

/// One table of either schema.
pub struct Table {
    pub schema: &'static str,
    pub name: &'static str,
    /// `name type`, separated by commas. A column that is the same in every row ends with `=value`.
    columns: &'static str,
    /// Gives the leading columns. The rest have their fixed value, or else NULL.
    rows: Source,
}

enum Source {
    ForAll(fn(&Catalog) -> Rows),
    ByRole(fn(&Catalog, &str) -> Rows),
}

pub fn tables() -> impl Iterator<Item = &'static Table> {
    pg_catalog::TABLES.iter().chain(absent::TABLES).chain(standard::TABLES)
}

/// Without a schema, only `pg_catalog` is searched.
pub fn table(schema: Option<&str>, name: &str) -> Option<&'static Table> {
    tables().find(|table| table.name == name && table.schema == schema.unwrap_or(PG_CATALOG))
}

impl Table {
    fn definitions(&self) -> impl Iterator<Item = (&'static str, Type, Option<&'static str>)> {
        self.columns.split(", ").map(|column| {
            let (column, fixed) =
                column.split_once('=').map_or((column, None), |(column, fixed)| (column, Some(fixed)));
            let (name, ty) = column.split_once(' ').expect("a column has a type");
            (name, Type::from_name(ty).expect("a column's type exists"), fixed)
        })
    }

    pub fn columns(&self) -> Vec<(String, Type)> {
        self.definitions().map(|(name, ty, _)| (name.into(), ty)).collect()
    }

    /// Its number, which the hidden column `tableoid` shows.
    pub fn oid(&self) -> Option<lg_catalog::Oid> {
        objects::system_relations()
            .find(|own| self.schema == PG_CATALOG && own.1 == self.name)
            .map(|own| own.0)
    }

    pub fn rows(&self, catalog: &Catalog, role: &str) -> Result<Rows> {
        let fixed = |(_, ty, text): (_, Type, Option<_>)| {
            text.map_or(Ok(Value::Null), |text| Value::parse(text, &ty, &Context::default()))
        };
        let fixed = self.definitions().map(fixed).collect::<Result<Vec<_>>>()?;
        let mut rows = match self.rows {
            Source::ForAll(rows) => rows(catalog),
            Source::ByRole(rows) => rows(catalog, role),
        };
        rows.iter_mut().for_each(|row| row.extend_from_slice(&fixed[row.len()..]));
        Ok(rows)
    }
}

macro_rules! row {
    ($($value:expr),* $(,)?) => {
        vec![$(lg_value::Value::from($value)),*]
    };
}
use row;
