//! Runs a program's stages, and then its body.

use std::sync::Arc;

use lg_query::{Effect, Part, Results, Yields};
use lg_syntax::ast::IfTaken;
use lg_txn::{Isolation, table_was_locked};
use lg_types::{Error, Result, SqlState, Timestamp};
use lg_value::{Expr, Value};

use super::lock::row_may_have_moved;
use super::query::Seen;
use super::{ALL, Arguments, Count, Output};
use crate::call;
use crate::program::{Body, Pipeline, Program, Shown, Source, Stage, StageResult};
use crate::session::Session;

/// Of a result that is held back until it is known that no row needs a stage.
const MAX_TRIED_ROWS: usize = 1000;

/// One run of a program.
#[derive(Clone)]
pub(super) struct Execution {
    /// With the parameters that its stages add.
    pub arguments: Arguments,
    /// It has read nothing before this time.
    pub began: Timestamp,
    pub results: Results,
    /// What it sees, if several of its bodies read.
    pub seen: Option<Arc<Seen>>,
    /// The tables in which `seen` must hide no change to what it reads of a row that the running body is granted.
    pub shown: Vec<Arc<Shown>>,
}

impl Session {
    pub(super) fn execution(&self, arguments: &Arguments) -> Execution {
        Execution {
            arguments: arguments.clone(),
            began: self.node.host.clock.now(),
            results: Results::default(),
            seen: None,
            shown: Vec::new(),
        }
    }

    /// What the statement reads from `now` on, and its sequence values, must be newer than a `LOCK TABLE` that it meets.
    pub fn rely_from(&mut self, now: Timestamp) {
        self.txn.rely_since(Some(self.sequences.drawn_since.unwrap_or(now)));
    }

    /// Starts again if a row may have moved, or `LOCK TABLE` has overtaken it. It keeps its leases, so fewer can
    /// do that each time.
    pub(super) async fn run_in_batches(
        &mut self,
        program: &Program,
        arguments: &Arguments,
    ) -> Result<Output> {
        self.txn.note_further_reads();
        let bookmark = self.bookmark();
        if self.progress.was_outrun {
            // Others may go on to lease all rows, and only a lone statement can run again if two such deadlock.
            let is_alone = self.progress.alone;
            for body in
                Vec::from_iter(program.bodies().filter(|body| is_alone || matches!(body, Body::Insert(_))))
            {
                Box::pin(self.meet_table_locks(body)).await?;
            }
        }
        loop {
            if !program.sources.is_empty() && program.writes_rows() {
                Box::pin(self.txn.await_sources(&program.sources, self.patience())).await?;
            }
            let mut execution = self.execution(arguments);
            let unstaged = self.may_leave_rows(program, arguments).then(|| execution.clone());
            self.lookups = unstaged.is_some().then(Vec::new);
            self.rely_from(execution.began);
            let mut result = if program.stages.is_empty() && program.shown.is_empty() {
                self.run_body(&program.body, &execution).await
            } else {
                Box::pin(self.run_stages(program, &mut execution)).await
            };
            if result.is_ok() {
                result = self.meet_table_locks(&program.body).await.and(result);
            }
            self.txn.rely_since(None);
            if let (Some(lookups), Some(unstaged), Ok(output)) = (self.lookups.take(), unstaged, &mut result)
                && (output.more.is_some() || output.rows.len() > arguments.wanted.unwrap_or(0))
            {
                output.basis = Some(Box::pin(self.basis_of(program, &unstaged, lookups)).await?);
            }
            match result {
                Err(error) if self.progress.acted || self.progress.wrote => return Err(error),
                Err(error) if error == row_may_have_moved() => self.return_to(&bookmark),
                Err(error) if error == table_was_locked() => {
                    self.return_to(&bookmark);
                    self.sequences.draw_afresh();
                }
                result => return result,
            }
        }
    }

    /// It may have found no row to lease only because the holder of a `LOCK TABLE` has yet to commit.
    async fn meet_table_locks(&mut self, body: &Body) -> Result<()> {
        let targets = body.source().lock().into_iter().flat_map(|lock| &lock.targets);
        let locked =
            targets.filter(|target| target.lock.if_taken == IfTaken::Wait).map(|target| &target.stored);
        for stored in Vec::from_iter(locked.chain(body.writing().map(|writing| &writing.stored))) {
            if !self.progress.wrote && self.transaction.fills.iter().all(|fill| fill.id != stored.table.id) {
                self.txn.meet_table_lock(stored.storage()).await?;
            }
        }
        Ok(())
    }

    async fn run_body(&mut self, body: &Body, execution: &Execution) -> Result<Output> {
        let before = self.txn.count_grants();
        let written = match body {
            Body::Select(pipeline) => {
                return self.select(pipeline, execution, execution.arguments.wanted).await;
            }
            Body::Modify(modify) => Box::pin(self.modify(modify, execution)).await?,
            Body::Insert(insert) => Box::pin(self.insert(insert, execution)).await?,
        };
        self.check_shown(before, execution).await.map(|()| written)
    }

    /// The result of a read whose stages all stand in branches, if no row reaches one. Then it has leased nothing.
    async fn without_stages(&mut self, program: &Program, arguments: &Arguments) -> Result<Option<Output>> {
        let failure = |stage: &Stage| match stage.result {
            StageResult::Param { number, catches: true, .. } => Some(number + 1),
            _ => None,
        };
        let failures: Option<Vec<usize>> = program.stages.iter().map(failure).collect();
        let (Body::Select(pipeline), Some(failures)) = (&program.body, failures) else { return Ok(None) };
        // A serializable read would share the rows that a stage may then want for itself.
        if failures.is_empty()
            || !can_run_twice(pipeline)
            || self.transaction.isolation() == Isolation::Serializable
        {
            return Ok(None);
        }
        let mut trial = self.execution(arguments);
        let reached = lg_value::catch(Error::new(SqlState(*b"22000"), "a subquery has yet to run"))?;
        failures.into_iter().for_each(|number| trial.arguments.params[number] = reached.clone());
        match Box::pin(self.first_rows(pipeline, &trial, MAX_TRIED_ROWS + 1)).await {
            Ok(rows) => {
                Ok((rows.len() <= MAX_TRIED_ROWS).then(|| Output::rows("SELECT", Count::Returned, rows)))
            }
            Err(error) if error.state == SqlState::LIMIT_EXCEEDED => Ok(None),
            Err(error) => lg_value::catch(error).map(|_| None),
        }
    }

    async fn run_stages(&mut self, program: &Program, execution: &mut Execution) -> Result<Output> {
        let (bodies, mut written) = (Vec::from_iter(program.bodies()), None);
        let params = execution.arguments.params.len() + program.added_params;
        // The keys that a body may read are worked out before the parameters that stages add are known.
        let unstaged = execution.clone();
        execution.arguments.params.resize(params, Value::Null);
        if let Some(output) = self.without_stages(program, &execution.arguments).await? {
            return Ok(output);
        }
        for (place, Stage { body, result }) in program.stages.iter().enumerate() {
            if execution.seen.is_none() {
                execution.seen = self.shared_view(&bodies[place..], &unstaged).await?;
            }
            self.view_before_grants(program, place, &unstaged, execution).await?;
            let rows = match body {
                Body::Select(pipeline) => {
                    // A second row is enough to tell that there are too many.
                    let wanted =
                        if let StageResult::Param { yields: Yields::Value, .. } = result { 2 } else { ALL };
                    let rows = match self.first_rows(pipeline, execution, wanted).await {
                        Err(error)
                            if body.exprs().into_iter().any(|expr| call::effect(expr) != Effect::None) =>
                        {
                            return Err(error);
                        }
                        Err(error) => keep_failure(*result, error, execution).map(|()| Vec::new())?,
                        Ok(rows) => rows,
                    };
                    // What is read under a lease must show all that was saved before its grant. But rows that have
                    // been read already tie the statement to their snapshot.
                    if body.exprs().into_iter().any(|expr| call::effect(expr) == Effect::Leases) {
                        let (done, later) = bodies.split_at(place + 1);
                        let is_tied = self.transaction.isolation() == Isolation::ReadCommitted
                            && done.iter().any(|body| body.source().needs_snapshot());
                        execution.seen.take_if(|_| !is_tied);
                        if let Some(seen) = &execution.seen {
                            self.check_grants(seen, later, &unstaged).await?;
                        }
                    }
                    rows
                }
                _ => std::mem::take(&mut written.insert(self.run_body(body, execution).await?).rows).into(),
            };
            self.meet_table_locks(body).await?;
            match *result {
                StageResult::Shared(index) if execution.results.failed.contains_key(&index) => {}
                StageResult::Shared(index) => drop(execution.results.given.insert(index, Arc::new(rows))),
                StageResult::Param { number, yields: Yields::Array, .. } => {
                    execution.arguments.params[number] = Value::Array(rows.concat())
                }
                StageResult::Param { number, .. } => {
                    let counted = [Value::Int(rows.len() as i64), rows.concat().pop().unwrap_or_default()];
                    match lg_query::plan::expr::only_row(&counted) {
                        Ok(value) => execution.arguments.params[number] = value,
                        Err(error) => keep_failure(*result, error, execution)?,
                    }
                }
            }
        }
        self.view_before_grants(program, program.stages.len(), &unstaged, execution).await?;
        let mut output = self.run_body(&program.body, execution).await?;
        // The body was a write's `RETURNING`.
        if let Some(Output { command, count, .. }) = written {
            self.drain(&mut output).await?;
            (output.command, output.count) = (command, count);
        }
        Ok(output)
    }
}

/// A run that is thrown away leaves no trace, and does not change the odds of a random result.
fn can_run_twice(pipeline: &Pipeline) -> bool {
    let draws = |part: &Part| {
        part.common.with_shared(&part.root.plan).iter().any(|plan| plan.any_expr(Expr::is_volatile))
    };
    !pipeline.has_effects()
        && !pipeline.exprs().into_iter().any(Expr::is_volatile)
        && !matches!(&pipeline.source, Source::Query(part) if draws(part))
}

/// The error of a stage that may stand in a branch waits until a row reaches it.
fn keep_failure(result: StageResult, error: Error, execution: &mut Execution) -> Result<()> {
    let caught = lg_value::catch(error.clone())?;
    match result {
        StageResult::Shared(index) => drop(execution.results.failed.insert(index, error)),
        StageResult::Param { number, catches: true, .. } => execution.arguments.params[number + 1] = caught,
        StageResult::Param { .. } => return Err(error),
    }
    Ok(())
}
