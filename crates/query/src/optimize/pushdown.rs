//! Moves each condition as close to the scans as it can go.

use lg_value::{Expr, Type};

use super::predicate::{
    add, carried_over, plain_if_safe, rejects_nulls, split, take_failing, take_guarded, weakened,
};
use crate::plan::{Column, Ids, Join, JoinKind, Op, Plan, expr};

/// `plan` filtered by `conditions`.
pub fn push(plan: Plan, conditions: Vec<Expr>) -> Plan {
    let mut conditions = split(conditions);
    let answers = if conditions.len() > 1 { subquery_answers(&plan) } else { Ids::default() };
    let stays = |condition: &Expr| expr::needs_gateway(condition) || expr::reads(condition, &answers);
    let guarded = match plan.op.is_fence() {
        true => take_failing(&mut conditions, 0, &plan, |_| true),
        false => take_guarded(&mut conditions, &plan, stays),
    };
    push_in_any_order(plan, conditions).filter(guarded)
}

/// The columns in which the top operator gives the answer of a subquery.
fn subquery_answers(plan: &Plan) -> Ids {
    match &plan.op {
        Op::Apply { .. } => &plan.ids() - &plan.inputs[0].ids(),
        Op::Join(Join { kind: JoinKind::Mark(mark), .. }) => Ids::from_iter([mark.id]),
        Op::Join(_) if plan.inputs[1].has_one_row() => plan.inputs[1].ids(),
        _ => Ids::default(),
    }
}

fn push_in_any_order(mut plan: Plan, conditions: Vec<Expr>) -> Plan {
    let (mut staying, mut moving): (Vec<_>, Vec<_>) = conditions.into_iter().partition(expr::is_volatile);
    let mut hold = |moving: &mut Vec<Expr>, test: &dyn Fn(&Expr) -> bool| {
        staying.extend(moving.extract_if(.., |expr| test(expr)))
    };
    let added: Ids = plan.op.defined().iter().map(|column| column.id).collect();
    match &mut plan.op {
        Op::Filter(own) => {
            let all = std::mem::take(own).into_iter().chain(moving).collect();
            return push(plan.take_input(0), all).filter(staying);
        }
        Op::Join(_) => return push_into_join(plan, moving).filter(staying),
        Op::Scan(scan) => {
            moving.drain(..).for_each(|condition| add(plain_if_safe(condition), &mut scan.filter))
        }
        Op::Compute(columns) => {
            let fixed = costly(columns);
            hold(&mut moving, &|condition| {
                expr::reads(condition, &fixed) || !expr::can_inline(condition, columns)
            });
            moving.iter_mut().for_each(|condition| expr::inline(condition, columns));
        }
        Op::Aggregate(aggregate) if !aggregate.keys.is_empty() => {
            let mut fixed = costly(&aggregate.keys);
            fixed.extend(aggregate.calls.iter().map(|(column, _)| column.id));
            hold(&mut moving, &|condition| {
                expr::reads(condition, &fixed) || !expr::can_inline(condition, &aggregate.keys)
            });
            moving.iter_mut().for_each(|condition| expr::inline(condition, &aggregate.keys));
        }
        Op::Window(window) => {
            let keys: Ids = window.partition.iter().filter_map(expr::as_column).collect();
            hold(&mut moving, &|condition| !expr::ids([condition]).is_subset(&keys));
        }
        Op::Union { columns, sources } => {
            let definitions =
                sources.iter().map(|source| columns.iter().cloned().zip(source.iter().cloned()).collect());
            let definitions: Vec<Vec<_>> = definitions.collect();
            let fixed: Ids = definitions.iter().flat_map(|definition| costly(definition)).collect();
            hold(&mut moving, &|condition| expr::reads(condition, &fixed));
            hold(&mut moving, &|condition| !definitions.iter().all(|own| expr::can_inline(condition, own)));
            let mut definitions = definitions.iter();
            let filter_branch = |input| {
                let (mut own, definition) =
                    (moving.clone(), definitions.next().map_or(&[][..], Vec::as_slice));
                own.iter_mut().for_each(|condition| expr::inline(condition, definition));
                push(input, own)
            };
            return plan.map_inputs(filter_branch).filter(staying);
        }
        Op::Expand { .. } | Op::Sort { keep: None, .. } | Op::Lock(_) => {
            hold(&mut moving, &|condition| expr::reads(condition, &added))
        }
        Op::Apply { .. } => {
            let own = plan.inputs[0].ids();
            hold(&mut moving, &|condition| !expr::ids([condition]).is_subset(&own));
        }
        _ => hold(&mut moving, &|_| true),
    }
    plan.map_inputs(|input| push(input, std::mem::take(&mut moving))).filter(staying)
}

/// The computed columns that a condition must not compute again. Copying large expressions through
/// nested subqueries would multiply their size at each level.
fn costly(columns: &[(Column, Expr)]) -> Ids {
    const MAX_COPIED: usize = 8;
    let is_costly = |expr: &Expr| {
        let mut reads = 0;
        expr.any(&mut |part| {
            reads += usize::from(expr::as_column(part).is_some());
            false
        });
        expr::size(expr) > MAX_COPIED || reads > 1 || expr::is_volatile(expr)
    };
    columns.iter().filter(|(_, expr)| is_costly(expr)).map(|(column, _)| column.id).collect()
}

fn push_into_join(mut plan: Plan, mut above: Vec<Expr>) -> Plan {
    let mut inputs = [plan.take_input(0), plan.take_input(1)];
    let Op::Join(Join { mut kind, on, .. }) = plan.op else { unreachable!("the caller saw a join") };
    let ids = inputs.each_ref().map(Plan::ids);
    let mut on = split(on);

    let mut marks = Vec::new();
    if let JoinKind::Mark(mark) = kind.clone() {
        for (test, wanted, narrower) in
            [(mark.expr(), true, JoinKind::Semi), (expr::not(mark.expr()), false, JoinKind::Anti)]
        {
            if let Some(index) =
                above.iter().position(|condition| *condition == test).filter(|_| marks.is_empty())
            {
                above.remove(index);
                marks.push((mark.clone(), Expr::constant(wanted, Type::Bool)));
                kind = narrower;
            }
        }
    }
    // Rows that an outer join would pad with NULLs need not be made if they will not pass.
    let rejected = ids.each_ref().map(|side| above.iter().any(|condition| rejects_nulls(condition, side)));
    if kind.shows() == [true, true] && kind.keeps() != [false, false] {
        let keeps = kind.keeps();
        kind = match (keeps[0] && !rejected[1], keeps[1] && !rejected[0]) {
            (false, false) => JoinKind::Inner,
            (true, false) => JoinKind::Left,
            (false, true) => JoinKind::Right,
            (true, true) => JoinKind::Full,
        };
    }
    if kind == JoinKind::Inner {
        on.append(&mut above);
    }

    let answers = match &kind {
        JoinKind::Mark(mark) => Ids::from_iter([mark.id]),
        _ if kind == JoinKind::Left || inputs[1].has_one_row() => ids[1].clone(),
        _ => Ids::default(),
    };
    let mut below = [Vec::new(), Vec::new()];
    let (keeps, shows) = (kind.keeps(), kind.shows());
    for (side, other) in [(0, 1), (1, 0)] {
        let answers = &answers - &ids[side];
        let mut lower = |conditions: &mut Vec<Expr>| {
            let is_own = |condition: &mut Expr| {
                expr::ids([&*condition]).is_subset(&ids[side]) && !expr::is_volatile(condition)
            };
            below[side].extend(conditions.extract_if(.., is_own));
            below[side]
                .extend(conditions.iter().filter_map(|condition| weakened(condition, &ids[side], &answers)));
        };
        if shows[side] && !keeps[other] {
            lower(&mut above);
        }
        if !keeps[side] {
            lower(&mut on);
        }
    }
    // What holds for one side's keys, even from deep inside it, holds for the matches on the other.
    for (side, other) in [(0, 1), (1, 0)] {
        if !keeps[side] {
            let known = [known_of(&inputs[other]), below[other].clone()].concat();
            below[side].extend(carried_over(&known, &on, &ids[other], &inputs[side]));
        }
        inputs[side] = push(std::mem::replace(&mut inputs[side], Plan::unit()), below[side].clone());
    }
    let [left, right] = inputs;
    left.join(kind, right, on).compute(marks).filter(above)
}

/// Conditions that every row of `plan` has passed.
fn known_of(plan: &Plan) -> Vec<Expr> {
    match &plan.op {
        Op::Scan(scan) => scan.filter.clone(),
        Op::Filter(conditions) => [split(conditions.clone()), known_of(&plan.inputs[0])].concat(),
        Op::Compute(_) => known_of(&plan.inputs[0]),
        Op::Join(join) => {
            let whole = (0..2).filter(|&side| join.kind.shows()[side] && !join.kind.keeps()[1 - side]);
            whole.flat_map(|side| known_of(&plan.inputs[side])).collect()
        }
        _ => Vec::new(),
    }
}
