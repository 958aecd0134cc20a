//! Changes to the catalog, as part of the session's transaction.
//!
//! The first such statement leases the catalog's definitions, so these transactions run one at a time. Each
//! statement edits a private [`Draft`], and the commit saves what differs. A change to a table also leases
//! the whole table (see `reach`) and raises its layout version, so that its tablets refuse older plans.
//!
//! `CREATE TABLE AS` and an index's build do their long work first, and take that lease only at the end.
//! A superuser who takes rights away can do without it: see `rebase`.

mod ahead;
mod alter;
mod aside;
mod build;
mod column;
mod comment;
mod constraint;
mod courtesy;
mod database;
mod dependents;
mod domain;
mod drop;
mod effects;
mod enums;
mod extension;
mod feed;
mod fill;
mod foreign_key;
mod generated;
mod index;
mod materialized;
mod publication;
mod reach;
mod rebase;
mod rename;
pub mod retention;
mod role;
mod routine;
mod schema;
mod sequence;
mod steps;
mod storage;
mod sweeper;
mod table;
mod temporary;
mod trigger;
mod user_type;
mod view;

use std::sync::Arc;
use std::time::Duration;

use lg_catalog::{
    Access, Catalog, Change, Class, Entry, FIRST_OID, FullName, MAX_NAME_BYTES, Oid, Privilege, Role,
    no_such_relation,
};
use lg_syntax::ast::{self, Define, ObjectKind, RelationKind};
use lg_txn::Wait;
use lg_types::{Error, Result, SqlState, TableId, error};

use self::build::Build;
pub use self::fill::Fill;
pub use self::rebase::is_temporary;
pub use self::sweeper::sweep_temporary_schemas;
pub use self::temporary::end_temporary_tables;
use crate::driver::{Attempt, Executor};
use crate::resolve::{Origin, Resolver};
use crate::run::Output;
use crate::server::Node;
use crate::session::Session;
use crate::settings::Isolation;
use crate::store;
use crate::syntax::{Admin, Grant};
use crate::system::Vocabulary;

/// How long a change that takes rights away waits for the lease on definitions. With that lease, its transaction
/// cannot deadlock with another if it goes on to define something.
const REVOKING_PATIENCE: Duration = Duration::from_millis(500);

pub struct Draft {
    pub base: Arc<Catalog>,
    pub current: Arc<Catalog>,
    /// Storage that this transaction has made.
    pub created: Vec<TableId>,
    /// The [`unused_storage`], once it is saved.
    unused: Vec<TableId>,
    /// Those that it has changed since it last read rows. See [`Session::close_views`].
    pub views_to_close: Vec<Oid>,
    pub steps: Vec<steps::Step>,
    lease: Lease,
    /// For the storage that it makes without a lease.
    guard: Option<Box<ahead::Guard>>,
    /// Its statements see what other transactions define meanwhile.
    follows_others: bool,
}

/// What a draft holds of the catalog, by what it has changed.
#[derive(Clone, Copy, PartialEq)]
enum Lease {
    /// Only temporary objects, or the default privileges of a role that may define nothing.
    Nothing,
    /// It has let go of the definitions: see `aside`.
    Aside,
    /// It has only taken rights away.
    Version,
    Definitions,
}

impl Draft {
    pub fn holds_catalog(&self) -> bool {
        matches!(self.lease, Lease::Version | Lease::Definitions)
    }

    /// For a transaction that has surely not committed.
    pub fn abandon(self, node: &Arc<Node>) {
        destroy(node, self.created);
    }
}

/// For storage that no committed catalog has named, or whose changes nobody reads.
fn destroy(node: &Arc<Node>, storage: Vec<TableId>) {
    for id in storage {
        let gateway = node.gateway.clone();
        drop_later(id, async move { gateway.drop_table(id).await });
    }
}

/// What this misses, the next change to the catalog sweeps up.
fn drop_later(id: TableId, dropping: impl Future<Output = Result<()>> + Send + 'static) {
    tokio::spawn(async move {
        if let Err(error) = dropping.await {
            tracing::warn!(%id, %error, "unused storage could not be dropped yet");
        }
    });
}

/// One statement's edit of the catalog.
struct Editor<'a> {
    session: &'a mut Session,
    attempt: &'a mut Attempt,
    catalog: Catalog,
    /// The same, without this statement's edits.
    before: Catalog,
    /// The draft's base when that was copied. The draft itself may be rebased while the statement runs.
    base: Option<Arc<Catalog>>,
    /// Its transaction had done nothing before.
    is_first: bool,
    /// The statement needs no lease on the catalog before its commit.
    is_private: bool,
    /// It says `CONCURRENTLY`.
    is_concurrent: bool,
    /// Indexes that were built ahead.
    built: Option<Build>,
    /// As [`Resolver::copied`].
    copied: String,
}

impl Executor<'_> {
    pub async fn define(&mut self, written: &Define) -> Result<Output> {
        let (statement, concurrently) = match written {
            Define::Concurrently(_) if !self.session.is_outside_block() => {
                return Err(error!(ACTIVE_TRANSACTION, "CONCURRENTLY cannot run inside a transaction block"));
            }
            Define::CreateDatabase { .. } | Define::DropObjects { kind: ObjectKind::Database, .. }
                if !self.session.is_outside_block() && !self.session.is_restoring()? =>
            {
                return Err(error!(
                    ACTIVE_TRANSACTION,
                    "a database cannot be created or dropped inside a transaction block"
                ));
            }
            Define::DiscardTemporary
                if self
                    .session
                    .temporary
                    .is_none_or(|own| self.session.catalog().contents(own).next().is_none()) =>
            {
                return Ok(Output::done("DISCARD TEMP"));
            }
            Define::Concurrently(plain) => (&**plain, true),
            plain => (plain, false),
        };
        if !database::defines_outside(statement) {
            self.session.check_not_by_alias()?;
        }
        let has_query = matches!(
            statement,
            Define::CreateTable(ast::CreateTable { query: Some(_), .. })
                | Define::CreateMaterializedView { .. }
                | Define::Refresh { .. }
        );
        if concurrently || self.attempt.alone && !has_query {
            // It shows no rows, so nothing is owed to a snapshot.
            self.session.transaction.level = Isolation::ReadCommitted;
        }
        let mut editor = self.begin_edit().await?;
        editor.is_concurrent = concurrently;
        editor.is_private = editor.is_private_change(statement);
        if !editor.is_private && editor.is_powerless().await? {
            // It is refused, or finds nothing to do.
            let output = editor.apply(statement).await?;
            return editor.check_no_effect().map(|()| output);
        }
        ahead::await_loads(editor.session, statement).await?;
        let has_first_rows = matches!(statement, Define::CreateTable(_)) && has_query && !editor.is_private;
        if has_first_rows {
            editor.read_catalog().await?;
            editor.session.transaction.publishes_first_rows |= editor.publishes_new_tables();
        }
        if editor.is_private {
            editor.lease_catalog().await?;
        } else if has_query && editor.session.transaction.may_fill() {
            editor.read_catalog().await?;
        } else {
            if concurrently {
                editor.lease_to_drop(statement).await?;
            }
            Box::pin(editor.build_indexes_ahead(statement)).await?;
            editor.lease_named_views(statement).await?;
            editor.lease_catalog().await?;
        }
        let output = editor.apply(statement).await?;
        // A fill's rows are no changes, so no slot would send them.
        if has_first_rows && editor.session.transaction.may_fill() && editor.publishes_new_tables() {
            return Err(error!(
                SERIALIZATION_FAILURE,
                "all tables were published while this one was being filled"
            ));
        }
        editor.follow_renames();
        editor.check_effects(statement)?;
        editor.publish_and_lease_views().await?;
        Ok(output)
    }

    pub async fn administer(&mut self, admin: &Admin) -> Result<&'static str> {
        if !database::administers_outside(admin) {
            self.session.check_not_by_alias()?;
        }
        let revokes = !matches!(
            admin,
            Admin::CreateRole { .. }
                | Admin::Grant(Grant { revoke: false, .. } | Grant { on: ast::GrantOn::Future { .. }, .. })
        );
        let mut editor = self.begin_edit_of(!revokes).await?;
        let is_powerless = editor.is_powerless().await?;
        let own_role =
            if is_powerless && let Admin::AlterRole { name, .. } = admin { Some(name) } else { None };
        editor.is_private = is_powerless || editor.is_private_grant(admin);
        if revokes && !editor.is_private && editor.catalog.is_superuser(&editor.session.role) {
            editor.lease_to_revoke().await?;
        } else if own_role.is_none() {
            editor.lease_catalog().await?;
        }
        let tag = match admin {
            Admin::CreateRole { name, options } => {
                editor.create_role(name, options).map(|()| "CREATE ROLE")?
            }
            Admin::AlterRole { name, options } => editor.alter_role(name, options).map(|()| "ALTER ROLE")?,
            Admin::DropRoles { names, if_exists } => {
                editor.drop_roles(names, *if_exists)?;
                editor.lease_dropped_roles().await.map(|()| "DROP ROLE")?
            }
            Admin::Grant(grant) => editor.grant(grant).map(|()| match grant.on {
                ast::GrantOn::Future { .. } => "ALTER DEFAULT PRIVILEGES",
                ast::GrantOn::Roles(_) if grant.revoke => "REVOKE ROLE",
                ast::GrantOn::Roles(_) => "GRANT ROLE",
                _ if grant.revoke => "REVOKE",
                _ => "GRANT",
            })?,
        };
        match own_role {
            Some(name) => editor.session.transaction.new_password = editor.catalog.role(name).cloned(),
            None => editor.publish(),
        }
        Ok(tag)
    }

    /// Until [`Editor::lease_catalog`], its catalog is only a copy, and its edits are not kept.
    async fn begin_edit(&mut self) -> Result<Editor<'_>> {
        self.begin_edit_of(true).await
    }

    async fn begin_edit_of(&mut self, definitions: bool) -> Result<Editor<'_>> {
        self.session.venue.heavy().await;
        let is_first = self.session.transaction.is_blank();
        // A failed statement may have left some.
        self.session.transaction.fills.clear();
        self.begin_change("a change to the catalog").await?;
        self.session.catch_up_draft().await?;
        self.session.check_login(&self.session.node.store.known().catalog)?;
        let wait = self.session.patience();
        if let Some(draft) = self
            .session
            .transaction
            .draft
            .as_mut()
            .filter(|draft| definitions && draft.lease == Lease::Version)
        {
            self.session.node.store.lock_definitions(&mut self.session.txn, wait).await?;
            draft.lease = Lease::Definitions;
        }
        Ok(Editor { is_first, ..Editor::new(self.session, self.attempt) })
    }
}

/// Gives its role the password of `changed`. Call just before the commit.
pub async fn save_password(session: &mut Session, changed: &Role) -> Result<()> {
    // No other definition is read, so the transaction's own catalog may be old.
    let mut attempt = Attempt::default();
    let mut editor = Editor { is_first: true, ..Editor::new(session, &mut attempt) };
    editor.lease_catalog().await?;
    editor.session.check_role(&editor.catalog)?;
    editor.change_role(&changed.name, |role| role.verifier.clone_from(&changed.verifier))?;
    editor.publish();
    Ok(())
}

/// Follows [`save_draft`].
pub async fn commit_draft(session: &mut Session, draft: Draft) -> Result<()> {
    let result = session.txn.commit().await;
    let may_be_saved = result.as_ref().err().is_none_or(|error| error.state == SqlState::OUTCOME_UNKNOWN);
    if may_be_saved && session.temporary.is_some_and(|schema| draft.current.entry(schema).is_some()) {
        session.temporary_since.get_or_insert(draft.current.version);
    }
    match &result {
        Ok(()) => {
            session.node.announce(&draft.base, &draft.current).await;
            retention::after_commit(&session.node, &draft);
        }
        Err(_) if may_be_saved => session.node.announce(&draft.base, &draft.current).await,
        Err(_) => draft.abandon(&session.node),
    }
    result
}

/// What can be destroyed once `draft` has committed.
async fn unused_storage(
    session: &mut Session,
    Draft { base, current, created, lease, .. }: &Draft,
) -> Vec<TableId> {
    let is_unused = |id: &TableId| *id != TableId::CATALOG && current.table_in(*id).is_none();
    let replaced = base.edits(current).filter_map(|edit| edit.old).flat_map(Entry::storage);
    let unused = Vec::from_iter(replaced.chain(created.iter().copied()).filter(is_unused));
    // Storage is made only under a guard, or under the lease that this commit confirms. So without guards,
    // whatever else exists by now and is not in the new catalog was left by a node that died.
    let sweeps = *lease == Lease::Definitions
        && current.version != base.version
        && session.node.control.map().tables.len() != 1 + current.storage_count() + unused.len();
    if sweeps && let Some(kept) = ahead::kept_unnamed(session).await {
        session
            .node
            .control
            .map()
            .tables
            .keys()
            .copied()
            .filter(|id| is_unused(id) && !kept.contains(id))
            .collect()
    } else {
        unused
    }
}

/// Adds it to the transaction's writes.
pub async fn save_draft(session: &mut Session, draft: &mut Draft) -> Result<()> {
    session.close_views(&draft.views_to_close).await?;
    let wait = session.patience();
    let (base, current) = (&draft.base, &draft.current);
    if !draft.holds_catalog() && !base.changes(current).all(|change| is_temporary(change, base, current)) {
        session.node.store.lock_definitions(&mut session.txn, wait).await?;
    }
    crate::replication::await_slots(&session.node, base, current, wait).await?;
    draft.rebase(&session.node.store.lock_version(&mut session.txn, wait).await?)?;
    let is_new_temporary = |own: Change| own.old.is_none() && is_temporary(own, &draft.base, &draft.current);
    if *session.role != *crate::ADMIN && draft.base.edits(&draft.current).any(is_new_temporary) {
        ahead::hold_own_role(session).await?;
    }
    if let Some(guard) = draft.guard.take() {
        guard.hand_over(draft.base.version).await?;
    }
    if draft.current.version == draft.base.version && draft.base.changes(&draft.current).next().is_some() {
        Arc::make_mut(&mut draft.current).version += 1;
    }
    draft.unused = unused_storage(session, draft).await;
    publication::publish_new_tables(draft)?;
    crate::replication::check_can_be_sent(session, draft).await?;
    feed::mark_new_shapes(session, draft)?;
    retention::before_commit(&session.node, draft, session.transaction.first_feed_storage).await?;
    publication::note_joins(&session.node, draft);
    if !matches!(session.is_restoring(), Ok(true)) {
        store::check_size(&draft.base, &draft.current)?;
    }
    store::save(&mut session.txn, &draft.base, &draft.current).await?;
    session.node.end_all_trust(&mut session.txn, &draft.base, &draft.current).await
}

fn alter_tag(kind: RelationKind) -> &'static str {
    match kind {
        RelationKind::Table => "ALTER TABLE",
        RelationKind::Index => "ALTER INDEX",
        RelationKind::View => "ALTER VIEW",
        RelationKind::MaterializedView => "ALTER MATERIALIZED VIEW",
        RelationKind::Sequence => "ALTER SEQUENCE",
    }
}

fn check_name(name: &str) -> Result<()> {
    match name.len() {
        0 => Err(error!(SYNTAX_ERROR, "a name must not be empty")),
        1..=MAX_NAME_BYTES => Ok(()),
        _ => Err(error!(NAME_TOO_LONG, "the name \"{name}\" is longer than {MAX_NAME_BYTES} bytes")),
    }
}

/// A name such as `orders_id_seq`, with a number after it if that is taken.
fn free_name(parts: &[&str], suffix: &str, taken: impl Fn(&str) -> bool) -> String {
    lg_catalog::default_names(parts, suffix).find(|name| !taken(name)).unwrap_or_default()
}

impl<'a> Editor<'a> {
    fn new(session: &'a mut Session, attempt: &'a mut Attempt) -> Editor<'a> {
        let base = session.transaction.draft.as_ref().map(|draft| draft.base.clone());
        let catalog = session.searched_catalog();
        Editor {
            before: catalog.clone(),
            catalog,
            base,
            session,
            attempt,
            is_first: false,
            is_private: false,
            is_concurrent: false,
            built: None,
            copied: String::new(),
        }
    }

    fn executor(&mut self) -> Executor<'_> {
        Executor { session: self.session, attempt: self.attempt }
    }

    /// Brings its copy up to date.
    async fn read_catalog(&mut self) -> Result<()> {
        if self.session.transaction.draft.is_none() {
            self.session.node.store.initialize().await?;
            let latest = self.session.node.store.refresh().await?;
            self.session.check_login(&latest)?;
            self.catalog = latest.searched_by(self.session.search());
            self.before = self.catalog.clone();
        }
        Ok(())
    }

    /// Whether its role can change nothing but its own password. Such a role is never left holding the catalog's
    /// lease, for which every `REVOKE` would wait.
    async fn is_powerless(&mut self) -> Result<bool> {
        if self.session.transaction.holds_catalog() || *self.session.role == *crate::ADMIN {
            return Ok(false);
        }
        self.read_catalog().await?;
        Ok(!self.catalog.may_define(&self.session.role))
    }

    /// Starts its edits afresh from the catalog as it is now, unless the transaction has leased that already.
    async fn lease_catalog(&mut self) -> Result<()> {
        let (wait, session) = (self.session.patience(), &mut *self.session);
        if session.transaction.draft.as_ref().is_some_and(|draft| self.is_private || draft.holds_catalog()) {
            return Ok(());
        }
        let lease = match self.is_private {
            true => session.node.store.initialize().await.map(|()| Lease::Nothing)?,
            false => session
                .node
                .store
                .lock_definitions(&mut session.txn, wait)
                .await
                .map(|()| Lease::Definitions)?,
        };
        let base = session.node.store.refresh().await?;
        self.start_draft(base, lease)
    }

    /// The same, but it passes a transaction that holds the definitions. That one then commits after it.
    async fn lease_to_revoke(&mut self) -> Result<()> {
        let (wait, session) = (self.session.patience(), &mut *self.session);
        if session.transaction.holds_catalog() {
            return Ok(());
        }
        let (store, txn) = (&session.node.store, &mut session.txn);
        let lease = match store.lock_definitions(txn, Wait::For(REVOKING_PATIENCE)).await {
            Err(taken) if taken.state == SqlState::LOCK_NOT_AVAILABLE => Lease::Version,
            locked => locked.map(|()| Lease::Definitions)?,
        };
        store.lock_rights(txn, wait).await?;
        // Temporary tables and archives wait for the version, so only one that passes another holds that from here on.
        let base = match lease {
            Lease::Version => store.lock_version(txn, wait).await?,
            _ => store.refresh().await?,
        };
        self.start_draft(base, lease)
    }

    fn start_draft(&mut self, base: Arc<Catalog>, lease: Lease) -> Result<()> {
        self.session.check_login(&base)?;
        let (search, transaction) = (self.session.search(), &mut self.session.transaction);
        let is_outdated = |pinned: &Arc<Catalog>| {
            pinned.version != base.version
                && !pinned.changes(&base).all(|change| is_temporary(change, pinned, &base))
        };
        if !self.is_first && transaction.draft.is_none() && transaction.catalog().is_some_and(is_outdated) {
            return Err(rebase::concurrent_change());
        }
        let follows_others = lease == Lease::Nothing && transaction.follows_catalog();
        let (current, created) = (base.clone(), Vec::new());
        let draft = transaction.draft.get_or_insert(Draft {
            base: base.clone(),
            current,
            created,
            unused: Vec::new(),
            views_to_close: Vec::new(),
            steps: Vec::new(),
            lease,
            guard: None,
            follows_others,
        });
        draft.rebase(&base)?;
        (draft.lease, draft.follows_others) = (lease, follows_others);
        (self.catalog, self.base) = (draft.current.searched_by(search), Some(draft.base.clone()));
        self.before = self.catalog.clone();
        Ok(())
    }

    async fn apply(&mut self, statement: &Define) -> Result<Output> {
        ahead::changed_by(statement).iter().try_for_each(|name| self.check_not_system(name))?;
        self.check_nothing_deferred(statement)?;
        let tag = match statement {
            Define::CreateTable(create) => return self.create_table(create).await,
            Define::Concurrently(_) => return Err(Error::internal("CONCURRENTLY is nested")),
            Define::CreateIndex(create) => self.create_index(create).await.map(|()| "CREATE INDEX")?,
            Define::CreateView(create) => self.create_view(create).await.map(|()| "CREATE VIEW")?,
            Define::CreateSequence { name, if_not_exists, options } => {
                let name = self.new_name(name)?;
                if self.may_create(&name, *if_not_exists)? {
                    self.create_sequence(&name, options, None)?;
                }
                "CREATE SEQUENCE"
            }
            Define::AlterTable { name, if_exists, changes } => {
                if let Some(name) = self.existing(name, *if_exists, no_such_relation)? {
                    self.alter_table(&name, changes).await?;
                }
                "ALTER TABLE"
            }
            Define::AlterSequence { name, if_exists, options } => {
                if let Some(name) = self.existing(name, *if_exists, no_such_relation)? {
                    self.alter_sequence(&name, options).await?;
                }
                "ALTER SEQUENCE"
            }
            Define::Rename { kind, name, if_exists, to } => {
                if let Some(name) = self.existing(name, *if_exists, no_such_relation)? {
                    self.rename(*kind, &name, to).await?;
                }
                alter_tag(*kind)
            }
            Define::CreateSchema { name, owner, if_not_exists } => {
                self.create_schema(name, owner, *if_not_exists).map(|()| "CREATE SCHEMA")?
            }
            Define::CreateDatabase { name, owner, letters } => {
                self.create_database(name, owner, *letters).map(|()| "CREATE DATABASE")?
            }
            Define::SetLetters { database, letters } => {
                self.set_letters(database, *letters).map(|()| "ALTER DATABASE")?
            }
            Define::ConfigureDatabase { name, preset } => {
                self.configure_database(name, preset).map(|()| "ALTER DATABASE")?
            }
            Define::SetSchema { kind, name, if_exists, schema } => {
                if let Some(name) = self.existing(name, *if_exists, no_such_relation)? {
                    self.move_relation(*kind, &name, schema).await?;
                }
                alter_tag(*kind)
            }
            Define::DiscardTemporary => self.discard_temporary().await.map(|()| "DISCARD TEMP")?,
            Define::CreateMaterializedView { table, query } => {
                return self.create_materialized_view(table, query).await;
            }
            Define::Refresh { view, skips_data } => self
                .refresh(&view.relation(&self.catalog)?, *skips_data)
                .await
                .map(|()| "REFRESH MATERIALIZED VIEW")?,
            Define::CreateRoutine(create) => {
                let tag = self.create_routine(create)?;
                self.renew_folded_triggers().await.map(|()| tag)?
            }
            Define::AlterRoutine { name, change } => {
                let tag = self.alter_routine(name, change)?;
                self.renew_folded_triggers().await.map(|()| tag)?
            }
            Define::Trigger { name, table, change } => self.change_trigger(name, table, change).await?,
            Define::DropRoutines { kind, names, if_exists, cascade } => {
                self.drop_routines(names, *if_exists, *cascade).await?;
                ["DROP FUNCTION", "DROP PROCEDURE", "DROP ROUTINE"][*kind as usize]
            }
            Define::CreateComposite { name, fields } => {
                self.create_composite(name, fields).await.map(|()| "CREATE TYPE")?
            }
            Define::CreateEnum { name, labels } => {
                self.create_enum(name, labels).await.map(|()| "CREATE TYPE")?
            }
            Define::CreateDomain(create) => self.create_domain(create).await.map(|()| "CREATE DOMAIN")?,
            Define::CreateExtension(create) => self.create_extension(create).map(|()| "CREATE EXTENSION")?,
            Define::CreatePublication(create) => {
                self.create_publication(create).await.map(|()| "CREATE PUBLICATION")?
            }
            Define::AlterPublication { name, change } => {
                self.alter_publication(name, change).await.map(|()| "ALTER PUBLICATION")?
            }
            Define::AlterType { kind, name, change } => self.alter_type(*kind, name, change).await?,
            Define::DropObjects { kind, names, if_exists, cascade } => {
                self.drop_objects(*kind, names, *if_exists, *cascade).await?
            }
            Define::Comment { on, text } => self.comment(on, text.as_deref()).map(|()| "COMMENT")?,
            Define::SetOwner { kind, name, if_exists, owner } => {
                if let Some(name) = self.existing(name, *if_exists, no_such_relation)? {
                    self.set_owner(&name, &self.role_or_own(owner))?;
                }
                alter_tag(*kind)
            }
            Define::Reindex { table } => {
                self.reindex(&table.relation(&self.catalog)?).await.map(|()| "REINDEX")?
            }
            Define::Truncate { tables, restart_identity, cascade } => {
                let names = self.truncated_together(tables, *cascade)?;
                self.fire_for_truncate(&names).await?;
                self.truncate(names, *restart_identity).await.map(|()| "TRUNCATE TABLE")?
            }
            Define::Drop { kind, names, if_exists, cascade } => {
                self.drop_all(*kind, names, *if_exists, *cascade).await?
            }
        };
        Ok(Output::done(tag))
    }

    /// The relation's name, or `None` if it is missing and that is no error.
    fn existing(
        &mut self,
        name: &ast::Name,
        if_exists: bool,
        absent: impl Fn(&str) -> Error,
    ) -> Result<Option<FullName>> {
        self.check_not_system(name)?;
        let missing = match name.relation(&self.catalog) {
            Ok(name) if self.catalog.has_relation(&name) => return Ok(Some(name)),
            Ok(name) => absent(&name),
            Err(error) if error.state == SqlState::INVALID_SCHEMA_NAME => error,
            Err(error) => return Err(error),
        };
        self.missing(missing, if_exists).map(|()| None)
    }

    /// A backup names its relations without their schema.
    fn check_not_system(&self, name: &ast::Name) -> Result<()> {
        if Vocabulary::beside(&self.catalog).is_system_table(name) && !self.session.is_restoring()? {
            return Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied: \"{name}\" is a system catalog"));
        }
        Ok(())
    }

    fn resolver(&mut self) -> Result<Resolver<'_>> {
        let origin = match self.session.is_restoring()? {
            true if self.session.settings.restoring_older => Origin::Older,
            true => Origin::Stored,
            false => Origin::Statement(self.session.context()),
        };
        Ok(Resolver { catalog: &self.catalog, origin, copied: &self.copied })
    }

    fn role_or_own(&self, role: &Option<String>) -> String {
        role.clone().unwrap_or_else(|| self.session.role.to_string())
    }

    /// Makes the edits so far visible to the transaction's statements.
    fn publish(&mut self) {
        self.note_new_shapes();
        // A draft that others can pass must not have the version of one of theirs.
        self.catalog.version += u64::from(!self.is_private);
        if let Some((draft, base)) = self.session.transaction.draft.as_mut().zip(self.base.clone()) {
            (draft.base, draft.current) = (base, Arc::new(self.catalog.searched_by(Default::default())));
        }
    }

    /// The version only has to rise, so it also numbers the objects.
    fn new_oid(&mut self) -> Oid {
        if self.is_private {
            return self.temporary_oid();
        }
        self.catalog.version += 1;
        FIRST_OID.wrapping_add(self.catalog.version as Oid)
    }

    fn own_access(&self) -> Access {
        Access::owned_by(&self.session.role)
    }

    /// For a new relation.
    fn first_access(&self, class: Class, name: &FullName) -> Access {
        self.catalog.first_access(&self.session.role, class, name.schema)
    }

    fn new_name(&mut self, written: &ast::Name) -> Result<FullName> {
        if self.catalog.search.makes_temporary(&written.qualifier) {
            return Ok(FullName::new(self.temporary_schema()?, &written.name));
        }
        self.catalog.place(&written.qualifier, &written.name)
    }

    /// `false` if the name is taken and that is no error.
    fn may_create(&mut self, name: &FullName, if_not_exists: bool) -> Result<bool> {
        self.check_may_create(name.schema)?;
        self.check_no_type(name)?;
        self.name_is_free(name, if_not_exists)
    }

    fn check_may_create(&self, schema: Oid) -> Result<()> {
        self.catalog.check_schema(&self.session.role, schema, Privilege::Create)
    }

    fn name_is_free(&mut self, name: &FullName, if_not_exists: bool) -> Result<bool> {
        check_name(name)?;
        let taken = self.catalog.has_relation(name);
        match (taken, if_not_exists) {
            (true, false) => return Err(error!(DUPLICATE_TABLE, "relation \"{name}\" already exists")),
            (true, true) => self.session.notice(format!("relation \"{name}\" already exists, skipping")),
            (false, _) => {}
        }
        Ok(!taken)
    }

    fn check_owner(&self, relation: &FullName) -> Result<()> {
        let access = self.catalog.access(relation).ok_or_else(|| no_such_relation(relation))?;
        self.catalog.check_schema(&self.session.role, relation.schema, Privilege::Usage)?;
        match self.catalog.acts_as(&self.session.role, &access.owner) {
            true => Ok(()),
            false => Err(error!(INSUFFICIENT_PRIVILEGE, "must be owner of relation {relation}")),
        }
    }

    /// PostgreSQL's `MAINTAIN`.
    fn check_may_maintain(&self, relation: &FullName) -> Result<()> {
        self.catalog.check_privilege(&self.session.role, relation, Privilege::Usage)
    }

    /// With `IF EXISTS`, a missing object is only worth a notice.
    fn missing(&mut self, error: Error, if_exists: bool) -> Result<()> {
        if !if_exists {
            return Err(error);
        }
        self.session.notice(format!("{}, skipping", error.message));
        Ok(())
    }
}
