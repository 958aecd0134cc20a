//! The express lane: a short way through the driver, for a request's last statement if it names one row or lease, is a
//! small query, or begins or commits a block (journal/express-lane.md).
//!
//! It has no rules or state of its own. It applies the driver's tests to the session's own attempt, and waits only for an owner.
//! So where a test asks for more, the driver goes on from there, with every lease and buffered write in its place.

use std::pin::pin;

use lg_types::{Result, seldom};

use super::plan::plan_of;
use super::restart::Retries;
use super::{Executor, Host, Unit, drive_on};
use crate::program::Point;
use crate::run::Output;
use crate::session::{Block, Session};
use crate::statement::{Bound, Kind, Planning, Purpose, Statement};
use crate::syntax::{Command, TransactionControl};
use crate::watch::Watch;

/// In the order in which the lane takes them. `leasegrid.express_steps` has it hand over before one, for tests.
#[derive(Clone, Copy)]
pub enum Step {
    Open,
    Run,
    Close,
    Answer,
}

impl Step {
    pub const COUNT: u8 = Step::Answer as u8 + 1;
}

impl Session {
    pub fn may_take(&self, step: Step) -> bool {
        !self.settings.skips_fast_paths && step as u8 + self.settings.skipped_express_steps < Step::COUNT
    }

    /// Whether [`express`] may begin `statement`, if no other follows it in its request.
    pub fn is_express(&self, statement: &Statement) -> bool {
        let has_shape = match &statement.kind {
            Kind::Planned(Planning { purpose: Purpose::Send, program, .. }) if program.closed().is_some() => {
                matches!(program.point, Some(Point::Read { .. } | Point::Lease(..)))
                    || program.runs_at_owner()
                    || program.releasing.is_some()
                    || program.by_unique().is_some()
                    || program.only_query().is_some_and(|part| part.has_shortcut())
            }
            Kind::Utility(Command::Transaction(TransactionControl::Begin { .. })) => true,
            Kind::Utility(Command::Transaction(TransactionControl::Commit { chain: false })) => {
                self.transaction.block == Block::Open && !self.has_work_before_commit()
            }
            _ => false,
        };
        has_shape && self.may_take(Step::Open)
    }
}

/// [`execute`](super::execute), for a statement that [is express](Session::is_express).
pub async fn express(host: &mut impl Host, bound: &mut Bound<'_>) -> Result<Output> {
    let (mut executor, mut watch) = host.parts();
    executor.begin(bound.statement.command(), true)?;
    match bound.statement.command() {
        None => executor.session.node.store.mark_in_use(),
        Some(Command::Transaction(TransactionControl::Begin { modes, tag })) => {
            return executor.session.begin_block(*modes, tag);
        }
        Some(_) => return executor.session.commit(&mut watch).await.map(|()| Output::done("COMMIT")),
    }
    let retries = Retries::begin(executor.session, Unit::Statement);
    let failure = match executor.attempt_express(bound, &mut watch).await {
        Ok(Some(output)) => return Ok(output),
        stopped => stopped.err(),
    };
    seldom(|| drive_on(host, bound, retries, failure)).await
}

impl Executor<'_> {
    /// `None` if the driver must make this attempt. All that was done for it can be done again.
    async fn attempt_express(
        &mut self,
        bound: &mut Bound<'_>,
        watch: &mut Watch<'_>,
    ) -> Result<Option<Output>> {
        if !self.opens_at_once(bound)? || !self.session.may_take(Step::Run) {
            return Ok(None);
        }
        let (planning, arguments) = (plan_of(bound)?, &bound.arguments);
        let program = &planning.program;
        let output = if self.may_run_at_owner(planning, arguments)? {
            self.run_at_owner(program, arguments, watch.tripped()).await?
        } else if let Some(point) = &program.point {
            let began = self.start_reads(program);
            let output = watch.over(pin!(self.run_point(point, arguments))).await?;
            began.into_iter().for_each(|began| self.session.note_reads(program, began));
            output
        } else if self.may_run_by_unique(planning) {
            seldom(|| self.run_by_unique(program, arguments, watch)).await?
        } else if program.only_query().is_some() && !arguments.is_left_open {
            watch.over(seldom(|| self.run_small_query(program, arguments))).await?
        } else {
            return Ok(None);
        };
        if !(self.session.may_take(Step::Close) && self.ends_at_once(planning, &output, watch)) {
            seldom(|| self.end(Some(planning), &output, watch)).await?;
        }
        self.attempt.meanings = None;
        Ok(Some(output))
    }
}
