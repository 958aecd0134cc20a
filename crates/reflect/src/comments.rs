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

fn descriptions(entry: &Entry) -> impl Iterator<Item = Description<'_>> {
    entry.comments().iter().map(move |(subject, text)| {
        let (oid, class, column) = match (*subject, entry) {
            (Subject::Whole, Entry::Role(role)) => (role.oid, PG_AUTHID_OID, 0),
            (Subject::Whole, Entry::UserType(own)) => (own.oid, PG_TYPE_OID, 0),
            (Subject::Whole, Entry::Routine(own)) => (own.oid, PG_PROC_OID, 0),
            (Subject::Whole, Entry::Extension(own)) => (own.oid, PG_EXTENSION_OID, 0),
            (Subject::Whole, Entry::Schema(own)) => (own.oid, PG_NAMESPACE_OID, 0),
            (Subject::Whole, Entry::Database(own)) => (own.oid, PG_DATABASE_OID, 0),
            (Subject::Whole, Entry::Publication(own)) => (own.oid, PG_PUBLICATION_OID, 0),
            (Subject::Whole, _) => (entry.oid(), PG_CLASS_OID, 0),
            (Subject::Column(at), Entry::Table(table)) => (table.oid, PG_CLASS_OID, table.column_number(at)),
            (Subject::Column(at), _) => (entry.oid(), PG_CLASS_OID, at as i64 + 1),
            (Subject::Index(oid), _) => (oid, PG_CLASS_OID, 0),
            (Subject::Constraint(oid), _) => (oid, PG_CONSTRAINT_OID, 0),
            (Subject::Trigger(oid), _) => (oid, PG_TRIGGER_OID, 0),
        };
        Description { oid, class, column, text }
    })
}

/// The comment on the object `oid`, or on one of its columns, that is `wanted`.
pub fn find(catalog: &Catalog, oid: Oid, wanted: impl Fn(&Description) -> bool) -> Value {
    let mut all = catalog.entry_with(oid).into_iter().flat_map(descriptions);
    all.find(|own| own.oid == oid && wanted(own)).map(|own| own.text).into()
}

pub fn on_relations(catalog: &Catalog) -> Rows {
    let schemas = catalog.contents(catalog.search.database());
    let all =
        schemas.flat_map(|schema| catalog.contents(schema.oid()).chain([schema])).flat_map(descriptions);
    let publications =
        catalog.publications_in(catalog.search.database()).filter_map(|own| catalog.entry(own.oid));
    all.chain(publications.flat_map(descriptions))
        .map(|own| row![own.oid, own.class, own.column, own.text])
        .collect()
}

/// And on databases.
pub fn on_roles(catalog: &Catalog) -> Rows {
    let all = catalog
        .entries()
        .filter(|entry| entry.role().is_some() || entry.database().is_some())
        .flat_map(descriptions);
    all.map(|own| row![own.oid, own.class, own.text]).collect()
}

pub fn statements<'a>(catalog: &'a Catalog, entry: &'a Entry) -> impl Iterator<Item = String> {
    let columns = catalog.columns(entry.oid());
    let name = catalog.name_of(entry.oid()).map_or(quoted(entry.name()), |name| catalog.relation_sql(&name));
    entry.comments().iter().filter_map(move |(subject, text)| {
        let on = match *subject {
            Subject::Whole if let Some(own) = entry.user_type() => format!("TYPE {}", own.sql(catalog)),
            Subject::Whole if let Some(own) = entry.routine() => crate::routines::object(catalog, own),
            // It comes with its object.
            Subject::Whole if entry.schema().is_some() || entry.publication().is_some() => return None,
            Subject::Whole => format!("{} {name}", entry.kind().to_uppercase()),
            Subject::Column(at) => {
                format!("COLUMN {name}.{}", quoted(columns.iter().find(|own| own.0 == at)?.1))
            }
            Subject::Index(oid) => format!("INDEX {}", catalog.relation_sql(&catalog.name_of(oid)?)),
            Subject::Trigger(oid) => format!("TRIGGER {} ON {name}", quoted(&catalog.trigger(oid)?.1.name)),
            Subject::Constraint(oid) => {
                let (_, constraint) = entry.table()?.constraint_names().find(|own| own.0 == oid)?;
                format!("CONSTRAINT {} ON {name}", quoted(constraint))
            }
        };
        let statement = format!("COMMENT ON {on} IS {}", quote_literal(text));
        match entry.extension().and_then(|own| catalog.schema_numbered(own.name.schema)) {
            Some(schema) => crate::schemas::in_database(catalog, schema.database, vec![statement]).pop(),
            None => Some(statement),
        }
    })
}
