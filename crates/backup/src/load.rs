//! Loads a backup's rows, in transactions that fit the nodes' memory.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use lg_client::{Client, Url};
use lg_copy::Direction;
use lg_reflect::TableColumns;
use lg_types::SqlState;
use lg_value::quote_literal;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tokio::sync::RwLock;

use crate::manifest::{DataFile, Manifest};
use crate::references::{self, Renumbering};
use crate::{copy_options, infinity, progress_bar, stored_columns, table_name};

/// Files that load at once.
const CONNECTIONS: usize = 4;
/// Each `COPY` is a transaction of at most about this size, so that no table is too large to restore.
const COPY_BYTES: usize = 4 << 20;
const COPY_ROWS: usize = 16_384;
/// One row can be longer than a message may be.
const MESSAGE_BYTES: usize = 1 << 20;
const TRIES: usize = 10;
/// For a node to free the memory of a try that failed.
const PAUSE: Duration = Duration::from_millis(500);

/// What was accepted once is accepted again, even if a check now answers otherwise or a limit is passed.
pub async fn connect(url: &Url) -> Result<Client> {
    let mut client = Client::connect_to_cluster(url).await?;
    client.run("SET leasegrid.restoring = on; SET statement_timeout = 0").await?;
    Ok(client)
}

/// Returns how many were damaged, and so left out.
pub async fn all_rows(url: &Url, dir: &Path, manifest: &Manifest) -> Result<u64> {
    let (bar, turns) = (progress_bar("Restoring", manifest.summary().rows), RwLock::new(()));
    let renumbering =
        Renumbering::new(&manifest.numbers, references::numbers(&mut connect(url).await?).await?);
    let load = async |file: &DataFile| {
        let loaded = load_file(url, dir, manifest, file, &renumbering, &bar, &turns).await;
        loaded.with_context(|| format!("cannot load {}", file.path))
    };
    let loads = futures::stream::iter(&manifest.files).map(load).buffer_unordered(CONNECTIONS);
    let left_out: Vec<_> = loads.try_collect().await?;
    bar.finish_and_clear();
    Ok(left_out.iter().sum())
}

async fn load_file(
    url: &Url,
    dir: &Path,
    manifest: &Manifest,
    file: &DataFile,
    renumbering: &Renumbering,
    bar: &ProgressBar,
    turns: &RwLock<()>,
) -> Result<u64> {
    let table = manifest.script.tables.get(file.table).context("the manifest names no such table")?;
    let (columns, sql) = (stored_columns(table), format!("COPY {} FROM STDIN", table_name(table)));
    let writer = lg_copy::Writer::new(copy_options(table, "text", Direction::To)?, Default::default());
    let mut sender = Sender { client: connect(url).await?, sql, turns, most_rows: COPY_ROWS, loaded: 0 };
    let (required, mut lines, mut blanked) =
        (not_null(&mut sender.client, table).await?, Lines::default(), 0);
    for batch in ParquetRecordBatchReaderBuilder::try_new(File::open(dir.join(&file.path))?)?.build()? {
        let batch = batch?;
        let readers =
            columns.iter().zip(batch.columns()).map(|((_, ty), array)| lg_columns::Reader::new(ty, array));
        let readers = readers.collect::<Result<Vec<_>, _>>()?;
        for index in 0..batch.num_rows() {
            let values = readers
                .iter()
                .zip(&table.columns)
                .map(|(reader, (_, ty))| renumbering.apply(infinity::from_file(reader.value(index)?), ty));
            let values = values.collect::<Result<Vec<_>>>()?;
            // An `accept-loss` of 0.2.0 could blank rows. They must not keep the others from being restored.
            if values.iter().zip(&required).any(|(value, required)| *required && value.is_null()) {
                blanked += 1;
                continue;
            }
            writer.row(&values, &mut lines.text);
            lines.ends.push(lines.text.len());
            if lines.text.len() >= COPY_BYTES || lines.ends.len() == COPY_ROWS {
                sender.send(std::mem::take(&mut lines)).await?;
            }
        }
        bar.set_message(table.name.clone());
        bar.inc(batch.num_rows() as u64);
    }
    sender.send(lines).await?;
    if blanked > 0 {
        eprintln!(
            "{blanked} damaged rows of {} are left out: they have NULL in a NOT NULL column.",
            file.path
        );
    }
    ensure!(sender.loaded + blanked == file.rows, "{} of its {} rows were loaded", sender.loaded, file.rows);
    Ok(blanked)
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

#[derive(Default)]
struct Lines {
    text: Vec<u8>,
    /// Where each row ends.
    ends: Vec<usize>,
}

struct Sender<'a> {
    client: Client,
    sql: String,
    /// Shared by the connections, unless one needs all the memory.
    turns: &'a RwLock<()>,
    /// What rows take depends on their indexes, and what fits on the nodes' budgets, so this is found by trial.
    most_rows: usize,
    loaded: u64,
}

impl Sender<'_> {
    /// Tries again after the errors that say nothing was saved.
    async fn send(&mut self, Lines { text, ends }: Lines) -> Result<()> {
        let (text, mut start, mut ends, mut tries) = (Bytes::from(text), 0, &ends[..], 1);
        while !ends.is_empty() {
            let rows = self.most_rows.min(ends.len());
            let error = match self.copy(text.slice(start..ends[rows - 1]), tries > 1).await {
                Ok(count) => {
                    self.loaded += count;
                    (start, ends, tries) = (ends[rows - 1], &ends[rows..], 1);
                    // One long row must not slow down all that follow it.
                    self.most_rows += self.most_rows.div_ceil(16).min(COPY_ROWS - self.most_rows);
                    continue;
                }
                Err(error) => error,
            };
            match error.state {
                SqlState::OUT_OF_MEMORY if rows > 1 => self.most_rows = rows / 2,
                SqlState::OUT_OF_MEMORY
                | SqlState::INSUFFICIENT_RESOURCES
                | SqlState::SERIALIZATION_FAILURE
                | SqlState::DEADLOCK
                    if tries < TRIES =>
                {
                    tries += 1;
                    tokio::time::sleep(PAUSE).await;
                }
                _ => return Err(error.into()),
            }
        }
        Ok(())
    }

    async fn copy(&mut self, text: Bytes, alone: bool) -> lg_types::Result<u64> {
        let _turn = if alone {
            (None, Some(self.turns.write().await))
        } else {
            (Some(self.turns.read().await), None)
        };
        let messages = text.chunks(MESSAGE_BYTES).map(|chunk| Ok(text.slice_ref(chunk)));
        Ok(self.client.copy_in(&self.sql, messages).await?.affected())
    }
}
