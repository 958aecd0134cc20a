//! Rewrites a subquery that would run once for each outer row to answer for many at once.
//!
//! The outer values become a table, the *cases*, each with a number. That table is joined in wherever the subquery reads
//! them, and every group, window, sort and limit above is done for each number apart. Its conditions then become the
//! conditions of joins. This is Neumann and Kemper's unnesting, with the cases known before it is planned.

use std::sync::Arc;

use lg_value::{Comparison, Expr, Type};

use crate::batch::Batch;
use crate::plan::{
    Column, Edge, Held, Ids, JoinKind, Names, Op, Plan, Reduce, SortKey, Source, Window, WindowCall,
    WindowFunction, expr, zero_counts,
};

/// `plan` with the `columns` of `cases` added. The first is a case's number, and the others are what `plan` reads from
/// outside. `None` if that could change an answer, or be slower by more than a constant.
pub fn unnest(plan: Plan, columns: &[Column], cases: Batch, names: &mut Names) -> Option<Plan> {
    // A recursion may have no end, and a row's own run stops when it has enough.
    if plan.any_expr(expr::is_volatile) || plan.ops().iter().any(|op| matches!(op, Op::Recursive(_))) {
        return None;
    }
    Unnester { cases: Arc::new(vec![cases]), names }.lower(plan, columns)
}

struct Unnester<'a> {
    cases: Arc<Vec<Batch>>,
    names: &'a mut Names,
}

impl Unnester<'_> {
    fn lower(&mut self, mut plan: Plan, case: &[Column]) -> Option<Plan> {
        let (number, ids) = (case[0].expr(), case.iter().map(|column| column.id).collect::<Ids>());
        let is_correlated = |plan: &Plan| !plan.outer_ids().is_disjoint(&ids);
        if plan.is_unit() {
            return Some(self.table(case));
        } else if !is_correlated(&plan) && !is_sorted(&plan) {
            return Some(self.table(case).join(JoinKind::Inner, plan, Vec::new()));
        }
        match &mut plan.op {
            Op::Filter(_) | Op::Compute(_) | Op::Expand { .. } | Op::Apply { .. } => {}
            Op::Sort { keys, keep: None } => keys.insert(0, SortKey::ascending(number)),
            Op::Window(window) => window.partition.push(number),
            Op::Values { columns, rows } if rows.len() == 1 => {
                return Some(self.table(case).compute(columns.drain(..).zip(rows.remove(0)).collect()));
            }
            Op::Aggregate(_) => return self.aggregate(plan, case),
            Op::Limit { .. } => return self.limit(plan, case, &ids),
            Op::Union { .. } => return self.union(plan, case),
            Op::Join(join) if !join.kind.tracks_right() => {
                let sides = [0, 1].map(|side| is_correlated(&plan.inputs[side]));
                if join.kind == JoinKind::Inner && sides == [false, true] {
                    plan.inputs.reverse();
                } else if sides[1] {
                    let mut right = std::mem::replace(&mut plan.inputs[1], Plan::unit());
                    let own = self.renamed(&mut right, case);
                    join.on.push(expr::compare(Comparison::Eq, number, own[0].expr()));
                    plan.inputs[1] = self.lower(right, &own)?;
                }
            }
            _ => return None,
        }
        plan.inputs[0] = self.lower(plan.take_input(0), case)?;
        Some(plan)
    }

    fn table(&self, case: &[Column]) -> Plan {
        let columns = case.iter().cloned().zip(0..).collect();
        Plan::new(
            Op::Held(Held { source: Source::Cases, columns, batches: Some(self.cases.clone()) }),
            Vec::new(),
        )
    }

    /// Makes `plan` read a copy of the cases, whose columns it returns.
    fn renamed(&mut self, plan: &mut Plan, case: &[Column]) -> Vec<Column> {
        let copy: Vec<_> = case.iter().map(|column| self.names.column("case", column.ty.clone())).collect();
        let definitions: Vec<_> = case.iter().cloned().zip(copy.iter().map(Column::expr)).collect();
        plan.each_expr(&mut |expr| expr::inline(expr, &definitions));
        copy
    }

    fn aggregate(&mut self, mut plan: Plan, case: &[Column]) -> Option<Plan> {
        let own = self.renamed(&mut plan, case);
        let input = plan.take_input(0);
        let Op::Aggregate(aggregate) = &mut plan.op else { return None };
        let follows_rows = |(_, call): &(_, crate::plan::Call)| {
            matches!(call.reduce, Reduce::Array | Reduce::Concat) && call.order.is_empty()
        };
        if aggregate.calls.iter().any(follows_rows) && is_listed(&input) && !is_sorted(&input) {
            return None;
        }
        // Without keys it has a row even for no input.
        let (kind, counts) = match aggregate.keys.is_empty() {
            true => (JoinKind::Left, zero_counts(&mut aggregate.calls, self.names)),
            false => (JoinKind::Inner, Vec::new()),
        };
        let key = self.names.column("case", own[0].ty.clone());
        aggregate.keys.push((key.clone(), own[0].expr()));
        plan.inputs[0] = self.lower(input, &own)?;
        let same = expr::compare(Comparison::Eq, case[0].expr(), key.expr());
        Some(self.table(case).join(kind, plan, vec![same]).compute(counts))
    }

    /// Numbers all of a case's rows. That is worth it only where an equality keeps them few.
    fn limit(&mut self, mut plan: Plan, case: &[Column], ids: &Ids) -> Option<Plan> {
        let (read, mut input) = (super::rows_read(&plan.op)?, plan.take_input(0));
        let Op::Limit { count, .. } = &plan.op else { return None };
        let skipped = read - expr::as_constant(count)?.as_int()? as usize;
        let order = match input.op {
            Op::Sort { keys, .. } => {
                input = input.inputs.remove(0);
                keys
            }
            _ => Vec::new(),
        };
        let equates = |op: &&Op| {
            matches!(op, Op::Filter(all) if all.iter().flat_map(Expr::conjuncts).any(|test| {
                let own = expr::ids([test]).difference(ids).copied().collect();
                expr::equated(test, &own, ids).is_some()
            }))
        };
        if is_sorted(&input) || is_listed(&input) || !input.ops().iter().any(equates) {
            return None;
        }
        let place = self.names.column("row_number", Type::Int8);
        let frame = [Edge::Unbounded, Edge::Unbounded];
        let call = WindowCall { function: WindowFunction::RowNumber, args: Vec::new(), filter: None, frame };
        let window = Window { partition: vec![case[0].expr()], order, calls: vec![(place.clone(), call)] };
        let within = [(Comparison::Gt, skipped), (Comparison::Le, read.min(i64::MAX as usize))]
            .map(|(op, limit)| expr::compare(op, place.expr(), expr::int(limit as i64)));
        let keys = [case[0].expr(), place.expr()].map(SortKey::ascending).into();
        Some(
            self.lower(input, case)?
                .then(Op::Window(window))
                .filter(within.into())
                .then(Op::Sort { keys, keep: None }),
        )
    }

    fn union(&mut self, plan: Plan, case: &[Column]) -> Option<Plan> {
        let Op::Union { mut columns, mut sources } = plan.op else { return None };
        let mut inputs = Vec::new();
        for (mut input, source) in plan.inputs.into_iter().zip(&mut sources) {
            let own = self.renamed(&mut input, case);
            let definitions: Vec<_> = case.iter().cloned().zip(own.iter().map(Column::expr)).collect();
            source.iter_mut().for_each(|expr| expr::inline(expr, &definitions));
            source.extend(own.iter().map(Column::expr));
            inputs.push(self.lower(input, &own)?);
        }
        columns.extend_from_slice(case);
        Some(Plan::new(Op::Union { columns, sources }, inputs))
    }
}

/// Its rows leave in the order of a sort.
fn is_sorted(plan: &Plan) -> bool {
    match plan.op {
        Op::Sort { .. } => true,
        Op::Filter(_) | Op::Compute(_) | Op::Expand { .. } | Op::Apply { .. } | Op::Limit { .. } => {
            is_sorted(&plan.inputs[0])
        }
        _ => false,
    }
}

/// Some of its rows come from a list or a series. People count on their order, and a series may be all but endless.
fn is_listed(plan: &Plan) -> bool {
    let lists = |node: &&Plan| match node.op {
        Op::Values { .. } => !node.is_unit(),
        ref op => matches!(op, Op::Series { .. } | Op::Expand { .. } | Op::Union { .. } | Op::Held(_)),
    };
    plan.nodes().iter().any(lists)
}
