//! An object's name needs `USAGE` on its schema. But one that is made from a row may be computed before a condition that
//! PostgreSQL would test first, and which leaves that row out. Such a name is not checked.

use lg_value::{Expr, Kind};

use crate::System;
use crate::plan::{Op, Plan, expr};

/// `is_guarded` says that something above `plan` may leave out its rows.
pub(super) fn uncheck(plan: &mut Plan, is_guarded: bool, system: &dyn System) {
    let strip = &mut |whole: &mut Expr| {
        whole.rewrite(&mut |part| {
            if matches!(part.kind, Kind::External(id) if system.checks_name(id))
                && !expr::ids(&part.args).is_empty()
            {
                *part = part.args.remove(0);
            }
        })
    };
    match &plan.op {
        _ if is_guarded => plan.each_expr(strip),
        Op::Compute(_)
        | Op::Sort { .. }
        | Op::Aggregate(_)
        | Op::Window(_)
        | Op::Union { .. }
        | Op::Write(_) => plan.inputs.iter_mut().for_each(|input| uncheck(input, false, system)),
        Op::Filter(conditions) if conditions.len() == 1 && !plan.inputs[0].ops().into_iter().any(chooses) => {
            plan.inputs[0].each_expr(strip)
        }
        _ => plan.each_expr(strip),
    }
}

fn chooses(op: &Op) -> bool {
    matches!(op, Op::Filter(_) | Op::Join(_) | Op::Apply { .. })
}
