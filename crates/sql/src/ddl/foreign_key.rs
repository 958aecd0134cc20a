//! Adds, validates and changes foreign keys, and keeps them through changes of their tables.

use lg_catalog::{Column, ForeignKey, FullName, Oid, Privilege, Table};
use lg_syntax::ast::{self, ColumnChange, Define, TableChange as Change};
use lg_types::{Error, Result, error};

use super::constraint::check_unused;
use super::{Editor, ahead, free_name};
use crate::run::Link;

/// With the names that they were given.
fn declared(constraints: &[ast::Constraint]) -> impl Iterator<Item = (&Option<String>, &ast::ForeignKey)> {
    constraints.iter().filter_map(|own| {
        if let ast::Rule::ForeignKey(key) = &own.rule { Some((&own.name, key)) } else { None }
    })
}

fn positions(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    let missing = |name| {
        error!(UNDEFINED_COLUMN, "column \"{name}\" referenced in foreign key constraint does not exist")
    };
    names.iter().map(|name| table.position(name).map_err(|_| missing(name))).collect()
}

/// The primary key or unique index that has just these columns, and their positions.
fn referenced_key(parent: &Table, names: &[String]) -> Result<(Oid, Vec<usize>)> {
    let (primary, name) =
        (parent.primary_key.as_ref().map(|key| (key.oid, parent.key.clone())), &parent.name);
    let columns = match &primary {
        _ if !names.is_empty() => positions(parent, names)?,
        Some((_, columns)) => columns.clone(),
        None => {
            return Err(error!(UNDEFINED_OBJECT, "there is no primary key for referenced table \"{name}\""));
        }
    };
    let unique = parent
        .indexes
        .iter()
        .filter(|index| index.is_unique())
        .filter_map(|index| Some((index.oid, index.plain_columns()?)));
    let fits = |(_, own): &(Oid, Vec<usize>)| {
        own.len() == columns.len() && own.iter().all(|at| columns.contains(at))
    };
    match primary.into_iter().chain(unique).find(fits) {
        Some((oid, _)) => Ok((oid, columns)),
        None => Err(error!(
            INVALID_FOREIGN_KEY,
            "there is no unique constraint matching given keys for referenced table \"{name}\""
        )),
    }
}

/// `None` for a constraint of another kind.
fn named<'a>(table: &'a mut Table, name: &str) -> Result<Option<&'a mut ForeignKey>> {
    match check_unused(table, name) {
        Ok(()) => Err(table.no_such_constraint(name)),
        Err(_) => Ok(table.foreign_keys.iter_mut().find(|key| key.name == name)),
    }
}

fn is_no_foreign_key(name: &str) -> Error {
    error!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not a foreign key constraint")
}

impl Editor<'_> {
    pub(super) fn check_nothing_deferred(&self, statement: &Define) -> Result<()> {
        let only_renames = |change: &Change| {
            matches!(
                change,
                Change::Rename { .. } | Change::RenameColumn { .. } | Change::RenameConstraint { .. }
            )
        };
        if matches!(statement, Define::AlterTable { changes, .. } if changes.iter().all(only_renames))
            || matches!(statement, Define::Trigger { .. })
        {
            return Ok(());
        }
        let mut tables = ahead::changed_by(statement)
            .iter()
            .filter_map(|name| self.catalog.table(&name.relation(&self.catalog).ok()?).ok());
        let drops = |key: &&ForeignKey| {
            let is_drop =
                |change: &Change| matches!(change, Change::DropConstraint { name, .. } if *name == key.name);
            matches!(statement, Define::AlterTable { changes, .. } if changes.iter().any(is_drop))
        };
        tables.try_for_each(|table| {
            self.session.portals.check_none_locks(table)?;
            let parents =
                table.foreign_keys.iter().filter(drops).filter_map(|key| key.parent_in(&self.catalog));
            [table]
                .into_iter()
                .chain(parents)
                .try_for_each(|own| self.session.transaction.deferred.check_none_for(own))
        })
    }

    /// For a table that is being created. They come last, since they may refer to its own keys.
    pub(super) async fn create_foreign_keys(
        &mut self,
        table: &mut Table,
        constraints: &[ast::Constraint],
    ) -> Result<()> {
        for (name, key) in Vec::from_iter(declared(constraints)) {
            self.add_foreign_key(table, name, key).await?;
        }
        table.foreign_keys.iter_mut().for_each(|key| key.rules.is_not_valid = false);
        Ok(())
    }

    /// The last pass of `ALTER TABLE`, which found the table as `old`.
    pub(super) async fn alter_foreign_keys(
        &mut self,
        old: &Table,
        table: &mut Table,
        changes: &[Change],
    ) -> Result<()> {
        self.follow_new_types(old, table, changes).await?;
        for change in changes {
            let is_all_null = match change {
                Change::AddColumn { column, .. } => match table.position(&column.name)? {
                    skipped if skipped < old.columns.len() => continue,
                    // A later change may have taken away the default that the rows got.
                    _ if table.id != old.id => false,
                    position => matches!(
                        &table.columns[position],
                        Column { default: None, generated: None, domain: None, missing, .. } if missing.is_null()
                    ),
                },
                _ => false,
            };
            for (name, key) in Vec::from_iter(declared(change.constraints())) {
                let link = self.add_foreign_key(table, name, key).await?;
                // A backup's rows come back as they were.
                if !key.rules.is_not_valid && !is_all_null && !self.session.is_restoring()? {
                    self.validate_link(&link).await?;
                }
            }
        }
        for change in changes {
            match change {
                Change::ValidateConstraint(name) => self.validate_constraint(table, name).await?,
                Change::AlterConstraint { name, timing } => {
                    named(table, name)?.ok_or_else(|| is_no_foreign_key(name))?.rules.timing = *timing
                }
                Change::SwitchTriggers { enable, all: true } => self.switch_foreign_keys(table, *enable)?,
                _ => continue,
            }
            self.put_table(table);
        }
        Ok(())
    }

    /// Changes only the definitions. The table is leased.
    async fn add_foreign_key(
        &mut self,
        table: &mut Table,
        name: &Option<String>,
        declared: &ast::ForeignKey,
    ) -> Result<Link> {
        let name = name.clone().unwrap_or_else(|| {
            let parts =
                Vec::from_iter([&table.name.local].into_iter().chain(&declared.columns).map(String::as_str));
            let is_taken = |name: &str| {
                self.catalog
                    .contents(table.name.schema)
                    .filter_map(|own| own.table())
                    .any(|own| own.constraint_names().any(|own| own.1 == name))
            };
            free_name(&parts, "fkey", |name| check_unused(table, name).is_err() || is_taken(name))
        });
        check_unused(table, &name)?;
        self.check_not_system(&declared.parent)?;
        let parent_name = declared.parent.relation(&self.catalog)?;
        if self.catalog.has_relation(&parent_name) && self.catalog.table(&parent_name).is_err() {
            return Err(error!(WRONG_OBJECT_TYPE, "referenced relation \"{parent_name}\" is not a table"));
        }
        self.put_table(table);
        let parent = self.catalog.table(&parent_name)?.clone();
        parent.check_is_plain()?;
        let (columns, mut set_columns) =
            (positions(table, &declared.columns)?, positions(table, &declared.set_columns)?);
        set_columns.dedup();
        super::generated::check_key_actions(table, &columns, declared.rules)?;
        if let Some(&other) = set_columns.iter().find(|at| !columns.contains(at)) {
            let other = &table.columns[other].name;
            return Err(error!(
                INVALID_COLUMN_REFERENCE,
                "column \"{other}\" referenced in ON DELETE SET action must be part of foreign key"
            ));
        }
        let (parent_key, parent_columns) = referenced_key(&parent, &declared.parent_columns)?;
        self.catalog.check_privilege(&self.session.role, &parent.name, Privilege::Usage)?;
        if columns.len() != parent_columns.len() {
            return Err(error!(
                INVALID_FOREIGN_KEY,
                "number of referencing and referenced columns for foreign key disagree"
            ));
        }
        let (oid, rules) = (self.new_oid(), declared.rules);
        let key = ForeignKey {
            oid,
            name,
            columns,
            parent: parent.oid,
            parent_key,
            parent_columns,
            set_columns,
            rules,
        };
        table.foreign_keys.push(key);
        self.put_table(table);
        self.link(oid)?.check_types()?;
        if parent.oid != table.oid {
            // Its new version makes its tablets refuse the plans that know of no children.
            let parent = self.lease_table(&parent.name).await?;
            self.put_table(&parent);
        }
        self.link(oid)
    }

    fn link(&self, foreign_key: Oid) -> Result<Link> {
        Link::of(&self.catalog, foreign_key).ok_or_else(|| Error::internal("a foreign key has no parent"))
    }

    async fn validate_link(&mut self, link: &Link) -> Result<()> {
        self.publish();
        Box::pin(self.executor().validate_foreign_key(link)).await
    }

    /// It needs no lease on the table: writers keep the key already, so one snapshot shows every row that breaks it.
    pub(super) async fn validate_constraint(&mut self, table: &mut Table, name: &str) -> Result<()> {
        if let Some(at) = table.checks.iter().position(|own| own.name == name && own.is_not_valid) {
            table.checks[at].is_not_valid = false;
            self.keep_errors_true(table).await?;
            return self.validate_check(table, &table.checks[at]).await;
        }
        let is_key = table.index_names().any(|own| own.1 == name);
        match named(table, name)? {
            Some(key) if key.rules.is_not_valid => {
                key.rules.is_not_valid = false;
                let link = self.link(key.oid)?;
                self.keep_errors_true(&link.child).await?;
                self.keep_errors_true(&link.parent).await?;
                self.validate_link(&link).await
            }
            None if is_key => Err(is_no_foreign_key(name)),
            _ => Ok(()),
        }
    }

    /// Call before an error may tell of rows of `table` that nothing leases.
    async fn keep_errors_true(&mut self, table: &Table) -> Result<()> {
        if self.session.transaction.relies_on_errors() {
            let (storage, wait) = (lg_txn::Table::new(table.id, table.version), self.session.patience());
            self.session.txn.lock_whole(storage, lg_types::Mode::Shared, wait).await?;
        }
        Ok(())
    }

    /// Those of which `table` is the child, the parent or both.
    fn foreign_keys_at(&self, table: &Table) -> std::collections::BTreeSet<Oid> {
        table
            .foreign_keys
            .iter()
            .chain(self.catalog.references_to(table.oid).map(|(_, key)| key))
            .map(|key| key.oid)
            .collect()
    }

    async fn follow_new_types(&mut self, old: &Table, table: &Table, changes: &[Change]) -> Result<()> {
        let is_retyped = |&at: &usize| {
            changes.iter().any(|change| {
                matches!(change, Change::AlterColumn { name, change: ColumnChange::SetType { .. } } if *name == table.columns[at].name)
            })
        };
        for oid in self.foreign_keys_at(table) {
            let link = self.link(oid)?;
            let sides = [(&link.child, &link.key.columns), (&link.parent, &link.key.parent_columns)];
            if sides
                .into_iter()
                .any(|(side, columns)| side.oid == table.oid && columns.iter().any(is_retyped))
            {
                link.check_types()?;
                if table.id != old.id && !link.key.rules.is_not_valid {
                    self.session.txn.share_all_keys(link.parent_storage(), self.session.patience()).await?;
                    self.validate_link(&link).await?;
                }
            }
        }
        Ok(())
    }

    fn switch_foreign_keys(&self, table: &mut Table, enable: bool) -> Result<()> {
        let keys = self.foreign_keys_at(table);
        if !keys.is_empty() {
            self.check_superuser("enable or disable a table's foreign keys")?;
        }
        table.disabled_keys = if enable { Default::default() } else { keys };
        Ok(())
    }

    /// `tables`, and with `cascade` all that refer to them.
    pub(super) fn truncated_together(
        &mut self,
        tables: &[ast::Name],
        cascade: bool,
    ) -> Result<Vec<FullName>> {
        let (mut names, mut done) =
            (tables.iter().map(|name| name.relation(&self.catalog)).collect::<Result<Vec<_>>>()?, 0);
        while let Some(parent) = names.get(done).cloned() {
            done += 1;
            for (child, _) in
                self.catalog.oid(&parent).into_iter().flat_map(|oid| self.catalog.references_to(oid))
            {
                if names.contains(&child.name) {
                    continue;
                } else if !cascade {
                    return Err(error!(
                        FEATURE_NOT_SUPPORTED,
                        "cannot truncate a table referenced in a foreign key constraint"
                    )
                    .with_detail(format!(
                        "Table \"{}\" references \"{parent}\". Name it too, or add CASCADE.",
                        child.name
                    )));
                }
                self.session.notice(format!("truncate cascades to table \"{}\"", child.name));
                names.push(child.name.clone());
            }
        }
        Ok(names)
    }
}
