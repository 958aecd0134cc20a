//! Ways that first find each value of a key's leading parts, by leaping from one to the next, and then look under each.
//!
//! Every leap waits for the last, so they pay only if the values are few. Otherwise they soon spend their allowance.

use std::sync::Arc;

use lg_value::{Expr, Kind};

use super::order::{Demand, Planner, Way};
use super::{Step, walks};
use crate::optimize::push;
use crate::plan::{BoundIndex, Candidate, Ids, Op, Plan, Reach, Scan, SortKey, expr, sorts_alike};

const LIKELY_VALUES: f64 = 10.0;
/// So that a way without leaps is tried first, unless it reads everything.
const COST_OF_LEAPS: f64 = 2500.0;

/// The leading parts of a key, each with the column that holds its present value.
struct Leading(Vec<(Expr, Expr)>);

impl Leading {
    fn conditions(&self) -> impl Iterator<Item = Expr> {
        self.0
            .iter()
            .map(|(part, value)| expr::not(expr::test(Kind::Distinct, vec![part.clone(), value.clone()])))
    }
}

impl Planner<'_> {
    /// The ways along keys that `scan` tests, or wants the order of, only after a part that it leaves open.
    pub(super) fn skipping(&mut self, scan: &Scan, plain: &[Candidate], demand: &Demand) -> Vec<Way> {
        let sorted = plain.iter().map(|own| own.sorted).max().unwrap_or(0);
        let wants_order = demand.limit.is_some() && sorted < demand.order.len();
        let wants_tests = plain.iter().all(|own| !own.access.exact);
        if !wants_order && !wants_tests || plain.iter().any(|own| own.access.reach() == Reach::Rows) {
            return Vec::new();
        }
        let (table, read) = (
            &self.tables[scan.table],
            expr::ids(scan.filter.iter().chain(demand.order.iter().map(|key| &key.expr))),
        );
        let keys = self.keys_of(scan);
        let through = |index: Option<&Arc<BoundIndex>>| {
            let parts = scan.parts(table, index);
            parts[1..].iter().find(|part| expr::reads(&part.expr, &read))?;
            let outer = scan.through(table, index, &[])?;
            let (scan, open) = (&mut scan.clone(), outer.access.fixed_in_span());
            scan.read_for(parts[..parts.len() - 1].get(..=open)?, table, &mut self.names);
            let leading = self.leading(&scan.parts(table, index)[..=open]);
            let under =
                Scan { filter: leading.conditions().chain(scan.filter.clone()).collect(), ..scan.clone() };
            let inner = under.through(table, index, &demand.order)?;
            (wants_tests && inner.access.depth() > leading.0.len()
                || wants_order && inner.directed && inner.sorted > sorted)
                .then_some(())?;
            Some(
                self.leaps(scan, outer, &leading, &Demand::default(), Vec::new())
                    .then(self.walk(&under, inner, demand)),
            )
        };
        keys.into_iter().filter_map(through).collect()
    }

    /// Beside `all`, which reads `input`, the ways that leap to each value of `keys` and read only what `within` does.
    pub(super) fn or_group_by_group(
        &mut self,
        all: Way,
        input: &Plan,
        keys: &[Expr],
        known: &Ids,
        demand: &Demand,
        within: impl Fn(&mut Self, Plan, &Ids) -> Option<Way>,
    ) -> Option<Way> {
        let (input, mut keys, mut demand) = (push(input.clone(), Vec::new()), keys.to_vec(), demand.clone());
        let mut source = &input;
        while let Op::Compute(computed) = &source.op
            && keys.iter().all(|key| expr::can_inline(key, computed))
        {
            keys.iter_mut().for_each(|key| expr::inline(key, computed));
            (demand, source) = (demand.through(computed), &source.inputs[0]);
        }
        let Op::Scan(scan) = &source.op else { return Some(all) };
        let table = &self.tables[scan.table];
        let way = self.keys_of(scan).into_iter().find_map(|index| {
            let parts = scan.parts(table, index);
            let place = |key: &Expr| parts.iter().position(|part| sorts_alike(&part.expr, key));
            let places = keys.iter().map(place).collect::<Option<Vec<_>>>()?;
            let (outer, last) = (scan.through(table, index, &demand.order)?, *places.iter().max()?);
            let has_gap = (outer.access.fixed_in_span()..last).any(|place| !places.contains(&place));
            let is_unique = last + 1 == parts.len() && index.is_none_or(|own| own.is_unique);
            (!has_gap && !is_unique && outer.access.reach() != Reach::Rows).then_some(())?;
            let leading = self.leading(&parts[..=last]);
            let known = known | &expr::ids(leading.0.iter().map(|(_, value)| value));
            let group = within(self, input.clone().filter(leading.conditions().collect()), &known)?;
            walks(&group.steps).iter().find(|walk| walk.enough.is_some())?;
            Some(self.leaps(scan, outer, &leading, &demand, group.steps))
        });
        Way::any([all].into_iter().chain(way).collect())
    }

    /// The table's own key, and the indexes that may be read.
    fn keys_of<'s>(&self, scan: &'s Scan) -> Vec<Option<&'s Arc<BoundIndex>>> {
        let indexes = scan.indexes.iter().filter(|index| !self.unreadable.contains(&index.id));
        [None].into_iter().chain(indexes.map(Some)).collect()
    }

    fn leading(&mut self, parts: &[SortKey]) -> Leading {
        Leading(
            parts
                .iter()
                .map(|part| (part.expr.clone(), self.names.column("", part.expr.ty.clone()).expr()))
                .collect(),
        )
    }

    /// Runs `then` for each value that `leading` has within the spans of `along`.
    fn leaps(
        &self,
        scan: &Scan,
        mut along: Candidate,
        leading: &Leading,
        demand: &Demand,
        then: Vec<Step>,
    ) -> Way {
        let (mut scan, read) = (scan.clone(), expr::ids(leading.0.iter().map(|(part, _)| part)));
        scan.columns.retain(|(column, _)| read.contains(&column.id));
        let access = &mut along.access;
        access.covers = access.index.as_ref().is_some_and(|index| scan.is_covered_by(index));
        // What is read under each value is tested.
        access.exact = true;
        // Spans that are read apart would each find a value that they share.
        let demand = &Demand { limit: demand.limit.clone().filter(|_| !along.apart), ..demand.clone() };
        let mut way = self.walk(&scan, along, demand);
        if let [Step::Walk(walk)] = &mut way.steps[..] {
            let note =
                |(part, value): &(Expr, Expr)| Some(Step::Compute(expr::as_column(value)?, part.clone()));
            walk.then = leading.0.iter().filter_map(note).chain(then).collect();
            (walk.distinct, walk.too_large) = (Some(leading.0.len()), None);
        }
        Way { rows: LIKELY_VALUES, cost: COST_OF_LEAPS, ..way }
    }
}
