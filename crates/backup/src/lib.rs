//! One consistent snapshot to Parquet files, and back (docs/formats/backup.md).
//!
//! Both directions are ordinary SQL clients. A backup is one read-only REPEATABLE READ transaction, so it
//! takes no lease and blocks no writer.

mod backup;
mod manifest;
mod restore;
mod tokens;

use indicatif::{ProgressBar, ProgressStyle};
use lg_copy::{Direction, Options};
use lg_reflect::TableColumns;
use lg_value::{Type, quote_identifier};

pub use backup::backup;
pub use restore::restore;
pub use tokens::Tokens;

/// A table's columns as its files hold them. What Parquet has no exact type for is kept as text.
fn stored_columns(table: &TableColumns) -> Vec<(String, Type)> {
    let stored =
        |ty: &Type| if lg_columns::is_packed(ty) || *ty == Type::Uuid { Type::Text } else { ty.clone() };
    table.columns.iter().map(|(name, ty)| (name.clone(), stored(ty))).collect()
}

fn copy_options(table: &TableColumns, format: &str, direction: Direction) -> lg_types::Result<Options> {
    Options::new(&[("format".into(), vec![format.into()])], &stored_columns(table), direction)
}

/// With its schema, since a system table may have the same name.
fn table_name(table: &TableColumns) -> String {
    format!("public.{}", quote_identifier(&table.name))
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
}

impl std::fmt::Display for Summary {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} rows of {} tables ({})", self.rows, self.tables, indicatif::HumanBytes(self.bytes))
    }
}
