//! Drops the sides of a union that a condition rules out, as `kind = 'web'` does of a side that has `'store' AS kind`.

use lg_value::{Expr, Value};

use crate::eval::Evaluator;
use crate::plan::{Op, Plan, expr};

pub fn drop_empty_sides(plan: &mut Plan, eval: &Evaluator) {
    let Op::Union { sources, .. } = &mut plan.op else { return };
    for side in (0..sources.len()).rev() {
        let input = &plan.inputs[side];
        if sources.len() > 1 && is_empty(input, eval) && !input.any_expr(expr::is_volatile) {
            sources.remove(side);
            plan.inputs.remove(side);
        }
    }
}

fn is_empty(plan: &Plan, eval: &Evaluator) -> bool {
    let never_passes = |test: &Expr| {
        test.is_stable()
            && !test.may_be_slow()
            && eval.value(test, &[]).is_ok_and(|own| own != Value::Bool(true))
    };
    let of_input = |side: usize| is_empty(&plan.inputs[side], eval);
    match &plan.op {
        Op::Scan(scan) => scan.filter.iter().any(never_passes),
        Op::Filter(tests) => tests.iter().any(never_passes) || of_input(0),
        Op::Compute(_) | Op::Window(_) => of_input(0),
        Op::Aggregate(aggregate) => !aggregate.keys.is_empty() && of_input(0),
        Op::Join(join) => (0..2).any(|side| !join.kind.keeps()[1 - side] && of_input(side)),
        Op::Union { .. } => (0..plan.inputs.len()).all(of_input),
        _ => false,
    }
}
