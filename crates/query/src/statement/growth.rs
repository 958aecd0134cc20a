//! Whether a plan's work can outgrow the rows that it reads.

use std::sync::Arc;

use lg_catalog::Table;
use lg_value::Expr;

use crate::plan::{Ids, Join, JoinKind, Op, Plan, SetCall, expr};

/// It pairs many rows with many or has a series of unknown length, so what it reads says nothing of how long it runs.
pub fn may_multiply(plan: &Plan, tables: &[Arc<Table>]) -> bool {
    plan.nodes().into_iter().any(|node| match (&node.op, &node.inputs[..]) {
        (Op::Join(join), [left, right]) => may_pair_many(join, [left, right], tables),
        (Op::Expand { calls, .. }, _) => calls.iter().any(|(_, call)| matches!(call, SetCall::Series(_))),
        (op, _) => op.nested().is_some_and(|nested| may_multiply(nested, tables)),
    })
}

/// The join may look at many right rows for each of many left ones.
pub fn may_pair_many(join: &Join, sides: [&Plan; 2], tables: &[Arc<Table>]) -> bool {
    let [left, right] = sides.map(Plan::ids);
    let tests_pair = |test: &Expr| {
        expr::reads(test, &right)
            && !expr::ids([test]).is_subset(&right)
            && expr::equated(test, &left, &right).is_none()
    };
    let needs_one_match = !join.kind.shows()[1] && !join.on.iter().flat_map(Expr::conjuncts).any(tests_pair);
    !needs_one_match && !(0..2).any(|side| matches_once(join, sides, side, tables))
}

/// No two rows of that `side` have the same key.
fn matches_once(join: &Join, sides: [&Plan; 2], side: usize, tables: &[Arc<Table>]) -> bool {
    let [left, right] = sides.map(Plan::ids);
    let keys = join.on.iter().flat_map(Expr::conjuncts).filter_map(|test| expr::equated(test, &left, &right));
    is_unique(sides[side], keys.filter_map(|pair| expr::as_column(pair[side])).collect(), tables)
}

/// No two rows agree in all these columns.
fn is_unique(plan: &Plan, mut ids: Ids, tables: &[Arc<Table>]) -> bool {
    match (&plan.op, &plan.inputs[..]) {
        (Op::Scan(scan), _) => (tables[scan.table].key.iter())
            .all(|part| scan.columns.iter().any(|(column, own)| own == part && ids.contains(&column.id))),
        (Op::Series { column, .. }, _) => ids.contains(&column.id),
        (Op::Aggregate(aggregate), _) => aggregate.keys.iter().all(|(column, _)| ids.contains(&column.id)),
        (Op::Compute(columns), [input]) => {
            let named = columns.iter().filter(|(column, _)| ids.contains(&column.id));
            ids.extend(Vec::from_iter(named.filter_map(|(_, value)| expr::as_column(value))));
            is_unique(input, ids, tables)
        }
        (Op::Filter(_) | Op::Sort { .. } | Op::Limit { .. } | Op::Window(_), [input])
        | (Op::Apply { kind: JoinKind::Try(_) | JoinKind::Mark(_), .. }, [input]) => {
            is_unique(input, ids, tables)
        }
        (Op::Join(join), [left, right]) => {
            (!join.kind.shows()[1] || matches_once(join, [left, right], 1, tables))
                && is_unique(left, ids, tables)
        }
        _ => plan.has_one_row(),
    }
}
