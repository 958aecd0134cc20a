//! Comments, as `pg_description` lists them and as `COMMENT` makes them.

use lg_catalog::{Catalog, Entry, Oid, Subject};
use lg_value::{Value, quote_identifier as quoted, quote_literal};

use crate::objects::*;
use crate::{Rows, row};

pub struct Description<'a> {
    pub oid: Oid,
    /// The catalog that lists the object.
    pub class: Oid,
    /// The number of one of its columns, or else 0.
    pub column: i64,
    pub text: &'a str,
}

/// As in PostgreSQL. `pg_dump` would otherwise remove it wherever its dump is restored.
const OF_SCHEMA: Description =
    Description { oid: PUBLIC_OID, class: PG_NAMESPACE_OID, column: 0, text: "standard public schema" };

fn descriptions(entry: &Entry) -> impl Iterator<Item = Description<'_>> {
    entry.comments().iter().map(move |(subject, text)| {
        let (oid, class, column) = match (*subject, entry) {
            (Subject::Whole, Entry::Role(role)) => (role.oid, PG_AUTHID_OID, 0),
            (Subject::Whole, Entry::UserType(own)) => (own.oid, PG_TYPE_OID, 0),
            (Subject::Whole, Entry::Extension(own)) => (own.oid, PG_EXTENSION_OID, 0),
            (Subject::Whole, _) => (entry.oid(), PG_CLASS_OID, 0),
            (Subject::Column(at), Entry::Table(table)) => (table.oid, PG_CLASS_OID, table.column_number(at)),
            (Subject::Column(at), _) => (entry.oid(), PG_CLASS_OID, at as i64 + 1),
            (Subject::Index(oid), _) => (oid, PG_CLASS_OID, 0),
            (Subject::Constraint(oid), _) => (oid, PG_CONSTRAINT_OID, 0),
        };
        Description { oid, class, column, text }
    })
}

/// The comment on the object `oid`, or on one of its columns, that is `wanted`.
pub fn find(catalog: &Catalog, oid: Oid, wanted: impl Fn(&Description) -> bool) -> Value {
    let mut all = catalog.entry_with(oid).into_iter().flat_map(descriptions).chain([OF_SCHEMA]);
    all.find(|own| own.oid == oid && wanted(own)).map(|own| own.text).into()
}

pub fn on_relations(catalog: &Catalog) -> Rows {
    let all = catalog.entries().filter(|entry| entry.role().is_none()).flat_map(descriptions);
    all.chain([OF_SCHEMA]).map(|own| row![own.oid, own.class, own.column, own.text]).collect()
}

pub fn on_roles(catalog: &Catalog) -> Rows {
    let all = catalog.entries().filter(|entry| entry.role().is_some()).flat_map(descriptions);
    all.map(|own| row![own.oid, own.class, own.text]).collect()
}

pub fn statements<'a>(catalog: &'a Catalog, entry: &'a Entry) -> impl Iterator<Item = String> {
    let (name, columns) = (quoted(entry.name()), catalog.columns(entry.oid()));
    entry.comments().iter().filter_map(move |(subject, text)| {
        let on = match *subject {
            Subject::Whole if let Some(own) = entry.user_type() => format!("TYPE {}", own.sql(catalog)),
            Subject::Whole => format!("{} {name}", entry.kind().to_uppercase()),
            Subject::Column(at) => {
                format!("COLUMN {name}.{}", quoted(columns.iter().find(|own| own.0 == at)?.1))
            }
            Subject::Index(oid) => format!("INDEX {}", quoted(catalog.name_of(oid)?)),
            Subject::Constraint(oid) => {
                let (_, constraint) = entry.table()?.constraint_names().find(|own| own.0 == oid)?;
                format!("CONSTRAINT {} ON {name}", quoted(constraint))
            }
        };
        Some(format!("COMMENT ON {on} IS {}", quote_literal(text)))
    })
}
