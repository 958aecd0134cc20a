//! Moves a subquery beneath the inner join whose condition reads it, so that the condition can be a key.
//!
//! It may then run for more rows. In a branch its errors are values, and elsewhere no row is promised to be spared it.

use lg_value::{Expr, Kind};

use crate::plan::{Ids, JoinKind, Op, Plan, expr};

pub fn sink_subqueries(plan: &mut Plan) {
    plan.each_node(&mut |node| {
        node.op.nested_mut().into_iter().for_each(sink_subqueries);
        if let Op::Filter(conditions) = &node.op {
            sink_chain(&mut node.inputs[0], &Vec::from_iter(conditions.iter().flat_map(Expr::conjuncts)));
        }
    });
}

/// The lowest goes first, since a later one may read it.
fn sink_chain(plan: &mut Plan, conditions: &[&Expr]) {
    let Op::Apply { kind, inner } = &plan.op else { return };
    sink_chain(&mut plan.inputs[0], conditions);
    let (subquery, own, guard) = match (kind, inner.op.nested()) {
        (JoinKind::Try(failure), Some(subquery)) => {
            (subquery, Ids::from_iter([failure.id]), expr::ids(inner.inputs[0].op.exprs()))
        }
        (JoinKind::Inner, _)
            if inner.has_one_row() && !inner.stands_alone() && !inner.any_expr(expr::is_volatile) =>
        {
            (&**inner, inner.ids(), Ids::default())
        }
        _ => return,
    };
    let (mut tested, mut beside) = (Ids::default(), Ids::default());
    for condition in conditions.iter().filter(|condition| expr::reads(condition, &own)) {
        tested.extend(expr::ids([*condition]));
        if let Kind::Compare(_) = condition.kind {
            beside.extend(expr::ids(condition.args.iter().filter(|operand| expr::reads(operand, &own))));
        }
    }
    let (read, mut joined) = (subquery.outer_ids(), Joined::default());
    if !read.is_empty() {
        joined.conditions.extend(conditions.iter().copied().cloned());
        joined.add(&plan.inputs[0]);
    }
    let sinking = Sinking { op: &plan.op, own: &own, read, guard, tested, beside, joined: &joined };
    if !sinking.tested.is_empty() && sinking.place(&mut plan.inputs[0], false) {
        *plan = plan.take_input(0);
    }
}

/// An `Apply` that adds one row, and the columns that bear on its place.
struct Sinking<'a> {
    op: &'a Op,
    /// What a condition reads if it reads the answer.
    own: &'a Ids,
    read: Ids,
    guard: Ids,
    /// What the conditions that read it read, and what their operands that read it do.
    tested: Ids,
    beside: Ids,
    joined: &'a Joined,
}

impl Sinking<'_> {
    /// Puts it in `plan`, if it `must` or if that takes it beneath a join that its conditions span.
    fn place(&self, plan: &mut Plan, must: bool) -> bool {
        let all = plan.ids();
        let sides = match &plan.op {
            Op::Join(join) if join.kind == JoinKind::Inner => 2,
            Op::Join(join) if join.kind == JoinKind::Left => 1,
            Op::Filter(_) | Op::Apply { .. } => 1,
            _ => 0,
        };
        let others = |side: usize| &all - &plan.inputs[side].ids();
        let fitting =
            (0..sides).map(|side| (side, others(side))).filter(|(_, rest)| self.read.is_disjoint(rest));
        let best =
            fitting.max_by_key(|(_, rest)| [&self.beside, &self.guard].map(|ids| ids.is_disjoint(rest)));
        if let Some((side, rest)) = best {
            let spans = sides == 2
                && !self.tested.is_disjoint(&rest)
                && (self.read.is_disjoint(&all) || self.gives_only_key(&plan.inputs[side], &rest));
            // Only a join that it must get beneath is worth the loss of its guard, or of what stands beside it.
            let loses = !self.guard.is_disjoint(&rest) || !self.beside.is_disjoint(&rest);
            if spans || !loses {
                let mut op = self.op.clone();
                if let Some(inner) = op.nested_mut().filter(|_| !self.guard.is_disjoint(&rest)) {
                    inner.inputs[0] = Plan::unit();
                }
                let guard = if self.guard.is_disjoint(&rest) { self.guard.clone() } else { Ids::default() };
                let (read, tested, beside) = (self.read.clone(), self.tested.clone(), self.beside.clone());
                if (Sinking { op: &op, read, guard, tested, beside, ..*self })
                    .place(&mut plan.inputs[side], spans)
                {
                    return true;
                }
            }
        }
        if must {
            *plan = std::mem::replace(plan, Plan::unit()).then(self.op.clone());
        }
        must
    }

    /// One that reads the row will run for all of `side`'s rows, which is worth it only to spare a join every pair.
    fn gives_only_key(&self, side: &Plan, rest: &Ids) -> bool {
        let own = self.own.clone();
        let near = &side.ids() | &own;
        let (keys, others): (Vec<&Expr>, Vec<&Expr>) =
            self.joined.conditions.iter().partition(|test| expr::reads(test, &own));
        let (mut reached, mut tables) = (side.ids(), Vec::from_iter(&self.joined.tables));
        tables.retain(|table| table.is_disjoint(&reached));
        while let Some(next) = tables
            .iter()
            .position(|table| others.iter().any(|test| expr::equated(test, &reached, table).is_some()))
        {
            reached.extend(tables.swap_remove(next));
        }
        let mut keys = keys.into_iter().filter_map(|test| expr::equated(test, &near, rest));
        keys.any(|[key, other]| expr::reads(key, &own) && !expr::reads(other, &reached))
    }
}

/// The columns of each table in a tree of joins, and the conditions on them.
#[derive(Default)]
struct Joined {
    tables: Vec<Ids>,
    conditions: Vec<Expr>,
}

impl Joined {
    fn add(&mut self, plan: &Plan) {
        if matches!(plan.op, Op::Join(_) | Op::Filter(_) | Op::Apply { .. }) {
            self.conditions.extend(plan.op.exprs().into_iter().flat_map(Expr::conjuncts).cloned());
            plan.inputs.iter().for_each(|input| self.add(input));
        } else {
            self.tables.push(plan.ids());
        }
    }
}
