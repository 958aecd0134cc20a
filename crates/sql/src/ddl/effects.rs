//! Rules that go by what a statement has really changed, so that no form of it can pass them by.

use lg_catalog::{Change, Entry, FullName, Privilege, Role, Space};
use lg_syntax::ast::{self, Define};
use lg_types::{Error, Result};

use super::Editor;
use super::rebase::{concurrent_change, is_temporary};
use crate::resolve::{Resolver, check_calls, with_old_names};

impl Editor<'_> {
    /// Queries and bodies that have a name as text go on meaning the same once that has changed.
    pub(super) fn follow_renames(&mut self) {
        let (before, after) = (&self.before, &self.catalog);
        let is_rename = |Change { oid, old, new }: Change| {
            let Some((old, new)) = old.zip(new) else { return false };
            let mut columns = before.columns(oid).into_iter().zip(after.columns(oid));
            old.full_name() != new.full_name()
                || old.user_type().zip(new.user_type()).is_some_and(|(old, new)| old.values != new.values)
                || columns.any(|(old, new)| old.0 == new.0 && old.1 != new.1)
        };
        if after.has_routines() && before.changes(after).any(is_rename) {
            let mut respelt =
                [with_old_names(before, after), Resolver::respelt_bodies(before, after)].concat();
            respelt.retain(|own| !self.is_private || after.is_temporary(own));
            respelt.into_iter().for_each(|own| self.catalog.put(own));
        }
    }

    pub(super) fn check_effects(&self, statement: &Define) -> Result<()> {
        self.check_lifetimes()?;
        // A backup's own definitions come back as they were.
        let is_restored =
            |own: &Entry| own.access().is_some_and(|own| own.owner.starts_with(Role::UNFINISHED));
        check_calls(&self.before, &self.catalog, |own| !is_restored(own))?;
        if self.is_private {
            // A name that was missing a moment ago may now mean something that lasts.
            let is_own = |change| is_temporary(change, &self.before, &self.catalog);
            return self
                .before
                .changes(&self.catalog)
                .all(is_own)
                .then_some(())
                .ok_or_else(concurrent_change);
        } else if self.before.is_superuser(&self.session.role) {
            return Ok(());
        }
        // PostgreSQL lets this rename a key's index.
        let renames_key = matches!(statement, Define::AlterTable { changes, .. } if matches!(changes[..], [ast::TableChange::RenameConstraint { .. }]));
        for Change { old, new, .. } in self.before.edits(&self.catalog) {
            let Some(new) = new else { continue };
            let replaces_view = matches!(statement, Define::CreateView(view) if view.name.name == new.name());
            if replaces_view || !renames_key && self.takes_new_name(new) {
                self.check_may_create(new.place().1)?;
            }
            if let Some((old, now)) = old.and_then(Entry::access).zip(new.access())
                && old.owner != now.owner
            {
                self.check_new_owner(new, &now.owner)?;
            }
        }
        Ok(())
    }

    /// For a statement that ran without a draft to keep its changes.
    pub(super) fn check_no_effect(&self) -> Result<()> {
        match self.before.changes(&self.catalog).next() {
            Some(_) => Err(Error::internal("a role that may define nothing has changed a definition")),
            None => Ok(()),
        }
    }

    /// Such a name hides any other that is later on a search path.
    fn takes_new_name(&self, entry: &Entry) -> bool {
        let (space, schema) = entry.place();
        space == Space::Relations
            && entry.names().any(|(_, name)| !self.before.has_relation(&FullName::new(schema, name)))
    }

    fn check_new_owner(&self, entry: &Entry, owner: &str) -> Result<()> {
        match entry.place() {
            (Space::Relations | Space::Types | Space::Routines, schema) => {
                self.catalog.check_schema(owner, schema, Privilege::Create)
            }
            // It may only be following its database.
            (Space::Schemas, database)
                if self.before.entry(database).and_then(Entry::access)
                    == self.catalog.entry(database).and_then(Entry::access) =>
            {
                self.check_on_database(Privilege::Create)
            }
            (Space::Publications, _) => self.check_on_database(Privilege::Create),
            (Space::Databases, _) => self.check_creates_databases(),
            _ => Ok(()),
        }
    }
}
