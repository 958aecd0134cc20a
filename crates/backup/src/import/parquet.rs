//! Parquet files from any writer. Their values travel as text, which the cluster reads as its columns' types.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::datatypes::{DataType, FieldRef, Schema, TimeUnit};
use lg_copy::{Direction, Options};
use lg_value::{Type, Value};
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::{LogicalType, Type as PhysicalType};
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

use super::dates::DateOrder;
use super::table::Column;
use super::texts::{Marks, texts};
use crate::feed::{Data, Sink};

const BATCH_ROWS: i64 = 1024;
const BATCH_BYTES: i64 = 16 << 20;
/// A wider guess would slow the files whose columns are only long.
const WIDEST_GUESS: i64 = 128 << 10;

fn open(path: &Path) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let file = File::open(path)?;
    let footer = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    let int96 = fields_with(footer.parquet_schema(), |leaf| leaf.physical_type() == PhysicalType::INT96);
    let fields =
        footer.schema().fields().iter().enumerate().map(|(nth, own)| widened(own, int96.contains(&nth)));
    let options = ArrowReaderOptions::new().with_schema(Schema::new(Vec::from_iter(fields)).into());
    let footer = ArrowReaderMetadata::try_new(footer.metadata().clone(), options)?;
    let rows = footer.metadata().row_groups().iter().map(batch_rows).fold(BATCH_ROWS, i64::min);
    Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(file, footer).with_batch_size(rows.max(1) as usize))
}

/// By the group's mean row.
fn batch_rows(group: &RowGroupMetaData) -> i64 {
    let sizes = |own: &ColumnChunkMetaData| {
        own.unencoded_byte_array_data_bytes().unwrap_or(0).max(own.uncompressed_size())
    };
    let mean = group.columns().iter().map(sizes).fold(0, i64::saturating_add) / group.num_rows().max(1);
    // Not all writers say how large a dictionary's values are once they are repeated. One may be all of it.
    let is_unknown = |own: &&ColumnChunkMetaData| {
        own.column_type() == PhysicalType::BYTE_ARRAY && own.unencoded_byte_array_data_bytes().is_none()
    };
    let guess =
        group.columns().iter().filter(is_unknown).map(|own| own.uncompressed_size().min(WIDEST_GUESS));
    BATCH_BYTES / guess.fold(mean, i64::max).max(1)
}

/// The positions of those whose values, or whose lists' items, pass the test.
fn fields_with(schema: &SchemaDescriptor, test: impl Fn(&ColumnDescriptor) -> bool) -> Vec<usize> {
    let leaves = (0..schema.num_columns()).filter(|&leaf| test(&schema.column(leaf)));
    leaves.map(|leaf| schema.get_column_root_idx(leaf)).collect()
}

/// By default a batch's strings end at 2 GiB, and INT96 becomes nanoseconds, which wrap outside the years 1677 to 2262.
fn widened(field: &FieldRef, is_int96: bool) -> FieldRef {
    use DataType::*;
    Arc::new(field.as_ref().clone().with_data_type(match field.data_type() {
        Utf8 => LargeUtf8,
        Binary => LargeBinary,
        Timestamp(_, zone) if is_int96 => Timestamp(TimeUnit::Microsecond, zone.clone()),
        List(item) | LargeList(item) | FixedSizeList(item, _) => List(widened(item, is_int96)),
        Dictionary(_, values) => {
            return widened(&field.as_ref().clone().with_data_type(*values.clone()).into(), is_int96);
        }
        other => other.clone(),
    }))
}

pub(super) fn names(path: &Path) -> Result<Vec<String>> {
    Ok(open(path)?.schema().fields().iter().map(|field| field.name().clone()).collect())
}

#[derive(Clone)]
pub(super) struct Rows {
    pub path: PathBuf,
    /// In the file's order.
    pub columns: Vec<Column>,
    pub dates: DateOrder,
}

impl Data for Rows {
    fn write(mut self, sink: &mut Sink) -> Result<u64> {
        let (file, bytes) = (open(&self.path)?, self.path.metadata()?.len());
        let (names, rows) = (names(&self.path)?, file.metadata().file_metadata().num_rows().max(1) as u64);
        let columns = Vec::from_iter(names.iter().map(|name| (name.clone(), Type::Text)));
        let writer = lg_copy::Writer::new(Options::new(&[], &columns, Direction::To)?, Default::default());
        let uuids =
            fields_with(file.parquet_schema(), |leaf| leaf.logical_type_ref() == Some(&LogicalType::Uuid));
        let is_from_duckdb =
            file.metadata().file_metadata().created_by().is_some_and(|name| name.starts_with("DuckDB"));
        for batch in file.build()? {
            let (batch, mut columns, mut text) = (batch?, Vec::new(), Vec::new());
            for (nth, (array, Column { ty, .. })) in batch.columns().iter().zip(&self.columns).enumerate() {
                let values = texts(array, ty, Marks { has_uuids: uuids.contains(&nth), is_from_duckdb })
                    .with_context(|| format!("cannot read the column {:?}", names[nth]))?;
                for value in &values {
                    if let Value::Text(text) = value {
                        self.dates.note(text.as_bytes(), ty)?;
                    }
                }
                columns.push(values.into_iter());
            }
            for _ in 0..batch.num_rows() {
                writer.row(&Vec::from_iter(columns.iter_mut().filter_map(Iterator::next)), &mut text);
            }
            sink.send(text, bytes * batch.num_rows() as u64 / rows)?;
        }
        self.dates.check().map(|()| 0)
    }
}
