//! Finds the stages that no row reaches, so that they take no leases.
//!
//! A stage that is left out has an error in place of its result. A dry run leaves out all that it can, and brings
//! back each whose error it meets. The real run starts again if it meets one, as it may when a row has changed.

use std::collections::BTreeSet;

use lg_types::{Error, Result, SqlState};

use super::{Execution, keep_failure, keep_rows, wanted_of};
use crate::driver::Executor;
use crate::program::{Body, DryRun, Pipeline, Program, Stage, StageResult};
use crate::run::ALL;
use crate::session::Session;
use crate::settings::Isolation;

/// A cursor's query may have no last row.
const MAX_CURSOR_ROWS: usize = 100_000;

const LEFT_OUT: &str = "a row has reached a stage that was left out: ";

/// Places among a program's stages.
pub(super) type Places = BTreeSet<usize>;

/// Its class is one of those that wait until a row reaches them.
pub(super) fn left_out(place: usize) -> Error {
    Error::new(SqlState(*b"22000"), format!("{LEFT_OUT}{place}"))
}

/// The place of the stage that `error` stands for.
pub(super) fn reached_stage(error: &Error) -> Option<usize> {
    error.message.strip_prefix(LEFT_OUT)?.parse().ok()
}

pub(super) fn leave_out(program: &Program, places: &Places, execution: &mut Execution) -> Result<()> {
    places
        .iter()
        .try_for_each(|&place| keep_failure(program.stages[place].result, left_out(place), execution))
}

impl Stage {
    fn may_be_left_out(&self) -> bool {
        matches!(self.body, Body::Select(_))
            && !matches!(self.result, StageResult::Param { catches: false, .. })
    }
}

/// While it lives, a `SERIALIZABLE` transaction reads without leases. Shared ones would deadlock once two statements
/// went on to write the same rows.
struct Unleased<'a> {
    session: &'a mut Session,
    level: Isolation,
}

impl Unleased<'_> {
    fn new(session: &mut Session) -> Unleased<'_> {
        let unleased = Unleased { level: session.transaction.level, session };
        if unleased.session.transaction.isolation() == lg_txn::Isolation::Serializable {
            unleased.session.read_at(Isolation::ReadCommitted);
        }
        unleased
    }
}

impl Drop for Unleased<'_> {
    fn drop(&mut self) {
        self.session.read_at(self.level);
    }
}

impl Executor<'_> {
    /// If `error` stands for a stage that was left out, the next attempt does not leave that out.
    pub(in crate::run) fn conflict_if_reached(&mut self, error: Error) -> Error {
        let Some(place) = reached_stage(&error) else { return error };
        let is_news = self.attempt.reached.insert(place);
        let state = if is_news { SqlState::ROW_CHANGED } else { SqlState::SERIALIZATION_FAILURE };
        Error::new(
            state,
            "could not serialize access: after a concurrent change, a row needs a locking subquery",
        )
    }

    /// If there are any, `execution` sees what the dry run saw.
    pub(super) async fn unreached_stages(
        &mut self,
        program: &Program,
        dry_run: &DryRun,
        execution: &mut Execution,
    ) -> Result<Places> {
        let shares_view = self.session.transaction.isolation() == lg_txn::Isolation::ReadCommitted;
        let mut dry = execution.clone();
        if shares_view {
            let all = program.bodies().map(Body::source).chain(dry_run.0.iter().flatten().map(|own| &**own));
            dry.seen = Some(self.view_for(&Vec::from_iter(all), &dry).await?);
        }
        dry.arguments.params.resize(dry.arguments.params.len() + program.added_params, Default::default());
        let unleased = Unleased::new(self.session);
        let mut executor = Executor { session: unleased.session, attempt: self.attempt };
        let unreached = executor.run_dry(program, dry_run, &mut dry).await?;
        execution.seen = dry.seen.filter(|_| !unreached.is_empty());
        Ok(unreached)
    }

    async fn run_dry(&mut self, program: &Program, dry_run: &DryRun, dry: &mut Execution) -> Result<Places> {
        let stages = &program.stages;
        let is_left_out =
            |place: &usize| stages[*place].may_be_left_out() && !self.attempt.reached.contains(place);
        let mut unreached: Places = (0..stages.len()).filter(is_left_out).collect();
        leave_out(program, &unreached, dry)?;
        let mut waiting = Vec::from_iter((0..=stages.len()).rev().filter(|place| !unreached.contains(place)));
        while let Some(place) = waiting.pop().filter(|_| !unreached.is_empty()) {
            let Some(pipeline) = &dry_run.0[place] else { return Ok(Places::new()) };
            // The engine keeps what its shared queries gave, which may be the error of a stage that has run since.
            let earlier = std::mem::take(&mut dry.results);
            (dry.results.given, dry.results.failed) = (earlier.given, earlier.failed);
            let outcome = match stages.get(place) {
                Some(Stage { result, .. }) => {
                    match self.first_rows(pipeline, dry, wanted_of(*result)).await {
                        Ok(rows) => keep_rows(*result, rows, dry),
                        Err(error) if reached_stage(&error).is_none() => keep_failure(*result, error, dry),
                        Err(error) => Err(error),
                    }
                }
                None if let Some(outcome) = self.read_through(pipeline, dry).await => outcome,
                None => return Ok(Places::new()),
            };
            let Err(error) = outcome else { continue };
            match reached_stage(&error).filter(|stage| unreached.remove(stage)) {
                Some(stage) => waiting.extend([place, stage]),
                // The real run will fail there too, or else find out what more it needs.
                None => return lg_value::catch(error).map(|_| unreached),
            }
        }
        Ok(unreached)
    }

    /// Computes all rows, and keeps none. `None` if there are too many for a cursor.
    async fn read_through(&mut self, pipeline: &Pipeline, dry: &Execution) -> Option<Result<()>> {
        let (most, mut count) = (dry.arguments.wanted.map_or(ALL, |_| MAX_CURSOR_ROWS), 0);
        let read = async {
            let mut progress = self.start(pipeline, dry, ALL).await?;
            while count <= most
                && let Some(rows) = self.advance(pipeline, dry, &mut progress, ALL).await?
            {
                count += rows.len();
            }
            Ok(())
        };
        Some(read.await).filter(|_| count <= most)
    }
}
