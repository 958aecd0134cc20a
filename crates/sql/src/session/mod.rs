//! One client's state.

mod acting;
mod answers;
mod configure;
mod exported;
mod granted;
mod kept;
mod leased;
mod limits;
mod meanings;
mod overtaken;
mod portal;
mod prepared;
mod rights;
mod set_role;
mod transaction;
mod views;

use std::sync::{Arc, Weak};

use lg_catalog::{Catalog, Oid, Search};
use lg_txn::Wait;
use lg_types::{Error, Result, SqlState, error};
use lg_value::Context;
use lg_wire::Severity;

pub use kept::KeptCatalogs;
pub use leased::needs_lease;
pub use meanings::{Meanings, may_meet_later_rows};
pub use overtaken::FirstReads;
pub use portal::{Portal, Portals, Promise, State};
pub use rights::BRIEF_CHECK;
pub use transaction::{Block, Mark, Savepoint, Transaction, micros_since_1970};

use crate::activity::Activity;
use crate::call::{Facts, Sequences};
use crate::heavy::Venue;
use crate::server::Node;
use crate::settings::Settings;
use crate::statement::{Kind, Statement};

/// Of named statements, and of portals and cursors.
const MAX_NAMED: usize = 10_000;

pub struct Session {
    pub node: Arc<Node>,
    /// Whom the running statement acts as. After `SET ROLE`, or in an inner statement, that may not be [`Activity::role`], which logged in.
    pub role: Arc<str>,
    pub role_oid: Oid,
    is_admin: bool,
    pub database: Oid,
    /// Its client asked for [`lg_catalog::DATABASE_ALIAS`], and may take that for a database of its own.
    pub came_by_alias: bool,
    /// Its temporary schema, and the first version of the catalog that is known to have that.
    pub temporary: Option<Oid>,
    pub temporary_since: Option<u64>,
    pub venue: Venue,
    pub activity: Arc<Activity>,
    pub txn: lg_txn::Session,
    pub transaction: Transaction,
    /// The running statement is one of several in a message, which PostgreSQL puts in a block.
    pub in_script: bool,
    pub settings: Arc<Settings>,
    /// What `RESET` goes back to.
    initial: Arc<Settings>,
    pub sequences: Sequences,
    pub granted: granted::Granted,
    /// The catalog that its role and `leased` were last checked against.
    followed: Weak<Catalog>,
    /// The table to which the running statement has offered new columns, with its new version.
    pub widened: Option<lg_txn::Table>,
    pub leased: leased::LeasedTables,
    pub statements: prepared::Prepared,
    pub portals: Portals,
    /// The one that it last read.
    pub feed: Option<Box<crate::feed::Feed>>,
    /// Its client may give replication commands too.
    pub is_replication: bool,
    /// That of the slot which its last command made.
    pub slot_snapshot: Option<Box<crate::replication::Exported>>,
    pub unfinished_slot: Option<Box<crate::replication::Unfinished>>,
    pub listener: Option<Box<crate::notify::Listener>>,
    query_place: Arc<lg_query::SessionPlace>,
    /// Still to be sent.
    pub notices: Vec<(Severity, Error)>,
}

impl Session {
    pub fn new(node: Arc<Node>, venue: Venue, activity: Arc<Activity>, settings: Settings) -> Session {
        let (role, settings) = (activity.role.clone(), Arc::new(settings));
        let mut txn = node.gateway.session(&activity.identity);
        txn.number = activity.pid;
        txn.leases = lg_txn::Leases::shown_in(activity.leases.clone());
        Session {
            txn,
            node,
            is_admin: *role == *crate::ADMIN,
            database: activity.database.oid,
            came_by_alias: false,
            temporary: None,
            temporary_since: None,
            role,
            role_oid: activity.role_oid,
            venue,
            activity,
            transaction: Transaction::default(),
            in_script: false,
            initial: settings.clone(),
            settings,
            sequences: Sequences::default(),
            granted: Default::default(),
            followed: Weak::new(),
            widened: None,
            leased: Default::default(),
            statements: Default::default(),
            portals: Portals::default(),
            feed: None,
            is_replication: false,
            slot_snapshot: None,
            unfinished_slot: None,
            listener: None,
            query_place: Default::default(),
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
    pub fn present_context(&self) -> Context {
        self.settings.context(self.transaction.now)
    }

    /// A statement's context follows `set_config`.
    pub fn by_present_settings(&self, context: &Context) -> Context {
        self.settings.context(context.now).under(context.tzdata)
    }

    pub fn facts(&self) -> Facts {
        let (isolation, read_only) = (self.transaction.level, self.transaction.read_only);
        let (role, role_oid) = (self.role.clone(), self.role_oid);
        let superuser = self.catalog().is_superuser(&role);
        Facts {
            pid: self.activity.pid,
            login: self.activity.role.clone(),
            role,
            role_oid,
            superuser,
            settings: self.settings.clone(),
            isolation,
            read_only,
            letters: self.catalog().letters_in(self.database),
            trigger_depth: self.transaction.nesting.trigger_depth,
            // The first statement arrives just before its transaction starts.
            statement_start: self.activity.doing().statement_started.unwrap_or(0).max(self.transaction.now),
        }
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.transaction
            .catalog()
            .map_or_else(|| self.node.store.known().catalog_for(&self.txn).clone(), Arc::clone)
    }

    /// The database whose names it uses. Only a superuser can choose another, or `None` for all.
    fn searched_database(&self) -> Option<Oid> {
        match self.settings.database.as_deref().filter(|_| self.catalog().is_superuser(&self.activity.role)) {
            None => Some(self.database),
            Some("*") => None,
            Some(name) => Some(self.catalog().database(name).map_or(0, |own| own.oid)),
        }
    }

    pub fn search(&self) -> Search {
        Search {
            role: Some(self.role.clone()),
            database: self.searched_database(),
            path: self.settings.search_path.clone(),
            temporary: self.temporary,
            variables: self.transaction.nesting.variables.clone(),
        }
    }

    /// For a search that has the running statement's variables.
    pub fn searches_as(&self, Search { role, variables: _, database, path, temporary }: &Search) -> bool {
        role.as_ref() == Some(&self.role)
            && *database == self.searched_database()
            && *path == self.settings.search_path
            && *temporary == self.temporary
    }

    /// [`Session::catalog`], for finding the names that its client gives.
    pub fn searched_catalog(&self) -> Catalog {
        self.catalog().searched_by(self.search())
    }

    /// Whether `catalog` is the one that [`Session::catalog`] returns.
    pub fn plans_from(&self, catalog: &Arc<Catalog>) -> bool {
        self.transaction.catalog().map_or_else(
            || Arc::ptr_eq(self.node.store.known().catalog_for(&self.txn), catalog),
            |own| Arc::ptr_eq(own, catalog),
        )
    }

    pub fn has_followed(&self, catalog: &Arc<Catalog>) -> bool {
        self.followed.as_ptr() == Arc::as_ptr(catalog)
    }

    /// Call before reading or writing by `catalog`.
    pub fn follow_catalog(&mut self, catalog: &Arc<Catalog>) -> Result<()> {
        if !self.has_followed(catalog) {
            self.note_new_catalog();
            self.check_role(catalog)?;
            // That of an imported snapshot may be older than the leases.
            let latest = self.node.store.known().catalog.clone();
            let is_of_snapshot = self.transaction.pinned.is_some() && self.transaction.draft.is_none();
            self.leased.follow(
                if is_of_snapshot { &latest } else { catalog },
                &mut self.txn.leases,
                &self.node.host,
            );
            self.followed = Arc::downgrade(catalog);
        }
        Ok(())
    }

    /// Whether `error` may be due to an old `catalog`, which has now been replaced.
    pub async fn may_be_outdated(&mut self, error: &Error, catalog: &Arc<Catalog>) -> Result<bool> {
        if self.transaction.draft.is_none() && self.transaction.pinned.is_some() {
            // Its rights are the latest.
            if error.state.class() == "42" {
                self.confirm_rights().await?;
            }
            return Ok(!self.plans_from(catalog));
        } else if self.transaction.draft.is_some() {
            return self.catch_up_draft().await.map(|()| !self.plans_from(catalog));
        } else if error.state.as_str().starts_with("42") {
            self.node.store.refresh().await?;
        } else {
            self.node.confirm_catalog().await?;
        }
        let is_outdated = !self.plans_from(catalog);
        // The transaction ends with the columns that it began with, and its next try may have this one.
        if !is_outdated
            && !self.node.store.is_current(catalog)
            && error.state == lg_types::SqlState::UNDEFINED_COLUMN
        {
            return Err(lg_types::error!(
                SERIALIZATION_FAILURE,
                "a table has gained columns since this transaction began"
            ));
        }
        Ok(is_outdated)
    }

    /// Finds something in the catalog, or else in a fresh copy.
    pub async fn in_catalog<T>(&mut self, find: impl Fn(&Arc<Catalog>) -> Result<T>) -> Result<T> {
        loop {
            let catalog = self.catalog();
            self.check_role(&catalog)?;
            match find(&catalog) {
                Err(error) if Box::pin(self.may_be_outdated(&error, &catalog)).await? => {}
                found => return found,
            }
        }
    }

    pub async fn keep_statement(&mut self, name: &str, statement: Arc<Statement>) -> Result<()> {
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
        self.put_statement(name, statement).await;
        Ok(())
    }

    /// A prepared statement, planned for the present catalog.
    pub async fn named_statement(&mut self, name: &str) -> Result<Arc<Statement>> {
        let missing = || error!(INVALID_STATEMENT_NAME, "prepared statement \"{name}\" does not exist");
        let statement = self.statements.get(name).ok_or_else(missing)?.clone();
        match &statement.kind {
            Kind::Planned(planning) if self.reads_names_as(planning) => return Ok(statement),
            Kind::Utility(_) => return Ok(statement),
            Kind::Planned(_) | Kind::Shelved(_) => {}
        }
        let statement = Box::pin(self.prepare_again(&statement)).await?;
        self.put_statement(name, statement.clone()).await;
        Ok(statement)
    }

    /// How long a lease may be waited for.
    pub fn patience(&self) -> Wait {
        self.settings.lock_timeout.map_or(Wait::Forever, Wait::For)
    }
}
