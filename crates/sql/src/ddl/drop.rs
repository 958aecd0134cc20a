//! `DROP TABLE`, `VIEW`, `INDEX` and `SEQUENCE`.

use std::collections::BTreeSet;

use lg_catalog::{Entry, FullName, IndexKind, Oid, Privilege};
use lg_syntax::ast::{self, RelationKind};
use lg_types::{Error, Result, SqlState};

use super::Editor;
use super::dependents::still_needed;

impl Editor<'_> {
    pub(super) async fn drop_all(
        &mut self,
        kind: RelationKind,
        written: &[ast::Name],
        if_exists: bool,
        cascade: bool,
    ) -> Result<&'static str> {
        let noun = kind.noun();
        let tag = match kind {
            RelationKind::Table => "DROP TABLE",
            RelationKind::View => "DROP VIEW",
            RelationKind::MaterializedView => "DROP MATERIALIZED VIEW",
            RelationKind::Sequence => "DROP SEQUENCE",
            RelationKind::Index => "DROP INDEX",
        };
        let state =
            if kind == RelationKind::Index { SqlState::UNDEFINED_OBJECT } else { SqlState::UNDEFINED_TABLE };
        let absent = |name: &str| Error::new(state, format!("{noun} \"{name}\" does not exist"));
        let mut names = BTreeSet::new();
        for name in written {
            names.extend(self.existing(name, if_exists, absent)?);
        }
        let before = self.catalog.clone();
        for name in &names {
            match (kind, self.catalog.named(name).cloned()) {
                (_, Some(entry @ Entry::Table(_))) if entry.kind() == noun => {
                    self.check_may_drop(name)?;
                    self.drop_table(name).await?
                }
                (RelationKind::View, Some(entry @ Entry::View(_)))
                | (RelationKind::Sequence, Some(entry @ Entry::Sequence(_))) => {
                    self.check_may_drop(name)?;
                    self.catalog.remove(entry.oid());
                }
                (RelationKind::Index, _) if let Some(table) = self.catalog.table_with_index(name) => {
                    self.drop_named_index(table.name.clone(), name).await?
                }
                _ => return Err(kind.mismatch(name)),
            }
        }
        let what = format!("{noun} {}", Vec::from_iter(names.iter().map(|name| &**name)).join(", "));
        self.drop_dependents(&before, &what, cascade).await.map(|()| tag)
    }

    /// The owner of its schema may too.
    fn check_may_drop(&self, name: &FullName) -> Result<()> {
        self.catalog.check_schema(&self.session.role, name.schema, Privilege::Usage)?;
        if self.owns_schema(name.schema) { Ok(()) } else { self.check_owner(name) }
    }

    pub(super) fn owns_schema(&self, schema: Oid) -> bool {
        self.catalog
            .schema_numbered(schema)
            .is_some_and(|own| self.catalog.acts_as(&self.session.role, &own.access.owner))
    }

    pub(super) async fn drop_table(&mut self, name: &FullName) -> Result<()> {
        let table = self.lease_table_to_renew(name).await?;
        self.session.txn.bar_readers(table.id).await?;
        for position in 0..table.indexes.len() {
            self.retire_index(&table, position).await?;
        }
        for sequence in self.sequences_of(&table, None) {
            self.catalog.remove(sequence.oid);
        }
        self.catalog.remove(table.oid);
        Ok(())
    }

    async fn drop_named_index(&mut self, table: FullName, name: &str) -> Result<()> {
        self.check_may_drop(&table)?;
        let mut table = self.lease_table(&table).await?;
        self.session.txn.bar_readers(table.id).await?;
        let position =
            table.indexes.iter().position(|index| index.name == name && index.kind != IndexKind::Constraint);
        self.drop_index(
            &mut table,
            position.ok_or_else(|| still_needed(name, "The constraint of that name"))?,
        )
        .await?;
        self.put_table(&table);
        Ok(())
    }
}
