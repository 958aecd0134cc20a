//! A guarded join brings all its outer rows to the gateway. Where those are many, what its subquery computes is run
//! beforehand on the same snapshot. If nothing fails, the query is planned again with plain joins.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use lg_types::{Error, Result, shrunk};
use lg_value::{Expr, Type};

use super::Statement;
use super::growth::{may_multiply, may_pair_many};
use crate::batch;
use crate::optimize::{Doubt, Doubts};
use crate::plan::{Call, Ids, JoinKind, Names, Op, Plan, Reduce, Rooted, expr};

/// Fewer rows pass through the gateway in the time that a rehearsal takes to start.
const MIN_OUTER_ROWS: u64 = 1000;
/// No row may reach the subquery, so a rehearsal reads, and a plain join tests, at most this many for each outer one.
const MAX_ROWS_EACH: u64 = 20;

impl Statement {
    /// `bound` simplified anew, if any of the `doubts` that came with its `guarded` plan can be cleared.
    pub(super) async fn unguarded(
        self: &Arc<Self>,
        bound: &Rooted,
        guarded: &Plan,
        doubts: &[Doubt],
    ) -> Result<Option<(Rooted, Names)>> {
        if self.stays_guarded.load(Relaxed) {
            return Ok(None);
        }
        let (mut judged, mut cleared) = (Ids::default(), Ids::default());
        let (mut doubts, mut latest) = (doubts.to_vec(), None::<(Rooted, Names)>);
        // A subquery that has become a join brings those within it to light.
        loop {
            let plan = latest.as_ref().map_or(guarded, |(root, _)| &root.plan);
            let (mut open, mut standing) = (Ids::default(), Ids::default());
            for doubt in doubts.iter().filter(|doubt| !judged.contains(&doubt.failure)) {
                let Some(outers) = outer_plans(doubt, plan) else { continue };
                open.insert(doubt.failure);
                // Copies of a subquery have the same columns, and stand or fall together.
                if !standing.contains(&doubt.failure) && !self.clears(doubt, outers).await? {
                    standing.insert(doubt.failure);
                }
            }
            if open == standing {
                self.has_unguarded.fetch_or(latest.is_some(), Relaxed);
                return Ok(latest);
            }
            cleared.extend(open.difference(&standing));
            judged.extend(open);
            let mut next = Doubts { cleared: cleared.clone(), raised: Vec::new() };
            latest = Some(self.simplify(bound.clone(), Some(&mut next))?);
            doubts = next.raised;
        }
    }

    async fn clears(self: &Arc<Self>, doubt: &Doubt, outers: Vec<&Plan>) -> Result<bool> {
        let (mut parts, mut outer_rows) = (doubt.sides.clone(), 0);
        for &outer in &outers {
            outer_rows =
                self.rows_of(outer.nodes().into_iter().map(|node| &node.op).collect()).await?.max(outer_rows);
            for value in &doubt.outer {
                let Some(scan) = source_of(value, outer) else { return Ok(false) };
                parts.push((scan.clone(), vec![value.clone()]));
            }
        }
        if outer_rows < shrunk(MIN_OUTER_ROWS, 2) {
            return Ok(false);
        }
        // The plain joins also answer for the rows that the guard would have spared, so each row must cost little.
        for (join, side) in &doubt.joins {
            if outers.iter().any(|outer| may_pair_many(join, [outer, side], &self.part.common.tables))
                && self
                    .rehearse(side.clone(), Vec::new(), outer_rows)
                    .await?
                    .is_none_or(|rows| rows > MAX_ROWS_EACH)
            {
                return Ok(false);
            }
        }
        for (plan, values) in parts {
            if self.rehearse(plan, values, outer_rows).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Computes `values` for `plan`'s rows, and tells how many it has. `None` if that fails or may cost too much.
    async fn rehearse(
        self: &Arc<Self>,
        plan: Plan,
        values: Vec<Expr>,
        outer_rows: u64,
    ) -> Result<Option<u64>> {
        let query = self.counting(plan, values);
        let (Rooted { plan, columns }, _) = self.simplify(query.clone(), None)?;
        if may_multiply(&plan, &self.part.common.tables)
            || self.rows_of(plan.ops()).await? / MAX_ROWS_EACH > outer_rows
        {
            return Ok(None);
        }
        match self.nested_once(query).try_next().await {
            Ok(Some(counts)) => {
                let counts = counts.to_rows(batch::types(&columns))?.concat();
                Ok(counts.last().and_then(|rows| rows.as_int()?.try_into().ok()))
            }
            Err(error) if is_interruption(&error) => Err(error),
            _ => Ok(None),
        }
    }

    /// A query that computes `values` for all of `plan`'s rows, and gives only one, which ends with their number.
    fn counting(&self, plan: Plan, values: Vec<Expr>) -> Rooted {
        let mut names = self.names();
        names.skip_to(plan.next_id());
        let count = |args| (names.column("count", Type::Int8), Call::new(Reduce::Count, args));
        let calls =
            Vec::from_iter(values.into_iter().map(|value| vec![value]).chain([Vec::new()]).map(count));
        let columns = calls.iter().map(|(column, _)| column.clone()).collect();
        Rooted { plan: plan.aggregate(Vec::new(), calls), columns }
    }

    /// How many rows these operators read.
    pub(super) async fn rows_of(&self, ops: Vec<&Op>) -> Result<u64> {
        let mut rows = 0_u64;
        for op in ops {
            rows = rows.saturating_add(match op {
                Op::Scan(scan) => self.survey(scan, usize::MAX).await?.rows(),
                Op::Series { count, .. } => *count,
                _ => 0,
            });
        }
        Ok(rows)
    }
}

/// It comes from the cluster or the client, and not from anything that the subquery computes.
pub(super) fn is_interruption(error: &Error) -> bool {
    matches!(&error.state.as_str()[..2], "08" | "40" | "57" | "58" | "72")
}

/// What each copy of the subquery is joined to. `None` if one lies within another, where each run has other rows.
fn outer_plans<'a>(doubt: &Doubt, plan: &'a Plan) -> Option<Vec<&'a Plan>> {
    let is_own =
        |op: &Op| matches!(op, Op::Apply { kind: JoinKind::Try(own), .. } if own.id == doubt.failure);
    let outers =
        Vec::from_iter(plan.nodes().into_iter().filter(|node| is_own(&node.op)).map(|node| &node.inputs[0]));
    (outers.len() == plan.ops().into_iter().filter(|op| is_own(op)).count()).then_some(outers)
}

/// The scan whose rows give `value` all the arguments that it can have in `plan`.
fn source_of<'a>(value: &Expr, plan: &'a Plan) -> Option<&'a Plan> {
    let read = expr::ids([value]);
    let side = plan.inputs.iter().position(|input| read.is_subset(&input.ids()));
    match (&plan.op, side) {
        (Op::Scan(_), _) => Some(plan),
        // It would also be computed from the NULLs of an outer join.
        (Op::Join(join), Some(side)) if join.kind.keeps()[1 - side] => None,
        _ => source_of(value, &plan.inputs[side?]),
    }
}
