//! Lifts calls above a sort or a union. The session then makes each when its row's turn comes, and none past a limit.

use lg_value::{Comparison, Expr, Kind, Type, Value};

use super::Binder;
use crate::bind::steps;
use crate::plan::expr::{self, calls_routine, calls_volatile_routine};
use crate::plan::{Op, Plan};

/// Whether the session could run `plan` from its top down to an expression that `calls`.
fn ends_in(plan: &Plan, calls: fn(&Expr) -> bool) -> bool {
    match &plan.op {
        op if op.is_fence() => false,
        op @ (Op::Compute(_) | Op::Filter(_)) => {
            op.exprs().into_iter().any(calls) || ends_in(&plan.inputs[0], calls)
        }
        op => op.unnests().is_some() && ends_in(&plan.inputs[0], calls_volatile_routine),
    }
}

/// Takes those operators off, and returns them from the lowest up.
fn take_calls(plan: &mut Plan, calls: fn(&Expr) -> bool) -> Vec<Op> {
    if !ends_in(plan, calls) {
        return Vec::new();
    }
    let input = plan.take_input(0);
    let mut op = std::mem::replace(plan, input).op;
    let mut lower = take_calls(plan, calls);
    if let (Op::Compute(columns), []) = (&mut op, &lower[..]) {
        let plain = columns.extract_if(.., |(_, value)| !expr::is_volatile(value)).collect();
        *plan = std::mem::replace(plan, Plan::unit()).compute(plain);
    }
    lower.push(op);
    lower
}

/// Lets the rows that are not `own` pass `op` untouched.
fn keep_to(own: &Expr, op: &mut Op) {
    match op {
        Op::Filter(tests) => {
            *tests = vec![expr::any(vec![expr::not(own.clone()), expr::all(std::mem::take(tests))])]
        }
        Op::Expand { .. } => {
            let array = op.exprs_mut().remove(0);
            let one = Expr::constant(Value::Array(vec![Value::Null]), array.ty.clone());
            *array = Expr::new(Kind::Case, array.ty.clone(), vec![own.clone(), array.clone(), one]);
        }
        op => op.exprs_mut().into_iter().for_each(|value| *value = expr::only_if(own.clone(), value.clone())),
    }
}

impl Binder<'_> {
    /// Where no index gives the order, PostgreSQL too makes a volatile call for every row.
    pub(super) fn lift_from_sort(&self, plan: &mut Plan) {
        if !ends_in(&plan.inputs[0], calls_routine) {
            return;
        }
        let mut sorted = plan.clone();
        let calls = take_calls(&mut sorted.inputs[0], calls_routine);
        if expr::ids(sorted.op.exprs()).is_disjoint(&steps::adds(&calls))
            && (!calls.iter().flat_map(Op::exprs).any(calls_volatile_routine)
                || self.index_gives_order(&sorted))
        {
            *plan = calls.into_iter().fold(sorted, Plan::then);
        }
    }

    /// Puts `expand` on the `sorted` rows, together with the volatile calls in the select list that give its sets.
    pub(in crate::bind) fn expand_after_sort(&mut self, mut sorted: Plan, expand: Op) -> Plan {
        let given = expr::ids(self.level().fields.iter().map(|field| &field.expr));
        let (mut sets, mut calls) = (&expr::ids(expand.exprs()) - &given, Vec::new());
        let (mut node, mut is_top) = (&mut sorted, true);
        while matches!(node.op, Op::Compute(_)) || is_top && matches!(node.op, Op::Sort { .. }) {
            if let Op::Compute(columns) = &mut node.op {
                let own = columns
                    .extract_if(.., |(own, value)| sets.contains(&own.id) && calls_volatile_routine(value));
                calls.splice(..0, own);
            }
            sets = &sets - &expr::ids(node.op.exprs());
            (node, is_top) = (&mut node.inputs[0], false);
        }
        sorted.compute(calls).then(expand)
    }

    /// Each row brings the number of its side, and what the calls of that side read.
    pub(super) fn lift_from_union(&mut self, plan: &mut Plan) {
        let Plan { op: Op::Union { columns, sources }, inputs, .. } = plan else { return };
        let Some(first) = inputs.iter().position(|input| ends_in(input, calls_volatile_routine)) else {
            return;
        };
        let mut beneath = inputs.clone();
        let by_side =
            Vec::from_iter(beneath.iter_mut().map(|input| take_calls(input, calls_volatile_routine)));
        // What stays beneath the union comes before every lifted call, even that of an earlier side.
        let could_tell = |own: &Expr| self.varies(own) || calls_routine(own) || self.follows_settings(own);
        if beneath[first + 1..].iter().any(|input| input.any_expr(could_tell)) {
            return;
        }
        *inputs = beneath;
        let (side, mut lifted) = (self.names.column("side", Type::Int8), Vec::new());
        for (mut calls, number) in by_side.into_iter().zip(0..) {
            let own = expr::compare(Comparison::Eq, side.expr(), expr::int(number));
            calls.iter_mut().for_each(|op| keep_to(&own, op));
            lifted.extend(calls);
        }
        let (later, mut results) = (steps::adds(&lifted), Vec::new());
        for at in (0..columns.len()).rev() {
            if sources.iter().any(|source| expr::reads(&source[at], &later)) {
                let (column, mut args) = (columns.remove(at), vec![side.expr()]);
                args.extend(sources.iter_mut().zip(0..).flat_map(|(own, n)| [expr::int(n), own.remove(at)]));
                args.push(expr::null(column.ty.clone()));
                results.push((column.clone(), Expr::new(Kind::Switch, column.ty, args)));
            }
        }
        lifted.extend((!results.is_empty()).then_some(Op::Compute(results)));
        let read = steps::reads(&lifted);
        for (number, input) in inputs.iter().enumerate() {
            for column in input.columns().into_iter().filter(|own| read.contains(&own.id)) {
                for (other, source) in sources.iter_mut().enumerate() {
                    source.push(if other == number { column.expr() } else { expr::null(column.ty.clone()) });
                }
                columns.push(column);
            }
        }
        columns.push(side);
        sources.iter_mut().zip(0..).for_each(|(source, number)| source.push(expr::int(number)));
        *plan = lifted.into_iter().fold(std::mem::replace(plan, Plan::unit()), Plan::then);
    }
}
