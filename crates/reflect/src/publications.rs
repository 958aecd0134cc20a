//! Publications, as `pg_catalog` lists them and as a backup makes them again.

use lg_catalog::{Catalog, Oid, Operation, Publication, Subject, Table};
use lg_value::{Value, quote_identifier as quoted, quote_literal};

use crate::objects::role_oid;
use crate::{Rows, row};

/// A table's place in a publication has no number of its own, so it takes one far above all others.
const FIRST_MEMBERSHIP: Oid = 0x7000_0000;

fn listed(catalog: &Catalog) -> impl Iterator<Item = &Publication> {
    catalog.publications_in(catalog.search.database()).map(|own| &**own)
}

fn members(catalog: &Catalog) -> impl Iterator<Item = (&Publication, &Table)> {
    listed(catalog).flat_map(|own| catalog.published_tables(own).map(move |table| (own, &**table)))
}

pub fn publications(catalog: &Catalog) -> Rows {
    let describe = |own: &Publication| {
        let mut row = row![own.oid, &*own.name, role_oid(catalog, &own.access.owner), own.has_all_tables];
        row.extend(Operation::ALL.map(|operation| Value::from(own.operations.contains(&operation))));
        row
    };
    listed(catalog).map(describe).collect()
}

pub fn named_tables(catalog: &Catalog) -> Rows {
    let named = members(catalog).filter(|(own, _)| !own.has_all_tables);
    (FIRST_MEMBERSHIP..).zip(named).map(|(oid, (own, table))| row![oid, own.oid, table.oid]).collect()
}

pub fn tables(catalog: &Catalog) -> Rows {
    let describe = |(own, table): (&Publication, &Table)| {
        let sent = table.visible().filter(|(_, column)| column.generated.is_none());
        let columns = Value::Array(sent.map(|(_, column)| Value::from(&*column.name)).collect());
        row![&*own.name, catalog.schema_name(table.name.schema), &*table.name, columns]
    };
    members(catalog).map(describe).collect()
}

pub fn owner(own: &Publication) -> String {
    format!("ALTER PUBLICATION {} OWNER TO {}", quoted(&own.name), quoted(&own.access.owner))
}

/// They are for a session in its database.
pub fn statements(catalog: &Catalog, own: &Publication) -> Vec<String> {
    let tables = Vec::from_iter(catalog.published_tables(own).map(|table| catalog.relation_sql(&table.name)));
    let tables = match tables.join(", ") {
        _ if own.has_all_tables => " FOR ALL TABLES".into(),
        list if list.is_empty() => list,
        list => format!(" FOR TABLE {list}"),
    };
    let (name, operations) = (quoted(&own.name), Vec::from_iter(own.operations.iter().map(|own| own.name())));
    let create = format!("CREATE PUBLICATION {name}{tables} WITH (publish = '{}')", operations.join(", "));
    let comment = own.comments.get(&Subject::Whole);
    let comment = comment.map(|text| format!("COMMENT ON PUBLICATION {name} IS {}", quote_literal(text)));
    [create, owner(own)].into_iter().chain(comment).collect()
}
