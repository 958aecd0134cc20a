//! Subqueries that lock rows or acquire leases, which the engine must not run.
//!
//! Each runs first, exactly once, as a statement of its own. One in an expression, as job queues write
//! `WHERE id = (SELECT .. FOR UPDATE SKIP LOCKED)`, leaves a parameter. One in `FROM` or `WITH` leaves a table.

use std::ops::ControlFlow::{self, Continue};
use std::sync::Arc;

use lg_types::{Result, error};
use sqlparser::ast::{self, Expr, VisitMut};

use super::lift::{Lifted, any_expr, blank_query, select_of};
use super::select::is_ungrouped;
use super::{Planner, Subplan, Yields};
use crate::{call, syntax, system};

/// Replaces such subqueries, innermost first.
struct Finder {
    next_param: usize,
    next_table: usize,
    found: Vec<(ast::Query, Yields)>,
}

fn must_run_first(query: &ast::Query) -> bool {
    let acts = |select: &ast::Select| any_expr(&select.projection, call::names_action);
    !query.locks.is_empty() || query.body.as_select().is_some_and(acts)
}

fn is_aggregate(expr: &Expr) -> bool {
    const NAMES: [&str; 8] = ["count", "min", "max", "sum", "array_agg", "string_agg", "bool_and", "bool_or"];
    matches!(expr, Expr::Function(function) if NAMES.contains(&lg_bind::function_name(function).as_str()))
}

impl Finder {
    fn param(&mut self, query: &ast::Query, yields: Yields) -> Box<Expr> {
        self.found.push((query.clone(), yields));
        self.next_param += 1;
        Box::new(Expr::value(ast::Value::Placeholder(format!("${}", self.next_param))))
    }

    fn table(&mut self, query: &mut ast::Query) -> ControlFlow<lg_types::Error> {
        if must_run_first(query) {
            let scan =
                format!("SELECT * FROM leasegrid.{}", syntax::quoted(&system::staged_name(self.next_table)));
            self.found.push((std::mem::replace(query, flow(syntax::query(&scan))?), Yields::Table));
            self.next_table += 1;
        }
        Continue(())
    }

    /// Turns `SELECT count(call) FROM t` into `SELECT count(x) FROM (SELECT call AS x FROM t)`.
    fn split_aggregate(&mut self, outer: &mut ast::Select) -> ControlFlow<lg_types::Error> {
        if !is_ungrouped(outer)
            || !any_expr(&outer.projection, |expr| is_aggregate(expr) && any_expr(expr, call::names_action))
        {
            return Continue(());
        }
        let (mut lifted, mut inner) = (Lifted::default(), flow(blank_query(None))?);
        let is_column = |expr: &Expr| matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        lifted.lift_from_list(&mut outer.projection, |expr| is_column(expr) || call::names_action(expr));
        if let Some(select) = select_of(&mut inner) {
            (select.projection, select.from, select.selection) =
                (lifted.0, std::mem::take(&mut outer.from), outer.selection.take());
        }
        self.table(&mut inner)?;
        outer.from = select_of(&mut inner).map(|scan| std::mem::take(&mut scan.from)).unwrap_or_default();
        Continue(())
    }
}

/// `FROM lease_acquire(..)` is `FROM (SELECT lease_acquire(..))`.
fn call_as_subquery(factor: &ast::TableFactor) -> Result<Option<ast::TableFactor>> {
    let ast::TableFactor::Table { name, args: Some(args), alias, with_ordinality: false, .. } = factor else {
        return Ok(None);
    };
    let Ok(mut call) = syntax::expression(&format!("{name}()")) else { return Ok(None) };
    if !call::names_action(&call) {
        return Ok(None);
    }
    if let Expr::Function(ast::Function { args: ast::FunctionArguments::List(list), .. }) = &mut call {
        list.args.clone_from(&args.args);
    }
    let name = alias
        .as_ref()
        .map_or_else(|| ast::Ident::new(lg_bind::column_name(&call)), |alias| alias.name.clone());
    let alias = alias.clone().or(Some(ast::TableAlias {
        explicit: true,
        name: name.clone(),
        columns: Vec::new(),
        at: None,
    }));
    let mut subquery = Box::new(blank_query(None)?);
    if let Some(select) = select_of(&mut subquery) {
        select.projection.push(ast::SelectItem::ExprWithAlias { expr: call, alias: name });
    }
    Ok(Some(ast::TableFactor::Derived { lateral: false, subquery, alias, sample: None }))
}

fn flow<T>(result: Result<T>) -> ControlFlow<lg_types::Error, T> {
    result.map_or_else(ControlFlow::Break, Continue)
}

impl ast::VisitorMut for Finder {
    type Break = lg_types::Error;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Self::Break> {
        let any = |left: &Expr, right| Expr::AnyOp {
            left: left.clone().into(),
            compare_op: ast::BinaryOperator::Eq,
            right,
            is_some: false,
        };
        *expr = match &*expr {
            Expr::Subquery(query) if !query.locks.is_empty() => *self.param(query, Yields::Value),
            Expr::InSubquery { expr: left, subquery, negated: false } if !subquery.locks.is_empty() => {
                any(left, self.param(subquery, Yields::Array))
            }
            Expr::AnyOp { left, compare_op: ast::BinaryOperator::Eq, right, .. }
                if let Expr::Subquery(query) = &**right
                    && !query.locks.is_empty() =>
            {
                any(left, self.param(query, Yields::Array))
            }
            _ => return Continue(()),
        };
        Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut ast::TableFactor) -> ControlFlow<Self::Break> {
        if let Some(subquery) = flow(call_as_subquery(factor))? {
            *factor = subquery;
        }
        if let ast::TableFactor::Derived { lateral: false, subquery, .. } = factor {
            self.table(subquery)
        } else {
            Continue(())
        }
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Self::Break> {
        for table in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            self.table(&mut table.query)?;
        }
        select_of(query).map_or(Continue(()), |select| self.split_aggregate(select))
    }
}

impl Planner<'_> {
    pub(super) async fn subplans(&mut self, statement: &mut ast::Statement) -> Result<Vec<Subplan>> {
        let mut finder = Finder { next_param: self.typer.params.len(), next_table: 0, found: Vec::new() };
        if let ControlFlow::Break(error) = statement.visit(&mut finder) {
            return Err(error);
        }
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
