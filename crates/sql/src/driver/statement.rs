//! The phases of an attempt: check the catalog, prepare to write, run, check what was done, and commit.

use std::pin::pin;

use lg_types::{Error, Result};

use super::{Attempt, Executor, Later, Restart, Unit, Work};
use crate::connection::Connection;
use crate::program::{Body, Point};
use crate::run::{Arguments, Count, Output};
use crate::session::{Block, may_meet_later_rows};
use crate::settings::Isolation;
use crate::statement::{Bound, Kind, Planning, Purpose, Reliance};
use crate::syntax::{Command, TransactionControl};
use crate::watch::Watch;

impl Connection {
    /// Runs a statement up to its first rows. With `last`, no other follows it in an implicit transaction.
    pub async fn execute_bound(&mut self, bound: &mut Bound<'_>, last: bool) -> Result<Output> {
        let (mut executor, mut watch) = self.parts();
        executor.begin_attempt(last && executor.session.transaction.is_idle());
        executor.session.check_not_failed(bound.statement.command())?;
        executor.session.start_transaction();
        match bound.statement.command() {
            None | Some(Command::Lock { .. } | Command::Define(_) | Command::Admin(_)) => {
                executor.session.node.store.mark_in_use();
                self.drive(bound).await
            }
            Some(Command::Transaction(control)) => {
                if matches!(control, TransactionControl::Commit { .. }) {
                    executor.prepare_commit(&mut watch).await?;
                }
                executor.session.control(control).await
            }
            Some(command) => watch.over(Box::pin(executor.checked_utility(command))).await,
        }
    }
}

impl Work for Bound<'_> {
    type Done = Output;

    fn unit(&self) -> Unit {
        match self.statement.command() {
            Some(Command::Define(_) | Command::Admin(_)) => Unit::Change,
            _ => Unit::Statement,
        }
    }

    async fn attempt(&mut self, connection: &mut Connection) -> Result<Output> {
        let (mut executor, mut watch) = connection.parts();
        match self.statement.command() {
            None => executor.attempt_plan(self, &mut watch).await,
            Some(command) => Box::pin(executor.attempt_command(command, self.unit(), &mut watch)).await,
        }
    }
}

impl Planning {
    fn writes(&self) -> Option<&'static str> {
        self.program.write_command.filter(|_| !matches!(self.purpose, Purpose::Explain(how) if !how.analyze))
    }

    fn reads_views(&self) -> bool {
        self.meanings.as_ref().is_some_and(|own| own.has_views())
    }
}

impl Executor<'_> {
    pub fn begin_attempt(&mut self, alone: bool) {
        *self.attempt = Attempt { alone, is_first: !self.session.transaction.has_run, ..Attempt::default() };
    }

    pub async fn attempt_plan(&mut self, bound: &mut Bound<'_>, watch: &mut Watch<'_>) -> Result<Output> {
        self.session.start_transaction();
        let Attempt { alone, is_first, .. } = *self.attempt;
        let pins_catalog =
            is_first && !alone && self.session.choose_isolation() == lg_txn::Isolation::RepeatableRead;
        watch.over(self.check_plan(bound, pins_catalog)).await?;
        let (Kind::Planned(planning), arguments) = (&bound.statement.kind, &bound.arguments) else {
            return Err(Error::internal("a statement lost its plan"));
        };
        watch.over(self.prepare_to_run(planning, arguments)).await?;
        let output = match planning.purpose {
            Purpose::Explain(how) => {
                watch.over(Box::pin(self.explain(&planning.program, how, arguments))).await?
            }
            _ if self.may_run_at_owner(planning, arguments)? => {
                self.run_at_owner(&planning.program, arguments, watch.tripped()).await?
            }
            _ => watch.over(pin!(self.run(&planning.program, arguments))).await?,
        };
        watch.over(self.check_outcome(planning, &output)).await?;
        if alone && output.more.is_none() {
            if self.session.txn.has_loads() {
                Box::pin(self.prepare_commit(watch)).await?;
            }
            self.commit_before_rows().await?;
            if planning.writes().is_some() || self.attempt.acted {
                watch.deadline.commit();
            }
        } else if pins_catalog {
            // Also after a statement that read nothing. After an acquire, it then shows all that the lease promises.
            watch.over(Box::pin(self.session.fix_snapshot_after(planning, self.attempt.acted))).await?;
        }
        self.attempt.meanings = None;
        Ok(output)
    }

    /// Leaves `bound` with a plan for the catalog that it should see.
    async fn check_plan(&mut self, bound: &mut Bound<'_>, pins_catalog: bool) -> Result<()> {
        let Kind::Planned(planning) = &bound.statement.kind else { return Ok(()) };
        if pins_catalog {
            // The transaction keeps this copy, so an old one would hide tables from it for good.
            Box::pin(self.session.node.store.refresh()).await?;
        } else if self.session.transaction.lacks_catalog_of_snapshot() && !self.attempt.is_first {
            // Its first statement failed, and a savepoint has revived it.
            Box::pin(self.session.fix_snapshot()).await?;
        } else if planning.names_tables {
            Box::pin(self.session.node.store.try_refresh()).await?;
        }
        if self.session.doubts(&bound.statement) || planning.reliance == Reliance::OnLatest {
            Box::pin(self.session.check_for(&bound.statement)).await?;
        }
        self.session.begin_work();
        self.session.follow_rights()?;
        while matches!(&bound.statement.kind, Kind::Planned(planning) if !self.session.may_run(planning)) {
            Box::pin(self.session.rebind(bound)).await?;
        }
        bound.arguments.context = self.session.context();
        Ok(())
    }

    async fn prepare_to_run(&mut self, planning: &Planning, arguments: &Arguments) -> Result<()> {
        let Planning { program, catalog, meanings, .. } = planning;
        self.session.follow_catalog(catalog)?;
        if let Some(subjects) = planning.surveys {
            Box::pin(self.session.survey(subjects)).await;
        }
        if let Some(command) = planning.writes() {
            self.session.check_writable(command)?;
            if self.session.portals.held_bases().next().is_some() {
                Box::pin(self.compare_held_cursors()).await?;
            }
            if self.session.portals.would_see_writes() {
                Box::pin(self.settle_portals(false)).await?;
            }
        }
        if program.writes_rows() {
            self.session.txn.leases.note_write();
            if self.session.transaction.holds_tables {
                for writing in Vec::from_iter(program.bodies().filter_map(Body::writing)) {
                    Box::pin(self.session.txn.tighten_table_lock(writing.stored.storage())).await?;
                }
            }
        }
        let attempt = &mut *self.attempt;
        (attempt.catalog, attempt.meanings) = (Some(catalog.clone()), meanings.clone());
        if program.only_inserts_or_skips() {
            attempt.skips_since.get_or_insert_with(|| self.session.node.host.clock.now());
        }
        attempt.has_one_row = matches!(program.point, Some(Point::Compute(_) | Point::Lease(..)));
        // Views are checked once it has all its leases, so it leaves none to its commit.
        if planning.reads_views() {
            attempt.later = Later::Nothing;
        } else if attempt.alone
            && attempt.follows.is_none()
            && program.may_owe_leases
            && !self.session.settings.skips_fast_paths
        {
            attempt.later = Later::All;
        }
        let was_declined = attempt.follows == Some(Restart::Declined);
        self.session.venue.heavy_if(program.may_be_slow || arguments.are_heavy() || was_declined).await;
        Ok(())
    }

    /// The owner commits it, so it must need none of [`Executor::check_outcome`].
    fn may_run_at_owner(&self, planning: &Planning, arguments: &Arguments) -> Result<bool> {
        // After `LOCK TABLE` it keeps its lease, so that it need not wait for one lock after another.
        let is_allowed = matches!(planning.purpose, Purpose::Send)
            && self.attempt.alone
            && !self.attempt.follows.is_some_and(Restart::is_from_path)
            && !planning.reads_views()
            && !self.session.settings.skips_fast_paths
            && !self.session.txn.has_advisory_locks()
            && self.session.txn.leases.are_plain();
        Ok(is_allowed
            && (planning.program.runs_at_owner() || self.releases_at_owner(&planning.program, arguments)?))
    }

    /// The end of a statement: it has all its leases, and has buffered all its writes. Nothing is saved or sent yet.
    async fn check_outcome(&mut self, planning: &Planning, output: &Output) -> Result<()> {
        let (Planning { program, catalog, meanings, reliance, .. }, alone) = (planning, self.attempt.alone);
        if alone && self.attempt.follows.is_some() && matches!(output.count, Count::Affected(1)) {
            output.check_can_be_sent()?;
        }
        if !self.attempt.duties.is_empty() {
            Box::pin(self.keep_foreign_keys()).await?;
        }
        if alone && !self.session.transaction.deferred.is_empty() {
            Box::pin(self.check_deferred(true)).await?;
        }
        // The connection would ask too, but only here can the statement start again. A lone one's commit does as well.
        if !alone || output.more.is_some() {
            self.session.check_answer().await?;
        }
        if planning.reads_views() && program.bodies().any(may_meet_later_rows) {
            Box::pin(self.session.confirm_views(meanings.as_deref())).await?;
        }
        if !alone {
            meanings.iter().for_each(|meanings| self.session.note_views(meanings));
            self.session.txn.note_sources(&program.sources);
            self.session.txn.note_all_entries(|id| catalog.table_in(id).is_some_and(|table| table.id != id));
        }
        if self.session.transaction.level == Isolation::Serializable
            && *reliance != Reliance::None
            && (!alone || planning.writes().is_some() && meanings.is_some())
        {
            Box::pin(self.session.keep_serial(meanings.as_deref())).await?;
        }
        Ok(())
    }

    /// Does the part of a commit that can still be interrupted, since that would leave the rest's outcome unknown. A
    /// failure ends the transaction, as the commit's would.
    pub async fn prepare_commit(&mut self, watch: &mut Watch<'_>) -> Result<()> {
        let has_work = self.session.portals.any_to_hold()
            || !self.session.transaction.deferred.is_empty()
            || self.session.transaction.draft.is_some()
            || self.session.txn.has_loads();
        if !has_work || self.session.transaction.block == Block::Failed {
            return Ok(());
        }
        let work = async {
            self.check_deferred(true).await?;
            self.settle_portals(true).await?;
            if self.session.transaction.draft.is_some() {
                // A change to the catalog commits after a superuser's that has passed it.
                let wait = self.session.patience();
                self.session.node.store.lock_version(&mut self.session.txn, wait).await?;
            }
            self.session.txn.lease_loads().await
        };
        let prepared = watch.over(Box::pin(work)).await;
        if prepared.is_err() {
            Box::pin(self.session.rollback()).await;
        }
        prepared
    }

    /// Commits, while its rows are still to be printed.
    pub async fn commit_before_rows(&mut self) -> Result<()> {
        self.attempt.ended_in = Some(self.session.context());
        self.session.commit().await
    }
}
