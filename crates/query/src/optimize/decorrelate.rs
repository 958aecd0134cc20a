//! Turns subqueries that would run once for each row into joins.
//!
//! A subquery that reads the outer row only in its conditions becomes a join on those conditions. Below
//! an aggregate they must be equalities, and become group keys. Anything else stays an `Apply`.

use lg_value::typing::Typer;
use lg_value::{Comparison, Expr, Kind, Type};

use super::Width;
use super::doubt::{Doubt, Doubts, may_fail};
use crate::plan::{Aggregate, Column, Ids, JoinKind, Names, Op, Plan, SetCall, Source, expr, zero_counts};

pub fn decorrelate(plan: Plan, names: &mut Names, doubts: Option<&mut Doubts>) -> Plan {
    beneath(Reader::Other, plan, names, doubts)
}

/// What reads a plan's rows, past any select list.
#[derive(Clone, Copy, PartialEq)]
enum Reader {
    Limit,
    /// An aggregate of all of them, which their order does not change.
    Total,
    Join,
    Other,
}

fn beneath(reader: Reader, mut plan: Plan, names: &mut Names, mut doubts: Option<&mut Doubts>) -> Plan {
    let reader = match &plan.op {
        op if op.stops_early() => Reader::Limit,
        Op::Aggregate(Aggregate { keys, calls, .. })
            if keys.is_empty() && !calls.iter().any(|(_, call)| call.follows_rows()) =>
        {
            Reader::Total
        }
        Op::Compute(_) | Op::Apply { .. } => reader,
        Op::Filter(_) if reader != Reader::Limit => reader,
        Op::Join(_) => Reader::Join,
        _ => Reader::Other,
    };
    if let Op::Apply { kind, inner } = &mut plan.op
        && !matches!(kind, JoinKind::Try(_))
    {
        hoist_defaults(inner, &mut plan.inputs[0]);
    }
    let mut plan = plan.map_inputs(|input| beneath(reader, input, names, doubts.as_deref_mut()));
    let keeps_order = |left: &Plan| {
        reader != Reader::Total && is_ordered(left) || reader == Reader::Limit && is_union(left)
    };
    match plan.op {
        Op::Apply { kind: JoinKind::Try(failure), inner } => {
            let left = plan.inputs.remove(0);
            match keeps_order(&left) {
                true => left.apply(JoinKind::Try(failure), *inner),
                false => join_if_safe(left, failure, *inner, reader, names, doubts),
            }
        }
        Op::Apply { kind, inner } => {
            let is_held = matches!(inner.op, Op::Held(_));
            let (left, inner) = (plan.inputs.remove(0), decorrelate(*inner, names, doubts));
            // Only a scalar subquery that runs once is applied as held rows.
            let is_one_row = inner.has_one_row() || is_held;
            let is_scalar = matches!(kind, JoinKind::Mark(_)) || kind == JoinKind::Inner && is_one_row;
            let has_join = |plan: Plan| plan.nodes().iter().any(|node| matches!(node.op, Op::Join(_)));
            if is_scalar && keeps_order(&left) && has_join(trial(&left, &kind, &inner, names)) {
                return in_order(left, kind, inner, names);
            }
            join(left, kind, inner, names)
        }
        // Planned for one outer row, what `in_order` made may become a plain join. Its check would mislead estimates.
        Op::Filter(mut conditions) => {
            if let Op::Compute(columns) = &plan.inputs[0].op
                && let [(failure, value)] = &columns[..]
                && failure.ty == Type::Text
                && *value == expr::null(Type::Text)
            {
                let idle = has_not_failed(failure);
                conditions.retain(|condition| *condition != idle);
            }
            plan.inputs.remove(0).filter(conditions)
        }
        _ => plan,
    }
}

/// Moves to `left` each subquery in `inner` that reads no row, and whose branch `left`'s row alone decides. Then
/// `coalesce(outer, (SELECT ..))` reads one side, and can be a key.
fn hoist_defaults(inner: &mut Plan, left: &mut Plan) {
    inner.inputs.iter_mut().for_each(|input| hoist_defaults(input, left));
    let Op::Apply { kind: JoinKind::Try(_), inner: guarded } = &inner.op else { return };
    let guard = guarded.inputs[0].outer_ids();
    if !guard.is_empty()
        && guarded.op.nested().is_some_and(Plan::stands_alone)
        && !guarded.any_expr(expr::is_volatile)
        && guard.is_subset(&left.ids())
    {
        let below = inner.take_input(0);
        *left = std::mem::replace(left, Plan::unit()).then(std::mem::replace(inner, below).op);
    }
}

/// What [`join`] would put on `left`.
fn trial(left: &Plan, kind: &JoinKind, inner: &Plan, names: &mut Names) -> Plan {
    join(Plan::held(Source::Cases, &left.columns()), kind.clone(), inner.clone(), names)
}

/// Its rows come in an order that people count on, which a subquery in an expression keeps and a join would not.
fn is_ordered(plan: &Plan) -> bool {
    match &plan.op {
        Op::Sort { .. } | Op::Recursive(_) => true,
        Op::Values { rows, .. } => rows.len() > 1,
        Op::Held(held) => matches!(held.source, Source::Shared(_)),
        Op::Expand { .. } => !super::known_series(plan).is_some_and(|series| Width::spreads(&series)),
        Op::Union { .. } => plan.inputs.iter().any(|input| input.has_one_row() || is_ordered(input)),
        Op::Window(window) if !window.order.is_empty() => true,
        Op::Filter(_) | Op::Compute(_) | Op::Limit { .. } | Op::Window(_) => is_ordered(&plan.inputs[0]),
        Op::Apply { inner, .. } => is_ordered(&plan.inputs[0]) || is_ordered(inner),
        _ => false,
    }
}

fn is_union(plan: &Plan) -> bool {
    match plan.op {
        Op::Filter(_) | Op::Compute(_) | Op::Limit { .. } | Op::Apply { .. } => is_union(&plan.inputs[0]),
        _ => matches!(plan.op, Op::Union { .. }),
    }
}

/// A `Try` joins a batch of rows at a time, and leaves them in their order.
fn in_order(left: Plan, kind: JoinKind, inner: Plan, names: &mut Names) -> Plan {
    let failure = names.column("failure", Type::Text);
    let check = has_not_failed(&failure);
    left.apply(JoinKind::Try(failure), Plan::unit().apply(kind, inner)).filter(vec![check])
}

/// True, or else it raises `failure`.
fn has_not_failed(failure: &Column) -> Expr {
    expr::is_null(Typer::default().call("rethrow", vec![failure.expr()]).expect("it takes a text"))
}

/// A subquery in a branch needs no guard if it cannot fail, or is known not to, and becomes plain joins.
fn join_if_safe(
    left: Plan,
    failure: Column,
    mut inner: Plan,
    reader: Reader,
    names: &mut Names,
    mut doubts: Option<&mut Doubts>,
) -> Plan {
    if let Op::Apply { kind, inner: subquery } = &inner.op
        && let is_safe = !subquery.ops().into_iter().any(may_fail)
        && (is_safe || doubts.is_some() && !subquery.any_expr(expr::is_volatile))
    {
        let cleared = doubts.as_deref_mut().filter(|doubts| doubts.cleared.contains(&failure.id));
        let subquery = decorrelate((**subquery).clone(), names, cleared);
        let joined = trial(&left, kind, &subquery, names);
        let is_plain = match doubts.filter(|_| !is_safe) {
            Some(doubts) => Doubt::about(failure.id, joined).is_some_and(|doubt| {
                doubts.raised.push(doubt);
                doubts.cleared.contains(&failure.id)
            }),
            None => joined.ops().iter().all(|op| op.nested().is_none()),
        };
        if is_plain {
            return join(left, kind.clone(), subquery, names)
                .compute(vec![(failure, expr::null(Type::Text))]);
        }
    }
    // A value that reads no row is tried once, and joined as a table would be, so that filters can get beneath joins.
    // Beneath a join it stays in its place, where it may give a key.
    if let Op::Apply { kind: JoinKind::Inner, inner: subquery } = &inner.op
        && reader != Reader::Join
        && subquery.stands_alone()
        && subquery.ops().into_iter().all(only_reads_tables)
        && !subquery.any_expr(expr::is_volatile)
        && left.nodes().iter().any(|node| matches!(node.op, Op::Join(_)))
    {
        inner.inputs[0] = Plan::unit();
        return left.join(JoinKind::Inner, Plan::unit().apply(JoinKind::Try(failure), inner), Vec::new());
    }
    left.apply(JoinKind::Try(failure), inner)
}

/// So it ends, and locks nothing.
fn only_reads_tables(op: &Op) -> bool {
    matches!(
        op,
        Op::Scan(_) | Op::Filter(_) | Op::Compute(_) | Op::Join(_) | Op::Aggregate(_) | Op::Sort { .. }
    ) || !may_fail(op)
}

fn join(left: Plan, kind: JoinKind, mut inner: Plan, names: &mut Names) -> Plan {
    let outer = left.ids();
    let volatile = inner.any_expr(expr::is_volatile);
    if inner.outer_ids().is_disjoint(&outer) {
        return if kind == JoinKind::Inner && left.is_unit() {
            inner
        } else {
            left.join(kind, inner, Vec::new())
        };
    }
    match (&kind, &inner.op) {
        (JoinKind::Inner, Op::Filter(_) | Op::Compute(_) | Op::Expand { .. } | Op::Apply { kind: JoinKind::Try(_), .. })
            if !volatile && lifts(&inner, &outer) =>
        {
            let below = inner.take_input(0);
            let joined = if below.is_unit() { left } else { join(left, kind, below, names) };
            return joined.then(inner.op);
        }
        (JoinKind::Inner, op) if let Some(lists) = as_lists(op) => return left.then(lists),
        (JoinKind::Left, Op::Filter(_) | Op::Compute(_)) if !volatile => {
            if let Some(computed) = defer_columns(&mut inner, &outer, names) {
                return join(left, kind, inner, names).compute(computed);
            }
        }
        (JoinKind::Mark(_), Op::Compute(_) | Op::Sort { .. }) => {
            return join(left, kind, inner.take_input(0), names);
        }
        (JoinKind::Mark(_), Op::Limit { offset, count })
            if *offset == expr::int(0)
                && expr::as_constant(count).and_then(|count| count.as_int()) > Some(0) =>
        {
            return join(left, kind, inner.take_input(0), names);
        }
        (JoinKind::Inner | JoinKind::Left, Op::Aggregate(aggregate))
            // What also reads a query further out would make all its groups anew for each row there.
            if aggregate.keys.is_empty() && !volatile && inner.outer_ids().is_subset(&outer) =>
        {
            if let Some((grouped, on)) = group_by_correlation(inner.clone(), &outer, names) {
                return join_totals(left, grouped, on, names);
            }
        }
        _ => {}
    }
    match pull_up(inner.clone(), &outer, names).filter(|_| !volatile) {
        Some((right, on)) => left.join(kind, right, on),
        None => match &inner.op {
            // Each side may become a join on its own. One that is correlated may be what connects the other.
            Op::Join(own) if kind == JoinKind::Inner && own.kind == kind && !volatile => {
                let on = own.on.clone();
                inner.inputs.sort_by_cached_key(|side| side.outer_ids().is_disjoint(&outer));
                inner
                    .inputs
                    .into_iter()
                    .fold(left, |left, side| join(left, JoinKind::Inner, side, names))
                    .filter(on)
            }
            _ => left.apply(kind, inner),
        },
    }
}

/// What gives a `VALUES`' rows beside each row that it is put on.
pub fn as_lists(op: &Op) -> Option<Op> {
    let Op::Values { columns, rows } = op else { return None };
    let items = |(index, column): (usize, &Column)| {
        let items = rows.iter().map(|row| row[index].clone()).collect();
        (column.clone(), SetCall::Unnest(Expr::new(Kind::List, column.ty.clone().array(), items)))
    };
    (columns.iter().all(|column| column.ty.element().is_none()))
        .then(|| Op::Expand { calls: columns.iter().enumerate().map(items).collect(), ordinal: None })
}

/// Takes from the top of a left join's subquery the columns that it computes from `outer`, and defines them for
/// after the join, where they are NULL for a row that found no partner.
fn defer_columns(inner: &mut Plan, outer: &Ids, names: &mut Names) -> Option<Vec<(Column, Expr)>> {
    let (conditions, below) = match &mut inner.op {
        Op::Filter(conditions) => (&mut conditions[..], &mut inner.inputs[0].op),
        op => (&mut [][..], op),
    };
    let Op::Compute(columns) = below else { return None };
    conditions.iter().all(|condition| expr::can_inline(condition, columns)).then_some(())?;
    let mut deferred: Vec<_> = columns.extract_if(.., |(_, value)| expr::reads(value, outer)).collect();
    if deferred.is_empty() {
        return None;
    }
    let found = names.column("found", Type::Bool);
    columns.push((found.clone(), Expr::constant(true, Type::Bool)));
    conditions.iter_mut().for_each(|condition| expr::inline(condition, &deferred));
    deferred.iter_mut().for_each(|(_, value)| *value = expr::only_if(found.expr(), value.clone()));
    Some(deferred)
}

/// Whether to run the top operator after the join. A filter on a table does better as the join's condition.
fn lifts(inner: &Plan, outer: &Ids) -> bool {
    !matches!(inner.op, Op::Filter(_)) || !inner.inputs[0].outer_ids().is_disjoint(outer)
}

/// The plan without the conditions that read `outer`, and those conditions.
pub fn pull_up(mut plan: Plan, outer: &Ids, names: &mut Names) -> Option<(Plan, Vec<Expr>)> {
    if plan.outer_ids().is_disjoint(outer) {
        return Some((plan, Vec::new()));
    }
    let correlated = |condition: &mut Expr| expr::reads(condition, outer);
    let (mut pulled, sides): (Vec<Expr>, _) = match &mut plan.op {
        Op::Filter(conditions) => (conditions.extract_if(.., correlated).collect(), 1),
        Op::Join(join) if join.kind == JoinKind::Inner => (join.on.extract_if(.., correlated).collect(), 2),
        Op::Join(join) if !join.kind.tracks_right() => (Vec::new(), 1),
        Op::Compute(_) | Op::Expand { .. } => (Vec::new(), 1),
        Op::Apply { kind: JoinKind::Try(_), inner } => {
            // A guard only spares work, and less than a join does.
            if !inner.inputs[0].outer_ids().is_disjoint(outer) {
                inner.inputs[0] = Plan::unit();
            }
            (Vec::new(), 1)
        }
        Op::Aggregate(aggregate) if !aggregate.keys.is_empty() => {
            return group_by_correlation(plan, outer, names);
        }
        _ => return None,
    };
    for side in 0..sides {
        let (input, conditions) = pull_up(plan.take_input(side), outer, names)?;
        plan.inputs[side] = input;
        pulled.extend(conditions);
    }
    plan.outer_ids().is_disjoint(outer).then_some((plan, pulled))
}

/// Computes an aggregate for every outer row at once, by grouping on what is equated with that row.
fn group_by_correlation(mut plan: Plan, outer: &Ids, names: &mut Names) -> Option<(Plan, Vec<Expr>)> {
    let (input, conditions) = pull_up(plan.take_input(0), outer, names)?;
    let own = input.ids();
    plan.inputs[0] = input;
    let Op::Aggregate(Aggregate { keys, .. }) = &mut plan.op else { return None };
    let mut on = Vec::new();
    for condition in super::predicate::split(conditions) {
        if !expr::reads(&condition, &own) {
            on.push(condition);
            continue;
        }
        let [inside, outside] = expr::equated(&condition, &own, outer)?;
        let key = names.column("correlation", inside.ty.clone());
        on.push(expr::compare(Comparison::Eq, key.expr(), outside.clone()));
        keys.push((key, inside.clone()));
    }
    plan.outer_ids().is_disjoint(outer).then_some((plan, on))
}

/// An aggregate without keys has a row even for no input, in which counts are 0 and all else is NULL.
fn join_totals(left: Plan, mut grouped: Plan, on: Vec<Expr>, names: &mut Names) -> Plan {
    let counts = match &mut grouped.op {
        Op::Aggregate(aggregate) => zero_counts(&mut aggregate.calls, names),
        _ => Vec::new(),
    };
    left.join(JoinKind::Left, grouped, on).compute(counts)
}
