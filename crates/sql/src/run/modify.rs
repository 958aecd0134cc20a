//! Runs `UPDATE` and `DELETE`.

use lg_types::{HashSet, Key, Result};
use lg_value::{Expr, Row, Value};

use super::{ALL, Arguments, BATCH_ROWS, Count, Edit, Execution, Held, Output, Values};
use crate::program::{Modify, Source, Writing};
use crate::session::Session;

/// A leased row, in its smaller stored form, and what else its source computed.
struct Found {
    key: Key,
    row: Row,
    extra: Values,
}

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
    /// Finds every row before it changes any, so that it never meets its own writes.
    async fn rows_to_modify(&mut self, modify: &Modify, execution: &Execution) -> Result<Vec<Found>> {
        let (layout, source) = (&modify.writing.stored.layout, &modify.source);
        let (mut found, mut held, mut reached) = (Vec::new(), Held::default(), HashSet::default());
        let mut progress = self.start(source, execution, ALL).await?;
        while let Some(rows) = self.advance(source, execution, &mut progress, ALL).await? {
            for mut values in rows {
                let (extra, key) = (values.split_off(layout.columns.len()), layout.key_of(&values));
                // A join can reach a row more than once, and it is written only the first time.
                if matches!(source.source, Source::Lookup(_)) || reached.insert(key.clone()) {
                    let row = Row::encode(&values);
                    held.add(size_of::<Found>() + row.0.len()).and_then(|()| held.add_values(&extra))?;
                    found.push(Found { key, row, extra });
                }
            }
        }
        Ok(found)
    }

    pub(super) async fn modify(&mut self, modify: &Modify, execution: &Execution) -> Result<Output> {
        let (stored, arguments) = (&modify.writing.stored, &execution.arguments);
        let mut found = self.rows_to_modify(modify, execution).await?;
        let (mut written, mut rows_left) = (Written::default(), found.len());
        for batch in found.chunks_mut(BATCH_ROWS) {
            let mut edits = Vec::with_capacity(batch.len());
            for found in batch {
                let mut old = stored.layout.decode(&found.row)?;
                old.append(&mut found.extra);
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
