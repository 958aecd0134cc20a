//! Finds the windows of which only each partition's first rows are kept, as by `DISTINCT ON` or `rank() <= 3`.

use lg_types::shrunk;
use lg_value::Comparison;

use crate::plan::{Leaders, Op, Plan, WindowFunction, expr};

/// Each row may be compared with so many.
const MAX_ROWS: i64 = 1000;
/// Fewer are sorted in no time.
const MIN_INPUT_ROWS: f64 = 10_000.0;

pub fn add_leaders(plan: &mut Plan) {
    plan.each_node(&mut |node| {
        if let Some(leaders) = wanted(node) {
            let window = &mut node.inputs[0];
            window.inputs[0] = window.take_input(0).then(Op::Leaders(leaders));
        }
    });
}

fn wanted(plan: &Plan) -> Option<Leaders> {
    let (Op::Filter(tests), [input @ Plan { op: Op::Window(window), .. }]) = (&plan.op, &plan.inputs[..])
    else {
        return None;
    };
    let is_rank = |function| matches!(function, WindowFunction::RowNumber | WindowFunction::Rank);
    let suits = input.rows >= shrunk(MIN_INPUT_ROWS, 0.0)
        && !window.order.is_empty()
        && window.calls.iter().all(|(_, call)| is_rank(call.function))
        && !input.op.exprs().into_iter().chain(tests).any(expr::is_volatile);
    let highest = |test| {
        let (id, op, limit) = expr::column_test(test)?;
        let is_limit = matches!(op, Comparison::Eq | Comparison::Le | Comparison::Lt);
        limit.as_int().filter(|_| is_limit && window.calls.iter().any(|(column, _)| column.id == id))
    };
    let rows =
        tests.iter().filter_map(highest).min().filter(|rows| suits && (1..=MAX_ROWS).contains(rows))?;
    Some(Leaders { partition: window.partition.clone(), order: window.order.clone(), rows: rows as usize })
}
