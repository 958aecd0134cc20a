//! Subqueries in branches that would be plain joins, were it known that they do not fail on the data at hand.

use lg_value::{Expr, Type};

pub(super) use crate::plan::expr::computes;
use crate::plan::{Id, Ids, Join, JoinKind, Op, Plan, Reduce, Source, expr};

/// What one planning of a query is told, and what it asks.
#[derive(Default)]
pub struct Doubts {
    /// The failure columns of the subqueries that are known not to fail.
    pub cleared: Ids,
    pub raised: Vec<Doubt>,
}

/// All that the plain joins for a subquery could fail on.
#[derive(Clone)]
pub struct Doubt {
    pub failure: Id,
    /// The joined plans, which stand alone, and what is read of their rows.
    pub sides: Vec<(Plan, Vec<Expr>)>,
    /// What is computed from the outer row.
    pub outer: Vec<Expr>,
    /// Each join, and its right input.
    pub joins: Vec<(Join, Plan)>,
}

impl Doubt {
    /// `joined` has the joins, on a stand-in for the outer rows. `None` if it could fail on a pair of rows.
    pub(super) fn about(failure: Id, mut joined: Plan) -> Option<Doubt> {
        let (mut sides, mut outer, mut joins) = (Vec::new(), Vec::new(), Vec::new());
        while !joined.inputs.is_empty() {
            let mut computed = Vec::new();
            joined.op.exprs().into_iter().for_each(|own| computations(own, &mut computed));
            match &joined.op {
                Op::Compute(_) => {}
                Op::Join(join) => {
                    let mut side = joined.inputs.remove(1);
                    joins.push((join.clone(), side.clone()));
                    let (own, tested) = (side.ids(), expr::ids(&join.on));
                    let is_own =
                        |part: &mut Expr| expr::reads(part, &own) && expr::ids([&*part]).is_subset(&own);
                    let mut read = Vec::from_iter(computed.extract_if(.., is_own));
                    let columns = side.columns().into_iter();
                    let is_read = |id| join.kind.shows()[1] || tested.contains(&id);
                    read.extend(columns.filter(|column| is_read(column.id)).map(|column| column.expr()));
                    // Which rows are computed before a limit is met is a matter of chance.
                    if super::rows_read(&side.op).is_some() && !is_sorted(&side.inputs[0]) {
                        side = side.take_input(0);
                    }
                    (side.stands_alone() && runs_alike(&side)).then_some(())?;
                    if !read.iter().all(|own| expr::as_column(own).is_some())
                        || side.ops().into_iter().any(may_fail)
                    {
                        sides.push((side, read));
                    }
                }
                _ => return None,
            }
            outer.extend(computed);
            joined = joined.take_input(0);
        }
        let ids = joined.ids();
        let is_outer = |part: &Expr| expr::reads(part, &ids) && expr::ids([part]).is_subset(&ids);
        outer.iter().all(is_outer).then_some(Doubt { failure, sides, outer, joins })
    }
}

/// Each run computes the same values, and none locks or recurs.
fn runs_alike(plan: &Plan) -> bool {
    plan.nodes().into_iter().all(|node| match &node.op {
        Op::Limit { .. } => is_sorted(&node.inputs[0]),
        Op::Held(held) => matches!(held.source, Source::System { .. }),
        Op::Recursive(_) | Op::Reuse(_) | Op::Leaders(_) | Op::Lock(_) | Op::Write(_) => false,
        // The join for a correlated `EXISTS` has no limit.
        Op::Apply { kind: JoinKind::Mark(_), inner } if inner.op.stops_early() && !inner.stands_alone() => {
            runs_alike(&inner.inputs[0])
        }
        op => op.nested().is_none_or(runs_alike),
    })
}

fn is_sorted(plan: &Plan) -> bool {
    matches!(plan.op, Op::Sort { .. })
}

/// Adds the largest parts of `whole` that may fail.
fn computations(whole: &Expr, found: &mut Vec<Expr>) {
    match computes(whole) {
        true => found.push(whole.clone()),
        false => whole.args.iter().for_each(|arg| computations(arg, found)),
    }
}

/// Or never end.
pub(super) fn may_fail(op: &Op) -> bool {
    let is_safe = match op {
        Op::Scan(_) | Op::Values { .. } | Op::Filter(_) | Op::Compute(_) | Op::Join(_) => true,
        Op::Sort { .. } | Op::Union { .. } => true,
        Op::Held(held) => !matches!(held.source, Source::Shared(_)),
        Op::Apply { kind, .. } => !matches!(kind, JoinKind::Try(_)),
        Op::Limit { .. } => super::rows_read(op).is_some(),
        Op::Aggregate(aggregate) => aggregate.calls.iter().all(|(column, call)| match call.reduce {
            Reduce::Sum => matches!(column.ty, Type::Int8 | Type::Numeric(Some(_))),
            reduce => matches!(reduce, Reduce::Count | Reduce::Min | Reduce::Max | Reduce::Any),
        }),
        _ => false,
    };
    !is_safe || op.exprs().into_iter().any(|expr| expr.any(&mut computes))
}
