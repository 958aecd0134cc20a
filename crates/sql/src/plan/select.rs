//! Plans a `SELECT`: as a lookup if it can be one, or else with the engine's help.

use lg_bind::{bind, identifier};
use lg_catalog::Privilege;
use lg_types::{Error, Mode, Result};
use lg_value::{Coercion, Expr, Kind, Type, Value};
use sqlparser::ast;

use super::lift::{self, Lifted, any_expr, select_of};
use super::path::Order;
use super::{Columns, Lookup, Planner, Reach, RowLock, Select, Source};
use crate::call;
use crate::syntax::refuse;

/// Each row of its result stands for one row of each table that it joins.
pub(super) fn is_ungrouped(select: &ast::Select) -> bool {
    matches!(select.distinct, None | Some(ast::Distinct::All))
        && matches!(&select.group_by, ast::GroupByExpr::Expressions(list, _) if list.is_empty())
        && select.having.is_none()
        && select.named_window.is_empty()
}

/// It uses no clause of another dialect, which the parser lets through.
fn is_standard(query: &ast::Query, select: &ast::Select) -> bool {
    query.for_clause.is_none()
        && select.top.is_none()
        && select.into.is_none()
        && select.qualify.is_none()
        && select.prewhere.is_none()
        && select.lateral_views.is_empty()
        && select.connect_by.is_empty()
        && select.cluster_by.is_empty()
        && select.distribute_by.is_empty()
        && select.sort_by.is_empty()
}

pub(super) fn order_by(query: &mut ast::Query) -> &mut [ast::OrderByExpr] {
    match &mut query.order_by {
        Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(list), .. }) => list,
        _ => &mut [],
    }
}

/// The result column that an `ORDER BY` item names by number or heading.
pub(super) fn result_column<'a>(
    item: &ast::Expr,
    mut headings: impl Iterator<Item = &'a str>,
) -> Option<usize> {
    match item {
        ast::Expr::Identifier(name) => headings.position(|heading| heading == identifier(name)),
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(number, _), .. }) => {
            number.parse::<usize>().ok()?.checked_sub(1)
        }
        _ => None,
    }
}

fn row_lock(locks: &[ast::LockClause]) -> Result<Option<RowLock>> {
    let Some(first) = locks.first() else { return Ok(None) };
    let differ =
        locks.iter().any(|other| (other.lock_type, other.nonblock) != (first.lock_type, first.nonblock));
    refuse([(differ, "mixing kinds of row lock in one query")])?;
    let mode = if first.lock_type == ast::LockType::Share { Mode::Shared } else { Mode::Exclusive };
    Ok(Some(RowLock { mode, if_taken: first.nonblock }))
}

impl Select {
    pub fn of(source: Source, output: Option<Vec<Expr>>) -> Select {
        Select { source, lock: None, output, offset: None, limit: None }
    }
}

impl Planner<'_> {
    pub async fn select(&mut self, mut query: ast::Query) -> Result<(Select, Columns)> {
        while let ast::SetExpr::Query(inner) = &*query.body
            && query == (ast::Query { body: query.body.clone(), ..lift::blank_query(None)? })
        {
            query = (**inner).clone();
        }
        let (lock, typer) = (row_lock(&query.locks)?, self.typer.clone());
        // Whatever stops a lookup, the engine either handles it or names it.
        let attempt = match self.lookup(&mut query, lock) {
            Ok(Some(planned)) => return Ok(planned),
            other => other,
        };
        self.typer = typer;
        let planned = match lock {
            Some(lock) => self.locking_search(query, lock).await,
            None => self.engine_select(query).await,
        };
        planned.map_err(|error| attempt.err().filter(|own| *own == call::misplaced()).unwrap_or(error))
    }

    fn lookup(&mut self, query: &mut ast::Query, lock: Option<RowLock>) -> Result<Option<(Select, Columns)>> {
        let ordering = order_by(query).to_vec();
        let ast::SetExpr::Select(select) = &*query.body else { return Ok(None) };
        if query.with.is_some() || !is_ungrouped(select) || !is_standard(query, select) {
            return Ok(None);
        }
        let (offset, limit) = self.window(query)?;
        let from = match &select.from[..] {
            [] if select.selection.is_none() && ordering.is_empty() => {
                let (output, columns) = self.names(&[], &[]).output(&select.projection)?;
                return Ok(Some((
                    Select { offset, limit, ..Select::of(Source::Unit, Some(output)) },
                    columns,
                )));
            }
            [from] if from.joins.is_empty() => &from.relation,
            _ => return Ok(None),
        };
        let (name, alias) = self.plain_table(from)?;
        let stored = self.table(&name, Privilege::Select)?;
        if lock.is_some() {
            self.catalog.check_privilege(self.role, &name, Privilege::Update)?;
            if query
                .locks
                .iter()
                .flat_map(|lock| &lock.of)
                .any(|of| crate::syntax::name_parts(of) != [alias.as_str()])
            {
                return Ok(None);
            }
        }
        let mut names = self.names(&[(&alias, &stored.table)], &[]);
        let filter = select.selection.as_ref().map(|filter| names.condition(filter, "WHERE")).transpose()?;
        let (output, columns) = names.output(&select.projection)?;
        let mut order = Order::default();
        for item in &ordering {
            let descending = match item.options.sort {
                None | Some(ast::OrderBySort::Asc) => false,
                Some(ast::OrderBySort::Desc) => true,
                Some(_) => return Ok(None),
            };
            let sorted = match result_column(&item.expr, columns.iter().map(|(name, _)| name.as_str())) {
                Some(position) => output.get(position).map(|expr| expr.kind.clone()),
                None => Some(bind(&mut names, &item.expr)?.kind),
            };
            let Some(Kind::Column(column)) = sorted else { return Ok(None) };
            let moves_nulls =
                item.options.nulls_first == Some(!descending) && !stored.table.columns[column].not_null;
            if moves_nulls || !order.columns.is_empty() && order.descending != descending {
                return Ok(None);
            }
            order.descending = descending;
            order.columns.push(column);
        }
        // A whole table is better read by the engine: at its stores, in parallel, and on a lower venue.
        let any_order_to_the_end = lock.is_none() && limit.is_none() && ordering.is_empty();
        let lookup = Lookup::choose(&stored, filter.as_ref(), &order, limit.is_some())
            .filter(|lookup| !(any_order_to_the_end && lookup.reach() == Reach::Everything));
        Ok(lookup.map(|lookup| {
            (Select { source: Source::Lookup(lookup), lock, output: Some(output), offset, limit }, columns)
        }))
    }

    /// `OFFSET`, and `LIMIT` or `FETCH FIRST`.
    pub(super) fn window(&mut self, query: &ast::Query) -> Result<(Option<Expr>, Option<Expr>)> {
        let mut count = |expr: &ast::Expr| {
            let bound = bind(&mut self.names(&[], &[]), expr)?;
            self.typer.coerce(bound, &Type::Int8, Coercion::Assignment)
        };
        let (offset, limit) = match &query.limit_clause {
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => (
                offset.as_ref().map(|offset| count(&offset.value)).transpose()?,
                limit.as_ref().map(&mut count).transpose()?,
            ),
            Some(_) => return Err(Error::unsupported("this form of LIMIT")),
        };
        match &query.fetch {
            None => Ok((offset, limit)),
            Some(ast::Fetch { with_ties: false, percent: false, quantity }) if limit.is_none() => {
                let one = Ok(Expr::constant(Value::Int(1), Type::Int8));
                Ok((offset, Some(quantity.as_ref().map_or(one, count)?)))
            }
            Some(_) => Err(Error::unsupported("this form of FETCH")),
        }
    }

    /// Calls that act, such as `lease_acquire`, stay with the session, which makes them exactly once for
    /// each row of the result. The engine only computes their arguments.
    async fn engine_select(&mut self, mut query: ast::Query) -> Result<(Select, Columns)> {
        let acts = |expr: &ast::Expr| any_expr(expr, call::names_action);
        let is_input = |expr: &ast::Expr| match expr {
            ast::Expr::Value(_) | ast::Expr::Nested(_) | ast::Expr::Tuple(_) => false,
            ast::Expr::Function(function) if lg_bind::function_name(function) == "row" => false,
            _ => lift::is_subquery(expr) || !acts(expr),
        };
        let (mut lifted, mut kept, mut headings) = (Lifted::default(), Vec::new(), Vec::new());
        if let Some(select) = select_of(&mut query) {
            for item in &mut select.projection {
                let acting = any_expr(item, call::names_action);
                headings.push(acting);
                if acting {
                    // A placeholder keeps its position, which a `*` before it hides for now.
                    let alias = ast::Ident::with_quote('"', format!("\0call {}", kept.len()));
                    let placeholder =
                        ast::SelectItem::ExprWithAlias { expr: ast::Expr::value(ast::Value::Null), alias };
                    kept.push(std::mem::replace(item, placeholder));
                }
            }
            refuse([(!kept.is_empty() && select.distinct.is_some(), "DISTINCT over a call that acts")])?;
            lifted.lift_from_list(&mut kept, is_input);
            select.projection.extend(lifted.0.iter().cloned());
        }
        let sorts_calls = |item: &ast::OrderByExpr| {
            result_column(&item.expr, [].into_iter()).is_some_and(|at| headings.get(at) != Some(&false))
        };
        if !kept.is_empty() && order_by(&mut query).iter().any(sorts_calls)
            || any_expr(&query, call::names_action)
        {
            return Err(call::misplaced());
        }
        let prepared = self.engine_query(query).await?;
        if kept.is_empty() {
            return Ok((Select::of(Source::Query(prepared.clone()), None), prepared.columns.clone()));
        }
        let (calls, call_columns) = self.names(&[], &prepared.columns).output(&kept)?;
        let (mut calls, listed) =
            (calls.into_iter().zip(call_columns), prepared.columns.len() - lifted.0.len());
        let result = prepared.columns.iter().enumerate().filter_map(|(position, column)| match &column.0 {
            name if name.starts_with("\0call") => calls.next(),
            _ if position >= listed => None,
            _ => Some((Expr::column(position, column.1.clone()), column.clone())),
        });
        let (output, columns) = result.unzip();
        Ok((Select::of(Source::Query(prepared), Some(output)), columns))
    }
}
