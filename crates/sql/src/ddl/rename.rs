//! `RENAME TO` of a view or a sequence. Definitions refer to those by number, so they follow.

use lg_catalog::{Entry, FullName, Oid, no_such_relation};
use lg_syntax::ast::RelationKind;
use lg_types::Result;

use super::Editor;
use super::reach::Reach;
use crate::syntax::refuse;

impl Editor<'_> {
    pub(super) async fn rename(&mut self, kind: RelationKind, name: &FullName, to: &str) -> Result<()> {
        match self.catalog.named(name) {
            other if kind == RelationKind::Index => {
                refuse([(other.is_some(), "ALTER INDEX on anything but an index")])?;
                self.rename_index(name, to).await
            }
            Some(entry) if entry.kind() == kind.noun() => self.rename_view_or_sequence(name, to).await,
            _ => Err(kind.mismatch(name)),
        }
    }

    pub(super) async fn rename_view_or_sequence(&mut self, name: &FullName, to: &str) -> Result<()> {
        self.check_owner(name)?;
        let to = name.sibling(to);
        self.name_is_free(&to, false)?;
        self.check_no_type(&to)?;
        self.renew_named(self.catalog.oid(name).as_slice()).await?;
        let entry = self.catalog.named(name).ok_or_else(|| no_such_relation(name))?.clone();
        self.catalog.put(entry.with_name(to));
        Ok(())
    }

    /// Has tablets refuse the plans that know these objects by their present names, which others may take. A plan
    /// also calls a default's sequence by name.
    pub(super) async fn renew_named(&mut self, objects: &[Oid]) -> Result<()> {
        let concerned =
            objects.iter().flat_map(|&oid| self.catalog.dependents(oid).chain(self.catalog.entry(oid)));
        for name in std::collections::BTreeSet::from_iter(
            concerned.filter_map(Entry::table).map(|own| own.name.clone()),
        ) {
            let is_renamed = self.catalog.oid(&name).is_some_and(|oid| objects.contains(&oid));
            let table = self
                .lease_table_for(&name, if is_renamed { Reach::Leases } else { Reach::Definition })
                .await?;
            self.put_table(&table);
        }
        Ok(())
    }
}
