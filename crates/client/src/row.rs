//! One row of an answer.

use std::fmt;
use std::str::FromStr;

use lg_types::{Result, error};
use postgres_protocol::message::backend::DataRowBody;
use tokio_postgres::fallible_iterator::FallibleIterator;

pub struct Row(pub(crate) DataRowBody);

impl Row {
    /// `None` for NULL, and past the last column.
    pub fn text(&self, column: usize) -> Option<&str> {
        let range = self.0.ranges().nth(column).ok()???;
        str::from_utf8(&self.0.buffer()[range]).ok()
    }

    pub fn get<T: FromStr>(&self, column: usize) -> Result<T> {
        let text = self.text(column);
        let wanted = std::any::type_name::<T>;
        let parsed = text.and_then(|text| text.parse().ok());
        parsed.ok_or_else(|| error!(DATATYPE_MISMATCH, "column {column} is {text:?}, not a {}", wanted()))
    }
}

impl fmt::Debug for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns = self.0.ranges().count().unwrap_or(0);
        f.debug_list().entries((0..columns).map(|column| self.text(column))).finish()
    }
}
