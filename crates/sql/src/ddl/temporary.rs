//! Temporary tables, views and sequences (journal/temporary-tables.md).
//!
//! They are ordinary entries, in a schema that only one session can name. So changing them needs no lease on the
//! catalog's definitions: the draft follows the others' changes until it commits.

use std::slice::from_ref;

use lg_catalog::{Access, Entry, Oid, OnCommit, Privilege, Read, Schema, TEMPORARY_OIDS, TEMPORARY_SCHEMA};
use lg_syntax::ast::{self, Commented, Define, Name, ObjectKind, RelationKind};
use lg_types::{Result, error};

use super::{Editor, ahead};
use crate::driver::Attempt;
use crate::resolve::{Origin, Resolver};
use crate::session::Session;
use crate::syntax::{Admin, Grant, GrantOn};

/// For one session. Any role may make them, and every node holds their definitions.
const MAX_OBJECTS: usize = 1000;

impl Editor<'_> {
    /// Whether it concerns only what is temporary.
    pub(super) fn is_private_change(&mut self, statement: &Define) -> bool {
        match statement {
            Define::DiscardTemporary => true,
            Define::CreateView(view) if self.reads_temporary(&view.query) => true,
            Define::CreateTable(ast::CreateTable { name, .. })
            | Define::CreateView(ast::CreateView { name, .. })
            | Define::CreateSequence { name, .. }
            | Define::CreateComposite { name, .. }
            | Define::CreateEnum { name, .. } => self.catalog.search.makes_temporary(&name.qualifier),
            Define::CreateRoutine(create) => self.catalog.search.makes_temporary(&create.name.qualifier),
            Define::DropRoutines { names, .. } => self.are_temporary_routines(names),
            Define::AlterRoutine { name, .. } | Define::Comment { on: Commented::Routine(name), .. } => {
                self.are_temporary_routines(from_ref(name))
            }
            Define::CreateDomain(domain) => self.catalog.search.makes_temporary(&domain.name.qualifier),
            Define::AlterSequence { name, .. }
            | Define::SetOwner { name, .. }
            | Define::Comment {
                on:
                    Commented::Relation(_, name)
                    | Commented::Column(name, _)
                    | Commented::Constraint(name, _)
                    | Commented::Trigger(name, _),
                ..
            } => self.are_temporary_relations(from_ref(name)),
            Define::AlterType { kind, name, .. }
            | Define::Comment { on: Commented::Object(kind, name), .. } => {
                self.are_temporary_types(*kind, from_ref(name))
            }
            Define::DropObjects { kind, names, .. } => self.are_temporary_types(*kind, names),
            _ => self.are_temporary_relations(ahead::changed_by(statement)),
        }
    }

    pub(super) fn is_private_grant(&self, admin: &Admin) -> bool {
        let Admin::Grant(Grant { on, .. }) = admin else { return false };
        match on {
            GrantOn::Relations(_, names, _) => names.chunks(1).all(|name| self.are_temporary_relations(name)),
            GrantOn::Routines(names) => names.chunks(1).all(|name| self.are_temporary_routines(name)),
            _ => false,
        }
    }

    fn are_temporary_routines(&self, names: &[ast::RoutineName]) -> bool {
        self.are_temporary(names.iter().filter_map(|name| Some(self.routine(name).ok()?.name.schema)))
    }

    fn are_temporary_relations(&self, names: &[Name]) -> bool {
        let names = names.iter().filter_map(|name| name.relation(&self.catalog).ok());
        self.are_temporary(
            names
                .filter(|name| {
                    self.catalog.has_relation(name) || self.catalog.is_temporary_schema(name.schema)
                })
                .map(|name| name.schema),
        )
    }

    fn are_temporary_types(&self, kind: ObjectKind, names: &[Name]) -> bool {
        matches!(kind, ObjectKind::Type | ObjectKind::Domain)
            && self.are_temporary(
                names.iter().filter_map(|name| Some(name.user_type(&self.catalog)?.name.schema)),
            )
    }

    /// Whether there are any such schemas, and all are temporary.
    fn are_temporary(&self, schemas: impl Iterator<Item = Oid>) -> bool {
        schemas.map(|schema| self.catalog.is_temporary_schema(schema)).min() == Some(true)
    }

    pub(super) fn reads_temporary(&mut self, query: &str) -> bool {
        let is_temporary =
            |read: &Read| self.catalog.entry(read.relation).is_some_and(|own| self.catalog.is_temporary(own));
        let resolver = Resolver {
            catalog: &self.catalog,
            origin: Origin::Statement(self.session.context()),
            copied: "",
        };
        self.session.temporary.is_some()
            && resolver
                .view(query, &Default::default())
                .is_ok_and(|(query, _)| query.reads().any(is_temporary))
    }

    /// Two sessions that happen to draw the same number find out when the second commits.
    pub(super) fn temporary_oid(&self) -> Oid {
        let draw =
            || TEMPORARY_OIDS.start + self.session.node.host.random() as Oid % TEMPORARY_OIDS.len() as Oid;
        std::iter::repeat_with(draw).find(|oid| self.catalog.entry_with(*oid).is_none()).unwrap_or_default()
    }

    /// Makes it, unless the session has one.
    pub(super) fn temporary_schema(&mut self) -> Result<Oid> {
        self.check_on_database(Privilege::Temporary)?;
        let oid = self.session.temporary.unwrap_or_else(|| self.temporary_oid());
        (self.session.temporary, self.catalog.search.temporary) = (Some(oid), Some(oid));
        if self.catalog.entry(oid).is_none() {
            let (name, access) =
                (format!("{TEMPORARY_SCHEMA}_{oid}"), Access::owned_by(&self.session.activity.role));
            let (database, session) = (self.session.database, Some(self.session.activity.id()));
            self.catalog.put(Schema { oid, database, name, access, session, ..Schema::default() });
        } else if self.catalog.contents(oid).count() >= MAX_OBJECTS {
            return Err(error!(LIMIT_EXCEEDED, "a session can have at most {MAX_OBJECTS} temporary objects"));
        }
        Ok(oid)
    }

    pub(super) async fn discard_temporary(&mut self) -> Result<()> {
        let Some(schema) = self.session.temporary else { return Ok(()) };
        self.empty_schema(schema).await
    }

    /// Nothing that lasts may need what a session takes along when it ends.
    pub(super) fn check_lifetimes(&self) -> Result<()> {
        let (catalog, Some(schema)) = (&self.catalog, self.session.temporary) else { return Ok(()) };
        for own in catalog.contents(schema) {
            let parents = own.table().into_iter().flat_map(|table| &table.foreign_keys);
            let mut tied =
                catalog.dependents(own.oid()).chain(parents.filter_map(|key| catalog.entry(key.parent)));
            if let Some(other) = tied.find(|other| !catalog.is_temporary(other)) {
                let [own, other] = [own, other].map(|entry| format!("{} \"{}\"", entry.kind(), entry.name()));
                return Err(error!(
                    INVALID_TABLE_DEFINITION,
                    "the temporary {own} cannot be tied to the permanent {other}"
                ));
            }
        }
        Ok(())
    }
}

/// Carries out `ON COMMIT`. Call just before the commit.
pub async fn end_temporary_tables(session: &mut Session) -> Result<()> {
    let catalog = session.searched_catalog();
    let [dropped, emptied] = [OnCommit::Drop, OnCommit::DeleteRows].map(|action| {
        let tables = catalog.contents(session.temporary.unwrap_or_default()).filter_map(Entry::table);
        Vec::from_iter(tables.filter(|table| table.on_commit == action))
    });
    let (transaction, made) =
        (&session.transaction, session.transaction.draft.iter().flat_map(|draft| &draft.created));
    let is_written = |id| transaction.rows_written > 0 && session.txn.has_touched(id);
    let has_rows = emptied.iter().any(|table| is_written(table.id) || made.clone().any(|id| *id == table.id));
    if dropped.is_empty() && !has_rows {
        return Ok(());
    }
    let [dropped, emptied] =
        [dropped, emptied].map(|all| Vec::from_iter(all.iter().map(|own| Name::full(&own.name, &catalog))));
    session.txn.take_owed(session.patience()).await?;
    let mut attempt = Attempt::default();
    let mut editor = Editor { is_first: true, is_private: true, ..Editor::new(session, &mut attempt) };
    editor.lease_catalog().await?;
    editor.drop_all(RelationKind::Table, &dropped, false, true).await?;
    let emptied = editor.truncated_together(if has_rows { &emptied } else { &[] }, false)?;
    editor.truncate(emptied, false).await?;
    editor.publish();
    Ok(())
}
