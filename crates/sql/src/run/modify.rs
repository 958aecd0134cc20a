//! Runs `UPDATE` and `DELETE`, and the one-row writes that an owner runs by itself.

use lg_types::{Error, Mode, Result, Span};
use lg_value::{Change, Expr, Row, Value};

use super::lock::keep_first_of_each;
use super::read::Window;
use super::{Arguments, BATCH_ROWS, Count, Edit, Held, Output, Values, write};
use crate::plan::{Body, Modify, Plan, RowLock, Source, Writing};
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

impl Plan {
    /// Whether [`Session::apply`] can run it.
    pub fn runs_at_owner(&self) -> bool {
        self.subplans.is_empty()
            && match &self.body {
                Body::Select(_) => false,
                Body::Insert(insert) => insert.writing.at_owner.is_some(),
                Body::Modify(modify) => modify.writing.at_owner.is_some(),
            }
    }
}

impl Session {
    pub(super) async fn modify(&mut self, modify: &Modify, arguments: &Arguments) -> Result<Output> {
        let (stored, lock) = (&modify.writing.stored, RowLock { mode: Mode::Exclusive, if_taken: None });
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
            self.lane.pause().await;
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

    /// Runs a one-row write as a transaction of its own, in one request. `interrupt` ends its wait.
    pub async fn apply(
        &mut self,
        plan: &Plan,
        arguments: &Arguments,
        interrupt: impl Future<Output = Error>,
    ) -> Result<Output> {
        let mut interrupt = std::pin::pin!(interrupt);
        let (writing, command, key, proposed) = match &plan.body {
            Body::Modify(modify) if let Source::Lookup(lookup) = &modify.source => {
                let Some(Span::Key(key)) = lookup.spans(&arguments.over(&[]))?.pop() else {
                    return Ok(Written::default().output(modify.command()));
                };
                (&modify.writing, modify.command(), key, None)
            }
            Body::Insert(insert) => {
                let values = tokio::select! {
                    biased;
                    values = self.evaluate_all(&insert.rows[0], arguments.over(&[]), 1) => values?,
                    cause = &mut interrupt => return Err(cause),
                };
                let (key, row) = (insert.writing.stored.layout.key_of(&values), Row::encode(&values));
                write::check_size(&key, &row)?;
                (&insert.writing, "INSERT 0", key, Some(row))
            }
            _ => return Err(Error::internal("this statement cannot run at an owner")),
        };
        let plan =
            writing.at_owner.clone().ok_or_else(|| Error::internal("a write has no plan for its owner"))?;
        // The row to insert is whole, so the owner needs the parameters only for what it computes.
        let needs_params = proposed.is_none()
            || writing.returning.is_some()
            || matches!(plan.action, lg_value::Action::Insert(lg_value::Conflict::Update(_)));
        let params = if needs_params { arguments.params.clone() } else { Vec::new() };
        let change = Change { plan, params, context: arguments.context, proposed };
        let _waiting = self.activity.leasing();
        let applied =
            self.txn.apply(writing.stored.storage(), key, &change, self.patience(), interrupt).await?;
        let rows =
            Vec::from_iter((applied.affected && writing.returning.is_some()).then_some(applied.returned));
        Ok(Output::rows(command, Count::Affected(applied.affected.into()), rows))
    }
}
