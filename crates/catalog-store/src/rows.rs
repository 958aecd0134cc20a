//! The layout of the catalog's table.

use std::collections::BTreeMap;

use lg_types::{Key, KeyRange, Result, Span, TableId};
use lg_value::{Column, Layout, Row, Type, Value, key};

pub const TABLE: lg_txn::Table = lg_txn::Table { id: TableId::CATALOG, version: None };

/// The same, for reads that must fail once `accept-loss` has given up some of its rows, until it is written anew.
pub const INTACT: lg_txn::Table = lg_txn::Table { version: Some(1), ..TABLE };

/// The rows below the counters, without the notes of changes.
pub type Definitions = BTreeMap<Key, Row>;

/// Each key with its new row, or none.
pub type Changes = Vec<(Key, Option<Row>)>;

/// The first column of the key. The second is a name.
#[derive(Clone, Copy)]
pub enum Section {
    /// `format`, `version`, and the notes of the latest changes.
    Header,
    /// Older formats had one section for each kind, from here up to the counters.
    Entries,
    Counters = 5,
    Commits,
    /// Leases (see `sql/src/ddl/ahead.rs`), and the rows of unfinished restores.
    Guards,
    /// Leases but no rows.
    Gates,
    /// So has this. Its names are the keys of advisory locks.
    Advisory,
}

pub const DEFINITION: usize = 2;
pub const NUMBER: usize = 3;

pub fn layout() -> Layout {
    let columns =
        [Type::Int2, Type::Text, Type::Bytea, Type::Int8].map(|ty| Column { ty, missing: Value::Null });
    Layout { version: 1, columns: columns.into(), key: vec![0, 1], require_lease: false }
}

pub fn key_of(section: Section, name: &str) -> Key {
    key::encode(&[Value::Int(section as i64), Value::Text(name.into())])
}

pub fn row(section: Section, name: &str, definition: Value, number: Value) -> (Key, Row) {
    let values = [Value::Int(section as i64), Value::Text(name.into()), definition, number];
    (key::encode(&values[..DEFINITION]), Row::encode(&values))
}

/// Names of a fixed width sort as their numbers do.
pub fn numbered_row(section: Section, name: u64, number: i64) -> (Key, Row) {
    row(section, &format!("{name:016x}"), Value::Null, Value::Int(number))
}

/// Beside a counter: the value that it was last set to, and whether that counts as given out.
pub fn setting_row(counter: u64, value: i64, is_given: bool) -> (Key, Row) {
    let given = is_given.then(|| Value::Bytes(Vec::new()));
    row(Section::Counters, &format!("{counter:016x} set"), given.into(), Value::Int(value))
}

/// Holds the cluster's time at its last restore. It sorts after the commits, so no sweep takes it.
pub fn restore_row(time: i64) -> (Key, Row) {
    row(Section::Commits, "restored", Value::Null, Value::Int(time))
}

pub fn header(name: &str, number: i64) -> (Key, Row) {
    row(Section::Header, name, Value::Null, Value::Int(number))
}

pub fn number_in(row: Option<&Row>) -> Result<Option<i64>> {
    Ok(row.map(|row| row.get(NUMBER)).transpose()?.flatten().and_then(|number| number.as_int()))
}

pub fn version_in(row: Option<&Row>) -> Result<u64> {
    Ok(number_in(row)?.unwrap_or(0) as u64)
}

pub fn version_of(rows: &Definitions) -> Result<u64> {
    version_in(rows.get(&header("version", 0).0))
}

pub fn start_of(section: Section) -> Key {
    key::encode([&Value::Int(section as i64)])
}

/// The keys of the sections before this one.
pub fn below(section: Section) -> Vec<Span> {
    vec![Span::Range(KeyRange { start: Key::default(), end: Some(start_of(section)) })]
}

pub fn differences(old: &Definitions, new: Definitions) -> Changes {
    let mut changes: Changes =
        old.keys().filter(|key| !new.contains_key(*key)).map(|key| (key.clone(), None)).collect();
    changes.extend(
        new.into_iter().filter(|(key, row)| old.get(key) != Some(row)).map(|(key, row)| (key, Some(row))),
    );
    changes
}
