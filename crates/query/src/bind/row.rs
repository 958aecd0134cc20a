//! Expressions over a single row, whose columns they name by position: defaults, checks and the like.

use std::cell::Cell;
use std::sync::Arc;

use lg_catalog::{Check, Definition, Index, Indexed, Oid, Table};
use lg_syntax::ast;
use lg_types::{Error, Result, error};
use lg_value::typing::Typer;
use lg_value::{Constraint, Derived, Expr};

use super::routine::IN_BODY;
use super::{Binder, Clause, Level, Namespace, Reach};
use crate::plan::{BoundIndex, expr};
use crate::{Effect, misplaced_call};

impl Namespace<'_> {
    /// An expression over a row of `table`, or over none. It may be untyped yet.
    pub fn scalar(
        self,
        typer: &mut Typer,
        table: Option<&Table>,
        written: &ast::Expr,
        clause: &'static str,
    ) -> Result<Expr> {
        let mut binder = Binder::with_typer(self, std::mem::take(typer));
        let bound = binder.over_row(table, clause, |binder| lg_bind::bind(binder, written));
        *typer = binder.typer;
        match typer.params.len() {
            0 => bound,
            number => Err(error!(UNDEFINED_PARAMETER, "there is no parameter ${number}")),
        }
    }

    /// The users' functions that such an expression calls, each by the place of its name.
    pub fn routines_in(
        self,
        table: Option<&Table>,
        written: &ast::Expr,
        clause: &'static str,
    ) -> Result<Vec<(usize, Oid)>> {
        let mut binder = Binder::with_typer(self, Typer::noting_literals());
        binder.over_row(table, clause, |binder| lg_bind::bind(binder, written))?;
        Ok(binder.routines.written())
    }

    /// The value that a column gets if a row gives it none.
    pub fn default(self, table: &Table, position: usize) -> Result<Expr> {
        Binder::new(self).default(table, position)
    }

    /// The value of each generated column, over the positions of the new row.
    pub fn generated(self, table: &Table) -> Result<Vec<(usize, Expr)>> {
        Binder::new(self).generated(table, |_| true)
    }

    /// `index` need not be among the table's yet.
    pub fn index(self, table: &Table, index: &Index) -> Result<Arc<BoundIndex>> {
        let is_mutable = Cell::new(false);
        let bind = |definition: &Definition, finish: fn(&mut Typer, Expr) -> Result<Expr>| {
            let (written, typer) = (
                lg_syntax::expression(&definition.sql_in(self.catalog, Some(table)))?,
                &mut Typer::default(),
            );
            let bound = self.scalar(typer, Some(table), &written, "index expressions")?;
            is_mutable.set(is_mutable.get() || !typer.is_immutable(&bound));
            finish(typer, without_calls(bound, || format!("the index \"{}\"", index.name))?)
        };
        let values = index.keys.iter().map(|key| match &key.value {
            Indexed::Column(position) => Ok(Expr::column(*position, key.ty(table).clone())),
            Indexed::Computed { definition, .. } => bind(definition, Typer::settle),
        });
        let predicate =
            index.predicate.as_ref().map(|own| bind(own, |typer, bound| typer.condition(bound, "WHERE")));
        let mut bound = BoundIndex::new(table, index, values.collect::<Result<_>>()?, predicate.transpose()?);
        bound.is_mutable = is_mutable.get();
        Ok(Arc::new(bound))
    }

    pub fn indexes(self, table: &Table) -> Result<Vec<Arc<BoundIndex>>> {
        table.indexes.iter().map(|index| self.index(table, index)).collect()
    }

    /// All of a table's `NOT NULL` and `CHECK` constraints.
    pub fn constraints(self, table: &Table) -> Result<Vec<Constraint>> {
        Binder::new(self).constraints(table, |_| true)
    }
}

/// Only a definition that is damaged has a call that is not inlined.
fn without_calls(value: Expr, place: impl Fn() -> String) -> Result<Expr> {
    match expr::calls_routine(&value) {
        true => Err(Error::unsupported(format_args!("a function that is not inlined, in {},", place()))),
        false => Ok(value),
    }
}

impl Binder<'_> {
    /// Sees nothing but one row of `table` under each of `aliases`, side by side. A bare name is the first's.
    pub(super) fn over_rows<T>(
        &mut self,
        table: &Table,
        aliases: &[&str],
        clause: &'static str,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.typer.letters = self.catalog.letters_of(table).unwrap_or(self.typer.letters);
        let mut fields = Vec::new();
        for (number, alias) in aliases.iter().enumerate() {
            fields.extend(table.visible().map(|(position, column)| {
                let expr = Expr::column(number * table.columns.len() + position, column.ty.clone())
                    .collated(Derived::declared(column.collation));
                let reach = if number == 0 { Reach::Plain } else { Reach::Qualified };
                let field = super::Field::new(Some(alias.to_string()), column.name.clone(), expr, reach);
                super::Field { stored: Some((table.oid, position)), ..field }
            }));
        }
        self.seeing_only(fields, clause, work)
    }

    /// A definition goes by the letters of its own database, also when a superuser names it from another.
    pub(super) fn with_letters_of<T>(&mut self, schema: Oid, work: impl FnOnce(&mut Self) -> T) -> T {
        let around = self.typer.letters;
        self.typer.letters =
            self.catalog.schema_numbered(schema).map_or(around, |own| self.catalog.letters_in(own.database));
        let result = work(self);
        self.typer.letters = around;
        result
    }

    pub(super) fn over_row<T>(
        &mut self,
        table: Option<&Table>,
        clause: &'static str,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        match table {
            Some(table) if clause == super::IN_TRIGGER => {
                self.over_rows(table, &["old", "new"], clause, work)
            }
            Some(table) => self.over_rows(table, &[&table.name], clause, work),
            None => self.seeing_only(Vec::new(), clause, work),
        }
    }

    pub(super) fn is_in_definition(&self) -> bool {
        self.over_one_row.is_some_and(|clause| !clause.starts_with("ON CONFLICT"))
    }

    /// A stored definition had its names looked up when it was made. A function's body did not.
    pub(super) fn names_need_usage(&self) -> bool {
        self.within.is_none() && (!self.is_in_definition() || self.over_one_row == Some(IN_BODY))
    }

    fn seeing_only<T>(
        &mut self,
        fields: Vec<super::Field>,
        clause: &'static str,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let level = Level { fields, clause: Clause::Scalar(clause), ..Level::default() };
        let around = (std::mem::replace(&mut self.levels, vec![level]), self.over_one_row.replace(clause));
        let is_stored = self.is_in_definition() && !matches!(clause, "DEFAULT expressions" | IN_BODY);
        let were_stored = std::mem::replace(&mut self.routines.are_stored, is_stored);
        let result = work(self);
        (self.levels, self.over_one_row) = around;
        self.routines.are_stored = were_stored;
        result
    }

    /// A condition, which may make no call that acts.
    pub(super) fn test(&mut self, written: &ast::Expr, clause: &str) -> Result<Expr> {
        let bound = lg_bind::bind(self, written)?;
        if self.system.effect_of(&bound) != Effect::None {
            return Err(misplaced_call());
        }
        self.typer.condition(bound, clause)
    }

    pub(super) fn default(&mut self, table: &Table, position: usize) -> Result<Expr> {
        self.typer.letters = self.catalog.letters_of(table).unwrap_or(self.typer.letters);
        let column = &table.columns[position];
        let inherited =
            self.catalog.domains(column.domain).next().and_then(|(_, own)| own.value.default.as_ref());
        let written = match column.default.as_ref().or(inherited) {
            Some(default) => lg_syntax::expression(&default.sql(self.catalog))?,
            None if column.hidden && table.key == [position] => return Ok(self.system.row_id()),
            None => return Ok(expr::null(column.ty.clone())),
        };
        self.without_notes(|binder| {
            let bound =
                binder.over_row(None, "DEFAULT expressions", |binder| lg_bind::bind(binder, &written))?;
            column.assign(&mut binder.typer, bound)
        })
    }

    /// Those of [`Namespace::generated`] that pass `changes`.
    pub(super) fn generated(
        &mut self,
        table: &Table,
        changes: impl Fn(usize) -> bool,
    ) -> Result<Vec<(usize, Expr)>> {
        let mut all = Vec::new();
        for (position, column) in table.visible() {
            let Some(definition) = column.generated.as_ref().filter(|_| changes(position)) else { continue };
            let written = lg_syntax::expression(&definition.sql_in(self.catalog, Some(table)))?;
            let bind = |binder: &mut Self| binder.without_notes(|binder| lg_bind::bind(binder, &written));
            let bound = self.over_row(Some(table), "generated columns", bind)?;
            let bound = without_calls(bound, || format!("the generated column \"{}\"", column.name))?;
            all.push((position, column.assign(&mut self.typer, bound)?));
        }
        Ok(all)
    }

    pub(super) fn check(&mut self, table: &Table, check: &Check) -> Result<Expr> {
        let written = lg_syntax::expression(&check.sql(self.catalog, table))?;
        self.over_row(Some(table), "check constraints", |binder| {
            binder.without_notes(|own| own.test(&written, "CHECK"))
        })
    }

    /// The constraints that a write could break, if it changes the columns that pass `changes`. That is every
    /// `CHECK`, since one may read the clock or the session's zone.
    pub(super) fn constraints(
        &mut self,
        table: &Table,
        changes: impl Fn(usize) -> bool,
    ) -> Result<Vec<Constraint>> {
        let required = table.visible().filter(|(position, column)| column.not_null && changes(*position));
        let mut all = Vec::new();
        for (position, column) in table.visible().filter(|(at, own)| own.domain.is_some() && changes(*at)) {
            let tests = self.domain_tests(column.domain, &Expr::column(position, column.ty.clone()))?;
            all.extend(
                tests.into_iter().map(|condition| Constraint::Check { name: column.name.clone(), condition }),
            );
        }
        all.extend(required.map(|(column, own)| Constraint::NotNull { column, name: own.name.clone() }));
        for check in &table.checks {
            all.push(Constraint::Check { name: check.name.clone(), condition: self.check(table, check)? });
        }
        Ok(all)
    }
}
