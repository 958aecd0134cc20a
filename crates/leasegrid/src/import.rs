//! The `import` command.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use lg_backup::{Dialect, Import};
use lg_types::say;
use tokio::signal::unix::{SignalKind, signal};

use crate::backup::Target;

#[derive(clap::Args)]
pub struct ImportArgs {
    /// A table that exists
    table: String,
    /// Files, or directories of them. Names that end in .parquet are Parquet, and all others CSV
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    target: Target,
    /// What separates the fields of a CSV file [default: a comma, or a tab in .tsv files]
    #[arg(long, value_name = "CHARACTER", value_parser = delimiter)]
    delimiter: Option<u8>,
    /// The text that means NULL in a CSV file
    #[arg(long, value_name = "TEXT", default_value = "")]
    null: String,
    /// The CSV files begin with data, and have all the table's columns in its order
    #[arg(long)]
    no_header: bool,
    /// Whether dates such as 01/02/2027 have the day or the month first
    #[arg(long, value_name = "ORDER", value_parser = ["dmy", "mdy", "ymd"], ignore_case = true)]
    date_order: Option<String>,
    /// How many files load at a time [default: one for each node]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

fn delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"\\t" => Ok(b'\t'),
        [byte] => Ok(*byte),
        _ => Err("expected one ASCII character, or \\t"),
    }
}

/// Until it is first polled, these signals end the process.
async fn interruption() {
    let receive = async |kind| signal(kind).expect("the runtime handles signals").recv().await;
    tokio::select! {
        _ = receive(SignalKind::interrupt()) => {}
        _ = receive(SignalKind::terminate()) => {}
    }
}

pub async fn import(
    ImportArgs { table, paths, target, delimiter, null, no_header, date_order, jobs }: ImportArgs,
) -> Result<()> {
    let dialect = Dialect { delimiter, null, has_header: !no_header };
    let (mut rows, mut files, mut failures) = (0, 0, 0);
    let report = |path: &Path, outcome: Result<u64>| match outcome {
        Ok(count) => {
            (rows, files) = (rows + count, files + 1);
            eprintln!("{}: {count} rows", path.display());
        }
        Err(error) => {
            failures += 1;
            eprintln!("{}: FAILED: {error:#}", path.display());
            if let Some(detail) = error.downcast_ref::<lg_types::Error>().and_then(|own| own.detail.as_ref())
            {
                eprintln!("  {detail}");
            }
        }
    };
    let import = Import { table, paths, dialect, date_order, jobs: jobs.map(usize::from) };
    let left = import.run(&target.url().await?, interruption(), report).await?;
    say(format!("Imported {rows} rows from {files} of {} files.", files + failures + left))?;
    ensure!(
        left == 0,
        "the import was interrupted: repeat it with only the files that failed or are not named above"
    );
    ensure!(failures == 0, "the import is incomplete: repeat it with only the files that failed");
    Ok(())
}
