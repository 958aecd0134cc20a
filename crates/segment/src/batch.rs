//! Sorted rows in columns, as segments take and give them.

use arrow::array::{ArrayRef, BinaryArray, BooleanArray};
use lg_types::{Key, Result};
use lg_value::{Layout, Row, Value};

/// A key's row, or `None` for its deletion.
pub type Entry = (Key, Option<Row>);

#[derive(Clone, Debug)]
pub struct Batch {
    /// Empty if the reader did not ask for keys.
    pub keys: BinaryArray,
    /// A deleted key's columns are null.
    pub deleted: BooleanArray,
    pub columns: Vec<ArrayRef>,
}

impl Batch {
    /// `columns` are positions in `layout`.
    pub fn from_entries(layout: &Layout, columns: &[usize], entries: &[Entry]) -> Result<Batch> {
        let (keys, deleted) = Batch::keys_of(entries);
        Ok(Batch { keys, deleted, columns: Batch::columns_of(layout, columns, entries)? })
    }

    /// With which of them are deleted.
    pub(crate) fn keys_of(entries: &[Entry]) -> (BinaryArray, BooleanArray) {
        let keys = BinaryArray::from_iter_values(entries.iter().map(|(key, _)| &key[..]));
        (keys, BooleanArray::new(entries.iter().map(|(_, row)| row.is_none()).collect(), None))
    }

    pub(crate) fn columns_of(layout: &Layout, columns: &[usize], entries: &[Entry]) -> Result<Vec<ArrayRef>> {
        let nulls = Row::encode(layout.columns.iter().map(|_| &Value::Null));
        lg_columns::from_rows(layout, columns, entries.iter().map(|(_, row)| row.as_ref().unwrap_or(&nulls)))
    }

    pub fn len(&self) -> usize {
        self.deleted.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The position of the first key that is not below `key`.
    pub(crate) fn seek(keys: &BinaryArray, key: &[u8]) -> usize {
        partition_point(0..keys.value_offsets().len() - 1, |row| keys.value(row) < key)
    }
}

/// The first number in `range` for which `before` is false.
pub(crate) fn partition_point(mut range: std::ops::Range<usize>, before: impl Fn(usize) -> bool) -> usize {
    while !range.is_empty() {
        let middle = range.start + range.len() / 2;
        if before(middle) {
            range.start = middle + 1;
        } else {
            range.end = middle;
        }
    }
    range.start
}
