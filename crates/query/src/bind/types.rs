//! What only the catalog or a plan can tell about a type.

use std::collections::BTreeMap;

use lg_catalog::{Catalog, Space};
use lg_syntax::ast;
use lg_types::{Error, Result, error};
use lg_value::{Coercion, Expr, Kind, Type};

use super::Bound;
use crate::plan::expr::{ONLY_ROW, only_if};
use crate::plan::{Aggregate, Column, Held, Id, Ids, Op, Plan, Reduce, Rooted, Source};

/// As [`lg_bind::data_type`], also for users' types. Each table and view also names a type.
pub fn data_type(written: &ast::TypeName, catalog: &Catalog) -> Result<Type> {
    if written.name.bare().is_some_and(lg_value::missing::is_type) {
        check_not_before_system(catalog, Space::Types, &written.name.name)?;
    }
    match row_named(&written.name, catalog).and_then(|oid| catalog.row_type(oid)) {
        Some(row) if written.modifiers.is_empty() => Ok(if written.array { row.array() } else { row }),
        _ => stored_type(written, catalog),
    }
}

/// The same for a definition's text, which no path can change. A table's type is refused.
pub(super) fn stored_type(written: &ast::TypeName, catalog: &Catalog) -> Result<Type> {
    if let Some(own) = written.name.user_type(catalog) {
        if !written.modifiers.is_empty() {
            return Err(error!(SYNTAX_ERROR, "type modifier is not allowed for type \"{}\"", own.name));
        }
        super::refuse([(written.array && own.domain().is_some(), "an array of a domain")])?;
        return Ok(if written.array { own.ty().array() } else { own.ty() });
    }
    lg_bind::data_type(written).map_err(|cause| match written.name.relation(catalog) {
        Ok(name) if catalog.table(&name).is_ok() || catalog.view(&name).is_some() => {
            Error::unsupported(format_args!("the row type of \"{name}\""))
        }
        _ => cause,
    })
}

/// The table or view whose row type this names.
pub(super) fn row_named(name: &ast::Name, catalog: &Catalog) -> Option<lg_catalog::Oid> {
    let is_type = name.builtin().is_some_and(lg_value::missing::is_type) || name.user_type(catalog).is_some();
    catalog.oid(&name.relation(catalog).ok()?).filter(|&oid| !is_type && catalog.row_type(oid).is_some())
}

/// A `ROW(..)` that has been given a type keeps its fields' names, and is no longer compared as a list.
pub(super) fn as_one_value(value: Expr) -> Expr {
    if value.is_row() { only_if(Expr::constant(true, Type::Bool), value) } else { value }
}

/// For a bare name that `pg_catalog` has. Stored definitions have such names too, so no path can give them another meaning.
pub(super) fn check_not_before_system(catalog: &Catalog, space: Space, name: &str) -> Result<()> {
    let search = &catalog.search;
    let before = search.path().take(search.path().position(|item| item == "pg_catalog").unwrap_or(0));
    let mut schemas = before.filter_map(|item| catalog.schema_in_path(search, item));
    match schemas.find(|schema| matches!(catalog.find(search, space, &[&schema.name], name), Ok(Some(_)))) {
        Some(schema) => Err(Error::unsupported(format_args!("hiding pg_catalog.{name} by search_path"))
            .with_detail(format!("Write {}.{name} or pg_catalog.{name}.", schema.name))),
        None => Ok(()),
    }
}

/// The values that each column takes, if they are plain to see. A column has a higher number than those that it is made from.
pub(super) fn column_sources(root: &Plan, shared: &[Rooted]) -> BTreeMap<Id, Vec<Expr>> {
    let mut sources: BTreeMap<Id, Vec<Expr>> = BTreeMap::new();
    let mut define = |column: &Column, from: Vec<Expr>| drop(sources.insert(column.id, from));
    for op in shared.iter().map(|rooted| &rooted.plan).chain([root]).flat_map(Plan::ops) {
        let across = |rows: &[Vec<Expr>], at: usize| rows.iter().map(|row| row[at].clone()).collect();
        match op {
            Op::Scan(scan) => scan.columns.iter().for_each(|(column, _)| define(column, Vec::new())),
            Op::Held(Held { source: Source::Shared(index), columns, .. }) => columns
                .iter()
                .for_each(|(column, at)| define(column, vec![shared[*index].columns[*at].expr()])),
            Op::Compute(computed) => {
                computed.iter().for_each(|(column, value)| define(column, vec![value.clone()]))
            }
            Op::Aggregate(Aggregate { keys, calls, .. }) => {
                keys.iter().for_each(|(column, key)| define(column, vec![key.clone()]));
                let kept = calls.iter().filter(|(_, call)| call.reduce == Reduce::Any);
                kept.for_each(|(column, call)| define(column, call.args.clone()));
            }
            Op::Values { columns, rows } | Op::Union { columns, sources: rows } => {
                columns.iter().enumerate().for_each(|(at, column)| define(column, across(rows, at)))
            }
            _ => {}
        }
    }
    sources
}

/// The columns that have their types from a table or a cast, so that any precision was not worked out from operands.
pub(super) fn declared_columns(root: &Plan, shared: &[Rooted]) -> Ids {
    column_sources(root, shared).into_iter().fold(Ids::default(), |mut declared, (id, from)| {
        declared.extend(from.iter().all(|source| is_declared(source, &declared)).then_some(id));
        declared
    })
}

fn is_declared(value: &Expr, columns: &Ids) -> bool {
    let declared = |arg| is_declared(arg, columns);
    let calls = |expr: &Expr, names: &[&str]| matches!(expr.kind, Kind::Call(function) if names.contains(&function.name()));
    match (&value.kind, &value.args[..]) {
        (Kind::Cast(Coercion::Assignment), [call]) if calls(call, &["nullif"]) => match &call.args[0] {
            Expr { kind: Kind::Cast(Coercion::Assignment), args, .. } => declared(&args[0]),
            first => declared(first),
        },
        (Kind::Call(_), args) if calls(value, &["greatest", "least"]) => args.iter().all(declared),
        (Kind::Cast(how), _) => *how == Coercion::Explicit,
        (Kind::Column(id), _) => columns.contains(id),
        (Kind::External(ONLY_ROW), [_, only]) => declared(only),
        (Kind::Coalesce | Kind::List, args) => args.iter().all(declared),
        // A subquery whose error waits for its branch.
        (Kind::Case, [raised, _, result]) if calls(raised, &["rethrow"]) => declared(result),
        (Kind::Case, [branches @ .., otherwise]) | (Kind::Switch, [_, branches @ .., otherwise]) => {
            branches.iter().skip(1).step_by(2).chain([otherwise]).all(declared)
        }
        _ => false,
    }
}

impl Bound {
    /// The columns of a table that is made to hold the result. A precision that nobody declared would round later writes.
    pub fn table_columns(&self) -> Vec<(String, Type)> {
        let declared = declared_columns(&self.root.plan, &self.shared);
        // A `char(n)` needs its length, since it is held without its padding.
        let keeps = |column: &Column| {
            declared.contains(&column.id)
                || matches!(column.ty.element().unwrap_or(&column.ty), Type::Char(_) | Type::Padded)
        };
        (self.columns.iter().flatten().zip(&self.root.columns))
            .map(|((name, ty), column)| (name.clone(), if keeps(column) { ty.clone() } else { ty.base() }))
            .collect()
    }
}
