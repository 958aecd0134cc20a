//! What names mean in the expressions that a session evaluates itself.

use lg_bind::{Argument, Scope, bind};
use lg_catalog::{Catalog, Identity, SCHEMA, Table};
use lg_syntax::ast;
use lg_types::{Result, error};
use lg_value::typing::Typer;
use lg_value::{Constraint, Expr, Type, Value};

use super::{Columns, Planner};
use crate::call;
use crate::syntax::refuse;

/// The row in scope is the columns of each of `tables` in turn, followed by `lifted`.
pub struct Names<'a> {
    pub typer: &'a mut Typer,
    pub catalog: &'a Catalog,
    /// An unqualified name belongs to the first.
    pub tables: Vec<(&'a str, &'a Table)>,
    /// A query's columns, of which those that were lifted out of these expressions can be named.
    pub lifted: &'a [(String, Type)],
}

impl Planner<'_> {
    pub fn names<'a>(
        &'a mut self,
        tables: &[(&'a str, &'a Table)],
        lifted: &'a [(String, Type)],
    ) -> Names<'a> {
        Names { typer: &mut self.typer, catalog: self.catalog, tables: tables.to_vec(), lifted }
    }
}

impl Scope for Names<'_> {
    fn typer(&mut self) -> &mut Typer {
        self.typer
    }

    fn column(&mut self, written: &ast::Name) -> Result<Expr> {
        let (qualifier, name) = (&written.qualifier[..], written.name.as_str());
        let mut offset = 0;
        if let Some(position) =
            self.lifted.iter().rposition(|(own, _)| own == name && super::lift::is_lifted(own))
        {
            offset = self.tables.iter().map(|(_, table)| table.columns.len()).sum();
            return Ok(Expr::column(offset + position, self.lifted[position].1.clone()));
        }
        for (alias, table) in &self.tables {
            if matches!(qualifier, [] | [_]) && qualifier.iter().all(|own| own == alias)
                || qualifier == [SCHEMA, alias]
            {
                let position = table.position(name)?;
                return Ok(Expr::column(offset + position, table.columns[position].ty.clone()));
            }
            offset += table.columns.len();
        }
        Err(match qualifier.last() {
            Some(table) => error!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{table}\""),
            None => error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"),
        })
    }

    fn intercept(&mut self, expr: &ast::Expr) -> Result<Option<Expr>> {
        call::intercept(self, expr)
    }

    fn function(&mut self, name: &str, args: &mut Vec<Argument>) -> Result<Option<Expr>> {
        call::bind(self.typer, self.catalog, name, args)
    }
}

impl<'a> Names<'a> {
    pub fn new(typer: &'a mut Typer, catalog: &'a Catalog, table: Option<&'a Table>) -> Names<'a> {
        let tables = table.map(|table| (table.name.as_str(), table)).into_iter().collect();
        Names { typer, catalog, tables, lifted: &[] }
    }

    pub fn condition(&mut self, expr: &ast::Expr, clause: &str) -> Result<Expr> {
        let bound = bind(self, expr)?;
        if call::acts(&bound) {
            return Err(call::misplaced());
        }
        self.typer.condition(bound, clause)
    }

    /// The value to store in a column. `None` is its default.
    pub fn assigned(&mut self, table: &Table, position: usize, expr: Option<&ast::Expr>) -> Result<Expr> {
        let column = &table.columns[position];
        let bound = match (expr.filter(|expr| **expr != ast::Expr::Default), &column.default) {
            (Some(expr), _) => bind(self, expr)?,
            (None, Some(default)) => bind(
                &mut Names::new(self.typer, self.catalog, None),
                &lg_syntax::expression(&default.sql(self.catalog))?,
            )?,
            (None, None) if column.hidden && table.key == [position] => return Ok(call::row_id()),
            (None, None) => return Ok(Expr::constant(Value::Null, column.ty.clone())),
        };
        self.typer.assign(bound, &column.name, &column.ty)
    }

    pub fn assignments(&mut self, table: &Table, list: &[ast::Assignment]) -> Result<Vec<(usize, Expr)>> {
        let mut set = Vec::new();
        for ast::Assignment { column: name, value } in list {
            let position = table.position(name)?;
            if set.iter().any(|(other, _)| *other == position) {
                return Err(error!(SYNTAX_ERROR, "multiple assignments to same column \"{name}\""));
            }
            if table.columns[position].identity == Some(Identity::Always) && *value != ast::Expr::Default {
                return Err(error!(GENERATED_ALWAYS, "column \"{name}\" can only be updated to DEFAULT"));
            }
            set.push((position, self.assigned(table, position, Some(value))?));
        }
        Ok(set)
    }

    /// A select list, or a `RETURNING` list. `*` is the first table's columns.
    pub fn output(&mut self, items: &[ast::Output]) -> Result<(Vec<Expr>, Columns)> {
        let mut output = Vec::new();
        for item in items {
            let (expr, name) = match item {
                ast::Output::Expr { expr, alias } => {
                    (expr, alias.clone().unwrap_or_else(|| lg_bind::column_name(expr)))
                }
                ast::Output::Star { table, .. } => {
                    let table = self.starred(table.as_ref())?;
                    let columns = table
                        .visible()
                        .map(|(at, column)| (Expr::column(at, column.ty.clone()), column.name.clone()));
                    output.extend(columns);
                    continue;
                }
            };
            let bound = bind(self, expr)?;
            output.push((self.typer.settle(bound)?, name));
        }
        let columns = output.iter().map(|(expr, name)| (name.clone(), expr.ty.clone())).collect();
        Ok((output.into_iter().map(|(expr, _)| expr).collect(), columns))
    }

    pub fn returning(&mut self, items: &[ast::Output]) -> Result<Option<(Vec<Expr>, Columns)>> {
        (!items.is_empty()).then(|| self.output(items)).transpose()
    }

    fn starred(&self, name: Option<&ast::Name>) -> Result<&'a Table> {
        let &(alias, table) =
            self.tables.first().ok_or_else(|| error!(SYNTAX_ERROR, "SELECT * needs a table"))?;
        let own = name.is_none_or(|name| name.name == alias);
        refuse([(!own, "* for a table other than the one that is written or locked")]).map(|()| table)
    }
}

/// The constraints that a write could break, if it changes the columns that pass `changes`.
pub fn constraints(
    catalog: &Catalog,
    table: &Table,
    changes: impl Fn(usize) -> bool,
) -> Result<Vec<Constraint>> {
    let required = table.visible().filter(|(position, column)| column.not_null && changes(*position));
    let mut all: Vec<_> =
        required.map(|(column, own)| Constraint::NotNull { column, name: own.name.clone() }).collect();
    for check in &table.checks {
        if check.columns.is_empty() || check.columns.iter().any(|&column| changes(column)) {
            let condition = lg_syntax::expression(&check.sql(catalog, table))?;
            let condition =
                Names::new(&mut Typer::default(), catalog, Some(table)).condition(&condition, "CHECK")?;
            all.push(Constraint::Check { name: check.name.clone(), condition });
        }
    }
    Ok(all)
}
