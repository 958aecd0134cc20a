//! Plans one thing that a block joins: a table, or an operator with a block of its own beneath it.

use std::sync::Arc;

use lg_value::Expr;

use super::order::{Demand, Planner, Way};
use super::{Enough, Step, Walk};
use crate::optimize::push;
use crate::plan::{
    Aggregate, Candidate, Column, Held, Ids, Op, Plan, Reach, Recursive, Reduce, Scan, SortKey, Source, expr,
};

impl Planner<'_> {
    /// The ways to those of its rows that pass `conditions`. With `all_count`, what follows drops none.
    pub(super) fn relation(
        &mut self,
        plan: Plan,
        conditions: Vec<Expr>,
        known: &Ids,
        demand: &Demand,
        all_count: bool,
    ) -> Option<Vec<Way>> {
        if let Op::Scan(scan) = plan.op {
            // A key that the given row settles decides nothing among that row's matches.
            let order = demand.order.iter().filter(|key| !expr::ids([&key.expr]).is_subset(known)).cloned();
            let demand = Demand { order: order.collect(), ..demand.clone() };
            return Some(self.table(Scan { filter: conditions, ..scan }, &demand));
        }
        let (mut plan, mut after) = (push(plan, conditions), Vec::new());
        while let Op::Filter(conditions) = &mut plan.op {
            after.append(conditions);
            plan = plan.take_input(0);
        }
        let demand = if all_count && after.is_empty() { demand } else { &Demand::default() };
        Some(vec![self.operator(plan, known, demand)?.then(Way::unless(after))])
    }

    fn operator(&mut self, mut plan: Plan, known: &Ids, demand: &Demand) -> Option<Way> {
        let everything = Demand::default();
        Some(match plan.op.clone() {
            Op::Values { columns, rows } => {
                let count = rows.len() as f64;
                Way::of(Step::Values { columns, rows }, count)
            }
            Op::Held(Held { source: Source::System { .. }, .. }) => return None,
            Op::Held(Held { source, columns, .. }) => Way::of(Step::Held { source, columns }, 2.0),
            Op::Sort { keys, .. } => {
                let limit = demand.limit.clone().filter(|_| demand.order.is_empty() && !demand.grouped);
                let order = if limit.is_some() { keys } else { Vec::new() };
                let way = self.plan(plan.take_input(0), known, &Demand { order, limit, grouped: false })?;
                let rows = way.rows;
                way.over(plan.op, rows)
            }
            Op::Limit { offset, count } => {
                let limit = plan.op.stops_early().then_some([offset, count]);
                let most = if limit.is_some() { 5.0 } else { f64::MAX };
                let way = self.plan(plan.take_input(0), known, &Demand { limit, ..everything })?;
                let rows = way.rows.min(most);
                way.over(plan.op, rows)
            }
            Op::Aggregate(aggregate) => {
                let input = plan.take_input(0);
                let all = self.plan(input.clone(), known, &first_groups(&aggregate, demand))?;
                let way = match self.extremes(&aggregate, &input, known) {
                    Some(ends) if ends.cost < all.cost || aggregate.calls.len() == 1 => ends,
                    _ => all,
                };
                let rows = if aggregate.keys.is_empty() { 1.0 } else { way.rows };
                way.over(plan.op, rows)
            }
            Op::Union { columns, sources } => {
                let side = |(input, source): (_, Vec<_>)| {
                    let definitions: Vec<_> = columns.iter().cloned().zip(source.iter().cloned()).collect();
                    Some(named(self.plan(input, known, &demand.through(&definitions))?, &columns, source))
                };
                Way::union(plan.inputs.into_iter().zip(sources).map(side).collect::<Option<_>>()?)
            }
            Op::Recursive(Recursive { table, columns, sources: [start, later], step, distinct }) => {
                let first = named(self.plan(plan.take_input(0), known, &everything)?, &columns, start);
                let next = named(self.plan(*step, known, &everything)?, &columns, later);
                let (rows, cost) = (first.rows + 3.0 * next.rows, first.cost + 3.0 * next.cost);
                let step = Step::Recursive { table, columns, distinct, first: first.steps, next: next.steps };
                Way { steps: vec![step], rows, cost }
            }
            _ => return None,
        })
    }

    /// Some rows of `input` that include the least or greatest of each call, if the calls ask nothing else.
    fn extremes(&mut self, aggregate: &Aggregate, input: &Plan, known: &Ids) -> Option<Way> {
        let mut ends = Vec::new();
        for (_, call) in aggregate.calls.iter().take_while(|_| aggregate.keys.is_empty()) {
            let (Reduce::Min | Reduce::Max, [value], None) = (call.reduce, &call.args[..], &call.filter)
            else {
                return None;
            };
            let descending = call.reduce == Reduce::Max;
            let first =
                Demand::first_by(vec![SortKey { expr: value.clone(), descending, nulls_first: false }]);
            ends.push(self.plan(
                input.clone().filter(vec![expr::not(expr::is_null(value.clone()))]),
                known,
                &first,
            )?);
        }
        (!ends.is_empty()).then(|| Way::union(ends))
    }

    fn table(&self, scan: Scan, demand: &Demand) -> Vec<Way> {
        let candidates =
            |scan: &Scan| scan.candidates(&self.tables[scan.table], &demand.order, self.unreadable);
        let (all, mut ways) = (candidates(&scan), Vec::new());
        // Each side of an `OR` may have an index of its own.
        for sides in scan.splits().filter(|_| !all[0].access.is_one_key()) {
            let best = |side: &Scan| {
                let is_new =
                    |own: &Candidate| all.iter().all(|other| !other.access.narrows_as_much_as(&own.access));
                Some(self.walk(side, candidates(side).into_iter().find(is_new)?, demand))
            };
            ways.extend(sides.iter().map(best).collect::<Option<_>>().map(Way::union));
        }
        ways.extend(all.into_iter().map(|candidate| self.walk(&scan, candidate, demand)));
        ways
    }

    fn walk(
        &self,
        scan: &Scan,
        Candidate { access, sorted, directed, apart }: Candidate,
        demand: &Demand,
    ) -> Way {
        let is_sorted = sorted == demand.order.len();
        let tied = if is_sorted && !demand.grouped { 0 } else { sorted };
        let ties = demand.order[..tied].iter().map(|key| key.expr.clone()).collect();
        let may_stop = (directed || is_sorted && !demand.grouped) && access.reach() != Reach::Rows;
        let limit = demand.limit.clone().filter(|_| may_stop);
        let enough =
            limit.map(|[offset, count]| Enough { offset, count, ties, apart, grouped: demand.grouped });
        let stops_soon = enough.is_some() && (directed || access.exact);
        let most = match (stops_soon, access.exact) {
            (false, _) => f64::MAX,
            (true, true) => 4.0,
            (true, false) => access.likely_rows().powf(0.75).min(100.0),
        };
        let (table, rows) = (self.tables[scan.table].clone(), access.likely_rows().min(most));
        let walk = Walk {
            layout: Arc::new(table.layout()),
            table,
            columns: scan.columns.clone(),
            then: Way::unless(if access.exact { Vec::new() } else { scan.filter.clone() }).steps,
            too_large: (!access.narrows() && !stops_soon).then(Arc::default),
            access,
            enough,
        };
        Way::of(Step::Walk(Box::new(walk)), rows)
    }
}

/// What the rows beneath `aggregate` must give, if its groups are wanted in the order of some of its keys.
fn first_groups(aggregate: &Aggregate, demand: &Demand) -> Demand {
    let is_key =
        |key: &&SortKey| aggregate.keys.iter().any(|(own, _)| Some(own.id) == expr::as_column(&key.expr));
    let order: Vec<_> = demand.order.iter().take_while(is_key).cloned().collect();
    let limit = demand.limit.clone().filter(|_| !order.is_empty());
    Demand { order, limit, grouped: true }.through(&aggregate.keys)
}

/// Gives `columns` the values of `source`.
fn named(mut way: Way, columns: &[Column], source: Vec<Expr>) -> Way {
    way.steps.push(Step::Values { columns: columns.to_vec(), rows: vec![source] });
    way
}
