//! Changes to the catalog, as part of the session's transaction.
//!
//! The first such statement leases the catalog's version row, so these transactions run one at a time. Each
//! statement edits a private [`Draft`], and the commit saves what differs. A change to a table also leases
//! the whole table and raises its layout version, so that its tablets refuse older plans.

mod alter;
mod column;
mod constraint;
mod dependents;
mod drop;
mod fill;
mod role;
mod sequence;
mod storage;
mod table;
mod view;

use std::sync::Arc;

use lg_catalog::{Access, Catalog, FIRST_OID, Oid, no_such_relation};
use lg_syntax::ast::{self, Define, RelationKind};
use lg_types::{Error, HashSet, Result, SqlState, TableId, error};

pub use self::fill::Fill;
use crate::resolve::{Origin, Resolver};
use crate::run::Output;
use crate::server::Node;
use crate::session::Session;
use crate::store;
use crate::syntax::{Admin, refuse};

const MAX_NAME_BYTES: usize = 63;

pub struct Draft {
    pub base: Arc<Catalog>,
    pub current: Arc<Catalog>,
    /// Storage that this transaction has made.
    created: Vec<TableId>,
}

impl Draft {
    /// For a transaction that has surely not committed.
    pub fn abandon(self, node: &Arc<Node>) {
        destroy(node, self.created);
    }
}

/// What this misses, the next change to the catalog sweeps up.
fn destroy(node: &Arc<Node>, storage: Vec<TableId>) {
    for id in storage {
        let gateway = node.gateway.clone();
        tokio::spawn(async move {
            if let Err(error) = gateway.drop_table(id).await {
                tracing::warn!(%id, %error, "unused storage could not be dropped yet");
            }
        });
    }
}

/// One statement's edit of the catalog.
struct Editor<'a> {
    session: &'a mut Session,
    catalog: Catalog,
}

impl Session {
    pub async fn define(&mut self, statement: &Define) -> Result<Output> {
        let mut editor = self.edit().await?;
        let output = editor.apply(statement).await?;
        editor.publish();
        Ok(output)
    }

    pub async fn administer(&mut self, admin: &Admin) -> Result<&'static str> {
        let mut editor = self.edit().await?;
        let tag = match admin {
            Admin::CreateRole { name, options } => {
                editor.create_role(name, options).map(|()| "CREATE ROLE")?
            }
            Admin::AlterRole { name, options } => editor.alter_role(name, options).map(|()| "ALTER ROLE")?,
            Admin::DropRoles { names, if_exists } => {
                editor.drop_roles(names, *if_exists).map(|()| "DROP ROLE")?
            }
            Admin::Grant(grant) => {
                editor.grant(grant).map(|()| if grant.revoke { "REVOKE" } else { "GRANT" })?
            }
        };
        editor.publish();
        Ok(tag)
    }

    /// Whether it loads a backup, whose definitions and rows were accepted once and must be again.
    pub fn is_restoring(&self) -> Result<bool> {
        if self.settings.restoring && !self.catalog().is_superuser(&self.role) {
            return Err(error!(INSUFFICIENT_PRIVILEGE, "only a superuser may use leasegrid.restoring"));
        }
        Ok(self.settings.restoring)
    }

    async fn edit(&mut self) -> Result<Editor<'_>> {
        self.venue.heavy().await;
        let first = self.transaction.is_blank();
        // A failed statement may have left some.
        self.transaction.fills.clear();
        self.begin_write("a change to the catalog").await?;
        if self.transaction.draft.is_none() {
            let wait = self.patience();
            let base = self.node.store.lock(&mut self.txn, wait).await?;
            if !first && self.transaction.catalog().is_some_and(|pinned| pinned.version != base.version) {
                return Err(error!(
                    SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent change to the catalog"
                ));
            }
            self.transaction.draft = Some(Draft { current: base.clone(), base, created: Vec::new() });
        }
        Ok(Editor { catalog: Catalog::clone(&self.catalog()), session: self })
    }

    pub async fn commit_draft(&mut self, draft: Draft) -> Result<()> {
        // Storage is made only under the lease that this commit confirms. So whatever exists by now and is not
        // in the new catalog belongs to nobody, whether it was dropped here or left by a node that died.
        let tables = draft.current.tables.values();
        let named: HashSet<_> =
            tables.flat_map(|table| table.indexes.iter().map(|index| index.id).chain([table.id])).collect();
        let map = self.node.control.map();
        let unused =
            map.tables.keys().copied().filter(|id| *id != TableId::CATALOG && !named.contains(id)).collect();
        let result = match store::save(&mut self.txn, &draft.base, &draft.current).await {
            Ok(()) => self.txn.commit().await,
            Err(error) => {
                self.txn.rollback().await;
                Err(error)
            }
        };
        match &result {
            Ok(()) => {
                self.node.announce(&draft.base, &draft.current).await;
                destroy(&self.node, unused);
            }
            Err(error) if error.state == SqlState::OUTCOME_UNKNOWN => {}
            Err(_) => draft.abandon(&self.node),
        }
        result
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
    let stem = parts.join("_");
    let numbered = |number: u32| {
        let suffix = if number == 0 { format!("_{suffix}") } else { format!("_{suffix}{number}") };
        format!("{}{suffix}", &stem[..stem.floor_char_boundary(MAX_NAME_BYTES - suffix.len())])
    };
    (0..).map(numbered).find(|name| !taken(name)).unwrap_or_default()
}

impl Editor<'_> {
    async fn apply(&mut self, statement: &Define) -> Result<Output> {
        let tag = match statement {
            Define::CreateTable(create) => return self.create_table(create).await,
            Define::CreateIndex(create) => self.create_index(create).await.map(|()| "CREATE INDEX")?,
            Define::CreateView(create) => self.create_view(create).await.map(|()| "CREATE VIEW")?,
            Define::CreateSequence { name, if_not_exists, options } => {
                let name = name.relation()?;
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
                    self.alter_sequence(&name, options)?;
                }
                "ALTER SEQUENCE"
            }
            Define::RenameIndex { name, if_exists, to } => {
                if let Some(name) = self.existing(name, *if_exists, no_such_relation)? {
                    refuse([(self.catalog.access(&name).is_some(), "ALTER INDEX on anything but an index")])?;
                    self.rename_index(&name, to).await?;
                }
                "ALTER INDEX"
            }
            Define::SetOwner { kind, name, if_exists, owner } => {
                if let Some(name) = self.existing(name, *if_exists, no_such_relation)? {
                    self.set_owner(&name, &self.role_or_own(owner))?;
                }
                if *kind == RelationKind::View { "ALTER VIEW" } else { "ALTER SEQUENCE" }
            }
            Define::Reindex { table } => self.reindex(&table.relation()?).await.map(|()| "REINDEX")?,
            Define::Truncate { tables, restart_identity } => {
                self.truncate(tables, *restart_identity).await.map(|()| "TRUNCATE TABLE")?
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
    ) -> Result<Option<String>> {
        let missing = match name.relation() {
            Ok(name) if self.catalog.has_relation(&name) => return Ok(Some(name)),
            Ok(own) if name.qualifier.is_empty() && lg_reflect::table(None, &own).is_some() => {
                return Err(error!(
                    INSUFFICIENT_PRIVILEGE,
                    "permission denied: \"{own}\" is a system catalog"
                ));
            }
            Ok(name) => absent(&name),
            Err(error) if error.state == SqlState::INVALID_SCHEMA_NAME => error,
            Err(error) => return Err(error),
        };
        self.missing(missing, if_exists).map(|()| None)
    }

    fn resolver(&mut self) -> Result<Resolver<'_>> {
        let restoring = self.session.is_restoring()?;
        let origin = if restoring { Origin::Stored } else { Origin::Statement(self.session.context()) };
        Ok(Resolver { catalog: &self.catalog, origin })
    }

    fn role_or_own(&self, role: &Option<String>) -> String {
        role.clone().unwrap_or_else(|| self.session.role.to_string())
    }

    /// Makes the edits so far visible to the transaction's statements.
    fn publish(&mut self) {
        self.catalog.version += 1;
        if let Some(draft) = &mut self.session.transaction.draft {
            draft.current = Arc::new(self.catalog.clone());
        }
    }

    /// The version only has to rise, so it also numbers the objects.
    fn new_oid(&mut self) -> Oid {
        self.catalog.version += 1;
        FIRST_OID.wrapping_add(self.catalog.version as Oid)
    }

    fn own_access(&self) -> Access {
        Access { owner: self.session.role.to_string(), ..Access::default() }
    }

    /// `false` if the name is taken and that is no error.
    fn may_create(&mut self, name: &str, if_not_exists: bool) -> Result<bool> {
        let role = &self.session.role;
        if !self.catalog.roles.values().any(|other| other.create && self.catalog.acts_as(role, &other.name)) {
            return Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied for schema public"));
        }
        self.name_is_free(name, if_not_exists)
    }

    fn name_is_free(&mut self, name: &str, if_not_exists: bool) -> Result<bool> {
        check_name(name)?;
        let taken = self.catalog.has_relation(name);
        match (taken, if_not_exists) {
            (true, false) => return Err(error!(DUPLICATE_TABLE, "relation \"{name}\" already exists")),
            (true, true) => self.session.notice(format!("relation \"{name}\" already exists, skipping")),
            (false, _) => {}
        }
        Ok(!taken)
    }

    fn check_owner(&self, relation: &str) -> Result<()> {
        let access = self.catalog.access(relation).ok_or_else(|| no_such_relation(relation))?;
        match self.catalog.acts_as(&self.session.role, &access.owner) {
            true => Ok(()),
            false => Err(error!(INSUFFICIENT_PRIVILEGE, "must be owner of relation {relation}")),
        }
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
