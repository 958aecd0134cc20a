//! Loads CSV and Parquet files into a table, on all nodes at once. Each file is a transaction.

mod csv;
mod dates;
mod fields;
mod parquet;
mod table;
mod texts;

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, StreamExt};
use indicatif::ProgressStyle;
use lg_client::{Client, Url};
use lg_value::{quote_identifier, quote_literal};

pub use self::csv::Dialect;
use self::dates::DateOrder;
use self::table::{Column, Table};
use crate::feed::{Feeder, Stopped};
use crate::progress_bar;
use crate::source::Source;

const PROGRESS: &str = "{prefix:10} {wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";

pub struct Import {
    /// As SQL would name it.
    pub table: String,
    /// Files, and directories of them.
    pub paths: Vec<PathBuf>,
    pub dialect: Dialect,
    /// As `DateStyle` takes it.
    pub date_order: Option<String>,
    /// Files at a time. By default, one for each node.
    pub jobs: Option<usize>,
}

impl Import {
    /// Calls `report` with each file's rows or failure, as it ends. A failure does not stop the other files.
    ///
    /// After `stop` no file begins to commit, and those that therefore leave nothing are not reported. Returns their number.
    pub async fn run(
        &self,
        url: &Url,
        stop: impl Future<Output = ()>,
        mut report: impl FnMut(&Path, Result<u64>),
    ) -> Result<usize> {
        let files = files_in(&self.paths)?;
        let mut client = Client::connect_to_cluster(url).await?;
        let table = &Table::find(&mut client, &self.table).await?;
        let style: String = client.run("SHOW DateStyle").await?.only_row()?.get(0)?;
        drop(client);
        let is_guess = self.date_order.is_none() && style.ends_with("MDY");
        let dates = &if is_guess { DateOrder::Unknown } else { DateOrder::Certain };
        let style = quote_literal(self.date_order.as_ref().unwrap_or(&style));
        let (settings, stop) = (&format!("SET lock_timeout = 0; SET DateStyle = {style}"), &stop.shared());
        let source = &Source::of_any_role(url).await?.reachable().await;
        let bar = &progress_bar("Importing", files.iter().map(|(_, bytes)| bytes).sum());
        bar.set_style(ProgressStyle::with_template(PROGRESS)?);
        let load = async |(nth, (path, _)): (usize, (PathBuf, u64))| {
            let feeder = Feeder { restored: None, source: source.for_job(nth), settings, bar };
            let rows = self.load(feeder, table, &path, dates.clone(), stop.clone()).await;
            (path, rows)
        };
        let jobs = self.jobs.unwrap_or(source.nodes().max(2));
        let (mut left, files) = (files.len(), futures::stream::iter(files).take_until(stop.clone()));
        let mut loads = std::pin::pin!(files.enumerate().map(load).buffer_unordered(jobs));
        while let Some((path, rows)) = loads.next().await {
            if !rows.as_ref().is_err_and(|error| error.is::<Stopped>()) {
                left -= 1;
                bar.suspend(|| report(&path, rows));
            }
        }
        bar.finish_and_clear();
        Ok(left)
    }

    async fn load(
        &self,
        mut feeder: Feeder<'_>,
        table: &Table,
        path: &Path,
        dates: DateOrder,
        stop: impl Future<Output = ()> + Clone,
    ) -> Result<u64> {
        let copy = |columns: &[Column], options: &str| {
            table.check_partitions(path, columns)?;
            let names = Vec::from_iter(columns.iter().map(|column| quote_identifier(&column.name)));
            anyhow::Ok(format!("COPY {} ({}) FROM STDIN ({options})", table.name, names.join(", ")))
        };
        let copied = if extension(path) == "parquet" {
            let columns = table.columns_named(&parquet::names(path)?)?;
            let sql = copy(&columns, "FORMAT text")?;
            feeder.copy_until(&sql, parquet::Rows { path: path.into(), columns, dates }, true, stop).await?
        } else {
            let columns = self.dialect.columns(path, table)?;
            let sql = copy(&columns, &self.dialect.options(path, &columns))?;
            feeder.copy_until(&sql, self.dialect.text(path, columns, dates), true, stop).await?
        };
        Ok(copied.rows)
    }
}

fn extension(path: &Path) -> String {
    path.extension().unwrap_or_default().to_string_lossy().to_lowercase()
}

/// Each once, with its size. The largest come first, so that no node is left working alone at the end.
fn files_in(paths: &[PathBuf]) -> Result<Vec<(PathBuf, u64)>> {
    let (mut files, mut seen, mut rest) = (Vec::new(), HashSet::new(), paths.to_vec());
    while let Some(path) = rest.pop() {
        let cannot_read = || format!("cannot read {}", path.display());
        let facts = path.metadata().with_context(cannot_read)?;
        ensure!(
            facts.is_dir() || facts.is_file(),
            "{} is not a file: send a pipe's data with COPY",
            path.display()
        );
        if !seen.insert(path.canonicalize().with_context(cannot_read)?) {
            continue;
        } else if facts.is_file() {
            files.push((path, facts.len()));
            continue;
        }
        let before = rest.len();
        for entry in path.read_dir().with_context(cannot_read)? {
            let entry = entry.with_context(cannot_read)?.path();
            if ["csv", "tsv", "parquet"].contains(&&*extension(&entry)) && !entry.is_dir() {
                rest.push(entry);
            } else if !entry.file_name().unwrap_or_default().to_string_lossy().starts_with(['.', '_']) {
                eprintln!("{} is passed over, as it is no .csv, .tsv or .parquet file.", entry.display());
            }
        }
        ensure!(rest.len() > before, "{} has no .csv, .tsv or .parquet file", path.display());
    }
    files.sort_by(|a, b| (b.1, &a.0).cmp(&(a.1, &b.0)));
    Ok(files)
}
