//! One client's state, and the running of one statement: which catalog it sees, when it commits, and when
//! it is tried again.

mod bookmark;
mod granted;
mod leased;
mod meanings;
mod portal;
mod prepared;
mod rights;
mod transaction;
mod utility;

use std::sync::{Arc, Weak};

use lg_catalog::Catalog;
use lg_types::{Error, Result, SqlState, error};
use lg_value::Context;
use lg_wire::Severity;

pub use leased::needs_lease;
pub use meanings::Meanings;
pub use portal::{Portal, Portals, Promise, State};
pub use transaction::{Block, Transaction, micros_since_1970};

use crate::activity::Activity;
use crate::call::{Facts, Sequences};
use crate::heavy::Venue;
use crate::program::{Body, Point};
use crate::run::Output;
use crate::server::Node;
use crate::settings::{Isolation, Settings};
use crate::statement::{Bound, Kind, Planning, Purpose, Reliance, Statement};
use crate::syntax::{Command, TransactionControl};
use crate::watch::Watch;

/// Each try follows a conflict or the loss of an owner, so this many mean that something is wrong.
pub const MAX_TRIES: usize = 10;

/// Of named statements, and of portals and cursors.
const MAX_NAMED: usize = 10_000;

pub struct Session {
    pub node: Arc<Node>,
    pub role: Arc<str>,
    is_admin: bool,
    pub venue: Venue,
    pub activity: Arc<Activity>,
    pub txn: lg_txn::Session,
    pub transaction: Transaction,
    pub progress: Progress,
    /// Those of the statement that is on its way to its first rows.
    pub meanings: Option<Arc<Meanings>>,
    /// What the running statement has read without a snapshot, if its client may take its rows later.
    pub lookups: Option<Vec<lg_txn::Extent>>,
    /// The running statement is one of several in a message, which PostgreSQL puts in a block.
    pub in_script: bool,
    pub settings: Arc<Settings>,
    /// What `RESET` goes back to.
    initial: Arc<Settings>,
    pub sequences: Sequences,
    pub granted: granted::Granted,
    /// The catalog that its role and `leased` were last checked against.
    followed: Weak<Catalog>,
    leased: Vec<leased::LeasedTable>,
    pub statements: prepared::Prepared,
    pub portals: Portals,
    /// Still to be sent.
    pub notices: Vec<(Severity, Error)>,
}

/// What the running statement has done, which decides whether it can be tried again.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// It is a transaction by itself.
    pub alone: bool,
    pub wrote: bool,
    /// It only computes a select list, once.
    pub has_one_row: bool,
    /// It made a call that a rollback does not undo.
    pub acted: bool,
    /// The rows of a `COPY` that came before the batch that is being written.
    pub rows_before: u64,
    /// Which of its rows broke a constraint, from 0.
    pub failed_row: Option<u64>,
    pub later: Later,
    /// A change of definition has cost it its last try, so it keeps the next one out from the start.
    pub was_outrun: bool,
    /// How many more runs of it follow in a pipeline, for which it takes values from sequences too.
    pub repeats: usize,
    /// How values were printed when it committed, which may have undone a `SET LOCAL`. Its rows may still be unsent.
    pub ended_in: Option<Context>,
}

/// Which leases a write may put off, for [`lg_txn::Session::take_owed`] or the commit to take.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Later {
    #[default]
    Nothing,
    /// Those of index entries that cannot clash.
    Entries,
    All,
}

/// At the higher levels the same error may be a real conflict, which the client must hear of.
pub fn lost_a_lease(error: &Error, level: Isolation) -> bool {
    error.state == SqlState::SERIALIZATION_FAILURE && level.is_read_committed()
}

impl Session {
    pub fn new(node: Arc<Node>, venue: Venue, activity: Arc<Activity>, settings: Settings) -> Session {
        let (role, settings) = (activity.role.clone(), Arc::new(settings));
        let mut txn = node.gateway.session(&activity.identity);
        txn.number = activity.pid;
        Session {
            txn,
            node,
            is_admin: *role == *crate::ADMIN,
            role,
            venue,
            activity,
            transaction: Transaction::default(),
            progress: Progress::default(),
            meanings: None,
            lookups: None,
            in_script: false,
            initial: settings.clone(),
            settings,
            sequences: Sequences::default(),
            granted: Default::default(),
            followed: Weak::new(),
            leased: Vec::new(),
            statements: Default::default(),
            portals: Portals::default(),
            notices: Vec::new(),
        }
    }

    pub fn notice(&mut self, message: String) {
        if !self.settings.hide_notices {
            self.notices.push((Severity::Notice, Error::new(SqlState::SUCCESS, message)));
        }
    }

    pub fn warn(&mut self, warning: Error) {
        if !self.settings.hide_warnings {
            self.notices.push((Severity::Warning, warning));
        }
    }

    pub fn context(&mut self) -> Context {
        self.start_transaction();
        self.present_context()
    }

    /// Enough to print values with, also once their transaction has ended.
    pub fn output_context(&self) -> Context {
        self.progress.ended_in.unwrap_or_else(|| self.present_context())
    }

    fn present_context(&self) -> Context {
        Context { now: self.transaction.now, zone: self.settings.zone, order: self.settings.date_order }
    }

    pub fn facts(&self) -> Facts {
        let (isolation, read_only) = (self.transaction.level, self.transaction.read_only);
        let superuser = self.catalog().is_superuser(&self.role);
        Facts {
            pid: self.activity.pid,
            role: self.role.clone(),
            identity: self.activity.identity.clone(),
            superuser,
            settings: self.settings.clone(),
            isolation,
            read_only,
        }
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.transaction.catalog().map_or_else(|| self.node.store.known().catalog.clone(), Arc::clone)
    }

    /// Whether `catalog` is the one that [`Session::catalog`] returns.
    pub fn plans_from(&self, catalog: &Arc<Catalog>) -> bool {
        self.transaction
            .catalog()
            .map_or_else(|| self.node.store.is_current(catalog), |own| Arc::ptr_eq(own, catalog))
    }

    /// Call before reading or writing by `catalog`.
    pub fn follow_catalog(&mut self, catalog: &Arc<Catalog>) -> Result<()> {
        if self.followed.as_ptr() != Arc::as_ptr(catalog) {
            self.check_role(catalog)?;
            self.follow_leased_tables(catalog);
            self.followed = Arc::downgrade(catalog);
        }
        Ok(())
    }

    /// Whether `error` may be due to an old `catalog`, which has now been replaced.
    pub async fn may_be_outdated(&self, error: &Error, catalog: &Arc<Catalog>) -> Result<bool> {
        if self.transaction.catalog().is_some() {
            return Ok(false);
        } else if error.state.as_str().starts_with("42") {
            self.node.store.refresh().await?;
        } else {
            self.node.confirm_catalog().await?;
        }
        Ok(!self.node.store.is_current(catalog))
    }

    /// Finds something in the catalog, or else in a fresh copy.
    pub async fn in_catalog<T>(&self, find: impl Fn(&Arc<Catalog>) -> Result<T>) -> Result<T> {
        loop {
            let catalog = self.catalog();
            self.check_role(&catalog)?;
            match find(&catalog) {
                Err(error) if Box::pin(self.may_be_outdated(&error, &catalog)).await? => {}
                found => return found,
            }
        }
    }

    pub fn keep_statement(&mut self, name: &str, statement: Arc<Statement>) -> Result<()> {
        if !name.is_empty() && self.statements.get(name).is_some() {
            return Err(error!(DUPLICATE_STATEMENT, "prepared statement \"{name}\" already exists"));
        } else if self.statements.count() >= MAX_NAMED {
            return Err(error!(
                LIMIT_EXCEEDED,
                "a connection can have at most {MAX_NAMED} prepared statements"
            ));
        } else if !name.is_empty() {
            lg_memory::check_holdings()?;
        }
        self.statements.insert(name, statement);
        Ok(())
    }

    /// A prepared statement, planned for the present catalog.
    pub async fn named_statement(&mut self, name: &str) -> Result<Arc<Statement>> {
        let missing = || error!(INVALID_STATEMENT_NAME, "prepared statement \"{name}\" does not exist");
        let statement = self.statements.get(name).ok_or_else(missing)?.clone();
        if !matches!(&statement.kind, Kind::Planned(planning) if !self.plans_from(&planning.catalog)) {
            return Ok(statement);
        }
        let statement = Box::pin(self.prepare_again(&statement)).await?;
        self.statements.insert(name, statement.clone());
        Ok(statement)
    }

    /// Binds SQL's `EXECUTE`. The calls in its arguments belong to the statement that it runs.
    pub async fn bind_execute(
        &mut self,
        name: &str,
        given: &[lg_syntax::ast::Expr],
    ) -> Result<Bound<'static>> {
        let kind = self.statements.get(name).map(|statement| &statement.kind);
        if kind.is_some_and(Kind::needs_connection) {
            return Err(Error::unsupported("EXECUTE of a COPY, DECLARE, FETCH, EXECUTE or empty statement"));
        }
        if matches!(kind, Some(Kind::Planned(planning)) if planning.program.writes_rows()) {
            self.txn.note_write();
        }
        self.progress = Progress::default();
        let bound = self.bind_named(name, given).await?;
        // The statement is then no transaction by itself, to be saved or started again without them.
        if self.progress.acted || self.transaction.id.is_some() {
            self.begin_work();
        }
        Ok(bound)
    }

    /// Runs a statement up to its first rows. With `last`, no other follows it in an implicit transaction.
    pub async fn execute(
        &mut self,
        bound: &mut Bound<'_>,
        last: bool,
        watch: &mut Watch<'_>,
    ) -> Result<Output> {
        let alone = last && self.transaction.is_idle();
        // An interrupted statement may have left its meanings.
        (self.progress, self.meanings) = (Progress { alone, ..Progress::default() }, None);
        let Kind::Utility(command) = &bound.statement.kind else {
            return self.run_with_retries(bound, watch).await;
        };
        self.check_not_failed(command)?;
        self.start_transaction();
        match command {
            // A commit is never interrupted, as that would leave its outcome unknown.
            Command::Transaction(control) => {
                if matches!(control, TransactionControl::Commit { .. }) {
                    self.wait_to_commit(watch).await?;
                }
                self.control(control).await
            }
            Command::Lock { .. } | Command::Define(_) | Command::Admin(_) => {
                Box::pin(self.run_with_retries(bound, watch)).await
            }
            _ => watch.over(Box::pin(self.checked_utility(command))).await,
        }
    }

    /// A change to the catalog commits after a superuser's that has passed it. That wait can still be interrupted, which
    /// ends the transaction as a failed commit would.
    pub async fn wait_to_commit(&mut self, watch: &mut Watch<'_>) -> Result<()> {
        if self.transaction.draft.is_none() || self.transaction.block == Block::Failed {
            return Ok(());
        }
        let wait = self.patience();
        let locked = watch.over(Box::pin(self.node.store.lock_version(&mut self.txn, wait))).await;
        if locked.is_err() {
            Box::pin(self.rollback()).await;
        }
        locked.map(drop)
    }

    /// One try at a command that takes leases.
    async fn try_command(&mut self, command: &Command, watch: &mut Watch<'_>) -> Result<Output> {
        let is_change = !matches!(command, Command::Lock { .. });
        // It may leave some of its work behind, so only its whole transaction can start again.
        let output = watch
            .over(self.checked_utility(command))
            .await
            .inspect_err(|_| self.progress.wrote |= is_change)?;
        if self.progress.alone {
            self.wait_to_commit(watch).await?;
            self.commit().await?;
        } else if is_change {
            // Not before it, since a table's copy must have all that was saved while it waited for the table.
            watch.over(self.fix_snapshot()).await?;
        }
        Ok(output)
    }

    /// See [`lg_txn::Session::cause_of`].
    pub async fn cause_of(&mut self, error: Error, watch: &mut Watch<'_>) -> Error {
        let cause = watch.over(async { Ok(self.txn.cause_of(error).await) }).await;
        cause.unwrap_or_else(|interruption| interruption)
    }

    async fn checked_utility(&mut self, command: &Command) -> Result<Output> {
        self.check_role(&self.catalog())?;
        let before = self.transaction.draft.as_ref().map(|draft| draft.current.clone());
        let output = self.utility(command).await?;
        // It may have read a newer catalog.
        self.check_role(&self.catalog())?;
        if let Some(before) = before.or_else(|| Some(self.transaction.draft.as_ref()?.base.clone())) {
            self.freeze_restarted(&before).await?;
        }
        Ok(output)
    }

    async fn run_with_retries(&mut self, bound: &mut Bound<'_>, watch: &mut Watch<'_>) -> Result<Output> {
        self.transaction.check_not_failed()?;
        self.node.store.mark_in_use();
        self.start_transaction();
        let (first, level, mut tries) = (self.transaction.is_blank(), self.transaction.level, 0);
        let bookmark = self.bookmark();
        if self.progress.alone
            && !self.settings.skips_fast_paths
            && matches!(&bound.statement.kind, Kind::Planned(planning) if planning.program.may_owe_leases)
        {
            self.progress.later = Later::All;
        }
        loop {
            let tried = match &bound.statement.kind {
                Kind::Planned(_) => self.try_plan(bound, watch).await,
                Kind::Utility(command) => Box::pin(self.try_command(command, watch)).await,
            };
            let error = match tried {
                Ok(output) => return Ok(output),
                Err(error) => Box::pin(self.cause_of(error, watch)).await,
            };
            let (stale, Progress { alone, wrote, acted, .. }) =
                (error.state == SqlState::STALE_PLAN, self.progress);
            // The next try has a new snapshot, and the present catalog unless the transaction has its own.
            let outdated = stale || error.state == SqlState::SNAPSHOT_TOO_OLD && level.is_read_committed();
            tries += 1;
            if acted || tries == MAX_TRIES {
                return Err(error);
            } else if (alone || first)
                && (outdated || lost_a_lease(&error, level) || error.state == SqlState::CONTENDED)
                || alone && error.state == SqlState::DEADLOCK
            {
                Box::pin(self.restart_transaction()).await;
                if lost_a_lease(&error, level) {
                    self.txn.note_second_try();
                }
                if let Some(draft) = self.transaction.draft.take() {
                    draft.abandon(&self.node);
                }
            } else if !outdated || wrote || stale && self.transaction.catalog().is_some() {
                return Err(error);
            }
            (self.progress.wrote, self.progress.later) = (false, Later::Nothing);
            self.return_to(&bookmark);
            self.progress.was_outrun = stale;
            if stale {
                self.draw_afresh_for(&bound.statement);
                watch.over(Box::pin(self.node.store.refresh())).await?;
                // Waiting behind one change after another is no sign of trouble. But nothing makes a view's change wait.
                if let Kind::Planned(planning) = &bound.statement.kind
                    && !self.plans_from(&planning.catalog)
                    && !(wrote && planning.meanings.as_ref().is_some_and(|own| own.has_views()))
                {
                    tries -= 1;
                }
            }
        }
    }

    /// Commits, while its rows are still to be printed.
    pub async fn commit_before_rows(&mut self) -> Result<()> {
        self.progress.ended_in = Some(self.present_context());
        self.commit().await
    }

    pub async fn try_plan(&mut self, bound: &mut Bound<'_>, watch: &mut Watch<'_>) -> Result<Output> {
        self.start_transaction();
        let first = !self.transaction.has_run;
        let pins_catalog =
            first && !self.progress.alone && self.choose_isolation() == lg_txn::Isolation::RepeatableRead;
        if pins_catalog {
            // The transaction keeps this copy, so an old one would hide tables from it for good.
            watch.over(Box::pin(self.node.store.refresh())).await?;
        } else if self.transaction.pinned.is_some() && !self.transaction.has_catalog_of_snapshot && !first {
            // Its first statement failed, and a savepoint has revived it.
            watch.over(Box::pin(self.fix_snapshot())).await?;
        } else if matches!(&bound.statement.kind, Kind::Planned(planning) if planning.names_tables) {
            Box::pin(self.node.store.try_refresh()).await?;
        }
        if self.doubts(&bound.statement)
            || matches!(&bound.statement.kind, Kind::Planned(planning) if planning.reliance == Reliance::OnLatest)
        {
            watch.over(Box::pin(self.check_for(&bound.statement))).await?;
        }
        self.begin_work();
        self.follow_rights()?;
        while matches!(&bound.statement.kind, Kind::Planned(planning) if !self.may_run(planning)) {
            watch.over(Box::pin(self.rebind(bound))).await?;
        }
        bound.arguments.context = self.context();
        let (Kind::Planned(planning), arguments) = (&bound.statement.kind, &bound.arguments) else {
            return Err(Error::internal("a statement lost its plan"));
        };
        let Planning { program, purpose, catalog, meanings, reliance, .. } = planning;
        self.follow_catalog(catalog)?;
        let writes =
            program.write_command.filter(|_| !matches!(purpose, Purpose::Explain { analyze: false }));
        if let Some(command) = writes {
            self.check_writable(command)?;
            if self.portals.held_bases().next().is_some() {
                watch.over(Box::pin(self.compare_held_cursors())).await?;
            }
            if self.portals.would_see_writes() {
                watch.over(Box::pin(self.settle_portals(false))).await?;
            }
        }
        if program.writes_rows() {
            self.txn.note_write();
            if self.transaction.holds_tables {
                for writing in Vec::from_iter(program.bodies().filter_map(Body::writing)) {
                    watch.over(Box::pin(self.txn.tighten_table_lock(writing.stored.storage()))).await?;
                }
            }
        }
        self.progress.has_one_row = matches!(program.point, Some(Point::Compute(_)));
        self.venue.heavy_if(program.may_be_slow || arguments.are_heavy()).await;
        self.meanings.clone_from(meanings);
        // Views are checked once it has all its leases, so it leaves none to its commit or its owner.
        let reads_views = meanings.as_ref().is_some_and(|own| own.has_views());
        if reads_views {
            self.progress.later = Later::Nothing;
        }
        let output = match *purpose {
            Purpose::Explain { analyze } => {
                watch.over(Box::pin(self.explain(program, analyze, arguments))).await
            }
            Purpose::Send
                if self.progress.alone
                    && !reads_views
                    && !self.settings.skips_fast_paths
                    && !self.txn.has_ranges()
                    && !self.txn.has_missed_leases()
                    && (program.runs_at_owner() || self.releases_at_owner(program, arguments)?) =>
            {
                self.apply(program, arguments, watch.tripped()).await
            }
            _ => watch.over(std::pin::pin!(self.run(program, arguments))).await,
        };
        self.meanings = None;
        let output = output?;
        if reads_views && program.bodies().any(meanings::may_meet_later_rows) {
            watch.over(Box::pin(self.confirm_views(meanings.as_deref()))).await?;
        }
        if !self.progress.alone {
            self.txn.note_sources(&program.sources);
        }
        if self.transaction.level == Isolation::Serializable
            && *reliance != Reliance::None
            && (!self.progress.alone || writes.is_some() && meanings.is_some())
        {
            watch.over(Box::pin(self.keep_serial(catalog, meanings.as_deref()))).await?;
        }
        if self.progress.alone && output.more.is_none() {
            self.commit_before_rows().await?;
            if writes.is_some() || self.progress.acted {
                watch.deadline.commit();
            }
        } else if pins_catalog {
            // Also after a statement that read nothing. After an acquire, it then shows all that the lease promises.
            watch.over(Box::pin(self.fix_snapshot_after(planning))).await?;
        }
        Ok(output)
    }
}
