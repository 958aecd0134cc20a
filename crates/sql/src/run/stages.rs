//! Runs a program's stages, and then its body.

mod dry_run;
mod early;
mod late;

use std::sync::Arc;

use lg_query::plan::expr::only_row;
use lg_query::{Effect, Results, Yields};
use lg_syntax::ast::IfTaken;
use lg_txn::Isolation;
use lg_types::{Error, Result, SqlState, Timestamp};
use lg_value::{Expr, Value};

use self::dry_run::{Places, leave_out};
use self::early::Doubts;
pub use self::early::Feeder;
pub use self::late::LateStages;
use super::query::Seen;
use super::{ALL, Arguments, Output, Values};
use crate::call;
use crate::driver::{Executor, Restart};
use crate::program::{Body, Lock, Program, Shown, Stage, StageResult};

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

impl Executor<'_> {
    pub(super) fn execution(&self, arguments: &Arguments) -> Execution {
        Execution {
            arguments: arguments.clone(),
            began: self.session.node.host.clock.now(),
            results: Results::default(),
            seen: None,
            shown: Vec::new(),
        }
    }

    /// What the statement reads from `now` on, and its sequence values, must be newer than a `LOCK TABLE` that it meets.
    pub fn rely_from(&mut self, now: Timestamp) {
        let since = Some(self.session.sequences.drawn_since.unwrap_or(now));
        self.attempt.scope.iter_mut().for_each(|scope| scope.relies_since = since);
        self.session.txn.rely_since(since);
    }

    /// The general path, which can run any program.
    pub(super) async fn run_in_batches(
        &mut self,
        program: &Program,
        arguments: &Arguments,
    ) -> Result<Output> {
        self.session.txn.note_further_reads();
        if self.attempt.follows == Some(Restart::StalePlan) {
            // Others may go on to lease all rows, and only a lone statement can run again if two such deadlock.
            let is_alone = self.attempt.alone;
            for body in
                Vec::from_iter(program.bodies().filter(|body| is_alone || matches!(body, Body::Insert(_))))
            {
                Box::pin(self.meet_table_locks(body, false)).await?;
            }
        }
        if !program.sources.is_empty() && program.writes_rows() {
            Box::pin(self.session.txn.await_sources(&program.sources, self.session.patience())).await?;
        }
        if let Some(shown) = &self.session.transaction.nesting.shown_writes
            && program.sources.iter().any(|own| self.session.txn.has_loaded_since(own.id, shown))
        {
            return Err(Error::unsupported(
                "a non-volatile function's read of a table that its caller has written in bulk",
            ));
        }
        let mut execution = self.execution(arguments);
        let unstaged = self.may_leave_rows(program, arguments).then(|| execution.clone());
        self.attempt.may_leave_rows = unstaged.is_some();
        self.rely_from(execution.began);
        let (relies_since, grants) =
            (self.session.txn.relies_since(), self.session.txn.leases.count_grants());
        let locked = program.bodies().filter_map(|body| body.source().lock()).flat_map(|lock| &lock.targets);
        self.session.txn.frame.impatient_in =
            locked.filter(|own| own.lock.if_taken == IfTaken::Fail).map(|own| own.stored.table.id).collect();
        let unwritten = self.must_keep_way_back(program).then(|| self.session.txn.savepoint());
        let shown_writes = self.session.transaction.nesting.shown_writes.clone();
        let is_plain = program.stages.is_empty()
            && program.shown.is_empty()
            && !program.calls_routines
            && self.attempt.shared_snapshot.is_none();
        let mut result = if let Some(writes) = shown_writes {
            // The rest stay hidden from its later rows too, until its frame ends.
            self.session.txn.show_only(writes);
            let output = Box::pin(self.run_stages(program, &mut execution)).await;
            output.map_err(|error| self.conflict_if_reached(error))
        } else if is_plain {
            self.run_body(&program.body, &execution).await
        } else {
            self.session.txn.hide_writes(program.writes_ahead > 0 || program.calls_routines);
            let output = Box::pin(self.run_stages(program, &mut execution)).await;
            self.session.txn.hide_writes(false);
            output.map_err(|error| self.conflict_if_reached(error))
        };
        if result.is_ok() {
            let stays_open = result.as_ref().is_ok_and(|output| output.more.is_some());
            result = self.meet_table_locks(&program.body, stays_open).await.and(result);
        }
        if result.is_ok() && program.writes_rows() && self.session.txn.leases.count_grants() != grants {
            self.session.txn.rely_again(relies_since, self.attempt.acted);
            result = Box::pin(self.session.txn.check_acquires_not_overtaken(grants)).await.and(result);
        }
        if let (Some(unwritten), Err(error)) = (unwritten, &result)
            && matches!(error.state, SqlState::ROW_CHANGED | SqlState::TABLE_LOCKED)
            && !self.session.txn.has_loads()
        {
            self.session.txn.rollback_to(unwritten);
            self.attempt.wrote = false;
        }
        self.session.txn.rely_since(None);
        self.session.txn.frame.impatient_in.clear();
        if result.is_ok() && !self.attempt.alone {
            self.session.note_reads(program, self.date_of_reads(execution.began));
        }
        self.attempt.may_leave_rows = false;
        if let (Some(unstaged), Ok(output)) = (unstaged, &mut result)
            && (output.more.is_some()
                || arguments.wanted.is_none_or(|now| now == 0 || now < output.rows.len()))
        {
            output.basis = Some(Box::pin(self.basis_of(program, &unstaged)).await?);
        }
        result
    }

    /// Whether another's update or table lock may start it again after it has written, and without its transaction.
    fn must_keep_way_back(&self, program: &Program) -> bool {
        let transaction = &self.session.transaction;
        let minds_updates = || {
            transaction.isolation() == Isolation::ReadCommitted
                && program.bodies().filter_map(|body| body.source().lock()).any(Lock::may_start_again)
        };
        !self.attempt.alone
            && !self.attempt.wrote
            && !program.calls_routines
            && program.writes_rows()
            && (program.writes_ahead > 0 || minds_updates())
            // It would read the same snapshot again.
            && transaction.isolation() != Isolation::RepeatableRead
            && transaction.fills.is_empty()
    }

    /// It may have found no row to lease only because the holder of a `LOCK TABLE` has yet to commit. One that
    /// `stays_open` must keep such a lock out until it takes its rows, even if it would not wait for them.
    async fn meet_table_locks(&mut self, body: &Body, stays_open: bool) -> Result<()> {
        let targets = body.source().lock().into_iter().flat_map(|lock| &lock.targets);
        let locked = targets
            .filter(|target| stays_open || target.lock.if_taken == IfTaken::Wait)
            .map(|target| &target.stored);
        for stored in Vec::from_iter(locked.chain(body.writing().map(|writing| &writing.stored))) {
            let (txn, id) = (&self.session.txn, stored.table.id);
            if !(self.attempt.wrote && (txn.relies_on_any_in(id) || txn.has_written_in(id)))
                && self.session.transaction.fills.iter().all(|fill| fill.id != stored.table.id)
            {
                self.session.txn.meet_table_lock(stored.storage()).await?;
            }
        }
        Ok(())
    }

    async fn run_body(&mut self, body: &Body, execution: &Execution) -> Result<Output> {
        let before = self.session.txn.leases.count_grants();
        let triggers = body.writing().and_then(|writing| writing.triggers.as_ref());
        if let Some(triggers) = triggers {
            self.before_write(triggers, None).await?;
        }
        let written = match body {
            Body::Select(pipeline) => {
                return self.select(pipeline, execution, execution.arguments.wanted).await;
            }
            Body::Modify(modify) => Box::pin(self.modify(modify, execution)).await?,
            Body::Insert(insert) => Box::pin(self.insert(insert, execution)).await?,
        };
        if let Some(triggers) = triggers {
            self.after_write(triggers).await?;
        }
        self.check_shown(before, execution).await.map(|()| written)
    }

    /// A SERIALIZABLE view leases what the later bodies read, and would wait for the very lease that `body` is about to use.
    fn precedes_view(&self, body: &Body) -> bool {
        self.session.transaction.isolation() == Isolation::Serializable
            && !body.leaves_a_trace()
            && body.exprs().into_iter().any(call::uses_lease)
    }

    /// Before the first of `bodies`, which are those still to run. However long its code takes, they read as of its start.
    async fn prepare_for_code(
        &mut self,
        program: &Program,
        bodies: &[&Body],
        planned: &Execution,
        execution: &mut Execution,
    ) -> Result<()> {
        let Some((next, later)) = bodies.split_first().filter(|_| program.calls_routines) else {
            return Ok(());
        };
        self.attempt.draws_singly = next.is_interrupted_by_row() || self.is_fed(next.source());
        // At SERIALIZABLE the code has leased what it read.
        if execution.seen.is_none()
            && self.session.transaction.isolation() != Isolation::Serializable
            && next.runs_code_before_reading(later)
        {
            let sources = Vec::from_iter(bodies.iter().map(|body| body.source()));
            execution.seen = Some(Box::pin(self.view_for(&sources, planned)).await?);
        }
        Ok(())
    }

    async fn run_stages(&mut self, program: &Program, execution: &mut Execution) -> Result<Output> {
        let unreached = &match &program.dry_run {
            Some(dry_run) => Box::pin(self.unreached_stages(program, dry_run, execution)).await?,
            None => Places::new(),
        };
        let stages = program.stages.iter().enumerate().filter(|(place, _)| !unreached.contains(place));
        let stages = Vec::from_iter(stages.map(|(_, stage)| stage));
        let bodies = Vec::from_iter(stages.iter().map(|stage| &stage.body).chain([&program.body]));
        // A body's first write ends the watch for table locks, but the next body has other tables.
        let (mut written, relies_since) = (None, self.session.txn.relies_since());
        let params = execution.arguments.params.len() + program.added_params;
        // The keys that a body may read are worked out before the parameters that stages add are known.
        let unstaged = execution.clone();
        let shares_snapshot = self.attempt.shared_snapshot.is_some();
        if shares_snapshot && execution.seen.is_none() {
            let sources = Vec::from_iter(bodies.iter().map(|body| body.source()));
            execution.seen = Some(self.view_for(&sources, &unstaged).await?);
        }
        execution.arguments.params.resize(params, Value::Null);
        leave_out(program, unreached, execution)?;
        let has_returning =
            program.writes_ahead == 0 && stages.iter().any(|own| own.body.writing().is_some());
        let (mut unwritten, mut doubts) =
            (has_returning.then(|| self.session.txn.all_writes()), Doubts::default());
        doubts.is_out_of_turn =
            program.shares_snapshot || has_returning && program.body.is_interrupted_by_row();
        (self.attempt.late_stages, self.attempt.feeder) = (None, None);
        // A late stage too reads as of the statement's start.
        if execution.seen.is_none()
            && stages.iter().any(|own| own.late.is_some() && own.body.leaves_a_trace())
        {
            let sources = Vec::from_iter(bodies.iter().map(|body| body.source()));
            execution.seen = Some(Box::pin(self.view_for(&sources, &unstaged)).await?);
        }
        for (place, Stage { body, result, early, late }) in stages.into_iter().enumerate() {
            if late.is_some() {
                continue;
            }
            self.prepare_for_code(program, &bodies[place..], &unstaged, execution).await?;
            let writes_its_claim = program.closed().is_some_and(|own| own.writes_its_claim());
            if execution.seen.is_none() && !writes_its_claim && !self.precedes_view(body) {
                execution.seen = self.shared_view(&bodies[place..], &unstaged).await?;
            }
            self.view_before_grants(program, place, &unstaged, execution).await?;
            self.attempt.duties.turn = program.turns.get(place).copied().unwrap_or(0);
            self.session.txn.rely_again(relies_since, self.attempt.acted);
            self.offer_late_stages(program, execution);
            let rows = match (body, early) {
                (Body::Select(pipeline), Some(early)) if !body.exprs().into_iter().any(uses_leases) => {
                    let stage = (pipeline, *result, *early);
                    Some(Box::pin(self.rows_made_early(program, stage, execution, &mut doubts)).await?)
                }
                (Body::Select(pipeline), _) => {
                    let acts = || body.exprs().into_iter().any(|expr| call::effect(expr) != Effect::None);
                    let rows = match self.first_rows(pipeline, execution, wanted_of(*result)).await {
                        Err(error) if acts() => return Err(error),
                        Err(error) => keep_failure(*result, error, execution).map(|()| None)?,
                        Ok(rows) => Some(rows),
                    };
                    // What is read under a lease must show all that was saved before its grant. But rows that have
                    // been read already tie the statement to their snapshot.
                    if body.exprs().into_iter().any(uses_leases) {
                        let (done, later) = bodies.split_at(place + 1);
                        let is_tied = self.session.transaction.isolation() == Isolation::ReadCommitted
                            && done.iter().any(|body| body.source().needs_snapshot());
                        execution.seen.take_if(|_| !is_tied && !shares_snapshot);
                        if let Some(seen) = &execution.seen {
                            self.check_grants(seen, later, &unstaged).await?;
                        }
                    }
                    rows
                }
                _ => Some(
                    std::mem::take(&mut written.insert(self.run_body(body, execution).await?).rows).into(),
                ),
            };
            self.meet_table_locks(body, false).await?;
            rows.map_or(Ok(()), |rows| keep_rows(*result, rows, execution))?;
            written.take_if(|_| place < program.writes_ahead);
            // The subqueries of `RETURNING` may then look their rows up. The write itself was free to become a load.
            if let Some(earlier) = unwritten.take_if(|_| written.is_some()) {
                self.session.txn.hide_writes_since(earlier);
            }
        }
        self.prepare_for_code(program, &[&program.body], &unstaged, execution).await?;
        self.view_before_grants(program, program.stages.len(), &unstaged, execution).await?;
        self.attempt.duties.turn = program.turns.last().copied().unwrap_or(0);
        self.session.txn.rely_again(relies_since, self.attempt.acted);
        self.offer_late_stages(program, execution);
        Box::pin(self.check_branches(&doubts, &program.body, execution)).await?;
        let mut output = self.run_body(&program.body, execution).await?;
        // A routine takes the rows that it wants at once, and a client may never.
        let is_taken = self.session.transaction.nesting.depth > 0 && execution.arguments.wanted.is_some();
        if written.is_some() || program.writes_ahead > 0 || program.calls_routines && !is_taken {
            self.drain(&mut output).await?;
        }
        // The body was a write's `RETURNING`.
        if let Some(Output { command, count, .. }) = written {
            (output.command, output.count) = (command, count);
        }
        self.settle_doubts(&doubts, program, execution, &output).map(|()| output)
    }
}

fn uses_leases(expr: &Expr) -> bool {
    call::effect(expr) == Effect::Leases
}

/// A second row is enough to tell that there are too many.
fn wanted_of(result: StageResult) -> usize {
    if let StageResult::Param { yields: Yields::Value, .. } = result { 2 } else { ALL }
}

fn keep_rows(result: StageResult, rows: Vec<Values>, execution: &mut Execution) -> Result<()> {
    match result {
        StageResult::Shared(index) => {
            execution.results.failed.remove(&index);
            execution.results.given.insert(index, Arc::new(rows));
        }
        StageResult::Param { number, yields, catches } => {
            let value = match yields {
                Yields::Array => Ok(Value::Array(rows.concat())),
                _ => only_row(&[Value::Int(rows.len() as i64), rows.concat().pop().unwrap_or_default()]),
            };
            match value {
                Ok(value) => execution.arguments.params[number] = value,
                Err(error) => return keep_failure(result, error, execution),
            }
            if catches {
                execution.arguments.params[number + 1] = Value::Null;
            }
        }
    }
    Ok(())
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
