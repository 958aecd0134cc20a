//! `ALTER TABLE`. Most changes touch only the definition; a new key, and most new column types, copy the rows.

mod widen;

use lg_catalog::{Catalog, FullName, Index, ROW_ID, Switch, Table};
use lg_syntax::ast::{self, ColumnChange, TableChange as Change};
use lg_types::{Error, Result, error};
use lg_value::typing::Typer;
use lg_value::{Expr, Kind, Type, Value};

use super::Editor;
use super::column::{check_storable, hide_column, reset_collation};
use super::constraint::Declared;
use super::reach::Reach;
use super::table::set_options;
use crate::run::Arguments;
use crate::session::needs_lease;
use crate::syntax::refuse;
use crate::system::Vocabulary;

/// A longer default is written into every row. Otherwise rows would be many times as large as they are stored, and
/// so would the batches that scans and compactions make of them.
const MAX_IMPLIED_BYTES: usize = 4 << 10;

impl Editor<'_> {
    pub(super) async fn alter_table(&mut self, name: &FullName, changes: &[Change]) -> Result<()> {
        refuse([(self.catalog.access(name).is_none(), "ALTER TABLE on an index")])?;
        self.check_owner(name)?;
        if let [Change::SetOwner(owner)] = changes {
            return self.set_owner(name, &self.role_or_own(owner));
        }
        if let ([Change::Rename { to }], Err(_)) = (changes, self.catalog.table(name)) {
            return self.rename_view_or_sequence(name, to).await;
        }
        if let Ok(table) = self.catalog.table(name)
            && !matches!(changes, [Change::Rename { .. } | Change::RenameColumn { .. }])
        {
            table.check_is_plain()?;
        }
        let renames_or_tunes = |change: &Change| {
            matches!(
                change,
                Change::RenameColumn { .. }
                    | Change::SetOptions(_)
                    | Change::AlterColumn {
                        change: ColumnChange::SetDefault(_) | ColumnChange::DropDefault,
                        ..
                    }
            )
        };
        let elsewhere = self.catalog.table(name).is_err() && changes.iter().all(renames_or_tunes);
        refuse([(elsewhere, "ALTER TABLE on a view or sequence")])?;
        if let ([Change::ValidateConstraint(constraint)], Ok(table)) = (changes, self.catalog.table(name)) {
            let mut table = Table::clone(table);
            self.validate_constraint(&mut table, constraint).await?;
            self.catalog.put(table);
            return Ok(());
        }
        if Box::pin(self.widen(name, changes)).await? {
            return Ok(());
        }
        let mut ordered = Vec::from_iter(changes.iter().map(|change| (Pass::of(change, changes), change)));
        ordered.sort_by_key(|(pass, _)| *pass);
        let table = self.catalog.table(name).ok().cloned();
        let reach = table.map_or(Reach::Definition, |table| self.reach_of(&table, changes));
        let (mut table, before) = (self.lease_table_for(name, reach).await?, self.catalog.clone());
        // Its tablets have the new version, even if every change turns out to be skipped.
        self.put_table(&table);
        self.session.txn.bar_readers(table.id).await?;
        for alike in ordered.chunk_by(|a, b| a.0 == b.0) {
            let changes = alike.iter().map(|(_, change)| *change);
            match alike[0].0 {
                Pass::Types => {
                    for late in &ordered {
                        if let (Pass::LateDrops, Change::DropColumn { name, .. }) = late {
                            let position = table.position(name)?;
                            self.drop_rules_of(&mut table, position).await?;
                        }
                    }
                    self.change_types(&mut table, changes).await?
                }
                Pass::Columns => self.add_columns(&before, &mut table, changes).await?,
                _ => {
                    for change in changes {
                        let key = table.key.clone();
                        self.change_table(&mut table, change).await?;
                        self.finish_change(&before, &mut table, &key, change).await?;
                    }
                }
            }
        }
        Box::pin(self.alter_foreign_keys(before.table(name)?, &mut table, changes)).await
    }

    /// Takes along whatever depends on something that `change` has dropped. Before it, the table had this `key`.
    /// `before` is the catalog as the statement found it.
    async fn finish_change(
        &mut self,
        before: &Catalog,
        table: &mut Table,
        key: &[usize],
        change: &Change,
    ) -> Result<()> {
        self.put_table(table);
        let (what, cascade) = match change {
            Change::DropColumn { name, cascade, .. } => (format!("column {name}"), *cascade),
            Change::DropConstraint { name, cascade, .. } => (format!("constraint {name}"), *cascade),
            _ if table.key != key => (format!("column {ROW_ID}"), false),
            _ => return Ok(()),
        };
        self.drop_dependents(before, &format!("{what} of table {}", table.name), cascade).await?;
        table.clone_from(self.catalog.table(&table.name)?);
        Ok(())
    }

    /// A column's constraints come last, since they may name a later column.
    async fn add_columns(
        &mut self,
        before: &Catalog,
        table: &mut Table,
        changes: impl Iterator<Item = &Change>,
    ) -> Result<()> {
        let mut added = Vec::new();
        for change in changes {
            let Change::AddColumn { if_not_exists, column, constraints } = change else { continue };
            if *if_not_exists && table.position(&column.name).is_ok() {
                self.session.notice(format!("column \"{}\" already exists, skipping", column.name));
            } else {
                self.add_column(table, column).await?;
                self.put_table(table);
                added.extend(constraints.iter().map(|constraint| (change, constraint)));
            }
        }
        for (change, constraint) in added {
            let key = table.key.clone();
            self.add_constraint(table, Declared::of(constraint)).await?;
            self.finish_change(before, table, &key, change).await?;
        }
        Ok(())
    }

    async fn change_table(&mut self, table: &mut Table, change: &Change) -> Result<()> {
        match change {
            Change::AddColumn { .. } => return Err(Error::internal("new columns have a pass of their own")),
            Change::DropColumn { name, if_exists, .. } => match table.position(name) {
                Ok(position) => self.drop_column(table, position).await?,
                Err(error) => self.missing(error, *if_exists)?,
            },
            Change::RenameColumn { name, to } => {
                let position = table.position(name)?;
                self.check_column_name(table, to)?;
                table.columns[position].name.clone_from(to);
            }
            Change::AlterColumn { name, change } => {
                self.alter_column(table, table.position(name)?, change).await?
            }
            Change::AddConstraint(constraint) => self.add_constraint(table, Declared::of(constraint)).await?,
            Change::DropConstraint { name, .. } if let Some(position) = table.not_null_named(name) => {
                self.alter_column(table, position, &ColumnChange::DropNotNull).await?
            }
            Change::DropConstraint { name, if_exists, .. } => {
                self.drop_constraint(table, name, *if_exists).await?
            }
            Change::RenameConstraint { name, to } => self.rename_constraint(table, name, to.clone())?,
            Change::Rename { to } => {
                table.name.local.clone_from(to);
                self.name_is_free(&table.name, false)?;
                self.check_no_type(&table.name)?;
            }
            Change::SwitchTriggers { enable, .. } => {
                let switch = if *enable { Switch::Enabled } else { Switch::Disabled };
                table.triggers.iter_mut().for_each(|own| own.switch = switch)
            }
            Change::SwitchTrigger(name, switch) => {
                let place = table.trigger_named(name)?;
                table.triggers[place].switch = *switch
            }
            // These concern only foreign keys, which come last.
            Change::ValidateConstraint(_) | Change::AlterConstraint { .. } => {}
            Change::SetOptions(options) => set_options(table, options)?,
            Change::SetOwner(owner) => {
                self.put_table(table);
                self.set_owner(&table.name, &self.role_or_own(owner))?;
                table.access.clone_from(&self.catalog.table(&table.name)?.access);
            }
        }
        Ok(())
    }

    async fn add_column(&mut self, table: &mut Table, definition: &ast::ColumnDefinition) -> Result<()> {
        let (old, position) = (table.clone(), table.columns.len());
        definition
            .not_null_name
            .iter()
            .try_for_each(|name| super::constraint::check_not_implied(table, name))?;
        self.define_column(table, definition)?;
        self.define_generated(table, definition)?;
        self.check_may_test_domains(&table.columns[position])?;
        if let Some(value) = self.implied_value(table, position)? {
            let column = &mut table.columns[position];
            column.missing = value;
            if column.not_null && column.missing.is_null() || column.domain.is_some() {
                self.validate_columns(table).await?;
            }
        } else {
            let default = self.default_of(table, position)?;
            self.rewrite(&old, table, &[(position, default)]).await?;
        }
        Ok(())
    }

    /// The value of a new column in all earlier rows, unless each must be written with its own.
    pub(super) fn implied_value(&mut self, table: &Table, position: usize) -> Result<Option<Value>> {
        let default = self.default_of(table, position)?;
        let arguments = Arguments::new(Vec::new(), self.session.context());
        let is_constant = default.is_stable() && table.columns[position].generated.is_none();
        let constant = is_constant.then(|| default.eval(&arguments.over(&[]))).transpose()?;
        Ok(constant.filter(|value| value.bytes() <= MAX_IMPLIED_BYTES))
    }

    /// Checks every row against its columns' `NOT NULL` and domains.
    pub(super) async fn validate_columns(&mut self, table: &Table) -> Result<()> {
        self.validate(&Table { checks: Vec::new(), ..table.clone() }).await
    }

    /// Takes along the constraints, indexes and sequences that involve it.
    pub(super) async fn drop_column(&mut self, table: &mut Table, position: usize) -> Result<()> {
        self.drop_rules_of(table, position).await?;
        for sequence in self.sequences_of(table, Some(position)) {
            self.catalog.remove(sequence.oid);
        }
        hide_column(table, position);
        if table.key.contains(&position) {
            self.drop_primary_key(table).await?;
        }
        Ok(())
    }

    async fn drop_rules_of(&mut self, table: &mut Table, position: usize) -> Result<()> {
        while let Some(index) =
            table.indexes.iter().position(|index| index.columns_read().contains(&position))
        {
            self.drop_index(table, index).await?;
        }
        table.checks.retain(|check| !check.columns.contains(&position));
        table.foreign_keys.retain(|key| !key.columns.contains(&position));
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
                self.validate_columns(table).await?;
            }
            ColumnChange::SetType { .. } => {
                return Err(Error::internal("new types have a pass of their own"));
            }
            ColumnChange::AddIdentity(_) | ColumnChange::SetDefault(_) | ColumnChange::DropDefault
                if column.generated.is_some() =>
            {
                return Err(error!(SYNTAX_ERROR, "column \"{}\" is a generated column", column.name));
            }
            ColumnChange::AddIdentity(identity) if column.not_null && column.default.is_none() => {
                self.make_identity(table, position, identity)?
            }
            ColumnChange::AddIdentity(_) => {
                return Err(error!(
                    NOT_IN_PREREQUISITE_STATE,
                    "a column that becomes an identity must be NOT NULL, and have no default or identity"
                ));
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
            ColumnChange::DropNotNull => (column.not_null, column.not_null_name) = (false, None),
            ColumnChange::DropDefault => column.default = None,
            ColumnChange::SetDefault(value) => self.set_default(column, value)?,
        }
        Ok(())
    }

    /// All in one copy, so that each conversion reads the old row, and constraints judge only the new one.
    async fn change_types(
        &mut self,
        table: &mut Table,
        changes: impl Iterator<Item = &Change>,
    ) -> Result<()> {
        let (old, mut computed) = (table.clone(), Vec::new());
        for change in changes {
            if let Change::AlterColumn { name, change: ColumnChange::SetType { ty, using } } = change {
                let position = table.position(name)?;
                refuse([(
                    computed.iter().any(|(own, _)| *own == position),
                    "changing a column's type twice",
                )])?;
                computed.push((position, self.change_type(&old, table, position, ty, using.as_ref()).await?));
                self.check_may_test_domains(&table.columns[position])?;
            }
        }
        self.retype_indexes(table)?;
        // Even a check that the old rows need not pass must suit the new types.
        Vocabulary::beside(&self.catalog).constraints(table)?;
        let is_kept = |(at, value): &(usize, Expr)| {
            keeps_values(value, *at) && takes_all_of(&table.columns[*at].ty, &old.columns[*at].ty)
        };
        // Beside a `char(n)`, text and varchar compare differently. A collation decides what has case.
        let is_retyped = |table: &Table, at: usize| {
            (table.columns[at].ty == Type::Text) != (old.columns[at].ty == Type::Text)
                || old.columns[at].collation.is_some_and(|own| Some(own) != table.columns[at].collation)
        };
        let changes_entries = |index: &Index| index.columns_computed_from().any(|at| is_retyped(table, at));
        if computed.iter().all(is_kept) && !table.indexes.iter().any(changes_entries) {
            computed
                .iter()
                .for_each(|&(at, _)| table.columns[at].missing.clone_from(&old.columns[at].missing));
            let has_domain = computed.iter().any(|(at, _)| table.columns[*at].domain.is_some());
            if has_domain
                || table.checks.iter().any(|check| check.columns.iter().any(|&at| is_retyped(table, at)))
            {
                self.validate(table).await?;
            }
        } else {
            self.rewrite(&old, table, &computed).await?;
        }
        self.put_table(table);
        Ok(())
    }

    /// Returns the column's new value, over the `old` row.
    async fn change_type(
        &mut self,
        old: &Table,
        table: &mut Table,
        position: usize,
        written: &ast::TypeName,
        using: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let (ty, mut typer) = (self.column_type(written)?, Typer::default());
        check_storable(&ty)?;
        self.check_unused_by_views(table, position)?;
        super::trigger::check_unused_by_triggers(table, position)?;
        super::generated::check_new_type(table, position, using.is_some())?;
        if let Some(sequence) = table.columns[position].identity_sequence() {
            let sequence = self.catalog.name_of(sequence).unwrap_or_default();
            self.alter_sequence(&sequence, &[ast::SequenceOption::Type(written.clone())]).await?;
        }
        refuse([(!ty.is_ordered() && table.key.contains(&position), "a key or index on this type")])?;
        let column = &mut table.columns[position];
        let value = match using {
            Some(using) => {
                self.viewer().namespace().scalar(&mut typer, Some(old), using, "transform expressions")?
            }
            None => Expr::column(position, column.ty.clone()),
        };
        if old.require_lease && !is_cast_of(&value, position) {
            return Err(needs_lease(old).with_detail("To compute new values, first RESET (require_lease)."));
        }
        (column.time_precision, column.ty, column.missing) = (self.time_precision(written), ty, Value::Null);
        let value = column.assign(&mut typer, value)?;
        column.domain = self.domain_named(written);
        reset_collation(column, &self.catalog);
        Vocabulary::beside(&self.catalog).default(table, position)?;
        Ok(value)
    }
}

/// Whether every value of the type `old` is one of `new` too, and is stored and ordered alike.
pub(super) fn takes_all_of(new: &Type, old: &Type) -> bool {
    match (new, old) {
        (Type::Text | Type::Varchar(None), Type::Text | Type::Varchar(_)) => true,
        (Type::Varchar(Some(new)), Type::Varchar(Some(old))) => new >= old,
        _ => false,
    }
}

fn keeps_values(value: &Expr, column: usize) -> bool {
    match (&value.kind, &value.args[..]) {
        (Kind::Cast(_), [inner]) => takes_all_of(&value.ty, &inner.ty) && keeps_values(inner, column),
        (kind, _) => *kind == Kind::Column(column),
    }
}

fn is_cast_of(value: &Expr, column: usize) -> bool {
    match (&value.kind, &value.args[..]) {
        (Kind::Cast(_), [inner]) => is_cast_of(inner, column),
        (kind, _) => *kind == Kind::Column(column),
    }
}

/// PostgreSQL makes one statement's changes in this order, whatever order they are written in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pass {
    Drops,
    Types,
    /// Of columns that another's conversion reads.
    LateDrops,
    Columns,
    NotNull,
    Rest,
}

impl Pass {
    fn of(change: &Change, all: &[Change]) -> Pass {
        use ColumnChange::*;
        match change {
            Change::DropColumn { name, .. } if all.iter().any(|other| converts_from(other, name)) => {
                Pass::LateDrops
            }
            Change::DropColumn { .. } | Change::DropConstraint { .. } => Pass::Drops,
            Change::AlterColumn { change: DropDefault | DropNotNull, .. } => Pass::Drops,
            Change::AlterColumn { change: SetType { .. }, .. } => Pass::Types,
            Change::AddColumn { .. } => Pass::Columns,
            Change::AlterColumn { change: SetNotNull, .. } => Pass::NotNull,
            _ => Pass::Rest,
        }
    }
}

/// Whether `change` computes another column from `source`.
fn converts_from(change: &Change, source: &str) -> bool {
    let is_source = |expr: &_| matches!(expr, ast::Expr::Column(own) if own.name == source);
    matches!(change, Change::AlterColumn { name, change: ColumnChange::SetType { using, .. } }
        if name != source && ast::any_expr(using, is_source))
}
