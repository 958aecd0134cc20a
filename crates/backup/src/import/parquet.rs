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
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};

use super::dates::DateOrder;
use super::table::Column;
use super::texts::{Marks, texts};
use crate::feed::{Data, Sink};

/// By default the reader turns INT96 into nanoseconds, which wrap outside the years 1677 to 2262.
fn open(path: &Path) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    let file = File::open(path)?;
    let mut footer = ArrowReaderMetadata::load(&file, ArrowReaderOptions::new())?;
    let wide = fields_with(footer.parquet_schema(), |leaf| leaf.physical_type() == PhysicalType::INT96);
    if !wide.is_empty() {
        let mut fields = footer.schema().fields().to_vec();
        wide.into_iter().for_each(|nth| fields[nth] = in_microseconds(&fields[nth]));
        let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
        footer = ArrowReaderMetadata::try_new(footer.metadata().clone(), options)?;
    }
    Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(file, footer))
}

/// The positions of those whose values, or whose lists' items, pass the test.
fn fields_with(schema: &SchemaDescriptor, test: impl Fn(&ColumnDescriptor) -> bool) -> Vec<usize> {
    let leaves = (0..schema.num_columns()).filter(|&leaf| test(&schema.column(leaf)));
    leaves.map(|leaf| schema.get_column_root_idx(leaf)).collect()
}

fn in_microseconds(field: &FieldRef) -> FieldRef {
    use DataType::*;
    Arc::new(field.as_ref().clone().with_data_type(match field.data_type() {
        Timestamp(_, zone) => Timestamp(TimeUnit::Microsecond, zone.clone()),
        List(item) | LargeList(item) | FixedSizeList(item, _) => List(in_microseconds(item)),
        Dictionary(_, values) => {
            return in_microseconds(&field.as_ref().clone().with_data_type(*values.clone()).into());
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
