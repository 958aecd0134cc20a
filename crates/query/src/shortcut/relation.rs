//! Plans one thing that a block joins: a table, or an operator with a block of its own beneath it.

use std::sync::Arc;

use lg_value::{Expr, Type};

use super::order::{Demand, Planner, Way};
use super::{Enough, Step, Walk, walks};
use crate::optimize::push;
use crate::plan::{
    Aggregate, Candidate, Column, Held, Ids, Op, Plan, Reach, Recursive, Reduce, Scan, SortKey, Source, expr,
};

/// How many of a scan's `OR`s are tried side by side, and how many levels further within their sides.
const MAX_SPLITS: usize = 3;
const MAX_NESTING: usize = 1;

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
        let all_count = all_count && (after.is_empty() || matches!(plan.op, Op::Window(_)));
        let passed = if all_count { demand } else { &Demand::default() };
        Some(vec![match &plan.op {
            Op::Window(_) => self.windowed(plan, &after, known, passed)?.then(Way::unless(after)),
            Op::Aggregate(own) if !own.keys.is_empty() && passed.order.is_empty() => {
                self.refilled(plan, Way::unless(after), known, demand)?
            }
            _ => self.operator(plan, known, passed)?.then(Way::unless(after)),
        }])
    }

    /// An aggregate, and then `rest`, which may drop some of its groups. So nobody knows how many a limit will need.
    fn refilled(&mut self, plan: Plan, rest: Way, known: &Ids, demand: &Demand) -> Option<Way> {
        let (Op::Aggregate(aggregate), length) = (&plan.op, self.names.column("", Type::Int8)) else {
            return None;
        };
        let order = match &demand.order[..] {
            [] => aggregate.keys.iter().map(|(key, _)| SortKey::ascending(key.expr())).collect(),
            order => order.to_vec(),
        };
        let is_own = expr::ids(order.iter().map(|key| &key.expr)).is_subset(&plan.ids());
        let limit = demand.limit.clone().filter(|_| is_own && !demand.grouped);
        let first =
            Demand { order, limit: limit.as_ref().map(|_| [expr::int(0), length.expr()]), grouped: false };
        let way = self.operator(plan, known, &first)?;
        let stops = |walk: &&Walk| walk.enough.as_ref().is_some_and(|enough| enough.count == length.expr());
        let Some(limit) = limit.filter(|_| walks(&way.steps).iter().any(stops)) else {
            return Some(way.then(rest));
        };
        let Way { rows, cost, .. } = way;
        let sorted = way.over(Op::Sort { keys: first.order, keep: None }, rows);
        let source = sorted.over(Op::Limit { offset: expr::int(0), count: length.expr() }, rows).steps;
        Some(Way {
            steps: vec![Step::Refill { length: length.id, limit, source, then: rest.steps }],
            rows,
            cost,
        })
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
                // A later sort overrules it, but would not put the needless rows of a window last again.
                let mixes =
                    !demand.order.is_empty() && plan.ops().iter().any(|op| matches!(op, Op::Window(_)));
                let order = if demand.order.is_empty() { keys } else { demand.order.clone() };
                let first = demand
                    .limit
                    .as_ref()
                    .filter(|_| !demand.grouped && !mixes)
                    .map(|_| Demand { order, ..demand.clone() });
                let way = self.plan(plan.take_input(0), known, &first.unwrap_or(everything))?;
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
                let is_key =
                    |key: &Expr| aggregate.keys.iter().any(|(own, _)| Some(own.id) == expr::as_column(key));
                let groups = first_groups(demand, is_key).through(&aggregate.keys);
                let all = self.plan(input.clone(), known, &groups)?;
                let way = match &Vec::from_iter(aggregate.keys.iter().map(|(_, key)| key.clone()))[..] {
                    [] => match self.extremes(&aggregate, &input, known) {
                        Some(ends) if ends.cost < all.cost || aggregate.calls.len() == 1 => ends,
                        _ => all,
                    },
                    keys => {
                        self.or_group_by_group(all, &input, keys, known, &groups, |planner, group, known| {
                            planner.deciding_rows(&aggregate, group, known)
                        })?
                    }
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

    /// Some rows of one `group`, of which `aggregate` makes the same as of all.
    fn deciding_rows(&mut self, aggregate: &Aggregate, group: Plan, known: &Ids) -> Option<Way> {
        let any_row = Demand::first_by(Vec::new());
        if aggregate.calls.is_empty() {
            return self.plan(group, known, &any_row);
        }
        let ends = self.extremes(aggregate, &group, known)?;
        walks(&ends.steps).iter().find(|walk| walk.enough.is_some())?;
        if aggregate.calls.iter().any(|(_, call)| self.is_never_null(&call.args[0], &group)) {
            return Some(ends);
        }
        // A group whose values are all NULL has no extremes, but is still a group.
        Some(Way::union(vec![ends, self.plan(group, known, &any_row)?]))
    }

    /// `group` reads one table, and joins nothing to it.
    fn is_never_null(&self, value: &Expr, group: &Plan) -> bool {
        group.ops().into_iter().any(|op| {
            matches!(op, Op::Scan(scan) if scan.columns.iter().any(|(own, at)| {
                own.expr() == *value && self.tables[scan.table].columns[*at].not_null
            }))
        })
    }

    /// Some rows of `input` that include the least or greatest of each call, if the calls ask nothing else.
    fn extremes(&mut self, aggregate: &Aggregate, input: &Plan, known: &Ids) -> Option<Way> {
        let mut ends = Vec::new();
        for (_, call) in &aggregate.calls {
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

    fn table(&mut self, scan: Scan, demand: &Demand) -> Vec<Way> {
        let all = scan.candidates(&self.tables[scan.table], &demand.order, self.unreadable);
        let splits = scan.splits().take(if all[0].access.is_one_key() { 0 } else { MAX_SPLITS });
        let mut ways =
            Vec::from_iter(splits.filter_map(|sides| self.side_by_side(&sides, &all, demand, MAX_NESTING)));
        ways.extend(self.skipping(&scan, &all, demand));
        ways.extend(all.into_iter().map(|candidate| self.walk(&scan, candidate, demand)));
        ways
    }

    /// Takes each of the `sides` of an `OR` by a way of its own, which is narrower than the `plain` ones.
    fn side_by_side(
        &self,
        sides: &[Scan],
        plain: &[Candidate],
        demand: &Demand,
        nesting: usize,
    ) -> Option<Way> {
        let is_new =
            |own: &Candidate| plain.iter().all(|other| !other.access.narrows_as_much_as(&own.access));
        let best = |side: &Scan| {
            let all = side.candidates(&self.tables[side.table], &demand.order, self.unreadable);
            let inner = side
                .splits()
                .take(nesting.min(1))
                .find_map(|inner| self.side_by_side(&inner, &all, demand, nesting - 1));
            let whole = all.into_iter().find(is_new).map(|own| self.walk(side, own, demand));
            whole.into_iter().chain(inner).min_by(|a, b| a.cost.total_cmp(&b.cost))
        };
        sides.iter().map(best).collect::<Option<_>>().map(Way::union)
    }

    pub(super) fn walk(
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
            distinct: None,
        };
        Way::of(Step::Walk(Box::new(walk)), rows)
    }
}

/// What the rows of some groups must give, if those are wanted in the order of some of their keys.
pub(super) fn first_groups(demand: &Demand, is_key: impl Fn(&Expr) -> bool) -> Demand {
    let order: Vec<_> = demand.order.iter().take_while(|key| is_key(&key.expr)).cloned().collect();
    match demand.limit.clone().filter(|_| !order.is_empty()) {
        None => Demand::default(),
        limit => Demand { order, limit, grouped: true },
    }
}

/// Gives `columns` the values of `source`.
fn named(mut way: Way, columns: &[Column], source: Vec<Expr>) -> Way {
    way.steps.push(Step::Values { columns: columns.to_vec(), rows: vec![source] });
    way
}
