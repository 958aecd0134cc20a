//! One consistent snapshot to Parquet files, and back (docs/formats/backup.md); and imports of other files.
//!
//! All are ordinary SQL clients. A backup reads one REPEATABLE READ snapshot, so it
//! takes no lease and blocks no writer.

pub mod archive;
mod backup;
mod claim;
mod feed;
mod generated;
mod import;
mod infinity;
mod interim;
mod load;
mod locale;
mod manifest;
mod members;
pub mod old_views;
mod reader;
mod references;
mod restore;
mod rights;
mod snapshot;
mod source;
mod standby;
mod tokens;
pub mod zoned;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use lg_client::Client;
use lg_copy::{Direction, Options};
use lg_reflect::{Script, TableColumns};
use lg_value::Type;

pub use backup::backup;
pub use import::{Dialect, Import};
pub use members::members_with_powers;
pub use restore::restore;
pub use source::Source;
pub use tokens::Tokens;

/// A table's columns as its files hold them. What Parquet has no exact type for is kept as text.
fn stored_columns(table: &TableColumns) -> Vec<(String, Type)> {
    // As text, JSON is not parsed on its way, and `char(n)` is not padded.
    let is_text = |ty: &Type| {
        lg_columns::is_packed(ty)
            || matches!(ty, Type::Enum(_) | Type::Inet | Type::Cidr)
            || matches!(
                ty,
                Type::Uuid | Type::Json | Type::Jsonb | Type::Char(_) | Type::Reference | Type::Regtype
            )
    };
    let stored = |ty: &Type| if is_text(ty) { Type::Text } else { ty.clone() };
    table.columns.iter().map(|(name, ty)| (name.clone(), stored(ty))).collect()
}

fn copy_options(table: &TableColumns, format: &str, direction: Direction) -> lg_types::Result<Options> {
    Options::new(&[("format".into(), vec![format.into()])], &stored_columns(table), direction)
}

async fn definitions(client: &mut Client) -> Result<Script> {
    let answer = client.run("SELECT leasegrid_definitions()").await?;
    Ok(serde_json::from_str(answer.only_row()?.text(0).unwrap_or_default())?)
}

async fn cluster_id(client: &mut Client) -> Result<String> {
    Ok(client.run("SELECT leasegrid_cluster_id()").await?.only_row()?.get(0)?)
}

fn state_of(error: &anyhow::Error) -> Option<lg_types::SqlState> {
    error.downcast_ref::<lg_types::Error>().map(|error| error.state)
}

/// With its schema, since a system table may have the same name.
fn table_name(table: &TableColumns) -> String {
    table.sql()
}

fn progress_bar(what: &'static str, steps: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{prefix:10} {wide_bar} {msg:30} {elapsed}").expect("a valid template");
    ProgressBar::new(steps).with_style(style).with_prefix(what)
}

/// What a backup holds.
pub struct Summary {
    pub tables: usize,
    pub rows: u64,
    pub bytes: u64,
    /// Damaged rows that a restore could not load. They are not among `rows`.
    pub left_out: u64,
}

impl std::fmt::Display for Summary {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} rows of {} tables ({})", self.rows, self.tables, indicatif::HumanBytes(self.bytes))?;
        if self.left_out > 0 {
            write!(f, ", and left out {} damaged rows", self.left_out)?;
        }
        Ok(())
    }
}
