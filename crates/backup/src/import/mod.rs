//! Loads CSV and Parquet files into a table, on all nodes at once. Each file is a transaction.

mod csv;
mod parquet;

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use indicatif::ProgressStyle;
use lg_client::{Client, Url};
use lg_copy::plain_name;
use lg_value::{quote_identifier, quote_literal};

pub use self::csv::Dialect;
use crate::feed::Feeder;
use crate::progress_bar;
use crate::source::Source;

const PROGRESS: &str = "{prefix:10} {wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";

pub struct Import {
    /// As SQL would name it.
    pub table: String,
    /// Files, and directories of them.
    pub paths: Vec<PathBuf>,
    pub dialect: Dialect,
    /// Files at a time. By default, one for each node.
    pub jobs: Option<usize>,
}

struct Table {
    name: String,
    /// With the names of their types.
    columns: Vec<(String, String)>,
}

impl Import {
    /// Calls `report` with each file's rows or failure, as it ends. A failure does not stop the other files.
    pub async fn run(&self, url: &Url, mut report: impl FnMut(&Path, Result<u64>)) -> Result<()> {
        let files = files_in(&self.paths)?;
        let table = &Table::find(&mut Client::connect_to_cluster(url).await?, &self.table).await?;
        let source = &Source::of_any_role(url).await?.reachable().await;
        let bar = &progress_bar("Importing", files.iter().map(|(_, bytes)| bytes).sum());
        bar.set_style(ProgressStyle::with_template(PROGRESS)?);
        let load = async |(nth, (path, _)): (usize, (PathBuf, u64))| {
            let feeder = Feeder { source: source.for_job(nth), settings: "SET lock_timeout = 0", bar };
            let rows = self.load(feeder, table, &path).await;
            (path, rows)
        };
        let jobs = self.jobs.unwrap_or(source.nodes().max(2));
        let mut loads =
            std::pin::pin!(futures::stream::iter(files).enumerate().map(load).buffer_unordered(jobs));
        while let Some((path, rows)) = loads.next().await {
            bar.suspend(|| report(&path, rows));
        }
        bar.finish_and_clear();
        Ok(())
    }

    async fn load(&self, mut feeder: Feeder<'_>, table: &Table, path: &Path) -> Result<u64> {
        let copy = |columns: &[&(String, String)], options: &str| {
            let names = Vec::from_iter(columns.iter().map(|(name, _)| quote_identifier(name)));
            format!("COPY {} ({}) FROM STDIN ({options})", table.name, names.join(", "))
        };
        let copied = if extension(path) == "parquet" {
            let columns = table.columns_named(&parquet::names(path)?)?;
            let types = columns.iter().map(|(_, ty)| ty.clone()).collect();
            feeder
                .copy(&copy(&columns, "FORMAT text"), parquet::Rows { path: path.into(), types }, true)
                .await?
        } else {
            let columns = self.dialect.columns(path, table)?;
            let sql = copy(&columns, &self.dialect.options(path, &columns));
            feeder.copy(&sql, csv::Text(path.into()), true).await?
        };
        Ok(copied.rows)
    }
}

impl Table {
    async fn find(client: &mut Client, name: &str) -> Result<Table> {
        let table = format!("{}::regclass", quote_literal(name));
        let name = client.run(&format!("SELECT {table}::text")).await?.only_row()?.get(0)?;
        let sql = format!(
            "SELECT attname, format_type(atttypid, NULL) FROM pg_catalog.pg_attribute \
             WHERE attrelid = {table} AND attnum > 0 AND NOT attisdropped AND attgenerated = '' ORDER BY attnum"
        );
        let column = |row: &lg_client::Row| Ok((row.get(0)?, row.get(1)?));
        Ok(Table { name, columns: client.run(&sql).await?.rows.iter().map(column).collect::<Result<_>>()? })
    }

    /// A file may spell `order_id` as `Order ID`, unless that could mean two columns.
    fn columns_named(&self, names: &[String]) -> Result<Vec<&(String, String)>> {
        let mut found = Vec::new();
        for name in names {
            let alike =
                Vec::from_iter(self.columns.iter().filter(|(own, _)| plain_name(own) == plain_name(name)));
            let column = match (alike.iter().find(|(own, _)| own == name), &alike[..]) {
                (Some(column), _) | (None, [column]) => *column,
                _ => {
                    let own = Vec::from_iter(self.columns.iter().map(|(name, _)| name.as_str())).join(", ");
                    bail!(
                        "it names a column {:?}, but the columns of {} are: {own}",
                        format!("{name:.200}"),
                        self.name
                    )
                }
            };
            ensure!(!found.contains(&column), "it names the column {:?} twice", column.0);
            found.push(column);
        }
        Ok(found)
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
