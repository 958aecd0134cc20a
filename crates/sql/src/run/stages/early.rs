//! Watches a volatile function in a stage, for whatever would have come to something else row by row. The stage then gives
//! its other rows singly if it can. Otherwise the statement is refused.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use lg_query::Results;
use lg_txn::Unsaved;
use lg_types::{Error, Result, TableId};

use super::Execution;
use super::dry_run::{left_out, reached_stage};
use crate::driver::Executor;
use crate::program::{Body, Early, Pipeline, Program, Source, StageResult, Step};
use crate::run::stream::Progress;
use crate::run::{ALL, Count, Held, Output, Values};

/// What is left to check when the statement has made all its rows.
#[derive(Default)]
pub(super) struct Doubts {
    /// The tables that such functions have read, each with the transaction's writes to it by then.
    read: Vec<(TableId, Unsaved, usize)>,
    /// One has written for a row that the statement's limit may cut off.
    has_written: bool,
    /// The shared queries that have written, and that only a branch reads.
    in_branches: BTreeSet<usize>,
    /// One reads before all of the statement's writes, or after them all.
    pub is_out_of_turn: bool,
}

/// A stage that has given only its first row. The write that reads it asks for each of the others, and runs its query again.
pub struct Feeder {
    /// Its place among the shared queries.
    index: usize,
    pipeline: Arc<Pipeline>,
    execution: Execution,
    progress: Progress,
}

impl Feeder {
    pub fn feeds(&self, reader: &Pipeline) -> bool {
        matches!(&reader.source, Source::Query(part) if part.root.plan.shared_reads().contains(&self.index))
    }
}

const UNREACHED_WRITE: &str = "a function's write for a row that the query may not come to";
const OUTDATED_READ: &str = "a volatile function's read of a table that its statement writes";

fn refused(what: &str) -> Error {
    Error::unsupported(format_args!("{what}, beneath a join, subquery or set operation,")).with_detail(
        "Call the function in the outermost select list, or in a statement of its own. Declare it STABLE if it only \
         reads, and need not see the statement's writes.",
    )
}

impl Executor<'_> {
    /// The rows of `pipeline`, which makes one at a time. That is all of them, unless it leaves a [`Feeder`].
    pub(super) async fn rows_made_early(
        &mut self,
        program: &Program,
        (pipeline, result, early): (&Arc<Pipeline>, StageResult, Early),
        execution: &Execution,
        doubts: &mut Doubts,
    ) -> Result<Vec<Values>> {
        let (mut rows, mut held, mut after_first) = (Vec::new(), Held::default(), None);
        let mut sure_writes = self.session.transaction.rows_written;
        let mut progress = self.start(pipeline, execution, ALL).await?;
        while let Some(batch) = self.advance(pipeline, execution, &mut progress, ALL).await? {
            held.keep(batch, &mut rows)?;
            let writes = self.session.transaction.rows_written;
            if writes != sure_writes
                && (early.may_be_unreached || early.may_be_cut_short && after_first.is_some())
            {
                match result {
                    _ if early.only_at_limit => doubts.has_written = true,
                    StageResult::Shared(index) if early.only_in_branch => {
                        _ = doubts.in_branches.insert(index)
                    }
                    _ => return Err(refused(UNREACHED_WRITE)),
                }
            }
            sure_writes = writes;
            if after_first.is_some() || rows.is_empty() {
                continue;
            }
            after_first = Some(self.scope().reads.all());
            if let StageResult::Shared(index) = result
                && early.can_feed
                && self.attempt.feeder.is_none()
                && self.has_code_read_target(program)
            {
                self.hide_from_source(&mut progress).await?;
                let (pipeline, execution) = (pipeline.clone(), execution.clone());
                self.attempt.feeder = Some(Box::new(Feeder { index, pipeline, execution, progress }));
                return Ok(rows);
            }
        }
        if let Some(before) = after_first.filter(|_| early.is_streamed) {
            for (table, now) in self.scope().reads.all() {
                if before.get(&table).is_none_or(|then| then.count != now.count) {
                    let txn = &self.session.txn;
                    doubts.read.push((table, txn.unsaved_writes(table), txn.loaded(table).len()));
                }
            }
        }
        Ok(rows)
    }

    pub(in crate::run) fn is_fed(&self, reader: &Pipeline) -> bool {
        self.attempt.feeder.as_ref().is_some_and(|own| own.feeds(reader))
    }

    fn has_code_read_target(&mut self, program: &Program) -> bool {
        let reads = self.scope().reads.all();
        program.bodies().filter_map(Body::writing).any(|own| reads.contains_key(&own.stored.table.id))
    }

    /// `reader` with the feeder's next row in place of the last. The box ends a recursion of futures.
    pub(in crate::run) fn feed<'f>(
        &'f mut self,
        Feeder { index, pipeline, execution, progress }: &'f mut Feeder,
        reader: &'f Execution,
    ) -> BoxFuture<'f, Result<Option<Execution>>> {
        Box::pin(async move {
            while let Some(rows) = self.advance(pipeline, execution, progress, ALL).await? {
                if !rows.is_empty() {
                    let mut next = reader.clone();
                    next.results.given.insert(*index, Arc::new(rows));
                    return Ok(Some(next));
                }
            }
            Ok(None)
        })
    }

    /// Call before `body` runs. Its query is tried with an error in the place of each such stage, and must meet that.
    pub(super) async fn check_branches(
        &mut self,
        doubts: &Doubts,
        body: &Body,
        execution: &Execution,
    ) -> Result<()> {
        let Pipeline { source, steps } = body.source();
        let is_whole = !steps.iter().any(|step| matches!(step, Step::Limit { .. }));
        for &index in &doubts.in_branches {
            let (Source::Query(part), true) = (source, is_whole) else {
                return Err(refused(UNREACHED_WRITE));
            };
            let mut results = Results::default();
            (results.given, results.failed) =
                (execution.results.given.clone(), execution.results.failed.clone());
            results.given.remove(&index);
            results.failed.insert(index, left_out(index));
            let trial = async {
                let (mut rows, _) =
                    self.start_query(part, &Execution { results, ..execution.clone() }).await?;
                while rows.next().await?.is_some() {}
                Err(refused(UNREACHED_WRITE))
            };
            trial
                .await
                .or_else(|error| if reached_stage(&error) == Some(index) { Ok(()) } else { Err(error) })?;
        }
        Ok(())
    }

    /// Call when the statement has made all its rows.
    pub(super) fn settle_doubts(
        &mut self,
        doubts: &Doubts,
        program: &Program,
        execution: &Execution,
        output: &Output,
    ) -> Result<()> {
        if self.attempt.feeder.take().is_some() {
            return Err(Error::internal("a write has not asked for the rows of its stage"));
        }
        if let Some(count) = program.limit.as_ref().filter(|_| doubts.has_written) {
            let count = self.compute(count, execution.arguments.over(&[]))?.as_int();
            let rows = if let Count::Affected(rows) = output.count { rows } else { output.rows.len() as u64 };
            if output.more.is_some() || count.is_some_and(|own| own <= rows as i64) {
                return Err(refused(UNREACHED_WRITE));
            }
        }
        let txn = &self.session.txn;
        let is_outdated =
            |(id, writes, loads): &_| txn.unsaved_writes(*id) != *writes || txn.loaded(*id).len() != *loads;
        let skips_writes = doubts.is_out_of_turn && !matches!(output.count, Count::Affected(0 | 1));
        if doubts.read.iter().any(is_outdated) || skips_writes && self.has_code_read_target(program) {
            return Err(refused(OUTDATED_READ));
        }
        Ok(())
    }
}
