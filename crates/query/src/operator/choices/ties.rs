//! Rows that an operator's order does not tell apart, and that it therefore takes as they come.

use std::sync::Arc;

use lg_catalog::Table;
use lg_value::{Expr, Type};

use crate::plan::{Column, Edge, Ids, JoinKind, Op, Plan, Reduce, SortKey, WindowCall, WindowFunction, expr};

/// Extends the operator's order by a key of its rows, where that only picks one of its right answers.
pub(super) fn break_by_key(node: &mut Plan, tables: &[Arc<Table>]) {
    if let Op::Limit { .. } = node.op {
        let mut input = &mut node.inputs[0];
        while let Op::Compute(_) = input.op {
            input = &mut input.inputs[0];
        }
        if let Op::Sort { keys, .. } = &mut input.op {
            keys.extend(missing(&input.inputs[0], &[], keys, tables).unwrap_or_default());
        }
    }
    match &mut node.op {
        Op::Window(window) if window.calls.iter().all(|(_, call)| ignores_peers(call)) => {
            let rest = missing(&node.inputs[0], &window.partition, &window.order, tables);
            window.order.extend(rest.unwrap_or_default());
        }
        Op::Aggregate(aggregate) => {
            for (_, call) in
                aggregate.calls.iter_mut().filter(|(_, call)| lists(call.reduce) && !call.distinct)
            {
                call.order.extend(missing(&node.inputs[0], &[], &call.order, tables).unwrap_or_default());
            }
        }
        _ => {}
    }
}

/// Whether the operator itself may answer otherwise if the same rows come in another order. Its `lone` columns cannot.
pub(super) fn matter(node: &Plan, lone: &Ids, tables: &[Arc<Table>]) -> bool {
    let has_ties = |sorter: &Plan, partition: &[Expr], order: &[SortKey]| {
        missing(&sorter.inputs[0], partition, order, tables).is_none_or(|rest| !rest.is_empty())
    };
    match &node.op {
        Op::Limit { .. } => {
            let mut input = &node.inputs[0];
            while let Op::Compute(_) = input.op {
                input = &input.inputs[0];
            }
            !matches!(&input.op, Op::Sort { keys, .. } if !has_ties(input, &[], keys))
        }
        Op::Window(window) => {
            !window.calls.iter().all(|(column, call)| treats_peers_alike(column, call))
                && has_ties(node, &window.partition, &window.order)
        }
        Op::Aggregate(aggregate) => aggregate.calls.iter().any(|(column, call)| match lists(call.reduce) {
            true => call.distinct || has_ties(node, &[], &call.order),
            false => !lone.contains(&column.id) && !is_exact(call.reduce, &column.ty),
        }),
        _ => false,
    }
}

/// What the order lacks of a key of `rows`, if they have one. The order that windows gave them goes before that.
fn missing(
    rows: &Plan,
    partition: &[Expr],
    order: &[SortKey],
    tables: &[Arc<Table>],
) -> Option<Vec<SortKey>> {
    let is_new = |part: &Expr| !partition.contains(part) && order.iter().all(|key| key.expr != *part);
    let mut given = Vec::new();
    let key = Vec::from_iter(key_of(rows, tables, &mut given)?.iter().map(Column::expr).filter(is_new));
    let mut rest: Vec<SortKey> = Vec::new();
    if !key.is_empty() {
        for part in given.into_iter().chain(key.into_iter().map(SortKey::ascending)) {
            if is_new(&part.expr) && rest.iter().all(|own| own.expr != part.expr) {
                rest.push(part);
            }
        }
    }
    rest.iter().all(|part| part.expr.ty.is_ordered() && !expr::is_volatile(&part.expr)).then_some(rest)
}

/// Columns in which any two rows differ. There are none for sorted or listed rows, whose order people count on. They count on a
/// window's too, which is added to `given`.
fn key_of(plan: &Plan, tables: &[Arc<Table>], given: &mut Vec<SortKey>) -> Option<Vec<Column>> {
    if let Op::Window(window) = &plan.op {
        given.extend(window.partition.iter().cloned().map(SortKey::ascending).chain(window.order.clone()));
    }
    let mut of_input = |side: usize| key_of(&plan.inputs[side], tables, given);
    match &plan.op {
        Op::Scan(scan) => {
            let column = |position| scan.columns.iter().find(|(_, own)| own == position);
            tables[scan.table].key.iter().map(|position| Some(column(position)?.0.clone())).collect()
        }
        Op::Aggregate(aggregate) if !aggregate.partial => {
            Some(aggregate.keys.iter().map(|(column, _)| column.clone()).collect())
        }
        Op::Filter(_) | Op::Compute(_) | Op::Window(_) | Op::Apply { kind: JoinKind::Try(_), .. } => {
            of_input(0)
        }
        Op::Apply { kind, inner } if !kind.shows()[1] || inner.has_one_row() => of_input(0),
        Op::Join(join) => match join.kind {
            JoinKind::Inner | JoinKind::Left | JoinKind::Right => Some([of_input(0)?, of_input(1)?].concat()),
            JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_) => of_input(0),
            _ => None,
        },
        _ => None,
    }
}

fn lists(reduce: Reduce) -> bool {
    matches!(reduce, Reduce::Array | Reduce::Concat)
}

fn is_exact(reduce: Reduce, result: &Type) -> bool {
    !lists(reduce) && reduce != Reduce::Any && !matches!(result, Type::Float4 | Type::Float8)
}

/// It counts rows, and never asks which are tied.
fn ignores_peers(call: &WindowCall) -> bool {
    use WindowFunction::*;
    match call.function {
        RowNumber | Ntile | Lead => true,
        Rank | DenseRank | PercentRank | CumeDist => false,
        Last | Nth | Reduce(_) => {
            call.frame.iter().all(|edge| matches!(edge, Edge::Unbounded | Edge::Rows(_)))
        }
    }
}

fn treats_peers_alike(column: &Column, call: &WindowCall) -> bool {
    use WindowFunction::*;
    match call.function {
        Rank | DenseRank | PercentRank | CumeDist => true,
        RowNumber | Ntile | Lead | Last | Nth => false,
        Reduce(reduce) => {
            is_exact(reduce, &column.ty) && !call.frame.iter().any(|edge| matches!(edge, Edge::Rows(_)))
        }
    }
}
