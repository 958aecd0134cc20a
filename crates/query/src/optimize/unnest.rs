//! Rewrites a subquery that would run once for each outer row to answer for many at once.
//!
//! The outer values become a table, the *cases*, each with a number. That table is joined in wherever the subquery reads
//! them, and every group, window, sort and limit above is done for each number apart. Its conditions then become the
//! conditions of joins. This is Neumann and Kemper's unnesting, with the cases known before it is planned.

mod cases;

use std::ops::Range;

use lg_value::{Comparison, Expr, Type};

pub use self::cases::distinct;
use super::decorrelate::{as_lists, pull_up};
use super::predicate::split;
use crate::batch::Batch;
use crate::eval::Evaluator;
use crate::plan::{
    Call, Column, Edge, Held, Ids, JoinKind, Names, Op, Plan, Reduce, SetCall, SortKey, Source, Window,
    WindowCall, WindowFunction, expr, zero_counts,
};

/// `plan` with the `columns` of `cases` added. The first is a case's number, and the others are what `plan` reads from
/// outside. `None` if that could change an answer, or be slower by more than a constant.
pub fn unnest(
    plan: Plan,
    columns: &[Column],
    cases: Batch,
    names: &mut Names,
    eval: &Evaluator,
) -> Option<Plan> {
    // A recursion may have no end, and a row's own run stops when it has enough.
    if plan.ops().iter().any(|op| matches!(op, Op::Recursive(_))) {
        return None;
    }
    match plan.op {
        Op::Apply { kind: JoinKind::Inner, inner } if plan.inputs[0].is_unit() => {
            unnest(*inner, columns, cases, names, eval)
        }
        _ => over_cases(plan, columns, cases, names, eval),
    }
}

/// As [`unnest`]. But an `Apply` of a unit stays one, of the cases, and so becomes the joins that it would anywhere.
pub fn over_cases(
    mut plan: Plan,
    columns: &[Column],
    cases: Batch,
    names: &mut Names,
    eval: &Evaluator,
) -> Option<Plan> {
    if plan.any_expr(expr::is_volatile) {
        return None;
    }
    let ids = ids_of(columns);
    plan.each_node(&mut |node| {
        if matches!(&node.op, Op::Values { rows, .. } if rows.len() > 1)
            && !node.outer_ids().is_disjoint(&ids)
            && let Some(lists) = as_lists(&node.op)
        {
            *node = Plan::unit().then(lists);
        }
    });
    Unnester { cases, names, eval }.lower(plan, columns)
}

struct Unnester<'a> {
    cases: Batch,
    eval: &'a Evaluator,
    names: &'a mut Names,
}

impl Unnester<'_> {
    fn lower(&mut self, mut plan: Plan, case: &[Column]) -> Option<Plan> {
        let (number, ids) = (case[0].expr(), ids_of(case));
        let is_correlated = |plan: &Plan| !plan.outer_ids().is_disjoint(&ids);
        if plan.is_unit() {
            return Some(self.table(case));
        } else if !is_correlated(&plan) && !is_sorted(&plan) {
            return Some(self.table(case).join(JoinKind::Inner, plan, Vec::new()));
        }
        compute_after_limit(&mut plan, &ids);
        if matches!(plan.op, Op::Aggregate(_) | Op::Limit { .. })
            && scans(&plan)
            && let Some(narrowed) = self.narrowed(&plan, case)
        {
            return self.share(narrowed, case);
        }
        match &mut plan.op {
            Op::Filter(_) | Op::Compute(_) | Op::Expand { .. } | Op::Apply { .. } => {}
            Op::Sort { keys, keep: None } => keys.insert(0, SortKey::ascending(number)),
            Op::Window(window) => {
                // A frame has one width for all rows.
                let is_each_cases = |edge: &Edge| match edge {
                    Edge::Unbounded => false,
                    Edge::Rows(offset) | Edge::Groups(offset) | Edge::Range { offset, .. } => {
                        expr::reads(&offset.amount, &ids)
                    }
                };
                if window.calls.iter().flat_map(|(_, call)| &call.frame).any(is_each_cases) {
                    return None;
                }
                window.partition.push(number)
            }
            Op::Values { columns, rows } if rows.len() == 1 => {
                return Some(self.table(case).compute(columns.drain(..).zip(rows.remove(0)).collect()));
            }
            Op::Aggregate(_) => return self.aggregate(plan, case),
            Op::Limit { .. } => return self.limit(plan, case),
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
        cases::table(self.cases.clone(), case)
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
        let mut input = plan.take_input(0);
        let Op::Aggregate(aggregate) = &mut plan.op else { return None };
        let mut lists = Vec::from_iter(aggregate.calls.iter_mut().filter(|(_, call)| call.follows_rows()));
        let is_cut = matches!(beneath_expressions(&input), Op::Limit { .. });
        let stays_in_order = is_sorted(&input) || is_cut || lists_own_items(&input, &own);
        // Groups have no order, which is worth using if each run would read a table.
        let has_none = scans(&input) && matches!(beneath_expressions(&input), Op::Aggregate(_));
        if !lists.is_empty() && is_listed(&input) && !stays_in_order && !has_none {
            lists.iter().all(|(_, call)| !call.distinct).then_some(())?;
            let place = self.place_in_list(&mut input, &|list| list.inputs[0].is_unit())?;
            lists.iter_mut().for_each(|(_, call)| call.order.push(place.clone()));
        }
        // Without keys it has a row even for no input.
        let (kind, counts) = match aggregate.keys.is_empty() {
            true => (JoinKind::Left, zero_counts(&mut aggregate.calls, self.names)),
            false => (JoinKind::Inner, Vec::new()),
        };
        let key = self.names.column("case", own[0].ty.clone());
        aggregate.keys.push((key.clone(), own[0].expr()));
        // The least or the greatest value is in a first row.
        let best = match &aggregate.calls[..] {
            [(_, Call { reduce: reduce @ (Reduce::Min | Reduce::Max), args, filter: None, .. })]
                if kind == JoinKind::Left && args[0].ty.is_ordered() =>
            {
                let mut order = vec![SortKey {
                    descending: *reduce == Reduce::Max,
                    ..SortKey::ascending(args[0].clone())
                }];
                self.best(&input, &own, &mut order, 1).map(|best| self.cut(best, &own, order, 0..1))
            }
            _ => None,
        };
        plan.inputs[0] = best.or_else(|| self.lower(input, &own))?;
        let same = expr::compare(Comparison::Eq, case[0].expr(), key.expr());
        Some(self.table(case).join(kind, plan, vec![same]).compute(counts))
    }

    fn limit(&mut self, mut plan: Plan, case: &[Column]) -> Option<Plan> {
        let (read, mut input) = (super::rows_read(&plan.op)?, plan.take_input(0));
        let Op::Limit { count, .. } = &plan.op else { return None };
        let skipped = read - expr::as_constant(count)?.as_int()? as usize;
        let mut order = match input.op {
            Op::Sort { keys, .. } => {
                input = input.inputs.remove(0);
                keys
            }
            _ => Vec::new(),
        };
        let mut is_own_list = lists_own_items(&input, case) && !order.is_empty();
        if scans(&input)
            && let Some(place) = self.place_in_list(&mut input, &|list| lists_own_items(list, case))
        {
            is_own_list = true;
            order.push(place);
        }
        let is_sorted_anew = !order.is_empty() && joins_table_to_shared(&input);
        if is_sorted(&input) || is_listed(&input) && !is_own_list && !is_sorted_anew {
            return None;
        }
        let rows = match self.best(&input, case, &mut order, read) {
            Some(best) => best,
            // Numbering all of a case's rows is worth it only if they are few, or it is done once.
            None if is_own_list
                || self.cases.rows == 1
                || input.ops().into_iter().any(|op| has_equality(op, case)) =>
            {
                self.lower(input, case)?
            }
            None => return None,
        };
        Some(self.cut(rows, case, order, skipped..read))
    }

    /// If each of `plan`'s rows comes from an item of a list that `suits`, a key that restores their order after joins.
    fn place_in_list(&mut self, plan: &mut Plan, suits: &dyn Fn(&Plan) -> bool) -> Option<SortKey> {
        let is_list = matches!(plan.op, Op::Expand { .. }) && suits(plan);
        // Several partners of one item may have an order of their own.
        let is_plain = |kind: &JoinKind, partners: &Plan| {
            !kind.shows()[1] || !is_listed(partners) && !is_sorted(partners)
        };
        let side = match &mut plan.op {
            Op::Expand { ordinal, .. } if is_list => {
                let place = ordinal.get_or_insert_with(|| self.names.column("ordinality", Type::Int8));
                return Some(SortKey::ascending(place.expr()));
            }
            Op::Filter(_) | Op::Compute(_) | Op::Apply { kind: JoinKind::Try(_), .. } => 0,
            Op::Apply { kind, inner } if is_plain(kind, inner) => 0,
            Op::Join(join) if !join.kind.tracks_right() && is_plain(&join.kind, &plan.inputs[1]) => 0,
            Op::Join(join) if join.kind == JoinKind::Inner && is_plain(&join.kind, &plan.inputs[0]) => 1,
            _ => return None,
        };
        self.place_in_list(&mut plan.inputs[side], suits)
    }

    /// The rows at these `places` among each case's, in `order`.
    fn cut(&mut self, plan: Plan, case: &[Column], order: Vec<SortKey>, places: Range<usize>) -> Plan {
        let (rows, place) = self.numbered(plan, vec![case[0].expr()], order);
        let within = [(Comparison::Gt, places.start), (Comparison::Le, places.end.min(i64::MAX as usize))]
            .map(|(op, limit)| expr::compare(op, place.expr(), expr::int(limit as i64)));
        let keys = [case[0].expr(), place.expr()].map(SortKey::ascending).into();
        rows.filter(within.into()).then(Op::Sort { keys, keep: None })
    }

    /// At least each case's first `rows` of `plan` in `order`, which is replaced by an equivalent. It is for conditions
    /// such as "later than the outer row", which most rows pass.
    fn best(&mut self, plan: &Plan, case: &[Column], order: &mut Vec<SortKey>, rows: usize) -> Option<Plan> {
        let ids = ids_of(case);
        let (right, on) = pull_up(plan.clone(), &ids, self.names)?;
        let (on, own) = (split(on), right.ids());
        if on.iter().all(|test| expr::equated(test, &own, &ids).is_some())
            || order.iter().any(|key| expr::reads(&key.expr, &ids))
        {
            return None;
        }
        let (right, rank) = self.numbered(right, Vec::new(), std::mem::take(order));
        order.push(SortKey::ascending(rank.expr()));
        Some(self.table(case).join(JoinKind::Best { rank, rows }, right, on))
    }

    fn numbered(&mut self, plan: Plan, partition: Vec<Expr>, order: Vec<SortKey>) -> (Plan, Column) {
        let (place, frame) =
            (self.names.column("row_number", Type::Int8), [Edge::Unbounded, Edge::Unbounded]);
        let call = WindowCall { function: WindowFunction::RowNumber, args: Vec::new(), filter: None, frame };
        (plan.then(Op::Window(Window { partition, order, calls: vec![(place.clone(), call)] })), place)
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

/// Moves a select list above its limit where that reads `outer`, so that choosing the rows depends on less of it.
fn compute_after_limit(plan: &mut Plan, outer: &Ids) {
    let Op::Limit { .. } = plan.op else { return };
    let (mut input, mut sorted_by) = (&mut plan.inputs[0], Ids::default());
    if let Op::Sort { .. } = input.op {
        sorted_by = expr::ids(input.op.exprs());
        input = &mut input.inputs[0];
    }
    let Op::Compute(columns) = &mut input.op else { return };
    let can_wait =
        |(column, value): &mut (Column, Expr)| expr::reads(value, outer) && !sorted_by.contains(&column.id);
    let later = columns.extract_if(.., can_wait).collect();
    *plan = std::mem::replace(plan, Plan::unit()).compute(later);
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

fn beneath_expressions(plan: &Plan) -> &Op {
    match &plan.op {
        Op::Filter(_) | Op::Compute(_) => beneath_expressions(&plan.inputs[0]),
        op => op,
    }
}

fn scans(plan: &Plan) -> bool {
    plan.ops().into_iter().any(|op| matches!(op, Op::Scan(_)))
}

/// Some of its rows come from a list or a series. People count on their order, and a series may be all but endless.
fn is_listed(plan: &Plan) -> bool {
    plan.nodes().into_iter().any(is_list)
}

fn is_list(node: &Plan) -> bool {
    match node.op {
        Op::Values { .. } => !node.is_unit(),
        ref op => matches!(op, Op::Series { .. } | Op::Expand { .. } | Op::Union { .. } | Op::Held(_)),
    }
}

/// Its only lists are results that the statement holds. They have an end, and lose their order in the join to a table.
fn joins_table_to_shared(plan: &Plan) -> bool {
    let is_shared = |node: &Plan| matches!(node.op, Op::Held(Held { source: Source::Shared(_), .. }));
    match plan.op {
        Op::Filter(_) | Op::Compute(_) => joins_table_to_shared(&plan.inputs[0]),
        Op::Join(_) => scans(plan) && plan.nodes().into_iter().all(|node| !is_list(node) || is_shared(node)),
        _ => false,
    }
}

/// Its rows are the items of an outer row's array. No join comes into it, so they stay in order.
fn lists_own_items(plan: &Plan, case: &[Column]) -> bool {
    let is_own = |(_, call): &(_, SetCall)| matches!(call, SetCall::Unnest(array) if expr::reads(array, &ids_of(case)));
    match &plan.op {
        Op::Expand { calls, .. } => plan.inputs[0].is_unit() && calls.iter().all(is_own),
        Op::Filter(_) | Op::Compute(_) | Op::Apply { kind: JoinKind::Try(_), .. } => {
            lists_own_items(&plan.inputs[0], case)
        }
        _ => false,
    }
}

/// It is a filter that equates something of its rows with something of a case.
fn has_equality(op: &Op, case: &[Column]) -> bool {
    let ids = ids_of(case);
    let equates = |test: &Expr| {
        expr::equated(test, &expr::ids([test]).difference(&ids).copied().collect(), &ids).is_some()
    };
    matches!(op, Op::Filter(all) if all.iter().flat_map(Expr::conjuncts).any(equates))
}

fn ids_of(columns: &[Column]) -> Ids {
    columns.iter().map(|column| column.id).collect()
}
