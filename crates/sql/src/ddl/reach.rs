//! Whether a change to a table must wait for the holders of explicit leases.
//!
//! A statement settles that before it leases the table. Otherwise it would wait for the holders with the definition
//! in hand, and they could not finish their writes.

use lg_catalog::Table;
use lg_syntax::ast::{self, ColumnChange, ColumnOption, TableChange as Change};
use lg_types::Result;

use super::Editor;
use super::alter::takes_all_of;
use super::column::serial;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reach {
    /// Explicit leases stay as they are.
    Definition,
    /// It writes or removes the rows, or takes away the name that their leases go by.
    Leases,
}

impl Editor<'_> {
    /// Mistakes are left for the statement to find under its leases.
    pub(super) fn reach_of(&mut self, table: &Table, changes: &[Change]) -> Reach {
        match changes.iter().any(|change| self.reaches_leases(table, change).unwrap_or(false)) {
            true => Reach::Leases,
            false => Reach::Definition,
        }
    }

    fn reaches_leases(&mut self, table: &Table, change: &Change) -> Result<bool> {
        let is_key = |constraint: &ast::Constraint| matches!(constraint.rule, ast::Rule::PrimaryKey(_));
        Ok(match change {
            Change::Rename { .. } => true,
            Change::AddColumn { column, constraints, .. } => {
                table.position(&column.name).is_err()
                    && (constraints.iter().any(is_key) || self.is_written_to_rows(table, column)?)
            }
            Change::AddConstraint(constraint) => is_key(constraint),
            Change::DropColumn { name, .. } => table.key.contains(&table.position(name)?),
            Change::DropConstraint { name, .. } => table.primary_key.iter().any(|key| key.name == *name),
            Change::AlterColumn { name, change: ColumnChange::SetType { ty, using } } => {
                let at = table.position(name)?;
                using.is_some()
                    || !takes_all_of(&self.column_type(ty)?, &table.columns[at].ty)
                    || table.indexes.iter().any(|index| index.columns_computed_from().any(|own| own == at))
            }
            _ => false,
        })
    }

    pub(super) fn is_written_to_rows(
        &mut self,
        table: &Table,
        column: &ast::ColumnDefinition,
    ) -> Result<bool> {
        let is_computed =
            |option: &_| matches!(option, ColumnOption::Identity(_) | ColumnOption::Generated(_));
        // Trying one of these would make its sequence.
        if serial(&column.ty).is_some() || column.options.iter().any(is_computed) {
            return Ok(true);
        }
        let mut trial = table.clone();
        self.define_column(&mut trial, column)?;
        Ok(self.implied_value(&trial, table.columns.len())?.is_none())
    }
}
