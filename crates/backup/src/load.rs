//! Loads a backup's rows: a file in each `COPY`, on all nodes at once.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use lg_client::{Client, Url};
use lg_copy::Direction;
use lg_reflect::TableColumns;
use lg_types::SqlState;
use lg_value::{quote_identifier, quote_literal};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tokio::sync::RwLock;

use crate::feed::{Copied, Data, Feeder, Sink};
use crate::interim::Interim;
use crate::manifest::{DataFile, Manifest};
use crate::references::{self, Renumbering};
use crate::source::Source;
use crate::{copy_options, infinity, progress_bar, state_of, stored_columns, table_name};

/// What was accepted once is accepted again, even if a check now answers otherwise or a limit is passed.
const SETTINGS: &str = "SET leasegrid.restoring = on; SET statement_timeout = 0";

pub async fn connect(url: &Url) -> Result<Client> {
    let mut client = Client::connect_to_cluster(&url.for_whole_cluster()).await?;
    client.run(SETTINGS).await?;
    Ok(client)
}

/// Returns how many were damaged, and so left out.
pub async fn all_rows(
    client: &mut Client,
    source: &Source,
    dir: &Path,
    manifest: &Arc<Manifest>,
    interim: &Interim,
) -> Result<u64> {
    let (bar, turns) = (&progress_bar("Restoring", manifest.summary().rows), &RwLock::new(()));
    let renumbering = Arc::new(Renumbering::new(&manifest.numbers, references::numbers(client).await?));
    let (source, mut all) = (&source.reachable().await, Vec::new());
    for file in manifest.files.iter().filter(|file| file.rows > 0) {
        let table = manifest.script.tables.get(file.table).context("the manifest names no such table")?;
        let (required, renumbering) = (not_null(client, table).await?, renumbering.clone());
        all.push((
            file,
            Rows {
                path: dir.join(&file.path),
                manifest: manifest.clone(),
                table: file.table,
                required,
                renumbering,
                numbers: 0..0,
            },
        ));
    }
    let load = async |(nth, (file, rows)): (usize, (&DataFile, Rows))| {
        bar.set_message(rows.table().name.clone());
        let restored = Some((interim, table_name(rows.table())));
        let feeder = Feeder { source: source.for_job(nth), settings: SETTINGS, bar, restored };
        load_file(feeder, file, rows, turns).await.with_context(|| format!("cannot load {}", file.path))
    };
    let loads = futures::stream::iter(all).enumerate().map(load).buffer_unordered(source.nodes());
    let left_out: Vec<_> = loads.try_collect().await?;
    bar.finish_and_clear();
    Ok(left_out.iter().sum())
}

/// What rows take depends on their indexes, and what fits on the nodes' budgets. So if the whole file does not fit,
/// the size of its parts is found by trial, while other files wait for `turns`.
async fn load_file(mut feeder: Feeder<'_>, file: &DataFile, rows: Rows, turns: &RwLock<()>) -> Result<u64> {
    let names = Vec::from_iter(rows.table().columns.iter().map(|(name, _)| quote_identifier(name)));
    let list = if names.is_empty() { String::new() } else { format!("({})", names.join(", ")) };
    let (sql, count) = (format!("COPY {} {list} FROM STDIN", table_name(rows.table())), file.rows as usize);
    let (mut all, mut start, mut most, mut is_alone) = (Copied::default(), 0, count, false);
    while start < count {
        let numbers = start..count.min(start + most);
        let _turn =
            if is_alone { (None, Some(turns.write().await)) } else { (Some(turns.read().await), None) };
        let is_last_resort = is_alone && numbers.len() == 1;
        match feeder.copy(&sql, Rows { numbers: numbers.clone(), ..rows.clone() }, is_last_resort).await {
            Ok(Copied { rows, left_out }) => {
                all = Copied { rows: all.rows + rows, left_out: all.left_out + left_out };
                // One long row must not slow down all that follow it.
                (start, most, is_alone) = (numbers.end, most + most.div_ceil(16), false);
            }
            Err(error) if !is_last_resort && state_of(&error) == Some(SqlState::OUT_OF_MEMORY) => {
                (most, is_alone) = (numbers.len().div_ceil(2), true);
            }
            Err(error) => return Err(error),
        }
    }
    let Copied { rows, left_out } = all;
    if left_out > 0 {
        eprintln!(
            "{left_out} damaged rows of {} are left out: they have NULL in a NOT NULL column.",
            file.path
        );
    }
    ensure!(rows + left_out == file.rows, "{rows} of its {} rows were loaded", file.rows);
    Ok(left_out)
}

/// Some rows of one file.
#[derive(Clone)]
struct Rows {
    path: PathBuf,
    manifest: Arc<Manifest>,
    table: usize,
    required: Vec<bool>,
    renumbering: Arc<Renumbering>,
    numbers: Range<usize>,
}

impl Rows {
    fn table(&self) -> &TableColumns {
        &self.manifest.script.tables[self.table]
    }
}

impl Data for Rows {
    fn write(self, sink: &mut Sink) -> Result<u64> {
        let (Rows { path, required, renumbering, numbers, .. }, table) = (&self, self.table());
        let writer = lg_copy::Writer::new(copy_options(table, "text", Direction::To)?, Default::default());
        let (columns, mut blanked) = (stored_columns(table), 0);
        let file = ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?;
        for batch in file.with_offset(numbers.start).with_limit(numbers.len()).build()? {
            let (batch, mut text) = (batch?, Vec::new());
            let readers = columns
                .iter()
                .zip(batch.columns())
                .map(|((_, ty), array)| lg_columns::Reader::new(ty, array));
            let readers = readers.collect::<Result<Vec<_>, _>>()?;
            for index in 0..batch.num_rows() {
                let values = readers.iter().zip(&table.columns).map(|(reader, (_, ty))| {
                    renumbering.apply(infinity::from_file(reader.value(index)?), ty)
                });
                let values = values.collect::<Result<Vec<_>>>()?;
                // An `accept-loss` of 0.2.0 could blank rows. They must not keep the others from being restored.
                match values.iter().zip(required).any(|(value, required)| *required && value.is_null()) {
                    true => blanked += 1,
                    false => writer.row(&values, &mut text),
                }
            }
            sink.send(text, batch.num_rows() as u64)?;
        }
        Ok(blanked)
    }
}

/// For each column, whether it is `NOT NULL`.
async fn not_null(client: &mut Client, table: &TableColumns) -> Result<Vec<bool>> {
    let name = quote_literal(&table_name(table));
    let sql = format!(
        "SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = {name}::regclass AND attnotnull"
    );
    let found = client.run(&sql).await?.rows;
    Ok(table.columns.iter().map(|(name, _)| found.iter().any(|row| row.text(0) == Some(name))).collect())
}
