//! Subqueries in expressions that lease rows, or whose errors must wait. Each runs once, before the query around it.
//!
//! Its result is a parameter where it can be, so that `WHERE id = (SELECT .. FOR UPDATE)` is a lookup by key.

use lg_types::Result;
use lg_value::{Coercion, Comparison, Expr, Kind, Type};

use super::Binder;
use crate::Effect;
use crate::plan::{Call, Column, Op, Plan, Reduce, Rooted, Source, expr};

/// Such parameters are numbered from here until it is known how many the statement has of its own.
pub const FIRST_PARAM: usize = usize::MAX / 2;

/// What a query's one column becomes.
#[derive(Clone, Copy, PartialEq)]
pub enum Yields {
    /// Its only value, or NULL.
    Value,
    Array,
    /// The error that computing it meets, as [`lg_value::catch`] gives it, or NULL.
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
        self.leases(plan) && plan.stands_alone()
    }

    /// Keeps a query apart, to be run only once. Returns its place among the statement's.
    pub(super) fn share(&mut self, rooted: Rooted) -> usize {
        self.leasing.extend(self.leases(&rooted.plan).then_some(self.shared.len()));
        self.shared.push(rooted);
        self.shared.len() - 1
    }

    /// The parameter that stands for a subquery, if it runs first.
    pub(super) fn first(&mut self, plan: &Plan, column: &Column, yields: Yields) -> Option<Expr> {
        let ty = match yields {
            _ if !self.runs_first(plan) => return None,
            Yields::Array => super::aggregate::array_of(&column.ty).ok()?,
            _ => column.ty.clone(),
        };
        Some(self.parameter(Rooted { plan: plan.clone(), columns: vec![column.clone()] }, yields, ty))
    }

    fn parameter(&mut self, rooted: Rooted, yields: Yields, ty: Type) -> Expr {
        let shared = self.share(rooted);
        self.firsts.push((shared, yields));
        Expr::new(Kind::Param(FIRST_PARAM + self.firsts.len() - 1), ty, Vec::new())
    }

    /// What `ask` makes of a subquery. One that reads nothing from around it is joined whether or not a row reaches its
    /// branch. So it can be tried first: if that fails it gives no rows, and its error comes where its result is read.
    pub(super) fn failing_if_reached(
        &mut self,
        plan: Plan,
        columns: &[Column],
        ask: impl FnOnce(&mut Self, Plan) -> Result<Expr>,
    ) -> Result<Expr> {
        let system = self.system;
        let acts = |plan: &Plan| plan.any_expr(|expr| system.effect_of(expr) != Effect::None);
        let can_be_tried = self.level().in_branch
            && (plan.any_expr(may_fail) || !plan.shared_reads().is_empty())
            && plan.stands_alone()
            && !self.leases(&plan)
            && !acts(&plan)
            && (plan.shared_reads().is_empty() || !self.shared.iter().any(|rooted| acts(&rooted.plan)));
        if !can_be_tried {
            return ask(self, plan);
        }
        self.count_relation(plan.ops().len() / 4)?;
        let count = |args| (self.names.column("tried", Type::Int8), Call::new(Reduce::Count, args));
        let counts: Vec<_> =
            columns.iter().map(|column| vec![column.expr()]).chain([Vec::new()]).map(count).collect();
        let columns = counts.iter().map(|(column, _)| column.clone()).collect();
        let trial =
            Rooted { plan: plan.clone().aggregate(Vec::new(), counts), columns }.renumbered(&mut self.names);
        let failure = self.parameter(trial, Yields::Failure, Type::Text);
        let count = expr::only_if(expr::not(expr::is_null(failure.clone())), expr::int(0));
        let result = ask(self, plan.then(Op::Limit { offset: expr::int(0), count }))?;
        let (raised, ty) = (self.typer.call("rethrow", vec![failure])?, result.ty.clone());
        Ok(Expr::new(Kind::Case, ty.clone(), vec![raised, expr::null(ty), result]))
    }

    /// `EXISTS`, which leases only the row that settles it.
    pub(super) fn first_exists(&mut self, plan: &Plan) -> Option<Expr> {
        self.runs_first(plan).then_some(())?;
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
        self.runs_first(&rows.plan).then_some(())?;
        let column = self.names.column("subquery", item.ty.clone());
        let items = rows.plan.clone().compute(vec![(column.clone(), item.clone())]);
        Some(any(op, value.clone(), self.first(&items, &column, Yields::Array)?))
    }
}

fn may_fail(expr: &Expr) -> bool {
    expr.any(&mut |part| match part.kind {
        Kind::Cast(how) => how != Coercion::Implicit,
        Kind::Arithmetic(_) | Kind::Call(_) | Kind::External(_) => true,
        _ => false,
    })
}

fn any(op: Comparison, value: Expr, array: Expr) -> Expr {
    expr::test(Kind::Quantified { op, any: true }, vec![value, array])
}
