//! A join on inequalities, as of a calendar to its events, matches only rows between the extremes of its small side.
//! Those are found first, and become conditions on the large side's scan, which then skips keys and files.

use std::sync::Arc;

use futures::TryStreamExt;
use lg_types::{Result, shrunk};
use lg_value::{Comparison, Expr, Inputs, Kind, Type};

use super::Statement;
use super::rehearse::is_interruption;
use crate::batch;
use crate::plan::{Call, Op, Plan, Reduce, Rooted, Scan, expr};

/// A smaller scan takes no longer than the query for the extremes.
const MIN_LARGE_ROWS: u64 = 50_000;
const MAX_SMALL_ROWS: u64 = 10_000;

/// A column of the large side, and how it must compare with a value of the small one.
type Bound = (Expr, Comparison, Expr);

impl Statement {
    pub(super) async fn bound_range_joins(self: &Arc<Self>, plan: &mut Plan) -> Result<()> {
        let mut waiting = vec![plan];
        while let Some(node) = waiting.pop() {
            for large in 0..2 {
                let bounds = bounds(node, large);
                if !bounds.is_empty()
                    && self.rows_of(node.inputs[large].ops()).await? >= shrunk(MIN_LARGE_ROWS, 2)
                    && let tests = self.within_extremes(&node.inputs[1 - large], bounds).await?
                    && let Some(scan) = scan_of(&mut node.inputs[large])
                {
                    self.narrow(scan, tests);
                }
            }
            waiting.extend(&mut node.inputs);
        }
        Ok(())
    }

    /// None if `small` turns out large, or fails for a row that the join may never pair.
    async fn within_extremes(self: &Arc<Self>, small: &Plan, bounds: Vec<Bound>) -> Result<Vec<Expr>> {
        if self.rows_of(small.ops()).await? > MAX_SMALL_ROWS {
            return Ok(Vec::new());
        }
        let mut names = self.names();
        names.skip_to(small.next_id());
        let mut calls = Vec::from_iter(bounds.iter().map(|(_, op, value)| {
            let reduce =
                if matches!(op, Comparison::Gt | Comparison::Ge) { Reduce::Min } else { Reduce::Max };
            (names.column("extreme", value.ty.clone()), Call::new(reduce, vec![value.clone()]))
        }));
        calls.push((names.column("count", Type::Int8), Call::new(Reduce::Count, Vec::new())));
        let columns = Vec::from_iter(calls.iter().map(|(column, _)| column.clone()));
        let first = Op::Limit { offset: expr::int(0), count: expr::int(MAX_SMALL_ROWS as i64) };
        let plan = small.clone().then(first).aggregate(Vec::new(), calls);
        let mut extremes = match self.nested(Rooted { plan, columns: columns.clone() }).try_next().await {
            Ok(Some(row)) => row.to_rows(batch::types(&columns))?.concat(),
            Err(error) if is_interruption(&error) => return Err(error),
            _ => Vec::new(),
        };
        if extremes.pop().and_then(|count| count.as_int()) == Some(MAX_SMALL_ROWS as i64) {
            return Ok(Vec::new());
        }
        let test = |((column, op, value), extreme): (Bound, _)| {
            expr::compare(op, column, Expr::constant(extreme, value.ty))
        };
        Ok(bounds.into_iter().zip(extremes).map(test).collect())
    }

    fn narrow(&self, scan: &mut Scan, mut tests: Vec<Expr>) {
        let own = scan.columns.iter().map(|(column, _)| column.id).collect();
        tests.retain(|test| expr::reads(test, &own));
        scan.filter.splice(..0, tests);
        let inputs = Inputs { row: &[], params: &self.request.params, context: &self.request.context };
        let ranges = scan.by_key(&self.part.common.tables[scan.table]).ranges(&inputs);
        // The snapshot is only of the ranges that it had.
        if ranges.iter().all(|range| scan.ranges.iter().any(|known| known.covers(range))) {
            scan.ranges = ranges;
        }
    }
}

fn bounds(node: &Plan, large: usize) -> Vec<Bound> {
    let Op::Join(join) = &node.op else { return Vec::new() };
    let small = &node.inputs[1 - large];
    let (own, other) = (node.inputs[large].ids(), small.ids());
    // It is run twice, so it must be cheap, and give the same rows.
    let is_plain = |op: &&Op| {
        matches!(op, Op::Scan(_) | Op::Held(_) | Op::Values { .. } | Op::Series { .. })
            || matches!(op, Op::Expand { .. } | Op::Filter(_) | Op::Compute(_) | Op::Union { .. })
    };
    if join.kind.keeps()[large]
        || join.on.iter().any(|test| expr::equated(test, &own, &other).is_some())
        || !small.ops().iter().all(is_plain)
        || node.any_expr(expr::is_volatile)
    {
        return Vec::new();
    }
    let bound = |test: &Expr| {
        let (&Kind::Compare(op), [a, b]) = (&test.kind, &test.args[..]) else { return None };
        let suits = |(column, op, value): &Bound| {
            expr::as_column(column).is_some_and(|id| own.contains(&id))
                && !matches!(op, Comparison::Eq | Comparison::Ne)
                && !expr::reads(value, &own)
                && value.ty.is_ordered()
        };
        [(a.clone(), op, b.clone()), (b.clone(), op.flip(), a.clone())].into_iter().find(suits)
    };
    join.on.iter().filter_map(bound).collect()
}

fn scan_of(plan: &mut Plan) -> Option<&mut Scan> {
    match &mut plan.op {
        Op::Scan(scan) => Some(scan),
        Op::Filter(_) | Op::Compute(_) => scan_of(&mut plan.inputs[0]),
        _ => None,
    }
}
