//! Where an index's entries are stored, and which of them a row's change frees and fills.

use lg_catalog::{Index, Table};
use lg_query::plan::BoundIndex;
use lg_types::{Key, Result, TableId};
use lg_value::{Layout, Row, Type, Value, key};

use super::write::check_size;

/// An index's layout never changes, until dropping it raises this.
const VERSION: u32 = 1;

pub fn storage(id: TableId) -> lg_txn::Table {
    lg_txn::Table::new(id, VERSION)
}

pub fn layout(table: &Table, index: &Index) -> Layout {
    let included = index.included.iter().map(|&column| &table.columns[column].ty);
    let types = index.keys.iter().map(|key| key.ty(table)).chain([&Type::Bytea; 2]).chain(included).cloned();
    let columns = types.map(|ty| lg_value::Column { ty, missing: Value::Null }).collect();
    Layout { version: VERSION, columns, key: (0..=index.keys.len()).collect(), require_lease: false }
}

/// Of `table`, or else of one of its indexes.
pub fn layout_of(table: &Table, of: Option<&Index>) -> Layout {
    of.map_or_else(|| table.layout(), |index| layout(table, index))
}

/// The key of this row's entry in an index that a foreign key refers to, unless one of its values is NULL.
pub fn referenced_key(index: &Index, row: &[Value]) -> Option<Key> {
    let indexed = index.keys.iter().filter_map(|key| Some((&row[key.column()?], key.order)));
    let is_whole = indexed.clone().all(|(value, _)| !value.is_null());
    is_whole.then(|| key::encode_ordered(indexed.chain([(&Value::Null, key::Order::default())])))
}

/// A row with its key, or its absence.
pub type Version<'a> = Option<(&'a Key, &'a [Value])>;

/// What a change of one row does to one index.
#[derive(Default)]
pub struct EntryChange {
    pub freed: Option<Key>,
    pub filled: Option<(Key, Row)>,
}

/// Every write of entries comes from here: those of statements, of changes to whole ranges, and of builds.
pub fn entry_change(index: &BoundIndex, old: Version, new: Version) -> Result<EntryChange> {
    let entry = |version: Version| version.map_or(Ok(None), |(key, row)| index.entry(row, key));
    let (old, filled) = (entry(old)?, entry(new)?);
    if old == filled {
        return Ok(EntryChange::default());
    }
    filled.iter().try_for_each(|(key, entry)| check_size(key, entry))?;
    Ok(EntryChange { freed: old.map(|(key, _)| key), filled })
}
