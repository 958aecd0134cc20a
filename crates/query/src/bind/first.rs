//! Subqueries in expressions that lease rows or call functions. Each runs once: before the query around it, or when first asked.
//!
//! Its result is a parameter where it can be, so that `WHERE id = (SELECT .. FOR UPDATE)` is a lookup by key.

use lg_value::{Comparison, Expr, Kind, Type};

use super::Binder;
use crate::plan::{Column, Op, Plan, Rooted, Source, expr};

/// Such parameters are numbered from here until it is known how many the statement has of its own.
pub const FIRST_PARAM: usize = usize::MAX / 2;

/// What a query's one column becomes.
#[derive(Clone, Copy, PartialEq)]
pub enum Yields {
    /// Its only value, or NULL.
    Value,
    Array,
    /// The error that the parameter before this one has met, as [`lg_value::catch`] gives it, or NULL.
    Failure,
}

impl Binder<'_> {
    pub(super) fn leases(&self, plan: &Plan) -> bool {
        plan.ops().into_iter().any(|op| match op {
            Op::Held(held) if let Source::Shared(index) = held.source => self.leasing.contains(&index),
            op => matches!(op, Op::Lock(_)),
        })
    }

    fn runs_first(&self, plan: &Plan) -> bool {
        // One in `RETURNING` must pass over the rows of its write.
        let is_changed = |op: &Op| matches!(op, Op::Scan(scan) if self.levels.iter().any(|own| own.changed == Some(self.tables[scan.table].oid)));
        self.leases(plan) && plan.stands_alone() && !plan.ops().into_iter().any(is_changed)
    }

    /// Keeps a query apart, to be run only once. Returns its place among the statement's.
    pub(super) fn share(&mut self, rooted: Rooted) -> usize {
        self.leasing.extend(self.leases(&rooted.plan).then_some(self.shared.len()));
        let is_volatile = self.reaches_volatile_routine(&rooted.plan);
        self.routines.volatile_queries.extend(is_volatile.then_some(self.shared.len()));
        self.shared.push(rooted);
        self.shared.len() - 1
    }

    /// The parameter that stands for a subquery, if it runs first or late.
    pub(super) fn first(&mut self, plan: &Plan, column: &Column, yields: Yields) -> Option<Expr> {
        let is_late = self.runs_late(plan);
        let ty = match yields {
            _ if !is_late && !self.runs_first(plan) => return None,
            Yields::Array => super::aggregate::array_of(&column.ty).ok()?,
            _ => column.ty.clone(),
        };
        let mut plan = plan.clone();
        if is_late {
            let (place, is_volatile) = (self.firsts.len(), self.reaches_volatile_routine(&plan));
            let shared = self.share(Rooted { plan, columns: vec![column.clone()] });
            return Some(expr::late(self.parameter(shared, yields, ty), place, is_volatile));
        }
        // No row has been read yet, so only a condition that reads none can spare the leases.
        if let Some(reached) = self.guard(Expr::is_stable) {
            let count =
                Expr::new(Kind::Case, Type::Int8, vec![reached, expr::null(Type::Int8), expr::int(0)]);
            plan = plan.then(Op::Limit { offset: expr::int(0), count });
        }
        let shared = self.share(Rooted { plan, columns: vec![column.clone()] });
        let result = self.parameter(shared, yields, ty);
        if self.levels.iter().all(|level| level.guards.is_empty()) {
            return Some(result);
        }
        let failure = self.parameter(shared, Yields::Failure, Type::Text);
        self.unless_failed(failure, result).ok()
    }

    pub(super) fn parameter(&mut self, shared: usize, yields: Yields, ty: Type) -> Expr {
        self.firsts.push((shared, yields));
        Expr::new(Kind::Param(FIRST_PARAM + self.firsts.len() - 1), ty, Vec::new())
    }

    /// `EXISTS`, which leases only the row that settles it.
    pub(super) fn first_exists(&mut self, plan: &Plan) -> Option<Expr> {
        (self.runs_first(plan) || self.runs_late(plan)).then_some(())?;
        let found = self.names.column("exists", Type::Int8);
        let one = plan.clone().then(Op::Limit { offset: expr::int(0), count: expr::int(1) });
        let value = self.first(&one.compute(vec![(found.clone(), expr::int(1))]), &found, Yields::Value)?;
        Some(expr::not(expr::is_null(value)))
    }

    /// Whether `test` holds for any of `rows`, if they run first and the test is a plain comparison.
    pub(super) fn first_any(&mut self, rows: &Rooted, test: &Expr) -> Option<Expr> {
        let (&Kind::Compare(op), [value, item], [_]) = (&test.kind, &test.args[..], &rows.columns[..]) else {
            return None;
        };
        (self.runs_first(&rows.plan) || self.is_in_list() && self.runs_late(&rows.plan)).then_some(())?;
        let column = self.names.column("subquery", item.ty.clone());
        let items = rows.plan.clone().compute(vec![(column.clone(), item.clone())]);
        Some(any(op, value.clone(), self.first(&items, &column, Yields::Array)?))
    }
}

fn any(op: Comparison, value: Expr, array: Expr) -> Expr {
    expr::test(Kind::Quantified { op, any: true }, vec![value, array])
}
