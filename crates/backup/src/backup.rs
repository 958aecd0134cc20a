//! From a cluster to files.

use std::cmp::Reverse;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use indicatif::ProgressBar;
use lg_catalog::Role;
use lg_client::{Client, Url};
use lg_copy::Direction;
use lg_reflect::TableColumns;
use lg_types::release::formats;
use lg_types::{SqlState, directory};
use lg_value::{Type, Value, quote_identifier, quote_literal};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use crate::claim::Claim;
use crate::manifest::{DataFile, Manifest, create_private};
use crate::reader::{Reader, Tries, is_fault};
use crate::snapshot::Snapshot;
use crate::source::Source;
use crate::tokens::Moment;
use crate::{
    Summary, copy_options, generated, infinity, progress_bar, references, state_of, stored_columns,
    table_name,
};

/// Rows are converted once this much of the stream has arrived.
const BATCH_BYTES: usize = 1 << 20;
/// A file ends after this much of the stream. It is built in memory, and restored by one connection.
const FILE_BYTES: usize = 128 << 20;
/// After a failure a table is read in pieces, which shrink with each further one, so that some fit between faults.
const PIECE_BYTES: std::ops::Range<u64> = 1 << 20..256 << 20;

/// What file systems allow.
const LONGEST_FOLDER: usize = 255;

/// Writes a backup into `dir`, which must be new or empty.
pub async fn backup(url: &Url, dir: &Path) -> Result<Summary> {
    let mut source = find_source(url).await?;
    let claim = Claim::new(dir).with_context(|| format!("cannot back up into {}", dir.display()))?;
    write_with_retries(&mut source, &claim).await.or_else(|error| claim.check().and(Err(error)))
}

async fn write_with_retries(source: &mut Source, claim: &Claim) -> Result<Summary> {
    let (dir, mut starts, mut fickle) = (&claim.dir(), Tries::default(), Vec::new());
    loop {
        let mut reads = Tries::default();
        let error = match write_snapshot(source, dir, &mut fickle, &mut reads).await {
            Ok(manifest) => return manifest.save(dir).map(|()| manifest.summary()),
            Err(error) => error,
        };
        if reads.are_spent() {
            return Err(error);
        }
        start_again(source, &mut starts, error).await?;
        claim.clear()?;
    }
}

/// Gets ready for a new snapshot, or fails with `error` if that cannot help.
pub(crate) async fn start_again(source: &mut Source, starts: &mut Tries, error: anyhow::Error) -> Result<()> {
    match state_of(&error) {
        Some(SqlState::CONNECTION_FAILURE) => source.note_broken_connection(&error),
        Some(state) if is_fault(&error) || END_A_SNAPSHOT.contains(&state) => {}
        _ => return Err(error),
    }
    starts.pause("Starting again", error).await
}

/// Waits for a node that answers but is not ready. An address that does not answer is more likely wrong.
pub(crate) async fn find_source(url: &Url) -> Result<Source> {
    let mut tries = Tries::default();
    loop {
        match Source::find(url).await {
            Err(error) if is_fault(&error) && state_of(&error) != Some(SqlState::CONNECTION_FAILURE) => {
                tries.pause("Trying again", error).await?
            }
            found => return found,
        }
    }
}

/// A table that is still unread has lost its old rows, or has changed.
const END_A_SNAPSHOT: [SqlState; 2] = [SqlState::SNAPSHOT_TOO_OLD, SqlState::SERIALIZATION_FAILURE];

/// Tables that earlier tries failed at are `fickle`. They are read first, the latest foremost, since
/// a table may be changed or moved freely once it has been read.
async fn write_snapshot(
    source: &mut Source,
    dir: &Path,
    fickle: &mut Vec<String>,
    tries: &mut Tries,
) -> Result<Manifest> {
    let (mut client, mut witness) = (source.connect().await?, source.connect().await?);
    let active: u32 =
        client.run("SELECT max(active_version) FROM leasegrid.nodes").await?.only_row()?.get(0)?;
    let version = formats::BACKUP.at(active.try_into()?).into();
    let Snapshot { mut script, sequence_values, sequence_restarts } =
        Snapshot::open(&mut client, &mut witness).await?;
    let unfinished = script.after_rows.iter().find_map(|statement| {
        let (table, owner) = statement.strip_prefix("ALTER TABLE ")?.rsplit_once(" OWNER TO ")?;
        owner.starts_with(Role::UNFINISHED).then_some(table)
    });
    if let Some(table) = unfinished {
        bail!("the restore of {table} has not finished: wait for it, or drop what it has made");
    }
    generated::list(&mut client, &mut script).await?;
    let whole = Vec::from_iter(script.tables.iter().map(generated::among_columns));
    let mut reader = Reader::new(source, client).await?;
    let mut tables: Vec<_> = whole.iter().enumerate().collect();
    tables.sort_by_key(|(_, table)| Reverse(fickle.iter().rposition(|name| *name == table.name)));
    let (bar, mut files) = (progress_bar("Backing up", tables.len() as u64), Vec::new());
    for (index, table) in tables {
        let written =
            copy_with_retries(&mut reader, table, Files::new(dir, index, table, &bar)?, tries).await;
        let written = written.inspect_err(|_| fickle.push(table.name.clone()));
        files.extend(written.with_context(|| format!("cannot back up the table {}", table.name))?);
        bar.inc(1);
    }
    bar.finish_and_clear();
    let (moment, first) = loop {
        let moments = async {
            let client = reader.finish().await?;
            let moment = Moment::now(client).await?;
            Ok((moment, Some(moment.first(client).await?)))
        };
        match moments.await {
            Ok(both) => break both,
            Err(error) => reader.recover(tries, "Reading the clock again", error).await?,
        }
    };
    let (numbers, cluster) = (reader.into_numbers(), Some(source.cluster.clone()));
    let has_generated_apart = version < generated::AMONG_COLUMNS_SINCE;
    if !has_generated_apart {
        script.tables = whole;
    }
    Ok(Manifest {
        version,
        cluster,
        moment,
        first,
        script,
        sequence_values,
        sequence_restarts,
        numbers,
        has_generated_apart,
        files,
    })
}

async fn copy_with_retries(
    reader: &mut Reader<'_>,
    table: &TableColumns,
    mut files: Files<'_>,
    tries: &mut Tries,
) -> Result<Vec<DataFile>> {
    let (mut rest, mut piece_bytes) = (Some(String::new()), None);
    while let Some(start) = &rest {
        let whole_files = files.done.len();
        let piece = async {
            let client = reader.client_for(table).await?;
            let end = match piece_bytes {
                Some(bytes) => choose_piece(client, table, start, bytes).await?,
                None => None,
            };
            copy_rows(client, table, &mut files).await.map(|()| end)
        };
        match piece.await {
            Ok(end) => {
                reader.note_progress();
                (rest, *tries) = (end, Tries::default());
                piece_bytes = piece_bytes.map(|bytes| PIECE_BYTES.end.min(bytes + bytes / 2));
            }
            Err(error) => {
                reader.recover(tries, &format!("Reading {} again", table.name), error).await?;
                files.truncate(whole_files)?;
                piece_bytes = Some(PIECE_BYTES.start.max(piece_bytes.unwrap_or(PIECE_BYTES.end) / 4));
            }
        }
    }
    files.finish()
}

/// Limits the next scan of `table` to about `bytes` from `start` on. Returns where the rest starts, if there is any.
async fn choose_piece(
    client: &mut Client,
    table: &TableColumns,
    start: &str,
    bytes: u64,
) -> Result<Option<String>> {
    let [name, start] = [&table.name, start].map(quote_literal);
    let answer = client.run(&format!("SELECT leasegrid_scan_piece({name}, {start}, {bytes})")).await?;
    Ok(answer.only_row()?.text(0).map(Into::into))
}

/// Adds whole files.
async fn copy_rows(client: &mut Client, table: &TableColumns, files: &mut Files<'_>) -> Result<()> {
    let earlier = files.done.len();
    let column = |((name, ty), (_, stored)): (&(String, Type), (_, Type))| match quote_identifier(name) {
        name if references::are_in(ty) => references::select(&name, ty),
        name if *ty == stored => name,
        // A cast would drop its trailing spaces.
        name if *ty == Type::Padded => format!("CASE WHEN {name} IS NOT NULL THEN concat({name}) END"),
        name => name + "::text",
    };
    let columns: Vec<_> = table.columns.iter().zip(stored_columns(table)).map(column).collect();
    let sql = format!(
        "COPY (SELECT {} FROM {} source) TO STDOUT (FORMAT binary)",
        columns.join(", "),
        table_name(table)
    );
    let mut reader = lg_copy::Reader::new(
        copy_options(table, "binary", Direction::From)?,
        &table.name,
        Default::default(),
    );
    reader.accept_any_stored_row();
    let (mut rows, mut bytes) = (Vec::new(), 0);
    let copied = client.copy_out(&sql, |chunk| {
        reader.feed(&chunk, &mut rows)?;
        bytes += chunk.len();
        if bytes >= BATCH_BYTES {
            let written = files.write(std::mem::take(&mut rows), std::mem::take(&mut bytes));
            written.map_err(|cause| lg_types::error!(IO_ERROR, "{cause:#}"))?;
        }
        Ok(())
    });
    let sent = copied.await?.affected();
    reader.finish(&mut rows)?;
    if !rows.is_empty() {
        files.write(rows, bytes)?;
    }
    files.close()?;
    let written: u64 = files.done[earlier..].iter().map(|file| file.rows).sum();
    ensure!(written == sent, "not all of the {sent} rows arrived");
    Ok(())
}

/// One table's Parquet files, in a directory of their own.
struct Files<'a> {
    dir: &'a Path,
    table: usize,
    folder: String,
    types: Vec<Type>,
    schema: SchemaRef,
    /// The unfinished file, and how much of the stream it holds.
    open: Option<(ArrowWriter<File>, usize)>,
    done: Vec<DataFile>,
    rows: usize,
    bar: &'a ProgressBar,
}

impl<'a> Files<'a> {
    fn new(dir: &'a Path, index: usize, table: &TableColumns, bar: &'a ProgressBar) -> Result<Files<'a>> {
        // Any other character is spelt in hex, so that no name is a path and no two differ only in case.
        let safe = |b: u8| {
            if matches!(b, b'a'..=b'z' | b'0'..=b'9' | b'_') {
                char::from(b).into()
            } else {
                format!("%{b:02x}")
            }
        };
        let mut folder: String = table.name.bytes().map(safe).collect();
        if folder.len() > LONGEST_FOLDER {
            folder.replace_range(LONGEST_FOLDER / 2.., &format!("-{index}"));
        }
        DirBuilder::new().mode(0o700).create(dir.join(&folder))?;
        let field = |(name, ty): (String, Type)| (Field::new(name, lg_columns::data_type(&ty), true), ty);
        // Parquet counts rows by their columns, so a table that has none gets one of NULLs.
        let filler = table.columns.is_empty().then(|| ("none".into(), Type::Bool));
        let (fields, types): (Vec<_>, _) = stored_columns(table).into_iter().chain(filler).map(field).unzip();
        let schema = Arc::new(Schema::new(fields));
        Ok(Files { dir, table: index, folder, types, schema, open: None, done: Vec::new(), rows: 0, bar })
    }

    fn path(&self) -> String {
        format!("{}/{:05}.parquet", self.folder, self.done.len())
    }

    fn write(&mut self, mut rows: Vec<Vec<Value>>, bytes: usize) -> Result<()> {
        rows.iter_mut().flatten().for_each(infinity::to_file);
        let column = |(at, ty): (usize, _)| {
            lg_columns::from_values(ty, rows.iter().map(move |row| row.get(at).unwrap_or(&Value::Null)))
        };
        let columns = self.types.iter().enumerate().map(column).collect::<Result<_, _>>()?;
        let (mut writer, held) = match self.open.take() {
            Some(open) => open,
            None => {
                let properties =
                    WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
                let file = create_private(&self.dir.join(self.path()))?;
                (ArrowWriter::try_new(file, self.schema.clone(), Some(properties.build()))?, 0)
            }
        };
        writer.write(&RecordBatch::try_new(self.schema.clone(), columns)?)?;
        self.open = Some((writer, held + bytes));
        self.rows += rows.len();
        self.bar.set_message(format!("{}: {} rows", self.folder, self.rows));
        if held + bytes >= FILE_BYTES { self.close() } else { Ok(()) }
    }

    fn close(&mut self) -> Result<()> {
        if let Some((mut writer, _)) = self.open.take() {
            let rows = writer.finish()?.file_metadata().num_rows() as u64;
            writer.inner().sync_all()?;
            directory::sync(&self.dir.join(&self.folder))?;
            self.done.push(DataFile {
                path: self.path(),
                table: self.table,
                rows,
                bytes: writer.bytes_written() as u64,
            });
        }
        Ok(())
    }

    /// Deletes all but the first `count`.
    fn truncate(&mut self, count: usize) -> Result<()> {
        if self.open.take().is_some() {
            fs::remove_file(self.dir.join(self.path()))?;
        }
        self.done.drain(count..).try_for_each(|file| fs::remove_file(self.dir.join(file.path)))?;
        self.rows = self.done.iter().map(|file| file.rows as usize).sum();
        Ok(())
    }

    /// An empty table gets one file.
    fn finish(mut self) -> Result<Vec<DataFile>> {
        if self.done.is_empty() {
            self.write(Vec::new(), 0)?;
        }
        self.close()?;
        File::open(self.dir.join(&self.folder))?.sync_all()?;
        Ok(self.done)
    }
}
