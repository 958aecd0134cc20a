//! Secondary indexes: how their entries are stored.
//!
//! An index is a table of its own, written in the same transaction as the rows. An entry is the indexed
//! values, a tie-breaker and the row's key. Where the values must be unique the tie-breaker is NULL, so two
//! rows that would clash need the same lease. Elsewhere the row's key takes its place.

use std::collections::BTreeSet;

use lg_catalog::{Index, Table};
use lg_types::{Error, Key, Result};
use lg_value::{Layout, Row, Type, Value, key};

/// An index's layout never changes, until dropping it raises this.
const VERSION: u32 = 1;

pub fn storage(index: &Index) -> lg_txn::Table {
    lg_txn::Table::new(index.id, VERSION)
}

pub fn layout(table: &Table, index: &Index) -> Layout {
    let types = index
        .columns
        .iter()
        .map(|&column| table.columns[column].ty.clone())
        .chain([Type::Bytea, Type::Bytea]);
    let columns = types.map(|ty| lg_value::Column { ty, missing: Value::Null }).collect();
    Layout { version: VERSION, columns, key: (0..=index.columns.len()).collect(), require_lease: false }
}

/// Of `table`, or else of one of its indexes.
pub fn layout_of(table: &Table, of: Option<&Index>) -> Layout {
    of.map_or_else(|| table.layout(), |index| layout(table, index))
}

/// The columns that [`entry`] needs for any of these, in order.
pub fn columns_read<'a>(indexes: impl IntoIterator<Item = &'a Index>) -> Vec<usize> {
    Vec::from_iter(BTreeSet::from_iter(indexes.into_iter().flat_map(|index| &index.columns).copied()))
}

/// The key that any row with these indexed values would need, if only one may have them.
pub fn unique_key(index: &Index, values: &[Value]) -> Option<Key> {
    let indexed = index.columns.iter().map(|&column| &values[column]);
    (index.is_unique() && !indexed.clone().any(Value::is_null))
        .then(|| key::encode(indexed.chain([&Value::Null])))
}

pub fn entry(index: &Index, values: &[Value], row: &Key) -> (Key, Row) {
    let (indexed, row) = (index.columns.iter().map(|&column| &values[column]), Value::Bytes(row.to_vec()));
    match unique_key(index, values) {
        Some(key) => (key, Row::encode(indexed.chain([&Value::Null, &row]))),
        None => (key::encode(indexed.clone().chain([&row])), Row::encode(indexed.chain([&row]))),
    }
}

/// The key of the row that an entry points to.
pub fn row_key(entry: &Row) -> Result<Key> {
    match entry.decode()?.into_iter().rfind(|value| !value.is_null()) {
        Some(Value::Bytes(key)) => Ok(key[..].into()),
        _ => Err(Error::internal("an index entry names no row")),
    }
}
