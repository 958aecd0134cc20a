//! What storage needs to know about a table's columns.

use lg_types::{Error, Key, Result};
use serde::{Deserialize, Serialize};

use crate::{Row, Type, Value, key};

/// A table as its tablets see it. Columns are only ever appended; a dropped one keeps its place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// Starts at 1, and rises with every change to the table's definition.
    pub version: u32,
    pub columns: Vec<Column>,
    /// Positions of the primary key's columns.
    pub key: Vec<usize>,
    /// Writes need an explicit lease.
    pub require_lease: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub ty: Type,
    /// Its value in rows that were written before it was added.
    pub missing: Value,
}

impl Layout {
    /// The version of storage that one statement is still filling, and that nobody else can name.
    pub const FILLING: u32 = 0;
    /// The version of a tablet that has given up lost rows, until its table's indexes are rebuilt.
    pub const FORFEITED: u32 = u32::MAX;
    /// Never stored. A request under a layout that its transaction has yet to save fits any but [`Layout::FORFEITED`].
    pub const UNSAVED: u32 = u32::MAX - 1;

    /// A value for every column, including those added since `row` was written.
    pub fn decode(&self, row: &Row) -> Result<Vec<Value>> {
        let mut values = row.decode()?;
        values.extend(self.columns.iter().skip(values.len()).map(|column| column.missing.clone()));
        Ok(values)
    }

    /// One column of `row`, without decoding the others.
    pub fn get(&self, row: &Row, column: usize) -> Result<Value> {
        let missing = || self.columns.get(column).map(|column| column.missing.clone());
        row.get(column)?.or_else(missing).ok_or_else(|| Error::internal(format!("no column {column}")))
    }

    /// The key of the row that has these values.
    pub fn key_of(&self, values: &[Value]) -> Key {
        key::encode(self.key.iter().map(|&column| &values[column]))
    }
}
