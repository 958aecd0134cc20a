//! What happens to views, domains, columns, defaults, checks, indexes, foreign keys and triggers when something that they name is dropped or changed.

use std::collections::BTreeSet;

use lg_catalog::{Catalog, Column, Entry, FullName, Table, UserType, Values};
use lg_types::{Error, Result, error};

use super::Editor;

pub(super) fn still_needed(name: &str, by: impl std::fmt::Display) -> Error {
    error!(DEPENDENT_OBJECTS, "cannot drop {name} because other objects depend on it")
        .with_detail(format!("{by} depends on it."))
}

impl Editor<'_> {
    /// After `what`, which the catalog had `before`, has been dropped: drops all that depended on it, or else fails.
    pub(super) async fn drop_dependents(
        &mut self,
        before: &Catalog,
        what: &str,
        cascade: bool,
    ) -> Result<()> {
        let mut dropped = self.drop_from_domains(before);
        for (table, position) in self.broken_columns(before) {
            let column =
                format!("column {} of table {table}", self.catalog.table(&table)?.columns[position].name);
            if !cascade {
                return Err(still_needed(what, format_args!("The {column}")));
            }
            let mut table = self.lease_table(&table).await?;
            self.session.txn.bar_readers(table.id).await?;
            Box::pin(self.drop_column(&mut table, position)).await?;
            self.put_table(&table);
            dropped.push(column);
        }
        loop {
            let is_broken = |entry: &&Entry| {
                entry.query().is_some_and(|query| !query.is_whole(&self.catalog))
                    || entry.routine().is_some_and(|own| !own.is_whole(&self.catalog))
            };
            let broken =
                Vec::from_iter(self.catalog.affected_since(before).into_iter().filter(is_broken).cloned());
            if broken.is_empty() {
                break;
            }
            for view in broken {
                match &view {
                    Entry::Table(table) => self.drop_table(&table.name).await?,
                    _ => self.catalog.remove(view.oid()),
                }
                dropped.push(format!("{} {}", view.kind(), view.name()));
            }
        }
        let mut tables = Vec::new();
        for table in self.catalog.affected_since(before).into_iter().filter_map(Entry::table) {
            let count = dropped.len();
            for column in &table.columns {
                if column.default.as_ref().is_some_and(|default| !default.is_whole(&self.catalog)) {
                    let column_name = format!("column {} of table {}", column.name, table.name);
                    if column.identity.is_some() {
                        return Err(still_needed(what, format_args!("The identity {column_name}")));
                    }
                    dropped.push(format!("default value for {column_name}"));
                }
            }
            let checks = table.checks.iter().filter(|check| !check.condition.is_whole(&self.catalog));
            let keys = table.foreign_keys.iter().filter(|key| key.parent_in(&self.catalog).is_none());
            let names = checks.map(|check| &check.name).chain(keys.map(|key| &key.name));
            dropped.extend(names.map(|name| format!("constraint {name} on table {}", table.name)));
            let indexes = table.indexes.iter().filter(|index| !self.can_compute(index));
            dropped.extend(indexes.map(|index| format!("index {}", index.name)));
            tables.extend((dropped.len() > count).then(|| table.name.clone()));
        }
        for name in self.tables_with_broken_triggers(before) {
            let table = self.catalog.table(&name)?;
            let broken = table.triggers.iter().filter(|own| !own.is_whole(table, &self.catalog));
            dropped.extend(broken.map(|own| format!("trigger {} on table {name}", own.name)));
            tables.extend((!tables.contains(&name)).then_some(name));
        }
        if let Some(first) = dropped.first().filter(|_| !cascade) {
            return Err(still_needed(what, format_args!("The {first}")));
        }
        for name in tables {
            let mut table = self.lease_table(&name).await?;
            self.session.txn.bar_readers(table.id).await?;
            for column in &mut table.columns {
                column.default.take_if(|default| !default.is_whole(&self.catalog));
            }
            while let Some(position) = table.indexes.iter().position(|index| !self.can_compute(index)) {
                self.drop_index(&mut table, position).await?;
            }
            table.triggers = Vec::from_iter(
                table.triggers.iter().filter(|own| own.is_whole(&table, &self.catalog)).cloned(),
            );
            table.checks.retain(|check| check.condition.is_whole(&self.catalog));
            table.foreign_keys.retain(|key| key.parent_in(&self.catalog).is_some());
            self.put_table(&table);
        }
        dropped.into_iter().for_each(|name| self.session.notice(format!("drop cascades to {name}")));
        Ok(())
    }

    pub(super) fn has_types_of(&self, column: &Column) -> bool {
        column.user_types().all(|oid| self.catalog.entry(oid).is_some())
    }

    /// It has not lost anything that it is generated from.
    pub(super) fn can_generate(&self, table: &Table, column: &Column) -> bool {
        let is_lost = |(at, source): (usize, &Column)| {
            (source.hidden || !self.has_types_of(source)) && column.follows(at)
        };
        column
            .generated
            .iter()
            .all(|own| own.is_whole(&self.catalog) && !table.columns.iter().enumerate().any(is_lost))
    }

    /// Drops the functions, types and domains' checks that have lost what they need. Returns their descriptions.
    fn drop_from_domains(&mut self, before: &Catalog) -> Vec<String> {
        let mut dropped = Vec::new();
        loop {
            let (count, affected) =
                (dropped.len(), Vec::from_iter(self.catalog.affected_since(before).into_iter().cloned()));
            for own in affected.iter().filter_map(Entry::routine) {
                if !own.is_whole(&self.catalog) {
                    self.catalog.remove(own.oid);
                    dropped.push(format!("{} {}", own.noun(), own.signature(before)));
                }
            }
            for own in affected.iter().filter_map(Entry::user_type) {
                if own.enums().any(|oid| self.catalog.entry(oid).is_none()) {
                    self.catalog.remove(own.oid);
                    dropped.push(format!("type {}", own.name));
                }
                let Some(mut domain) = own.domain().cloned() else { continue };
                let broken = Vec::from_iter(
                    domain.checks.extract_if(.., |own| !own.condition.is_whole(&self.catalog)),
                );
                if !self.has_types_of(&domain.value)
                    || domain.value.default.iter().any(|own| !own.is_whole(&self.catalog))
                {
                    self.catalog.remove(own.oid);
                    dropped.push(format!("type {}", own.name));
                } else if !broken.is_empty() {
                    self.catalog
                        .put(UserType { values: Values::Domain(domain.into()), ..UserType::clone(own) });
                    dropped.extend(broken.iter().map(|check| format!("constraint {}", check.name)));
                }
            }
            if dropped.len() == count {
                return dropped;
            }
        }
    }

    /// The columns that have lost their type, or something that they are generated from. Each comes with its table's name.
    fn broken_columns(&self, before: &Catalog) -> Vec<(FullName, usize)> {
        let edited = before.edits(&self.catalog).filter_map(|edit| edit.new);
        let mut broken = BTreeSet::new();
        for table in edited.chain(self.catalog.affected_since(before)).filter_map(Entry::table) {
            // A materialized view goes as a whole.
            for (position, column) in table.visible().filter(|_| table.materialized.is_none()) {
                let is_whole = self.has_types_of(column) && self.can_generate(table, column);
                broken.extend(
                    (!is_whole).then(|| (table.key.contains(&position), table.name.clone(), position)),
                );
            }
        }
        // Those of a key come last, since dropping one copies the rows.
        broken.into_iter().map(|(_, table, position)| (table, position)).collect()
    }

    /// A new type would change what a view computes.
    pub(super) fn check_unused_by_views(&self, table: &Table, position: usize) -> Result<()> {
        let uses = |read: &lg_catalog::Read| read.relation == table.oid && read.used.contains(&position);
        match self
            .catalog
            .dependents(table.oid)
            .find(|view| view.query().is_some_and(|query| query.reads().any(uses)))
        {
            Some(view) => Err(error!(FEATURE_NOT_SUPPORTED, "cannot alter type of a column used by a view")
                .with_detail(format!("The view {} uses {}.", view.name(), table.columns[position].name))),
            None => Ok(()),
        }
    }
}
