//! From a bound plan to one that is ready to run, in two steps.
//!
//! [`simplify`] needs only the parameters, and finds which keys the query reads. Once those are located
//! and sampled, [`arrange`] orders the joins and cuts the plan into fragments.

pub mod bounds;
mod decorrelate;
mod distribute;
mod doubt;
mod empty;
mod estimate;
pub mod fence;
mod join_order;
mod leaders;
mod lower;
mod predicate;
mod prune;
mod pushdown;
mod reads;
mod reuse;
mod sieve;
mod sink;
mod unnest;

use std::sync::Arc;

use lg_catalog::Table;
use lg_value::{Expr, Inputs, Kind, Type, Value};

pub use distribute::Width;
pub use doubt::{Doubt, Doubts};
pub use estimate::{Estimator, ScanFacts};
pub use prune::prune;
pub use pushdown::push;
pub use reads::Reads;
pub use reuse::{is_pure, reuse};
pub use sink::sink_subqueries;
pub use unnest::{distinct, over_cases, unnest};

use crate::bind::drop_from_dead_branches;
use crate::eval::Evaluator;
use crate::plan::{Ids, JoinKind, Names, Op, Plan, Rooted, SetCall, expr};

pub fn simplify(
    root: Rooted,
    params: &[Value],
    tables: &[Arc<Table>],
    names: &mut Names,
    eval: &Evaluator,
    doubts: Option<&mut Doubts>,
) -> Rooted {
    let Rooted { mut plan, columns } = root;
    plan.each_expr(&mut |expr| expr.rewrite(&mut |expr| fold(expr, params, eval)));
    spare_dead_reductions(&mut plan);
    sink_subqueries(&mut plan);
    let cleared = doubts.as_ref().map(|doubts| doubts.cleared.clone()).unwrap_or_default();
    plan = decorrelate::decorrelate(plan, names, doubts);
    lower::lower_subqueries(&mut plan, &cleared);
    plan = push(plan, Vec::new());
    drop_idle_raising(&mut plan);
    fence::restore_keys(&mut plan);
    fence::remove_idle(&mut plan, false);
    plan.each_node(&mut |node| {
        // Workers would begin on the input, and report its errors.
        if rows_read(&node.op) == Some(0) {
            *node = Plan::new(Op::Values { columns: node.columns(), rows: Vec::new() }, Vec::new());
        }
        empty::drop_empty_sides(node, eval);
        if let Op::Scan(scan) = &mut node.op {
            scan.ranges =
                scan.by_key(&tables[scan.table]).ranges(&Inputs { row: &[], params, context: &eval.context });
        }
        distribute::part_from_lists(node, names);
        limit_early(node);
        keep_first_rows(node);
        if let Some(series) = known_series(node) {
            *node = Plan::new(series, Vec::new());
        }
    });
    prune::prune(&mut plan, &columns);
    Rooted { plan, columns }
}

pub fn arrange(
    root: Rooted,
    estimator: &mut Estimator,
    width: Width,
    has_leaders: bool,
    names: &mut Names,
) -> Rooted {
    let mut plan = join_order::order(root.plan, estimator);
    fence::remove_all(&mut plan);
    if has_leaders {
        leaders::add_leaders(&mut plan);
    }
    prune::prune(&mut plan, &root.columns);
    plan = distribute::distribute(plan, estimator, width, names);
    prune::prune(&mut plan, &root.columns);
    sieve::add_sieves(&mut plan, estimator, width);
    let mut numbers = 0..;
    plan.each_node(&mut |node| node.number = numbers.next().unwrap_or_default());
    Rooted { plan, columns: root.columns }
}

/// Computes an expression whose arguments are constant. One that fails is left to fail if it is reached.
pub fn fold(expr: &mut Expr, params: &[Value], eval: &Evaluator) {
    let value = match expr.kind {
        _ if lg_memory::check().is_err() => None,
        Kind::Param(index) => params.get(index).cloned(),
        Kind::Const(_) | Kind::Column(_) => None,
        Kind::Call(function) if function.is_volatile() => None,
        Kind::External(id) if !eval.is_stable(id) => None,
        _ if expr.args.iter().all(|arg| expr::as_constant(arg).is_some()) => eval.value(expr, &[]).ok(),
        _ => None,
    };
    if let Some(value) = value {
        *expr = Expr::constant(value, expr.ty.clone());
    }
    compare_as_dates(expr);
}

/// Aggregates and windows in a branch that the parameters rule out are not computed.
fn spare_dead_reductions(plan: &mut Plan) {
    let reducing = plan.ops().into_iter().filter(|op| matches!(op, Op::Aggregate(_) | Op::Window(_)));
    let reductions: Ids = reducing.flat_map(Op::defined).map(|column| column.id).collect();
    if !reductions.is_empty() {
        plan.each_expr(&mut |expr| drop_from_dead_branches(expr, &reductions));
    }
}

/// A subquery that became a plain join has no error to raise. Looking for one would go row by row.
fn drop_idle_raising(plan: &mut Plan) {
    let is_null = |value: &Expr| expr::as_constant(value) == Some(&Value::Null);
    let mut nulls = Ids::default();
    for op in plan.ops() {
        if let Op::Compute(columns) = op {
            nulls.extend(columns.iter().filter(|(_, value)| is_null(value)).map(|(column, _)| column.id));
        }
    }
    // `IN` has copies of its subquery with the same columns, and one may have stayed guarded.
    for op in plan.ops() {
        if let Op::Apply { kind: JoinKind::Try(failure), .. } = op {
            nulls.remove(&failure.id);
        }
    }
    let mut drop_raising = |part: &mut Expr| {
        if let (Kind::Case, [raised, _, _]) = (&part.kind, &part.args[..])
            && expr::is_raising(raised)
            && raised.args[0].kind == Kind::Coalesce
            && raised.args[0]
                .args
                .iter()
                .all(|own| is_null(own) || expr::as_column(own).is_some_and(|id| nulls.contains(&id)))
        {
            *part = part.args.remove(2);
        }
    };
    if !nulls.is_empty() {
        plan.each_expr(&mut |expr| expr.rewrite(&mut drop_raising));
    }
}

/// Adding an interval to a date gives a timestamp. If that is a midnight, a date need not become one too.
fn compare_as_dates(expr: &mut Expr) {
    const DAY: i64 = 86_400_000_000;
    if let (Kind::Compare(_), [cast, limit]) = (&expr.kind, &mut expr.args[..])
        && let (Kind::Cast(_), Type::Timestamp, [date]) = (&cast.kind, &cast.ty, &cast.args[..])
        && let Some(&Value::Timestamp(micros)) = expr::as_constant(limit)
        && date.ty == Type::Date
        && micros % DAY == 0
    {
        (*cast, *limit) = (date.clone(), Expr::constant(Value::Date((micros / DAY) as i32), Type::Date));
    }
}

/// How many rows a `Limit` reads, if that is known.
fn rows_read(op: &Op) -> Option<usize> {
    let Op::Limit { offset, count } = op else { return None };
    let number = |expr| usize::try_from(expr::as_constant(expr)?.as_int()?).ok();
    number(offset)?.checked_add(number(count)?)
}

/// Rows past a short limit are not computed, so they cause no errors and no effects.
fn limit_early(node: &mut Plan) {
    if rows_read(&node.op).is_some_and(|rows| rows <= crate::batch::BATCH_ROWS)
        && matches!(node.inputs[0].op, Op::Compute(_))
    {
        let mut compute = node.take_input(0);
        *node = compute.take_input(0).then(node.op.clone()).then(compute.op);
    }
}

/// A sort under a limit need only keep the rows that will be read. It holds those in memory.
fn keep_first_rows(node: &mut Plan) {
    const MAX_KEPT: usize = 100_000;
    if let Some(rows) = rows_read(&node.op).filter(|rows| (1..=MAX_KEPT).contains(rows))
        && let Op::Sort { keep, .. } = &mut node.inputs[0].op
    {
        *keep = Some(rows);
    }
}

fn known_series(node: &Plan) -> Option<Op> {
    let Op::Expand { calls, ordinal: None } = &node.op else { return None };
    let [(column, SetCall::Series(args))] = &calls[..] else { return None };
    let [start, stop, step] = args.each_ref().map(|arg| expr::as_constant(arg)?.as_int());
    let (start, stop, step) = (start?, stop?, step.filter(|&step| step != 0 && node.inputs[0].is_unit())?);
    let distance = (i128::from(stop) - i128::from(start)) * i128::from(step.signum());
    let count = (distance.div_euclid(i128::from(step).abs()) + 1).clamp(0, u64::MAX.into()) as u64;
    Some(Op::Series { column: column.clone(), start, step, count })
}
