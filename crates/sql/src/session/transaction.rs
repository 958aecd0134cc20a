//! Transaction blocks and savepoints, as PostgreSQL has them.

mod mark;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use lg_catalog::{Catalog, DATABASE, DATABASE_ALIAS, Privilege, Role};
use lg_types::{Error, Result, TableId, error, seldom};
use lg_wire::Status;

pub use self::mark::{Mark, Savepoint};
use super::overtaken::FirstReads;
use super::{Meanings, Session};
use crate::call;
use crate::ddl::{self, Draft, Fill};
use crate::notify::Announced;
use crate::run::Output;
use crate::settings::{Isolation, Settings};
use crate::syntax::{Command, Modes, TransactionControl};
use crate::watch::Watch;

/// How long a transaction may keep leases while its client is silent, unless the client says otherwise.
const IDLE_WITH_LEASES: Duration = Duration::from_secs(60);

const MAX_SAVEPOINTS: usize = 100_000;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Block {
    /// No `BEGIN`: the transaction ends with the request.
    #[default]
    None,
    Open,
    Failed,
}

#[derive(Default)]
pub struct Transaction {
    pub block: Block,
    pub started: bool,
    /// When it started, in microseconds since 1970.
    pub now: i64,
    pub level: Isolation,
    pub read_only: bool,
    /// A statement has read or written, so its level is fixed.
    pub has_run: bool,
    /// Such a statement has been given, though it may have failed before it ran.
    pub has_query: bool,
    /// It ran `LOCK TABLE`, which takes no snapshot.
    pub holds_tables: bool,
    /// A pipeline has run a statement in it, so PostgreSQL would put the next in a block.
    pub is_pipelined: bool,
    /// From `pg_current_xact_id`.
    pub id: Option<i64>,
    /// Roughly, the work that its commit will be.
    pub rows_written: usize,
    pub deferred: crate::run::Deferred,
    pub pending: crate::notify::Pending,
    pub draft: Option<Draft>,
    /// Its own role with the password that it has set, if that is all it may change. The commit saves it.
    pub new_password: Option<Arc<Role>>,
    /// It is SERIALIZABLE, and its role can write nothing. So one snapshot serves, and it takes no leases.
    only_reads: bool,
    /// New storage that the running statement is filling.
    pub fills: Vec<Fill>,
    /// It makes a table whose first rows are changes too, and so must have the time of its commit.
    pub publishes_first_rows: bool,
    /// When it first made storage for a table that has a feed.
    pub first_feed_storage: Option<lg_types::Timestamp>,
    /// A catalog no newer than its snapshot, in which a later index or table would seem empty. With it goes
    /// the version that its rights are from.
    pub(super) pinned: Option<(Arc<Catalog>, u64)>,
    /// See [`Session::keep_catalog`].
    pub(super) kept: Vec<Arc<super::kept::Kept>>,
    /// `pinned` is known to be no older than its snapshot, either.
    pub(super) has_catalog_of_snapshot: bool,
    /// What its statements have relied on: their views, and more if it is SERIALIZABLE.
    pub(super) meanings: Meanings,
    pub(super) first_reads: FirstReads,
    /// A backup is reading this table, and its scans cover only these keys.
    pub piece: Option<(TableId, lg_types::KeyRange)>,
    /// For its latest statement that shows locks or sizes.
    pub survey: Option<Arc<crate::system::Survey>>,
    savepoints: Vec<Savepoint>,
    pub(super) alarm: Option<super::limits::Alarm>,
    pub nesting: crate::routine::Nesting,
    /// How many steps its routines have taken.
    pub routine_steps: usize,
    /// The time of its snapshot, once others may import that.
    pub(super) exported: Option<Arc<lg_types::Timestamp>>,
    /// Once a setting has changed: those that a rollback restores, and those that a commit leaves.
    pub settings: Option<(Arc<Settings>, Arc<Settings>)>,
}

impl Transaction {
    pub fn isolation(&self) -> lg_txn::Isolation {
        match self.level {
            Isolation::ReadUncommitted | Isolation::ReadCommitted => lg_txn::Isolation::ReadCommitted,
            Isolation::RepeatableRead => lg_txn::Isolation::RepeatableRead,
            Isolation::Serializable if self.only_reads => lg_txn::Isolation::RepeatableRead,
            Isolation::Serializable => lg_txn::Isolation::Serializable,
        }
    }

    /// Its own catalog, if it does not follow the node's.
    pub fn catalog(&self) -> Option<&Arc<Catalog>> {
        self.draft.as_ref().map(|draft| &draft.current).or(self.pinned.as_ref().map(|(pinned, _)| pinned))
    }

    /// PostgreSQL would have given it an id by now.
    pub fn has_written(&self) -> bool {
        self.block != Block::Failed && (self.rows_written > 0 || self.draft.is_some() || self.id.is_some())
    }

    /// No other transaction can change a definition meanwhile.
    pub fn holds_catalog(&self) -> bool {
        self.draft.as_ref().is_some_and(Draft::holds_catalog)
    }

    /// Its next statement would see the definitions that others have committed.
    pub fn follows_catalog(&self) -> bool {
        self.pinned.is_none() && !self.holds_catalog()
    }

    pub fn lacks_catalog_of_snapshot(&self) -> bool {
        self.pinned.is_some() && !self.has_catalog_of_snapshot
    }

    /// Nothing would be lost by starting it again.
    pub fn is_blank(&self) -> bool {
        !self.has_run && !self.holds_tables && !self.has_savepoints()
    }

    /// No block is open, and no statement of an implicit transaction has run.
    pub fn is_idle(&self) -> bool {
        self.block == Block::None && !self.has_run && !self.holds_tables && self.pending.is_empty()
    }

    /// It is SERIALIZABLE and can go on after an error. So an error may tell only of rows that it has read, with their leases.
    pub fn relies_on_errors(&self) -> bool {
        (self.has_savepoints() || self.nesting.catches) && self.isolation() == lg_txn::Isolation::Serializable
    }

    pub(super) fn has_savepoints(&self) -> bool {
        !self.savepoints.is_empty()
    }

    pub fn check_not_failed(&self) -> Result<()> {
        match self.block {
            Block::Failed => Err(error!(
                IN_FAILED_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block"
            )),
            _ => Ok(()),
        }
    }

    pub fn status(&self) -> Status {
        match self.block {
            Block::None => Status::Idle,
            Block::Open => Status::InTransaction,
            Block::Failed => Status::Failed,
        }
    }

    /// A snapshot that lasts the whole transaction would not show it the rows of its own fill.
    pub fn may_fill(&self) -> bool {
        self.isolation() != lg_txn::Isolation::RepeatableRead && !self.publishes_first_rows
    }
}

pub fn micros_since_1970() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

/// Whether `storage` is of a table whose rows `role` could not hold by changing them.
fn is_guest(catalog: &Catalog, role: &str, storage: TableId) -> bool {
    catalog.table_in(storage).is_some_and(|table| {
        [Privilege::Update, Privilege::Delete].iter().all(|&right| {
            catalog.check_columns(role, &table.name, right, []).is_err()
                || catalog.check_schema(role, table.name.schema, Privilege::Usage).is_err()
        })
    })
}

impl Session {
    pub fn start_transaction(&mut self) {
        let transaction = &mut self.transaction;
        if !transaction.started {
            (transaction.started, transaction.now) = (true, micros_since_1970());
            (transaction.level, transaction.read_only) = (self.settings.isolation, self.settings.read_only);
            if self.settings.transaction_timeouts != [None; 2] {
                self.set_alarm();
            }
        }
    }

    /// Comes before each statement that reads or writes.
    pub fn begin_work(&mut self) {
        self.start_transaction();
        self.txn.patience = self.patience();
        if !std::mem::replace(&mut self.transaction.has_run, true) {
            let isolation = self.choose_isolation();
            self.txn.set_isolation(isolation);
            if isolation == lg_txn::Isolation::Serializable && !self.is_admin {
                let (store, role) = (self.node.store.clone(), self.role.clone());
                self.txn.give_way_in(move |storage| is_guest(&store.known().catalog, &role, storage));
            }
            let pinned = (isolation == lg_txn::Isolation::RepeatableRead).then(|| self.catalog());
            self.transaction.pinned = pinned.map(|catalog| (catalog.clone(), catalog.version));
        }
    }

    /// Has the reads that follow made at another level than the transaction's, or at its own again.
    pub fn read_at(&mut self, level: Isolation) {
        self.transaction.level = level;
        self.txn.read_at(self.transaction.isolation());
    }

    /// For a transaction that has not run yet.
    pub fn choose_isolation(&mut self) -> lg_txn::Isolation {
        self.transaction.only_reads = self.transaction.level == Isolation::Serializable && !self.may_write();
        self.transaction.isolation()
    }

    fn may_write(&self) -> bool {
        let catalog = &self.node.store.known().catalog;
        catalog.may_write(&self.activity.role)
            || self.role != self.activity.role && catalog.may_write(&self.role)
    }

    pub fn check_not_failed(&self, command: Option<&Command>) -> Result<()> {
        use TransactionControl::{Commit, Rollback, RollbackTo};
        match command {
            Some(Command::Empty | Command::Transaction(Commit { .. } | Rollback { .. } | RollbackTo(_))) => {
                Ok(())
            }
            _ => self.transaction.check_not_failed(),
        }
    }

    pub fn check_writable(&self, command: &str) -> Result<()> {
        self.check_not_by_alias().and_then(|()| self.check_not_read_only(command))
    }

    /// Comes before any change to what is in the session's database.
    pub fn check_not_by_alias(&self) -> Result<()> {
        if self.came_by_alias {
            return Err(error!(READ_ONLY_TRANSACTION, "database \"{DATABASE_ALIAS}\" is read-only")
                .with_detail(format!(
                    "It is another name for \"{DATABASE}\". Connect to that, or to a database of your own."
                )));
        }
        Ok(())
    }

    pub fn check_not_read_only(&self, command: &str) -> Result<()> {
        if self.transaction.read_only {
            return Err(error!(READ_ONLY_TRANSACTION, "cannot execute {command} in a read-only transaction"));
        } else if self.transaction.only_reads && self.transaction.has_run && self.may_write() {
            return Err(error!(
                SERIALIZATION_FAILURE,
                "could not serialize access: the transaction began while its role could only read"
            ));
        }
        Ok(())
    }

    /// Without `BEGIN` too, all of a script is in a block, and a pipeline from its second statement.
    pub fn is_outside_block(&self) -> bool {
        self.transaction.is_idle() && !self.transaction.is_pipelined && !self.in_script
    }

    pub fn check_in_block(&self, command: &str) -> Result<()> {
        match self.transaction.block {
            Block::None => {
                Err(error!(NO_ACTIVE_TRANSACTION, "{command} can only be used in transaction blocks"))
            }
            _ => Ok(()),
        }
    }

    /// How long the client may stay silent now.
    pub fn idle_limit(&self) -> Option<Duration> {
        if self.transaction.is_idle() {
            return self.settings.idle_session_timeout;
        }
        self.settings
            .idle_in_transaction_timeout
            .unwrap_or_else(|| self.txn.holds_leases().then_some(IDLE_WITH_LEASES))
    }

    /// Why it ends at its [`Session::idle_limit`].
    pub fn idled_out(&self) -> Error {
        match self.transaction.is_idle() {
            true => error!(IDLE_SESSION_TIMEOUT, "terminating connection due to idle-session timeout"),
            false => error!(
                IDLE_IN_TRANSACTION_TIMEOUT,
                "terminating connection due to idle-in-transaction timeout"
            ),
        }
    }

    pub(super) fn set_modes(&mut self, modes: Modes) -> Result<()> {
        let transaction = &mut self.transaction;
        let too_late = transaction.has_run || transaction.has_savepoints();
        if too_late && modes.isolation.is_some_and(|level| level != transaction.level) {
            return Err(error!(
                ACTIVE_TRANSACTION,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query"
            ));
        } else if too_late && transaction.read_only && modes.read_only == Some(false) {
            return Err(error!(
                ACTIVE_TRANSACTION,
                "transaction read-write mode must be set before any query"
            ));
        }
        transaction.level = modes.isolation.unwrap_or(transaction.level);
        transaction.read_only = modes.read_only.unwrap_or(transaction.read_only);
        Ok(())
    }

    pub fn begin_block(&mut self, modes: Modes, tag: &'static str) -> Result<Output> {
        if std::mem::replace(&mut self.transaction.block, Block::Open) == Block::Open {
            self.warn(error!(ACTIVE_TRANSACTION, "there is already a transaction in progress"));
        }
        self.set_modes(modes).map(|()| Output::done(tag))
    }

    pub async fn control(&mut self, control: &TransactionControl, watch: &mut Watch<'_>) -> Result<Output> {
        let (command, chain) = match control {
            TransactionControl::Begin { modes, tag } => return self.begin_block(*modes, tag),
            TransactionControl::Savepoint(name) => {
                return self.savepoint(name).map(|()| Output::done("SAVEPOINT"));
            }
            TransactionControl::Release(name) => {
                let position = self.find_savepoint(name, "RELEASE SAVEPOINT")?;
                self.transaction.read_only = self.transaction.savepoints[position].mark.read_only;
                self.transaction.savepoints.truncate(position);
                return Ok(Output::done("RELEASE"));
            }
            TransactionControl::RollbackTo(name) => {
                self.venue.heavy_if_rows(self.transaction.rows_written).await;
                let time = self.rollback_to(name)?;
                return Box::pin(self.give_up_since(time)).await.map(|()| Output::done("ROLLBACK"));
            }
            TransactionControl::Commit { chain } if self.transaction.block != Block::Failed => {
                ("COMMIT", *chain)
            }
            TransactionControl::Commit { chain } | TransactionControl::Rollback { chain } => {
                ("ROLLBACK", *chain)
            }
        };
        if chain {
            self.check_in_block("AND CHAIN")?;
        } else if self.transaction.block == Block::None {
            self.warn(error!(NO_ACTIVE_TRANSACTION, "there is no transaction in progress"));
        }
        let modes =
            Modes { isolation: Some(self.transaction.level), read_only: Some(self.transaction.read_only) };
        if command == "COMMIT" {
            self.commit(watch).await?
        } else {
            Box::pin(self.rollback()).await
        }
        if chain {
            self.start_transaction();
            self.transaction.block = Block::Open;
            self.set_modes(modes)?;
        }
        Ok(Output::done(command))
    }

    fn savepoint(&mut self, name: &str) -> Result<()> {
        self.check_in_block("SAVEPOINT")?;
        lg_memory::reserve(0)?;
        if self.transaction.savepoints.len() >= MAX_SAVEPOINTS {
            return Err(error!(LIMIT_EXCEEDED, "a transaction can have at most {MAX_SAVEPOINTS} savepoints"));
        }
        let savepoint = self.new_savepoint(name);
        self.transaction.savepoints.push(savepoint);
        Ok(())
    }

    fn find_savepoint(&self, name: &str, command: &str) -> Result<usize> {
        self.check_in_block(command)?;
        let position = self.transaction.savepoints.iter().rposition(|savepoint| savepoint.name == name);
        position.ok_or_else(|| error!(INVALID_SAVEPOINT, "savepoint \"{name}\" does not exist"))
    }

    /// Returns the time of the savepoint.
    fn rollback_to(&mut self, name: &str) -> Result<lg_types::Timestamp> {
        let position = self.find_savepoint(name, "ROLLBACK TO SAVEPOINT")?;
        let savepoint = self.transaction.savepoints.drain(position..).next().expect("just found");
        self.undo_since(&savepoint);
        Ok(self.transaction.savepoints.push_mut(savepoint).time)
    }

    /// As `ROLLBACK TO`, for a routine's block that has handlers.
    pub async fn undo_block(&mut self, start: &Savepoint) -> Result<()> {
        self.venue.heavy_if_rows(self.transaction.rows_written).await;
        let block = self.transaction.block;
        self.undo_since(start);
        self.transaction.block = block;
        self.give_up_since(start.time).await
    }

    /// The leases of what was undone. A change of definition relies on the catalog's even then.
    async fn give_up_since(&mut self, time: lg_types::Timestamp) -> Result<()> {
        match self.transaction.draft {
            Some(_) => self.txn.give_up_undone_rows(time).await,
            None => self.txn.give_up_undone(time).await,
        }
        self.txn.settle_advisory_locks().await
    }

    /// Whether [`Executor::prepare_commit`](crate::driver::Executor::prepare_commit) has anything to do.
    pub fn has_work_before_commit(&self) -> bool {
        self.portals.any_to_hold()
            || !self.transaction.deferred.is_empty()
            || self.transaction.draft.is_some()
            || self.txn.has_loads()
    }

    /// Whether [`Session::commit`] would come to no more than [`Session::end_transaction`].
    pub fn has_nothing_to_commit(&self) -> bool {
        self.txn.is_blank() && self.temporary.is_none() && !self.has_extras()
    }

    fn has_extras(&self) -> bool {
        let Transaction { id: None, draft: None, new_password: None, meanings, .. } = &self.transaction
        else {
            return true;
        };
        !meanings.is_empty()
            || !self.transaction.pending.is_empty()
            || self.txn.barred_tables().next().is_some()
            || self.may_be_overtaken()
    }

    /// Ends the transaction, whatever the result.
    pub async fn commit(&mut self, watch: &mut Watch<'_>) -> Result<()> {
        self.venue.heavy_if_rows(self.transaction.rows_written).await;
        if self.temporary.is_some()
            && let Err(error) = seldom(|| watch.over(ddl::end_temporary_tables(self))).await
        {
            seldom(|| self.rollback()).await;
            return Err(error);
        }
        let result = match self.transaction.block {
            _ if self.has_extras() => seldom(|| self.commit_with_extras(watch)).await,
            Block::None => self.txn.commit_statement().await,
            _ => self.txn.commit().await,
        };
        self.end_transaction(result.is_ok());
        if result.is_ok() && self.txn.leases.watches_writes() {
            seldom(|| self.note_own_writes()).await;
        }
        result
    }

    /// Has every wait of such a commit, and can be dropped at any. Its arguments take what must be settled even then.
    async fn prepare_extras(&mut self, draft: &mut Option<Draft>, announced: &mut Announced) -> Result<()> {
        self.join_listeners().await?;
        // One that only read comes before a later change.
        if self.has_written_rows() || self.transaction.draft.is_some() {
            self.hold_earlier_views().await?;
            self.confirm_earlier_meanings().await?;
            self.check_not_overtaken().await?;
            self.mark_locked_tables().await?;
        }
        if let Some(changed) = self.transaction.new_password.take() {
            ddl::save_password(self, &changed).await?;
        }
        self.transaction.id.map_or(Ok(()), |id| call::record_commit(self, id))?;
        *draft = self.transaction.draft.take();
        if let Some(draft) = draft {
            ddl::save_draft(self, draft).await?;
        }
        // Later notifications and new listeners wait from here on, so this must wait for no other transaction.
        self.announce(announced).await
    }

    async fn commit_with_extras(&mut self, watch: &mut Watch<'_>) -> Result<()> {
        let (mut draft, mut announced) = Default::default();
        let result = match (watch.over(self.prepare_extras(&mut draft, &mut announced)).await, draft) {
            (Ok(()), None) => self.txn.commit().await,
            (Ok(()), Some(draft)) => ddl::commit_draft(self, draft).await,
            (Err(error), draft) => {
                self.transaction.draft = draft.or(self.transaction.draft.take());
                self.discard_work().await;
                Err(error)
            }
        };
        self.settle_notifications(announced, &result).await;
        result
    }

    pub async fn rollback(&mut self) {
        self.discard_work().await;
        self.end_transaction(false);
    }

    /// After an error. A block stays, failed; its leases go at once unless a savepoint could revive it.
    pub async fn fail(&mut self) {
        if self.transaction.block == Block::None {
            return self.rollback().await;
        }
        self.transaction.block = Block::Failed;
        self.portals.stop_doomed(self.transaction.savepoints.last().map(|last| last.portals));
        if !self.transaction.has_savepoints() {
            self.discard_work().await;
        }
    }

    async fn discard_work(&mut self) {
        self.venue.heavy_if_rows(self.transaction.rows_written).await;
        self.txn.rollback().await;
        if let Some(draft) = self.transaction.draft.take() {
            self.sequences.forget_missing(&draft.base);
            draft.abandon(&self.node);
        }
    }

    /// The last step of a commit or rollback.
    pub fn end_transaction(&mut self, committed: bool) {
        let settings = self.transaction.settings.take();
        self.transaction = Transaction::default();
        if let Some((before, lasting)) = settings {
            self.replace_settings(if committed { lasting } else { before }.back_from(&self.settings));
        }
        self.portals.end_transaction(committed);
    }
}
