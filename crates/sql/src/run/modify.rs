//! Runs `UPDATE` and `DELETE`.

use lg_syntax::ast::IfTaken;
use lg_types::{Mode, Result};
use lg_value::{Expr, Value};

use super::lock::keep_first_of_each;
use super::read::Window;
use super::{Arguments, BATCH_ROWS, Count, Edit, Held, Output, Values};
use crate::plan::{Modify, RowLock, Source, Writing};
use crate::session::Session;

/// Counts a write's rows, and collects what it returns.
#[derive(Default)]
pub(super) struct Written {
    count: u64,
    returned: Vec<Values>,
    held: Held,
}

impl Written {
    pub fn output(self, command: &'static str) -> Output {
        Output::rows(command, Count::Affected(self.count), self.returned)
    }
}

impl Session {
    pub(super) async fn modify(&mut self, modify: &Modify, arguments: &Arguments) -> Result<Output> {
        let (stored, lock) =
            (&modify.writing.stored, RowLock { mode: Mode::Exclusive, if_taken: IfTaken::Wait });
        let mut found = self.lease_rows(&modify.source, lock, Window::ALL, arguments).await?;
        if let Source::Search(_) = modify.source {
            keep_first_of_each(&mut found);
        }
        let (mut written, mut rows_left) = (Written::default(), found.len());
        for batch in found.chunks_mut(BATCH_ROWS) {
            let mut edits = Vec::with_capacity(batch.len());
            for found in batch {
                let mut old = found.values(stored)?;
                let mut new = match &modify.set {
                    Some(set) => Some(self.updated(set, &old, arguments, rows_left).await?),
                    None => None,
                };
                self.returning(&modify.writing, new.as_ref().unwrap_or(&old), arguments, &mut written)
                    .await?;
                new.iter_mut().chain([&mut old]).for_each(|row| row.truncate(stored.table.columns.len()));
                edits.push(Edit { old: Some((std::mem::take(&mut found.key), old)), new });
                rows_left -= 1;
            }
            self.write(&modify.writing, &edits, arguments).await?;
            self.venue.pause().await;
        }
        Ok(written.output(modify.command()))
    }

    pub(super) async fn updated(
        &mut self,
        set: &[(usize, Expr)],
        old: &[Value],
        arguments: &Arguments,
        rows_left: usize,
    ) -> Result<Values> {
        let mut new = old.to_vec();
        for (column, value) in set {
            new[*column] = self.evaluate(value, arguments.over(old), rows_left).await?;
        }
        Ok(new)
    }

    pub(super) async fn returning(
        &mut self,
        writing: &Writing,
        row: &[Value],
        arguments: &Arguments,
        written: &mut Written,
    ) -> Result<()> {
        written.count += 1;
        if let Some(returning) = &writing.returning {
            let values = self.evaluate_all(returning, arguments.over(row), 1).await?;
            written.held.add_values(&values)?;
            written.returned.push(values);
        }
        Ok(())
    }
}
