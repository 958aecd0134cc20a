//! Moves the plain joins for a subquery in a branch down to the one table that its condition tests, so that the
//! condition can follow, and filter that table before it is joined.

use lg_value::Expr;

use super::doubt::may_fail;
use crate::plan::{Ids, Join, JoinKind, Op, Plan, expr};

/// `cleared` is as in [`Doubts`](super::Doubts).
pub fn lower_subqueries(plan: &mut Plan, cleared: &Ids) {
    plan.each_node(&mut |node| {
        let Op::Filter(conditions) = &node.op else { return };
        for condition in conditions.iter().flat_map(Expr::conjuncts) {
            if condition.any(&mut expr::is_raising) && !expr::is_volatile(condition) {
                lower(&mut node.inputs[0], expr::ids([condition]), &mut Vec::new(), cleared);
            }
        }
    });
}

/// Descends past the subqueries at the top of `plan`, and takes along those that give something that is `read`.
/// False, with nothing changed, if the rest is not read from one side of a join.
fn lower(plan: &mut Plan, mut read: Ids, taken: &mut Vec<Plan>, cleared: &Ids) -> bool {
    // A subquery's failure column is computed just above its join.
    let is_cleared =
        taken.last().is_some_and(|step| step.op.defined().iter().any(|own| cleared.contains(&own.id)));
    if !adds_subquery(plan, is_cleared) {
        let Some(side) = side_with(plan, &read) else { return false };
        let mut table = &mut plan.inputs[side];
        while let Some(side) = side_with(table, &read) {
            table = &mut table.inputs[side];
        }
        for mut step in taken.drain(..).rev() {
            step.inputs[0] = std::mem::replace(table, Plan::unit());
            *table = step;
        }
        return true;
    }
    let step = Plan::new(plan.op.clone(), [&[Plan::unit()], &plan.inputs[1..]].concat());
    if read.is_disjoint(&step.ids()) {
        return lower(&mut plan.inputs[0], read, taken, cleared);
    }
    read = &(&read - &step.ids()) | &step.outer_ids();
    taken.push(step);
    let has_moved = lower(&mut plan.inputs[0], read, taken, cleared);
    if has_moved {
        *plan = plan.take_input(0);
    }
    has_moved
}

/// It adds columns to each row at little cost, and cannot fail, so it may as well do that for more rows.
fn adds_subquery(plan: &Plan, is_cleared: bool) -> bool {
    match (&plan.op, &plan.inputs[..]) {
        (Op::Compute(columns), _) => columns.iter().all(|(_, value)| expr::as_constant(value).is_some()),
        (Op::Join(Join { kind: JoinKind::Inner, on, .. }), [_, right]) => {
            on.is_empty() && right.has_one_row()
        }
        (Op::Join(Join { kind: JoinKind::Mark(_), on, .. }), [left, right]) => {
            let is_key = |test| expr::equated(test, &left.ids(), &right.ids()).is_some();
            (is_cleared || !may_fail(&plan.op))
                && (on.is_empty() || on.iter().flat_map(Expr::conjuncts).any(is_key))
        }
        _ => false,
    }
}

/// The input that leads to a side of a join that has all that is `read`, and is never padded with NULLs.
fn side_with(plan: &Plan, read: &Ids) -> Option<usize> {
    let mut sides = match &plan.op {
        Op::Filter(_) => return side_with(&plan.inputs[0], read).map(|_| 0),
        Op::Join(join) if join.kind == JoinKind::Inner => 0..2,
        Op::Join(join) if join.kind == JoinKind::Left => 0..1,
        Op::Join(join) if join.kind == JoinKind::Right => 1..2,
        _ => return None,
    };
    sides.find(|&side| !read.is_empty() && read.is_subset(&plan.inputs[side].ids()))
}
