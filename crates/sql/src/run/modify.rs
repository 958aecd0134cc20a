//! Runs `UPDATE`, `DELETE` and `MERGE`.

use std::borrow::Borrow;

use lg_query::plan::Op;
use lg_types::{Result, shrunk};
use lg_value::{Expr, Value};
use smallvec::SmallVec;

use super::sweep::sample_rows;
use super::write::Changes;
use super::{ALL, Arguments, Count, Edit, Execution, Held, Loads, Output, Values};
use crate::driver::Executor;
use crate::program::{Modify, Pipeline, Source, Step, Writing};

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

pub(super) fn batch_rows() -> usize {
    shrunk(super::BATCH_ROWS, 4)
}

pub(super) fn written_twice(command: &str) -> lg_types::Error {
    lg_types::error!(CARDINALITY_VIOLATION, "{command} command cannot affect row a second time")
}

fn may_repeat_rows(Pipeline { source, steps }: &Pipeline) -> bool {
    let is_plain = |op: &Op| matches!(op, Op::Scan(_) | Op::Filter(_) | Op::Compute(_));
    match source {
        _ if steps.iter().any(|step| matches!(step, Step::Unnest(_))) => true,
        Source::Lookup(_) => false,
        Source::Query(part) => !part.root.plan.ops().into_iter().all(is_plain),
        Source::Values(_) => true,
    }
}

impl Executor<'_> {
    /// Finds every row before it changes any, so that it never meets its own writes. But a volatile function tests each in its turn.
    pub(super) async fn modify(&mut self, modify: &Modify, execution: &Execution) -> Result<Output> {
        if modify.merge.is_some() {
            self.hear_before_row_ids(&modify.writing.stored).await?;
        }
        let (Modify { writing, source, set, merge }, arguments) = (modify, &execution.arguments);
        let (mut batches, mut held) = (Vec::new(), Held::default());
        let (mut written, mut edits) = (Written::default(), Vec::new());
        let (may_repeat, mut loads, mut writes) = (may_repeat_rows(source), None, 0);
        self.attempt.modifies = Some(writing.stored.table.id);
        // A volatile function sees the rows before its own.
        let sets = merge.iter().flat_map(|own| &own.steps).map(|step| &step.set).chain([set]);
        let returns_late = writing.returns_late();
        let values = SmallVec::<[_; 8]>::from_iter(sets.flatten().flatten().map(|(_, value)| value));
        let calls = |own: &Self| returns_late || values.iter().any(|value| own.may_yet_call(value));
        let mut found = Vec::new();
        let mut progress = self.start(source, execution, ALL).await?;
        let always_by_rows = writing.goes_by_rows() || progress.goes_singly;
        let mut by_rows = always_by_rows || calls(self);
        if progress.goes_singly {
            Box::pin(self.hide_from_source(&mut progress)).await?;
            // Nothing stops a test that reads a setting ahead of its turn.
            let configures = values.iter().copied().chain(writing.exprs()).any(crate::call::configures);
            progress.tests_ahead =
                source.lock_after_calls().filter(|_| !writing.goes_by_rows() && !calls(self) && !configures);
        }
        loop {
            let rows = self.advance(source, execution, &mut progress, ALL).await?;
            let (is_last, mut rows) = (rows.is_none(), rows.unwrap_or_default());
            if let Some(merge) = merge {
                rows = Box::pin(self.lease_matched((merge, writing), rows, execution)).await?;
            }
            if by_rows && !progress.goes_singly {
                held.keep(std::mem::take(&mut rows), &mut found)?;
                if is_last {
                    rows = std::mem::take(&mut found);
                }
            }
            let settled = SmallVec::<[_; 8]>::from_iter(
                set.iter()
                    .flatten()
                    .map(|(column, value)| (*column, value.settled(rows.len(), &arguments.params))),
            );
            for (rows_left, mut old) in (1..=rows.len()).rev().zip(rows) {
                let key = writing.stored.layout.key_of(&old);
                let step = merge.as_ref().map(|merge| merge.step_for(&old));
                let (set, inserts) = step.map_or((set, false), |step| (&step.set, step.inserts));
                // A join can reach a row more than once, and it is written only the first time.
                if may_repeat && !inserts && !progress.reached.insert(key.clone()) {
                    if merge.is_some() {
                        return Err(written_twice("MERGE"));
                    }
                    continue;
                }
                let mut new = match set {
                    Some(set) if merge.is_some() => {
                        Some(self.updated(set, &old, arguments, rows_left).await?)
                    }
                    Some(_) => Some(self.updated(&settled, &old, arguments, rows_left).await?),
                    None => None,
                };
                let is_named = |at| set.iter().flatten().any(|(own, _)| *own == at);
                let both = ((!inserts).then_some(&old[..]), new.as_deref_mut());
                if !self.ready_row(writing, both, is_named, arguments).await? {
                    continue;
                }
                let to_return = returns_late.then(|| new.as_ref().unwrap_or(&old).clone());
                if !returns_late {
                    self.returning(writing, new.as_ref().unwrap_or(&old), arguments, &mut written).await?;
                }
                new.iter_mut()
                    .chain([&mut old])
                    .for_each(|row| row.truncate(writing.stored.table.columns.len()));
                edits.push(Edit { old: (!inserts).then_some((key, old)), new });
                if by_rows {
                    Box::pin(self.write(writing, &std::mem::take(&mut edits), arguments)).await?;
                    by_rows = always_by_rows || calls(self);
                    self.attempt.draws_singly &= by_rows;
                }
                if let Some(row) = to_return {
                    Box::pin(self.returning(writing, &row, arguments, &mut written)).await?;
                }
            }
            while edits.len() >= batch_rows() || is_last && !edits.is_empty() {
                let count = edits.len().min(batch_rows());
                let changes = self.changes(writing, &edits[..count], arguments)?;
                self.queue_after(writing, &edits[..count]).await?;
                writes += changes.in_place.len();
                writes +=
                    changes.moves.iter().map(|moves| moves.freed.len() + moves.filled.len()).sum::<usize>();
                let mut unloaded = batches.len();
                if loads.is_none() {
                    held.add(changes.bytes())?;
                    if (batches.len() + 1) * batch_rows() == sample_rows()
                        && let Some(count) = Box::pin(self.sweep(modify, execution, (writes, held.0))).await?
                    {
                        return Ok(Written { count, ..written }.output(modify.command()));
                    }
                    // Foreign keys look for a parent's deletion among the buffered writes.
                    let is_due = Loads::is_due_to_change(writes, held.0)
                        && !self.session.txn.hides_writes()
                        && !modify.may_move_published_values()
                        && !self.session.catalog().is_referenced(&writing.stored.table);
                    (loads, unloaded) = (is_due.then(Loads::default), 0);
                }
                batches.push(changes);
                if let Some(loads) = &mut loads {
                    self.session.txn.escalate(writing.stored.table.id, true);
                    for mut changes in batches.split_off(unloaded) {
                        Box::pin(self.load(loads, writing, &mut changes)).await?;
                        batches.extend((changes.bytes() > 0).then_some(changes));
                    }
                }
                edits.drain(..count);
            }
            if is_last {
                break;
            }
        }
        self.attempt.modifies = None;
        if let Some(loads) = loads {
            self.session.txn.escalate(writing.stored.table.id, false);
            Box::pin(self.finish_loads(loads)).await?;
        }
        Changes::free_in_time(&mut batches);
        for changes in batches {
            self.make_changes(writing, changes, arguments).await?;
            self.session.venue.pause().await;
        }
        Ok(written.output(modify.command()))
    }

    pub(super) async fn updated(
        &mut self,
        set: &[(usize, impl Borrow<Expr>)],
        old: &[Value],
        arguments: &Arguments,
        rows_left: usize,
    ) -> Result<Values> {
        // In the order of the columns, as in PostgreSQL, which `currval` can tell.
        let (mut new, mut set) = (old.to_vec(), SmallVec::<[_; 8]>::from_iter(set));
        set.sort_unstable_by_key(|(column, _)| *column);
        for (column, value) in set {
            new[*column] = self.evaluate(value.borrow(), arguments.over(old), rows_left).await?;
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
