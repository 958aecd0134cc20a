//! The way of every statement: [`Executor::begin`], attempts at its work, and [`Executor::end`].

use lg_types::Result;

use super::{Attempt, Executor, Host, Unit, Work, drive};
use crate::run::{Count, Output};
use crate::session::{Block, may_meet_later_rows};
use crate::settings::Isolation;
use crate::statement::{Bound, Planning, Reliance};
use crate::syntax::{Command, TransactionControl};
use crate::watch::Watch;

/// Runs a statement up to its first rows. With `last`, no other follows it in an implicit transaction.
pub async fn execute(host: &mut impl Host, bound: &mut Bound<'_>, last: bool) -> Result<Output> {
    let (mut executor, mut watch) = host.parts();
    executor.begin(bound.statement.command(), last)?;
    match bound.statement.command() {
        None
        | Some(
            Command::Lock { .. }
            | Command::Notify { .. }
            | Command::Listen(_)
            | Command::Define(_)
            | Command::Admin(_)
            | Command::Do(_),
        ) => {
            executor.session.node.store.mark_in_use();
            drive(host, bound).await
        }
        Some(Command::Transaction(control)) => {
            if matches!(control, TransactionControl::Commit { .. }) {
                executor.prepare_commit(&mut watch).await?;
            }
            executor.session.control(control, &mut watch).await
        }
        Some(command) => Box::pin(executor.attempt_command(command, Unit::Statement, &mut watch)).await,
    }
}

impl<H: Host> Work<H> for Bound<'_> {
    type Done = Output;

    fn unit(&self) -> Unit {
        match self.statement.command() {
            Some(Command::Define(_) | Command::Admin(_)) => Unit::Change,
            _ => Unit::Statement,
        }
    }

    async fn attempt(&mut self, host: &mut H) -> Result<Output> {
        let (unit, (mut executor, mut watch)) = (Work::<H>::unit(self), host.parts());
        match self.statement.command() {
            None => {
                let outcome = executor.attempt_plan(self, &mut watch).await;
                if let (Err(error), Ok(planning)) = (&outcome, super::plan::plan_of(self)) {
                    executor.allow_new_plan(&planning.program, error);
                }
                outcome
            }
            Some(command) => Box::pin(executor.attempt_command(command, unit, &mut watch)).await,
        }
    }
}

impl Executor<'_> {
    /// Opens a statement, which has a plan unless it is a `command`. With `last`, no other follows it in an implicit transaction.
    pub fn begin(&mut self, command: Option<&Command>, last: bool) -> Result<()> {
        let transaction = &self.session.transaction;
        let (alone, is_first) = (last && transaction.is_idle(), !transaction.has_run);
        let scope = self.attempt.scope.take_if(|scope| std::mem::take(&mut scope.is_ahead));
        *self.attempt = Attempt { alone, is_first, scope, ..Attempt::default() };
        self.session.check_not_failed(command)?;
        self.session.start_transaction();
        Ok(())
    }

    /// Closes a statement that has all its leases, and has buffered all its writes. Nothing is saved or sent yet. One that is
    /// alone commits here, unless it has more rows to come.
    pub async fn end(
        &mut self,
        plan: Option<&Planning>,
        output: &Output,
        watch: &mut Watch<'_>,
    ) -> Result<()> {
        if self.attempt.alone && self.attempt.follows.is_some() && matches!(output.count, Count::Affected(1))
        {
            output.check_can_be_sent()?;
        }
        if self.has_checks(plan, output) {
            watch.over(Box::pin(self.check_outcome(plan, output))).await?;
        } else {
            self.note_outcome(plan);
        }
        if !self.commits_before(output) {
            return Ok(());
        } else if self.session.txn.has_loads() || self.session.transaction.draft.is_some() {
            Box::pin(self.prepare_commit(watch)).await?;
        }
        let has_effects = self.note_commit(plan);
        self.session.commit(watch).await?;
        if has_effects {
            watch.deadline.commit();
        }
        Ok(())
    }

    /// [`Executor::end`] for a first attempt. If that would wait for anything, this does nothing and returns `false`.
    pub(super) fn ends_at_once(&mut self, plan: &Planning, output: &Output, watch: &mut Watch<'_>) -> bool {
        let commits = self.commits_before(output);
        if self.has_checks(Some(plan), output) || commits && !self.session.has_nothing_to_commit() {
            return false;
        }
        self.note_outcome(Some(plan));
        if commits {
            if self.note_commit(Some(plan)) {
                watch.deadline.commit();
            }
            self.session.end_transaction(true);
        }
        true
    }

    /// Call before a lone statement's commit. Returns whether it will then be too late to cancel the statement.
    fn note_commit(&mut self, plan: Option<&Planning>) -> bool {
        self.attempt.ended_in = Some(self.session.context());
        self.attempt.acted
            || self.session.transaction.rows_written > 0
            || self.attempt.has_defined
            || !self.session.transaction.pending.is_empty()
            || plan.is_some_and(|plan| plan.writes().is_some())
    }

    fn commits_before(&self, output: &Output) -> bool {
        self.attempt.alone && output.more.is_none()
    }

    /// Whether its end must wait for anything, apart from a commit.
    fn has_checks(&mut self, plan: Option<&Planning>, output: &Output) -> bool {
        !self.attempt.duties.is_empty()
            || !self.attempt.firings.is_empty()
            || self.attempt.scope.is_some()
            || self.owes_deferred_checks()
            || self.shows_uncommitted(output) && self.session.txn.must_vouch()
            || plan.is_some_and(|plan| plan.reads_views() || self.must_keep_serial(plan))
    }

    /// All that needs the whole of a statement's rows belongs here, and its condition in [`Executor::has_checks`].
    async fn check_outcome(&mut self, plan: Option<&Planning>, output: &Output) -> Result<()> {
        if self.attempt.scope.is_some() {
            Box::pin(self.check_reads_before_grants()).await?;
        }
        // Its triggers may read what its cascades write.
        let is_alone = self.attempt.alone;
        self.attempt.alone &= self.attempt.scope.is_none();
        let finished = self.finish_writes().await;
        self.attempt.alone = is_alone;
        finished?;
        self.attempt.scope.take_if(|_| output.more.is_none());
        if self.owes_deferred_checks() {
            Box::pin(self.check_deferred(true)).await?;
        }
        // The connection would ask too, but only here can the statement start again.
        if self.shows_uncommitted(output) {
            self.session.check_answer().await?;
        }
        let Some(plan) = plan else { return Ok(()) };
        if plan.reads_views()
            && (plan.program.code.has_volatile || plan.program.bodies().any(may_meet_later_rows))
        {
            self.session.confirm_views(plan.meanings.as_deref()).await?;
        }
        self.note_outcome(Some(plan));
        if self.must_keep_serial(plan) {
            self.session.keep_serial(plan.meanings.as_deref()).await?;
        }
        Ok(())
    }

    async fn finish_writes(&mut self) -> Result<()> {
        if !self.attempt.duties.is_empty() {
            Box::pin(self.keep_foreign_keys()).await?;
        }
        if !self.attempt.firings.is_empty() {
            self.leave_tables();
            Box::pin(self.fire_queued()).await?;
        }
        Ok(())
    }

    fn owes_deferred_checks(&self) -> bool {
        self.attempt.alone && !self.session.transaction.deferred.is_empty()
    }

    /// Whether its client gets rows or a count before a commit has confirmed the leases.
    fn shows_uncommitted(&self, output: &Output) -> bool {
        !matches!(output.count, Count::None)
            && !self.commits_before(output)
            && self.session.transaction.nesting.depth == 0
    }

    pub fn must_keep_serial(&self, plan: &Planning) -> bool {
        self.session.transaction.level == Isolation::Serializable
            && plan.reliance != Reliance::None
            && (!self.attempt.alone || plan.writes().is_some() && plan.meanings.is_some())
    }

    /// Keeps what the transaction's later statements and its commit must know of this one.
    pub fn note_outcome(&mut self, plan: Option<&Planning>) {
        if let Some(Planning { program, catalog, meanings, .. }) = plan.filter(|_| !self.attempt.alone) {
            meanings.iter().for_each(|meanings| self.session.note_views(meanings));
            self.session.txn.note_sources(&program.sources);
            self.session.txn.note_all_entries(|id| catalog.table_in(id).is_some_and(|table| table.id != id));
        }
    }

    /// Does the part of a commit that can still be interrupted, since that would leave the rest's outcome unknown. A
    /// failure ends the transaction, as the commit's would.
    pub async fn prepare_commit(&mut self, watch: &mut Watch<'_>) -> Result<()> {
        if !self.session.has_work_before_commit() || self.session.transaction.block == Block::Failed {
            return Ok(());
        }
        let work = async {
            self.check_deferred(true).await?;
            self.settle_portals(true).await?;
            self.session.txn.lease_loads().await
        };
        let prepared = watch.over(Box::pin(work)).await;
        if prepared.is_err() {
            Box::pin(self.session.rollback()).await;
        }
        prepared
    }
}
