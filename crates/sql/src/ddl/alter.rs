//! `ALTER TABLE`. Most changes touch only the definition; a new key or column type copies the rows.

use lg_bind::identifier;
use lg_catalog::Table;
use lg_types::{Error, Result, error};
use lg_value::typing::Typer;
use lg_value::{Expr, Value};
use sqlparser::ast::{self, AlterColumnOperation as ColumnChange, AlterTableOperation as Change};

use super::Editor;
use super::column::{check_column_name, check_storable, hide_column};
use super::constraint::Declared;
use super::table::set_options;
use crate::plan::{Names, rewrite};
use crate::run::Arguments;
use crate::syntax::{self, refuse, relation_name};

impl Editor<'_> {
    pub(super) async fn alter_table(&mut self, alter: &ast::AlterTable) -> Result<()> {
        let name = relation_name(&alter.name)?;
        if !self.catalog.has_relation(&name) {
            return self.missing(lg_catalog::no_such_relation(&name), alter.if_exists);
        }
        self.check_owner(&name)?;
        if let [Change::OwnerTo { new_owner }] = &alter.operations[..] {
            let owner = if let ast::Owner::Ident(owner) = new_owner {
                identifier(owner)
            } else {
                self.session.role.to_string()
            };
            return self.set_owner(&name, &owner);
        }
        let (before, mut table) = (self.session.catalog(), self.lease_table(&name).await?);
        for change in &alter.operations {
            self.change_table(&mut table, change).await?;
            self.put_table(&table);
        }
        self.check_views_of(&name, &before).await
    }

    async fn change_table(&mut self, table: &mut Table, change: &Change) -> Result<()> {
        match change {
            Change::AddColumn { if_not_exists: true, column_def, .. }
                if table.position(&identifier(&column_def.name)).is_ok() =>
            {
                self.session.notice(format!("column {} already exists, skipping", column_def.name));
            }
            Change::AddColumn { column_def, column_position: None, .. } => {
                self.add_column(table, column_def).await?
            }
            Change::DropColumn { column_names, if_exists, .. } => {
                for name in column_names {
                    match table.position(&identifier(name)) {
                        Ok(position) => self.drop_column(table, position).await?,
                        Err(error) => self.missing(error, *if_exists)?,
                    }
                }
            }
            Change::RenameColumn { old_column_name: old, new_column_name: new } => {
                rename_column(table, &identifier(old), new)?
            }
            Change::AlterColumn { column_name, op } => {
                self.alter_column(table, table.position(&identifier(column_name))?, op).await?
            }
            Change::AddConstraint { constraint, not_valid: false } => {
                self.add_constraint(table, Declared::of(constraint)?).await?
            }
            Change::DropConstraint { if_exists, name, .. } => {
                self.drop_constraint(table, &identifier(name), *if_exists).await?
            }
            Change::RenameConstraint { old_name, new_name } => {
                self.rename_constraint(table, &identifier(old_name), identifier(new_name))?
            }
            Change::RenameTable { table_name: ast::RenameTableNameKind::To(name) } => {
                let name = relation_name(name)?;
                self.name_is_free(&name, false)?;
                self.catalog.tables.remove(&std::mem::replace(&mut table.name, name));
            }
            Change::SetOptionsParens { options } => set_options(table, options)?,
            other => return Err(Error::unsupported(format_args!("ALTER TABLE {other}"))),
        }
        Ok(())
    }

    async fn add_column(&mut self, table: &mut Table, definition: &ast::ColumnDef) -> Result<()> {
        let (old, position, mut declared) = (table.clone(), table.columns.len(), Vec::new());
        self.define_column(table, definition, &mut declared)?;
        let default = self.default_of(table, position)?;
        if default.is_stable() {
            let column = &mut table.columns[position];
            column.missing = default.eval(&Arguments::new(Vec::new(), self.session.context()).over(&[]))?;
            if column.not_null && column.missing.is_null() {
                self.validate(table).await?;
            }
        } else {
            self.rewrite(&old, table, Some((position, default))).await?;
        }
        for constraint in declared {
            self.add_constraint(table, constraint).await?;
            self.put_table(table);
        }
        Ok(())
    }

    /// Takes along the constraints, indexes and sequences that involve it.
    async fn drop_column(&mut self, table: &mut Table, position: usize) -> Result<()> {
        while let Some(index) = table.indexes.iter().position(|index| index.columns.contains(&position)) {
            self.drop_index(table, index).await?;
        }
        table.checks.retain(|check| !check.columns.contains(&position));
        if table.key.contains(&position) {
            self.drop_primary_key(table).await?;
        }
        for sequence in self.sequences_of(table, Some(position)) {
            self.catalog.sequences.remove(&sequence);
        }
        hide_column(table, position);
        Ok(())
    }

    async fn alter_column(
        &mut self,
        table: &mut Table,
        position: usize,
        change: &ColumnChange,
    ) -> Result<()> {
        let column = &mut table.columns[position];
        match change {
            ColumnChange::SetNotNull => {
                column.not_null = true;
                self.validate(table).await?;
            }
            ColumnChange::SetDataType { data_type, using, .. } => {
                self.change_type(table, position, data_type, using.as_ref()).await?
            }
            _ if column.identity.is_some() => {
                return Err(error!(SYNTAX_ERROR, "column \"{}\" is an identity column", column.name));
            }
            ColumnChange::DropNotNull if table.key.contains(&position) => {
                return Err(error!(
                    INVALID_TABLE_DEFINITION,
                    "column \"{}\" is in a primary key", column.name
                ));
            }
            ColumnChange::DropNotNull => column.not_null = false,
            ColumnChange::DropDefault => column.default = None,
            ColumnChange::SetDefault { value } => self.set_default(table, position, value)?,
            ColumnChange::AddGenerated { generated_as: Some(when), sequence_options }
                if column.not_null && column.default.is_none() =>
            {
                self.make_identity(table, position, *when, sequence_options.as_deref().unwrap_or_default())?;
            }
            ColumnChange::AddGenerated { .. } => {
                return Err(error!(
                    NOT_IN_PREREQUISITE_STATE,
                    "an identity column must be NOT NULL, and have no default"
                ));
            }
        }
        Ok(())
    }

    async fn change_type(
        &mut self,
        table: &mut Table,
        position: usize,
        ty: &ast::DataType,
        using: Option<&ast::Expr>,
    ) -> Result<()> {
        let (old, ty, mut typer) = (table.clone(), lg_bind::data_type(ty)?, Typer::default());
        check_storable(&ty)?;
        let mut keyed = table.indexes.iter().flat_map(|index| &index.columns).chain(&table.key);
        refuse([(!ty.is_ordered() && keyed.any(|&keyed| keyed == position), "a key or index on this type")])?;
        let column = &mut table.columns[position];
        let value = match using {
            Some(using) => lg_bind::bind(&mut Names::new(&mut typer, &self.catalog, Some(&old)), using)?,
            None => Expr::column(position, column.ty.clone()),
        };
        let value = typer.assign(value, &column.name, &ty)?;
        (column.ty, column.missing) = (ty, Value::Null);
        self.default_of(table, position)?;
        self.rewrite(&old, table, Some((position, value))).await
    }
}

fn rename_column(table: &mut Table, old: &str, new: &ast::Ident) -> Result<()> {
    let position = table.position(old)?;
    check_column_name(table, &identifier(new))?;
    table.columns[position].name = identifier(new);
    for check in table.checks.iter_mut().filter(|check| check.columns.contains(&position)) {
        let mut condition = syntax::expression(&check.condition)?;
        rewrite(&mut condition, |expr| match expr {
            ast::Expr::Identifier(name) if identifier(name) == old => name.clone_from(new),
            _ => {}
        });
        check.condition = syntax::expression_text(&condition)?;
    }
    Ok(())
}
