//! What can be learned from a condition.

use lg_value::{Comparison, Expr, Kind, Value};

use super::doubt::computes;
use crate::plan::{Ids, Op, Plan, expr};

/// Repeats are looked for only among this many conditions, or a long list would take quadratic time.
const MAX_COMPARED: usize = 100;

/// Conditions that together pass the same rows, and are as small as can be.
pub fn split(conditions: Vec<Expr>) -> Vec<Expr> {
    let mut parts = Vec::new();
    conditions.into_iter().for_each(|condition| split_into(condition, &mut parts));
    parts
}

fn split_into(mut condition: Expr, parts: &mut Vec<Expr>) {
    match (&condition.kind, condition.args.first().map(|arg| &arg.kind)) {
        (Kind::Const(Value::Bool(true)), _) => {}
        (Kind::And, _) => condition.args.into_iter().for_each(|arg| split_into(arg, parts)),
        (Kind::Not, Some(Kind::Not)) => split_into(condition.args.remove(0).args.remove(0), parts),
        (Kind::Not, Some(Kind::Or)) => {
            condition.args.remove(0).args.into_iter().for_each(|arg| split_into(expr::not(arg), parts))
        }
        _ if let Some(plain) = plainer(&condition) => split_into(plain, parts),
        (Kind::Or, _) if !expr::is_volatile(&condition) => {
            // (a AND b) OR (a AND c) is a AND (b OR c), and `a` may be a join key.
            let mut branches = branches(&condition);
            let mut common = Vec::from_iter(branches[0].iter().take(MAX_COMPARED).cloned());
            common.retain(|part| branches.iter().all(|branch| branch.contains(part)));
            branches.iter_mut().for_each(|branch| branch.retain(|part| !common.contains(part)));
            if branches.iter().all(|branch| !branch.is_empty()) {
                common.push(expr::any(branches.into_iter().map(expr::all).collect()));
            }
            common.into_iter().for_each(|part| add(part, parts));
        }
        _ => add(condition, parts),
    }
}

/// The test inside what query builders wrap around one, such as `= true`, `IS TRUE` or `CASE .. THEN 1 ELSE 0 END = 1`.
/// It passes the same rows, though it may be NULL where `condition` is false.
fn plainer(condition: &Expr) -> Option<Expr> {
    let truth = Value::Bool(true);
    let against_constant = |a: &Expr, b: &Expr, is_equal: bool| {
        [(a, b), (b, a)].into_iter().find_map(|(own, other)| match (expr::as_constant(other)?, is_equal) {
            (Value::Bool(wanted), _) => Some(own.clone().negated_if(*wanted != is_equal)),
            (wanted, true) => condition_of(own, wanted),
            _ => None,
        })
    };
    match (&condition.kind, &condition.args[..]) {
        (Kind::Compare(op @ (Comparison::Eq | Comparison::Ne)), [a, b]) => {
            // An index serves a boolean column as it is written.
            against_constant(a, b, *op == Comparison::Eq)
                .filter(|_| !(a.args.is_empty() && b.args.is_empty()))
        }
        (Kind::Not, [Expr { kind: Kind::Distinct, args, .. }]) => against_constant(&args[0], &args[1], true),
        (Kind::Not, [Expr { kind: Kind::Compare(Comparison::Ne), args, .. }]) => {
            Some(expr::test(Kind::Compare(Comparison::Eq), args.clone()))
        }
        (Kind::Coalesce, [test, otherwise]) => {
            (expr::as_constant(otherwise) == Some(&Value::Bool(false))).then(|| test.clone())
        }
        _ => condition_of(condition, &truth),
    }
    // Its parts may then be tested in any order, so none may rely on another to spare it a failure.
    .filter(|plain| {
        !plain.any(&mut |part| matches!(part.kind, Kind::And | Kind::Or)) || !plain.any(&mut computes)
    })
}

/// If `case` chooses between `wanted` and another constant, what it chooses by.
fn condition_of(case: &Expr, wanted: &Value) -> Option<Expr> {
    let (Kind::Case, [test, then, otherwise]) = (&case.kind, &case.args[..]) else { return None };
    let is_wanted = |result| Some(Comparison::Eq.test(expr::as_constant(result)?, wanted) == Some(true));
    (is_wanted(then)? && !is_wanted(otherwise)?).then(|| test.clone())
}

pub fn add(condition: Expr, parts: &mut Vec<Expr>) {
    if !parts.iter().take(MAX_COMPARED).any(|part| *part == condition) || expr::is_volatile(&condition) {
        parts.push(condition);
    }
}

/// The conjuncts of each alternative.
fn branches(condition: &Expr) -> Vec<Vec<Expr>> {
    match condition.kind {
        Kind::Or => condition.args.iter().flat_map(branches).collect(),
        _ => vec![condition.conjuncts().into_iter().cloned().collect()],
    }
}

/// What alternatives over both sides of a join demand of the side that has the columns `own`.
/// `answers` are the columns in which the join may give a subquery's answer.
pub fn weakened(condition: &Expr, own: &Ids, answers: &Ids) -> Option<Expr> {
    if let Some(test) = expr::without_passing_failures(condition) {
        return weakened(test, own, answers).map(expr::passing_failures);
    }
    let narrow = |mut branch: Vec<Expr>| {
        let mut follows_subquery = false;
        branch.retain(|part| {
            // A subquery in a branch may be read only after all that stands before it, and shields what follows it.
            let is_subquery = part.any(&mut expr::is_raising) || expr::reads(part, answers);
            follows_subquery |= is_subquery;
            !(is_subquery || follows_subquery && part.any(&mut computes))
        });
        branch.retain(|part| expr::reads(part, own) && expr::ids([part]).is_subset(own));
        (!branch.is_empty()).then(|| expr::all(branch))
    };
    let alternatives =
        (condition.kind == Kind::Or && !expr::is_volatile(condition)).then(|| branches(condition))?;
    alternatives.into_iter().map(narrow).collect::<Option<_>>().map(expr::any)
}

/// Tests against constants that follow for `to`'s columns from such tests of columns that they equal.
pub fn carried_over(conditions: &[Expr], equalities: &[Expr], from: &Ids, to: &Plan) -> Vec<Expr> {
    let own = to.ids();
    let pairs = equalities.iter().filter_map(|condition| expr::equated(condition, from, &own));
    let mut implied = Vec::new();
    for [source, target] in pairs.filter(|pair| pair.iter().all(|side| expr::as_column(side).is_some())) {
        let tested =
            |test| expr::column_test(test).map(|test| test.0).or(expr::column_list(test).map(|list| list.0));
        for condition in conditions.iter().filter(|&condition| tested(condition) == expr::as_column(source)) {
            let mut copy = condition.clone();
            expr::substitute(&mut copy, |_| Some(target.clone()));
            // It may sink, and compute the column for rows that something above was going to drop.
            implied.push(if is_computed(&expr::ids([target]), to) {
                expr::passing_failures(copy)
            } else {
                copy
            });
        }
    }
    implied
}

/// Undoes [`expr::passing_failures`] where the test has turned out unable to fail, as in one branch of a union.
pub fn plain_if_safe(condition: Expr) -> Expr {
    let test = expr::without_passing_failures(&condition);
    test.filter(|test| !test.any(&mut computes)).cloned().unwrap_or(condition)
}

/// Takes out the conditions on `plan` that follow a guard and may fail, since their errors would show rows that the
/// guard hides.
pub fn take_guarded(conditions: &mut Vec<Expr>, plan: &Plan, is_guard: impl Fn(&Expr) -> bool) -> Vec<Expr> {
    let Some(guard) = conditions.iter().position(is_guard) else { return Vec::new() };
    let sources: Vec<Ids> =
        plan.ops().into_iter().map(|op| op.defined().iter().map(|column| column.id).collect()).collect();
    // One that spans tables may be a join's key. It is tested there, after the guards of each table.
    take_failing(conditions, guard + 1, plan, |read| sources.iter().any(|own| read.is_subset(own)))
}

/// Takes out the conditions from the `first` on that may fail, if they read columns that are `guarded`. Each leaves a
/// copy that cannot fail, which may move further down.
pub fn take_failing(
    conditions: &mut Vec<Expr>,
    first: usize,
    plan: &Plan,
    guarded: impl Fn(&Ids) -> bool,
) -> Vec<Expr> {
    let may_show_row = |condition: &mut Expr| {
        let read = expr::ids([&*condition]);
        guarded(&read)
            && expr::without_passing_failures(condition).is_none()
            && (condition.any(&mut |part| computes(part) && expr::reads(part, &read))
                || is_computed(&read, plan))
    };
    let guarded = Vec::from_iter(conditions.extract_if(first.., may_show_row));
    conditions
        .extend(guarded.iter().filter(|own| !expr::is_volatile(own)).cloned().map(expr::passing_failures));
    guarded
}

/// What `plan` makes one of these columns of may fail.
fn is_computed(ids: &Ids, plan: &Plan) -> bool {
    let definitions = match &plan.op {
        Op::Compute(columns) => Vec::from_iter(columns.iter().map(|(column, value)| (column, value))),
        Op::Aggregate(aggregate) => aggregate.keys.iter().map(|(column, value)| (column, value)).collect(),
        Op::Union { columns, sources } => sources.iter().flat_map(|own| columns.iter().zip(own)).collect(),
        _ => Vec::new(),
    };
    let values =
        Vec::from_iter(definitions.iter().filter(|(column, _)| ids.contains(&column.id)).map(|own| own.1));
    let read = ids | &expr::ids(values.iter().copied());
    values.iter().any(|value| value.any(&mut computes))
        || plan.inputs.iter().any(|input| is_computed(&read, input))
}

/// The condition cannot pass a row in which all these columns are NULL.
pub fn rejects_nulls(condition: &Expr, ids: &Ids) -> bool {
    match &condition.kind {
        _ if let Some(test) = expr::without_passing_failures(condition) => rejects_nulls(test, ids),
        Kind::And => condition.args.iter().any(|arg| rejects_nulls(arg, ids)),
        Kind::Or => condition.args.iter().all(|arg| rejects_nulls(arg, ids)),
        Kind::Quantified { any: true, .. } => is_null_with(&condition.args[0], ids),
        Kind::Not if condition.args[0].kind == Kind::IsNull => is_null_with(&condition.args[0].args[0], ids),
        _ => is_null_with(condition, ids),
    }
}

fn is_null_with(expr: &Expr, ids: &Ids) -> bool {
    let strict = match &expr.kind {
        Kind::Column(id) => return ids.contains(id),
        Kind::Call(function) => function.is_strict(),
        other => matches!(other, Kind::Cast(_) | Kind::Arithmetic(_) | Kind::Compare(_) | Kind::Not),
    };
    strict && expr.args.iter().any(|arg| is_null_with(arg, ids))
}
