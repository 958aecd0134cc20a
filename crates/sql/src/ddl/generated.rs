//! Defines generated columns. `Writing::generate` computes them.

use lg_catalog::{Column, KeyAction, KeyRules, Table};
use lg_syntax::ast::{ColumnDefinition, ColumnOption};
use lg_types::{Error, Result, SqlState, error};

use super::Editor;

impl Editor<'_> {
    /// Call once the table has all the columns that this one may name.
    pub(super) fn define_generated(&mut self, table: &mut Table, column: &ColumnDefinition) -> Result<()> {
        for option in &column.options {
            if let ColumnOption::Generated(written) = option {
                let at = table.position(&column.name)?;
                table.columns[at].generated =
                    Some(self.resolver()?.generated(written, table, &table.columns[at])?);
            }
        }
        Ok(())
    }
}

pub(super) fn check_new_type(table: &Table, position: usize, has_using: bool) -> Result<()> {
    if let Some(Column { name, .. }) = table.columns.iter().find(|column| column.follows(position)) {
        return Err(error!(
            FEATURE_NOT_SUPPORTED,
            "cannot alter type of a column used by the generated column \"{name}\""
        ));
    } else if has_using && table.columns[position].generated.is_some() {
        return Err(Error::new(
            SqlState(*b"42611"),
            "cannot specify USING when altering type of generated column",
        ));
    }
    Ok(())
}

/// A foreign key's actions must not write a generated column.
pub(super) fn check_key_actions(table: &Table, columns: &[usize], rules: KeyRules) -> Result<()> {
    let sets = |action| matches!(action, KeyAction::SetNull | KeyAction::SetDefault);
    let writes = sets(rules.on_delete) || sets(rules.on_update) || rules.on_update == KeyAction::Cascade;
    if writes && columns.iter().any(|&at| table.columns[at].generated.is_some()) {
        return Err(error!(
            SYNTAX_ERROR,
            "invalid action for foreign key constraint containing generated column"
        ));
    }
    Ok(())
}
