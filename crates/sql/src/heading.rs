//! What a client is told of a result's columns.

use lg_query::{Columns, Origin};

#[derive(Default)]
pub struct Heading {
    pub columns: Columns,
    /// For each column, or empty if none has one.
    pub origins: Vec<Option<Origin>>,
}

impl From<Columns> for Heading {
    fn from(columns: Columns) -> Heading {
        Heading { columns, origins: Vec::new() }
    }
}

impl std::ops::Deref for Heading {
    type Target = Columns;

    fn deref(&self) -> &Columns {
        &self.columns
    }
}
