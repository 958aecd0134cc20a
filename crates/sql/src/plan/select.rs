//! Plans a `SELECT`: as a lookup if it can be one, or else with the engine's help.

use lg_bind::bind;
use lg_catalog::Privilege;
use lg_syntax::ast::{self, any_expr};
use lg_types::{Mode, Result};
use lg_value::{Coercion, Expr, Kind, Type};

use super::lift::{self, Lifted, select_of};
use super::path::Order;
use super::{Columns, Lookup, Planner, Reach, RowLock, Select, Source};
use crate::call;
use crate::syntax::refuse;

/// Each row of its result stands for one row of each table that it joins.
pub(super) fn is_ungrouped(select: &ast::Select) -> bool {
    select.distinct.is_none()
        && select.group_by.is_empty()
        && select.having.is_none()
        && select.windows.is_empty()
}

/// The result column that an `ORDER BY` item names by number or heading.
pub(super) fn result_column<'a>(
    item: &ast::Expr,
    mut headings: impl Iterator<Item = &'a str>,
) -> Option<usize> {
    match item {
        ast::Expr::Column(name) => headings.position(|heading| Some(heading) == name.bare()),
        ast::Expr::Literal(ast::Literal::Number(number), _) => number.parse::<usize>().ok()?.checked_sub(1),
        _ => None,
    }
}

fn row_lock(locks: &[ast::Lock]) -> Result<Option<RowLock>> {
    let mut kinds = locks.iter().map(|lock| {
        let mode = if lock.strength <= ast::LockStrength::Share { Mode::Shared } else { Mode::Exclusive };
        (mode, lock.if_taken)
    });
    let Some((mode, if_taken)) = kinds.next() else { return Ok(None) };
    refuse([(kinds.any(|other| other != (mode, if_taken)), "mixing kinds of row lock in one query")])?;
    Ok(Some(RowLock { mode, if_taken }))
}

impl Select {
    pub fn of(source: Source, output: Option<Vec<Expr>>) -> Select {
        Select { source, lock: None, output, offset: None, limit: None }
    }
}

impl Planner<'_> {
    pub async fn select(&mut self, query: ast::Query) -> Result<(Select, Columns)> {
        let (lock, typer) = (row_lock(&query.locks)?, self.typer.clone());
        // Whatever stops a lookup, the engine either handles it or names it.
        let attempt = match self.lookup(&query, lock) {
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

    fn lookup(&mut self, query: &ast::Query, lock: Option<RowLock>) -> Result<Option<(Select, Columns)>> {
        let ordering = &query.order;
        let ast::Body::Select(select) = &query.body else { return Ok(None) };
        if query.with.is_some() || !is_ungrouped(select) {
            return Ok(None);
        }
        let (offset, limit) = self.window(query)?;
        let from = match &select.from[..] {
            [] if select.filter.is_none() && ordering.is_empty() => {
                let (output, columns) = self.names(&[], &[]).output(&select.outputs)?;
                return Ok(Some((
                    Select { offset, limit, ..Select::of(Source::Unit, Some(output)) },
                    columns,
                )));
            }
            [from] => from,
            _ => return Ok(None),
        };
        let (name, alias) = self.plain_table(from)?;
        let stored = self.table(&name, Privilege::Select)?;
        if lock.is_some() {
            self.catalog.check_privilege(self.role, &name, Privilege::Update)?;
            if query.locks.iter().flat_map(|lock| &lock.of).any(|of| *of != alias) {
                return Ok(None);
            }
        }
        let mut names = self.names(&[(&alias, &stored.table)], &[]);
        let filter = select.filter.as_ref().map(|filter| names.condition(filter, "WHERE")).transpose()?;
        let (output, columns) = names.output(&select.outputs)?;
        let mut order = Order::default();
        for item in ordering {
            let descending = item.descending;
            let sorted = match result_column(&item.expr, columns.iter().map(|(name, _)| name.as_str())) {
                Some(position) => output.get(position).map(|expr| expr.kind.clone()),
                None => Some(bind(&mut names, &item.expr)?.kind),
            };
            let Some(Kind::Column(column)) = sorted else { return Ok(None) };
            let moves_nulls = item.nulls_first == Some(!descending) && !stored.table.columns[column].not_null;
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
        Ok((query.offset.as_ref().map(&mut count).transpose()?, query.limit.as_ref().map(count).transpose()?))
    }

    /// Calls that act, such as `lease_acquire`, stay with the session, which makes them exactly once for
    /// each row of the result. The engine only computes their arguments.
    async fn engine_select(&mut self, mut query: ast::Query) -> Result<(Select, Columns)> {
        let acts = |expr: &ast::Expr| any_expr(expr, call::names_action);
        let is_input = |expr: &ast::Expr| match expr {
            ast::Expr::Literal(..) | ast::Expr::Param(_) | ast::Expr::Row(_) => false,
            _ => lift::is_subquery(expr) || !acts(expr),
        };
        let (mut lifted, mut kept, mut headings) = (Lifted::default(), Vec::new(), Vec::new());
        if let Some(select) = select_of(&mut query) {
            for item in &mut select.outputs {
                let acting = any_expr(item, call::names_action);
                headings.push(acting);
                if acting {
                    // A placeholder keeps its position, which a `*` before it hides for now.
                    let alias = Some(format!("\0call {}", kept.len()));
                    let placeholder =
                        ast::Output::Expr { expr: ast::Expr::literal(ast::Literal::Null), alias };
                    kept.push(std::mem::replace(item, placeholder));
                }
            }
            refuse([(!kept.is_empty() && select.distinct.is_some(), "DISTINCT over a call that acts")])?;
            lifted.lift_from_list(&mut kept, is_input);
            select.outputs.extend(lifted.0.iter().cloned());
        }
        let sorts_calls = |item: &ast::SortBy| {
            result_column(&item.expr, [].into_iter()).is_some_and(|at| headings.get(at) != Some(&false))
        };
        if !kept.is_empty() && query.order.iter().any(sorts_calls) || any_expr(&query, call::names_action) {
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
