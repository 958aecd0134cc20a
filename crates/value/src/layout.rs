//! Stored rows, and what storage needs to know about their columns.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Type, Value};

/// One encoded row: a value for each column that its layout had when it was written, key included.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row(pub Bytes);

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
