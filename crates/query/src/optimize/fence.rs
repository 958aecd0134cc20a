//! An error may print a value, so nothing that can fail may be computed for a row that a view hides.
//!
//! A *fence* stands on top of such a view. It is a `Compute` of no columns. Conditions that may fail stay above it, and
//! so do the joins that have any.

use lg_value::Expr;

use super::doubt::computes;
use crate::plan::{Op, Plan, expr};

impl Op {
    pub fn is_fence(&self) -> bool {
        matches!(self, Op::Compute(columns) if columns.is_empty())
    }
}

/// Conditions directly on a scan need none, since they are tested in their order.
pub fn around(view: Plan) -> Plan {
    let hides_rows_late = |node: &&Plan| match node.op {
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
    let may_fail = |test: &Expr| test.any(&mut |part| computes(part) && !expr::ids([part]).is_empty());
    let is_exposed = match &plan.op {
        Op::Join(join) => is_under_failing_join || join.on.iter().any(may_fail),
        // These go if nobody reads their columns.
        op @ (Op::Compute(_) | Op::Window(_) | Op::Apply { .. }) => is_under_failing_join && !op.is_fence(),
        _ => false,
    };
    plan.inputs.iter_mut().for_each(|input| remove_idle(input, is_exposed));
}

/// Returns whether there were any. Nested plans keep theirs.
pub fn remove_all(plan: &mut Plan) -> bool {
    let mut found = false;
    plan.each_node(&mut |node| {
        while node.op.is_fence() {
            (*node, found) = (node.take_input(0), true);
        }
    });
    found
}

/// As [`remove_all`], in nested plans too.
pub fn remove_throughout(plan: &mut Plan) -> bool {
    let mut found = remove_all(plan);
    plan.each_op(&mut |op| found |= op.nested_mut().is_some_and(remove_all));
    found
}
