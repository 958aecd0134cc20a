//! From files to a cluster.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use lg_client::{Client, Url};
use lg_copy::Direction;
use lg_types::SqlState;
use lg_value::quote_identifier;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::backup::definitions;
use crate::manifest::{DataFile, Manifest};
use crate::tokens::{self, Tokens};
use crate::{Summary, copy_options, progress_bar, stored_columns, table_name};

/// Files that load at once.
const CONNECTIONS: usize = 4;
/// Each `COPY` is a transaction of about this size, so that no table is too large to restore.
const COPY_BYTES: usize = 4 << 20;
const TRIES: usize = 5;

/// Checks the backup in `dir`, and loads it into a cluster that has none of its relations.
/// Roles that the cluster already has keep their passwords.
pub async fn restore(url: &Url, dir: &Path, tokens: Tokens) -> Result<Summary> {
    let manifest = Manifest::load(dir)?;
    let script = &manifest.script;
    let mut client = connect(url).await?;
    let present = definitions(&mut client).await?;
    if let Some((_, name)) =
        script.relations.iter().find(|(_, name)| present.relations.iter().any(|own| own.1 == *name))
    {
        bail!("the cluster already has \"{name}\": drop it, or restore into a new cluster");
    }
    if tokens == Tokens::Rise {
        let floor = tokens::floor(manifest.clock, manifest.taken, tokens::date())?;
        // Each tablet's owner hears of this reading when the table is created, and issues only higher tokens.
        client.run(&format!("SELECT leasegrid_clock({floor})")).await?;
    }
    let new_roles = script.roles.iter().filter(|(name, _)| present.roles.iter().all(|own| own.0 != *name));
    transaction(&mut client, new_roles.map(|(_, create)| create).chain(&script.before_rows)).await?;
    let made = definitions(&mut client).await?.before_rows;
    for statement in made.iter().filter(|statement| statement.contains("leasegrid_unusable(")) {
        eprintln!("This definition could not be read, and fails until you replace it: {statement}");
    }

    let Err(cause) = fill(&mut client, url, dir, &manifest).await else { return Ok(manifest.summary()) };
    let drop =
        |(kind, name): &(String, String)| format!("DROP {kind} IF EXISTS {} CASCADE", quote_identifier(name));
    let drops: Vec<_> = script.relations.iter().rev().map(drop).collect();
    Err(cause.context(match async { transaction(&mut Client::connect(url).await?, &drops).await }.await {
        Ok(()) => "the restore failed, and its tables were dropped again",
        Err(_) => "the restore failed, and its tables are incomplete: drop them before trying again",
    }))
}

/// A check may read the clock or the time zone, so rows that passed it once are not checked again.
async fn connect(url: &Url) -> Result<Client> {
    let mut client = Client::connect(url).await?;
    client.run("SET leasegrid.restoring = on").await?;
    Ok(client)
}

async fn transaction(client: &mut Client, statements: impl IntoIterator<Item = &String>) -> Result<()> {
    client.run("BEGIN").await?;
    for statement in statements {
        let shown = statement.split(" PASSWORD ").next().unwrap_or_default();
        client.run(statement).await.with_context(|| format!("cannot run {shown}"))?;
    }
    client.run("COMMIT").await?;
    Ok(())
}

async fn fill(client: &mut Client, url: &Url, dir: &Path, manifest: &Manifest) -> Result<()> {
    let bar = progress_bar("Restoring", manifest.summary().rows);
    let load = async |file: &DataFile| {
        load_file(url, dir, manifest, file, &bar).await.with_context(|| format!("cannot load {}", file.path))
    };
    futures::stream::iter(&manifest.files).map(Ok).try_for_each_concurrent(CONNECTIONS, load).await?;
    bar.finish_and_clear();
    for ((_, name), value) in manifest.script.sequences.iter().zip(&manifest.sequence_values) {
        if let Some(value) = value {
            client.run(&format!("SELECT setval({name}, {value})")).await?;
        }
    }
    transaction(client, &manifest.script.after_rows).await
}

async fn load_file(
    url: &Url,
    dir: &Path,
    manifest: &Manifest,
    file: &DataFile,
    bar: &ProgressBar,
) -> Result<()> {
    let table = manifest.script.tables.get(file.table).context("the manifest names no such table")?;
    let (columns, sql) = (stored_columns(table), format!("COPY {} FROM STDIN", table_name(table)));
    let writer = lg_copy::Writer::new(copy_options(table, "text", Direction::To)?, Default::default());
    let mut client = connect(url).await?;
    let (mut text, mut loaded) = (Vec::new(), 0);
    let mut send = async |text: Vec<u8>| {
        let rows = copy(&mut client, &sql, text).await?;
        bar.set_message(table.name.clone());
        bar.inc(rows);
        anyhow::Ok(rows)
    };
    for batch in ParquetRecordBatchReaderBuilder::try_new(File::open(dir.join(&file.path))?)?.build()? {
        let batch = batch?;
        let readers =
            columns.iter().zip(batch.columns()).map(|((_, ty), array)| lg_columns::Reader::new(ty, array));
        let readers = readers.collect::<Result<Vec<_>, _>>()?;
        for index in 0..batch.num_rows() {
            writer.row(
                &readers.iter().map(|reader| reader.value(index)).collect::<Result<Vec<_>, _>>()?,
                &mut text,
            );
            if text.len() >= COPY_BYTES {
                loaded += send(std::mem::take(&mut text)).await?;
            }
        }
    }
    loaded += send(text).await?;
    ensure!(loaded == file.rows, "{loaded} of its {} rows were loaded", file.rows);
    Ok(())
}

/// Tries again after the errors that say nothing was saved.
async fn copy(client: &mut Client, sql: &str, text: Vec<u8>) -> Result<u64> {
    let (text, mut tries) = (bytes::Bytes::from(text), 1);
    loop {
        match client.copy_in(sql, [Ok(text.clone())]).await {
            Err(error)
                if tries < TRIES
                    && [SqlState::SERIALIZATION_FAILURE, SqlState::DEADLOCK].contains(&error.state) =>
            {
                tries += 1
            }
            answer => return Ok(answer?.affected()),
        }
    }
}
