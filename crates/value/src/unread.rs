//! The columns of a row that its reader will not look at, and so need not be sent.

use lg_types::{Result, shrunk};
use serde::{Deserialize, Serialize};

use crate::{Row, RowWriter, Value};

/// A shorter row is cheaper to send than to copy.
const LONG_ROW: usize = 1024;

/// A bit for each of a table's first 128 columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unread(u128);

fn bit(column: usize) -> u128 {
    1u128.unbounded_shl(column as u32)
}

impl Unread {
    pub const NONE: Unread = Unread(0);

    pub fn all_but(read: impl IntoIterator<Item = usize>, width: usize) -> Unread {
        Unread(read.into_iter().fold(bit(width).wrapping_sub(1), |unread, column| unread & !bit(column)))
    }

    /// Puts NULL in their places, if the row is long.
    pub fn leave_out(self, row: &mut Row) -> Result<()> {
        if self != Unread::NONE && row.0.len() >= shrunk(LONG_ROW, 0) {
            let mut writer = RowWriter::default();
            for (column, field) in row.fields()?.enumerate() {
                match (field?, self.0 & bit(column)) {
                    (field, 0) => writer.push_field(field),
                    _ => writer.push(&Value::Null),
                }
            }
            *row = writer.into_row();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_row_keeps_what_is_read_and_all_past_the_last_bit() {
        let values = Vec::from_iter((0..200).map(|column| Value::Text(format!("value {column}"))));
        let mut row = Row::encode(&values);
        Unread::all_but([0, 127, 150], values.len()).leave_out(&mut row).unwrap();
        for (column, value) in row.decode().unwrap().into_iter().enumerate() {
            assert_eq!(value, if (1..127).contains(&column) { Value::Null } else { values[column].clone() });
        }
        assert_eq!(Unread::all_but([1, 0], 2), Unread::NONE);
    }
}
