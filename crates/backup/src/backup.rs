//! From a cluster to files.

use std::cmp::Reverse;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use indicatif::ProgressBar;
use lg_client::{Client, Url};
use lg_copy::Direction;
use lg_reflect::TableColumns;
use lg_types::{SqlState, directory};
use lg_value::{Type, Value, quote_identifier};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use crate::manifest::{DataFile, Manifest, VERSION, create_private};
use crate::snapshot::Snapshot;
use crate::source::Source;
use crate::tokens::Moment;
use crate::{
    Summary, copy_options, infinity, progress_bar, references, state_of, stored_columns, table_name,
};

/// Rows are converted once this much of the stream has arrived.
const BATCH_BYTES: usize = 1 << 20;
/// A file ends after this much of the stream. It is built in memory, and restored by one connection.
const FILE_BYTES: usize = 128 << 20;
const TRIES: usize = 100;
/// Between tries. In all they outlast a restart of the whole cluster.
const PAUSE: Duration = Duration::from_secs(1);

/// Writes a backup into `dir`, which must be new or empty.
pub async fn backup(url: &Url, dir: &Path) -> Result<Summary> {
    let mut source = Source::find(url).await?;
    claim_directory(dir).with_context(|| format!("cannot back up into {}", dir.display()))?;
    let (mut tries, mut fickle) = (Tries(1), Vec::new());
    loop {
        let error = match write_snapshot(&mut source, dir, &mut fickle, &mut tries).await {
            Ok(manifest) => return manifest.save(dir).map(|()| manifest.summary()),
            Err(error) => error,
        };
        match state_of(&error) {
            Some(SqlState::CONNECTION_FAILURE) => source.note_broken_connection(),
            Some(state) if FAIL_A_READ.contains(&state) || END_A_SNAPSHOT.contains(&state) => {}
            _ => return Err(error),
        }
        tries.pause("Starting again", error).await?;
        // The directory was empty, so all that it holds is ours.
        fs::read_dir(dir)?.try_for_each(|table| fs::remove_dir_all(table?.path()))?;
    }
}

/// A scan does not survive a lost or overloaded node, but its snapshot may.
const FAIL_A_READ: [SqlState; 3] =
    [SqlState::OUT_OF_MEMORY, SqlState::INSUFFICIENT_RESOURCES, SqlState::SYSTEM_ERROR];
/// The snapshot's own node is gone, or a table that is still unread has changed or lost its old rows.
const END_A_SNAPSHOT: [SqlState; 4] = [
    SqlState::SNAPSHOT_TOO_OLD,
    SqlState::SERIALIZATION_FAILURE,
    SqlState::ADMIN_SHUTDOWN,
    SqlState::CANNOT_CONNECT_NOW,
];

struct Tries(usize);

impl Tries {
    /// Fails with `cause` if none is left.
    async fn pause(&mut self, what_next: &str, cause: anyhow::Error) -> Result<()> {
        if self.0 == TRIES {
            return Err(cause);
        }
        eprintln!("{what_next}: {cause:#}");
        self.0 += 1;
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }
}

fn claim_directory(dir: &Path) -> Result<()> {
    directory::create(dir)?;
    ensure!(fs::read_dir(dir)?.next().is_none(), "it is not empty");
    fs::set_permissions(dir, Permissions::from_mode(0o700)).context("cannot make it private")
}

/// Tables that earlier tries failed at are `fickle`. They are read first, the latest foremost, since
/// a table may be changed or moved freely once it has been read.
async fn write_snapshot(
    source: &mut Source,
    dir: &Path,
    fickle: &mut Vec<String>,
    tries: &mut Tries,
) -> Result<Manifest> {
    let (mut client, mut witness) = (source.connect().await?, source.connect().await?);
    let Snapshot { script, sequence_values, sequence_restarts } =
        Snapshot::open(&mut client, &mut witness).await?;
    let numbers = references::numbers(&mut client).await?;
    let mut tables: Vec<_> = script.tables.iter().enumerate().collect();
    tables.sort_by_key(|(_, table)| Reverse(fickle.iter().rposition(|name| *name == table.name)));
    let (bar, mut files) = (progress_bar("Backing up", tables.len() as u64), Vec::new());
    client.run("SAVEPOINT reading").await?;
    for (index, table) in tables {
        let written =
            copy_with_retries(&mut client, table, || Files::new(dir, index, table, &bar), tries).await;
        let written = written.inspect_err(|_| fickle.push(table.name.clone()));
        files.extend(written.with_context(|| format!("cannot back up the table {}", table.name))?);
        bar.inc(1);
    }
    client.run("COMMIT").await?;
    bar.finish_and_clear();
    // By now the node has heard from every tablet's owner.
    let moment = Moment::now(&mut client).await?;
    let first = Some(moment.first(&mut client).await?);
    let cluster = Some(source.cluster.clone());
    Ok(Manifest {
        version: VERSION,
        cluster,
        moment,
        first,
        script,
        sequence_values,
        sequence_restarts,
        numbers,
        files,
    })
}

async fn copy_with_retries<'a>(
    client: &mut Client,
    table: &TableColumns,
    new_files: impl Fn() -> Result<Files<'a>>,
    tries: &mut Tries,
) -> Result<Vec<DataFile>> {
    loop {
        let files = new_files()?;
        let folder = files.dir.join(&files.folder);
        match copy_table(client, table, files).await {
            Err(error) if state_of(&error).is_some_and(|state| FAIL_A_READ.contains(&state)) => {
                tries.pause(&format!("Reading {} again", table.name), error).await?;
                fs::remove_dir_all(folder)?;
                client.run("ROLLBACK TO reading").await?;
            }
            done => return done,
        }
    }
}

async fn copy_table(
    client: &mut Client,
    table: &TableColumns,
    mut files: Files<'_>,
) -> Result<Vec<DataFile>> {
    let column = |((name, ty), (_, stored)): (&(String, Type), (_, Type))| match quote_identifier(name) {
        name if ty.holds(&Type::Reference) => references::select(&name, ty),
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
    if !rows.is_empty() || sent == 0 {
        files.write(rows, bytes)?;
    }
    let done = files.finish()?;
    ensure!(done.iter().map(|file| file.rows).sum::<u64>() == sent, "not all of the {sent} rows arrived");
    Ok(done)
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
        let folder: String = table.name.bytes().map(safe).collect();
        directory::create(&dir.join(&folder))?;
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

    fn finish(mut self) -> Result<Vec<DataFile>> {
        self.close()?;
        File::open(self.dir.join(&self.folder))?.sync_all()?;
        Ok(self.done)
    }
}
