//! Orders inner joins greedily: of all pairs that a condition connects, the one with the smallest result
//! is joined first. Every node gets its row estimate on the way.

use lg_value::Expr;

use super::Estimator;
use super::doubt::computes;
use crate::plan::{Ids, JoinKind, Op, Plan, expr};

/// Each step weighs every pair, so longer chains are reordered in pieces of this size.
const MAX_JOINED: usize = 24;

pub fn order(mut plan: Plan, estimator: &mut Estimator) -> Plan {
    if !is_inner_join(&plan) {
        plan = plan.map_inputs(|input| order(input, estimator));
        estimator.estimate(&mut plan);
        return sink_semi_join(plan, estimator);
    }
    let (parts, mut conditions) = flatten(plan);
    let mut parts = parts.into_iter().map(|part| order(part, estimator)).collect();
    join_guards(&mut parts, &mut conditions, &[], estimator);
    join_all(parts, conditions, estimator)
}

fn is_inner_join(plan: &Plan) -> bool {
    let Op::Join(join) = &plan.op else { return false };
    // A scalar subquery stays beside its table, since the two together may give a key.
    let adds_scalar =
        || join.on.is_empty() && plan.inputs[1].has_one_row() && !is_inner_join(&plan.inputs[0]);
    join.kind == JoinKind::Inner && !join.on.iter().any(expr::is_volatile) && !adds_scalar()
}

/// Joins a subquery's value at once to the one part that is tested against it, if another condition may fail on that
/// part. Its error could show a row that the test hides. The `later` conditions are yet to come.
fn join_guards(parts: &mut Vec<Plan>, conditions: &mut Vec<Expr>, later: &[Expr], estimator: &mut Estimator) {
    let mut values = Vec::from_iter(parts.iter().filter(|part| part.has_one_row()).map(Plan::ids));
    // The innermost test, such as a view's, is listed last and goes first.
    values.sort_by_cached_key(|ids| conditions.iter().rev().position(|test| expr::reads(test, ids)));
    for ids in values {
        let (tests, others): (Vec<_>, Vec<_>) =
            conditions.iter().cloned().partition(|test| expr::reads(test, &ids));
        let read = expr::ids(&tests);
        let tested = Vec::from_iter((0..parts.len()).filter(|&at| !parts[at].ids().is_disjoint(&read)));
        let [first, second] = tested[..] else { continue };
        let own = &parts[first].ids() | &parts[second].ids();
        if others
            .iter()
            .chain(later)
            .any(|test| test.any(&mut |part| computes(part) && expr::reads(part, &own)))
        {
            let (right, left) = (parts.remove(second), parts.remove(first));
            parts.insert(first, left.join(JoinKind::Inner, right, tests));
            estimator.estimate(&mut parts[first]);
            *conditions = others;
        }
    }
}

fn flatten(plan: Plan) -> (Vec<Plan>, Vec<Expr>) {
    let (mut parts, mut conditions) = (vec![plan], Vec::new());
    while let Some(index) = parts.iter().position(is_inner_join).filter(|_| parts.len() < MAX_JOINED) {
        let Plan { op, inputs, .. } = parts.remove(index);
        conditions.extend(op.exprs().into_iter().cloned());
        parts.splice(index..index, inputs);
    }
    (parts, conditions)
}

fn join_all(parts: Vec<Plan>, conditions: Vec<Expr>, estimator: &Estimator) -> Plan {
    let mut parts: Vec<(Ids, Plan)> = parts.into_iter().map(|part| (part.ids(), part)).collect();
    let mut conditions: Vec<(Ids, Expr)> =
        conditions.into_iter().map(|test| (expr::ids([&test]), test)).collect();
    let covers = |a: &Ids, b: &Ids, read: &Ids| read.iter().all(|id| a.contains(id) || b.contains(id));
    while parts.len() > 1 {
        let cost = |(a, b): (usize, usize)| {
            let ((left_ids, left), (right_ids, right)) = (&parts[a], &parts[b]);
            let on =
                conditions.iter().filter(|(read, _)| covers(left_ids, right_ids, read)).map(|(_, test)| test);
            let keyless = !on.clone().any(|test| expr::equated(test, left_ids, right_ids).is_some());
            let work = if keyless && left.rows.min(right.rows) > 1.0 {
                left.rows * right.rows * 1000.0
            } else {
                0.0
            };
            let rows = estimator.pairs([left.rows, right.rows], [left_ids, right_ids], on.clone()).max(1.0);
            (on.count() == 0, work + rows, rows, a, b)
        };
        let pairs = (0..parts.len()).flat_map(|b| (0..b).map(move |a| (a, b)));
        let best = pairs.map(cost).min_by(|x, y| x.0.cmp(&y.0).then(x.1.total_cmp(&y.1)));
        let (_, _, rows, a, b) = best.expect("two parts make a pair");
        let ((right_ids, right), (mut ids, left)) = (parts.remove(b), parts.remove(a));
        let on = conditions
            .extract_if(.., |(read, _)| covers(&ids, &right_ids, read))
            .map(|(_, test)| test)
            .collect();
        ids.extend(right_ids);
        parts.insert(a, (ids, Plan { rows: rows.min(1e18), ..left.join(JoinKind::Inner, right, on) }));
    }
    parts.remove(0).1.filter(conditions.into_iter().map(|(_, test)| test).collect())
}

/// A semi join with a small right side is a good filter, so it moves down to the table that it tests.
fn sink_semi_join(mut plan: Plan, estimator: &mut Estimator) -> Plan {
    let Op::Join(join) = &plan.op else { return plan };
    if join.kind != JoinKind::Semi || !is_inner_join(&plan.inputs[0]) || join.on.iter().any(expr::is_volatile)
    {
        return plan;
    }
    let (mut parts, mut conditions) = flatten(plan.inputs[0].clone());
    join_guards(&mut parts, &mut conditions, &join.on, estimator);
    let tested: Ids = expr::ids(&join.on).difference(&plan.inputs[1].ids()).copied().collect();
    let rows = plan.inputs[1].rows;
    let Some(part) = parts.iter_mut().find(|part| tested.is_subset(&part.ids()) && rows < part.rows) else {
        return plan;
    };
    std::mem::swap(&mut plan.inputs[0], part);
    estimator.estimate(&mut plan);
    *part = plan;
    join_all(parts, conditions, estimator)
}
