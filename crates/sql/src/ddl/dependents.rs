//! What happens to views, defaults, checks and foreign keys when something that they name is dropped or changed.

use lg_catalog::{Catalog, Entry, Table};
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
        let mut dropped = Vec::new();
        loop {
            let views = self.catalog.affected_since(before).into_iter().filter_map(Entry::view);
            let broken: Vec<_> = views.filter(|view| !view.query.is_whole(&self.catalog)).cloned().collect();
            if broken.is_empty() {
                break;
            }
            for view in broken {
                self.catalog.remove(view.oid);
                dropped.push(format!("view {}", view.name));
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
            tables.extend((dropped.len() > count).then(|| table.name.clone()));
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
            table.checks.retain(|check| check.condition.is_whole(&self.catalog));
            table.foreign_keys.retain(|key| key.parent_in(&self.catalog).is_some());
            self.put_table(&table);
        }
        dropped.into_iter().for_each(|name| self.session.notice(format!("drop cascades to {name}")));
        Ok(())
    }

    /// A new type would change what a view computes.
    pub(super) fn check_unused_by_views(&self, table: &Table, position: usize) -> Result<()> {
        let uses = |read: &lg_catalog::Read| read.relation == table.oid && read.used.contains(&position);
        match self
            .catalog
            .dependents(table.oid)
            .filter_map(Entry::view)
            .find(|view| view.query.reads().any(uses))
        {
            Some(view) => Err(error!(FEATURE_NOT_SUPPORTED, "cannot alter type of a column used by a view")
                .with_detail(format!("The view {} uses {}.", view.name, table.columns[position].name))),
            None => Ok(()),
        }
    }
}
