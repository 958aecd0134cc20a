//! Primary keys, unique constraints, checks and indexes.

use lg_catalog::{Check, FullName, Index, IndexKind, PrimaryKey, Table};
use lg_syntax::ast::{self, Define, IndexShape, TableChange};
use lg_types::{Result, error};

use super::column::{hide_column, row_id_column};
use super::{Editor, check_name, free_name};
use crate::syntax::refuse;
use crate::system::Vocabulary;

/// A constraint or index, as a statement asks for it.
pub(super) struct Declared {
    name: Option<String>,
    shape: IndexShape,
    rule: Rule,
}

enum Rule {
    PrimaryKey,
    Index(IndexKind),
    Check { condition: String, is_not_valid: bool },
    ForeignKey,
}

impl Declared {
    pub fn of(constraint: &ast::Constraint) -> Declared {
        let (shape, rule) = match constraint.rule.clone() {
            ast::Rule::PrimaryKey(columns) => (IndexShape::of(columns), Rule::PrimaryKey),
            ast::Rule::Unique(shape) => (shape, Rule::Index(IndexKind::Constraint)),
            ast::Rule::Check { condition, is_not_valid } => {
                (IndexShape::default(), Rule::Check { condition, is_not_valid })
            }
            ast::Rule::ForeignKey(_) => (IndexShape::default(), Rule::ForeignKey),
        };
        Declared { name: constraint.name.clone(), shape, rule }
    }

    fn by(create: &ast::CreateIndex) -> Result<Declared> {
        refuse([(create.options.iter().any(|(name, _)| name != "fillfactor"), "this index option")])?;
        let rule = Rule::Index(if create.unique { IndexKind::Unique } else { IndexKind::Plain });
        Ok(Declared { name: create.name.clone(), shape: create.shape.clone(), rule })
    }

    pub fn is_primary_key(&self) -> bool {
        matches!(self.rule, Rule::PrimaryKey)
    }
}

impl Editor<'_> {
    /// The declared name, or one made of the table's, `columns` and `suffix`. Only a key's must differ from
    /// those of other constraints.
    fn index_name(
        &mut self,
        table: &Table,
        declared: Option<String>,
        columns: &[String],
        suffix: &str,
        is_key: bool,
    ) -> Result<String> {
        if let Some(name) = declared {
            self.check_index_name(table, &name, is_key)?;
            return Ok(name);
        }
        let parts: Vec<_> = [&table.name.local].into_iter().chain(columns).map(String::as_str).collect();
        Ok(free_name(&parts, suffix, |name| {
            self.catalog.has_relation(&table.name.sibling(name))
                || is_key && check_unused(table, name).is_err()
        }))
    }

    fn check_index_name(&mut self, table: &Table, name: &str, is_key: bool) -> Result<()> {
        check_name(name)?;
        self.name_is_free(&table.name.sibling(name), false)?;
        // Earlier versions let a key have the name of a check.
        if is_key && !self.session.is_restoring()? { check_unused(table, name) } else { Ok(()) }
    }

    /// Changes only the definition.
    pub(super) fn set_primary_key(&mut self, table: &mut Table, declared: Declared) -> Result<()> {
        if table.primary_key.is_some() {
            return Err(error!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed", table.name
            ));
        }
        let key = self
            .shaped_index(table, &declared.shape, IndexKind::Constraint)?
            .plain_columns()
            .unwrap_or_default();
        key.iter().for_each(|&column| table.columns[column].not_null = true);
        std::mem::replace(&mut table.key, key).into_iter().for_each(|row_id| hide_column(table, row_id));
        // Version 0.1.0 let a key have the name of its table, or of that one's sequence.
        let is_older = self.session.is_restoring()? && self.session.settings.restoring_older;
        let is_taken =
            |name: &String| *name == table.name.local || self.catalog.has_relation(&table.name.sibling(name));
        let name = declared.name.filter(|name| !(is_older && is_taken(name)));
        let name = self.index_name(table, name, &[], "pkey", true)?;
        table.primary_key = Some(PrimaryKey { oid: self.new_oid(), name });
        Ok(())
    }

    /// The table is leased, and its rows must obey the constraint already.
    pub(super) async fn add_constraint(&mut self, table: &mut Table, declared: Declared) -> Result<()> {
        match declared.rule {
            Rule::PrimaryKey => {
                let old = table.clone();
                self.set_primary_key(table, declared)?;
                self.rewrite(&old, table, &[]).await
            }
            Rule::Index(kind) => {
                let new = self.define_index(table, declared, kind)?;
                self.build_index(table, new).await
            }
            // These have a pass of their own, after all others.
            Rule::ForeignKey => Ok(()),
            Rule::Check { condition, is_not_valid } => {
                let check = self.check(table, declared.name, &condition)?;
                if !is_not_valid {
                    self.validate_check(table, &check).await?;
                }
                table.checks.push(Check { is_not_valid, ..check });
                Ok(())
            }
        }
    }

    pub(super) async fn validate_check(&mut self, table: &Table, check: &Check) -> Result<()> {
        self.validate(&Table { checks: vec![check.clone()], ..table.clone() }).await
    }

    fn check(&mut self, table: &Table, name: Option<String>, written: &str) -> Result<Check> {
        let (condition, columns) = self.resolver()?.check(written, table)?;
        let only = (columns.len() == 1).then(|| table.columns[columns[0]].name.as_str());
        let parts: Vec<_> = [&*table.name].into_iter().chain(only).collect();
        let name =
            name.unwrap_or_else(|| free_name(&parts, "check", |name| check_unused(table, name).is_err()));
        // Version 0.1.0 let a check have the name of a key.
        if !has_key_named(table, &name) || !self.session.is_restoring()? {
            check_unused(table, &name)?;
        }
        Ok(Check { oid: self.new_oid(), name, condition, columns, is_not_valid: false })
    }

    pub(super) async fn create_index(&mut self, create: &ast::CreateIndex) -> Result<()> {
        let (declared, table) = (Declared::by(create)?, create.table.relation(&self.catalog)?);
        self.check_owner(&table)?;
        if declared
            .name
            .as_ref()
            .map_or(Ok(true), |name| self.name_is_free(&table.sibling(name), create.if_not_exists))?
        {
            let mut table = self.lease_table(&table).await?;
            self.add_constraint(&mut table, declared).await?;
            self.put_table(&table);
        }
        Ok(())
    }

    fn define_index(&mut self, table: &Table, declared: Declared, kind: IndexKind) -> Result<Index> {
        let (index, is_key) =
            (self.shaped_index(table, &declared.shape, kind)?, kind == IndexKind::Constraint);
        let suffix = if is_key { "key" } else { "idx" };
        let (included, mut columns) = (index.included.iter().map(|&at| &*table.columns[at].name), Vec::new());
        for name in index.keys.iter().map(|key| key.name(table)).chain(included) {
            let mut names =
                [name.to_owned()].into_iter().chain((1..).map(|number| format!("{name}{number}")));
            columns.extend(names.find(|name| !columns.contains(name)));
        }
        let name = self.index_name(table, declared.name, &columns, suffix, is_key)?;
        Ok(Index { oid: self.new_oid(), name, ..index })
    }

    /// For a statement that does nothing but build indexes. Its mistakes are left for it to find under its leases.
    pub(super) async fn build_indexes_ahead(&mut self, statement: &Define) -> Result<()> {
        let (name, declared) = match statement {
            Define::CreateIndex(create) => (&create.table, Some(Declared::by(create)?)),
            Define::Reindex { table } => (table, None),
            Define::AlterTable { name, changes, .. }
                if let [
                    TableChange::AddConstraint(own @ ast::Constraint { rule: ast::Rule::Unique(_), .. }),
                ] = &changes[..] =>
            {
                (name, Some(Declared::of(own)))
            }
            _ => return Ok(()),
        };
        self.read_catalog().await?;
        let table =
            name.relation(&self.catalog).ok().and_then(|name| self.catalog.table(&name).ok().cloned());
        let check = if declared.is_some() { Self::check_owner } else { Self::check_may_maintain };
        let Some(table) = table.filter(|table| check(self, &table.name).is_ok()) else { return Ok(()) };
        let indexes = match declared {
            Some(own @ Declared { rule: Rule::Index(kind), .. }) => {
                Vec::from_iter(self.define_index(&table, own, kind))
            }
            _ => table.indexes.clone(),
        };
        self.build_ahead(table, &indexes).await
    }

    async fn build_index(&mut self, table: &mut Table, mut index: Index) -> Result<()> {
        let names = Vocabulary::beside(&self.catalog);
        if let Some(fill) = self
            .built
            .as_mut()
            .and_then(|built| built.take(table, &index, &*names.index(table, &index).ok()?))
        {
            table.indexes.push(Index { id: fill.id, ..index });
            self.session.transaction.fills.push(fill);
            return self.finish_fills().await;
        }
        index.id = self.storage_to_fill(table, Some(&index)).await?;
        table.indexes.push(index);
        self.fill_index(table).await
    }

    /// Builds every index anew. That also puts a table back in use after a loss.
    pub(super) async fn reindex(&mut self, name: &FullName) -> Result<()> {
        self.check_may_maintain(name)?;
        let mut table = self.lease_table_to_reopen(name).await?;
        for position in 0..table.indexes.len() {
            self.retire_index(&table, position).await?;
        }
        for index in std::mem::take(&mut table.indexes) {
            self.build_index(&mut table, index).await?;
        }
        self.put_table(&table);
        Ok(())
    }

    pub(super) async fn drop_index(&mut self, table: &mut Table, position: usize) -> Result<()> {
        self.retire_index(table, position).await?;
        table.indexes.remove(position);
        Ok(())
    }

    pub(super) async fn drop_primary_key(&mut self, table: &mut Table) -> Result<()> {
        let old = table.clone();
        row_id_column(table);
        self.rewrite(&old, table, &[(old.columns.len(), crate::call::row_id())]).await
    }

    pub(super) async fn drop_constraint(
        &mut self,
        table: &mut Table,
        name: &str,
        if_exists: bool,
    ) -> Result<()> {
        if table.primary_key.as_ref().is_some_and(|key| key.name == name) {
            self.drop_primary_key(table).await
        } else if let Some(position) =
            table.indexes.iter().position(|own| own.name == name && own.kind == IndexKind::Constraint)
        {
            self.drop_index(table, position).await
        } else if table.checks.extract_if(.., |check| check.name == name).count() == 0
            && table.foreign_keys.extract_if(.., |key| key.name == name).count() == 0
        {
            self.missing(table.no_such_constraint(name), if_exists)
        } else {
            Ok(())
        }
    }

    pub(super) fn rename_constraint(&mut self, table: &mut Table, old: &str, new: String) -> Result<()> {
        if has_key_named(table, old) {
            return self.rename_index_of(table, old, new);
        }
        let (missing, is_unused) = (table.no_such_constraint(old), check_unused(table, &new));
        let checks = table.checks.iter_mut().map(|check| &mut check.name);
        let not_nulls = table.columns.iter_mut().filter_map(|column| column.not_null_name.as_mut());
        let foreign = table.foreign_keys.iter_mut().map(|key| &mut key.name);
        let name = checks.chain(not_nulls).chain(foreign).find(|name| *name == old);
        let name = name.ok_or(missing)?;
        is_unused.map(|()| *name = new)
    }

    /// That may be the primary key.
    fn rename_index_of(&mut self, table: &mut Table, old: &str, new: String) -> Result<()> {
        self.check_index_name(table, &new, has_key_named(table, old))?;
        let key = table.primary_key.iter_mut().map(|key| &mut key.name);
        let name = key.chain(table.indexes.iter_mut().map(|own| &mut own.name)).find(|name| *name == old);
        *name.ok_or_else(|| lg_catalog::no_such_relation(old))? = new;
        Ok(())
    }

    pub(super) async fn rename_index(&mut self, old: &FullName, new: &str) -> Result<()> {
        let name =
            self.catalog.table_with_index(old).ok_or_else(|| lg_catalog::no_such_relation(old))?.name.clone();
        self.check_owner(&name)?;
        let mut table = self.lease_table(&name).await?;
        self.rename_index_of(&mut table, old, new.into())?;
        self.put_table(&table);
        Ok(())
    }
}

/// No constraint of any kind has this name.
pub(super) fn check_unused(table: &Table, name: &str) -> Result<()> {
    if table.constraint_names().any(|own| own.1 == name) || table.not_null_named(name).is_some() {
        return Err(name_is_taken(table, name));
    }
    check_name(name)
}

/// No `NOT NULL` that was given no name has this one by default.
pub(super) fn check_not_implied(table: &Table, name: &str) -> Result<()> {
    let mut unnamed = table.visible().filter(|(_, column)| column.not_null && column.not_null_name.is_none());
    match unnamed.any(|(_, column)| name == table.not_null_name(column)) {
        true => Err(name_is_taken(table, name)),
        false => Ok(()),
    }
}

fn name_is_taken(table: &Table, name: &str) -> lg_types::Error {
    error!(DUPLICATE_OBJECT, "constraint \"{name}\" for relation \"{}\" already exists", table.name)
}

fn has_key_named(table: &Table, name: &str) -> bool {
    table.primary_key.as_ref().is_some_and(|key| key.name == name)
        || table.indexes.iter().any(|own| own.name == name && own.kind == IndexKind::Constraint)
}
