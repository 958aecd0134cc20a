//! A whole statement, and what its binding leaves.

use std::sync::Arc;

use lg_catalog::{Catalog, FullName, Privilege, Table};
use lg_syntax::ast;
use lg_types::Result;
use lg_value::typing::Typer;
use lg_value::{Kind, Type};

use super::first::{FIRST_PARAM, Yields};
use super::snapshots::Snapshots;
use super::{Binder, Relation};
use crate::plan::{Names, Rooted};
use crate::{Columns, Origin, System};

/// A statement whose names and types are resolved. It holds for as long as the catalog's version does.
pub struct Bound {
    pub root: Rooted,
    /// `None` for a write that returns no rows.
    pub columns: Option<Columns>,
    /// Of those among `columns` that it passes on unchanged.
    pub origins: Vec<Option<Origin>>,
    pub params: Vec<Type>,
    /// Those whose first use is as a domain, by position. `params` has only its base type.
    pub param_domains: Vec<(usize, lg_catalog::Oid)>,
    /// The queries inside it that must run only once.
    pub shared: Vec<Rooted>,
    /// Those of `shared` whose results follow `params`, as further parameters.
    pub firsts: Vec<(usize, Yields)>,
    /// Those of `shared` that are writes in its `WITH`. They run whether or not anything reads them.
    pub writes: Vec<usize>,
    /// The tables that it scans.
    pub tables: Vec<Arc<Table>>,
    pub names: Names,
    /// The stored tables and views that it reads, apart from what those views read.
    pub relations: Vec<FullName>,
    /// The schemas that it names before types.
    pub type_schemas: Vec<lg_catalog::Oid>,
    /// The functions and procedures that it calls, also those that are inlined.
    pub routines: Vec<lg_catalog::Oid>,
    /// A volatile function has been inlined though it calls a stable one.
    pub shares_snapshot: bool,
    /// What else its role must be allowed.
    pub privileges: Vec<(FullName, Privilege)>,
    pub named: super::NamedColumns,
    /// As [`Typer::doubtful`].
    pub doubtful: Vec<lg_value::Expr>,
}

/// What names can mean.
#[derive(Clone, Copy)]
pub struct Namespace<'a> {
    pub catalog: &'a Catalog,
    pub system: &'a dyn System,
}

/// How long binding may take.
#[derive(Clone, Copy, PartialEq)]
pub enum Effort {
    /// A statement that names a view or many tables fails with `STATEMENT_TOO_COMPLEX`.
    Brief,
    Full,
}

impl<'a> Namespace<'a> {
    /// `params` are the declared types, `Type::Unknown` where there is none.
    pub fn statement(self, statement: &ast::Data, params: &[Type], effort: Effort) -> Result<Bound> {
        self.bind_by(|binder| {
            let mut binder = Binder {
                effort,
                typer: Typer { params: params.into(), letters: self.catalog.letters(), ..Typer::default() },
                with_may_write: true,
                ..binder
            };
            binder
                .typer
                .collations
                .extend(self.catalog.search.variables.iter().flat_map(|own| &own.collations));
            binder.foresee_whole_rows(statement);
            let (relation, returns) = binder.data(statement)?;
            binder.finish(relation, returns)
        })
    }

    /// As [`Typer::literals`].
    pub fn literal_types(self, statement: &ast::Data, params: &[Type]) -> Result<Vec<(usize, Type)>> {
        let typer = Typer { params: params.into(), ..Typer::noting_literals() };
        let mut binder = Binder { with_may_write: true, ..Binder::with_typer(self, typer) };
        binder.data(statement)?;
        Ok(binder.typer.literals.unwrap_or_default())
    }

    /// A query without parameters of its own, as a definition has it.
    pub fn query(self, query: &ast::Query) -> Result<Bound> {
        self.bind_by(|mut binder| {
            binder.foresee_whole_rows(query);
            let relation = binder.query(query)?;
            binder.finish(relation, true)
        })
    }
}

impl Binder<'_> {
    /// Also says whether it returns rows.
    pub(super) fn data(&mut self, statement: &ast::Data) -> Result<(Relation, bool)> {
        let outer = self.ctes.len();
        let (relation, returning) = match statement {
            ast::Data::Query(query) => return Ok((self.query(query)?, true)),
            ast::Data::Insert(own) => {
                (self.with(&own.with, statement).and_then(|_| self.insert(own))?, &own.returning)
            }
            ast::Data::Modify(own) => {
                self.with(&own.with, statement)?;
                self.returned_params = params_in(&own.returning);
                (self.modify(own)?, &own.returning)
            }
            ast::Data::Merge(own) => {
                // It may make an outer join.
                ast::Walk::walk(statement, &mut self.row_names);
                self.with(&own.with, statement)?;
                self.returned_params = params_in(&own.returning);
                (self.merge(own)?, &own.returning)
            }
        };
        self.ctes.truncate(outer);
        self.returned_params.clear();
        Ok((relation, !returning.is_empty()))
    }

    fn finish(mut self, relation: Relation, returns: bool) -> Result<Bound> {
        let (headings, mut root) = self.settle(relation)?;
        if let Some(error) = self.failing_constant(&root)?.filter(|_| !self.spares_constants) {
            self.system.note_failing_constant(error);
        }
        let routines = Vec::from_iter(self.routines.called.iter().map(|own| own.1));
        let shares_snapshot = self.snapshots == Snapshots::Shared;
        if !routines.is_empty() {
            self.place_routines(&mut root.plan);
        }
        let origins = root.columns.iter().map(|column| self.origins.get(&column.id).copied()).collect();
        let Binder {
            mut typer,
            param_domains,
            names,
            tables,
            mut shared,
            firsts,
            writes,
            relations,
            type_schemas,
            privileges,
            named,
            ..
        } = self;
        let (doubtful, params) = (std::mem::take(&mut typer.doubtful), typer.finish());
        for rooted in shared.iter_mut().chain([&mut root]).filter(|_| !firsts.is_empty()) {
            rooted.plan.each_expr(&mut |expr| {
                expr.rewrite(&mut |part| {
                    if let Kind::Param(number @ FIRST_PARAM..) = &mut part.kind {
                        *number = *number - FIRST_PARAM + params.len();
                    }
                })
            });
        }
        let types = root.columns.iter().map(|column| column.ty.clone());
        let columns = returns.then(|| headings.into_iter().zip(types).collect());
        Ok(Bound {
            root,
            columns,
            origins,
            params,
            param_domains,
            shared,
            firsts,
            writes,
            tables,
            names,
            relations,
            type_schemas,
            routines,
            shares_snapshot,
            privileges,
            named,
            doubtful,
        })
    }
}

fn params_in(outputs: &[ast::Output]) -> Vec<usize> {
    let mut params = Vec::new();
    for output in outputs {
        let ast::Output::Expr { expr, .. } = output else { continue };
        ast::each_expr(expr, |part| {
            if let ast::Expr::Param(number @ 1..) = part {
                params.push(number - 1);
            }
        });
    }
    params
}
