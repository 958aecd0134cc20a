//! What a marker tells slots of its transaction, beyond the table's shapes before and after.
//!
//! It travels as the row that the marker deletes, which all other readers pass over.

use lg_catalog::Shape;
use lg_types::{Error, Result};
use lg_value::{Remark, Row, Value};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Note {
    /// The table is new, and some of its rows were saved ahead of the commit.
    pub is_filled_ahead: bool,
    /// It has joined a publication, perhaps after writes that this would have refused.
    pub joins: bool,
    /// Its new storage began with the rows of the old, and was not truncated.
    pub is_copy: bool,
    /// Its `keep_changes` was reset, so only slots may go on.
    pub ends_feeds: bool,
    /// The shape of the transaction's writes to the old storage, if there are any.
    pub earlier: Option<Written>,
    /// The shape of its other changes, if the table has left that since.
    pub shape: Option<Written>,
}

/// How to read all that one transaction has written to one storage.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Written {
    /// That of its last write, with any column that earlier ones had. So two may have one name.
    pub shape: Shape,
    /// The positions of those that it dropped between its writes.
    pub dropped: Vec<usize>,
}

impl Written {
    /// Whether a row had the column `at` when it was written. A row has a value for each column that its table had ever
    /// had by then: an update keeps those of dropped ones, and an insert leaves them NULL.
    pub fn has_column(&self, at: usize, row: &[Value], is_inserted: bool) -> bool {
        let columns = &self.shape.columns;
        let namesakes = (0..columns.len()).filter(|&own| columns[own].name == columns[at].name);
        namesakes.reduce(|earlier, later| if later < row.len() { later } else { earlier }) == Some(at)
            && !(is_inserted && self.dropped.contains(&at) && row.get(at).is_some_and(Value::is_null))
    }
}

impl Note {
    /// What to write at the empty key.
    pub fn marker(&self) -> Result<Option<Row>> {
        let text = serde_json::to_string(self).map_err(Error::internal)?;
        Ok((*self != Note::default()).then(|| Remark::Transient.on(&Row::encode(&[Value::Text(text)]))))
    }

    pub fn of(marker: Option<Row>) -> Result<Note> {
        match Remark::row(marker).map(|row| row.get(0)).transpose()?.flatten() {
            Some(Value::Text(text)) => serde_json::from_str(&text).map_err(Error::internal),
            _ => Ok(Note::default()),
        }
    }
}
