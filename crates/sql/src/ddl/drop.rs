//! `DROP TABLE`, `VIEW`, `INDEX` and `SEQUENCE`.

use std::collections::BTreeSet;

use lg_catalog::IndexKind;
use lg_syntax::ast::{self, RelationKind};
use lg_types::{Error, Result, SqlState, error};

use super::Editor;
use super::column::next_value_of;
use crate::syntax::relation_name;

pub(super) fn still_needed(name: &str, by: impl std::fmt::Display) -> Error {
    error!(DEPENDENT_OBJECTS, "cannot drop or change {name} because other objects depend on it")
        .with_detail(format!("{by} depends on it."))
}

impl Editor<'_> {
    pub(super) async fn drop_all(
        &mut self,
        kind: RelationKind,
        names: &[ast::Name],
        if_exists: bool,
        cascade: bool,
    ) -> Result<&'static str> {
        let names = names.iter().map(relation_name).collect::<Result<BTreeSet<_>>>()?;
        let (tag, noun) = match kind {
            RelationKind::Table => ("DROP TABLE", "table"),
            RelationKind::View => ("DROP VIEW", "view"),
            RelationKind::Sequence => ("DROP SEQUENCE", "sequence"),
            RelationKind::Index => ("DROP INDEX", "index"),
        };
        for name in &names {
            match kind {
                RelationKind::Table if self.catalog.tables.contains_key(name) => {
                    self.drop_table(name).await?
                }
                RelationKind::View if self.catalog.views.contains_key(name) => {
                    self.check_owner(name)?;
                    self.catalog.views.remove(name);
                }
                RelationKind::Sequence if self.catalog.sequences.contains_key(name) => {
                    self.drop_sequence(name, cascade).await?
                }
                RelationKind::Index if let Some(table) = self.catalog.table_with_index(name) => {
                    self.drop_named_index(table.name.clone(), name).await?
                }
                _ if self.catalog.has_relation(name) => {
                    return Err(error!(WRONG_OBJECT_TYPE, "\"{name}\" is not a {noun}"));
                }
                _ => {
                    let state = if kind == RelationKind::Index {
                        SqlState::UNDEFINED_OBJECT
                    } else {
                        SqlState::UNDEFINED_TABLE
                    };
                    self.missing(Error::new(state, format!("{noun} \"{name}\" does not exist")), if_exists)?;
                }
            }
        }
        while let Some((view, gone)) = self.broken_view() {
            if !cascade {
                return Err(still_needed(&gone, format_args!("View {view}")));
            }
            self.session.notice(format!("drop cascades to view {view}"));
            self.catalog.views.remove(&view);
        }
        Ok(tag)
    }

    /// A view, and something that it reads which is gone.
    fn broken_view(&self) -> Option<(String, String)> {
        let mut reads =
            self.catalog.views.values().flat_map(|view| view.reads.iter().map(|read| (&view.name, read)));
        reads
            .find(|(_, read)| self.catalog.access(read).is_none())
            .map(|(view, read)| (view.clone(), read.clone()))
    }

    async fn drop_table(&mut self, name: &str) -> Result<()> {
        self.check_owner(name)?;
        let table = self.lease_table(name).await?;
        for position in 0..table.indexes.len() {
            self.retire_index(&table, position).await?;
        }
        for sequence in self.sequences_of(&table, None) {
            self.catalog.sequences.remove(&sequence);
        }
        self.catalog.tables.remove(name);
        Ok(())
    }

    async fn drop_named_index(&mut self, table: String, name: &str) -> Result<()> {
        self.check_owner(&table)?;
        let mut table = self.lease_table(&table).await?;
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

    async fn drop_sequence(&mut self, name: &str, cascade: bool) -> Result<()> {
        self.check_owner(name)?;
        let default = Some(next_value_of(name));
        for table in self.catalog.tables.clone().into_values() {
            for (position, column) in table.visible().filter(|(_, column)| column.default == default) {
                if !cascade || column.identity.is_some() {
                    return Err(still_needed(
                        name,
                        format_args!("Column {} of table {}", column.name, table.name),
                    ));
                }
                let mut table = self.lease_table(&table.name).await?;
                table.columns[position].default = None;
                self.put_table(&table);
            }
        }
        self.catalog.sequences.remove(name);
        Ok(())
    }
}
