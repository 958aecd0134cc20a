//! Removes the columns that nobody reads, and records what each operator must deliver.

use crate::plan::{Column, Held, Ids, JoinKind, Op, Plan, Reuse, expr};

pub fn prune(plan: &mut Plan, result: &[Column]) {
    keep(plan, &result.iter().map(|column| column.id).collect());
}

fn keep(plan: &mut Plan, needed: &Ids) {
    let is_needed = |column: &Column| needed.contains(&column.id);
    let is_fence = plan.op.is_fence();
    match &mut plan.op {
        Op::Scan(scan) => {
            let tested = expr::ids(&scan.filter);
            scan.columns.retain(|(column, _)| is_needed(column) || tested.contains(&column.id));
        }
        Op::Held(Held { columns, .. }) | Op::Reuse(Reuse { columns, .. }) => {
            columns.retain(|(column, _)| is_needed(column))
        }
        Op::Values { columns, rows } | Op::Union { columns, sources: rows } => {
            let has_effects = |index: usize| rows.iter().any(|row| expr::is_volatile(&row[index]));
            let kept: Vec<_> = (0..columns.len())
                .filter(|&index| is_needed(&columns[index]) || has_effects(index))
                .collect();
            if kept.len() < columns.len() {
                *columns = kept.iter().map(|&index| columns[index].clone()).collect();
                rows.iter_mut().for_each(|row| *row = kept.iter().map(|&index| row[index].clone()).collect());
            }
        }
        Op::Compute(columns) => columns.retain(|(column, expr)| is_needed(column) || expr::is_volatile(expr)),
        Op::Aggregate(aggregate) => aggregate.calls.retain(|(column, _)| is_needed(column)),
        Op::Window(window) => window.calls.retain(|(column, _)| is_needed(column)),
        _ => {}
    }
    let idle = match &plan.op {
        Op::Compute(columns) => columns.is_empty() && !is_fence,
        Op::Window(window) => window.calls.is_empty(),
        Op::Apply { kind: JoinKind::Try(failure), .. } => !is_needed(failure),
        _ => false,
    };
    if idle {
        *plan = plan.take_input(0);
        return keep(plan, needed);
    }

    let mut read = expr::ids(plan.op.exprs());
    read.extend(plan.op.nested().map(Plan::outer_ids).unwrap_or_default());
    if !matches!(plan.op, Op::Aggregate(_) | Op::Union { .. } | Op::Recursive(_) | Op::Reuse(_)) {
        read.extend(needed);
    }
    plan.inputs.iter_mut().for_each(|input| keep(input, &read));
    plan.output = plan.columns_from(|input| input.output.clone());
    plan.output.retain(is_needed);
}
