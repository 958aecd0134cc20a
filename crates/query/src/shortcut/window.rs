//! Plans a window, over only the rows that decide the results which are read.
//!
//! Lookups may give some rows beyond those, whose results are then wrong. They sort last, and the limit or the
//! condition on a rank that made them needless also drops them.

use lg_value::{Arithmetic, Comparison, Context, Expr, Inputs, Kind, Type, Value};

use super::order::{Demand, Planner, Way};
use super::relation::first_groups;
use crate::plan::{Edge, Ids, Op, Plan, Reduce, Window, WindowCall, WindowFunction, expr};

impl Planner<'_> {
    /// `after` are the conditions on its results, and `demand` is for the rows that pass them.
    pub(super) fn windowed(
        &mut self,
        mut plan: Plan,
        after: &[Expr],
        known: &Ids,
        demand: &Demand,
    ) -> Option<Way> {
        let (input, Op::Window(window)) = (plan.take_input(0), &plan.op) else { return None };
        window.suits_session(&input).then_some(())?;
        let top = after.iter().find_map(|condition| window.highest_rank(condition));
        let in_each = top.as_ref().and_then(|(most, _)| window.first([expr::int(0), most.clone()]));
        let groups = match (after, &top) {
            ([], _) | ([_], Some((_, true))) => first_groups(demand, |key| window.partition.contains(key)),
            _ => Demand::default(),
        };
        let first = match &in_each {
            Some(first) if window.partition.is_empty() => Some(first.clone()),
            _ => window.first_in(demand).filter(|_| after.is_empty()),
        };
        let all = self.plan(input.clone(), known, first.as_ref().unwrap_or(&groups))?;
        let way = self.or_group_by_group(
            all,
            &input,
            &window.partition,
            known,
            &groups,
            |planner, group, known| planner.plan(group, known, in_each.as_ref()?),
        )?;
        let rows = way.rows;
        Some(way.over(plan.op, rows))
    }
}

fn constant(number: &Expr) -> Option<i64> {
    let is_plain = number.is_immutable() && !number.may_be_slow();
    is_plain
        .then(|| number.eval(&Inputs { row: &[], params: &[], context: &Context::default() }))?
        .ok()?
        .as_int()
}

/// How many rows, or groups of peers, lie between the present one and an edge.
fn distance(edge: &Edge) -> Option<i64> {
    let (Edge::Rows(offset) | Edge::Groups(offset)) = edge else { return None };
    constant(&offset.amount)
        .filter(|&amount| amount >= 0)
        .map(|amount| if offset.behind { -amount } else { amount })
}

impl WindowCall {
    fn is_rank(&self) -> bool {
        matches!(self.function, WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank)
    }

    /// How far past a row it reads, and whether that counts groups of peers instead of rows.
    fn looks_ahead(&self) -> Option<(i64, bool)> {
        use WindowFunction::*;
        match self.function {
            RowNumber | Rank | DenseRank => Some((0, self.function != RowNumber)),
            PercentRank | CumeDist | Ntile => None,
            Lead => Some((constant(&self.args[1])?, false)),
            Last | Nth | Reduce(_) => {
                Some((distance(&self.frame[1])?, matches!(self.frame[1], Edge::Groups(_))))
            }
        }
    }
}

impl Window {
    /// One without keys counts on its input's order, which only held rows keep. A list for each row may outgrow the memory.
    fn suits_session(&self, input: &Plan) -> bool {
        let is_plain = |call: &WindowCall| {
            !matches!(call.function, WindowFunction::Reduce(Reduce::Array | Reduce::Concat))
                && call.frame.iter().all(|edge| *edge == Edge::Unbounded || distance(edge).is_some())
        };
        (self.partition.len() + self.order.len() > 0 || matches!(input.op, Op::Held(_)))
            && self.partition.iter().all(|key| key.ty.is_ordered())
            && self.calls.iter().all(|(_, call)| is_plain(call))
    }

    /// The highest rank that `condition` may keep, and whether it surely keeps the first.
    fn highest_rank(&self, condition: &Expr) -> Option<(Expr, bool)> {
        use Comparison::*;
        let (&Kind::Compare(op @ (Eq | Le | Lt)), [tested, most]) = (&condition.kind, &condition.args[..])
        else {
            return None;
        };
        self.calls
            .iter()
            .find(|(column, call)| column.expr() == *tested && call.is_rank() && most.is_stable())?;
        Some((
            most.clone(),
            expr::as_constant(most).and_then(|most| op.test(&Value::Int(1), most)) == Some(true),
        ))
    }

    /// What it needs of a partition's rows, for the results of the first.
    fn first(&self, [offset, mut count]: [Expr; 2]) -> Option<Demand> {
        let reaches = self.calls.iter().map(|(_, call)| call.looks_ahead()).collect::<Option<Vec<_>>>()?;
        if let ahead @ 1.. = reaches.iter().max()?.0 {
            count = Expr::new(Kind::Arithmetic(Arithmetic::Add), Type::Int8, vec![count, expr::int(ahead)]);
        }
        let grouped = reaches.iter().any(|(_, by_peers)| *by_peers);
        Some(Demand { order: self.order.clone(), limit: Some([offset, count]), grouped })
    }

    /// What it needs of all rows, if `demand` is for the first in its own order.
    fn first_in(&self, demand: &Demand) -> Option<Demand> {
        let first = self.first(demand.limit.clone().filter(|_| !demand.grouped)?)?;
        let leading = demand.order.iter().take_while(|key| self.partition.contains(&key.expr)).count();
        let (leading, rest) = demand.order.split_at(leading);
        let agrees = self.partition.iter().all(|key| leading.iter().any(|own| own.expr == *key))
            && rest.iter().zip(&self.order).all(|(a, b)| a.expr == b.expr && a.order() == b.order());
        // Any of the last row's peers may come first by further keys.
        let grouped = first.grouped || rest.len() > self.order.len();
        agrees.then(|| Demand { order: [leading, &self.order].concat(), grouped, ..first })
    }
}
