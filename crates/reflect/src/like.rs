//! What `CREATE TABLE (LIKE ..)` copies, as SQL.

use lg_catalog::{Catalog, Column, Entry, IndexKind, Subject, Table};
use lg_syntax::ast::{Expr, Like};
use lg_value::{quote_identifier as quoted, quote_literal};

use crate::objects::{indexes, keys};
use crate::script::{collate, column_type, generated, identity};

/// The columns and constraints for the new table's list.
pub fn elements(catalog: &Catalog, table: &Table, like: &Like) -> Vec<String> {
    let checks = table.checks.iter().filter(|_| like.includes("constraints"));
    let checks =
        checks.map(|own| format!("CONSTRAINT {} CHECK ({})", quoted(&own.name), own.sql(catalog, table)));
    let keys = keys(table).filter(|_| like.includes("indexes")).map(|own| own.definition());
    table.visible().map(|own| column(catalog, table, own, like)).chain(checks).chain(keys).collect()
}

fn column(catalog: &Catalog, table: &Table, (position, own): (usize, &Column), like: &Like) -> String {
    let default = own.default.as_ref().filter(|_| own.identity.is_none() && like.includes("defaults"));
    let options = [
        collate(own),
        own.not_null.then(|| " NOT NULL".into()),
        // Brackets would be kept, and tools know a serial column by how its default starts.
        default.map(|value| value.sql(catalog)).map(|sql| match lg_syntax::expression(&sql) {
            Ok(Expr::Call(call)) if call.name.name == "nextval" => format!(" DEFAULT {sql}"),
            _ => format!(" DEFAULT ({sql})"),
        }),
        generated(catalog, table, own).filter(|_| like.includes("generated")),
        identity(catalog, table, position, false).filter(|_| like.includes("identity")),
    ];
    format!(
        "{} {}{}",
        quoted(&own.name),
        column_type(catalog, own),
        String::from_iter(options.into_iter().flatten())
    )
}

/// The statements that follow, for the new table `name`.
pub fn additions(catalog: &Catalog, model: &Entry, like: &Like, name: &str) -> Vec<String> {
    let own =
        indexes(catalog).filter(|own| own.table.oid == model.oid() && own.kind != IndexKind::Constraint);
    let indexes = own.filter(|_| like.includes("indexes")).map(|own| own.definition_as(catalog, "", name));
    let comments = catalog.columns(model.oid()).into_iter().filter(|_| like.includes("comments")).filter_map(
        |(at, column)| {
            let text = model.comments().get(&Subject::Column(at))?;
            Some(format!("COMMENT ON COLUMN {name}.{} IS {}", quoted(column), quote_literal(text)))
        },
    );
    indexes.chain(comments).collect()
}
