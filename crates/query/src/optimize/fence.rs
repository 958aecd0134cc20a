//! An error may print a value, so nothing that can fail may be computed for a row that a view hides.
//!
//! A *fence* stands on top of such a view. It is a `Compute` of no columns. Conditions that may fail stay above it, and
//! so do the joins that have any.

use lg_value::{Comparison, Expr, Kind};

use super::doubt::computes;
use super::push;
use crate::plan::{Column, Join, JoinKind, Op, Plan, expr};

/// Operators. Each join that [`restore_keys`] changes multiplies those beneath it.
const MAX_COPIED: usize = 100;

impl Op {
    pub fn is_fence(&self) -> bool {
        matches!(self, Op::Compute(columns) if columns.is_empty())
    }
}

/// Conditions that go straight into a scan need none, since they are tested in their order.
pub fn around(view: Plan) -> Plan {
    let hides_rows_late = |node: &&Plan| match &node.op {
        Op::Filter(tests) if tests.iter().any(|test| test.is_volatile() || expr::calls_routine(test)) => true,
        Op::Join(_) | Op::Apply { .. } | Op::Expand { .. } => true,
        Op::Filter(_) => !matches!(node.inputs[0].op, Op::Scan(_) | Op::Filter(_)),
        _ => false,
    };
    if view.nodes().iter().any(hides_rows_late) { view.then(Op::Compute(Vec::new())) } else { view }
}

/// Once the conditions have moved, lets views be reordered with the joins that cannot fail.
pub(super) fn remove_idle(plan: &mut Plan, is_under_failing_join: bool) {
    while plan.op.is_fence() && !is_under_failing_join {
        *plan = plan.take_input(0);
    }
    let is_exposed = match &plan.op {
        Op::Join(join) => is_under_failing_join || join.on.iter().any(may_fail),
        // These go if nobody reads their columns.
        op @ (Op::Compute(_) | Op::Window(_) | Op::Apply { .. }) => is_under_failing_join && !op.is_fence(),
        _ => false,
    };
    plan.inputs.iter_mut().for_each(|input| remove_idle(input, is_exposed));
}

/// The copy of an equality that passes failing rows is no key. So its join becomes a union: of the pairs whose values
/// are equal, and of those that have a row which fails. Mostly there is no such row.
pub(super) fn restore_keys(plan: &mut Plan) {
    plan.inputs.iter_mut().for_each(restore_keys);
    let later = put_off_failing(plan);
    join_by_attempts(plan);
    *plan = std::mem::replace(plan, Plan::unit()).filter(later);
}

/// A view that pairs all rows of two tables must be reordered with its reader's join. So that gets copies that cannot
/// fail, and the conditions that are returned come after it.
fn put_off_failing(plan: &mut Plan) -> Vec<Expr> {
    let has_no_key = |node: &Plan| match (&node.op, &node.inputs[..]) {
        (Op::Join(join), [left, right]) if !left.has_one_row() && !right.has_one_row() => {
            join.on.iter().all(|test| expr::equated(test, &left.ids(), &right.ids()).is_none())
        }
        _ => false,
    };
    let pairs_all = |input: &Plan| input.op.is_fence() && input.nodes().into_iter().any(has_no_key);
    if plan.inputs.iter().any(pairs_all)
        && can_copy(plan)
        && let Op::Join(Join { kind: JoinKind::Inner, on, .. }) = &mut plan.op
    {
        let later = Vec::from_iter(on.extract_if(.., |test| may_fail(test)));
        on.extend(later.iter().cloned().map(expr::passing_failures));
        return later;
    }
    Vec::new()
}

fn may_fail(value: &Expr) -> bool {
    value.kind != Kind::Attempt
        && (computes(value) && !expr::ids([value]).is_empty() || value.args.iter().any(may_fail))
}

fn can_copy(plan: &Plan) -> bool {
    plan.ops().len() <= MAX_COPIED && !plan.any_expr(Expr::is_volatile) && !plan.depends_on_order()
}

fn join_by_attempts(plan: &mut Plan) {
    let (Op::Join(Join { kind: JoinKind::Inner, on, .. }), [left, right]) = (&plan.op, &plan.inputs[..])
    else {
        return;
    };
    let copies = on.iter().filter_map(expr::without_passing_failures);
    let keys = Vec::from_iter(copies.filter_map(|test| expr::equated(test, &left.ids(), &right.ids())));
    if keys.is_empty() || !can_copy(plan) {
        return;
    }
    let attempt = |value: &Expr| Expr::new(Kind::Attempt, value.ty.clone(), vec![value.clone()]);
    let fails = |value: &Expr| expr::is_null(attempt(&expr::is_null(value.clone())));
    let equal = keys.iter().map(|[a, b]| expr::compare(Comparison::Eq, attempt(a), attempt(b))).collect();
    let (mut parts, mut passed) = (vec![equal], Vec::new());
    for value in keys.into_iter().flatten().filter(|value| value.any(&mut computes)) {
        parts.push([passed.clone(), vec![fails(value)]].concat());
        passed.push(expr::not(fails(value)));
    }
    let columns = plan.columns();
    let sources = vec![columns.iter().map(Column::expr).collect(); parts.len()];
    *plan = Plan::new(
        Op::Union { columns, sources },
        parts.into_iter().map(|conditions| push(plan.clone(), conditions)).collect(),
    );
}

/// Nested plans keep theirs.
pub fn remove_all(plan: &mut Plan) {
    plan.each_node(&mut |node| {
        while node.op.is_fence() {
            *node = node.take_input(0);
        }
    });
}

/// As [`remove_all`], in nested plans too.
pub fn remove_throughout(plan: &mut Plan) {
    remove_all(plan);
    plan.each_op(&mut |op| op.nested_mut().into_iter().for_each(remove_all));
}
