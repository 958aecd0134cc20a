//! Parquet files from any writer. Their values travel as text, which the cluster reads as its columns' types.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use lg_copy::{Direction, Options};
use lg_value::{Type, Value};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::feed::{Data, Sink};

fn open(path: &Path) -> Result<ParquetRecordBatchReaderBuilder<File>> {
    Ok(ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?)
}

pub(super) fn names(path: &Path) -> Result<Vec<String>> {
    Ok(open(path)?.schema().fields().iter().map(|field| field.name().clone()).collect())
}

#[derive(Clone)]
pub(super) struct Rows {
    pub path: PathBuf,
    /// Those of the table's columns, in the file's order.
    pub types: Vec<String>,
}

impl Data for Rows {
    fn write(self, sink: &mut Sink) -> Result<u64> {
        let (file, bytes) = (open(&self.path)?, self.path.metadata()?.len());
        let (names, rows) = (names(&self.path)?, file.metadata().file_metadata().num_rows().max(1) as u64);
        let columns = Vec::from_iter(names.iter().map(|name| (name.clone(), Type::Text)));
        let writer = lg_copy::Writer::new(Options::new(&[], &columns, Direction::To)?, Default::default());
        for batch in file.build()? {
            let (batch, mut columns, mut text) = (batch?, Vec::new(), Vec::new());
            for ((array, ty), name) in batch.columns().iter().zip(&self.types).zip(&names) {
                columns.push(
                    texts(array, ty).with_context(|| format!("cannot read the column {name:?}"))?.into_iter(),
                );
            }
            for _ in 0..batch.num_rows() {
                writer.row(&Vec::from_iter(columns.iter_mut().filter_map(Iterator::next)), &mut text);
            }
            sink.send(text, bytes * batch.num_rows() as u64 / rows)?;
        }
        Ok(0)
    }
}

/// As SQL would write them for a column of the type `ty`.
fn texts(array: &dyn Array, ty: &str) -> Result<Vec<Value>> {
    use DataType::*;
    let each = |text: &dyn Fn(usize) -> Result<String>| {
        let nulls = array.logical_nulls();
        let is_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        (0..array.len())
            .map(|row| if is_null(row) { Ok(Value::Null) } else { text(row).map(Value::from) })
            .collect()
    };
    let formatted = |prefix: &str| {
        let formatter = ArrayFormatter::try_new(array, &FormatOptions::new().with_display_error(false))?;
        each(&|row| Ok(prefix.to_owned() + &formatter.value(row).try_to_string()?))
    };
    match array.data_type() {
        // The values are in UTC whatever the zone's name, which Arrow may not know.
        Timestamp(unit, Some(zone)) if &**zone != "+00:00" => {
            texts(&cast(array, &Timestamp(*unit, Some("+00:00".into())))?, ty)
        }
        Dictionary(_, values) => texts(&cast(array, values)?, ty),
        FixedSizeBinary(16) if ty.starts_with("uuid") => formatted(""),
        Binary | LargeBinary | BinaryView | FixedSizeBinary(_) if ty.starts_with("bytea") => formatted("\\x"),
        // Some writers do not mark their strings.
        Binary => each(&|row| Ok(str::from_utf8(array.as_binary::<i32>().value(row))?.into())),
        LargeBinary | BinaryView | FixedSizeBinary(_) => texts(&cast(array, &Binary)?, ty),
        List(_) if ty.ends_with("[]") => each(&|row| {
            let items = Value::Array(texts(&array.as_list::<i32>().value(row), ty)?);
            Ok(items.to_text(&Type::Array(Type::Text.into()), &Default::default()))
        }),
        LargeList(item) | FixedSizeList(item, _) => texts(&cast(array, &List(item.clone()))?, ty),
        // The reader would drop the months of Parquet's own intervals.
        other if other.is_nested() || matches!(other, Interval(_)) => {
            bail!("{other} cannot be loaded as {ty}")
        }
        _ => formatted(""),
    }
}
