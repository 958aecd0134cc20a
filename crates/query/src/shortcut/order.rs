//! Puts the parts of a block in sequence, so that each lookup has keys from those before it.

use std::sync::Arc;

use lg_catalog::Table;
use lg_types::TableId;
use lg_value::{Comparison, Expr, Type};

use super::Step;
use super::allowance::{Allowance, weight};
use super::block::{Block, Part};
use crate::optimize::push;
use crate::plan::{Aggregate, Column, Ids, JoinKind, Names, Op, Plan, SortKey, expr};

/// Of one choice.
const MAX_WAYS: usize = 4;
/// Subqueries are planned again for each order around them, so that must end somewhere.
const MAX_PLANNED: usize = 400;

pub(super) struct Planner<'a> {
    pub tables: &'a [Arc<Table>],
    pub unreadable: &'a [TableId],
    pub names: Names,
    allowance: &'a mut Allowance,
    planned: usize,
}

/// Only the first rows in this order will be read, if there is a limit.
#[derive(Clone, Default)]
pub(super) struct Demand {
    pub order: Vec<SortKey>,
    /// An offset and a count.
    pub limit: Option<[Expr; 2]>,
    /// It counts groups of rows, within which `order` has one value.
    pub grouped: bool,
}

/// Some steps, and guesses at how many rows they give and read for each that they are given.
#[derive(Clone)]
pub(super) struct Way {
    pub steps: Vec<Step>,
    pub rows: f64,
    pub cost: f64,
}

impl Demand {
    pub fn first_by(order: Vec<SortKey>) -> Demand {
        Demand { order, limit: Some([expr::int(0), expr::int(1)]), grouped: false }
    }

    /// The same beneath an operator that defines its columns so.
    pub fn through(&self, definitions: &[(Column, Expr)]) -> Demand {
        if !self.order.iter().all(|key| expr::can_inline(&key.expr, definitions)) {
            return Demand::default();
        }
        let mut demand = self.clone();
        demand.order.iter_mut().for_each(|key| expr::inline(&mut key.expr, definitions));
        demand
    }
}

impl Way {
    pub fn of(step: Step, rows: f64) -> Way {
        Way { steps: vec![step], rows, cost: rows }
    }

    pub fn unless(conditions: Vec<Expr>) -> Way {
        let filter = (!conditions.is_empty()).then(|| Step::Filter(expr::all(conditions)));
        Way { steps: Vec::from_iter(filter), rows: 1.0, cost: 0.0 }
    }

    pub fn then(mut self, next: Way) -> Way {
        self.steps.extend(next.steps);
        Way { steps: self.steps, rows: self.rows * next.rows, cost: self.cost + self.rows * next.cost }
    }

    /// As [`Way::then`], for all that is left before a limit. A walk that stops early must see what comes of its rows.
    fn finished_by(mut self, mut rest: Way) -> Way {
        fn finish(steps: &mut Vec<Step>, rest: &[Step]) {
            match &mut steps[..] {
                [.., Step::Walk(walk)] => walk.then.extend_from_slice(rest),
                [Step::Refill { then, .. }] => then.extend_from_slice(rest),
                [Step::Union(sides)] => sides.iter_mut().for_each(|side| finish(side, rest)),
                _ => steps.extend_from_slice(rest),
            }
        }
        if super::walks(&self.steps).iter().any(|walk| walk.enough.is_some()) {
            finish(&mut self.steps, &std::mem::take(&mut rest.steps));
        }
        self.then(rest)
    }

    pub fn over(self, op: Op, rows: f64) -> Way {
        Way { steps: vec![Step::Over { op, steps: self.steps }], rows, ..self }
    }

    pub fn union(sides: Vec<Way>) -> Way {
        let (rows, cost) =
            (sides.iter().map(|side| side.rows).sum(), sides.iter().map(|side| side.cost).sum());
        Way { steps: vec![Step::Union(sides.into_iter().map(|side| side.steps).collect())], rows, cost }
    }

    /// Leaves the choice among the likeliest to each execution.
    pub fn any(mut ways: Vec<Way>) -> Option<Way> {
        if ways.len() <= 1 {
            return ways.pop();
        }
        ways.sort_by(|a, b| a.cost.total_cmp(&b.cost));
        let Way { rows, cost, .. } = ways[0];
        let ways = ways.into_iter().take(MAX_WAYS).map(|way| way.steps).collect();
        Some(Way { steps: vec![Step::Choice { ways, best: Arc::default() }], rows, cost })
    }
}

/// One part of a block as the next to run, in each of the ways that it can.
struct Move {
    ways: Vec<Way>,
    rest: Block,
    known: Ids,
    /// The lowest goes first.
    rank: f64,
}

impl<'a> Planner<'a> {
    pub fn new(
        tables: &'a [Arc<Table>],
        unreadable: &'a [TableId],
        names: Names,
        allowance: &'a mut Allowance,
    ) -> Planner<'a> {
        Planner { tables, unreadable, names, allowance, planned: 0 }
    }

    /// `plan` may read the `known` columns of the row that it is given.
    pub fn plan(&mut self, plan: Plan, known: &Ids, demand: &Demand) -> Option<Way> {
        self.allowance.spend(weight(&plan))?;
        self.sequence(Block::of(push(plan, Vec::new()))?, known, demand, MAX_WAYS)
    }

    /// Considers so many `starts`, and after each takes what looks best.
    fn sequence(&mut self, mut block: Block, known: &Ids, demand: &Demand, starts: usize) -> Option<Way> {
        let filter = Way::unless(block.take_conditions(known));
        if block.items.is_empty() {
            return block.conditions.is_empty().then_some(filter);
        }
        let ready = (0..block.items.len()).filter(|&at| block.items[at].needs.is_subset(known));
        let awaited = block.awaited();
        let is_last = |at: &usize| match &block.items[*at].part {
            Part::Relation(_) | Part::Expand(_) => false,
            _ => !block.items[*at].gives.is_empty() && block.items[*at].gives.is_disjoint(&awaited),
        };
        let (last, mut ready): (Vec<_>, Vec<_>) = ready.partition(is_last);
        ready.extend(last.first().filter(|_| ready.is_empty()));
        let mut moves = Vec::new();
        for at in ready {
            self.allowance.spend(block.weight())?;
            moves.push(self.take(block.clone(), at, known, demand)?);
        }
        if starts > 1 {
            moves.extend((0..block.items.len()).filter_map(|at| self.start_inside(&block, at, known)));
        }
        moves.sort_by(|a, b| a.rank.total_cmp(&b.rank));
        // No order loses by starting with one row.
        let (now, later) = if moves.first()?.rank <= 1.0 { (1, starts) } else { (starts, 1) };
        let mut ways = Vec::new();
        for Move { ways: firsts, rest, known, .. } in moves.into_iter().take(now) {
            if let Some(rest) = self.sequence(rest, &known, demand, later) {
                for first in firsts {
                    // A union passes the rest on to each of its sides.
                    self.allowance
                        .spend(super::walks(&first.steps).len().max(1) * super::count(&rest.steps))?;
                    ways.push(first.finished_by(rest.clone()));
                }
            }
        }
        Some(filter.then(Way::any(ways)?))
    }

    fn take(&mut self, mut rest: Block, at: usize, before: &Ids, demand: &Demand) -> Option<Move> {
        let item = rest.items.remove(at);
        self.planned += usize::from(!matches!(item.part, Part::Compute(..)));
        (self.planned <= MAX_PLANNED).then_some(())?;
        let known = before | &item.gives;
        let ways = match item.part {
            Part::Relation(plan) => {
                let conditions = rest.take_conditions(&known);
                // An index may be sorted by what is yet to be computed.
                let computed = rest.items.iter().rev().filter(|_| matches!(plan.op, Op::Scan(_)));
                let demand = &computed.fold(demand.clone(), |demand, item| match &item.part {
                    Part::Compute(column, value)
                        if demand.order.iter().any(|key| expr::reads(&key.expr, &item.gives)) =>
                    {
                        demand.through(&[(column.clone(), value.clone())])
                    }
                    _ => demand,
                });
                self.relation(plan, conditions, before, demand, rest.keeps_every_row())?
            }
            Part::Join(kind, inner) => {
                let shown = kind.shows()[1];
                let demand = if shown { Demand::default() } else { Demand::first_by(Vec::new()) };
                let Way { steps, rows, cost } = self.plan(inner, before, &demand)?;
                vec![Way {
                    steps: vec![Step::Join { kind, steps }],
                    rows: if shown { rows } else { 1.0 },
                    cost,
                }]
            }
            Part::Compute(column, value) => {
                vec![Way { cost: 0.0, ..Way::of(Step::Compute(column.id, value), 1.0) }]
            }
            Part::Expand(Op::Expand { calls, ordinal }) => {
                vec![Way::of(Step::Expand { calls, ordinal }, 10.0)]
            }
            Part::Expand(_) => return None,
        };
        let rank = ways.iter().map(|way| way.cost).min_by(f64::total_cmp)?;
        Some(Move { ways, rest, known, rank })
    }

    /// Begins with the subquery of `IN` or `EXISTS`, whose distinct values then find the rows around it.
    fn start_inside(&mut self, block: &Block, at: usize, before: &Ids) -> Option<Move> {
        let Part::Join(kind, inner) = &block.items[at].part else { return None };
        self.allowance.spend(block.weight())?;
        let mut rest = block.clone();
        rest.items.remove(at);
        let marked = match kind {
            JoinKind::Semi => None,
            JoinKind::Mark(mark) if block.conditions.contains(&mark.expr()) => Some(mark.id),
            _ => return None,
        };
        let (mut inside, around) =
            (Block::of(push(inner.clone(), Vec::new()))?, &block.items[at].needs - before);
        let (own, mut keys) = (inner.ids(), Vec::new());
        for condition in inside.conditions.extract_if(.., |condition| expr::reads(condition, &around)) {
            let [value, outer] = expr::equated(&condition, &own, &around)?;
            let key = self.names.column("", value.ty.clone());
            rest.conditions.push(expr::compare(Comparison::Eq, key.expr(), outer.clone()));
            keys.push((key, value.clone()));
        }
        keys.first()?;
        let known = before.iter().copied().chain(keys.iter().map(|(key, _)| key.id)).chain(marked).collect();
        let found = self.sequence(inside, before, &Demand::default(), MAX_WAYS)?;
        let rows = found.rows;
        let mut way = found.over(Op::Aggregate(Aggregate { keys, calls: Vec::new(), partial: false }), rows);
        way.steps.extend(marked.map(|mark| Step::Compute(mark, Expr::constant(true, Type::Bool))));
        Some(Move { rank: way.cost, ways: vec![way], rest, known })
    }
}
