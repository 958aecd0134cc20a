//! Rows as Arrow columns. Their types are in the plan, so a batch carries no schema.
//!
//! Text from a scan may still be [`Coded`], but only for the operators that ask for that.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions, UInt32Array, new_empty_array,
};
use arrow::compute;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use futures::stream::BoxStream;
use lg_columns::{Builder, Coded, Reader, SHORT};
use lg_types::{Error, Result};
use lg_value::{Type, Value};

use crate::exchange::pile::{Pile, Source};
use crate::plan::Column;

/// Operators that choose their batches' size keep them this small, to stay in the processor's cache.
pub const BATCH_ROWS: usize = 8192;
pub const BATCH_BYTES: usize = 1 << 20;

pub type Batches = BoxStream<'static, Result<Batch>>;

#[derive(Clone, Debug)]
pub struct Batch {
    pub columns: Vec<ArrayRef>,
    pub rows: usize,
}

impl Batch {
    pub fn from_rows<'t>(types: impl IntoIterator<Item = &'t Type>, rows: &[Vec<Value>]) -> Result<Batch> {
        let column = |(index, ty)| {
            let mut builder = Builder::new(ty, rows.len());
            lg_memory::check()?;
            for row in rows {
                builder.push(row.get(index).ok_or_else(|| Error::internal("a row is too short"))?)?;
            }
            Ok(builder.finish())
        };
        Ok(Batch {
            columns: types.into_iter().enumerate().map(column).collect::<Result<_>>()?,
            rows: rows.len(),
        })
    }

    pub fn to_rows<'t>(&self, types: impl IntoIterator<Item = &'t Type>) -> Result<Vec<Vec<Value>>> {
        let readers = types.into_iter().zip(&self.columns).map(|(ty, array)| Reader::new(ty, array));
        let readers = readers.collect::<Result<Vec<_>>>()?;
        let row = |row| {
            lg_memory::check()?;
            readers.iter().map(|reader| reader.value(row)?.checked()).collect()
        };
        (0..self.rows).map(row).collect()
    }

    /// As [`Batch::to_rows`], with the rows end to end.
    pub fn to_values(&self, types: &[Type]) -> Result<Vec<Value>> {
        let readers = types.iter().zip(&self.columns).map(|(ty, array)| Reader::new(ty, array));
        let readers = readers.collect::<Result<Vec<_>>>()?;
        let mut values = Vec::with_capacity(self.rows * types.len());
        for row in 0..self.rows {
            lg_memory::check()?;
            for reader in &readers {
                values.push(reader.value(row)?.checked()?);
            }
        }
        Ok(values)
    }

    pub fn to_record(&self, schema: &SchemaRef) -> Result<RecordBatch> {
        let options = RecordBatchOptions::new().with_row_count(Some(self.rows));
        RecordBatch::try_new_with_options(schema.clone(), self.columns.clone(), &options)
            .map_err(Error::internal)
    }

    /// Frees each column's pieces as soon as they are copied.
    pub fn concat(mut batches: Vec<Batch>, schema: &Schema) -> Result<Batch> {
        let mut columns = Vec::new();
        for field in schema.fields().iter().rev() {
            let pieces: Vec<_> = batches.iter_mut().filter_map(|batch| batch.columns.pop()).collect();
            lg_memory::check()?;
            columns.push(match pieces[..] {
                [] => new_empty_array(field.data_type()),
                _ => lg_columns::concat(&pieces)?,
            });
        }
        columns.reverse();
        Ok(Batch { columns, rows: batches.iter().map(|batch| batch.rows).sum() })
    }

    /// With its text decoded.
    pub fn plain(mut self) -> Result<Batch> {
        for column in self.columns.iter_mut().filter(|column| Coded::of(column.as_ref()).is_some()) {
            *column = lg_columns::plain(column)?;
        }
        Ok(self)
    }

    pub fn select(&self, positions: &[usize]) -> Batch {
        Batch {
            columns: positions.iter().map(|&position| self.columns[position].clone()).collect(),
            rows: self.rows,
        }
    }

    pub fn slice(&self, start: usize, rows: usize) -> Batch {
        Batch { columns: self.columns.iter().map(|column| column.slice(start, rows)).collect(), rows }
    }

    /// Slices of at most `rows` rows, and of about `bytes` or less.
    pub fn chunks(self, rows: usize, bytes: usize) -> impl Iterator<Item = Batch> + use<> {
        let step = (bytes / self.row_bytes()).clamp(1, rows);
        (0..self.rows).step_by(step).map(move |start| self.slice(start, step.min(self.rows - start)))
    }

    pub fn take(&self, rows: &UInt32Array) -> Result<Batch> {
        let take = |column: &ArrayRef| {
            lg_memory::check()?;
            // Arrow makes a call to copy each string, however short.
            let is_short = strings(column).is_some() && bytes(column) < SHORT * self.rows;
            if (is_short || Coded::of(column).is_some()) && rows.null_count() == 0 {
                let source = Source::new(column);
                let mut pile = Pile::new(&source, rows.len());
                pile.add(&source, rows.values());
                return pile.finish();
            }
            compute::take(&lg_columns::plain(column)?, rows, None).map_err(Error::internal)
        };
        Ok(Batch { columns: self.columns.iter().map(take).collect::<Result<_>>()?, rows: rows.len() })
    }

    /// The same rows, copied if they would otherwise keep much larger buffers alive.
    pub fn compacted(self) -> Result<Batch> {
        let held: usize = self.columns.iter().map(|column| column.get_buffer_memory_size()).sum();
        if held <= 2 * self.bytes() {
            return Ok(self);
        }
        let copy = |column: &ArrayRef| lg_columns::concat(&[column.clone(), column.slice(0, 0)]);
        Ok(Batch { columns: self.columns.iter().map(copy).collect::<Result<_>>()?, rows: self.rows })
    }

    /// The rows where `mask` is true.
    pub fn filter(&self, mask: &BooleanArray) -> Result<Batch> {
        lg_columns::filter(&self.columns, mask).map(|(columns, rows)| Batch { columns, rows })
    }

    pub fn bytes(&self) -> usize {
        self.columns.iter().map(|column| bytes(column)).sum()
    }

    pub fn row_bytes(&self) -> usize {
        (self.bytes() / self.rows.max(1)).max(1)
    }

    /// What to allow for each row that is taken from it, so that copies of the widest fill a few batches at most.
    pub fn copied_row_bytes(&self) -> usize {
        let widest = |offsets: &[i32]| {
            offsets.iter().zip(&offsets[1..]).fold(0, |most, (start, end)| most.max(end - start))
        };
        let widths = self.columns.iter().filter_map(|column| offsets(column).map(widest));
        self.row_bytes().max(widths.map(|width| width as usize).sum::<usize>() / 8)
    }
}

impl From<RecordBatch> for Batch {
    fn from(batch: RecordBatch) -> Batch {
        let (_, columns, rows) = batch.into_parts();
        Batch { columns, rows }
    }
}

/// The offsets and bytes of a text or binary column.
pub fn strings(array: &dyn Array) -> Option<(&[i32], &[u8])> {
    let text = array.as_string_opt::<i32>().map(|text| (text.value_offsets(), text.value_data()));
    text.or_else(|| array.as_binary_opt::<i32>().map(|bytes| (bytes.value_offsets(), bytes.value_data())))
}

/// Those of a text or binary column, or those that it will have once it is decoded.
pub fn offsets(array: &dyn Array) -> Option<&[i32]> {
    strings(array).map(|(offsets, _)| offsets).or_else(|| Coded::of(array).map(Coded::text_offsets))
}

/// The decoded size of the array's own rows, though it may be a slice of larger buffers.
pub fn bytes(array: &dyn Array) -> usize {
    match array.data_type() {
        DataType::Utf8 | DataType::Binary if let Some(offsets) = offsets(array) => {
            (offsets[array.len()] - offsets[0]) as usize + 4 * array.len()
        }
        DataType::FixedSizeBinary(width) => *width as usize * array.len(),
        other => other.primitive_width().unwrap_or(1) * array.len(),
    }
}

pub fn types(columns: &[Column]) -> impl Iterator<Item = &Type> + Clone {
    columns.iter().map(|column| &column.ty)
}

pub fn schema<'t>(types: impl IntoIterator<Item = &'t Type>) -> SchemaRef {
    let fields = types.into_iter().map(|ty| Field::new("", lg_columns::data_type(ty), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}
