//! One attempt at a planned statement: fit the plan to the catalog, prepare, run and end.
//!
//! The rules never wait. Whatever may wait is a *chore*, which runs only if a test that does not wait has asked for it. So the
//! [express lane](super::express) applies the same rules, and hands over at the first chore.

use std::pin::pin;

use lg_types::{Error, Result};

use super::{Attempt, Executor, Later, Restart};
use crate::program::{Body, Point, Program};
use crate::run::{Arguments, Output};
use crate::statement::{Bound, Kind, Planning, Purpose, Reliance};
use crate::watch::Watch;

impl Planning {
    pub(super) fn writes(&self) -> Option<&'static str> {
        self.program.write_command.filter(|_| !matches!(self.purpose, Purpose::Explain(how) if !how.analyze))
    }

    pub(super) fn reads_views(&self) -> bool {
        self.meanings.as_ref().is_some_and(|own| own.has_views())
    }
}

pub(super) fn plan_of<'a>(bound: &'a Bound) -> Result<&'a Planning> {
    match &bound.statement.kind {
        Kind::Planned(planning) => Ok(planning),
        _ => Err(Error::internal("a statement lost its plan")),
    }
}

impl Executor<'_> {
    pub(super) async fn attempt_plan(
        &mut self,
        bound: &mut Bound<'_>,
        watch: &mut Watch<'_>,
    ) -> Result<Output> {
        let pins_catalog = self.pins_catalog();
        if self.needs_newer_catalog(bound, pins_catalog)? {
            watch.over(Box::pin(self.fetch_catalog(bound, pins_catalog))).await?;
        }
        self.session.begin_work();
        self.session.follow_rights()?;
        while !self.session.may_run(plan_of(bound)?) {
            watch.over(Box::pin(self.session.rebind(bound))).await?;
        }
        bound.arguments.context = self.session.context();
        let (planning, arguments) = (plan_of(bound)?, &bound.arguments);
        self.check_may_start(planning)?;
        if self.has_chores(planning) {
            watch.over(Box::pin(self.do_chores(planning))).await?;
        }
        self.adopt(planning);
        if self.is_heavy(planning, arguments) {
            self.session.venue.heavy().await;
        }
        let output = match planning.purpose {
            _ if planning.program.closed().is_none() || planning.program.fires_triggers => {
                watch.over(Box::pin(self.run_with_code(planning, arguments))).await?
            }
            Purpose::Explain(how) => {
                watch.over(Box::pin(self.explain(&planning.program, how, arguments))).await?
            }
            _ if self.session.transaction.nesting.depth > 0 => {
                watch
                    .over(Box::pin(self.run_for_caller(&planning.program, &planning.catalog, arguments)))
                    .await?
            }
            _ if self.may_run_at_owner(planning, arguments)? => {
                self.run_at_owner(&planning.program, arguments, watch.tripped()).await?
            }
            _ if self.may_run_by_unique(planning) => {
                Box::pin(self.run_by_unique(&planning.program, arguments, watch)).await?
            }
            _ if let Some(using) = &planning.program.using
                && self.may_leave_to_owner(planning)
                && self.session.transaction.level.is_read_committed()
                && self.session.txn.is_ordinary()
                && !self.session.txn.holds_leases() =>
            {
                Box::pin(self.run_using(&planning.program, using, arguments, watch)).await?
            }
            _ => {
                self.attempt.is_lone_query = self.is_lone_query(&planning.program);
                watch.over(pin!(self.run(&planning.program, arguments))).await?
            }
        };
        if let (Some(_), Some(_), Some(at)) = (&output.basis, &output.more, self.attempt.snapshot_at)
            && self.session.transaction.level.is_read_committed()
        {
            watch.over(Box::pin(self.session.node.gateway.seal_snapshot(at))).await?;
        }
        self.end(Some(planning), &output, watch).await?;
        if pins_catalog {
            // Also after a statement that read nothing. After an acquire, it then shows all that the lease promises.
            watch.over(Box::pin(self.session.fix_snapshot_after(planning, self.attempt.acted))).await?;
        }
        self.attempt.meanings = None;
        Ok(output)
    }

    /// The start of [`Executor::attempt_plan`], for a transaction with no snapshot or catalog of its own. `false` at the first
    /// chore, and for a plan with views.
    pub(super) fn opens_at_once(&mut self, bound: &mut Bound<'_>) -> Result<bool> {
        let transaction = &self.session.transaction;
        if !transaction.level.is_read_committed()
            || transaction.catalog().is_some()
            || self.needs_newer_catalog(bound, false)?
        {
            return Ok(false);
        }
        self.session.begin_work();
        bound.arguments.context = self.session.context();
        let planning = plan_of(bound)?;
        if !self.session.may_run(planning) || planning.reads_views() {
            return Ok(false);
        }
        self.check_may_start(planning)?;
        if self.has_chores(planning) {
            return Ok(false);
        }
        self.adopt(planning);
        Ok(!self.is_heavy(planning, &bound.arguments))
    }

    fn is_lone_query(&self, program: &Program) -> bool {
        let transaction = &self.session.transaction;
        program.point.is_none()
            && program.stages.is_empty()
            && matches!(&program.body, Body::Select(pipeline) if !pipeline.has_effects())
            && program.closed().is_some()
            && self.attempt.follows.is_none()
            && transaction.nesting.depth == 0
            && transaction.level.is_read_committed()
    }

    /// Whether its transaction will keep the catalog that this statement sees.
    fn pins_catalog(&mut self) -> bool {
        let Attempt { alone, is_first, .. } = *self.attempt;
        self.session.start_transaction();
        is_first && !alone && self.session.choose_isolation() == lg_txn::Isolation::RepeatableRead
    }

    fn needs_newer_catalog(&self, bound: &Bound, pins_catalog: bool) -> Result<bool> {
        let planning = plan_of(bound)?;
        Ok(pins_catalog || self.was_revived() || planning.names_tables || self.doubts(bound, planning))
    }

    /// The transaction's first statement failed, and a savepoint has revived it.
    fn was_revived(&self) -> bool {
        self.session.transaction.lacks_catalog_of_snapshot() && !self.attempt.is_first
    }

    fn doubts(&self, bound: &Bound, planning: &Planning) -> bool {
        self.session.doubts(&bound.statement) || planning.reliance == Reliance::OnLatest
    }

    async fn fetch_catalog(&mut self, bound: &Bound<'_>, pins_catalog: bool) -> Result<()> {
        let planning = plan_of(bound)?;
        if pins_catalog {
            // The transaction keeps this copy, so an old one would hide tables from it for good.
            self.session.node.store.refresh().await?;
        } else if self.was_revived() {
            self.session.fix_snapshot().await?;
        } else if planning.names_tables {
            self.session.node.store.try_refresh().await?;
        }
        if self.doubts(bound, planning) {
            self.session.check_for(&bound.statement).await?;
        }
        Ok(())
    }

    fn check_may_start(&mut self, planning: &Planning) -> Result<()> {
        self.session.follow_catalog(&planning.catalog)?;
        planning.writes().map_or(Ok(()), |command| self.session.check_writable(command))
    }

    fn has_chores(&mut self, planning: &Planning) -> bool {
        let (portals, transaction) = (&mut self.session.portals, &self.session.transaction);
        planning.surveys.is_some()
            || planning.writes().is_some()
                && (portals.held_bases().next().is_some() || portals.would_see_writes())
            || planning.program.writes_rows() && transaction.holds_tables
    }

    async fn do_chores(&mut self, planning: &Planning) -> Result<()> {
        if let Some(subjects) = planning.surveys {
            self.session.survey(subjects).await;
        }
        if planning.writes().is_some() {
            Box::pin(self.compare_held_cursors()).await?;
            Box::pin(self.settle_portals(false)).await?;
        }
        for writing in Vec::from_iter(planning.program.bodies().filter_map(Body::writing)) {
            self.session.txn.tighten_table_lock(writing.stored.storage()).await?;
        }
        Ok(())
    }

    /// Makes the attempt one at this plan.
    fn adopt(&mut self, planning: &Planning) {
        self.note_writes(planning.program.may_write());
        let (Planning { program, catalog, meanings, .. }, attempt) = (planning, &mut *self.attempt);
        (attempt.catalog, attempt.meanings) = (Some(catalog.clone()), meanings.clone());
        if program.closed().is_some_and(|own| own.only_inserts_or_skips()) {
            attempt.skips_since.get_or_insert_with(|| self.session.node.host.clock.now());
        }
        attempt.has_one_row = matches!(program.point, Some(Point::Compute(_) | Point::Lease(..)));
        // Views are checked once it has all its leases, so it leaves none to its commit.
        if planning.reads_views() {
            attempt.later = Later::Nothing;
        } else if attempt.alone
            && attempt.follows.is_none()
            && program.closed().is_some_and(|own| own.may_owe_leases())
            && !self.session.settings.skips_fast_paths
        {
            attempt.later = Later::All;
        }
    }

    /// Call before a statement can release a lease, which must not lift the fence from a write that is still to come.
    pub(super) fn note_writes(&mut self, may_write: bool) {
        if may_write {
            self.session.txn.leases.note_write();
        } else if self.session.transaction.deferred.may_fire() {
            self.session.txn.leases.note_writes_at_commit();
        }
    }

    /// Whether it must leave the thread that serves other sessions.
    fn is_heavy(&self, planning: &Planning, arguments: &Arguments) -> bool {
        planning.program.may_be_slow
            || arguments.are_heavy()
            || self.attempt.follows == Some(Restart::Declined)
    }

    pub(super) fn may_run_at_owner(&self, planning: &Planning, arguments: &Arguments) -> Result<bool> {
        Ok(self.may_leave_to_owner(planning)
            && (planning.program.runs_at_owner() || self.releases_at_owner(&planning.program, arguments)?))
    }

    /// A wrong guess must not meet an explicit lease, and the higher levels must notice a row that has changed.
    pub(super) fn may_run_by_unique(&self, planning: &Planning) -> bool {
        planning.program.by_unique().is_some()
            && self.may_leave_to_owner(planning)
            && self.session.transaction.level.is_read_committed()
            && self.session.txn.is_ordinary()
            && self.session.node.host.active_version() >= lg_value::Action::GUESS_SINCE
    }

    /// The owner commits it, so [`Executor::end`] must have nothing to check.
    fn may_leave_to_owner(&self, planning: &Planning) -> bool {
        // After `LOCK TABLE` it keeps its lease, so that it need not wait for one lock after another.
        matches!(planning.purpose, Purpose::Send)
            && self.attempt.alone
            && !self.attempt.follows.is_some_and(Restart::is_from_path)
            && !planning.reads_views()
            && !self.session.settings.skips_fast_paths
            && !self.session.txn.has_advisory_locks()
            && self.session.txn.leases.are_plain()
    }
}
