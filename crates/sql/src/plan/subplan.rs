//! Subqueries that lock rows or acquire leases, which the engine must not run.
//!
//! Each runs first, exactly once, as a statement of its own. One in an expression, as job queues write
//! `WHERE id = (SELECT .. FOR UPDATE SKIP LOCKED)`, leaves a parameter. One in `FROM` or `WITH` leaves a table.

use std::sync::Arc;

use lg_syntax::ast::{self, Candidates, Expr, WalkMut, Yield, any_expr};
use lg_types::{Result, error};

use super::lift::{Lifted, select_of};
use super::select::is_ungrouped;
use super::{Planner, Subplan, Yields};
use crate::{call, system};

/// Replaces such subqueries, innermost first.
struct Finder {
    next_param: usize,
    next_table: usize,
    found: Vec<(ast::Query, Yields)>,
}

fn must_run_first(query: &ast::Query) -> bool {
    !query.locks.is_empty()
        || matches!(&query.body, ast::Body::Select(select) if any_expr(&select.outputs, call::names_action))
}

fn is_aggregate(expr: &Expr) -> bool {
    const NAMES: [&str; 8] = ["count", "min", "max", "sum", "array_agg", "string_agg", "bool_and", "bool_or"];
    matches!(expr, Expr::Call(function) if NAMES.contains(&lg_bind::function_name(function).as_str()))
}

impl Finder {
    fn param(&mut self, query: &ast::Query, yields: Yields) -> Expr {
        self.found.push((query.clone(), yields));
        self.next_param += 1;
        Expr::Param(self.next_param)
    }

    /// Sets `query` aside, and returns the table that it leaves.
    fn stage(&mut self, query: ast::Query) -> ast::FromItem {
        let name = ast::Name {
            qualifier: vec!["leasegrid".into()],
            ..ast::Name::new(system::staged_name(self.next_table))
        };
        self.found.push((query, Yields::Table));
        self.next_table += 1;
        ast::FromItem { source: ast::Source::Relation(name), alias: None, span: ast::Span::default() }
    }

    fn table(&mut self, query: &mut ast::Query) {
        if must_run_first(query) {
            let outputs = vec![ast::Output::Star { table: None, span: ast::Span::default() }];
            *query =
                ast::Select { outputs, from: vec![self.stage(query.clone())], ..Default::default() }.into();
        }
    }

    /// Turns `SELECT count(call) FROM t` into `SELECT count(x) FROM (SELECT call AS x FROM t)`.
    fn split_aggregate(&mut self, outer: &mut ast::Select) {
        if !is_ungrouped(outer)
            || !any_expr(&outer.outputs, |expr| is_aggregate(expr) && any_expr(expr, call::names_action))
        {
            return;
        }
        let mut lifted = Lifted::default();
        lifted.lift_from_list(&mut outer.outputs, |expr| {
            matches!(expr, Expr::Column(_)) || call::names_action(expr)
        });
        let (from, filter) = (std::mem::take(&mut outer.from), outer.filter.take());
        outer.from =
            vec![self.stage(ast::Select { outputs: lifted.0, from, filter, ..Default::default() }.into())];
    }
}

/// `FROM lease_acquire(..)` is `FROM (SELECT lease_acquire(..))`.
fn call_as_subquery(item: &mut ast::FromItem) {
    let ast::Source::Function { call, ordinality: false } = &item.source else { return };
    let expr = Expr::Call(call.clone());
    if call::names_action(&expr) {
        let alias =
            item.alias.get_or_insert(ast::Alias { name: call.name.name.clone(), columns: Vec::new() });
        let outputs = vec![ast::Output::Expr { expr, alias: Some(alias.name.clone()) }];
        let query = Box::new(ast::Select { outputs, ..Default::default() }.into());
        item.source = ast::Source::Subquery { query, lateral: false };
    }
}

impl ast::VisitorMut for Finder {
    fn expr(&mut self, expr: &mut Expr) {
        match expr {
            Expr::Subquery(Yield::Value, query) if !query.locks.is_empty() => {
                *expr = self.param(query, Yields::Value)
            }
            Expr::Quantified { symbol, all: false, right, .. } if symbol == "=" => {
                if let Candidates::Query(query) = right
                    && !query.locks.is_empty()
                {
                    *right = Candidates::Array(Box::new(self.param(query, Yields::Array)));
                }
            }
            _ => {}
        }
    }

    fn item(&mut self, item: &mut ast::FromItem) {
        call_as_subquery(item);
        if let ast::Source::Subquery { query, lateral: false } = &mut item.source {
            self.table(query);
        }
    }

    fn query(&mut self, query: &mut ast::Query) {
        for named in query.with.iter_mut().flat_map(|with| &mut with.queries) {
            self.table(&mut named.query);
        }
        select_of(query).into_iter().for_each(|select| self.split_aggregate(select));
    }
}

impl Planner<'_> {
    pub(super) async fn subplans(&mut self, statement: &mut ast::Data) -> Result<Vec<Subplan>> {
        let mut finder = Finder { next_param: self.typer.params.len(), next_table: 0, found: Vec::new() };
        statement.walk_mut(&mut finder);
        let mut subplans = Vec::new();
        for (query, yields) in finder.found {
            let (select, columns) = Box::pin(self.select(query)).await?;
            match (yields, &columns[..]) {
                (Yields::Table, _) => self.system.staged.push((columns.clone(), Vec::new())),
                (Yields::Value, [(_, ty)]) => self.typer.params.push(ty.clone()),
                (Yields::Array, [(_, ty)]) => self.typer.params.push(ty.clone().array()),
                _ => return Err(error!(SYNTAX_ERROR, "subquery must return only one column")),
            }
            subplans.push(Subplan { select: Arc::new(select), columns, yields });
        }
        Ok(subplans)
    }
}
