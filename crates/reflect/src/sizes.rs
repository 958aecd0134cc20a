//! `pg_table_size` and its kin.

use std::collections::BTreeMap;

use lg_catalog::{Entry, Privilege, Table};
use lg_types::{Error, Result, TableId, error};
use lg_value::Value;

use crate::functions::{Call, is_system_relation};

/// The bytes of each table and index, or why they are unknown.
pub type Sizes = BTreeMap<TableId, Result<u64>>;

pub fn needs_sizes(function: &str) -> bool {
    let measured = function.strip_prefix("pg_").and_then(|rest| rest.strip_suffix("_size"));
    matches!(measured, Some("table" | "indexes" | "relation" | "total_relation" | "database"))
}

fn indexes_of(table: &Table) -> impl Iterator<Item = TableId> {
    table.indexes.iter().map(|index| index.id)
}

fn sum(call: &Call, storage: impl Iterator<Item = TableId>) -> Result<Value> {
    let sizes = call.sizes.ok_or_else(|| Error::unsupported("asking for a size in this place"))?;
    Ok(Value::Int(storage.filter_map(|id| sizes.get(&id).cloned()).sum::<Result<u64>>()? as i64))
}

fn of_relation(call: &Call, itself: bool, indexes: bool) -> Result<Value> {
    let Some(relation) = call.catalog.relation(&call.relation(0)?) else {
        return Ok(is_system_relation(call.text(0)).then_some(0).into());
    };
    let Some(table) = relation.entry.table() else { return Ok(0.into()) };
    if relation.oid == table.oid {
        return sum(call, indexes_of(table).filter(|_| indexes).chain(itself.then_some(table.id)));
    }
    // A primary key has no storage of its own.
    sum(call, table.indexes.iter().filter(|index| itself && index.oid == relation.oid).map(|index| index.id))
}

pub fn own(call: &Call) -> Result<Value> {
    match call.args.get(1).and_then(Value::as_str) {
        None | Some("main") => of_relation(call, true, false),
        Some("fsm" | "vm" | "init") => of_relation(call, false, false),
        Some(_) => Err(error!(INVALID_PARAMETER_VALUE, "invalid fork name")),
    }
}

pub fn indexes(call: &Call) -> Result<Value> {
    of_relation(call, false, true)
}

pub fn total(call: &Call) -> Result<Value> {
    of_relation(call, true, true)
}

pub fn database(call @ Call { catalog, role, .. }: &Call) -> Result<Value> {
    let database = match (catalog.database(call.text(0)), call.text(0).parse::<lg_catalog::Oid>()) {
        (Err(_), Ok(oid)) => catalog.databases().find(|own| own.oid == oid),
        (named, _) => Some(named?),
    };
    let Some(database) = database else { return Ok(Value::Null) };
    if !catalog.allows(role, &database.access, Privilege::Connect) {
        return Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied for database {}", database.name));
    }
    let is_inside = |schema| catalog.schema_numbered(schema).is_some_and(|own| own.database == database.oid);
    let tables = catalog.entries().filter_map(Entry::table).filter(|table| is_inside(table.name.schema));
    sum(call, tables.flat_map(|table| indexes_of(table).chain([table.id])))
}
