//! Subqueries in expressions. Each becomes an `Apply` that adds a column to the enclosing rows, and the
//! optimiser turns most of those into joins.

use lg_syntax::ast::{self, Candidates, Yield};
use lg_types::{Error, Result, error};
use lg_value::{Comparison, Expr, Kind, Type, Value};

use super::{Binder, Clause, Yields, branch};
use crate::plan::{Call, Column, Ids, JoinKind, Op, Plan, Reduce, Rooted, expr};

impl Binder<'_> {
    /// The conjuncts of a clause that passes a row only if it is true.
    pub(super) fn conditions(&mut self, written: &ast::Expr, clause: Clause) -> Result<Vec<Expr>> {
        let (mut waiting, mut conditions) = (vec![written], Vec::new());
        self.in_clause(clause, |binder| {
            while let Some(next) = waiting.pop() {
                match next {
                    ast::Expr::And(parts) => waiting.extend(parts.iter().rev()),
                    // Here NULL is as good as false, which spares the search for it.
                    ast::Expr::Quantified { left, symbol, all: false, right: Candidates::Query(query) }
                        if symbol == "=" =>
                    {
                        let (rows, _, test) = binder.comparison(left, Comparison::Eq, query)?;
                        let first = binder.first_any(&rows, &test);
                        conditions.push(first.unwrap_or_else(|| binder.exists(rows.plan.filter(vec![test]))));
                    }
                    other => {
                        let first = binder.steps().len();
                        let bound = lg_bind::bind(binder, other)?;
                        let condition = binder.typer.condition(bound, clause.name())?;
                        branch::unguard_if_split(&condition, &mut binder.steps()[first..]);
                        conditions.push(condition);
                    }
                }
            }
            Ok(conditions)
        })
    }

    pub(super) fn subquery(&mut self, written: &ast::Expr) -> Result<Option<Expr>> {
        Ok(Some(match written {
            ast::Expr::Subquery(Yield::Value, query) => self.scalar(query)?,
            ast::Expr::Subquery(Yield::Exists, query) => {
                let mut plan = self.query(query)?.plan;
                self.draw_once(if plan.op.stops_early() { &mut plan.inputs[0] } else { &mut plan }, &[]);
                if let Some(found) = self.first_exists(&plan) {
                    return Ok(Some(found));
                } else if plan.outer_ids().is_empty() {
                    // A join would read all of its rows, and a recursion may have no last one.
                    plan = self
                        .run_once(plan.then(Op::Limit { offset: expr::int(0), count: expr::int(1) }), &[]);
                }
                self.failing_if_reached(|binder| Ok(binder.exists(plan)))?
            }
            ast::Expr::Quantified { left, symbol, all, right: Candidates::Query(query) } => {
                self.any(left, comparison(symbol, *all)?, query)?.negated_if(*all)
            }
            // The same answer, without a copy of the array for each row.
            ast::Expr::Quantified { left, symbol, all, right: Candidates::Array(array) }
                if let ast::Expr::Subquery(Yield::Array, query) = &**array
                    && let Ok(op) = comparison(symbol, *all)
                    && !matches!(**left, ast::Expr::Row(_)) =>
            {
                self.any(left, op, query)?.negated_if(*all)
            }
            ast::Expr::Operator { left: Some(left), right, .. }
                if matches!(
                    (&**left, &**right),
                    (ast::Expr::Row(_), ast::Expr::Subquery(Yield::Value, _))
                ) =>
            {
                return Err(Error::unsupported(
                    "comparing a row with a subquery, other than by IN, ANY or ALL,",
                ));
            }
            ast::Expr::Subquery(Yield::Array, query) => {
                let (plan, item) = self.one_column(query)?;
                if let Some(array) = self.first(&plan, &item, Yields::Array) {
                    return Ok(Some(array.collated(item.collation)));
                }
                let ty = super::aggregate::array_of(&item.ty)?;
                self.failing_if_reached(|binder| {
                    let [array] =
                        binder.summarize(plan, [(Call::new(Reduce::Array, vec![item.expr()]), ty.clone())]);
                    let empty = Expr::constant(Value::Array(Vec::new()), ty.clone()).collated(item.collation);
                    Ok(Expr::new(Kind::Coalesce, ty, vec![array, empty]))
                })?
            }
            _ => return Ok(None),
        }))
    }

    /// A subquery that only matches its rows with the outer row by an equality is a join, so a volatile item of its
    /// `FROM` runs once. Any other draws again for each row, as in PostgreSQL.
    pub(super) fn draw_once(&mut self, plan: &mut Plan, result: &[Column]) {
        if plan.any_expr(expr::varies) {
            let mut read = expr::ids(plan.ops().into_iter().flat_map(Op::exprs));
            read.extend(result.iter().map(|column| column.id));
            self.draw_once_within(plan, &plan.outer_ids(), &read, false);
        }
    }

    fn draw_once_within(&mut self, plan: &mut Plan, outer: &Ids, read: &Ids, is_matched: bool) {
        let (op, own) = (&plan.op, plan.ids());
        let only_joins =
            matches!(op, Op::Filter(_) | Op::Compute(_) | Op::Sort { .. } | Op::Join(_) | Op::Apply { .. })
                && !op.exprs().into_iter().any(expr::varies)
                && !op.nested().is_some_and(|inner| inner.any_expr(expr::varies));
        if only_joins {
            let matches = |test| expr::equated(test, &own, outer).is_some();
            let is_matched = is_matched
                || matches!(op, Op::Filter(tests) if tests.iter().flat_map(Expr::conjuncts).any(matches));
            plan.inputs.iter_mut().for_each(|input| self.draw_once_within(input, outer, read, is_matched));
        } else if is_matched
            && let Op::Compute(columns) = &mut plan.op
            && columns.iter().any(|(_, value)| !self.varies(value))
        {
            // The other columns are computed later, and so only for the rows that need them.
            let later = Vec::from_iter(columns.extract_if(.., |(_, value)| !self.varies(value)));
            let read = read | &expr::ids(later.iter().map(|(_, value)| value));
            self.draw_once_within(plan, outer, &read, true);
            *plan = std::mem::replace(plan, Plan::unit()).compute(later);
        } else if is_matched {
            let columns =
                Vec::from_iter(plan.columns().into_iter().filter(|column| read.contains(&column.id)));
            *plan = self.run_once(std::mem::replace(plan, Plan::unit()), &columns);
        }
    }

    fn ask(&mut self, kind: JoinKind, plan: Plan) {
        self.steps().push(Op::Apply { kind, inner: Box::new(plan) });
    }

    fn exists(&mut self, mut plan: Plan) -> Expr {
        // In a branch it may run with one row's values in place, and would then be joined in full.
        if !self.level().guards.is_empty() && !plan.outer_ids().is_empty() {
            plan = plan.then(Op::Limit { offset: expr::int(0), count: expr::int(1) });
        }
        let mark = self.names.column("exists", Type::Bool);
        self.ask(JoinKind::Mark(mark.clone()), plan);
        mark.expr()
    }

    fn join_row(&mut self, plan: Plan, columns: &[Column]) {
        let plan = self.run_once(plan, columns);
        self.ask(JoinKind::Inner, plan);
    }

    /// Aggregates over all of `plan`'s rows.
    fn summarize<const N: usize>(&mut self, plan: Plan, calls: [(Call, Type); N]) -> [Expr; N] {
        let calls = calls.map(|(call, ty)| (self.names.column("subquery", ty), call));
        self.join_row(plan.aggregate(Vec::new(), calls.to_vec()), &calls.clone().map(|(column, _)| column));
        calls.map(|(column, _)| column.expr())
    }

    fn one_column(&mut self, query: &ast::Query) -> Result<(Plan, Column)> {
        let (_, Rooted { plan, columns }) = self.settled_query(query)?;
        let [column] =
            columns.try_into().map_err(|_| error!(SYNTAX_ERROR, "subquery must return only one column"))?;
        Ok((plan, column))
    }

    fn scalar(&mut self, query: &ast::Query) -> Result<Expr> {
        let (plan, column) = self.one_column(query)?;
        if let Some(value) = self.first(&plan, &column, Yields::Value) {
            return Ok(value.collated(column.collation));
        }
        self.failing_if_reached(|binder| {
            Ok(Expr { collation: column.collation, ..binder.only_value(plan, &column) })
        })
    }

    fn only_value(&mut self, plan: Plan, column: &Column) -> Expr {
        if plan.has_one_row() {
            self.join_row(plan, std::slice::from_ref(column));
            return column.expr();
        }
        let value = Call::new(Reduce::Any, vec![column.expr()]);
        let both = self.summarize(
            plan,
            [(Call::new(Reduce::Count, Vec::new()), Type::Int8), (value, column.ty.clone())],
        );
        Expr::new(Kind::External(expr::ONLY_ROW), column.ty.clone(), both.into())
    }

    /// The subquery's rows, the values on the left, and the test of those against one row.
    fn comparison(
        &mut self,
        left: &ast::Expr,
        op: Comparison,
        query: &ast::Query,
    ) -> Result<(Rooted, Vec<Expr>, Expr)> {
        let written = if let ast::Expr::Row(items) = left { items } else { std::slice::from_ref(left) };
        let bind = |item| {
            lg_bind::bind(self, item).map(|value| if expr::varies(&value) { self.once(value) } else { value })
        };
        let values = written.iter().map(bind).collect::<Result<Vec<_>>>()?;
        let items = super::steps::adds(self.level().expand.as_slice());
        if values.iter().any(|value| expr::reads(value, &items)) {
            return Err(error!(DATATYPE_MISMATCH, "row comparison operator must not return a set"));
        }
        let (_, mut rows) = self.settled_query(query)?;
        self.draw_once(&mut rows.plan, &rows.columns);
        rows.plan = self.run_once(rows.plan, &rows.columns);
        if values.len() != rows.columns.len() {
            let amount = if values.len() < rows.columns.len() { "many" } else { "few" };
            return Err(error!(SYNTAX_ERROR, "subquery has too {amount} columns"));
        }
        let pairs = values.iter().zip(&rows.columns);
        let tests = pairs
            .map(|(value, column)| self.typer.compare(op, value.clone(), column.expr()))
            .collect::<Result<_>>()?;
        let test = match op {
            Comparison::Ne => expr::any(tests),
            _ if op == Comparison::Eq || values.len() == 1 => expr::all(tests),
            _ => return Err(Error::unsupported("ordering a row against a subquery")),
        };
        Ok((rows, values, test))
    }

    /// True if the test holds for some row, NULL if it is NULL for some row, and otherwise false.
    fn any(&mut self, left: &ast::Expr, op: Comparison, query: &ast::Query) -> Result<Expr> {
        let (rows, values, test) = self.comparison(left, op, query)?;
        if let Some(found) = self.first_any(&rows, &test) {
            return Ok(found);
        }
        let Rooted { plan, columns } = rows;
        self.failing_if_reached(|binder| binder.any_row(plan, &columns, values, test))
    }

    fn any_row(&mut self, plan: Plan, columns: &[Column], values: Vec<Expr>, test: Expr) -> Result<Expr> {
        if plan.any_expr(expr::varies) {
            // The copies below would not see the same rows.
            let count =
                |filter| (Call { filter: Some(filter), ..Call::new(Reduce::Count, Vec::new()) }, Type::Int8);
            let counts = self.summarize(plan, [count(test.clone()), count(expr::is_null(test))]);
            let [found, unknown] = counts.map(|count| expr::compare(Comparison::Gt, count, expr::int(0)));
            return Ok(three_valued(found, unknown));
        }
        self.count_relation(plan.ops().len() / 4 * values.len().min(2))?;
        let found = self.exists(plan.clone().filter(vec![test.clone()]));
        let unknown = if let ([value], [column]) = (&values[..], columns) {
            // Counting answers this without comparing every pair.
            let count = |args| (Call::new(Reduce::Count, args), Type::Int8);
            let [rows, known] = self.summarize(plan, [count(Vec::new()), count(vec![column.expr()])]);
            let any_rows = expr::compare(Comparison::Gt, rows.clone(), expr::int(0));
            let null_value = expr::all(vec![any_rows, expr::is_null(value.clone())]);
            expr::any(vec![null_value, expr::compare(Comparison::Gt, rows, known)])
        } else {
            // Only a pair with a NULL in it can be unknown, and asking for that first spares comparing every pair.
            let mut unknown_with = |items: Vec<Expr>| {
                let has_null = expr::any(items.into_iter().map(expr::is_null).collect());
                self.exists(plan.clone().filter(vec![has_null, expr::is_null(test.clone())]))
            };
            expr::any([columns.iter().map(Column::expr).collect(), values].map(&mut unknown_with).into())
        };
        Ok(three_valued(found, unknown))
    }
}

fn three_valued(found: Expr, unknown: Expr) -> Expr {
    expr::any(vec![found, expr::all(vec![unknown, expr::null(Type::Bool)])])
}

/// The comparison that `symbol` spells, or its opposite.
fn comparison(symbol: &str, opposite: bool) -> Result<Comparison> {
    use Comparison::*;
    let op = Comparison::from_symbol(symbol)
        .ok_or_else(|| Error::unsupported(format_args!("{symbol} against a subquery")))?;
    Ok(match op {
        _ if !opposite => op,
        Eq => Ne,
        Ne => Eq,
        Lt => Ge,
        Le => Gt,
        Gt => Le,
        Ge => Lt,
    })
}
