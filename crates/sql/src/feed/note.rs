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
    pub earlier: Option<Shape>,
    /// The shape of its other changes, if the table has left that since.
    pub shape: Option<Shape>,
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
