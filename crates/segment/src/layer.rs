//! Sorted rows as they were stored, which lack the columns that were added since.
//!
//! A default that is spelled out for each row can be thousands of times the rows themselves. So that is done
//! only for a few rows at a time.

use std::borrow::Cow;
use std::ops::Range;

use arrow::array::{ArrayRef, BinaryArray, BooleanArray};
use lg_types::Result;
use lg_value::{Column, Layout, Row};

use crate::{Batch, Entry};

/// The most that the columns which a batch's rows lack may add to it.
const IMPLIED_BYTES: usize = 4 << 20;
/// What even a null takes in a column of the widest type.
const SLOT_BYTES: usize = 16;

pub struct Layer<'a> {
    /// Empty if the reader did not ask for keys.
    pub keys: BinaryArray,
    pub deleted: BooleanArray,
    pub(crate) layout: &'a Layout,
    /// Positions in the layout.
    pub(crate) columns: &'a [usize],
    pub(crate) values: Values<'a>,
}

pub(crate) enum Values<'a> {
    /// `None` for a column that the file lacks.
    Columns(Vec<Option<ArrayRef>>),
    /// Each row may lack any number of columns.
    Rows(Cow<'a, [Entry]>),
}

impl<'a> Layer<'a> {
    pub fn of_entries(layout: &'a Layout, columns: &'a [usize], entries: Cow<'a, [Entry]>) -> Layer<'a> {
        let (keys, deleted) = Batch::keys_of(&entries);
        Layer { keys, deleted, layout, columns, values: Values::Rows(entries) }
    }

    pub fn len(&self) -> usize {
        self.deleted.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many of its rows to ask for at a time.
    pub fn batch_rows(&self) -> usize {
        let may_lack =
            |nth: &usize| !matches!(&self.values, Values::Columns(stored) if stored[*nth].is_some());
        let bytes = |Column { missing, .. }: &Column| {
            SLOT_BYTES + if missing.is_null() { 0 } else { Row::encode([missing]).0.len() }
        };
        let lacking =
            (0..self.columns.len()).filter(may_lack).map(|nth| &self.layout.columns[self.columns[nth]]);
        IMPLIED_BYTES.checked_div(lacking.map(bytes).sum()).map_or(usize::MAX, |rows| rows.max(1))
    }

    pub fn batch(&self, rows: Range<usize>) -> Result<Batch> {
        let (start, len) = (rows.start, rows.len());
        let columns = match &self.values {
            Values::Rows(entries) => Batch::columns_of(self.layout, self.columns, &entries[rows])?,
            Values::Columns(stored) => {
                let column = |(stored, &column): (&Option<ArrayRef>, &usize)| {
                    let Column { ty, missing } = &self.layout.columns[column];
                    match stored {
                        Some(array) => Ok(array.slice(start, len)),
                        None => lg_columns::from_values(ty, std::iter::repeat_n(missing, len)),
                    }
                };
                stored.iter().zip(self.columns).map(column).collect::<Result<_>>()?
            }
        };
        let keys =
            if self.keys.value_offsets().len() > 1 { self.keys.slice(start, len) } else { self.keys.clone() };
        Ok(Batch { keys, deleted: self.deleted.slice(start, len), columns })
    }

    pub fn batches(&self) -> impl Iterator<Item = Result<Batch>> {
        let (len, step) = (self.len(), self.batch_rows());
        (0..len).step_by(step).map(move |start| self.batch(start..start + step.min(len - start)))
    }
}
