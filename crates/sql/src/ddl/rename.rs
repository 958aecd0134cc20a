//! `RENAME TO` of a view or a sequence. Definitions refer to those by number, so they follow.

use lg_catalog::{Entry, no_such_relation};
use lg_syntax::ast::RelationKind;
use lg_types::Result;

use super::Editor;
use crate::syntax::refuse;

impl Editor<'_> {
    pub(super) async fn rename(&mut self, kind: RelationKind, name: &str, to: &str) -> Result<()> {
        match self.catalog.named(name) {
            other if kind == RelationKind::Index => {
                refuse([(other.is_some(), "ALTER INDEX on anything but an index")])?;
                self.rename_index(name, to).await
            }
            Some(entry) if entry.kind() == kind.noun() => self.rename_view_or_sequence(name, to).await,
            _ => Err(kind.mismatch(name)),
        }
    }

    pub(super) async fn rename_view_or_sequence(&mut self, name: &str, to: &str) -> Result<()> {
        self.check_owner(name)?;
        self.name_is_free(to, false)?;
        self.check_no_type(to)?;
        let entry = self.catalog.named(name).ok_or_else(|| no_such_relation(name))?.clone();
        // A plan calls a default's sequence by name, which another may take. So its table must refuse that plan.
        for user in Vec::from_iter(self.catalog.dependents(entry.oid()).filter_map(Entry::table).cloned()) {
            let table = self.lease_table(&user.name).await?;
            self.put_table(&table);
        }
        self.catalog.put(entry.with_name(to.into()));
        Ok(())
    }
}
